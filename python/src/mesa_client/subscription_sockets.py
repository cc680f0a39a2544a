"""The sockets that a client's subscriptions share.

They are apart from the connection for calls, so that a long replay delays no payment. A subscription that is
not read must not block the others, so it leaves its socket when its buffer is full, and resumes later.
"""

import asyncio
import contextlib
import functools
import itertools
from collections import defaultdict
from collections.abc import Mapping
from typing import Any, TypeVar

import msgspec

from .connection import Message, Socket, Termination, convert_transport_errors, decode_json
from .errors import MesaError, RpcError
from .failover import Endpoints
from .models import Context, Notification, Response

T = TypeVar("T")
_MAX_SOCKET_SUBSCRIPTIONS = 64
_MAX_BUFFERED_BYTES = 4 << 20
"""A subscription takes no further message while it has this many unread bytes."""


class _Header(msgspec.Struct):
    subscription: int | None = None


class _SharedSocket:
    """It closes with its last channel."""

    def __init__(self, socket: Socket) -> None:
        self.socket = socket
        self.channels: dict[int | None, Channel] = {}
        self.numbers = itertools.count(1)
        self.accepts_channels = True
        self.unsubscribe_tasks: set[asyncio.Task[None]] = set()
        self._reader = asyncio.create_task(self._route_messages())

    def remove_channel(self, number: int) -> None:
        """Ends the subscription `number` unless it has ended."""
        if self.channels.pop(number, None) and self.channels:
            task = asyncio.create_task(self._send_unsubscribe(number))
            self.unsubscribe_tasks.add(task)
            task.add_done_callback(self.unsubscribe_tasks.discard)
        elif not self.channels:
            self.accepts_channels = False
            self.socket.abort()
            for task in (self._reader, *self.unsubscribe_tasks):
                task.cancel()

    async def _send_unsubscribe(self, number: int) -> None:
        # The reader reports a failed socket.
        with contextlib.suppress(MesaError):
            await self.socket.send_request(number, "unsubscribe", {"subscription": number})

    async def _route_messages(self) -> None:
        try:
            while True:
                message = await self.socket.receive_message()
                # The id of a request is the number of its subscription.
                number = decode_json(message.params, _Header).subscription if message.params else message.id
                if channel := self.channels.get(number):
                    channel.deliver_message(message)
        except MesaError as error:
            self.accepts_channels = False
            self.socket.abort()
            for channel in self.channels.values():
                channel.messages.put_nowait(error)


class Channel:
    """One subscription's part of a socket."""

    def __init__(self, shared: _SharedSocket) -> None:
        self.genesis = shared.socket.genesis
        self.messages: asyncio.Queue[Message | MesaError | None] = asyncio.Queue()
        self._shared = shared
        self._number = next(shared.numbers)
        self._buffered_bytes = 0
        # The number of keys that the socket had presented before the subscription.
        self._key_count = 0
        shared.channels[self._number] = self

    def deliver_message(self, message: Message) -> None:
        """Buffers `message`, or ends the channel if its buffer is full."""
        if self._buffered_bytes < _MAX_BUFFERED_BYTES:
            self._buffered_bytes += len(message.params)
            self.messages.put_nowait(message)
        else:
            self.messages.put_nowait(None)
            self.close()

    async def start_subscription(self, params: Mapping[str, Any], timeout: float) -> Context:
        """Returns the validator's latest block."""
        # The server counts a subscription until its `unsubscribe`.
        if self._shared.unsubscribe_tasks:
            await asyncio.wait(self._shared.unsubscribe_tasks, timeout=timeout)

        async def exchange_messages(method: str, params: Mapping[str, Any], result_type: type[T]) -> T:
            await self._shared.socket.send_request(self._number, method, params)
            return (await self._receive_message(timeout) or Message()).decode_result(result_type)

        response, self._key_count = await self._shared.socket.authenticator.call_counted_method(
            exchange_messages, "subscribe", {"subscription": self._number, **params}, Response[None]
        )
        return response.context

    async def receive_notification(self, timeout: float) -> Notification | None:
        """Returns `None` if the subscription must resume from its cursor.

        That follows a full buffer, a token's expiry, and a key for which the node may have hidden something.
        """
        has_later_keys = functools.partial(self._shared.socket.authenticator.has_later_keys, self._key_count)
        try:
            message = await self._receive_message(timeout)
        except RpcError as error:
            if error.name == "forbidden" and has_later_keys():
                return None
            raise
        return decode_json(message.params, Notification) if message and not has_later_keys() else None

    async def _receive_message(self, timeout: float) -> Message | None:
        try:
            with convert_transport_errors(self._shared.socket.address):
                async with self._shared.socket.websocket.limit_wait(timeout):
                    message = await self.messages.get()
            if isinstance(message, MesaError):
                raise message
            self._buffered_bytes -= len(message.params) if message else 0
            if message and message.error:
                raise RpcError(message.error)
            if message and message.method == "termination":
                if (cause := RpcError(decode_json(message.params, Termination).error)).name == "unauthorized":
                    return None
                raise cause
        except MesaError as error:
            # A new socket has its own share of the server, and a load balancer may select another node.
            self._shared.accepts_channels &= not error.is_retryable
            raise
        return message

    def close(self) -> None:
        """Unsubscribes without waiting for the validator."""
        self._shared.remove_channel(self._number)


class SocketPool:
    """The open sockets of each validator."""

    def __init__(self, endpoints: Endpoints) -> None:
        self._endpoints = endpoints
        self._sockets: dict[int, list[_SharedSocket]] = defaultdict(list)
        self._locks: dict[int, asyncio.Lock] = defaultdict(asyncio.Lock)

    async def open_channel(self, index: int) -> Channel:
        """Takes a part of a socket to the validator at `index`, and connects if none has capacity."""
        with convert_transport_errors(self._endpoints.addresses[index]):
            async with asyncio.timeout(self._endpoints.options.request_timeout), self._locks[index]:
                sockets = self._sockets[index] = [
                    shared for shared in self._sockets[index] if shared.accepts_channels
                ]
                for shared in sockets:
                    if len(shared.channels) < _MAX_SOCKET_SUBSCRIPTIONS:
                        return Channel(shared)
                sockets.append(_SharedSocket(await self._endpoints.open_socket(index)))
                return Channel(sockets[-1])
