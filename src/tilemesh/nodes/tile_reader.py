"""A scout's reads: the versions that it has seen, which never go back, and its cached bases."""

from typing import Final

from tilemesh.model.views import TileView
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.nodes.view_cache import ViewCache, record_read
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.messages import Quality, ReadReply, ReadRequest, ViewName

_BASE_CACHE_BYTES: Final = 48_000
_VERSION_ENTRY_BYTES: Final = 70
_LOAD_READ_COUNT: Final = 2


class TileReader:
    def __init__(self, context: NodeContext, directory: ShardDirectory) -> None:
        self._context = context
        self._directory = directory
        self._bases = ViewCache(context.model, _BASE_CACHE_BYTES)
        self._versions: dict[int, int] = {}
        self._first_request_id = self._request_id = context.platform.random.getrandbits(31)

    @property
    def nbytes(self) -> int:
        return self._bases.nbytes + len(self._versions) * _VERSION_ENTRY_BYTES

    def load_cached_base(self, tile: int) -> tuple[int, TileView] | None:
        name = self._bases.get_name(tile)
        return None if name is None else (name.version, self._bases.load_view(tile))

    def create_base_request(self, tile: int, write_priority: int) -> ReadRequest:
        quality = Quality.GEOMETRY if self._context.plan.base == "fetched" else Quality.EVIDENCE
        return self._create_request(tile, quality, self._bases.get_name(tile), write_priority)

    def accept_base(self, reply: ReadReply) -> TileView | None:
        view = self.accept_reply(reply)
        if view is not None:
            self._bases.store_entry(reply.view.tile, self._bases.create_entry(reply.view, view))
        return view

    def accept_reply(self, reply: ReadReply) -> TileView | None:
        """Decode and record `reply`, unless it is late or answers a request of an earlier boot."""
        coded = reply.view
        is_own = self._first_request_id < reply.request_id <= self._request_id
        if (
            not is_own
            or coded.tile not in self._versions
            or coded.version < self._versions[coded.tile]
        ):
            return None
        view = self._bases.decode_view(coded)
        if view is not None:
            self._versions[coded.tile] = coded.version
            self._directory.note_index(self._context.placement.tile_shards[coded.tile], reply.index)
            record_read(self._context.platform, coded, view)
        return view

    def record_unavailable(self, tile: int) -> None:
        version = self._versions[tile]
        self._context.platform.record_event("read", tile, status="unavailable", version=version)

    def send_load_reads(self, now: float, tile: int) -> None:
        """Read `tile` whole from its followers, as load for `send_redundant`.

        That mode exists to fill the radios, but deltas are so small that a replica's chip
        saturates first (journal/dropouts.md).
        """
        for follower in self._directory.get_tile_route(tile).candidates[1 : 1 + _LOAD_READ_COUNT]:
            request = self._create_request(tile, Quality.FULL, None, 0)
            self._context.send_message(now, follower, request, TrafficClass.BACKLOG, key="load")

    def _create_request(
        self, tile: int, quality: Quality, held: ViewName | None, write_priority: int
    ) -> ReadRequest:
        self._request_id += 1
        min_version = self._versions.setdefault(tile, 0)
        min_index = self._directory.get_tile_route(tile).min_index
        return ReadRequest(
            self._request_id, tile, quality, min_version, min_index, held, write_priority
        )
