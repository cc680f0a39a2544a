"""Excludes the download of large messages from timeouts, so that a slow link only slows a call down."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator

from websockets.asyncio.client import ClientConnection

_MIN_BYTES_PER_SECOND = 16_000
"""A slower download counts towards the timeout."""
_MAX_TIMEOUT_FACTOR = 32
"""It bounds the wait for a node that sends other messages without end."""
_MIN_PAUSE_SECONDS = 1
"""A timer that is this late restarts, because the event loop may not have read the response."""


class MeteredConnection(ClientConnection):
    """A WebSocket that measures the time between the first and the last bytes of its messages."""

    transfer_seconds = 0.0
    read_time = 0.0
    """When bytes last arrived."""
    has_partial_message = False
    """The reader clears it after each message."""

    def data_received(self, data: bytes) -> None:
        now = time.monotonic()
        if self.has_partial_message:
            self.transfer_seconds += min(now - self.read_time, len(data) / _MIN_BYTES_PER_SECOND)
        self.read_time, self.has_partial_message = now, True
        super().data_received(data)

    @contextlib.asynccontextmanager
    async def limit_wait(self, timeout: float) -> AsyncIterator[None]:
        """Like `asyncio.timeout`, but without the time in which a message is arriving."""
        start_time, start_transfer_seconds = self.loop.time(), self.transfer_seconds
        timer: asyncio.TimerHandle
        pause_seconds = 0.0

        def check_deadline() -> None:
            nonlocal timer, pause_seconds
            if (now := self.loop.time()) > timer.when() + _MIN_PAUSE_SECONDS:
                pause_seconds = now - start_time
            extension = pause_seconds + self.transfer_seconds - start_transfer_seconds
            deadline = start_time + min(timeout + extension, _MAX_TIMEOUT_FACTOR * timeout)
            if deadline > now:
                timer = self.loop.call_at(deadline, check_deadline)
            else:
                limit.reschedule(deadline)

        async with asyncio.timeout(None) as limit:
            timer = self.loop.call_later(timeout, check_deadline)
            try:
                yield
            finally:
                timer.cancel()
