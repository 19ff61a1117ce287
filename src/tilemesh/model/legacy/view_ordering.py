"""The `Ordering` of logs with tile state format 3 or earlier. Their digests depend on every step.

Where the order of a view and a delta is unknown, it guesses from the shape whether level surface is
an obstacle. Ticks saturate at 16 bits.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.model.field import observation_times
from tilemesh.model.field.layout import (
    CELL_COUNT,
    FIRST_LEVEL_DIRECTION,
    FIRST_LEVEL_KEY,
    FIRST_LEVEL_SITE,
    PATCH_COUNT,
)
from tilemesh.model.field.observation_times import (
    FREE,
    RETRACTED_WALL,
    UNTIMED,
    DeltaTimes,
    Gaps,
    OrderedDelta,
    convert_to_tick,
    find_stale_sites,
)
from tilemesh.model.field.restored_views import Source, ViewDelta
from tilemesh.model.field.site_codes import SiteCodes
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.field.view_difference import compute_view_difference
from tilemesh.model.field.views import TileView, build_view
from tilemesh.model.kernel import Integers
from tilemesh.model.legacy.obstacles import find_obstacles, get_floor_masks
from tilemesh.protocol.geometry import TILE_CELLS
from tilemesh.protocol.messages import Quality

_MAX_TICK: Final = 0xFFFF
_UPPER_BOUND_MARK: Final = UNTIMED
"""As a cell's tick of retracted walls, which refuses no site: its free tick is a view's."""


def convert_view(
    state: TileState,
    ancestor: TileState,
    base: TileView,
    view: TileView,
    *,
    is_newer: bool,
    observed_s: int | None,
) -> ViewDelta:
    view_tick = min(convert_to_tick(observed_s), _MAX_TICK)
    keys, codes, times = compute_view_difference(
        base, ancestor.tick_table, view, is_newer=is_newer, view_tick=view_tick
    )
    is_obstacle = np.isin(codes.sites, _list_obstacles(view.codes))
    site_ticks = times.site_ticks.clip(view_tick * is_obstacle, _MAX_TICK)
    return ViewDelta(state, keys, codes, times._replace(site_ticks=site_ticks))


def order_delta(
    state: TileState,
    base: TileView,
    keys: Integers,
    codes: SiteCodes,
    times: DeltaTimes,
    source: Source,
) -> OrderedDelta:
    old_ticks = state.tick_table
    is_marked = old_ticks[RETRACTED_WALL] == _UPPER_BOUND_MARK

    def find_stale_non_obstacles(
        surface: SiteCodes, site_ticks: Integers, gaps: Gaps
    ) -> NDArray[np.bool_]:
        if gaps.is_merged:
            has_bound = is_marked & (source is not Source.DELTA_IN_VIEW)
        else:
            has_bound = (gaps.free_ticks > 0) & (source is Source.VIEW)
        is_stale = find_stale_sites(surface, site_ticks, gaps)
        if not (has_bound.any() and is_stale.any()):
            return is_stale
        masks = get_floor_masks(build_view(state, Quality.EVIDENCE).codes) * ~has_bound
        if not gaps.is_merged:
            masks |= get_floor_masks(codes)
        has_floor, sites = masks.reshape(TILE_CELLS).max(axis=(0, 1)) > 0, surface.sites
        may_close_hole = (sites >= FIRST_LEVEL_SITE) & has_floor[sites % TILE_CELLS[2]]
        dated_gaps = gaps._replace(free_ticks=gaps.free_ticks * ~has_bound)
        is_certain = find_stale_sites(surface, site_ticks, dated_gaps)
        is_stale &= is_certain | may_close_hole | ~find_obstacles(surface, masks)
        return is_stale

    ordered = observation_times.order_delta(
        state, base, keys, codes, times, find_stale_non_obstacles
    )
    ticks = ordered.state.tick_table
    is_freed = ticks[FREE] > old_ticks[FREE]
    is_unmarked = is_freed & is_marked
    is_unmarked[ordered.keys[ordered.keys < FIRST_LEVEL_KEY] // PATCH_COUNT % CELL_COUNT] = False
    ticks[RETRACTED_WALL, is_unmarked] = 0
    if source is Source.VIEW:
        is_retracted = ticks[RETRACTED_WALL] > old_ticks[RETRACTED_WALL]
        ticks[RETRACTED_WALL, is_freed | is_retracted] = _UPPER_BOUND_MARK
    return ordered._replace(state=ordered.state.replace_ticks(ticks))


def _list_obstacles(codes: SiteCodes) -> Integers:
    """Omit those that share a cell with floor, since their ticks would protect it too."""
    sites, is_obstacle = codes.sites, find_obstacles(codes, get_floor_masks(codes))
    floor_sites = sites[(sites // CELL_COUNT == FIRST_LEVEL_DIRECTION) & ~is_obstacle]
    return np.asarray(sites[is_obstacle & ~np.isin(sites % CELL_COUNT, floor_sites % CELL_COUNT)])
