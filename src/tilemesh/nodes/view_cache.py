"""The views that a reader holds, kept in coded form."""

from collections import OrderedDict
from typing import Final, NamedTuple

from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.views import TileView
from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.hardware import Platform
from tilemesh.protocol.messages import CodedView, ViewId
from tilemesh.replication.storage.cache import ByteCache

_ENTRY_OVERHEAD_BYTES: Final = 360
_DECODED_CAPACITY_BYTES: Final = 80_000


class CachedView(NamedTuple):
    name: ViewId
    data: bytes
    """The view, coded whole."""


class ViewCache:
    """At most one view per tile, with least-recently-stored eviction beyond `capacity_bytes`.

    The most recently used views are also kept decoded, up to `decoded_capacity_bytes`.
    """

    def __init__(
        self,
        model: SceneModel,
        capacity_bytes: float,
        decoded_capacity_bytes: int = _DECODED_CAPACITY_BYTES,
    ) -> None:
        self._model = model
        self._capacity_bytes = capacity_bytes
        self._views: OrderedDict[int, CachedView] = OrderedDict()
        self._decoded_views: ByteCache[tuple[CachedView, TileView]] = ByteCache(
            decoded_capacity_bytes
        )
        self._coded_bytes = 0

    @property
    def nbytes(self) -> int:
        return self._coded_bytes + self._decoded_views.nbytes

    def __len__(self) -> int:
        return len(self._views)

    def get_entry(self, tile: int) -> CachedView | None:
        return self._views.get(tile)

    def get_name(self, tile: int) -> ViewId | None:
        entry = self._views.get(tile)
        return None if entry is None else entry.name

    def load_view(self, tile: int) -> TileView:
        entry, decoded = self._views[tile], self._decoded_views.get_value(tile)
        if decoded is not None and decoded[0] == entry:
            return decoded[1]
        view = self._model.decode_view(entry.data, entry.name.quality)
        self._store_decoded_view(tile, entry, view)
        return view

    def discard_entry(self, tile: int) -> None:
        if entry := self._views.pop(tile, None):
            self._coded_bytes -= _count_bytes(entry)

    def store_entry(self, tile: int, entry: CachedView) -> None:
        self.discard_entry(tile)
        self._coded_bytes += _count_bytes(entry)
        self._views[tile] = entry
        self._evict_entries(self._capacity_bytes)

    def release_memory(self, byte_count: int) -> None:
        """Evict decoded views, then entries, until `byte_count` bytes are free or none is left."""
        max_bytes = self.nbytes - byte_count
        self._decoded_views.evict_values(max_bytes - self._coded_bytes)
        self._evict_entries(max_bytes)

    def create_entry(self, coded: CodedView, view: TileView) -> CachedView:
        """Return the cache entry for `view`, which `coded` encodes."""
        data = coded.data if coded.reference is None else self._model.encode_view(view)
        entry = CachedView(ViewId(coded.version, coded.digest, coded.quality), data)
        self._store_decoded_view(coded.tile, entry, view)
        return entry

    def decode_view(self, coded: CodedView) -> TileView | None:
        """Decode `coded`; return None if it is malformed or its reference is not held."""
        reference = None
        if coded.reference is not None:
            if coded.reference != self.get_name(coded.tile):
                return None
            reference = self.load_view(coded.tile)
        try:
            return self._model.decode_view(coded.data, coded.quality, reference)
        except MalformedDataError:
            return None

    def _evict_entries(self, max_bytes: float) -> None:
        while self._views and self._coded_bytes > max_bytes:
            self._coded_bytes -= _count_bytes(self._views.popitem(last=False)[1])

    def _store_decoded_view(self, tile: int, entry: CachedView, view: TileView) -> None:
        self._decoded_views.store_value(tile, (entry, view), _count_bytes(entry) + view.nbytes)


def _count_bytes(entry: CachedView) -> int:
    return len(entry.data) + _ENTRY_OVERHEAD_BYTES


def record_read(platform: Platform, coded: CodedView, view: TileView) -> None:
    platform.record_event(
        "read",
        coded.tile,
        status="ok",
        version=coded.version,
        digest=f"{coded.digest:08x}",
        quality=int(coded.quality),
        view_digest=f"{view.digest:08x}",
    )
