"""Applies a decoded delta to a tile state, with integers only.

An entry for which the delta has no evidence keeps its value and its weight.
"""

from dataclasses import replace
from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.field.layout import (
    BIT_COUNTS,
    MAX_DISTANCE,
    MAX_WEIGHT,
    PATCH_COUNT,
    clamp,
    divide_rounded,
)
from tilemesh.model.field.patch_grid import sum_weights
from tilemesh.model.field.site_codes import (
    BASE_WEIGHT,
    COLOR,
    COLOR_STEPS,
    CONFIDENCE,
    CONFIDENCE_WEIGHTS,
    DELTA_KIND,
    DETAIL,
    DETAIL_STEPS,
    MASK,
    SiteCodes,
    dequantize_patch,
)
from tilemesh.model.field.tile_state import (
    FINE_KEY_OFFSET,
    TileState,
    find_slot,
    probe_slot,
    select_victim,
)
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import Bytes, Codes, Integers, Shorts, as_int
from tilemesh.model.merge_rules import Entries, MergeRule
from tilemesh.protocol.geometry import CELL_FREE

_FINE_THRESHOLD: Final = 8
"""A site gets a fine entry once one of its patches is farther than this from the site's mean."""
_BATCH_SITES: Final = 128
"""Bounds the working memory of a merge."""


def merge_codes(
    state: TileState, base: TileView, delta: SiteCodes, rule: MergeRule, *, can_grow: bool = True
) -> TileState:
    """Without `can_grow`, a full table evicts entries, as the logs of earlier releases expect."""
    merged = (state.reserve_slots(delta.sites) if can_grow else state).table.copy()
    merged["free_cells"] |= delta.cells == CELL_FREE
    table = merged["keys"], merged["features"], merged["weights"]
    sites = delta.sites
    for start in range(0, len(sites), _BATCH_SITES):
        batch = sites[start : start + _BATCH_SITES]
        codes, base_codes = delta.select_rows(batch), base.codes.select_rows(batch)
        entries, previous = _gather_entries(*table, batch, codes, base_codes, int(base.quality))
        values = np.asarray(rule.merge_entries(Entries(*entries)))
        if values.shape != entries[0].shape or values.dtype != np.int64:
            raise TypeError(f"merge_entries must return int64 values of shape {entries[0].shape}")
        _scatter_entries(*table, batch, codes, values, previous)
    return replace(state, data=merged.tobytes())


@compile_kernel
def _gather_entries(
    keys: Shorts,
    features: Shorts,
    weights: Bytes,
    sites: Integers,
    codes: Codes,
    base: Codes,
    base_kind: int,
) -> tuple[Integers, Integers]:
    """Return the fields of `Entries` as rows, and the (site, patch) distances before the merge.

    `codes` and `base` have one row for each of `sites`. Each site contributes its observed patches,
    then its three colour channels.
    """
    entries = np.zeros((6, len(sites) * (PATCH_COUNT + 3)), np.int64)
    previous = np.zeros((len(sites), PATCH_COUNT), np.int64)
    count = 0
    for index, site in enumerate(sites):
        coarse, fine = find_slot(keys, site), find_slot(keys, site + FINE_KEY_OFFSET)
        evidence = CONFIDENCE_WEIGHTS[codes[index, CONFIDENCE]]
        for patch in range(PATCH_COUNT):
            if coarse >= 0:
                previous[index, patch] = features[fine, patch] if fine >= 0 else features[coarse, 0]
            if not codes[index, MASK] >> patch & 1:
                continue
            entries[0, count] = previous[index, patch]
            entries[1, count] = weights[coarse, patch] if coarse >= 0 else 0
            if base_kind > 0 and base[index, MASK] >> patch & 1:
                entries[2, count] = dequantize_patch(base, base_kind, index, patch)
                entries[3, count] = BASE_WEIGHT
            fitted = dequantize_patch(codes, as_int(DELTA_KIND), index, patch)
            fitted += base[index, DETAIL + patch] * DETAIL_STEPS[base_kind]
            entries[4, count] = fitted - entries[2, count]
            entries[5, count] = evidence
            count += 1
        for channel in range(3):
            if coarse >= 0:
                entries[0, count] = features[coarse, 1 + channel]
                entries[1, count] = sum_weights(weights, coarse)
            entries[4, count] = codes[index, COLOR + channel] * COLOR_STEPS[DELTA_KIND]
            entries[5, count] = evidence * BIT_COUNTS[codes[index, MASK]]
            count += 1
    return entries[:, :count], previous


@compile_kernel
def _allocate_coarse_slot(keys: Shorts, weights: Bytes, site: int) -> int:
    slot = probe_slot(keys, site)
    if slot < 0:
        slot = select_victim(keys, weights)
    if keys[slot] != site:
        keys[slot] = site
        for patch in range(PATCH_COUNT):
            weights[slot, patch] = 0
    return slot


@compile_kernel
def _scatter_entries(
    keys: Shorts,
    features: Shorts,
    weights: Bytes,
    sites: Integers,
    codes: Codes,
    values: Integers,
    distances: Integers,
) -> None:
    cursor = 0
    for index, site in enumerate(sites):
        slot = _allocate_coarse_slot(keys, weights, site)
        evidence = CONFIDENCE_WEIGHTS[codes[index, CONFIDENCE]]
        total = count = 0
        for patch in range(PATCH_COUNT):
            if codes[index, MASK] >> patch & 1:
                distances[index, patch] = clamp(values[cursor], MAX_DISTANCE)
                weights[slot, patch] = min(weights[slot, patch] + evidence, MAX_WEIGHT)
                cursor += 1
            if weights[slot, patch] > 0:
                total += distances[index, patch]
                count += 1
        mean = features[slot, 0] = divide_rounded(total, count)
        for channel in range(3):
            features[slot, 1 + channel] = clamp(values[cursor + channel], 128)
        cursor += 3
        needs_fine_entry = False
        for patch in range(PATCH_COUNT):
            deviation = abs(distances[index, patch] - mean)
            needs_fine_entry |= weights[slot, patch] > 0 and deviation > _FINE_THRESHOLD
        fine = probe_slot(keys, site + FINE_KEY_OFFSET)
        if fine >= 0 and (needs_fine_entry or keys[fine] >= 0):
            keys[fine] = site + FINE_KEY_OFFSET
            for patch in range(PATCH_COUNT):
                features[fine, patch] = distances[index, patch]
