"""Orders evidence by the time of its observation, so that older evidence never undoes newer.

Evidence is *solid* (a site) or *open* (a free cell, or a retraction). A tile keeps the newest time
of each kind per cell. Times are *ticks* of the observer's clock, and 0 means never. Open evidence
wins a tie, so that a hole stays open.
"""

from collections.abc import Callable
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.kernels import compile_kernel
from tilemesh.model.field import retraction
from tilemesh.model.field.cell_sets import CellSet, convert_to_mask
from tilemesh.model.field.layout import (
    AXIS_DOWN,
    AXIS_UP,
    BIT_COUNTS,
    CELL_COUNT,
    FIRST_LEVEL_SITE,
    NEIGHBORS,
    NO_SITE,
    PATCH_COUNT,
    ROW_COUNT,
    U_DOWN,
    V_DOWN,
    V_UP,
)
from tilemesh.model.field.retraction import FIRST_CELL_KEY
from tilemesh.model.field.site_codes import MASK, SiteCodes
from tilemesh.model.field.tile_state import TICK_DTYPE, Ticks, TileState
from tilemesh.model.field.views import TileView, build_view
from tilemesh.model.kernel import Bytes, Integers, Records, as_int
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, CELL_UNKNOWN, TILE_CELLS
from tilemesh.protocol.messages import Quality

MAX_TICK: Final = 0xFFFFFF
"""A tick is one second, so this is 194 days."""
MAX_TIME_S: Final = MAX_TICK - 3
"""Later times saturate. One tick remains for `restored_views`."""
UNTIMED: Final = 1
"""The tick of evidence whose time is unknown. A delta of such evidence is merged unordered."""
ORDERING_OPERATIONS: Final = 30 * ROW_COUNT

SOLID_WALL, SOLID_LEVEL, RETRACTED_WALL, RETRACTED_LEVEL, FREE = range(5)
"""The rows of a state's `tick_table`."""
_MIN_WALL_PATCH_COUNT: Final = 3
"""A narrower wall may be a post that stands between the rays of a free cell."""
_MIN_SMALL_GAP_AGE_TICKS: Final = 30
"""Scouts that pass together leave single cells free in which another has just seen surface."""


class DeltaTimes(NamedTuple):
    site_ticks: Integers
    free_ticks: Integers
    """For the delta's sites and for its free cells, each in ascending order of index."""
    retraction_tick: int
    patch_ticks: Integers | None = None
    """For the retracted patches, if the evidence against some precedes `retraction_tick`."""
    hole_cells: CellSet = 0
    """Level sites here close a small hole of the base, so they must be newer than its evidence."""


class OrderedDelta(NamedTuple):
    state: TileState
    """It has the delta's ticks, and lacks the older surface in the cells that the delta frees."""
    keys: Integers
    codes: SiteCodes
    """The retracted keys and the codes that the state has no newer evidence against."""


class Gaps(NamedTuple):
    cells: Bytes
    free_ticks: Ticks
    is_merged: bool
    """These are a state's cells, against a delta's sites. Otherwise it is the other way round."""


GapRule = Callable[[SiteCodes, Integers, Gaps], NDArray[np.bool_]]
"""Flags the sites, given their ticks, that the gaps remove."""


def get_cell_observation_times(state: TileState, row: int | None = None) -> Ticks:
    """Return the mission time of each cell's newest evidence, as [x, y, z]; 0 if it is unknown.

    The time of a restored view's evidence is unknown. `row` selects one kind of evidence.
    """
    ticks = state.tick_table.max(axis=0) if row is None else state.tick_table[row].copy()
    ticks[ticks <= state.restored_tick + 1] = convert_to_tick(0)
    return np.asarray(ticks - convert_to_tick(0)).reshape(TILE_CELLS)


def get_observation_time(state: TileState) -> int:
    """Return the latest mission time from which `state` may have evidence; 0 if it is unknown."""
    restored_s = state.restored_tick - convert_to_tick(0)
    return max(int(get_cell_observation_times(state).max()), restored_s * (restored_s < MAX_TIME_S))


def convert_to_tick(time_s: float | None) -> int:
    return UNTIMED if time_s is None else UNTIMED + 1 + int(min(max(time_s, 0), MAX_TIME_S))


@compile_kernel
def find_site_ticks(patches: Records, sites: Integers) -> Integers:
    """Return the oldest tick of the `patches` that training may have moved into each of `sites`."""
    ticks = np.full(ROW_COUNT, MAX_TICK, TICK_DTYPE)
    for index in range(len(patches)):
        site = patches[index]["key"] // PATCH_COUNT
        ticks[site] = min(ticks[site], patches[index]["tick"])
    site_ticks = np.empty(len(sites), np.int64)
    for index, site in enumerate(sites):
        below, above = NEIGHBORS[site, AXIS_DOWN], NEIGHBORS[site, AXIS_UP]
        site_ticks[index] = (
            ticks[site] if ticks[site] < MAX_TICK else min(ticks[below], ticks[above])
        )
    return site_ticks


def find_stale_sites(codes: SiteCodes, site_ticks: Integers, gaps: Gaps) -> NDArray[np.bool_]:
    """Flag the sites in gaps that were seen since."""
    dense = codes.to_dense()
    return _find_sites_in_gaps(codes.sites, dense, site_ticks, gaps.cells, gaps.free_ticks)


def order_delta(
    state: TileState,
    base: TileView,
    keys: Integers,
    codes: SiteCodes,
    times: DeltaTimes,
    gap_rule: GapRule = find_stale_sites,
) -> OrderedDelta:
    """Order the retracted `keys` and the `codes` of a delta on `base` with `state`."""
    ticks = state.tick_table
    sites, dense, cells = codes.sites, codes.to_dense(), codes.cells.copy()
    held_cells = _list_cell_states(state.table["keys"], state.table["free_cells"])
    # A tick from `restored_views` protects a wall, but not the level surface in its cell.
    is_bound = (held_cells == CELL_OCCUPIED) & (ticks[SOLID_WALL] <= state.restored_tick + 1)
    wall_ticks = ticks[SOLID_WALL] * ~is_bound
    patch_keys = keys[keys < FIRST_CELL_KEY]
    rows = _locate_sites(patch_keys // PATCH_COUNT)
    patch_ticks, solid_ticks = (
        np.full(len(patch_keys), times.retraction_tick),
        ticks[SOLID_WALL:][rows],
    )
    if times.patch_ticks is not None:
        # A site's tick is rounded down, and the row of walls also dates newly blocked cells.
        patch_ticks, is_late = times.patch_ticks, times.patch_ticks < times.retraction_tick
        solid_ticks = np.maximum(solid_ticks, wall_ticks[rows[1]] * is_late)
    patch_keys, patch_ticks = (a[solid_ticks <= patch_ticks] for a in (patch_keys, patch_ticks))

    free_cells = np.flatnonzero(cells == CELL_FREE)
    is_current = np.maximum(wall_ticks, ticks[SOLID_LEVEL])[free_cells] <= times.free_ticks
    cells[free_cells[~is_current]] = CELL_UNKNOWN

    is_stale = gap_rule(codes, times.site_ticks, Gaps(held_cells, ticks[FREE], is_merged=True))
    is_stale &= ~retraction.find_thin_sites(sites, state.thin_cells)
    is_stale |= ticks[RETRACTED_WALL:][_locate_sites(sites)] >= times.site_ticks
    if times.hole_cells:
        is_in_hole = convert_to_mask(times.hole_cells)[sites % CELL_COUNT] & (
            sites >= FIRST_LEVEL_SITE
        )
        is_stale |= is_in_hole & (_find_hole_ticks(ticks)[sites % CELL_COUNT] >= times.site_ticks)
    dense[sites[is_stale]] = 0
    cells[sites[is_stale] % CELL_COUNT] = CELL_UNKNOWN
    sites, site_ticks = sites[~is_stale], times.site_ticks[~is_stale]
    cells[sites % CELL_COUNT] = CELL_OCCUPIED

    blocked_keys = keys[keys >= FIRST_CELL_KEY]
    if len(blocked_keys):
        justified_keys = retraction.find_blocked_cells(dense, cells, base.codes.cells)
        blocked_keys = np.intersect1d(blocked_keys, justified_keys)
        blocked_cells = blocked_keys - FIRST_CELL_KEY
        ticks[SOLID_WALL, blocked_cells] = ticks[SOLID_WALL, blocked_cells].clip(
            site_ticks.max(initial=0)
        )

    new_free_ticks = np.zeros(CELL_COUNT, TICK_DTYPE)
    new_free_ticks[free_cells[is_current]] = times.free_ticks[is_current]
    if (
        (new_free_ticks > 0) & (held_cells == CELL_OCCUPIED) & (base.codes.cells == CELL_UNKNOWN)
    ).any():
        state = _remove_surface_in_gaps(state, new_free_ticks, gap_rule)
    np.maximum(ticks[FREE], new_free_ticks, out=ticks[FREE])
    np.maximum.at(ticks[SOLID_WALL:], _locate_sites(sites), site_ticks.astype(TICK_DTYPE))
    rows = _locate_sites(patch_keys // PATCH_COUNT)
    np.maximum.at(ticks[RETRACTED_WALL:], rows, patch_ticks.astype(TICK_DTYPE))
    keys = np.concatenate([patch_keys, blocked_keys])
    return OrderedDelta(state.replace_ticks(ticks), keys, SiteCodes.from_dense(dense, cells))


def remove_contradictions(
    state: TileState, codes: SiteCodes, times: DeltaTimes
) -> tuple[SiteCodes, DeltaTimes]:
    """Drop a delta's free cells that `state` has occupied, and its sites in cells freed since."""
    held_cells = _list_cell_states(state.table["keys"], state.table["free_cells"])
    sites, dense, cells = codes.sites, codes.to_dense(), codes.cells.copy()
    site_cells, free_cells = sites % CELL_COUNT, np.flatnonzero(cells == CELL_FREE)
    is_freed = held_cells[site_cells] == CELL_FREE
    is_freed &= state.tick_table[FREE, site_cells] >= times.site_ticks
    is_freed |= held_cells[site_cells] == CELL_UNKNOWN  # A later delta has retracted the site.
    is_occupied = held_cells[free_cells] == CELL_OCCUPIED
    dense[sites[is_freed]] = 0
    cells[site_cells[is_freed]] = cells[free_cells[is_occupied]] = CELL_UNKNOWN
    cells[site_cells[~is_freed]] = CELL_OCCUPIED
    return SiteCodes.from_dense(dense, cells), times._replace(
        site_ticks=times.site_ticks[~is_freed], free_ticks=times.free_ticks[~is_occupied]
    )


def _locate_sites(sites: Integers) -> tuple[Integers, Integers]:
    """Return the row within a kind, and the column, of each site's tick."""
    return (sites >= FIRST_LEVEL_SITE).astype(np.int64), sites % CELL_COUNT


def _find_hole_ticks(ticks: Records) -> Ticks:
    """Return, for each cell, the newest tick of its free space and of the walls around it."""
    wall_ticks = ndimage.maximum_filter(ticks[SOLID_WALL].reshape(TILE_CELLS), (5, 5, 3))
    return np.asarray(np.maximum(wall_ticks.ravel(), ticks[FREE]))


def _remove_surface_in_gaps(state: TileState, free_ticks: Ticks, gap_rule: GapRule) -> TileState:
    """Handle older surface that was merged after the base of a delta that frees its cells."""
    view = build_view(state, Quality.GEOMETRY)
    sites, cells = view.codes.sites, np.where(free_ticks, np.uint8(CELL_FREE), view.codes.cells)
    site_ticks = state.tick_table[SOLID_WALL:][_locate_sites(sites)].astype(np.int64)
    is_stale = gap_rule(view.codes, site_ticks, Gaps(cells, free_ticks, is_merged=False))
    is_stale &= ~retraction.find_thin_sites(sites, state.thin_cells)
    keys = retraction.list_keys(view)
    return retraction.retract_from_state(
        state, view, keys[np.isin(keys // PATCH_COUNT, sites[is_stale])]
    )


@compile_kernel
def _list_cell_states(keys: Records, free_cells: Bytes) -> Bytes:
    cells = np.empty(CELL_COUNT, np.uint8)
    for cell in range(CELL_COUNT):
        cells[cell] = CELL_FREE if free_cells[cell] else CELL_UNKNOWN
    for key in keys:
        if key >= 0:
            cells[key % CELL_COUNT] = CELL_OCCUPIED
    return cells


@compile_kernel
def _is_gap(cells: Bytes, site: int, age_ticks: int) -> bool:
    """Return whether the plane of `site` is free around it, and not just at the limit of a view.

    Rays that end at the sensor's range free a band of cells just in front of unseen surface.
    """
    is_enclosed = age_ticks >= _MIN_SMALL_GAP_AGE_TICKS
    for step in range(U_DOWN, V_UP + 1):
        other = as_int(NEIGHBORS[site, step])
        is_enclosed &= other == NO_SITE or cells[other % CELL_COUNT] != CELL_UNKNOWN
    for u_step in range(U_DOWN, V_DOWN):
        for v_step in range(V_DOWN, V_UP + 1):
            beside, ahead = as_int(NEIGHBORS[site, u_step]), as_int(NEIGHBORS[site, v_step])
            is_block = beside != NO_SITE and ahead != NO_SITE
            for other in (beside, ahead, as_int(NEIGHBORS[beside, v_step])):
                is_block &= cells[other % CELL_COUNT] == CELL_FREE
            is_enclosed |= is_block
    return is_enclosed


@compile_kernel
def _find_sites_in_gaps(
    sites: Integers, codes: Records, site_ticks: Integers, cells: Bytes, free_ticks: Ticks
) -> NDArray[np.bool_]:
    """Flag the sites in gaps that were seen since, and their neighbours, which hold the rim."""
    gap_ticks = np.zeros(ROW_COUNT, TICK_DTYPE)
    for index, site in enumerate(sites):
        cell = site % CELL_COUNT
        is_wide = site >= FIRST_LEVEL_SITE or BIT_COUNTS[codes[site, MASK]] >= _MIN_WALL_PATCH_COUNT
        is_newer = cells[cell] == CELL_FREE and free_ticks[cell] >= site_ticks[index]
        if is_wide and is_newer and _is_gap(cells, site, free_ticks[cell] - site_ticks[index]):
            gap_ticks[site] = free_ticks[cell]
    is_stale = np.empty(len(sites), np.bool_)
    for index, site in enumerate(sites):
        tick = 0
        for other in (site, as_int(NEIGHBORS[site, U_DOWN]), as_int(NEIGHBORS[site, U_DOWN + 1])):
            below, above = NEIGHBORS[other, V_DOWN], NEIGHBORS[other, V_UP]
            tick = max(tick, gap_ticks[other], gap_ticks[below], gap_ticks[above])
        is_stale[index] = tick >= site_ticks[index]
    return is_stale
