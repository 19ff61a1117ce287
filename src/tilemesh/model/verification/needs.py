"""What the unfinished columns lack, from which a scout plans its views."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_inline_kernel, compile_kernel
from tilemesh.model.kernel import Integers, Record, Records, as_int
from tilemesh.model.verification.columns import (
    HIT_SWEEPS,
    MAX_GAP_SCORE,
    MAX_LONE_GAP_SCORE,
    MIN_CLOSED_SCORE,
    MIN_SWEEPS,
    SLICE_COUNT,
    get_least_sweeps,
    is_supported,
)
from tilemesh.model.verification.layer import TILE_PIXELS
from tilemesh.protocol.geometry import Vector

NEED_DTYPE: Final = np.dtype(
    [
        ("position", np.float32, 3),  # On the floor, in world coordinates.
        ("weight", np.float32),  # About the count of columns that a view can finish.
        ("deficits", np.uint8, 1 + SLICE_COUNT),  # Of `lone_gap_score`, then of each slice.
    ]
)
NEED_OPERATIONS: Final = 30 * TILE_PIXELS**2
"""Per page."""
MAX_ATTEMPT_COUNT: Final = 72
"""A column that has been in view this often may be hidden or beside a hole, and is given up."""
TARGET_WEIGHT: Final = 8.0

_SIDE: Final = 2
_SUPPORT_DEFICIT: Final = MIN_CLOSED_SCORE // 4


def create_targets(positions: NDArray[np.float64]) -> Records:
    """Return the needs of mapped floor that the scout has not seen, each for a square of 1 m."""
    targets = np.zeros(len(positions), NEED_DTYPE)
    targets["position"], targets["weight"] = positions, TARGET_WEIGHT
    targets["deficits"] = MIN_CLOSED_SCORE, *[MIN_SWEEPS] * SLICE_COUNT
    return targets


@compile_inline_kernel
def _is_pending(column: Record) -> bool:
    """Return whether more frames may verify `column`. One without returns may be behind a wall."""
    is_hole = column.gap_score > MAX_GAP_SCORE
    is_hole |= column.lone_gap_score > MAX_LONE_GAP_SCORE
    is_hit = min(get_least_sweeps(column, SLICE_COUNT - 1), column.low_sweeps) < HIT_SWEEPS
    return not (
        np.isnan(column.z)
        or column.frame_count == 0
        or column.attempt_count >= MAX_ATTEMPT_COUNT
        or is_hole
        or is_hit
    )


@compile_kernel
def list_needs(columns: Records, keys: Integers, origin: Vector, pixel_m: float) -> Records:
    """Return one need for each square of `_SIDE` pixels that has an unfinished column."""
    side_count = TILE_PIXELS // _SIDE
    needs, count = np.zeros(len(keys) * side_count**2, NEED_DTYPE), 0
    for page, x, y in np.ndindex(len(keys), side_count, side_count):
        need = needs[count]
        for index in range(_SIDE**2):
            i, j = _SIDE * x + index // _SIDE, _SIDE * y + index % _SIDE
            column = columns[page, i, j]
            if not _is_pending(column):
                continue
            deficit = as_int(column.lone_gap_score) + MIN_CLOSED_SCORE
            is_ready = is_supported(column) and column.low_sweeps >= MIN_SWEEPS
            deficit = max(deficit, 0 if is_ready else _SUPPORT_DEFICIT)
            need.deficits[0] = max(need.deficits[0], deficit)
            for k in range(SLICE_COUNT):
                missing = (column.sweeps[k] >= HIT_SWEEPS) * (MIN_SWEEPS - as_int(column.sweeps[k]))
                need.deficits[k + 1], deficit = (
                    max(need.deficits[k + 1], missing),
                    max(deficit, missing),
                )
            if deficit:
                need.weight += 1 - column.attempt_count / MAX_ATTEMPT_COUNT
                need.position[0] = origin[0] + (keys[page, 0] * TILE_PIXELS + i + 0.5) * pixel_m
                need.position[1] = origin[1] + (keys[page, 1] * TILE_PIXELS + j + 0.5) * pixel_m
                need.position[2] = origin[2] + column.z
        count += need.weight > 0
    return needs[:count].copy()
