"""Surface that has moved by 0.1 m replaces the old, and surface that has not moved stays."""

from dataclasses import replace

import numpy as np
import pytest

from testbed.model.decks import BLANK, fit_delta, write_store
from testbed.model.rooms import CORNERS, DIRTY, MODEL, create_box, create_sides, measure_area
from testbed.model.scenes import GRID, create_floor, measure_triangles, render_frames
from tilemesh.model.field.retraction import FIRST_CELL_KEY
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.messages import Quality

SLAB_XS, SLAB_YS = (1.1, 3), (1, 3.1)


def write_scene(scene, state, time_s):
    store = SampleStore(GRID)
    store.record_view(0, MODEL.build_view(state, Quality.GEOMETRY))
    for frame in render_frames(scene, CORNERS, seed=time_s, pitches=(-0.5, 0)):
        store.add_frame(frame, time_s=time_s)
    return write_store(store, state)


@pytest.mark.parametrize("z", [0.02, 0.38])
@pytest.mark.parametrize("thickness_m", [0.3, 0.2])
def test_slab_that_falls_on_mapped_floor_is_mapped(z, thickness_m):
    floor, top = [create_floor(z)], z + thickness_m
    state = write_scene(floor, BLANK, 10)
    for time_s in (100, 130):
        state = write_scene(floor + create_box((1.1, 3), (1, 3.1), (z, top)), state, time_s)
    assert measure_area(state, (1.3, 1.3, top - 0.12), (2.8, 2.8, top + 0.1)) > 0.9 * 1.5**2


def observe(scene, time_s, camera_z, state=None, height_error_m=0.0):
    """Return a store with level, noisy frames. It has read `state` before them, if given."""
    store, positions = SampleStore(GRID), [(x, y, camera_z) for x, y, _ in CORNERS]
    store.pose_error_m = abs(height_error_m)
    if state:
        store.record_view(0, MODEL.build_view(state, Quality.GEOMETRY))
    for frame in render_frames(scene, positions, seed=time_s, pitches=(0,), **DIRTY):
        position = np.add(frame.position, (0, 0, height_error_m))
        store.add_frame(replace(frame, position=position), time_s=time_s)
    return store


def map_plane(z, camera_z, slope=0.0):
    scene, state = [create_floor(z, (-1, 5), slope)], BLANK
    for time_s in (10, 40):
        state = write_store(observe(scene, time_s, camera_z), state)
    return scene, state


def create_slab(z, face_z, xs=SLAB_XS, ys=SLAB_YS):
    return create_box(xs, ys, (z, face_z))


def measure_slab_area(state, z, face_z, quality=Quality.FULL, xs=SLAB_XS, ys=SLAB_YS):
    """Return the fraction of the slab's inner face that is mapped past its middle, within 0.1 m."""
    centers, areas = measure_triangles(MODEL, state, quality)
    low, high = np.array([xs[0], ys[0]]) + 0.3, np.array([xs[1], ys[1]]) - 0.3
    is_inside = ((centers[:, :2] > low) & (centers[:, :2] < high)).all(axis=1)
    is_moved = ((centers[:, 2] - z) / (face_z - z) > 0.5) & (abs(centers[:, 2] - face_z) < 0.1)
    return abs(areas[is_inside & is_moved, 2]).sum() / np.prod(high - low)


def count_retracted_patches(store, state):
    base, payload = fit_delta(store, state)
    keys = MODEL.decode_delta(payload, base).retracted_keys if payload else []
    return np.count_nonzero(np.less(keys, FIRST_CELL_KEY))


@pytest.mark.parametrize("is_read_late", [False, True])
@pytest.mark.parametrize("seed", range(12))
def test_slab_or_sagging_ceiling_replaces_the_old_surface(seed, is_read_late):
    """The heights cover a cell. Every third case is a ceiling, and every other one has 0.1 m."""
    random, sign = np.random.default_rng(seed), -1 if seed % 3 == 2 else 1
    z = 1.25 - 0.75 * sign + 0.5 * (seed + random.random()) / 12
    face_z, camera_z = z + sign * (random.uniform(0.1, 0.35) if seed % 2 else 0.1), z + 1.4 * sign
    xs, ys = np.add(random.uniform(0.6, 1.4, (2, 1)), [0, 2]).tolist()
    scene, state = map_plane(z, camera_z)
    scene += create_slab(z, face_z, xs, ys)
    for time_s in (100, 130):
        store = observe(scene, time_s, camera_z, None if is_read_late else state)
        state = write_store(store, state)
    assert measure_slab_area(state, z, face_z, xs=xs, ys=ys) > 0.8


def create_sunken_floor(z, depth_m):
    xs, ys = (-1, *SLAB_XS, 5), (-1, *SLAB_YS, 5)
    return create_sides(SLAB_XS, SLAB_YS, (z - depth_m, z)) + [
        [(x, y, z - depth_m * (i == j == 1)) for x in xs[i : i + 2] for y in ys[j : j + 2]]
        for i, j in np.ndindex(3, 3)
    ]


@pytest.mark.parametrize("z", 0.5 + np.arange(8) / 80)
def test_floor_that_sinks_by_10_cm_is_not_drawn_as_a_rise_around_it(z):
    """The heights cover one step of a view."""
    _, state = map_plane(z, z + 1.4)
    for time_s in (100, 130):
        state = write_store(observe(create_sunken_floor(z, 0.1), time_s, z + 1.4, state), state)
    centers, areas = measure_triangles(MODEL, state, Quality.FULL)
    assert areas[centers[:, 2] > z + 0.045, 2].sum() < 1
    assert measure_slab_area(state, z, z - 0.1) > 0.5


@pytest.mark.parametrize("z", 0.5 + np.arange(4) / 40)
def test_slab_is_found_under_a_height_error_that_hides_its_rise(z):
    scene, state = map_plane(z, z + 1.4)
    scene += create_slab(z, z + 0.1)
    for time_s in (100, 130):
        state = write_store(observe(scene, time_s, z + 1.4, state, height_error_m=-0.1), state)
    assert measure_slab_area(state, z, z + 0.1) > 0.7


@pytest.mark.parametrize("z", [0.52, 0.65, 0.78, 0.91])
def test_sunken_floor_replaces_the_old_surface(z):
    _, state = map_plane(z, z + 1.4)
    scene = create_sunken_floor(z, 0.2)
    state = write_store(observe(scene, 100, z + 1.4, state), state)
    assert measure_area(state, (1.4, 1.3, z - 0.1), (2.7, 2.8, z + 0.1)) < 0.1
    state = write_store(observe(scene, 130, z + 1.4, state), state)
    assert measure_slab_area(state, z, z - 0.2) > 0.7


@pytest.mark.parametrize("z", [0.55, 0.8])
def test_slab_that_covers_the_whole_tile_replaces_the_floor(z):
    _, state = map_plane(z, z + 1.4)
    state = write_store(observe([create_floor(z + 0.2, (-1, 5))], 100, z + 1.4, state), state)
    assert measure_slab_area(state, z, z + 0.2) > 0.9


def test_slab_whose_top_is_in_the_next_tile_replaces_the_floor():
    grid, z, state = TileGrid((0, 0, 0), (1, 1, 2)), 2.98, BLANK
    floor, positions = [create_floor(z)], [(x, y, z + 1.4) for x, y, _ in CORNERS]
    for time_s, scene in ((10, floor), (100, floor + create_slab(z, z + 0.15))):
        store = SampleStore(grid)
        store.record_view(0, MODEL.build_view(state, Quality.GEOMETRY))
        for frame in render_frames(scene, positions, seed=time_s, pitches=(0,), **DIRTY):
            store.add_frame(frame, time_s=time_s)
        state = write_store(store, state)
    assert measure_slab_area(state, z, z + 0.15) > 0.8


def test_unchanged_surface_is_rarely_replaced_and_stays_within_10_cm():
    """Noise can put a step into the samples of a gentle slope."""
    counts = []
    for seed in range(12):
        z, slope = 0.5 + seed / 24, (0, 0.03, 0.15)[seed % 3]
        scene, state = map_plane(z, z + 1.8, slope)
        for time_s, read_state in ((100, state), (130, None)):
            counts.append(
                count_retracted_patches(observe(scene, time_s, z + 1.8, read_state), state)
            )
            merged = write_store(observe(scene, time_s, z + 1.8, read_state), state)
            centers, _ = measure_triangles(MODEL, merged, Quality.FULL)
            assert np.quantile(abs(centers[:, 2] - z - slope * centers[:, 0]), 0.9) < 0.1
    assert np.count_nonzero(np.greater(counts, 3)) <= 1


@pytest.mark.parametrize("height_error_m", [0.08, 0.15, -0.08])
@pytest.mark.parametrize("z", [0.55, 0.7, 0.85])
def test_declared_height_error_replaces_no_floor(z, height_error_m):
    scene, state = map_plane(z, z + 1.4)
    store = observe(scene, 100, z + 1.4, state, height_error_m)
    assert count_retracted_patches(store, state) <= 8


@pytest.mark.parametrize(("first_s", "second_s"), [(100, 103), (103, 100), (100, 100)])
def test_concurrent_replacements_leave_no_hole(first_s, second_s):
    scene, state = map_plane(0.6, 2)
    scene += create_slab(0.6, 0.78)
    deltas = [fit_delta(observe(scene, time_s, 2, state), state) for time_s in (first_s, second_s)]
    for base, payload in deltas:
        state = MODEL.merge_delta(state, base, payload)
        assert measure_slab_area(state, 0.6, 0.78) > 0.9


def test_older_frames_of_the_floor_do_not_replace_a_slab():
    floor = [create_floor(0.6, (-1, 5))]
    state = write_store(observe(floor + create_slab(0.6, 0.78), 100, 2), BLANK)
    assert count_retracted_patches(observe(floor, 20, 2), state) > 30
    assert measure_slab_area(write_store(observe(floor, 20, 2), state), 0.6, 0.78) > 0.9
    assert measure_slab_area(write_store(observe(floor, 200, 2), state), 0.6, 0.78) < 0.1


def test_refused_replacement_is_fitted_again():
    scene, state = map_plane(0.6, 2)
    store = observe(scene + create_slab(0.6, 0.75), 100, 2, state)
    store.restore_samples(0, store.take_samples(0))
    assert measure_slab_area(write_store(store, state), 0.6, 0.75) > 0.9


@pytest.mark.parametrize("quality", [Quality.GEOMETRY, Quality.FULL])
def test_restored_view_keeps_its_slab_against_a_backlog(quality):
    floor, ancestor = map_plane(0.6, 2)
    lost_state = write_store(observe(floor + create_slab(0.6, 0.78), 100, 2), ancestor)
    view = MODEL.build_view(lost_state, quality)
    state = MODEL.merge_view(ancestor, ancestor, view, is_newer=True, observed_s=200)
    assert measure_slab_area(write_store(observe(floor, 70, 2), state), 0.6, 0.78) > 0.9


@pytest.mark.parametrize("z", [0.55, 0.65, 0.75, 0.85])
def test_slab_is_a_gain_for_the_reader_of_a_full_view(z):
    scene, state = map_plane(z, z + 1.4)
    merged = write_store(observe(scene + create_slab(z, z + 0.1), 100, z + 1.4), state)
    assert MODEL.measure_gain(*(MODEL.build_view(s, Quality.FULL) for s in (merged, state))) > 2
