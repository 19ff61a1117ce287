"""What each sector is worth to one scout, and which sector it should fly to."""

import math
from typing import Final

import numpy as np

from tilemesh.exploration.arrays import Flags, Words
from tilemesh.exploration.blocks import count_bits
from tilemesh.exploration.cost_field import BARRIER_COST
from tilemesh.exploration.sectors import (
    ENTERED,
    OUTDOOR,
    OUTDOOR_COMPLETE,
    QUADRANTS,
    RESOLVED,
    SectorGrid,
    hash_region,
    is_finished,
    split_sector,
)
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Floats

SECTOR_OPERATIONS: Final = 40
CLAIM_OPERATIONS: Final = 400
_CLAIM_RADIUS: Final = 3
_OUTDOOR_WORK: Final = (0.0, 1.0, 0.6)
"""Of an outdoor zone below, in and above the layer of the entrance."""
_UNLIKELY_SHARE: Final = 0.1
_LAYER_EXPONENT: Final = 0.25


@compile_kernel
def compute_values(
    grid: SectorGrid, claims: Words, own_sector: int, foreign_value: float
) -> Floats:
    """Return 1 per sector, times `foreign_value` for each claim nearer than `own_sector`."""
    width, depth, height = grid.shape
    values = np.ones(width * depth * height, np.float32)
    own_x, own_y, own_layer = split_sector(grid.shape, own_sector)
    for claim in claims:
        claim_x, claim_y, layer = split_sector(grid.shape, claim + 0)
        for y in range(max(claim_y - _CLAIM_RADIUS, 0), min(claim_y + _CLAIM_RADIUS + 1, depth)):
            for x in range(
                max(claim_x - _CLAIM_RADIUS, 0), min(claim_x + _CLAIM_RADIUS + 1, width)
            ):
                squared = (x - claim_x) ** 2 + (y - claim_y) ** 2
                own_squared = (x - own_x) ** 2 + (y - own_y) ** 2 + 9 * (layer - own_layer) ** 2
                if squared < min(own_squared, _CLAIM_RADIUS**2):
                    values[x + width * (y + depth * layer)] *= foreign_value
    return values


@compile_kernel
def is_unlikely(grid: SectorGrid, flags: Flags, costs: Floats, sector: int) -> bool:
    """Return whether an unknown sector is above the roof or outside the entrance floor's walls."""
    area = grid.shape[0] * grid.shape[1]
    is_outside = costs[sector % area + area * grid.entrance_layer] >= BARRIER_COST
    return not flags[sector] // ENTERED and (is_outside or sector >= area * grid.roof_layer)


@compile_kernel
def _measure_work(grid: SectorGrid, flags: Flags, costs: Floats, zone: int) -> float:
    """Return about how many octants a scout can see in `zone`."""
    area = grid.shape[0] * grid.shape[1]
    sector = zone % (area * grid.shape[2])
    value = flags[sector] + 0
    if costs[zone] >= BARRIER_COST:
        return 0.0
    if zone != sector:
        work: float = _OUTDOOR_WORK[1 + np.sign(sector // area - grid.entrance_layer)]
        return work if value & (OUTDOOR | OUTDOOR_COMPLETE) == OUTDOOR else 0.0
    if is_finished(value):
        return 0.0
    quadrants = ~(value // RESOLVED) & QUADRANTS
    work = 1.0 + count_bits((quadrants | quadrants << 4) & ~value)
    return work * (_UNLIKELY_SHARE if is_unlikely(grid, flags, costs, sector) else 1.0)


@compile_kernel
def select_goal(
    grid: SectorGrid,
    flags: Flags,
    values: Floats,
    claims: Words,
    costs: Floats,
    outdoor_value: float,
    fixed_cost: float,
    salt: int,
) -> int:
    """Return the reachable zone with the most work around it per flight distance, or -1.

    A layer counts by its work per scout. `salt` varies the scores by region, so that scouts with
    equal tables choose differently.
    """
    width, depth, height = grid.shape
    area, scout_counts, work = width * depth, np.ones(height), np.empty((depth, width), np.float32)
    for claim in claims:
        scout_counts[claim // area] += 1
    best, best_score = -1, 0.0
    for layer in range(len(costs) // area):
        layer_work = 0.0
        for row, column in np.ndindex(depth, width):
            zone = column + width * row + area * layer
            zone_work = _measure_work(grid, flags, costs, zone)
            layer_work += zone_work
            work[row, column] = zone_work * values[zone % len(values)]
        layer_factor = (layer_work / scout_counts[layer % height]) ** _LAYER_EXPONENT
        layer_factor *= outdoor_value if layer >= height else 1.0
        for row, column in np.argwhere(work):
            zone = column + width * row + area * layer
            near_work = work[max(row - 1, 0) : row + 2, max(column - 1, 0) : column + 2].sum()
            score = layer_factor * math.sqrt(near_work * work[row, column])
            score *= (1 + 0.5 * hash_region(column, row, layer, salt)) / (costs[zone] + fixed_cost)
            if score > best_score:
                best, best_score = zone, score
    return best
