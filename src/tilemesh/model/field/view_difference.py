"""Turns a view into a delta on another view, to restore content whose deltas are lost.

A view has no observation times per cell. So its surface gets the earliest times that are possible,
and its open evidence the latest.
"""

from dataclasses import replace
from typing import Final

import numpy as np

from tilemesh.model.field import retraction
from tilemesh.model.field.layout import CELL_COUNT
from tilemesh.model.field.observation_times import MAX_TICK, UNTIMED, DeltaTimes
from tilemesh.model.field.site_codes import (
    CONFIDENCE,
    DELTA_KIND,
    DISTANCE,
    MASK,
    QUANTIZER_STEPS,
    SiteCodes,
)
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import Integers, Records
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, CELL_UNKNOWN

_CONFIDENCE: Final = 0
"""The lowest, so that a view never outweighs the deltas behind it."""


def compute_view_difference(
    base: TileView, base_ticks: Records, view: TileView, *, is_newer: bool, view_tick: int
) -> tuple[Integers, SiteCodes, DeltaTimes]:
    """Return the retracted keys of `base`, and the absolute codes and times of what `view` adds.

    If `is_newer`, `view` is of a later version than `base`, and overrules it. Otherwise it is of
    another history, and only fills what `base` has no evidence against. `view_tick` is that of the
    newest evidence in `view`.
    """
    codes, steps = view.codes.to_dense(), QUANTIZER_STEPS[:, DISTANCE:]
    codes[:, MASK] &= ~base.codes.to_dense()[:, MASK]
    sites = np.flatnonzero(codes[:, MASK])
    values = codes[sites, DISTANCE:] * steps[view.quality].astype(np.int16)
    delta_steps = steps[DELTA_KIND].astype(np.int16)
    codes[sites, DISTANCE:] = (2 * values + delta_steps) // (2 * delta_steps)
    codes[sites, CONFIDENCE] = _CONFIDENCE
    is_freed = (view.codes.cells == CELL_FREE) & (base.codes.cells != CELL_FREE)
    cells = np.where(is_freed, CELL_FREE, CELL_UNKNOWN).astype(np.uint8)
    cells[sites % CELL_COUNT] = CELL_OCCUPIED
    keys, cell_ticks = retraction.NO_KEYS, np.zeros(CELL_COUNT, np.int64)
    if is_newer:
        keys = np.setdiff1d(retraction.list_keys(base), retraction.list_keys(view), True)
        cell_ticks = base_ticks.max(axis=0).astype(np.int64)
    open_tick = max(view_tick, int(cell_ticks.max()))
    free_ticks = np.where(is_newer | (base.codes.cells == CELL_UNKNOWN), open_tick, UNTIMED)
    site_ticks = np.minimum(cell_ticks[sites % CELL_COUNT] + 1, MAX_TICK)
    times = DeltaTimes(site_ticks, free_ticks[is_freed], open_tick)
    return keys, SiteCodes.from_dense(codes, cells), times


def deduplicate_weights(previous: TileState, merged: TileState) -> TileState:
    """Return `merged` with the larger of each previous and added weight, instead of their sum."""
    table, previous = merged.table.copy(), previous.resize_table(merged.slot_count)
    weights = previous.table["weights"] * (previous.table["keys"] == table["keys"])[:, None]
    table["weights"] = np.maximum(weights, table["weights"].astype(np.int16) - weights)
    return replace(merged, data=table.tobytes())
