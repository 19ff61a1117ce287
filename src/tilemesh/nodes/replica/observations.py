"""When each tile of a replica's shards was last observed: by its evidence, or by a sighting.

Sightings are soft state. After their loss a tile looks older than it is, but never newer.
"""

from typing import Final

import numpy as np

from tilemesh.model.field.observation_times import get_cell_observation_times
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import ChargeOperations
from tilemesh.nodes.feed_messages import Sighting
from tilemesh.nodes.tile_blocks import BLOCK_COUNT, TileBlocks, Times
from tilemesh.protocol.mission import MissionPlan

_MAX_TILE_COUNT: Final = 128
_TILE_BYTES: Final = 330
_OPERATIONS_PER_TILE: Final = 20_000
_NO_TIMES: Final = np.zeros(BLOCK_COUNT, np.uint32)


class ObservationTable:
    def __init__(self, plan: MissionPlan, charge_operations: ChargeOperations) -> None:
        self._blocks = TileBlocks(plan.grid, plan.floor_levels_m)
        self._charge_operations = charge_operations
        self._block_times: dict[int, Times] = {}
        """By tile, the least recently sighted first."""

    @property
    def nbytes(self) -> int:
        return _TILE_BYTES * len(self._block_times)

    def record_sighting(self, sighting: Sighting) -> None:
        times = self._block_times.pop(sighting.tile, _NO_TIMES).copy()
        for mask, seen_at in sighting.blocks:
            is_seen = (mask >> np.arange(BLOCK_COUNT) & 1).astype(np.bool_)
            times[is_seen] = times[is_seen].clip(min=np.uint32(seen_at))
        self._block_times[sighting.tile] = times
        if len(self._block_times) > _MAX_TILE_COUNT:
            del self._block_times[next(iter(self._block_times))]

    def compute_times(self, tile: int, state: TileState, view: TileView) -> tuple[int, ...]:
        """Return `ViewMetadata.observed_at`. `state` is the latest one, and `view` is of it."""
        self._charge_operations(_OPERATIONS_PER_TILE)
        block_times = self._block_times.get(tile, _NO_TIMES)
        cell_times = get_cell_observation_times(state)
        return self._blocks.compute_observation_times(tile, view.cells, cell_times, block_times)
