"""The operations on appearance sections, each charged by operation count."""

from typing import Final, NamedTuple

import numpy as np

from tilemesh.model.appearance import hash_table, selection
from tilemesh.model.appearance.blocks import (
    BLOCK_OPERATIONS,
    NO_APPEARANCE,
    Appearance,
    align_blocks,
    create_blocks,
    list_blocks,
    merge_blocks,
    quantize_blocks,
)
from tilemesh.model.appearance.codec import AppearanceCodec, AppearanceContext
from tilemesh.model.appearance.layout import LEVEL_STARTS
from tilemesh.model.appearance.store import AppearanceStore
from tilemesh.model.codec.sections import Section, join_sections
from tilemesh.model.field.layout import SITE_COUNT
from tilemesh.model.field.site_codes import DELTA_KIND, SiteCodes
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import ChargeOperations, Records
from tilemesh.model.weights import Weights
from tilemesh.protocol.messages import Quality

MAX_DELTA_BYTES: Final = 1500
"""A longer log entry would delay the geometry behind it."""


class AppearanceDelta(NamedTuple):
    payload: bytes
    """Empty if the features are not worth a write."""
    sent_blocks: Records
    deferred_blocks: Records
    """Those that are worth sending, but did not fit."""
    map_evidence: Appearance
    """That of the base, once the delta is merged."""


class AppearanceModel:
    def __init__(self, weights: Weights, charge_operations: ChargeOperations) -> None:
        self._layers = weights.appearance_layers
        self._codec = AppearanceCodec(weights.appearance_contexts, charge_operations)
        self._charge_operations = charge_operations

    def create_store(self, step: int) -> AppearanceStore:
        return AppearanceStore(self._layers, step, self._charge_operations)

    def create_delta(self, features: Records, step: int, base: TileView) -> AppearanceDelta:
        """Select and code the trained `features` that improve on the evidence view `base`."""
        blocks = quantize_blocks(align_blocks(features, list_blocks(base.codes)), step, True)
        profits = selection.estimate_profits(blocks, _load_evidence(base), step)
        self._charge_operations(6 * BLOCK_OPERATIONS * len(blocks) + 24 * SITE_COUNT)
        if profits[profits > 0].sum() < selection.WRITE_BITS:
            return AppearanceDelta(b"", blocks[:0].copy(), blocks[:0].copy(), base.appearance)
        blocks = blocks[profits > 0]
        context, count = AppearanceContext(DELTA_KIND, base.codes, base.appearance), len(blocks)
        while True:
            sent = _spread_blocks(step, blocks[:count], base.codes)
            if len(section := self._codec.encode(sent, context)) <= MAX_DELTA_BYTES:
                break
            count = max(1, int(0.9 * count * MAX_DELTA_BYTES / len(section)))
        evidence = _load_evidence(base)
        merge_blocks(evidence, sent.copy_blocks())
        return AppearanceDelta(
            join_sections({Section.APPEARANCE: section}),
            blocks[:count],
            blocks[count:],
            Appearance.from_blocks(0, quantize_blocks(evidence, 0, True)),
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
