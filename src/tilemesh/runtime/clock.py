"""The mission clock that forked processes share, and the check that the host keeps up with it.

A node process *stalls* when the host runs it too late to catch up on a due event. Stalled time
is lost to the node, so it can only make a measurement worse.
"""

import mmap
import time
from typing import Final

import numpy as np

MAX_MEAN_STALL_SHARE: Final = 0.02
MAX_NODE_STALL_SHARE: Final = 0.10
_MIN_JUDGED_DURATION_S: Final = 20.0
"""A shorter run may stall as long as one of this duration."""
_MAX_STALL_DEBT_S: Final = 0.5
_MIN_SPEED: Final = 0.01


class MissionClock:
    """A piecewise linear function of the monotonic clock. Only the supervisor changes it."""

    def __init__(self, node_count: int) -> None:
        # Word 0 is the offset of the current (wall time, mission time, speed). The writer fills
        # the other of two such triples and then switches, so readers need no lock.
        self._words = memoryview(mmap.mmap(-1, 8 * 7)).cast("d")
        self._words[0] = 1
        self.stall_s = np.frombuffer(mmap.mmap(-1, 8 * node_count))
        """Stalled mission time by node id. Each node process adds to its own element."""
        self.set_time(-1, 0)

    def get_time(self) -> float:
        words = self._words
        offset = int(words[0])
        return words[offset + 1] + (time.monotonic() - words[offset]) * words[offset + 2]

    def get_speed(self) -> float:
        return self._words[int(self._words[0]) + 2]

    def get_timeout(self, until_s: float, max_timeout_s: float) -> float:
        """Return the wall seconds until mission time `until_s`, at most `max_timeout_s`."""
        speed = self.get_speed()
        if speed == 0:
            return max_timeout_s
        return max(0, min(max_timeout_s, (until_s - self.get_time()) / speed))

    def set_time(self, mission_s: float, speed: float) -> None:
        words = self._words
        offset = 5 - int(words[0])
        words[offset], words[offset + 1], words[offset + 2] = time.monotonic(), mission_s, speed
        words[0] = offset


class SpeedGovernor:
    """Keeps the speed at the highest value up to 1 at which stalls stay at half their limits."""

    def __init__(self, clock: MissionClock) -> None:
        self._clock = clock
        self._previous_s = 0.0
        self._previous_stall_s = clock.stall_s.copy()
        self._debt_s = np.zeros_like(clock.stall_s)

    def adjust_speed(self) -> None:
        now, stall_s = self._clock.get_time(), self._clock.stall_s.copy()
        elapsed_s, new_stall_s = now - self._previous_s, stall_s - self._previous_stall_s
        if elapsed_s <= 0:
            return
        self._previous_s, self._previous_stall_s = now, stall_s
        # The debt lets one node stall once, in an fsync for example, without slowing all others.
        debt_s = np.maximum(0, self._debt_s + new_stall_s - elapsed_s * MAX_NODE_STALL_SHARE / 2)
        self._debt_s = np.minimum(debt_s, _MAX_STALL_DEBT_S)
        mean_share = float(new_stall_s.mean()) / elapsed_s
        speed = self._clock.get_speed()
        if mean_share > MAX_MEAN_STALL_SHARE / 2 or debt_s.max() > _MAX_STALL_DEBT_S:
            speed *= max(0.5, 0.85 - 2 * mean_share)
        elif mean_share < MAX_MEAN_STALL_SHARE / 8:
            speed *= 1.05
        self._clock.set_time(self._clock.get_time(), min(1, max(_MIN_SPEED, speed)))


def measure_stall_shares(stall_s: np.ndarray, duration_s: float) -> tuple[float, float]:
    """Return the mean and the largest share of `duration_s` that nodes stalled."""
    shares = stall_s / max(duration_s, _MIN_JUDGED_DURATION_S)
    return round(float(shares.mean()), 5), round(float(shares.max()), 5)


def describe_overload(mean_share: float, worst_share: float, speed: float) -> str | None:
    """Return why the run is invalid as a measurement, or None if the host kept up."""
    if mean_share <= MAX_MEAN_STALL_SHARE and worst_share <= MAX_NODE_STALL_SHARE:
        return None
    return (
        f"the host could not keep up with speed {speed:.3g}: nodes stalled for {mean_share:.1%} "
        f"of the mission on average (limit {MAX_MEAN_STALL_SHARE:.0%}) and {worst_share:.1%} at "
        f"worst (limit {MAX_NODE_STALL_SHARE:.0%}); use a lower --speed"
    )
