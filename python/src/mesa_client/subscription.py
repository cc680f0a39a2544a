"""A subscription that resumes on another validator without gaps or repeats."""

import asyncio
import time
from typing import Self

from .connection import Socket, decode_json
from .errors import InvalidResponseError, MesaError
from .failover import RETRY_DELAY_SECONDS, Endpoints
from .models import BookTopic, Commitment, Notification, Response, Topic


class Subscription:
    """An async iterator over the notifications of one topic, in block order. It has its own socket.

    `cursor` is the height up to which blocks have been reported. Pass it as `after_height` to resume.
    """

    def __init__(
        self, endpoints: Endpoints, topic: Topic, commitment: Commitment, cursor: int | None
    ) -> None:
        self.cursor = cursor
        self._endpoints = endpoints
        self._params = {"subscription": 0, "topic": topic, "commitment": commitment}
        self._is_book = isinstance(topic, BookTopic)
        self._socket: Socket | None = None
        self._endpoint_index = 0
        self._is_closed = False

    @classmethod
    async def open(
        cls, endpoints: Endpoints, topic: Topic, commitment: Commitment, after_height: int | None
    ) -> Self:
        subscription = cls(endpoints, topic, commitment, after_height)
        await endpoints.retry_attempt(subscription._subscribe_at, endpoints.options.retry_timeout)
        return subscription

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Notification:
        """Waits for the next notification, reconnecting as needed. It may be called again after an error."""
        options = self._endpoints.options
        deadline = time.monotonic() + options.request_timeout + options.retry_timeout
        while not self._is_closed:
            socket = self._socket or await self._endpoints.retry_attempt(
                self._subscribe_at, deadline - time.monotonic()
            )
            try:
                # The server reports its cursor periodically, so silence means that it has stalled.
                notification = decode_json(
                    (await socket.receive_message(options.request_timeout)).params, Notification
                )
                if self.cursor not in (None, notification.previous_height):
                    raise InvalidResponseError(
                        f"previousHeight is {notification.previous_height}, expected {self.cursor}"
                    )
            except MesaError as error:
                socket.abort()
                self._socket = None
                if self._is_closed:
                    break
                self._endpoints.fail_over(self._endpoint_index)
                if not error.is_retryable or time.monotonic() >= deadline:
                    raise
                await asyncio.sleep(RETRY_DELAY_SECONDS)
            else:
                self.cursor = notification.context.height
                return notification
        raise StopAsyncIteration

    def close(self) -> None:
        """Closes the socket and ends the iteration."""
        self._is_closed = True
        if self._socket:
            self._socket.abort()

    async def _subscribe_at(self, index: int) -> Socket:
        socket = await self._endpoints.open_socket(index)
        params, timeout = (
            {**self._params, "afterHeight": self.cursor},
            self._endpoints.options.request_timeout,
        )
        try:
            response = await socket.call_exclusively("subscribe", params, Response[None], timeout)
        except BaseException:
            socket.abort()
            raise
        # A book has no cursor until its snapshot arrives.
        if self.cursor is None and not self._is_book:
            self.cursor = response.context.height
        self._socket, self._endpoint_index = socket, index
        return socket
