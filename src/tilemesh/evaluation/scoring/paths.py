"""Finds the floors that a path of free cells reaches from the entrance.

A path steps between cells that share a face, along the segment between their centres. It may not
cross true surface or leave the building's own grid.
"""

import itertools

import numpy as np
from numpy.typing import NDArray

from tilemesh.evaluation.scoring.lattice import Lattice, compute_centers, count_cubes, find_cube
from tilemesh.evaluation.scoring.zones import Zones
from tilemesh.kernels import compile_kernel
from tilemesh.world.building import Building
from tilemesh.world.raycast import RayCaster


class CellGraph:
    def __init__(
        self,
        building: Building,
        caster: RayCaster,
        cells: Lattice,
        zones: Zones,
        touches_surface: NDArray[np.bool_],
        is_inside: NDArray[np.bool_],
    ) -> None:
        """`touches_surface` selects at least all cells that contain or touch true surface."""
        self._cells, self._is_inside = cells, is_inside
        self._floor_count = len(building.floor_levels_m)
        self._layer_floors = zones.find_floors(compute_centers(cells, np.arange(cells.shape[2])))
        self._is_passable = np.ones((count_cubes(cells), 3), dtype=np.bool_)
        """Per cell and axis, whether the step to the next cell along that axis is possible."""
        touching = touches_surface.reshape(cells.shape)
        for axis, direction in enumerate(np.eye(3)):
            tested = np.flatnonzero(touching | np.roll(touching, -1, axis))
            origins = compute_centers(cells, tested) - 1e-3 * direction
            distances_m, _ = caster.cast(origins, np.tile(direction, (len(origins), 1)))
            self._is_passable[tested, axis] = distances_m > cells.spacing_m + 2e-3
            np.moveaxis(self._is_passable.reshape(*cells.shape, 3)[..., axis], axis, 0)[-1] = False
        self._start_cells = self._find_start_cells(np.array(building.entrance), caster)

    def list_unreachable_floors(self, is_free: NDArray[np.bool_]) -> list[int]:
        _, row_count, layer_count = self._cells.shape
        strides = (row_count * layer_count, layer_count, 1)
        is_free = is_free & self._is_inside
        is_reached = _flood_fill(self._start_cells, is_free, self._is_passable, strides)
        floors = self._layer_floors[is_reached.reshape(-1, layer_count).any(axis=0)]
        return sorted(set(range(self._floor_count)) - set(floors.tolist()))

    def _find_start_cells(
        self, entrance: NDArray[np.float64], caster: RayCaster
    ) -> NDArray[np.intp]:
        """Return the entrance's cell and its neighbours, if the entrance sees their centres."""
        offsets = np.array(list(itertools.product((-1, 0, 1), repeat=3))) * self._cells.spacing_m
        cells = np.array([find_cube(self._cells, tuple(entrance + offset)) for offset in offsets])
        cells = cells[cells >= 0]
        rays = compute_centers(self._cells, cells) - entrance + 1e-6
        lengths_m = np.linalg.norm(rays, axis=1)
        distances_m, _ = caster.cast(np.tile(entrance, (len(rays), 1)), rays / lengths_m[:, None])
        return np.asarray(cells[distances_m > lengths_m])


@compile_kernel
def _flood_fill(
    start_cells: NDArray[np.intp],
    is_free: NDArray[np.bool_],
    is_passable: NDArray[np.bool_],
    strides: tuple[int, int, int],
) -> NDArray[np.bool_]:
    is_reached = np.zeros(len(is_free), dtype=np.bool_)
    stack = [cell for cell in start_cells if is_free[cell]]
    is_reached[start_cells] = is_free[start_cells]
    while stack:
        cell = stack.pop()
        for axis in range(3):
            for neighbour in (cell - strides[axis], cell + strides[axis]):
                lower = min(cell, neighbour)
                if lower < 0 or not is_passable[lower, axis]:
                    continue
                if is_free[neighbour] and not is_reached[neighbour]:
                    is_reached[neighbour] = True
                    stack.append(neighbour)
    return is_reached
