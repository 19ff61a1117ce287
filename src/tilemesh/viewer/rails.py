"""Finds the parts of thin rails that no ray has hit.

Rays pass on all sides of a rail, so a cell in which none hit it is mapped as free. But a rail does
not end in the air: without a post, it is taken to continue to the next surface on its line.
Heights are in cells, and horizontal lengths in pixels.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.protocol.geometry import CELL_OCCUPIED, CELL_UNKNOWN
from tilemesh.viewer.tile_geometry import CEILING, CROSSING_STEPS, FLOOR, OBSTACLE

_MIN_CLEARANCE_CELLS: Final = 0.7
"""The least open height under a rail. The foot of a post is often lost in the ground's cell."""
_LEVEL_TOLERANCE_CELLS: Final = 0.6
_LINE_TOLERANCE_PIXELS: Final = 1.5
_FIT_RADIUS_PIXELS: Final = 16
_ANGLE_COUNT: Final = 60
_MAX_SHORT_GAP_PIXELS: Final = 3
"""A cell in which every ray missed a rail, and one pixel of the next."""
_MIN_LEVEL_PIXELS: Final = 7
"""A handrail of stairs stays within `_LEVEL_TOLERANCE_CELLS` for less than this length."""
_MAX_GAP_RATIO: Final = 1.5
"""The longest gap in a level rail, relative to its mapped length within `_FIT_RADIUS_PIXELS`."""
_MAX_SPAN_PIXELS: Final = 12
"""The largest distance between the posts of a railing."""
_MIN_SUPPORT_PIXELS: Final = 4
"""Two parts of a railing must be this far apart to give its direction."""
_POST_TOLERANCE_CELLS: Final = 1.0
"""The top of a post can be mapped this far from that of the next."""


@compile_kernel(nogil=True)
def close_rail_gaps(pixels: NDArray[np.uint8], crossings: NDArray[np.uint8]) -> None:
    """Set the free `pixels` between a rail's unsupported end and the next surface to unknown."""
    rails, gaps = _list_rail_pixels(pixels, crossings, False), []
    for index in range(len(rails)):
        x, y, z = int(rails[index, 0]), int(rails[index, 1]), int(rails[index, 2])
        dx, dy, positions = _fit_line(rails, index)
        if len(positions) < 2:
            continue
        part_count = 1 + (np.diff(positions) > 2).sum()
        length = positions[-1] - positions[0] + 1 if part_count > 2 else len(positions)
        is_level = length >= _MIN_LEVEL_PIXELS
        limit = 1 + (int(_MAX_GAP_RATIO * length) if is_level else _MAX_SHORT_GAP_PIXELS)
        for sign in (-1, 1):
            length = _measure_gap(pixels, crossings, rails[index], sign * dx, sign * dy, limit)
            if length == limit:  # The next part may lie just beside the line.
                length = min(length, (sign * positions).max()) * is_level
            for step in range(sign, sign * (length + 1), sign):
                gaps.append((round(x + step * dx), round(y + step * dy), z))
    for gap in gaps:
        pixels[gap] = CELL_UNKNOWN


@compile_kernel(nogil=True)
def list_open_spans(pixels: NDArray[np.uint8], crossings: NDArray[np.uint8]) -> NDArray[np.float64]:
    """Return the rows (x, y, top) on a railing's line, between a post and the next obstacle.

    Such a span is a gate, or holds a rail that no ray has hit. The map is the same for both.
    """
    parts, values = _list_rail_pixels(pixels, crossings, True), []
    for index in range(len(parts)):
        x, y, _, top = parts[index]
        first = np.searchsorted(parts[:, 0], x - _MAX_SPAN_PIXELS)
        others = parts[first : np.searchsorted(parts[:, 0], x + _MAX_SPAN_PIXELS + 1)]
        xs, ys = x - others[:, 0], y - others[:, 1]
        for other in range(len(others)):
            distance = math.hypot(xs[other], ys[other])
            is_level = abs(others[other, 3] - top) <= _POST_TOLERANCE_CELLS
            if not (is_level and _MIN_SUPPORT_PIXELS <= distance <= _MAX_SPAN_PIXELS):
                continue
            dx, dy = xs[other] / distance, ys[other] / distance
            length = _measure_gap(pixels, crossings, parts[index], dx, dy, _MAX_SPAN_PIXELS)
            for step in range(1, (length + 1) * (2 <= length < _MAX_SPAN_PIXELS)):
                values.extend([np.rint(x + step * dx), np.rint(y + step * dy), top])
    return np.array(values).reshape(-1, 3)


@compile_kernel(nogil=True)
def _list_rail_pixels(
    pixels: NDArray[np.uint8], crossings: NDArray[np.uint8], includes_posts: bool
) -> NDArray[np.float64]:
    """Return the rows (x, y, layer, top) of narrow surface that hangs in the air, sorted by x.

    With `includes_posts`, also those of the tops of posts that stand alone.
    """
    values = []
    for x, y, z in np.ndindex(pixels.shape[0], pixels.shape[1], pixels.shape[2] - 1):
        if pixels[x, y, z] != CELL_OCCUPIED or pixels[x, y, z + 1] == CELL_OCCUPIED:
            continue
        top = _get_top(crossings[x, y], z) if _is_narrow(pixels, x, y, z) else -math.inf
        if top < 0 or _touches_plate(pixels, x, y, z):
            continue
        is_part = includes_posts and _is_isolated(pixels, x, y, z)
        is_part = is_part or _is_suspended(pixels, crossings, x, y, z)
        if is_part and not _is_plate_top(crossings, x, y, z):
            values.extend([float(x), float(y), float(z), top])
    return np.array(values).reshape(-1, 4)


@compile_kernel(nogil=True)
def _is_narrow(pixels: NDArray[np.uint8], x: int, y: int, z: int) -> bool:
    """Return whether the pixel has no obstacle on two opposite sides."""
    if 2 <= x < pixels.shape[0] - 2 and 2 <= y < pixels.shape[1] - 2:
        for dx, dy in ((2, 0), (0, 2), (2, 2), (2, -2)):
            if CELL_OCCUPIED not in (pixels[x - dx, y - dy, z], pixels[x + dx, y + dy, z]):
                return True
    return False


@compile_kernel(nogil=True)
def _is_isolated(pixels: NDArray[np.uint8], x: int, y: int, z: int) -> bool:
    """Return whether too few of the 5 x 5 pixels around (x, y) are occupied to form a wall."""
    return bool((pixels[x - 2 : x + 3, y - 2 : y + 3, z] == CELL_OCCUPIED).sum() < 5)


@compile_kernel(nogil=True)
def _touches_plate(pixels: NDArray[np.uint8], x: int, y: int, z: int) -> bool:
    """Return whether the pixel is in or under 3 x 3 occupied ones or their ragged border."""
    for i, j, dz in np.ndindex(5, 5, 2):
        square = pixels[max(x + i - 3, 0) : x + i, max(y + j - 3, 0) : y + j, z + dz]
        if (square == CELL_OCCUPIED).sum() == 9:
            return True
    return False


@compile_kernel(nogil=True)
def _is_plate_top(crossings: NDArray[np.uint8], x: int, y: int, z: int) -> bool:
    """Return whether the pixel is in or beside 3 x 3 of its own height, in layer z or z - 1."""
    top, is_level = _get_top(crossings[x, y], z), np.zeros((7, 7), np.bool_)
    window = crossings[max(x - 3, 0) : x + 4, max(y - 3, 0) : y + 4]
    for i, j in np.ndindex(window.shape[:2]):
        other_top = max(_get_top(window[i, j], z), _get_top(window[i, j], z - 1))
        is_level[i, j] = abs(other_top - top) <= _LEVEL_TOLERANCE_CELLS / 2
        if min(i, j) >= 2 and is_level[i - 2 : i + 1, j - 2 : j + 1].all():
            return True
    return False


@compile_kernel(nogil=True)
def _is_suspended(
    pixels: NDArray[np.uint8], crossings: NDArray[np.uint8], x: int, y: int, z: int
) -> bool:
    """Return whether the surface in the 3 x 3 pixels around (x, y) ends above the ground."""
    previous_bottom = -math.inf
    for layer in range(z, -1, -1):
        bottom, top = math.inf, -math.inf
        for i, j in np.ndindex(3, 3):
            line = crossings[x + i - 1, y + j - 1]
            if _get_top(line, layer) >= 0:
                top = max(top, _get_top(line, layer))
                bottom = min(bottom, layer + (line[layer, CEILING] - 1) / CROSSING_STEPS)
        if previous_bottom - top >= _MIN_CLEARANCE_CELLS:
            return bool((pixels[x - 1 : x + 2, y - 1 : y + 2, layer] != CELL_UNKNOWN).any())
        if not _is_narrow(pixels, x, y, layer):
            break
        previous_bottom = bottom
    return False


@compile_kernel(nogil=True)
def _fit_line(rails: NDArray[np.float64], index: int) -> tuple[float, float, NDArray[np.int64]]:
    """Fit a level line through `rails[index]`. Return (dx, dy) and its mapped steps from there."""
    x, y, _, top = rails[index]
    first = np.searchsorted(rails[:, 0], x - _FIT_RADIUS_PIXELS)
    offsets = []
    for row in range(first, np.searchsorted(rails[:, 0], x + _FIT_RADIUS_PIXELS + 1)):
        i, j = rails[row, 0] - x, rails[row, 1] - y
        is_near = i * i + j * j <= _FIT_RADIUS_PIXELS**2
        if is_near and abs(rails[row, 3] - top) <= _LEVEL_TOLERANCE_CELLS:
            offsets.append((i, j))
    best_score, dx, dy = 0.0, 1.0, 0.0
    for angle in np.arange(_ANGLE_COUNT) * (math.pi / _ANGLE_COUNT):
        score, cosine, sine = 0.0, math.cos(angle), math.sin(angle)
        for i, j in offsets:
            score += max(_LINE_TOLERANCE_PIXELS**2 - (j * cosine - i * sine) ** 2, 0.0)
        if score > best_score:
            best_score, dx, dy = score, cosine, sine
    is_mapped = np.zeros(2 * _FIT_RADIUS_PIXELS + 1, np.bool_)
    for i, j in offsets:
        if abs(j * dx - i * dy) < _LINE_TOLERANCE_PIXELS:
            is_mapped[round(i * dx + j * dy) + _FIT_RADIUS_PIXELS] = True
    return dx, dy, np.flatnonzero(is_mapped) - _FIT_RADIUS_PIXELS


@compile_kernel(nogil=True)
def _measure_gap(
    pixels: NDArray[np.uint8],
    crossings: NDArray[np.uint8],
    rail: NDArray[np.float64],
    dx: float,
    dy: float,
    limit: int,
) -> int:
    """Count the steps (dx, dy) from `rail` to an obstacle on or beside its line.

    Without one, count those to the last unknown pixel, or else return `limit`.
    """
    x, y, z, min_top = rail[0], rail[1], int(rail[2]), rail[3] - _LEVEL_TOLERANCE_CELLS
    length = limit
    for step in range(1, limit + 1):
        for side in (0, -1, 1):
            i, j = round(x + step * dx - side * dy), round(y + step * dy + side * dx)
            if 0 <= i < pixels.shape[0] and 0 <= j < pixels.shape[1]:
                is_below = _get_top(crossings[i, j], z - 1) < min_top
                if side == 0 and pixels[i, j, z] == CELL_UNKNOWN:
                    length = step - 1
                if is_below and pixels[i, j, z] != CELL_OCCUPIED:
                    continue
            return step - (side == 0 or step == 1)
    return length


@compile_kernel(nogil=True)
def _get_top(line: NDArray[np.uint8], layer: int) -> float:
    """Return the height of the pixel's highest surface in `layer`, or minus infinity."""
    code = max(line[layer, OBSTACLE], line[layer, FLOOR])
    return float(layer + (code - 1) / CROSSING_STEPS) if code else -math.inf
