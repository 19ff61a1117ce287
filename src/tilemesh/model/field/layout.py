"""The coordinates of a tile's directional distance field.

A surface belongs to one of six directions: the signed axis nearest to its normal. A *site* is one
direction in one cell, and a *patch* is one lateral quarter of a site. The field stores the signed
distance along the direction's axis from the site's origin to the surface, so the two sides of a
thin wall never share a parameter. All lengths are relative to the cell size.
"""

from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.protocol.geometry import TILE_CELLS

CELL_COUNT: Final = TILE_CELLS[0] * TILE_CELLS[1] * TILE_CELLS[2]
DIRECTION_COUNT: Final = 6
"""+x, -x, +y, -y, +z, -z. The axis is `direction // 2`; u and v are the next two axes."""
SITE_COUNT: Final = DIRECTION_COUNT * CELL_COUNT
"""A site's index is `direction * CELL_COUNT + cell`, with cells in [x, y, z] row-major order."""
PATCH_COUNT: Final = 4
"""Patches per site. A patch's index is `2 * u_half + v_half`."""
FIRST_LEVEL_DIRECTION: Final = 4
FIRST_LEVEL_SITE: Final = FIRST_LEVEL_DIRECTION * CELL_COUNT
FIRST_LEVEL_KEY: Final = FIRST_LEVEL_SITE * PATCH_COUNT
"""From these on, surface faces up or down. A patch's key is `site * PATCH_COUNT + patch`."""
NO_SITE: Final = SITE_COUNT
"""The neighbour beyond the tile. Dense arrays have one extra row for it, which stays zero."""
ROW_COUNT: Final = SITE_COUNT + 1
MAX_SITES: Final = 1024
"""Up to this many sites, a view or a delta keeps every colour and detail; see `bit_budget`."""

CELL_UNITS: Final = 256
"""Distance units per cell."""
PATCH_UNITS: Final = CELL_UNITS // 2
MAX_DISTANCE: Final = 224
"""The truncation of stored distances."""
LAYER_TOLERANCE: Final = 112
"""Patches of one direction and lateral position within this distance are the same surface."""
SURFACE_BIAS: Final = 28
"""A site's origin lies this far in front of its cell's centre, so a surface that coincides with a
cell face belongs to the solid cell behind it."""

PATCH_AREA_M2: Final = 0.0625
"""At the default cell size. Gains and novelty use this nominal area at every cell size."""
FREE_CELL_AREA_M2: Final = 0.02
"""The surface area that one new free cell is worth."""

MAX_WEIGHT: Final = 255
"""The evidence for a patch saturates here; a distant sample weighs 1."""

CELL_SHAPE: Final = np.array(TILE_CELLS, np.int64)
CELL_POSITIONS: Final = np.ascontiguousarray(np.indices(TILE_CELLS).reshape(3, -1).T)
"""(cell, axis)"""


def _build_neighbors() -> np.ndarray:
    directions, cells = np.divmod(np.arange(SITE_COUNT), CELL_COUNT)
    neighbors = np.full((ROW_COUNT, 6), NO_SITE, np.uint16)
    for step in range(6):
        positions = CELL_POSITIONS[cells]
        positions[np.arange(SITE_COUNT), (directions // 2 + step // 2) % 3] += 2 * (step % 2) - 1
        inside = ((positions >= 0) & (positions < CELL_SHAPE)).all(axis=1)
        neighbor_cells = np.ravel_multi_index(tuple(positions[inside].T), TILE_CELLS)
        neighbors[np.flatnonzero(inside), step] = directions[inside] * CELL_COUNT + neighbor_cells
    return neighbors


NEIGHBORS: Final = _build_neighbors()
"""(row, step): the adjacent site of the same direction."""
AXIS_DOWN, AXIS_UP, U_DOWN, U_UP, V_DOWN, V_UP = range(6)
BIT_COUNTS: Final = np.array([value.bit_count() for value in range(256)], np.uint8)


@compile_kernel
def get_direction_sign(direction: int) -> int:
    return 1 - 2 * (direction & 1)


@compile_kernel
def get_cell_index(x: int, y: int, z: int) -> int:
    return (x * TILE_CELLS[1] + y) * TILE_CELLS[2] + z


@compile_kernel
def get_adjacent_patch(site: int, patch: int, u_step: int, v_step: int) -> tuple[int, int]:
    """Return the (site, patch) at a lateral offset of -1, 0 or 1 patches in the same layer."""
    u, v = (patch >> 1) + u_step, (patch & 1) + v_step
    if u < 0 or u > 1:
        site = NEIGHBORS[site, U_DOWN if u < 0 else U_UP]
    if v < 0 or v > 1:
        site = NEIGHBORS[site, V_DOWN if v < 0 else V_UP]
    return site, 2 * (u & 1) + (v & 1)


@compile_kernel
def divide_rounded(numerator: int, denominator: int) -> int:
    return (2 * numerator + denominator) // (2 * denominator)


@compile_kernel
def clamp(value: int, limit: int) -> int:
    return max(-limit, min(limit, value))
