"""What each sector is worth to one scout, and which sector it should fly to."""

import math
from typing import Final, NamedTuple

import numpy as np

from tilemesh.exploration.arrays import Flags, Words
from tilemesh.exploration.blocks import count_bits
from tilemesh.exploration.cost_field import BARRIER_COST
from tilemesh.exploration.sectors import (
    ENTERED,
    OPEN,
    OUTDOOR,
    OUTDOOR_COMPLETE,
    QUADRANTS,
    RESOLVED,
    SectorGrid,
    has_rooms,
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
_BEYOND_FRONTIER_SHARE: Final = 0.02
_LAYER_EXPONENT: Final = 0.25
_PERSISTENCE: Final = 1.5


class GoalBias(NamedTuple):
    """What one scout adds to the common scores."""

    goal_layer: int
    outdoor_value: float
    fixed_cost: float
    min_score: float
    salt: int
    """Varies the scores by region, so that scouts with equal tables choose differently."""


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
def _is_at_frontier(grid: SectorGrid, flags: Flags, sector: int) -> bool:
    """Return whether a scout has looked into `sector`, or a known passage leads there."""
    is_found = flags[sector] >= ENTERED or flags[sector] & 7 * OPEN != 0
    for axis, stride in enumerate((1, grid.shape[0], grid.shape[0] * grid.shape[1])):
        is_found |= sector >= stride and flags[sector - stride] & OPEN << axis != 0
    return bool(is_found)


@compile_kernel
def move_into_footprint(grid: SectorGrid, flags: Flags, sector: int) -> int:
    """Return the sector of the same layer above or below the nearest known room of the entrance's.

    While that room has a frontier, the building may extend to `sector`, which is then returned.
    """
    (width, depth, _), (column, row, layer) = grid.shape, split_sector(grid.shape, sector)
    nearest, least, start = -1, np.inf, width * depth * grid.entrance_layer
    for y, x in np.ndindex(depth, width):
        distance = math.hypot(x - column, y - row)
        if flags[start + x + width * y] // ENTERED & QUADRANTS and distance < least:
            nearest, least = x + width * y, distance
    if flags[sector] >= ENTERED or nearest < 0 or not is_finished(flags[start + nearest] + 0):
        return sector
    return nearest + width * depth * layer


@compile_kernel
def _measure_work(grid: SectorGrid, flags: Flags, zone: int, is_walled: bool) -> float:
    """Return about how many octants a scout can see in `zone`."""
    area = grid.shape[0] * grid.shape[1]
    sector = zone % (area * grid.shape[2])
    value = flags[sector] + 0
    if zone != sector:
        work: float = _OUTDOOR_WORK[1 + np.sign(sector // area - grid.entrance_layer)]
        return work if value & (OUTDOOR | OUTDOOR_COMPLETE) == OUTDOOR else 0.0
    if is_finished(value):
        return 0.0
    quadrants = ~(value // RESOLVED) & QUADRANTS
    work = 1.0 + count_bits((quadrants | quadrants << 4) & ~value)
    is_outside = is_walled and flags[sector % area + area * grid.entrance_layer] < ENTERED
    is_unlikely = value < ENTERED and (is_outside or sector >= area * grid.roof_layer)
    return work * (_UNLIKELY_SHARE if is_unlikely else 1.0)


@compile_kernel
def select_goal(
    grid: SectorGrid, flags: Flags, values: Floats, claims: Words, costs: Floats, bias: GoalBias
) -> int:
    """Return the reachable zone with the most work around it per flight distance, or -1.

    A layer counts by its work per scout. Among rooms, goals are at the frontier if there is any.
    """
    width, depth, height = grid.shape
    area, scout_counts, work = width * depth, np.ones(height), np.empty((depth, width), np.float32)
    for claim in claims:
        scout_counts[claim // area] += 1
    best, best_score, is_walled = -1, 0.0, has_rooms(flags)
    for layer in range(len(costs) // area):
        for row, column in np.ndindex(depth, width):
            zone = column + width * row + area * layer
            is_reachable = costs[zone] < BARRIER_COST
            work[row, column] = _measure_work(grid, flags, zone, is_walled) * is_reachable
        factor = (work.sum() / scout_counts[layer % height]) ** _LAYER_EXPONENT
        factor *= bias.outdoor_value if layer >= height else 1.0
        factor *= _PERSISTENCE if layer % height == bias.goal_layer else 1.0
        layer_values = values.reshape(height, depth, width)[layer % height]
        zone, score = _select_in_layer(
            grid, flags, work * layer_values, costs, layer, bias, is_walled
        )
        if factor * score > best_score:
            best, best_score = zone, factor * score
    return best


@compile_kernel
def _select_in_layer(
    grid: SectorGrid,
    flags: Flags,
    work: Floats,
    costs: Floats,
    layer: int,
    bias: GoalBias,
    is_walled: bool,
) -> tuple[int, float]:
    best, best_score, (width, depth, height) = -1, 0.0, grid.shape
    for row, column in np.argwhere(work):
        zone = column + width * (row + depth * layer)
        near_work = work[max(row - 1, 0) : row + 2, max(column - 1, 0) : column + 2].sum()
        score = math.sqrt(near_work * work[row, column]) / (costs[zone] + bias.fixed_cost)
        score *= 1 + 0.5 * hash_region(column, row, layer, bias.salt)
        if is_walled and layer < height and not _is_at_frontier(grid, flags, zone):
            score *= _BEYOND_FRONTIER_SHARE
        if score > max(best_score, bias.min_score):
            best, best_score = zone, score
    return best, best_score
