"""From frames to the merged map: what is retracted, and what must stay."""

import numpy as np
import pytest

from testbed.model.rooms import (
    CORNERS,
    DIRTY,
    MODEL,
    PERSON,
    ROOM,
    create_box,
    create_sides,
    each_sensor,
    get_cells,
    measure_area,
    measure_centred_area,
)
from testbed.model.scenes import (
    GRID,
    apply_frames,
    create_floor,
    create_wall,
    render_frames,
)
from tilemesh.model.field.layout import CELL_COUNT
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.model.surface.extraction import list_patches
from tilemesh.protocol.geometry import CELL_FREE, TileGrid
from tilemesh.protocol.messages import Quality


def merge_frames(state, frames, **options):
    return apply_frames(MODEL, state, frames, retracts=True, **options)


def map_scene(scene, state=None, positions=CORNERS, **options):
    frames = render_frames(scene, positions, **options)
    return merge_frames(state or MODEL.create_state(), frames)


@each_sensor
@pytest.mark.parametrize("confirmation_count", [0, 20])
def test_departed_person_is_removed_from_one_side(sensor, confirmation_count):
    frames = render_frames(ROOM + PERSON, CORNERS, frame_count=4, **sensor)
    state = MODEL.create_state()
    for _ in range(1 + confirmation_count):
        state = merge_frames(state, frames, keep_redundant=True)
    assert measure_area(state) > 2
    state = map_scene(ROOM, state, CORNERS[:1], frame_count=32, **sensor)
    assert measure_area(state) == 0
    assert (get_cells(state)[3:5, 3:5, 1:4] == CELL_FREE).all()


def test_frames_from_before_the_read_remove_a_phantom():
    state, store = map_scene(ROOM + PERSON), SampleStore(GRID)
    for frame in render_frames(ROOM, CORNERS[:1], frame_count=60)[:30]:
        store.add_frame(frame)
    base = MODEL.build_view(state, Quality.GEOMETRY)
    store.record_view(0, base)
    novelty_m2 = store.get_novelty(0)
    store.restore_samples(0, store.take_samples(0))
    assert store.get_novelty(0) >= novelty_m2 > 2.5
    payload = MODEL.fit_delta(store.take_samples(0), base).payload
    assert store.get_novelty(0) == 0
    assert len(payload) < 120
    assert measure_area(MODEL.merge_delta(state, base, payload)) == 0


def test_two_frames_remove_nothing():
    state = map_scene(ROOM + PERSON)
    frames = render_frames(ROOM, CORNERS[:1])
    assert measure_area(merge_frames(state, frames[1:2] * 2)) == measure_area(state)
    assert measure_area(merge_frames(state, frames[1:2] * 3)) < measure_area(state)


def test_hidden_surface_stays():
    state = map_scene(ROOM + PERSON)
    merged = map_scene([*ROOM, create_wall(1.2)], state, [(0.7, 2, 1.5)], frame_count=40)
    box = (1.6, 0, 0.4), (3.4, 4, 2.6)
    assert measure_area(merged, *box) >= measure_area(state, *box) > 2


@each_sensor
@pytest.mark.parametrize("measure_area", [measure_area, measure_centred_area])
def test_thin_wall_post_and_slope_survive_grazing_rays(sensor, measure_area):
    post = create_box((1.03, 1.09), (2.03, 2.09), (0.15, 2.85))
    slope = [(x, y, 0.15 + 0.4 * y) for x in (2.6, 3.6) for y in (0, 3)]
    scene = [*ROOM, [(2.1, y, z) for y in (1, 3) for z in (0, 3)], *post, slope]
    positions = [*CORNERS, (2.0, 0.3, 1.5), (2.2, 3.8, 1.5), (3.1, 3.9, 1.7)]
    state = map_scene(scene, None, positions, **sensor)
    merged = state
    for seed, position in enumerate(positions):
        merged = map_scene(scene, merged, [position], seed=seed + 1, frame_count=40, **sensor)
        for low_x, high_x in [(0.7, 1.4), (1.9, 2.3), (2.6, 3.6)]:
            box = (low_x, 1, 0.4), (high_x, 3, 2.6)
            assert measure_area(merged, *box) >= 0.9 * measure_area(state, *box) > 0.2


def test_blocked_space_stops_being_free_until_it_is_cleared():
    state = map_scene(ROOM)
    assert (get_cells(state)[2:6, 2:6, 1:4] == CELL_FREE).all()
    state = map_scene(ROOM + create_box((1.2, 2.8), (1.2, 2.8), (0.15, 2.2)), state, CORNERS[:1])
    assert not (get_cells(state)[2:5, 2:5, 1:4] == CELL_FREE).any()
    state = map_scene(ROOM, state, frame_count=16)
    assert (get_cells(state)[2:6, 2:6, 1:4] == CELL_FREE).all()


def test_slab_on_the_floor_replaces_the_floor_in_the_same_cells():
    state = map_scene([*ROOM, create_floor(0.48)], map_scene(ROOM), frame_count=24)
    assert measure_area(state, (1, 1, 0.38), (3, 3, 0.6)) > 3.6


def create_slab_with_small_hole():
    edges = (0, 1.75, 2.25, 4)
    slab = [
        [(x, y, 0.65) for x in edges[i : i + 2] for y in edges[j : j + 2]]
        for i, j in np.ndindex(3, 3)
        if (i, j) != (1, 1)
    ]
    return slab + create_sides(edges[1:3], edges[1:3], (0.35, 0.65))


def measure_hole_radius(state):
    """Return the distance from the hole's centre to the nearest centre of a floor patch."""
    patches = list_patches(MODEL.build_view(state, Quality.GEOMETRY))
    centers = patches.centers[patches.keys // (4 * CELL_COUNT) == 4, 1:] * GRID.cell_m
    return np.abs(centers - 2).max(axis=1).min()


@each_sensor
@pytest.mark.parametrize("seed", range(3))
def test_distant_cameras_open_a_small_hole(sensor, seed):
    """From 4 m, the hole's far wall is one pixel high and gets the floor's normal."""
    scene = create_slab_with_small_hole()
    state = map_scene([create_floor(0.65)], None, [(x, y, 2.5) for x, y, _ in CORNERS])
    positions = [
        (2 + distance_m * np.cos(angle), 2 + distance_m * np.sin(angle), 1.8)
        for angle in (0.2, 1.8, 3.4, 5)
        for distance_m in (3.8, 4.1, 4.4)
    ]
    state = map_scene(scene, state, positions, seed=seed, pitches=(0,), **sensor)
    assert measure_hole_radius(state) > 0.25
    assert measure_area(state, (0, 0, 0.55), (4, 4, 0.8)) > 15


@each_sensor
@pytest.mark.parametrize("seed", range(3))
def test_level_cameras_open_a_new_small_hole(sensor, seed):
    scene = create_slab_with_small_hole()
    state = map_scene([create_floor(0.65)], None, [(x, y, 2.5) for x, y, _ in CORNERS])
    for index, (x, y) in enumerate([(2, -0.5), (4.5, 2.5), (1.5, 4.5), (-0.5, 2)]):
        options = {"seed": 10 * seed + index, "frame_count": 32, "pitches": (0,), **sensor}
        state = map_scene(scene, state, [(x, y, 2.0)], **options)
    assert measure_hole_radius(state) > 0.25
    assert measure_area(state, (0, 0, 0.55), (4, 4, 0.8)) > 15


def test_outliers_add_no_surface_and_free_no_cell_behind_a_wall():
    scene = [*ROOM, create_wall(2.2)]
    state = map_scene(scene, None, [(0.8, 2, 1.5)], frame_count=150, **DIRTY)
    assert measure_area(state, high=(2, 4, 2.6)) == measure_area(state, (2.4, 0, 0.4)) == 0
    assert not (get_cells(state)[5:] == CELL_FREE).any()


def test_rays_along_an_unseen_wall_do_not_free_its_cells():
    """The wall is at x = 2.25, in the middle of its cells, and pose noise reaches past it."""
    frames = render_frames(ROOM, [(2.24, 0.1, 1.5)], frame_count=100)
    for frame in frames:
        rays = np.indices(frame.depth.shape)[::-1].T - frame.intrinsics[2:]
        rays = np.dstack([rays / frame.intrinsics[:2], np.ones(rays.shape[:2])])
        frame.depth[(rays @ frame.rotation[0] > 0).T] = 0
    cells = get_cells(merge_frames(MODEL.create_state(), frames))
    assert (cells[3] == CELL_FREE).any()
    assert not (cells[4, 1:] == CELL_FREE).any()  # The camera itself is at y = 0.


@each_sensor
@pytest.mark.parametrize("frame_count", [2, 3])
def test_a_few_distant_frames_remove_a_fallen_deck(sensor, frame_count):
    state = map_scene([create_floor(1.15)], None, [(x, y, 2.6) for x, y, _ in CORNERS], **sensor)
    store, base = SampleStore(GRID), MODEL.build_view(state, Quality.GEOMETRY)
    store.record_view(0, base)
    for scene, count in ((create_floor(1.15), 3), (create_floor(-5), frame_count)):
        frames = render_frames(
            [scene], [(-1.4, 2, 2.3)] * 3, frame_count=32, pitches=(0,), **sensor
        )
        for index in range(count):
            store.add_frame(max(frames[32 * index :][:32], key=lambda frame: frame.rotation[0, 2]))
    payload = MODEL.fit_delta(store.take_samples(0), base).payload
    box = (0.5, 1, 1), (3.5, 3, 1.3)
    assert measure_area(MODEL.merge_delta(state, base, payload), *box) < 0.05 * 6
    assert measure_area(state, *box) > 5.5


def test_noise_adds_no_copy_of_a_ceiling_to_the_tile_below():
    """The ceiling is at the border of two tiles, and belongs to the upper one."""
    store = SampleStore(TileGrid((0, 0, 0), (1, 1, 2)))
    states = [MODEL.create_state()] * 2
    for seed in range(20):
        options = {"seed": seed, "frame_count": 16, "pitches": (0,), **DIRTY}
        for frame in render_frames([create_floor(3)], [(-1, 2, 1.8), (5, 2, 1.8)], **options):
            store.add_frame(frame)
        for tile in range(2):
            base = MODEL.build_view(states[tile], Quality.GEOMETRY)
            store.record_view(tile, base)
            if payload := MODEL.fit_delta(store.take_samples(tile), base).payload:
                states[tile] = MODEL.merge_delta(states[tile], base, payload)
    assert MODEL.build_view(states[1], Quality.GEOMETRY).evidence > 15
    assert np.mean(get_cells(states[0])[:, :, 5] == CELL_FREE) > 0.85
