"""A scout's evidence on the space of a person above each pixel of floor.

A *column* is one pixel of one surface. A *page* holds the columns of one tile's footprint whose
surfaces lie in one *band* of heights. Positions are in metres from the grid's origin.
"""

from typing import Final, NamedTuple

import numpy as np

from tilemesh.kernels import compile_inline_kernel, compile_kernel
from tilemesh.model.kernel import Bytes, Integers, Record, Records, as_int
from tilemesh.model.verification.layer import TILE_PIXELS, Verdict

BAND_M: Final = 1.5
SLICE_COUNT: Final = 7
SLICE_M: Final = 0.25
FIRST_SLICE_M: Final = 0.15
"""Above the surface. The slices end 0.1 m above a standing person, and 0.15 m above a stooped one
without the last, which covers the noise of a frame."""
HORIZON_M: Final = SLICE_M / 2 + 0.05
"""A level bar at the camera's height stays between the same two rows of the image. So level flight
gives a slice this near to that height at most half of its sweeps."""
MAX_STEP_M: Final = 0.42
SWEEPS_PER_HIT: Final = 32
"""The unit of `sweeps`: this many are one expected hit on a bar of 20 mm."""
MIN_SWEEPS: Final = 3 * SWEEPS_PER_HIT // 2
HIT_SWEEPS: Final = -MIN_SWEEPS // 2
"""A slice with fewer sweeps holds something. One between this and 0 is only in doubt."""
MIN_BARRIER_SCORE: Final = 8
MIN_DROP_SCORE: Final = 5
GAP_UNITS: Final = 16
"""The unit of `gap_score`, the log-likelihood ratio of a grating against solid floor."""
MAX_GAP_SCORE: Final = 4 * GAP_UNITS
"""Above this, a pixel has a gap. One ray that sinks into solid floor stays below it."""
MIN_SOLID_SCORE: Final = GAP_UNITS // 2
"""Negated, the highest mean of any four adjacent pixels."""
LONE_GAP_UNITS: Final = 8
"""The unit of `lone_gap_score`, the log-likelihood ratio of one gap against solid floor."""
MIN_CLOSED_SCORE: Final = 5 * LONE_GAP_UNITS
_MIN_ADJACENT_CLOSED_SCORE: Final = 2 * LONE_GAP_UNITS
"""Negated, the highest `lone_gap_score` of a verified pixel, and of those adjacent to it."""
MAX_LONE_GAP_SCORE: Final = 10 * LONE_GAP_UNITS
"""Above this, a pixel has a lone gap."""
MARGIN_PIXELS: Final = 2
"""Around a verified pixel, this many have support. A pixel can seem supported with a third of it
over a hole, and a person's centre must stay 0.5 m from a drop of which nothing warns."""

COLUMN_DTYPE: Final = np.dtype(
    [
        ("z", np.float32),  # NaN if the column does not exist.
        ("sweeps", np.int8, SLICE_COUNT),  # Negative after a hit.
        ("low_sweeps", np.int8),  # The same for the space under the first slice.
        ("frame_count", np.uint8),  # With returns from the surface. If 0, `z` is a neighbour's.
        ("return_count", np.uint8),
        ("central_count", np.uint8),
        ("attempt_count", np.uint8),  # Frames that had it in range, hidden or not.
        ("gap_score", np.int8),
        ("lone_gap_score", np.int8),  # The same for one gap of 0.15 m.
        ("edge_score", np.int8),  # The same for rays that sink, even if they only skim a slope.
        ("relief_score", np.int8),  # Each score rises with the frames that show its hazard.
        ("drop_score", np.int8),
        ("barrier_score", np.int8),
        ("is_wall", np.bool_),  # It has had a solid surface just above the highest step.
    ]
)

_MIN_FRAME_COUNT: Final = 2
_MIN_CENTRAL_COUNT: Final = 2
_MAX_RETURNS_PER_CENTRAL: Final = 8
"""The rim and the far wall of a hole give returns near a pixel's border only."""
_MAX_FLAT_RISE_M: Final = 0.07
_NEIGHBOR_DTYPE: Final = np.dtype(
    [
        ("z", np.float32),
        ("gap_score", np.int8),
        ("is_floor", np.bool_),
        ("is_whole", np.bool_),
        ("is_hit", np.bool_),
        ("is_overhung", np.bool_),
        ("is_low", np.bool_),
    ]
)
_HIGH_SLICE: Final = 3
"""It lies above the step of a floor that is up to `MAX_STEP_M` higher."""
_OPEN_GAP_SCORE: Final = 100
_MIN_GAP_COUNT: Final = 3
"""Of the nine pixels around one. A wall's foot or a stray return raises the score of fewer."""
_MAX_GAP_RISE_M: Final = 0.15
_GAP_SURROUNDINGS_M: Final = 0.75
"""Stairs and rubble have pits too. Around a gap, ground within the second is within the first."""
_MIN_RING_COUNT: Final = 14
"""Of 16 pixels."""
_MAX_RING_RISE_M: Final = 0.2
_MIN_LEDGE_M: Final = 0.07
"""A step of 0.1 m, as measured between the mean heights of pixels that it may cross."""
_MIN_STAIR_RISE_M: Final = 0.2
"""Over the two outer pixels of a line of five."""
_DIRECTIONS: Final = ((1, 0), (0, 1), (1, 1), (1, -1))
_WHOLE_SCORE: Final = -2 * GAP_UNITS
_SIDE: Final = 2 * MARGIN_PIXELS + 1
_FLAT, _UNEVEN, _LOW, _CONFINED, _BARRIER, _DROP = map(int, list(Verdict)[1:])


class Window(NamedTuple):
    """The pages around one position."""

    columns: Records
    """(page, x, y)"""
    pages: Integers
    """By tile x, tile y and band from `first_key`; -1 if there is none."""
    first_key: tuple[int, int, int]


@compile_inline_kernel
def get_band(z: float) -> int:
    """Floors of generated buildings lie in the middle of a band, and so need one page."""
    return int(np.floor(z / BAND_M + 0.5))


@compile_inline_kernel
def get_page(window: Window, x: int, y: int, band: int) -> int:
    """Return the page of the pixel (x, y) in `band`, or -1."""
    i, j = x // TILE_PIXELS - window.first_key[0], y // TILE_PIXELS - window.first_key[1]
    k, shape = band - window.first_key[2], window.pages.shape
    if 0 <= i < shape[0] and 0 <= j < shape[1] and 0 <= k < shape[2]:
        return as_int(window.pages[i, j, k])
    return -1


@compile_inline_kernel
def find_page(window: Window, x: int, y: int, z: float, tolerance_m: float) -> int:
    """Return a page whose column at the pixel (x, y) is within `tolerance_m` of `z`, or -1."""
    for band in range(get_band(z - tolerance_m), get_band(z + tolerance_m) + 1):
        page = get_page(window, x, y, band)
        if page >= 0:
            column = window.columns[page, x % TILE_PIXELS, y % TILE_PIXELS]
            if abs(column.z - z) <= tolerance_m:
                return page
    return -1


@compile_inline_kernel
def is_supported(column: Record) -> bool:
    central_count = as_int(column.central_count)
    return bool(
        column.frame_count >= _MIN_FRAME_COUNT
        and central_count >= _MIN_CENTRAL_COUNT
        and central_count * _MAX_RETURNS_PER_CENTRAL >= column.return_count
        and column.gap_score <= MAX_GAP_SCORE
    )


@compile_inline_kernel
def get_least_sweeps(column: Record, slice_count: int) -> int:
    least = as_int(column.sweeps[0])
    for index in range(1, slice_count):
        least = min(least, as_int(column.sweeps[index]))
    return least


@compile_inline_kernel
def _read_neighbors(window: Window, x: int, y: int, z: float, neighbors: Records) -> bool:
    """Fill `neighbors` ring by ring. Return whether each has support or a wall, or is behind one.

    The outer ring may also be an open drop, which the map shows, if no ray sinks in the inner one.
    """
    for index in range(_SIDE**2 * (MARGIN_PIXELS + 1)):
        ring, i, j = index // _SIDE**2, index // _SIDE % _SIDE, index % _SIDE
        dx, dy = i - MARGIN_PIXELS, j - MARGIN_PIXELS
        if max(abs(dx), abs(dy)) != ring:
            continue
        neighbor = neighbors[i, j]
        neighbor.is_floor = neighbor.is_hit = neighbor.is_overhung = neighbor.is_low = False
        parent = neighbors[i - np.sign(dx) * (abs(dx) == ring), j - np.sign(dy) * (abs(dy) == ring)]
        diagonal = neighbors[i - np.sign(dx), j - np.sign(dy)]
        if ring and not (parent.is_floor and diagonal.is_floor):
            continue
        page = find_page(window, x + dx, y + dy, float(parent.z) if ring else z, MAX_STEP_M)
        if page < 0:
            return False
        other = window.columns[page, (x + dx) % TILE_PIXELS, (y + dy) % TILE_PIXELS]
        neighbor.z, neighbor.gap_score = other.z, other.gap_score
        neighbor.is_hit = get_least_sweeps(other, SLICE_COUNT - 1) < HIT_SWEEPS
        is_clear_below = min(other.sweeps[0], other.sweeps[1]) > 0
        neighbor.is_overhung = is_clear_below and neighbor.is_hit
        neighbor.is_low = is_clear_below and other.sweeps[SLICE_COUNT - 1] < HIT_SWEEPS
        is_wall = other.is_wall and get_least_sweeps(other, SLICE_COUNT) < 0
        is_wall &= ring > 0 and other.gap_score <= MAX_GAP_SCORE
        # A stray return can start a column on the side of a hole, whose rim then is its wall.
        is_wall &= other.z > parent.z - FIRST_SLICE_M or other.sweeps[_HIGH_SLICE] < 0
        is_open = other.edge_score > MAX_GAP_SCORE and other.central_count <= _MIN_CENTRAL_COUNT
        is_open &= ring == MARGIN_PIXELS and parent.is_whole and diagonal.is_whole
        neighbor.is_floor = not (is_wall or is_open)
        neighbor.is_whole = max(other.edge_score, other.gap_score) <= _WHOLE_SCORE
        max_score = (-MIN_CLOSED_SCORE, -_MIN_ADJACENT_CLOSED_SCORE, MAX_LONE_GAP_SCORE)[ring]
        if neighbor.is_floor and (other.lone_gap_score > max_score or not is_supported(other)):
            return False
    return True


@compile_inline_kernel
def _is_solid(neighbors: Records) -> bool:
    """Return whether each square of four `neighbors` has the evidence against a grating."""
    for i, j in np.ndindex(_SIDE - 1, _SIDE - 1):
        excess = count = 0
        for k in range(4):
            neighbor = neighbors[i + k // 2, j + k % 2]
            excess += neighbor.is_floor * (neighbor.gap_score + MIN_SOLID_SCORE)
            count += neighbor.is_floor
        if excess > 0 and count > 2:
            return False
    return True


@compile_inline_kernel
def _is_gap(window: Window, column: Record, x: int, y: int, neighbors: Records) -> bool:
    """Return whether the pixel (x, y) is in a grating or a small hole amid level floor.

    The mapped surface closes both, and no ray need pass far under the floor.
    """
    z, gap_count, is_enclosed, middle = float(column.z), 0, False, MARGIN_PIXELS
    for index in range(_SIDE**2):
        i, j = index // _SIDE, index % _SIDE
        dx, dy, neighbor = i - middle, j - middle, neighbors[i, j]
        neighbor.is_floor = False
        page = find_page(window, x + dx, y + dy, z, _GAP_SURROUNDINGS_M)
        if page < 0:
            continue
        other = window.columns[page, (x + dx) % TILE_PIXELS, (y + dy) % TILE_PIXELS]
        neighbor.is_floor, is_level = other.frame_count > 0, abs(other.z - z) <= _MAX_GAP_RISE_M
        if neighbor.is_floor and not is_level:
            return False
        if other.is_wall and column.edge_score <= MAX_GAP_SCORE:  # A wall's foot has pits too.
            return False
        gap_count += is_level and max(abs(dx), abs(dy)) <= 1 and other.gap_score > _OPEN_GAP_SCORE
    for u, v in _DIRECTIONS:
        side_count = 0
        for sign in (-1, 1):
            near = neighbors[middle + sign * u, middle + sign * v]
            far = neighbors[middle + 2 * sign * u, middle + 2 * sign * v]
            side_count += near.is_floor or far.is_floor
        is_enclosed |= side_count == 2
    return is_enclosed and gap_count >= _MIN_GAP_COUNT


@compile_inline_kernel
def _is_amid_level_floor(window: Window, x: int, y: int, z: float) -> bool:
    """Return whether the outer ring around the pixel (x, y) is level, unlike stairs and rubble."""
    low_m, high_m, count = np.inf, -np.inf, 0
    for index in range(_SIDE**2):
        dx, dy = index // _SIDE - MARGIN_PIXELS, index % _SIDE - MARGIN_PIXELS
        page = find_page(window, x + dx, y + dy, z, _GAP_SURROUNDINGS_M)
        if page >= 0 and max(abs(dx), abs(dy)) == MARGIN_PIXELS:
            other = window.columns[page, (x + dx) % TILE_PIXELS, (y + dy) % TILE_PIXELS]
            if other.frame_count and not other.is_wall:
                low_m, high_m, count = min(low_m, other.z), max(high_m, other.z), count + 1
    return count >= _MIN_RING_COUNT and high_m - low_m <= _MAX_RING_RISE_M


@compile_inline_kernel
def _is_at_ledge(neighbors: Records) -> bool:
    """Return whether a single step, unlike stairs or the foot of a ramp, touches the middle pixel.

    It may be the edge of a fallen slab, and the corner of a hole can show at its foot between rays.
    """
    middle = MARGIN_PIXELS
    for dx, dy in _DIRECTIONS:
        inner_m, outer_m, outer_count = 0.0, 0.0, 0
        for sign in (-1, 1):
            near = neighbors[middle + sign * dx, middle + sign * dy]
            far = neighbors[middle + 2 * sign * dx, middle + 2 * sign * dy]
            if near.is_floor:
                inner_m += sign * (near.z - neighbors[middle, middle].z)
            if near.is_floor and far.is_floor:
                outer_m, outer_count = outer_m + sign * (far.z - near.z), outer_count + 1
        outer_m *= 2 / max(outer_count, 1)
        rise_m = outer_m * np.sign(inner_m)  # Negative beside a kerb.
        if abs(inner_m) - max(rise_m, 0) > _MIN_LEDGE_M and rise_m < _MIN_STAIR_RISE_M:
            return True
    return False


@compile_inline_kernel
def _judge_column(window: Window, column: Record, x: int, y: int, neighbors: Records) -> int:
    if column.drop_score >= MIN_DROP_SCORE and column.central_count <= _MIN_CENTRAL_COUNT:
        return _DROP
    if column.gap_score > _OPEN_GAP_SCORE and _is_gap(window, column, x, y, neighbors):
        return _DROP
    if column.barrier_score >= MIN_BARRIER_SCORE:
        return _BARRIER
    sweeps, top_sweeps = get_least_sweeps(column, SLICE_COUNT - 1), column.sweeps[SLICE_COUNT - 1]
    if sweeps < HIT_SWEEPS:
        return _CONFINED
    has_relief = column.low_sweeps < -MIN_SWEEPS or column.lone_gap_score > MAX_LONE_GAP_SCORE
    if has_relief and _is_amid_level_floor(window, x, y, float(column.z)):
        return _CONFINED
    sweeps = min(sweeps, column.low_sweeps)
    if sweeps < MIN_SWEEPS or HIT_SWEEPS <= top_sweeps < MIN_SWEEPS or not is_supported(column):
        return 0
    if not (_read_neighbors(window, x, y, float(column.z), neighbors) and _is_solid(neighbors)):
        return 0
    is_stepped = is_x_hit = is_y_hit = is_low = False
    for i, j in np.ndindex(3, 3):
        other = neighbors[MARGIN_PIXELS - 1 + i, MARGIN_PIXELS - 1 + j]
        is_x_hit, is_y_hit = (
            is_x_hit or (other.is_hit and j == 1),
            is_y_hit or (other.is_hit and i == 1),
        )
        # The edge of a ceiling or a beam can reach into this pixel with no return from its face.
        if other.is_overhung:
            return 0
        is_low |= other.is_low
        is_stepped |= other.is_floor and abs(other.z - column.z) > _MAX_FLAT_RISE_M
    if is_x_hit and is_y_hit:  # An oblique wall or beam through both can cut this pixel's corner.
        return 0
    if _is_at_ledge(neighbors):
        return 0
    is_uneven = is_stepped or column.relief_score > 0
    if top_sweeps < 0 or is_low:
        return _CONFINED if is_uneven else _LOW
    return _UNEVEN if is_uneven else _FLAT


@compile_kernel
def judge_page(window: Window, page: int, tile_x: int, tile_y: int) -> Bytes:
    """Return the `Verdict` of each column."""
    values = np.zeros((TILE_PIXELS, TILE_PIXELS), np.uint8)
    neighbors = np.zeros((_SIDE, _SIDE), _NEIGHBOR_DTYPE)
    for i, j in np.ndindex(values.shape):
        column = window.columns[page, i, j]
        if not np.isnan(column.z):
            x, y = tile_x * TILE_PIXELS + i, tile_y * TILE_PIXELS + j
            values[i, j] = _judge_column(window, column, x, y, neighbors)
    return values
