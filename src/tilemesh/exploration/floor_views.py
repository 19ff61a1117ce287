"""Selects the position and the yaw from which a scout verifies the most floor."""

import math
from typing import Final, NamedTuple

import numpy as np

from tilemesh.exploration.arrays import Doubles, Mask
from tilemesh.exploration.blocks import OCCUPIED, has_state
from tilemesh.exploration.sectors import SectorGrid, get_sector
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Integers, Record, Records
from tilemesh.model.verification.columns import (
    FIRST_SLICE_M,
    HORIZON_M,
    MIN_SWEEPS,
    SLICE_COUNT,
    SLICE_M,
)
from tilemesh.model.verification.frame_evidence import BAR_M, compute_solid_score, compute_sweeps
from tilemesh.protocol.geometry import Vector

AZIMUTH_COUNT: Final = 24
NEED_OPERATIONS: Final = 250
"""Per need in range of a position."""

_CANDIDATE_COUNT: Final = 36
_FIXED_COST_M: Final = 4.0
_MIN_HEIGHT_M: Final = 0.5
_MAX_HEIGHT_M: Final = 2.3
"""Above the floor that a viewpoint is sampled for."""
_SIGHT_HEIGHT_M: Final = 0.5
_MIN_DISTANCE_M: Final = 0.8
_DEPTH_SHARE: Final = 0.92
"""The mean depth of a point in the image, relative to its horizontal distance."""
_DWELL_FRAME_COUNT: Final = 2.0
_SUPPORT_FACTOR: Final = 4.0
"""Makes an untouched column's deficit of support weigh as much as that of one slice."""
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


@compile_kernel
def _measure_progress(
    sight: Sight, need: Record, distance_m: float, height_m: float, frame_count: float
) -> float:
    """Return by how much `frame_count` frames shorten the vector of a need's deficits."""
    depth_m = _DEPTH_SHARE * distance_m
    ray_count = (sight.pixel_m * sight.focal_length) ** 2 * height_m / depth_m**3
    gain = frame_count * ray_count * compute_solid_score(distance_m)
    gain *= height_m < sight.max_slope * distance_m
    before = (_SUPPORT_FACTOR * need.deficits[0]) ** 2
    after = (_SUPPORT_FACTOR * max(need.deficits[0] - gain, 0)) ** 2
    gain = frame_count * compute_sweeps(BAR_M * sight.focal_length / depth_m)
    for index in range(SLICE_COUNT):
        offset_m = abs(FIRST_SLICE_M + (index + 0.5) * SLICE_M - height_m)
        deficit = float(need.deficits[index + 1])
        least = min(deficit, MIN_SWEEPS / 2) if offset_m <= HORIZON_M else 0.0
        is_visible = offset_m < sight.max_slope * distance_m - SLICE_M / 2
        before, after = before + deficit**2, after + max(deficit - gain * is_visible, least) ** 2
    before, after = math.sqrt(before) / _TYPICAL_DEFICIT, math.sqrt(after) / _TYPICAL_DEFICIT
    # A column that is left unfinished is lost, so the last part of its deficit is worth most.
    return float(need.weight * (math.sqrt(before + 0.1) - math.sqrt(after + 0.1)))


@compile_kernel
def measure_gains(
    sight: Sight, needs: Records, position: Vector, frame_count: float
) -> tuple[Doubles, int]:
    """Return the gain of each azimuth from `position`, and the count of needs in range."""
    gains, count = np.zeros(AZIMUTH_COUNT), 0
    for index in range(len(needs)):
        need = needs[index]
        dx, dy = need.position[0] - position[0], need.position[1] - position[1]
        distance_m, height_m = math.sqrt(dx * dx + dy * dy), position[2] - need.position[2]
        if not (_MIN_DISTANCE_M < distance_m < sight.max_distance_m and height_m > _MIN_HEIGHT_M):
            continue
        count += 1
        gain = _measure_progress(sight, need, distance_m, height_m, frame_count)
        if gain > 0 and _is_visible(sight, position, dx, dy, _SIGHT_HEIGHT_M - height_m):
            gains[round(math.atan2(dy, dx) / math.tau * AZIMUTH_COUNT) % AZIMUTH_COUNT] += gain
    return gains, count


@compile_kernel
def _measure_rate(gains: Doubles) -> float:
    """A frame covers a quarter of the azimuths, so gains in one direction come soonest."""
    peak = 0.0
    for first in range(AZIMUTH_COUNT):
        total = 0.0
        for index in range(first, first + AZIMUTH_COUNT // 4):
            total += gains[index % AZIMUTH_COUNT]
        peak = max(peak, total)
    return (peak + float(gains.sum())) / 2


@compile_kernel
def _get_node_position(sight: Sight, node: Record) -> Vector:
    (x, y, z), voxel_m = sight.origin_m, sight.voxel_m
    return x + node.x * voxel_m, y + node.y * voxel_m, z + node.z * voxel_m


@compile_kernel
def select_viewpoint(
    sight: Sight, needs: Records, tree: Records, phase: float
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
            gains, need_count = measure_gains(sight, needs, position, _DWELL_FRAME_COUNT)
            cost_m = _FIXED_COST_M + abs(tree[index].cost * sight.voxel_m - 1)
            utility, count = _measure_rate(gains) / cost_m, count + need_count
            if utility > best_utility:
                best, best_utility = index, utility
    sampling_count = len(tree) * (len(needs) // stride) + _CANDIDATE_COUNT * len(needs)
    return best, best_utility, NEED_OPERATIONS * count + 12 * sampling_count
