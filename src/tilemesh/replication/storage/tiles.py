"""The committed tile states of one replica, and the views of them.

The records of a tile reach back to its last snapshot and to its oldest allowed base. Only latest
states are cached; an older one is derived from the latest. A record's key is its version without
the epoch. A tile that changes in a later epoch than 0 also keeps a snapshot of its first version in
that epoch, whose key is minus that version.
"""

import sqlite3
from array import array
from collections.abc import Iterator
from itertools import takewhile
from typing import Final

from tilemesh.model.field.tile_state import TileState
from tilemesh.model.field.views import TileView
from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.hardware import Platform
from tilemesh.protocol.messages import CodedView, Quality, ViewId
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.versions import get_epoch, remove_epoch, replace_epoch
from tilemesh.replication.storage import store, tile_records
from tilemesh.replication.storage.cache import ByteCache
from tilemesh.replication.storage.records import CorruptRecordError
from tilemesh.replication.storage.tile_records import SNAPSHOT_INTERVAL, TileRecord

_OTHER_MEMORY_BYTES: Final = 1_490_000
"""Left to the rest of a replica. If that needs more, `resize_caches` shrinks the caches."""
_MIN_KEY: Final = -(2**32)
_MIN_CACHE_BYTES: Final = 250_000
_CODED_VIEW_CACHE_BYTES: Final = 30_000
_DEFLATE_OPERATIONS_PER_BYTE: Final = 15
_INFLATE_OPERATIONS_PER_BYTE: Final = 4
_RECORD_OPERATIONS_PER_BYTE: Final = 6
"""The checksum, two copies, and gathering or scattering the changed words."""
_COMPARE_OPERATIONS_PER_BYTE: Final = 2
"""An XOR and three tests for each 16-bit word."""
_REBUILD_OPERATIONS_PER_BYTE: Final = 2
"""Two copies of each 16-bit word, and the range checks of `TileState.from_bytes`."""


class TileStore:
    def __init__(self, plan: MissionPlan, platform: Platform, model: SceneModel) -> None:
        self._platform = platform
        self._model = model
        self._max_base_age = plan.max_base_age
        self._record_count = max(plan.max_base_age, SNAPSHOT_INTERVAL)
        self._blank_state = model.create_state()
        self.versions = array("I", bytes(4 * plan.grid.tile_count))
        self._cache_bytes = max(plan.memory_bytes - _OTHER_MEMORY_BYTES, _MIN_CACHE_BYTES)
        self._states: ByteCache[TileState] = ByteCache(0)
        self._views: ByteCache[tuple[int, TileView]] = ByteCache(0)
        self._coded_views: ByteCache[CodedView] = ByteCache(0)
        self.resize_caches(self._cache_bytes + _CODED_VIEW_CACHE_BYTES)

    @property
    def nbytes(self) -> int:
        return self.cache_bytes + self._blank_state.nbytes + 4 * len(self.versions)

    @property
    def cache_bytes(self) -> int:
        return self._states.nbytes + self._views.nbytes + self._coded_views.nbytes

    @property
    def _database(self) -> sqlite3.Connection:
        return self._platform.disk.database

    def resize_caches(self, free_bytes: int) -> None:
        """Let the caches grow by at most `free_bytes`; if negative, they shrink."""
        available_bytes = max(0, self.cache_bytes + free_bytes)
        coded_bytes = min(_CODED_VIEW_CACHE_BYTES, available_bytes)
        cache_bytes = min(self._cache_bytes, available_bytes - coded_bytes)
        self._coded_views.set_capacity(coded_bytes)
        self._states.set_capacity(2 * cache_bytes // 3)
        self._views.set_capacity(cache_bytes // 3)

    def load_version(self, tile: int) -> int:
        """Verify the records of `tile`, and make its stored version, in epoch 0, current."""
        self._list_epoch_starts(tile)
        versions = [version for version, _ in store.TILES.scan(self._database, tile)]
        latest = int(versions[-1]) if versions else 0
        if versions != list(range(max(1, latest - self._record_count + 1), latest + 1)):
            raise CorruptRecordError(f"tile {tile} lacks one of its last versions")
        self.versions[tile] = latest
        return latest

    def delete_tile(self, tile: int) -> None:
        store.TILES.delete_from(self._database, tile, _MIN_KEY)
        if self.versions[tile]:
            for cache in (self._states, self._views, self._coded_views):
                cache.evict_values(0)
        self.versions[tile] = 0

    def get_version(self, tile: int) -> int:
        return self.versions[tile]

    def set_epoch(self, tile: int, epoch: int) -> None:
        self.versions[tile] = replace_epoch(self.versions[tile], epoch)

    def load_epoch_end(self, tile: int, epoch: int) -> tuple[int, TileState]:
        """Return the delta count and the state of `tile` before any later epoch than `epoch`."""
        starts = [start for start in self._list_epoch_starts(tile) if get_epoch(start[0]) > epoch]
        if not starts:
            return remove_epoch(self.versions[tile]), self.load_state(tile, self.versions[tile])
        version, record = starts[-1]
        data = tile_records.restore_state(b"", iter([record]))
        self._platform.charge_operations(_INFLATE_OPERATIONS_PER_BYTE * len(data))
        return remove_epoch(version), self._parse_state(data)

    def has_version(self, tile: int, version: int) -> bool:
        latest = self.versions[tile]
        return 0 <= latest - version <= min(self._max_base_age, remove_epoch(latest))

    def load_state(self, tile: int, version: int) -> TileState:
        assert self.has_version(tile, version)
        if remove_epoch(version) == 0:
            return self._blank_state
        state, latest = self._load_latest_state(tile), self.versions[tile]
        if version == latest:
            return state
        records = self._read_records(
            tile, range(remove_epoch(version) + 1, remove_epoch(latest) + 1)
        )
        return self._parse_state(tile_records.apply_differences(state.to_bytes(), records))

    def load_view(self, tile: int, version: int, quality: Quality) -> tuple[int, TileView]:
        """Return the digest of the tile state at `version`, and its view."""
        entry = self._views.get_value((tile, version, quality))
        if entry is None:
            state = self.load_state(tile, version)
            entry = state.digest, self._model.build_view(state, quality)
            self._views.store_value((tile, version, quality), entry, entry[1].nbytes)
        return entry

    def read_view(self, tile: int, quality: Quality, held: ViewId | None) -> CodedView:
        """Code the latest view, as a difference from `held` if that can be rebuilt here."""
        version = self.versions[tile]
        coded = self._coded_views.get_value((tile, version, quality, held))
        if coded is None:
            digest, view = self.load_view(tile, version, quality)
            reference = self._load_reference(tile, held)
            data = self._model.encode_view(view, reference)
            name = None if reference is None else held
            coded = CodedView(tile, version, digest, quality, data, name)
            self._coded_views.store_value((tile, version, quality, held), coded, len(data) + 300)
        return coded

    def store_state(self, tile: int, state: TileState) -> None:
        """Make `state` the next version of `tile`."""
        version, data = remove_epoch(self.versions[tile]) + 1, state.to_bytes()
        previous_data = self.load_state(tile, self.versions[tile]).to_bytes()
        self._store_epoch_start(tile, previous_data)
        record = tile_records.create_record(version, previous_data, data)
        self._platform.charge_operations(
            _COMPARE_OPERATIONS_PER_BYTE * len(data)
            + _DEFLATE_OPERATIONS_PER_BYTE * len(data) * bool(record.snapshot)
            + _count_record_operations(record)
        )
        store.TILES.write(self._database, tile, version, record)
        if version > self._record_count:
            store.TILES.delete(self._database, tile, version - self._record_count)
        self.versions[tile] += 1
        self._states.store_value(tile, state, state.nbytes)

    def _list_epoch_starts(self, tile: int) -> list[tuple[int, TileRecord]]:
        """Return each snapshot with its version, the newest first."""
        rows = takewhile(
            lambda row: int(row[0]) < 0, store.TILES.scan(self._database, tile, _MIN_KEY)
        )
        return [(-int(key), record) for key, record in rows]

    def _store_epoch_start(self, tile: int, data: bytes) -> None:
        """Keep the latest state `data` if it is the first one of `tile` in its epoch."""
        version, epoch = self.versions[tile], get_epoch(self.versions[tile])
        if epoch and all(get_epoch(start) < epoch for start, _ in self._list_epoch_starts(tile)):
            self._platform.charge_operations(_DEFLATE_OPERATIONS_PER_BYTE * len(data))
            store.TILES.write(self._database, tile, -version, tile_records.create_snapshot(data))

    def _load_reference(self, tile: int, held: ViewId | None) -> TileView | None:
        if held is None or not self.has_version(tile, held.version):
            return None
        digest, view = self.load_view(tile, held.version, held.quality)
        return view if digest == held.digest else None

    def _load_latest_state(self, tile: int) -> TileState:
        state = self._states.get_value(tile)
        if state is None:
            version = remove_epoch(self.versions[tile])
            records = self._read_records(tile, tile_records.get_restore_range(version))
            data = tile_records.restore_state(self._blank_state.to_bytes(), records)
            if version >= SNAPSHOT_INTERVAL:
                self._platform.charge_operations(_INFLATE_OPERATIONS_PER_BYTE * len(data))
            state = self._parse_state(data)
            self._states.store_value(tile, state, state.nbytes)
        return state

    def _read_records(self, tile: int, versions: range) -> Iterator[TileRecord]:
        for record in store.read_tile_records(self._database, tile, versions):
            self._platform.charge_operations(_count_record_operations(record))
            yield record

    def _parse_state(self, data: bytes) -> TileState:
        self._platform.charge_operations(_REBUILD_OPERATIONS_PER_BYTE * len(data))
        return TileState.from_bytes(data)


def _count_record_operations(record: TileRecord) -> int:
    return _RECORD_OPERATIONS_PER_BYTE * (len(record.difference) + len(record.snapshot))
