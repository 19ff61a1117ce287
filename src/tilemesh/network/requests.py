"""When a request is repeated: timeouts from measured round trips, and backoff.

Until a destination has answered, the length of its path stands in for the round trip. Lost replies
measure nothing, so the backoff follows the age of the request instead.
"""

import math
import statistics
from collections.abc import Iterable
from typing import Final

from tilemesh.network.load import compute_congestion
from tilemesh.network.mesh import Mesh
from tilemesh.network.round_trip import RoundTripEstimator

MIN_TIMEOUT_S: Final = 1.5

_MAX_TIMEOUT_S: Final = 12.0
_TIMEOUT_PER_HOP_S: Final = 1.2
_MAX_LINK_COST: Final = 2.0
"""In good hops. A dearer path is taken to have relays, whose queues delay a reply."""
_MAX_PATH_TIMEOUT_S: Final = 4.0
_BACKOFF_SHARE: Final = 0.25
_MAX_BACKOFF_S: Final = 4.0
_MAX_RETRY_FACTOR: Final = 5.0
_SHORT_PATH_COST: Final = 4.0
_MAX_PATH_FACTOR: Final = 3.0
_DESTINATION_BYTES: Final = 240


class RequestTimers:
    """The round trips of one kind of request, which takes at most `min_timeout_s` nearby."""

    def __init__(self, mesh: Mesh, min_timeout_s: float = MIN_TIMEOUT_S) -> None:
        self._mesh, self._min_timeout_s = mesh, min_timeout_s
        self._round_trips: dict[int, RoundTripEstimator] = {}
        self._costs: dict[int, float] = {}
        """Of the last known route to each destination."""

    @property
    def nbytes(self) -> int:
        return _DESTINATION_BYTES * len(self._costs.keys() | self._round_trips.keys())

    def record_round_trip(self, destination: int, round_trip_s: float) -> None:
        estimator = self._round_trips.setdefault(destination, RoundTripEstimator(round_trip_s))
        estimator.add_sample(round_trip_s)

    def get_round_trip_s(self, destination: int) -> float:
        estimator = self._round_trips.get(destination)
        return estimator.smoothed_s if estimator else self._min_timeout_s

    def get_timeout_s(self, destination: int) -> float:
        """Return the time after which the reply to one attempt is overdue."""
        cost = self._mesh.estimate_cost(destination)
        path_s = _TIMEOUT_PER_HOP_S * cost if _MAX_LINK_COST < cost < math.inf else 0
        path_s = min(path_s, self.scale_timeout_by_load(_MAX_PATH_TIMEOUT_S))
        min_s = self._min_timeout_s + max(0, path_s - MIN_TIMEOUT_S)
        estimator = self._round_trips.get(destination)
        return estimator.get_timeout_s(min_s, _MAX_TIMEOUT_S) if estimator else min_s

    def get_backoff_s(self, age_s: float) -> float:
        """Return the least interval between the attempts of a request on which commits wait."""
        return self.scale_timeout_by_load(min(_BACKOFF_SHARE * age_s, _MAX_BACKOFF_S))

    def get_retry_delay_s(self, destination: int, age_s: float) -> float:
        """Return the interval between the attempts of any other request."""
        timeout_s = self.get_timeout_s(destination) * self._mesh.get_retry_factor()
        return max(timeout_s, min(_BACKOFF_SHARE * age_s, _MAX_TIMEOUT_S))

    def scale_timeout_by_load(self, timeout_s: float) -> float:
        """Up to double `timeout_s` on a busy radio, where no other destination would be faster."""
        return timeout_s * (1 + compute_congestion(self._mesh.get_load()))

    def scale_timeout_by_saturation(self, timeout_s: float) -> float:
        """Extend `timeout_s` on a saturated channel, where any repair would add to the delays."""
        return timeout_s * min(1 + self._mesh.get_saturation(), _MAX_RETRY_FACTOR)

    def scale_timeout_by_path(self, timeout_s: float, destinations: Iterable[int]) -> float:
        """Allow for the mesh's rarer retries, and for losses on long paths to `destinations`."""
        cost = statistics.median_high(self._costs.get(node_id, 0) for node_id in destinations)
        path_factor = min(max(1.0, cost / _SHORT_PATH_COST), _MAX_PATH_FACTOR)
        return timeout_s * path_factor * min(self._mesh.get_retry_factor(), _MAX_RETRY_FACTOR)

    def record_attempt(self, destination: int) -> None:
        if (cost := self._mesh.estimate_cost(destination)) < math.inf:
            self._costs[destination] = cost


class RetrySchedule:
    """The attempts of one request, whose destination may change between them."""

    __slots__ = ("_attempt", "_started_at", "_timers", "attempt_count", "due_at")

    def __init__(self, timers: RequestTimers, started_at: float = math.inf) -> None:
        """The backoff counts from `started_at`, or from the first attempt if that is earlier."""
        self.attempt_count, self.due_at = 0, -math.inf
        self._timers, self._started_at = timers, started_at
        self._attempt = 0, 0.0
        """The destination and the time of the last one."""

    def record_attempt(self, now: float, destination: int) -> None:
        self._started_at, self._attempt = min(self._started_at, now), (destination, now)
        self.attempt_count += 1
        self.due_at = now + self._timers.get_retry_delay_s(destination, now - self._started_at)
        self._timers.record_attempt(destination)

    def record_reply(self, now: float) -> None:
        """Make the next request due. After a retry, the round trip is ambiguous (Karn's rule)."""
        if self.attempt_count == 1:
            destination, sent_at = self._attempt
            self._timers.record_round_trip(destination, now - sent_at)
        self.attempt_count, self.due_at, self._started_at = 0, -math.inf, math.inf
