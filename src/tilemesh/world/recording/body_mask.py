"""Finds the pixels that show the camera's own carrier, such as a robot's bumper or a propeller.

Their depth stays constant while the camera moves. So does that of the floor under a ground robot,
or of a wall that it follows. But only the carrier is gone when another frame looks at its position.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy.ndimage import grey_closing, maximum_filter, minimum_filter
from scipy.spatial.transform import Rotation

from tilemesh.camera.images import RgbdImage, project_points
from tilemesh.graphics.pinhole import compute_pixel_rays
from tilemesh.world.arrays import FloatArray
from tilemesh.world.recording.frames import RecordedFrames

_SAMPLE_COUNT: Final = 24
_MIN_SAMPLE_COUNT: Final = 5
_DEPTH_TOLERANCE: Final = 0.05
_MIN_CONSTANT_SHARE: Final = 0.6
_MIN_VACATED_SHARE: Final = 0.4
"""Both are shares of the sampled frames that have a reading at the pixel."""
_MIN_VACATED_COUNT: Final = 4
_VIEWER_DISTANCES_M: Final = np.outer([-1, 1], [0.1, 0.2, 0.35, 0.5, 0.75, 1, 1.5, 2, 3]).ravel()
_METRES_PER_RADIAN: Final = 0.5
_MIN_CLEARANCE_M: Final = 0.08
_GROWTH_RAD: Final = 0.2
_MAX_DEPTH_RATIO: Final = 1.15
"""Between neighbouring pixels of one object."""
_MIN_WIDTH_PX: Final = 2
"""In the other frame. Its rays can pass on both sides of a narrower object, such as a rail."""
_ANGLE_TOLERANCE_RAD: Final = 0.09
"""All rays within it must pass a point, so that an error of the poses erases no floor or rail."""


def find_body(frames: RecordedFrames) -> RgbdImage | None:
    """Return the carrier's depth, 0 elsewhere, from one source's posed and unmasked frames."""
    turns_rad = Rotation.from_matrix(
        frames.rotations[:-1].transpose(0, 2, 1) @ frames.rotations[1:]
    ).magnitude()
    steps_m = np.linalg.norm(np.diff(frames.positions, axis=0), axis=1)
    travels_m = np.append(0, (steps_m + _METRES_PER_RADIAN * turns_rad).cumsum())
    indices = np.unique(travels_m.searchsorted(np.linspace(0, travels_m[-1], _SAMPLE_COUNT)))
    images = {int(index): frames.load_preview_image(index) for index in indices}
    first = images[0]
    depths = {i: item.depth for i, item in images.items() if item.depth.shape == first.depth.shape}
    if len(depths) < _MIN_SAMPLE_COUNT:
        return None
    stack = np.array(list(depths.values()))
    # Dark or very near surface often has no reading.
    reading_counts = np.count_nonzero(stack, axis=0)
    median = np.nanmedian(np.where((stack > 0) | (reading_counts == 0), stack, np.nan), axis=0)
    is_typical = np.abs(stack - median) < _DEPTH_TOLERANCE * median
    min_counts = np.maximum(_MIN_CONSTANT_SHARE * reading_counts, 1)
    if not (is_constant := is_typical.sum(axis=0) >= min_counts).any():
        return None
    rays = compute_pixel_rays(median.shape[1], median.shape[0], first.intrinsics)
    points = (rays * median.reshape(-1, 1))[is_constant.ravel()] / frames.records["depth_scale"][0]
    max_depths_m = points[:, 2] * _measure_widths(median)[is_constant] / _MIN_WIDTH_PX
    is_vacated = []
    for index, is_shown in zip(depths, is_typical[:, is_constant], strict=True):
        viewers = travels_m.searchsorted(travels_m[index] + _VIEWER_DISTANCES_M)
        world_points = points @ frames.rotations[index].T + frames.positions[index]
        passes = [
            _find_passed_points(frames, viewer, world_points, max_depths_m)
            for viewer in np.unique(viewers.clip(max=len(frames) - 1))
        ]
        is_vacated.append(is_shown & np.any(passes, axis=0))
    is_body = is_constant.copy()
    is_body[is_constant] = np.sum(is_vacated, axis=0) >= (
        _MIN_VACATED_SHARE * reading_counts[is_constant]
    ).clip(_MIN_VACATED_COUNT)
    # At the carrier's corners and the image's edges, other frames give no evidence.
    for _ in range(int(_GROWTH_RAD * first.intrinsics[0])):
        is_body |= is_constant & (median < _MAX_DEPTH_RATIO * maximum_filter(median * is_body, 3))
    return first._replace(depth=median * is_body) if is_body.any() else None


def _measure_widths(depth: NDArray[np.float32]) -> FloatArray:
    """Return a lower bound of the width, in pixels, of the object that each pixel shows."""
    depth, widths_px = np.where(depth > 0, depth, np.inf), np.zeros(depth.shape)
    for side_px in 2, 3, 5, 9, 17:
        widths_px[grey_closing(depth, side_px) < _MAX_DEPTH_RATIO * depth] = side_px
    return widths_px


def _find_passed_points(
    frames: RecordedFrames, index: int, world_points: FloatArray, max_depths_m: FloatArray
) -> NDArray[np.bool_]:
    """Return for each point whether frame `index` sees through it, from within `max_depths_m`."""
    depth, _, intrinsics = frames.load_preview_image(index)
    depth_m = depth / frames.records["depth_scale"][index]
    side_px = 2 * int(np.ceil(_ANGLE_TOLERANCE_RAD * intrinsics[0])) + 1
    nearest_m = minimum_filter(np.where(depth_m > 0, depth_m, np.inf), side_px, mode="constant")
    points = (world_points - frames.positions[index]) @ frames.rotations[index]
    rows, columns, is_inside = project_points(points, intrinsics, depth.shape)
    limits_m = points[:, 2] * (1 + _DEPTH_TOLERANCE) + _MIN_CLEARANCE_M
    is_measured = is_inside & (depth_m[rows, columns] > 0) & (points[:, 2] <= max_depths_m)
    return np.asarray(is_measured & (nearest_m[rows, columns] > limits_m))
