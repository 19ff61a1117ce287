"""Evidence against level surface that needs no view, so it outlasts the frames that gave it.

A tile is divided into *columns*, each one patch wide, and level *planes*, four per cell. A ray
*crosses* a plane in a column if it continues well beyond it. A ray that ends near the plane cancels
the earlier crossings there. So a mapped patch at a crossed plane has been seen through since the
scout last saw it.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.kernels import compile_kernel
from tilemesh.model.field.layout import (
    CELL_COUNT,
    CELL_POSITIONS,
    CELL_UNITS,
    FIRST_LEVEL_DIRECTION,
    FIRST_LEVEL_KEY,
    MAX_DISTANCE,
    PATCH_COUNT,
    SURFACE_BIAS,
)
from tilemesh.model.field.tile_state import Ticks
from tilemesh.model.kernel import Floats, Integers, Records, as_int
from tilemesh.model.sampling.frame_sampling import rotate_vector
from tilemesh.model.sampling.pixels import (
    DIRECTION_BITS,
    DIRECTION_MASK,
    MAX_DEPTH_CODE,
    OPENING,
    Pixels,
)
from tilemesh.protocol.geometry import TILE_CELLS

COLUMN_SHAPE: Final = 2 * TILE_CELLS[0], 2 * TILE_CELLS[1]
COLUMN_COUNT: Final = math.prod(COLUMN_SHAPE)
COLUMN_DTYPE: Final = np.dtype([("key", np.uint8), ("once", np.uint32), ("twice", np.uint32)])
"""A column's index, and one bit for each plane that one frame, or two, have crossed."""
SEARCH_OPERATIONS: Final = 600_000

_PLANES_PER_CELL: Final = 4
_TILE_PLANE_COUNT: Final = _PLANES_PER_CELL * TILE_CELLS[2]
_MARGIN_PLANE_COUNT: Final = 4
"""A tile also has this many planes of the tiles below and above it."""
_PLANE_COUNT: Final = _TILE_PLANE_COUNT + 2 * _MARGIN_PLANE_COUNT
TICK_SHAPE: Final = *TILE_CELLS[:2], _PLANE_COUNT
VOLUME_SHAPE: Final = *COLUMN_SHAPE, _PLANE_COUNT
_MIN_OVERSHOOT_CELLS: Final = 0.4
_DEPTH_MARGIN: Final = 0.03
_MIN_SLOPE: Final = 0.2
"""A flatter ray crosses a plane too far from where it meets a surface near that plane."""
_CORE_HALF_WIDTH: Final = 0.3
"""In columns. Noise moves samples from the rim of a hole into the outer part of a column."""
_SOLID_PLANE_OFFSET: Final = 2
"""From a patch to a plane inside its solid."""
_SMALL_HOLE_PATCH_COUNTS: Final = (2, 16)
"""One suffices in a gap of the buffered patches, if the plane behind it is crossed twice too."""
_SIDES: Final = np.array([[0, 1, 0], [1, 0, 1], [0, 1, 0]], np.bool_)[..., None]
_RAY_OPERATIONS: Final = 50
_PLANE_OPERATIONS: Final = 40

CrossedPatches = tuple[NDArray[np.intp], NDArray[np.bool_], Ticks]
"""Their indices, whether each has fallen, and the tick of the evidence against each."""


@compile_kernel
def _set_planes(
    bits: Records, tile_indices: Integers, x: float, y: float, plane: int, radius: int
) -> None:
    """Set the grid's planes within `radius` of `plane`, in the column at (`x`, `y`) in cells."""
    tile_x, column_x = divmod(math.floor(2 * x), COLUMN_SHAPE[0])
    tile_y, column_y = divmod(math.floor(2 * y), COLUMN_SHAPE[1])
    for slot in range(len(tile_indices)):
        if tile_indices[slot, 0] == tile_x and tile_indices[slot, 1] == tile_y:
            center = plane - tile_indices[slot, 2] * _TILE_PLANE_COUNT + _MARGIN_PLANE_COUNT
            for bit in range(max(center - radius, 0), min(center + radius + 1, _PLANE_COUNT)):
                bits[slot, column_x * COLUMN_SHAPE[1] + column_y] |= 1 << bit


@compile_kernel
def trace_planes(
    pixels: Pixels, camera: Floats, tile_indices: Integers
) -> tuple[Records, Records, int]:
    """Return the (tile, column) planes that a frame crosses, those it hits, and the operations.

    `camera` is as in `ray_votes`, and `tile_indices` has the (x, y, z) of each tile.
    """
    crossed = np.zeros((len(tile_indices), COLUMN_COUNT), np.uint32)
    hit, plane_count = np.zeros_like(crossed), 0
    x, y, z = camera[3, 0], camera[3, 1], camera[3, 2]
    for row, column in np.ndindex(pixels.shape):
        pixel = as_int(pixels[row, column])
        if pixel >> DIRECTION_BITS == 0:
            continue
        depth = (pixel >> DIRECTION_BITS) * camera[4, 2] / MAX_DEPTH_CODE
        u, v = (column - camera[5, 0]) / camera[4, 0], (row - camera[5, 1]) / camera[4, 1]
        dx, dy, dz = rotate_vector(camera, u * depth, v * depth, depth)
        end_x, end_y, end_plane = x + dx, y + dy, round(_PLANES_PER_CELL * (z + dz))
        run, direction = math.hypot(dx, dy), pixel & DIRECTION_MASK
        is_hit = max(abs(2 * end_x % 1 - 0.5), abs(2 * end_y % 1 - 0.5)) <= _CORE_HALF_WIDTH
        if direction == OPENING:
            _set_planes(crossed, tile_indices, end_x, end_y, end_plane, as_int(1))
        elif is_hit and FIRST_LEVEL_DIRECTION <= direction < OPENING:
            _set_planes(hit, tile_indices, end_x, end_y, end_plane, as_int(1))
        rise = abs(dz) * (1 - _DEPTH_MARGIN) - _MIN_OVERSHOOT_CELLS
        if rise <= 0 or abs(dz) < _MIN_SLOPE * run:
            continue
        low = z if dz > 0 else z - rise
        for plane in range(
            math.ceil(_PLANES_PER_CELL * low), math.floor(_PLANES_PER_CELL * (low + rise)) + 1
        ):
            share = (plane / _PLANES_PER_CELL - z) / dz
            _set_planes(crossed, tile_indices, x + share * dx, y + share * dy, plane, as_int(0))
            plane_count += 1
    return (
        crossed,
        hit,
        _RAY_OPERATIONS * pixels.size + _PLANE_OPERATIONS * (pixels.size + plane_count),
    )


@compile_kernel
def add_crossings(
    columns: Records, ticks: Ticks, crossed: Records, hit: Records, tick: int
) -> None:
    """Add one tile's row of `trace_planes`, which is from `tick`.

    `ticks` has the shape `TICK_SHAPE`. It keeps the oldest crossing that no hit has cancelled, so
    that air which was crossed before a slab fell into it does not count against that slab.
    """
    for cell_x, cell_y in np.ndindex(ticks.shape[:2]):
        old_bits = new_bits = 0
        for i, j in np.ndindex(2, 2):
            index = (2 * cell_x + i) * COLUMN_SHAPE[1] + 2 * cell_y + j
            record = columns[index]
            kept_bits, added_bits = ~hit[index] | crossed[index], crossed[index] & ~hit[index]
            old_bits |= record["once"] & kept_bits
            record["twice"] = (record["twice"] | record["once"] & added_bits) & kept_bits
            record["once"] = (record["once"] | added_bits) & kept_bits
            new_bits |= record["once"]
        for plane in range(_PLANE_COUNT):
            if not old_bits >> plane & 1:
                ticks[cell_x, cell_y, plane] = tick * (new_bits >> plane & 1)


@compile_kernel
def find_crossed_planes(columns: Records) -> NDArray[np.bool_]:
    """Return the mask of shape `TICK_SHAPE` of the ticks that `add_crossings` has set."""
    is_crossed = np.zeros(TICK_SHAPE, np.bool_)
    for index in range(COLUMN_COUNT):
        (x, y), bits = divmod(index, COLUMN_SHAPE[1]), columns[index]["once"]
        for plane in range(_PLANE_COUNT if bits else 0):
            is_crossed[x // 2, y // 2, plane] |= bits >> plane & 1 == 1
    return is_crossed


def locate_level_patches(patches: Records) -> tuple[Records, Records, Records, Records]:
    """Return the index, the column's x and y, and the nearest plane of each level patch."""
    is_level = (patches["key"] >= FIRST_LEVEL_KEY) & (np.abs(patches["distance"]) <= MAX_DISTANCE)
    indices = np.flatnonzero(is_level)
    sites, quarters = np.divmod(patches["key"][indices].astype(np.int32), PATCH_COUNT)
    signs, (x, y, z) = 1 - 2 * (sites // CELL_COUNT & 1), CELL_POSITIONS[sites % CELL_COUNT].T
    heights = z + 0.5 + (patches["distance"][indices] + signs * SURFACE_BIAS) / CELL_UNITS
    planes = np.rint(_PLANES_PER_CELL * heights).astype(np.int32) + _MARGIN_PLANE_COUNT
    return indices, 2 * x + (quarters >> 1), 2 * y + (quarters & 1), planes


def build_level_volume(patches: Records) -> NDArray[np.bool_]:
    """Return the mask of shape `VOLUME_SHAPE` of the level ones of `patches`."""
    volume = np.zeros(VOLUME_SHAPE, np.bool_)
    volume[locate_level_patches(patches)[1:]] = True
    return volume


def cancel_crossings(columns: Records, patches: Records) -> None:
    """Clear the planes of `columns` near the level ones of the confirmed `patches`."""
    _, x, y, planes = locate_level_patches(patches)
    kept_bits = ~(0b111 << planes - 1).astype(np.uint32)
    for name in ("once", "twice"):
        np.bitwise_and.at(columns[name], x * COLUMN_SHAPE[1] + y, kept_bits)


def extend_crossings(columns: Records, ticks: Ticks, patches: Records) -> None:
    """Cross the planes near the level ones of `patches` that are crossed twice in a next column.

    `patches` have drops. Noise has put samples of the hole's wall there, which cancelled crossings.
    """
    indices, xs, ys, planes = locate_level_patches(patches)
    repeated = np.pad(columns["twice"].reshape(COLUMN_SHAPE), 1)
    for x, y, plane, tick in np.column_stack([xs, ys, planes, patches["tick"][indices]]).tolist():
        bits = int(np.bitwise_or.reduce(repeated[x : x + 3, y : y + 3], None)) & 0b111 << plane - 1
        for name in ("once", "twice"):
            columns[name][x * COLUMN_SHAPE[1] + y] |= bits
        cell_ticks = ticks[x // 2, y // 2]
        cell_ticks[(cell_ticks == 0) & (bits >> np.arange(_PLANE_COUNT) & 1 == 1)] = tick


def find_crossed_patches(
    columns: Records, ticks: Ticks, patches: Records, buffered: Records
) -> CrossedPatches:
    """Return those of the mapped `patches` that rays have crossed.

    Rays also cross a patch that overhangs an edge, or that is quantized to above a slope. So a
    connected set has fallen only if, in a square of four, the solid behind them is crossed too.
    Of the other sets, the small ones are returned, since they may be small holes.
    """
    indices, x, y, planes = locate_level_patches(patches)
    records = columns[x * COLUMN_SHAPE[1] + y]
    is_repeated = records["twice"] >> planes & 1 == 1
    if not is_repeated.any():
        return indices[:0], is_repeated[:0], ticks[0, 0, :0]

    def build_volume(is_selected: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Patches are three planes thick, so that those of a slope touch."""
        volume = np.zeros(VOLUME_SHAPE, np.bool_)
        for offset in (-1, 0, 1):
            volume[x[is_selected], y[is_selected], planes[is_selected] + offset] = True
        return volume

    is_crossed = records["once"] >> planes & 1 == 1
    signs = 1 - 2 * (patches["key"][indices] // (PATCH_COUNT * CELL_COUNT) & 1).astype(np.int32)
    is_solid_crossed = records["once"] >> planes - signs * _SOLID_PLANE_OFFSET & 1 == 1
    is_solid_crossed &= records["once"] >> planes + signs & 1 == 1
    squares = ndimage.binary_opening(
        np.pad(build_volume(is_repeated & is_solid_crossed), ((1, 1), (1, 1), (0, 0)), "edge"),
        np.ones((2, 2, 1)),
    )
    labels = ndimage.label(build_volume(is_crossed), np.ones((3, 3, 3)), np.int16)[0][x, y, planes]
    has_fallen = is_crossed & np.isin(labels, labels[squares[x + 1, y + 1, planes]])
    min_count, max_count = _SMALL_HOLE_PATCH_COUNTS
    has_fallen &= np.count_nonzero(is_repeated) >= min_count  # Padding squares a corner patch.
    is_in_gap = is_repeated & (np.bincount(labels, is_repeated)[labels] >= min_count)
    is_seen = ndimage.maximum_filter1d(build_level_volume(buffered), 5)
    is_enclosed = ndimage.minimum_filter(is_seen, footprint=_SIDES, mode="constant") & ~is_seen
    is_in_gap |= (
        is_repeated & is_enclosed[x, y, planes] & (records["twice"] >> planes - signs & 1 == 1)
    )
    is_in_gap &= np.bincount(labels)[labels] <= max_count
    patch_ticks = ticks[x // 2, y // 2, planes]
    for label in np.unique(labels[has_fallen]):  # A cell at an older hole's rim has an older tick.
        is_member = has_fallen & (labels == label)
        patch_ticks[is_member] = patch_ticks[is_member].clip(int(np.median(patch_ticks[is_member])))
    is_found = has_fallen | is_in_gap
    return indices[is_found], has_fallen[is_found], patch_ticks[is_found]
