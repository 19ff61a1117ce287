"""The expected flight distance from one zone to all others, by the fast marching method.

It is optimistic indoors: the unknown faces of unfinished sectors can be crossed. A barrier can too,
at a cost above that of any way without one. Unlike a graph search, it knows that a drone climbs and
advances at the same time. Costs are in voxels.
"""

import heapq
import math
from typing import Final, NamedTuple

import numpy as np

from tilemesh.exploration.arrays import Flags, Index
from tilemesh.exploration.sectors import (
    CLOSED,
    DOOR,
    ENTERED,
    HEARSAY,
    OPEN,
    OUTDOOR,
    SectorGrid,
    has_rooms,
    hash_region,
    is_finished,
    split_sector,
)
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Bytes, ChargeOperations, Floats

_UNKNOWN_FACTOR: Final = 1.1
_LIKELY_WALL_COST: Final = 200.0
"""For an unknown face above a closed one, since walls continue upward."""
BARRIER_COST: Final = 60_000.0
_GAP_COST: Final = 30.0
"""The expected detour to the gap in a wall."""
_DOOR_COST: Final = 60.0
_OUTDOOR_COST: Final = 26.0
_BARRIER_CODE: Final = 255
"""The cost of any other face is stored halved, in one byte."""
_PENDING: Final = 1
_FINAL: Final = 2
_MAX_DIAGONAL_COST: Final = 140.0
"""A dearer step is a detour, during which the drone does not advance on the other axes."""
_HOLE_SEARCH_COST: Final = 5.0
"""Divided by the open share of the slabs seen so far, it is the expected detour to an opening."""
_MAX_HOLE_SEARCH_COST: Final = 300.0
_REFRESH_REACH: Final = (5, 5, 2)
_SECTOR_OPERATIONS: Final = 250
_SHAFT_SHARE: Final = 1.0
_MAX_SHAFT_COST: Final = 25.0
_CLIMB_FACTOR: Final = 3.5
"""Per unit of height: a level camera sees the way only on a slope."""
_STAIRS_CLIMB_FACTOR: Final = 4.5
_RARE_OPENING_SHARE: Final = 0.25
"""With a smaller share of open sectors in the slabs, drones climb by stairs and ramps."""


class _StepCosts(NamedTuple):
    climb_factor: float
    has_rooms: bool
    """Then nobody searches for another opening in a slab that has a known one."""
    salt: int
    """Varies `hole_search` by region, so that drones search in different places."""
    hole_search: float
    shaft_search: float
    """For an unknown slab above or below an opening, since stairs and shafts continue."""


class CostField:
    def __init__(
        self, grid: SectorGrid, flags: Flags, source: int, salt: int, charge: ChargeOperations
    ) -> None:
        self._grid, self._flags, self._charge, self.source = grid, flags, charge, source
        open_share = _measure_open_share(grid, flags)
        search_cost = _HOLE_SEARCH_COST / open_share**1.3
        self._step_costs = _StepCosts(
            _STAIRS_CLIMB_FACTOR if open_share < _RARE_OPENING_SHARE else _CLIMB_FACTOR,
            has_rooms(flags),
            salt,
            min(search_cost, _MAX_HOLE_SEARCH_COST),
            min(_SHAFT_SHARE * search_cost, _MAX_SHAFT_COST),
        )
        zone_count = (
            count_zones(grid, flags) if source < grid.sector_count else 2 * grid.sector_count
        )
        self.costs = np.empty(zone_count, np.float32)
        self._solve_box(0, grid.shape)

    def refresh_around(self, sector: int) -> None:
        """Apply the current flags near `sector`."""
        self._solve_box(sector, _REFRESH_REACH)

    def _solve_box(self, center: int, reach: Index) -> None:
        sector_count = _march(
            self._grid, self._flags, self._step_costs, self.source, center, reach, self.costs
        )
        self._charge(_SECTOR_OPERATIONS * sector_count + len(self.costs))


def count_zones(grid: SectorGrid, flags: Flags) -> int:
    return grid.sector_count << bool(np.bitwise_or.reduce(flags) & OUTDOOR)


def has_rare_openings(grid: SectorGrid, flags: Flags) -> bool:
    return _measure_open_share(grid, flags) < _RARE_OPENING_SHARE


@compile_kernel
def _measure_open_share(grid: SectorGrid, flags: Flags) -> float:
    area = grid.shape[0] * grid.shape[1]
    open_count, known_count = 3, 8
    for layer in range(grid.shape[2]):
        for sector in range(layer * area, (layer + grid.has_slab[layer]) * area):
            open_count += flags[sector] & OPEN << 2 != 0
            known_count += flags[sector] & (OPEN | CLOSED) << 2 != 0
    return open_count / known_count


@compile_kernel
def _find_next_slab(grid: SectorGrid, layer: int, direction: int) -> int:
    """Return the offset of the next layer in `direction` that has a slab, or 0."""
    for other in range(layer + direction, grid.shape[2] if direction > 0 else -1, direction):
        if grid.has_slab[other]:
            return other - layer
    return 0


@compile_kernel
def _has_known_faces(value: int) -> bool:
    """Return whether all ways out of a sector are known."""
    return is_finished(value & ~HEARSAY)


@compile_kernel
def _march(
    grid: SectorGrid,
    flags: Flags,
    steps: _StepCosts,
    source: int,
    center: int,
    reach: Index,
    costs: Floats,
) -> int:
    """Replace the costs within `reach` of `center`, given those around; return their count."""
    width, depth, height = grid.shape
    area, (i, j, k) = width * depth, split_sector(grid.shape, center)
    face_codes = np.empty((area * height, 3), np.uint8)
    states, queue = np.zeros(len(costs), np.uint8), [source]
    low_z = max(k - reach[2] - 1, 0)
    for z in range(low_z, min(k + reach[2] + 2, height)):
        climb_cost = steps.climb_factor * (grid.layer_edges[z + 1] - grid.layer_edges[z])
        below, above = area * _find_next_slab(grid, z, -1), area * _find_next_slab(grid, z, 1)
        hole_search = steps.hole_search
        if steps.has_rooms and (flags[area * z : area * (z + 1)] & OPEN << 2).any():
            hole_search = 2 * BARRIER_COST
        for y in range(max(j - reach[1] - 1, 0), min(j + reach[1] + 2, depth)):
            for x in range(max(i - reach[0] - 1, 0), min(i + reach[0] + 2, width)):
                sector = x + width * y + area * z
                for axis in range(3):
                    value = flags[sector] + 0
                    other = flags[min(sector + (1, width, area)[axis], area * height)] + 0
                    cost = climb_cost if axis == 2 else 1.0 * grid.side
                    if value & OPEN << axis:
                        cost += _GAP_COST * (axis < 2 and value & CLOSED << axis != 0)
                    elif value & CLOSED << axis or _has_known_faces(value) | _has_known_faces(
                        other
                    ):
                        cost = BARRIER_COST
                    elif axis < 2:
                        is_wall = (
                            z > low_z and 2 * face_codes[sector - area, axis] >= _LIKELY_WALL_COST
                        )
                        cost = _LIKELY_WALL_COST if is_wall else cost * _UNKNOWN_FACTOR
                    elif grid.has_slab[z]:
                        search = hole_search * (0.7 + 0.6 * hash_region(x, y, z, steps.salt))
                        is_shaft = (flags[sector + below] | flags[sector + above]) & OPEN << 2
                        cost += min(search, steps.shaft_search) if is_shaft else search
                    face_codes[sector, axis] = min(round(cost / 2), _BARRIER_CODE)
                is_rim = abs(x - i) > reach[0] or abs(y - j) > reach[1] or abs(z - k) > reach[2]
                for zone in range(sector, len(costs), area * height):
                    if is_rim:
                        heapq.heappush(queue, int(8 * costs[zone]) << 16 | zone)
                    else:
                        costs[zone], states[zone] = np.inf, _PENDING
    costs[source] = 0
    return _expand_front(grid.shape, flags, face_codes, states, queue, costs)


@compile_kernel(inline=True)
def _get_edge_cost(flags: Flags, face_codes: Bytes, first: int, second: int, axis: int) -> float:
    """Return the cost between two adjacent zones."""
    sector_count, lower = len(face_codes), min(first, second)
    if lower >= sector_count:
        values = flags[first - sector_count], flags[second - sector_count]
        if values[0] & values[1] & OUTDOOR:
            return _OUTDOOR_COST
        is_indoors = (values[0] >= ENTERED and not values[0] & OUTDOOR) or (
            values[1] >= ENTERED and not values[1] & OUTDOOR
        )
        return BARRIER_COST if is_indoors else 2 * _OUTDOOR_COST
    code = face_codes[lower, axis]
    return BARRIER_COST if code == _BARRIER_CODE else 2.0 * code


@compile_kernel
def _expand_front(
    shape: Index, flags: Flags, face_codes: Bytes, states: Bytes, queue: list[int], costs: Floats
) -> int:
    strides, sector_count, final_count = (1, shape[0], shape[0] * shape[1]), len(face_codes), 0
    while queue:
        zone = heapq.heappop(queue) & 0xFFFF
        if states[zone] == _FINAL:
            continue
        states[zone] = _FINAL
        final_count += 1
        sector = zone - sector_count * (zone >= sector_count)
        twin = sector + sector_count * (zone == sector and len(costs) > sector_count)
        cost = costs[zone] + (_DOOR_COST if flags[sector] & DOOR else BARRIER_COST)
        is_linked = flags[sector] & DOOR or not costs[zone]  # So every zone gets a cost.
        if is_linked and states[twin] == _PENDING and cost < costs[twin]:
            costs[twin] = cost
            heapq.heappush(queue, int(8 * cost) << 16 | twin)
        index = split_sector(shape, sector)
        for direction in range(6):
            step_axis, sign = direction >> 1, 2 * (direction & 1) - 1
            neighbour = zone + sign * strides[step_axis]
            if not 0 <= index[step_axis] + sign < shape[step_axis] or states[neighbour] != _PENDING:
                continue
            cost = costs[zone] + _get_edge_cost(flags, face_codes, zone, neighbour, step_axis)
            # Solves sum(((cost - known) / length) ** 2) = 1 over the axes with a final neighbour.
            a = b = c = 0.0
            for axis in range(3):
                coordinate = index[axis] + sign * (axis == step_axis)
                known, length = np.inf, np.inf
                for side in range(-1, 2, 2):
                    other = neighbour + side * strides[axis]
                    if 0 <= coordinate + side < shape[axis] and states[other] == _FINAL:
                        edge_cost = _get_edge_cost(flags, face_codes, other, neighbour, axis)
                        if costs[other] + edge_cost < known + length:
                            known, length = costs[other], edge_cost
                if length < _MAX_DIAGONAL_COST:
                    weight = 1 / (length * length)
                    a, b, c = a + weight, b + weight * known, c + weight * known * known
            if a and b * b > a * (c - 1):
                cost = min(cost, (b + math.sqrt(b * b - a * (c - 1))) / a)
            if cost < costs[neighbour]:
                costs[neighbour] = cost
                heapq.heappush(queue, int(8 * cost) << 16 | neighbour)
    return final_count
