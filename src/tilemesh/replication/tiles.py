"""The committed tile states of one replica, and the views of them.

The latest version of a tile is stored whole. Each of the `max_base_age` versions before it is
stored as its XOR with the next, which is mostly zeros.
"""

import sqlite3
import zlib
from array import array
from typing import Final

import numpy as np

from tilemesh.model.scene_model import SceneModel
from tilemesh.model.tile_state import TileState
from tilemesh.model.views import TileView
from tilemesh.protocol.hardware import Platform
from tilemesh.protocol.messages import CodedView, Quality, ViewName
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication import store
from tilemesh.replication.cache import ByteCache
from tilemesh.replication.records import CorruptRecordError

_STATE_CACHE_BYTES: Final = 130_000
_VIEW_CACHE_BYTES: Final = 120_000
_CODED_VIEW_CACHE_BYTES: Final = 30_000
_COMPRESSION_MEMORY_LEVEL: Final = 4
_DEFLATE_OPERATIONS_PER_BYTE: Final = 15
_INFLATE_OPERATIONS_PER_BYTE: Final = 4


class TileStore:
    def __init__(self, plan: MissionPlan, platform: Platform, model: SceneModel) -> None:
        self._platform = platform
        self._model = model
        self._max_base_age = plan.max_base_age
        self._blank_state = model.create_state()
        self.versions = array("I", bytes(4 * plan.grid.tile_count))
        self._states: ByteCache[TileState] = ByteCache(_STATE_CACHE_BYTES)
        self._views: ByteCache[tuple[int, TileView]] = ByteCache(_VIEW_CACHE_BYTES)
        self._coded_views: ByteCache[CodedView] = ByteCache(_CODED_VIEW_CACHE_BYTES)

    @property
    def nbytes(self) -> int:
        caches = self._states.nbytes + self._views.nbytes + self._coded_views.nbytes
        return caches + self._blank_state.nbytes + 4 * len(self.versions)

    @property
    def _database(self) -> sqlite3.Connection:
        return self._platform.disk.database

    def load_version(self, tile: int) -> int:
        """Verify the records of `tile`, and make its stored version the current one."""
        versions = [version for version, _ in store.TILES.scan(self._database, tile)]
        latest = int(versions[-1]) if versions else 0
        if versions != list(range(max(1, latest - self._max_base_age), latest + 1)):
            raise CorruptRecordError(f"tile {tile} lacks one of its last versions")
        self.versions[tile] = latest
        return latest

    def delete_tile(self, tile: int) -> None:
        """Only valid before the first read of `tile`, since the caches are not cleared."""
        store.TILES.delete_from(self._database, tile)
        self.versions[tile] = 0

    def has_version(self, tile: int, version: int) -> bool:
        return 0 <= self.versions[tile] - version <= self._max_base_age

    def load_state(self, tile: int, version: int) -> TileState:
        assert self.has_version(tile, version)
        if version == 0:
            return self._blank_state
        state = self._states.get_value((tile, version))
        if state is None:
            state = TileState.from_bytes(self._load_data(tile, version))
            self._states.store_value((tile, version), state, state.nbytes)
        return state

    def load_view(self, tile: int, version: int, quality: Quality) -> tuple[int, TileView]:
        """Return the digest of the tile state at `version`, and its view."""
        entry = self._views.get_value((tile, version, quality))
        if entry is None:
            state = self.load_state(tile, version)
            entry = state.digest, self._model.build_view(state, quality)
            self._views.store_value((tile, version, quality), entry, entry[1].nbytes)
        return entry

    def read_view(self, tile: int, quality: Quality, held: ViewName | None) -> CodedView:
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
        previous, data = self.versions[tile], state.to_bytes()
        if previous > 0:
            difference = _xor_bytes(self.load_state(tile, previous).to_bytes(), data)
            self._write_record(tile, previous, difference)
            self._states.discard_value((tile, previous))
        self._write_record(tile, previous + 1, data)
        if previous > self._max_base_age:
            store.TILES.delete(self._database, tile, previous - self._max_base_age)
        self.versions[tile] = previous + 1
        self._states.store_value((tile, previous + 1), state, state.nbytes)

    def _load_reference(self, tile: int, held: ViewName | None) -> TileView | None:
        if held is None or not self.has_version(tile, held.version):
            return None
        digest, view = self.load_view(tile, held.version, held.quality)
        return view if digest == held.digest else None

    def _load_data(self, tile: int, version: int) -> bytes:
        latest = self.versions[tile]
        if version == latest:
            return self._read_record(tile, latest)
        data = self.load_state(tile, latest).to_bytes()
        for older in range(latest - 1, version - 1, -1):
            data = _xor_bytes(self._read_record(tile, older), data)
        return data

    def _read_record(self, tile: int, version: int) -> bytes:
        record = store.TILES.read(self._database, tile, version)
        if record is None:
            raise CorruptRecordError(f"version {version} of tile {tile} is missing")
        data = zlib.decompress(record, store.COMPRESSION_WINDOW_BITS)
        self._platform.charge_operations(_INFLATE_OPERATIONS_PER_BYTE * len(data))
        return data

    def _write_record(self, tile: int, version: int, data: bytes) -> None:
        compressor = zlib.compressobj(
            1, wbits=store.COMPRESSION_WINDOW_BITS, memLevel=_COMPRESSION_MEMORY_LEVEL
        )
        self._platform.charge_operations(_DEFLATE_OPERATIONS_PER_BYTE * len(data))
        store.TILES.write(
            self._database, tile, version, compressor.compress(data) + compressor.flush()
        )


def _xor_bytes(first: bytes, second: bytes) -> bytes:
    """Return `first` XORed with as much of `second` as overlaps it."""
    result = np.frombuffer(first, np.uint8).copy()
    size = min(len(first), len(second))
    result[:size] ^= np.frombuffer(second, np.uint8, size)
    return result.tobytes()
