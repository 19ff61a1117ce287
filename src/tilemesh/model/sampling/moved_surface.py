"""Finds mapped surface that has moved along its axis, as when a slab falls on a floor.

Each mapped patch keeps the mean *residual* of the samples that it makes redundant: how far they lie
in front of it. A view's distances are off by up to 42 units (8 cm), and a drifting pose adds its
own error. So a residual alone shows only a large move. A small one shows as a step within a mapped
plane, since both of its sides share those errors. Distances are in units of `layout.CELL_UNITS`.
"""

from typing import Final

import numpy as np

from tilemesh.kernels import compile_inline_kernel, compile_kernel
from tilemesh.model.field.cell_sets import CellMask
from tilemesh.model.field.layout import (
    AXIS_DOWN,
    AXIS_UP,
    CELL_COUNT,
    CELL_POSITIONS,
    CELL_UNITS,
    LAYER_TOLERANCE,
    MAX_DISTANCE,
    NEIGHBORS,
    PATCH_COUNT,
    ROW_COUNT,
    SITE_COUNT,
    clamp,
    divide_rounded,
    get_adjacent_patch,
    get_direction_sign,
)
from tilemesh.model.field.site_codes import DISTANCE_STEPS
from tilemesh.model.kernel import Integers, Record, Records, Shorts, as_int
from tilemesh.model.sampling.mapped_tile import MOVED_IN, MOVED_OUT, UNKNOWN_DISTANCE
from tilemesh.model.sampling.ray_votes import RETRACTION_SCORE
from tilemesh.model.sampling.thin_returns import is_thin_patch
from tilemesh.protocol.messages import Quality

SETUP_OPERATIONS: Final = 2 * SITE_COUNT
RECORD_OPERATIONS: Final = 20
"""Per patch and per sample."""

_MIN_WEIGHT: Final = 10
"""At least four frames, since the samples of one share its pose error."""
_MAX_WEIGHT: Final = 12
_MAX_RESIDUAL: Final = 127
_VIEW_STEP: Final = int(DISTANCE_STEPS[Quality.GEOMETRY])
_MIN_OFFSET: Final = 66
"""The residual that neither quantization nor noise explains."""
_MAX_VIEW_ERROR: Final = 54
_MIN_OUTER: Final = 6
"""With noise, the residuals of a floor and of a slab of 0.1 m on it stay within these two."""
_MAJORITY_FACTOR: Final = 2
_MIN_STEP: Final = 38
_LEVEL_TOLERANCE: Final = 16
_MIN_LEVEL_COUNT: Final = 5
"""Of the eight neighbours of a patch at which a moved area starts."""
_MAX_LAYER_DISTANCE: Final = 200
"""Training may join a patch with that of a layer this near; see `consolidate_layers`."""
_TEST_OPERATIONS: Final = 120


@compile_kernel
def _index_patches(patches: Records) -> Shorts:
    """Return the index in `patches` of each (site, patch) that has a distance, or -1."""
    indices = np.full((ROW_COUNT, PATCH_COUNT), -1, np.int16)
    for index in range(len(patches)):
        if patches[index]["distance"] != UNKNOWN_DISTANCE:
            indices[divmod(as_int(patches[index]["key"]), PATCH_COUNT)] = index
    return indices


@compile_inline_kernel
def _match_sample(patches: Records, indices: Shorts, sample: Record) -> tuple[int, int]:
    """Return the index of the patch that `sample` would be merged with, or -1, and the residual."""
    site, patch = divmod(as_int(sample["key"]), PATCH_COUNT)
    distance, index = as_int(sample["distance"]), as_int(indices[site, patch])
    residual = distance - patches[index]["distance"] if index >= 0 else CELL_UNITS
    other = as_int(indices[NEIGHBORS[site, AXIS_UP if distance > 0 else AXIS_DOWN], patch])
    if other >= 0:
        distance += -CELL_UNITS if distance > 0 else CELL_UNITS
        offset = distance - patches[other]["distance"]
        is_near = abs(offset) <= LAYER_TOLERANCE or abs(distance) <= _MAX_LAYER_DISTANCE
        if is_near and abs(offset) < abs(residual):
            return other, offset
    return index, residual


@compile_inline_kernel
def _get_sign(record: Record) -> int:
    return get_direction_sign(as_int(record["key"]) // PATCH_COUNT // CELL_COUNT)


@compile_kernel
def _find_neighbor(patches: Records, indices: Shorts, index: int, u_step: int, v_step: int) -> int:
    """Return the index of the adjacent patch in the same mapped plane, or -1."""
    if index < 0:
        return -1
    site, patch = divmod(as_int(patches[index]["key"]), PATCH_COUNT)
    other = as_int(indices[get_adjacent_patch(site, patch, u_step, v_step)])
    gap = abs(patches[other]["distance"] - patches[index]["distance"])
    return other if gap <= _LEVEL_TOLERANCE else -1


@compile_inline_kernel
def _get_weight(record: Record) -> int:
    return as_int(record["weight"]) % MOVED_OUT


@compile_kernel
def _is_level(patches: Records, index: int, other: int) -> bool:
    """Return whether the patch at `other` has a mean residual, and it equals that at `index`."""
    gap, weight = (
        patches[index]["residual"] - patches[other]["residual"],
        _get_weight(patches[other]),
    )
    return bool(other >= 0 and weight >= _MIN_WEIGHT and abs(gap) <= _LEVEL_TOLERANCE)


@compile_kernel
def _count_sides(plane: Records, record: Record, limit: int) -> tuple[int, int]:
    """Count the patches in the plane of `record` whose residual is under and over `limit`."""
    direction, cell = divmod(as_int(record["key"]) // PATCH_COUNT, CELL_COUNT)
    layer, inner_count, outer_count = CELL_POSITIONS[cell, direction // 2], 0, 0
    for other in plane:
        other_direction, cell = divmod(as_int(other["key"]) // PATCH_COUNT, CELL_COUNT)
        if (
            other_direction == direction
            and CELL_POSITIONS[cell, direction // 2] == layer
            and abs(other["distance"] - record["distance"]) <= _LEVEL_TOLERANCE
            and 2 * _get_weight(other) >= _MIN_WEIGHT
        ):
            inner_count += other["residual"] < limit
            outer_count += other["residual"] >= limit
    return inner_count, outer_count


@compile_kernel
def _is_inner_moved(
    plane: Records, record: Record, inner: int, outer: int, pose_error: int
) -> bool:
    """Return whether the side of a step with the residual `inner` has moved, and not `outer`.

    The errors of the view and the pose can put either side nearer to 0. Where they explain both,
    the side that most of the plane agrees with has stayed. In doubt, a slab has fallen.
    """
    if inner < -_MAX_VIEW_ERROR - pose_error or outer < _MIN_OUTER - pose_error:
        return True
    inner_count, outer_count = _count_sides(plane, record, (inner + outer) // 2)
    return outer <= _MAX_VIEW_ERROR + pose_error and outer_count > _MAJORITY_FACTOR * inner_count


@compile_kernel
def _detect_move(
    patches: Records, indices: Shorts, index: int, pose_error: int, plane: Records
) -> tuple[int, int]:
    """Return 1 or -1 if an area that has moved out or in starts at a patch, and otherwise 0.

    Also return the residual at which that area ends.
    """
    residual, sign, limit = as_int(patches[index]["residual"]), 0, 0
    if residual > LAYER_TOLERANCE:
        return 1, LAYER_TOLERANCE
    min_offset = _MIN_OFFSET + pose_error
    if abs(residual) > min_offset:
        sign = 1 if residual > 0 else -1
        limit = sign * (min_offset - _LEVEL_TOLERANCE)
    for u_step, v_step in ((-1, 0), (1, 0), (0, -1), (0, 1)):
        edge = _find_neighbor(patches, indices, index, u_step, v_step)
        near = _find_neighbor(patches, indices, edge, u_step, v_step)
        other = as_int(patches[near]["residual"])
        if (
            near < 0
            or _get_weight(patches[near]) < _MIN_WEIGHT
            or abs(residual - other) < _MIN_STEP
        ):
            continue
        far = _find_neighbor(patches, indices, near, u_step, v_step)
        behind = _find_neighbor(patches, indices, index, -u_step, -v_step)
        is_step = _is_level(patches, near, far) and _is_level(patches, index, behind)
        inner, outer = min(residual, other), max(residual, other)
        if is_step and (residual < other) == _is_inner_moved(
            plane, patches[index], inner, outer, pose_error
        ):
            sign, limit = -1 if residual < other else 1, (residual + other) // 2
    level_count = -1
    for offset in range(9 if sign else 0):
        other = _find_neighbor(patches, indices, index, offset // 3 - 1, offset % 3 - 1)
        level_count += _is_level(patches, index, other)
    return sign * (level_count >= _MIN_LEVEL_COUNT), limit


@compile_kernel
def _flag_area(patches: Records, indices: Shorts, index: int, sign: int, limit: int) -> int:
    """Flag a patch, and those connected to it whose residual is beyond `limit` towards `sign`.

    Return their count.
    """
    area, flag = np.full(len(patches), index, np.int16), MOVED_OUT if sign > 0 else MOVED_IN
    patches[index]["weight"] += flag
    visited_count, count = 0, 1
    while visited_count < count:
        index, visited_count = as_int(area[visited_count]), visited_count + 1
        for u_step, v_step in ((-1, 0), (1, 0), (0, -1), (0, 1)):
            other = _find_neighbor(patches, indices, index, u_step, v_step)
            is_beyond = sign * (patches[other]["residual"] - limit) > 0
            if other >= 0 and 0 < patches[other]["weight"] < MOVED_OUT and is_beyond:
                patches[other]["weight"] += flag
                area[count], count = other, count + 1
    return count


@compile_kernel
def add_residuals(
    patches: Records,
    samples: Records,
    weight_limit: int,
    pose_error: int,
    thin_mask: CellMask,
    plane: Records,
) -> int:
    """Average `samples` into the mapped `patches`, flag the moved ones, and return the operations.

    Each patch gains at most `weight_limit`. `pose_error` bounds the error that `samples` share.
    `plane` is `patches`, with any level ones of the tiles around.
    """
    indices, sums = _index_patches(patches), np.zeros((len(patches), 2), np.int32)
    for sample in samples:
        index, residual = _match_sample(patches, indices, sample)
        if index >= 0:
            sums[index, 0] += sample["weight"]
            sums[index, 1] += sample["weight"] * residual * _get_sign(sample)
    is_tested = np.zeros(len(patches), np.bool_)
    for index, record in enumerate(patches):
        weight, sample_weight = _get_weight(record), as_int(sums[index, 0])
        is_tested[index] = sample_weight > 0 or record["weight"] >= MOVED_OUT
        added = 0 if is_thin_patch(record, thin_mask) else min(sample_weight, weight_limit)
        if added:
            total = weight * record["residual"] + added * divide_rounded(
                sums[index, 1], sample_weight
            )
            record["residual"] = clamp(divide_rounded(total, weight + added), as_int(_MAX_RESIDUAL))
        record["weight"] = min(weight + added, _MAX_WEIGHT)
    test_count = int(is_tested.sum())
    for index in range(len(patches)):
        if is_tested[index] and _MIN_WEIGHT <= patches[index]["weight"] < MOVED_OUT:
            sign, limit = _detect_move(patches, indices, index, pose_error, plane)
            if sign:
                test_count += _flag_area(patches, indices, index, sign, limit)
    record_operations = RECORD_OPERATIONS * (len(patches) + len(samples))
    return SETUP_OPERATIONS + record_operations + _TEST_OPERATIONS * test_count


@compile_kernel
def match_replacements(patches: Records, buffered: Records) -> Integers:
    """Return the index of the moved patch that each of the `buffered` ones replaces, or -1."""
    indices, result = _index_patches(patches), np.full(len(buffered), -1, np.int64)
    for row, sample in enumerate(buffered):
        index, _ = _match_sample(patches, indices, sample)
        drop_score = max(sample["drop_score"], patches[index]["drop_score"]) if index >= 0 else 0
        is_solid = sample["miss_score"] <= 0 and drop_score < RETRACTION_SCORE
        if index >= 0 and patches[index]["weight"] >= MOVED_OUT and is_solid:
            result[row] = index
    return result


@compile_kernel
def set_distances(patches: Records, buffered: Records, replaced_indices: Integers) -> None:
    """Move each replacement by at least the step of a view.

    Otherwise the view might not change, and every scout would replace the patch again.
    """
    indices = _index_patches(patches)
    for row in np.flatnonzero(replaced_indices >= 0):
        sample, record = buffered[row], patches[replaced_indices[row]]
        sign = _get_sign(record) * (1 if record["weight"] < MOVED_IN else -1)
        shortfall = max(0, _VIEW_STEP - sign * _match_sample(patches, indices, sample)[1])
        sample["distance"] = clamp(sample["distance"] + sign * shortfall, as_int(MAX_DISTANCE))


def create_replacements(patches: Records, buffered: Records, indices: Integers) -> Records:
    """Return samples for the moved `patches` that have none in `buffered`, as out of sight.

    They take their colour and time from the oldest replacement in `indices`, which are those of
    `match_replacements`.
    """
    is_missing = (patches["weight"] >= MOVED_OUT) & (np.abs(patches["residual"]) < _MAX_RESIDUAL)
    is_missing &= np.maximum(patches["miss_score"], patches["drop_score"]) <= 0
    is_missing[indices[indices >= 0]] = False
    missing = patches[is_missing & ~np.isin(patches["key"], buffered["key"])]
    replacements = buffered[indices >= 0]
    samples: Records = replacements[[replacements["tick"].argmin()]].repeat(len(missing))
    signs = 1 - 2 * (missing["key"] // (PATCH_COUNT * CELL_COUNT) % 2).astype(np.int16)
    samples["key"], samples["sample_count"] = missing["key"], 0
    samples["distance"] = missing["distance"] + signs * missing["residual"]
    samples["weight"] = missing["weight"] % MOVED_OUT
    return samples
