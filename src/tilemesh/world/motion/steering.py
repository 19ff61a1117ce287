"""The true motion of a drone that its node steers.

Each command becomes a `Leg`, which is complete when it is made: it includes the touchdown, the
collision or the end of the flight time that it leads to. So a drone needs no running process.
"""

import math
from collections.abc import Sequence
from itertools import pairwise
from typing import Final

import msgspec

from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import MAX_YAW_RATE_RAD_S, FlightPhase
from tilemesh.scenario.schema import MAX_DURATION_S
from tilemesh.world.motion.collisions import find_contact
from tilemesh.world.world import World

LEG_KEYFRAME_COUNT: Final = 3
_GROUND_GAP_M: Final = 0.01
"""A landing ends this far above the first contact of the drone's sphere."""
_UNLIMITED_S: Final = 3.0 * MAX_DURATION_S
"""Longer than any mission with its drain. JSON has no infinity."""

Keyframe = tuple[float, float, float, float]
"""Time, x, y and z."""


class Leg(msgspec.Struct, frozen=True, array_like=True, tag="leg", gc=False):
    """The motion from one command until the next."""

    keyframes: tuple[Keyframe, Keyframe, Keyframe]
    """The start, the end of a vertical take-off or landing, and the end."""
    start_yaw_rad: float
    turn_rad: float
    stop_s: float
    stop_phase: FlightPhase
    """The phase from `stop_s` on."""
    flown_s: float
    """The flight time used before this leg."""
    hover_z_m: float
    """The height from which the drone last began to land. A take-off is free up to it."""

    @property
    def start_s(self) -> float:
        return self.keyframes[0][0]

    @property
    def turn_end_s(self) -> float:
        return min(self.start_s + abs(self.turn_rad) / MAX_YAW_RATE_RAD_S, self.stop_s)

    @property
    def collision_s(self) -> float:
        return self.stop_s if self.stop_phase is FlightPhase.DESTROYED else math.inf

    def get_position(self, t: float) -> Vector:
        return interpolate_keyframes(self.keyframes, t)

    def get_yaw(self, t: float) -> float:
        turned_rad = max(min(t, self.turn_end_s) - self.start_s, 0.0) * MAX_YAW_RATE_RAD_S
        return self.start_yaw_rad + math.copysign(turned_rad, self.turn_rad)

    def get_phase(self, t: float) -> FlightPhase:
        if t < self.start_s:
            return FlightPhase.WAITING
        return FlightPhase.FLYING if t < self.stop_s else self.stop_phase

    def get_flown_time(self, t: float) -> float:
        return self.flown_s + max(min(t, self.stop_s) - self.start_s, 0.0)


def interpolate_keyframes(keyframes: Sequence[Sequence[float]], t: float) -> Vector:
    t0, x0, y0, z0 = keyframes[0]
    for t1, x1, y1, z1 in keyframes if t > t0 else ():
        if t < t1:
            weight = (t - t0) / (t1 - t0)
            return x0 + weight * (x1 - x0), y0 + weight * (y1 - y0), z0 + weight * (z1 - z0)
        t0, x0, y0, z0 = t1, x1, y1, z1
    return x0, y0, z0


class Kinematics:
    """Makes the leg that follows `previous` after a command at time `t`, in true coordinates."""

    def __init__(self, world: World) -> None:
        self._world, self._swarm = world, world.scenario.swarm
        self._flight_time_s = self._swarm.flight_time_s or _UNLIMITED_S

    def create_launch_leg(self, node_id: int) -> Leg:
        """Return the leg that hovers at the entrance from the drone's launch time on."""
        flight = self._world.flight_plan.flights[node_id]
        start = (flight.launch_s, *flight.get_position(flight.launch_s))
        stop_s = flight.launch_s + self._flight_time_s
        return Leg((start, start, start), 0.0, 0.0, stop_s, FlightPhase.EXHAUSTED, 0.0, start[3])

    def create_leg(self, previous: Leg, t: float, waypoint: Vector | None, yaw_rad: float) -> Leg:
        """A `waypoint` of None lands."""
        t = max(t, previous.start_s)
        start, start_yaw_rad = previous.get_position(t), previous.get_yaw(t)
        is_vertical = previous.stop_phase is FlightPhase.LANDED or t < previous.keyframes[1][0]
        hover_z_m = previous.hover_z_m if is_vertical else start[2]
        if waypoint is None:
            corner = end = self._find_touchdown(t, start)
        else:
            corner, end = self._find_take_off_end(t, start, waypoint[2], hover_z_m), waypoint
        corner_s = t + math.dist(start, corner) / self._swarm.speed_m_s
        end_s = corner_s + math.dist(corner, end) / self._swarm.speed_m_s
        keyframes = (t, *start), (corner_s, *corner), (end_s, *end)
        flown_s = previous.get_flown_time(t)
        stop_s, stop_phase = min(
            (t + self._flight_time_s - flown_s, FlightPhase.EXHAUSTED),
            (end_s, FlightPhase.LANDED)
            if waypoint is None
            else (self._find_collision_time(keyframes[1:]), FlightPhase.DESTROYED),
        )
        stop = (stop_s, *interpolate_keyframes(keyframes, stop_s))
        keyframes = keyframes[0], min(keyframes[1], stop), min(keyframes[2], stop)
        turn_rad = math.remainder(yaw_rad - start_yaw_rad, math.tau)
        return Leg(keyframes, start_yaw_rad, turn_rad, stop_s, stop_phase, flown_s, hover_z_m)

    def _find_touchdown(self, t: float, start: Vector) -> Vector:
        """The bottom of the building's bounds stands in for the ground where a mesh has none."""
        x, y, z = start
        radius_m, tree = self._swarm.radius_m, self._world.get_triangle_tree(t)
        height_m = max(z - radius_m - self._world.building.bounds[0][2], 0.0)
        fraction = min(find_contact(tree, start, (x, y, z - height_m), radius_m), 1.0)
        return x, y, z - max(fraction * height_m - _GROUND_GAP_M, 0.0)

    def _find_take_off_end(self, t: float, start: Vector, z_m: float, hover_z_m: float) -> Vector:
        """Climb to `z_m`, and further if the drone is still beside an obstacle there."""
        x, y, z = start
        z = min(max(z, z_m), hover_z_m)
        if z < hover_z_m:
            tree = self._world.get_triangle_tree(t)
            fraction = find_contact(tree, (x, y, hover_z_m), (x, y, z), self._swarm.radius_m)
            z += max(1 - fraction, 0.0) * (hover_z_m - z)
        return x, y, z

    def _find_collision_time(self, segment: tuple[Keyframe, Keyframe]) -> float:
        world, start_s, end_s = self._world, segment[0][0], segment[1][0]
        collapses_s = [t for t in world.collapse_times_s if start_s < t < end_s]
        for first_s, last_s in pairwise([start_s, *collapses_s, end_s]):
            start, end = (interpolate_keyframes(segment, t) for t in (first_s, last_s))
            tree = world.get_triangle_tree(first_s)
            if (fraction := find_contact(tree, start, end, self._swarm.radius_m)) <= 1:
                return first_s + fraction * (last_s - first_s)
        return math.inf
