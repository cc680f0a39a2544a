"""Decides whether the worker with the lease has stalled, as when its signer or its nodes do not answer."""

import time

_LEASE_TIMEOUT_MULTIPLE = 5


class Progress:
    """A step is a round, or the resolution of what earlier dispatchers have left.

    The timeout adapts to a slow signer or chain. Otherwise, slow workers would exchange the lease forever.
    """

    def __init__(self, lease_timeout: float) -> None:
        self._timeout = self._min_timeout = _LEASE_TIMEOUT_MULTIPLE * lease_timeout
        self._open_count, self._wait_start_time, self._is_stalled = 0, 0.0, False

    def start_lease(self, has_error: bool) -> None:
        """Starts the first step.

        After a stall, the timeout doubles if the store still `has_error`, which each recorded outcome clears.
        Otherwise another worker was fast enough, and the timeout is reset.
        """
        if self._is_stalled:
            self._timeout = 2 * self._timeout if has_error else self._min_timeout
        self._open_count, self._is_stalled = 0, False
        self.start_step()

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
