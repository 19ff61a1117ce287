"""Retractions: the patches and free cells of a base view that a scout found to be wrong.

A retraction is an ascending array of *keys*. A patch's key is `site * PATCH_COUNT + patch`, and a
free cell's is `FIRST_CELL_KEY + cell`. A delta's retraction is applied before its geometry, which
is fitted and coded on what remains of the base.
"""

from dataclasses import replace
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.model.field.cell_sets import (
    CellSet,
    convert_to_mask,
    create_cell_set,
)
from tilemesh.model.field.layout import (
    AXIS_DOWN,
    AXIS_UP,
    BIT_COUNTS,
    CELL_COUNT,
    CELL_UNITS,
    FIRST_LEVEL_SITE,
    LAYER_TOLERANCE,
    MAX_DISTANCE,
    NEIGHBORS,
    NO_SITE,
    PATCH_COUNT,
    SITE_COUNT,
)
from tilemesh.model.field.site_codes import (
    CONFIDENCE,
    DETAIL,
    DISTANCE_STEPS,
    MASK,
    SiteCodes,
    dequantize_patch,
)
from tilemesh.model.field.tile_state import (
    FINE_KEY_OFFSET,
    TileState,
    copy_observed_entries,
    find_slot,
)
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import Bytes, Codes, Integers, Shorts, as_int
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, CELL_UNKNOWN

FIRST_CELL_KEY: Final = SITE_COUNT * PATCH_COUNT
NO_KEYS: Final = np.empty(0, np.int64)

_BLOCKED_DEPTH_CELLS: Final = 3
_MIN_BLOCKING_PATCH_COUNT: Final = 3


def list_keys(view: TileView) -> Integers:
    """Return the keys of everything that a delta on `view` can retract."""
    return _list_keys(view.codes.to_dense(), view.codes.cells)


def select_held_keys(view: TileView, keys: Integers) -> Integers:
    return np.intersect1d(keys, list_keys(view)) if len(keys) else NO_KEYS


def retract_from_view(view: TileView, keys: Integers) -> TileView:
    """Return `view` without the patches in `keys`. A cell that loses its last one is unknown."""
    if len(keys) == 0:
        return view
    codes, cells = view.codes.to_dense(), view.codes.cells.copy()
    _remove_view_patches(codes, cells, keys[keys < FIRST_CELL_KEY])
    return TileView(view.quality, SiteCodes.from_dense(codes, cells))


def retract_from_state(state: TileState, base: TileView, keys: Integers) -> TileState:
    """Return `state` without what `keys` name in `base`, which may be of an older version."""
    old, new = state.table.copy(), TileState.create_blank(state.slot_count).table.copy()
    table = old["keys"], old["features"], old["weights"]
    _clear_weights(*table, keys[keys < FIRST_CELL_KEY], base.codes.to_dense(), int(base.quality))
    copy_observed_entries(*table, new["keys"], new["features"], new["weights"])
    new["free_cells"] = old["free_cells"]
    new["free_cells"][keys[keys >= FIRST_CELL_KEY] - FIRST_CELL_KEY] = 0
    wall_sites = new["keys"][(new["keys"] >= 0) & (new["keys"] < FIRST_LEVEL_SITE)]
    emptied_cells = create_cell_set(keys[keys < FIRST_CELL_KEY] // PATCH_COUNT % CELL_COUNT)
    emptied_cells &= ~create_cell_set(wall_sites % CELL_COUNT)
    return replace(state, data=new.tobytes(), thin_cells=state.thin_cells & ~emptied_cells)


def find_thin_sites(sites: Integers, thin_cells: CellSet) -> NDArray[np.bool_]:
    """Flag the wall `sites` in `thin_cells`."""
    return np.logical_and(sites < FIRST_LEVEL_SITE, convert_to_mask(thin_cells)[sites % CELL_COUNT])


@compile_kernel
def find_blocked_cells(delta: Codes, delta_cells: Bytes, base_cells: Bytes) -> Integers:
    """Return the keys of the free cells in which `delta` has new surface, and of those behind it.

    No ray reaches the inside of a new obstacle, so only its surface shows that it is not free.
    """
    is_blocked = np.zeros(CELL_COUNT, np.bool_)
    for site in range(SITE_COUNT):
        is_solid = BIT_COUNTS[delta[site, MASK]] >= _MIN_BLOCKING_PATCH_COUNT
        if not (
            is_solid and delta[site, CONFIDENCE] and base_cells[site % CELL_COUNT] == CELL_FREE
        ):
            continue
        is_blocked[site % CELL_COUNT], behind = True, site
        for _ in range(_BLOCKED_DEPTH_CELLS):
            behind = as_int(NEIGHBORS[behind, AXIS_UP if site // CELL_COUNT & 1 else AXIS_DOWN])
            cell = behind % CELL_COUNT
            if behind == NO_SITE or base_cells[cell] != CELL_FREE:
                break
            if delta_cells[cell] == CELL_OCCUPIED:
                break
            is_blocked[cell] = True
    return np.flatnonzero(is_blocked) + FIRST_CELL_KEY


@compile_kernel
def _list_keys(codes: Codes, cells: Bytes) -> Integers:
    keys, count = np.empty(FIRST_CELL_KEY + CELL_COUNT, np.int16), 0
    for site in range(SITE_COUNT):
        for patch in range(PATCH_COUNT if codes[site, MASK] else 0):
            keys[count] = site * PATCH_COUNT + patch
            count += codes[site, MASK] >> patch & 1
    for cell in range(CELL_COUNT):
        keys[count] = FIRST_CELL_KEY + cell
        count += cells[cell] == CELL_FREE
    return keys[:count].astype(np.int64)


@compile_kernel
def _remove_view_patches(codes: Codes, cells: Bytes, keys: Integers) -> None:
    for key in keys:
        site, patch = divmod(key, PATCH_COUNT)
        codes[site, MASK] &= ~(1 << patch)
        codes[site, DETAIL + patch] = 0
        cells[site % CELL_COUNT] = CELL_UNKNOWN
    for site in range(SITE_COUNT):
        if codes[site, MASK] != 0:
            cells[site % CELL_COUNT] = CELL_OCCUPIED


@compile_kernel
def _clear_weights(
    slot_keys: Shorts, features: Shorts, weights: Bytes, keys: Integers, base: Codes, base_kind: int
) -> None:
    """Clear the entries that `base` shows as `keys`, in their own layer or an adjacent one.

    An entry that has since moved away from the base's distance is other surface, and stays.
    """
    tolerance = LAYER_TOLERANCE if DISTANCE_STEPS[base_kind] > 0 else MAX_DISTANCE
    for key in keys:
        site, patch = divmod(key, PATCH_COUNT)
        base_distance = dequantize_patch(base, base_kind, site, patch)
        for layer in range(-1, 2):
            other = as_int(NEIGHBORS[site, AXIS_UP if layer > 0 else AXIS_DOWN]) if layer else site
            coarse = find_slot(slot_keys, other) if other != NO_SITE else -1
            if coarse < 0:
                continue
            fine = find_slot(slot_keys, other + FINE_KEY_OFFSET)
            distance = features[fine, patch] if fine >= 0 else features[coarse, 0]
            error = abs(distance + layer * CELL_UNITS - base_distance)
            own_error = abs(distance - dequantize_patch(base, base_kind, other, patch))
            is_other_patch = base[other, MASK] >> patch & 1 and own_error < error
            if error <= tolerance and not is_other_patch:
                weights[coarse, patch] = 0
