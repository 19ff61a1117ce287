"""Predicts how much of a tile's buffered evidence the map lacks, before the tile is read."""

import math
from typing import Final

import numpy as np

from tilemesh.model.field.views import TileView
from tilemesh.nodes.coverage_messages import (
    PAGE_TILE_COUNT,
    UNKNOWN_CELL_COUNTS,
    Coverage,
    decode_levels,
    find_level,
    measure_level,
)
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.scout.evidence import PendingTile

_RESIDUAL_CELL_COUNT: Final = 10
"""A tile without unknown cells gains as much as one with this many; see
journal/nodes/decisions/coverage-broadcasts.md."""
_CONTRADICTION_FACTOR: Final = 4.0
"""A wrong map is worse than an incomplete one."""
_MAPPED_LEVEL: Final = 9
"""Rubble and cars keep cells unknown, so a tile with all of its surface may get no higher."""
_SHARD_BYTES: Final = 100


class GainForecast:
    def __init__(self, context: NodeContext) -> None:
        self._placement = context.placement
        self._map_levels = bytearray(context.plan.grid.tile_count)
        self._own_levels = bytearray(context.plan.grid.tile_count)
        """Of the scout's last view with its own deltas, to which its novelty is relative."""
        self._texture_levels = bytearray(context.plan.grid.tile_count)
        self._received_s: dict[int, float] = {}

    @property
    def nbytes(self) -> int:
        return 3 * len(self._map_levels) + _SHARD_BYTES * len(self._received_s)

    def get_coverage_time(self, shard: int) -> float:
        return self._received_s.get(shard, -math.inf)

    def get_texture_coverage(self, tile: int) -> float:
        """Return a lower bound on the map's `selection.measure_coverage`, as last heard."""
        return float(self._texture_levels[tile] ** 2)

    def is_mapped(self, tile: int) -> bool:
        return self._map_levels[tile] >= _MAPPED_LEVEL

    def handle_coverage(self, now: float, coverage: Coverage) -> None:
        if coverage.shard < len(self._placement.members):
            tiles = self._placement.get_tiles(coverage.shard)[coverage.page * PAGE_TILE_COUNT :]
            levels = decode_levels(coverage.levels)[: len(tiles)]
            table = self._texture_levels if coverage.is_texture else self._map_levels
            np.frombuffer(table, np.uint8)[list(tiles[: len(levels)])] = levels
            self._received_s[coverage.shard] = now

    def record_read(self, now: float, tile: int, view: TileView) -> None:
        self._own_levels[tile] = self._map_levels[tile] = measure_level(view)
        self._received_s[self._placement.tile_shards[tile]] = now

    def record_delta(self, tile: int, unknown_count: int) -> None:
        self._own_levels[tile] = find_level(unknown_count)

    def predict_gain(self, tile: int, pending: PendingTile) -> float:
        """Novelty is relative to the scout's view, so only later growth of the map lowers it."""
        if pending.is_contradicted:
            return pending.novelty_m2 * _CONTRADICTION_FACTOR
        map_count = _RESIDUAL_CELL_COUNT + UNKNOWN_CELL_COUNTS[self._map_levels[tile]]
        own_count = _RESIDUAL_CELL_COUNT + UNKNOWN_CELL_COUNTS[self._own_levels[tile]]
        return pending.novelty_m2 * min(1.0, map_count / own_count)
