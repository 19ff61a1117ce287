"""Finds the pose convention under which overlapping frames agree, and checks the depth unit.

Each hypothesis predicts the depth that one frame should measure at another frame's points. A
hypothesis is rejected if another has a clearly smaller error on the points that both can compare.
"""

import itertools
from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.spatial.transform import Rotation

from tilemesh.camera.images import RgbdImage, project_points, subsample_depth
from tilemesh.graphics.pinhole import compute_pixel_rays, compute_rotation
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.arrays import FloatArray
from tilemesh.world.recording.frames import RecordedFrames, sample_indices
from tilemesh.world.recording.required_keys import RequiredKey

TUM_DEPTH_SCALE: Final = 5000.0
_COMMON_DEPTH_SCALES: Final = (TUM_DEPTH_SCALE, 1000.0, 1.0)
_OTHER_DEPTH_SCALES: Final = (4000.0, 10_000.0, 6553.5, 256.0, 100.0)
_POSE_UNITS_M: Final = (0.001, 0.01, 0.0254, 0.3048)
_PLAUSIBLE_MEDIAN_DEPTH_M: Final = (0.25, 15.0)
_SCALE_TOLERANCE: Final = 0.12
"""As a log ratio. It exceeds the scale error of visual-inertial odometry."""
_PAIR_COUNT: Final = 48
_PAIR_WINDOW_FRAMES: Final = 300
_PAIR_BASELINE_M: Final = 0.3
_MAX_PAIR_ANGLE_RAD: Final = 0.6
_MAX_ERROR: Final = 0.1
_MAX_UNEXPLAINED_SHARE: Final = 0.75
_MAX_MEDIAN_ERROR: Final = 0.06
_WARNING_ERROR: Final = 0.08
"""Relative depth error between neighbouring frames. A Kinect's upper quartile is 0.02."""
_CAMERA_AXES: Final = {
    "": np.eye(3),
    "have OpenGL camera axes (y up, z backward)": np.diag([1.0, -1.0, -1.0]),
    "have body axes (x forward, z up)": compute_rotation(0),
    "already include the rotation to optical axes": compute_rotation(0).T,
}


class PoseConvention(NamedTuple):
    is_scalar_first: bool = False
    is_inverted: bool = False
    camera_axes: str = ""

    def describe_differences(self) -> str:
        differences = [
            "have the quaternion's scalar first" * self.is_scalar_first,
            "are world-to-camera" * self.is_inverted,
            self.camera_axes,
        ]
        return " and ".join(filter(None, differences))

    def get_axes_rotation(self) -> FloatArray:
        return _CAMERA_AXES[self.camera_axes]

    def convert_frames(self, frames: RecordedFrames) -> RecordedFrames:
        positions, rotations = self.convert_poses(frames.positions, frames.rotations)
        return frames.replace_fields(position=positions, rotation=rotations)

    def convert_poses(
        self, positions: FloatArray, rotations: FloatArray
    ) -> tuple[FloatArray, FloatArray]:
        if self.is_scalar_first:
            quaternions = Rotation.from_matrix(rotations).as_quat()
            rotations = Rotation.from_quat(quaternions, scalar_first=True).as_matrix()
        if self.is_inverted:
            rotations = rotations.transpose(0, 2, 1)
            positions = -np.einsum("nij,nj->ni", rotations, positions)
        return positions, rotations @ self.get_axes_rotation()


_CONVENTIONS: Final = [
    PoseConvention(*values)
    for values in itertools.product((False, True), (False, True), _CAMERA_AXES)
]
"""In order of preference, starting with the documented convention."""


class FramePair(NamedTuple):
    source_index: int
    target_index: int
    source_points: NDArray[np.float32]
    """In the source camera's frame, in depth units."""
    target_image: RgbdImage


def guess_convention(
    frames: RecordedFrames, depth_scale: float | None, pose_units_m: Sequence[float] = ()
) -> tuple[PoseConvention, float]:
    """Return the preferred convention and depth scale that no other is clearly better than.

    Poses in one of `pose_units_m` cannot pass for another convention.
    """
    pairs = select_pairs(frames, is_contiguous=False)
    scales, _ = _list_scales(frames, pairs, depth_scale)
    scales = np.append(scales, np.outer(pose_units_m, depth_scale or scales[0]))
    errors = [_measure_errors(item.convert_frames(frames), pairs, scales) for item in _CONVENTIONS]
    index, scale_index = divmod(_find_consistent(np.concatenate(errors)).argmax(), len(scales))
    return _CONVENTIONS[index], float(scales[scale_index])


def _list_scales(
    frames: RecordedFrames, pairs: list[FramePair], depth_scale: float | None
) -> tuple[FloatArray, FloatArray]:
    """Return the plausible known scales followed by `depth_scale` or a guess, and their range."""
    if not pairs:
        raise ScenarioError(f"{frames.source.name}: the depth images have no readings")
    median_depth = np.median(np.concatenate([pair.source_points[:, 2] for pair in pairs]))
    max_scale, min_scale = median_depth / np.array(_PLAUSIBLE_MEDIAN_DEPTH_M)
    scales = frames.source.declared_depth_scale, *_COMMON_DEPTH_SCALES, *_OTHER_DEPTH_SCALES
    known_scales = [scale for scale in scales if scale and min_scale <= scale <= max_scale]
    return np.array([*known_scales, depth_scale or median_depth / 2]), np.array(
        [min_scale, max_scale]
    )


def calibrate_frames(frames: RecordedFrames, depth_scale: float | None) -> RecordedFrames:
    """Return one source's frames with camera-to-world poses and a verified depth scale."""
    source = frames.source
    pairs = select_pairs(frames, is_contiguous=False)
    scales, (min_scale, max_scale) = _list_scales(frames, pairs, depth_scale)
    known_scales = scales[:-1].tolist()
    metric_scales = np.array([depth_scale] if depth_scale else known_scales)
    # The range extends to the scales that poses in millimetres would suggest.
    scales = np.append(np.geomspace(min_scale / 1000, max_scale, 140), scales)
    # A convention that needs another unit stands only if it contradicts metres, and is refused.
    guesses = (guess_convention(frames, depth_scale, units) for units in (_POSE_UNITS_M, ()))
    posed_frames = frames
    for convention in dict.fromkeys(convention for convention, _ in guesses):
        frames = convention.convert_frames(posed_frames)
        near_pairs = select_pairs(frames, is_contiguous=True)
        consistent_scales = _find_consistent_scales(frames, [pairs, near_pairs], scales)
        if (np.abs(np.log(consistent_scales[:, None] / metric_scales)) >= _SCALE_TOLERANCE).all():
            break
    _check_agreement(frames, near_pairs, consistent_scales)
    depth_scale = _select_depth_scale(frames, depth_scale, known_scales, consistent_scales)
    if differences := convention.describe_differences():
        source.notes.append(f"the frames agree only if the poses {differences}: assuming so")
    return frames.replace_fields(depth_scale=depth_scale)


def _find_consistent_scales(
    frames: RecordedFrames, pair_sets: list[list[FramePair]], scales: FloatArray
) -> FloatArray:
    """Use the first of `pair_sets` whose parallax exceeds its noise and drift; else reject none."""
    for pairs in pair_sets:
        errors = _measure_errors(frames, pairs, scales)
        is_consistent = _find_consistent(errors)
        # A scale of 0 ignores the camera's translation.
        static_cost = _compute_mean_cost(_measure_errors(frames, pairs, np.zeros(1)))
        if _compute_mean_cost(errors[is_consistent]) < _MAX_UNEXPLAINED_SHARE * static_cost:
            return scales[is_consistent]
    return scales


def _select_depth_scale(
    frames: RecordedFrames,
    requested: float | None,
    known_scales: list[float],
    consistent_scales: FloatArray,
) -> float:
    def measure_mismatch(scale: float) -> float:
        return float(np.abs(np.log(consistent_scales / scale)).min())

    source = frames.source
    matches = [scale for scale in known_scales if measure_mismatch(scale) < _SCALE_TOLERANCE]
    best = min(matches, key=measure_mismatch, default=float(np.median(consistent_scales)))
    if requested and measure_mismatch(requested) < _SCALE_TOLERANCE:
        return requested
    if requested or not matches:
        setting = f"not building.depth_scale = {requested:g}" if requested else "an unusual value"
        raise ScenarioError(
            f"{source.name}: the frames agree at about {best:.4g} depth units per unit of the "
            f"poses, which is {setting}. Set building.depth_scale to the depth units per metre, "
            "and building.scale if the poses are not in metres; also check building.intrinsics"
        )
    expected = source.declared_depth_scale or TUM_DEPTH_SCALE
    reason = ""
    if best != source.declared_depth_scale and len(set(matches) & set(_COMMON_DEPTH_SCALES)) > 1:
        reason = (
            "the camera moves too little, or its poses drift too much, to confirm the depth units "
            "per metre (1000 for millimetres, 5000 for TUM)"
        )
    elif best != expected:
        reason = f"the frames contradict the format's {expected:g} depth units per metre"
    if reason:
        source.required_keys.append(RequiredKey("depth_scale", best, f"{source.name}: {reason}"))
    return best


def _check_agreement(frames: RecordedFrames, pairs: list[FramePair], scales: FloatArray) -> None:
    """Refuse, or warn of, neighbouring frames that disagree at every one of `scales`."""
    errors = _measure_errors(frames, pairs, scales)
    quantiles = [np.nanquantile(row, [0.5, 0.75]) for row in errors if np.isfinite(row).any()]
    advice = (
        "Check building.intrinsics, building.camera_mount and building.time_offset_s, "
        "and for a bag building.pose_topic."
    )
    if not quantiles:
        frames.source.warnings.append(f"Consecutive frames do not overlap. {advice}")
        return
    median, upper_quartile = np.min(quantiles, axis=0)
    message = f"Consecutive frames differ in depth by {upper_quartile:.0%}. {advice}"
    if median > _MAX_MEDIAN_ERROR:
        raise ScenarioError(f"{frames.source.name}: {message}")
    if upper_quartile > _WARNING_ERROR:
        frames.source.warnings.append(message)


def select_pairs(frames: RecordedFrames, is_contiguous: bool) -> list[FramePair]:
    """Pair frames with later ones of a similar orientation, if possible some distance away.

    With `is_contiguous`, the search ends where the camera first turns away, which excludes drift.
    """
    pairs = []
    for index in sample_indices(len(frames) - 1, _PAIR_COUNT):
        later = slice(index + 1, index + 1 + _PAIR_WINDOW_FRAMES)
        traces = np.einsum("ij,nij->n", frames.rotations[index], frames.rotations[later])
        is_similar = traces > 1 + 2 * np.cos(_MAX_PAIR_ANGLE_RAD)
        if is_contiguous:
            is_similar = np.logical_and.accumulate(is_similar)
        baselines_m = np.linalg.norm(frames.positions[later] - frames.positions[index], axis=1)
        target = later.start + np.argmax(np.minimum(baselines_m, _PAIR_BASELINE_M) * is_similar)
        depth, _, intrinsics = subsample_depth(frames.load_preview_image(index), min_side=20)
        rays = compute_pixel_rays(depth.shape[1], depth.shape[0], intrinsics)
        if len(points := (rays * depth.reshape(-1, 1))[depth.ravel() > 0]):
            pairs.append(FramePair(index, target, points, frames.load_preview_image(target)))
    return pairs


def _measure_errors(
    frames: RecordedFrames, pairs: list[FramePair], scales: FloatArray
) -> NDArray[np.float32]:
    """Return (scale_count, point_count) relative depth errors; NaN where there is no overlap."""
    errors = []
    for source, target, source_points, (depth, _, intrinsics) in pairs:
        offset_m = (frames.positions[source] - frames.positions[target]) @ frames.rotations[target]
        points = source_points @ (frames.rotations[source].T @ frames.rotations[target])
        points = points + scales[:, None, None] * offset_m
        rows, columns, is_inside = project_points(points, intrinsics, depth.shape)
        measured = depth[rows, columns]
        measured[~is_inside | (measured == 0)] = np.nan
        errors.append(np.abs(points[..., 2] / measured - 1).astype(np.float32))
    return np.concatenate(errors, axis=1)


def _compute_mean_cost(errors: NDArray[np.float32]) -> float:
    return float(np.nansum(np.minimum(errors, _MAX_ERROR)) / max(1, np.isfinite(errors).sum()))


def _find_consistent(errors: NDArray[np.float32]) -> NDArray[np.bool_]:
    """Return, for each hypothesis (a row of `errors`), whether no other is clearly better."""
    overlaps = np.isfinite(errors).astype(np.float32)
    costs = np.nan_to_num(np.minimum(errors, _MAX_ERROR))
    inlier_counts = np.count_nonzero(errors < _MAX_ERROR / 3, axis=1)
    # Without this, a hypothesis under which no frames overlap could never be rejected.
    is_supported = inlier_counts >= inlier_counts.max() / 2
    mean_costs = (costs @ overlaps.T) / np.maximum(overlaps @ overlaps.T, 1)
    is_worse = mean_costs > 1.2 * mean_costs.T + 0.001
    loss_counts = np.where(is_supported, is_worse[:, is_supported].sum(axis=1), len(errors))
    return np.asarray(loss_counts == loss_counts.min())
