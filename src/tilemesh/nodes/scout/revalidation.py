"""Finds the tiles in sight whose map the scout must read in order to check it.

A scout votes only on surface that it knows of, and sends nothing that it believes to be mapped. So
it must learn when another scout adds a phantom, or retracts true surface, in a tile that it sees.
One small query per shard finds those tiles, and a tile that has merely grown costs no read.
"""

from collections import defaultdict
from collections.abc import Iterable
from typing import Final

from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.revalidation_messages import MAX_QUERY_TILES, ConflictQuery, ConflictReply
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.protocol.hardware import TrafficClass

_QUERY_INTERVAL_S: Final = 8.0
_MAX_SEEN_TILES: Final = 96
_MAX_VERSION_COUNT: Final = 256
_ENTRY_BYTES: Final = 80


class Revalidator:
    def __init__(self, context: NodeContext, directory: ShardDirectory) -> None:
        self._context = context
        self._directory = directory
        self._seen_tiles: set[int] = set()
        self._read_tiles: set[int] = set()
        """Read since the last query, so left out of the next."""
        self._versions: dict[int, int] = {}
        """Per tile, the version up to which nothing conflicts with the scout's view."""
        self._query_s = 0.0
        self.outdated_tiles: set[int] = set()

    @property
    def nbytes(self) -> int:
        tables = self._seen_tiles, self._read_tiles, self._versions, self.outdated_tiles
        return _ENTRY_BYTES * sum(map(len, tables))

    def record_seen_tiles(self, tiles: Iterable[int]) -> None:
        if len(self._seen_tiles) > _MAX_SEEN_TILES:
            self._seen_tiles.clear()
        self._seen_tiles.update(tiles)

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
        self.outdated_tiles.update(self._versions.keys() & reply.conflicting_tiles)

    def poll(self, now: float) -> None:
        """Query the tiles seen since the last time. A query replaces one that is still queued."""
        if now < self._query_s:
            return
        shard_versions = defaultdict(list)
        for tile in sorted((self._seen_tiles - self._read_tiles) & self._versions.keys()):
            shard = self._context.placement.tile_shards[tile]
            shard_versions[shard].append((tile, self._versions[tile]))
        self._seen_tiles, self._read_tiles = set(), set()
        for shard, versions in shard_versions.items():
            route = self._directory.get_route(shard)
            for start in range(0, len(versions), MAX_QUERY_TILES):
                query = ConflictQuery(tuple(versions[start : start + MAX_QUERY_TILES]))
                key = "conflicts", shard, start
                self._context.send_message(now, route.target, query, TrafficClass.BACKLOG, key=key)
        self._query_s = now + _QUERY_INTERVAL_S * self._context.plan.contention_factor
