"""Keeps a surface at the border of two tiles in one of them.

Noise carries the samples of such a surface into the other tile, whose coverage does not show it.
Over minutes they would add up to a second surface in front of the true one.
"""

from typing import Final

import numpy as np

from tilemesh.kernels import compile_inline_kernel, compile_kernel
from tilemesh.model.field.layout import (
    CELL_COUNT,
    CELL_POSITIONS,
    CELL_SHAPE,
    CELL_UNITS,
    LAYER_TOLERANCE,
    PATCH_COUNT,
)
from tilemesh.model.kernel import Record, Records, as_int
from tilemesh.model.sampling.mapped_tile import ABSENT

PATCH_OPERATIONS: Final = 12
_MIN_DISTANCE: Final = CELL_UNITS // 2 - LAYER_TOLERANCE
_FACE_SHAPE: Final = (2, 2 * int(CELL_SHAPE.max()), 2 * int(CELL_SHAPE.max()))


@compile_inline_kernel
def _find_side(record: Record) -> int:
    """Return the side of the tile that a patch lies against, as `2 * axis + is_upper`, or -1."""
    direction, cell = divmod(as_int(record["key"]) // PATCH_COUNT, CELL_COUNT)
    axis, is_upper = direction >> 1, as_int(record["distance"] > 0)
    is_border = CELL_POSITIONS[cell, axis] == (CELL_SHAPE[axis] - 1) * is_upper
    if is_border and abs(record["distance"]) > _MIN_DISTANCE:
        return 2 * axis + is_upper
    return -1


@compile_inline_kernel
def _locate_on_face(record: Record) -> tuple[int, int, int]:
    site, patch = divmod(as_int(record["key"]), PATCH_COUNT)
    direction, cell = divmod(site, CELL_COUNT)
    axis = direction >> 1
    u, v = CELL_POSITIONS[cell, (axis + 1) % 3], CELL_POSITIONS[cell, (axis + 2) % 3]
    return direction & 1, 2 * u + (patch >> 1), 2 * v + (patch & 1)


@compile_kernel
def find_sides(patches: Records) -> int:
    """Return a bit for each side that some of `patches` lie against."""
    sides = 0
    for index in range(len(patches)):
        side = _find_side(patches[index])
        sides |= 1 << side if side >= 0 else 0
    return sides


@compile_kernel
def transfer_samples(samples: Records, mapped: Records, side: int) -> int:
    """Put the `samples` of surface that is `mapped` beyond `side` in its sites, and at the front.

    Return their count.
    """
    indices, count, spare = np.full(_FACE_SHAPE, -1, np.int16), 0, samples[:1].copy()
    for index in range(len(mapped)):
        if _find_side(mapped[index]) == side ^ 1:
            indices[_locate_on_face(mapped[index])] = index
    for row, sample in enumerate(samples):
        index = indices[_locate_on_face(sample)] if _find_side(sample) == side else -1
        distance = sample["distance"] + (-CELL_UNITS if side & 1 else CELL_UNITS)
        if index >= 0 and abs(distance - mapped[index]["distance"]) <= LAYER_TOLERANCE:
            sample["key"], sample["distance"] = mapped[index]["key"], distance
            spare[0] = sample
            samples[row] = samples[count]
            samples[count] = spare[0]
            count += 1
    return count


@compile_kernel
def mark_duplicates(patches: Records, mapped: Records, buffered: Records, side: int) -> None:
    """Vote against the `patches` that the tile beyond `side` has mapped, or has more samples of."""
    distances, counts = np.full(_FACE_SHAPE, ABSENT, np.int16), np.zeros(_FACE_SHAPE, np.int32)
    for index in range(len(buffered)):
        if _find_side(buffered[index]) == side ^ 1:
            position = _locate_on_face(buffered[index])
            distances[position] = buffered[index]["distance"]
            counts[position] = buffered[index]["sample_count"] + (side & 1)
    for index in range(len(mapped)):
        if _find_side(mapped[index]) == side ^ 1:
            position = _locate_on_face(mapped[index])
            distances[position], counts[position] = mapped[index]["distance"], 1 << 30
    for index in range(len(patches)):
        record = patches[index]
        if _find_side(record) == side:
            position = _locate_on_face(record)
            gap = CELL_UNITS - abs(distances[position]) - abs(record["distance"])
            if abs(gap) <= LAYER_TOLERANCE and counts[position] > record["sample_count"]:
                record["miss_score"] = max(record["miss_score"], 1)
