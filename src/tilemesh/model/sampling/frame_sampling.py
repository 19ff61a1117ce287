"""Turns one sensor frame into oriented surface samples and crossed space.

Positions are in cells from the grid's origin. A pixel without a depth gives no sample.
"""

import math
from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.field.layout import (
    CELL_COUNT,
    CELL_UNITS,
    MAX_DISTANCE,
    PATCH_COUNT,
    PATCH_UNITS,
    SURFACE_BIAS,
    clamp,
    get_cell_index,
    get_direction_sign,
)
from tilemesh.model.field.tile_state import TICK_DTYPE
from tilemesh.model.kernel import Bytes, Floats, Integers, Record, Records, as_int
from tilemesh.model.sampling.depth_filter import filter_depth
from tilemesh.model.sampling.openings import mark_openings
from tilemesh.model.sampling.pixels import DIRECTION_BITS, MAX_DEPTH_CODE, NO_RETURN, Pixels
from tilemesh.protocol.geometry import TILE_CELLS

SAMPLE_DTYPE: Final = np.dtype(
    [
        ("key", np.uint16),  # site * PATCH_COUNT + patch
        ("sample_count", np.uint16),
        ("distance", np.int16),
        ("tick", TICK_DTYPE),  # of the latest sample; see `observation_times`
        ("weight", np.uint8),  # 0 for a single sample without a fitted normal
        ("u", np.uint8),  # lateral position in the patch, 0 to 127
        ("v", np.uint8),
        ("luma", np.uint8),
        ("orange", np.int8),  # YCoCg chroma
        ("green", np.int8),
        ("miss_score", np.int8),  # see `ray_votes`
        ("drop_score", np.int8),
    ]
)
"""The weighted mean of one or more samples in one patch."""

MAX_CROSSED_TILES: Final = 96
"""Free space is recorded for this many tiles per frame."""
PIXEL_OPERATIONS: Final = 285
STEP_OPERATIONS: Final = 24
"""Per step of a ray in `trace_free_space`."""

_GRID_MARGIN_CELLS: Final = 0.3
"""A sample this far outside the grid still belongs to the nearest cell."""
_STEP_CELLS: Final = 0.5
_GRAZING_SINE: Final = 0.25
_SIDE_MARGIN_CELLS: Final = 0.15
"""A grazing ray crosses a side of a cell only this far beyond its centre. Pose noise moves a ray
that runs along a wall by less, so that the wall's inside is never crossed."""
_MIN_ROW_COUNT: Final = 12
_NARROW_MARGIN_CELLS: Final = 0.25
"""A sensor with fewer rows often crosses a cell without hitting the slab in it, so its rays must
pass this far above and below the centre."""
_DEPTH_MARGIN: Final = 0.03
"""Free space ends this share of the depth, plus `_HIT_MARGIN_CELLS`, before a ray's hit."""
_HIT_MARGIN_CELLS: Final = 0.2
_MAX_DEPTH_CORRECTION: Final = 0.8
"""Plane fitting moves a sample along its ray by at most this many standard deviations. More would
pull the far wall of a small hole onto the floor's plane, and so close the hole."""
_MIN_NOISE: Final = 0.004
_DEFAULT_NOISE: Final = 0.01
_MAX_NOISE: Final = 0.04
"""Depth noise as a share of the depth."""
_NOISE_BIN_COUNT: Final = 80
_NOISE_BIN_WIDTH: Final = 0.001
_MIN_NOISE_WINDOW_COUNT: Final = 16
_CENTER_BIAS: Final = 0.6
"""In standard deviations. The centred window is preferred, since it has the least variance."""
_MAX_RESIDUAL: Final = 2
"""In standard deviations. A window with a larger residual is not a plane."""
_PRECISE_NOISE_CELLS: Final = 0.06
"""A sample with less depth noise than this has twice the weight."""


@compile_kernel
def fit_planes(inverse_depth: Floats) -> Floats:
    """Fit a plane to the inverse depth of each 3 x 3 window of pixels.

    Returns (row, column, 4): the value at the centre, its gradient per column and per row, and
    the relative RMS residual, which is infinite for a window with a missing depth.
    """
    height, width = inverse_depth.shape
    planes = np.full((height, width, 4), np.inf, np.float32)
    for row in range(1, height - 1):
        for column in range(1, width - 1):
            total = square_sum = row_moment = column_moment = 0.0
            minimum = 1.0
            for i in range(-1, 2):
                for j in range(-1, 2):
                    value = float(inverse_depth[row + i, column + j])
                    total += value
                    square_sum += value * value
                    row_moment += i * value
                    column_moment += j * value
                    minimum = min(minimum, value)
            if minimum > 0:
                residual = square_sum - total * total / 9 - (row_moment**2 + column_moment**2) / 6
                planes[row, column, 0] = total / 9
                planes[row, column, 1] = column_moment / 6
                planes[row, column, 2] = row_moment / 6
                planes[row, column, 3] = math.sqrt(max(residual, 0.0) / 6) * 9 / total
    return planes


@compile_kernel
def estimate_noise(planes: Floats) -> float:
    """Return the relative depth noise of a frame, as the median of its plane residuals."""
    counts = np.zeros(_NOISE_BIN_COUNT, np.int64)
    window_count = 0
    for row in range(1, planes.shape[0], 3):
        for column in range(1, planes.shape[1], 3):
            if planes[row, column, 3] < _NOISE_BIN_COUNT * _NOISE_BIN_WIDTH:
                counts[
                    min(int(planes[row, column, 3] / _NOISE_BIN_WIDTH), _NOISE_BIN_COUNT - 1)
                ] += 1
                window_count += 1
    if window_count < _MIN_NOISE_WINDOW_COUNT:
        return _DEFAULT_NOISE
    index, cumulative_count = 0, counts[0]
    while 2 * cumulative_count < window_count:
        index += 1
        cumulative_count += counts[index]
    return min(max((index + 0.5) * _NOISE_BIN_WIDTH, _MIN_NOISE), _MAX_NOISE)


@compile_kernel
def _select_plane(
    planes: Floats, row: int, column: int, noise: float
) -> tuple[float, float, float]:
    """Return the inverse depth and gradient of the flattest window that holds a pixel, or zeros."""
    best_row, best_column = row, column
    min_residual = planes[row, column, 3] - _CENTER_BIAS * noise
    if min_residual > _CENTER_BIAS * noise:
        for i in range(row - 1, row + 2):
            for j in range(column - 1, column + 2):
                is_inside = 0 <= i < planes.shape[0] and 0 <= j < planes.shape[1]
                if is_inside and planes[i, j, 3] < min_residual:
                    min_residual, best_row, best_column = planes[i, j, 3], i, j
    if min_residual > _MAX_RESIDUAL * noise:
        return 0.0, 0.0, 0.0
    column_slope, row_slope = planes[best_row, best_column, 1], planes[best_row, best_column, 2]
    offset = column_slope * (column - best_column) + row_slope * (row - best_row)
    return planes[best_row, best_column, 0] + offset, column_slope, row_slope


@compile_kernel
def rotate_vector(rotation: Floats, x: float, y: float, z: float) -> tuple[float, float, float]:
    return (
        rotation[0, 0] * x + rotation[0, 1] * y + rotation[0, 2] * z,
        rotation[1, 0] * x + rotation[1, 1] * y + rotation[1, 2] * z,
        rotation[2, 0] * x + rotation[2, 1] * y + rotation[2, 2] * z,
    )


@compile_kernel
def classify_normal(normal: tuple[float, float, float]) -> int:
    x, y, z = abs(normal[0]), abs(normal[1]), abs(normal[2])
    axis = 2 if z >= max(x, y) else (0 if x >= y else 1)
    return 2 * axis + (1 if normal[axis] < 0 else 0)


@compile_kernel
def _locate_coordinate(coordinate: float, cell_count: int) -> tuple[int, float]:
    """Return a cell index, or -1 outside the grid, and the offset from that cell's lower face."""
    if not -_GRID_MARGIN_CELLS < coordinate < cell_count + _GRID_MARGIN_CELLS:
        return -1, 0.0
    index = min(int(max(coordinate, 0.0)), cell_count - 1)
    return index, coordinate - index


@compile_kernel
def locate_sample(
    sample: Record, point: tuple[float, float, float], direction: int, shape: tuple[int, int, int]
) -> int:
    """Set the key and position of `sample`, and return its tile or -1."""
    axis = direction >> 1
    bias = get_direction_sign(direction) * SURFACE_BIAS / CELL_UNITS
    x, dx = _locate_coordinate(point[0] - bias * (axis == 0), shape[0] * TILE_CELLS[0])
    y, dy = _locate_coordinate(point[1] - bias * (axis == 1), shape[1] * TILE_CELLS[1])
    z, dz = _locate_coordinate(point[2] - bias * (axis == 2), shape[2] * TILE_CELLS[2])
    if min(x, y, z) < 0:
        return -1
    offsets = (dx, dy, dz)
    u = min(max(int(offsets[(axis + 1) % 3] * CELL_UNITS), 0), CELL_UNITS - 1)
    v = min(max(int(offsets[(axis + 2) % 3] * CELL_UNITS), 0), CELL_UNITS - 1)
    cell = get_cell_index(x % TILE_CELLS[0], y % TILE_CELLS[1], z % TILE_CELLS[2])
    patch = 2 * (u // PATCH_UNITS) + v // PATCH_UNITS
    sample["key"] = (direction * CELL_COUNT + cell) * PATCH_COUNT + patch
    sample["distance"] = clamp(round((offsets[axis] - 0.5) * CELL_UNITS), MAX_DISTANCE)
    sample["u"], sample["v"] = u % PATCH_UNITS, v % PATCH_UNITS
    return x // TILE_CELLS[0] + shape[0] * (y // TILE_CELLS[1] + shape[1] * (z // TILE_CELLS[2]))


@compile_kernel
def _set_color(sample: Record, color: Bytes, row: int, column: int) -> None:
    red, green = as_int(color[row, column, 0]), as_int(color[row, column, 1])
    blue = as_int(color[row, column, 2])
    sample["luma"] = (red + 2 * green + blue) >> 2
    sample["orange"] = (red - blue) >> 1
    sample["green"] = (2 * green - red - blue) >> 2


@compile_kernel
def _pack_pixel(range_share: float, direction: int) -> int:
    return int(min(range_share, 1.5) * MAX_DEPTH_CODE + 0.5) << DIRECTION_BITS | direction


@compile_kernel
def extract_samples(
    depth: Floats,
    color: Bytes,
    position: tuple[float, float, float],
    rotation: Floats,
    intrinsics: tuple[float, float, float, float],
    range_m: float,
    cell_m: float,
    shape: tuple[int, int, int],
    pixels: Pixels,
) -> tuple[Records, Records, Records]:
    """Return the frame's samples grouped by tile, the tiles, and the boundaries of the groups.

    Removes the outliers from `depth`, and packs each reading into the zeroed array `pixels`.
    """
    fx, fy, cx, cy = intrinsics
    planes = fit_planes(filter_depth(depth, fx))
    noise = estimate_noise(planes)
    samples = np.empty(depth.size, SAMPLE_DTYPE)
    tiles = np.empty(depth.size, np.int32)
    sample_count = 0
    for row in range(depth.shape[0]):
        for column in range(depth.shape[1]):
            depth_m = float(depth[row, column])
            x, y = (column - cx) / fx, (row - cy) / fy
            if depth_m == np.inf:
                pixels[row, column] = _pack_pixel(1 / math.sqrt(x * x + y * y + 1), NO_RETURN)
            if not 0 < depth_m < np.inf:
                continue
            ray = rotate_vector(rotation, x, y, 1.0)
            inverse_depth, column_slope, row_slope = _select_plane(planes, row, column, noise)
            sample = samples[sample_count]
            if inverse_depth > 0:
                limit_m = _MAX_DEPTH_CORRECTION * noise * depth_m
                depth_m += max(-limit_m, min(limit_m, 1 / inverse_depth - depth_m))
                slope_x, slope_y = column_slope * fx, row_slope * fy
                normal_z = slope_x * x + slope_y * y - inverse_depth
                normal = rotate_vector(rotation, -slope_x, -slope_y, normal_z)
                sample["weight"] = 2 if depth_m * noise < _PRECISE_NOISE_CELLS * cell_m else 1
            else:
                normal = (-ray[0], -ray[1], -ray[2])
                sample["weight"] = 0
            scale = depth_m / cell_m
            point = (
                position[0] + ray[0] * scale,
                position[1] + ray[1] * scale,
                position[2] + ray[2] * scale,
            )
            direction = classify_normal(normal)
            pixels[row, column] = _pack_pixel(depth_m / range_m, direction)
            tiles[sample_count] = locate_sample(sample, point, direction, shape)
            _set_color(sample, color, row, column)
            sample["sample_count"], sample["miss_score"], sample["drop_score"] = 1, 0, 0
            sample_count += tiles[sample_count] >= 0
    mark_openings(pixels, rotation, intrinsics, range_m / cell_m, noise)
    return _group_by_tile(samples[:sample_count], tiles[:sample_count])


@compile_kernel
def _group_by_tile(samples: Records, tiles: Records) -> tuple[Records, Records, Records]:
    """Counting sort. Overwrites `tiles` with group indices."""
    group_tiles, bounds = np.empty(len(tiles), np.int32), np.zeros(len(tiles) + 2, np.int32)
    group = group_count = 0
    for index in range(len(tiles)):
        if index == 0 or group_tiles[group] != tiles[index]:
            group = 0
            while group < group_count and group_tiles[group] != tiles[index]:
                group += 1
            group_tiles[group], group_count = tiles[index], max(group_count, group + 1)
        tiles[index] = group
        bounds[group + 2] += 1
    for group in range(group_count):
        bounds[group + 2] += bounds[group + 1]
    grouped = np.empty(len(samples), SAMPLE_DTYPE)
    for index in range(len(tiles)):
        grouped[bounds[tiles[index] + 1]] = samples[index]
        bounds[tiles[index] + 1] += 1
    return grouped, group_tiles[:group_count], bounds[: group_count + 1]


@compile_kernel
def _classify_side(offset: float, step: float, margin: float) -> int:
    """Return the bit of the side at `offset` in a cell, for a ray that advances by `step`."""
    if abs(step) < _GRAZING_SINE * _STEP_CELLS:
        margin = max(margin, _SIDE_MARGIN_CELLS)
    return (offset < 0.5 - margin) + 2 * (offset >= 0.5 + margin)


@compile_kernel
def trace_free_space(
    depth: Floats,
    position: tuple[float, float, float],
    rotation: Floats,
    intrinsics: tuple[float, float, float, float],
    range_m: float,
    cell_m: float,
    shape: tuple[int, int, int],
) -> tuple[Bytes, Integers, int]:
    """Return the crossed sides as (tile, cell) bit masks, their tiles, and the step count."""
    fx, fy, cx, cy = intrinsics
    sides = np.zeros((MAX_CROSSED_TILES, CELL_COUNT), np.uint8)
    tiles = np.empty(MAX_CROSSED_TILES, np.int64)
    tile_count = step_count = slot = 0
    size_x, size_y, size_z = TILE_CELLS
    stride = max(1, round(fx / 16))
    z_margin = _NARROW_MARGIN_CELLS if depth.shape[0] < _MIN_ROW_COUNT else 0.0
    for row in range(stride // 2, depth.shape[0], stride):
        for column in range(stride // 2, depth.shape[1], stride):
            if not depth[row, column] > 0:
                continue
            dx, dy, dz = rotate_vector(rotation, (column - cx) / fx, (row - cy) / fy, 1.0)
            norm = math.sqrt(dx * dx + dy * dy + dz * dz)
            length_cells = (
                depth[row, column] * norm * (1 - _DEPTH_MARGIN) / cell_m - _HIT_MARGIN_CELLS
            )
            length_cells = min(length_cells, range_m / cell_m - _HIT_MARGIN_CELLS)
            scale = _STEP_CELLS / norm
            ray_step_count = int(length_cells / _STEP_CELLS) + 1 if length_cells > 0 else 0
            step_count += ray_step_count
            for step in range(ray_step_count):
                px = position[0] + dx * scale * step
                py = position[1] + dy * scale * step
                pz = position[2] + dz * scale * step
                if not (px >= 0 and py >= 0 and pz >= 0):
                    continue
                x, y, z = int(px), int(py), int(pz)
                tile_x, tile_y, tile_z = x // size_x, y // size_y, z // size_z
                if tile_x >= shape[0] or tile_y >= shape[1] or tile_z >= shape[2] or x | y | z < 0:
                    continue
                tile = tile_x + shape[0] * (tile_y + shape[1] * tile_z)
                if slot == tile_count or tiles[slot] != tile:
                    slot = 0
                    while slot < tile_count and tiles[slot] != tile:
                        slot += 1
                    if slot == MAX_CROSSED_TILES:
                        break
                    tiles[slot] = tile
                    tile_count = max(tile_count, slot + 1)
                cell = get_cell_index(x % size_x, y % size_y, z % size_z)
                sides[slot, cell] |= (
                    _classify_side(px - x, dx * scale, 0.0)
                    | _classify_side(py - y, dy * scale, 0.0) << 2
                    | _classify_side(pz - z, dz * scale, z_margin) << 4
                )
    return sides[:tile_count], tiles[:tile_count], step_count
