"""Selects the unswept area that is worth most to one scout. Lengths are in sector widths."""

import math
from typing import Final, NamedTuple

from tilemesh.exploration.arrays import Flags
from tilemesh.exploration.blocks import count_bits
from tilemesh.exploration.sectors import OUTDOOR, QUADRANTS, SectorGrid, is_finished, split_sector
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Bytes, Floats

SECTOR_OPERATIONS: Final = 60


class GapWeights(NamedTuple):
    fixed_cost: float = 3.0
    layer_cost: float = 3.0
    reach: float = 9.0
    """The largest cost of a flight. From farther away, a scout may have missed the news."""
    persistence: float = 1.3
    """The factor for the previous goal."""


@compile_kernel
def _measure_unswept_share(flags: Flags, quadrants: Bytes, sector: int) -> float:
    value = flags[sector] + 0
    if value & OUTDOOR or is_finished(value):
        return 0.0
    return count_bits(~(quadrants[sector] | value & value >> 4) & QUADRANTS) / 4


@compile_kernel
def measure_gap(
    grid: SectorGrid, flags: Flags, quadrants: Bytes, values: Floats, sector: int
) -> float:
    """Return the unswept area in and around `sector`, weighted by `values`, up to 9."""
    (width, depth, _), (column, row, _) = grid.shape, split_sector(grid.shape, sector)
    share, area = _measure_unswept_share(flags, quadrants, sector), 0.0
    for y in range(max(row - 1, 0), min(row + 2, depth) if share else 0):
        for x in range(max(column - 1, 0), min(column + 2, width)):
            other = sector + x - column + width * (y - row)
            area += values[other] * _measure_unswept_share(flags, quadrants, other)
    return area * math.sqrt(share)


@compile_kernel
def select_gap(
    grid: SectorGrid,
    flags: Flags,
    quadrants: Bytes,
    values: Floats,
    own_sector: int,
    previous: int,
    min_area: float,
    weights: GapWeights,
) -> tuple[int, float, int]:
    """Return the sector with the most area per flight or -1, that ratio, and the sectors tested."""
    (width, depth, _), (column, row, layer) = grid.shape, split_sector(grid.shape, own_sector)
    best, best_rate, count, reach = -1, 0.0, 0, int(weights.reach)
    old_x, old_y, old_z = split_sector(grid.shape, previous)
    for z in range(max(layer - 1, 0), min(layer + 2, grid.roof_layer)):
        for y in range(max(row - reach, 0), min(row + reach + 1, depth)):
            for x in range(max(column - reach, 0), min(column + reach + 1, width)):
                sector = x + width * (y + depth * z)
                cost = math.hypot(x - column, y - row) + weights.layer_cost * (z != layer)
                if cost > weights.reach:
                    continue
                area, count = measure_gap(grid, flags, quadrants, values, sector), count + 1
                rate = area / (cost + weights.fixed_cost)
                is_near = z == old_z and max(abs(x - old_x), abs(y - old_y)) <= 1
                rate *= weights.persistence if is_near else 1.0
                if area >= min_area and rate > best_rate:
                    best, best_rate = sector, rate
    return best, best_rate, count
