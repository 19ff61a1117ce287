"""The cheapest path between two voxels, in steps along the axes."""

from heapq import heappop, heappush

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Bytes, Integers


@compile_kernel
def find_voxel_path(costs: Bytes, source: int, target: int) -> Integers:
    """Return the flat indices from `source` to `target`, or none if no path exists.

    `costs` holds the cost of entering each voxel, or 0 if it is blocked, as in its outer layer.
    """
    x, y, z = costs.strides
    flat_costs, parents = costs.ravel(), np.full(costs.size, -1, np.int64)
    parents[source], queue, push_count = source, [(0, 0, source)], 0
    while queue and parents[target] < 0:
        cost, _, voxel = heappop(queue)
        for offset in (-x, -y, -z, z, y, x):
            # A step's cost depends only on the voxel entered, so its first parent is the best.
            if flat_costs[voxel + offset] and parents[voxel + offset] < 0:
                parents[voxel + offset], push_count = voxel, push_count + 1
                heappush(queue, (cost + flat_costs[voxel + offset], push_count, voxel + offset))
    if parents[target] < 0:
        return np.empty(0, np.int64)
    path = [target]
    while path[-1] != source:
        path.append(parents[path[-1]])
    return np.array(path[::-1])
