"""Segments a depth image into planes by region growing.

The inverse depth of a plane is linear in the pixel coordinates, so each region is one incremental
least-squares fit. A region grows by 3 x 3 windows whose slope agrees too. Single pixels would leak
along the line in which the plane cuts another surface.
"""

import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Floats, Record, Records
from tilemesh.model.sampling.depth_filter import filter_depth
from tilemesh.model.sampling.frame_sampling import estimate_noise, fit_planes
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import SensorFrame

Doubles = NDArray[np.float64]

POINT_COUNT: Final = 4
PLANE_DTYPE: Final = np.dtype(
    [
        ("center", np.float64, 3),
        ("normal", np.float64, 3),
        ("points", np.float64, (POINT_COUNT, 3)),
        ("azimuth_variance", np.float64),
        ("normal_variance", np.float64),
        ("offset_variance", np.float64),
        ("radius_m", np.float64),  # RMS distance from the centre
        ("top_m", np.float64),
        ("bottom_m", np.float64),
        ("pixel_count", np.int64),
    ]
)
"""Positions are offsets from the camera, along the axes of the odometry."""
MAX_PIXEL_COUNT: Final = 64 * 48
PIXEL_OPERATIONS: Final = 220

_MAX_PLANE_COUNT: Final = 10
_MAX_REGION_COUNT: Final = 40
_MIN_PIXEL_COUNT: Final = 8
_SEED_RESIDUALS: Final = (0.8, 1.2)
_MAX_RESIDUAL: Final = 1.7
_MAX_VALUE_ERROR: Final = 1.2
_MAX_SLOPE_ERROR: Final = 1.3
"""These four are in standard deviations of a pixel's noise."""


class WindowImage(NamedTuple):
    depth: Floats
    range_m: float
    windows: Floats
    """See `fit_planes`."""
    noise: float
    unprojection: Doubles
    """Maps (column, row, 1) to the pixel's offset from the camera at unit depth."""
    projection: Doubles


def compute_projections(frame: SensorFrame, step: int = 1) -> tuple[Doubles, Doubles]:
    """Return the `unprojection` and `projection` of every `step`-th row and column of `frame`."""
    fx, fy, cx, cy = (value / step for value in frame.intrinsics)
    unprojection = frame.rotation @ [[1 / fx, 0, -cx / fx], [0, 1 / fy, -cy / fy], [0, 0, 1]]
    return unprojection, np.array([[fx, 0, cx], [0, fy, cy], [0, 0, 1]]) @ frame.rotation.T


def fit_windows(frame: SensorFrame) -> WindowImage:
    step = math.ceil(math.sqrt(frame.depth.size / MAX_PIXEL_COUNT))
    depth = np.array(frame.depth[::step, ::step], np.float32, order="C")
    windows = fit_planes(filter_depth(depth, frame.intrinsics[0] / step))
    noise, projections = estimate_noise(windows), compute_projections(frame, step)
    return WindowImage(depth, float(frame.range_m), windows, noise, *projections)


def extract_planes(image: WindowImage) -> Records:
    """Return the largest planes of `image`, in descending size."""
    is_open = image.windows[:, :, 3] < _MAX_RESIDUAL * image.noise  # False along the border.
    planes = _segment_windows(image.windows, image.noise, image.unprojection, is_open)
    return planes.take(np.argsort(-planes["pixel_count"], kind="stable")[:_MAX_PLANE_COUNT])


@compile_kernel
def transform_vector(matrix: Doubles, vector: Vector | Doubles) -> Vector:
    x, y, z = vector[0], vector[1], vector[2]
    return (
        matrix[0, 0] * x + matrix[0, 1] * y + matrix[0, 2] * z,
        matrix[1, 0] * x + matrix[1, 1] * y + matrix[1, 2] * z,
        matrix[2, 0] * x + matrix[2, 1] * y + matrix[2, 2] * z,
    )


@compile_kernel
def locate_pixel(image: WindowImage, offset: Vector) -> tuple[int, int, float]:
    """Return the row, column and depth of a point, or row 0 if it is in no window's centre."""
    u, v, depth_m = transform_vector(image.projection, offset)
    height, width = image.depth.shape
    if depth_m > 0 and 0.5 < v / depth_m < height - 1.5 and 0.5 < u / depth_m < width - 1.5:
        return round(v / depth_m), round(u / depth_m), depth_m
    return 0, 0, depth_m


@compile_kernel
def is_on_plane(windows: Floats, row: int, column: int, plane: Vector, noise: float) -> bool:
    """Compare a window with `plane`, which is a result of `_solve_plane`."""
    expected = plane[0] * column + plane[1] * row + plane[2]
    return bool(
        (abs(windows[row, column, 0] - expected) < _MAX_VALUE_ERROR * noise * expected)
        & (abs(windows[row, column, 1] - plane[0]) < _MAX_SLOPE_ERROR * noise * expected)
        & (abs(windows[row, column, 2] - plane[1]) < _MAX_SLOPE_ERROR * noise * expected)
        & (windows[row, column, 3] < _MAX_RESIDUAL * noise)
    )


@compile_kernel
def _add_window(sums: Doubles, windows: Floats, row: int, column: int) -> None:
    """Add the mean moments of a window's nine pixels: 1, u, v, w, uu, uv, vv, uw and vw."""
    value = windows[row, column, 0]
    sums[0] += 1
    sums[1] += column
    sums[2] += row
    sums[3] += value
    sums[4] += column * column + 2 / 3
    sums[5] += column * row
    sums[6] += row * row + 2 / 3
    sums[7] += column * value + 2 / 3 * windows[row, column, 1]
    sums[8] += row * value + 2 / 3 * windows[row, column, 2]


@compile_kernel
def _invert_scatter(sums: Doubles) -> tuple[float, float, float]:
    """Return the uu, uv and vv entries of the slopes' covariance for unit noise."""
    u, v = sums[1] / sums[0], sums[2] / sums[0]
    uu, uv, vv = sums[4] - u * sums[1], sums[5] - u * sums[2], sums[6] - v * sums[2]
    scale = 1 / (uu * vv - uv * uv)
    return vv * scale, -uv * scale, uu * scale


@compile_kernel
def _solve_plane(sums: Doubles) -> tuple[float, float, float]:
    """Return the inverse depth's slope per column and per row, and its value at pixel (0, 0)."""
    uu, uv, vv = _invert_scatter(sums)
    mean = sums[3] / sums[0]
    uw, vw = sums[7] - mean * sums[1], sums[8] - mean * sums[2]
    column_slope, row_slope = uu * uw + uv * vw, uv * uw + vv * vw
    return column_slope, row_slope, mean - (column_slope * sums[1] + row_slope * sums[2]) / sums[0]


@compile_kernel
def _grow_region(
    windows: Floats, noise: float, is_open: NDArray[np.bool_], queue: Records, sums: Doubles
) -> int:
    """Extend `queue` breadth-first from its first (row, column), and return its length."""
    sums[:] = 0
    _add_window(sums, windows, queue[0, 0], queue[0, 1])
    is_open[queue[0, 0], queue[0, 1]] = False
    plane, head, count = _solve_plane(sums), 0, 1
    while head < count:
        for row_step, column_step in ((0, 1), (1, 0), (0, -1), (-1, 0)):
            row, column = queue[head, 0] + row_step, queue[head, 1] + column_step
            tolerance = noise * (1 + 0.5 / count)
            if is_open[row, column] and is_on_plane(windows, row, column, plane, tolerance):
                is_open[row, column] = False
                queue[count, 0], queue[count, 1] = row, column
                count += 1
                _add_window(sums, windows, row, column)
        head += 1
        if head < 16 or head % 16 == 0:
            plane = _solve_plane(sums)
    return count


@compile_kernel
def _describe_region(
    plane: Record, pixels: Records, sums: Doubles, noise: float, unprojection: Doubles
) -> None:
    column_slope, row_slope, constant = _solve_plane(sums)
    count, center, normal = len(pixels), plane["center"], plane["normal"]
    u, v, mean = sums[1] / count, sums[2] / count, sums[3] / count
    tangents = np.empty((2, 3))  # The displacement on the plane per column and per row.
    for axis in range(3):
        ray = unprojection[axis]
        center[axis] = (ray[0] * u + ray[1] * v + ray[2]) / mean
        tangents[0, axis] = (ray[0] - center[axis] * column_slope) / mean
        tangents[1, axis] = (ray[1] - center[axis] * row_slope) / mean
    for axis in range(3):
        i, j = (axis + 1) % 3, (axis + 2) % 3
        normal[axis] = tangents[1, i] * tangents[0, j] - tangents[1, j] * tangents[0, i]
    pixel_area = math.sqrt(normal[0] ** 2 + normal[1] ** 2 + normal[2] ** 2)
    distance_m = 0.0
    for axis in range(3):
        normal[axis] /= pixel_area
        distance_m -= normal[axis] * center[axis]
    uu, uv, vv = _invert_scatter(sums)
    plane["normal_variance"] = 0
    for axis in range(3):  # The variance of the plane's rotation about each axis; z comes last.
        across, down = tangents[0, axis], tangents[1, axis]
        variance = uu * down**2 - 2 * uv * across * down + vv * across**2
        plane["azimuth_variance"] = variance * (noise * distance_m / pixel_area) ** 2
        plane["normal_variance"] += plane["azimuth_variance"]
    plane["offset_variance"], plane["pixel_count"] = (noise * distance_m) ** 2 / count, count
    square_sum, top_m, bottom_m = 0.0, -np.inf, np.inf
    for index in range(count):
        row, column = pixels[index, 0], pixels[index, 1]
        depth_m = 1 / (column_slope * column + row_slope * row + constant)
        for axis in range(3):
            ray = unprojection[axis]
            coordinate = (ray[0] * column + ray[1] * row + ray[2]) * depth_m
            square_sum += (coordinate - center[axis]) ** 2
            plane["points"][index * POINT_COUNT // count, axis] = coordinate
        top_m, bottom_m = max(top_m, coordinate), min(bottom_m, coordinate)
    plane["radius_m"] = math.sqrt(square_sum / count)
    plane["top_m"], plane["bottom_m"] = top_m, bottom_m


@compile_kernel
def _segment_windows(
    windows: Floats, noise: float, unprojection: Doubles, is_open: NDArray[np.bool_]
) -> Records:
    height, width = windows.shape[:2]
    planes, plane_count = np.empty(_MAX_REGION_COUNT, PLANE_DTYPE), 0
    queue, sums = np.empty((height * width, 2), np.int64), np.empty(9)
    for seed_residual in _SEED_RESIDUALS:
        for row in range(height):
            for column in range(width):
                if is_open[row, column] and windows[row, column, 3] < seed_residual * noise:
                    queue[0, 0], queue[0, 1] = row, column
                    count = _grow_region(windows, noise, is_open, queue, sums)
                    if count >= _MIN_PIXEL_COUNT and plane_count < _MAX_REGION_COUNT:
                        plane = planes[plane_count]
                        _describe_region(plane, queue[:count], sums, noise, unprojection)
                        plane_count += 1
    return planes[:plane_count]
