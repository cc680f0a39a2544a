"""Spaces the connection attempts to one node, which all calls and subscriptions of a client share."""

import copy
import random
import time

from .errors import MesaError, TransportError

_MIN_DELAY_SECONDS = 0.05
_MAX_DELAY_SECONDS = 1
_OUTAGE_DIVISOR = 4
"""The delay is at most the duration of the outage so far divided by this."""
_MAX_RETRY_AFTER_SECONDS = 60


class ConnectBackoff:
    def __init__(self) -> None:
        self._error: TransportError | None = None
        self._outage_start_time = self._next_attempt_time = 0.0

    @property
    def is_busy(self) -> bool:
        """Whether the node has asked for the current delay."""
        return self._error is not None and self._error.retry_after is not None and self.get_delay() > 0

    def get_delay(self) -> float:
        """Returns the seconds until the next attempt."""
        return max(0, self._next_attempt_time - time.monotonic()) if self._error else 0

    def check_delay(self) -> None:
        """Raises the latest attempt's error unless the next attempt is due."""
        if self._error and self.get_delay():
            # One instance would accumulate the traceback of every caller.
            raise copy.copy(self._error) from self._error.__cause__

    def record_result(self, error: MesaError | None) -> None:
        """Any answer of the node itself ends the outage."""
        if not isinstance(error, TransportError):
            self._error = None
            return
        now = time.monotonic()
        if not self._error:
            self._outage_start_time = now
        delay = min((now - self._outage_start_time) / _OUTAGE_DIVISOR, _MAX_DELAY_SECONDS)
        delay = max(delay, _MIN_DELAY_SECONDS) * random.uniform(0.5, 1)
        self._error = error
        self._next_attempt_time = now + delay + min(error.retry_after or 0, _MAX_RETRY_AFTER_SECONDS)
