"""What each sector is worth to one scout, and which sector it should fly to."""

import math
from typing import Final

import numpy as np

from tilemesh.exploration.arrays import Flags
from tilemesh.exploration.blocks import count_bits
from tilemesh.exploration.sectors import (
    ABANDONED,
    COMPLETE,
    SEEN_OCTANTS,
    SectorGrid,
    hash_region,
    split_sector,
)
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Floats

SECTOR_OPERATIONS: Final = 40
CLAIM_OPERATIONS: Final = 400
_CLAIM_RADIUS: Final = 3
_ABANDONED_VALUE: Final = 0.2


@compile_kernel
def compute_values(
    grid: SectorGrid,
    flags: Flags,
    claims: Flags,
    own_sector: int,
    foreign_value: float,
    min_value: float,
) -> Floats:
    """Return 1 per sector, or less if it is done or nearer to a claim than to `own_sector`."""
    width, depth, _ = grid.shape
    values = np.ones(len(flags), np.float32)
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
    for sector in range(len(flags)):
        values[sector] = max(values[sector], min_value)
        if flags[sector] & (COMPLETE | ABANDONED) == COMPLETE:
            values[sector] = 0
    return values


@compile_kernel
def _measure_work(value: int) -> float:
    if value & COMPLETE:
        return 0.0
    return (9 - count_bits(value & SEEN_OCTANTS)) * (_ABANDONED_VALUE if value & ABANDONED else 1.0)


@compile_kernel
def select_goal(
    grid: SectorGrid, flags: Flags, values: Floats, costs: Floats, fixed_cost: float, salt: int
) -> int:
    """Return the incomplete sector with the most work around it per flight distance, or -1.

    `salt` varies the scores by region, so that scouts with equal knowledge choose differently.
    """
    width, depth, _ = grid.shape
    best, best_score = -1, 0.0
    for sector in range(len(costs)):
        own_work = values[sector] * _measure_work(flags[sector] + 0)
        if not own_work:
            continue
        column, row, layer = split_sector(grid.shape, sector)
        work = 0.0
        for y in range(max(row - 1, 0), min(row + 2, depth)):
            for x in range(max(column - 1, 0), min(column + 2, width)):
                other = x + width * (y + depth * layer)
                work += values[other] * _measure_work(flags[other] + 0)
        noise = hash_region(column, row, layer, salt)
        score = math.sqrt(work * own_work) * (1 + 0.5 * noise) / (costs[sector] + fixed_cost)
        if score > best_score:
            best, best_score = sector, score
    return best
