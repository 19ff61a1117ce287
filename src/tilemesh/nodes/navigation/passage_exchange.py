"""Broadcasts new passages at once, and repeats those that no drone nearby has sent lately.

Only drones between floors send, and each suppresses the others' repetitions. So the cost grows with
the building, not with the swarm, and ends with the deployment.
"""

import math
from typing import Final

import numpy as np

from tilemesh.exploration.passages.table import CODED_PASSAGE_BYTES, encode_passages
from tilemesh.exploration.sector_table import SectorTable
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.navigation.messages import Passages
from tilemesh.replication.wire import encode_message

_HEADER_BYTES: Final = 9
_MIN_INTERVAL_S: Final = 0.85
_REPEAT_INTERVAL_S: Final = 14.0
_REPEAT_PROBABILITY: Final = 0.15
"""Per poll, so that one drone of a crowd repeats a passage first."""
_MIN_REPEAT_COUNT: Final = 3
_SLAB_COUNT: Final = 4
"""The slabs ahead of a drone whose passages it repeats."""
_MAX_LOAD: Final = 0.3


class PassageExchange:
    def __init__(self, context: NodeContext, table: SectorTable) -> None:
        self._context, self._grid, self._table = context, table.grid, table.passages
        self._sector_table = table
        self._entrance_slab_count = self._count_slabs_below(context.plan.entrance[2])
        self._sent_at = -math.inf

    def handle_passages(self, now: float, message: Passages) -> None:
        """A sender farther from the entrance suppresses nothing: the followers may not hear it."""
        self._sector_table.is_open_sided |= message.is_open_sided
        own_count = self._count_slabs_below(self._context.platform.get_position()[2])
        is_ahead = abs(message.slab_count - self._entrance_slab_count) > abs(
            own_count - self._entrance_slab_count
        )
        self._table.merge_coded_passages(now, message.boxes, now - is_ahead * _REPEAT_INTERVAL_S)

    def poll(self, now: float) -> None:
        """Call this about once a second while the drone changes floors. A warning goes at once."""
        mesh, platform = self._context.mesh, self._context.platform
        passages = self._table.list_passages(now)
        is_new = passages["heard_at"] == -math.inf
        if now < self._sent_at + _MIN_INTERVAL_S and not (is_new & passages["is_blocked"]).any():
            return
        position = platform.get_position()
        slab_count = self._count_slabs_below(position[2])
        steps = passages["slab"].astype(np.int64) - slab_count
        steps = steps if slab_count >= self._entrance_slab_count else -1 - steps
        offsets_m = passages["start"] * self._grid.voxel_m + self._grid.origin_m - position
        is_due = (steps >= -1) & (steps < _SLAB_COUNT)
        is_due &= np.hypot(offsets_m[:, 0], offsets_m[:, 1]) < self._context.plan.radio.range_m
        is_due = is_new | is_due & (passages["heard_at"] <= now - _REPEAT_INTERVAL_S)
        if not is_new.any() and (
            is_due.sum() < _MIN_REPEAT_COUNT
            or platform.random.random() > _REPEAT_PROBABILITY
            or mesh.get_load() > _MAX_LOAD
        ):
            return
        indices = np.flatnonzero(is_due)
        capacity = (mesh.max_broadcast_bytes - _HEADER_BYTES) // CODED_PASSAGE_BYTES
        indices = indices[np.argsort(passages["heard_at"][indices], kind="stable")[:capacity]]
        boxes = encode_passages(now, passages[indices])
        message = Passages(slab_count, boxes, self._sector_table.is_open_sided)
        if mesh.broadcast(now, encode_message(message), self._context.plan.drone_ids):
            passages["heard_at"][indices] = self._sent_at = now

    def _count_slabs_below(self, z_m: float) -> int:
        z = (z_m - self._grid.origin_m[2]) / self._grid.voxel_m
        return int(np.searchsorted(self._table.slab_heights, z))
