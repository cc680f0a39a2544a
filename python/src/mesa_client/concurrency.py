"""Bounds the number of concurrent reads, and shares the equal ones."""

import asyncio
import functools
import math
import time
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, Generic, TypeVar

T = TypeVar("T")
R = TypeVar("R")
CONCURRENT_PROOFS = 64


async def map_concurrently(function: Callable[[T], Coroutine[Any, Any, R]], items: Sequence[T]) -> list[R]:
    """Returns the result for each of `items`. The first error cancels the other calls, and is raised."""
    results: list[R] = []
    for start in range(0, len(items), CONCURRENT_PROOFS):
        tasks = [asyncio.create_task(function(item)) for item in items[start : start + CONCURRENT_PROOFS]]
        try:
            results += await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
    return results


def start_task(coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
    """Starts a task whose error is not logged, because all who wait for it may be cancelled."""
    task = asyncio.create_task(coroutine)
    task.add_done_callback(lambda task: task.cancelled() or task.exception())
    return task


def _set_event(event: asyncio.Event, _: object) -> None:
    event.set()


class SharedRead(Generic[T]):
    """A cached value. Concurrent callers share one read, and its error."""

    def __init__(self, read_value: Callable[[], Coroutine[Any, Any, T]]) -> None:
        self._read_value = read_value
        self._task: asyncio.Task[T] | None = None
        self._start_time, self._completion = 0.0, asyncio.Event()

    async def get_value(self, max_age: float = math.inf) -> T:
        """Returns the result of a read that started at most `max_age` seconds before this call."""
        min_time = time.monotonic() - max_age
        while True:
            task = self._task
            if not task or (
                task.done() and (self._start_time < min_time or task.cancelled() or task.exception())
            ):
                self._start_time = time.monotonic()
                task = self._task = start_task(self._read_value())
                self._completion = asyncio.Event()
                task.add_done_callback(functools.partial(_set_event, self._completion))
            is_recent = self._start_time >= min_time
            if not task.done():
                await self._completion.wait()
            if is_recent:
                return task.result()

    def clear_value(self) -> None:
        if self._task and self._task.done():
            self._task = None
