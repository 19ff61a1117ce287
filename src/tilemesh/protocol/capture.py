"""A flight log's record of one sensor frame."""

import msgspec

from tilemesh.protocol.geometry import Vector


class CapturePose(msgspec.Struct, frozen=True, array_like=True, tag="capture", gc=False):
    """The true pose of one sensor frame, and the drift in its estimate.

    On hardware, it is the reported pose, without drift.
    """

    frame_index: int
    t: float
    position: Vector
    yaw_rad: float
    position_error_m: Vector
    yaw_error_rad: float
