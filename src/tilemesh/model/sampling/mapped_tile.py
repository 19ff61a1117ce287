"""What a scout takes to be mapped in one tile: its last view, and what it has sent since."""

from dataclasses import dataclass, field
from typing import Final

import numpy as np

from tilemesh.kernels import compile_inline_kernel, compile_kernel
from tilemesh.model.field.cell_sets import (
    CellSet,
)
from tilemesh.model.field.layout import (
    AXIS_DOWN,
    AXIS_UP,
    BIT_COUNTS,
    CELL_COUNT,
    CELL_UNITS,
    LAYER_TOLERANCE,
    MAX_DISTANCE,
    NEIGHBORS,
    PATCH_COUNT,
    ROW_COUNT,
    SITE_COUNT,
    clamp,
)
from tilemesh.model.field.observation_times import UNTIMED
from tilemesh.model.field.site_codes import DISTANCE_STEPS, MASK, dequantize_patch
from tilemesh.model.kernel import Bytes, Codes, Records, Shorts, as_int

PATCH_DTYPE: Final = np.dtype(
    [
        ("key", np.uint16),
        ("distance", np.int16),
        ("miss_score", np.int8),  # see `ray_votes`
        ("drop_score", np.int8),
        ("residual", np.int8),  # see `moved_surface`
        ("weight", np.uint8),  # of the residual, plus one of the flags below
    ]
)
MOVED_OUT, MOVED_IN = 0x40, 0x80
"""The surface of the patch has moved towards its observers, or away from them."""
NO_PATCHES: Final = np.empty(0, PATCH_DTYPE)
ABSENT: Final = 2000
UNKNOWN_DISTANCE: Final = 1000
"""The distance of a patch from an EVIDENCE view. It matches its own direction only."""
ALL_SIDES: Final = 0x3F
"""A cell is free once rays have crossed all six of its sides, which no wall through it allows."""
IS_KNOWN: Final = 0x40
"""The view has the cell as free or occupied."""
IS_CHANGED: Final = 0x80
"""See `changed_cells`."""
_OBJECT_BYTES: Final = 590


@dataclass(slots=True)
class MappedTile:
    patches: Records = field(default_factory=lambda: NO_PATCHES)
    cell_flags: Bytes = field(default_factory=lambda: np.zeros(CELL_COUNT, np.uint8))
    """The sides of each cell that the scout's rays have crossed, and the two flags."""
    retraction_tick: int = UNTIMED
    """Of the latest frame that voted against a contradicted patch."""
    thin_cells: CellSet = 0

    @property
    def nbytes(self) -> int:
        return self.patches.nbytes + CELL_COUNT + _OBJECT_BYTES


@compile_kernel
def accumulate_sides(cell_flags: Bytes, sides: Bytes, new_free_cells: Bytes) -> int:
    """Add `sides` to `cell_flags`. Flag the unknown cells that become free, and count them."""
    new_count = 0
    for cell in range(CELL_COUNT):
        flags = cell_flags[cell] | sides[cell]
        new_free_cells[cell] = flags & ~IS_CHANGED == ALL_SIDES != cell_flags[cell] & ~IS_CHANGED
        new_count += new_free_cells[cell]
        cell_flags[cell] = flags
    return new_count


@compile_kernel
def list_view_patches(codes: Codes, kind: int) -> Records:
    count = 0
    for site in range(SITE_COUNT):
        count += BIT_COUNTS[codes[site, MASK]]
    patches, index = np.zeros(count, PATCH_DTYPE), 0
    for site in range(SITE_COUNT):
        for patch in range(PATCH_COUNT if codes[site, MASK] else 0):
            if codes[site, MASK] >> patch & 1:
                distance = clamp(dequantize_patch(codes, kind, site, patch), as_int(MAX_DISTANCE))
                patches[index]["key"] = site * PATCH_COUNT + patch
                patches[index]["distance"] = distance if DISTANCE_STEPS[kind] else UNKNOWN_DISTANCE
                index += 1
    return patches


@compile_kernel
def scatter_patches(patches: Records) -> Shorts:
    """Return the distance of each (site, patch), or `ABSENT`."""
    coverage = np.full((ROW_COUNT, PATCH_COUNT), ABSENT, np.int16)
    for index in range(len(patches)):
        coverage[divmod(as_int(patches[index]["key"]), PATCH_COUNT)] = patches[index]["distance"]
    return coverage


@compile_inline_kernel
def measure_gap(coverage: Shorts, site: int, patch: int, distance: int) -> int:
    """Return the offset from `distance` to the nearest `patch` in the three layers at `site`."""
    gap = as_int(coverage[site, patch]) - distance
    for step, offset in ((AXIS_DOWN, -CELL_UNITS), (AXIS_UP, CELL_UNITS)):
        other_gap = coverage[NEIGHBORS[site, step], patch] + offset - distance
        if abs(other_gap) < abs(gap):
            gap = other_gap
    return gap


@compile_kernel
def append_patches(patches: Records, added: Records) -> Records:
    """Return `patches` followed by the positions and scores of `added`."""
    result = np.zeros(len(patches) + len(added), PATCH_DTYPE)
    for index in range(len(patches)):
        result[index] = patches[index]
    for index in range(len(added)):
        target, source = result[len(patches) + index], added[index]
        target["key"], target["distance"] = source["key"], source["distance"]
        target["miss_score"], target["drop_score"] = source["miss_score"], source["drop_score"]
    return result


@compile_inline_kernel
def _combine_scores(recent_score: int, old_score: int) -> int:
    """The two share votes, so they do not add. Recent doubt counts, and so does older doubt."""
    return max(recent_score, old_score) if recent_score > 0 else old_score


@compile_kernel
def inherit_scores(patches: Records, previous: Records) -> None:
    """Combine each patch's scores with those that it had in `previous`, unless it has moved."""
    indices = np.full(SITE_COUNT * PATCH_COUNT, -1, np.int16)
    for index in range(len(previous)):
        indices[previous[index]["key"]] = index
    for index in range(len(patches)):
        record = patches[index]
        if indices[record["key"]] >= 0:
            old = previous[indices[record["key"]]]
            if abs(old["distance"] - record["distance"]) <= LAYER_TOLERANCE // 2:
                record["miss_score"] = _combine_scores(record["miss_score"], old["miss_score"])
                record["drop_score"] = _combine_scores(record["drop_score"], old["drop_score"])


def inherit_residuals(patches: Records, previous: Records) -> None:
    """Copy the residuals of the `previous` patches that are still at the same distance."""
    _, rows, old_rows = np.intersect1d(patches["key"], previous["key"], return_indices=True)
    is_same = patches["distance"][rows] == previous["distance"][old_rows]
    for name in ("residual", "weight"):
        patches[name][rows[is_same]] = previous[name][old_rows[is_same]]
