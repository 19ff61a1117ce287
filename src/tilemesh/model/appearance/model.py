"""The operations on appearance sections, each charged by operation count."""

from collections.abc import Callable
from typing import Final, NamedTuple

import numpy as np

from tilemesh.model.appearance import hash_table, selection
from tilemesh.model.appearance.blocks import (
    BLOCK_OPERATIONS,
    NO_APPEARANCE,
    Appearance,
    align_blocks,
    create_blocks,
    join_blocks,
    list_blocks,
    merge_blocks,
    quantize_blocks,
)
from tilemesh.model.appearance.codec import AppearanceCodec, AppearanceContext
from tilemesh.model.appearance.layout import LEVEL_STARTS
from tilemesh.model.appearance.store import AppearanceStore
from tilemesh.model.codec.sections import Section, join_sections
from tilemesh.model.field.cell_sets import CellSet
from tilemesh.model.field.layout import SITE_COUNT
from tilemesh.model.field.site_codes import DELTA_KIND, SiteCodes
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import ChargeOperations, Records, Shorts
from tilemesh.model.weights import Weights
from tilemesh.protocol.messages import Quality

MAX_DELTA_BYTES: Final = 1500
"""A longer log entry would delay the geometry behind it."""
_LEGIBLE_WEIGHT: Final = 16
"""Until the map has this much evidence for a marking, every look at it is sent."""


class AppearanceDelta(NamedTuple):
    payload: bytes
    """Empty if the features are not worth a write."""
    sent_blocks: Records
    deferred_blocks: Records
    """Those that are worth sending, but did not fit, are bulk, or are markings without surface."""
    map_coverage: float
    """That of the base once the delta is merged; see `selection.measure_coverage`."""
    has_due_markings: bool
    """Some markings did not fit."""
    unmapped_count: int
    """Of the markings for which the base has no surface."""


class AppearanceModel:
    def __init__(self, weights: Weights, charge_operations: ChargeOperations) -> None:
        self._layers = weights.appearance_layers
        self._codec = AppearanceCodec(weights.appearance_contexts, charge_operations)
        self._charge_operations = charge_operations

    def create_store(self, step: int, estimate_surface: Callable[[int], Shorts]) -> AppearanceStore:
        return AppearanceStore(self._layers, step, estimate_surface, self._charge_operations)

    def create_delta(
        self,
        features: Records,
        step: int,
        base: TileView,
        includes_bulk: bool = True,
        picture_cells: CellSet = 0,
    ) -> AppearanceDelta:
        """Select and code the trained `features` that improve on the evidence view `base`."""
        blocks = align_blocks(features, list_blocks(base.codes))
        evidence, is_marking = _load_evidence(base), selection.find_markings(blocks, picture_cells)
        has_site = align_blocks(blocks, create_blocks(features["site"]))["weights"][:, 0] > 0
        unmapped_markings = features[selection.find_markings(features, picture_cells) & ~has_site]
        quantize_blocks(blocks, step, True)
        profits = selection.estimate_profits(blocks, evidence, step)
        self._charge_operations(9 * BLOCK_OPERATIONS * len(blocks) + 24 * SITE_COUNT)
        is_kept = profits > 0
        map_weights = evidence["weights"][:, 0]
        is_due = (blocks["weights"][:, 0] // 2 >= map_weights) | (map_weights < _LEGIBLE_WEIGHT)
        is_due &= is_marking & is_kept
        rows, payload = np.flatnonzero(is_kept & (is_due | includes_bulk)), b""
        if not is_due.any() and profits[rows].sum() < selection.WRITE_BITS:
            rows, is_kept = rows[:0], is_kept & (not includes_bulk)
        while len(rows) and not payload:
            sent = _spread_blocks(step, blocks[rows], base.codes)
            context = AppearanceContext(DELTA_KIND, base.codes, base.appearance)
            if len(section := self._codec.encode(sent, context)) > MAX_DELTA_BYTES:
                rows = rows[: max(1, int(0.9 * len(rows) * MAX_DELTA_BYTES / len(section)))]
            else:
                payload = join_sections({Section.APPEARANCE: section})
                merge_blocks(evidence, sent.copy_blocks())
        is_kept[rows] = False
        return AppearanceDelta(
            payload,
            blocks[rows],
            join_blocks(blocks[is_kept], unmapped_markings),
            selection.measure_coverage(evidence),
            bool((is_kept & is_due).any()),
            len(unmapped_markings),
        )

    def decode_delta(self, section: bytes, base: TileView) -> Appearance:
        return self._codec.decode(
            section, AppearanceContext(DELTA_KIND, base.codes, base.appearance)
        )

    def merge_delta(self, table: bytes, geometry: SiteCodes, delta: Appearance) -> bytes:
        """Return `table` with `delta`, and without the blocks that `geometry` no longer has."""
        step, blocks = self._read_blocks(table, geometry)
        merge_blocks(blocks, align_blocks(delta.copy_blocks(), list_blocks(geometry)))
        self._charge_operations(len(blocks) * (3 * BLOCK_OPERATIONS + hash_table.LOOKUP_OPERATIONS))
        return hash_table.build_table(min(filter(None, (step, delta.step))), blocks)

    def build_view(self, table: bytes, geometry: SiteCodes, quality: Quality) -> Appearance:
        if not table or quality == Quality.GEOMETRY:
            return NO_APPEARANCE
        step, blocks = self._read_blocks(table, geometry)
        self._charge_operations(2 * BLOCK_OPERATIONS * len(blocks))
        if quality == Quality.EVIDENCE:
            return Appearance.from_blocks(0, quantize_blocks(blocks, 0, True))
        quantize_blocks(blocks, step, False)
        for entry_count in LEVEL_STARTS[:0:-1]:
            blocks["features"][:, entry_count:] = 0
            appearance = Appearance.from_blocks(step, blocks)
            if self._codec.can_encode(appearance, geometry):
                return appearance
        return NO_APPEARANCE

    def encode_view(self, view: TileView, reference: TileView | None) -> bytes:
        return self._codec.encode(view.appearance, get_view_context(view, reference))

    def decode_view(self, section: bytes, view: TileView, reference: TileView | None) -> Appearance:
        """`view` holds the geometry that came with `section`."""
        return self._codec.decode(section, get_view_context(view, reference))

    def measure_gain(self, view: TileView, reference: TileView | None) -> float:
        """Return the error that a full view removes per byte: about 1 if it is worth a message."""
        if not view.appearance.step:
            return 0.0
        blocks, held = view.appearance.copy_blocks(), get_view_context(view, reference).reference
        self._charge_operations(2 * BLOCK_OPERATIONS * len(blocks))
        held_blocks = align_blocks(held.copy_blocks(), create_blocks(blocks["site"]))
        return selection.measure_view_gain(blocks, held_blocks, view.appearance.step)

    def has_new_markings(self, view: TileView, reference: TileView | None) -> bool:
        """Return whether the full `view` shows high contrast where `reference` does not."""
        blocks, held = view.appearance.copy_blocks(), get_view_context(view, reference).reference
        self._charge_operations(3 * BLOCK_OPERATIONS * len(blocks))
        held_blocks = align_blocks(held.copy_blocks(), create_blocks(blocks["site"]))
        return bool((selection.find_markings(blocks) & ~selection.find_markings(held_blocks)).any())

    def _read_blocks(self, table: bytes, geometry: SiteCodes) -> tuple[int, Records]:
        stored = hash_table.read_table(table)
        blocks = align_blocks(stored.copy_blocks(), list_blocks(geometry))
        block_operations = BLOCK_OPERATIONS + hash_table.LOOKUP_OPERATIONS
        self._charge_operations(block_operations * len(blocks) + len(table) + 10 * SITE_COUNT)
        return stored.step, blocks


def _load_evidence(base: TileView) -> Records:
    return base.appearance.copy_blocks() if base.appearance else list_blocks(base.codes)


def _spread_blocks(step: int, subset: Records, geometry: SiteCodes) -> Appearance:
    """Return the blocks of `geometry`, absent except for `subset`."""
    blocks = list_blocks(geometry)
    blocks[np.searchsorted(blocks["site"], subset["site"])] = subset
    return Appearance.from_blocks(step, blocks)


def get_view_context(view: TileView, reference: TileView | None) -> AppearanceContext:
    held = NO_APPEARANCE if reference is None else reference.appearance
    return AppearanceContext(view.quality, view.codes, held)
