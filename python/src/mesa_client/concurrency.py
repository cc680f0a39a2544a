"""Requests many proofs with a bounded number in flight."""

import asyncio
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, TypeVar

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
