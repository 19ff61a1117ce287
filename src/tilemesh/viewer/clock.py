"""The mission time, which continues while the tablet node does not report it."""

import math
import time
from collections import deque
from typing import Final

_TIMEOUT_S: Final = 5.0
_OVERDUE_S: Final = 1.0
"""Wall time after the last report from which the mission time is extrapolated."""
_SAMPLE_COUNT: Final = 12


class LiveClock:
    """One thread calls `set_time`; any may read."""

    def __init__(self) -> None:
        self.has_ended = False
        self.storage_failure: str | None = None
        """Why the tablet node could not store views at its last report."""
        self.start_s: float | None = None
        """When this server was started. An older status may be from an earlier boot of the node."""
        self.speed = 0.0
        """Mission seconds per wall second over the last reports."""
        self._samples = deque([(-math.inf, 0.0)], maxlen=_SAMPLE_COUNT)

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
