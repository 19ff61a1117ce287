"""Finds where mapped surface has disappeared or moved, or debris has appeared, from tiles' views.

Mapping itself changes single cells at every edge, so only a compact area or a hole amid a slab
counts as a change (journal/tablet/decisions/viewer-changes.md).
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, replace
from typing import Final, Literal

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.nodes.tablet.cell_history import MIN_STABLE_S, CellHistory
from tilemesh.nodes.tablet.store import CellChange, ChangedCell, MapLayout
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, TILE_CELLS, TileGrid
from tilemesh.protocol.pose_error import UNCERTAINTY_UNIT_M

_MIN_COLUMN_COUNT: Final = 8
_CORE: Final = np.ones((2, 2), bool)
"""An area under `_MIN_COLUMN_COUNT`, or one that drift may have displaced, counts only with this
many stable cells."""
_NEIGHBOR_OFFSETS: Final = np.array(list(np.ndindex(3, 3, 3))) - 1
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
    may_be_older: bool = False
    """In a comparison: the earlier sortie did not see the area, so the change may be older."""


def find_changes(
    layout: MapLayout,
    histories: Mapping[int, CellHistory],
    uncertainty_codes: bytes,
    since_s: float = 0.0,
) -> Iterator[tuple[Change, list[tuple[int, ChangedCell]]]]:
    """Yield each change from `since_s` on, with its cells and their tiles.

    See `SwarmStatus.tile_uncertainties` for `uncertainty_codes`.
    """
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
    history = history.date_slab_faces(_MIN_COLUMN_COUNT).drop_earlier_changes(since_s)
    is_occupied, settled_s = history.cells == CELL_OCCUPIED, history.freed_s - MIN_STABLE_S
    stacked_s = np.where(is_occupied, history.occupied_s, -np.inf)
    stacked_s = ndimage.maximum_filter(stacked_s, (1, 1, 3))
    is_open = np.isfinite(history.freed_s) & ~ndimage.maximum_filter(is_occupied, (1, 1, 3))
    # Surface that has only moved to the next layer is still there. A slab that has lost one face
    # is not, although its other face remains until a scout looks from that side.
    is_face = np.maximum(history.occupied_s, stacked_s) <= settled_s
    is_freed = is_open | ndimage.binary_opening(is_face, _CORE[..., None])
    is_stable = is_freed & (history.occupied_s <= settled_s)
    is_rim = is_occupied & ~history.mark_changed_cells()
    is_exact = errors_m < grid.cell_m / 2
    is_hole = _mark_hole_cells(is_stable & is_open, history.cells) & is_exact
    is_hole &= ~history.is_upright
    is_filled = history.mark_filled_cells() & _mark_surveyed_cells(history)
    heights_m = grid.origin[2] + (first_cell[2] + np.arange(shape[2]) + 0.5) * grid.cell_m
    floors = np.searchsorted(layout.floor_levels_m, heights_m + _SLAB_CELLS * grid.cell_m, "right")
    floors = np.maximum(floors - 1, 0)
    for floor in np.unique(floors).tolist():
        layers = np.flatnonzero(floors == floor)
        is_stable_column, is_hole_column, error_m = (
            array[:, :, layers].max(axis=2) for array in (is_stable & is_open, is_hole, errors_m)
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
                area = _describe_area(layout, floor, positions, changes, history.freed_s[cells])
                rim, rim_s = _find_rim(is_rim, np.transpose(cells), history.freed_s[cells])
                yield _add_rim(layout.grid, *area, rim + first_cell, rim_s)
        for cells, columns in _list_areas(np.isfinite(history.moved_s), layers, False):
            if len(columns[0]) >= _MIN_COLUMN_COUNT:
                changes = np.full(len(cells[0]), CellChange.MOVED)
                positions = np.transpose(cells) + first_cell
                yield _describe_area(layout, floor, positions, changes, history.moved_s[cells])
        elevations_m = heights_m[layers] - layout.floor_levels_m[floor]
        layers = layers[(elevations_m > grid.cell_m) & (elevations_m <= _MAX_DEBRIS_HEIGHT_M)]
        is_filled[:, :, layers] &= is_exact[:, :, layers] | _mark_wide_columns(
            is_filled[:, :, layers], errors_m[:, :, layers] / grid.cell_m
        )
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
        top, bottom = (set(columns[is_selected & (z == layer + offset)]) for offset in (0, 1))
        count = len(lower & upper - bridged)
        return count if count > len(top & bottom) else 0  # Those are the two faces of one slab.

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
    column_times_s = defaultdict[tuple[int, int], list[float]](list)
    for (x, y, _), t in zip(positions.tolist(), changed_s.tolist(), strict=True):
        column_times_s[x, y].append(round(t, 1))
    count = len(column_times_s)
    t = sorted(map(min, column_times_s.values()))[max(count - _MIN_COLUMN_COUNT, count // 2)]
    # Mapping may have removed a stray cell of a column long before the column fell.
    first_t = min(sorted(map(max, column_times_s.values()))[min(_CORE.size - 1, count // 2)], t)
    kind = _KINDS.get(int(changes[0]), "gone")
    z_m = round(grid.origin[2] + (float(np.median(positions[:, 2])) + 1) * grid.cell_m, 2)
    area_m2 = count * grid.cell_m**2
    change = Change(floor, *_compute_box(grid, positions), area_m2, t, kind, z_m, first_t)
    return change, _list_changed_cells(grid, positions, changes, changed_s)


def _compute_box(
    grid: TileGrid, positions: NDArray[np.int_]
) -> tuple[tuple[float, float], tuple[float, float]]:
    corners = np.array([positions.min(axis=0), positions.max(axis=0) + 1])[:, :2]
    (x0, y0), (x1, y1) = (corners * grid.cell_m + grid.origin[:2]).tolist()
    return (x0, y0), (x1, y1)


def _list_changed_cells(
    grid: TileGrid, positions: NDArray[np.int_], changes: NDArray[np.int_], changed_s: _Times
) -> list[tuple[int, ChangedCell]]:
    tile_indices, cells = np.divmod(positions, TILE_CELLS)
    columns = tile_indices, np.ravel_multi_index(tuple(cells.T), TILE_CELLS), changes, changed_s
    return [
        (grid.get_tile_id(*tile_index), ChangedCell(index, CellChange(change), round(t, 1)))
        for tile_index, index, change, t in zip(*(c.tolist() for c in columns), strict=True)
    ]


def _find_rim(
    is_rim: _Mask, positions: NDArray[np.intp], changed_s: _Times
) -> tuple[NDArray[np.intp], _Times]:
    """Return the cells of `is_rim` that touch `positions`, each with the latest time there."""
    order = np.argsort(-changed_s)
    neighbors = (positions[order, None] + _NEIGHBOR_OFFSETS).reshape(-1, 3)
    cells, first = np.unique(neighbors.clip(0, np.subtract(is_rim.shape, 1)), True, axis=0)
    is_kept = is_rim[*cells.T]
    return cells[is_kept], changed_s[order][first[is_kept] // len(_NEIGHBOR_OFFSETS)]


def _add_rim(
    grid: TileGrid,
    change: Change,
    cells: list[tuple[int, ChangedCell]],
    positions: NDArray[np.int_],
    changed_s: _Times,
) -> tuple[Change, list[tuple[int, ChangedCell]]]:
    """A cell stays occupied while any surface is left in it, so the true edge is in the rim."""
    if not len(positions):
        return change, cells
    corners = np.array([change.minimum, change.maximum, *_compute_box(grid, positions)])
    minimum, maximum = tuple(corners.min(axis=0).tolist()), tuple(corners.max(axis=0).tolist())
    rim = _list_changed_cells(grid, positions, np.full(len(positions), CellChange.RIM), changed_s)
    return replace(change, minimum=minimum, maximum=maximum), cells + rim


def _mark_hole_cells(is_freed: _Mask, cells: NDArray[np.uint8]) -> _Mask:
    """Mark the freed cells amid a slab, through which free space connects both of its sides."""
    is_slab = is_freed | (cells == CELL_OCCUPIED)
    is_inner = ndimage.minimum_filter(is_slab, (3, 3, 1), mode="constant")
    is_open = ndimage.minimum_filter(cells == CELL_FREE, (1, 1, 3), mode="constant")
    return np.asarray(is_freed & is_inner & is_open)


def _mark_wide_columns(is_filled: _Mask, errors: NDArray[np.floating]) -> _Mask:
    """Mark the columns in and beside filled areas that are wider than a displaced wall.

    `errors` are the radii in cells. Such a wall is twice that wide, and has a cell on each side.
    """
    sides = np.where(is_filled, 2 * errors + 2 + 1e-6, 0).astype(int).max(axis=2, initial=0)
    is_wide = np.zeros(sides.shape, np.bool_)
    for side in np.unique(sides[sides > 0]).tolist():
        is_wide |= ndimage.binary_opening(
            (sides > 0) & (sides <= side), np.ones((side, side), bool)
        )
    return np.asarray(ndimage.maximum_filter(is_wide, 3)[..., None])


def _mark_surveyed_cells(history: CellHistory) -> _Mask:
    """Mark the cells whose neighbours were all known long before they became occupied.

    Rays have crossed only a part of a free cell that borders on unknown space, so surface that
    appears in it may have been there all along. A restored change has passed this test already.
    """
    known_s = ndimage.maximum_filter(np.minimum(history.first_free_s, history.occupied_s), 3)
    is_surveyed = known_s <= history.occupied_s - MIN_STABLE_S
    return np.asarray(is_surveyed | np.isneginf(history.first_free_s))
