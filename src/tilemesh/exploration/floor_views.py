"""Selects the flight and the yaw with which a scout verifies the most floor."""

import math
from typing import Final, NamedTuple

import numpy as np

from tilemesh.exploration.arrays import Doubles, Mask
from tilemesh.exploration.blocks import OCCUPIED, has_state
from tilemesh.exploration.sectors import SectorGrid, get_sector
from tilemesh.kernels import compile_inline_kernel, compile_kernel
from tilemesh.model.kernel import Integers, Record, Records
from tilemesh.model.verification.columns import (
    FIRST_SLICE_M,
    HORIZON_M,
    SLICE_COUNT,
    SLICE_M,
)
from tilemesh.model.verification.frame_evidence import BAR_M, compute_sweeps, estimate_closed_score
from tilemesh.protocol.geometry import Vector

AZIMUTH_COUNT: Final = 24
NEED_OPERATIONS: Final = 150
"""Per need and frame."""

_CANDIDATE_COUNT: Final = 36
_FIXED_COST_M: Final = 2.0
_MIN_HEIGHT_M: Final = 0.5
_MAX_HEIGHT_M: Final = 1.9
"""Above the floor that a viewpoint is sampled for."""
_SIGHT_HEIGHT_M: Final = 0.5
_MIN_DISTANCE_M: Final = 0.8
_DEPTH_SHARE: Final = 0.92
"""The mean depth of a point in the image, relative to its horizontal distance."""
_STEP_M: Final = 0.5
_MAX_STEP_COUNT: Final = 6
"""A flight has a frame for each step, and is judged by its last ones."""
_TURNING_FRAME_SHARE: Final = 0.5
"""Of the frames that show a need, while the camera turns towards the needs."""
_AHEAD_COSINES: Final = (0.42, 0.92)
"""Between these directions, a need comes into the view of a camera that glances ahead."""
_DWELL_FRAME_COUNT: Final = 0.3
"""In each direction, at the flight's end."""
_TURN_COST_M: Final = 0.3
"""Per radian, while the camera has to face the direction of flight."""
_MIN_CLIMB_M: Final = 0.1
_LEVEL_SHARE: Final = 0.3
"""Of the sweeps of the slice at the camera's height, unless each step climbs `_MIN_CLIMB_M`."""
_FLOOR_SLOPE_SHARE: Final = 0.9
_SUPPORT_FACTOR: Final = 3.0
"""Makes an untouched column's deficit of `lone_gap_score` weigh as much as those of all slices."""
_TYPICAL_DEFICIT: Final = 150.0


class Sight(NamedTuple):
    """The voxel map, and what the camera sees."""

    window: Integers
    origin_m: Vector
    voxel_m: float
    max_distance_m: float
    max_slope: float
    focal_length: float
    pixel_m: float
    is_looking_ahead: bool
    """Near thin objects, the camera faces the direction of flight."""
    yaw_rad: float


@compile_kernel
def mark_assigned_needs(needs: Records, grid: SectorGrid, is_assigned: Mask) -> Mask:
    """`is_assigned` is by sector."""
    marks, (x, y, z), scale = np.zeros(len(needs), np.bool_), grid.origin_m, 1 / grid.voxel_m
    for index in range(len(needs)):
        point = needs[index].position
        i, j = int((point[0] - x) * scale), int((point[1] - y) * scale)
        for height_m in (0.0, _SIGHT_HEIGHT_M):  # A floor can lie at the border of two layers.
            k = int((point[2] + height_m - z) * scale)
            marks[index] |= is_assigned[get_sector(grid, i, j, k)]
    return marks


@compile_kernel
def _is_visible(sight: Sight, position: Vector, dx: float, dy: float, dz: float) -> bool:
    step_count = int(math.sqrt(dx * dx + dy * dy + dz * dz) / sight.voxel_m)
    x, y, z = sight.origin_m
    for step in range(1, step_count - 1):
        share = step / step_count
        i = math.floor((position[0] + share * dx - x) / sight.voxel_m)
        j = math.floor((position[1] + share * dy - y) / sight.voxel_m)
        k = math.floor((position[2] + share * dz - z) / sight.voxel_m)
        if has_state(sight.window, OCCUPIED, i, j, k):
            return False
    return True


@compile_inline_kernel
def _add_evidence(
    sight: Sight,
    evidence: Doubles,
    distance_m: float,
    height_m: float,
    frame_count: float,
    level_share: float,
) -> None:
    """Add what `frame_count` frames give against each of a need's deficits."""
    if not (_MIN_DISTANCE_M < distance_m < sight.max_distance_m and height_m > _MIN_HEIGHT_M):
        return
    if height_m < _FLOOR_SLOPE_SHARE * sight.max_slope * distance_m:
        evidence[0] += frame_count * estimate_closed_score(distance_m, height_m, sight.focal_length)
    gain = frame_count * compute_sweeps(BAR_M * sight.focal_length / (_DEPTH_SHARE * distance_m))
    for index in range(SLICE_COUNT):
        offset_m = abs(FIRST_SLICE_M + (index + 0.5) * SLICE_M - height_m)
        if offset_m < sight.max_slope * distance_m - SLICE_M / 2:
            evidence[index + 1] += gain * (level_share if offset_m <= HORIZON_M else 1.0)


@compile_inline_kernel
def _measure_progress(need: Record, evidence: Doubles) -> float:
    """Return by how much `evidence` shortens the vector of a need's deficits."""
    before = after = 0.0
    for index in range(len(evidence)):
        factor, deficit = 1.0 if index else _SUPPORT_FACTOR, float(need.deficits[index])
        before += (factor * deficit) ** 2
        after += (factor * max(deficit - evidence[index], 0)) ** 2
    before, after = math.sqrt(before) / _TYPICAL_DEFICIT, math.sqrt(after) / _TYPICAL_DEFICIT
    # A column that is left unfinished is lost, so the last part of its deficit is worth most.
    return float(need.weight * (math.sqrt(before + 0.1) - math.sqrt(after + 0.1)))


@compile_kernel
def measure_gains(
    sight: Sight, needs: Records, position: Vector, frame_count: float
) -> tuple[Doubles, int]:
    """Return the gain of each azimuth from `position`, and the count of needs in range."""
    gains, evidence, count = np.zeros(AZIMUTH_COUNT), np.empty(1 + SLICE_COUNT), 0
    for index in range(len(needs)):
        need = needs[index]
        dx, dy = need.position[0] - position[0], need.position[1] - position[1]
        distance_m, height_m = math.sqrt(dx * dx + dy * dy), position[2] - need.position[2]
        if not (_MIN_DISTANCE_M < distance_m < sight.max_distance_m and height_m > _MIN_HEIGHT_M):
            continue
        count += 1
        evidence[:] = 0
        _add_evidence(sight, evidence, distance_m, height_m, frame_count, _LEVEL_SHARE)
        gain = _measure_progress(need, evidence)
        if gain > 0 and _is_visible(sight, position, dx, dy, _SIGHT_HEIGHT_M - height_m):
            gains[round(math.atan2(dy, dx) / math.tau * AZIMUTH_COUNT) % AZIMUTH_COUNT] += gain
    return gains, count


@compile_kernel
def _measure_flight(
    sight: Sight, needs: Records, start: Vector, end: Vector, length_m: float
) -> tuple[float, int]:
    """Return the gain per metre of a flight of `length_m`, and the count of needs times frames."""
    dx, dy, dz = end[0] - start[0], end[1] - start[1], end[2] - start[2]
    heading_rad, direct_m = math.atan2(dy, dx), math.sqrt(dx * dx + dy * dy + dz * dz)
    step_count = max(min(round(direct_m / _STEP_M), _MAX_STEP_COUNT), 1)
    level_share = 1.0 if abs(dz) * _STEP_M > _MIN_CLIMB_M * direct_m else _LEVEL_SHARE
    cosine, sine = math.cos(heading_rad), math.sin(heading_rad)
    evidence, total, count = np.empty(1 + SLICE_COUNT), 0.0, 0
    for index in range(len(needs)):
        point = needs[index].position
        x, y, z = point[0] - end[0], point[1] - end[1], end[2] - point[2]
        if x * x + y * y > (sight.max_distance_m + _STEP_M * step_count / 2) ** 2 or z < 0:
            continue
        evidence[:], count = 0, count + 1
        for step in range(step_count):
            share = step * _STEP_M / max(direct_m, _STEP_M)
            u, v = x + share * dx, y + share * dy
            distance_m = math.sqrt(u * u + v * v)
            frame_count = _TURNING_FRAME_SHARE
            if sight.is_looking_ahead:
                low, high = _AHEAD_COSINES
                frame_count = ((u * cosine + v * sine) / distance_m - low) / (high - low)
                frame_count = min(max(frame_count, 0), 1)
            frame_count += _DWELL_FRAME_COUNT * (step == 0)
            _add_evidence(sight, evidence, distance_m, z - share * dz, frame_count, level_share)
        gain = _measure_progress(needs[index], evidence)
        if gain > 0 and _is_visible(sight, end, x, y, _SIGHT_HEIGHT_M - z):
            total += gain
    turn_rad = math.acos(math.cos(heading_rad - sight.yaw_rad)) * sight.is_looking_ahead
    return total / (_FIXED_COST_M + length_m + _TURN_COST_M * turn_rad), count * step_count


@compile_kernel
def _get_node_position(sight: Sight, node: Record) -> Vector:
    (x, y, z), voxel_m = sight.origin_m, sight.voxel_m
    return x + node.x * voxel_m, y + node.y * voxel_m, z + node.z * voxel_m


@compile_kernel
def select_viewpoint(
    sight: Sight, needs: Records, tree: Records, start: Vector, phase: float
) -> tuple[int, float, int]:
    """Return the sampled node with the most gain per cost, that ratio, and the operations."""
    densities, stride = np.zeros(len(tree)), 1 + len(needs) // 24
    for index in range(len(tree)):
        x, y, z = _get_node_position(sight, tree[index])
        for row in range(int(phase * stride), len(needs), stride):
            point = needs[row].position
            is_near = (point[0] - x) ** 2 + (point[1] - y) ** 2 < sight.max_distance_m**2
            densities[index] += is_near and _MIN_HEIGHT_M < z - point[2] < _MAX_HEIGHT_M
        densities[index] /= (1 + 3 * tree[index].is_narrow) * (10 + tree[index].cost)
    best, best_utility, count, total = -1, 0.0, 0, densities.sum()
    for index in range(len(tree) if total else 0):
        phase += densities[index] * _CANDIDATE_COUNT / total
        if phase >= 1:
            phase %= 1
            position = _get_node_position(sight, tree[index])
            length_m = tree[index].cost * sight.voxel_m
            utility, need_count = _measure_flight(sight, needs, start, position, length_m)
            count += need_count
            if utility > best_utility:
                best, best_utility = index, utility
    sampling_count = len(tree) * (len(needs) // stride) + _CANDIDATE_COUNT * len(needs)
    return best, best_utility, NEED_OPERATIONS * count + 12 * sampling_count
