"""Orders evidence by the time of its observation, so that older evidence never undoes newer.

Evidence is *solid* (a site) or *open* (a free cell, or a retraction). A tile keeps the newest time
of each kind per cell. Times are *ticks* of the observer's clock, and 0 means never. Open evidence
wins a tie, so that a hole stays open.

A merged view has only an upper bound for its times. Against earlier evidence, whose order with it
is unknown, the hazard wins: an obstacle over free space, and a hole over floor.
"""

from dataclasses import replace
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.kernels import compile_kernel
from tilemesh.model.field import retraction
from tilemesh.model.field.cell_sets import CellMask, CellSet, convert_to_mask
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
from tilemesh.model.field.obstacles import find_obstacles, get_floor_masks
from tilemesh.model.field.retraction import FIRST_CELL_KEY
from tilemesh.model.field.site_codes import BLANK_CODES, MASK, SiteCodes
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.field.views import TileView, build_view
from tilemesh.model.kernel import Bytes, Integers, Records, as_int
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, CELL_UNKNOWN, TILE_CELLS
from tilemesh.protocol.messages import Quality

Ticks = NDArray[np.uint16]

MAX_TICK: Final = 0xFFFF
UNTIMED: Final = 1
"""The tick of evidence whose time is unknown. A delta of such evidence is merged unordered."""
ORDERING_OPERATIONS: Final = 30 * ROW_COUNT

_SOLID, _RETRACTED, _FREE = 0, 2, 4
"""Rows of a state's ticks. The first two kinds have one row for walls and one for level surface."""
_MIN_WALL_PATCH_COUNT: Final = 3
"""A narrower wall may be a post that stands between the rays of a free cell."""
_MIN_SMALL_GAP_AGE_TICKS: Final = 30
"""Scouts that pass together leave single cells free in which another has just seen surface."""
_UPPER_BOUND_MARK: Final = UNTIMED
"""As a cell's tick of retracted walls, which refuses no site: its free tick is a view's."""


class DeltaTimes(NamedTuple):
    site_ticks: Integers
    free_ticks: Integers
    """For the delta's sites and for its free cells, each in ascending order of index."""
    retraction_tick: int
    patch_ticks: Integers | None = None
    """For the retracted patches, if the evidence against some precedes `retraction_tick`."""
    hole_cells: CellSet = 0
    """Level sites here close a small hole of the base, so they must be newer than its evidence."""
    is_view: bool = False
    """The ticks of the open evidence are only upper bounds."""
    precedes_view: bool = False
    """A merged view includes this delta, so their order is known."""


class _Gaps(NamedTuple):
    cells: Bytes
    free_ticks: Ticks
    has_upper_bound: CellMask
    """The cells whose free tick is a view's."""
    view_codes: SiteCodes = BLANK_CODES
    """The surface of that view, if it is not merged yet."""


def get_observation_time(state: TileState) -> int:
    """Return the mission time of the newest evidence in `state`; 0 if it is unknown."""
    return max(int(state.tick_table.max()) - convert_to_tick(0), 0)


def convert_to_tick(time_s: float | None) -> int:
    return UNTIMED if time_s is None else min(MAX_TICK, UNTIMED + 1 + int(max(time_s, 0)))


@compile_kernel
def find_site_ticks(patches: Records, sites: Integers) -> Integers:
    """Return the oldest tick of the `patches` that training may have moved into each of `sites`."""
    ticks = np.full(ROW_COUNT, MAX_TICK, np.uint16)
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


def order_delta(
    state: TileState, base: TileView, keys: Integers, codes: SiteCodes, times: DeltaTimes
) -> tuple[TileState, Integers, SiteCodes]:
    """Return the retracted `keys` and the `codes` that `state` has no newer evidence against.

    The returned state has their ticks, and lacks the older surface in the cells that they free.
    """
    ticks = state.tick_table.copy()
    sites, dense, cells = codes.sites, codes.to_dense(), codes.cells.copy()
    patch_keys = keys[keys < FIRST_CELL_KEY]
    rows = _locate_sites(patch_keys // PATCH_COUNT)
    patch_ticks, solid_ticks = np.full(len(patch_keys), times.retraction_tick), ticks[_SOLID:][rows]
    if times.patch_ticks is not None:
        # A site's tick is rounded down, and the row of walls also dates newly blocked cells.
        patch_ticks, is_late = times.patch_ticks, times.patch_ticks < times.retraction_tick
        solid_ticks = np.maximum(solid_ticks, ticks[_SOLID, rows[1]] * is_late)
    patch_keys, patch_ticks = (a[solid_ticks <= patch_ticks] for a in (patch_keys, patch_ticks))

    free_cells = np.flatnonzero(cells == CELL_FREE)
    is_current = ticks[_SOLID : _SOLID + 2, free_cells].max(axis=0) <= times.free_ticks
    cells[free_cells[~is_current]] = CELL_UNKNOWN

    held_cells = _list_cell_states(state.table["keys"], state.table["free_cells"])
    has_upper_bound = ticks[_RETRACTED] == _UPPER_BOUND_MARK
    gaps = _Gaps(held_cells, ticks[_FREE], has_upper_bound & (not times.precedes_view))
    is_stale = _find_stale_sites(state, codes, times.site_ticks, gaps)
    is_stale &= ~retraction.find_thin_sites(sites, state.thin_cells)
    is_stale |= ticks[_RETRACTED:][_locate_sites(sites)] >= times.site_ticks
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
        ticks[_SOLID, blocked_cells] = ticks[_SOLID, blocked_cells].clip(site_ticks.max(initial=0))

    new_free_ticks = np.zeros(CELL_COUNT, np.uint16)
    new_free_ticks[free_cells[is_current]] = times.free_ticks[is_current]
    if (
        (new_free_ticks > 0) & (held_cells == CELL_OCCUPIED) & (base.codes.cells == CELL_UNKNOWN)
    ).any():
        state = _remove_surface_in_gaps(state, new_free_ticks, codes if times.is_view else None)
    is_freed = new_free_ticks > ticks[_FREE]
    ticks[_RETRACTED, is_freed & has_upper_bound] = 0
    np.maximum(ticks[_FREE], new_free_ticks, out=ticks[_FREE])
    np.maximum.at(ticks[_SOLID:], _locate_sites(sites), site_ticks.astype(np.uint16))
    rows = _locate_sites(patch_keys // PATCH_COUNT)
    np.maximum.at(ticks[_RETRACTED:], rows, patch_ticks.astype(np.uint16))
    if times.is_view:
        is_retracted = ticks[_RETRACTED] > state.tick_table[_RETRACTED]
        ticks[_RETRACTED, is_freed | is_retracted] = _UPPER_BOUND_MARK
    return (
        replace(state, ticks=ticks.tobytes()),
        np.concatenate([patch_keys, blocked_keys]),
        SiteCodes.from_dense(dense, cells),
    )


def remove_contradictions(
    state: TileState, codes: SiteCodes, times: DeltaTimes
) -> tuple[SiteCodes, DeltaTimes]:
    """Drop a delta's free cells that `state` has occupied, and its sites in cells freed since."""
    held_cells = _list_cell_states(state.table["keys"], state.table["free_cells"])
    sites, dense, cells = codes.sites, codes.to_dense(), codes.cells.copy()
    site_cells, free_cells = sites % CELL_COUNT, np.flatnonzero(cells == CELL_FREE)
    is_freed = held_cells[site_cells] == CELL_FREE
    is_freed &= state.tick_table[_FREE, site_cells] >= times.site_ticks
    is_freed |= held_cells[site_cells] == CELL_UNKNOWN  # A later delta has retracted the site.
    is_occupied = held_cells[free_cells] == CELL_OCCUPIED
    dense[sites[is_freed]] = 0
    cells[site_cells[is_freed]] = cells[free_cells[is_occupied]] = CELL_UNKNOWN
    cells[site_cells[~is_freed]] = CELL_OCCUPIED
    return SiteCodes.from_dense(dense, cells), times._replace(
        site_ticks=times.site_ticks[~is_freed],
        free_ticks=times.free_ticks[~is_occupied],
        precedes_view=True,
    )


def _find_stale_sites(
    state: TileState, codes: SiteCodes, site_ticks: Integers, gaps: _Gaps
) -> NDArray[np.bool_]:
    """Flag the sites in gaps that were seen since; for an obstacle, that must be certain."""
    arguments = codes.sites, codes.to_dense(), site_ticks, gaps.cells
    is_stale = _find_sites_in_gaps(*arguments, gaps.free_ticks)
    if gaps.has_upper_bound.any() and is_stale.any():
        masks = get_floor_masks(build_view(state, Quality.EVIDENCE).codes) * ~gaps.has_upper_bound
        masks |= get_floor_masks(gaps.view_codes)
        has_floor = masks.reshape(TILE_CELLS).max(axis=(0, 1)) > 0
        may_close_hole = (codes.sites >= FIRST_LEVEL_SITE) & has_floor[codes.sites % TILE_CELLS[2]]
        is_certain = _find_sites_in_gaps(*arguments, gaps.free_ticks * ~gaps.has_upper_bound)
        is_stale &= is_certain | may_close_hole | ~find_obstacles(codes, masks)
    return is_stale


def _locate_sites(sites: Integers) -> tuple[Integers, Integers]:
    """Return the row within a kind, and the column, of each site's tick."""
    return (sites >= FIRST_LEVEL_SITE).astype(np.int64), sites % CELL_COUNT


def _find_hole_ticks(ticks: Records) -> Ticks:
    """Return, for each cell, the newest tick of its free space and of the walls around it."""
    wall_ticks = ndimage.maximum_filter(ticks[_SOLID].reshape(TILE_CELLS), (5, 5, 3))
    return np.asarray(np.maximum(wall_ticks.ravel(), ticks[_FREE]))


def _remove_surface_in_gaps(
    state: TileState, free_ticks: Ticks, view_codes: SiteCodes | None
) -> TileState:
    """Handle older surface that was merged after the base of a delta that frees its cells."""
    view = build_view(state, Quality.GEOMETRY)
    sites, cells = view.codes.sites, np.where(free_ticks, np.uint8(CELL_FREE), view.codes.cells)
    site_ticks = state.tick_table[_SOLID:][_locate_sites(sites)].astype(np.int64)
    gaps = _Gaps(
        cells, free_ticks, (free_ticks > 0) & (view_codes is not None), view_codes or BLANK_CODES
    )
    is_stale = _find_stale_sites(state, view.codes, site_ticks, gaps)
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
    gap_ticks = np.zeros(ROW_COUNT, np.uint16)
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
