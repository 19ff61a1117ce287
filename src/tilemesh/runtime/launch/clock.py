"""A monotonic clock from a driver's clock, which may be set or stand still."""

import math
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Final

_MIN_STEP_S: Final = 2.0
"""A driver's clock that gains this much on the system's monotonic one at once has been set."""


def read_system_uptime() -> float:
    """It cannot be set, and continues while the system is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


_uptime_source = read_system_uptime


def read_uptime() -> float:
    """Return the time by which a node and its devices run."""
    return _uptime_source()


def set_uptime_source(source: Callable[[], float]) -> None:
    """Replace the system's uptime in this process by that of simulated devices."""
    global _uptime_source
    _uptime_source = source


def read_system_boot_id() -> str | None:
    """`read_uptime` can be compared between processes with one such id."""
    with suppress(OSError):
        return Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    return None


def measure_age(system_boot_id: str | None, uptime_s: float) -> float | None:
    """Return the seconds since that uptime; None on another computer, and after a reboot."""
    is_comparable = system_boot_id and system_boot_id == read_system_boot_id()
    return max(0.0, read_uptime() - uptime_s) if is_comparable else None


class MonotonicClock:
    def __init__(self, get_driver_time: Callable[[], float]) -> None:
        self._get_driver_time = get_driver_time
        self.driver_s, self._system_s = float(get_driver_time()), read_uptime()
        self.elapsed_s = 0.0
        """The driver's seconds since this boot, without its steps."""
        self.timer_s = 0.0
        """Like `elapsed_s`, but it also runs while the driver's clock stands at 0."""

    def update_time(self) -> None:
        driver_s, system_s = float(self._get_driver_time()), read_uptime()
        interval_s, system_interval_s = driver_s - self.driver_s, system_s - self._system_s
        if not math.isfinite(driver_s) or -_MIN_STEP_S < interval_s < 0:  # Jitter must not add up.
            return
        if not 0 <= interval_s <= system_interval_s + _MIN_STEP_S:
            interval_s = system_interval_s
        self.driver_s, self._system_s = driver_s, system_s
        self.elapsed_s += interval_s
        self.timer_s += interval_s if driver_s else system_interval_s
