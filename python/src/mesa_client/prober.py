"""Measures the validators while a client submits regularly, and selects the one to submit to.

When that target changes, each submission in progress also goes to the new one, which then holds all
unconfirmed nonces. Times are in seconds.
"""

import asyncio
import random
import time
from collections.abc import Awaitable, Callable

from .connection import Connection
from .errors import MesaError, RpcError
from .models import Response
from .selector import Selector

_MIN_SUBMISSION_COUNT = 16
"""Measurement starts with this submission of a series, so that a short program opens no more connections."""
_IDLE_TIMEOUT = 10
"""This long without a submission ends the series."""
_WARM_UP_SECONDS = 0.3
"""The first replies include a handshake, so they select nothing."""
_BUSY_TICK_INTERVAL, _IDLE_TICK_INTERVAL = 0.004, 0.02
_TICK_TOLERANCE = 0.002
"""A tick that is later than this shows a pause of the event loop."""
_BUSY_PROBE_INTERVAL, _UNHEALTHY_PROBE_INTERVAL, _IDLE_PROBE_INTERVAL = 0.01, 0.1, 1.0
_RECONNECT_DELAY = 0.5


class Prober:
    def __init__(
        self,
        count: int,
        hedge_delay: float | None,
        get_connection: Callable[[int], Awaitable[Connection]],
        get_active_index: Callable[[], int],
    ) -> None:
        self._count = count
        self._hedge_delay = hedge_delay if count > 1 else None
        self._get_connection = get_connection
        self._get_active_index = get_active_index
        self.target_index: int | None = None
        """`None` without current measurements."""
        self.failed_indexes: set[int] = set()
        """The validators that are disconnected or silent."""
        self.waiters: dict[asyncio.Future[None], None] = {}
        """Each call in progress has one. They complete in order when the target or the failures change."""
        self._submission_count, self._submission_time = 0, 0.0
        self._suspension_ends: dict[int, float] = {}
        self._reconnect_times = [0.0] * count
        self._tick_deadline = 0.0
        self._task: asyncio.Task[None] | None = None

    def record_submission(self) -> None:
        """Starts or prolongs the measurement."""
        now = time.monotonic()
        is_series = now < self._submission_time + _IDLE_TIMEOUT
        self._submission_count, self._submission_time = self._submission_count + 1 if is_series else 1, now
        is_running = self._task is not None and not self._task.done()
        if (
            self._hedge_delay is not None
            and self._submission_count >= _MIN_SUBMISSION_COUNT
            and not is_running
        ):
            self._task = asyncio.create_task(self._run_probes(Selector(self._count, self._hedge_delay)))

    def suspend_endpoint(self, index: int, duration: float) -> None:
        """Avoids `index` for `duration`, although it answers probes."""
        self._suspension_ends[index] = max(self._suspension_ends.get(index, 0), time.monotonic() + duration)

    async def wait_for_other_target(self, index: int, max_seconds: float) -> None:
        """Waits up to `max_seconds` for the route to change, if `index` is its target."""
        if self.target_index == index:
            waiter = asyncio.get_running_loop().create_future()
            self.waiters[waiter] = None
            try:
                await asyncio.wait([waiter], timeout=max_seconds)
            finally:
                self.waiters.pop(waiter, None)

    def close(self) -> None:
        self._hedge_delay = None
        if self._task:
            self._task.cancel()

    def _read_clock(self, selector: Selector) -> float:
        if (now := time.monotonic()) > self._tick_deadline:
            selector.record_own_pause(now, now - self._tick_deadline)
            self._tick_deadline = now
        return now

    async def _send_probe(self, selector: Selector, index: int) -> None:
        try:
            params = {"commitment": "confirmed", "minContextSlot": 0}
            reply = await (await self._get_connection(index)).call_method("getSlot", params, Response[int])
            height, is_stale = reply.context.height, reply.stale is not None
        except RpcError:
            height, is_stale = 0, True
        except MesaError:
            selector.record_failure(index)
            self._reconnect_times[index] = time.monotonic() + _RECONNECT_DELAY
            return
        selector.record_reply(index, self._read_clock(selector), height, is_stale=is_stale)

    def _update_route(self, selector: Selector, now: float) -> bool:
        """Returns whether the target has changed."""
        old_index = self._get_active_index() if self.target_index is None else self.target_index
        for index, end_time in self._suspension_ends.items():
            selector.suspend_endpoint(index, end_time)
        preferred = selector.compute_preferred(now) or [old_index]
        target_index = old_index if old_index in preferred else random.choice(preferred)
        route = target_index, {index for index in range(self._count) if selector.has_failed(index, now)}
        if route != (self.target_index, self.failed_indexes):
            self.target_index, self.failed_indexes = route
            for waiter in self.waiters:
                waiter.set_result(None)
            self.waiters.clear()
        return target_index != old_index

    async def _run_probes(self, selector: Selector) -> None:
        start_time, probes = time.monotonic(), dict[int, asyncio.Task[None]]()
        try:
            while (now := self._read_clock(selector)) < self._submission_time + _IDLE_TIMEOUT:
                is_busy = bool(self.waiters)
                has_moved = now >= start_time + _WARM_UP_SECONDS and self._update_route(selector, now)
                for index in range(self._count):
                    if has_moved:
                        # The old target's whole site may be down.
                        interval = 0.0
                    elif is_busy and index in (self.target_index, self._get_active_index()):
                        interval = _BUSY_PROBE_INTERVAL
                    elif selector.is_healthy(index, now):
                        interval = _IDLE_PROBE_INTERVAL
                    else:
                        interval = _UNHEALTHY_PROBE_INTERVAL
                    if now >= self._reconnect_times[index] and selector.start_probe(index, now, interval):
                        probes[index] = asyncio.create_task(self._send_probe(selector, index))
                delay = _BUSY_TICK_INTERVAL if is_busy else _IDLE_TICK_INTERVAL
                self._tick_deadline = now + delay + _TICK_TOLERANCE
                await asyncio.sleep(delay)
        finally:
            self.target_index, self.failed_indexes = None, set()
            for probe in probes.values():
                probe.cancel()
