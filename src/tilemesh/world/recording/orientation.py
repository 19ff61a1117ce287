"""Finds the rotation that turns a recording's world to z up.

A bag's declaration holds if its body frame is level. Otherwise the image rows, which are usually
horizontal, suggest an axis, and it is checked against the axis about which the camera turns. If it
hardly turns, its `Surroundings` must exclude the other axes.
"""

from typing import Final

import numpy as np
from scipy.spatial.transform import Rotation

from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.arrays import FloatArray
from tilemesh.world.coordinates import ROTATIONS_TO_Z_UP
from tilemesh.world.recording.frames import RecordedFrames, sample_indices
from tilemesh.world.recording.surroundings import USUAL_AXES, Surroundings
from tilemesh.world.recording.survey import sample_surface

_MAX_ROLL_SINE: Final = 0.35
_MIN_UPRIGHT_COSINE: Final = 0.4
_MIN_TILT_DEG: Final = 1.0
_WARNING_TILTS_DEG: Final = (6.0, 60.0)
_MIN_WORLD_TILT_DEG: Final = 0.5
_MAX_WORLD_TILT_DEG: Final = 30.0
_MAX_FLOOR_RISE_M: Final = 0.3
"""Across the site. A floor plan tolerates that much."""
_MIN_WALL_COSINE: Final = 0.7
_MIN_WALL_SHARE: Final = 0.02
"""Of the surface samples."""
_MIN_VERTICAL_RATIO: Final = 2.0
"""Of the angles from the camera's vertical to the up axis and to the floor's normal."""
_MAX_UPWARD_COSINE: Final = 0.7
_SAME_VERTICAL_COSINE: Final = 0.996
_SAME_NORMAL_COSINE: Final = 0.985
_MIN_TURN_SPREAD: Final = 0.1
"""Of a world axis in the camera's frame, in radians. Less is a wobble, and shows no turn axis."""
_MAX_PITCH_SPREAD: Final = 0.35
"""An axis with more spread is not up; one with less may be, under a camera that pitches."""
_MIN_TRAVEL_M: Final = 0.5


def find_rotation_to_z_up(
    frames: RecordedFrames, up_axis: str | None, notes: list[str], warnings: list[str]
) -> tuple[FloatArray, FloatArray]:
    """Return the rotation, and the shift that it gives the site by levelling it."""
    declared_axis = None if up_axis else _get_declared_axis(frames)
    axis = up_axis or _infer_up_axis(frames, declared_axis)
    if declared_axis not in (None, axis):
        warnings.append(
            f"The bag's frames declare that {declared_axis} is up, but the cameras show {axis}, "
            f'which is used. If that is wrong, set building.up_axis = "{declared_axis}".'
        )
    elif up_axis is None and axis != "z":
        evidence = "the frames' names" if declared_axis else "the cameras"
        notes.append(f"{evidence} show that {axis} is up: turning it to z (building.up_axis)")
    rotation = np.asarray(ROTATIONS_TO_Z_UP[axis], np.float64)
    camera_vertical, floor_normal = _estimate_verticals(frames)
    leveling, _ = Rotation.align_vectors([0, 0, 1], rotation @ floor_normal)
    tilt_deg = np.degrees(leveling.magnitude())
    # Visual SLAM has no gravity sensor: its world is as tilted as its first camera was.
    is_slam_world = axis in ("-y", _find_first_camera_axis(frames)) and axis not in (
        "z",
        declared_axis,
    )
    if is_slam_world and tilt_deg > _MIN_TILT_DEG:
        notes.append(f"the floor is tilted by {tilt_deg:.0f} degrees in the poses: levelling it")
        return np.asarray(leveling.as_matrix() @ rotation), np.zeros(3)
    # A drone or a hand holds the camera level in a leaning room, or beside cars on a slope.
    up_error, floor_error = np.linalg.norm(camera_vertical - [rotation[2], floor_normal], axis=1)
    is_camera_level = up_error < floor_error / _MIN_VERTICAL_RATIO
    is_tilted = not is_camera_level and _is_world_tilted(frames, rotation[2], floor_normal)
    if is_tilted and up_axis is None and floor_error < up_error / _MIN_VERTICAL_RATIO:
        warnings.append(
            f"The floor, the walls and the camera are tilted by {tilt_deg:.2g} degrees, and are "
            f'levelled. If the site itself leans, set building.up_axis = "{axis}".'
        )
        is_origin_near = np.linalg.norm(frames.positions, axis=1).min() < frames.range_m
        pivot = np.zeros(3) if is_origin_near else rotation @ frames.positions.mean(axis=0)
        return np.asarray(leveling.as_matrix() @ rotation), leveling.apply(pivot) - pivot
    is_corroborated = camera_vertical @ floor_normal > _SAME_VERTICAL_COSINE
    if up_axis is None and (frames.rotations[:, :, 1] @ rotation[2]).mean() > 0.5:
        direction, opposite_axis = ("up", "z") if axis == "-z" else ("down", "-z")
        warnings.append(
            f"The camera is upside down. If z points {direction} instead, set "
            f'building.up_axis = "{opposite_axis}".'
        )
    elif is_tilted or (
        is_corroborated and _WARNING_TILTS_DEG[0] < tilt_deg < _WARNING_TILTS_DEG[1]
    ):
        warnings.append(
            f"The floor is tilted by {tilt_deg:.0f} degrees in the poses. Unless the site "
            "slopes, the poses are not aligned with gravity, and floor plans will be wrong. "
            "For a bag, set building.world_frame to a level frame."
        )
    return rotation, np.zeros(3)


def _is_world_tilted(frames: RecordedFrames, up: FloatArray, floor_normal: FloatArray) -> bool:
    """Return whether the floor rises too far for a plan, and the walls lean with it.

    On a sloping site, the walls that face along the slope are plumb.
    """
    sine = float(np.linalg.norm(slope := floor_normal - (floor_normal @ up) * up))
    if not np.sin(np.radians(_MIN_WORLD_TILT_DEG)) < sine < np.sin(np.radians(_MAX_WORLD_TILT_DEG)):
        return False
    points, normals, _ = sample_surface(frames)
    if not (normals @ floor_normal > _SAME_NORMAL_COSINE).any():
        return False
    rise_m = np.ptp(np.quantile(points @ slope, [0.01, 0.99]))
    facings = normals @ slope / sine
    wall_normals = (normals * np.sign(facings)[:, None])[np.abs(facings) > _MIN_WALL_COSINE]
    if rise_m < _MAX_FLOOR_RISE_M or len(wall_normals) < _MIN_WALL_SHARE * len(normals):
        return False
    floor_lean, up_lean = (abs(np.median(wall_normals @ item)) for item in (floor_normal, up))
    return bool(floor_lean < up_lean / 3)


def _infer_up_axis(frames: RecordedFrames, declared_axis: str | None) -> str:
    """Raises ScenarioError if the declaration, the image rows and the motion do not decide."""
    # The direction of the axis about which the camera turns is constant in the camera's frame.
    deviations = np.max([part.rotations.std(axis=0) for part in frames.split_sources()], axis=0)
    spreads = dict(zip("xyz", np.linalg.norm(deviations, axis=1), strict=True))
    travels_m = dict(zip("xyz", np.ptp(frames.positions, axis=0), strict=True))
    turn_axis = min("zyx", key=lambda name: spreads[name])

    def is_refuted(axis: str) -> bool:
        return bool(spreads[axis[-1]] > max(_MIN_TURN_SPREAD, 2 * spreads[turn_axis]))

    def has_travel(axis: str) -> bool:
        return bool(travels_m[axis[-1]] > max(_MIN_TRAVEL_M, 2 * travels_m[turn_axis]))

    # A camera that only pitches turns about a horizontal axis, but does not travel vertically.
    is_z_refuted = is_refuted("z") and has_travel("z")
    has_level_body = any(source.has_level_body for source in frames.sources)
    axis = _infer_axis_from_image_rows(frames, declared_axis == "z")
    is_confirmed = axis is not None and axis[-1] == turn_axis and is_refuted("z")
    turns_about_z = turn_axis == "z" and is_refuted("x")
    if declared_axis and has_level_body and not is_z_refuted:
        # A phone's z axis points backward, so on a straight walk it passes for a level body.
        travels_along_y = travels_m["y"] > 2 * max(_MIN_TRAVEL_M, travels_m["z"])
        may_be_y_up = declared_axis == "z" and axis in ("y", "-y") and not travels_along_y
        if not is_confirmed and (turns_about_z or not may_be_y_up):
            return declared_axis
        axis = None  # A rolled or downward camera, or a level one in a y-up world.
    if declared_axis not in (None, axis) and not _find_first_camera_axis(frames):
        if declared_axis and turns_about_z and axis != "z":
            return declared_axis
        axis = axis if is_confirmed else None
    if (
        axis
        and axis == declared_axis
        and not (is_z_refuted if axis[-1] == "z" else is_refuted(axis))
    ):
        return axis
    # A camera that seems to look at the ceiling more likely looks down, in a z-down world.
    view = frames.rotations[:, :, 2].mean(axis=0)
    looks_up = axis and view @ ROTATIONS_TO_Z_UP[axis][2] > _MAX_UPWARD_COSINE
    if axis and not looks_up and not _turns_about_other_axis(frames, axis):
        is_camera_world = _find_first_camera_axis(frames) is not None
        surroundings = Surroundings(
            frames, axis, _estimate_verticals(frames)[1] if is_camera_world else None
        )
        is_upright_z = axis == "z" and -frames.rotations[:, 2, 1].mean() > _MIN_UPRIGHT_COSINE
        is_doubted = is_z_refuted if is_upright_z else is_refuted(axis)
        if all(
            surroundings.excludes_rival(name, is_doubted and name == turn_axis, is_refuted(name))
            for name in "xyz"
            if name != axis[-1]
            and (spreads[name] < _MAX_PITCH_SPREAD or (is_doubted and name == turn_axis))
        ):
            return axis
    raise ScenarioError(
        "the camera's orientations do not show which axis of the poses is up; set "
        f"building.up_axis to one of {', '.join(ROTATIONS_TO_Z_UP)}"
    )


def _turns_about_other_axis(frames: RecordedFrames, axis: str) -> bool:
    """Return whether the camera turns further than it would pitch, about any other direction."""
    vertical = ROTATIONS_TO_Z_UP[axis][2]
    if _find_first_camera_axis(frames):
        vertical = _estimate_verticals(frames)[1]
    for part in frames.split_sources():
        deviations = part.rotations - part.rotations.mean(axis=0)
        covariance = np.einsum("nik,njk->ij", deviations, deviations) / len(part)
        min_variance = np.linalg.eigvalsh(covariance)[0]
        if vertical @ covariance @ vertical > max(_MAX_PITCH_SPREAD**2, 4 * min_variance):
            return True
    return False


def _infer_axis_from_image_rows(frames: RecordedFrames, is_z_declared: bool) -> str | None:
    camera_up = -frames.rotations[:, :, 1].mean(axis=0)
    directions = {axis: rotation[2] for axis, rotation in ROTATIONS_TO_Z_UP.items()}
    if (first_axis := _find_first_camera_axis(frames)) and camera_up @ directions[
        first_axis
    ] > _MIN_UPRIGHT_COSINE:
        return first_axis
    candidates = [
        axis
        for axis, direction in directions.items()
        if np.sqrt(np.mean((frames.rotations[:, :, 0] @ direction) ** 2)) < _MAX_ROLL_SINE
        and camera_up @ direction > -0.1
    ]
    # A z-up world with an inverted camera looks the same as a z-down world.
    upright = [
        axis
        for axis in candidates
        if camera_up @ directions[axis] > _MIN_UPRIGHT_COSINE and axis != "-z"
    ]
    if "z" in upright or (is_z_declared and not {"y", "-y"} & set(upright)):
        return "z"
    candidates = [axis for axis in candidates if axis in USUAL_AXES] or upright
    if len(candidates) > 1:
        # With a single heading, the direction of travel is taken to be horizontal.
        extents_m = np.ptp(frames.positions, axis=0)
        candidates = [axis for axis in candidates if abs(extents_m @ directions[axis]) < 1]
    if "z" in candidates and is_z_declared:
        return "z"
    return candidates[0] if len(candidates) == 1 else None


def _get_declared_axis(frames: RecordedFrames) -> str | None:
    axes = {source.declared_up_axis for source in frames.sources}
    return axes.pop() if len(axes) == 1 else None


def _find_first_camera_axis(frames: RecordedFrames) -> str | None:
    """Return the first camera's up axis if the world has that camera's origin and axes."""
    rotation = frames.rotations[0]
    if np.linalg.norm(frames.positions[0]) > 0.05 or np.abs(rotation).max(axis=0).min() < 0.998:
        return None
    return max(ROTATIONS_TO_Z_UP, key=lambda axis: -rotation[:, 1] @ ROTATIONS_TO_Z_UP[axis][2])


def _estimate_verticals(frames: RecordedFrames) -> tuple[FloatArray, FloatArray]:
    """Return the up direction that the cameras suggest, and the commonest normal near it."""
    rights, camera_up = frames.rotations[:, :, 0], -frames.rotations[:, :, 1].mean(axis=0)
    vertical = np.linalg.solve(rights.T @ rights / len(rights) + 0.01 * np.eye(3), camera_up)
    vertical = camera_vertical = vertical / np.linalg.norm(vertical)
    _, normals, _ = sample_surface(frames)
    normals = normals[normals @ vertical > 0.7]
    if len(normals):
        candidates = normals[sample_indices(len(normals), 200)]
        support_counts = (normals @ candidates.T > _SAME_NORMAL_COSINE).sum(axis=0)
        vertical = candidates[support_counts.argmax()]
        for _ in range(3):
            vertical = np.median(normals[normals @ vertical > _SAME_NORMAL_COSINE], axis=0)
            vertical /= np.linalg.norm(vertical)
    return np.asarray(camera_vertical, np.float64), np.asarray(vertical, np.float64)
