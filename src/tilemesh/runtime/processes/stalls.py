"""Whether the host keeps up with the mission clock, and the speed at which it does.

A node process *stalls* when the host runs it too late to catch up on a due event. Stalled time
is lost to the node, so it can only make a measurement worse.
"""

from typing import Final

import numpy as np

from tilemesh.runtime.processes.clock import MissionClock

MAX_MEAN_STALL_SHARE: Final = 0.02
MAX_NODE_STALL_SHARE: Final = 0.10
MAX_DELAYED_SHARE: Final = 0.10
"""Of the shared channel's transmissions. A postponed one meets other frames than it would have."""
_MIN_REFERENCE_TRANSMISSIONS: Final = 100
_MIN_REFERENCE_DURATION_S: Final = 20.0
"""A shorter run may stall as long as one of this duration."""
_MAX_EXCESS_STALL_S: Final = 0.5
"""One node may stall this long, in an fsync for example, without slowing all others."""
_MIN_SPEED: Final = 0.01


class SpeedGovernor:
    """Keeps the speed at the highest value up to 1 at which stalls stay at half their limits."""

    def __init__(self, clock: MissionClock) -> None:
        self._clock = clock
        self._previous_s = 0.0
        self._previous_stall_s = clock.stall_s.copy()
        self._previous_counts = np.array(clock.transmission_counts)
        self._excess_s = np.zeros_like(clock.stall_s)

    def adjust_speed(self) -> None:
        now, stall_s = self._clock.get_time(), self._clock.stall_s.copy()
        elapsed_s, new_stall_s = now - self._previous_s, stall_s - self._previous_stall_s
        if elapsed_s <= 0:
            return
        self._previous_s, self._previous_stall_s = now, stall_s
        allowed_s = elapsed_s * MAX_NODE_STALL_SHARE / 2
        excess_s = np.maximum(0, self._excess_s + new_stall_s - allowed_s)
        self._excess_s = np.minimum(excess_s, _MAX_EXCESS_STALL_S)
        mean_share = float(new_stall_s.mean()) / elapsed_s
        counts = np.array(self._clock.transmission_counts)
        delayed_share = measure_delayed_share(*(counts - self._previous_counts))
        self._previous_counts = counts
        mean_share = max(mean_share, delayed_share / MAX_DELAYED_SHARE * MAX_MEAN_STALL_SHARE)
        speed = self._clock.get_speed()
        if mean_share > MAX_MEAN_STALL_SHARE / 2 or excess_s.max() > _MAX_EXCESS_STALL_S:
            speed *= max(0.5, 0.85 - 2 * mean_share)
        elif mean_share < MAX_MEAN_STALL_SHARE / 8:
            speed *= 1.05
        self._clock.set_time(self._clock.get_time(), min(1, max(_MIN_SPEED, speed)))


def measure_stall_shares(stall_s: np.ndarray, duration_s: float) -> tuple[float, float]:
    """Return the mean and the largest share of `duration_s` that nodes stalled."""
    shares = stall_s / max(duration_s, _MIN_REFERENCE_DURATION_S)
    return round(float(shares.mean()), 5), round(float(shares.max()), 5)


def measure_delayed_share(on_time_count: int, delayed_count: int) -> float:
    return delayed_count / max(on_time_count + delayed_count, _MIN_REFERENCE_TRANSMISSIONS)


def describe_overload(
    mean_share: float, worst_share: float, delayed_share: float, speed: float
) -> str | None:
    """Return why the run is invalid as a measurement, or None if the host kept up."""
    if mean_share > MAX_MEAN_STALL_SHARE or worst_share > MAX_NODE_STALL_SHARE:
        cause = (
            f"nodes stalled for {mean_share:.1%} of the mission on average "
            f"(limit {MAX_MEAN_STALL_SHARE:.0%}) and {worst_share:.1%} at worst "
            f"(limit {MAX_NODE_STALL_SHARE:.0%})"
        )
    elif delayed_share > MAX_DELAYED_SHARE:
        cause = (
            f"{delayed_share:.1%} of the transmissions on the shared channel were late "
            f"(limit {MAX_DELAYED_SHARE:.0%})"
        )
    else:
        return None
    return f"the host could not keep up with speed {speed:.3g}: {cause}; use a lower --speed"
