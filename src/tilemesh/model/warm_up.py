"""Loads every model kernel, so that forked processes share the compiled code."""

from dataclasses import replace
from functools import partial

import numpy as np

from tilemesh.model.appearance.blocks import Appearance, list_blocks
from tilemesh.model.appearance.store import AppearanceStore
from tilemesh.model.field.cell_sets import (
    convert_to_mask,
)
from tilemesh.model.field.layout import (
    CELL_COUNT,
    FIRST_LEVEL_SITE,
    ROW_COUNT,
    get_direction_sign,
)
from tilemesh.model.field.site_codes import COLUMN_COUNT, FULL_MASK, MASK, SiteCodes
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.field.views import TileView
from tilemesh.model.findings.detector import PersonDetector
from tilemesh.model.kernel import ignore_operations
from tilemesh.model.sampling.changed_cells import spread_contradictions
from tilemesh.model.sampling.mapped_tile import list_view_patches
from tilemesh.model.sampling.moved_surface import add_residuals, match_replacements
from tilemesh.model.sampling.packed_samples import pack_samples
from tilemesh.model.sampling.sample_store import SampleStore, TileSamples
from tilemesh.model.sampling.thin_returns import list_thin_patch_cells
from tilemesh.model.sampling.tile_borders import mark_duplicates, transfer_samples
from tilemesh.model.scene_model import SceneModel
from tilemesh.model.verification.codec import decode_values, encode_values
from tilemesh.model.verification.layer import Verdict, pack_values, unpack_values
from tilemesh.model.verification.store import VerificationStore
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, TILE_CELLS, TileGrid
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.protocol.messages import Quality

_GRID = TileGrid((0, 0, 0), (1, 1, 1))


def load_kernels() -> None:
    """Map one small frame from end to end. This compiles the kernels if Numba's cache is cold."""
    load_geometry_kernels()
    load_appearance_kernels()
    load_surface_kernels()
    load_verification_kernels()
    load_finding_kernels()


def load_geometry_kernels() -> None:
    """Code first, so that `load_appearance_kernels` in another process compiles the sampling."""
    model = SceneModel()
    base = model.build_view(model.create_state(), Quality.GEOMETRY)
    model.encode_view(base)
    store, _ = _sample_frame(model)
    store.evict_cache_entry()  # The frame goes into the crossing log.
    store.record_view(0, base)
    store.restore_samples(0, store.take_samples(0))
    store.get_novelty(0)
    pack_samples(TileSamples(), ignore_operations)
    view = model.build_view(_fit_state(model, store), Quality.FULL)
    model.encode_view(replace(view, appearance=Appearance.from_blocks(1, list_blocks(view.codes))))
    _sample_frame(model)[0].record_view(0, view)  # The frame votes on mapped patches.
    get_direction_sign(0)


def load_appearance_kernels() -> None:
    model = SceneModel()
    store, appearance_store = _sample_frame(model)
    while appearance_store.train_batch():
        pass
    state = _fit_state(model, store)
    base, evidence = (model.build_view(state, q) for q in (Quality.GEOMETRY, Quality.EVIDENCE))
    payload = model.appearance.create_delta(appearance_store.take_features(0), 1, evidence).payload
    view = model.build_view(model.merge_delta(state, evidence, payload), Quality.FULL)
    model.decode_view(model.encode_view(view, base), Quality.FULL, base)
    model.measure_gain(view, base)
    surface = model.extract_surface(_GRID, 0, view)
    surface.sample_colors(np.arange(1), surface.vertices[:1])


def load_surface_kernels() -> None:
    """Load what follows a first merge, without waiting for a trained appearance."""
    model = SceneModel()
    state = _fit_state(model, _sample_frame(model)[0])
    view = model.build_view(state, Quality.FULL)
    surface = model.extract_surface(_GRID, 0, view)
    surface.sample_colors(np.arange(1), surface.vertices[:1])
    model.appearance.measure_gain(create_floor_view(), None)
    patches = list_view_patches(view.codes.to_dense(), int(view.quality))
    retraction = TileSamples(retracted_patches=patches)
    model.merge_delta(state, view, model.fit_delta(retraction, view).payload)
    spread_contradictions(patches, np.zeros(CELL_COUNT, np.uint8), convert_to_mask(0))
    list_thin_patch_cells(patches, convert_to_mask(0))
    samples = TileSamples().patches
    mark_duplicates(samples, patches, samples, 0)
    transfer_samples(samples, patches, 0)
    add_residuals(patches, samples, 1, 0, convert_to_mask(0), patches)
    match_replacements(patches, samples)


def load_verification_kernels() -> None:
    store, depth = VerificationStore(_GRID), 32 / np.indices((24, 32), np.float32)[0].clip(12.5)
    pose = np.array([0, 2, 1.0]), np.array([[0.0, 0, 1], [-1, 0, 0], [0, -1, 0]])
    color = np.zeros((*depth.shape, 3), np.uint8)
    store.add_frame(0.0, SensorFrame(depth, color, *pose, (32, 32, 15.5, 0), 6))
    store.list_needs()
    store.release_page()
    decode_values(encode_values(unpack_values(b"")))


def load_finding_kernels() -> None:
    depth, color = np.ones((24, 32), np.float32), np.zeros((24, 32, 3), np.uint8)
    frame = SensorFrame(depth, color, np.zeros(3), np.eye(3), (32, 32, 15.5, 11.5), 6, depth)
    PersonDetector(_GRID, 0).add_frame(0.0, frame)


def create_floor_view() -> TileView:
    """Return a view of textured, verified floor below free cells, without sampling or training."""
    cells, codes = (
        np.full(TILE_CELLS, CELL_FREE, np.uint8),
        np.zeros((ROW_COUNT, COLUMN_COUNT), "i1"),
    )
    cells[:, :, 0] = CELL_OCCUPIED
    codes[FIRST_LEVEL_SITE + np.flatnonzero(cells == CELL_OCCUPIED), MASK] = FULL_MASK
    site_codes = SiteCodes.from_dense(codes, cells.ravel())
    blocks, verdicts = list_blocks(site_codes), unpack_values(b"").copy()
    blocks["weights"], verdicts[:, :, 0] = 1, Verdict.FLAT
    appearance = Appearance.from_blocks(1, blocks)
    return TileView(Quality.FULL, site_codes, appearance, verification=pack_values(verdicts))


def _sample_frame(model: SceneModel) -> tuple[SampleStore, AppearanceStore]:
    depth = np.full((24, 32), 2, np.float32)
    color = np.random.default_rng(0).integers(256, size=(*depth.shape, 3), dtype=np.uint8)
    frame = SensorFrame(depth, color, np.array([2, 2, 0.5]), np.eye(3), (32, 32, 15.5, 11.5), 6)
    store = SampleStore(_GRID)
    appearance_store = model.appearance.create_store(1, store.estimate_surface)
    store.add_frame(frame, partial(appearance_store.add_samples, 0.0), 0.0)
    return store, appearance_store


def _fit_state(model: SceneModel, store: SampleStore) -> TileState:
    state = TileState.from_bytes(model.create_state().to_bytes())
    base = model.build_view(state, Quality.GEOMETRY)
    return model.merge_delta(state, base, model.fit_delta(store.take_samples(0), base).payload)
