"""Compares the points of recent planes with a new frame, or with a view of the shared map."""

import math
from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.localization.landmarks import FACET
from tilemesh.localization.planes import (
    POINT_COUNT,
    Doubles,
    WindowImage,
    locate_pixel,
    transform_vector,
)
from tilemesh.model.field.layout import (
    CELL_COUNT,
    CELL_POSITIONS,
    CELL_UNITS,
    DIRECTION_COUNT,
    SURFACE_BIAS,
    get_cell_index,
    get_direction_sign,
)
from tilemesh.model.field.site_codes import MASK, dequantize_patch
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import Bytes, Codes, Records, as_int
from tilemesh.model.sampling.frame_sampling import classify_normal
from tilemesh.protocol.geometry import CELL_FREE, TILE_CELLS, TileGrid
from tilemesh.protocol.pose_error import UNCERTAINTY_UNIT_M

POINT_DTYPE: Final = np.dtype(
    [
        ("position", np.float32, 3),
        ("seen_s", np.float32),
        ("uncertainty", np.uint8),  # of the pose from which it was seen, in `UNCERTAINTY_UNIT_M`
        ("id", np.int32),  # its landmark, or 0
        ("normal", np.int8, 3),  # times `NORMAL_SCALE`
        ("direction", np.int8),  # -1 in an unused record
        ("is_structure", np.bool_),  # on a tall wall or a level slab, which rubble is not
        ("is_trusted", np.bool_),  # False if it may share the error behind a later conflict
    ]
)
NORMAL_SCALE: Final = 127
AGREEMENT_DTYPE: Final = np.dtype(
    [
        ("map_point", np.float64, 3),  # where the view has the landmark `id`
        ("id", np.int64),
        ("match_count", np.int64),  # the points behind `map_point`
        ("agreement_count", np.int64),
        ("conflict_count", np.int64),
        ("conflict_s", np.float64),  # when the newest point that a frame contradicts was seen
    ]
)
COMPARE_OPERATIONS: Final = 60_000
MAX_GAP_M: Final = 0.4
"""A point farther than this from a surface is not on it."""
_MAX_HIDDEN_DEPTH_M: Final = 1.2
"""A point farther behind a mapped surface may be an unmapped wall, or the floor beside a car."""
_MAX_SIDE_ERROR_M: Final = 0.2
"""A pose error along a wall moves a point past the wall's end."""
_MIN_INCIDENCE_SINE: Final = 0.3
_MAX_UNCONSTRAINED_FRACTION: Final = 0.01


def compare_view(
    grid: TileGrid, tile: int, view: TileView, points: Records, since_s: float
) -> Records:
    """Return an `AGREEMENT_DTYPE` record for each direction. Points before `since_s` only match."""
    origin, codes = np.array(grid.get_tile_origin(tile), float), view.codes.to_dense()
    return _compare_points(
        points, since_s, origin, grid.cell_m, codes, int(view.quality), view.codes.cells
    )


def add_block_points(
    points: Records, count: int, blocks: Records, camera: Doubles, rotation: Doubles, now: float
) -> int:
    """Like `add_points`, for the centres of `coarse_points` blocks, which only a match uses."""
    added, normals = np.zeros(len(blocks), POINT_DTYPE), blocks["normal"] @ rotation.T
    added["position"] = camera + blocks["center"] @ rotation.T
    added["normal"] = np.rint(NORMAL_SCALE * normals)
    added["direction"] = [classify_normal(tuple(normal)) for normal in normals.tolist()]
    added["seen_s"], added["is_trusted"] = now, True
    points[(count + np.arange(len(added))) % len(points)] = added
    return count + len(added)


def find_unconstrained_azimuth(points: Records) -> float | None:
    """Return the horizontal direction, modulo pi, along which all surfaces of `points` run."""
    normals = points["normal"][points["direction"] >= 0, :2] / NORMAL_SCALE
    (weak_support, strong_support), axes = np.linalg.eigh(normals.T @ normals)
    if weak_support >= _MAX_UNCONSTRAINED_FRACTION * strong_support:
        return None
    return math.atan2(axes[1, 0], axes[0, 0]) % math.pi


@compile_kernel
def add_points(
    points: Records,
    count: int,
    found: Records,
    matches: Records,
    camera: Doubles,
    rotation: Doubles,
    uncertainty_m: float,
    now: float,
) -> int:
    """Append the points of the planes `found` to the ring buffer; return the new total `count`."""
    for index, plane in enumerate(found):
        normal = transform_vector(rotation, plane["normal"])
        for row in range(POINT_COUNT):
            point = points[count % len(points)]
            for axis, offset_m in enumerate(transform_vector(rotation, plane["points"][row])):
                point["position"][axis] = camera[axis] + offset_m
                point["normal"][axis] = round(NORMAL_SCALE * normal[axis])
            point["id"], point["direction"] = matches[index]["id"], classify_normal(normal)
            point["is_structure"], point["is_trusted"] = matches[index]["kind"] != FACET, True
            point["seen_s"] = now
            point["uncertainty"] = min(round(uncertainty_m / UNCERTAINTY_UNIT_M), 255)
            count += 1
    return count


@compile_kernel
def compare_frame(
    points: Records,
    until_s: float,
    camera: Doubles,
    to_odometry: Doubles,
    uncertainty_m: float,
    image: WindowImage,
) -> Records:
    """Return an `AGREEMENT_DTYPE` record for each direction, of the points up to `until_s`.

    A point conflicts with the frame if all the pixels around it see through it, by more than
    the uncertainty of either pose explains.
    """
    results = np.zeros(DIRECTION_COUNT, AGREEMENT_DTYPE)
    height, width = image.depth.shape
    pixel_rad = math.sqrt((image.unprojection[:, 0] ** 2).sum())
    for point in points:
        direction, position = as_int(point["direction"]), point["position"]
        offset = position[0] - camera[0], position[1] - camera[1], position[2] - camera[2]
        range_m = math.sqrt(offset[0] ** 2 + offset[1] ** 2 + offset[2] ** 2)
        is_trusted = direction >= 0 and point["is_trusted"] and point["seen_s"] <= until_s
        if not (is_trusted and point["is_structure"]) or range_m > image.range_m - 2 * MAX_GAP_M:
            continue
        distance_m = -get_direction_sign(direction) * offset[direction >> 1]
        row, column, depth_m = locate_pixel(image, transform_vector(to_odometry, offset))
        if row == 0 or distance_m < _MIN_INCIDENCE_SINE * range_m:
            continue
        min_gap_m, is_hit = np.inf, False
        radius = 1 + int(min(_MAX_SIDE_ERROR_M / depth_m / pixel_rad, width))
        for i in range(max(row - 1, 0), min(row + 2, height)):
            for j in range(max(column - radius, 0), min(column + radius + 1, width)):
                if image.depth[i, j] > 0:
                    gap_m = (image.depth[i, j] / depth_m - 1) * distance_m
                    min_gap_m = min(min_gap_m, gap_m)
                    is_hit |= abs(gap_m) < MAX_GAP_M / 2 and abs(j - column) < 2
        result = results[direction]
        result["agreement_count"] += is_hit
        radius_m = max(uncertainty_m, point["uncertainty"] * UNCERTAINTY_UNIT_M)
        max_gap_m = math.hypot(MAX_GAP_M, radius_m)
        if image.depth[row, column] > 0 and min_gap_m > max_gap_m:
            result["conflict_count"] += 1
            result["conflict_s"] = max(result["conflict_s"], point["seen_s"])
    return results


@compile_kernel
def locate_patch(codes: Codes, kind: int, site: int, patch: int) -> float:
    """Return a patch's coordinate along its axis, in cells from the tile's origin."""
    direction, cell = divmod(site, CELL_COUNT)
    units = (
        dequantize_patch(codes, kind, site, patch) + get_direction_sign(direction) * SURFACE_BIAS
    )
    return float(CELL_POSITIONS[cell, direction >> 1] + 0.5 + units / CELL_UNITS)


@compile_kernel
def _compare_points(
    points: Records,
    since_s: float,
    origin: Doubles,
    cell_m: float,
    codes: Codes,
    kind: int,
    cells: Bytes,
) -> Records:
    """A point conflicts with the view if it lies in free space or behind a surface."""
    results = np.zeros(DIRECTION_COUNT, AGREEMENT_DTYPE)
    local, cell = np.empty(3), np.empty(3, np.int64)
    for point in points:
        direction = as_int(point["direction"])
        is_inside = direction >= 0
        for axis in range(3):
            local[axis] = (point["position"][axis] - origin[axis]) / cell_m
            is_inside &= 0 <= local[axis] < TILE_CELLS[axis]
            cell[axis] = int(local[axis])
        if not is_inside:
            continue
        axis, sign, result = int(direction >> 1), get_direction_sign(direction), results[direction]
        patch = 2 * (local[(axis + 1) % 3] % 1 >= 0.5) + (local[(axis + 2) % 3] % 1 >= 0.5)
        gap_m, is_free = np.inf, True
        for layer in range(TILE_CELLS[axis]):
            cell[axis] = layer
            cell_index = get_cell_index(cell[0], cell[1], cell[2])
            if abs(layer + 0.5 - local[axis]) < 1:
                is_free &= cells[cell_index] == CELL_FREE
            site = direction * CELL_COUNT + cell_index
            if codes[site, MASK] >> patch & 1:
                offset_m = (locate_patch(codes, kind, site, patch) - local[axis]) * cell_m
                gap_m = offset_m if abs(offset_m) < abs(gap_m) else gap_m
        has_vote = point["is_structure"] and point["is_trusted"] and point["seen_s"] >= since_s
        if abs(gap_m) > MAX_GAP_M:
            # The surface may be in the next tile, where this view says nothing.
            is_interior = min(local[axis], TILE_CELLS[axis] - local[axis]) * cell_m > MAX_GAP_M
            is_conflict = is_interior and (is_free or 0 < sign * gap_m < _MAX_HIDDEN_DEPTH_M)
            result["conflict_count"] += is_conflict and has_vote
            continue
        result["agreement_count"] += has_vote
        if point["id"] and result["id"] in (0, as_int(point["id"])):
            result["id"] = point["id"]
            result["match_count"] += 1
            for other in range(3):
                coordinate = point["position"][other] + gap_m * (other == axis)
                mean = result["map_point"]
                mean[other] += (coordinate - mean[other]) / result["match_count"]
    return results
