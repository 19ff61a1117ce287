"""The model's public operations, each charged by operation count."""

import copy
from dataclasses import replace
from typing import Final, NamedTuple

import numpy as np

from tilemesh.model.appearance.blocks import CONFIDENCE_WEIGHTS, Appearance
from tilemesh.model.appearance.model import AppearanceModel
from tilemesh.model.codec import retraction_codec, time_codec
from tilemesh.model.codec.cell_set_codec import (
    decode_cell_set,
    decode_timed_cell_set,
    encode_cell_set,
    encode_timed_cell_set,
)
from tilemesh.model.codec.sections import (
    CELL_SECTION_BYTES,
    MAX_FRAMING_BYTES,
    Section,
    join_sections,
    split_sections,
)
from tilemesh.model.codec.tile_codec import NO_REFERENCE, Codec, Content
from tilemesh.model.field import (
    observation_times,
    open_holes,
    restored_views,
    retraction,
    small_holes,
    training,
    views,
)
from tilemesh.model.field.cell_sets import (
    CellSet,
    convert_to_mask,
    create_cell_set,
)
from tilemesh.model.field.layout import CELL_COUNT, FIRST_LEVEL_KEY, PATCH_COUNT, SITE_COUNT
from tilemesh.model.field.merge import merge_codes
from tilemesh.model.field.observation_times import DeltaTimes
from tilemesh.model.field.open_holes import LEVEL_KEYS
from tilemesh.model.field.restored_views import Ordering, Source
from tilemesh.model.field.site_codes import BLANK_CODES, DELTA_KIND, SiteCodes
from tilemesh.model.field.tile_state import (
    FORMAT_VERSION,
    THIN_CELL_VERSION,
    TIMED_VERSION,
    TileState,
    compute_digest,
)
from tilemesh.model.field.view_difference import deduplicate_weights
from tilemesh.model.field.views import TileView
from tilemesh.model.findings import reports
from tilemesh.model.findings.reports import TileFindings
from tilemesh.model.kernel import ChargeOperations, Integers, ignore_operations
from tilemesh.model.legacy import view_ordering
from tilemesh.model.merge_rules import load_merge_rule
from tilemesh.model.sampling import coverage, mapped_tile
from tilemesh.model.sampling.thin_returns import list_thin_patch_cells
from tilemesh.model.sampling.tile_samples import TileSamples
from tilemesh.model.surface import extraction
from tilemesh.model.surface.extraction import Surface
from tilemesh.model.verification import codec as verdict_codec
from tilemesh.model.verification import layer
from tilemesh.model.verification.layer import Verdicts
from tilemesh.model.weights import Weights, load_weights
from tilemesh.protocol.geometry import CELL_FREE, CELL_UNKNOWN, TileGrid
from tilemesh.protocol.messages import MAX_PAYLOAD_BYTES, Quality
from tilemesh.protocol.pose_error import NO_POSE_ERROR, PoseError

WORKING_MEMORY_BYTES: Final = 250_000
"""The peak transient memory of any one call, except `extract_surface`, which no drone runs."""

_MERGE_SETUP_OPERATIONS: Final = 70 * SITE_COUNT
"""Calibrated by instruction count against the dense merge; see
journal/replication/decisions/apply-cost.md."""
_RETRACTION_CODING_OPERATIONS: Final = 80 * SITE_COUNT
_RETRACTION_MERGE_OPERATIONS: Final = 60 * SITE_COUNT
_GAP_REMOVAL_OPERATIONS: Final = 160 * SITE_COUNT
_MAX_GEOMETRY_BYTES: Final = MAX_PAYLOAD_BYTES - MAX_FRAMING_BYTES - time_codec.MAX_SECTION_BYTES
_VIEW_BLOCK_WEIGHTS: Final = CONFIDENCE_WEIGHTS[5]
"""The least evidence that covers every level of a block. A full view omits the true evidence."""
_SECTION_FRAMING_BYTES: Final = 4
_BLANK_VIEW: Final = TileView(Quality.EVIDENCE, BLANK_CODES)


class FittedDelta(NamedTuple):
    payload: bytes
    """Empty if the samples add nothing to the base."""
    sample_count: int
    redundant_count: int


class DecodedDelta(NamedTuple):
    retracted_keys: Integers
    remaining_base: TileView
    """The base without the retracted patches, on which `codes` were fitted."""
    codes: SiteCodes
    appearance: Appearance
    times: DeltaTimes | None
    thin_cells: CellSet
    pose_error: PoseError = NO_POSE_ERROR
    hole_keys: Integers = retraction.NO_KEYS
    verdicts: Verdicts | None = None
    doubted_cells: CellSet = 0
    doubt_tick: int = 0
    findings: TileFindings | None = None


class SceneModel:
    """Stateless and thread-safe. Arbitrary bytes can only raise `MalformedDataError`."""

    def __init__(
        self,
        merge_rule: str = "prior",
        charge_operations: ChargeOperations = ignore_operations,
        weights: Weights | None = None,
    ) -> None:
        self._weights = weights or load_weights()
        self._codec = Codec(self._weights.context_networks, charge_operations)
        self._rule = load_merge_rule(merge_rule)
        self._charge_operations = charge_operations
        self.appearance = AppearanceModel(self._weights, charge_operations)
        name = f"{self._weights.digest} {merge_rule}"
        textured_name = f"{name} {self._weights.appearance_digest}"
        names = (
            f"{textured_name} {FORMAT_VERSION}",
            f"{textured_name} {THIN_CELL_VERSION}",
            f"{textured_name} {TIMED_VERSION}",
            textured_name,
            name,
        )
        self.accepted_hashes = tuple(compute_digest(item.encode()) for item in names)
        """Also those of the earlier releases, the newest first."""
        self.model_hash = self.accepted_hashes[0]
        self._ordering: Ordering = restored_views
        self._can_grow_table = self._has_verification = True

    def select_release(self, model_hash: int) -> "SceneModel":
        """Return a model that merges as the release of the accepted `model_hash` did."""
        model = copy.copy(self)
        model._ordering = restored_views if model_hash == self.model_hash else view_ordering
        model._can_grow_table = model_hash in self.accepted_hashes[:2]
        model._has_verification = model_hash == self.model_hash
        return model

    def create_state(self) -> TileState:
        return TileState.create_blank()

    def fit_delta(
        self,
        samples: TileSamples,
        base: TileView,
        keep_redundant: bool = False,
        pose_error: PoseError = NO_POSE_ERROR,
    ) -> FittedDelta:
        """Train on `samples`. Only with `keep_redundant` are patches of `base` sent again."""
        keys = retraction.select_held_keys(base, samples.retracted_patches["key"])
        remaining_base = retraction.retract_from_view(base, keys)
        codes, blocked_keys, kept = self._fit_codes(samples, remaining_base, keep_redundant)
        sections = {Section.GEOMETRY: b""}
        if codes != BLANK_CODES:
            content = Content(DELTA_KIND, codes)
            sections[Section.GEOMETRY] = self._codec.encode(
                content, _get_content(remaining_base), _MAX_GEOMETRY_BYTES
            )
        sections[Section.THIN_CELLS] = encode_cell_set(self._fit_thin_cells(samples, codes, base))
        if len(keys) or len(blocked_keys):
            self._charge_operations(_RETRACTION_CODING_OPERATIONS)
            sections[Section.RETRACTION] = retraction_codec.encode_retraction(
                np.concatenate([keys, blocked_keys]), retraction.list_keys(base)
            )
        times = DeltaTimes(
            observation_times.find_site_ticks(kept.patches, codes.sites),
            samples.free_cells[codes.cells == CELL_FREE].astype(np.int64),
            samples.retraction_tick,
        )
        sections[Section.TIMES] = time_codec.encode_times(times, Section.RETRACTION in sections)
        if sections[Section.TIMES]:
            sections[Section.CLOSED_HOLES] = encode_cell_set(self._find_closed_holes(codes, base))
            hole_keys = open_holes.select_hole_keys(
                samples.open_patches["key"], remaining_base.codes, codes, self._charge_operations
            )
            sections[Section.OPEN_HOLES] = retraction_codec.encode_retraction(hole_keys, LEVEL_KEYS)
            sections[Section.RETRACTION_TIMES] = time_codec.encode_patch_ticks(
                keys, samples.retracted_patches, samples.retraction_ticks
            )
        if samples.doubted_cells:
            cells = samples.doubted_cells & layer.find_verified_cells(base.verification)
            sections[Section.DOUBTED_CELLS] = encode_timed_cell_set(cells, samples.latest_tick)
        if any(sections.values()):
            sections[Section.POSE_ERROR] = pose_error.to_bytes()
        payload = join_sections(sections)
        if len(payload) > MAX_PAYLOAD_BYTES:
            if len(keys):  # The scout finds the other half again after its next read.
                half, ticks = slice(len(samples.retracted_patches) // 2), samples.retraction_ticks
                samples = replace(
                    samples,
                    retracted_patches=samples.retracted_patches[half],
                    retraction_ticks=None if ticks is None else ticks[half],
                )
                return self.fit_delta(samples, base, keep_redundant, pose_error)
            sections = {key: sections[key] for key in (Section.GEOMETRY, Section.POSE_ERROR)}
            sections[Section.TIMES] = time_codec.encode_times(times, has_retraction=False)
            payload = join_sections(sections)
        return FittedDelta(payload, kept.sample_count, samples.sample_count - kept.sample_count)

    def encode_verdicts(self, verdicts: Verdicts, pose_error: PoseError = NO_POSE_ERROR) -> bytes:
        """Return the payload of a delta that verifies floor. It is valid on any base."""
        self._charge_operations(verdict_codec.CODING_OPERATIONS)
        data = verdict_codec.encode_verdicts(verdicts)
        return join_sections(
            {Section.POSE_ERROR: pose_error.to_bytes(), Section.VERIFICATION: data}
        )

    def encode_findings(self, findings: TileFindings) -> bytes:
        """Return the payload of a delta with reports or searched floor. It is valid on any base."""
        self._charge_operations(reports.MERGE_OPERATIONS)
        return join_sections({Section.FINDINGS: reports.encode_findings(findings)})

    def decode_delta(self, payload: bytes, base: TileView) -> DecodedDelta:
        sections = split_sections(payload, Section)
        keys, codes = retraction.NO_KEYS, BLANK_CODES
        if Section.RETRACTION in sections:
            self._charge_operations(_RETRACTION_CODING_OPERATIONS)
            base_keys = retraction.list_keys(base)
            keys = retraction_codec.decode_retraction(sections[Section.RETRACTION], base_keys)
            base = retraction.retract_from_view(base, keys)
        if Section.GEOMETRY in sections:
            codes = self._codec.decode(sections[Section.GEOMETRY], DELTA_KIND, _get_content(base))
        appearance = self.appearance.decode_delta(sections.get(Section.APPEARANCE, b""), base)
        times = None
        if Section.TIMES in sections:
            times = time_codec.decode_times(sections[Section.TIMES], codes, len(keys) > 0)
            hole_cells = decode_cell_set(sections.get(Section.CLOSED_HOLES, b""))
            times = times._replace(hole_cells=hole_cells)
            if data := sections.get(Section.RETRACTION_TIMES):
                times = times._replace(patch_ticks=time_codec.decode_patch_ticks(data, keys))
        thin_cells = decode_cell_set(sections.get(Section.THIN_CELLS, b""))
        pose_error = PoseError.from_bytes(sections.get(Section.POSE_ERROR, b""))
        hole_keys = retraction.NO_KEYS
        if data := sections.get(Section.OPEN_HOLES):
            self._charge_operations(_RETRACTION_CODING_OPERATIONS)
            hole_keys = retraction_codec.decode_retraction(data, LEVEL_KEYS)
        verdicts, doubt = None, decode_timed_cell_set(sections.get(Section.DOUBTED_CELLS, b""))
        if data := sections.get(Section.VERIFICATION):
            self._charge_operations(2 * verdict_codec.CODING_OPERATIONS)
            verdicts = verdict_codec.decode_verdicts(data)
        data = sections.get(Section.FINDINGS)
        return DecodedDelta(
            keys,
            base,
            codes,
            appearance,
            times,
            thin_cells,
            pose_error,
            hole_keys,
            verdicts,
            *doubt,
            reports.decode_findings(data) if data else None,
        )

    def merge_delta(
        self, state: TileState, base: TileView, payload: bytes, *, is_in_view: bool = False
    ) -> TileState:
        """Return the next version of `state`. `base` is the view that `payload` was fitted on.

        If `is_in_view`, `state` has merged a view that includes the delta, and that view prevails.
        """
        source = Source.DELTA_IN_VIEW if is_in_view else Source.DELTA
        delta = self.decode_delta(payload, base)
        merged = self._update_findings(self._merge_decoded(state, base, delta, source), delta)
        return self._update_verification(state, merged, delta) if self._has_verification else merged

    def merge_view(
        self,
        state: TileState,
        ancestor: TileState,
        view: TileView,
        *,
        is_newer: bool,
        observed_s: int | None = None,
        compares_verdicts: bool = False,
    ) -> TileState:
        """Return `state` with the difference of `view` from `ancestor`, an earlier `state`.

        Without `compares_verdicts`, the whole tile is unverified, as logs of earlier releases need.
        """
        geometry = self._build_geometry(ancestor, Quality.EVIDENCE)
        base = TileView(Quality.EVIDENCE, geometry, thin_cells=ancestor.thin_cells)
        state, keys, codes, times = self._ordering.convert_view(
            state, ancestor, base, view, is_newer=is_newer, observed_s=observed_s
        )
        self._charge_operations(2 * _RETRACTION_CODING_OPERATIONS)
        blocks = view.appearance.copy_blocks()
        blocks["weights"] = np.minimum(blocks["weights"], _VIEW_BLOCK_WEIGHTS)
        step = view.appearance.step
        appearance = Appearance.from_blocks(step, blocks) if step else Appearance()
        delta = DecodedDelta(keys, _BLANK_VIEW, codes, appearance, times, view.thin_cells)
        state = self._merge_decoded(state, base, delta, Source.VIEW)
        findings = reports.decode_findings(view.findings) if view.findings else None
        state = self._update_findings(state, delta._replace(findings=findings))
        if not self._has_verification:
            return state
        self._charge_operations(2 * layer.MERGE_OPERATIONS)
        values = layer.unpack_values(view.verification if compares_verdicts else b"")
        records = layer.merge_view_values(state.verification, values, state.restored_tick + 1)
        return replace(state, verification=records)

    def _update_findings(self, state: TileState, delta: DecodedDelta) -> TileState:
        """Merge those of `delta`. Where it retracts surface or free space, the search is void."""
        data, keys = state.findings, delta.retracted_keys
        if data and len(keys):
            self._charge_operations(reports.MERGE_OPERATIONS)
            first_key = retraction.FIRST_CELL_KEY
            cells = np.where(keys < first_key, keys // PATCH_COUNT % CELL_COUNT, keys - first_key)
            data = reports.clear_searched_columns(data, cells)
        if delta.findings:
            self._charge_operations(reports.MERGE_OPERATIONS)
            data = reports.merge_findings(data, delta.findings)
        return state if data == state.findings else replace(state, findings=data)

    def _update_verification(
        self, previous: TileState, state: TileState, delta: DecodedDelta
    ) -> TileState:
        """Merge the verdicts of `delta`, and unverify floor that it removes, moves or doubts."""
        records, times = state.verification, delta.times
        if delta.verdicts:
            self._charge_operations(layer.MERGE_OPERATIONS)
            records = layer.merge_verdicts(records, delta.verdicts)
        if delta.doubted_cells:
            self._charge_operations(layer.MERGE_OPERATIONS)
            records = layer.clear_cells(records, delta.doubted_cells, delta.doubt_tick)
        if times and state.data != previous.data:
            self._charge_operations(8 * (previous.slot_count + state.slot_count))
            is_removed = views.mark_floor_patches(previous) & ~views.mark_floor_patches(state)
            floor_keys = delta.retracted_keys - FIRST_LEVEL_KEY
            is_removed.flat[floor_keys[(floor_keys >= 0) & (floor_keys < is_removed.size)]] = True
            if is_removed.any():
                self._charge_operations(layer.MERGE_OPERATIONS)
                tick = max(times.retraction_tick, *times.free_ticks, *times.site_ticks, 0)
                records = layer.clear_patches(records, is_removed, int(tick))
        return replace(state, verification=records)

    def _merge_decoded(
        self, state: TileState, base: TileView, delta: DecodedDelta, source: Source
    ) -> TileState:
        keys, remaining_base, codes, appearance, times, thin_cells, pose_error, *_ = delta
        state = replace(state, pose_error=state.pose_error.merge_error(pose_error))
        # The votes of a scout that did not know a cell to be thin are too weak for a retraction.
        if unknown_cells := state.thin_cells & ~base.thin_cells:
            is_kept = ~retraction.find_thin_sites(keys // PATCH_COUNT, unknown_cells)
            if times is not None and times.patch_ticks is not None:
                is_patch_kept = is_kept[keys < retraction.FIRST_CELL_KEY]
                times = times._replace(patch_ticks=times.patch_ticks[is_patch_kept])
            keys = keys[is_kept]
        state = replace(state, thin_cells=state.thin_cells | thin_cells)
        table, data, is_in_view = state.appearance, state.data, source is Source.DELTA_IN_VIEW
        if times is not None:
            self._charge_operations(observation_times.ORDERING_OPERATIONS)
            if state.restored_tick:
                self._charge_operations(_GAP_REMOVAL_OPERATIONS)
            if is_in_view:
                codes, times = observation_times.remove_contradictions(state, codes, times)
            state, keys, codes = self._ordering.order_delta(state, base, keys, codes, times, source)
        has_removals = len(keys) > 0 or state.data != data
        if state.data != data:
            self._charge_operations(_GAP_REMOVAL_OPERATIONS)
        if len(keys):
            self._charge_operations(150 * len(keys) + _RETRACTION_MERGE_OPERATIONS)
            state = retraction.retract_from_state(state, base, keys)
        if codes != BLANK_CODES or not (appearance or delta.verdicts or delta.findings):
            site_operations = 600 * codes.site_count + 20 * base.codes.site_count
            self._charge_operations(site_operations + _MERGE_SETUP_OPERATIONS)
            merged = merge_codes(
                state, remaining_base, codes, self._rule, can_grow=self._can_grow_table
            )
            state = deduplicate_weights(state, merged) if is_in_view else merged
        if len(delta.hole_keys) and delta.times is not None:
            state, has_removals = self._open_holes(state, delta, delta.times), True
        if appearance or (table and has_removals):
            geometry = self._build_geometry(state, Quality.EVIDENCE)
            table = self.appearance.merge_delta(table, geometry, appearance)
        return replace(state, appearance=table, thin_cells=state.thin_cells | thin_cells)

    def build_view(self, state: TileState, quality: Quality) -> TileView:
        codes = self._build_geometry(state, quality)
        appearance = self.appearance.build_view(state.appearance, codes, quality)
        thin_cells = state.thin_cells if quality == Quality.GEOMETRY else 0
        self._charge_operations(layer.MERGE_OPERATIONS // 2 * bool(state.verification))
        verification, findings = layer.build_view_data(state.verification), state.findings
        if findings and quality == Quality.GEOMETRY:  # Searched floor would add a third to these.
            self._charge_operations(reports.MERGE_OPERATIONS)
            findings = reports.remove_searched_cells(findings)
        return TileView(Quality(quality), codes, appearance, thin_cells, verification, findings)

    def encode_view(self, view: TileView, reference: TileView | None = None) -> bytes:
        appearance = self.appearance.encode_view(view, reference)
        max_bytes = MAX_PAYLOAD_BYTES - MAX_FRAMING_BYTES - len(appearance)
        sections = {Section.APPEARANCE: appearance}
        if view.verification != (reference or _BLANK_VIEW).verification:
            self._charge_operations(verdict_codec.CODING_OPERATIONS)
            data = verdict_codec.encode_values(layer.unpack_values(view.verification))
            sections[Section.VERIFICATION] = data
            max_bytes -= len(data) + _SECTION_FRAMING_BYTES
        if view.findings != (reference or _BLANK_VIEW).findings:
            sections[Section.FINDINGS] = data = view.findings or reports.EMPTY_SECTION
            max_bytes -= len(data) + _SECTION_FRAMING_BYTES
        if view.quality == Quality.GEOMETRY:
            changed_cells = view.thin_cells ^ (reference or _BLANK_VIEW).thin_cells
            sections[Section.THIN_CELLS] = encode_cell_set(changed_cells)
            max_bytes -= CELL_SECTION_BYTES
        geometry = self._codec.encode(_get_content(view), _get_content(reference), max_bytes)
        return join_sections({Section.GEOMETRY: geometry, **sections})

    def decode_view(
        self, data: bytes, quality: Quality, reference: TileView | None = None
    ) -> TileView:
        has_thin_cells = quality == Quality.GEOMETRY
        extra_section = Section.THIN_CELLS if has_thin_cells else Section.APPEARANCE
        layers = Section.VERIFICATION, Section.FINDINGS
        sections = split_sections(data, (Section.GEOMETRY, extra_section, *layers))
        geometry = sections.get(Section.GEOMETRY, b"")
        codes = self._codec.decode(geometry, quality, _get_content(reference))
        view, section = TileView(Quality(quality), codes), sections.get(Section.APPEARANCE, b"")
        appearance = self.appearance.decode_view(section, view, reference)
        thin_cells = decode_cell_set(sections.get(Section.THIN_CELLS, b""))
        if has_thin_cells and reference:
            thin_cells ^= reference.thin_cells
        verification = (reference or _BLANK_VIEW).verification
        if data := sections.get(Section.VERIFICATION, b""):
            self._charge_operations(2 * verdict_codec.CODING_OPERATIONS)
            verification = layer.pack_values(verdict_codec.decode_values(data))
        findings = (reference or _BLANK_VIEW).findings
        if data := sections.get(Section.FINDINGS, b""):
            reports.decode_findings(findings := b"" if data == reports.EMPTY_SECTION else data)
        return TileView(view.quality, codes, appearance, thin_cells, verification, findings)

    def decode_geometry(self, data: bytes, quality: Quality) -> TileView:
        """Decode only the cells and the surface of a whole view. Its appearance takes longer."""
        return self.decode_view(split_sections(data, Section).get(Section.GEOMETRY, b""), quality)

    def measure_gain(self, view: TileView, reference: TileView | None) -> float:
        """Return the nominal m2 of new or corrected surface for a reader that holds `reference`."""
        self._charge_operations(100 * view.codes.site_count + 8 * SITE_COUNT)
        return views.measure_gain(view, reference or _BLANK_VIEW)

    def extract_surface(self, grid: TileGrid, tile: int, view: TileView) -> Surface:
        return extraction.extract_surface(grid, tile, view, self._weights)

    def _build_geometry(self, state: TileState, quality: Quality) -> SiteCodes:
        codes = views.build_view(state, quality).codes
        self._charge_operations(400 * codes.site_count + 16 * SITE_COUNT)
        return codes

    def _find_closed_holes(self, codes: SiteCodes, base: TileView) -> CellSet:
        self._charge_operations(small_holes.SITE_OPERATIONS * codes.site_count + 8 * SITE_COUNT)
        return create_cell_set(
            small_holes.find_closed_holes(codes.to_dense(), base.codes.to_dense(), base.codes.cells)
        )

    def _open_holes(self, state: TileState, delta: DecodedDelta, times: DeltaTimes) -> TileState:
        """Retract the floor in the holes of the merged `delta`, as of its newest evidence."""
        tick = max(times.site_ticks.max(initial=0), times.free_ticks.max(initial=0))
        keys = open_holes.list_cover_keys(delta.hole_keys, delta.remaining_base.codes, delta.codes)
        view = TileView(Quality.GEOMETRY, self._build_geometry(state, Quality.GEOMETRY))
        hole_times = DeltaTimes(times.site_ticks[:0], times.free_ticks[:0], int(tick))
        self._charge_operations(observation_times.ORDERING_OPERATIONS + _GAP_REMOVAL_OPERATIONS)
        state, keys, _ = observation_times.order_delta(state, view, keys, BLANK_CODES, hole_times)
        keys = retraction.select_held_keys(view, keys)
        return retraction.retract_from_state(state, view, keys) if len(keys) else state

    def _fit_thin_cells(self, samples: TileSamples, codes: SiteCodes, base: TileView) -> CellSet:
        """Return the new thin cells that hold a patch of the delta's `codes` or of `base`."""
        if not samples.thin_cells:
            return 0
        thin_cells, thin_mask = 0, convert_to_mask(samples.thin_cells)
        for kind, site_codes in (Content(DELTA_KIND, codes), _get_content(base)):
            patches = mapped_tile.list_view_patches(site_codes.to_dense(), int(kind))
            thin_cells |= create_cell_set(list_thin_patch_cells(patches, thin_mask))
            self._charge_operations(4 * SITE_COUNT + 30 * len(patches))
        return thin_cells & ~base.thin_cells

    def _fit_codes(
        self, samples: TileSamples, base: TileView, keep_redundant: bool
    ) -> tuple[SiteCodes, Integers, TileSamples]:
        """Return the geometry, the keys of the free cells that it blocks, and its samples."""
        base_codes, base_kind = base.codes.to_dense(), int(base.quality)
        mapped, _ = coverage.build_coverage(mapped_tile.list_view_patches(base_codes, base_kind))
        classes = coverage.classify_patches(samples.patches, mapped)
        is_kept = classes != coverage.EXPLAINED if keep_redundant else classes <= coverage.SUPPORTED
        kept = samples.select_patches(
            is_kept | np.isin(samples.patches["key"], samples.replacement_keys)
        )
        free_cells = ((samples.free_cells > 0) & (base.codes.cells == CELL_UNKNOWN)).view(np.uint8)
        codes, cells = training.fit_codes(
            kept.patches, free_cells, base_codes, base_kind, self._rule.uses_prior
        )
        blocked_keys = retraction.find_blocked_cells(codes, cells, base.codes.cells)
        self._charge_operations(
            (250 + coverage.CLASSIFY_OPERATIONS) * len(samples.patches) + 82 * SITE_COUNT
        )
        return SiteCodes.from_dense(codes, cells), blocked_keys, kept


def _get_content(view: TileView | None) -> Content:
    return NO_REFERENCE if view is None else Content(view.quality, view.codes)
