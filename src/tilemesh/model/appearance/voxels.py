"""A scout's colour samples of one tile, kept in 3D until the tile's geometry is known."""

from typing import Final

import numpy as np

from tilemesh.kernels import compile_inline_kernel, compile_kernel
from tilemesh.model.appearance.layout import BLOCK_TEXELS
from tilemesh.model.field.layout import (
    CELL_COUNT,
    CELL_POSITIONS,
    CELL_SHAPE,
    CELL_UNITS,
    PATCH_COUNT,
    PATCH_UNITS,
    SURFACE_BIAS,
    divide_rounded,
    get_direction_sign,
)
from tilemesh.model.kernel import Integers, Record, Records, as_int

VOXEL_DTYPE: Final = np.dtype(
    [
        ("key", np.uint32),  # x, y and z, the weight, and a bit per direction that it was seen from
        ("luma", np.uint8),
        ("orange", np.int8),
        ("green", np.int8),
    ]
)
"""A voxel is as wide as a texel. A tile's voxels are sorted by key."""
NO_VOXELS: Final = np.empty(0, VOXEL_DTYPE)
VOXEL_UNITS: Final = CELL_UNITS // BLOCK_TEXELS
SAMPLE_OPERATIONS: Final = 260
COPY_OPERATIONS: Final = 4
"""Per voxel of the tile."""

_MAX_SAMPLE_WEIGHT: Final = 7
_HALF_WEIGHT_TEXELS: Final = 5
"""Of a footprint. Steeper weights discard too much; see
journal/model/decisions/appearance-redesign.md."""
_SAMPLE_LIMIT: Final = 12
_AXIS_BITS: Final = 6
_SIDE_BITS: Final = 6
_POSITION_SHIFT: Final = 14


@compile_inline_kernel
def unpack_key(key: int) -> tuple[tuple[int, int, int], int, int]:
    """Return a voxel's index along each axis, its weight, and its direction bits."""
    index, mask = key >> _POSITION_SHIFT, (1 << _AXIS_BITS) - 1
    position = index >> 2 * _AXIS_BITS, index >> _AXIS_BITS & mask, index & mask
    return position, key >> _SIDE_BITS & 255, key & (1 << _SIDE_BITS) - 1


@compile_inline_kernel
def _create_key(sample: Record, camera: tuple[float, float, float], focal_length: float) -> int:
    """The weight falls with the pixel's footprint, as the errors of depth and attitude grow."""
    site, patch = divmod(as_int(sample.key), PATCH_COUNT)
    direction, cell = divmod(site, CELL_COUNT)
    offsets = (
        PATCH_UNITS + sample.distance + get_direction_sign(direction) * SURFACE_BIAS,
        (patch >> 1) * PATCH_UNITS + as_int(sample.u),
        (patch & 1) * PATCH_UNITS + as_int(sample.v),
    )
    index, sides, squared_distance = 0, 0, 0.0
    for axis in range(3):
        position = CELL_POSITIONS[cell, axis] * CELL_UNITS + offsets[(axis - (direction >> 1)) % 3]
        limit = CELL_SHAPE[axis] * BLOCK_TEXELS - 1
        index = index << _AXIS_BITS | min(max(position // VOXEL_UNITS, 0), limit)
        sides |= 1 << 2 * axis + (camera[axis] * CELL_UNITS < position)
        squared_distance += (camera[axis] - position / CELL_UNITS) ** 2
    footprint_texels = squared_distance * (BLOCK_TEXELS / focal_length) ** 2
    weight = max(1, int(_MAX_SAMPLE_WEIGHT / (1 + footprint_texels / _HALF_WEIGHT_TEXELS) + 0.5))
    return as_int(index << _POSITION_SHIFT | weight << _SIDE_BITS | sides)


@compile_inline_kernel
def _add_sample(voxel: Record, sample: Record, key: int) -> None:
    """A voxel's weight is limited, so that distant samples never add up to a close look."""
    _, weight, _ = unpack_key(key)
    _, held_weight, sides = unpack_key(as_int(voxel.key))
    total = held_weight + weight
    voxel.luma += divide_rounded(weight * (as_int(sample.luma) - voxel.luma), total)
    voxel.orange += divide_rounded(weight * (as_int(sample.orange) - voxel.orange), total)
    voxel.green += divide_rounded(weight * (as_int(sample.green) - voxel.green), total)
    added_weight = max(held_weight, min(total, _SAMPLE_LIMIT * weight)) - weight
    voxel.key = (key | sides) + (added_weight << _SIDE_BITS)


@compile_kernel
def _sort_keys(items: Integers) -> Integers:
    """A stable radix sort by bits 31 to 62, which overwrites `items`."""
    result, starts = np.empty(len(items), np.int64), np.empty(256, np.uint32)
    for shift in range(31, 63, 8):
        starts[:], total = 0, 0
        for item in items:
            starts[item >> shift & 255] += 1
        for digit in range(256):
            starts[digit], total = total, total + starts[digit]
        for item in items:
            result[starts[item >> shift & 255]] = item
            starts[item >> shift & 255] += 1
        items, result = result, items
    return items


@compile_kernel
def _count_new_voxels(voxels: Records, keys: Integers) -> int:
    """Count the positions of the sorted `keys` that `voxels` lack, so that one copy suffices."""
    count, cursor, previous = 0, 0, -1
    for item in keys:
        position = item >> 31 >> _POSITION_SHIFT
        while cursor < len(voxels) and voxels[cursor].key >> _POSITION_SHIFT <= position:
            previous, cursor = as_int(voxels[cursor].key) >> _POSITION_SHIFT, cursor + 1
        count += position != previous
        previous = position
    return count


@compile_kernel
def accumulate_samples(
    voxels: Records, samples: Records, camera: tuple[float, float, float], focal_length: float
) -> Records:
    """Return `voxels` with `samples`. `camera` is in cells from the tile's origin."""
    keys: Integers = np.empty(len(samples), np.int64)
    for index in range(len(samples)):
        keys[index] = _create_key(samples[index], camera, focal_length) << 31 | index
    keys = _sort_keys(keys)
    merged = np.zeros(len(voxels) + _count_new_voxels(voxels, keys), VOXEL_DTYPE)
    count = cursor = 0
    for item in keys:
        key, index = item >> 31, item & (1 << 31) - 1
        position = key >> _POSITION_SHIFT
        while cursor < len(voxels) and voxels[cursor].key >> _POSITION_SHIFT <= position:
            merged[count] = voxels[cursor]
            count, cursor = count + 1, cursor + 1
        count += count == 0 or merged[count - 1].key >> _POSITION_SHIFT != position
        _add_sample(merged[count - 1], samples[index], key)
    for index in range(cursor, len(voxels)):
        merged[count + index - cursor] = voxels[index]
    return merged
