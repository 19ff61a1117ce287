"""A clock that nobody can set."""

import time


class UptimeClock:
    """The mission time comes from the launch beacons, and from this only at a first launch."""

    def __init__(self, first_s: float = 0.0) -> None:
        """`first_s` is what the first reading returns."""
        self._first_s = first_s
        self._start_s: float | None = None

    def get_time(self) -> float:
        now = time.clock_gettime(time.CLOCK_BOOTTIME)  # It continues during a suspension.
        if self._start_s is None:
            self._start_s = now - self._first_s
        return now - self._start_s
