"""Accounts for every cell of the search box: how much of each floor is explored, and what is not.

No outline of the building is inferred. See journal/tablet/decisions/volume-accounting.md.
"""

from dataclasses import dataclass

import numpy as np
from scipy import ndimage

from tilemesh.protocol.geometry import CELL_FREE, CELL_UNKNOWN, Vector
from tilemesh.viewer.floors import Floor
from tilemesh.viewer.unseen_spaces import (
    Cells,
    Opening,
    UnseenSpace,
    get_floor_layers,
    label_unseen_spaces,
    list_unseen_spaces,
)
from tilemesh.viewer.volume import Volume


@dataclass(frozen=True)
class Progress:
    explored_share: float
    unexplored_area_m2: float
    """Of the columns of cells that hold part of an unseen space."""
    unseen_spaces: list[UnseenSpace]

    @property
    def is_complete(self) -> bool:
        return not self.unseen_spaces

    @property
    def openings(self) -> list[Opening]:
        return [opening for space in self.unseen_spaces for opening in space.openings]


def measure_progress(
    volume: Volume, floor: Floor, search_maximum: Vector | None = None
) -> Progress:
    """The search box extends from the grid's origin to `search_maximum`, or to the grid's end."""
    grid, cells = volume.grid, volume.cells
    layers = get_floor_layers(grid, floor)
    if search_maximum is not None:
        counts = np.rint(np.subtract(search_maximum, grid.origin) / grid.cell_m).astype(int)
        cells = cells[tuple(map(slice, np.maximum(counts, (1, 1, layers.start + 1))))]
    floor_cells = cells[:, :, layers]
    labels = label_unseen_spaces(floor_cells, grid.cell_m)
    origin = grid.origin[0], grid.origin[1], grid.origin[2] + layers.start * grid.cell_m
    return Progress(
        _measure_explored_share(cells, layers),
        float(np.count_nonzero(labels.any(axis=2)) * grid.cell_m**2),
        list_unseen_spaces(floor_cells, labels, origin, grid.cell_m),
    )


def _measure_explored_share(cells: Cells, layers: slice) -> float:
    """Return the share of the cells in `layers` that are occupied, or free between two surfaces.

    Rays cross a room before they hit its floor and ceiling, so a vertical run of free cells that
    ends at an unknown one is not explored yet. A run with no ceiling is open air, and counts
    neither way: the outdoors would otherwise hide an unexplored building.
    """
    first = max(layers.start - 1, 0)
    window = cells[:, :, first : layers.stop + 1]
    is_unknown = window == CELL_UNKNOWN
    vertical = np.ones((1, 1, 3), bool)
    is_unexplored = ndimage.binary_propagation(
        is_unknown, vertical, is_unknown | (window == CELL_FREE)
    )
    is_open_air = np.logical_and.accumulate(window[:, :, ::-1] == CELL_FREE, axis=2)[:, :, ::-1]
    own_layers = np.s_[:, :, layers.start - first : layers.stop - first]
    unexplored_count = np.count_nonzero(is_unexplored[own_layers])
    total_count = np.count_nonzero((is_unexplored | ~is_open_air)[own_layers])
    return 1 - int(unexplored_count) / max(int(total_count), 1)
