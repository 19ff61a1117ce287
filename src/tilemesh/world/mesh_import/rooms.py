"""Measures a mesh's rooms before its unit and up axis are known, in the file's coordinates.

Every sample is weighted by the area that it represents, so the number of triangles that model a
floor or a piece of furniture does not matter. The samples are the same in every run.
"""

from functools import cached_property
from typing import Final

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
_MIN_ALIGNED_COSINE: Final = 0.999


class RoomSurvey:
    """Measures the part of a mesh that is inside `box`, on demand."""

    def __init__(self, triangles: FloatArray, box: FloatArray) -> None:
        self._triangles, self._origin, self.extents = triangles, box[0], np.ptp(box, axis=0)
        self._epsilon = 1e-5 * self.extents.max()
        self._headrooms: dict[Axis, float] = {}

    def measure_headroom(self, up_axis: Axis) -> float:
        """Return the median by volume, in the mesh's units."""
        if up_axis not in self._headrooms:
            self._headrooms[up_axis] = self._measure_headroom(ROTATIONS_TO_Z_UP[up_axis])
        return self._headrooms[up_axis]

    @cached_property
    def facing_areas(self) -> FloatArray:
        """The mesh's projected area along each axis."""
        return np.asarray(np.abs(self._area_vectors).sum(axis=0))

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

    def _measure_headroom(self, rotation: FloatArray) -> float:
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
            return max(extent, float(self._epsilon))
        # The inside of thick terrain can outweigh the rooms, but the winding may be inverted.
        return max(
            float(np.quantile(heights, 0.5, weights=weights, method="inverted_cdf"))
            for weights in (volumes, volumes * is_air)
            if weights.any()
        )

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
        areas = np.linalg.norm(self._area_vectors, axis=1)
        is_aligned = abs(self._area_vectors) > _MIN_ALIGNED_COSINE * areas[:, None]
        index = int((areas @ is_aligned).argmax())
        normals = self._area_vectors[:, (index + 1) % 3] + 1j * self._area_vectors[:, index - 1]
        angle = np.angle(np.abs(normals) @ np.exp(4j * np.angle(normals))) / 4
        return np.asarray(Rotation.from_rotvec(angle * np.eye(3)[index]).as_matrix().T)
