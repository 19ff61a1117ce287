"""The redundancy filter: decides which samples add surface to what is already mapped.

A *coverage* array holds the distance of each (site, patch), or `ABSENT`. Single samples are dropped
only if their own patch is mapped. Nearness to other patches is judged on a patch's mean, since
filtering single samples by distance would keep just the outliers and make noise look like new
surface. Distances, margins and tolerances are in the units of `layout.CELL_UNITS`.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_inline_kernel, compile_kernel
from tilemesh.model.field.layout import (
    AXIS_DOWN,
    AXIS_UP,
    CELL_COUNT,
    CELL_UNITS,
    DIRECTION_COUNT,
    FIRST_LEVEL_KEY,
    LAYER_TOLERANCE,
    NEIGHBORS,
    NO_SITE,
    PATCH_COUNT,
    PATCH_UNITS,
    SITE_COUNT,
    SURFACE_BIAS,
    U_DOWN,
    V_UP,
    get_adjacent_patch,
    get_direction_sign,
)
from tilemesh.model.kernel import Bytes, Record, Records, Shorts, as_int
from tilemesh.model.sampling.mapped_tile import ABSENT, UNKNOWN_DISTANCE, scatter_patches
from tilemesh.model.sampling.ray_votes import RETRACTION_SCORE

NOVEL: Final = 0
"""A class of patch: no mapped surface is near it."""
UNORIENTED: Final = 1
"""As NOVEL, but only seen at depth edges, where no plane fit gives a normal."""
SUPPORTED: Final = 2
"""Near other surface, but observed well enough to go into a delta that is sent anyway."""
EXPLAINED: Final = 3
"""A sliver of another patch, samples with a wrong normal, or noise that rays pass through."""
MAPPED: Final = 4
NOVELTY_SHARES: Final = np.array([1, 0.4, 0, 0, 0])
"""The share of a patch's area that counts as new surface, by class."""

CLASSIFY_OPERATIONS: Final = 400
"""Per patch, at three instructions an operation; see journal/model/decisions/evidence-age.md."""
CLASSIFY_SETUP_OPERATIONS: Final = 12 * SITE_COUNT

_UNKNOWN_DISTANCE_TOLERANCE: Final = 64
_EDGE_MARGIN: Final = 36
"""A patch whose mean is this near to the open edge of a mapped patch is EXPLAINED."""
_POSE_NOISE_MARGIN: Final = 24
"""Pose noise moves samples this far past a surface's edge; such patches are not `observed`."""
_NOVELTY_MARGIN: Final = 60
"""Within this margin of such an edge, a patch is at most SUPPORTED."""
_BORDER_MARGIN: Final = 40
_PERPENDICULAR_TOLERANCE: Final = 68
_LEVEL_TOLERANCE: Final = 68
_MAX_RECESS: Final = 100
_ENCLOSING_SIDE_COUNT: Final = 3
"""A patch with level floor on this many sides may lie in a small hole."""
_CONFIRMED_SCORE: Final = -8
"""A floor patch at a wall with at most this `drop_score` is no hole. At the wall of a gap it needs
twice that, since the noise of a long flight now and then gives one hit."""
_SUPPORT_WEIGHT: Final = 8
_PASS_MIN_SAMPLE_COUNTS: Final = (48, 12, 3, 0)
"""Patches with more samples are classified first, and then explain those with fewer."""


@compile_inline_kernel
def _cover_sample(coverage: Shorts, sample: Record) -> None:
    coverage[divmod(as_int(sample["key"]), PATCH_COUNT)] = sample["distance"]


@compile_inline_kernel
def _has_patch(coverage: Shorts, site: int, patch: int, distance: int, tolerance: int) -> bool:
    """Return whether a patch in the layer of `site` or the nearer one is within `tolerance`."""
    for _ in range(2):
        difference = abs(coverage[site, patch] - distance)
        if coverage[site, patch] == UNKNOWN_DISTANCE:
            difference = max(abs(distance) - _UNKNOWN_DISTANCE_TOLERANCE, LAYER_TOLERANCE)
        if difference <= tolerance:
            return True
        site = as_int(NEIGHBORS[site, AXIS_UP if distance > 0 else AXIS_DOWN])
        distance += -CELL_UNITS if distance > 0 else CELL_UNITS
    return False


@compile_inline_kernel
def _has_same_surface(coverage: Shorts, sample: Record, u_step: int, v_step: int) -> bool:
    """Return whether the surface of `sample` is mapped at a lateral offset in patches."""
    key = as_int(sample["key"])
    site, patch = get_adjacent_patch(key // PATCH_COUNT, key % PATCH_COUNT, u_step, v_step)
    return _has_patch(coverage, site, patch, as_int(sample["distance"]), as_int(LAYER_TOLERANCE))


@compile_inline_kernel
def _is_mapped(coverage: Shorts, sample: Record) -> bool:
    key, zero = as_int(sample["key"]), as_int(0)
    if coverage[divmod(key, PATCH_COUNT)] != ABSENT:
        return True
    return _has_same_surface(coverage, sample, zero, zero)


@compile_inline_kernel
def _count_level_sides(coverage: Shorts, record: Record) -> int:
    """Count the sides on which surface continues at a patch's distance; 0 on a step or a slope.

    A patch with drops may lie in a recess, since samples from a hole's wall pull it down.
    """
    distance, level_count = as_int(record["distance"]), 0
    site, patch = divmod(as_int(record["key"]), PATCH_COUNT)
    shift = _MAX_RECESS // 2 * as_int(record["drop_score"] > 0)
    level, tolerance = (
        distance + get_direction_sign(site // CELL_COUNT) * shift,
        _LEVEL_TOLERANCE + shift,
    )
    for step in range(U_DOWN, V_UP + 1):
        other = as_int(NEIGHBORS[site, step])
        if other == NO_SITE or _has_patch(coverage, other, patch, level, tolerance):
            level_count += 1
        elif _has_patch(coverage, other, patch, distance, as_int(CELL_UNITS)):
            return 0
    return level_count


@compile_kernel
def build_coverage(patches: Records) -> tuple[Shorts, NDArray[np.bool_]]:
    """Return the coverage of the mapped `patches` that are not contradicted, and which ones are."""
    coverage, is_contradicted = scatter_patches(patches), np.empty(len(patches), np.bool_)
    for index in range(len(patches)):
        record = patches[index]
        is_contradicted[index] = record["miss_score"] >= RETRACTION_SCORE or (
            record["drop_score"] >= RETRACTION_SCORE
            and _count_level_sides(coverage, record) >= _ENCLOSING_SIDE_COUNT
        )
        if is_contradicted[index]:
            coverage[divmod(as_int(record["key"]), PATCH_COUNT)] = ABSENT
    return coverage, is_contradicted


@compile_inline_kernel
def _is_sliver(coverage: Shorts, observed: Shorts, sample: Record, margin: int) -> bool:
    """Return whether `sample` lies within `margin` of an open edge of a mapped patch."""
    u_step = as_int(sample["u"] >= PATCH_UNITS - margin) - as_int(sample["u"] < margin)
    v_step = as_int(sample["v"] >= PATCH_UNITS - margin) - as_int(sample["v"] < margin)
    for u, v in ((u_step, as_int(0)), (as_int(0), v_step), (u_step, v_step)):
        is_offset = u != 0 or v != 0
        if is_offset and _has_same_surface(coverage, sample, u, v):
            return not _has_same_surface(observed, sample, -u, -v)
    return False


@compile_inline_kernel
def _get_lateral_position(sample: Record) -> tuple[int, int]:
    """Return the (u, v) of `sample` relative to the centre of its cell."""
    patch = as_int(sample["key"]) % PATCH_COUNT
    u, v = PATCH_UNITS * ((patch >> 1) - 1), PATCH_UNITS * ((patch & 1) - 1)
    return u + as_int(sample["u"]), v + as_int(sample["v"])


@compile_inline_kernel
def _has_perpendicular_patch(coverage: Shorts, sample: Record, height: int) -> bool:
    """Return whether a perpendicular patch is near the point `height` in front of `sample`."""
    site, patch = divmod(as_int(sample["key"]), PATCH_COUNT)
    direction, cell = divmod(site, CELL_COUNT)
    position = sample["distance"] + get_direction_sign(direction) * (SURFACE_BIAS + height)
    step = max(-1, min(1, (position + CELL_UNITS // 2) // CELL_UNITS))
    half, tolerance = as_int(position >= 0), as_int(_PERPENDICULAR_TOLERANCE)
    u, v = _get_lateral_position(sample)
    for other_direction in range(DIRECTION_COUNT):
        relative_axis = ((other_direction >> 1) - (direction >> 1)) % 3
        if relative_axis == 0:
            continue
        other_site, other_patch = get_adjacent_patch(
            other_direction * CELL_COUNT + cell,
            2 * (patch & 1) + half if relative_axis == 1 else 2 * half + (patch >> 1),
            step * (relative_axis == 2),
            step * (relative_axis == 1),
        )
        lateral_position = u if relative_axis == 1 else v
        distance = lateral_position - get_direction_sign(other_direction) * SURFACE_BIAS
        if _has_patch(coverage, other_site, other_patch, distance, tolerance):
            return True
    return False


@compile_inline_kernel
def _is_near_border(sample: Record, first_axis: int) -> bool:
    """Return whether a patch of the next tile, which no coverage array shows, may be near.

    `first_axis` 1 looks only sideways, and 0 also along the patch's own axis.
    """
    site = as_int(sample["key"]) // PATCH_COUNT
    u, v = _get_lateral_position(sample)
    for relative_axis in range(first_axis, 3):
        offset = (as_int(sample["distance"]), u, v)[relative_axis]
        is_border_site = NEIGHBORS[site, 2 * relative_axis + (offset > 0)] == NO_SITE
        if is_border_site and abs(offset) > CELL_UNITS // 2 - _BORDER_MARGIN:
            return True
    return False


@compile_inline_kernel
def _may_close_hole(mapped: Shorts, seen: Shorts, sample: Record) -> bool:
    """Return whether an unconfirmed floor patch fills a gap, has drops, or adjoins a wall."""
    if sample["key"] < FIRST_LEVEL_KEY or sample["drop_score"] <= 2 * _CONFIRMED_SCORE:
        return False
    is_enclosed = _count_level_sides(mapped, sample) >= _ENCLOSING_SIDE_COUNT
    if sample["drop_score"] <= _CONFIRMED_SCORE:
        return is_enclosed and _has_perpendicular_patch(seen, sample, as_int(-_EDGE_MARGIN))
    if is_enclosed and sample["drop_score"] >= 0:
        return True
    return _count_level_sides(seen, sample) >= 2 and (
        sample["drop_score"] > 0 or _has_perpendicular_patch(seen, sample, as_int(-_EDGE_MARGIN))
    )


@compile_inline_kernel
def _classify_patch(coverage: Shorts, observed: Shorts, sample: Record) -> int:
    """`observed` is the mapped coverage plus the buffered patches with a normal and a margin."""
    if _is_sliver(coverage, observed, sample, as_int(_EDGE_MARGIN)):
        return EXPLAINED
    neighbor_count = 0
    for u_step, v_step in ((-1, 0), (1, 0), (0, -1), (0, 1)):
        neighbor_count += _has_same_surface(observed, sample, u_step, v_step)
    is_supported = sample["weight"] >= _SUPPORT_WEIGHT
    height = as_int(_EDGE_MARGIN)
    if _has_perpendicular_patch(coverage, sample, -height) or _has_perpendicular_patch(
        coverage, sample, height
    ):
        return SUPPORTED if neighbor_count >= (1 if is_supported else 3) else EXPLAINED
    is_wide = neighbor_count >= 3
    if _is_near_border(sample, as_int(is_wide)) and not (is_supported and is_wide):
        return SUPPORTED if is_supported or neighbor_count >= 2 else EXPLAINED
    if _is_mapped(coverage, sample) or _is_sliver(
        coverage, observed, sample, as_int(_NOVELTY_MARGIN)
    ):
        return SUPPORTED
    return NOVEL if sample["weight"] > 0 else UNORIENTED


@compile_kernel
def classify_patches(patches: Records, mapped: Shorts) -> Bytes:
    classes, coverage, observed = np.empty(len(patches), np.uint8), mapped.copy(), mapped.copy()
    seen, holes = mapped.copy(), np.full_like(mapped, ABSENT)
    for index in range(len(patches)):
        sample = patches[index]
        _cover_sample(seen, sample)
        u, v = as_int(sample["u"]), as_int(sample["v"])
        edge_distance = min(u, v, PATCH_UNITS - 1 - u, PATCH_UNITS - 1 - v)
        if (
            sample["miss_score"] <= 0
            and sample["weight"] > 0
            and edge_distance >= _POSE_NOISE_MARGIN
        ):
            _cover_sample(observed, sample)
    previous_minimum = 1 << 16
    for minimum in _PASS_MIN_SAMPLE_COUNTS:
        for index in range(len(patches)):
            sample = patches[index]
            if not minimum <= sample["sample_count"] < previous_minimum:
                continue
            if _is_mapped(mapped, sample):
                classes[index] = MAPPED
            elif sample["miss_score"] > 0 or _is_mapped(holes, sample):
                classes[index] = EXPLAINED
            elif _may_close_hole(mapped, seen, sample):
                classes[index] = EXPLAINED
                if sample["drop_score"] >= RETRACTION_SCORE:  # It explains the next layer's copy.
                    _cover_sample(holes, sample)
            else:
                classes[index] = _classify_patch(coverage, observed, sample)
            if classes[index] <= SUPPORTED:
                _cover_sample(coverage, sample)
        previous_minimum = minimum
    return classes


@compile_kernel
def remove_mapped_samples(samples: Records, coverage: Shorts) -> int:
    """Move the samples whose patch is not mapped to the front, and return their number."""
    kept_count = 0
    for index in range(len(samples)):
        if not _is_mapped(coverage, samples[index]):
            samples[kept_count] = samples[index]
            kept_count += 1
    return kept_count
