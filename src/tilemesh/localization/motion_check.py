"""Checks the odometry against the depth images of the last few seconds.

If a frame sees through many earlier surface points or the reverse, and one turn or one translation
would make it fit, the pose is wrong. No such motion explains a change of the building. One frame
seldom determines the motion, so it is not applied. After a step that may hide a jump of any size,
the conflicts need no explanation.
"""

import itertools
import math
import statistics
from collections import deque
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.localization.planes import Doubles, compute_projections, transform_vector
from tilemesh.localization.pose_filter import rotate_offset
from tilemesh.model.kernel import ChargeOperations, Floats, Integers, Records, as_int
from tilemesh.protocol.hardware import SensorFrame

_WINDOW_FRAME_COUNT: Final = 16
_NOISE_FACTOR: Final = 3
_GRID_SIZE: Final = 12
_HISTORY_FRAME_COUNT: Final = 10
"""A scanning scout turns once in fewer frames."""
_THUMBNAIL_PIXEL_COUNT: Final = 16 * 12
_DEPTH_UNIT_M: Final = 0.001
_MAX_DEPTH_M: Final = 65.0
"""Beyond any sensor's range, so it stands for inf."""
_FRAME_DTYPE: Final = np.dtype(
    [
        ("camera", np.float64, 3),  # the position without `total_jump`
        ("total_jump", np.float64, 3),  # the sum of the jumps undone so far
        ("unprojection", np.float64, (3, 3)),
        ("thumbnail_projection", np.float64, (3, 3)),
        ("shape", np.int32, 2),
        ("grid_depths", np.uint16, _GRID_SIZE**2),  # in `_DEPTH_UNIT_M`; 0 where invalid
        ("thumbnail", np.uint16, _THUMBNAIL_PIXEL_COUNT),  # see `_pool_depths`
        ("thumbnail_shape", np.int32, 2),
        ("thumbnail_focal_length", np.float64),
    ]
)
_COMPARE_OPERATIONS: Final = 30 * _HISTORY_FRAME_COUNT * _GRID_SIZE**2
_TOLERANCE_FACTOR: Final = 4
"""Of the position's jitter."""
_ANGLE_FACTOR: Final = 2
"""Of the attitude's jitter."""
_TOLERANCE_SHARE: Final = 0.02
"""Of the depth, on top of that."""
_RANGE_MARGIN_M: Final = 0.5
_MIN_CONFLICT_COUNT: Final = 8
_MAX_OUTLIER_COUNT: Final = 2
"""Of the conflicts between two frames."""
_CONFLICT_DECAY: Final = 0.9
"""Per frame, so that outliers do not add up over a series of unverified steps."""
_MAX_THIN_WIDTH_M, _THIN_DEPTH_RATIO = 0.08, 1.25
_MAX_THIN_PIXEL_M: Final = 0.2
"""A wider pixel does not tell a bar from a column."""
_MIN_GAIN_COUNT: Final = 6
_STEPS_M: Final = np.linspace(-0.75, 0.75, 11)
_CANDIDATES: Final = np.array(
    [(0, 0, 0, yaw_rad) for yaw_rad in np.radians(np.arange(-180, 180, 2))]
    + [(x, y, 0, 0) for x, y in itertools.product(_STEPS_M, repeat=2)]
    + [(0, 0, z, 0) for z in _STEPS_M]
)
"""Errors of the pose in x, y, z and yaw."""
_IS_JITTER: Final = np.linalg.norm(_CANDIDATES / (0.25, 0.25, 0.25, math.radians(3)), axis=1) < 1
_JUMP_ERRORS: Final = np.concatenate([size_m * np.eye(3) for size_m in (-0.5, -0.2, 0.2, 0.5)])
"""Errors of a jump's estimate, which has the jitter of three poses and any change of velocity."""
_MAX_JUMP_ERROR_M: Final = float(_JUMP_ERRORS.max())

_Image = tuple[Floats, Doubles, float, float, tuple[float, float]]
"""Depths, projection, range, focal length, and the tolerances for jitter in metres and radians."""


class MotionCheck:
    def __init__(self, charge_operations: ChargeOperations) -> None:
        self._charge_operations = charge_operations
        self._conflict_counts: deque[float] = deque([math.inf], _WINDOW_FRAME_COUNT)
        self._frames = np.zeros(_HISTORY_FRAME_COUNT, _FRAME_DTYPE)
        """Oldest first."""
        self._times_s = deque([0.0] * _HISTORY_FRAME_COUNT, _HISTORY_FRAME_COUNT)
        self._total_jump = np.zeros(3)
        self._unverified_count = 0
        """The frames of the history that precede a step that may hide a jump."""
        self._step_conflict_count = 0.0
        self._is_jump_ambiguous = False
        """Whether depths since the last checked frame favour flight without refuting a jump."""
        self.noise = 0.0, 0.0
        """Of one frame's position and attitude, which the owner estimates."""
        self.is_unexplained = False
        """No motion explained the latest wrong pose, so a moving object may have caused it."""
        self.nbytes = self._frames.nbytes

    def mark_step_unverified(self) -> None:
        """Compare the frames so far with each of the next ones, in both directions."""
        if not self._unverified_count:
            self._step_conflict_count = 0.0
        self._unverified_count = _HISTORY_FRAME_COUNT

    def check_frame(self, now: float, frame: SensorFrame, jump: Doubles | None) -> float | None:
        """If the pose is wrong, return the time of the latest frame that contradicts it.

        `jump` is the part of the odometry's step that has been undone. If `verify_jump` found it
        ambiguous, the pose counts as wrong.
        """
        self._total_jump += 0 if jump is None else jump
        depth = np.ascontiguousarray(frame.depth, np.float32)
        unprojection, projection = compute_projections(frame)
        margins = _TOLERANCE_FACTOR * self.noise[0], _ANGLE_FACTOR * self.noise[1]
        image = depth, projection, float(frame.range_m), float(frame.intrinsics[0]), margins
        latest = self._create_record(frame, image, unprojection)
        if latest.tobytes() == self._frames[-1:].tobytes():
            return None  # A repeated frame would evict the frames from before the repetition.
        offsets = _compute_offsets(self._frames, frame.position - self._total_jump)
        index = self._find_contradicting_frame(latest, offsets, image)
        trusted_s = None if index is None else self._times_s[index]
        self.is_unexplained = False
        if trusted_s is None and self._unverified_count:
            trusted_s = self._verify_step(latest, offsets, image)
            self.is_unexplained = trusted_s is not None
        if trusted_s is None and jump is not None and self._is_jump_ambiguous:
            trusted_s = self._times_s[-1]
        self._is_jump_ambiguous = False
        self._frames[:-1], self._frames[-1:] = self._frames[1:], latest
        self._times_s.append(now)
        if trusted_s is not None:
            self.keep_latest_frame()
        return trusted_s

    def keep_latest_frame(self) -> None:
        """Discard the earlier frames, whose pose has another error."""
        self._frames["grid_depths"][:-1], self._frames["thumbnail"][:-1] = 0, 0
        self._unverified_count = 0

    def verify_jump(self, frame: SensorFrame, jump: Doubles) -> bool | None:
        """Return whether `frame` fits the earlier ones better without `jump`, or None if unclear.

        Only points that are in view from both positions count, since a shorter step overlaps more.
        `jump` is an estimate, so a point refutes it only if `frame` sees through the point with
        all of `_JUMP_ERRORS`. An occluded point refutes nothing.
        """
        self._charge_operations((2 + len(_JUMP_ERRORS)) * _COMPARE_OPERATIONS)
        flown_residuals = self._compute_residuals(frame, np.zeros(3))
        jump_residuals = min_residuals = self._compute_residuals(frame, jump)
        for error in _JUMP_ERRORS:
            min_residuals = np.fmin(min_residuals, self._compute_residuals(frame, jump + error))
        fits_flight = (abs(flown_residuals) < 1) & (abs(jump_residuals) >= 1)
        is_refuting = fits_flight & (min_residuals >= 1)
        flown_count = int(fits_flight.sum())
        jump_count = int(((abs(jump_residuals) < 1) & (abs(flown_residuals) >= 1)).sum())
        if _is_clear_majority(int(is_refuting.sum()), jump_count):
            return False
        self._is_jump_ambiguous |= _is_clear_majority(flown_count, jump_count)
        return True if _is_clear_majority(jump_count, flown_count) else None

    def _compute_residuals(self, frame: SensorFrame, jump: Doubles) -> Doubles:
        """Return each point's depth error without `jump`, in tolerances, or NaN if out of view."""
        camera = frame.position - jump - self._total_jump
        offsets = _compute_offsets(self._frames, camera).reshape(-1, 3)
        points = offsets @ compute_projections(frame)[1].T
        is_out_of_range = np.linalg.norm(offsets, axis=1) > frame.range_m - _RANGE_MARGIN_M
        points[is_out_of_range | (points[:, 2] <= 0)] = np.nan
        pixels = np.rint(points[:, 1::-1] / points[:, 2:])
        is_visible = ((pixels >= 0) & (pixels < frame.depth.shape)).all(axis=1)
        rows, columns = pixels[is_visible].astype(int).T
        depths_m = points[is_visible, 2]
        tolerances_m = _TOLERANCE_FACTOR * self.noise[0] + _TOLERANCE_SHARE * depths_m
        residuals = np.full(len(points), np.nan)
        residuals[is_visible] = (frame.depth[rows, columns] - depths_m) / tolerances_m
        return residuals

    def _create_record(self, frame: SensorFrame, image: _Image, unprojection: Doubles) -> Records:
        depth, projection, _, focal_length, _ = image
        records = np.zeros(1, _FRAME_DTYPE)
        record, step = records[0], math.ceil(math.sqrt(depth.size / _THUMBNAIL_PIXEL_COUNT))
        record["camera"], record["total_jump"] = frame.position - self._total_jump, self._total_jump
        record["unprojection"], record["shape"] = unprojection, depth.shape
        _sample_depths(depth, focal_length, record["grid_depths"])
        thumbnail, shift = _pool_depths(depth, step), (1 - step) / (2 * step)
        if min(depth.shape) >= _GRID_SIZE:  # Sparser rays give false conflicts.
            record["thumbnail"][: thumbnail.size] = np.rint(thumbnail.ravel() / _DEPTH_UNIT_M)
        record["thumbnail_shape"] = thumbnail.shape
        scaling = np.array([[1 / step, 0, shift], [0, 1 / step, shift], [0, 0, 1]])
        record["thumbnail_projection"] = scaling @ projection
        record["thumbnail_focal_length"] = focal_length / step
        return records

    def _verify_step(self, latest: Records, offsets: Floats, image: _Image) -> float | None:
        """Return the time of a frame before the unverified step, once the later ones refute it."""
        self._charge_operations(2 * _COMPARE_OPERATIONS)
        frames = self._frames[: self._unverified_count]
        has_jump = (frames["total_jump"] != self._total_jump).any(axis=1)
        conflicts = _compare_frames(frames, offsets, latest, np.zeros(4), image)[:, 1]
        if has_jump.any():
            image = (*image[:4], (image[4][0] + _MAX_JUMP_ERROR_M, image[4][1]))
            counts = _compare_frames(frames, offsets, latest, np.zeros(4), image)
            conflicts = np.where(has_jump, counts[:, 1], conflicts)
        self._unverified_count -= 1
        outlier_count = _MAX_OUTLIER_COUNT + statistics.median(self._conflict_counts)
        excesses = (conflicts - outlier_count).clip(0)
        self._step_conflict_count = _CONFLICT_DECAY * self._step_conflict_count + excesses.sum()
        if self._step_conflict_count <= _MIN_CONFLICT_COUNT:
            return None
        return self._times_s[int(np.flatnonzero(_NOISE_FACTOR * excesses >= excesses.max())[-1])]

    def _find_contradicting_frame(
        self, latest: Records, offsets: Floats, image: _Image
    ) -> int | None:
        self._charge_operations(2 * _COMPARE_OPERATIONS)
        counts = _compare_frames(self._frames, offsets, latest, np.zeros(4), image)
        conflicts, usual_count = counts[:, 1], statistics.median(self._conflict_counts)
        self._conflict_counts.append(int(conflicts.sum()))
        if self._conflict_counts[-1] <= _MIN_CONFLICT_COUNT + _NOISE_FACTOR * usual_count:
            return None
        self._charge_operations(2 * _COMPARE_OPERATIONS * len(_CANDIDATES))
        # The frames after the last one with many conflicts may share the error.
        index = int(np.flatnonzero(_NOISE_FACTOR * conflicts >= conflicts.max())[-1])
        agreement_count, conflict_count = counts[: index + 1].sum(axis=0)
        frames = self._frames[: index + 1]
        counts = np.array(
            [_compare_frames(frames, offsets, latest, error, image).sum(0) for error in _CANDIDATES]
        )
        is_resolved = counts[:, 1] < conflict_count / 4
        # In clutter, some candidate gains a few agreements by chance.
        min_gain_count = _MIN_GAIN_COUNT + 2 * _NOISE_FACTOR * usual_count
        is_explained = is_resolved & (counts[:, 0] > agreement_count + min_gain_count)
        if not is_explained.any() or is_resolved[_IS_JITTER].any():
            return None
        return index


@compile_kernel
def _pool_depths(depth: Floats, step: int) -> Floats:
    """Return each block's second smallest valid depth, which keeps thin objects, not outliers."""
    pooled = np.zeros((depth.shape[0] // step, depth.shape[1] // step), np.float32)
    for row, column in np.ndindex(pooled.shape):
        first_m, second_m, count = np.inf, np.inf, 0
        for i in range(row * step, (row + 1) * step):
            for j in range(column * step, (column + 1) * step):
                if depth[i, j] > 0:
                    second_m = min(second_m, max(first_m, depth[i, j]))
                    first_m, count = min(first_m, depth[i, j]), count + 1
        if count:
            pooled[row, column] = min(second_m if count > 1 else first_m, _MAX_DEPTH_M)
    return pooled


def _is_clear_majority(count: int, other_count: int) -> bool:
    return count >= _MIN_CONFLICT_COUNT + _NOISE_FACTOR * other_count


@compile_kernel
def _locate_grid_pixel(index: int, height: int, width: int) -> tuple[int, int]:
    row = int((index // _GRID_SIZE + 0.5) * height / _GRID_SIZE)
    return row, int((index % _GRID_SIZE + 0.5) * width / _GRID_SIZE)


@compile_kernel
def _is_thin(depths: Floats, column: int, focal_length: float) -> bool:
    """Return whether a reading of a row has farther ones on both sides, within a bar's width."""
    reach = 1 + int(min(focal_length * _MAX_THIN_WIDTH_M / depths[column], len(depths)))
    has_left = has_right = False
    for other in range(max(column - reach, 0), min(column + reach + 1, len(depths))):
        is_farther = depths[other] > _THIN_DEPTH_RATIO * depths[column]
        has_left |= is_farther and other < column
        has_right |= is_farther and other > column
    return bool(has_left and has_right)


@compile_kernel
def _sample_depths(depth: Floats, focal_length: float, grid_depths: NDArray[np.uint16]) -> None:
    """Omit upright bars, which fall between the rays of another frame."""
    for index in range(_GRID_SIZE**2):
        row, column = _locate_grid_pixel(index, depth.shape[0], depth.shape[1])
        is_valid = 0 < depth[row, column] < _MAX_DEPTH_M
        if is_valid and depth[row, column] < _MAX_THIN_PIXEL_M * focal_length:
            is_valid = not _is_thin(depth[row], column, focal_length)
        grid_depths[index] = round(depth[row, column] / _DEPTH_UNIT_M) if is_valid else 0


@compile_kernel
def _compute_offsets(frames: Records, camera: Doubles) -> Floats:
    """Return (frame, point, 3): the surface points of each frame's grid, relative to `camera`."""
    offsets = np.empty((len(frames), _GRID_SIZE**2, 3), np.float32)
    for frame_index, frame in enumerate(frames):
        height, width = as_int(frame["shape"][0]), as_int(frame["shape"][1])
        translation, unprojection = frame["camera"] - camera, frame["unprojection"]
        for index, units in enumerate(frame["grid_depths"]):
            depth_m = units * _DEPTH_UNIT_M if units else np.nan
            row, column = _locate_grid_pixel(index, height, width)
            ray = transform_vector(unprojection, (float(column), float(row), 1.0))
            for axis in range(3):
                offsets[frame_index, index, axis] = ray[axis] * depth_m + translation[axis]
    return offsets


@compile_kernel
def _compare_offsets(offsets: Floats, error: Doubles, image: _Image, is_dense: bool) -> Integers:
    """Count each frame's points that `image` sees, and that it sees through, if it has `error`.

    Conflicts at one pixel count once, since its ray may have missed one thin object. Unless the
    sensor `is_dense`, it has too few pixels to notice a turn then.
    """
    depth, image_projection, max_range_m, focal_length, (margin_m, margin_rad) = image
    height, width = depth.shape
    counts = np.zeros((len(offsets), 2), np.int64)
    conflict_pixels = np.empty(_GRID_SIZE**2, np.int32)
    projection, point = np.empty((3, 3)), np.empty(3)
    for axis in range(3):
        projection[axis] = rotate_offset(image_projection[axis], -error[3])
    for index, offset in enumerate(offsets.reshape(-1, 3)):
        for axis in range(3):
            point[axis] = offset[axis] + error[axis]
        u, v, depth_m = transform_vector(projection, point)
        range_m = math.sqrt(point[0] ** 2 + point[1] ** 2 + point[2] ** 2)
        if not (depth_m > 0 and range_m < max_range_m - _RANGE_MARGIN_M):
            continue
        # The jitter of the pose moves a point across the ray too, which matters at a grazing angle.
        radius = 1 + int(focal_length * math.hypot(margin_m / depth_m, margin_rad) + 0.5)
        u, v = u / depth_m + 0.5, v / depth_m + 0.5
        if not (radius <= u < width - radius and radius <= v < height - radius):
            continue
        row, column = int(v), int(u)
        tolerance_m, seen_m = margin_m + _TOLERANCE_SHARE * depth_m, depth[row, column]
        is_conflict = True
        for i in range(row - radius, row + radius + 1, radius):
            for j in range(column - radius, column + radius + 1, radius):
                is_conflict &= depth[i, j] > depth_m + tolerance_m
        frame_counts, pixel = counts[index // _GRID_SIZE**2], row * width + column
        frame_counts[0] += abs(seen_m - depth_m) < tolerance_m
        if is_conflict and not (is_dense and pixel in conflict_pixels[: frame_counts[1]]):
            conflict_pixels[frame_counts[1]] = pixel
            frame_counts[1] += 1
    return counts


@compile_kernel
def _compare_frames(
    frames: Records, offsets: Floats, latest: Records, error: Doubles, image: _Image
) -> Integers:
    """Add to `_compare_offsets` the points of `latest` in the thumbnail of each of `frames`."""
    is_dense = min(image[0].shape) >= _GRID_SIZE
    counts = _compare_offsets(offsets[: len(frames)], error, image, is_dense)
    latest_offsets, translation = _compute_offsets(latest, latest[0]["camera"].copy()), np.zeros(4)
    for offset in latest_offsets[0]:
        offset[0], offset[1], _ = rotate_offset(offset, -error[3])
    for index, frame in enumerate(frames):
        height, width = as_int(frame["thumbnail_shape"][0]), as_int(frame["thumbnail_shape"][1])
        depth = np.empty((height, width), np.float32)
        for pixel in range(height * width):
            depth[pixel // width, pixel % width] = frame["thumbnail"][pixel] * _DEPTH_UNIT_M
        projection, focal_length = (
            frame["thumbnail_projection"].copy(),
            frame["thumbnail_focal_length"],
        )
        translation[:3] = latest[0]["camera"] - frame["camera"] - error[:3]
        thumbnail = depth, projection, image[2], focal_length, image[4]
        counts[index] += _compare_offsets(latest_offsets, translation, thumbnail, is_dense)[0]
    return counts
