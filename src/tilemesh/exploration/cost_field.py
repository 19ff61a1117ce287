"""The expected flight distance from one sector to all others, by the fast marching method.

It is optimistic: unknown faces can be crossed, and closed ones too at a high cost, since a barrier
may have a gap that nobody has seen. Unlike a graph search, it knows that a drone climbs and
advances at the same time. Costs are in voxels.
"""

import heapq
import math
from typing import Final, NamedTuple

import numpy as np

from tilemesh.exploration.arrays import Flags, Index, Mask
from tilemesh.exploration.sectors import CLOSED, OPEN, SectorGrid, hash_region, split_sector
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import ChargeOperations, Floats

_UNKNOWN_FACTOR: Final = 1.1
_LIKELY_WALL_COST: Final = 200.0
"""For an unknown face above a closed one, since walls continue upward."""
_CLOSED_WALL_COST: Final = 800.0
_CLOSED_SLAB_COST: Final = 1600.0
_MAX_DIAGONAL_COST: Final = 140.0
"""A dearer step is a detour, during which the drone does not advance on the other axes."""
_HOLE_SEARCH_COST: Final = 11.0
"""Divided by the open share of the slabs seen so far, it is the expected detour to an opening."""
_MAX_HOLE_SEARCH_COST: Final = 300.0
_REFRESH_REACH: Final = (5, 5, 2)
_SECTOR_OPERATIONS: Final = 250
_SHAFT_SHARE: Final = 0.5
_MAX_SHAFT_COST: Final = 25.0
_CLIMB_FACTOR: Final = 2.2
"""Per unit of height: a level camera sees the way only on a slope."""


class _StepCosts(NamedTuple):
    climb_factor: float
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
        search_cost = _HOLE_SEARCH_COST / _measure_open_share(grid, flags) ** 1.3
        self._step_costs = _StepCosts(
            _CLIMB_FACTOR,
            salt,
            min(search_cost, _MAX_HOLE_SEARCH_COST),
            min(_SHAFT_SHARE * search_cost, _MAX_SHAFT_COST),
        )
        self.costs = np.empty(grid.sector_count, np.float32)
        self._solve_box(source, grid.shape)

    def refresh_around(self, sector: int) -> None:
        """Apply the current flags near `sector`."""
        self._solve_box(sector, _REFRESH_REACH)

    def _solve_box(self, center: int, reach: Index) -> None:
        sector_count = _march(
            self._grid, self._flags, self._step_costs, self.source, center, reach, self.costs
        )
        self._charge(_SECTOR_OPERATIONS * sector_count + len(self.costs))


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
    width, depth, height = shape = grid.shape
    area, (i, j, k) = width * depth, split_sector(shape, center)
    edge_costs = np.empty((len(costs), 3), np.uint16)
    is_pending, queue = np.zeros(len(costs), np.bool_), [source]
    low_z = max(k - reach[2] - 1, 0)
    for z in range(low_z, min(k + reach[2] + 2, height)):
        climb_cost = steps.climb_factor * (grid.layer_edges[z + 1] - grid.layer_edges[z])
        below, above = _find_next_slab(grid, z, -1), _find_next_slab(grid, z, 1)
        for y in range(max(j - reach[1] - 1, 0), min(j + reach[1] + 2, depth)):
            for x in range(max(i - reach[0] - 1, 0), min(i + reach[0] + 2, width)):
                sector = x + width * y + area * z
                value = flags[sector]
                for axis in range(2):
                    is_likely_wall = (
                        z > low_z and edge_costs[sector - area, axis] >= _LIKELY_WALL_COST
                    )
                    cost = _LIKELY_WALL_COST if is_likely_wall else grid.side * _UNKNOWN_FACTOR
                    cost = _CLOSED_WALL_COST if value & CLOSED << axis else cost
                    edge_costs[sector, axis] = grid.side if value & OPEN << axis else cost
                cost = (
                    steps.hole_search * (0.7 + 0.6 * hash_region(x, y, z, steps.salt))
                    if grid.has_slab[z]
                    else 2.0
                )
                if (flags[sector + area * below] | flags[sector + area * above]) & OPEN << 2:
                    cost = min(cost, steps.shaft_search)
                cost = _CLOSED_SLAB_COST if value & CLOSED << 2 else cost
                edge_costs[sector, 2] = climb_cost + (0.0 if value & OPEN << 2 else cost)
                if max(abs(x - i) - reach[0], abs(y - j) - reach[1], abs(z - k) - reach[2]) <= 0:
                    costs[sector], is_pending[sector] = np.inf, True
                else:
                    heapq.heappush(queue, int(8 * costs[sector]) << 16 | sector)
    costs[source] = 0
    return _expand_front(shape, edge_costs, is_pending, queue, costs)


@compile_kernel
def _expand_front(
    shape: Index, edge_costs: Flags, is_pending: Mask, queue: list[int], costs: Floats
) -> int:
    strides = (1, shape[0], shape[0] * shape[1])
    is_final, final_count = np.zeros(len(costs), np.bool_), 0
    while queue:
        sector = heapq.heappop(queue) & 0xFFFF
        if is_final[sector]:
            continue
        is_final[sector], is_pending[sector] = True, False
        final_count += 1
        index = split_sector(shape, sector)
        for direction in range(6):
            step_axis, sign = direction >> 1, 2 * (direction & 1) - 1
            neighbour = sector + sign * strides[step_axis]
            if not (0 <= index[step_axis] + sign < shape[step_axis] and is_pending[neighbour]):
                continue
            cost = costs[sector] + 1.0 * edge_costs[min(sector, neighbour), step_axis]
            # Solves sum(((cost - known) / length) ** 2) = 1 over the axes with a final neighbour.
            a = b = c = 0.0
            for axis in range(3):
                coordinate = index[axis] + sign * (axis == step_axis)
                known, length = np.inf, np.inf
                for side in range(-1, 2, 2):
                    other = neighbour + side * strides[axis]
                    if 0 <= coordinate + side < shape[axis] and is_final[other]:
                        edge_cost = 1.0 * edge_costs[min(other, neighbour), axis]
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
