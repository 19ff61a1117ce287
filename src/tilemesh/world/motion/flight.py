"""Trajectories as functions of mission time.

A trajectory is a table of keyframes, interpolated linearly. It is defined for every time: a drone
waits at its first keyframe before launch, and after the last keyframe it either repeats a closed
loop or stays where it is. The camera is level, and the drone yaws at a constant rate.
"""

import math
from array import array
from bisect import bisect_right
from collections.abc import Mapping, Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tilemesh.graphics.pinhole import compute_rotation
from tilemesh.kernels import compile_kernel
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import FlightPhase
from tilemesh.protocol.mission import Role
from tilemesh.world.arrays import FloatArray

TIME, X, Y, Z = range(4)
KEYFRAME_COLUMNS: Final = 4


class Station(NamedTuple):
    """The planned position and landing time of the tablet or of one replica."""

    position: Vector
    landing_s: float


class Flight:
    """The trajectory of one drone.

    `keyframes` has the columns time, x, y and z, with non-decreasing times. The last `period_s`
    seconds repeat forever; a `period_s` of 0 means that the drone stays at the end. The yaw turns
    from +x towards +y.
    """

    def __init__(
        self,
        keyframes: FloatArray,
        *,
        role: Role,
        floor: int,
        arrival_s: float,
        sweep_end_s: float,
        period_s: float = 0.0,
        is_hotspot: bool = False,
        launch_yaw_rad: float = 0.0,
        yaw_rate_rad_s: float = 0.0,
    ) -> None:
        self.keyframes = np.ascontiguousarray(keyframes, dtype=np.float64)
        self.role = role
        self.floor = floor
        """The floor of the drone's area, landing or station."""
        self.is_hotspot = is_hotspot
        self.launch_s = float(self.keyframes[0, TIME])
        self.arrival_s = arrival_s
        """When a scout reaches its area or a replica lands."""
        self.sweep_end_s = sweep_end_s
        """The end of the first sweep, or of a hotspot scout's first lap."""
        self.period_s = period_s
        self.launch_yaw_rad = launch_yaw_rad
        self.yaw_rate_rad_s = yaw_rate_rad_s
        self.stop_s = arrival_s if role == "replica" else math.inf
        self.stop_phase = FlightPhase.LANDED
        """The phase from `stop_s` on."""
        # Indexing an array.array is several times faster than indexing an ndarray.
        self._times = array("d", self.keyframes[:, TIME].tobytes())
        self._values = array("d", self.keyframes.tobytes())

    def get_position(self, t: float) -> Vector:
        first, second, weight = self._find_keyframes(t)
        values = self._values
        x, y, z = values[first + X], values[first + Y], values[first + Z]
        return (
            x + weight * (values[second + X] - x),
            y + weight * (values[second + Y] - y),
            z + weight * (values[second + Z] - z),
        )

    def get_pose(self, t: float) -> tuple[FloatArray, FloatArray]:
        """Return the camera's position (3,) and its camera-to-world rotation (3, 3)."""
        return np.array(self.get_position(t)), compute_rotation(self.get_yaw(t))

    def get_yaw(self, t: float) -> float:
        return self.launch_yaw_rad + self.yaw_rate_rad_s * self.get_flown_time(t)

    def get_phase(self, t: float) -> FlightPhase:
        if t < self.launch_s:
            return FlightPhase.WAITING
        return FlightPhase.FLYING if t < self.stop_s else self.stop_phase

    def get_flown_time(self, t: float) -> float:
        return max(min(t, self.stop_s) - self.launch_s, 0.0)

    def _find_keyframes(self, t: float) -> tuple[int, int, float]:
        """Return the offsets of the keyframes around `t`, and the weight of the second."""
        times = self._times
        end_s = times[-1]
        if t >= end_s and self.period_s:
            t = end_s - self.period_s + (t - end_s) % self.period_s
        index = bisect_right(times, t)
        if index == 0:
            return 0, 0, 0.0
        first = (index - 1) * KEYFRAME_COLUMNS
        if index == len(times):
            return first, first, 0.0
        weight = (t - times[index - 1]) / (times[index] - times[index - 1])
        return first, first + KEYFRAME_COLUMNS, weight


class FlightPlan:
    """The trajectories of a whole swarm. Node ids are dense, and node 0 is the tablet."""

    def __init__(
        self,
        stations: Sequence[Station],
        flights: Mapping[int, Flight],
        flyable_points: FloatArray,
        hotspots: Sequence[Vector] = (),
        warnings: Sequence[str] = (),
    ) -> None:
        self.stations = tuple(stations)
        """Indexed by node id: the tablet, then the replicas."""
        self.flights = dict(flights)
        """Every drone's flight by node id. The tablet has none."""
        self.flyable_points = flyable_points
        """(point_count, 3) evenly spaced positions that a drone can reach from the entrance."""
        self.hotspots = tuple(hotspots)
        """The landings that hotspot scouts circle, the busiest first."""
        self.warnings = tuple(warnings)
        """Goals that the planner could not meet, as sentences for the user."""
        ordered = [self.flights[node_id] for node_id in range(1, len(self.flights) + 1)]
        tables = [np.array([[0.0, *self.stations[0].position]])]
        tables += [flight.keyframes for flight in ordered]
        self._keyframes = np.concatenate(tables)
        self._row_counts = np.array([len(table) for table in tables])
        self._first_rows = np.cumsum(self._row_counts) - self._row_counts
        self._periods_s = np.array([0.0] + [flight.period_s for flight in ordered])

    @property
    def scout_flights(self) -> list[Flight]:
        return [flight for flight in self.flights.values() if flight.role == "scout"]

    @property
    def sweep_end_s(self) -> float:
        """The mission time at which the last scout completes its first sweep."""
        return max(flight.sweep_end_s for flight in self.scout_flights)

    def get_positions(self, t: float) -> FloatArray:
        """Return the (node_count, 3) positions of all nodes at `t`, indexed by node id."""
        return interpolate_positions(
            self._keyframes, self._first_rows, self._row_counts, self._periods_s, float(t)
        )


@compile_kernel
def interpolate_positions(
    keyframes: FloatArray,
    first_rows: NDArray[np.int64],
    row_counts: NDArray[np.int64],
    periods_s: FloatArray,
    t: float,
) -> FloatArray:
    """Return the position of each node, which has a range of the rows of `keyframes`."""
    positions = np.empty((len(periods_s), 3))
    for node in range(len(periods_s)):
        low = first_rows[node]
        high = low + row_counts[node] - 1
        time_s, end_s = max(t, keyframes[low, TIME]), keyframes[high, TIME]
        if time_s >= end_s:
            period_s = periods_s[node]
            time_s = end_s - period_s + (time_s - end_s) % period_s if period_s else end_s
        while high - low > 1:
            middle = (low + high) // 2
            if keyframes[middle, TIME] <= time_s:
                low = middle
            else:
                high = middle
        span_s = keyframes[high, TIME] - keyframes[low, TIME]
        weight = (time_s - keyframes[low, TIME]) / span_s if span_s > 0 else 0.0
        for axis in range(3):
            start = keyframes[low, X + axis]
            positions[node, axis] = start + weight * (keyframes[high, X + axis] - start)
    return positions
