"""Shortest paths on a `RouteGraph`. Nodes are flat indices, and costs are in 1/100 of a move."""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.viewer.route_graph import (
    DOWN,
    MINUS_XY,
    MOVES,
    NO_LINK,
    PLUS_XY,
    UP,
    Footprint,
    RouteGraph,
)

COST_PER_MOVE: Final = 100
_MARGIN_M: Final = 0.5
_EDGE_COST: Final = 1.5
"""Extra cost per length for each node of _MARGIN_M that is missing around the body."""
_CLIMB_COST: Final = 3.0
"""Cost per height that a person climbs, so that routes go around rubble."""
_BUCKET_COUNT: Final = 1 << 14
"""The queue is circular: no move or source may cost this many times COST_PER_MOVE."""


@compile_kernel(nogil=True)
def search_paths(
    graph: RouteGraph,
    footprint: Footprint,
    sources: NDArray[np.int64],
    source_costs: NDArray[np.int64],
    is_open: NDArray[np.bool_],
    penalties: NDArray[np.uint16],
    is_goal: NDArray[np.bool_],
) -> tuple[int, NDArray[np.int32]]:
    """Run Dijkstra's algorithm from `sources` to the nearest goal, over the open anchors.

    `penalties` is the extra cost of entering each node, in moves.
    Returns that goal or -1, and each node's predecessor: itself for a source, -1 if unreached.
    No move costs less than COST_PER_MOVE, so a queue of buckets of that width is exact. The loop
    calls no function that takes an array, which would multiply its time
    (journal/tablet/decisions/viewer-routes.md).
    """
    _, row_count, layer_count = graph.sizes.shape
    strides = np.array([(dx * row_count + dy) * layer_count for dx, dy in MOVES])
    lengths = np.array([math.hypot(dx, dy) for dx, dy in MOVES])
    floors, sizes = graph.floors.ravel(), graph.sizes.ravel()
    links = graph.links.reshape(-1, len(MOVES))
    climb_cost = (_CLIMB_COST if graph.is_walking else 1.0) / graph.spacing_m
    margin = max(round(_MARGIN_M / graph.spacing_m), 1) + footprint.rounding
    costs = np.empty(len(sizes), np.int64)
    parents = np.full(len(sizes), -1, np.int32)
    costs[sources], parents[sources] = source_costs, sources
    buckets = np.full(_BUCKET_COUNT, -1)  # Each bucket is a linked list of `entries`.
    entries = [(0, 0) for _ in range(0)]  # (node, next entry)
    for node in sources:
        bucket = costs[node] // COST_PER_MOVE % _BUCKET_COUNT
        entries.append((node, buckets[bucket]))
        buckets[bucket] = len(entries) - 1
    is_settled = np.zeros(len(sizes), np.bool_)
    can_move = np.zeros(len(MOVES), np.bool_)  # Indexed by move.
    current_bucket, popped_count = 0, 0
    while popped_count < len(entries):
        while buckets[current_bucket] < 0:
            current_bucket = (current_bucket + 1) % _BUCKET_COUNT
        node, buckets[current_bucket] = entries[buckets[current_bucket]]
        popped_count += 1
        if is_settled[node]:
            continue
        is_settled[node] = True
        if is_goal[node]:
            return node, parents
        for move in range(len(MOVES)):
            dz = links[node, move]
            can_move[move] = dz != NO_LINK and is_open[node + strides[move] + dz]
        edge_count, corner = margin, node
        while edge_count and links[corner, MINUS_XY] != NO_LINK:
            corner += strides[MINUS_XY] + links[corner, MINUS_XY]
            if sizes[corner] < footprint.side + 2 * (margin - edge_count + 1):
                break
            edge_count -= 1
        edge_count += not (graph.is_walking or (can_move[UP] and can_move[DOWN]))
        unit_cost = COST_PER_MOVE * (1 + _EDGE_COST * edge_count)
        for move in range(len(MOVES)):
            neighbor = node + strides[move] + links[node, move]
            if not can_move[move] or is_settled[neighbor]:
                continue
            has_corners = PLUS_XY <= move < UP and not footprint.rounding
            if has_corners and not (can_move[move % 4] and can_move[(move + 1) % 4]):
                continue
            step = lengths[move] + climb_cost * abs(floors[neighbor] - floors[node])
            new_cost = costs[node] + int(step * unit_cost) + COST_PER_MOVE * penalties[neighbor]
            if parents[neighbor] < 0 or new_cost < costs[neighbor]:
                costs[neighbor], parents[neighbor] = new_cost, node
                bucket = new_cost // COST_PER_MOVE % _BUCKET_COUNT
                entries.append((neighbor, buckets[bucket]))
                buckets[bucket] = len(entries) - 1
    return -1, parents
