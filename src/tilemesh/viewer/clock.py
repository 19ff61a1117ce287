"""The mission time, which continues while the tablet node does not report it."""

import math
import time
from collections import deque
from collections.abc import Callable
from typing import Final

from tilemesh.protocol.flight_order import NO_ORDER, IssuedOrder

_TIMEOUT_S: Final = 5.0
_OVERDUE_S: Final = 1.0
"""Wall time after the last report from which the mission time is extrapolated."""
_SAMPLE_COUNT: Final = 12
_RESUME_DELAY_S: Final = 3.0
"""Wall time within which a resumed node has seen the mission time, and has begun its resync."""


def _measure_suspended_time() -> float:
    """Return how long the system has been suspended since its boot."""
    return time.clock_gettime(time.CLOCK_BOOTTIME) - time.clock_gettime(time.CLOCK_MONOTONIC)


class LiveClock:
    """One thread calls `set_time`; any may read."""

    def __init__(self, send_order: Callable[[IssuedOrder], None] = lambda order: None) -> None:
        self.send_order = send_order
        """Passes an order to the tablet node in memory."""
        self.heard_order = NO_ORDER
        """The latest of any tablet, at the node's last report."""
        self.sent_order = NO_ORDER
        self.has_ended = False
        self.storage_failure: str | None = None
        """Why the tablet node could not store views at its last report."""
        self.start_s: float | None = None
        """When this server was started. An older status may be from an earlier boot of the node."""
        self.speed = 0.0
        """Mission seconds per wall second over the last reports."""
        self._samples = deque([(-math.inf, 0.0)], maxlen=_SAMPLE_COUNT)
        self._resumed_s = -math.inf
        self._suspended_s = _measure_suspended_time()

    def record_resume(self) -> None:
        self._resumed_s = time.monotonic()

    def is_resuming(self) -> bool:
        """Return whether this process has just been continued, or its system has just woken."""
        if (suspended_s := _measure_suspended_time()) > self._suspended_s + _TIMEOUT_S:
            self.record_resume()
            self._suspended_s = suspended_s
        return time.monotonic() - self._resumed_s < _RESUME_DELAY_S

    def set_time(self, t: float) -> None:
        (first_wall_s, first_t), wall_s = self._samples[0], time.monotonic()
        self._samples.append((wall_s, t))
        if wall_s - first_wall_s > _OVERDUE_S:
            self.speed = max(0.0, (t - first_t) / (wall_s - first_wall_s))

    def get_time(self) -> float:
        wall_s, t = self._samples[-1]
        elapsed_s = time.monotonic() - wall_s
        is_overdue = _OVERDUE_S < elapsed_s < math.inf and not self.has_ended
        return t + self.speed * elapsed_s if is_overdue else t

    def is_running(self) -> bool:
        """Return whether the tablet node is still reporting its time."""
        return time.monotonic() - self._samples[-1][0] < _TIMEOUT_S
