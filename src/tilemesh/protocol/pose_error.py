"""The pose error of a delta's writer, which the tile's state keeps with the surface."""

import math
from enum import IntEnum
from typing import Final, NamedTuple

POSE_ERROR_BYTES: Final = 2
UNCERTAINTY_UNIT_M: Final = 0.05
BASE_UNCERTAINTY_M: Final = 0.15
"""The accuracy of a map from exact poses. A smaller uncertainty is not reported."""


class PoseState(IntEnum):
    """A scout writes only what it has seen from a verified pose."""

    VERIFIED = 0
    UNVERIFIED = 1
    """The odometry has had a discontinuity, or the launch position was not surveyed."""
    LOST = 2
    """Unverified, and the frames contradict each other or the map."""


class PoseError(NamedTuple):
    radius_code: int = 0
    """The 90% error radius, in `UNCERTAINTY_UNIT_M`; 0 if negligible."""
    is_drifting: bool = False
    """No scout sets this. Stored deltas have it, and it is part of their tiles' digests."""

    @staticmethod
    def from_radius(radius_m: float) -> "PoseError":
        radius_code = min(math.ceil(radius_m / UNCERTAINTY_UNIT_M), 255)
        return PoseError(radius_code * (radius_m > BASE_UNCERTAINTY_M))

    @staticmethod
    def from_bytes(data: bytes) -> "PoseError":
        return PoseError(sum(data[:1]), any(data[1:]))

    def to_bytes(self) -> bytes:
        """Return up to `POSE_ERROR_BYTES` bytes, and none for an exact pose."""
        return bytes(self).rstrip(b"\0")

    def merge_error(self, other: "PoseError") -> "PoseError":
        radius_code = max(self.radius_code, other.radius_code)
        return PoseError(radius_code, self.is_drifting or other.is_drifting)


NO_POSE_ERROR: Final = PoseError()
