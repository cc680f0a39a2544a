"""Decides whether the worker with the lease has stalled, as when its signer or its nodes do not answer.

It also decides whether that lease has lapsed.
"""

import time

_LEASE_TIMEOUT_MULTIPLE = 5


class Progress:
    """A step is a round, or the resolution of what earlier dispatchers have left.

    The timeout adapts to a slow signer or chain. Otherwise, slow workers would exchange the lease forever.
    """

    def __init__(self, lease_timeout: float) -> None:
        self._timeout = self._min_timeout = _LEASE_TIMEOUT_MULTIPLE * lease_timeout
        self._open_count, self._wait_start_time, self._is_stalled = 0, 0.0, False
        self._lease_timeout, self._has_lapsed = lease_timeout, False
        self._renewal_time = 0.0
        """The start of the latest successful renewal by `time.time`, which counts a machine's suspension."""

    def start_lease(self, has_error: bool) -> None:
        """Starts the first step.

        After a stall, the timeout doubles if the store still `has_error`, which each recorded outcome clears.
        Otherwise another worker was fast enough, and the timeout is reset.
        """
        if self._is_stalled:
            self._timeout = 2 * self._timeout if has_error else self._min_timeout
        self._open_count, self._is_stalled, self._renewal_time = 0, False, time.time()
        self.start_step()

    def record_renewal(self, start_time: float) -> None:
        self._has_lapsed, self._renewal_time = self.take_lapse(), start_time

    def take_lapse(self) -> bool:
        """Whether the lease was without a renewal for `lease_timeout` at any time since the last call.

        Another worker may then have had it, even if the store has this worker's token, because a restore
        brings that token back.
        """
        has_lapsed, self._has_lapsed = self._has_lapsed, False
        return has_lapsed or not 0 <= time.time() - self._renewal_time < self._lease_timeout

    def has_open_step(self) -> bool:
        return self._open_count > 0

    def start_step(self) -> None:
        if not self._open_count:
            self._wait_start_time = time.monotonic()
        self._open_count += 1

    def finish_step(self) -> None:
        self._open_count -= 1
        self._wait_start_time, self._is_stalled = time.monotonic(), False

    def finish_round(self, duration: float) -> None:
        self._timeout = max(self._min_timeout, 2 * duration)
        self.finish_step()

    def describe_stall(self) -> str | None:
        self._is_stalled = self._open_count > 0 and time.monotonic() - self._wait_start_time > self._timeout
        message = f"the signing worker has waited for its signer or its nodes for over {self._timeout:.1f} s"
        return message if self._is_stalled else None
