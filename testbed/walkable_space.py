"""Where a person can walk in the true building, from ray casts alone.

This shares no code with the tablet's route planner, which `viewer_accuracy` compares with it.
"""

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components, dijkstra

SPACING_M = 0.125
MAX_STEP_M = 0.3
MAX_RISE_M = 0.4
"""Within `RUN_STEP_COUNT` lattice steps along an axis: a slope of 39 degrees."""
RUN_STEP_COUNT = 4
MOVES = [(1, 0), (0, 1), (1, 1), (1, -1)]
# Keeps rays off the edges between triangles, through which they can pass.
RAY_OFFSET_M = np.array([0.0031, 0.0017, 0.0])


def list_surface_points(caster, height_m):
    """Return the lattice points on true surface that have `height_m` of space above them."""
    low, high = np.array(caster.building.bounds)
    x, y = np.meshgrid(*(np.arange(low[a] + SPACING_M / 2, high[a], SPACING_M) for a in (0, 1)))
    points = np.column_stack([x.ravel(), y.ravel(), np.full(x.size, high[2])]) + RAY_OFFSET_M
    batches = []
    while len(points):
        distances_m = caster.cast(points, (0, 0, -1))[0]
        points, distances_m = (array[np.isfinite(distances_m)] for array in (points, distances_m))
        points[:, 2] -= distances_m
        batches.append(points[distances_m >= height_m])
        points[:, 2] -= 1e-3
    return np.concatenate(batches)


def find_neighbors(caster, points, height_m):
    """Return (move, point) the index of the point that each move reaches, or -1."""
    low, high = np.array(caster.building.bounds)
    column_m = high[2] - low[2] + 10
    strides = np.array([(high[1] - low[1]) // SPACING_M + 3, 1]) * column_m
    keys = (points[:, :2] - low[:2]) // SPACING_M @ strides + points[:, 2]
    order = np.argsort(keys)
    neighbors = np.full((len(MOVES), len(points)), -1)
    for row, move in zip(neighbors, MOVES, strict=True):
        moved_keys = keys + move @ strides
        ends = order[np.searchsorted(keys[order], moved_keys - MAX_STEP_M) % len(keys)]
        starts = np.flatnonzero(np.abs(keys[ends] - moved_keys) <= MAX_STEP_M)
        for lift_m in (MAX_STEP_M + 0.02, height_m / 2, height_m - 0.02):
            steps = points[ends[starts]] - points[starts]
            starts = starts[caster.cast(points[starts] + (0, 0, lift_m), steps, 1.0)[1] < 0]
        row[starts] = ends[starts]
    return neighbors


def list_reachable_points(caster, width_m, height_m):
    """Return the foot positions that an upright cylinder reaches from the entrance."""
    points = list_surface_points(caster, height_m)
    neighbors = find_neighbors(caster, points, height_m)
    moves, starts = np.nonzero(neighbors >= 0)
    ends = neighbors[moves, starts]
    lengths_m = np.linalg.norm(MOVES, axis=1)[moves] * SPACING_M
    graph = coo_array((lengths_m, (starts, ends)), (len(points),) * 2).tocsr()
    is_border = np.bincount(np.r_[starts, ends], minlength=len(points)) < 2 * len(MOVES)
    for row in neighbors[:2]:
        run = [np.arange(len(points))]
        for _ in range(RUN_STEP_COUNT):
            run.append(np.where(row[run[-1]] < 0, run[-1], row[run[-1]]))
        is_border[run[len(run) // 2][np.abs(points[run[-1], 2] - points[:, 2]) > MAX_RISE_M]] = True
    clearances_m = dijkstra(graph, False, np.flatnonzero(is_border), limit=width_m, min_only=True)
    nodes = np.flatnonzero(clearances_m + SPACING_M / 2 >= width_m / 2)
    components = connected_components(graph[nodes][:, nodes], directed=False)[1]
    start = np.linalg.norm(points[nodes] - caster.building.entrance, axis=1).argmin()
    return points[nodes[components == components[start]]]
