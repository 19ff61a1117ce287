"""A scout's LRU cache of mapped tiles. Those that it has not seen lately are packed."""

from collections import OrderedDict
from typing import Final, NamedTuple

import numpy as np

from tilemesh.model.field.cell_sets import (
    CellSet,
)
from tilemesh.model.field.layout import CELL_COUNT
from tilemesh.model.kernel import ChargeOperations, Records
from tilemesh.model.sampling.mapped_tile import MOVED_OUT, PATCH_DTYPE, MappedTile
from tilemesh.model.sampling.packing import pack_records, unpack_records

_MAX_BYTES: Final = 162_000
_MAX_OPEN_BYTES: Final = 90_000
"""Both may be exceeded by the tiles of one frame."""
_PACKED_OBJECT_BYTES: Final = 300
_UNMAPPED: Final = MappedTile()


class _PackedTile(NamedTuple):
    data: bytes
    retraction_tick: int
    thin_cells: CellSet

    @property
    def nbytes(self) -> int:
        return len(self.data) + _PACKED_OBJECT_BYTES


class MappedTileCache:
    def __init__(self, charge_operations: ChargeOperations) -> None:
        self._charge_operations = charge_operations
        self._open_tiles: OrderedDict[int, MappedTile] = OrderedDict()
        self._packed_tiles: dict[int, _PackedTile] = {}
        self._open_bytes = self._packed_bytes = 0
        self.visible_count = 1
        """This many of the most recently used tiles stay open."""

    def __contains__(self, tile: int) -> bool:
        return tile in self._open_tiles or tile in self._packed_tiles

    @property
    def nbytes(self) -> int:
        return self._open_bytes + self._packed_bytes

    def get_open_patches(self, tile: int) -> Records:
        return self._open_tiles.get(tile, _UNMAPPED).patches

    def open_tile(self, tile: int) -> MappedTile:
        """Return the entry of `tile`, which is valid until another tile is opened."""
        entry = self._open_tiles.get(tile)
        if entry is not None:
            self._open_tiles.move_to_end(tile)
            return entry
        entry = self._open_tiles[tile] = MappedTile()
        if (packed := self._packed_tiles.pop(tile, None)) is not None:
            self._packed_bytes -= packed.nbytes
            flags, entry.patches = unpack_records(
                packed.data, CELL_COUNT, np.uint8, PATCH_DTYPE, self._charge_operations
            )
            entry.cell_flags[:], entry.retraction_tick = flags, packed.retraction_tick
            entry.thin_cells = packed.thin_cells
        self._open_bytes += entry.nbytes
        self._enforce_limits()
        return entry

    def replace_patches(self, entry: MappedTile, patches: Records) -> None:
        self._open_bytes += patches.nbytes - entry.patches.nbytes
        entry.patches = patches
        self._enforce_limits()

    def release_memory(self) -> None:
        """Pack a tile that is out of sight, or else evict the least recently used one."""
        if len(self._open_tiles) > self.visible_count:
            self._pack_oldest_tile()
        elif self._packed_tiles:
            self._evict_packed_tile()
        else:
            self._open_bytes -= self._open_tiles.popitem(last=False)[1].nbytes

    def _enforce_limits(self) -> None:
        while self._open_bytes > _MAX_OPEN_BYTES and len(self._open_tiles) > self.visible_count:
            self._pack_oldest_tile()
        while self._packed_bytes > _MAX_BYTES - min(self._open_bytes, _MAX_OPEN_BYTES):
            self._evict_packed_tile()

    def _pack_oldest_tile(self) -> None:
        tile, entry = self._open_tiles.popitem(last=False)
        self._open_bytes -= entry.nbytes
        patches = entry.patches.copy()
        for name in ("miss_score", "drop_score"):  # Votes in favour are not worth their bytes.
            patches[name] = np.maximum(patches[name], 0)
        if patches["weight"].max(initial=0) < MOVED_OUT:  # Nor are residuals that show no move.
            patches["residual"] = patches["weight"] = 0
        data = pack_records(entry.cell_flags, patches, self._charge_operations)
        self._packed_tiles[tile] = packed = _PackedTile(
            data, entry.retraction_tick, entry.thin_cells
        )
        self._packed_bytes += packed.nbytes

    def _evict_packed_tile(self) -> None:
        self._packed_bytes -= self._packed_tiles.pop(next(iter(self._packed_tiles))).nbytes
