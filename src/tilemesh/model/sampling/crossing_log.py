"""The plane crossings of a scout's expired frames, packed by tile until the tile is read."""

from collections.abc import Sequence
from typing import Final

import numpy as np

from tilemesh.model.field.layout import CELL_COUNT, PATCH_COUNT
from tilemesh.model.field.observation_times import UNTIMED
from tilemesh.model.field.tile_state import TICK_DTYPE, Ticks
from tilemesh.model.kernel import ChargeOperations, Floats, Records
from tilemesh.model.sampling import plane_crossings
from tilemesh.model.sampling.mapped_tile import NO_PATCHES, append_patches
from tilemesh.model.sampling.packing import pack_records, unpack_records
from tilemesh.model.sampling.pixels import Pixels
from tilemesh.model.sampling.plane_crossings import COLUMN_COUNT, COLUMN_DTYPE, TICK_SHAPE
from tilemesh.model.sampling.ray_votes import (
    FLAT_VIEW_SCORE,
    MAX_SCORE,
    MIN_SCORE,
    RETRACTION_SCORE,
)
from tilemesh.protocol.geometry import TileGrid

_ENTRY_BYTES: Final = 140
_TICK_STEP: Final = 4
_COLUMN_OPERATIONS: Final = 100
_PATCH_OPERATIONS: Final = 40


def _select_confirmed_patches(patches: Records) -> Records:
    """Return the `patches` that were hit in their core, and not missed since the last hit."""
    is_hit = (patches["drop_score"] < 0) | (patches["drop_score"] == FLAT_VIEW_SCORE)
    return patches.compress(is_hit & (patches["miss_score"] == MIN_SCORE))


class CrossingLog:
    def __init__(self, grid: TileGrid, charge_operations: ChargeOperations) -> None:
        self._grid = grid
        self._charge_operations = charge_operations
        self._entries: dict[int, bytes] = {}
        self.nbytes = 0

    def __contains__(self, tile: int) -> bool:
        return tile in self._entries

    def add_frame(self, pixels: Pixels, camera: Floats, tiles: Sequence[int], tick: int) -> None:
        if not tiles:
            return
        tile_indices = np.array([self._grid.get_tile_index(tile) for tile in tiles])
        crossed, hit, operation_count = plane_crossings.trace_planes(pixels, camera, tile_indices)
        self._charge_operations(operation_count + len(tiles) * COLUMN_COUNT * _COLUMN_OPERATIONS)
        rounded_tick = tick - (tick - UNTIMED) % _TICK_STEP
        for slot, tile in enumerate(tiles):
            if tile in self or crossed[slot].any():
                ticks, columns = self._load_entry(tile)
                plane_crossings.add_crossings(
                    columns, ticks, crossed[slot], hit[slot], rounded_tick
                )
                self._store_entry(tile, ticks, columns)

    def contradict_patches(
        self, tile: int, patches: Records, previous: Records, buffered: Records
    ) -> None:
        """Raise the scores of the mapped `patches` that the expired frames have seen through.

        Votes are more exact than crossings. So a patch is exempt if it is among the `previous`
        mapped ones, on which those frames voted, or if votes confirm it or its `buffered` copy.
        """
        if tile not in self:
            return
        if len(dropped := buffered.compress(buffered["drop_score"] >= RETRACTION_SCORE)):
            ticks, columns = self._load_entry(tile)
            plane_crossings.extend_crossings(columns, ticks, dropped)
            self._charge_operations(_COLUMN_OPERATIONS * len(dropped))
            self._store_entry(tile, ticks, columns)
        candidates = np.flatnonzero(~np.isin(patches["key"], previous["key"]))
        confirmed = append_patches(
            *(_select_confirmed_patches(item) for item in (patches, buffered))
        )
        indices, has_fallen, _ = self._find_patches(tile, patches[candidates], confirmed, buffered)
        patches["miss_score"][candidates[indices[has_fallen]]] = MAX_SCORE
        patches["drop_score"][candidates[indices[~has_fallen]]] = RETRACTION_SCORE

    def find_cell_ticks(self, tile: int, patches: Records) -> Ticks:
        """Return when the expired frames saw through `patches` in each cell, or 0."""
        cell_ticks = np.zeros(CELL_COUNT, TICK_DTYPE)
        if tile in self and len(patches):
            indices, _, ticks = self._find_patches(tile, patches)
            np.maximum.at(cell_ticks, patches["key"][indices] // PATCH_COUNT % CELL_COUNT, ticks)
        return cell_ticks

    def take_entry(self, tile: int) -> bytes:
        """Remove and return the packed crossings of `tile`, which are empty if there are none."""
        data = self._entries.pop(tile, b"")
        self.nbytes -= len(data) + _ENTRY_BYTES * bool(data)
        if not self._entries:
            self._entries.clear()  # Frees the table.
        return data

    def restore_entry(self, tile: int, data: bytes) -> None:
        """Undo `take_entry`, uniting `data` with the crossings since."""
        if not data:
            return
        (ticks, columns), (old_ticks, old_columns) = (
            self._load_entry(tile),
            self._unpack_entry(data),
        )
        for name in ("once", "twice"):
            columns[name] |= old_columns[name]
        self._store_entry(tile, np.where(old_ticks, old_ticks, ticks), columns)

    def _find_patches(
        self,
        tile: int,
        patches: Records,
        confirmed: Records = NO_PATCHES,
        buffered: Records = NO_PATCHES,
    ) -> plane_crossings.CrossedPatches:
        ticks, columns = self._load_entry(tile)
        self._charge_operations(
            _PATCH_OPERATIONS * len(patches) + plane_crossings.SEARCH_OPERATIONS
        )
        plane_crossings.cancel_crossings(columns, confirmed)
        return plane_crossings.find_crossed_patches(columns, ticks, patches, buffered)

    def _load_entry(self, tile: int) -> tuple[Ticks, Records]:
        if tile in self:
            return self._unpack_entry(self._entries[tile])
        columns = np.zeros(COLUMN_COUNT, COLUMN_DTYPE)
        columns["key"] = np.arange(COLUMN_COUNT)
        return np.zeros(TICK_SHAPE, TICK_DTYPE), columns

    def _unpack_entry(self, data: bytes) -> tuple[Ticks, Records]:
        tick_count, ticks = int.from_bytes(data[:2]), np.zeros(TICK_SHAPE, TICK_DTYPE)
        tick_data, columns = unpack_records(
            data[2:], tick_count, TICK_DTYPE, COLUMN_DTYPE, self._charge_operations
        )
        ticks[plane_crossings.find_crossed_planes(columns)] = tick_data
        return ticks, columns

    def _store_entry(self, tile: int, ticks: Ticks, columns: Records) -> None:
        """Pack only the `ticks` of crossed planes, after their count."""
        self.take_entry(tile)
        ticks = ticks[ticks > 0]
        data = len(ticks).to_bytes(2) + pack_records(ticks, columns, self._charge_operations)
        self._entries[tile] = data
        self.nbytes += len(data) + _ENTRY_BYTES
