"""One tile's buffered samples, and the kernels that coalesce them."""

from dataclasses import dataclass, field
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.model.frame_sampling import SAMPLE_DTYPE
from tilemesh.model.kernel import Bytes, Records, as_int, compile_kernel
from tilemesh.model.layout import (
    CELL_COUNT,
    MAX_WEIGHT,
    PATCH_COUNT,
    SITE_COUNT,
    divide_rounded,
)

FRAME_WEIGHT_LIMIT: Final = 3
"""The samples of one frame share its pose error, so together they weigh at most this per patch."""
RECORD_OPERATIONS: Final = 50

_HALVES: Final = (0x0F, 0xF0, 0x33, 0xCC, 0x55, 0xAA)
_IS_FREE: Final = np.array([all(octants & half for half in _HALVES) for octants in range(256)])
"""A cell is free once rays have crossed all six of its halves, which no wall through it allows."""
_OBJECT_BYTES: Final = 520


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

    @property
    def is_empty(self) -> bool:
        return len(self.patches) == 0 and not self.free_cells.any()

    def select_patches(self, is_selected: NDArray[np.bool_]) -> "TileSamples":
        """Return some of the patches. Counts in records saturate, so the rest goes with them."""
        removed_count = int(self.patches["sample_count"][~is_selected].sum())
        sample_count = self.sample_count - removed_count if is_selected.any() else 0
        return TileSamples(self.patches[is_selected], self.free_cells, sample_count)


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
        group, share = groups[sample["key"]], max(1, 4 * as_int(sample["weight"]))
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
    row_count, new_count = len(patches), group_count
    for index in range(row_count):
        if groups[patches[index]["key"]] >= 0:
            rows[groups[patches[index]["key"]]] = index
            new_count -= 1
    result = np.zeros(row_count + new_count, SAMPLE_DTYPE)
    for index in range(row_count):
        result[index] = patches[index]
    for group in range(group_count):
        if rows[group] < 0:
            rows[group] = row_count
            row_count += 1
        row, divisor = result[rows[group]], as_int(sums[group, 3])
        gained = min(sums[group, 2], weight_limit)
        old = max(4 * as_int(row["weight"]), 1) if row["sample_count"] else 0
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
        found[cell] = _IS_FREE[crossed[cell]] and not _IS_FREE[before]
        found_count += found[cell]
    return found_count
