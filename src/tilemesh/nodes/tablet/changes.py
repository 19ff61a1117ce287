"""Finds where mapped surface has disappeared or moved, or debris has appeared, from tiles' views.

Mapping itself changes single cells at every edge, so only a compact area or a hole amid a slab
counts as a change (journal/tablet/decisions/viewer-changes.md).
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Final, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.model.field.views import TileView
from tilemesh.nodes.tablet.moved_cells import mark_moved_cells
from tilemesh.nodes.tablet.store import CellChange, ChangedCell, MapLayout
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, TILE_CELLS
from tilemesh.protocol.pose_error import UNCERTAINTY_UNIT_M

_MIN_COLUMN_COUNT: Final = 8
_MIN_LIFETIME_S: Final = 5.0
_MIN_SMALL_LIFETIME_S: Final = 20.0
"""An area under `_MIN_COLUMN_COUNT` counts only if `_CORE` cells of it were mapped this long.
So does one that drift may have displaced, and debris only in space that was free this long."""
_CORE: Final = np.ones((2, 2), bool)
_SLAB_CELLS: Final = 1.0
"""A cell whose centre is this far below a floor's level was part of its slab."""
_MIN_LEVEL_GAP_CELLS: Final = 2
"""Unchanged layers between the changes of two levels."""
_MIN_DEBRIS_AREA_M2: Final = 2.0
_MAX_DEBRIS_HEIGHT_M: Final = 1.8
"""Of a cell's centre above its floor's level. Higher up, the underside of ramps is filled late."""
_MIN_SIDE_LAYER_COUNT: Final = 2
"""A rail that is found late fills only one."""

_Kind = Literal["gone", "debris", "moved"]
_KINDS: Final[dict[int, _Kind]] = {CellChange.FILLED: "debris", CellChange.MOVED: "moved"}
_Mask = NDArray[np.bool_]
_Times = NDArray[np.float32]


@dataclass(frozen=True)
class Change:
    """The bounding box of an area that differs from the earlier map."""

    floor: int
    minimum: tuple[float, float]
    maximum: tuple[float, float]
    area_m2: float
    t: float
    """The mission time at which the area last grew by 2 m², or by half, on the tablet."""
    kind: _Kind = "gone"
    """Mapped surface has become free space or has moved, or free space has become surface."""
    z_m: float = 0.0
    """The median height of the tops of its cells."""
    first_t: float = 0.0
    """The mission time at which its first square metre changed on the tablet."""


class CellHistory(NamedTuple):
    """The cells of one tile, or of the whole grid, at one time."""

    cells: NDArray[np.uint8]
    occupied_s: _Times
    """When each cell became occupied, unless it was freed again within `_MIN_LIFETIME_S`.
    This and `first_free_s` restart once a cell has been free for `_MIN_SMALL_LIFETIME_S`."""
    first_free_s: _Times
    freed_s: _Times
    """Since when each cell that was once occupied is free, or NaN."""
    moved_s: _Times
    """When the floor or ceiling in each cell last moved, or NaN."""

    @classmethod
    def create_blank(cls, shape: Sequence[int] = TILE_CELLS) -> "CellHistory":
        times_s = (np.full(shape, t, np.float32) for t in (np.inf, np.inf, np.nan, np.nan))
        return cls(np.zeros(shape, np.uint8), *times_s)

    def add_view(self, t: float, view: TileView, previous: TileView | None) -> "CellHistory":
        """Return the history after `view` has arrived at `t`, and replaced `previous`."""
        cells, is_stable = view.cells, self.occupied_s <= t - _MIN_SMALL_LIFETIME_S
        is_moved = previous is not None and is_stable.any() and mark_moved_cells(view, previous)
        is_free, time_s = cells == CELL_FREE, np.float32(t)
        is_freed = is_free & (self.occupied_s <= t - _MIN_LIFETIME_S)
        is_refilled = (cells == CELL_OCCUPIED) & (self.freed_s <= t - _MIN_SMALL_LIFETIME_S)
        is_reset = is_refilled | (is_free & ~is_freed)
        occupied_s = np.where(is_reset, np.float32(np.inf), self.occupied_s)
        first_free_s = np.where(is_refilled, self.freed_s, self.first_free_s)
        arrays = (
            np.where(cells == CELL_OCCUPIED, np.minimum(occupied_s, time_s), occupied_s),
            np.where(is_free, np.minimum(first_free_s, time_s), first_free_s),
            np.where(is_freed, np.fmin(self.freed_s, time_s), np.float32(np.nan)),
            np.where(is_moved & is_stable, time_s, self.moved_s),
        )
        # The viewer keeps every state of a tile, so unchanged arrays are shared.
        pairs = zip(self[1:], arrays, strict=True)
        times_s = (old if old.tobytes() == new.tobytes() else new for old, new in pairs)
        return CellHistory(cells.copy(), *times_s)

    def restore_changes(self, changed_cells: Sequence[ChangedCell]) -> "CellHistory":
        """Return the history with those of `changed_cells` that it lacks, and that still hold."""
        cells = self.cells.ravel()
        occupied_s, first_free_s, freed_s, moved_s = arrays = [a.flatten() for a in self[1:]]
        for index, change, t in changed_cells:
            if change is CellChange.MOVED:
                moved_s[index] = np.fmax(moved_s[index], t)
            elif change is CellChange.FILLED:
                if cells[index] == CELL_OCCUPIED and first_free_s[index] > t:
                    first_free_s[index], occupied_s[index] = -np.inf, t
            elif cells[index] == CELL_FREE and np.isnan(freed_s[index]):
                is_stable = change is CellChange.FREED_STABLE
                freed_s[index] = t
                occupied_s[index] = -np.inf if is_stable else t - _MIN_LIFETIME_S
        times_s = (array.reshape(TILE_CELLS) for array in arrays)
        return CellHistory(self.cells, *times_s)

    def drop_earlier_changes(self, since_s: float) -> "CellHistory":
        """Return the history in which a cell that changed before `since_s` has always been so."""
        is_settled = self.mark_filled_cells() & (self.occupied_s < since_s)
        return self._replace(
            occupied_s=np.where(is_settled, -np.inf, self.occupied_s),
            first_free_s=np.where(is_settled, np.inf, self.first_free_s),
            freed_s=np.where(self.freed_s < since_s, np.nan, self.freed_s),
            moved_s=np.where(self.moved_s < since_s, np.nan, self.moved_s),
        )

    def mark_changed_cells(self) -> _Mask:
        return np.asarray(
            np.isfinite(self.freed_s) | np.isfinite(self.moved_s) | self.mark_filled_cells()
        )

    def mark_filled_cells(self) -> _Mask:
        was_free = self.first_free_s <= self.occupied_s - _MIN_SMALL_LIFETIME_S
        return np.asarray((self.cells == CELL_OCCUPIED) & was_free)


def find_changes(
    layout: MapLayout, histories: Mapping[int, CellHistory], uncertainty_codes: bytes
) -> Iterator[tuple[Change, list[tuple[int, ChangedCell]]]]:
    """Yield each change with its cells and their tiles. See `SwarmStatus.tile_uncertainties`."""
    if not histories:
        return
    tile_indices = np.array([layout.grid.get_tile_index(tile) for tile in histories])
    first_index, grid = tile_indices.min(axis=0), layout.grid
    offsets, first_cell = (tile_indices - first_index) * TILE_CELLS, first_index * TILE_CELLS
    shape = (offsets.max(axis=0) + TILE_CELLS).tolist()
    history, errors_m = CellHistory.create_blank(shape), np.zeros(shape, np.float32)
    for (tile, tile_history), offset in zip(histories.items(), offsets.tolist(), strict=True):
        block = tuple(slice(low, low + size) for low, size in zip(offset, TILE_CELLS, strict=True))
        for array, tile_array in zip(history, tile_history, strict=True):
            np.asarray(array)[block] = tile_array
        errors_m[block] = uncertainty_codes[tile] * UNCERTAINTY_UNIT_M if uncertainty_codes else 0
    is_freed, is_occupied = np.isfinite(history.freed_s), history.cells == CELL_OCCUPIED
    # Surface that has only moved to the next layer is still there.
    is_freed[:, :, 1:] &= ~is_occupied[:, :, :-1]
    is_freed[:, :, :-1] &= ~is_occupied[:, :, 1:]
    is_stable = is_freed & (history.occupied_s <= history.freed_s - _MIN_SMALL_LIFETIME_S)
    is_exact = errors_m < grid.cell_m / 2
    is_hole = _mark_hole_cells(is_stable, history.cells) & is_exact
    is_filled = history.mark_filled_cells() & _mark_surveyed_cells(history) & is_exact
    heights_m = grid.origin[2] + (first_cell[2] + np.arange(shape[2]) + 0.5) * grid.cell_m
    floors = np.searchsorted(layout.floor_levels_m, heights_m + _SLAB_CELLS * grid.cell_m, "right")
    floors = np.maximum(floors - 1, 0)
    for floor in np.unique(floors).tolist():
        layers = np.flatnonzero(floors == floor)
        is_stable_column, is_hole_column, error_m = (
            array[:, :, layers].max(axis=2) for array in (is_stable, is_hole, errors_m)
        )
        for cells, columns in _list_areas(is_freed, layers, is_hole_column):
            count = len(columns[0])
            is_large = count * grid.cell_m**2 > (2 * error_m[columns].max()) ** 2
            if (
                (is_large and count >= _MIN_COLUMN_COUNT)
                or is_stable_column[columns].sum() >= _CORE.size
                or is_hole_column[columns].any()
            ):
                changes = np.where(is_stable[cells], CellChange.FREED_STABLE, CellChange.FREED)
                positions = np.transpose(cells) + first_cell
                yield _describe_area(layout, floor, positions, changes, history.freed_s[cells])
        for cells, columns in _list_areas(np.isfinite(history.moved_s), layers, False):
            if len(columns[0]) >= _MIN_COLUMN_COUNT:
                changes = np.full(len(cells[0]), CellChange.MOVED)
                positions = np.transpose(cells) + first_cell
                yield _describe_area(layout, floor, positions, changes, history.moved_s[cells])
        elevations_m = heights_m[layers] - layout.floor_levels_m[floor]
        layers = layers[(elevations_m > grid.cell_m) & (elevations_m <= _MAX_DEBRIS_HEIGHT_M)]
        # Tall debris shows only its sides, which are one column thick.
        is_side_column = is_filled[:, :, layers].sum(axis=2) >= _MIN_SIDE_LAYER_COUNT
        for cells, columns in _list_areas(is_filled, layers, is_side_column):
            if len(columns[0]) >= max(_MIN_COLUMN_COUNT, _MIN_DEBRIS_AREA_M2 / grid.cell_m**2):
                changes = np.full(len(cells[0]), CellChange.FILLED)
                positions = np.transpose(cells) + first_cell
                yield _describe_area(layout, floor, positions, changes, history.occupied_s[cells])


_Indices = tuple[NDArray[np.intp], ...]


def _list_areas(
    is_changed: _Mask, layers: NDArray[np.intp], is_kept_column: _Mask | bool
) -> Iterator[tuple[_Indices, _Indices]]:
    """Yield the indices of the changed cells in `layers`, and of the columns, of each area."""
    if not (is_changed := is_changed[:, :, layers]).any():
        return
    labels = ndimage.label(ndimage.binary_opening(is_changed.any(axis=2), _CORE) | is_kept_column)[
        0
    ]
    for x, y in ndimage.value_indices(labels, ignore_value=0).values():
        columns, z = np.nonzero(is_changed[x, y])
        for is_selected in _split_levels(columns, z):
            indices, kept = columns[is_selected], np.unique(columns[is_selected])
            yield (x[indices], y[indices], layers[z[is_selected]]), (x[kept], y[kept])


def _split_levels(columns: NDArray[np.intp], z: NDArray[np.intp]) -> Iterator[_Mask]:
    """Yield masks of an area's cells, apart for a deck and the floor that lies under it."""
    is_left, layers = np.ones(len(z), bool), np.unique(z)
    for layer in layers[:-1][np.diff(layers) > _MIN_LEVEL_GAP_CELLS]:
        is_lower, is_upper = is_left & (z <= layer), z > layer
        if min(len(set(columns[mask])) for mask in (is_lower, is_upper)) >= _MIN_COLUMN_COUNT:
            yield from _split_stacked_columns(columns, z, is_lower)
            is_left = is_upper
    yield from _split_stacked_columns(columns, z, is_left)


def _split_stacked_columns(
    columns: NDArray[np.intp], z: NDArray[np.intp], is_selected: _Mask
) -> Iterator[_Mask]:
    """Split `is_selected` where the most columns have a gap, which a fallen post may bridge."""

    def count_stacked_columns(layer: int) -> int:
        lower, upper, bridged = (
            set(columns[is_selected & mask])
            for mask in (z <= layer, z > layer, (z > layer) & (z <= layer + _MIN_LEVEL_GAP_CELLS))
        )
        return len(lower & upper - bridged)

    layer = max(np.unique(z[is_selected]).tolist(), key=count_stacked_columns, default=0)
    if count_stacked_columns(layer) < _MIN_COLUMN_COUNT:
        yield is_selected
        return
    for mask in (z <= layer, z > layer):
        yield from _split_stacked_columns(columns, z, is_selected & mask)


def _describe_area(
    layout: MapLayout,
    floor: int,
    positions: NDArray[np.int_],
    changes: NDArray[np.int_],
    changed_s: _Times,
) -> tuple[Change, list[tuple[int, ChangedCell]]]:
    """`positions` has the index in the grid of each cell of the area."""
    grid = layout.grid
    column_times_s: dict[tuple[int, int], float] = {}
    changed_cells = []
    for position, change, t in zip(positions, changes, changed_s.tolist(), strict=True):
        column = position[0], position[1]
        column_times_s[column] = min(t, column_times_s.get(column, math.inf))
        tile_index, cell = np.divmod(position, TILE_CELLS)
        index = int(np.ravel_multi_index(tuple(cell), TILE_CELLS))
        tile = grid.get_tile_id(*tile_index.tolist())
        changed_cells.append((tile, ChangedCell(index, CellChange(change), round(t, 1))))
    corners = np.array([positions.min(axis=0), positions.max(axis=0) + 1])[:, :2]
    (x0, y0), (x1, y1) = (corners * grid.cell_m + grid.origin[:2]).tolist()
    count = len(column_times_s)
    times_s = sorted(round(t, 1) for t in column_times_s.values())
    t = times_s[max(count - _MIN_COLUMN_COUNT, count // 2)]
    first_t = times_s[min(_CORE.size - 1, count // 2)]
    kind = _KINDS.get(int(changes[0]), "gone")
    z_m = round(grid.origin[2] + (float(np.median(positions[:, 2])) + 1) * grid.cell_m, 2)
    area_m2 = count * grid.cell_m**2
    return Change(floor, (x0, y0), (x1, y1), area_m2, t, kind, z_m, first_t), changed_cells


def _mark_hole_cells(is_freed: _Mask, cells: NDArray[np.uint8]) -> _Mask:
    """Mark the freed cells amid a slab, through which free space connects both of its sides."""
    is_slab = is_freed | (cells == CELL_OCCUPIED)
    is_inner = ndimage.minimum_filter(is_slab, (3, 3, 1), mode="constant")
    is_open = ndimage.minimum_filter(cells == CELL_FREE, (1, 1, 3), mode="nearest")
    return np.asarray(is_freed & is_inner & is_open)


def _mark_surveyed_cells(history: CellHistory) -> _Mask:
    """Mark the cells whose neighbours were all known long before they became occupied.

    Rays have crossed only a part of a free cell that borders on unknown space, so surface that
    appears in it may have been there all along. A restored change has passed this test already.
    """
    known_s = ndimage.maximum_filter(np.minimum(history.first_free_s, history.occupied_s), 3)
    is_surveyed = known_s <= history.occupied_s - _MIN_SMALL_LIFETIME_S
    return np.asarray(is_surveyed | np.isneginf(history.first_free_s))
