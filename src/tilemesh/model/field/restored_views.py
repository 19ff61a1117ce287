"""Merges a restored view, whose evidence has only an upper bound for its time.

That bound is the state's `restored_tick`. The order of the view with any evidence up to that tick
is unknown, so neither removes a hazard that the other shows:

- A wall or a blocked cell counts as newer than the bound, and stays.
- Level surface against open evidence may be the top of rubble or a floor that has fallen. Its cell
  is *disputed*: it holds no level surface and is not free, until evidence after the bound decides.
"""

from dataclasses import replace
from enum import Enum, auto
from typing import NamedTuple, Protocol

import numpy as np

from tilemesh.model.field import observation_times, retraction
from tilemesh.model.field.cell_sets import CellMask
from tilemesh.model.field.layout import (
    CELL_COUNT,
    FIRST_LEVEL_KEY,
    FIRST_LEVEL_SITE,
    PATCH_COUNT,
    SITE_COUNT,
)
from tilemesh.model.field.observation_times import (
    FREE,
    MAX_TIME_S,
    RETRACTED_LEVEL,
    SOLID_WALL,
    DeltaTimes,
    OrderedDelta,
    convert_to_tick,
)
from tilemesh.model.field.replacements import list_moved_keys, order_replacements
from tilemesh.model.field.retraction import FIRST_CELL_KEY
from tilemesh.model.field.site_codes import MASK, SiteCodes
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.field.view_difference import compute_view_difference
from tilemesh.model.field.views import TileView, build_view
from tilemesh.model.kernel import Integers
from tilemesh.protocol.geometry import CELL_FREE, CELL_UNKNOWN
from tilemesh.protocol.messages import Quality


class Source(Enum):
    DELTA = auto()
    DELTA_IN_VIEW = auto()
    """A merged view includes this delta, so their order is known."""
    VIEW = auto()


class ViewDelta(NamedTuple):
    state: TileState
    """The state into which the rest is to be merged."""
    keys: Integers
    codes: SiteCodes
    times: DeltaTimes


class Ordering(Protocol):
    """The functions of this module, which the logs of earlier releases replace with their own."""

    def convert_view(
        self,
        state: TileState,
        ancestor: TileState,
        base: TileView,
        view: TileView,
        *,
        is_newer: bool,
        observed_s: int | None,
    ) -> ViewDelta: ...

    def order_delta(
        self,
        state: TileState,
        base: TileView,
        keys: Integers,
        codes: SiteCodes,
        times: DeltaTimes,
        source: Source,
    ) -> OrderedDelta: ...


def convert_view(
    state: TileState,
    ancestor: TileState,
    base: TileView,
    view: TileView,
    *,
    is_newer: bool,
    observed_s: int | None,
) -> ViewDelta:
    """Return `view` as a delta on `base`, the view of `ancestor`, which is an earlier `state`."""
    view_tick = convert_to_tick(MAX_TIME_S if observed_s is None else observed_s)
    ticks, ancestor_ticks = state.tick_table, ancestor.tick_table
    is_unordered = ticks > ancestor_ticks * is_newer
    # The view overrules what has not been observed since `ancestor`, so that is no dispute.
    moved_keys = list_moved_keys(view, build_view(ancestor, view.quality))
    moved_keys = moved_keys[~_select_solid(is_unordered, moved_keys)]
    keys, codes, times = compute_view_difference(
        retraction.retract_from_view(base, moved_keys),
        ancestor_ticks,
        view,
        is_newer=is_newer,
        view_tick=view_tick,
    )
    bound = min(max(state.restored_tick, times.retraction_tick), convert_to_tick(MAX_TIME_S))
    level_keys = keys[(keys >= FIRST_LEVEL_KEY) & (keys < FIRST_CELL_KEY)]
    overruled_keys = np.union1d(moved_keys, level_keys[~_select_solid(is_unordered, level_keys)])
    if len(overruled_keys):
        state = retraction.retract_from_state(state, base, overruled_keys)
    np.maximum(ticks[SOLID_WALL], bound + 1, out=ticks[SOLID_WALL], where=is_unordered[SOLID_WALL])
    return ViewDelta(replace(state.replace_ticks(ticks), restored_tick=bound), keys, codes, times)


def order_delta(
    state: TileState,
    base: TileView,
    keys: Integers,
    codes: SiteCodes,
    times: DeltaTimes,
    source: Source,
) -> OrderedDelta:
    """Extend `observation_times.order_delta` to a `state` that may have merged a view."""
    bound = state.restored_tick
    if source is not Source.VIEW:
        keys, codes, times = order_replacements(state, base, keys, codes, times)
    if bound == 0 or source is Source.DELTA_IN_VIEW:
        return observation_times.order_delta(state, base, keys, codes, times)
    site_ticks = np.maximum(times.site_ticks, (bound + 1) * (codes.sites < FIRST_LEVEL_SITE))
    ordered = observation_times.order_delta(
        state, base, keys, codes, times._replace(site_ticks=site_ticks)
    )
    remaining_state = retraction.retract_from_state(ordered.state, base, ordered.keys)
    held, remaining = (build_view(s, Quality.EVIDENCE).codes for s in (state, remaining_state))
    ticks = ordered.state.tick_table
    is_disputed = _find_removed_level(held, remaining) | _find_removed_level(codes, ordered.codes)
    is_disputed &= np.maximum(ticks[FREE], ticks[RETRACTED_LEVEL]) <= bound
    ticks[SOLID_WALL, is_disputed] = ticks[SOLID_WALL, is_disputed].clip(bound + 1)
    ticks[RETRACTED_LEVEL, is_disputed] = bound
    cells = ordered.codes.cells.copy()
    cells[is_disputed & (cells == CELL_FREE)] = CELL_UNKNOWN
    return OrderedDelta(
        ordered.state.replace_ticks(ticks),
        np.union1d(ordered.keys, FIRST_CELL_KEY + np.flatnonzero(is_disputed)),
        SiteCodes.from_dense(ordered.codes.to_dense(), cells),
    )


def _select_solid(table: CellMask, keys: Integers) -> CellMask:
    """Return the element of `table`, shaped as a `tick_table`, that dates each patch in `keys`."""
    rows = SOLID_WALL + (keys >= FIRST_LEVEL_KEY)
    return np.asarray(table[rows, keys // PATCH_COUNT % CELL_COUNT])


def _find_removed_level(codes: SiteCodes, remaining: SiteCodes) -> CellMask:
    """Flag the cells in which `codes` has a level patch that `remaining` lacks."""
    sites = np.arange(FIRST_LEVEL_SITE, SITE_COUNT)
    masks = codes.select_rows(sites)[:, MASK] & ~remaining.select_rows(sites)[:, MASK]
    return np.asarray(masks.reshape(-1, CELL_COUNT).any(axis=0))
