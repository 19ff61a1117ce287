"""Views: deterministic, lossy, integer-only summaries of a tile state."""

from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.model.appearance.blocks import NO_APPEARANCE, Appearance
from tilemesh.model.field import patch_grid
from tilemesh.model.field.bit_budget import limit_precision
from tilemesh.model.field.cell_sets import (
    CELL_SET_BYTES,
    CellSet,
)
from tilemesh.model.field.layout import (
    AXIS_DOWN,
    AXIS_UP,
    BIT_COUNTS,
    CELL_COUNT,
    CELL_UNITS,
    FIRST_LEVEL_SITE,
    FREE_CELL_AREA_M2,
    LAYER_TOLERANCE,
    NEIGHBORS,
    NO_SITE,
    PATCH_AREA_M2,
    PATCH_COUNT,
    ROW_COUNT,
    SITE_COUNT,
    SURFACE_BIAS,
    get_direction_sign,
)
from tilemesh.model.field.site_codes import (
    COLUMN_COUNT,
    DISTANCE_STEPS,
    MASK,
    SiteCodes,
    dequantize_patch,
)
from tilemesh.model.field.tile_state import FINE_KEY_OFFSET, TileState, compute_digest
from tilemesh.model.findings.reports import decode_findings
from tilemesh.model.kernel import Bytes, Codes, Shorts, as_int
from tilemesh.model.verification import layer as verdicts
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, CELL_UNKNOWN, TILE_CELLS
from tilemesh.protocol.messages import Quality

_OCCUPYING_OFFSET: Final = CELL_UNITS // 2 + 28
_CORRECTION_DISTANCE: Final = 64
_FULL_CORRECTION_DISTANCE: Final = 47
"""A patch that moved by more than this counts as corrected; the second is between full views."""
_FULL_KIND: Final = int(Quality.FULL)
_UPGRADE_SHARE: Final = 0.05
"""What the same patch at a higher quality is worth, relative to a new patch."""
_RETRACTION_FACTOR: Final = 16
"""What a removed patch or free cell is worth, relative to a new one: the reader's map is wrong."""
_REPORT_GAIN_M2: Final = 8.0
"""A new report of a person travels like this much new surface, in case its alert was lost."""
_OBJECT_BYTES: Final = 150


@dataclass(frozen=True, slots=True)
class TileView:
    quality: Quality
    codes: SiteCodes
    appearance: Appearance = NO_APPEARANCE
    """Its evidence at `Quality.EVIDENCE`, and its features at `Quality.FULL`."""
    thin_cells: CellSet = 0
    """Those of the state at `Quality.GEOMETRY`, on which scouts vote; otherwise none."""
    verification: bytes = b""
    """See `verification.layer.unpack_values`."""
    findings: bytes = b""
    """As in the state, but without the searched cells at `Quality.GEOMETRY`."""

    @property
    def cells(self) -> Bytes:
        """The read-only CELL_* state of each cell, indexed [x, y, z]."""
        return self.codes.cells.reshape(TILE_CELLS)

    @property
    def digest(self) -> int:
        step = bytes([self.appearance.step]) if self.appearance else b""
        data = bytes([self.quality]) + self.codes.data + step + self.appearance.data
        if self.thin_cells:
            data += self.thin_cells.to_bytes(CELL_SET_BYTES, "little")
        return compute_digest(data + self.verification + self.findings)

    @property
    def nbytes(self) -> int:
        return (
            len(self.codes.data)
            + len(self.appearance.data)
            + len(self.verification)
            + len(self.findings)
            + _OBJECT_BYTES
        )

    @property
    def evidence(self) -> float:
        """The observed surface in nominal m2."""
        return PATCH_AREA_M2 * int(BIT_COUNTS[self.codes.to_dense()[:, MASK]].sum())


def build_view(state: TileState, quality: Quality) -> TileView:
    table = state.table
    distances, weights, colors = expand_table(table["keys"], table["features"], table["weights"])
    codes, cells = _quantize_tile(distances, weights, colors, table["free_cells"], int(quality))
    return TileView(Quality(quality), SiteCodes.from_dense(codes, cells))


def mark_floor_patches(state: TileState) -> NDArray[np.bool_]:
    """Return whether each (cell, patch) has surface that faces up."""
    table, is_floor = state.table, np.zeros((CELL_COUNT, PATCH_COUNT), np.bool_)
    cells = table["keys"] - FIRST_LEVEL_SITE
    is_slot = (cells >= 0) & (cells < CELL_COUNT)
    is_floor[cells[is_slot]] = table["weights"][is_slot] > 0
    return is_floor


def measure_gain(view: TileView, reference: TileView) -> float:
    cells, held_cells = view.codes.cells, reference.codes.cells
    blocked_count = np.count_nonzero((held_cells == CELL_FREE) & (cells == CELL_UNKNOWN))
    cell_count = np.count_nonzero(cells != held_cells) + _RETRACTION_FACTOR * blocked_count
    patch_count = _count_gained_patches(
        view.codes.to_dense(), int(view.quality), reference.codes.to_dense(), int(reference.quality)
    )
    if view.verification != reference.verification:
        values, held = map(verdicts.unpack_values, (view.verification, reference.verification))
        lost_count = np.count_nonzero(
            verdicts.mark_verified(held) & ~verdicts.mark_verified(values)
        )
        patch_count += np.count_nonzero(values != held) + _RETRACTION_FACTOR * int(lost_count)
    gain_m2 = PATCH_AREA_M2 * patch_count + FREE_CELL_AREA_M2 * int(cell_count)
    if view.findings != reference.findings:
        reports, held_reports = (decode_findings(v.findings).reports for v in (view, reference))
        gain_m2 += _REPORT_GAIN_M2 * (not set(reports) <= set(held_reports))
    return gain_m2


def count_revised_cells(view: TileView, reference: TileView) -> int:
    """Count the cells that `reference` has as free or occupied, and `view` as something else."""
    held_cells = reference.codes.cells
    return int(np.count_nonzero((held_cells != CELL_UNKNOWN) & (view.codes.cells != held_cells)))


@compile_kernel
def expand_table(keys: Shorts, features: Shorts, counts: Bytes) -> tuple[Shorts, Bytes, Shorts]:
    """Return a hash table's dense distances, weights and colours."""
    distances, weights, colors = patch_grid.create_patch_grid()
    for slot in range(len(keys)):
        if 0 <= keys[slot] < FINE_KEY_OFFSET:
            for patch in range(PATCH_COUNT):
                distances[keys[slot], patch] = features[slot, 0]
                weights[keys[slot], patch] = counts[slot, patch]
            for channel in range(3):
                colors[keys[slot], channel] = features[slot, 1 + channel]
    for slot in range(len(keys)):
        if keys[slot] >= FINE_KEY_OFFSET:
            for patch in range(PATCH_COUNT):
                distances[keys[slot] - FINE_KEY_OFFSET, patch] = features[slot, patch]
    return distances, weights, colors


@compile_kernel
def _occupy_cells(cells: Bytes, distances: Shorts, weights: Bytes, site: int) -> None:
    """Mark the cell of `site`, and each adjacent cell into which one of its patches reaches."""
    cells[site % CELL_COUNT] = CELL_OCCUPIED
    for patch in range(PATCH_COUNT):
        offset = distances[site, patch] + get_direction_sign(site // CELL_COUNT) * SURFACE_BIAS
        neighbor = NEIGHBORS[site, AXIS_UP if offset > 0 else AXIS_DOWN]
        if weights[site, patch] > 0 and abs(offset) > _OCCUPYING_OFFSET and neighbor != NO_SITE:
            cells[neighbor % CELL_COUNT] = CELL_OCCUPIED


@compile_kernel
def _quantize_tile(
    distances: Shorts, weights: Bytes, colors: Shorts, free_cells: Bytes, kind: int
) -> tuple[Codes, Bytes]:
    codes = np.zeros((ROW_COUNT, COLUMN_COUNT), np.int8)
    patch_grid.consolidate_layers(distances, weights, colors, codes)
    cells = np.empty(CELL_COUNT, np.uint8)
    for cell in range(CELL_COUNT):
        cells[cell] = CELL_FREE if free_cells[cell] else CELL_UNKNOWN
    weight_words = patch_grid.get_weight_words(weights)
    for site in range(SITE_COUNT):
        if weight_words[site] != 0:
            codes[site, MASK] = patch_grid.get_patch_mask(weights, site)
            _occupy_cells(cells, distances, weights, site)
            if DISTANCE_STEPS[kind] > 0:
                code = patch_grid.quantize_distance(codes, kind, distances, weights, site)
                patch_grid.quantize_site(codes, kind, distances, colors, site, code)
    limit_precision(codes, kind)
    return codes, cells


@compile_kernel
def _measure_displacement(
    codes: Codes, kind: int, other_codes: Codes, other_kind: int, site: int, patch: int
) -> int:
    """Return the distance from a patch to its nearest counterpart in the other view."""
    distance, displacement = dequantize_patch(codes, kind, site, patch), as_int(CELL_UNITS)
    for layer in range(-1, 2):
        other = as_int(NEIGHBORS[site, AXIS_UP if layer > 0 else AXIS_DOWN]) if layer else site
        if other_codes[other, MASK] >> patch & 1:
            if layer == 0 and (kind == 0 or other_kind == 0):
                return 0
            other_distance = dequantize_patch(other_codes, other_kind, other, patch)
            displacement = min(displacement, abs(other_distance + layer * CELL_UNITS - distance))
    return displacement


@compile_kernel
def _count_gained_patches(codes: Codes, kind: int, held: Codes, held_kind: int) -> float:
    count, is_full = 0.0, min(kind, held_kind) == _FULL_KIND
    min_distance = _FULL_CORRECTION_DISTANCE if is_full else _CORRECTION_DISTANCE
    for site in range(SITE_COUNT):
        for patch in range(PATCH_COUNT if codes[site, MASK] | held[site, MASK] else 0):
            if codes[site, MASK] >> patch & 1:
                displacement = _measure_displacement(codes, kind, held, held_kind, site, patch)
                if displacement > min_distance or (held_kind == 0 and kind > 0):
                    count += 1
                elif kind > held_kind:
                    count += _UPGRADE_SHARE
            elif held[site, MASK] >> patch & 1:
                displacement = _measure_displacement(held, held_kind, codes, kind, site, patch)
                count += _RETRACTION_FACTOR * (displacement > LAYER_TOLERANCE)
    return count
