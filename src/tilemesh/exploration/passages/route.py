"""The shortest way to another floor through known passages, assuming no walls between them.

A dynamic program runs from the goal backward, with one stage per slab. Costs are in voxels.
"""

import math
from typing import Final, NamedTuple

import numpy as np

from tilemesh.exploration.passages.gates import GATE_DEPTH
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Integers, Record, Records
from tilemesh.protocol.geometry import Vector

CROSSING_OPERATIONS: Final = 40
"""Per evaluation of one crossing from one point."""
_CROSSING: Final = np.dtype(
    [
        ("low", np.float32, 3),  # The box. Its sides are inset by the clearance.
        ("high", np.float32, 3),
        ("next", np.float32, 3),  # The next x and y after the slab, and the height to cover.
        ("gate", np.float32, 2),  # NaN if there is none.
        ("cost", np.float32),  # From `next` to the goal.
    ],
    align=True,
)
_INSET: Final = 2.0
_GATE_RADIUS: Final = 4.0
_WIDE_SIDE: Final = 6.0
"""A passage with this side, after its inset, delays no drone."""


class RouteWeights(NamedTuple):
    climb: float = 1.0
    """Per height through passages."""
    unseen_climb: float = 1.0
    """Added per height that no passage covers, which the camera must see from a slope."""
    blind_climb: float = 4.0
    """Per height through slabs without a known passage."""
    search: float = 70.0
    """For leaving the known passages."""
    height: float = 0.6
    """Added per height to the goal, so that a drone climbs first, above cars and rubble."""
    gate: float = 15.0
    """For a passage with a gate, whose way is narrow."""
    small: float = 12.0
    """For the smallest passage, in which a drone flies from voxel to voxel."""


class Route(NamedTuple):
    crossings: Records
    starts: Integers
    """By stage, the index of its first crossing, and then the count of all."""
    heights: Integers
    """By stage, of its slab."""
    direction: int
    goal: Vector
    weights: RouteWeights


@compile_kernel
def _has_passed_gate(crossing: Record, z: float, point: Vector) -> bool:
    """Return whether `point` is on the way from the gate into the slab at `z`."""
    low, high, (x, y) = crossing.low, crossing.high, crossing.gate
    dx, dy = (low[0] + high[0]) / 2 - x, (low[1] + high[1]) / 2 - y
    u, v = point[0] - x, point[1] - y
    share = min(max((u * dx + v * dy) / (dx * dx + dy * dy), 0.0), 1.0)
    radius = _GATE_RADIUS if point[2] < z - 2 else np.inf
    is_high = point[2] > z - GATE_DEPTH - 2
    return bool(is_high and math.hypot(u - share * dx, v - share * dy) < radius)


@compile_kernel
def _measure_crossing(
    crossing: Record, z: float, point: Vector, low_z: float, high_z: float, weights: RouteWeights
) -> tuple[float, Vector]:
    """Return the cost from `point` to the goal, and the x, y and height to cover up to the slab.

    Before a gate, these three are the gate's. The heights from `low_z` to `high_z` are known to be
    free at `point`.
    """
    low, high, (x, y, after) = crossing.low, crossing.high, crossing.next
    cost, step = crossing.cost + weights.height * abs(z - point[2]), (math.nan, 0.0, 0.0)
    if not (math.isnan(crossing.gate[0]) or _has_passed_gate(crossing, z, point)):
        gate = 1.0 * crossing.gate[0], 1.0 * crossing.gate[1], z - GATE_DEPTH - 0.5
        rise = weights.climb * abs(gate[2] - point[2])
        rise += weights.unseen_climb * max(gate[2] - high_z, 0.0)
        cost += math.sqrt((gate[0] - point[0]) ** 2 + (gate[1] - point[1]) ** 2 + rise**2)
        step, point, low_z, high_z = (gate[0], gate[1], rise), gate, z - 2, z + 2
    unseen = max(low[2] + 2 - high_z, low_z + 2 - high[2], 0.0)
    before = weights.climb * abs(z - point[2]) + weights.unseen_climb * unseen
    share = before / (before + after + 1e-3)
    u = min(max(point[0] + share * (x - point[0]), low[0]), high[0])
    v = min(max(point[1] + share * (y - point[1]), low[1]), high[1])
    cost += math.sqrt((u - point[0]) ** 2 + (v - point[1]) ** 2 + before**2)
    cost += math.sqrt((x - u) ** 2 + (y - v) ** 2 + after**2)
    return cost, (u, v, before) if math.isnan(step[0]) else step


@compile_kernel
def _select_crossing(
    route: Route, stage: int, point: Vector, low_z: float, high_z: float, search_cost: float
) -> tuple[float, int, Vector]:
    """Return the cost to the goal, the crossing or -1 for none, and the next point as in `next`."""
    (x, y, z), weights, is_last = route.goal, route.weights, stage == len(route.heights)
    step = x, y, abs(z - point[2]) * (1.0 if is_last else weights.blind_climb)
    least = math.sqrt((x - point[0]) ** 2 + (y - point[1]) ** 2 + step[2] ** 2)
    least += weights.height * abs(z - point[2])
    if is_last:
        return least, -1, step
    least, best = least + search_cost, -1
    for index in range(route.starts[stage], route.starts[stage + 1]):
        cost, end = _measure_crossing(
            route.crossings[index], route.heights[stage], point, low_z, high_z, weights
        )
        if cost < least:
            least, best, step = cost, index, end
    return least, best, step


@compile_kernel
def plan_route(
    passages: Records, slabs: Integers, heights: Integers, goal: Vector, weights: RouteWeights
) -> Route:
    """`slabs` and their `heights` are in the order of the flight."""
    crossings, starts = np.zeros(len(passages), _CROSSING), np.zeros(len(slabs) + 1, np.int64)
    for stage, slab in enumerate(slabs):
        starts[stage + 1] = starts[stage]
        for passage in passages:
            if passage.slab != slab or passage.is_blocked:
                continue
            crossing = crossings[starts[stage + 1]]
            starts[stage + 1] += 1
            for axis in range(3):
                start, stop = passage.start[axis], passage.stop[axis]
                inset = min(_INSET, (stop - start) / 2) * (axis < 2)
                crossing.low[axis], crossing.high[axis] = start + inset, stop - inset
            has_gate = goal[2] > heights[0] and (passage.gate[0] != 0 or passage.gate[1] != 0)
            for axis in range(2):
                offset = passage.gate[axis] if has_gate else np.nan
                crossing.gate[axis] = (passage.start[axis] + passage.stop[axis]) / 2 + offset
    route = Route(crossings, starts, heights, 1 if goal[2] > heights[0] else -1, goal, weights)
    for stage in range(len(slabs) - 1, -1, -1):
        for crossing in crossings[starts[stage] : starts[stage + 1]]:
            low, high = crossing.low, crossing.high
            x, y = (low[0] + high[0]) / 2, (low[1] + high[1]) / 2
            cost, _, (u, v, height) = _select_crossing(
                route, stage + 1, (x, y, 1.0 * heights[stage]), low[2], high[2], weights.search
            )
            crossing.next[0], crossing.next[1], crossing.next[2] = u, v, height
            crossing.cost = cost - math.sqrt((u - x) ** 2 + (v - y) ** 2 + height**2)
            crossing.cost += weights.gate * (not math.isnan(crossing.gate[0]))
            if high[2] - low[2] > 1:  # A hint shows only the near part of its opening.
                side = min(high[0] - low[0], high[1] - low[1])
                crossing.cost += weights.small * max(1 - side / _WIDE_SIDE, 0.0)
    return route


@compile_kernel
def estimate_cost(route: Route, point: Vector, search_cost: float) -> tuple[float, int, Vector]:
    """Return the cost to the goal, the next crossing or -1 if none is worth it, and its point.

    `search_cost` is added to a search in the first slab.
    """
    stage, z = 0, point[2]
    while stage < len(route.heights) and route.direction * (z - route.heights[stage]) > 1:
        stage += 1
    search_cost = route.weights.search + search_cost * (stage == 0)
    return _select_crossing(route, stage, point, z - 2, z + 2, search_cost)
