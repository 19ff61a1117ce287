"""Exact queries against the true surface: map precision, and which cells hold surface."""

import math
from typing import Any, Final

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
from tilemesh.graphics.vectors import cross, dot, get_row, subtract
from tilemesh.kernels import compile_kernel
from tilemesh.world.building import Building

SAMPLE_EDGE_M: Final = 0.15
"""Map triangles are divided until no edge is longer, and each part is sampled at its centroid."""


class TrueSurface:
    """The building's triangles, indexed by cube. A recording's points are degenerate triangles."""

    def __init__(self, building: Building, spacing_m: float, max_distance_m: float) -> None:
        self._vertices, self._faces = triangles.convert_mesh(building)
        if len(self._faces) == 0:
            self._faces = np.arange(len(self._vertices), dtype=np.int32).repeat(3).reshape(-1, 3)
        self._lattice = create_lattice(building.bounds, spacing_m, margin_m=8 * spacing_m)
        cubes, faces = _list_intersections(
            self._lattice, max_distance_m, self._vertices, self._faces
        )
        self._cube_faces = faces[np.argsort(cubes, kind="stable")]
        counts = np.bincount(cubes, minlength=count_cubes(self._lattice))
        self._cube_starts = np.concatenate([[0], np.cumsum(counts)])

    def measure_distances(self, points: NDArray[Any], sufficient_m: float) -> NDArray[np.float64]:
        """Return each point's distance, exact between `sufficient_m` and `max_distance_m`.

        Outside that interval the result is only on the correct side of it.
        """
        return _measure_distances(
            points,
            sufficient_m,
            self._lattice,
            self._cube_starts,
            self._cube_faces,
            self._vertices,
            self._faces,
        )

    def find_occupied_cells(self, cells: Lattice, depth_m: float) -> NDArray[np.bool_]:
        """Return, per cell, whether it holds surface more than `depth_m` inside its faces."""
        occupied = np.zeros(count_cubes(cells), dtype=np.bool_)
        # The extra 0.1 mm keeps float32 rounding from deciding surface at exactly `depth_m`.
        occupied[_list_intersections(cells, -depth_m - 1e-4, self._vertices, self._faces)[0]] = True
        return occupied


@compile_kernel
def sample_triangles(
    vertices: NDArray[np.float32], faces: NDArray[np.int32]
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return sample points on a mesh and the area that each one represents."""
    divisions = np.empty(len(faces), dtype=np.int64)
    for face in range(len(faces)):
        a, b, c = triangles.get_corners(vertices, faces, face)
        ab, bc, ca = subtract(b, a), subtract(c, b), subtract(a, c)
        longest = max(dot(ab, ab), dot(bc, bc), dot(ca, ca))
        divisions[face] = math.ceil(math.sqrt(longest) / SAMPLE_EDGE_M)
    points = np.empty(((divisions**2).sum(), 3))
    areas = np.empty(len(points))
    index = 0
    for face, count in enumerate(divisions):
        a, b, c = triangles.get_corners(vertices, faces, face)
        normal = cross(subtract(b, a), subtract(c, a))
        for row in range(count):
            for column in range(count):
                # Parts beyond the diagonal are mirrored onto the inverted parts inside it.
                u, v = (row + 1 / 3) / count, (column + 1 / 3) / count
                if row + column >= count:
                    u, v = 1.0 - u, 1.0 - v
                points[index] = triangles.interpolate_corners(a, b, c, u, v)
                areas[index] = 0.5 * math.sqrt(dot(normal, normal)) / count**2
                index += 1
    return points, areas


@compile_kernel
def _list_intersections(
    lattice: Lattice, margin_m: float, vertices: NDArray[np.float32], faces: NDArray[np.int32]
) -> tuple[NDArray[np.int32], NDArray[np.int32]]:
    """Return all (cube, face) pairs that intersect, with cubes extended by `margin_m`."""
    cubes, hits = [], []
    origin, spacing_m = lattice.origin, lattice.spacing_m
    for face in range(len(faces)):
        a, b, c = triangles.get_corners(vertices, faces, face)
        for x in get_index_range(lattice, 0, a, b, c, max(margin_m, 0.0)):
            for y in get_index_range(lattice, 1, a, b, c, max(margin_m, 0.0)):
                for z in get_index_range(lattice, 2, a, b, c, max(margin_m, 0.0)):
                    center = (
                        origin[0] + (x + 0.5) * spacing_m,
                        origin[1] + (y + 0.5) * spacing_m,
                        origin[2] + (z + 0.5) * spacing_m,
                    )
                    if triangles.intersects_cube(center, spacing_m / 2 + margin_m, a, b, c):
                        cubes.append(np.int32(flatten_index(lattice, x, y, z)))
                        hits.append(np.int32(face))
    return np.array(cubes), np.array(hits)


@compile_kernel
def _measure_distances(
    points: NDArray[Any],
    sufficient_m: float,
    lattice: Lattice,
    cube_starts: NDArray[np.int64],
    cube_faces: NDArray[np.int32],
    vertices: NDArray[np.float32],
    faces: NDArray[np.int32],
) -> NDArray[np.float64]:
    squared = np.full(len(points), np.inf)
    previous_face = 0
    for index in range(len(points)):
        point = get_row(points, index)
        cube = find_cube(lattice, point)
        if cube < 0:
            continue
        # Consecutive points are close together, so the previous match is tried first.
        for position in range(cube_starts[cube] - 1, cube_starts[cube + 1]):
            face = previous_face if position < cube_starts[cube] else cube_faces[position]
            a, b, c = triangles.get_corners(vertices, faces, face)
            squared[index] = min(squared[index], triangles.find_closest_point(point, a, b, c)[0])
            if squared[index] <= sufficient_m**2:
                previous_face = face
                break
    return np.asarray(np.sqrt(squared))
