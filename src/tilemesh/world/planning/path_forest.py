"""Shortest paths through the true free space. Nodes do not share this code with the reference.

Voxels are flat indices into a C-ordered grid. A cost grid holds the relative cost of entering each
voxel, or 0 if it is blocked. Its outermost layer is blocked, so no step needs a bounds check.
"""

import itertools
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.world.arrays import IndexArray

UNREACHED: Final = np.iinfo(np.int32).max
AXIS_STEP_COST: Final = 10
"""The cost of one step along an axis into a voxel of relative cost 1."""

_STEPS: Final = np.array([step for step in itertools.product((-1, 0, 1), repeat=3) if any(step)])
_STEP_COSTS: Final = np.round(np.linalg.norm(_STEPS, axis=1) * AXIS_STEP_COST).astype(np.int64)
_NO_PARENT: Final = 255


class PathForest(NamedTuple):
    """The cheapest paths from every voxel to the nearest of some source voxels."""

    costs: NDArray[np.int32]
    owners: NDArray[np.int32]
    """The index of the nearest source, or -1."""
    parent_steps: NDArray[np.uint8]
    step_offsets: IndexArray

    def trace_path(self, voxel: int) -> IndexArray:
        """Return the voxels from the nearest source to `voxel`."""
        return _trace_path(self.parent_steps, self.step_offsets, voxel)


def compute_path_forest(cost_grid: NDArray[np.uint8], sources: IndexArray) -> PathForest:
    """Run Dijkstra's algorithm from the distinct voxels `sources`."""
    forest = PathForest(
        costs=np.full(cost_grid.size, UNREACHED, np.int32),
        owners=np.full(cost_grid.size, -1, np.int32),
        parent_steps=np.full(cost_grid.size, _NO_PARENT, np.uint8),
        step_offsets=_STEPS @ np.array(cost_grid.strides),
    )
    forest.costs[sources] = 0
    forest.owners[sources] = np.arange(len(sources))
    bucket_count = int(_STEP_COSTS.max()) * int(cost_grid.max()) + 1
    _expand_sources(cost_grid.ravel(), sources, bucket_count, *forest)
    return forest


@compile_kernel
def _expand_sources(
    cost_grid: NDArray[np.uint8],
    sources: IndexArray,
    bucket_count: int,
    costs: NDArray[np.int32],
    owners: NDArray[np.int32],
    parent_steps: NDArray[np.uint8],
    step_offsets: IndexArray,
) -> None:
    """Dial's algorithm: the priority queue is a ring of buckets, one for each integer cost."""
    buckets = [[sources[0]] for _ in range(bucket_count)]
    for bucket in buckets:
        bucket.clear()
    for source in sources:
        buckets[0].append(source)
    queued_count, cost = len(sources), 0
    while queued_count:
        bucket = buckets[cost % bucket_count]
        for voxel in bucket:
            if costs[voxel] != cost:
                continue
            for step in range(26):
                neighbour = voxel + step_offsets[step]
                factor = cost_grid[neighbour]
                new_cost = cost + _STEP_COSTS[step] * factor
                if factor and new_cost < costs[neighbour]:
                    costs[neighbour] = new_cost
                    owners[neighbour] = owners[voxel]
                    parent_steps[neighbour] = step
                    buckets[new_cost % bucket_count].append(neighbour)
                    queued_count += 1
        queued_count -= len(bucket)
        bucket.clear()
        cost += 1


@compile_kernel
def _trace_path(
    parent_steps: NDArray[np.uint8], step_offsets: IndexArray, voxel: int
) -> IndexArray:
    path = [voxel]
    while parent_steps[voxel] != _NO_PARENT:
        voxel -= step_offsets[parent_steps[voxel]]
        path.append(voxel)
    return np.array(path)[::-1]
