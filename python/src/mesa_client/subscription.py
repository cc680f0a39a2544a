"""A subscription that resumes on another validator without gaps or repeats."""

import asyncio
import contextlib
from typing import Self

from .checks import check_notification
from .errors import MesaError, TransportError
from .failover import Endpoints
from .models import (
    BookSnapshot,
    BookTopic,
    Commitment,
    Context,
    Notification,
    OrdersSnapshot,
    OrdersTopic,
    Topic,
)
from .record_checks import require, require_equal
from .subscription_sockets import Channel, SocketPool


class Subscription:
    """An async iterator over the notifications of one topic, in block order.

    `cursor` is the height up to which blocks have been reported. Pass it and `cursor_chain_id` to
    `Client.subscribe` to resume. `cursor_slot` and `cursor_block_id` describe that block.
    """

    def __init__(
        self,
        endpoints: Endpoints,
        pool: SocketPool,
        topic: Topic,
        commitment: Commitment,
        chain_id: str,
        cursor: int | None,
        extra_timeout: float,
    ) -> None:
        self.cursor = cursor
        self.cursor_chain_id = chain_id
        self.cursor_slot: int | None = None
        self.cursor_block_id: str | None = None
        self._endpoints = endpoints
        self._pool = pool
        self._topic = topic
        self._commitment = commitment
        self._silence_timeout = endpoints.options.request_timeout + extra_timeout
        # Several are open only while the validator at `_endpoint_index` is unresponsive.
        self._channels: dict[int, Channel] = {}
        self._endpoint_index = 0
        # The next notification and its validator.
        self._received: tuple[int, Notification] | None = None
        # The wait for it. It outlives a cancelled `__anext__`, so its timeouts and reconnections do too.
        self._wait: asyncio.Task[object] | None = None
        self._is_closed = False

    async def open(self) -> Self:
        """Subscribes on the first validator that answers."""
        index, start = await self._endpoints.retry_attempt(
            self._subscribe_at, self._endpoints.options.retry_timeout
        )
        self._keep_channel(index)
        # A topic with a snapshot has no cursor until that arrives.
        if self.cursor is None and not isinstance(self._topic, BookTopic | OrdersTopic):
            self.cursor, self.cursor_slot = start.height, start.slot
        return self

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Notification:
        """Waits for the next notification, reconnecting as needed. It may be called again after an error."""
        options = self._endpoints.options
        if not self._is_closed:
            if self._wait is None:
                first_index = self._endpoint_index if self._endpoint_index in self._channels else None
                timeout = options.request_timeout + options.retry_timeout
                # Some validator has accepted the topic, and may be restarting.
                self._wait = asyncio.create_task(
                    self._endpoints.retry_attempt(
                        self._receive_at, timeout, first_index, retries_unsupported=True
                    )
                )
                # No call may follow that retrieves an exception.
                self._wait.add_done_callback(lambda task: task.cancelled() or task.exception())
            await asyncio.wait([wait := self._wait])
            self._wait = None
            if not self._is_closed:
                wait.result()
        if not self._received or self._is_closed:
            raise StopAsyncIteration
        (index, notification), self._received = self._received, None
        self._keep_channel(index)
        self.cursor = notification.context.height
        self.cursor_slot, self.cursor_block_id = notification.context.slot, notification.block_id
        return notification

    def close(self) -> None:
        """Unsubscribes and ends the iteration."""
        self._is_closed = True
        if self._wait:
            self._wait.cancel()
        self._keep_channel(-1)

    def _keep_channel(self, kept_index: int) -> None:
        self._endpoint_index = kept_index
        for index in self._channels.keys() - {kept_index}:
            self._channels.pop(index).close()

    async def _receive_at(self, index: int) -> None:
        """Stores the notification after the cursor from the validator at `index`, subscribing if needed."""
        try:
            if index not in self._channels:
                # A closed client opens no socket, but the attempt on an open one must continue.
                if self._endpoints.is_closed and self._channels:
                    raise TransportError("the client is closed")
                await self._subscribe_at(index)
            if self._is_closed:
                return self.close()
            # The shared connection carries the probes. It is gone if the client was closed first.
            with contextlib.suppress(RuntimeError):
                await self._endpoints.get_connection(index)
            if not (channel := self._channels.get(index)):
                return
            # The server reports its cursor periodically, so silence means that it has stalled.
            if not (notification := await channel.receive_notification(self._silence_timeout)):
                # The buffer was full, so the subscription resumes from its cursor.
                self._channels.pop(index, channel).close()
                return await self._receive_at(index)
            if self.cursor is None:
                require(
                    isinstance(notification.update, BookSnapshot | OrdersSnapshot),
                    "the first update is not a snapshot",
                )
            else:
                require_equal("previousHeight", notification.previous_height, self.cursor)
            check_notification(channel.genesis.chain_id, self._topic, self._commitment, notification)
            self._received = self._received or (index, notification)
        except MesaError:
            if channel := self._channels.pop(index, None):
                channel.close()
            if not self._is_closed:
                raise

    async def _subscribe_at(self, index: int) -> Context:
        """Returns the validator's latest block."""
        channel = await self._pool.open_channel(index)
        try:
            params = {
                "topic": self._topic,
                "commitment": self._commitment,
                "afterHeight": self.cursor,
                "afterChainId": self.cursor_chain_id if channel.genesis.genesis.predecessor else None,
            }
            start = await channel.start_subscription(params, self._endpoints.options.request_timeout)
        except BaseException:
            channel.close()
            raise
        self._channels[index] = channel
        return start
