"""Reduces a depth image to a grid of *surfels*, small upright planes, and pairs them across frames.

A surfel is paired with the one in its line of sight in the other frame, unless that one hides it.
Both frames see the same part of a wall, so it may be bent. A thin object gives no surfel.
"""

import math
from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.localization.normal_equations import add_equation, solve_system
from tilemesh.localization.planes import Doubles, transform_vector
from tilemesh.model.kernel import Floats, Record, Records

CELL_COUNT: Final = 16 * 12
FRAME_DTYPE: Final = np.dtype(
    [
        ("camera", np.float64, 3),
        ("unprojection", np.float32, (3, 3)),  # of (cell column, cell row, 1)
        ("projection", np.float32, (3, 3)),
        ("shape", np.int16, 2),
        ("depths", np.uint16, CELL_COUNT),  # in `_DEPTH_UNIT_M`; 0 without a surfel
        ("azimuths", np.int8, CELL_COUNT),  # of the normal, in `_AZIMUTH_UNIT_RAD`
    ]
)
_DEPTH_UNIT_M, _MAX_DEPTH_M = 0.001, 60.0
_AZIMUTH_UNIT_RAD: Final = math.tau / 256
_MIN_BLOCK_SIZE: Final = 3
_MIN_VALID_SHARE: Final = 0.75
_MIN_RESIDUAL, _MAX_RESIDUAL, _RESIDUAL_FACTOR = 0.004, 0.04, 1.5
"""Of a planar block's relative depths: the factor applies to the frame's median."""
_MAX_LEAN_SINE: Final = 0.3
_MIN_INCIDENCE_COSINE: Final = 0.3
_MIN_EDGE_DISTANCE_M: Final = 0.12
_MAX_SLOPE: Final = 3.0
"""Of the depth across the image, on one wall."""
_MAX_TURN_UNITS: Final = 16
_MAX_GAP_M: Final = 1.0
_MAX_HIDDEN_GAP_M: Final = 0.15


@compile_kernel
def _fit_block(block: Floats, fit: Doubles) -> None:
    """Set `fit` to the inverse depth's slope per column and row, its centre and its residual."""
    sums, size, square_sum = np.zeros((3, 4)), len(block), 0.0
    for i in range(size):
        for j in range(size):
            if 0 < block[i, j] < np.inf:
                value = 1 / float(block[i, j])
                add_equation(sums, (j - (size - 1) / 2, i - (size - 1) / 2, 1.0, value), 1.0)
                square_sum += value * value
    fit[3] = np.inf
    if sums[2, 2] >= _MIN_VALID_SHARE * size * size:
        solution = solve_system(sums, sums)
        for axis in range(3):
            fit[axis] = solution[axis, 3]
            square_sum -= fit[axis] * sums[axis, 3]
        fit[3] = math.sqrt(max(square_sum, 0.0) / (sums[2, 2] - 3)) / abs(fit[2])


@compile_kernel
def extract_surfels(depth: Floats, unprojection: Doubles, frames: Records) -> None:
    """Write the surfels of `depth` to the last of `frames`."""
    frame, (height, width) = frames[-1], depth.shape
    stride = math.ceil(math.sqrt(depth.size / CELL_COUNT))
    size = max(stride, _MIN_BLOCK_SIZE)
    row_count = max((height - size) // stride + 1, 0)
    column_count = max((width - size) // stride + 1, 0)
    frame["shape"][0], frame["shape"][1] = row_count, column_count
    to_offset, identity = unprojection.copy(), np.eye(3)
    for axis in range(3):
        to_offset[axis, 2] += (size - 1) / 2 * (to_offset[axis, 0] + to_offset[axis, 1])
        to_offset[axis, 0], to_offset[axis, 1] = (
            stride * to_offset[axis, 0],
            stride * to_offset[axis, 1],
        )
    projection = solve_system(to_offset, identity)
    for i, j in np.ndindex(3, 3):
        frame["unprojection"][i, j], frame["projection"][i, j] = to_offset[i, j], projection[i, j]
    fits = np.empty((row_count * column_count, 4))
    residuals, count = np.empty(len(fits) + 1), 0
    for cell, fit in enumerate(fits):
        row, column = stride * (cell // column_count), stride * (cell % column_count)
        _fit_block(depth[row : row + size, column : column + size], fit)
        residuals[count] = fit[3]
        count += fit[3] < _MAX_RESIDUAL
    max_residual = (
        max(_RESIDUAL_FACTOR * np.median(residuals[:count]), _MIN_RESIDUAL) if count else 0
    )
    frame["depths"][:] = 0
    for cell, fit in enumerate(fits):
        if not (fit[3] < max_residual and fit[2] > 1 / _MAX_DEPTH_M):
            continue
        row, column = cell // column_count, cell % column_count
        a, b = stride * fit[0], stride * fit[1]
        x, y, z = transform_vector(projection.T, (-a, -b, a * column + b * row - fit[2]))
        ray = transform_vector(to_offset, (float(column), float(row), 1.0))
        norm = math.sqrt(x * x + y * y + z * z)
        cosine = fit[2] / norm / math.sqrt(ray[0] ** 2 + ray[1] ** 2 + ray[2] ** 2)
        if abs(z) < _MAX_LEAN_SINE * norm and cosine > _MIN_INCIDENCE_COSINE:
            frame["depths"][cell] = round(1 / fit[2] / _DEPTH_UNIT_M)
            frame["azimuths"][cell] = round(math.atan2(y, x) / _AZIMUTH_UNIT_RAD)
    _remove_edge_surfels(frame, size / stride)


@compile_kernel
def _remove_edge_surfels(frame: Record, block_cells: float) -> None:
    """Keep a surfel only if its wall extends to both sides by more than a pose's jitter.

    From another pose, the line of sight to one at an edge may pass it and meet a wall behind.
    """
    depths, (row_count, column_count) = frame["depths"].copy(), frame["shape"]
    unprojection = frame["unprojection"]
    is_upright = abs(unprojection[2, 1]) >= abs(unprojection[2, 0])
    axis, step, count = (0, 1, column_count) if is_upright else (1, column_count, row_count)
    cell_rad = math.hypot(unprojection[0, axis], unprojection[1, axis])
    for cell in np.flatnonzero(depths):
        index = cell % column_count if is_upright else cell // column_count
        cell_m = cell_rad * depths[cell] * _DEPTH_UNIT_M
        reach = max(math.ceil(_MIN_EDGE_DISTANCE_M / cell_m - block_cells / 2), 0)
        is_interior = reach <= index < count - reach
        for other in (cell - reach * step, cell + reach * step):
            if is_interior:
                change_m = abs(int(depths[other]) - int(depths[cell])) * _DEPTH_UNIT_M
                is_interior = depths[other] > 0 and change_m <= _MAX_SLOPE * reach * cell_m
        frame["depths"][cell] *= is_interior


@compile_kernel
def _locate_surfel(frame: Record, cell: int) -> tuple[float, float, float]:
    row, column = divmod(cell, frame["shape"][1])
    x, y, z = transform_vector(frame["unprojection"], (float(column), float(row), 1.0))
    depth_m, camera = frame["depths"][cell] * _DEPTH_UNIT_M, frame["camera"]
    return camera[0] + x * depth_m, camera[1] + y * depth_m, camera[2] + z * depth_m


@compile_kernel
def pair_surfels(
    source: Record, target: Record, sign: int, pivot: Doubles, rows: Doubles, count: int
) -> int:
    """Append to `rows` the equations for the error of `source` times `sign`; return their count."""
    camera, (row_count, column_count) = target["camera"], target["shape"]
    for cell in range(CELL_COUNT):
        if source["depths"][cell] == 0:
            continue
        x, y, z = _locate_surfel(source, cell)
        offset = x - camera[0], y - camera[1], z - camera[2]
        u, v, depth_m = transform_vector(target["projection"], offset)
        u, v = u / depth_m + 0.5, v / depth_m + 0.5
        if not (depth_m > 0 and 0 <= u < column_count and 0 <= v < row_count):
            continue
        other = int(v) * column_count + int(u)
        turn = (int(target["azimuths"][other]) - source["azimuths"][cell] + 128) % 256 - 128
        if target["depths"][other] == 0 or abs(turn) > _MAX_TURN_UNITS:
            continue
        azimuth = (source["azimuths"][cell] + turn / 2) * _AZIMUTH_UNIT_RAD
        normal_x, normal_y = math.cos(azimuth), math.sin(azimuth)
        other_x, other_y, _ = _locate_surfel(target, other)
        gap_m = normal_x * (x - other_x) + normal_y * (y - other_y)
        if -_MAX_HIDDEN_GAP_M < gap_m < _MAX_GAP_M:
            rows[count, 0], rows[count, 1], rows[count, 3] = normal_x, normal_y, sign * gap_m
            rows[count, 2] = normal_y * (x - pivot[0]) - normal_x * (y - pivot[1])
            count += 1
    return count
