"""One tile's buffered samples, and the kernels that coalesce them."""

from dataclasses import dataclass, field
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.model.field.cell_sets import (
    CellSet,
)
from tilemesh.model.field.layout import (
    CELL_COUNT,
    MAX_WEIGHT,
    PATCH_COUNT,
    SITE_COUNT,
    divide_rounded,
)
from tilemesh.model.field.observation_times import UNTIMED
from tilemesh.model.field.tile_state import TICK_DTYPE, Ticks
from tilemesh.model.kernel import Record, Records, Shorts, as_int
from tilemesh.model.sampling.frame_sampling import SAMPLE_DTYPE
from tilemesh.model.sampling.mapped_tile import NO_PATCHES

FRAME_WEIGHT_LIMIT: Final = 3
"""The samples of one frame share its pose error, so together they weigh at most this per patch."""
RECORD_OPERATIONS: Final = 50
"""Per sample in `coalesce_samples`."""

_OBJECT_BYTES: Final = 610
_MAX_SAMPLE_COUNT: Final = np.iinfo(SAMPLE_DTYPE["sample_count"]).max
_SUM_DTYPE: Final = np.dtype(
    [(name, np.int32) for name in (*(SAMPLE_DTYPE.names or ()), "mean_weight")]
)
"""The sums of one patch's samples. Position and colour are weighted by `mean_weight`."""


@dataclass(slots=True)
class TileSamples:
    """Evidence about one tile that no delta carries yet."""

    patches: Records = field(default_factory=lambda: np.empty(0, SAMPLE_DTYPE))
    """One `SAMPLE_DTYPE` record per observed patch."""
    free_cells: Ticks = field(default_factory=lambda: np.zeros(CELL_COUNT, TICK_DTYPE))
    """The tick at which each cell was found to be free, or 0."""
    sample_count: int = 0
    retracted_patches: Records = field(default_factory=lambda: NO_PATCHES)
    """The mapped patches that the scout has seen through."""
    retraction_tick: int = UNTIMED
    thin_cells: CellSet = 0
    """The cells with thin returns that the map does not have as thin; see `thin_returns`."""
    retraction_ticks: Ticks | None = None
    """For each of `retracted_patches`, if the evidence against some precedes `retraction_tick`."""
    crossings: bytes = b""
    """The tile's entry of the `CrossingLog`, which is needed again for another base."""
    open_patches: Records = field(default_factory=lambda: NO_PATCHES)
    """Unmapped floor beside a drop, which the scout would retract if it were mapped."""
    replacement_keys: Records = field(default_factory=lambda: NO_PATCHES["key"])
    """Those of `patches` that take the place of retracted ones, and must go into the delta."""
    doubted_cells: CellSet = 0
    """Their floor may have fallen by `latest_tick`; see `ray_votes.DOUBT_SCORE`."""
    latest_tick: int = UNTIMED

    @property
    def nbytes(self) -> int:
        patch_bytes = self.patches.nbytes + self.retracted_patches.nbytes
        return patch_bytes + self.free_cells.nbytes + _OBJECT_BYTES

    @property
    def is_empty(self) -> bool:
        patch_count = len(self.patches) + len(self.retracted_patches)
        return not (patch_count or self.thin_cells or self.crossings or self.free_cells.any())

    def select_patches(self, is_selected: NDArray[np.bool_]) -> "TileSamples":
        """Return the selected patches. They get the samples that saturated counts do not show."""
        removed_count = int(self.patches["sample_count"][~is_selected].sum())
        sample_count = self.sample_count - removed_count if is_selected.any() else 0
        return TileSamples(self.patches.compress(is_selected), self.free_cells, sample_count)


@compile_kernel
def _get_mean_weight(weight: int) -> int:
    """Return the weight in a mean, which is positive even for a sample without a normal."""
    return max(1, 4 * weight)


@compile_kernel
def _update_mean(mean: int, weight: int, total: int, added_weight: int, divisor: int) -> int:
    """Return the weighted mean of `mean` and `total / divisor`."""
    numerator = mean * weight * divisor + total * added_weight
    return divide_rounded(numerator, (weight + added_weight) * divisor)


@compile_kernel
def _sum_samples(samples: Records) -> tuple[Records, Shorts]:
    """Return one `_SUM_DTYPE` record per patch, and for each key its index there or -1."""
    groups = np.full(SITE_COUNT * PATCH_COUNT, -1, np.int16)
    group_count = 0
    for index in range(len(samples)):
        if groups[samples[index]["key"]] < 0:
            groups[samples[index]["key"]] = group_count
            group_count += 1
    sums = np.zeros(group_count, _SUM_DTYPE)
    for index in range(len(samples)):
        sample = samples[index]
        total, weight = sums[groups[sample["key"]]], _get_mean_weight(as_int(sample["weight"]))
        total["key"] = sample["key"]
        total["tick"] = max(total["tick"], sample["tick"])
        total["sample_count"] += sample["sample_count"]
        total["weight"] += sample["weight"]
        total["mean_weight"] += weight
        total["miss_score"], total["drop_score"] = sample["miss_score"], sample["drop_score"]
        total["distance"] += weight * sample["distance"]
        total["u"] += weight * sample["u"]
        total["v"] += weight * sample["v"]
        total["luma"] += weight * sample["luma"]
        total["orange"] += weight * sample["orange"]
        total["green"] += weight * sample["green"]
    return sums, groups


@compile_kernel
def _add_to_patch(patch: Record, total: Record, weight_limit: int) -> None:
    added_weight, divisor = min(total["weight"], weight_limit), as_int(total["mean_weight"])
    old = _get_mean_weight(as_int(patch["weight"])) if patch["sample_count"] else 0
    new = _get_mean_weight(added_weight)
    if patch["sample_count"] == 0:
        patch["key"] = total["key"]
        patch["miss_score"], patch["drop_score"] = total["miss_score"], total["drop_score"]
    patch["tick"] = max(patch["tick"], total["tick"])
    patch["sample_count"] = min(patch["sample_count"] + total["sample_count"], _MAX_SAMPLE_COUNT)
    patch["weight"] = min(patch["weight"] + added_weight, MAX_WEIGHT)
    patch["distance"] = _update_mean(patch["distance"], old, total["distance"], new, divisor)
    patch["u"] = _update_mean(patch["u"], old, total["u"], new, divisor)
    patch["v"] = _update_mean(patch["v"], old, total["v"], new, divisor)
    patch["luma"] = _update_mean(patch["luma"], old, total["luma"], new, divisor)
    patch["orange"] = _update_mean(patch["orange"], old, total["orange"], new, divisor)
    patch["green"] = _update_mean(patch["green"], old, total["green"], new, divisor)


@compile_kernel
def coalesce_samples(patches: Records, samples: Records, weight_limit: int) -> Records:
    """Return `patches` with `samples` averaged in; each patch gains at most `weight_limit`."""
    sums, groups = _sum_samples(samples)
    rows = np.full(len(sums), -1, np.int64)
    row_count, new_count = len(patches), len(sums)
    for index in range(row_count):
        if groups[patches[index]["key"]] >= 0:
            rows[groups[patches[index]["key"]]] = index
            new_count -= 1
    result = np.zeros(row_count + new_count, SAMPLE_DTYPE)
    for index in range(row_count):
        result[index] = patches[index]
    for group in range(len(sums)):
        if rows[group] < 0:
            rows[group] = row_count
            row_count += 1
        _add_to_patch(result[rows[group]], sums[group], weight_limit)
    return result
