"""The mission time as the tablet node last reported it."""

import math
import time
from typing import Final

_TIMEOUT_S: Final = 5.0


class LiveClock:
    def __init__(self) -> None:
        self.t = 0.0
        self._received_s = -math.inf

    def set_time(self, t: float) -> None:
        self.t, self._received_s = t, time.monotonic()

    def is_running(self) -> bool:
        """Return whether the tablet node is still reporting its time."""
        return time.monotonic() - self._received_s < _TIMEOUT_S
