"""Compares a scout's recent depth images with the map, ray by ray, at a pose that planes suggest.

Walls, columns and slabs repeat from bay to bay and from floor to floor, so their planes fit many
poses. Rubble, vehicles and holes do not repeat, but most of them give no planes.
"""

import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.localization.planes import Doubles, WindowImage, transform_vector
from tilemesh.localization.scan_matching import DIRECTION_COLUMN, PoseShift, Reference
from tilemesh.model.field.layout import get_direction_sign
from tilemesh.model.kernel import ChargeOperations, Floats, Integers
from tilemesh.protocol.geometry import compute_yaw_rotation

_FRAME_COUNT, _MAX_FRAME_COUNT = 32, 64
"""Of `_PIXEL_COUNT` pixels each. A smaller sensor keeps more frames."""
_PIXEL_COUNT: Final = 16 * 12
_POSE_BYTES: Final = 100
_PATCH_OPERATIONS, _PIXEL_OPERATIONS = 25, 60
"""Per frame."""
_MAX_AGREEING_GAP_M, _MIN_CONFLICT_GAP_M = 0.15, 0.3
_MAX_LATERAL_M: Final = 0.3
_MIN_INCIDENCE_SINE: Final = 0.25
_PADDING_M: Final = _MAX_AGREEING_GAP_M * np.concatenate([np.eye(3), -np.eye(3)])
_CELL_M: Final = 0.5
_NEIGHBORHOOD_M: Final = (0.75, 0.75, 0.1, 0.5)
"""In the columns of a patch, so that a neighbour also has its direction."""
_INTERIOR_COUNT: Final = 9
"""The patches in the neighbourhood of one that is not at an edge, which a ray may just miss."""
_MAX_CONFLICT_COUNT, _MAX_CONFLICT_FRACTION = 4, 0.005
"""Outliers and edges explain this many conflicts, plus this fraction of the agreeing cells."""
_HOLE_DEPTH_M: Final = 0.12
_DEBRIS_RADIUS_M: Final = 2.0
"""The horizontal distance from a new hole within which its debris lies."""


class DepthAgreement(NamedTuple):
    agreement_count: int
    """Of cells."""
    objects: Doubles
    """The centres of the free cells in which two rays end."""
    holes: Doubles
    """A point just inside the slab, for each of its cells that rays pass through."""

    def is_refuted(self, *, allows_collapse: bool = False) -> bool:
        """A collapse explains holes, and the debris under them."""
        conflict_count = len(self.objects) + len(self.holes)
        if allows_collapse:
            x, y, z = (self.objects[:, None] - self.holes).transpose(2, 0, 1)
            conflict_count = (~((np.hypot(x, y) < _DEBRIS_RADIUS_M) & (z < 0)).any(axis=1)).sum()
        return conflict_count > _MAX_CONFLICT_COUNT + _MAX_CONFLICT_FRACTION * self.agreement_count


class DepthHistory:
    def __init__(self, charge_operations: ChargeOperations) -> None:
        self._charge_operations = charge_operations
        self._frames: list[tuple[NDArray[np.float16], Doubles, Doubles]] = []
        """The depths, camera and unprojection of each, oldest first."""

    @property
    def nbytes(self) -> int:
        return sum(depth.nbytes + _POSE_BYTES for depth, _, _ in self._frames)

    @property
    def height_m(self) -> float:
        """Of the latest frame's camera, or NaN without one."""
        return float(self._frames[-1][1][2]) if self._frames else math.nan

    def add_frame(self, image: WindowImage, camera: Doubles, rotation: Doubles) -> None:
        """`camera` and `rotation` take `image` to the corrected coordinates."""
        step = math.ceil(math.sqrt(image.depth.size / _PIXEL_COUNT))
        first = min(step // 2, min(image.depth.shape) - 1)
        readings = image.depth[first::step, first::step]
        is_valid = (readings > 0) & (readings <= image.range_m)
        depth = np.where(is_valid, readings, 0).astype(np.float16)
        scaling = np.array([[step, 0, first], [0, step, first], [0, 0, 1]])
        self._frames.append((depth, camera, rotation @ image.unprojection @ scaling))
        del self._frames[: -min(_FRAME_COUNT * _PIXEL_COUNT // depth.size, _MAX_FRAME_COUNT)]

    def compare_frames(self, reference: Reference, shift: PoseShift) -> DepthAgreement:
        patches, rotation = reference.patches, compute_yaw_rotation(shift.yaw_rad)
        votes = np.zeros(len(patches), np.int64)
        hits: list[Doubles] = [np.zeros((0, 3))]
        for stored_depth, stored_camera, stored_unprojection in self._frames:
            depth, camera = stored_depth.astype(np.float32), shift.transform_points(stored_camera)
            unprojection = rotation @ stored_unprojection
            self._charge_operations(
                _PATCH_OPERATIONS * len(patches) + _PIXEL_OPERATIONS * depth.size
            )
            projection = np.asarray(np.linalg.inv(unprojection), np.float64)
            _vote_on_patches(patches, depth, camera, unprojection, projection, votes)
            rows, columns = np.nonzero(depth)
            rays = np.column_stack([columns, rows, np.ones(len(rows))]) @ unprojection.T
            hits.append(np.asarray(camera + rays * depth[rows, columns, None], np.float64))
        free_hits = np.concatenate(hits)
        for offset_m in _PADDING_M:
            free_hits = free_hits[reference.are_free(free_hits + offset_m)]
        cells, hit_counts = np.unique(free_hits // _CELL_M, axis=0, return_counts=True)
        objects = (cells[hit_counts > 1] + 0.5) * _CELL_M
        slabs = patches[patches[:, DIRECTION_COLUMN] >= 4, :4]
        holes = np.array(
            [
                patch
                for patch in slabs[votes[patches[:, DIRECTION_COLUMN] >= 4] < -1]
                if (np.abs(slabs - patch) < _NEIGHBORHOOD_M).all(axis=1).sum() >= _INTERIOR_COUNT
            ]
        ).reshape(-1, 4)
        holes[:, 2] += _HOLE_DEPTH_M * np.where(holes[:, DIRECTION_COLUMN] == 4, -1, 1)
        return DepthAgreement(int((votes > 0).sum()), objects, holes[:, :3].astype(float))


@compile_kernel
def _vote_on_patches(
    patches: Floats,
    depth: Floats,
    camera: Doubles,
    unprojection: Doubles,
    projection: Doubles,
    votes: Integers,
) -> None:
    """Add 1 to a patch's `votes` if the nearest ray ends on it, and -1 if that passes through."""
    for index, patch in enumerate(patches):
        offset = patch[0] - camera[0], patch[1] - camera[1], patch[2] - camera[2]
        u, v, depth_m = transform_vector(projection, offset)
        direction = int(patch[DIRECTION_COLUMN])
        axis, sign = direction >> 1, get_direction_sign(direction)
        distance_m = -sign * offset[axis]
        if depth_m <= 0 or distance_m < _MIN_INCIDENCE_SINE * depth_m:
            continue
        row, column = round(v / depth_m), round(u / depth_m)
        if not (0 <= row < depth.shape[0] and 0 <= column < depth.shape[1] and depth[row, column]):
            continue
        ray = transform_vector(unprojection, (float(column), float(row), 1.0))
        if sign * ray[axis] >= 0:
            continue
        plane_m, square_lateral_m2 = offset[axis] / ray[axis], 0.0
        for other in range(3):
            square_lateral_m2 += (ray[other] * plane_m - offset[other]) ** 2
        if square_lateral_m2 < _MAX_LATERAL_M**2:
            gap_m = (depth[row, column] / plane_m - 1) * distance_m
            votes[index] += int(abs(gap_m) < _MAX_AGREEING_GAP_M) - int(gap_m > _MIN_CONFLICT_GAP_M)
