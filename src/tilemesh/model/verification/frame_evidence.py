"""Adds one depth image to the columns around the camera.

Returns give support from above, and hits in a person's space. Rays that cross a slice of that space
*sweep* it, by the probability that they would have hit a bar of 20 mm there.

A grating of deep bars stops every ray. But a ray that enters a gap of width g at a distance d sinks
by up to g / d of the camera's height, against the depth noise. Such a *pit* is found among
the adjacent returns of one image, which share its pose error. Steps and slopes have none.

A lone gap, a kerb or a low bar shows in few returns, so each has a score of its own, from `relief`.
"""

import math
from typing import Final, NamedTuple

import numpy as np

from tilemesh.kernels import compile_inline_kernel, compile_kernel
from tilemesh.model.kernel import Bytes, Floats, Integers, Record, Records, as_int
from tilemesh.model.verification import relief
from tilemesh.model.verification.columns import (
    FIRST_SLICE_M,
    GAP_UNITS,
    HORIZON_M,
    LONE_GAP_UNITS,
    MAX_STEP_M,
    MIN_BARRIER_SCORE,
    MIN_DROP_SCORE,
    MIN_SWEEPS,
    SLICE_COUNT,
    SLICE_M,
    SWEEPS_PER_HIT,
    Window,
    find_page,
    get_band,
    get_page,
)
from tilemesh.model.verification.depth_noise import NOMINAL_NOISE
from tilemesh.model.verification.layer import TILE_PIXELS
from tilemesh.protocol.geometry import Vector

BAR_M: Final = 0.02
AGREEMENT_SHARE: Final = 0.06
"""Two depths within this share are one surface, and a return this far before both sides is thin."""
PIXEL_OPERATIONS: Final = 500
COLUMN_OPERATIONS: Final = 250

_IGNORED, _SURFACE, _GROUND, _LONE, _PAIRED, _THIN = range(6)
"""Kinds of return. A lone or paired one may be an outlier, so it only asks for more sweeps."""
_MIN_THIN_SUPPORT: Final = 3
_TOP_M: Final = FIRST_SLICE_M + SLICE_COUNT * SLICE_M
_GROUND_TOLERANCE_M: Final = 0.2
_SAME_SURFACE_M: Final = 0.3
_MIN_CAMERA_HEIGHT_M: Final = 0.4
_CENTRAL_HALF_WIDTH: Final = 0.3
_SWEEP_HALF_WIDTH: Final = 0.4
"""Both in pixels."""
_MAX_FLAT_RANGE_M: Final = 0.09
_PIT_REACH_PIXELS: Final = 3
_PIT_REACH_M: Final = 0.6
_MIN_PIT_SHARE: Final = 0.045
"""Of the camera's height. The depth noise gives one return of solid floor in 2,500 such a pit."""
_PIT_RATE_M2: Final = 0.66
_MAX_PIT_RATE: Final = 0.2
"""The first over the squared distance is the share of pits on a grating with gaps of 0.15 m."""
_PIT_SCORE: Final = 3 * GAP_UNITS
_PASS_SCORE: Final = 3 * GAP_UNITS // 2
"""Lower, since one reading in 500 is an outlier beyond the floor."""
_GAP_SCORE_LIMITS: Final = (-3 * GAP_UNITS, 127)
_LONE_GAP_SCORE_LIMITS: Final = (-10 * LONE_GAP_UNITS, 127)
_MAX_LONE_GAP_STEP: Final = 6.0
"""The most that one frame adds to the log-likelihood ratio."""
_MAX_GAP_PROBABILITY: Final = 0.99
_MIN_RAY_SLOPE: Final = 0.1
"""A flatter ray gives no relief."""
_CLOSED_RATE_M2: Final = 0.4
_MAX_MEAN_CLOSED_STEP: Final = 3.2
"""Both are those of `estimate_closed_score`."""
_COVERAGE_FACTOR: Final = 1.2
"""Dense rays that cover the reciprocal of this share of a pixel's reach cover the pixel itself."""
_GAP_CENTER_M: Final = 0.045
"""From where a ray sinks to the centre of its gap, on average."""
_RELIEF_REACH_M: Final = 0.07
"""A return's relief counts for the pixels within this distance, which covers a frame's error."""
_MIN_BUMP_COUNT: Final = 3
"""Fewer may be outliers, and only ask for more sweeps."""
_FAR_RIM_PIXELS: Final = 6
_PROBE_DEPTH_M: Final = 0.04
_PASS_DEPTH_M: Final = 0.15
_DROP_DEPTH_M: Final = 0.55
"""A ray that crosses a pixel at `_PROBE_DEPTH_M` counts if it ends this far under the surface."""
_PASS_DEVIATION_COUNT: Final = 3.5
"""Of the noise above the nominal one, which a sinking ray must also exceed."""
_MAX_HIT_PROBABILITY: Final = 0.5
_MAX_SWEEPS: Final = 3 * MIN_SWEEPS // 2
_WALL_SLICE_BIT: Final = 1 << int((MAX_STEP_M - FIRST_SLICE_M) / SLICE_M)
_LONE_SWEEPS: Final = MIN_SWEEPS // 2
_MAX_FRAME_WEIGHT: Final = 12
_CLOSE_SHARE: Final = 0.5

_TOTAL_DTYPE: Final = np.dtype(
    [
        ("sum", np.int16),  # Heights are in centimetres above the column's surface.
        ("low", np.int8),
        ("high", np.int8),
        ("return_count", np.uint8),
        ("central_count", np.uint8),
        ("surface_count", np.uint8),
        ("pit_count", np.uint8),
        ("gap_area_m2", np.float32),  # The positions of a lone gap that the returns would show.
        ("gap_ratio", np.float32),  # The sum of their likelihood ratios, weighted by that area.
        ("bump_count", np.uint8),  # Of the largest object.
        ("thin_count", np.uint8),
        ("surface_slices", np.uint8),  # Bit sets.
        ("thin_slices", np.uint8),
        ("paired_slices", np.uint8),
        ("lone_slices", np.uint8),
    ]
)


class Camera(NamedTuple):
    position: Vector
    rotation: Floats
    intrinsics: tuple[float, float, float, float]
    max_distance_m: float
    """Horizontal. A return from farther away is no evidence."""
    pixel_m: float
    noise_scale: float
    """That of `NoiseEstimator`. Each limit that is a share of the depth grows with it."""
    min_noise_scale: float
    """Replaces it for pits, which must not hide behind the noise that they imitate."""
    is_moved: bool
    """Otherwise its rays repeat those of the last frame, and sweep nothing."""
    is_climbing: bool
    """Its height has changed since the last frame, up or down."""


@compile_inline_kernel
def _get_ray(camera: Camera, row: int, column: int) -> Vector:
    """Return the offset from the camera per metre of depth."""
    fx, fy, cx, cy = camera.intrinsics
    u, v, r = (column - cx) / fx, (row - cy) / fy, camera.rotation
    return (
        r[0, 0] * u + r[0, 1] * v + r[0, 2],
        r[1, 0] * u + r[1, 1] * v + r[1, 2],
        r[2, 0] * u + r[2, 1] * v + r[2, 2],
    )


@compile_inline_kernel
def _project_offset(camera: Camera, dx: float, dy: float, dz: float) -> Vector:
    """Return the row, the column and the depth."""
    (fx, fy, cx, cy), r = camera.intrinsics, camera.rotation
    depth = max(r[0, 2] * dx + r[1, 2] * dy + r[2, 2] * dz, 1e-3)
    row = cy + fy * (r[0, 1] * dx + r[1, 1] * dy + r[2, 1] * dz) / depth
    return row, cx + fx * (r[0, 0] * dx + r[1, 0] * dy + r[2, 0] * dz) / depth, depth


@compile_inline_kernel
def _locate_return(camera: Camera, depth: Floats, row: int, column: int) -> Vector:
    """Return x and y in pixels, and z."""
    ray, (x, y, z), value = _get_ray(camera, row, column), camera.position, depth[row, column]
    scale = 1 / camera.pixel_m
    return (x + value * ray[0]) * scale, (y + value * ray[1]) * scale, z + value * ray[2]


@compile_inline_kernel
def _faces_up(camera: Camera, depth: Floats, row: int, column: int) -> bool:
    """Return whether the readings before and after a return lie in order on a slope under 45°."""
    is_upright = abs(camera.rotation[2, 1]) >= abs(camera.rotation[2, 0])
    i, j = int(is_upright), int(not is_upright)
    first_step = last_step = 1
    if depth[row - i, column - j] == 0 and min(row - i, column - j) > 0:
        first_step = 2
    if depth[row + i, column + j] == 0 and row + 2 < len(depth) and column + 2 < depth.shape[1]:
        last_step = 2
    value, before = depth[row, column], depth[row - first_step * i, column - first_step * j]
    after = depth[row + last_step * i, column + last_step * j]
    is_ordered = (value - before) * (value - after) < (0.02 * camera.noise_scale * value) ** 2
    if not (0 < before < np.inf and 0 < after < np.inf and is_ordered):
        return False
    first = _get_ray(camera, row - first_step * i, column - first_step * j)
    last = _get_ray(camera, row + last_step * i, column + last_step * j)
    dx, dy = after * last[0] - before * first[0], after * last[1] - before * first[1]
    return bool((after * last[2] - before * first[2]) ** 2 < dx * dx + dy * dy)


@compile_inline_kernel
def _find_rim(camera: Camera, depth: Floats, row: int, column: int, i: int, j: int) -> float:
    """Return the highest return, relative to the camera, in the direction (i, j) of the image."""
    height = -np.inf
    for step in range(1, _PIT_REACH_PIXELS + 1):
        v, u = row + step * i, column + step * j
        value = depth[v, u] if 0 <= v < depth.shape[0] and 0 <= u < depth.shape[1] else 0.0
        if value > 0 and abs(value - depth[row, column]) < _PIT_REACH_M:
            height = max(height, value * _get_ray(camera, v, u)[2])
    return height


@compile_inline_kernel
def _add_pit(
    camera: Camera, depth: Floats, row: int, column: int, window: Window, totals: Records
) -> None:
    """If a return is lower than those on both of its sides, count it where its ray has sunk."""
    ray, rim = _get_ray(camera, row, column), -np.inf
    height, min_share = depth[row, column] * ray[2], camera.min_noise_scale * _MIN_PIT_SHARE
    if height > -_MIN_CAMERA_HEIGHT_M:
        return
    for axis in range(2):
        first = _find_rim(camera, depth, row, column, axis, 1 - axis)
        if first > height * (1 - min_share):
            rim = max(rim, min(first, _find_rim(camera, depth, row, column, -axis, axis - 1)))
    if not -height * min_share < rim - height < 2 * _PASS_DEPTH_M:
        return
    (x, y, z), scale = camera.position, (rim + height) / 2 / ray[2]
    i = math.floor((x + scale * ray[0]) / camera.pixel_m)
    j = math.floor((y + scale * ray[1]) / camera.pixel_m)
    # Floor between a wall and a step is lower than both too, but not lower than its column.
    page = find_page(window, i, j, z + scale * ray[2] + _PASS_DEPTH_M - 0.02, _PASS_DEPTH_M)
    if page >= 0:
        total = totals[page, i % TILE_PIXELS, j % TILE_PIXELS]
        total.pit_count = min(total.pit_count + 1, 255)


@compile_kernel
def classify_returns(
    camera: Camera, depth: Floats, kinds: Bytes, window: Window, is_needed: Bytes, factor: float
) -> None:
    """Replace the thin support in `kinds` by each return's kind, and mark the pages of ground.

    Two depths within the ratio `factor` are one surface.
    """
    height, width = depth.shape
    for row in range(1, height - 1):
        for column in range(1, width - 1):
            value, ray, support = depth[row, column], _get_ray(camera, row, column), 0
            if not 0 < value**2 * (ray[0] ** 2 + ray[1] ** 2) < camera.max_distance_m**2:
                kinds[row, column] = _IGNORED
                continue
            if kinds[row, column]:
                kinds[row, column] = _PAIRED if kinds[row, column] < _MIN_THIN_SUPPORT else _THIN
                continue
            for i in range(row - 1, row + 2):
                for j in range(column - 1, column + 2):
                    support += value / factor < depth[i, j] < value * factor
            if support < 3:  # With the return itself.
                kinds[row, column] = _LONE
                continue
            kinds[row, column] = _SURFACE
            if value * ray[2] < -_MIN_CAMERA_HEIGHT_M and _faces_up(camera, depth, row, column):
                kinds[row, column] = _GROUND
                x, y, z = _locate_return(camera, depth, row, column)
                i = math.floor(x) // TILE_PIXELS - window.first_key[0]
                j = math.floor(y) // TILE_PIXELS - window.first_key[1]
                k = get_band(z) - window.first_key[2]
                if 0 <= i < is_needed.shape[0] and 0 <= j < is_needed.shape[1] and k >= 0:
                    is_needed[i, j, k] = min(is_needed[i, j, k] + 1, 255)


@compile_inline_kernel
def _start_column(column: Record, z: float) -> None:
    column.z, column.is_wall = z, False
    column.frame_count = column.return_count = column.central_count = 0
    column.gap_score = column.lone_gap_score = column.edge_score = column.drop_score = 0
    column.relief_score = column.barrier_score = column.low_sweeps = 0
    for index in range(SLICE_COUNT):
        column.sweeps[index] = 0


@compile_inline_kernel
def _create_columns(window: Window, x: int, y: int, z: float) -> None:
    """Start a column for new ground, and one in each empty adjacent pixel, which tests for a drop.

    Of two surfaces in one band, the lower is the floor.
    """
    page = find_page(window, x, y, z, _SAME_SURFACE_M)
    if page >= 0:
        column = window.columns[page, x % TILE_PIXELS, y % TILE_PIXELS]
        if column.frame_count > 2:
            return
        if column.frame_count == 0 and abs(z - column.z) > FIRST_SLICE_M:
            _start_column(column, z)
    for i in range(x - 1, x + 2):
        for j in range(y - 1, y + 2):
            page = get_page(window, i, j, get_band(z))
            if page >= 0 and find_page(window, i, j, z, _SAME_SURFACE_M) < 0:
                column = window.columns[page, i % TILE_PIXELS, j % TILE_PIXELS]
                is_replaced = i == x and j == y and (z < column.z or column.frame_count == 0)
                if np.isnan(column.z) or is_replaced:
                    _start_column(column, z)


@compile_inline_kernel
def _add_return(
    window: Window, totals: Records, x: int, y: int, z: float, kind: int, is_central: bool
) -> None:
    for band in range(
        get_band(z - _TOP_M - _SAME_SURFACE_M), get_band(z + _GROUND_TOLERANCE_M) + 1
    ):
        page = get_page(window, x, y, band)
        if page < 0:
            continue
        height = z - window.columns[page, x % TILE_PIXELS, y % TILE_PIXELS].z
        total = totals[page, x % TILE_PIXELS, y % TILE_PIXELS]
        if not -_GROUND_TOLERANCE_M < height < _TOP_M:
            continue
        slice_bit = 1 << int(max(height - FIRST_SLICE_M, 0) / SLICE_M)
        if kind == _THIN and height > FIRST_SLICE_M:
            total.thin_slices |= slice_bit
            total.thin_count |= is_central and height < _TOP_M - SLICE_M
        elif kind == _PAIRED and height > FIRST_SLICE_M:
            total.paired_slices |= slice_bit
        elif kind == _LONE:
            total.lone_slices |= slice_bit * (height > FIRST_SLICE_M)
        elif kind <= _GROUND and height > MAX_STEP_M:
            total.surface_slices |= slice_bit
            total.surface_count = min(total.surface_count + 1, 255)
        elif kind <= _GROUND or is_central:
            height_cm = round(100 * height)
            total.low, total.high = min(total.low, height_cm), max(total.high, height_cm)
            if kind == _GROUND and height < _GROUND_TOLERANCE_M and total.return_count < 100:
                total.sum += height_cm
                total.return_count += 1
                total.central_count += is_central
            elif kind == _GROUND and height >= _GROUND_TOLERANCE_M:  # Debris has fallen on it.
                total.bump_count = min(total.bump_count + 1, _MIN_BUMP_COUNT)


@compile_inline_kernel
def _add_relief(
    camera: Camera,
    window: Window,
    totals: Records,
    offset: Vector,
    area_m2: float,
    ratio: float,
    bump_count: int,
) -> None:
    """Record a bump at `offset` from the camera, or if `bump_count` is 0, a gap's `ratio`."""
    x, y, z = camera.position
    x, y, z = (x + offset[0]) / camera.pixel_m, (y + offset[1]) / camera.pixel_m, z + offset[2]
    reach = _RELIEF_REACH_M / camera.pixel_m * (bump_count != 1)
    tolerance_m = _SAME_SURFACE_M if bump_count else _PASS_DEPTH_M
    for i in range(math.floor(x - reach), math.floor(x + reach) + 1):
        for j in range(math.floor(y - reach), math.floor(y + reach) + 1):
            page = find_page(window, i, j, z - FIRST_SLICE_M * (bump_count > 0), tolerance_m)
            if page >= 0:
                total = totals[page, i % TILE_PIXELS, j % TILE_PIXELS]
                total.bump_count = max(total.bump_count, bump_count)
                total.gap_area_m2 += area_m2
                total.gap_ratio += area_m2 * ratio


@compile_kernel
def _total_relief(
    camera: Camera, depth: Floats, kinds: Bytes, window: Window, totals: Records
) -> None:
    heights, inverse_depths = np.empty(depth.shape, np.float32), np.empty(depth.shape, np.float32)
    is_tested, focal_length = np.empty(depth.shape, np.bool_), min(camera.intrinsics[:2])
    for row, column in np.ndindex(depth.shape):
        value, ray = float(depth[row, column]), _get_ray(camera, row, column)
        value = min(value, 4 * camera.max_distance_m) if value > 0 else np.nan
        heights[row, column], inverse_depths[row, column] = value * ray[2], 1 / value
        is_tested[row, column] = (
            value * ray[2] < -_MIN_CAMERA_HEIGHT_M / 2 and ray[2] < -_MIN_RAY_SLOPE
        )
    shares = relief.measure_relief(heights, inverse_depths, is_tested, camera.noise_scale)
    i, j = (0, 1) if abs(camera.rotation[2, 1]) >= abs(camera.rotation[2, 0]) else (1, 0)
    for row, column in np.argwhere(np.isfinite(shares[:-1, :-1])):
        ray, share = _get_ray(camera, row, column), float(shares[row, column])
        value = float(heights[row, column]) / ray[2] / (1 - min(share, 0))  # Where it sinks.
        offset = value * ray[0], value * ray[1], value * ray[2]
        distance_m, spacing_m = math.sqrt(offset[0] ** 2 + offset[1] ** 2), value / focal_length
        if distance_m > camera.max_distance_m:
            continue
        if relief.is_bump(shares, heights, row, column, camera.noise_scale):
            count = relief.count_bumps(
                shares, heights, depth, row, column, focal_length, camera.noise_scale
            )
            _add_relief(camera, window, totals, offset, 0.0, 0.0, count)
        elif kinds[row, column] == _GROUND or share < 0:
            row_spacing_m = spacing_m * value / -offset[2]
            next_share = float(shares[row + i, column + j])
            ratio = relief.compute_gap_ratio(
                share, next_share, distance_m, row_spacing_m, spacing_m, camera.noise_scale
            )
            area_m2 = spacing_m * min(_COVERAGE_FACTOR * row_spacing_m, relief.GAP_M)
            scale = 1 + _GAP_CENTER_M / distance_m
            offset = scale * offset[0], scale * offset[1], offset[2]
            _add_relief(camera, window, totals, offset, area_m2, ratio, 0)


@compile_kernel
def _total_returns(camera: Camera, depth: Floats, kinds: Bytes, window: Window) -> Records:
    totals = np.zeros(window.columns.shape, _TOTAL_DTYPE)
    totals["low"][:], totals["high"][:] = 127, -127
    for row, column in np.ndindex(depth.shape):
        if kinds[row, column] == _GROUND:
            x, y, z = _locate_return(camera, depth, row, column)
            _create_columns(window, math.floor(x), math.floor(y), z)
    for row, column in np.ndindex(depth.shape):
        kind = as_int(kinds[row, column])
        if kind == _IGNORED:
            continue
        x, y, z = _locate_return(camera, depth, row, column)
        if kind <= _LONE:
            _add_pit(camera, depth, row, column, window, totals)
            is_central = max(abs(x % 1 - 0.5), abs(y % 1 - 0.5)) < _CENTRAL_HALF_WIDTH
            _add_return(window, totals, math.floor(x), math.floor(y), z, kind, is_central)
            continue
        for i in range(-1, 2):  # A bar continues between its returns.
            for j in range(-1, 2):
                is_own = i == 0 and j == 0
                _add_return(window, totals, math.floor(x) + i, math.floor(y) + j, z, kind, is_own)
    _total_relief(camera, depth, kinds, window, totals)
    return totals


@compile_inline_kernel
def _raise_score(score: int, is_shown: bool, gain: int, limit: int) -> int:
    return min(score + gain, limit) if is_shown else max(score - 1, -gain)


@compile_inline_kernel
def _update_support(column: Record, total: Record) -> None:
    if total.return_count:
        column.frame_count = min(column.frame_count + 1, _MAX_FRAME_WEIGHT)
        column.z += total.sum / total.return_count / 100 / column.frame_count
        if column.return_count > 150:
            column.return_count, column.central_count = (
                column.return_count // 2,
                column.central_count // 2,
            )
        column.return_count += total.return_count
        column.central_count += total.central_count
    is_uneven = as_int(total.high) - as_int(total.low) > 100 * _MAX_FLAT_RANGE_M
    if is_uneven or total.return_count > 2:
        column.relief_score = _raise_score(as_int(column.relief_score), is_uneven, 3, 12)


@compile_inline_kernel
def _find_far_rim(camera: Camera, window: Window, z: float, dx: float, dy: float) -> float:
    """Return the highest floor under which a ray passes that enters a pixel's surface at `z`.

    Without any, the ground descends from there, and the ray may merely skim it.
    """
    (x, y, camera_z), distance_m, rim = camera.position, math.sqrt(dx * dx + dy * dy), -np.inf
    for step in range(1, _FAR_RIM_PIXELS + 1):
        scale = 1 + step * camera.pixel_m / distance_m
        i = math.floor((x + scale * dx) / camera.pixel_m)
        j = math.floor((y + scale * dy) / camera.pixel_m)
        page = find_page(window, i, j, z, MAX_STEP_M)
        if page >= 0:
            other = window.columns[page, i % TILE_PIXELS, j % TILE_PIXELS]
            if other.frame_count and other.z > camera_z + scale * (z - camera_z) + _PROBE_DEPTH_M:
                rim = max(rim, float(other.z))
    return rim


@compile_inline_kernel
def _probe_floor(
    camera: Camera, depth: Floats, window: Window, column: Record, dx: float, dy: float
) -> tuple[int, int]:
    """Count the rays that sink through the pixel's surface, and those that pass under floor."""
    dz = float(column.z) - camera.position[2]
    row, image_column, _ = _project_offset(camera, dx, dy, dz - _PROBE_DEPTH_M)
    if not (dz < 0 and 0 <= row <= depth.shape[0] and 0 <= image_column <= depth.shape[1]):
        return 0, 0
    sink_count = pass_count = drop_count = ray_count = 0
    excess_m = -dz * _PASS_DEVIATION_COUNT * (camera.noise_scale - 1) * NOMINAL_NOISE
    for i in range(max(round(row) - 2, 0), min(round(row) + 3, depth.shape[0])):
        for j in range(
            max(round(image_column) - 2, 0), min(round(image_column) + 3, depth.shape[1])
        ):
            ray = _get_ray(camera, i, j)
            scale, height = (dz - _PROBE_DEPTH_M) / ray[2], depth[i, j] * ray[2] - dz
            offset_m = max(abs(scale * ray[0] - dx), abs(scale * ray[1] - dy))
            if depth[i, j] > 0 and offset_m < camera.pixel_m / 2 and height < _GROUND_TOLERANCE_M:
                ray_count += 1
                if height < -_PASS_DEPTH_M - excess_m:
                    rim = _find_far_rim(camera, window, float(column.z), dx, dy)
                    sink_count, height = sink_count + 1, height + max(column.z - rim, 0)
                    pass_count += height < -_PASS_DEPTH_M - excess_m
                    drop_count += height < -_DROP_DEPTH_M
    if ray_count:
        is_drop = 2 * drop_count >= ray_count
        column.drop_score = _raise_score(as_int(column.drop_score), is_drop, 3, 2 * MIN_DROP_SCORE)
    return sink_count, pass_count


@compile_inline_kernel
def compute_solid_score(distance_m: float) -> float:
    """Return by how much one return from the floor lowers a `gap_score`."""
    return GAP_UNITS * min(_PIT_RATE_M2 / distance_m**2, _MAX_PIT_RATE)


@compile_inline_kernel
def estimate_closed_score(distance_m: float, height_m: float, focal_length: float) -> float:
    """Return by how much a frame of solid floor lowers `lone_gap_score`, from simulations."""
    step = min(_CLOSED_RATE_M2 * focal_length * height_m / distance_m**3, _MAX_MEAN_CLOSED_STEP)
    return LONE_GAP_UNITS * step


@compile_inline_kernel
def compute_sweeps(hit_probability: float) -> float:
    return -SWEEPS_PER_HIT * math.log(1 - min(hit_probability, _MAX_HIT_PROBABILITY))


@compile_inline_kernel
def _update_gap_scores(
    column: Record, total: Record, distance_m: float, sink_count: int, pass_count: int
) -> None:
    solid_score = round(compute_solid_score(distance_m) * total.return_count)
    low, high = _GAP_SCORE_LIMITS
    score = _PIT_SCORE * as_int(total.pit_count) + _PASS_SCORE * pass_count - solid_score
    column.gap_score = min(max(column.gap_score + score, low), high)
    score = _PASS_SCORE * sink_count - solid_score
    column.edge_score = min(max(column.edge_score + score, low), high)


@compile_inline_kernel
def _update_relief(camera: Camera, column: Record, total: Record, distance_m: float) -> None:
    """Update the evidence on lone gaps, and on objects under the first slice."""
    is_seen = camera.is_moved and total.gap_area_m2 > 0
    if is_seen:  # A gap that no ray enters gives no evidence.
        share = total.gap_area_m2 / (camera.pixel_m + 2 * _RELIEF_REACH_M) ** 2
        ratio = 1 + min(share, _MAX_GAP_PROBABILITY) * (total.gap_ratio / total.gap_area_m2 - 1)
        score = round(LONE_GAP_UNITS * min(math.log(ratio), _MAX_LONE_GAP_STEP))
        low, high = _LONE_GAP_SCORE_LIMITS
        column.lone_gap_score = min(max(column.lone_gap_score + score, low), high)
    sweeps = as_int(column.low_sweeps)
    if total.bump_count >= _MIN_BUMP_COUNT:
        sweeps = max(min(sweeps, 0) - MIN_SWEEPS, -2 * MIN_SWEEPS)
    elif total.bump_count > 1:
        sweeps = max(min(sweeps, 0) - MIN_SWEEPS // 4, -2 * MIN_SWEEPS)
    elif total.bump_count:
        sweeps = max(sweeps - _LONE_SWEEPS, min(sweeps, 0))
    elif is_seen and relief.shows_low_bumps(camera.position[2] - column.z, camera.noise_scale):
        sweeps += round(compute_sweeps(BAR_M * min(camera.intrinsics[:2]) / distance_m))
    column.low_sweeps = min(sweeps, _MAX_SWEEPS)


@compile_inline_kernel
def _measure_sweep(camera: Camera, depth: Floats, dx: float, dy: float, dz: float) -> int:
    """Return the sweeps of the slice whose centre is at an offset from the camera."""
    row, column, slice_depth = _project_offset(camera, dx, dy, dz)
    scale = min(camera.intrinsics[0], camera.intrinsics[1]) / slice_depth
    radius = scale * SLICE_M / 2
    if not (radius <= row <= depth.shape[0] - 1 - radius and 1 <= column <= depth.shape[1] - 2):
        return 0
    open_count, limit = 0, slice_depth + camera.pixel_m / 4
    for side in (-_SWEEP_HALF_WIDTH, _SWEEP_HALF_WIDTH):
        j = min(max(round(column + scale * camera.pixel_m * side), 0), depth.shape[1] - 1)
        upper, lower = depth[round(row - radius / 2), j], depth[round(row + radius / 2), j]
        if max(upper, lower) <= limit:  # That side may be inside a wall that is seen edge-on.
            return 0
        open_count += (upper > limit) + (lower > limit)
    return round(compute_sweeps(min(scale * BAR_M, _MAX_HIT_PROBABILITY) * open_count / 4))


@compile_inline_kernel
def _update_slices(
    camera: Camera, depth: Floats, column: Record, total: Record, offset: Vector, may_sweep: bool
) -> bool:
    """Return whether any slice was swept. `offset` is that of the surface from the camera."""
    is_hit = total.surface_count > 1  # A single return may be an outlier.
    column.is_wall |= is_hit and total.surface_slices & _WALL_SLICE_BIT != 0
    is_swept = False
    for index in range(SLICE_COUNT):
        if total.thin_slices >> index & 1:
            column.sweeps[index] = -2 * MIN_SWEEPS
        elif is_hit and total.surface_slices >> index & 1:
            column.sweeps[index] = min(column.sweeps[index], -MIN_SWEEPS)
        elif total.paired_slices >> index & 1:
            column.sweeps[index] = max(
                min(column.sweeps[index], 0) - MIN_SWEEPS // 4,
                min(column.sweeps[index], -MIN_SWEEPS),
            )
        elif total.surface_slices >> index & 1:
            column.sweeps[index] = min(column.sweeps[index], 0)
        elif total.lone_slices >> index & 1:
            column.sweeps[index] = max(
                column.sweeps[index] - _LONE_SWEEPS, min(column.sweeps[index], 0)
            )
        elif may_sweep:
            dz = offset[2] + FIRST_SLICE_M + (index + 0.5) * SLICE_M
            sweeps = _measure_sweep(camera, depth, offset[0], offset[1], dz)
            limit = _MAX_SWEEPS if abs(dz) > HORIZON_M or camera.is_climbing else MIN_SWEEPS // 2
            column.sweeps[index] += max(min(sweeps, limit - column.sweeps[index]), 0)
            is_swept |= sweeps > 0
    return is_swept


@compile_kernel
def add_returns(
    camera: Camera, depth: Floats, kinds: Bytes, window: Window, keys: Integers
) -> Integers:
    """Return each page's count of columns in view. `keys` has each page's tile x and y."""
    totals = _total_returns(camera, depth, kinds, window)
    counts = np.zeros(len(keys), np.int64)
    for page in window.pages.ravel():
        for i, j in np.ndindex(TILE_PIXELS * (page >= 0), TILE_PIXELS):
            column, total = window.columns[page, i, j], totals[page, i, j]
            dx = (keys[page, 0] * TILE_PIXELS + i + 0.5) * camera.pixel_m - camera.position[0]
            dy = (keys[page, 1] * TILE_PIXELS + j + 0.5) * camera.pixel_m - camera.position[1]
            distance_m = math.sqrt(dx * dx + dy * dy)
            if np.isnan(column.z) or distance_m > camera.max_distance_m + 2 * camera.pixel_m:
                continue
            _update_support(column, total)
            is_near = distance_m < camera.max_distance_m - camera.pixel_m
            sunk = _probe_floor(camera, depth, window, column, dx, dy) if is_near else (0, 0)
            # A ray sinks by a share of the height that falls with the distance.
            _update_gap_scores(column, total, camera.noise_scale * distance_m, sunk[0], sunk[1])
            _update_relief(camera, column, total, distance_m)
            offset = dx, dy, float(column.z) - camera.position[2]
            is_swept = _update_slices(
                camera, depth, column, total, offset, is_near and camera.is_moved
            )
            row, image_column, _ = _project_offset(camera, dx, dy, offset[2] + 1)
            if is_near and 0 <= row < depth.shape[0] and 0 <= image_column < depth.shape[1]:
                attempt_count = 1 + 2 * (distance_m < _CLOSE_SHARE * camera.max_distance_m)
                column.attempt_count = min(column.attempt_count + attempt_count, 255)
            if is_swept or total.thin_count:
                score, limit = as_int(column.barrier_score), 4 * MIN_BARRIER_SCORE
                column.barrier_score = (
                    min(score + 6, limit) if total.thin_count else max(score - 1, 0)
                )
            counts[page] += is_swept or total.high > -127 or total.surface_count > 0
    return counts
