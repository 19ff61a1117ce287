"""Finds where mapped surface has disappeared, from the history of the tiles' cells.

Mapping itself frees single cells at every edge, so only a compact area counts as a change
(journal/viewer-changes.md).
"""

import bisect
import math
import threading
from collections import defaultdict
from dataclasses import dataclass
from typing import Final

import numpy as np
from scipy import ndimage

from tilemesh.model.scene_model import SceneModel
from tilemesh.nodes.tablet.store import StoredView
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, TILE_CELLS
from tilemesh.viewer.archive import MapArchive, Snapshot
from tilemesh.viewer.floors import find_floor_index

_MIN_COLUMN_COUNT: Final = 8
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
    """The mission time by which half of the area had changed on the tablet."""


class _TileHistory:
    def __init__(self) -> None:
        self.version = 0
        self.was_occupied = np.zeros(TILE_CELLS, bool)
        self.times_s = [-math.inf]
        self.freed_s = [np.full(TILE_CELLS, np.nan, np.float32)]
        """From each of `times_s` on: since when each once occupied cell is free, or NaN."""


class ChangeLog:
    """Thread-safe."""

    def __init__(self, archive: MapArchive) -> None:
        self._archive, self._model = archive, SceneModel()
        self._lock = threading.Lock()
        self._sequence = 0
        self._histories = defaultdict[int, _TileHistory](_TileHistory)
        self._cached: tuple[object, list[Change]] = None, []

    def list_changes(self, snapshot: Snapshot) -> list[Change]:
        """Return the changes that are in the map of `snapshot`, the latest first."""
        with self._lock:
            if self._cached[0] is not snapshot.views:
                for view in self._archive.list_views(self._sequence):
                    self._record_view(view)
                self._cached = snapshot.views, self._group_cells(snapshot.t)
            return self._cached[1]

    def _record_view(self, view: StoredView) -> None:
        self._sequence = view.sequence
        history = self._histories[view.tile]
        if view.version <= history.version:
            return
        history.version = view.version
        cells = self._model.decode_view(view.data, view.quality).cells
        is_freed = history.was_occupied & (cells == CELL_FREE)
        history.was_occupied |= cells == CELL_OCCUPIED
        if (is_freed != np.isfinite(history.freed_s[-1])).any():
            history.times_s.append(view.t)
            history.freed_s.append(np.where(is_freed, np.fmin(history.freed_s[-1], view.t), np.nan))

    def _group_cells(self, at_s: float) -> list[Change]:
        layout, grid = self._archive.layout, self._archive.layout.grid
        *shape, layer_count = np.multiply(grid.shape, TILE_CELLS)
        heights_m = grid.origin[2] + (np.arange(layer_count) + 0.5 + _SLAB_CELLS) * grid.cell_m
        floors = np.array([find_floor_index(layout, z) for z in heights_m])
        column_s = np.full((len(layout.floor_levels_m), *shape), np.nan, np.float32)
        for tile, history in self._histories.items():
            if index := bisect.bisect(history.times_s, at_s) - 1:
                cells = np.nonzero(np.isfinite(history.freed_s[index]))
                x, y, z = np.multiply(grid.get_tile_index(tile), TILE_CELLS)[:, None] + cells
                column_s[floors[z], x, y] = history.freed_s[index][cells]
        changes = []
        for floor, times_s in enumerate(column_s):
            labels = ndimage.label(ndimage.binary_opening(np.isfinite(times_s), _CORE))[0]
            for columns in ndimage.value_indices(labels, ignore_value=0).values():
                if len(columns[0]) >= _MIN_COLUMN_COUNT:
                    corners = np.array([np.min(columns, axis=1), np.max(columns, axis=1) + 1])
                    (x0, y0), (x1, y1) = (corners * grid.cell_m + grid.origin[:2]).tolist()
                    area_m2, t = len(columns[0]) * grid.cell_m**2, np.median(times_s[columns])
                    changes.append(Change(floor, (x0, y0), (x1, y1), area_m2, round(float(t), 1)))
        return sorted(changes, key=lambda change: -change.t)
