"""A dense lattice of cubes, usable from compiled code. Flat indices are C order over (x, y, z)."""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.protocol.geometry import TILE_CELLS, TileGrid, Vector


class Lattice(NamedTuple):
    origin: Vector
    shape: tuple[int, int, int]
    spacing_m: float


def create_lattice(bounds: tuple[Vector, Vector], spacing_m: float, margin_m: float) -> Lattice:
    """Return a lattice that covers `bounds` extended by `margin_m` on every side."""
    origin = np.array(bounds[0], dtype=float) - margin_m
    shape = np.ceil((np.array(bounds[1]) + margin_m - origin) / spacing_m).astype(int)
    return Lattice(tuple(origin.tolist()), tuple(shape.tolist()), float(spacing_m))


def create_cell_lattice(grid: TileGrid) -> Lattice:
    """Return the lattice of the map's free, occupied or unknown cells."""
    origin = np.array(grid.origin, dtype=float)
    shape = np.multiply(grid.shape, TILE_CELLS)
    return Lattice(tuple(origin.tolist()), tuple(shape.tolist()), float(grid.cell_m))


def select_grid_cells(cells: Lattice, grid: TileGrid) -> NDArray[np.bool_]:
    """Return, per cell, whether it is in `grid`, whose cells are a block of `cells`."""
    block = create_cell_lattice(grid)
    starts = np.round(np.subtract(block.origin, cells.origin) / cells.spacing_m).astype(int)
    is_inside = np.zeros(cells.shape, dtype=np.bool_)
    is_inside[tuple(map(slice, starts, starts + block.shape))] = True
    return is_inside.ravel()


def count_cubes(lattice: Lattice) -> int:
    return math.prod(lattice.shape)


def compute_centers(lattice: Lattice, cubes: NDArray[Any]) -> NDArray[np.float64]:
    indices = np.stack(np.unravel_index(cubes, lattice.shape), axis=-1)
    return np.asarray(lattice.origin + (indices + 0.5) * lattice.spacing_m, dtype=np.float64)


@compile_kernel(inline=True)
def flatten_index(lattice: Lattice, x: int, y: int, z: int) -> int:
    return (x * lattice.shape[1] + y) * lattice.shape[2] + z


@compile_kernel(inline=True)
def _get_index(lattice: Lattice, axis: int, coordinate: float) -> int:
    return math.floor((coordinate - lattice.origin[axis]) / lattice.spacing_m)


@compile_kernel(inline=True)
def find_cube(lattice: Lattice, point: Vector) -> int:
    """Return the flat index of the cube that contains `point`, or -1."""
    x = _get_index(lattice, 0, point[0])
    y = _get_index(lattice, 1, point[1])
    z = _get_index(lattice, 2, point[2])
    if 0 <= x < lattice.shape[0] and 0 <= y < lattice.shape[1] and 0 <= z < lattice.shape[2]:
        return flatten_index(lattice, x, y, z)
    return -1


@compile_kernel(inline=True)
def get_index_range(
    lattice: Lattice, axis: int, a: Vector, b: Vector, c: Vector, margin_m: float
) -> range:
    """Return the indices along `axis` that a triangle's bounds, plus `margin_m`, overlap."""
    first = _get_index(lattice, axis, min(a[axis], b[axis], c[axis]) - margin_m)
    last = _get_index(lattice, axis, max(a[axis], b[axis], c[axis]) + margin_m)
    return range(max(first, 0), min(last + 1, lattice.shape[axis]))
