"""A scout's reads: the versions that it has seen, which never go back, and its cached bases."""

from typing import Final

from tilemesh.model.field.views import TileView
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.nodes.view_cache import ViewCache, record_read
from tilemesh.protocol.messages import Quality, ReadReply, ReadRequest
from tilemesh.protocol.pose_error import PoseState

_VERSION_ENTRY_BYTES: Final = 70


class TileReader:
    def __init__(
        self,
        context: NodeContext,
        directory: ShardDirectory,
        versions: dict[int, int],
        quality: Quality,
        cache_bytes: int,
        request_id: int | None = None,
    ) -> None:
        """All readers of a scout share `versions`. Requests count up from `request_id`."""
        self._context = context
        self._directory = directory
        self._bases = ViewCache(context.model, cache_bytes, decoded_capacity_bytes=0)
        self._versions = versions
        self._quality = quality
        self._request_id = (
            context.platform.random.getrandbits(31) if request_id is None else request_id
        )

    @property
    def nbytes(self) -> int:
        return self._bases.nbytes + len(self._versions) * _VERSION_ENTRY_BYTES

    def evict_base(self) -> bool:
        """Return False if no base is cached."""
        has_base = bool(self._bases)
        self._bases.release_memory(1)
        return has_base

    def load_cached_base(self, tile: int) -> tuple[int, TileView] | None:
        name = self._bases.get_name(tile)
        return None if name is None else (name.version, self._bases.load_view(tile))

    def create_request(self, tile: int, write_priority: int) -> ReadRequest:
        self._request_id += 1
        return ReadRequest(
            self._request_id,
            tile,
            self._select_quality(),
            self._versions.get(tile, 0),
            self._directory.get_tile_route(tile).min_index,
            self._bases.get_name(tile),
            write_priority,
        )

    def _select_quality(self) -> Quality:
        """An unverified pose needs surface to match, even if deltas have blank bases."""
        is_verified = self._context.platform.pose_state is PoseState.VERIFIED
        return self._quality if is_verified else max(self._quality, Quality.GEOMETRY)

    def accept_reply(self, reply: ReadReply) -> TileView | None:
        """Decode, record and cache the view; return None if it is older or cannot be decoded."""
        coded = reply.view
        view = self._bases.decode_view(coded)
        if view is None or coded.version < self._versions.get(coded.tile, 0):
            return None
        self._versions[coded.tile] = coded.version
        self._directory.record_index(self._context.placement.tile_shards[coded.tile], reply.index)
        self._bases.store_entry(coded.tile, self._bases.create_entry(coded, view))
        record_read(self._context.platform, coded, view)
        return view

    def record_version(self, tile: int, version: int) -> None:
        """Accept no later base that precedes `version`, which an outcome has named."""
        self._versions[tile] = max(version, self._versions.get(tile, 0))

    def record_unavailable(self, tile: int) -> None:
        version = self._versions.get(tile, 0)
        self._context.platform.record_event("read", tile, status="unavailable", version=version)
