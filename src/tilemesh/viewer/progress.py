"""Accounts for every cell of the search box: how much of each floor is explored, and what is not.

No outline of the building is inferred. See journal/tablet/decisions/volume-accounting.md.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, CELL_UNKNOWN, Vector
from tilemesh.viewer.floors import Floor
from tilemesh.viewer.tile_geometry import (
    CEILING,
    CROSSING_STEPS,
    FLOOR,
    IS_UNDERSIDE,
    PIXELS_PER_CELL,
)
from tilemesh.viewer.unseen_spaces import (
    Cells,
    Opening,
    UnseenSpace,
    get_floor_layers,
    label_unseen_spaces,
    list_unseen_spaces,
)
from tilemesh.viewer.volume import MIN_SHEET_CELLS, Volume


@dataclass(frozen=True)
class Progress:
    explored_share: float
    unexplored_area_m2: float
    """Of the columns of cells that hold part of an unseen space."""
    unseen_spaces: list[UnseenSpace]
    unmapped_area_m2: float
    """Of the floors and ceilings of seen space whose cells are occupied, but lack that side."""

    @property
    def is_complete(self) -> bool:
        return not (self.unseen_spaces or self.unmapped_area_m2)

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
    first = max(layers.start - 1, 0)
    window, own_layers = (
        cells[:, :, first : layers.stop + 1],
        slice(layers.start - first, layers.stop - first),
    )
    is_unmapped = _mark_unmapped_ends(window, volume.crossings[:, :, first:])
    unmapped_count = np.count_nonzero((is_unmapped & (window == CELL_FREE))[:, :, own_layers])
    return Progress(
        _measure_explored_share(window, is_unmapped, own_layers),
        float(np.count_nonzero(labels.any(axis=2)) * grid.cell_m**2),
        list_unseen_spaces(floor_cells, labels, origin, grid.cell_m),
        float(unmapped_count * grid.cell_m**2),
    )


def _measure_explored_share(window: Cells, is_unmapped: NDArray[np.bool_], layers: slice) -> float:
    """Return the share of the cells in `layers` that are occupied, or free between two surfaces.

    Rays cross a room before they hit its floor, ceiling and walls. So a vertical run of free cells
    is not explored while it touches an unknown cell, or lacks its floor or its ceiling. A run up to
    the sky is open air, and counts neither way: the outdoors would hide an unexplored building.
    """
    is_unknown, is_free = window == CELL_UNKNOWN, window == CELL_FREE
    is_doubtful = ndimage.maximum_filter(is_unknown, (3, 3, 1)) | is_unmapped
    is_unexplored = ndimage.binary_propagation(
        is_unknown | (is_doubtful & is_free), np.ones((1, 1, 3), bool), is_unknown | is_free
    )
    is_open_air = np.logical_and.accumulate(is_free[:, :, ::-1], axis=2)[:, :, ::-1]
    own_layers = np.s_[:, :, layers]
    unexplored_count = np.count_nonzero(is_unexplored[own_layers])
    total_count = np.count_nonzero((is_unexplored | ~is_open_air)[own_layers])
    return 1 - int(unexplored_count) / max(int(total_count), 1)


def _mark_unmapped_ends(cells: Cells, crossings: NDArray[np.uint8]) -> NDArray[np.bool_]:
    """Mark the cells above or below an occupied one, whose facing side is under half mapped.

    One patch occupies a cell, even from the slab's other side. A cell beside a wall or an object is
    exempt, since a vertical face may be all that its neighbour holds.
    """
    x_count, y_count, z_count = cells.shape
    codes = crossings[: x_count * PIXELS_PER_CELL, : y_count * PIXELS_PER_CELL, :z_count]
    has_surface, is_underside = codes[..., FLOOR] > 0, codes[..., IS_UNDERSIDE] > 0
    thicknesses = codes[..., FLOOR].astype(np.int16) - codes[..., CEILING]

    def mark_unmapped_faces(has_side: NDArray[np.bool_]) -> NDArray[np.bool_]:
        is_mapped = has_side[:, :, 1:] | has_side[:, :, :-1]
        blocks = is_mapped.reshape(x_count, PIXELS_PER_CELL, y_count, PIXELS_PER_CELL, z_count - 1)
        return np.asarray(2 * blocks.sum(axis=(1, 3)) < PIXELS_PER_CELL**2)

    is_occupied, is_end = cells == CELL_OCCUPIED, np.zeros(cells.shape, bool)
    is_end[:, :, 1:] = is_occupied[:, :, :-1] & mark_unmapped_faces(has_surface & ~is_underside)
    has_ceiling = has_surface & (is_underside | (thicknesses > MIN_SHEET_CELLS * CROSSING_STEPS))
    is_end[:, :, :-1] |= is_occupied[:, :, 1:] & mark_unmapped_faces(has_ceiling)
    return np.asarray(is_end & ~ndimage.maximum_filter(is_occupied, (3, 3, 1)))
