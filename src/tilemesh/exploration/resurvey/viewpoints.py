"""Chooses few positions from which a level camera sees nearly all of the mapped surface.

The unit to be covered is a *patch*: the floor, the ceiling or the walls beside a block of 2 x 2 x 3
cells, which is the size in which the tablet keeps observation times.
"""

import heapq
import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tilemesh.exploration.arrays import Doubles, Mask
from tilemesh.exploration.resurvey.flight_grid import FlightGrid
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Bytes, Integers
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, TILE_CELLS

_RANGE_SHARE: Final = 0.72
"""A scout turns once in 2 s, so it seldom looks at a patch from the viewpoint itself."""
_MAX_RANGE: Final = 12.0
"""In cells. From farther away, too few pixels fall on a patch."""
_AZIMUTH_COUNT: Final = 64
_ELEVATION_COUNT: Final = 11
_LATTICE_STEP: Final = 2
_MIN_GAIN: Final = 4
"""A viewpoint must add this many patches."""
_COVERED_SHARE: Final = 0.93
"""Of the patches of a half of a tile that any candidate sees. The others then count no more."""
_HALF_TILE: Final = (TILE_CELLS[0] // 2, TILE_CELLS[1] // 2, 1)
"""In blocks."""
_RAY_STEP: Final = 0.5


class Camera(NamedTuple):
    range_m: float
    half_height_rad: float
    """Half of the vertical field of view."""


def list_candidates(grid: FlightGrid, is_reachable: Mask, layers: list[range]) -> Integers:
    """Return a cell for each column of a lattice and each layer, near 60% of the layer's height."""
    candidates, lattice = [], np.s_[1::_LATTICE_STEP, 1::_LATTICE_STEP]
    indices = np.arange(grid.cells.size).reshape(grid.cells.shape)[lattice]
    for layer in filter(None, layers):
        heights = np.add(layer, 1)
        costs = np.abs(heights + 0.5 - heights[0] - 0.6 * len(layer))
        costs = costs + 1.5 * ~grid.is_wide[lattice][..., heights]
        costs[~is_reachable[lattice][..., heights]] = np.inf
        best = np.take_along_axis(indices[..., heights], costs.argmin(axis=2)[..., None], 2)
        candidates.append(best[np.isfinite(costs.min(axis=2))].ravel())
    return np.concatenate(candidates)


def select_viewpoints(
    grid: FlightGrid, candidates: Integers, is_target: Mask, camera: Camera, cell_m: float
) -> Integers:
    """Cover the surface in the cells `is_target` greedily. A gain is updated only when it leads."""
    azimuths, elevations = np.meshgrid(
        np.arange(_AZIMUTH_COUNT) * math.tau / _AZIMUTH_COUNT,
        0.9 * camera.half_height_rad * np.linspace(-1, 1, _ELEVATION_COUNT),
    )
    rays = np.cos(azimuths), np.sin(azimuths), np.tan(elevations)
    rays = (np.stack(rays, axis=-1) * np.cos(elevations)[..., None]).reshape(-1, 3)
    reach = min(_RANGE_SHARE * camera.range_m / cell_m, _MAX_RANGE)
    seen = [
        np.unique(_list_patches(grid.cells, is_target, point, rays, reach)).astype(np.int32)
        for point in grid.locate_cells(candidates) + 1.5
    ]
    patches = np.unique(np.concatenate([np.empty(0, np.int32), *seen]))
    seen = [np.searchsorted(patches, item).astype(np.int32) for item in seen]
    blocks = np.column_stack(np.unravel_index(patches // 3, grid.cells.shape)) - 1
    _, halves, counts = np.unique(
        blocks // _HALF_TILE, axis=0, return_inverse=True, return_counts=True
    )
    is_covered, missing_counts = np.zeros(len(patches), bool), _COVERED_SHARE * counts

    def list_new_patches(index: int) -> NDArray[np.int32]:
        return seen[index][~is_covered[seen[index]] & (missing_counts[halves[seen[index]]] > 0)]

    def measure_gain(index: int) -> float:
        """A narrow position is harder to reach, and often blocked."""
        return len(list_new_patches(index)) * (1 if grid.is_wide.flat[candidates[index]] else 0.7)

    queue, selected = [(-measure_gain(index), index) for index in range(len(seen))], []
    heapq.heapify(queue)
    while queue and -queue[0][0] >= _MIN_GAIN:
        _, index = heapq.heappop(queue)
        gain = measure_gain(index)
        if gain >= max(_MIN_GAIN, -queue[0][0] if queue else 0):
            selected.append(index)
            is_covered[new_patches := list_new_patches(index)] = True
            np.subtract.at(missing_counts, halves[new_patches], 1)
        else:
            heapq.heappush(queue, (-gain, index))
    return np.asarray(candidates[selected])


@compile_kernel
def _list_patches(
    cells: Bytes, is_target: Mask, point: Doubles, rays: Doubles, reach: float
) -> Integers:
    """Return the patch that each ray ends on, if any. The rim of `cells` ends every ray."""
    patches, count = np.empty(len(rays), np.int64), 0
    _, depth, height = cells.shape
    for ray in rays:
        x, y, z = int(point[0]), int(point[1]), int(point[2])
        for step in range(1, int(reach / _RAY_STEP) + 1):
            distance = step * _RAY_STEP
            i, j = int(point[0] + distance * ray[0]), int(point[1] + distance * ray[1])
            k = int(point[2] + distance * ray[2])
            if cells[i, j, k] == CELL_OCCUPIED and is_target[i, j, k]:
                block = ((x + 1) // 2 * depth + (y + 1) // 2) * height + (z + 2) // 3
                patches[count], count = 3 * block + 1 + k - z, count + 1
            if cells[i, j, k] != CELL_FREE:
                break
            x, y, z = i, j, k
    return patches[:count]
