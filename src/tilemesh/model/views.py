"""Views: deterministic, lossy, integer-only summaries of a tile state."""

from dataclasses import dataclass
from typing import Final

import numpy as np

from tilemesh.model import patch_grid
from tilemesh.model.kernel import Bytes, Codes, Shorts, compile_kernel
from tilemesh.model.layout import (
    AXIS_DOWN,
    AXIS_UP,
    BIT_COUNTS,
    CELL_COUNT,
    CELL_UNITS,
    FREE_CELL_AREA_M2,
    MAX_SITES,
    NEIGHBORS,
    NO_SITE,
    PATCH_AREA_M2,
    PATCH_COUNT,
    ROW_COUNT,
)
from tilemesh.model.site_codes import (
    COLOR,
    COLOR_STEPS,
    COLUMN_COUNT,
    DETAIL,
    DETAIL_STEPS,
    DISTANCE,
    DISTANCE_STEPS,
    MASK,
    SiteCodes,
    dequantize_patch,
)
from tilemesh.model.tile_state import FINE_KEY_OFFSET, SLOT_COUNT, TileState, compute_digest
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, TILE_CELLS
from tilemesh.protocol.messages import Quality

_CORRECTION_DISTANCE: Final = 64
"""A patch that moved by more than this counts as corrected surface."""
_UPGRADE_SHARE: Final = 0.05
"""What the same patch at a higher quality is worth, relative to a new patch."""
_OBJECT_BYTES: Final = 150


@dataclass(frozen=True, slots=True)
class TileView:
    quality: Quality
    codes: SiteCodes

    @property
    def cells(self) -> Bytes:
        """The read-only CELL_* state of each cell, indexed [x, y, z]."""
        return self.codes.cells.reshape(TILE_CELLS)

    @property
    def digest(self) -> int:
        return compute_digest(bytes([self.quality]) + self.codes.data)

    @property
    def nbytes(self) -> int:
        return len(self.codes.data) + _OBJECT_BYTES

    @property
    def evidence(self) -> float:
        """The observed surface in nominal m2."""
        return PATCH_AREA_M2 * int(BIT_COUNTS[self.codes.to_dense()[:, MASK]].sum())


def build_view(state: TileState, quality: Quality) -> TileView:
    table = state.table
    distances, weights, colors = expand_table(table["keys"], table["features"], table["weights"])
    codes, cells = _quantize_tile(distances, weights, colors, table["free_cells"], int(quality))
    return TileView(Quality(quality), SiteCodes.from_dense(codes, cells))


def build_coverage(view: TileView) -> Bytes:
    """Return the patches of `view` as a coverage array (see `tile_samples`)."""
    return view.codes.to_dense()[:, MASK].astype(np.uint8) * np.uint8(0x11)


def measure_gain(view: TileView, reference: TileView) -> float:
    new_cell_count = np.count_nonzero(view.codes.cells != reference.codes.cells)
    patch_count = _count_gained_patches(
        view.codes.to_dense(), int(view.quality), reference.codes.to_dense(), int(reference.quality)
    )
    return PATCH_AREA_M2 * patch_count + FREE_CELL_AREA_M2 * int(new_cell_count)


@compile_kernel
def expand_table(keys: Shorts, features: Shorts, counts: Bytes) -> tuple[Shorts, Bytes, Shorts]:
    """Return a hash table's dense distances, weights and colours."""
    distances, weights, colors = patch_grid.create_patch_grid()
    for slot in range(SLOT_COUNT):
        if 0 <= keys[slot] < FINE_KEY_OFFSET:
            for patch in range(PATCH_COUNT):
                distances[keys[slot], patch] = features[slot, 0]
                weights[keys[slot], patch] = counts[slot, patch]
            for channel in range(3):
                colors[keys[slot], channel] = features[slot, 1 + channel]
    for slot in range(SLOT_COUNT):
        if keys[slot] >= FINE_KEY_OFFSET:
            for patch in range(PATCH_COUNT):
                distances[keys[slot] - FINE_KEY_OFFSET, patch] = features[slot, patch]
    return distances, weights, colors


@compile_kernel
def _quantize_tile(
    distances: Shorts, weights: Bytes, colors: Shorts, free_cells: Bytes, kind: int
) -> tuple[Codes, Bytes]:
    codes = np.zeros((ROW_COUNT, COLUMN_COUNT), np.int8)
    patch_grid.consolidate_layers(distances, weights, colors, codes)
    patch_grid.limit_sites(weights, MAX_SITES)
    cells = np.where(free_cells != 0, CELL_FREE, 0).astype(np.uint8)
    for site in patch_grid.list_sites(weights):
        codes[site, MASK] = patch_grid.get_patch_mask(weights, site)
        mean = patch_grid.average_patches(distances, weights, site)
        cells[site % CELL_COUNT] = CELL_OCCUPIED
        neighbor = NEIGHBORS[site, AXIS_UP if mean > 0 else AXIS_DOWN]
        if abs(mean) > CELL_UNITS // 2 + 12 and neighbor != NO_SITE:
            cells[neighbor % CELL_COUNT] = CELL_OCCUPIED
        step = DISTANCE_STEPS[kind]
        if step > 0:
            code = patch_grid.quantize_near_neighbors(codes, site, DISTANCE, mean, step)
            codes[site, DISTANCE] = code
            for patch in range(PATCH_COUNT):
                if weights[site, patch] > 0:
                    codes[site, DETAIL + patch] = patch_grid.quantize_sparsely(
                        distances[site, patch] - code * step, DETAIL_STEPS[kind], DETAIL
                    )
        step = COLOR_STEPS[kind]
        if step > 0:
            for channel in range(3):
                codes[site, COLOR + channel] = patch_grid.quantize_near_neighbors(
                    codes, site, COLOR + channel, colors[site, channel], step
                )
    return codes, cells


@compile_kernel
def _count_gained_patches(codes: Codes, kind: int, held: Codes, held_kind: int) -> float:
    count = 0.0
    for site in np.flatnonzero(codes[:, MASK]):
        for patch in range(PATCH_COUNT):
            if not codes[site, MASK] >> patch & 1:
                continue
            distance = dequantize_patch(codes, kind, site, patch)
            is_held = False
            for layer in range(-1, 2):
                other = site if layer == 0 else NEIGHBORS[site, AXIS_UP if layer > 0 else AXIS_DOWN]
                if held[other, MASK] >> patch & 1:
                    held_distance = dequantize_patch(held, held_kind, other, patch)
                    change = abs(held_distance + layer * CELL_UNITS - distance)
                    is_held |= change <= _CORRECTION_DISTANCE or (kind == 0 and layer == 0)
            if not is_held or (held_kind == 0 and kind > 0):
                count += 1
            elif kind > held_kind:
                count += _UPGRADE_SHARE
    return count
