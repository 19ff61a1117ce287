"""Finds the connected volumes of unknown cells on a floor.

Shape cannot tell a void from a solid, or a sealed wing from the outdoors. So the inside of a car, a
pocket under a fallen slab and the air behind an outer wall are all unseen spaces.
"""

import math
from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.protocol.geometry import (
    CELL_FREE,
    CELL_OCCUPIED,
    CELL_UNKNOWN,
    TILE_CELLS,
    TileGrid,
    Vector,
)
from tilemesh.viewer.floors import Floor
from tilemesh.viewer.volume import Volume

MIN_SPACE_VOLUME_M3: Final = 0.5
_MIN_OPENING_AREA_M2: Final = 0.5
_OUTLINE_SPACING_CELLS: Final = 2
_SLAB_M: Final = 0.5
"""Occupied cells this near to a floor's level or top may be its slabs, and so cover no space."""

Cells = NDArray[np.uint8]
"""CELL_* values, indexed [x, y, z]."""


@dataclass(frozen=True)
class Opening:
    """A connected boundary at which free space continues sideways into an unseen space."""

    position: Vector
    outline: list[Vector]
    """Unordered points along the boundary."""


@dataclass(frozen=True)
class UnseenSpace:
    position: Vector
    """The centre of its cell that is nearest to its centroid."""
    minimum: Vector
    maximum: Vector
    volume_m3: float
    openings: list[Opening]


def get_floor_layers(grid: TileGrid, floor: Floor) -> slice:
    """Return the layers of cells of `floor`. Those of all floors cover the grid."""
    first, stop = (
        round((z_m - grid.origin[2]) / grid.cell_m) for z_m in (floor.level_m, floor.top_m)
    )
    first = min(first, grid.shape[2] * TILE_CELLS[2] - 1) if floor.index or floor.deck else 0
    return slice(max(first, 0), max(stop, first + 1, 1))


def label_unseen_spaces(cells: Cells, cell_m: float) -> NDArray[np.int32]:
    """Return a positive label for each cell of an unseen space, and 0 for other cells."""
    labels = ndimage.label(cells == CELL_UNKNOWN)[0]
    is_large = np.bincount(labels.ravel()) * cell_m**3 >= MIN_SPACE_VOLUME_M3
    return np.asarray(labels * is_large[labels])


def mark_covered_columns(volume: Volume, floor: Floor) -> NDArray[np.bool_]:
    """Mark the columns of cells with an unseen space between `floor` and an obstacle above it."""
    grid, layers = volume.grid, get_floor_layers(volume.grid, floor)
    first, stop = (
        max(math.ceil((z_m - grid.origin[2]) / grid.cell_m - 1e-6) - layers.start, 0)
        for z_m in (floor.level_m + _SLAB_M / 2, floor.top_m - _SLAB_M)
    )
    cells = volume.cells[:, :, layers]
    is_unseen = label_unseen_spaces(cells, grid.cell_m)[:, :, first:stop] > 0
    is_occupied = cells[:, :, first:stop] == CELL_OCCUPIED
    is_unseen &= ~np.logical_or.accumulate(is_occupied, axis=2)
    return np.asarray(is_unseen.any(axis=2) & is_occupied.any(axis=2))


def list_unseen_spaces(
    cells: Cells, labels: NDArray[np.int32], origin: Vector, cell_m: float
) -> list[UnseenSpace]:
    """Return the spaces of `labels`, largest first. `origin` is the minimum corner of `cells`."""
    sides = ndimage.generate_binary_structure(2, 1)[:, :, None]
    is_beside_free = ndimage.binary_dilation(cells == CELL_FREE, sides)
    spaces = []
    for label, box in enumerate(ndimage.find_objects(labels), 1):
        if box is None:
            continue
        is_space = labels[box] == label
        corner = np.add(origin, [axis.start * cell_m for axis in box])
        indices = np.argwhere(is_space)
        spaces.append(
            UnseenSpace(
                _round_point(corner + (_find_central_index(indices) + 0.5) * cell_m),
                _round_point(corner),
                _round_point(corner + np.multiply(is_space.shape, cell_m)),
                len(indices) * cell_m**3,
                _list_openings(is_space & is_beside_free[box], corner, cell_m),
            )
        )
    return sorted(spaces, key=lambda space: -space.volume_m3)


def _list_openings(
    is_boundary: NDArray[np.bool_], corner: NDArray[np.float64], cell_m: float
) -> list[Opening]:
    if np.count_nonzero(is_boundary) * cell_m**2 < _MIN_OPENING_AREA_M2:
        return []
    labels = ndimage.label(is_boundary, np.ones((3, 3, 3), bool))[0]
    openings = []
    for coordinates in ndimage.value_indices(labels, ignore_value=0).values():
        if len(coordinates[0]) * cell_m**2 < _MIN_OPENING_AREA_M2:
            continue
        indices = np.column_stack(coordinates)[np.argsort(coordinates[2], kind="stable")]
        x, y = indices[:, :2].T // _OUTLINE_SPACING_CELLS
        indices = indices[np.unique(x * labels.shape[1] + y, return_index=True)[1]]
        indices = np.vstack([_find_central_index(indices), indices])
        points = (corner + (indices + np.array([0.5, 0.5, 0])) * cell_m).round(2)
        position, *outline = map(tuple, points.tolist())
        openings.append(Opening(position, outline))
    return openings


def _find_central_index(indices: NDArray[np.intp]) -> NDArray[np.intp]:
    return np.asarray(indices[np.square(indices - indices.mean(axis=0)).sum(axis=1).argmin()])


def _round_point(point: NDArray[np.float64]) -> Vector:
    x, y, z = point.round(2).tolist()
    return x, y, z
