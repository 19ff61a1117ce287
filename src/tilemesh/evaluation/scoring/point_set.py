"""Surface points thinned to one per voxel: the one that was seen first."""

from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tilemesh.evaluation.scoring.lattice import (
    Lattice,
    count_cubes,
    create_lattice,
    find_cube,
    flatten_index,
    get_index_range,
)
from tilemesh.graphics import triangles
from tilemesh.graphics.vectors import dot, get_row, subtract
from tilemesh.kernels import compile_kernel
from tilemesh.model.surface.extraction import Surface
from tilemesh.protocol.geometry import Vector

THINNING_M: Final = 0.2
_VOXEL_OFFSET_M: Final = 0.0731
"""Keeps voxel faces off round coordinates, where rounding would give a plane two point layers."""


class PointBatch(NamedTuple):
    """Points in distinct voxels."""

    voxels: NDArray[np.int32]
    positions: NDArray[np.float32]
    colors: NDArray[np.uint8]
    times_s: NDArray[np.float32]
    viewpoints: NDArray[np.float32]
    """From where each point was seen."""


class Matches(NamedTuple):
    """The points near one surface."""

    indices: NDArray[np.int32]
    distances_m: NDArray[np.float32]
    faces: NDArray[np.int32]
    closest_points: NDArray[np.float32]
    """On `faces`."""


def create_voxel_lattice(bounds: tuple[Vector, Vector]) -> Lattice:
    return create_lattice(bounds, THINNING_M, _VOXEL_OFFSET_M)


class PointSet:
    """A point's index never changes, and its position always stays inside its voxel."""

    def __init__(self, voxels: Lattice) -> None:
        self.voxels = voxels
        self._slots = np.zeros(count_cubes(voxels), dtype=np.int32)
        """Per voxel, the point's index plus one. Untouched zero pages cost no memory."""
        self._count = 0
        self._positions = np.empty((0, 3), dtype=np.float32)
        self._viewpoints = np.empty((0, 3), dtype=np.float32)
        self._colors = np.empty((0, 3), dtype=np.uint8)
        self._times_s = np.empty(0, dtype=np.float32)

    def __len__(self) -> int:
        return self._count

    @property
    def positions(self) -> NDArray[np.float32]:
        return self._positions[: self._count]

    @property
    def viewpoints(self) -> NDArray[np.float32]:
        return self._viewpoints[: self._count]

    @property
    def colors(self) -> NDArray[np.uint8]:
        return self._colors[: self._count]

    @property
    def first_seen_s(self) -> NDArray[np.float32]:
        return self._times_s[: self._count]

    def add_points(self, batch: PointBatch) -> NDArray[np.int32]:
        """Keep the earlier point of each voxel, and return the indices of the batch's voxels."""
        new_voxels = batch.voxels[self._slots[batch.voxels] == 0]
        start, self._count = self._count, self._count + len(new_voxels)
        if self._count > len(self._times_s):
            self._positions = np.resize(self._positions, (2 * self._count, 3))
            self._viewpoints = np.resize(self._viewpoints, (2 * self._count, 3))
            self._colors = np.resize(self._colors, (2 * self._count, 3))
            self._times_s = np.resize(self._times_s, 2 * self._count)
        self._slots[new_voxels] = np.arange(start, self._count) + 1
        self._times_s[start : self._count] = np.inf
        indices = self._slots[batch.voxels] - np.int32(1)
        is_earlier = batch.times_s < self._times_s[indices]
        replaced = indices[is_earlier]
        self._positions[replaced] = batch.positions[is_earlier]
        self._viewpoints[replaced] = batch.viewpoints[is_earlier]
        self._colors[replaced] = batch.colors[is_earlier]
        self._times_s[replaced] = batch.times_s[is_earlier]
        return indices

    def pair_points(self, other: "PointSet") -> tuple[NDArray[np.int32], NDArray[np.int32]]:
        """Return the indices, here and in `other`, of the points that share a voxel."""
        voxels = np.flatnonzero(np.logical_and(self._slots, other._slots))
        return self._slots[voxels] - 1, other._slots[voxels] - 1

    def find_first_seen(
        self, queries: NDArray[Any], radius_m: float, times_s: NDArray[np.float32] | None = None
    ) -> NDArray[np.float32]:
        """Return the earliest time in each query's voxel or within `radius_m`; inf if none.

        `times_s` replaces `first_seen_s`.
        """
        times_s = self._times_s if times_s is None else times_s
        return _find_first_seen(
            queries, radius_m, self.voxels, self._slots, self._positions, times_s
        )

    def match_surface(self, surface: Surface, max_distance_m: float) -> Matches:
        """Return the points within `max_distance_m` of `surface`, by exact distance."""
        vertices, faces = triangles.convert_mesh(surface)
        pairs = _find_closest_faces(
            vertices, faces, max_distance_m, self.voxels, self._slots, self._positions
        )
        return Matches(*_measure_matches(pairs, vertices, faces, self._positions))


def match_points(points: NDArray[np.float32], surface: Surface, max_distance_m: float) -> Matches:
    """As `PointSet.match_surface`, for a few points that may share voxels."""
    vertices, faces = triangles.convert_mesh(surface)
    pairs = _search_all_faces(vertices, faces, max_distance_m, points)
    return Matches(*_measure_matches(pairs, vertices, faces, points))


@compile_kernel
def _find_first_seen(
    queries: NDArray[Any],
    radius_m: float,
    voxels: Lattice,
    slots: NDArray[np.int32],
    positions: NDArray[np.float32],
    times_s: NDArray[np.float32],
) -> NDArray[np.float32]:
    result = np.full(len(queries), np.inf, dtype=np.float32)
    for index in range(len(queries)):
        query = get_row(queries, index)
        own_voxel = find_cube(voxels, query)
        for x in get_index_range(voxels, 0, query, query, query, radius_m):
            for y in get_index_range(voxels, 1, query, query, query, radius_m):
                for z in get_index_range(voxels, 2, query, query, query, radius_m):
                    voxel = flatten_index(voxels, x, y, z)
                    point = slots[voxel] - 1
                    if point < 0:
                        continue
                    offset = subtract(query, get_row(positions, point))
                    if voxel == own_voxel or dot(offset, offset) <= radius_m**2:
                        result[index] = min(result[index], times_s[point])
    return result


@compile_kernel
def _find_closest_faces(
    vertices: NDArray[np.float32],
    faces: NDArray[np.int32],
    max_distance_m: float,
    voxels: Lattice,
    slots: NDArray[np.int32],
    positions: NDArray[np.float32],
) -> NDArray[np.int32]:
    """Return a (point, closest face) row for each point within `max_distance_m` of the mesh."""
    if len(faces) == 0:
        return np.empty((0, 2), dtype=np.int32)
    low, high = triangles.compute_point_bounds(vertices)
    xs = get_index_range(voxels, 0, low, low, high, max_distance_m)
    ys = get_index_range(voxels, 1, low, low, high, max_distance_m)
    zs = get_index_range(voxels, 2, low, low, high, max_distance_m)
    # Per voxel in the surface's bounds: the distance so far, and its point and face.
    closest_m2 = np.full((len(xs), len(ys), len(zs)), np.nextafter(max_distance_m**2, np.inf))
    closest = np.full((len(xs), len(ys), len(zs), 2), -1, dtype=np.int32)
    for face in range(len(faces)):
        a, b, c = triangles.get_corners(vertices, faces, face)
        low, high = triangles.compute_bounds(a, b, c)
        face_ys = get_index_range(voxels, 1, a, b, c, max_distance_m)
        face_zs = get_index_range(voxels, 2, a, b, c, max_distance_m)
        for x in get_index_range(voxels, 0, a, b, c, max_distance_m):
            for y in face_ys:
                for z in face_zs:
                    point = slots[flatten_index(voxels, x, y, z)] - 1
                    if point < 0:
                        continue
                    i, j, k = x - xs.start, y - ys.start, z - zs.start
                    position = get_row(positions, point)
                    box_m2 = triangles.compute_squared_box_distance(position, low, high)
                    if box_m2 > closest_m2[i, j, k] + triangles.CULLING_MARGIN_M**2:
                        continue
                    distance_m2, _, _ = triangles.find_closest_point(position, a, b, c)
                    if distance_m2 < closest_m2[i, j, k]:
                        closest_m2[i, j, k] = distance_m2
                        closest[i, j, k, 0], closest[i, j, k, 1] = point, face
    pairs = closest.reshape(-1, 2)
    return pairs[pairs[:, 0] >= 0]


@compile_kernel
def _search_all_faces(
    vertices: NDArray[np.float32],
    faces: NDArray[np.int32],
    max_distance_m: float,
    positions: NDArray[np.float32],
) -> NDArray[np.int32]:
    """Return the same rows as `_find_closest_faces`, without an index."""
    low, high = triangles.compute_point_bounds(vertices)
    pairs = np.full((len(positions), 2), -1, dtype=np.int32)
    for point in range(len(positions)):
        position, closest_m2 = get_row(positions, point), max_distance_m**2
        if triangles.compute_squared_box_distance(position, low, high) > closest_m2:
            continue
        for face in range(len(faces)):
            a, b, c = triangles.get_corners(vertices, faces, face)
            distance_m2, _, _ = triangles.find_closest_point(position, a, b, c)
            if distance_m2 <= closest_m2:
                closest_m2, pairs[point, 0], pairs[point, 1] = distance_m2, point, face
    return pairs[pairs[:, 0] >= 0]


@compile_kernel
def _measure_matches(
    pairs: NDArray[np.int32],
    vertices: NDArray[np.float32],
    faces: NDArray[np.int32],
    positions: NDArray[np.float32],
) -> tuple[NDArray[np.int32], NDArray[np.float32], NDArray[np.int32], NDArray[np.float32]]:
    """Return the fields of `Matches` for (point, face) pairs."""
    distances_m = np.empty(len(pairs), dtype=np.float32)
    closest_points = np.empty((len(pairs), 3), dtype=np.float32)
    for row in range(len(pairs)):
        position, face = get_row(positions, pairs[row, 0]), pairs[row, 1]
        a, b, c = triangles.get_corners(vertices, faces, face)
        distance_m2, u, v = triangles.find_closest_point(position, a, b, c)
        distances_m[row] = np.sqrt(distance_m2)
        closest_points[row] = triangles.interpolate_corners(a, b, c, u, v)
    return pairs[:, 0].copy(), distances_m, pairs[:, 1].copy(), closest_points
