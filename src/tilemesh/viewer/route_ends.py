"""Finds the surface that separates a route's possible ends from its start and its target."""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.protocol.geometry import CELL_OCCUPIED, CELL_UNKNOWN, TileGrid, Vector
from tilemesh.viewer.tile_geometry import (
    CEILING,
    CROSSING_STEPS,
    FLOOR,
    IS_UNDERSIDE,
    OBSTACLE,
    PIXELS_PER_CELL,
)

_SAMPLES_PER_PIXEL: Final = 8
_TAP_TOLERANCE_M: Final = 0.15
"""A tap this far below a surface that faces up is on that surface."""
_MIN_SLAB_M: Final = 0.2
"""Exceeds `_TAP_TOLERANCE_M`, so that a tap on a ceiling belongs to the room below."""


def lift_start(grid: TileGrid, crossings: NDArray[np.uint8], start_m: Vector) -> Vector:
    """Move a start in the ground's cell to the next layer, unless a surface lies above it."""
    x, y, z = np.subtract(start_m, grid.origin) / grid.cell_m
    i, j, layer = math.floor(x) * PIXELS_PER_CELL, math.floor(y) * PIXELS_PER_CELL, math.floor(z)
    if min(i, j, layer) < 0:
        return start_m
    codes = crossings[i : i + PIXELS_PER_CELL, j : j + PIXELS_PER_CELL, layer : layer + 1, FLOOR]
    top = layer + (int(codes.max(initial=0)) - 1) / CROSSING_STEPS
    if not codes.any() or (top - z) * grid.cell_m > _TAP_TOLERANCE_M:
        return start_m
    return start_m[0], start_m[1], grid.origin[2] + (layer + 1.1) * grid.cell_m


def mark_beyond_walls(
    grid: TileGrid,
    cells: NDArray[np.uint8],
    refined: NDArray[np.uint8],
    crossings: NDArray[np.uint8],
    start_m: Vector,
    ends_m: NDArray[np.float64],
    clearance_m: float,
) -> NDArray[np.bool_]:
    """Mark the `ends_m` whose line from `start_m` meets an obstacle or a gap in a rail.

    The start's own cell may hold a whole wall, so its pixels are tested one by one. With a positive
    `clearance_m`, so is each obstacle over the line that is less than that above the line's end.
    """
    scale = np.array((PIXELS_PER_CELL, PIXELS_PER_CELL, 1))
    start, ends = (np.subtract(p, grid.origin) / grid.cell_m * scale for p in (start_m, ends_m))
    sample_count = 2 + math.ceil(_SAMPLES_PER_PIXEL * np.abs(ends - start).max(initial=0))
    samples = start + np.linspace(0, 1, sample_count)[:, None, None] * (ends - start)
    pixels = np.floor(samples).astype(int).clip(0, np.subtract(crossings.shape[:3], 1))
    indices = pixels // scale
    has_obstacle = crossings[..., OBSTACLE][tuple(pixels.T)].T > 0
    # A pixel's obstacle is at its centre, which a line leaves behind if it leads outward.
    is_outward = ((ends - start) * (start % 1 - 0.5) >= 0)[:, :2].all(axis=1)
    is_ahead = ~(is_outward & (pixels == pixels[0])[..., :2].all(axis=2))
    is_solid = np.where(
        (indices == indices[0]).all(axis=2),
        has_obstacle & is_ahead,
        cells[tuple(indices.T)].T == CELL_OCCUPIED,
    )
    is_known = cells[tuple(indices.T)].T != CELL_UNKNOWN
    is_solid |= is_known & (refined[tuple(pixels.T)].T == CELL_UNKNOWN) & is_ahead
    if clearance_m > 0:
        heads = ends[:, 2] + clearance_m / grid.cell_m
        stop = min(math.ceil(heads.max(initial=0)), cells.shape[2])
        for layer in range(pixels[..., 2].min(initial=stop) + 1, stop):
            codes = crossings[pixels[..., 0], pixels[..., 1], layer]
            is_low = layer + (codes[..., CEILING] - 1.0) / CROSSING_STEPS < heads
            is_solid |= is_low & (codes[..., OBSTACLE] > 0) & (pixels[..., 2] < layer) & is_ahead
    return np.asarray(is_solid.any(axis=0))


def mark_beyond_slabs(
    grid: TileGrid, crossings: NDArray[np.uint8], ends_m: NDArray[np.float64], tap_z_m: float
) -> NDArray[np.bool_]:
    """Mark the `ends_m` that have the top of a slab between their height and `tap_z_m`."""
    pixels = ((ends_m - grid.origin)[:, :2] / grid.cell_m * PIXELS_PER_CELL).astype(int)
    lines = crossings[tuple(pixels.T)]
    heights = np.arange(lines.shape[1]) + (lines[..., FLOOR] - 1.0) / CROSSING_STEPS
    tops_m = grid.origin[2] + heights * grid.cell_m + _MIN_SLAB_M * lines[..., IS_UNDERSIDE]
    limits_m = tops_m - _TAP_TOLERANCE_M
    is_between = (limits_m > tap_z_m) != (limits_m > ends_m[:, 2:])
    return np.asarray((is_between & (lines[..., FLOOR] > 0)).any(axis=1))
