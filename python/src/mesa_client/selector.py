"""Ranks validators by their replies to probes, with the rules of `crates/client/src/routing/selector.rs`.

The shortest reply time is a validator's round trip. The rest of a reply's time, plus the time for which a
higher block than the reply's had been known, is its delay. Delays are compared with the median validator's,
so a stall of the whole network changes no selection. Times are in seconds, and no clock is read.
"""

import bisect
import math
from collections import deque
from dataclasses import dataclass

_ROUND_TRIP_TOLERANCE = 0.005
_ROUND_TRIP_DRIFT = 1 / 4000
"""A round trip rises by at most this share of the elapsed time, so that it follows a changed route."""
_AVERAGING_SECONDS = 1
_MAX_DELAY = 0.2
"""A longer delay counts as this much in the mean."""
_FAILURE_FACTOR = 8
"""A validator that is silent for this many times the delay at which it is late has failed."""
_MIN_FAILURE_DELAY, _OVERDUE_DELAY = 0.08, 0.003
_RETAINED_HEIGHT_COUNT = 256
_INITIAL_PROBE_COUNT, _INITIAL_PROBE_INTERVAL = 8, 0.01


@dataclass(slots=True)
class _Endpoint:
    suspension_end: float = 0
    has_failed: bool = False
    reply_count: int = 0
    """The replies since the last failure. It is unusable without one."""
    round_trip: float = 0
    mean_delay: float = 0
    last_delay: float = 0
    probe_time: float = 0
    wait_start: float | None = None
    """While a probe is unanswered, its send time plus the client's own pauses since."""
    reply_time: float = 0
    recovery_end: float = 0
    """After a long silence, it counts as failed until this time."""

    def get_silence(self, now: float) -> float:
        return 0 if self.wait_start is None else max(0, now - self.wait_start - self.round_trip)

    def get_delay(self, now: float) -> float:
        return max(self.last_delay, self.get_silence(now))

    def estimate_cost(self, now: float) -> float:
        return self.round_trip + max(self.get_delay(now), 2 * self.mean_delay)


class Selector:
    """The measurements of a list of validators."""

    def __init__(self, count: int, hedge_delay: float) -> None:
        self._endpoints = [_Endpoint() for _ in range(count)]
        self._hedge_delay = hedge_delay
        self._median_delay = 0.0
        self._highest_report = 0, 0
        """The highest reported height, and the validator that reported it first."""
        self._heights: deque[tuple[int, float]] = deque(maxlen=_RETAINED_HEIGHT_COUNT)
        """Rising heights, with the time from which each was known."""

    def start_probe(self, index: int, now: float, interval: float) -> bool:
        """Returns whether to probe `index` now, because its last probe is answered and `interval` old."""
        endpoint = self._endpoints[index]
        if endpoint.reply_count < _INITIAL_PROBE_COUNT:
            interval = min(interval, _INITIAL_PROBE_INTERVAL)
        if is_due := endpoint.wait_start is None and now >= endpoint.probe_time + interval:
            endpoint.probe_time = endpoint.wait_start = now
        return is_due

    def record_reply(self, index: int, now: float, height: int, *, is_stale: bool) -> None:
        """Records the reply to the unanswered probe of `index`."""
        endpoint = self._endpoints[index]
        self._record_height(index, now, height)
        if endpoint.get_silence(now) > self._get_failure_delay():
            endpoint.recovery_end = now + self._get_failure_delay()
        elapsed = now - endpoint.reply_time
        max_round_trip = (
            endpoint.round_trip + elapsed * _ROUND_TRIP_DRIFT if endpoint.reply_count else math.inf
        )
        endpoint.round_trip = min(now - endpoint.probe_time, max_round_trip)
        lag = _MAX_DELAY if is_stale else 0
        if (next_index := bisect.bisect(self._heights, (height, math.inf))) < len(self._heights):
            lag = max(lag, endpoint.probe_time - self._heights[next_index][1])
        endpoint.last_delay = endpoint.get_silence(now) + lag
        sample = min(endpoint.last_delay, _MAX_DELAY)
        if endpoint.reply_count:
            # Weighting by time makes a pause count by its length, although it delays only one reply.
            weight = 1 - math.exp(-min(elapsed / _AVERAGING_SECONDS, 1))
            endpoint.mean_delay += weight * (sample - endpoint.mean_delay)
        else:
            # A validator that returns must keep up for a while before it is used.
            endpoint.mean_delay = _MAX_DELAY if endpoint.has_failed else sample
        endpoint.wait_start, endpoint.reply_time = None, now
        endpoint.reply_count += 1

    def _record_height(self, index: int, now: float, height: int) -> None:
        highest_height, reporter = self._highest_report
        if height > highest_height:
            self._highest_report = height, index
        # Two validators must report a height, so that one cannot make the others appear to lag.
        if len(self._endpoints) >= 3:
            height = 0 if index == reporter else min(height, highest_height)
        if not self._heights or self._heights[-1][0] < height:
            self._heights.append((height, now))

    def record_failure(self, index: int) -> None:
        """Records that the connection to `index` has ended."""
        self._endpoints[index] = _Endpoint(self._endpoints[index].suspension_end, has_failed=True)

    def record_own_pause(self, now: float, duration: float) -> None:
        """Records that the client did not run for `duration`, so that unread replies do not count as late."""
        for endpoint in self._endpoints:
            if endpoint.wait_start is not None:
                endpoint.wait_start = min(now, endpoint.wait_start + duration)

    def suspend_endpoint(self, index: int, end_time: float) -> None:
        """Avoids `index` until `end_time`, unless every usable validator is suspended."""
        self._endpoints[index].suspension_end = end_time

    def has_failed(self, index: int, now: float) -> bool:
        """Whether `index` is disconnected, or is or has just been silent."""
        endpoint = self._endpoints[index]
        is_silent = endpoint.get_silence(now) > self._get_failure_delay()
        return not endpoint.reply_count or now < endpoint.recovery_end or is_silent

    def is_healthy(self, index: int, now: float) -> bool:
        """Whether `index` is not late, and its mean delay is close to the median."""
        endpoint = self._endpoints[index]
        max_mean_delay = 2 * self._median_delay + self._hedge_delay / 4
        return endpoint.get_delay(now) <= self._get_late_delay() and endpoint.mean_delay <= max_mean_delay

    def _get_late_delay(self) -> float:
        return self._hedge_delay + 3 * self._median_delay

    def _get_failure_delay(self) -> float:
        return max(_MIN_FAILURE_DELAY, _FAILURE_FACTOR * self._get_late_delay())

    def _list_nearest(self, indexes: list[int]) -> list[int]:
        limit = (
            min((self._endpoints[index].round_trip for index in indexes), default=0) + _ROUND_TRIP_TOLERANCE
        )
        return [index for index in indexes if self._endpoints[index].round_trip <= limit]

    def _find_quantile(self, indexes: list[int], divisor: int) -> float:
        return sorted(self._endpoints[index].mean_delay for index in indexes)[(len(indexes) - 1) // divisor]

    def compute_preferred(self, now: float) -> list[int]:
        """Updates the median delay, and lists the nearest of the healthy validators."""
        if not (measured := [index for index, item in enumerate(self._endpoints) if item.reply_count]):
            return []
        median = self._find_quantile(measured, 2)
        # A distant validator catches up while the probe travels, so equally fast ones nearby show more lag.
        near_delay = self._find_quantile(self._list_nearest(measured), 3)
        self._median_delay = min(max(median, near_delay), median + self._hedge_delay / 2)
        usable = [index for index in measured if not self.has_failed(index, now)]
        available = [index for index in usable if now >= self._endpoints[index].suspension_end]
        if not available:
            return self._list_nearest(usable)
        costs = {index: self._endpoints[index].estimate_cost(now) for index in available}
        healthy = {index for index in available if self.is_healthy(index, now)}
        max_cost = min((costs[index] for index in healthy), default=2 * min(costs.values()))
        if healthy.isdisjoint(self._list_nearest(available)):
            # One late reply from each validator nearby shows a pause of the client's link, which has ended.
            for index in available:
                if (endpoint := self._endpoints[index]).get_silence(now) < _OVERDUE_DELAY:
                    costs[index] = endpoint.round_trip + 2 * endpoint.mean_delay
        # A slow validator nearby may still be better than a healthy one far away.
        return self._list_nearest(
            [index for index in available if index in healthy or costs[index] <= max_cost]
        )
