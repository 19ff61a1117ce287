"""Associates the planes of a frame with the pose filter's landmarks, and applies them.

Each landmark is one scalar of the state, and has the same index in the landmark table:

- `HEADING`: the azimuth, modulo a right angle, that some walls share, followed by two states for
  its gradient. A building may have several. To a drone in transit a bend looks like a drifting yaw,
  so an azimuth corrects the pose only once its walls have proved nearly straight.
- `WALL`: the offset of a wall that has not proved bent, without bounds. The columns of one row, and
  a wall on all floors, are thus one landmark, which closes loops where the drone has never been.
- `SLAB`: the height of a level floor or ceiling above the nearest nominal floor level.
- `FACET`: the offset of any other plane, near where it was seen.
"""

import math
from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.localization.planes import Doubles
from tilemesh.localization.pose_filter import (
    FIRST_LANDMARK,
    JITTER,
    STATE_SIZE,
    YAW,
    YAW_JITTER,
    project_covariance,
    reset_state,
    rotate_offset,
    update_state,
)
from tilemesh.model.kernel import Record, Records, as_int
from tilemesh.protocol.geometry import Vector

UNUSED, FACET, WALL, SLAB, HEADING = range(5)
LANDMARK_DTYPE: Final = np.dtype(
    [
        ("anchor", np.float32, 3),
        ("normal", np.float32, 3),
        ("normal_variance", np.float32),
        ("radius_m", np.float32),
        ("seen_s", np.float64),
        ("retention_s", np.float32),
        ("kind", np.int8),
        ("heading", np.int8),  # a wall's HEADING landmark
        ("quadrant", np.int8),
        ("id", np.int32),  # equals the index modulo STATE_SIZE, and changes when it is reused
    ]
)
MATCH_DTYPE: Final = np.dtype([("id", np.int32), ("kind", np.int32)])
"""A plane's landmark, or id 0, and the kind that its shape suggests."""

FIRST_PLANE: Final = FIRST_LANDMARK + 3 * 6
"""The states before it are headings, each followed by its gradient along x and y."""
GRADIENT_SIGMA_RAD_M: Final = 0.02
_MAX_AZIMUTH_INNOVATION_RAD: Final = 0.1
_MAX_CURVATURE_RAD_M: Final = 1 / 500
_SLOPE_NOISE_RAD: Final = math.radians(0.35)
"""Noisier attitudes only make more slabs count as sloping, which is safe."""
_SLOPE_GAIN: Final = 1 / 24
"""Per sighting. A frame cannot tell a slope of 1% from attitude noise, but their average can."""
_RIGHT_ANGLE: Final = math.pi / 2
_ROUGHNESS_M: Final = 0.015
_MAP_SIGMA_M: Final = 0.12
_MAP_BIAS_M: Final = 0.05
"""Tiles share their writers' errors, so the map cannot make a landmark more certain than this."""
_GATE: Final = 3.0
"""In standard deviations."""
_MAX_INNOVATION_M: Final = 0.6
_MAX_NORMAL_VARIANCE: Final = 0.12**2
_MAX_HEADING_VARIANCE: Final = math.radians(0.7) ** 2
_MIN_WALL_TOP_M: Final = 1.9
"""Above the floor level: higher than cars and furniture."""
_MIN_WALL_HEIGHT_M: Final = 0.8
_MIN_SLAB_RADIUS_M: Final = 0.7
_MAX_SLAB_OFFSET_M: Final = 0.7
_RETENTION_STEP_S: Final = 30.0
_MAX_RETENTION_S: Final = 1000.0
"""Each sighting delays the eviction of a wall or a slab, up to this long."""
_UNKNOWN_VARIANCE: Final = 1e4
_ALL_STATES: Final = np.ones(STATE_SIZE, np.bool_)


@compile_kernel
def _create_landmark(
    state: Doubles, covariance: Doubles, landmarks: Records, kind: int, now: float
) -> int:
    """Replace the landmark that expires first, and return its index."""
    start, stop, step = FIRST_PLANE, STATE_SIZE, 1
    if kind == HEADING:
        start, stop, step = FIRST_LANDMARK, FIRST_PLANE, 3
    best, best_s = start, np.inf
    for index in range(start, stop, step):
        landmark = landmarks[index]
        expiry_s = landmark["seen_s"] + landmark["retention_s"] if landmark["kind"] else -np.inf
        if expiry_s < best_s:
            best, best_s = index, expiry_s
    for index in range(FIRST_LANDMARK, STATE_SIZE):
        if landmarks[index]["heading"] == best:
            landmarks[index]["kind"] = UNUSED
    landmark = landmarks[best]
    landmark["id"] = landmark["id"] + STATE_SIZE if landmark["id"] else best
    landmark["kind"], landmark["seen_s"] = kind, now
    landmark["heading"] = landmark["retention_s"] = 0
    reset_state(state, covariance, best, _UNKNOWN_VARIANCE)
    for index in range(best + 1, best + step):
        reset_state(state, covariance, index, GRADIENT_SIGMA_RAD_M**2)
    return best


@compile_kernel
def _record_sighting(landmark: Record, now: float) -> None:
    landmark["seen_s"] = now
    if landmark["kind"] != FACET:
        landmark["retention_s"] = min(landmark["retention_s"] + _RETENTION_STEP_S, _MAX_RETENTION_S)


@compile_kernel
def _predict_azimuth(
    state: Doubles, landmarks: Records, heading: int, x: float, y: float, jacobian: Doubles
) -> tuple[float, float]:
    """Return a heading's azimuth at (`x`, `y`) and its variance due to the linear model.

    Sets `jacobian` to the azimuth's derivative.
    """
    x, y = x - landmarks[heading]["anchor"][0], y - landmarks[heading]["anchor"][1]
    jacobian[:] = 0
    jacobian[heading], jacobian[heading + 1], jacobian[heading + 2] = 1, x, y
    square_turn = (state[heading + 1] ** 2 + state[heading + 2] ** 2) * (x * x + y * y)
    return state[heading] + state[heading + 1] * x + state[heading + 2] * y, square_turn**2


@compile_kernel
def _estimate_curvature(
    state: Doubles, covariance: Doubles, heading: int, azimuth: float
) -> tuple[float, float]:
    """Return the curvature of a wall whose normal has `azimuth`, and its variance."""
    x, y, i, j = -math.sin(azimuth), math.cos(azimuth), heading + 1, heading + 2
    variance = x * x * covariance[i, i] + 2 * x * y * covariance[i, j] + y * y * covariance[j, j]
    return x * state[i] + y * state[j], variance


@compile_kernel
def _observe_heading(
    state: Doubles,
    covariance: Doubles,
    landmarks: Records,
    plane: Record,
    point: Vector,
    now: float,
) -> tuple[int, int]:
    """Apply a wall's azimuth at `point`. Return its heading, or 0, and its quadrant."""
    azimuth = math.atan2(plane["normal"][1], plane["normal"][0]) + state[YAW] + state[YAW_JITTER]
    plane_variance = 2 * plane["azimuth_variance"] + (_ROUGHNESS_M / 4 / plane["radius_m"]) ** 2
    jacobian, gain = np.empty(STATE_SIZE), np.empty(STATE_SIZE)
    best, best_retention_s, min_distance = 0, -1.0, np.inf
    for index in range(FIRST_LANDMARK, FIRST_PLANE, 3):
        if landmarks[index]["kind"] == HEADING:
            expected, variance = _predict_azimuth(
                state, landmarks, index, point[0], point[1], jacobian
            )
            residual = (azimuth - expected + _RIGHT_ANGLE / 2) % _RIGHT_ANGLE - _RIGHT_ANGLE / 2
            if max(abs(residual), 2 * math.sqrt(variance)) > _MAX_AZIMUTH_INNOVATION_RAD:
                continue
            jacobian[YAW] = jacobian[YAW_JITTER] = -1
            variance += project_covariance(covariance, jacobian, gain) + plane_variance
            distance = abs(residual) / math.sqrt(variance)
            min_distance = min(min_distance, distance)
            if distance < _GATE and landmarks[index]["retention_s"] > best_retention_s:
                best, best_retention_s = index, landmarks[index]["retention_s"]
    if best == 0:
        if plane["azimuth_variance"] > _MAX_HEADING_VARIANCE or min_distance < 2 * _GATE:
            return 0, 0
        best = _create_landmark(state, covariance, landmarks, as_int(HEADING), now)
        state[best] = azimuth
        landmarks[best]["anchor"][0], landmarks[best]["anchor"][1] = point[0], point[1]
    expected, variance = _predict_azimuth(state, landmarks, best, point[0], point[1], jacobian)
    jacobian[YAW] = jacobian[YAW_JITTER] = -1
    for axis in range(2):
        jacobian[axis] = jacobian[JITTER + axis] = state[best + 1 + axis]
    quadrant = round((azimuth - expected) / _RIGHT_ANGLE)
    residual = expected + quadrant * _RIGHT_ANGLE - azimuth
    curvature, curvature_variance = _estimate_curvature(state, covariance, best, azimuth)
    is_straight = curvature**2 + curvature_variance < _MAX_CURVATURE_RAD_M**2
    is_updated = np.full(STATE_SIZE, is_straight)
    is_updated[best : best + 3] = True
    update_state(state, covariance, jacobian, residual, plane_variance + variance, is_updated)
    _record_sighting(landmarks[best], now)
    # The first walls seen are the best landmarks, so a wall counts until it proves bent.
    is_wall = is_straight or curvature**2 < 4 * curvature_variance
    return (best, quadrant % 4) if is_wall else (0, 0)


@compile_kernel
def _measure_level_offset(levels_m: Doubles, z: float) -> float:
    offset_m = np.inf
    for level_m in levels_m:
        if abs(z - level_m) < abs(offset_m):
            offset_m = z - level_m
    return offset_m


@compile_kernel
def _measure_offset(
    state: Doubles,
    landmarks: Records,
    index: int,
    levels_m: Doubles,
    point: tuple[float, float, float],
    jacobian: Doubles,
) -> float:
    """Return the distance of `point` in front of a landmark's anchor.

    Sets `jacobian` to the derivative of that distance minus `state[index]`, for a fixed point.
    """
    landmark = landmarks[index]
    anchor, normal = landmark["anchor"], landmark["normal"]
    x, y, z = point[0] - anchor[0], point[1] - anchor[1], point[2] - anchor[2]
    jacobian[:] = 0
    if landmark["kind"] == SLAB:
        z = _measure_level_offset(levels_m, point[2])
    elif landmark["kind"] == WALL:
        # A chord of an arc is parallel to the tangent at its midpoint.
        heading, middle = as_int(landmark["heading"]), (anchor[0] + x / 2, anchor[1] + y / 2)
        azimuth, _ = _predict_azimuth(state, landmarks, heading, middle[0], middle[1], jacobian)
        azimuth += landmark["quadrant"] * _RIGHT_ANGLE
        normal[0], normal[1], normal[2] = math.cos(azimuth), math.sin(azimuth), 0
        for other in range(heading, heading + 3):
            jacobian[other] *= normal[0] * y - normal[1] * x
    jacobian[index] = -1
    return float(normal[0] * x + normal[1] * y + normal[2] * z)


@compile_kernel
def _classify_plane(plane: Record, levels_m: Doubles, camera_z: float, tilt_rad: float) -> int:
    tolerance = _GATE * math.sqrt(plane["normal_variance"] + tilt_rad**2)
    normal, floor_z = plane["normal"], levels_m[0]
    for level_m in levels_m:
        if level_m <= camera_z:
            floor_z = level_m
    if (
        abs(normal[2]) < tolerance
        and camera_z + plane["top_m"] - floor_z > _MIN_WALL_TOP_M
        and plane["top_m"] - plane["bottom_m"] > _MIN_WALL_HEIGHT_M
    ):
        return WALL
    is_level = math.hypot(normal[0], normal[1]) < tolerance
    return SLAB if is_level and plane["radius_m"] > _MIN_SLAB_RADIUS_M else FACET


@compile_kernel
def _locate_plane(state: Doubles, position: Doubles, plane: Record) -> Vector:
    x, y, z = rotate_offset(plane["center"], state[YAW] + state[YAW_JITTER])
    return (
        position[0] + state[0] + state[JITTER] + x,
        position[1] + state[1] + state[JITTER + 1] + y,
        position[2] + state[2] + state[JITTER + 2] + z,
    )


@compile_kernel
def _is_slab_level(slope: Doubles, plane: Record) -> bool:
    """Add `plane` to `slope`: the decaying sums of the normals' x and y, and their variance."""
    weight = 1 / (plane["normal_variance"] + _SLOPE_NOISE_RAD**2)
    for axis in range(2):
        slope[axis] = (1 - _SLOPE_GAIN) * slope[axis] + weight * plane["normal"][axis]
    slope[2] = (1 - _SLOPE_GAIN) ** 2 * slope[2] + weight
    return bool(slope[0] ** 2 + slope[1] ** 2 < _GATE**2 * slope[2])


@compile_kernel
def _observe_plane(
    state: Doubles,
    covariance: Doubles,
    landmarks: Records,
    levels_m: Doubles,
    position: Doubles,
    plane: Record,
    identity: tuple[int, int, int],
    tilt_rad: float,
    now: float,
) -> int:
    """Apply the offset of a plane of that (kind, heading, quadrant); return its landmark or 0."""
    kind, yaw_rad = identity[0], state[YAW] + state[YAW_JITTER]
    x, y, z = rotate_offset(plane["center"], yaw_rad)
    normal = rotate_offset(plane["normal"], yaw_rad)
    if kind == SLAB:
        normal = (0.0, 0.0, math.copysign(1.0, normal[2]))
    point = _locate_plane(state, position, plane)
    tilt_lever_m = math.hypot(y * normal[2] - z * normal[1], z * normal[0] - x * normal[2])
    plane_variance = _ROUGHNESS_M**2 + 2 * plane["offset_variance"] + (tilt_rad * tilt_lever_m) ** 2
    jacobian, best_jacobian, gain = np.empty(STATE_SIZE), np.empty(STATE_SIZE), np.empty(STATE_SIZE)
    best, best_cost, best_residual, best_variance, min_distance = 0, np.inf, 0.0, 0.0, np.inf
    for candidate in range(FIRST_PLANE, STATE_SIZE + 1):
        index, is_new = candidate, candidate == STATE_SIZE
        if is_new:
            if best or min_distance < 1.5 * _GATE:
                break
            index = _create_landmark(state, covariance, landmarks, kind, now)
            created = landmarks[index]
            _, created["heading"], created["quadrant"] = identity
            created["normal_variance"], created["radius_m"] = 1, plane["radius_m"]
            for axis in range(3):
                created["anchor"][axis], created["normal"][axis] = point[axis], normal[axis]
        landmark = landmarks[index]
        if (landmark["kind"], landmark["heading"], landmark["quadrant"]) != identity:
            continue
        square_distance = square_angle = 0.0
        for axis in range(3):
            square_distance += (point[axis] - landmark["anchor"][axis]) ** 2
            square_angle += (normal[axis] - landmark["normal"][axis]) ** 2
        noise_variance = plane_variance
        if kind == FACET:
            angle_variance = plane["normal_variance"] + landmark["normal_variance"]
            if (
                square_angle > _GATE**2 * (angle_variance + 2 * tilt_rad**2)
                or square_distance > (plane["radius_m"] + landmark["radius_m"]) ** 2
            ):
                continue
            noise_variance = (
                2 * plane_variance
                + 4 * (landmark["normal_variance"] + square_angle) * square_distance
            )
        elif square_angle > 1:
            continue
        offset_m = _measure_offset(state, landmarks, index, levels_m, point, jacobian)
        residual = offset_m - state[index]
        if abs(residual) > _MAX_INNOVATION_M and not is_new:
            continue
        for axis in range(3):
            jacobian[axis] = jacobian[JITTER + axis] = landmark["normal"][axis]
        jacobian[YAW] = jacobian[YAW_JITTER] = jacobian[1] * x - jacobian[0] * y
        if kind == FACET:  # Its normal was measured with the same yaw error.
            anchor = landmark["anchor"]
            jacobian[YAW] += jacobian[0] * (point[1] - anchor[1]) - jacobian[1] * (
                point[0] - anchor[0]
            )
        variance = project_covariance(covariance, jacobian, gain) + noise_variance
        distance = abs(residual) / math.sqrt(variance)
        min_distance, cost = min(min_distance, distance), distance**2 + math.log(variance)
        if distance < _GATE and cost < best_cost:
            best, best_cost, best_residual, best_variance = index, cost, residual, noise_variance
            jacobian, best_jacobian = best_jacobian, jacobian
    if best:
        update_state(state, covariance, best_jacobian, best_residual, best_variance, _ALL_STATES)
        _record_sighting(landmarks[best], now)
        if kind == FACET:
            _refine_normal(landmarks[best], normal, plane["normal_variance"] + 2 * tilt_rad**2)
    return best


@compile_kernel
def _refine_normal(landmark: Record, normal: tuple[float, float, float], variance: float) -> None:
    total_variance = landmark["normal_variance"] + variance
    gain = landmark["normal_variance"] / total_variance
    for axis in range(3):
        landmark["normal"][axis] += gain * (normal[axis] - landmark["normal"][axis])
    landmark["normal_variance"] *= 1 - gain


@compile_kernel
def observe_planes(
    state: Doubles,
    covariance: Doubles,
    landmarks: Records,
    levels_m: Doubles,
    position: Doubles,
    planes: Records,
    slopes: Doubles,
    now: float,
) -> Records:
    """Apply the planes of one frame at the odometry's `position`, and return their matches.

    `slopes` has a row for ceilings and one for floors; see `_is_slab_level`.
    """
    matches = np.zeros(len(planes), MATCH_DTYPE)
    tilt_rad = math.sqrt(covariance[YAW_JITTER, YAW_JITTER])  # The same about every axis.
    for plane_index in range(len(planes)):
        plane, match, camera_z = planes[plane_index], matches[plane_index], position[2] + state[2]
        center, heading, quadrant = plane["center"], 0, 0
        match["kind"] = kind = _classify_plane(plane, levels_m, camera_z, tilt_rad)
        if kind == WALL:
            point = _locate_plane(state, position, plane)
            heading, quadrant = _observe_heading(state, covariance, landmarks, plane, point, now)
            kind = WALL if heading else FACET
        elif kind == SLAB:
            offset_m = _measure_level_offset(levels_m, camera_z + center[2])
            is_level = _is_slab_level(slopes[int(plane["normal"][2] > 0)], plane)
            kind = SLAB if is_level and abs(offset_m) < _MAX_SLAB_OFFSET_M else FACET
        if kind == FACET and plane["normal_variance"] > _MAX_NORMAL_VARIANCE:
            continue
        index = _observe_plane(
            state,
            covariance,
            landmarks,
            levels_m,
            position,
            plane,
            (kind, heading, quadrant),
            tilt_rad,
            now,
        )
        match["id"] = landmarks[index]["id"]
    return matches


@compile_kernel
def observe_map_points(
    state: Doubles, covariance: Doubles, landmarks: Records, levels_m: Doubles, agreements: Records
) -> int:
    """Apply the points of the shared map that lie on landmarks, and return the update count."""
    jacobian, gain, update_count = np.empty(STATE_SIZE), np.empty(STATE_SIZE), 0
    for agreement in agreements:
        index, (x, y, z) = agreement["id"] % STATE_SIZE, agreement["map_point"]
        if landmarks[index]["id"] == agreement["id"] and landmarks[index]["kind"] != UNUSED:
            offset_m = _measure_offset(state, landmarks, index, levels_m, (x, y, z), jacobian)
            if project_covariance(covariance, jacobian, gain) > _MAP_BIAS_M**2:
                update_state(
                    state,
                    covariance,
                    jacobian,
                    offset_m - state[index],
                    _MAP_SIGMA_M**2,
                    _ALL_STATES,
                )
                update_count += 1
    return update_count
