"""Collision-free routes from the entrance to any flyable voxel, and between viewpoints."""

import itertools
from typing import Final

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

from tilemesh.world.arrays import FloatArray, IndexArray
from tilemesh.world.planning.free_space import FreeSpace
from tilemesh.world.planning.path_forest import compute_path_forest
from tilemesh.world.planning.voxel_paths import find_bridges

_ESTIMATE_STRIDE: Final = 8
"""A voxel path is about as long through every 8th voxel as it is after smoothing."""


def measure_path_length(path: FloatArray) -> float:
    """Return the length of a polyline."""
    return float(np.linalg.norm(path[1:] - path[:-1], axis=1).sum())


class TransitRoutes:
    """The shortest routes from the entrance."""

    def __init__(self, space: FreeSpace) -> None:
        self._space = space
        self._forest = compute_path_forest(space.cost_grid, np.array([space.entrance_voxel]))

    def trace_voxels(self, voxel: int) -> IndexArray:
        return self._forest.trace_path(voxel)

    def find_path(self, voxel: int) -> FloatArray:
        """Return the polyline from the entrance to the centre of `voxel`."""
        corners = self._space.smooth_path(self._space.get_points(self.trace_voxels(voxel)))
        return np.vstack([self._space.entrance, corners])

    def estimate_lengths(self, voxels: IndexArray) -> FloatArray:
        """Return a cheap estimate of the length of `find_path` for each of `voxels`."""
        paths = (self.trace_voxels(voxel) for voxel in voxels.tolist())
        samples = (np.append(path[::_ESTIMATE_STRIDE], path[-1]) for path in paths)
        return np.array([measure_path_length(self._space.get_points(sample)) for sample in samples])


class Roadmap:
    """A graph that joins sites whose geodesic Voronoi cells touch. It is always connected."""

    def __init__(self, space: FreeSpace, site_voxels: IndexArray) -> None:
        self._space = space
        self.points = space.get_points(site_voxels)
        self._forest = compute_path_forest(space.cost_grid, site_voxels)
        owners = self._forest.owners
        bridges = find_bridges(self._forest.costs, owners, np.array(space.cost_grid.strides))
        bridges = np.concatenate([bridges, bridges[:, [1, 0, 2]]])
        sources, targets = owners[bridges[:, 0]], owners[bridges[:, 1]]
        edges = zip(sources.tolist(), targets.tolist(), strict=True)
        self._bridges = dict(zip(edges, bridges[:, :2].tolist(), strict=True))
        self._graph = csr_array(
            (bridges[:, 2] * space.metres_per_cost, (sources, targets)),
            shape=(len(site_voxels), len(site_voxels)),
        )

    def compute_distances(self, sites: IndexArray) -> FloatArray:
        """Return the pairwise distances of `sites` on routes through them alone; inf if none."""
        distances: FloatArray = dijkstra(self._graph[sites][:, sites])
        return distances

    def find_path(self, start: int, end: int) -> FloatArray:
        """Return the polyline from site `start` to site `end`."""
        direct = self.points[[start, end]]
        if self._space.is_path_clear(direct):
            return direct
        sites = [start, end] if (start, end) in self._bridges else self._find_sites(start, end)
        sections = []
        for edge in itertools.pairwise(sites):
            first, second = self._bridges[edge]
            sections += [self._forest.trace_path(first), self._forest.trace_path(second)[::-1]]
        return self._space.smooth_path(self._space.get_points(np.concatenate(sections)))

    def _find_sites(self, start: int, end: int) -> list[int]:
        successors = dijkstra(self._graph, indices=end, return_predecessors=True)[1]
        sites = [start]
        while sites[-1] != end:
            sites.append(int(successors[sites[-1]]))
        return sites
