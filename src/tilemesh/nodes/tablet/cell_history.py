"""When each cell of the tablet's map was occupied, freed or moved."""

from collections.abc import Sequence
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.model.field.layout import CELL_COUNT, FIRST_LEVEL_SITE
from tilemesh.model.field.views import TileView
from tilemesh.nodes.tablet.moved_cells import mark_moved_cells
from tilemesh.nodes.tablet.store import CellChange, ChangedCell
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, TILE_CELLS

_MIN_LIFETIME_S: Final = 5.0
MIN_STABLE_S: Final = 20.0
"""A cell that has been occupied or free for this long is stable."""

_PLANE: Final = ndimage.generate_binary_structure(2, 1)[..., None]

_Mask = NDArray[np.bool_]
_Times = NDArray[np.float32]


def _mark_upright_cells(view: TileView) -> _Mask:
    sites, is_upright = view.codes.sites, np.zeros(CELL_COUNT, np.bool_)
    is_upright[sites % CELL_COUNT] = True
    is_upright[sites[sites >= FIRST_LEVEL_SITE] % CELL_COUNT] = False
    return is_upright.reshape(TILE_CELLS)


class CellHistory(NamedTuple):
    """The cells of one tile, or of the whole grid, at one time."""

    cells: NDArray[np.uint8]
    occupied_s: _Times
    """When each cell became occupied, unless it was freed again within `_MIN_LIFETIME_S`.
    This and `first_free_s` restart once a cell has been free for `MIN_STABLE_S`."""
    first_free_s: _Times
    freed_s: _Times
    """Since when each cell that was once occupied is free, or NaN."""
    moved_s: _Times
    """When the floor or ceiling in each cell last moved, or NaN."""
    is_upright: _Mask
    """The cell has held upright surface only, and so was no part of a slab."""

    @classmethod
    def create_blank(cls, shape: Sequence[int] = TILE_CELLS) -> "CellHistory":
        arrays: list[NDArray[Any]] = [
            np.full(shape, t, np.float32) for t in (np.inf, np.inf, np.nan, np.nan)
        ]
        arrays.append(np.zeros(shape, np.bool_))
        return cls(np.zeros(shape, np.uint8), *arrays)

    def add_view(self, t: float, view: TileView, previous: TileView | None) -> "CellHistory":
        """Return the history after `view` has arrived at `t`, and replaced `previous`."""
        cells, is_stable = view.cells, self.occupied_s <= t - MIN_STABLE_S
        is_moved = previous is not None and is_stable.any() and mark_moved_cells(view, previous)
        is_free, time_s = cells == CELL_FREE, np.float32(t)
        is_freed = is_free & (self.occupied_s <= t - _MIN_LIFETIME_S)
        is_refilled = (cells == CELL_OCCUPIED) & (self.freed_s <= t - MIN_STABLE_S)
        is_reset = is_refilled | (is_free & ~is_freed)
        occupied_s = np.where(is_reset, np.float32(np.inf), self.occupied_s)
        first_free_s = np.where(is_refilled, self.freed_s, self.first_free_s)
        is_upright = _mark_upright_cells(view) & (self.is_upright | ~np.isfinite(self.occupied_s))
        arrays: tuple[NDArray[Any], ...] = (
            np.where(cells == CELL_OCCUPIED, np.minimum(occupied_s, time_s), occupied_s),
            np.where(is_free, np.minimum(first_free_s, time_s), first_free_s),
            np.where(is_freed, np.fmin(self.freed_s, time_s), np.float32(np.nan)),
            np.where(is_moved & is_stable, time_s, self.moved_s),
            np.where(cells == CELL_OCCUPIED, is_upright, self.is_upright),
        )
        # The viewer keeps every state of a tile, so unchanged arrays are shared.
        pairs = zip(self[1:], arrays, strict=True)
        shared: list[NDArray[Any]] = [
            old if old.tobytes() == new.tobytes() else new for old, new in pairs
        ]
        return CellHistory(cells.copy(), *shared)

    def restore_changes(self, changed_cells: Sequence[ChangedCell]) -> "CellHistory":
        """Return the history with those of `changed_cells` that it lacks, and that still hold."""
        cells = self.cells.ravel()
        occupied_s, first_free_s, freed_s, moved_s = arrays = [a.flatten() for a in self[1:-1]]
        for index, change, t in changed_cells:
            if change is CellChange.MOVED:
                # Another tablet dates an old move by its own return, if it was off meanwhile.
                if not occupied_s[index] <= t - MIN_STABLE_S:
                    moved_s[index] = np.fmax(moved_s[index], t)
            elif change is CellChange.FILLED:
                if cells[index] == CELL_OCCUPIED and first_free_s[index] > t:
                    first_free_s[index], occupied_s[index] = -np.inf, t
            elif change is CellChange.RIM:
                continue
            elif cells[index] == CELL_FREE and np.isnan(freed_s[index]):
                is_stable = change is CellChange.FREED_STABLE
                freed_s[index] = t
                occupied_s[index] = -np.inf if is_stable else t - _MIN_LIFETIME_S
        restored: list[NDArray[Any]] = [*(a.reshape(TILE_CELLS) for a in arrays), self.is_upright]
        return CellHistory(self.cells, *restored)

    def date_slab_faces(self, min_cell_count: int) -> "CellHistory":
        """Return the history in which both faces of a slab went when the first one did.

        A face has `min_cell_count` cells. A smaller surface has only moved to the adjacent layer,
        and goes when that cell does.
        """
        freed_s = np.nan_to_num(self.freed_s, nan=-np.inf)
        stacked_s = ndimage.maximum_filter(freed_s, (1, 1, 3))
        is_first = (freed_s < stacked_s) & np.isfinite(freed_s)
        is_face = is_first & (self._compute_stacked_occupied_s() <= freed_s - _MIN_LIFETIME_S)
        labels = ndimage.label(is_face, np.pad(_PLANE, ((0, 0), (0, 0), (1, 1))))[0]
        is_face &= np.bincount(labels.ravel())[labels] >= min_cell_count
        face_s = ndimage.minimum_filter(np.where(is_face, freed_s, np.inf), (1, 1, 3))
        freed_s = np.minimum(np.where(is_first, stacked_s, self.freed_s), face_s)
        return self._replace(freed_s=freed_s)

    def _compute_stacked_occupied_s(self) -> _Times:
        """Return the latest time at which each cell, or one above or below it, became occupied."""
        occupied_s = np.where(np.isposinf(self.occupied_s), -np.inf, self.occupied_s)
        return np.asarray(ndimage.maximum_filter(occupied_s, (1, 1, 3)))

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
        was_free = self.first_free_s <= self.occupied_s - MIN_STABLE_S
        return np.asarray((self.cells == CELL_OCCUPIED) & was_free)
