"""What each frontier of the cell map is worth to one scout, and from where it should look at it."""

import itertools
import math
from typing import Final, NamedTuple

import numpy as np

from tilemesh.exploration.arrays import Doubles, Index, Words
from tilemesh.exploration.blocks import FREE, OCCUPIED, REACH, has_state
from tilemesh.exploration.frontiers.cells import (
    CELL_VOXELS,
    OPENING,
    SEEN,
    SURFACE,
    VISITED,
    get_cell_center,
    is_frontier,
    is_wide_frontier,
)
from tilemesh.exploration.frontiers.cover import (
    COVERED,
    HIGH_SURFACE,
    LOW_WALL,
    classify_cell,
    find_sky_levels,
    is_above_roof,
    is_under_sky,
)
from tilemesh.exploration.frontiers.routes import UNREACHED
from tilemesh.exploration.sectors import hash_region
from tilemesh.kernels import compile_inline_kernel, compile_inner_kernel, compile_kernel
from tilemesh.model.kernel import Bytes, Integers
from tilemesh.protocol.geometry import Vector

_VIEW_REACH: Final = 2
_VIEW_OFFSETS: Final = np.array(
    sorted(
        (squared, x, y, z)
        for x, y, z in itertools.product(range(-_VIEW_REACH, _VIEW_REACH + 1), repeat=3)
        if (squared := x * x + y * y + 2 * z * z) <= 9
    )
)
"""From a frontier to its possible viewpoints, each after its squared length."""
_CLEAR_CHANCE: Final = 0.96
_OPENING_CHANCE: Final = 0.9
_BESIDE_CHANCE: Final = 0.4
_HIDDEN_CHANCE: Final = 0.07
"""That a viewpoint shows a frontier: in clear sight, at an opening, beside it, and elsewhere."""
_RAY_LENGTH: Final = 6
_TYPICAL_RAY_SUM: Final = 170.0
_TYPICAL_AREA: Final = 15.0
_MIN_HIGH_AREA: Final = 4.0
"""These two count the wide frontiers around one."""
_SURFACE_DEPTH_SHARE: Final = 0.4
"""The unseen cells behind a frontier at a surface may be behind that surface."""
_SURROUNDINGS_REACH: Final = 6
_SURROUNDINGS_STEP: Final = 3
_HEIGHT_FACTOR: Final = 2.5
_UNCLAIMED_SHARE: Final = 0.7
_DISTRACTION_SHARE: Final = 0.1
_CELL_OPERATIONS: Final = 8
_FRONTIER_OPERATIONS: Final = 4000
_COVER_OPERATIONS: Final = 500
_CLAIM_OPERATIONS: Final = 30


class Weights(NamedTuple):
    """The terms of a frontier's score. Lengths are in voxels."""

    cover: tuple[float, float, float, float, float] = (1.0, 0.55, 0.25, 0.05, 0.0)
    """By the result of `classify_cell`."""
    outdoor_share: float = 1.0
    """Scales all of them but the first."""
    minor_value: float = 0.0
    minor_share: float = 0.15
    """Scales the covered frontiers below `minor_value`: a near pocket can wait for a far room."""
    door_reach: float = math.inf
    """If finite, only `LOW_WALL` and the covered frontiers up to this cost have their value."""
    outdoor_exponent: float = 0.4
    """Outdoors, the amount of unseen space says little about the surface in it."""
    depth_exponent: float = 0.4
    area_exponent: float = 0.25
    surroundings_exponent: float = 0.4
    gap: float = 0.25
    """For a frontier that is nowhere wide."""
    retry_chance: float = 0.93
    """For each visited cell near the frontier."""
    fixed_cost: float = 15.0
    cost_exponent: float = 1.5
    persistence: float = 2.0
    """The extra value of the previous goal."""
    persistence_radius: float = 16.0
    claim_strength: float = 0.75
    claim_radius: float = 60.0
    claim_flight_share: float = 0.5
    """Of the distance from a claim, which its scout must fly to see the frontier."""
    home: float = 1.2
    """The cost per distance from the scout's first goal."""
    noise: float = 0.5
    min_value_per_cost: float = 0.0005
    """No scout crosses the building for a pocket."""
    min_value: float = 0.025
    """For a lesser frontier that is outdoors or claimed, a scout rather lands."""


class Scout(NamedTuple):
    """What one scout knows beyond the map."""

    window: Integers
    point: Vector
    """The middle of `window`."""
    entrance: int
    previous_goal: int
    home: int
    """These three are cells, and the last two may be -1."""
    roof_level: int
    """The first level of cells that is probably above the building."""
    claimed_cells: Integers
    claim_costs: Doubles
    """The flight that remains for the other scouts, to each of `claimed_cells`."""
    salt: int


class Selection(NamedTuple):
    goal: int
    """A cell, or -1."""
    cover: int
    max_value: float
    max_covered_value: float
    max_wall_value: float
    """These three are of all frontiers, claimed or not. The last is of `LOW_WALL`."""
    operation_count: int


@compile_kernel
def select_frontier(
    flags: Bytes, shape: Index, costs: Words, scout: Scout, weights: Weights
) -> Selection:
    """Return the viewpoint with the most value per flight. `costs` are from the scout."""
    sky_levels = find_sky_levels(flags, shape, scout.entrance)
    goal, goal_cover, best_score = -1, COVERED, 0.0
    max_value = max_covered_value = max_wall_value = 0.0
    operation_count = _CELL_OPERATIONS * len(flags)
    min_value = weights.min_value if weights.outdoor_share == 1 else 0.0
    for cell in range(len(flags)):
        if not is_frontier(flags[cell]):
            continue
        frontier_cover = COVERED
        if is_under_sky(sky_levels, cell):
            operation_count += _COVER_OPERATIONS
            frontier_cover = classify_cell(flags, shape, sky_levels, cell, scout.entrance)
        if not weights.cover[frontier_cover]:
            continue
        operation_count += _FRONTIER_OPERATIONS
        viewpoint, chance, visited_count = _find_viewpoint(
            flags, shape, costs, sky_levels, cell, scout
        )
        if viewpoint < 0:
            continue
        cover = classify_cell(flags, shape, sky_levels, viewpoint, scout.entrance)
        cover = frontier_cover if cover == COVERED else cover
        if cover == COVERED and is_above_roof(flags, shape, cell, scout.roof_level):
            cover = HIGH_SURFACE
        if not weights.cover[cover]:
            continue
        value = chance * weights.retry_chance**visited_count
        value *= weights.cover[cover] * _measure_value(flags, shape, cell, cover, weights)
        if value < weights.min_value_per_cost * costs[viewpoint]:
            continue
        max_value = max(max_value, value)
        max_wall_value = max(max_wall_value, value * (cover == LOW_WALL))
        if cover == COVERED:
            max_covered_value = max(max_covered_value, value)
            value *= weights.minor_share if value < weights.minor_value else 1.0
        else:
            value *= weights.outdoor_share
        if cover != LOW_WALL and weights.door_reach < (
            costs[viewpoint] if cover == COVERED else UNREACHED
        ):
            value *= _DISTRACTION_SHARE
        factor = _weigh_flight(shape, costs, viewpoint, scout, weights)
        if value * factor > best_score:
            operation_count += _CLAIM_OPERATIONS * len(scout.claimed_cells)
            share = _weigh_claims(shape, costs, viewpoint, scout, weights)
            value, is_last_resort = value * share, cover == COVERED and share > _UNCLAIMED_SHARE
            is_last_resort &= chance > _HIDDEN_CHANCE and not visited_count
            if value * factor > best_score and (value >= min_value or is_last_resort):
                goal, goal_cover, best_score = viewpoint, cover, value * factor
    return Selection(
        goal, goal_cover, max_value, max_covered_value, max_wall_value, operation_count
    )


@compile_inner_kernel
def _find_viewpoint(
    flags: Bytes,
    shape: Index,
    costs: Words,
    sky_levels: Words,
    frontier: int,
    scout: Scout,
) -> tuple[int, float, int]:
    """Return the best viewpoint or -1, the chance that it shows `frontier`, and how many failed."""
    best, best_chance, visited_count = -1, 0.0, 0
    center, is_outdoors = get_cell_center(shape, frontier), is_under_sky(sky_levels, frontier)
    is_in_window = True
    for axis in range(3):
        distance = abs(center[axis] - scout.point[axis])
        is_in_window &= distance + CELL_VOXELS * _VIEW_REACH < REACH[axis]
    for index in range(len(_VIEW_OFFSETS)):
        squared, x, y, z = _get_view_offset(index)
        if squared > 1 and best_chance == 1:
            break
        cell = _move_cell(shape, center, x, y, z)
        if costs[cell] == UNREACHED:
            continue
        if flags[cell] & VISITED:
            visited_count += 1
            continue
        is_adjacent = squared == 0 or (squared == 1 and not flags[cell] & SURFACE)
        if not is_adjacent and (
            best_chance >= _CLEAR_CHANCE or (is_outdoors and not is_under_sky(sky_levels, cell))
        ):
            continue
        chance = _OPENING_CHANCE if flags[cell] & OPENING else _HIDDEN_CHANCE
        chance = 1.0 if is_adjacent else max(chance, _BESIDE_CHANCE * (squared == 1))
        if squared and is_in_window:
            first_step = 1 + (flags[frontier] & SURFACE != 0) * CELL_VOXELS // 2
            chance = _check_sight(scout.window, center, (x, y, z), first_step, chance)
        if chance > best_chance or (chance == 1 and costs[cell] < costs[best]):
            best, best_chance = cell, chance
    return best, best_chance, visited_count


@compile_inline_kernel
def _get_view_offset(index: int) -> tuple[int, int, int, int]:
    row = _VIEW_OFFSETS[index]
    return row[0], row[1], row[2], row[3]


@compile_inline_kernel
def _move_cell(shape: Index, center: Index, x: int, y: int, z: int) -> int:
    """Return the cell at an offset from the one around `center`, or the nearest padding."""
    column = min(max((center[0] >> 2) + 1 + x, 0), shape[0] - 1)
    row = min(max((center[1] >> 2) + 1 + y, 0), shape[1] - 1)
    return column + shape[0] * (
        row + shape[1] * min(max((center[2] >> 2) + 1 + z, 0), shape[2] - 1)
    )


@compile_inner_kernel
def _check_sight(
    window: Integers, center: Index, offset: Index, first_step: int, chance: float
) -> float:
    """Correct `chance` by the drone's own voxels between `center` and `offset` cells from it."""
    step_count = int(CELL_VOXELS * math.sqrt(offset[0] ** 2 + offset[1] ** 2 + offset[2] ** 2))
    is_free = step_count > CELL_VOXELS
    for step in range(first_step, step_count):
        length = CELL_VOXELS * step / step_count
        x = math.floor(center[0] + length * offset[0])
        y = math.floor(center[1] + length * offset[1])
        z = math.floor(center[2] + length * offset[2])
        if has_state(window, OCCUPIED, x, y, z):
            return 0.0
        is_free &= step <= CELL_VOXELS // 2 or has_state(window, FREE, x, y, z)
    return max(chance, _CLEAR_CHANCE) if is_free else chance


@compile_inner_kernel
def _measure_value(
    flags: Bytes, shape: Index, frontier: int, cover: int, weights: Weights
) -> float:
    """Return about 1 for the frontier of a room, and much less for that of a pocket."""
    center, area = get_cell_center(shape, frontier), 0.5
    for index in range(len(_VIEW_OFFSETS)):
        _, x, y, z = _get_view_offset(index)
        area += is_wide_frontier(flags[_move_cell(shape, center, x, y, z)])
    if cover >= HIGH_SURFACE and area < _MIN_HIGH_AREA:
        return 0.0
    surroundings = max(
        _measure_unseen_share(flags, shape, center, 0),
        _measure_unseen_share(flags, shape, center, -2) / 2,
        _measure_unseen_share(flags, shape, center, 2) / 2,
    )
    value = (
        _measure_depth(flags, shape, frontier) ** weights.depth_exponent
        * (area / _TYPICAL_AREA) ** weights.area_exponent
        * (2 * surroundings + 0.1) ** weights.surroundings_exponent
    )
    exponent = 1.0 if cover == COVERED else weights.outdoor_exponent
    return float(value**exponent * (weights.gap if area < 1 else 1.0))


@compile_inner_kernel
def _measure_depth(flags: Bytes, shape: Index, frontier: int) -> float:
    """Cast 24 rays from `frontier` through unseen cells, of which the far ones count most."""
    total = 1.0
    for ray in range(27):
        stride, rise = ray % 3 - 1 + shape[0] * (ray // 3 % 3 - 1), ray // 9 - 1
        cell, is_diagonal = frontier, ray % 9 % 2 == 0
        for step in range(1, _RAY_LENGTH + 1 - 2 * is_diagonal if stride else 0):
            cell += stride + shape[0] * shape[1] * rise * (step & 1)
            if flags[cell] & SEEN:
                break
            total += step
            if flags[cell] & SURFACE:
                break
    return total / _TYPICAL_RAY_SUM * (_SURFACE_DEPTH_SHARE if flags[frontier] & SURFACE else 1.0)


@compile_inner_kernel
def _measure_unseen_share(flags: Bytes, shape: Index, center: Index, rise: int) -> float:
    unseen_count = count = 0
    for y in range(-_SURROUNDINGS_REACH, _SURROUNDINGS_REACH + 1, _SURROUNDINGS_STEP):
        for x in range(-_SURROUNDINGS_REACH, _SURROUNDINGS_REACH + 1, _SURROUNDINGS_STEP):
            unseen_count += not flags[_move_cell(shape, center, x, y, rise)] & (SEEN | SURFACE)
            count += 1
    return unseen_count / count


@compile_inner_kernel
def _measure_distance(shape: Index, first: int, second: int, height_factor: float) -> float:
    (x, y, z), (i, j, k) = get_cell_center(shape, first), get_cell_center(shape, second)
    return math.sqrt((x - i) ** 2 + (y - j) ** 2 + (height_factor * (z - k)) ** 2)


@compile_inner_kernel
def _weigh_flight(shape: Index, costs: Words, cell: int, scout: Scout, weights: Weights) -> float:
    """Return the score of `cell` per value."""
    cost, (x, y, z) = costs[cell] + weights.fixed_cost, get_cell_center(shape, cell)
    factor = 1 + weights.noise * hash_region(x // 6, y // 6, z // 16, scout.salt)
    if scout.home >= 0:
        cost += weights.home * _measure_distance(shape, cell, scout.home, _HEIGHT_FACTOR)
    if scout.previous_goal >= 0:
        distance = _measure_distance(shape, cell, scout.previous_goal, 1.0)
        factor *= 1 + weights.persistence * max(1 - distance / weights.persistence_radius, 0.0)
    return float(factor / cost**weights.cost_exponent)


@compile_inner_kernel
def _weigh_claims(shape: Index, costs: Words, cell: int, scout: Scout, weights: Weights) -> float:
    """Return the share of the value of `cell` that the scouts who get there earlier leave."""
    share = 1.0
    for index in range(len(scout.claimed_cells)):
        claimed = scout.claimed_cells[index]
        distance = _measure_distance(shape, cell, claimed, _HEIGHT_FACTOR)
        if costs[claimed] != UNREACHED:  # A wall between two cells shows in their costs.
            distance = max(distance, abs(float(costs[claimed]) - costs[cell]))
        if scout.claim_costs[index] + weights.claim_flight_share * distance < costs[cell]:
            nearness = max(1 - (distance / weights.claim_radius) ** 2, 0.0)
            share *= 1 - weights.claim_strength * nearness**2
    return share
