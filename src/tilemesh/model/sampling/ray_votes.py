"""Evidence against surface: each ray that reaches a patch votes for or against it.

A ray that ends at the patch is a *hit*, and one that ends well beyond it is a *miss*. A ray that
ends in front of the patch, or on it from behind, says nothing, so unseen patches and thin walls are
safe. Misses count only if the solid behind the patch is seen through as well, since a grazing ray
can cross a quantized patch above the true surface. Scores are clamped, so that old votes can be
outvoted.

No level ray gets through a small hole in a slab: it ends on the hole's far wall. Such a *drop* is a
wall below the patch, or an `OPENING`. It goes into a separate score, because stairs and slopes
cause drops too; `coverage` tells them apart.

A frame often misses a bar that is there. So against a patch in a thin cell, it counts only by the
probability that it would have hit a bar, and one hit cancels all earlier misses.

The bars of a grid over a hole return rays as a floor does. So at a thin cell, one ray that passes
through a level patch between two bars outweighs the frame's hits, and only a steep frame confirms
a buffered one.

Lengths are in cells. A `_Point` is an offset from the camera along a patch's axis, u and v. The
rows of `camera` are its rotation (three), its grid position, (fx, fy, range) and (cx, cy, moved).
`moved` is 0 if the frame repeats the rays of an earlier one, and else 1.
"""

from typing import Final

import numpy as np

from tilemesh.kernels import compile_inline_kernel, compile_kernel
from tilemesh.model.field.cell_sets import (
    CellMask,
)
from tilemesh.model.field.layout import (
    AXIS_DOWN,
    AXIS_UP,
    CELL_COUNT,
    CELL_POSITIONS,
    CELL_UNITS,
    FIRST_LEVEL_DIRECTION,
    MAX_DISTANCE,
    NEIGHBORS,
    NO_SITE,
    PATCH_COUNT,
    SITE_COUNT,
    SURFACE_BIAS,
    U_DOWN,
    V_UP,
    get_direction_sign,
)
from tilemesh.model.kernel import Bytes, Floats, Record, Records, Shorts, as_int
from tilemesh.model.sampling.mapped_tile import (
    IS_CHANGED,
    UNKNOWN_DISTANCE,
    measure_gap,
    scatter_patches,
)
from tilemesh.model.sampling.pixels import (
    DIRECTION_BITS,
    DIRECTION_MASK,
    MAX_DEPTH_CODE,
    NO_RETURN,
    OPENING,
    Pixels,
)
from tilemesh.model.sampling.thin_returns import is_thin_patch
from tilemesh.protocol.geometry import TILE_CELLS

RETRACTION_SCORE: Final = 24
"""A mapped patch with this `miss_score` or `drop_score` is contradicted."""
MAX_SCORE: Final = 64
FLAT_VIEW_SCORE: Final = 1
"""The `drop_score` of a buffered patch among bars that only flat frames have seen."""
DOUBT_SCORE: Final = 6
"""The `drop_score` of mapped floor that three edge-on frames have seen through. It may have fallen,
or be a thin sheet that no such ray hits."""

MIN_SCORE: Final = -16
_MAX_FRAME_SCORE: Final = 10
"""The rays of one frame share its pose error, so no single frame decides."""
_HIT_VOTE: Final = -20
_MISS_VOTE: Final = 3
"""A hit outweighs several misses, so that a thin post keeps its patches."""
_THIN_VOTE_PIXEL_WIDTH: Final = 0.19
"""A frame's vote against a thin patch is this over the width of a pixel there, rounded down. So a
bar of 20 mm is expected to be hit at least 5 times before its score rises from 0 to a retraction,
and 8 times from `MIN_SCORE`."""
_DROP_VOTE: Final = 8
_CORE_HIT_VOTES: Final = np.array([-8, -3])
"""Against drops, near and far. Noise rarely moves a sample from a hole's rim to a patch's core."""
_FAR_PIXEL_WIDTH: Final = 0.21

_CORE_HALF_WIDTH: Final = 0.18
_HALF_WIDTH: Final = 0.25
_OPENING_HALF_WIDTH: Final = 0.3
"""Few rays enter a small hole, and the many hits on its rim outvote those that stray there."""
_REACH: Final = 0.4
"""A mapped patch with surface this near to its centre is not worth a retraction."""
_HALF_THICKNESS: Final = 0.32
_MIN_DROPS: Final = np.array([0.07, 0.13])
"""For a buffered patch, and for a mapped one, whose distance is quantized."""
_MAX_SITE_DISTANCE: Final = 0.6
_MAX_SLOPE: Final = 1.4
_MIN_INCIDENCE_SINE: Final = 0.15
"""A thin sheet that is seen at a flatter angle is invisible, although it is there."""
_MIN_SLOPE: Final = 0.25
_SLOPE_ERROR: Final = 0.15
"""A view's steps put this error into the slope of a sheet that is steeper than `_MIN_SLOPE`."""
_MIN_UNLOCATED_SINES: Final = np.array([0.8, 0.8, 0.3])
"""The same by axis, for a patch without a distance. It may lie on a diagonal wall, or on a ramp."""
_MIN_SHEET_PIXELS: Final = 1.0
"""A level sheet that spans this many pixels returns a ray, however flat the angle."""
_MIN_SHEET_HEIGHT: Final = 0.2
"""The camera's distance from such a sheet. A smaller one may be an error of the map or the pose."""
_MAX_SHEET_GAP: Final = 30
_MIN_SHEET_SHARE: Final = 0.4
"""Of a patch's distance. The nearer part of its sheet may be outside the image."""

_MIN_GRID_DROP: Final = 1.0
_MAX_BAR_OFFSET: Final = 0.6
_MAX_GRID_RADIUS_PIXELS: Final = 5
_MIN_GRID_SINE: Final = 0.45
"""At a flatter angle, the bars of a grid hide its gaps."""

_Z_AXIS: Final = 2
_PATCH_OPERATIONS: Final = 45
_RAY_OPERATIONS: Final = 45

_Point = tuple[float, float, float]


@compile_inline_kernel
def _project_point(camera: Floats, axis: int, point: _Point) -> _Point:
    """Return the row, column and depth of `point`."""
    u, v = (axis + 1) % 3, (axis + 2) % 3
    x = camera[axis, 0] * point[0] + camera[u, 0] * point[1] + camera[v, 0] * point[2]
    y = camera[axis, 1] * point[0] + camera[u, 1] * point[1] + camera[v, 1] * point[2]
    z = camera[axis, 2] * point[0] + camera[u, 2] * point[1] + camera[v, 2] * point[2]
    return y / z * camera[4, 1] + camera[5, 1], x / z * camera[4, 0] + camera[5, 0], z


@compile_inline_kernel
def _get_nearest_pixel(pixels: Pixels, projection: _Point) -> int:
    """Return the packed pixel at a projected point, or 0 if there is no reading."""
    row, column, depth = projection
    if depth > 0 and -0.5 < row < pixels.shape[0] - 0.5 and -0.5 < column < pixels.shape[1] - 0.5:
        return as_int(pixels[int(row + 0.5), int(column + 0.5)])
    return 0


@compile_inline_kernel
def _get_depth(camera: Floats, pixel: int) -> float:
    return float((pixel >> DIRECTION_BITS) * (camera[4, 2] / MAX_DEPTH_CODE))


@compile_inline_kernel
def _get_ray_end(camera: Floats, axis: int, pixel: int, row: int, column: int) -> _Point:
    u, v, z = (axis + 1) % 3, (axis + 2) % 3, _get_depth(camera, pixel)
    x, y = (column - camera[5, 0]) / camera[4, 0], (row - camera[5, 1]) / camera[4, 1]
    return (
        z * (camera[axis, 0] * x + camera[axis, 1] * y + camera[axis, 2]),
        z * (camera[u, 0] * x + camera[u, 1] * y + camera[u, 2]),
        z * (camera[v, 0] * x + camera[v, 1] * y + camera[v, 2]),
    )


@compile_inline_kernel
def _measure_lateral_offset(end: _Point, center: _Point, share: float) -> float:
    """Return how far from a patch's `center` the point at `share` of a ray is, across the axis."""
    return max(abs(share * end[1] - center[1]), abs(share * end[2] - center[2]))


@compile_inline_kernel
def _score_ray(
    end: _Point, pixel: int, direction: int, center: _Point, is_mapped: bool, is_far: bool
) -> tuple[int, int]:
    """Return one ray's votes for the `miss_score` and the `drop_score` of a patch."""
    end_direction, offset = pixel & DIRECTION_MASK, _measure_lateral_offset(end, center, 1.0)
    share = center[0] / end[0]
    is_through = 0 < share < 1 and _measure_lateral_offset(end, center, share) <= _HALF_WIDTH
    is_horizontal, is_on_wall = direction >> 1 == _Z_AXIS, end_direction >> 1 < _Z_AXIS
    miss_vote = drop_vote = 0
    if end_direction == OPENING:
        is_inside = abs(end[0] - center[0]) <= _HALF_THICKNESS and offset <= _OPENING_HALF_WIDTH
        return 0, _DROP_VOTE * (is_horizontal and is_inside)
    if abs(end[0] - center[0]) > _HALF_THICKNESS:
        miss_vote = _MISS_VOTE * is_through
    elif end_direction == direction or is_on_wall:
        miss_vote = _HIT_VOTE * (offset <= (_REACH if is_mapped else _HALF_WIDTH))
    elif end_direction != NO_RETURN:  # A floor does not vouch for what once stood on it.
        miss_vote = _HIT_VOTE * (offset <= _CORE_HALF_WIDTH)
    if is_horizontal and is_on_wall:
        lateral_axis = 1 + (end_direction >> 1)
        if (center[lateral_axis] - end[lateral_axis]) * get_direction_sign(end_direction) > 0:
            is_below = abs(end[0]) - abs(center[0]) > _MIN_DROPS[int(is_mapped)]
            drop_vote = _DROP_VOTE * (is_below and (is_through or offset <= _REACH))
        elif miss_vote < 0 and offset <= _HALF_WIDTH:
            drop_vote = _CORE_HIT_VOTES[int(is_far)]
    elif miss_vote < 0 and offset <= _CORE_HALF_WIDTH:
        drop_vote = _CORE_HIT_VOTES[int(is_far)]
    return miss_vote, drop_vote


@compile_inline_kernel
def _score_window(
    pixels: Pixels, camera: Floats, direction: int, center: _Point, is_mapped: bool, is_far: bool
) -> tuple[int, int, bool, int]:
    """Sum `_score_ray` near a patch. Also return whether it is in open air, and the ray count."""
    axis, (height, width) = direction >> 1, pixels.shape
    row, column, depth = _project_point(camera, axis, center)
    radius = min(_REACH * camera[4, 0] / depth, width) + 0.5
    stride = int(radius / 3) + 1
    first_row, first_column = max(0, int(row - radius + 1)), max(0, int(column - radius + 1))
    miss_score = drop_score = hit_count = ray_count = 0
    for i in range(first_row, min(height, int(row + radius) + 1), stride):
        for j in range(first_column, min(width, int(column + radius) + 1), stride):
            pixel = as_int(pixels[i, j])
            end = _get_ray_end(camera, axis, pixel, i, j)
            miss_vote, drop_vote = _score_ray(end, pixel, direction, center, is_mapped, is_far)
            miss_score += miss_vote
            drop_score += drop_vote
            hit_count += miss_vote < 0
            ray_count += 1
    solid = center[0] - get_direction_sign(direction) * _HALF_THICKNESS, center[1], center[2]
    projection = _project_point(camera, axis, solid)
    solid_overshoot = _get_depth(camera, _get_nearest_pixel(pixels, projection)) - projection[2]
    overshoot = _get_depth(camera, _get_nearest_pixel(pixels, (row, column, depth))) - depth
    is_open = hit_count == 0 and solid_overshoot > 0 and overshoot > _REACH
    return (
        miss_score if solid_overshoot > 0 else min(miss_score, 0),
        drop_score,
        is_open,
        ray_count + 1,
    )


@compile_kernel
def _score_thin_patch(
    pixels: Pixels, camera: Floats, direction: int, center: _Point, is_mapped: bool
) -> tuple[int, int]:
    """Return a frame's vote for the `miss_score` of a thin patch, and the count of rays tested."""
    axis, (height, width) = direction >> 1, pixels.shape
    row, column, depth = projection = _project_point(camera, axis, center)
    radius = min(_REACH * camera[4, 0] / depth, width) + 1
    ray_count = hit_weight = 0
    for i in range(max(0, int(row - radius + 1)), min(height, int(row + radius) + 1)):
        for j in range(max(0, int(column - radius + 1)), min(width, int(column + radius) + 1)):
            pixel = as_int(pixels[i, j])
            ray_count += 1
            if pixel == 0 or abs(_get_depth(camera, pixel) - depth) > _REACH + _HALF_THICKNESS:
                continue
            end = _get_ray_end(camera, axis, pixel, i, j)
            is_in_range = end[0] ** 2 + end[1] ** 2 + end[2] ** 2 < (camera[4, 2] - _REACH) ** 2
            is_isolated = pixel & DIRECTION_MASK == NO_RETURN and is_in_range
            if is_isolated:
                pixel += direction - NO_RETURN
            if _score_ray(end, pixel, direction, center, is_mapped, False)[0] < 0:
                hit_weight += 1 if is_isolated else 2  # One isolated return may be an outlier.
            if hit_weight >= 2:
                return MIN_SCORE - MAX_SCORE, ray_count
    is_in_image = min(row, column, height - 1 - row, width - 1 - column) >= radius - 1
    overshoot = _get_depth(camera, _get_nearest_pixel(pixels, projection)) - depth
    if not (is_in_image and overshoot > _REACH and camera[5, 2]):
        return 0, ray_count
    return int(_THIN_VOTE_PIXEL_WIDTH * camera[4, 0] / depth), ray_count


@compile_kernel
def _score_unlocated_patch(
    pixels: Pixels, camera: Floats, direction: int, origin: _Point
) -> tuple[int, int]:
    """Return a frame's vote on a patch whose distance is unknown, and the count of rays tested.

    It is missed only if it would be in open air at every distance from its site's `origin`.
    """
    squared_range = origin[0] ** 2 + origin[1] ** 2 + origin[2] ** 2
    min_sine = _MIN_UNLOCATED_SINES[direction >> 1]
    is_missed, ray_count = origin[0] ** 2 >= min_sine**2 * squared_range, 0
    for distance in (-_MAX_SITE_DISTANCE, 0.0, _MAX_SITE_DISTANCE):
        center = origin[0] + distance, origin[1], origin[2]
        if _get_nearest_pixel(pixels, _project_point(camera, direction >> 1, center)) == 0:
            return 0, ray_count
        votes, _, is_open, count = _score_window(pixels, camera, direction, center, True, False)
        is_missed, ray_count = is_missed and is_open, ray_count + count
        if votes < 0:
            return votes, ray_count
    return _MAX_FRAME_SCORE * is_missed, ray_count


@compile_inline_kernel
def _is_among_bars(record: Record, thin_mask: CellMask) -> bool:
    """Return whether a level patch, in its own layer or the nearer one, adjoins a thin cell."""
    site, is_thin = as_int(record["key"]) // PATCH_COUNT, False
    for layer_site in (
        site,
        as_int(NEIGHBORS[site, AXIS_UP if record["distance"] > 0 else AXIS_DOWN]),
    ):
        is_thin |= layer_site != NO_SITE and thin_mask[layer_site % CELL_COUNT]
        for step in range(U_DOWN, V_UP + 1):
            other = as_int(NEIGHBORS[layer_site, step])
            is_thin |= other != NO_SITE and thin_mask[other % CELL_COUNT]
    return is_thin


@compile_kernel
def _is_between_bars(
    pixels: Pixels, camera: Floats, center: _Point, row: int, column: int, radius: int
) -> bool:
    """Return whether, on opposite sides of a pixel, rays end near the level patch at `center`."""
    for row_step, column_step in ((0, 1), (1, 0)):
        side_count = 0
        for sign in (-1, 1):
            for offset in range(sign, sign * (radius + 1), sign):
                i, j = row + offset * row_step, column + offset * column_step
                pixel = _get_nearest_pixel(pixels, (float(i), float(j), 1.0))
                end = _get_ray_end(camera, _Z_AXIS, pixel, i, j)
                is_level = pixel != 0 and abs(end[0] - center[0]) <= _HALF_THICKNESS
                if is_level and _measure_lateral_offset(end, center, 1.0) <= _MAX_BAR_OFFSET:
                    side_count += 1
                    break
        if side_count == 2:
            return True
    return False


@compile_kernel
def _count_deep_rays(pixels: Pixels, camera: Floats, center: _Point) -> tuple[int, int]:
    """Count the rays that cross a level patch between bars and end far beyond it, and all rays."""
    (height, width), deep_count, ray_count = pixels.shape, 0, 0
    row, column, depth = _project_point(camera, _Z_AXIS, center)
    radius = min(_REACH * camera[4, 0] / depth, _MAX_GRID_RADIUS_PIXELS)
    for i in range(max(0, int(row - radius + 1)), min(height, int(row + radius) + 1)):
        for j in range(max(0, int(column - radius + 1)), min(width, int(column + radius) + 1)):
            end = _get_ray_end(camera, _Z_AXIS, as_int(pixels[i, j]), i, j)
            share, ray_count = center[0] / end[0], ray_count + 1
            is_deep = 0 < share < 1 and abs(end[0] - center[0]) > _MIN_GRID_DROP
            if is_deep and _measure_lateral_offset(end, center, share) <= _HALF_WIDTH:
                deep_count += _is_between_bars(pixels, camera, center, i, j, int(radius) + 1)
                ray_count += 4 * (int(radius) + 1)
    return deep_count, ray_count


@compile_inline_kernel
def _measure_sheet(coverage: Shorts, site: int, patch: int, center: _Point) -> tuple[bool, bool]:
    """Return whether a patch and its neighbours are seen edge-on, and whether they span a plane."""
    distance, height, squared_norm = as_int(coverage[site, patch]), center[0], 1.0
    is_wide = True
    for lateral_axis in (1, 2):
        rise = run = 0
        for step in (-1, 1):
            other = as_int(NEIGHBORS[site, 2 * lateral_axis + (step > 0)])
            gap = measure_gap(coverage, other, patch, distance)
            if abs(gap) < _MAX_SLOPE * CELL_UNITS:
                rise, run = rise + step * gap, run + CELL_UNITS
        slope, is_wide = rise / max(run, 1), is_wide and run > 0
        height -= slope * center[lateral_axis]
        squared_norm += slope * slope
    squared_range = center[0] ** 2 + center[1] ** 2 + center[2] ** 2
    min_sine = _MIN_INCIDENCE_SINE + _SLOPE_ERROR * (squared_norm > 1 + _MIN_SLOPE**2)
    return height * height < min_sine**2 * squared_norm * squared_range, is_wide


@compile_kernel
def _is_sheet_missing(
    pixels: Pixels, camera: Floats, coverage: Shorts, site: int, patch: int, center: _Point
) -> bool:
    """Return whether the level sheet of a patch spans a pixel of the frame, and returns no ray."""
    lateral_axis = 1 if abs(center[1]) > abs(center[2]) else 2
    distance, shares = as_int(coverage[site, patch]), np.ones(2)
    for step in range(U_DOWN, V_UP + 1):
        other, is_far = as_int(NEIGHBORS[site, step]), (center[lateral_axis] > 0) == (step & 1)
        for _ in range(TILE_CELLS[0]):
            gap = abs(measure_gap(coverage, other, patch, distance))
            if gap >= CELL_UNITS:
                break
            if gap > _MAX_SHEET_GAP:  # The camera may be in the plane of a slope.
                return False
            if step >> 1 == lateral_axis:
                shares[as_int(is_far)] += (2 * is_far - 1) / abs(center[lateral_axis])
            other = as_int(NEIGHBORS[other, step])
    near, far = max(shares[0], _MIN_SHEET_SHARE), shares[1]
    first = _project_point(camera, _Z_AXIS, (center[0], near * center[1], near * center[2]))
    last = _project_point(camera, _Z_AXIS, (center[0], far * center[1], far * center[2]))
    length = max(abs(last[0] - first[0]), abs(last[1] - first[1]))
    if abs(center[0]) < _MIN_SHEET_HEIGHT or not _MIN_SHEET_PIXELS <= length < pixels.shape[0]:
        return False
    for offset in range(-1, int(length) + 2):
        row = first[0] + (last[0] - first[0]) * offset / length
        column = first[1] + (last[1] - first[1]) * offset / length
        pixel = _get_nearest_pixel(pixels, (row, column, first[2]))
        end = _get_ray_end(camera, _Z_AXIS, pixel, int(row + 0.5), int(column + 0.5))
        is_in_range = end[0] ** 2 + end[1] ** 2 + end[2] ** 2 < (camera[4, 2] - _REACH) ** 2
        is_near = is_in_range and _get_depth(camera, pixel) < last[2] + 2 * _REACH
        if is_near and abs(end[0]) < abs(center[0]) + _HALF_THICKNESS:
            return False
    return True


@compile_inline_kernel
def _add_votes(score: int, votes: int) -> int:
    return max(MIN_SCORE, min(MAX_SCORE, score + min(votes, _MAX_FRAME_SCORE)))


@compile_kernel
def vote_on_patches(
    patches: Records,
    cell_flags: Bytes,
    thin_mask: CellMask,
    is_mapped: bool,
    pixels: Pixels,
    camera: Floats,
    x: int,
    y: int,
    z: int,
) -> tuple[int, int]:
    """Vote on the patches of tile (`x`, `y`, `z`).

    Return the highest score that a vote has raised, and the operations.
    """
    origin = (
        x * TILE_CELLS[0] - camera[3, 0],
        y * TILE_CELLS[1] - camera[3, 1],
        z * TILE_CELLS[2] - camera[3, 2],
    )
    ray_count = max_score = 0
    coverage = np.empty((0, PATCH_COUNT), np.int16)
    scatter_ray_count = (2 * SITE_COUNT + 6 * len(patches)) // _RAY_OPERATIONS
    for index in range(len(patches)):
        record = patches[index]
        site, patch = divmod(as_int(record["key"]), PATCH_COUNT)
        direction, cell = divmod(site, CELL_COUNT)
        axis, sign = direction >> 1, get_direction_sign(direction)
        u, v, distance = (axis + 1) % 3, (axis + 2) % 3, record["distance"] / CELL_UNITS
        axial_position = 0.5 + distance + sign * SURFACE_BIAS / CELL_UNITS
        center = (
            origin[axis] + CELL_POSITIONS[cell, axis] + axial_position,
            origin[u] + CELL_POSITIONS[cell, u] + 0.25 + 0.5 * (patch >> 1),
            origin[v] + CELL_POSITIONS[cell, v] + 0.25 + 0.5 * (patch & 1),
        )
        if record["distance"] == UNKNOWN_DISTANCE:
            site_origin = center[0] - distance, center[1], center[2]
            miss_votes, count = _score_unlocated_patch(pixels, camera, direction, site_origin)
            record["miss_score"] = miss_score = _add_votes(as_int(record["miss_score"]), miss_votes)
            max_score = max(max_score, miss_score * (miss_votes > 0))
            ray_count += count
            continue
        row, column, depth = projection = _project_point(camera, axis, center)
        pixel = _get_nearest_pixel(pixels, projection)
        if pixel == 0 or abs(record["distance"]) > MAX_DISTANCE:
            continue
        if is_thin_patch(record, thin_mask):
            miss_votes, count = _score_thin_patch(pixels, camera, direction, center, is_mapped)
            record["miss_score"] = miss_score = _add_votes(as_int(record["miss_score"]), miss_votes)
            max_score = max(max_score, miss_score * (miss_votes > 0))
            ray_count += 2 + count // 4  # Most rays fail the depth test.
            continue
        end = _get_ray_end(camera, axis, pixel, int(row + 0.5), int(column + 0.5))
        is_far, is_behind = depth > _FAR_PIXEL_WIDTH * camera[4, 0], sign * center[0] > 0
        miss_votes, drop_votes = _score_ray(end, pixel, direction, center, is_mapped, is_far)
        is_confirmed = drop_votes < 0 or (miss_votes < 0 and axis != _Z_AXIS)
        overshoot = abs(end[0]) - abs(center[0])
        is_floor = is_mapped and direction == FIRST_LEVEL_DIRECTION
        is_behind &= not (is_floor and center[0] < _HALF_THICKNESS)  # The camera may be above it.
        if not is_confirmed and overshoot > (_HALF_THICKNESS if is_behind else -_HALF_THICKNESS):
            miss_votes, drop_votes, is_open, count = _score_window(
                pixels, camera, direction, center, is_mapped, is_far
            )
            ray_count += count
            if miss_votes > 0 or (is_open and is_mapped):
                if len(coverage) == 0:
                    coverage, ray_count = scatter_patches(patches), ray_count + scatter_ray_count
                is_edge_on, is_wide = _measure_sheet(coverage, site, patch, center)
                is_changed = cell_flags[cell] & IS_CHANGED != 0
                if is_edge_on and is_open and axis == _Z_AXIS:
                    is_edge_on = not is_changed
                    if is_edge_on and is_wide and is_mapped and not is_behind:
                        is_edge_on = not _is_sheet_missing(
                            pixels, camera, coverage, site, patch, center
                        )
                        ray_count += 8
                if is_edge_on:
                    if is_floor and is_open and is_wide and record["drop_score"] < DOUBT_SCORE:
                        record["drop_score"] = max(record["drop_score"], 0)
                        drop_votes = min(DOUBT_SCORE // 3, DOUBT_SCORE - record["drop_score"])
                    miss_votes = 0
                elif is_open and is_mapped and (is_wide or is_changed):
                    miss_votes = _MAX_FRAME_SCORE  # No sheet hides between rays.
                    record["miss_score"] = max(record["miss_score"], 0)
                ray_count += 3
        if axis == _Z_AXIS and _is_among_bars(record, thin_mask):
            deep_count, count = _count_deep_rays(pixels, camera, center)
            ray_count += count
            if deep_count and len(coverage) == 0:
                coverage, ray_count = scatter_patches(patches), ray_count + scatter_ray_count
            if deep_count and not _measure_sheet(coverage, site, patch, center)[0]:
                drop_votes = _DROP_VOTE * deep_count
                miss_votes = max(miss_votes, drop_votes)
            elif not is_mapped and abs(center[0]) < _MIN_GRID_SINE * depth:
                drop_votes = max(drop_votes, FLAT_VIEW_SCORE * (record["drop_score"] == 0))
        record["miss_score"] = miss_score = _add_votes(as_int(record["miss_score"]), miss_votes)
        record["drop_score"] = drop_score = _add_votes(as_int(record["drop_score"]), drop_votes)
        max_score = max(max_score, miss_score * (miss_votes > 0), drop_score * (drop_votes > 0))
        ray_count += 1
    return max_score, _PATCH_OPERATIONS * len(patches) + _RAY_OPERATIONS * ray_count
