"""Predicts how much of a tile's buffered evidence the map lacks, before the tile is read."""

import math
from typing import Final

import numpy as np

from tilemesh.model.field.views import TileView
from tilemesh.nodes.coverage_messages import (
    PAGE_TILE_COUNT,
    Coverage,
    decode_levels,
    measure_level,
)
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.scout.evidence import PendingTile

_NEW_SHARES: Final = (1.0, 0.5, 0.15, 0.04)
"""By `CoverageLevel`; see journal/nodes/decisions/send-less.md."""
_CONTRADICTION_FACTOR: Final = 4.0
"""A wrong map is worse than an incomplete one."""
_SHARD_BYTES: Final = 100


class GainForecast:
    def __init__(self, context: NodeContext) -> None:
        self._placement = context.placement
        self._map_levels = bytearray(context.plan.grid.tile_count)
        self._read_levels = bytearray(context.plan.grid.tile_count)
        self._received_s: dict[int, float] = {}

    @property
    def nbytes(self) -> int:
        return 2 * len(self._map_levels) + _SHARD_BYTES * len(self._received_s)

    def get_coverage_time(self, shard: int) -> float:
        return self._received_s.get(shard, -math.inf)

    def handle_coverage(self, now: float, coverage: Coverage) -> None:
        if coverage.shard < len(self._placement.members):
            tiles = self._placement.get_tiles(coverage.shard)[coverage.page * PAGE_TILE_COUNT :]
            levels = decode_levels(coverage.levels)[: len(tiles)]
            np.frombuffer(self._map_levels, np.uint8)[list(tiles[: len(levels)])] = levels
            self._received_s[coverage.shard] = now

    def record_read(self, now: float, tile: int, view: TileView) -> None:
        self._read_levels[tile] = self._map_levels[tile] = measure_level(view)
        self._received_s[self._placement.tile_shards[tile]] = now

    def predict_gain(self, tile: int, pending: PendingTile) -> float:
        """Novelty is relative to the scout's view, so only later growth of the map lowers it."""
        if pending.is_contradicted:
            return pending.novelty_m2 * _CONTRADICTION_FACTOR
        level = self._map_levels[tile]
        return pending.novelty_m2 * (_NEW_SHARES[level] if level > self._read_levels[tile] else 1)
