"""The round-trip estimator of RFC 6298, from which every layer derives its timeouts."""

from typing import Final

_MEAN_GAIN: Final = 1 / 8
_DEVIATION_GAIN: Final = 1 / 4
_DEVIATION_COUNT: Final = 4


class RoundTripEstimator:
    __slots__ = ("deviation_s", "smoothed_s")

    def __init__(self, initial_s: float) -> None:
        self.smoothed_s = initial_s
        self.deviation_s = initial_s / 2

    def add_sample(self, round_trip_s: float) -> None:
        error_s = round_trip_s - self.smoothed_s
        self.smoothed_s += _MEAN_GAIN * error_s
        self.deviation_s += _DEVIATION_GAIN * (abs(error_s) - self.deviation_s)

    def get_timeout_s(self, min_s: float, max_s: float) -> float:
        return min(max(self.smoothed_s + _DEVIATION_COUNT * self.deviation_s, min_s), max_s)
