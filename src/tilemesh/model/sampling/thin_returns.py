"""Finds the cells of obstacles that can stand between a frame's rays, such as bars and rails.

Most rays through a patch of such an obstacle miss it although it is there. A *thin return* is a
narrow run of pixels with a more distant background on both sides, and is more than one pixel. Its
cell becomes a *thin cell*, which deltas and views carry to every scout. `ray_votes` has a stricter
test for the patches there.
"""

from typing import Final

import numpy as np

from tilemesh.kernels import compile_inline_kernel, compile_kernel
from tilemesh.model.field.cell_sets import CellMask
from tilemesh.model.field.layout import (
    AXIS_DOWN,
    AXIS_UP,
    CELL_COUNT,
    FIRST_LEVEL_DIRECTION,
    FIRST_LEVEL_SITE,
    NEIGHBORS,
    NO_SITE,
    PATCH_COUNT,
)
from tilemesh.model.kernel import Floats, Integers, Record, Records, as_int
from tilemesh.model.sampling.frame_sampling import SAMPLE_DTYPE, locate_sample, rotate_vector
from tilemesh.model.sampling.pixels import (
    DIRECTION_BITS,
    DIRECTION_MASK,
    MAX_DEPTH_CODE,
    NO_RETURN,
    Pixels,
)

PIXEL_OPERATIONS: Final = 40

_MAX_WIDTH_CELLS: Final = 0.4
_MIN_GAP_CELLS: Final = 0.4
_MIN_GAP_SHARE: Final = 0.11
"""The background lies beyond a thin return by `_MIN_GAP_CELLS` and by this share of its depth.
The share exceeds what `depth_filter` tolerates, so that no outlier on a surface is thin."""
_BORDER_DISTANCE: Final = 80
"""Noise can move a patch with a larger distance from the adjacent layer into its own."""


@compile_inline_kernel
def _get_depth_code(pixels: Pixels, row: int, column: int) -> int:
    if 0 <= row < pixels.shape[0] and 0 <= column < pixels.shape[1]:
        return as_int(pixels[row, column]) >> DIRECTION_BITS
    return 0


@compile_kernel
def _is_narrow_run(
    pixels: Pixels, row: int, column: int, axis: int, max_length: int, gap: int
) -> bool:
    """Return whether a pixel's run along `axis` has at most `max_length` pixels.

    The depth code at both ends of the run must exceed the pixel's by more than `gap`.
    """
    code, length = _get_depth_code(pixels, row, column), 1
    for step in (-1, 1):
        offset = step
        while True:
            other = _get_depth_code(pixels, row + offset * (1 - axis), column + offset * axis)
            if other > code + gap:
                break
            length, offset = length + 1, offset + step
            if length > max_length or other == 0 or other < code - gap:
                return False
    return True


@compile_kernel
def _adjoins_wide_surface(
    pixels: Pixels, row: int, column: int, axis: int, max_length: int, gap: int
) -> bool:
    """Return whether a narrow run along `axis` is only the tip of a wider object."""
    code = _get_depth_code(pixels, row, column)
    for step in (-1, 1):
        for offset in range(step, step * (max_length + 2), step):
            is_connected = False
            for shift in range(-1, 2):
                i, j = (row + offset, column + shift) if axis else (row + shift, column + offset)
                if abs(_get_depth_code(pixels, i, j) - code) <= gap:
                    is_connected = True
                    if not (
                        _is_narrow_run(pixels, i, j, axis, max_length, gap)
                        or _is_narrow_run(pixels, i, j, 1 - axis, max_length, gap)
                    ):
                        return True
            if not is_connected:
                break
    return False


@compile_kernel
def _has_narrow_neighbor(pixels: Pixels, row: int, column: int, max_length: int, gap: int) -> bool:
    """Return whether an adjacent pixel, at any depth, is in a narrow run too.

    On a slanted surface, `depth_filter` keeps a single outlier if it agrees with the nearer row.
    """
    for i in range(row - 1, row + 2):
        for j in range(column - 1, column + 2):
            if (i != row or j != column) and _get_depth_code(pixels, i, j):
                for axis in range(2):
                    if _is_narrow_run(pixels, i, j, axis, max_length, gap):
                        return True
    return False


@compile_kernel
def find_thin_returns(
    pixels: Pixels,
    position: tuple[float, float, float],
    rotation: Floats,
    intrinsics: tuple[float, float, float, float],
    range_m: float,
    cell_m: float,
    shape: tuple[int, int, int],
) -> Integers:
    """Return `tile * CELL_COUNT + cell` for each thin return that is sampled as a wall."""
    fx, fy, cx, cy = intrinsics
    cells_per_code = range_m / cell_m / MAX_DEPTH_CODE
    indices, count = np.empty(pixels.size, np.int64), 0
    samples = np.empty(1, SAMPLE_DTYPE)
    for row, column in np.ndindex(pixels.shape):
        direction = as_int(pixels[row, column]) & DIRECTION_MASK
        code = _get_depth_code(pixels, row, column)
        if code == 0 or direction >= FIRST_LEVEL_DIRECTION:
            continue
        depth, is_thin = code * cells_per_code, False
        gap = int(max(_MIN_GAP_CELLS / cells_per_code, _MIN_GAP_SHARE * code))
        for axis in range(2):
            max_length = max(1, int(_MAX_WIDTH_CELLS * (fx if axis else fy) / depth))
            is_thin = is_thin or (
                _is_narrow_run(pixels, row, column, axis, max_length, gap)
                and _has_narrow_neighbor(pixels, row, column, max_length, gap)
                and not _adjoins_wide_surface(pixels, row, column, axis, max_length, gap)
            )
        if is_thin:
            ray = rotate_vector(
                rotation, depth * (column - cx) / fx, depth * (row - cy) / fy, depth
            )
            point = position[0] + ray[0], position[1] + ray[1], position[2] + ray[2]
            tile = locate_sample(samples[0], point, direction, shape)
            indices[count] = tile * CELL_COUNT + samples[0]["key"] // PATCH_COUNT % CELL_COUNT
            count += tile >= 0
    return indices[:count].copy()


@compile_kernel
def restore_isolated_returns(pixels: Pixels, depth: Floats, range_m: float) -> None:
    """Pack the returns of the unfiltered `depth` that were dropped in front of their neighbours.

    A slanted cable gives such returns. They get no direction, and vote only in thin cells.
    """
    for row, column in np.ndindex(pixels.shape):
        if pixels[row, column] == 0 and 0 < depth[row, column] < range_m:
            code, farther_count = int(depth[row, column] / range_m * MAX_DEPTH_CODE) + 1, 0
            for i, j in ((-1, 0), (1, 0), (0, -1), (0, 1)):
                farther_count += _get_depth_code(pixels, row + i, column + j) > code
            if farther_count >= 3:
                pixels[row, column] = code << DIRECTION_BITS | NO_RETURN


@compile_inline_kernel
def is_thin_patch(record: Record, thin_mask: CellMask) -> bool:
    """Return whether `record` is a wall patch in or at the border of a cell of `thin_mask`."""
    site, distance = as_int(record["key"]) // PATCH_COUNT, as_int(record["distance"])
    if site >= FIRST_LEVEL_SITE:
        return False
    other = as_int(NEIGHBORS[site, AXIS_UP if distance > 0 else AXIS_DOWN])
    if abs(distance) <= _BORDER_DISTANCE or other == NO_SITE:
        other = site
    return bool(thin_mask[site % CELL_COUNT] or thin_mask[other % CELL_COUNT])


@compile_kernel
def list_thin_patch_cells(patches: Records, thin_mask: CellMask) -> Integers:
    """Return the cell of each of `patches` for which `is_thin_patch` holds."""
    cells, count = np.empty(len(patches), np.int64), 0
    for index in range(len(patches)):
        cells[count] = patches[index]["key"] // PATCH_COUNT % CELL_COUNT
        count += is_thin_patch(patches[index], thin_mask)
    return cells[:count]
