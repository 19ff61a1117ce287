"""What a driver on the hardware API reports of its drone's motion. No true pose is known."""

import math
from typing import Final

import msgspec
import numpy as np

from tilemesh.protocol.capture import CapturePose
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import FlightPhase, FlightState, SensorFrame
from tilemesh.runtime.json_files import replace_file
from tilemesh.runtime.line_files import LineWriter
from tilemesh.runtime.run_directory import RunDirectory, read_complete_lines

TRAJECTORY_HEADER: Final = "t,x,y,z,yaw_deg\n"
_FLYING_INTERVAL_S: Final = 0.1
_GROUND_INTERVAL_S: Final = 1.0


class PoseLog:
    def __init__(self, directory: RunDirectory, name: str) -> None:
        self._poses = LineWriter(directory.get_pose_log_path(name))
        self._captures = LineWriter(directory.get_flight_log_path(name))
        self._logged_s, self._frame_count = -math.inf, 0

    def add_pose(self, t: float, position: Vector, state: FlightState) -> None:
        interval_s = _FLYING_INTERVAL_S if state.phase == FlightPhase.FLYING else _GROUND_INTERVAL_S
        if t >= self._logged_s + interval_s:
            self._logged_s = t
            self._poses.lines.append(format_pose(t, position, state.yaw_rad).encode())
            self._poses.flush()

    def add_frame(self, t: float, frame: SensorFrame) -> None:
        """The scorer traces the frame's rays from this pose, as those of a level camera."""
        yaw_rad = math.atan2(frame.rotation[1, 2], frame.rotation[0, 2])
        position, no_error_m = tuple(np.array(frame.position, float).tolist()), (0.0, 0.0, 0.0)
        capture = CapturePose(self._frame_count, float(t), position, yaw_rad, no_error_m, 0.0)
        self._frame_count += 1
        self._captures.lines.append(msgspec.json.encode(capture))
        self._captures.flush()


def format_pose(t: float, position: Vector, yaw_rad: float) -> str:
    """Return a row of a trajectory."""
    x, y, z = position
    return f"{t:.6f},{x:.6f},{y:.6f},{z:.6f},{math.degrees(yaw_rad) % 360:.4f}"


def write_reported_trajectory(directory: RunDirectory, name: str) -> bool:
    """Return False, and write nothing, for a node that reported no pose."""
    if rows := read_complete_lines(directory.get_pose_log_path(name)):
        path = directory.get_trajectory_path(name)
        path.parent.mkdir(exist_ok=True)
        replace_file(path, TRAJECTORY_HEADER.encode() + b"\n".join(rows) + b"\n")
    return bool(rows)
