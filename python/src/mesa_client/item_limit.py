"""Adapts the size of batches to a slow link, on which a full response exceeds the request timeout."""

import contextlib
import time
from collections.abc import Iterator

from .errors import TransportError

MAX_BATCH_TRANSACTIONS = 2048
_MIN_ITEM_COUNT = 16
_REDUCTION_DIVISOR = 16
_FAST_RESPONSE_DIVISOR = 8
"""The limit doubles after a full response that took less than the timeout divided by this."""


class ItemLimit:
    def __init__(self, request_timeout: float) -> None:
        self._request_timeout = request_timeout
        self.count = MAX_BATCH_TRANSACTIONS
        """The most records to request in one call."""

    @contextlib.contextmanager
    def measure_call(self, count: int) -> Iterator[None]:
        """Adjusts the limit after a call that requests `count` items."""
        start_time = time.monotonic()
        try:
            yield
        except TransportError as error:
            if isinstance(error.__cause__, TimeoutError) and count > _MIN_ITEM_COUNT:
                self.count = min(self.count, max(_MIN_ITEM_COUNT, count // _REDUCTION_DIVISOR))
            raise
        if time.monotonic() - start_time < self._request_timeout / _FAST_RESPONSE_DIVISOR:
            self.count = max(self.count, min(MAX_BATCH_TRANSACTIONS, 2 * count))
