"""Measures a mesh's rooms before its unit and up axis are known, in the file's coordinates.

Every sample is weighted by the area that it represents, so the number of triangles that model a
floor or a piece of furniture does not matter. The samples are the same in every run.
"""

from functools import cached_property
from typing import Final, NamedTuple

import numpy as np
from scipy.spatial.transform import Rotation

from tilemesh.graphics.raycast import MeshRayCaster
from tilemesh.graphics.triangles import compute_area_vectors
from tilemesh.world.arrays import FloatArray, IndexArray
from tilemesh.world.coordinates import ROTATIONS_TO_Z_UP, Axis
from tilemesh.world.mesh_import.openings import Passage, find_passages

_SAMPLE_COUNT: Final = 30_000
_AREA_EXPONENTS: Final = (0, 0.5, 1)
"""Faces are drawn by these powers of their area, to find both a lintel and the floor of a hall."""
_UPPER_QUANTILE: Final = 0.75
_THICK_SLAB_QUANTILE: Final = 0.9
_MAX_LAYER_COUNT: Final = 6
"""Of a slab: its finishes, its structure and a suspended ceiling."""
_ROOF_COSINE_RANGE: Final = (0.5, 0.996)
"""Slopes of 60 to 5 degrees."""
_MIN_ALIGNED_COSINE: Final = 0.999
_FURNITURE_HEIGHT_RANGE_M: Final = (0.35, 1.1)
_FURNITURE_RADII_M: Final = (0.3, 1.3)
"""From a point on a table or a bed: its top extends to the first, and ends before the second."""
_MIN_FURNITURE_HEADROOM_M: Final = 1.2
_PROBE_HEIGHT_M: Final = 0.05


class RoomSection(NamedTuple):
    """In the mesh's units."""

    headroom: float
    """The median by volume."""
    upper_headroom: float
    """Exceeds `headroom` where shelves fill most of the rooms, or beside a large atrium."""
    slab_thickness: float
    """The median by area of the solids below and above the rooms; 0 for single skins."""
    upper_slab_thickness: float
    """Along a horizontal axis, it is that of the outer walls rather than of the partitions."""


class RoomSurvey:
    """Measures the part of a mesh that is inside `box`, on demand."""

    def __init__(self, triangles: FloatArray, box: FloatArray) -> None:
        self._triangles, self._origin, self.extents = triangles, box[0], np.ptp(box, axis=0)
        self._epsilon = 1e-5 * self.extents.max()
        self._sections: dict[Axis, RoomSection] = {}

    def measure_section(self, up_axis: Axis) -> RoomSection:
        if up_axis not in self._sections:
            self._sections[up_axis] = self._measure_section(ROTATIONS_TO_Z_UP[up_axis])
        return self._sections[up_axis]

    @cached_property
    def facing_areas(self) -> FloatArray:
        """The mesh's projected area along each axis."""
        return np.asarray(np.abs(self._area_vectors).sum(axis=0))

    @cached_property
    def aligned_areas(self) -> FloatArray:
        """The area that is perpendicular to each axis, as a level floor is to the up axis."""
        areas = np.linalg.norm(self._area_vectors, axis=1)
        return np.asarray(areas @ (abs(self._area_vectors) > _MIN_ALIGNED_COSINE * areas[:, None]))

    def measure_roof_share(self, up_axis: Axis) -> float:
        """Return the share of the plan under a gable or a vault; negative for an inverted one."""
        rotation = ROTATIONS_TO_Z_UP[up_axis]
        normals, extents = self._area_vectors @ rotation.T, np.abs(rotation @ self.extents)
        cosines = np.abs(normals[:, 2]) / np.linalg.norm(normals, axis=1).clip(min=1e-30)
        is_sloped = (cosines > _ROOF_COSINE_RANGE[0]) & (cosines < _ROOF_COSINE_RANGE[1])
        heights = (self._clipped_triangles.mean(axis=1) - self.extents / 2) @ rotation[2]
        areas = np.abs(normals[:, 2]) * is_sloped * np.sign(heights)
        # Opposite slopes cancel, unlike that of a single oblique wall.
        slopes = normals[:, :2] * np.sign(normals[:, 2:]) * is_sloped[:, None]
        if np.linalg.norm(slopes.sum(axis=0)) > np.linalg.norm(slopes, axis=1).sum() / 2:
            return 0.0
        return float(areas.sum() / max(extents[:2].prod(), self._epsilon**2))

    def measure_furniture_area(self, up: FloatArray, scale: float) -> float:
        """Return the square metres of level tops, like a table's, with floor on three sides.

        `up` is a direction along an axis. Beams are too narrow or too long to count.
        """
        points, _, areas = self._sample_faces(up)
        is_top = self._measure_gaps(points, up) * scale > _MIN_FURNITURE_HEADROOM_M
        origins, areas = points[is_top] + up * _PROBE_HEIGHT_M / scale, areas[is_top]
        frame = self._find_wall_frame()
        sides = np.delete(frame, np.abs(frame @ up).argmax(), axis=0)
        level_counts, floor_counts = np.zeros((2, len(origins)))
        low_m, high_m = _FURNITURE_HEIGHT_RANGE_M
        for side in (*sides, *-sides):
            near_m, far_m = (
                self._measure_gaps(origins + side * radius_m / scale, -up) * scale - _PROBE_HEIGHT_M
                for radius_m in _FURNITURE_RADII_M
            )
            is_open = self._measure_gaps(origins, side) * scale > _FURNITURE_RADII_M[1]
            level_counts += np.abs(near_m) < _PROBE_HEIGHT_M
            floor_counts += is_open & (far_m > low_m) & (far_m < high_m)
        return float(areas[(level_counts == 4) & (floor_counts >= 3)].sum() * scale**2)

    @cached_property
    def passages(self) -> list[Passage]:
        frame, midpoints = self._find_wall_frame(), []
        for axis in frame:
            points = self._sample_faces(axis)[0]
            for direction in axis, -axis:
                lengths = self._measure_gaps(points, direction)
                is_closed = np.isfinite(lengths)
                midpoints.append(points[is_closed] + np.outer(lengths[is_closed] / 2, direction))
        return find_passages(self._caster, np.concatenate(midpoints), frame)

    @cached_property
    def _clipped_triangles(self) -> FloatArray:
        return np.asarray((self._triangles - self._origin).clip(0, self.extents))

    @cached_property
    def _area_vectors(self) -> FloatArray:
        return compute_area_vectors(self._clipped_triangles)

    @cached_property
    def _caster(self) -> MeshRayCaster:
        vertices = (self._triangles - self._origin).reshape(-1, 3).astype(np.float32)
        return MeshRayCaster(vertices, np.arange(len(vertices), dtype=np.int32).reshape(-1, 3))

    def _measure_section(self, rotation: FloatArray) -> RoomSection:
        up, extent = rotation[2], float(abs(rotation[2] @ self.extents))
        points, faces, areas = self._sample_faces(up)
        is_air = self._area_vectors[faces] @ up > 0
        # A room without a roof or a floor ends where the mesh does.
        bottom, top = sorted([0, up @ self.extents])
        gaps = self._measure_gaps(points, up)
        heights = np.minimum(gaps, top - points @ up).clip(0)
        is_lowest = np.isinf(self._measure_gaps(points, -up))
        depths = (points[is_lowest] @ up - bottom).clip(0)
        points = np.vstack([points, points[is_lowest] - np.outer(depths, up)])
        heights, areas = np.append(heights, depths), np.append(areas, areas[is_lowest])
        is_air = np.append(is_air, np.ones(len(depths), np.bool_))
        is_closed = np.append(np.isfinite(gaps), np.zeros(len(depths), np.bool_))
        centers = points + np.outer(heights / 2, up)
        sides = np.vstack([rotation[:2], -rotation[:2]])
        is_enclosed = np.all([self._caster.cast(centers, side)[1] >= 0 for side in sides], axis=0)
        volumes = areas * heights * (is_closed | is_enclosed)
        if not volumes.any():
            return RoomSection(extent, extent, 0.0, 0.0)
        # The inside of thick terrain can outweigh the rooms, but the winding may be inverted.
        air_volumes = volumes * is_air
        volumes = max(volumes, air_volumes, key=lambda item: _compute_quantile(heights, item, 0.5))
        headroom = _compute_quantile(heights, volumes, 0.5)
        is_room = (volumes > 0) & (heights >= headroom / 2)
        ceilings = (points + np.outer(heights, up))[is_room]
        slabs = np.concatenate(
            [
                self._measure_solids(points[is_room], -up, headroom / 2),
                self._measure_solids(ceilings, up, headroom / 2),
            ]
        )
        weights = np.tile(areas[is_room], 2) * (slabs > 0)
        return RoomSection(
            headroom,
            _compute_quantile(heights, volumes, _UPPER_QUANTILE),
            _compute_quantile(slabs, weights, 0.5),
            _compute_quantile(slabs, weights, _THICK_SLAB_QUANTILE),
        )

    def _measure_solids(
        self, points: FloatArray, direction: FloatArray, max_layer: float
    ) -> FloatArray:
        """Return the total thickness of the layers behind `points`, up to the next large gap."""
        thicknesses, indices = np.zeros(len(points)), np.arange(len(points))
        for _ in range(_MAX_LAYER_COUNT):
            origins = points[indices] + np.outer(thicknesses[indices], direction)
            layers = self._measure_gaps(origins, direction)
            indices = indices[layers < max_layer]
            thicknesses[indices] += layers[layers < max_layer]
        return thicknesses

    def _sample_faces(self, axis: FloatArray) -> tuple[FloatArray, IndexArray, FloatArray]:
        """Return points on the faces across `axis`, their faces and the area of each sample."""
        areas = np.abs(self._area_vectors @ axis)
        faces = np.flatnonzero(areas > np.linalg.norm(self._area_vectors, axis=1) / 2)
        if not len(faces):
            return np.zeros((0, 3)), faces, np.zeros(0)
        powers = areas[faces, None] ** np.array(_AREA_EXPONENTS)
        probabilities = (powers / powers.sum(axis=0)).mean(axis=1)
        random = np.random.default_rng(0)
        indices = random.choice(len(faces), _SAMPLE_COUNT, p=probabilities)
        faces, shares = faces[indices], random.dirichlet((1, 1, 1), _SAMPLE_COUNT)
        points = np.einsum("ij,ijk->ik", shares, self._clipped_triangles[faces])
        return points, faces, areas[faces] / probabilities[indices] / _SAMPLE_COUNT

    def _measure_gaps(self, points: FloatArray, direction: FloatArray) -> FloatArray:
        """Return the distance from each of `points` to the next face, or infinity."""
        distances = self._caster.cast(points + self._epsilon * direction, direction)[0]
        return np.asarray(distances.astype(np.float64) + self._epsilon)

    def _find_wall_frame(self) -> FloatArray:
        """Return the file's axes as rows, turned about the best aligned one to fit the walls."""
        index = int(self.aligned_areas.argmax())
        normals = self._area_vectors[:, (index + 1) % 3] + 1j * self._area_vectors[:, index - 1]
        angle = np.angle(np.abs(normals) @ np.exp(4j * np.angle(normals))) / 4
        return np.asarray(Rotation.from_rotvec(angle * np.eye(3)[index]).as_matrix().T)


def _compute_quantile(values: FloatArray, weights: FloatArray, quantile: float) -> float:
    if not weights.any():
        return 0.0
    return float(np.quantile(values, quantile, weights=weights, method="inverted_cdf"))
