"""The true positions of all nodes, as the radio and the drivers read them."""

import mmap
from typing import Protocol

import numpy as np

from tilemesh.protocol.geometry import Vector
from tilemesh.world.arrays import FloatArray
from tilemesh.world.motion.flight import KEYFRAME_COLUMNS, X, interpolate_positions
from tilemesh.world.motion.steering import LEG_KEYFRAME_COUNT, Leg, interpolate_keyframes
from tilemesh.world.world import World


class Positions(Protocol):
    def get_position(self, node_id: int, t: float) -> Vector: ...

    def get_positions(self, t: float) -> FloatArray:
        """Return the (node_count, 3) positions at mission time `t`, indexed by node id."""


class SwarmPositions:
    """The planned flights, and each steered drone's current leg in memory that forks share.

    A drone has two slots. Its process fills the unused one and then switches, so readers need no
    lock, and a writer can be killed at any time. A time before the current leg gives its start.
    """

    def __init__(self, world: World) -> None:
        self._flight_plan = world.flight_plan
        plan = world.create_mesh_plan(b"")
        self._tablet_positions = dict(zip(plan.tablet_ids, world.tablet_positions, strict=True))
        further_ids = plan.node_ids[plan.own_drone_ids.stop :]
        self._further_positions = np.reshape([*map(plan.get_start_position, further_ids)], (-1, 3))
        """Of the further tablets, and of the joined scouts at their launch."""
        launch_positions = self._get_planned_positions(0.0)
        node_count = len(launch_positions)
        self.steered_ids = frozenset(filter(world.is_steered, range(node_count)))
        self.steered_ids |= set(further_ids).difference(plan.tablet_ids)
        self._autopilot_ids = sorted(world.flight_plan.flights.keys() - self.steered_ids)
        self.collisions_s = _allocate_shared_array(node_count)
        """By node id, when the current leg ends in a collision, or inf."""
        self.collisions_s[:] = np.inf
        slots = _allocate_shared_array(node_count, 2 * LEG_KEYFRAME_COUNT, KEYFRAME_COLUMNS)
        slots[..., X:] = launch_positions[:, None]
        self._keyframes = slots.reshape(-1, KEYFRAME_COLUMNS)
        self._first_rows = _allocate_shared_array(node_count).view(np.int64)
        self._first_rows[:] = np.arange(node_count) * 2 * LEG_KEYFRAME_COUNT
        self._row_counts = np.full(node_count, LEG_KEYFRAME_COUNT)
        self._periods_s = np.zeros(node_count)

    def set_leg(self, node_id: int, leg: Leg) -> None:
        row = (int(self._first_rows[node_id]) // LEG_KEYFRAME_COUNT ^ 1) * LEG_KEYFRAME_COUNT
        self._keyframes[row : row + LEG_KEYFRAME_COUNT] = leg.keyframes
        self._first_rows[node_id], self.collisions_s[node_id] = row, leg.collision_s

    def get_position(self, node_id: int, t: float) -> Vector:
        if node_id in self._tablet_positions:
            return self._tablet_positions[node_id]
        if node_id not in self.steered_ids:
            return self._flight_plan.flights[node_id].get_position(t)
        row = self._first_rows.item(node_id)
        return interpolate_keyframes(self._keyframes[row : row + LEG_KEYFRAME_COUNT].tolist(), t)

    def get_positions(self, t: float) -> FloatArray:
        if not self.steered_ids:
            return self._get_planned_positions(t)
        positions = interpolate_positions(
            self._keyframes, self._first_rows, self._row_counts, self._periods_s, float(t)
        )
        if self._autopilot_ids:
            planned_positions = self._flight_plan.get_positions(t)
            positions[self._autopilot_ids] = planned_positions[self._autopilot_ids]
        return positions

    def _get_planned_positions(self, t: float) -> FloatArray:
        return np.concatenate((self._flight_plan.get_positions(t), self._further_positions))


def _allocate_shared_array(*shape: int) -> FloatArray:
    return np.frombuffer(mmap.mmap(-1, 8 * int(np.prod(shape)))).reshape(shape)
