import gc
import tracemalloc
from dataclasses import replace

import numpy as np
import pytest

from testbed.model.scenes import GRID, collect_samples, create_floor, create_wall, render_frames
from tilemesh.model.field.layout import CELL_COUNT, CELL_POSITIONS, CELL_UNITS, SURFACE_BIAS
from tilemesh.model.sampling.frame_sampling import fit_planes
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.model.scene_model import WORKING_MEMORY_BYTES, SceneModel
from tilemesh.model.warm_up import load_kernels
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.messages import Quality
from tilemesh.world.sensor.camera import unproject_frame

ROOM = [create_floor(0.15), create_floor(2.85), create_wall(0.2), create_wall(3.6)]
POSITIONS = [(1.2, 1, 1.5), (2.6, 3, 1.5), (1.2, 3, 1.5), (2.6, 1, 1.5)]


def add_frames(store, frames):
    counts = [store.add_frame(frame) for frame in frames]
    return sum(count.observed for count in counts), sum(count.redundant for count in counts)


def test_plane_fit_matches_least_squares():
    depth = np.random.default_rng(0).uniform(2, 3, (3, 3)).astype(np.float32)
    rows, columns = np.indices((3, 3)).reshape(2, -1) - 1
    design = np.column_stack([np.ones(9), columns, rows])
    plane, (squared_error,), *_ = np.linalg.lstsq(design, 1 / depth.ravel())
    expected = [*plane, np.sqrt(squared_error / 6) / plane[0]]
    np.testing.assert_allclose(fit_planes(1 / depth)[1, 1], expected, rtol=1e-4)


@pytest.mark.parametrize("size", [(64, 48), (150, 101)])
def test_patches_match_a_numpy_binning_of_the_points(size):
    frames = render_frames([create_floor(0.3, slope=0.04)], POSITIONS, size=size, pose_noise_m=0)
    points = np.concatenate([unproject_frame(frame)[0] for frame in frames])
    columns = (points[:, :2] * 4).astype(int).clip(0, 15) @ [16, 1]
    expected_z = np.bincount(columns, points[:, 2]) / np.bincount(columns)
    patches = collect_samples(frames).patches
    patches = patches[patches["key"] // (4 * CELL_COUNT) == 4]
    patches = patches[patches["weight"] > 8]
    cells = CELL_POSITIONS[patches["key"] // 4 % CELL_COUNT]
    x, y = 2 * cells[:, 0] + (patches["key"] >> 1 & 1), 2 * cells[:, 1] + (patches["key"] & 1)
    z = (cells[:, 2] + 0.5 + (patches["distance"] + SURFACE_BIAS) / CELL_UNITS) / 2
    assert len(patches) == 256
    np.testing.assert_allclose(z, expected_z[16 * x + y], atol=0.012)


@pytest.mark.parametrize("keep_redundant", [False, True])
def test_every_sample_is_counted_once(keep_redundant):
    model, store = SceneModel(), SampleStore(GRID, keep_redundant)
    state = model.create_state()
    observed_total = resolved_total = 0
    for seed, position in enumerate(POSITIONS):
        observed, redundant = add_frames(store, render_frames(ROOM, [position], seed))
        store.restore_samples(0, store.take_samples(0))
        base = model.build_view(state, Quality.GEOMETRY)
        redundant += store.record_view(0, base)
        observed_total += observed
        resolved_total += redundant
        assert observed_total == resolved_total + store.sample_count
        if seed == 1:
            resolved_total += store.shed_samples(0)
            continue
        samples = store.take_samples(0)
        fitted = model.fit_delta(samples, base, keep_redundant)
        assert fitted.sample_count + fitted.redundant_count == samples.sample_count
        resolved_total += samples.sample_count
        state = model.merge_delta(state, base, fitted.payload)
    assert observed_total == resolved_total > 0
    assert store.sample_count == 0
    assert store.list_tiles() == []


@pytest.mark.parametrize("keep_redundant", [False, True])
def test_patrol_of_mapped_space_is_silent_but_new_surface_is_not(keep_redundant):
    model = SceneModel()
    blank = model.build_view(model.create_state(), Quality.GEOMETRY)
    payload = model.fit_delta(collect_samples(render_frames(ROOM, POSITIONS)), blank).payload
    state = model.merge_delta(model.create_state(), blank, payload)
    store = SampleStore(GRID, keep_redundant)
    store.record_view(0, model.build_view(state, Quality.GEOMETRY))
    add_frames(store, render_frames(ROOM, POSITIONS, seed=1, frame_count=30))
    assert store.get_novelty(0) < 0.15
    shelf = [(x, y, 0.8) for x in (1.5, 2.5) for y in (1.5, 2.5)]
    add_frames(store, render_frames([*ROOM, shelf], POSITIONS[:1], seed=2))
    assert store.get_novelty(0) == pytest.approx(1, abs=0.3)


def test_shed_and_restored_evidence_is_novel_again():
    store, frames = SampleStore(GRID), render_frames(ROOM, POSITIONS[:1])
    add_frames(store, frames)
    novelty_m2 = store.get_novelty(0)
    store.restore_samples(0, store.take_samples(0))
    assert store.get_novelty(0) == novelty_m2 > 30
    store.shed_samples(0)
    assert store.get_novelty(0) == 0
    add_frames(store, frames)
    assert store.get_novelty(0) == novelty_m2


@pytest.mark.parametrize("depth_m", [0, -1, np.nan, np.inf, 1e30])
def test_ray_without_a_usable_return_marks_no_surface(depth_m):
    (frame, *_) = render_frames(ROOM, POSITIONS[:1])
    samples = collect_samples([replace(frame, depth=np.full_like(frame.depth, depth_m))])
    assert samples.sample_count == len(samples.patches) == 0
    assert samples.free_cells.any() == (depth_m > 0)


@pytest.mark.parametrize("coordinate", [-50, 1e30, np.nan])
def test_frame_outside_the_grid_is_ignored(coordinate):
    (frame, *_) = render_frames(ROOM, POSITIONS[:1])
    counts = SampleStore(GRID).add_frame(replace(frame, position=np.full(3, coordinate)))
    assert counts == (0, 0, [], ())


@pytest.mark.fresh_process
def test_store_accounts_for_its_memory_and_forgets_old_tiles():
    load_kernels()
    frames, tile_count = render_frames(ROOM, POSITIONS[:1], frame_count=2), 256
    gc.collect()
    tracemalloc.start()
    store = SampleStore(TileGrid((0, 0, 0), (tile_count, 1, 1)))
    for tile in range(tile_count):
        for frame in frames:
            store.add_frame(replace(frame, position=np.add(frame.position, (4 * tile, 0, 0))))
    full_bytes, full_traced_bytes = store.nbytes, tracemalloc.get_traced_memory()[0]
    for tile in store.list_tiles():
        store.take_samples(tile)
    traced_bytes = tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    assert full_traced_bytes <= full_bytes < 1.2 * full_traced_bytes
    assert traced_bytes < 1.05 * store.nbytes < 420_000


@pytest.mark.fresh_process
def test_calls_stay_within_the_working_memory():
    load_kernels()
    model, store = SceneModel(), SampleStore(GRID, keep_redundant=True)
    frames = render_frames(ROOM, POSITIONS)
    large_frame, _ = render_frames(ROOM, POSITIONS[:1], frame_count=1, size=(320, 240))
    add_frames(store, [*frames, large_frame])
    state, samples = model.create_state(), collect_samples(frames)
    base = model.build_view(state, Quality.GEOMETRY)
    payload = model.fit_delta(samples, base).payload
    state = model.merge_delta(state, base, payload)
    view = model.build_view(state, Quality.FULL)
    for call in (
        lambda: store.add_frame(frames[0]),
        lambda: store.add_frame(large_frame),
        lambda: model.fit_delta(samples, view, keep_redundant=True),
        lambda: model.merge_delta(state, base, payload),
        lambda: model.decode_view(model.encode_view(view), Quality.FULL),
        lambda: model.measure_gain(model.build_view(state, Quality.FULL), view),
    ):
        tracemalloc.start()
        call()
        peak_bytes = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
        assert 20_000 < peak_bytes <= WORKING_MEMORY_BYTES
