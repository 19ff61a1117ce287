"""When each tile of a replica's shards was last observed: by its evidence, or by a sighting.

Sightings are soft state, which a leader passes to its successor if it can. After their loss
a tile looks older than it is, but never newer.
"""

import contextlib
import itertools
from collections import defaultdict
from typing import Final

import numpy as np
from scipy import ndimage

from tilemesh.model.codec.cell_set_codec import decode_timed_cell_set, encode_timed_cell_set
from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.cell_sets import CellSet, convert_to_mask
from tilemesh.model.field.layout import CELL_COUNT, FIRST_LEVEL_SITE
from tilemesh.model.field.observation_times import SOLID_LEVEL, get_cell_observation_times
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import ChargeOperations
from tilemesh.nodes.feed_messages import Sighting
from tilemesh.nodes.floor_times import NO_FLOOR, StoreyTimes, encode_times, split_square_times
from tilemesh.nodes.tile_blocks import BLOCK_COUNT, UNKNOWN_TIME, TileBlocks, Times
from tilemesh.protocol.geometry import TILE_CELLS
from tilemesh.protocol.mission import MissionPlan

_MAX_TILE_COUNT: Final = 128
_TILE_BYTES: Final = 330
_MAX_FLOOR_SET_COUNT: Final = 4
_FLOOR_SET_BYTES: Final = 180
_OPERATIONS_PER_TILE: Final = 30_000
_HANDOVER_STEP_S: Final = 4
_NO_TIMES: Final = np.zeros(BLOCK_COUNT, np.uint32)


class ObservationTable:
    def __init__(self, plan: MissionPlan, charge_operations: ChargeOperations) -> None:
        self._blocks = TileBlocks(plan.grid, plan.floor_levels_m)
        self._charge_operations = charge_operations
        self._block_times: dict[int, Times] = {}
        """By tile, the least recently sighted first."""
        self._floor_sets: dict[int, dict[int, CellSet]] = {}
        """By tile and time, the cells whose floor has been seen since then."""

    @property
    def nbytes(self) -> int:
        set_count = sum(1 + len(sets) for sets in self._floor_sets.values())
        return _TILE_BYTES * len(self._block_times) + _FLOOR_SET_BYTES * set_count

    def record_sighting(self, sighting: Sighting) -> None:
        times = self._block_times.pop(sighting.tile, _NO_TIMES).copy()
        for mask, seen_at in sighting.blocks:
            is_seen = (mask >> np.arange(BLOCK_COUNT) & 1).astype(np.bool_)
            times[is_seen] = times[is_seen].clip(min=np.uint32(seen_at))
        self._block_times[sighting.tile] = times
        with contextlib.suppress(MalformedDataError):
            for data in sighting.floor_cells:
                self._record_floor(sighting.tile, *decode_timed_cell_set(data))
        if len(self._block_times) > _MAX_TILE_COUNT:
            del self._block_times[tile := next(iter(self._block_times))]
            self._floor_sets.pop(tile, None)

    def list_tiles(self) -> list[int]:
        return list(self._block_times)

    def pop_sighting(self, tile: int, version: int) -> Sighting:
        """Return all that is known of `tile`, for a successor. Its times are rounded down."""
        times, masks = self._block_times.pop(tile), defaultdict[int, int](int)
        for block in np.flatnonzero(times).tolist():
            seen_at = int(times[block])
            masks[seen_at - seen_at % _HANDOVER_STEP_S] |= 1 << block
        floor_sets = self._floor_sets.pop(tile, {}).items()
        floor_cells = tuple(encode_timed_cell_set(cells, seen_at) for seen_at, cells in floor_sets)
        return Sighting(tile, version, tuple((mask, t) for t, mask in masks.items()), floor_cells)

    def compute_times(self, tile: int, state: TileState, view: TileView) -> tuple[int, ...]:
        """Return `ViewMetadata.observed_at`. `state` is the latest one, and `view` is of it.

        Until its first sighting, a tile has the time of its oldest floor, which takes fewer bytes.
        """
        self._charge_operations(_OPERATIONS_PER_TILE)
        block_times = self._block_times.get(tile, _NO_TIMES)
        cell_times = _get_cell_times(state)
        times = self._blocks.compute_observation_times(tile, view.cells, cell_times, block_times)
        floor_times = self._compute_floor_times(tile, state, view)
        storeys = [
            split_square_times(t, floor_times[..., layers].min(axis=2, initial=NO_FLOOR).ravel())
            for t, layers in zip(times, self._blocks.list_storey_layers(tile), strict=True)
        ]
        if tile not in self._block_times:
            storeys = [StoreyTimes(sets[0][0] if sets else t) for t, sets in storeys]
        return encode_times(storeys)

    def _record_floor(self, tile: int, cells: CellSet, seen_at: int) -> None:
        """Over `_MAX_FLOOR_SET_COUNT`, the two sets with the nearest times get the earlier one."""
        if not cells:
            return
        sets = self._floor_sets.setdefault(tile, {})
        sets[seen_at] = sets.get(seen_at, 0) | cells
        if len(sets) > _MAX_FLOOR_SET_COUNT:
            earlier_at, later_at = min(itertools.pairwise(sorted(sets)), key=lambda p: p[1] - p[0])
            sets[earlier_at] |= sets.pop(later_at)

    def _compute_floor_times(self, tile: int, state: TileState, view: TileView) -> Times:
        """Return, as [x, y, z], when the floor of each cell was last seen, or `NO_FLOOR`."""
        times = _get_cell_times(state, SOLID_LEVEL).ravel()
        # A view can show a patch in the layer beside the one that has its time.
        nearby_times = ndimage.maximum_filter1d(times.reshape(TILE_CELLS), 3).ravel()
        times = np.where(state.tick_table[SOLID_LEVEL] > 0, times, nearby_times)
        for seen_at, cells in self._floor_sets.get(tile, {}).items():
            np.maximum(times, np.uint32(seen_at), out=times, where=convert_to_mask(cells))
        sites = FIRST_LEVEL_SITE + np.arange(CELL_COUNT)
        times[~np.isin(sites, view.codes.sites)] = NO_FLOOR
        return times.reshape(TILE_CELLS)


def _get_cell_times(state: TileState, row: int | None = None) -> Times:
    """The first two seconds of a mission count as second 2: their codes are the special times."""
    times = get_cell_observation_times(state, row).astype(np.uint32)
    ticks = state.tick_table.max(axis=0) if row is None else state.tick_table[row]
    is_dated = (ticks > state.restored_tick + 1).reshape(TILE_CELLS)
    times[is_dated] = times[is_dated].clip(min=UNKNOWN_TIME + 1)
    return times
