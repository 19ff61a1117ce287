"""One tile's buffered samples, and the kernels that filter and coalesce them.

A *coverage* array holds one byte per site: bit `patch` is set if the map has that patch, and bit
`4 + patch` if it has it with `CONFIDENT_WEIGHT`.
"""

from dataclasses import dataclass, field
from typing import Final

import numpy as np

from tilemesh.model.frame_sampling import SAMPLE_DTYPE
from tilemesh.model.kernel import Bytes, Records, compile_kernel
from tilemesh.model.layout import (
    AXIS_DOWN,
    AXIS_UP,
    BIT_COUNTS,
    CELL_COUNT,
    CONFIDENT_WEIGHT,
    DIRECTION_COUNT,
    FREE_CELL_AREA_M2,
    MAX_WEIGHT,
    NEIGHBORS,
    PATCH_AREA_M2,
    PATCH_COUNT,
    SITE_COUNT,
    divide_rounded,
    get_adjacent_patch,
)

FRAME_WEIGHT_LIMIT: Final = 3
"""The samples of one frame share its pose error, so together they weigh at most this per patch."""
RECORD_OPERATIONS: Final = 50

_FREE_OCTANTS: Final = 5
"""A cell is free once rays have crossed this many of its octants."""
_LAYER_MARGIN: Final = 56
"""A sample farther than this from its site's origin may match the adjacent layer."""
_EDGE_MARGIN: Final = 40
"""A sample this near to a mapped patch is redundant."""
_REFINEMENT_SHARE: Final = 0.1
_OBJECT_BYTES: Final = 420


@dataclass(slots=True)
class TileSamples:
    """Evidence about one tile that no delta carries yet."""

    patches: Records = field(default_factory=lambda: np.empty(0, SAMPLE_DTYPE))
    """One `SAMPLE_DTYPE` record per observed patch."""
    free_cells: Bytes = field(default_factory=lambda: np.zeros(CELL_COUNT, np.uint8))
    sample_count: int = 0

    @property
    def nbytes(self) -> int:
        return self.patches.nbytes + CELL_COUNT + _OBJECT_BYTES


@compile_kernel
def _has_patch(coverage: Bytes, site: int, bit: int, distance: int) -> bool:
    bits = coverage[site]
    if abs(distance) > _LAYER_MARGIN:
        bits |= coverage[NEIGHBORS[site, AXIS_UP if distance > 0 else AXIS_DOWN]]
    return bool(bits >> bit & 1)


@compile_kernel
def _touches_mapped_patch(coverage: Bytes, sample: Records) -> bool:
    site, patch = divmod(np.int64(sample["key"]), PATCH_COUNT)
    u_step = int(sample["u"] > 127 - _EDGE_MARGIN) - int(sample["u"] < _EDGE_MARGIN)
    v_step = int(sample["v"] > 127 - _EDGE_MARGIN) - int(sample["v"] < _EDGE_MARGIN)
    for u, v in ((u_step, 0), (0, v_step), (u_step, v_step)):
        other_site, other_patch = get_adjacent_patch(site, patch, u, v)
        if (u != 0 or v != 0) and _has_patch(coverage, other_site, other_patch, sample["distance"]):
            return True
    return False


@compile_kernel
def _crosses_mapped_patch(coverage: Bytes, sample: Records) -> bool:
    """Return whether a perpendicular mapped patch spans the sample's lateral position."""
    site, patch = divmod(np.int64(sample["key"]), PATCH_COUNT)
    direction, cell = divmod(site, CELL_COUNT)
    half = 1 if sample["distance"] > 0 else 0
    for other in range(DIRECTION_COUNT):
        turn = ((other >> 1) - (direction >> 1)) % 3
        other_patch = 2 * (patch & 1) + half if turn == 1 else 2 * half + (patch >> 1)
        if turn != 0 and coverage[other * CELL_COUNT + cell] >> other_patch & 1:
            return True
    return False


@compile_kernel
def is_redundant(coverage: Bytes, sample: Records) -> bool:
    site, patch = divmod(np.int64(sample["key"]), PATCH_COUNT)
    if _has_patch(coverage, site, 4 + patch, sample["distance"]):
        return True
    if _has_patch(coverage, site, patch, sample["distance"]):
        return bool(sample["weight"] < 2)
    if sample["weight"] == 0 and _crosses_mapped_patch(coverage, sample):
        return True
    return _touches_mapped_patch(coverage, sample)


@compile_kernel
def remove_redundant(samples: Records, coverage: Bytes) -> tuple[Records, int]:
    """Return the records that `coverage` does not explain, and the sample count of the others."""
    is_kept = np.empty(len(samples), np.bool_)
    removed_count = 0
    for index in range(len(samples)):
        is_kept[index] = not is_redundant(coverage, samples[index])
        removed_count += 0 if is_kept[index] else samples[index]["sample_count"]
    return samples[is_kept], removed_count


@compile_kernel
def _blend(mean: int, weight: int, total: int, added_weight: int, divisor: int) -> int:
    """Return the weighted mean of `mean` and `total / divisor`."""
    numerator = mean * weight * divisor + total * added_weight
    return divide_rounded(numerator, (weight + added_weight) * divisor)


@compile_kernel
def coalesce_samples(patches: Records, samples: Records, weight_limit: int) -> Records:
    """Return `patches` with `samples` averaged in; each patch gains at most `weight_limit`."""
    groups = np.full(SITE_COUNT * PATCH_COUNT, -1, np.int16)
    group_count = 0
    for index in range(len(samples)):
        if groups[samples[index]["key"]] < 0:
            groups[samples[index]["key"]] = group_count
            group_count += 1
    sums = np.zeros((group_count, 10), np.int32)
    for index in range(len(samples)):
        sample = samples[index]
        group, share = groups[sample["key"]], max(1, 4 * np.int32(sample["weight"]))
        sums[group, 0] = sample["key"]
        sums[group, 1] += sample["sample_count"]
        sums[group, 2] += sample["weight"]
        sums[group, 3] += share
        sums[group, 4] += share * sample["distance"]
        sums[group, 5] += share * sample["u"]
        sums[group, 6] += share * sample["v"]
        sums[group, 7] += share * sample["luma"]
        sums[group, 8] += share * sample["orange"]
        sums[group, 9] += share * sample["green"]
    rows = np.full(group_count, -1, np.int64)
    for index in range(len(patches)):
        if groups[patches[index]["key"]] >= 0:
            rows[groups[patches[index]["key"]]] = index
    row_count = len(patches)
    result = np.zeros(row_count + np.count_nonzero(rows < 0), SAMPLE_DTYPE)
    result[:row_count] = patches
    for group in range(group_count):
        if rows[group] < 0:
            rows[group] = row_count
            row_count += 1
        row, divisor = result[rows[group]], np.int64(sums[group, 3])
        gained = min(sums[group, 2], weight_limit)
        old = max(4 * np.int64(row["weight"]), 1) if row["sample_count"] else 0
        new = max(4 * gained, 1)
        row["key"] = sums[group, 0]
        row["sample_count"] = min(row["sample_count"] + sums[group, 1], 65535)
        row["weight"] = min(row["weight"] + gained, MAX_WEIGHT)
        row["distance"] = _blend(row["distance"], old, sums[group, 4], new, divisor)
        row["u"] = _blend(row["u"], old, sums[group, 5], new, divisor)
        row["v"] = _blend(row["v"], old, sums[group, 6], new, divisor)
        row["luma"] = _blend(row["luma"], old, sums[group, 7], new, divisor)
        row["orange"] = _blend(row["orange"], old, sums[group, 8], new, divisor)
        row["green"] = _blend(row["green"], old, sums[group, 9], new, divisor)
    return result


@compile_kernel
def accumulate_octants(crossed: Bytes, octants: Bytes, found: Bytes) -> int:
    """Add `octants` to `crossed`, flag the cells that become free in `found` and count them."""
    found_count = 0
    for cell in range(CELL_COUNT):
        before = crossed[cell]
        crossed[cell] = before | octants[cell]
        found[cell] = BIT_COUNTS[before] < _FREE_OCTANTS <= BIT_COUNTS[crossed[cell]]
        found_count += found[cell]
    return found_count


@compile_kernel
def measure_novelty(patches: Records, free_cells: Bytes, coverage: Bytes) -> float:
    novelty_m2 = FREE_CELL_AREA_M2 * np.count_nonzero(free_cells)
    for index in range(len(patches)):
        sample = patches[index]
        site, patch = divmod(np.int64(sample["key"]), PATCH_COUNT)
        if is_redundant(coverage, sample):
            continue
        is_mapped = _has_patch(coverage, site, patch, sample["distance"])
        if is_mapped or _crosses_mapped_patch(coverage, sample):
            novelty_m2 += _REFINEMENT_SHARE * PATCH_AREA_M2
        else:
            novelty_m2 += PATCH_AREA_M2
    return novelty_m2


@compile_kernel
def set_coverage(coverage: Bytes, patches: Records, is_mapped: bool) -> None:
    for index in range(len(patches)):
        site, patch = divmod(np.int64(patches[index]["key"]), PATCH_COUNT)
        if not is_mapped:
            coverage[site] &= ~(0x11 << patch)
        elif patches[index]["weight"] >= CONFIDENT_WEIGHT or coverage[site] >> patch & 1:
            coverage[site] |= 0x11 << patch
        else:
            coverage[site] |= 1 << patch
