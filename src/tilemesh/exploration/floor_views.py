"""Selects the position and the yaw from which a scout verifies the most floor."""

import math
from typing import Final, NamedTuple

import numpy as np

from tilemesh.exploration.arrays import Doubles, Mask
from tilemesh.exploration.blocks import OCCUPIED, has_state
from tilemesh.exploration.sectors import SectorGrid, get_sector
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Integers, Record, Records
from tilemesh.model.verification.columns import FIRST_SLICE_M, HORIZON_M, SLICE_COUNT, SLICE_M
from tilemesh.protocol.geometry import Vector

AZIMUTH_COUNT: Final = 24
NEED_OPERATIONS: Final = 250
"""Per need in range of a position."""

_CANDIDATE_COUNT: Final = 36
_FIXED_COST_M: Final = 8.0
_MIN_HEIGHT_M: Final = 0.5
_MAX_HEIGHT_M: Final = 2.3
"""Above the floor that a viewpoint is sampled for."""
_SIGHT_HEIGHT_M: Final = 0.5
_MIN_SUPPORT_SLOPE: Final = 0.25
_MIN_DISTANCE_M: Final = 0.5
_FULL_GAIN_M: Final = 3.5
_TYPICAL_SQUARE_SUM: Final = 14_000.0
"""Of the deficits of an untouched need."""


class Sight(NamedTuple):
    """The voxel map, and what the camera sees."""

    window: Integers
    origin_m: Vector
    voxel_m: float
    max_distance_m: float
    max_slope: float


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
def _measure_progress(need: Record, distance_m: float, height_m: float, max_slope: float) -> float:
    """Return the share of a need that a view addresses. Its largest deficits count most."""
    weight = total = float(need.deficits[0]) ** 2
    weight *= _MIN_SUPPORT_SLOPE < height_m / distance_m < max_slope
    for index in range(SLICE_COUNT):
        offset_m = abs(FIRST_SLICE_M + (index + 0.5) * SLICE_M - height_m)
        square = float(need.deficits[index + 1]) ** 2
        total += square
        weight += square * (HORIZON_M < offset_m < max_slope * distance_m - SLICE_M / 2)
    urgency = (_TYPICAL_SQUARE_SUM / total) ** 0.25  # A column that is left unfinished is lost.
    return float(need.weight * urgency * (weight / total) ** 3 / max(distance_m, _FULL_GAIN_M))


@compile_kernel
def measure_gains(sight: Sight, needs: Records, position: Vector) -> tuple[Doubles, int]:
    """Return the gain of each azimuth from `position`, and the count of needs in range."""
    gains, count = np.zeros(AZIMUTH_COUNT), 0
    for index in range(len(needs)):
        need = needs[index]
        dx, dy = need.position[0] - position[0], need.position[1] - position[1]
        distance_m, height_m = math.sqrt(dx * dx + dy * dy), position[2] - need.position[2]
        if not (_MIN_DISTANCE_M < distance_m < sight.max_distance_m and height_m > 0):
            continue
        count += 1
        gain = _measure_progress(need, distance_m, height_m, sight.max_slope)
        if gain > 0 and _is_visible(sight, position, dx, dy, _SIGHT_HEIGHT_M - height_m):
            gains[round(math.atan2(dy, dx) / math.tau * AZIMUTH_COUNT) % AZIMUTH_COUNT] += gain
    return gains, count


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
            gains, need_count = measure_gains(sight, needs, _get_node_position(sight, tree[index]))
            cost_m = _FIXED_COST_M + abs(tree[index].cost * sight.voxel_m - 1)
            utility, count = gains.sum() / cost_m, count + need_count
            if utility > best_utility:
                best, best_utility = index, utility
    sampling_count = len(tree) * (len(needs) // stride) + _CANDIDATE_COUNT * len(needs)
    return best, best_utility, NEED_OPERATIONS * count + 12 * sampling_count
