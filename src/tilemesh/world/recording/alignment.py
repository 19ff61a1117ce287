"""Finds the camera's mount on the tracked body, and the offset between their clocks.

Both are fitted so that the points of one frame lie on the surface of a later one. The fit replaces
what the recording declares only if it explains the frames clearly better. A fit that the motion
does not determine is refused.
See journal/world/decisions/bag-faults.md.
"""

from collections.abc import Iterator
from copy import copy
from itertools import product
from typing import Final, NamedTuple

import numpy as np
from scipy.spatial.transform import Rotation

from tilemesh.camera.images import (
    compute_points_and_normals,
    project_points,
    subsample_depth,
)
from tilemesh.camera.mount import Mount, create_mount
from tilemesh.camera.trajectory import smooth_poses
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import BuildingSection
from tilemesh.world.arrays import FloatArray
from tilemesh.world.recording.calibration import (
    TUM_DEPTH_SCALE,
    PoseConvention,
    guess_convention,
    select_pairs,
)
from tilemesh.world.recording.frames import RecordedFrames, sample_indices
from tilemesh.world.recording.required_keys import RequiredKey
from tilemesh.world.recording.source import MAX_LAG_S, FrameSource
from tilemesh.world.recording.tracking import remove_frozen_frames

_LAGS_S: Final = np.linspace(-MAX_LAG_S, MAX_LAG_S, 21)
_START_ANGLES_DEG: Final = tuple(product(range(0, 360, 90), range(-80, 81, 40), range(0, 360, 45)))
"""Roll, pitch and yaw."""
_START_COUNT: Final = 4
_POINTS_PER_PAIR: Final = 200
_PATCHES_PER_SIDE: Final = 3
_MAX_ERROR: Final = 0.05
"""An error is a point's distance from the other frame's surface, as a share of its depth."""
_EXACT_COST: Final = 0.001
"""At or below it, nothing is searched."""
_MAX_FITTED_COST: Final = 0.012
_MIN_GAIN: Final = 0.1
"""The share of the cost that a fit must remove, beyond every other explanation."""
_DECISIVE_GAIN: Final = 0.5
"""Needed to overrule a declared mount, whose six parameters would also absorb other errors."""
_CLEAR_OFFSET_GAIN: Final = 0.25
"""Over every other mount and the opposite offset. Noise in the poses gives less."""
_MIN_OFFSET_GAIN: Final = 0.03
"""From the opposite offset to the declared one, and again from that to the fitted one."""
_MAX_SMALL_OFFSET_S: Final = 0.1
"""A larger offset must gain `_MIN_GAIN` over every rival, or noise may have set its size."""
_SMOOTHING_RADII_S: Final = (0.26, 0.58, 1.13)
"""No radius spaces the smoothing points by the period of a usual pose rate."""
_MIN_SMOOTHING_GAIN: Final = 0.05
_NEGLIGIBLE_COST: Final = 5e-5
_MIN_SHIFT_M: Final = 0.1
"""A declared value stays if the fit moves the map by less."""
_MIN_OVERLAP_SHARE: Final = 0.15
_MIN_PAIR_COUNT: Final = 8
_MIN_SENSITIVITIES: Final = np.array([0.003, *[0.01] * 3, *[0.003] * 3])
"""Error per second, radian and metre. Below it, the motion does not determine a parameter."""
_ITERATION_COUNT: Final = 15
_DERIVATIVE_STEP: Final = 2e-3
_DAMPING: Final = 1e-6
_TIME, _MOUNT = [0], [1, 2, 3, 4, 5, 6]
"""Indices of the parameters: the offset, the mount's rotation vector and its position."""


class _Alignment(NamedTuple):
    offset_s: float
    mount: Mount
    convention: PoseConvention
    """Of the body's poses. Its camera axes are part of `mount`."""
    depth_scale: float

    def add_step(self, step: FloatArray) -> "_Alignment":
        rotation = self.mount.rotation @ Rotation.from_rotvec(step[1:4]).as_matrix()
        mount = Mount(self.mount.position + step[4:], rotation) if step[1:].any() else self.mount
        return self._replace(offset_s=self.offset_s + float(step[0]), mount=mount)


class _Fit(NamedTuple):
    cost: float
    alignment: _Alignment
    pairs: "_Pairs"


class _Pairs:
    """Pairs of frames as flat arrays, with one row for each point of a pair's first frame."""

    def __init__(self, frames: RecordedFrames, pose_scale: float) -> None:
        self._source, self._pose_scale = frames.source, pose_scale
        pairs = select_pairs(frames, is_contiguous=True)
        self.count = len(pairs)
        self._times_s = frames.times_s[[index for pair in pairs for index in pair[:2]]]
        self._body_poses: dict[float, FloatArray] = {}
        self._smoothing_radius_s = 0.0
        points = [
            pair.source_points[sample_indices(len(pair.source_points), _POINTS_PER_PAIR)]
            for pair in pairs
        ]
        images = [subsample_depth(pair.target_image, min_side=40) for pair in pairs]
        surfaces = [compute_points_and_normals(item.depth, item.intrinsics) for item in images]
        self._points = np.concatenate(points)
        self._pair_indices = np.repeat(np.arange(self.count), [len(item) for item in points])
        self._patch_indices = self._pair_indices
        for axis in 0, 1:
            ranks = [
                (item[:, axis] / item[:, 2]).argsort().argsort() / len(item) for item in points
            ]
            bands = (np.concatenate(ranks) * _PATCHES_PER_SIDE).astype(np.int64)
            self._patch_indices = self._patch_indices * _PATCHES_PER_SIDE + bands
        self._surface = np.concatenate([np.dstack(item).reshape(-1, 6) for item in surfaces])
        sizes = np.array([image.depth.size for image in images])
        self._starts = (sizes.cumsum() - sizes)[self._pair_indices]
        self._shapes = tuple(np.array([item.depth.shape for item in images])[self._pair_indices].T)
        self._intrinsics = tuple(
            np.array([item.intrinsics for item in images])[self._pair_indices].T
        )

    def copy_with_smoothing(self, radius_s: float) -> "_Pairs":
        pairs = copy(self)
        pairs._body_poses, pairs._smoothing_radius_s = {}, radius_s
        return pairs

    def compute_cost(self, alignment: _Alignment) -> float:
        """Return the mean capped error of the better pairs; the others may have lost tracking.

        Errors are first summed within patches of the image, where the sensor's noise cancels.
        """
        errors = self._match_points(alignment)[0]
        counts = np.bincount(self._pair_indices[np.isfinite(errors)], minlength=self.count)
        errors = np.nan_to_num(errors).clip(-_MAX_ERROR, _MAX_ERROR)
        sums = np.bincount(self._patch_indices, errors, self.count * _PATCHES_PER_SIDE**2)
        sums = np.abs(sums).reshape(self.count, -1).sum(axis=1)
        has_overlap = counts > _MIN_OVERLAP_SHARE * np.bincount(self._pair_indices)
        if has_overlap.mean() < 0.5:
            return _MAX_ERROR
        costs = np.sort(sums[has_overlap] / counts[has_overlap])
        return float(costs[: len(costs) - len(costs) // 5].mean())

    def refine_alignment(self, alignment: _Alignment, parameters: list[int]) -> _Fit:
        """Gauss-Newton steps. The damping keeps a parameter that the frames do not show."""
        for _ in range(_ITERATION_COUNT if parameters else 0):
            hessian, gradient = self.linearize_errors(alignment, parameters)
            step = np.zeros(7)
            step[parameters] = -np.linalg.solve(hessian + _DAMPING * np.eye(len(hessian)), gradient)
            alignment = alignment.add_step(step * 0.3 / max(0.3, np.abs(step).max()))
            if np.abs(step).max() < 2e-4:
                break
        return _Fit(self.compute_cost(alignment), alignment, self)

    def linearize_errors(
        self, alignment: _Alignment, parameters: list[int]
    ) -> tuple[FloatArray, FloatArray]:
        """Return the Hessian and the gradient of the errors' Cauchy loss, per unit of weight."""
        errors, points, normals = self._match_points(alignment)
        changes = [
            self._transform_points(alignment.add_step(step)) - points
            for step in _DERIVATIVE_STEP * np.eye(7)[parameters]
        ]
        jacobian = (np.array(changes) * normals).sum(axis=2) / _DERIVATIVE_STEP
        is_valid = np.isfinite(errors + jacobian.sum(axis=0))
        errors, jacobian = errors[is_valid], jacobian[:, is_valid]
        spread = 2 * np.median(np.abs(errors)) + 1e-4 if len(errors) else 1
        weights = 1 / (1 + (errors / spread) ** 2)
        weighted = jacobian * weights / max(1, weights.sum())
        return weighted @ jacobian.T, weighted @ errors

    def measure_shift(self, first: _Alignment, second: _Alignment) -> float:
        """Return how far the two move a point at the median depth apart, in the worse frames."""
        (positions, rotations), (other_positions, other_rotations) = (
            self._compute_poses(item) for item in (first, second)
        )
        depth_m = np.median(self._points[:, 2]) / first.depth_scale
        shifts = (
            positions[..., None]
            - other_positions[..., None]
            + depth_m * (rotations - other_rotations)
        )
        shifts_m = np.linalg.norm(shifts, axis=1).max(axis=1)
        shifts_m = shifts_m[np.isfinite(shifts_m)]
        return float(np.quantile(shifts_m, 0.9)) if len(shifts_m) else np.inf

    def _compute_poses(self, alignment: _Alignment) -> tuple[FloatArray, FloatArray]:
        if (offset_s := alignment.offset_s) not in self._body_poses:
            compute_poses, times_s = self._source.compute_body_poses, self._times_s + offset_s
            self._body_poses[offset_s] = (
                smooth_poses(compute_poses, times_s, self._smoothing_radius_s)
                if self._smoothing_radius_s
                else compute_poses(times_s)
            )
        return _compute_camera_poses(self._body_poses[offset_s], alignment, self._pose_scale)

    def _match_points(self, alignment: _Alignment) -> tuple[FloatArray, FloatArray, FloatArray]:
        """Return the errors (NaN without a match), the points, and the errors' gradients."""
        points = self._transform_points(alignment)
        rows, columns, is_inside = project_points(
            np.nan_to_num(points), self._intrinsics, self._shapes
        )
        surface = self._surface[self._starts + rows * self._shapes[1] + columns]
        surface[~is_inside] = np.nan
        targets = surface[:, :3] / alignment.depth_scale
        normals = surface[:, 3:] / targets[:, 2:]
        return ((points - targets) * normals).sum(axis=1), points, normals

    def _transform_points(self, alignment: _Alignment) -> FloatArray:
        """Return each point in metres, in the frame of its pair's second camera."""
        positions, rotations = self._compute_poses(alignment)
        turns = rotations[::2].transpose(0, 2, 1) @ rotations[1::2]
        shifts = np.einsum("ni,nij->nj", positions[::2] - positions[1::2], rotations[1::2])
        points = np.einsum("ni,nij->nj", self._points, turns[self._pair_indices])
        return np.asarray(points / alignment.depth_scale + shifts[self._pair_indices])


def pose_as_declared(frames: RecordedFrames, section: BuildingSection) -> RecordedFrames:
    """Return those of one source's frames that have a pose before any fit."""
    depth_scale = section.depth_scale or frames.source.declared_depth_scale or TUM_DEPTH_SCALE
    frames = _pose_frames(frames, _list_starts(frames, section)[0], section.scale or 1)
    return frames.replace_fields(depth_scale=depth_scale)


def align_frames(frames: RecordedFrames, section: BuildingSection) -> RecordedFrames:
    """Return those of one source's frames that have a pose, with it."""
    source, pose_scale, starts = frames.source, section.scale or 1, _list_starts(frames, section)
    is_mount_missing = bool(source.missing_mount) and not section.camera_mount
    parameters = _TIME * (section.time_offset_s is None) + _MOUNT * (not section.camera_mount)
    baselines = [_create_baseline(frames, start, section) for start in starts if parameters]
    if result := _select_fit(baselines, parameters, is_mount_missing, starts[0].offset_s):
        fit, has_new_mount = result
        fitted = _TIME * bool(fit.alignment.offset_s != starts[0].offset_s)
        _report_fit(source, fit, fitted + _MOUNT * (has_new_mount or is_mount_missing))
        return _pose_frames(frames, fit.alignment, pose_scale)
    if not (frames := _pose_frames(frames, starts[0], pose_scale)):
        raise ScenarioError(source.describe_missing_poses())
    if is_mount_missing and (declared := baselines[0]) and declared.cost <= _MAX_FITTED_COST:
        _report_fit(source, declared, _MOUNT)
    elif is_mount_missing:
        reason = f"{source.missing_mount}, and no fitted mount explains the frames"
        source.required_keys.append(RequiredKey("camera_mount", (0.0,) * 6, reason))
    return frames


def _list_starts(frames: RecordedFrames, section: BuildingSection) -> list[_Alignment]:
    mount = create_mount(section.camera_mount) if section.camera_mount else frames.source.mount
    return [_Alignment(item, mount, PoseConvention(), 1) for item in frames.source.clock_offsets_s]


def _select_fit(
    baselines: list[_Fit | None], parameters: list[int], is_mount_missing: bool, offset_s: float
) -> tuple[_Fit, bool] | None:
    """Return the fit that changes the fewest declared values, and whether the mount is one.

    `baselines` has an entry for each possible clock; the first has the declared `offset_s`.
    """

    def search_baselines(fits: list[_Fit | None]) -> tuple[_Fit, Mount]:
        candidates = [
            (_search_alignment(fit, parameters, is_mount_missing), fit.alignment.mount)
            for fit in filter(None, fits)
        ]
        return min(candidates, key=lambda candidate: candidate[0].cost)

    if not any(baselines):
        return None
    best, mount = search_baselines(baselines)
    if radius_s := _select_smoothing(best, parameters):
        baselines = [item and _smooth_fit(item, radius_s, []) for item in baselines]
        best, mount = search_baselines(baselines)

    def restore_values(restored: _Alignment, refitted: list[int], min_gain: float) -> _Fit:
        fit = best.pairs.refine_alignment(restored, [i for i in refitted if i in parameters])
        return best if _is_better(best, fit, min_gain) else fit

    if not is_mount_missing:
        best = restore_values(best.alignment._replace(mount=mount), _TIME, _DECISIVE_GAIN)
    if best.alignment.mount is not mount:
        best = restore_values(best.alignment._replace(offset_s=offset_s), _MOUNT, _MIN_GAIN)
    has_new_mount = best.alignment.mount is not mount
    if declared := baselines[0]:
        shift_m = declared.pairs.measure_shift(declared.alignment, best.alignment)
        is_convincing = (
            _is_better(best, declared, _MIN_GAIN)
            if has_new_mount
            else _is_true_offset(best, declared)
        )
        if not is_convincing or (shift_m < _MIN_SHIFT_M and not is_mount_missing):
            return None
    return (best, has_new_mount) if best.cost <= _MAX_FITTED_COST else None


def _select_smoothing(fit: _Fit, parameters: list[int]) -> float:
    """Return the radius in seconds at which the poses best explain the frames; 0 if not noisy.

    With noisy poses, the cost is lowest wherever the frames fall between two samples.
    """
    selected_s, selected = 0.0, fit
    for radius_s in _SMOOTHING_RADII_S if fit.cost > _EXACT_COST else ():
        smoothed = _smooth_fit(fit, radius_s, parameters)
        if _is_better(smoothed, selected, _MIN_SMOOTHING_GAIN):
            selected_s, selected = radius_s, smoothed
    return selected_s


def _smooth_fit(fit: _Fit, radius_s: float, parameters: list[int]) -> _Fit:
    return fit.pairs.copy_with_smoothing(radius_s).refine_alignment(fit.alignment, parameters)


def _create_baseline(
    frames: RecordedFrames, start: _Alignment, section: BuildingSection
) -> _Fit | None:
    """Return `start` in its likeliest convention and depth unit; None if it has too few frames."""
    frames = remove_frozen_frames(_pose_frames(frames, start, section.scale or 1))
    if len(frames) <= _MIN_PAIR_COUNT or not select_pairs(frames, is_contiguous=True):
        return None
    pairs = _Pairs(frames, section.scale or 1)
    convention, depth_scale = guess_convention(frames, section.depth_scale)
    if frames.source.missing_mount or section.camera_mount:
        # With a mount that may be far off, the frames cannot overrule the format.
        convention = convention._replace(is_scalar_first=False, is_inverted=False)
        depth_scale = section.depth_scale or frames.source.declared_depth_scale or depth_scale
    if not section.camera_mount:
        rotation = start.mount.rotation @ convention.get_axes_rotation()
        start = start._replace(mount=start.mount._replace(rotation=rotation))
    convention = convention._replace(camera_axes="")
    start = start._replace(convention=convention, depth_scale=depth_scale)
    return _Fit(pairs.compute_cost(start), start, pairs) if pairs.count >= _MIN_PAIR_COUNT else None


def _search_alignment(baseline: _Fit, parameters: list[int], is_mount_missing: bool) -> _Fit:
    """Refine the baseline, and the best few of a grid of mounts and of offsets."""
    cost, start, pairs = baseline
    if cost <= _EXACT_COST:
        return baseline

    def refine_starts(starts: Iterator[_Alignment]) -> list[_Fit]:
        selected = sorted(starts, key=pairs.compute_cost)[:_START_COUNT]
        return [pairs.refine_alignment(item, parameters) for item in selected]

    fits = [baseline, pairs.refine_alignment(start, parameters)]
    if is_mount_missing:
        fits += refine_starts(
            start._replace(mount=create_mount((0, 0, 0, roll, pitch, yaw)))
            for roll, pitch, yaw in _START_ANGLES_DEG
        )
    if _TIME[0] in parameters:
        mount = (
            min(fits, key=lambda fit: fit.cost).alignment.mount if is_mount_missing else start.mount
        )
        fits += refine_starts(
            start._replace(offset_s=start.offset_s + lag_s, mount=mount) for lag_s in _LAGS_S
        )
    return min(fits, key=lambda fit: fit.cost)


def _is_true_offset(fit: _Fit, declared: _Fit) -> bool:
    """A moderate gain from an offset alone may have another cause.

    Interpolation averages noisy poses at an offset of either sign. And at a constant rate of turn,
    an offset only turns the camera on its mount, which absorbs drift. Neither makes the opposite
    offset worse than the declared one, once each has its best mount.
    """
    if _is_better(fit, declared, _DECISIVE_GAIN):
        return True
    _, start, pairs = declared
    opposite = start._replace(offset_s=2 * start.offset_s - fit.alignment.offset_s)
    remounted, mirrored = (pairs.refine_alignment(item, _MOUNT) for item in (start, opposite))
    rivals = declared, remounted, mirrored
    if all(_is_better(fit, rival, _CLEAR_OFFSET_GAIN) for rival in rivals):
        return True
    is_large = abs(fit.alignment.offset_s - start.offset_s) > _MAX_SMALL_OFFSET_S
    if is_large and not all(_is_better(fit, rival, _MIN_GAIN) for rival in rivals):
        return False
    # A fit from another clock has other pairs, whose cost differs by more than a small gain.
    fit = _Fit(pairs.compute_cost(fit.alignment), fit.alignment, pairs)
    # The cost of a true offset's error keeps growing beyond the declared offset.
    is_growing = mirrored.cost - remounted.cost > (remounted.cost - fit.cost) / 2
    steps = (fit, declared), (fit, remounted), (remounted, mirrored)
    return is_growing and all(_is_better(*step, _MIN_OFFSET_GAIN) for step in steps)


def _is_better(fit: _Fit, other: _Fit, min_gain: float) -> bool:
    return fit.cost < (1 - min_gain) * other.cost - _NEGLIGIBLE_COST


def _report_fit(source: FrameSource, fit: _Fit, fitted: list[int]) -> None:
    """Note the `fitted` parameters, or require their keys if the motion leaves one undetermined."""
    alignment = fit.alignment
    if differences := alignment.convention.describe_differences():
        source.notes.append(f"the frames agree only if the poses {differences}: assuming so")
    if not fitted:
        return
    hessian, _ = fit.pairs.linearize_errors(alignment, fitted)
    variances = np.linalg.inv(hessian + _DAMPING * np.eye(len(fitted))).diagonal()
    is_undetermined = (variances**-0.5 < _MIN_SENSITIVITIES[fitted]).any()
    reason = (
        f"{source.name}: {source.missing_mount or 'The declared poses do not fit the frames'}, and "
        "the camera's motion does not determine every value of the fit. Motion in a plane hides "
        "the camera's height, on a line its roll, and at a steady rate the clocks' offset"
    )
    for parameter, key in (
        (_TIME[0], RequiredKey("time_offset_s", float(alignment.offset_s), reason)),
        (_MOUNT[0], RequiredKey("camera_mount", alignment.mount.convert_to_key(), reason)),
    ):
        if parameter in fitted:
            source.notes.append(
                f"the frames agree with building.{key.format_assignment()}: assuming so"
            )
            source.required_keys += [key] * bool(is_undetermined)


def _pose_frames(frames: RecordedFrames, alignment: _Alignment, scale: float) -> RecordedFrames:
    body_poses = frames.source.compute_body_poses(frames.times_s + alignment.offset_s)
    positions, rotations = _compute_camera_poses(body_poses, alignment, scale)
    is_posed = np.isfinite(positions[:, 0])
    return frames.replace_fields(position=positions, rotation=rotations)[is_posed]


def _compute_camera_poses(
    body_poses: FloatArray, alignment: _Alignment, scale: float
) -> tuple[FloatArray, FloatArray]:
    """An unknown pose gives a position of NaN."""
    rotations = Rotation.from_quat(np.nan_to_num(body_poses[:, 3:], nan=0.5)).as_matrix()
    positions, rotations = alignment.convention.convert_poses(body_poses[:, :3] * scale, rotations)
    return positions + rotations @ alignment.mount.position, rotations @ alignment.mount.rotation
