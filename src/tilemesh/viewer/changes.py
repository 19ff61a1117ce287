"""Finds where mapped surface has disappeared, from the history of the tiles' cells.

Mapping itself frees single cells at every edge, so only a compact area or a hole amid a slab
counts as a change (journal/viewer-changes.md).
"""

import bisect
import math
import threading
from collections import defaultdict
from dataclasses import dataclass
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.model.scene_model import SceneModel
from tilemesh.nodes.feed_messages import UNCERTAINTY_UNIT_M
from tilemesh.nodes.tablet.store import StoredView
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, TILE_CELLS, get_tile_slices
from tilemesh.viewer.archive import MapArchive, Snapshot
from tilemesh.viewer.floors import find_floor_index

_MIN_COLUMN_COUNT: Final = 8
_MIN_LIFETIME_S: Final = 5.0
_MIN_SMALL_LIFETIME_S: Final = 20.0
"""An area under `_MIN_COLUMN_COUNT` counts only if `_CORE` cells of it were mapped this long.
So does one that drift may have displaced."""
_CORE: Final = np.ones((2, 2), bool)
_SLAB_CELLS: Final = 1.0
"""A cell whose centre is this far below a floor's level was part of its slab."""


@dataclass(frozen=True)
class Change:
    """The bounding box of an area whose mapped surface has become free space."""

    floor: int
    minimum: tuple[float, float]
    maximum: tuple[float, float]
    area_m2: float
    t: float
    """The mission time at which the area last grew by 2 m², or by half, on the tablet."""


class _TileState(NamedTuple):
    t: float
    is_occupied: NDArray[np.bool_]
    freed_s: NDArray[np.float32]
    """Since when each cell that was once occupied is free, or NaN."""
    was_stable: NDArray[np.bool_]
    """The cell had been occupied for `_MIN_SMALL_LIFETIME_S` when it was freed."""


_EMPTY_STATE: Final = _TileState(
    -math.inf,
    np.zeros(TILE_CELLS, bool),
    np.full(TILE_CELLS, np.nan, np.float32),
    np.zeros(TILE_CELLS, bool),
)


class _TileHistory:
    def __init__(self) -> None:
        self.version = 0
        self.occupied_s = np.full(TILE_CELLS, np.inf)
        """When each cell became occupied, unless it was freed again within _MIN_LIFETIME_S."""
        self.states = [_EMPTY_STATE]


class ChangeLog:
    """Thread-safe."""

    def __init__(self, archive: MapArchive) -> None:
        self._archive, self._model = archive, SceneModel()
        self._lock = threading.Lock()
        self._sequence = 0
        self._histories = defaultdict[int, _TileHistory](_TileHistory)
        self._cached: tuple[object, list[float], list[Change]] = None, [], []

    def list_changes(self, snapshot: Snapshot) -> list[Change]:
        """Return the changes that are in the map of `snapshot`, the latest first."""
        tile_count = self._archive.layout.grid.tile_count
        codes = snapshot.status.tile_uncertainties if snapshot.status else b""
        radii_m = [code * UNCERTAINTY_UNIT_M for code in codes or bytes(tile_count)]
        with self._lock:
            if self._cached[0] is not snapshot.views or self._cached[1] != radii_m:
                for view in self._archive.list_views(self._sequence):
                    self._record_view(view)
                self._cached = snapshot.views, radii_m, self._group_cells(snapshot.t, radii_m)
            return self._cached[2]

    def _record_view(self, view: StoredView) -> None:
        self._sequence = view.sequence
        history = self._histories[view.tile]
        if view.version <= history.version:
            return
        history.version = view.version
        cells = self._model.decode_view(view.data, view.quality).cells
        is_free, is_occupied = cells == CELL_FREE, cells == CELL_OCCUPIED
        is_freed = is_free & (history.occupied_s <= view.t - _MIN_LIFETIME_S)
        history.occupied_s[is_free & ~is_freed] = np.inf
        history.occupied_s[is_occupied] = np.minimum(history.occupied_s[is_occupied], view.t)
        freed_s = history.states[-1].freed_s
        if (is_freed != np.isfinite(freed_s)).any():
            freed_s = np.where(is_freed, np.fmin(freed_s, view.t), np.nan)
        was_stable = freed_s - history.occupied_s >= _MIN_SMALL_LIFETIME_S
        history.states.append(_TileState(view.t, is_occupied, freed_s, was_stable))

    def _group_cells(self, at_s: float, radii_m: list[float]) -> list[Change]:
        layout, grid = self._archive.layout, self._archive.layout.grid
        shape = np.multiply(grid.shape, TILE_CELLS)
        is_occupied, freed_s = np.zeros(shape, bool), np.full(shape, np.nan, np.float32)
        was_stable, errors_m = np.zeros(shape, bool), np.zeros(shape, np.float32)
        for tile, history in self._histories.items():
            state = history.states[bisect.bisect(history.states, at_s, key=lambda s: s.t) - 1]
            block = get_tile_slices(grid, tile)
            is_occupied[block], freed_s[block] = state.is_occupied, state.freed_s
            was_stable[block], errors_m[block] = state.was_stable, radii_m[tile]
        # Surface that has only moved to the next layer is still there.
        freed_s[:, :, 1:][is_occupied[:, :, :-1]] = np.nan
        freed_s[:, :, :-1][is_occupied[:, :, 1:]] = np.nan
        was_stable &= np.isfinite(freed_s)
        is_small_hole = _mark_enclosed_cells(was_stable, is_occupied) & (errors_m < grid.cell_m / 2)
        heights_m = grid.origin[2] + (np.arange(shape[2]) + 0.5 + _SLAB_CELLS) * grid.cell_m
        floors = np.array([find_floor_index(layout, z) for z in heights_m])
        changes = []
        for floor in np.unique(floors).tolist():
            times_s = np.fmin.reduce(freed_s[:, :, floors == floor], axis=2)
            is_stable, is_hole, error_m = (
                array[:, :, floors == floor].max(axis=2)
                for array in (was_stable, is_small_hole, errors_m)
            )
            labels = ndimage.label(ndimage.binary_opening(np.isfinite(times_s), _CORE) | is_hole)[0]
            for columns in ndimage.value_indices(labels, ignore_value=0).values():
                count = len(columns[0])
                area_m2 = count * grid.cell_m**2
                is_large = (
                    count >= _MIN_COLUMN_COUNT and area_m2 > (2 * error_m[columns].max()) ** 2
                )
                if is_large or is_stable[columns].sum() >= _CORE.size or is_hole[columns].any():
                    corners = np.array([np.min(columns, axis=1), np.max(columns, axis=1) + 1])
                    (x0, y0), (x1, y1) = (corners * grid.cell_m + grid.origin[:2]).tolist()
                    t = np.sort(times_s[columns])[max(count - _MIN_COLUMN_COUNT, count // 2)]
                    changes.append(Change(floor, (x0, y0), (x1, y1), area_m2, round(float(t), 1)))
        return sorted(changes, key=lambda change: -change.t)


def _mark_enclosed_cells(
    is_freed: NDArray[np.bool_], is_occupied: NDArray[np.bool_]
) -> NDArray[np.bool_]:
    """Mark the freed cells amid a slab, whose neighbours are freed too or still occupied."""
    is_inner = ndimage.minimum_filter(is_freed | is_occupied, (3, 3, 1), mode="constant")
    return np.asarray(is_freed & is_inner)
