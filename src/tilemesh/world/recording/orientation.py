"""Turns a recording's world to z up, as its keys or its format declare.

The camera's orientations can only veto a format's convention. They never select another axis, and
nothing is levelled without `building.up_direction`.
"""

from typing import Final, get_args

import numpy as np
from numpy.typing import ArrayLike
from scipy.spatial.transform import Rotation

from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import BuildingSection
from tilemesh.world.arrays import FloatArray, convert_to_vector
from tilemesh.world.coordinates import ROTATIONS_TO_Z_UP, Axis
from tilemesh.world.recording.frames import RecordedFrames, sample_indices
from tilemesh.world.recording.required_keys import RequiredKey
from tilemesh.world.recording.survey import sample_surface

_MIN_TURN_SPREAD: Final = 0.1
"""Of a horizontal axis in the camera's frame, in radians. Less shows no axis of rotation."""
_MAX_PITCH_SPREAD: Final = 0.3
"""A camera that only pitches stays below it. An even turn through 60 degrees reaches it."""
_MIN_UPRIGHT_COSINE: Final = 0.7
_MIN_TILT_DEG: Final = 1.0
_MAX_FLOOR_RISE_M: Final = 0.3
"""Across the site. A floor plan tolerates that much."""
_SAME_NORMAL_COSINE: Final = 0.985


def find_rotation_to_z_up(
    frames: RecordedFrames,
    section: BuildingSection,
    required_keys: list[RequiredKey],
    warnings: list[str],
) -> tuple[FloatArray, FloatArray]:
    """Return the rotation, and the shift that it gives the site by levelling it."""
    axis = get_requested_axis(section) or frames.source.declared_up_axis
    for part in frames.split_sources():
        image_down = part.rotations[:, :, 1].mean(axis=0)
        if part.source.is_mirrored and image_down @ ROTATIONS_TO_Z_UP[axis][2] > 0.5:
            raise ScenarioError(
                f"{part.source.name}: with a negative fy and {axis} up, the images are upside "
                "down, and the map could be mirrored; check building.up_axis, or flip the images"
            )
    points, normals, _ = sample_surface(frames)
    camera_vertical, floor_normal = _estimate_verticals(frames, normals)
    if section.up_direction:
        # A stored plan returns the estimate with rounding errors, which would change the digest.
        is_estimate = np.allclose(section.up_direction, floor_normal, rtol=0, atol=1e-12)
        return _level_world(frames, axis, floor_normal if is_estimate else section.up_direction)
    is_vetoed = not section.up_axis and _is_vetoed(frames, axis)
    if is_vetoed:
        reason = (
            f"The format has {axis} up, but the camera's orientations allow another axis. "
            "The likely one assumes an upright camera"
        )
        axis = find_nearest_axis(floor_normal)
        required_keys.append(RequiredKey("up_axis", axis, reason))
    up = ROTATIONS_TO_Z_UP[axis][2]
    tilt_deg = np.degrees(np.arccos(np.clip(floor_normal @ up, -1, 1)))
    up_error, floor_error = np.linalg.norm(camera_vertical - [up, floor_normal], axis=1)
    rise_m = np.ptp(np.quantile(points @ (floor_normal - up), [0.01, 0.99])) if len(points) else 0
    # With -y up, the world is usually visual SLAM's first camera, and as tilted as that was.
    may_be_tilted = axis == "-y" or (floor_error < up_error / 2 and rise_m > _MAX_FLOOR_RISE_M)
    if may_be_tilted and _MIN_TILT_DEG < tilt_deg < 60:
        reason = (
            f"The floor is tilted by {tilt_deg:.0f} degrees in the poses. Unless the site itself "
            "slopes, floor plans will be wrong"
        )
        key = RequiredKey("up_direction", convert_to_vector(floor_normal), reason)
        if is_vetoed:
            required_keys.append(key)
            return _level_world(frames, axis, floor_normal)
        warnings.append(f"{reason}: to level it, set building.{key.format_assignment()}.")
    return np.asarray(ROTATIONS_TO_Z_UP[axis], np.float64), np.zeros(3)


def _level_world(
    frames: RecordedFrames, axis: Axis, up_direction: ArrayLike
) -> tuple[FloatArray, FloatArray]:
    rotation = np.asarray(ROTATIONS_TO_Z_UP[axis], np.float64)
    leveling, _ = Rotation.align_vectors([0, 0, 1], rotation @ np.asarray(up_direction))
    is_origin_near = np.linalg.norm(frames.positions, axis=1).min() < frames.range_m
    pivot = np.zeros(3) if is_origin_near else rotation @ frames.positions.mean(axis=0)
    return np.asarray(leveling.as_matrix() @ rotation), leveling.apply(pivot) - pivot


def get_requested_axis(section: BuildingSection) -> Axis | None:
    if section.up_axis is None and section.up_direction:
        return find_nearest_axis(np.array(section.up_direction))
    return section.up_axis


def find_nearest_axis(direction: FloatArray) -> Axis:
    axes: tuple[Axis, ...] = get_args(Axis)
    return max(axes, key=lambda axis: float(ROTATIONS_TO_Z_UP[axis][2] @ direction))


def _is_vetoed(frames: RecordedFrames, axis: Axis) -> bool:
    """Return whether the sources' conventions differ, or their cameras allow another axis."""
    parts = frames.split_sources()
    return any(part.source.declared_up_axis != axis for part in parts) or not any(
        _fits_convention(part) for part in parts
    )


def _fits_convention(frames: RecordedFrames) -> bool:
    """ROS prescribes the axis, so one sign of it suffices. The TUM layout needs both signs."""
    rotations = ROTATIONS_TO_Z_UP[frames.source.declared_up_axis] @ frames.rotations
    # The axis about which the camera turns is constant in the camera's frame.
    *horizontal_spreads, spread = np.linalg.norm(rotations.std(axis=0), axis=1)
    turn_spread = min(horizontal_spreads) if min(horizontal_spreads) > 1.5 * spread else 0
    _, image_up, view_down = -rotations[:, 2].mean(axis=0)
    if frames.source.is_up_axis_prescribed:
        turns_about_axis = turn_spread > _MIN_TURN_SPREAD and -view_down < _MIN_UPRIGHT_COSINE
        return bool(turns_about_axis or image_up > _MIN_UPRIGHT_COSINE)
    return bool(turn_spread > _MAX_PITCH_SPREAD and max(image_up, view_down) > 0.6)


def _estimate_verticals(
    frames: RecordedFrames, normals: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the up direction that the cameras suggest, and the commonest normal near it."""
    rights, camera_up = frames.rotations[:, :, 0], -frames.rotations[:, :, 1].mean(axis=0)
    vertical = np.linalg.solve(rights.T @ rights / len(rights) + 0.01 * np.eye(3), camera_up)
    vertical = camera_vertical = vertical / max(np.linalg.norm(vertical), 1e-12)
    normals = normals[normals @ vertical > 0.7]
    if len(normals):
        candidates = normals[sample_indices(len(normals), 200)]
        support_counts = (normals @ candidates.T > _SAME_NORMAL_COSINE).sum(axis=0)
        vertical = candidates[support_counts.argmax()]
        for _ in range(3):
            vertical = np.median(normals[normals @ vertical > _SAME_NORMAL_COSINE], axis=0)
            vertical /= np.linalg.norm(vertical)
    return np.asarray(camera_vertical, np.float64), np.asarray(vertical, np.float64)
