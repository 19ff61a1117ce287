"""Keeps the two halves of a replacement together: a retracted patch, and the same one moved.

Ordered apart, the retraction alone would open a hole, and the new patch alone would be averaged
with surface that is newer.
"""

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.field.layout import (
    AXIS_DOWN,
    AXIS_UP,
    CELL_COUNT,
    CELL_UNITS,
    FIRST_LEVEL_SITE,
    LAYER_TOLERANCE,
    NEIGHBORS,
    PATCH_COUNT,
    get_direction_sign,
)
from tilemesh.model.field.observation_times import RETRACTED_WALL, SOLID_WALL, DeltaTimes
from tilemesh.model.field.retraction import FIRST_CELL_KEY, list_keys
from tilemesh.model.field.site_codes import (
    DELTA_KIND,
    DETAIL,
    DISTANCE,
    DISTANCE_STEPS,
    MASK,
    QUANTIZER_STEPS,
    SiteCodes,
    dequantize_patch,
)
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import Codes, Integers, as_int
from tilemesh.protocol.geometry import CELL_OCCUPIED, CELL_UNKNOWN
from tilemesh.protocol.messages import Quality


def order_replacements(
    state: TileState, base: TileView, keys: Integers, codes: SiteCodes, times: DeltaTimes
) -> tuple[Integers, SiteCodes, DeltaTimes]:
    """Return a delta on `base` without the replacements that `state` has newer evidence against."""
    patch_keys, sites, dense = keys[keys < FIRST_CELL_KEY], codes.sites, codes.to_dense()
    new_sites, shifts = _pair_patches(patch_keys, base.codes.to_dense(), int(base.quality), dense)
    if len(paired := np.flatnonzero(new_sites >= 0)) == 0:
        return keys, codes, times
    new_sites, ticks = new_sites[paired], state.tick_table
    site_ticks = times.site_ticks[np.searchsorted(sites, new_sites)]
    rows, old_cells = new_sites >= FIRST_LEVEL_SITE, patch_keys[paired] // PATCH_COUNT % CELL_COUNT
    is_stale = ticks[SOLID_WALL + rows, old_cells] > site_ticks
    is_stale |= ticks[RETRACTED_WALL + rows, new_sites % CELL_COUNT] >= site_ticks
    is_stale |= (site_ticks <= state.restored_tick) & (shifts[paired] < 0)

    patch_ticks = np.full(len(patch_keys), times.retraction_tick)
    if times.patch_ticks is not None:
        patch_ticks = times.patch_ticks.copy()
    patch_ticks[paired] = np.maximum(site_ticks, times.retraction_tick)
    stale_indices, cells = paired[is_stale], codes.cells.copy()
    # Surface well in front of the old may be a second one, so it is ordered like any other.
    is_dropped = is_stale & (shifts[paired] <= LAYER_TOLERANCE)
    bits = (1 << patch_keys[paired] % PATCH_COUNT).astype(np.int8)
    np.bitwise_and.at(dense[:, MASK], new_sites[is_dropped], ~bits[is_dropped])
    is_kept = dense[sites, MASK] != 0
    cells[sites[~is_kept] % CELL_COUNT] = CELL_UNKNOWN
    cells[sites[is_kept] % CELL_COUNT] = CELL_OCCUPIED
    times = times._replace(
        site_ticks=times.site_ticks[is_kept], patch_ticks=np.delete(patch_ticks, stale_indices)
    )
    return np.delete(keys, stale_indices), SiteCodes.from_dense(dense, cells), times


def list_moved_keys(view: TileView, previous: TileView) -> Integers:
    """Return the keys of the patches that have moved since `previous`, of the same quality."""
    keys = np.intersect1d(list_keys(view), list_keys(previous))
    sites, patches = np.divmod(keys := keys[keys < FIRST_CELL_KEY], PATCH_COUNT)
    changes = view.codes.to_dense()[sites].astype(np.int64) - previous.codes.to_dense()[sites]
    changes *= QUANTIZER_STEPS[view.quality]
    shifts = changes[:, DISTANCE] + changes[np.arange(len(keys)), DETAIL + patches]
    return np.asarray(keys[np.abs(shifts) >= DISTANCE_STEPS[Quality.GEOMETRY]])


@compile_kernel
def _pair_patches(
    keys: Integers, base: Codes, base_kind: int, delta: Codes
) -> tuple[Integers, Integers]:
    """Return the site in which `delta` adds each of `keys` again, or -1, and its move outwards."""
    new_sites, shifts = np.full(len(keys), -1, np.int64), np.zeros(len(keys), np.int64)
    for index, key in enumerate(keys):
        site, patch = divmod(key, PATCH_COUNT)
        for layer in (-1, 1, 0):
            other = as_int(NEIGHBORS[site, AXIS_UP if layer > 0 else AXIS_DOWN]) if layer else site
            shift = dequantize_patch(delta, as_int(DELTA_KIND), other, patch) + layer * CELL_UNITS
            shift -= dequantize_patch(base, base_kind, site, patch)
            if delta[other, MASK] >> patch & 1 and (
                layer == 0 or abs(shift) <= CELL_UNITS - LAYER_TOLERANCE
            ):
                new_sites[index] = other
                shifts[index] = shift * get_direction_sign(site // CELL_COUNT)
    return new_sites, shifts
