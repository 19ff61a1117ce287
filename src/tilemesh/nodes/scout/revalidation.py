"""Finds the tiles in sight whose map the scout must read in order to check it.

A scout votes only on surface that it knows of, and sends nothing that it believes to be mapped. So
it must learn when another scout adds a phantom, or retracts true surface, in a tile that it sees.
One small query per shard finds those tiles, and a tile that has merely grown costs no read.
It also names the openings that the scout has seen in decks of which it has no view, so that a
fallen slab is read while the frames that see through it are still held.
"""

from collections import defaultdict
from collections.abc import Callable, Collection
from typing import Final

import numpy as np

from tilemesh.network.load import compute_load_factor
from tilemesh.nodes.congestion_price import compute_write_factor
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.revalidation_messages import (
    MAX_QUERY_TILES,
    ConflictQuery,
    ConflictReply,
    Opening,
)
from tilemesh.nodes.scout.evidence import Evidence
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.protocol.geometry import TILE_CELLS
from tilemesh.protocol.hardware import TrafficClass

_QUERY_INTERVAL_S: Final = 8.0
_MAX_SEEN_TILES: Final = 96
_MAX_VERSION_COUNT: Final = 256
_ENTRY_BYTES: Final = 80
_FIXED_BYTES: Final = 6000
"""A set keeps a table several times its size."""


class Revalidator:
    def __init__(self, context: NodeContext, directory: ShardDirectory, evidence: Evidence) -> None:
        self._context = context
        self._directory = directory
        self._evidence = evidence
        grid = context.plan.grid
        levels = [
            round((z - grid.origin[2]) / grid.cell_m) for z in context.plan.floor_levels_m[1:]
        ]
        self._deck_layers = [divmod(z + step, TILE_CELLS[2]) for z in levels for step in (-1, 0)]
        """The z index of the tile, and the layer in it, of the cells that a deck may occupy."""
        self._seen_tiles: set[int] = set()
        self._read_tiles: set[int] = set()
        """Read since the last query, so left out of the next."""
        self._versions: dict[int, int] = {}
        """Per tile, the version up to which nothing conflicts with the scout's view."""
        self._recent_tiles: set[int] = set()
        """Seen since the last query for openings."""
        self._query_s = self._version_query_s = 0.0
        self.outdated_tiles: set[int] = set()

    @property
    def nbytes(self) -> int:
        tables = self._seen_tiles, self._recent_tiles, self._read_tiles, self.outdated_tiles
        return _FIXED_BYTES + _ENTRY_BYTES * (len(self._versions) + sum(map(len, tables)))

    def record_seen_tiles(self, tiles: Collection[int]) -> None:
        if len(self._seen_tiles) > _MAX_SEEN_TILES:
            self._seen_tiles.clear()
            self._recent_tiles.clear()
        self._seen_tiles.update(tiles)
        self._recent_tiles.update(tiles)

    def record_read(self, tile: int, version: int) -> None:
        self.outdated_tiles.discard(tile)
        if len(self._read_tiles) < _MAX_SEEN_TILES:
            self._read_tiles.add(tile)
        self._versions.pop(tile, None)
        self._versions[tile] = version
        if len(self._versions) > _MAX_VERSION_COUNT:
            self.outdated_tiles.discard(oldest_tile := next(iter(self._versions)))
            del self._versions[oldest_tile]

    def record_own_version(self, tile: int, version: int) -> None:
        """The scout knows what its own delta, which made `version`, has changed."""
        if self._versions.get(tile) == version - 1:
            self._versions[tile] = version

    def handle_reply(self, reply: ConflictReply) -> None:
        self._versions.update(pair for pair in reply.versions if pair[0] in self._versions)
        for tile in reply.conflicting_tiles:
            if tile in self._versions or tile in self._evidence.pending:
                self.outdated_tiles.add(tile)

    def poll(self, now: float, is_deployed: Callable[[int], bool]) -> None:
        """Query the tiles seen since the last time. A query replaces one that is still queued."""
        if now < self._query_s:
            return
        shard_tiles = defaultdict(list)
        recent_tiles, versions = self._recent_tiles - self._read_tiles, {}
        interval_s = _QUERY_INTERVAL_S * self._context.mesh.get_retry_factor()
        self._recent_tiles, self._query_s = set(), now + interval_s
        if now >= self._version_query_s:  # Openings cannot wait for less load, since frames expire.
            load_factor = compute_load_factor(self._context.mesh.get_load())
            load_factor *= max(1.0, compute_write_factor(self._context.mesh, self._context.plan))
            self._version_query_s = now + interval_s * load_factor
            tiles = (self._seen_tiles - self._read_tiles) & self._versions.keys()
            versions = {tile: self._versions[tile] for tile in tiles}
            self._seen_tiles, self._read_tiles = set(), set()
        for tile in sorted(recent_tiles.union(versions)):
            shard_tiles[self._context.placement.tile_shards[tile]].append(tile)
        for shard, all_tiles in shard_tiles.items():
            for start in range(0, len(all_tiles), MAX_QUERY_TILES):
                batch = all_tiles[start : start + MAX_QUERY_TILES]
                query = ConflictQuery(
                    tuple((tile, versions[tile]) for tile in batch if tile in versions),
                    tuple(filter(None, map(self._find_opening, batch))),
                )
                if query.versions or (query.openings and is_deployed(shard)):
                    target, key = (
                        self._directory.get_route(shard).target,
                        ("conflicts", shard, start),
                    )
                    self._context.send_message(
                        now, target, query, TrafficClass.BACKLOG, key=key, priority=1
                    )

    def _find_opening(self, tile: int) -> Opening | None:
        tile_z = self._context.plan.grid.get_tile_index(tile)[2]
        for z, layer in self._deck_layers:
            if z == tile_z and (is_open := self._evidence.find_open_cells(tile, layer)).any():
                return Opening(tile, layer, np.packbits(is_open).tobytes())
        return None
