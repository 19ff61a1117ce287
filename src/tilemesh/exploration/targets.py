"""Selects the node of the reachability tree that a drone flies to next."""

import math
from typing import Final, NamedTuple

import numpy as np

from tilemesh.exploration.arrays import Doubles, Flags, Index
from tilemesh.exploration.blocks import (
    CROSSED,
    OCCUPIED,
    OUTDOORS,
    get_bit,
    get_slot,
    has_state,
)
from tilemesh.exploration.sectors import (
    COMPLETE,
    HEARSAY,
    OPEN,
    OUTDOOR_COMPLETE,
    SectorGrid,
    get_sector,
    split_sector,
)
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Bytes, Floats, Integers, Record, Records
from tilemesh.protocol.geometry import Vector

TRANSIT_NODE_OPERATIONS: Final = 80
_RAY_STEP_OPERATIONS: Final = 20
_PROBE_COUNT: Final = 10
_PROBE_LENGTH: Final = 13
_PROBE_DEPTH: Final = 4
_FULL_TURN_FRAMES: Final = 4
_OUTDOOR_SITE_COST: Final = 50.0
_SLOPE_SITE_COST: Final = 15.0
"""Per voxel of uneven ground at the floor's level, from which a drone can drop to below it."""


class TransitWeights(NamedTuple):
    """The terms of a transit target's cost, in voxels."""

    path: float = 0.5
    """Below 1, so that the farthest of the points on a straight way wins."""
    height: float = 1.0
    descent: float = 0.0
    """How far below the view height a drone cruises, to see up through openings."""
    climb: float = 1.5
    """The reward for height toward a cheaper layer that is known to be open."""
    interior: float = 150.0
    """For a node that borders no unknown space, and so can only lead to other nodes."""
    visit: float = 4.0
    reversal: float = 0.2
    """Per voxel from the previous target."""


class ViewWeights(NamedTuple):
    """The terms of a viewpoint's utility."""

    frontier_depth: float = 6.0
    """A frontier counts as this many voxels of unknown space, since surface is near small ones."""
    outdoor: float = 0.0
    """The value of unknown space outdoors."""
    fixed_cost: float = 15.0
    persistence: float = 1.25
    """The factor for the previous target."""
    height: float = 0.5
    candidate_count: int = 40
    unseen_density: float = 5.0
    """How much more densely candidates are sampled in octants that are not yet seen."""


@compile_kernel
def _interpolate_cost(grid: SectorGrid, costs: Floats, sector: int, x: int, y: int) -> float:
    """Extend the sector's cost along the slope toward its cheaper neighbours in the layer."""
    index, cost = split_sector(grid.shape, sector), float(costs[sector])
    for axis in range(2):
        stride, slope = grid.shape[0] if axis else 1, 0.0
        for sign in (-1, 1):
            if 0 <= index[axis] + sign < grid.shape[axis]:
                descent = (costs[sector] - costs[sector + sign * stride]) / grid.side
                if abs(slope) < descent < 1.5:  # A steeper one crosses a barrier.
                    slope = -sign * descent
        cost += slope * ((y if axis else x) - (index[axis] + 0.5) * grid.side)
    return cost


@compile_kernel
def _sees_unknown_space(window: Integers, node: Record) -> bool:
    """Return whether a short level ray enters unknown space that is no mere layer on a surface."""
    for ray in range(_PROBE_COUNT):
        angle = (ray + 0.618 * (node.x + 3 * node.y)) * math.tau / _PROBE_COUNT
        dx, dy, unknown_count = math.cos(angle), math.sin(angle), 0
        for distance in range(2, _PROBE_LENGTH):
            x, y = math.floor(node.x + distance * dx), math.floor(node.y + distance * dy)
            if has_state(window, OCCUPIED, x, y, node.z):
                break
            if has_state(window, CROSSED, x, y, node.z):
                unknown_count = 0
                continue
            for z in (node.z - 2, node.z + 1):
                if has_state(window, CROSSED, x, y, z) or has_state(window, OCCUPIED, x, y, z):
                    unknown_count = -1
            unknown_count += 1
            if unknown_count == _PROBE_DEPTH:
                return True
    return False


@compile_kernel
def _measure_distance(node: Record, point: Vector) -> float:
    return math.sqrt((node.x - point[0]) ** 2 + (node.y - point[1]) ** 2 + (node.z - point[2]) ** 2)


@compile_kernel
def select_transit_target(
    window: Integers,
    labels: Bytes,
    visit_counts: Bytes,
    tree: Records,
    grid: SectorGrid,
    flags: Flags,
    costs: Floats,
    previous: Vector,
    weights: TransitWeights,
) -> int:
    """Return the most promising node on the way down `costs`.

    Visits raise a node's cost, so a drone leaves a local minimum after it has looked around.
    """
    best, least, area = 0, np.inf, grid.shape[0] * grid.shape[1]
    for index in range(len(tree)):
        node = tree[index]
        sector = get_sector(grid, node.x, node.y, node.z)
        layer, slot = sector // area, get_slot(node.x >> 2, node.y >> 2, node.z >> 2)
        is_outdoors = labels[slot] & OUTDOORS != 0
        zone = (sector + is_outdoors * area * grid.shape[2]) % len(costs)
        rise = node.z - grid.view_heights[layer] + weights.descent
        cost = weights.height * abs(rise)
        for sign in range(-1, 2, 2):
            if 0 <= layer + sign < grid.shape[2]:
                lower = min(sector, sector + sign * area)
                is_open = flags[lower] & OPEN << 2 or not grid.has_slab[lower // area]
                if (is_open or is_outdoors) and costs[zone + sign * area] < costs[zone]:
                    cost = -weights.climb * sign * rise
        cost += (
            weights.path * node.cost
            + weights.visit * visit_counts[slot]
            + weights.reversal * _measure_distance(node, previous)
        )
        if cost + costs[zone] - grid.side > least:
            continue
        cost += _interpolate_cost(grid, costs, zone, node.x, node.y)
        if cost < least and costs[zone]:
            is_visited = visit_counts[slot] > _FULL_TURN_FRAMES
            cost += weights.interior * (is_visited or not _sees_unknown_space(window, node))
        if cost < least:
            best, least = index, cost
    return best


@compile_kernel
def _find_octant(
    shape: Index, scale: float, x: int, y: int, layer: int, is_upper: bool
) -> tuple[int, int]:
    """Return a sector and its octant. `scale` is the inverse of an octant's width."""
    column, row = int(x * scale), int(y * scale)
    sector = (column >> 1) + shape[0] * ((row >> 1) + shape[1] * layer)
    return sector, column & 1 | (row & 1) << 1 | is_upper << 2


@compile_kernel
def _measure_gain(
    window: Integers,
    labels: Bytes,
    node: Record,
    rays: Doubles,
    max_range: float,
    grid: SectorGrid,
    flags: Flags,
    values: Floats,
    weights: ViewWeights,
) -> tuple[float, int]:
    """Return the value of the unknown volume that `rays` reach from `node`, and the steps."""
    gain, step_count = 0.0, 0
    (width, depth, height), edges, layers = grid.extent, grid.layer_edges, grid.layers_by_z
    scale = 2 / grid.side
    for ray in range(len(rays)):
        distance, unknown_count, first_layer, is_outdoors = 2.0, 0, -1, False
        while distance < max_range:
            x = math.floor(node.x + distance * rays[ray, 0])
            y = math.floor(node.y + distance * rays[ray, 1])
            z = math.floor(node.z + distance * rays[ray, 2])
            slot, bit = get_slot(x >> 2, y >> 2, z >> 2), get_bit(x, y, z)
            step_count += 1
            if window[slot, CROSSED] & bit:
                if unknown_count:
                    break
                distance += 2.0 if window[slot, CROSSED] == -1 else 1.0
                continue
            if window[slot, OCCUPIED] & bit or not (
                0 <= x < width and 0 <= y < depth and 0 < z < height
            ):
                break
            layer = layers[z]
            unknown_count += 1
            if unknown_count == 1:
                first_layer, is_outdoors = layer, labels[slot] & OUTDOORS != 0
            if layer != first_layer:
                break
            step = 1.0
            if unknown_count >= 3:  # A thinner unknown layer covers most surfaces.
                sector, octant = _find_octant(
                    grid.shape, scale, x, y, layer, 2 * z >= edges[layer] + edges[layer + 1]
                )
                step = 3.0
                length = step + weights.frontier_depth * (unknown_count == 3)
                if not flags[sector] & (COMPLETE | HEARSAY | 1 << octant):
                    is_open = layer >= grid.entrance_layer and not flags[sector] & OUTDOOR_COMPLETE
                    value = (weights.outdoor if is_open else 0.0) if is_outdoors else 1.0

                    gain += value * values[sector] * length * distance * distance
            distance += step
    return gain, step_count


@compile_kernel
def select_viewpoint(
    window: Integers,
    labels: Bytes,
    visit_counts: Bytes,
    tree: Records,
    grid: SectorGrid,
    flags: Flags,
    values: Floats,
    rays: Doubles,
    max_range: float,
    previous: Vector,
    phase: float,
    weights: ViewWeights,
) -> tuple[int, float, int]:
    """Return the sampled node with the most gain per path length, that ratio, and the operations.

    `values` weighs each sector's unknown space, and `phase` in [0, 1) offsets the sample.
    """
    densities, total = np.zeros(len(tree), np.float32), 0.0
    retained, least = -1, 4.0
    for index in range(len(tree)):
        node = tree[index]
        if visit_counts[get_slot(node.x >> 2, node.y >> 2, node.z >> 2)] < _FULL_TURN_FRAMES:
            layer = grid.layers_by_z[min(max(node.z, 0), grid.extent[2] - 1)]
            offset = (node.z - grid.view_heights[layer]) / 3
            densities[index] = 1 / ((1 + offset**2) * (1 + node.is_narrow) * (20 + node.cost) ** 2)
            x, y = min(node.x, grid.extent[0] - 1), min(node.y, grid.extent[1] - 1)
            is_upper = 2 * node.z >= grid.layer_edges[layer] + grid.layer_edges[layer + 1]
            sector, octant = _find_octant(
                grid.shape, 2 / grid.side, max(x, 0), max(y, 0), layer, is_upper
            )
            densities[index] *= 1.0 if flags[sector] >> octant & 1 else weights.unseen_density
            total += densities[index]
            if _measure_distance(node, previous) < least:
                retained, least = index, _measure_distance(node, previous)
    best, best_utility, step_count = -1, 0.0, 0
    for index in range(len(tree) if total else 0):
        phase += densities[index] * weights.candidate_count / total
        if phase < 1 and index != retained:
            continue
        phase %= 1
        node = tree[index]
        gain, count = _measure_gain(
            window, labels, node, rays, max_range, grid, flags, values, weights
        )
        step_count += count
        layer = grid.layers_by_z[min(max(node.z, 0), grid.extent[2] - 1)]
        cost = (
            weights.fixed_cost + node.cost + weights.height * abs(node.z - grid.view_heights[layer])
        )
        utility = gain / cost * (weights.persistence if index == retained else 1.0)
        if utility > best_utility:
            best, best_utility = index, utility
    return best, best_utility, _RAY_STEP_OPERATIONS * (step_count + 2 * len(tree))


@compile_kernel
def select_landing_site(
    window: Integers, labels: Bytes, tree: Records, goal: Vector, lowest_z: int
) -> int:
    """Return the node nearest to `goal` with seen ground at `lowest_z` or above, or -1."""
    best, least = -1, np.inf
    for index in range(len(tree)):
        node = tree[index]
        cost = _measure_distance(node, goal) + 0.3 * node.cost
        if labels[get_slot(node.x >> 2, node.y >> 2, node.z >> 2)] & OUTDOORS:
            cost += _OUTDOOR_SITE_COST
        if cost >= least or node.is_narrow or not lowest_z < node.z <= goal[2] + 2:
            continue
        low, high = node.z + 0, lowest_z
        for column in range(9):
            x, y, z = node.x + column % 3 * 2 - 2, node.y + column // 3 * 2 - 2, node.z + 0
            while z >= lowest_z and not has_state(window, OCCUPIED, x, y, z):
                z -= 1
            low, high = min(low, z), max(high, z)
        cost += _SLOPE_SITE_COST * max(high - low - 1, 0) * (low <= lowest_z + 1)
        if low >= lowest_z and cost < least:
            best, least = index, cost
    return best
