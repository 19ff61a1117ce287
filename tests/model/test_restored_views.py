"""A view restores what a state lacks, and loses no hazard to a delta of unknown order."""

import numpy as np
import pytest

from testbed.model.decks import (
    BLANK,
    DECK,
    HOLED_DECK,
    fit_delta,
    measure_hole_cover,
    observe,
    write_store,
)
from testbed.model.late_reads import create_holed_deck
from testbed.model.rooms import (
    CORNERS,
    MODEL,
    ROOM,
    create_box,
    create_sides,
    get_cells,
    measure_area,
)
from testbed.model.scenes import GRID, create_floor, measure_triangles, render_frames
from tilemesh.model.field.layout import CELL_COUNT, FIRST_LEVEL_KEY, FIRST_LEVEL_SITE
from tilemesh.model.field.observation_times import get_cell_observation_times, get_observation_time
from tilemesh.model.field.retraction import list_keys
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.protocol.geometry import CELL_FREE
from tilemesh.protocol.messages import Quality

GROUND = [create_floor(0.15)]
SPAN = 0.8, 3.2

each_order = pytest.mark.parametrize("is_view_first", [True, False])
each_source = pytest.mark.parametrize("is_deck_in_view", [True, False])
each_quality = pytest.mark.parametrize("quality", [Quality.GEOMETRY, Quality.FULL])


def merge_state(state, ancestor, viewed_state, quality=Quality.GEOMETRY, is_newer=True):
    view = MODEL.build_view(viewed_state, quality)
    return MODEL.merge_view(state, ancestor, view, is_newer=is_newer)


@each_quality
def test_view_restores_a_blank_tile(quality):
    state = write_store(observe(HOLED_DECK, 100), BLANK)
    restored = merge_state(BLANK, BLANK, state, quality)
    assert np.array_equal(get_cells(restored), get_cells(state))
    assert MODEL.measure_gain(*(MODEL.build_view(s, quality) for s in (state, restored))) < 0.1


@each_quality
def test_newer_view_opens_a_hole_and_adds_rubble(quality):
    deck = write_store(observe(DECK, 10), BLANK)
    holed_deck = write_store(observe(HOLED_DECK, 100), deck)
    assert measure_hole_cover(merge_state(deck, deck, holed_deck, quality)) == (0, 0)

    room = write_store(observe(ROOM, 10, CORNERS), BLANK)
    rubble = create_box((1.2, 2.8), (1.2, 2.8), (0.15, 2.2))
    state, box = write_store(observe(ROOM + rubble, 100, CORNERS), room), ((1, 1, 0.4), (3, 3, 2.4))
    restored = merge_state(room, room, state, quality)
    assert measure_area(restored, *box) > 0.95 * measure_area(state, *box) > 5


def test_view_leaves_a_hole_open_that_was_merged_since():
    deck = write_store(observe(DECK, 10), BLANK)
    holed_deck = write_store(observe(HOLED_DECK, 20), BLANK)
    assert measure_hole_cover(merge_state(holed_deck, BLANK, deck)) == (0, 0)


def test_view_of_another_history_leaves_a_hole_open():
    deck = write_store(observe(DECK, 10), BLANK)
    holed_deck = write_store(observe(HOLED_DECK, 100), deck)
    assert measure_hole_cover(merge_state(holed_deck, holed_deck, deck, is_newer=False)) == (0, 0)


@each_quality
@pytest.mark.parametrize("is_newer", [True, False])
def test_only_a_newer_delta_closes_a_hole_of_the_view(quality, is_newer):
    deck = write_store(observe(DECK, 10), BLANK)
    view = MODEL.build_view(write_store(observe(HOLED_DECK, 100), deck), quality)
    state = MODEL.merge_view(BLANK, BLANK, view, is_newer=is_newer, observed_s=100)
    restored = MODEL.merge_delta(state, *fit_delta(observe(DECK, 10), BLANK))
    assert measure_hole_cover(restored) == (0, 0)
    assert measure_hole_cover(write_store(observe(DECK, 120), state))[0] > 2.2


@pytest.mark.parametrize(
    ("is_in_view", "observed_s"),
    [(True, 100), (False, 100), (True, None), (False, None)],
)
def test_older_delta_leaves_the_rubble_of_the_view(is_in_view, observed_s):
    room = write_store(observe(ROOM, 10, CORNERS), BLANK)
    rubble = create_box((1.2, 2.8), (1.2, 2.8), (0.15, 2.2))
    state, box = write_store(observe(ROOM + rubble, 100, CORNERS), room), ((1, 1, 0.4), (3, 3, 2.4))
    delta = fit_delta(observe(ROOM, 10, CORNERS), BLANK)
    view = MODEL.build_view(state, Quality.GEOMETRY)
    merged = MODEL.merge_view(BLANK, BLANK, view, is_newer=True, observed_s=observed_s)
    restored = MODEL.merge_delta(merged, *delta, is_in_view=is_in_view)
    assert measure_area(restored, *box) > 0.95 * measure_area(state, *box) > 5


def test_delta_within_an_undated_view_leaves_its_rubble():
    room = write_store(observe(ROOM, 10, CORNERS), BLANK)
    rubble = create_box((1.2, 2.8), (1.2, 2.8), (0.15, 2.2))
    state, box = write_store(observe(ROOM + rubble, 100, CORNERS), room), ((1, 1, 0.4), (3, 3, 2.4))
    delta = fit_delta(observe(ROOM, 10, CORNERS), BLANK)
    restored = MODEL.merge_delta(merge_state(BLANK, BLANK, state), *delta, is_in_view=True)
    assert measure_area(restored, *box) > 0.95 * measure_area(state, *box) > 5


@pytest.mark.parametrize("observed_s", [10, 110])
def test_backlog_adds_rubble_that_fell_after_the_views_frames(observed_s):
    """A restarted tablet sends the time at which it stored the view as `observed_s`."""
    room = write_store(observe(ROOM, 10, CORNERS), BLANK)
    view = MODEL.build_view(room, Quality.GEOMETRY)
    recovered = MODEL.merge_view(BLANK, BLANK, view, is_newer=True, observed_s=observed_s)
    scene, box = ROOM + create_box((1.2, 2.8), (1.2, 2.8), (0.15, 2.2)), ((1, 1, 0.4), (3, 3, 2.4))
    expected_m2, actual_m2 = (
        measure_area(write_store(observe(scene, 100, CORNERS), state), *box)
        for state in (room, recovered)
    )
    assert actual_m2 > 0.9 * expected_m2 > 5


def merge_view_and_backlog(viewed_scene, viewed_s, backlog_scene, backlog_s, is_view_first):
    """Some other part of the view's tile was observed at 200 s."""
    view = MODEL.build_view(write_store(observe(viewed_scene, viewed_s), BLANK), Quality.GEOMETRY)
    backlog = observe(backlog_scene, backlog_s)
    state = BLANK if is_view_first else write_store(backlog, BLANK)
    state = MODEL.merge_view(state, BLANK, view, is_newer=True, observed_s=200)
    return write_store(backlog, state) if is_view_first else state


def create_rubble(seed):
    """Return a block of at most 0.8 m on `DECK`, and a box around it."""
    random = np.random.default_rng(seed)
    (x, y), (width, depth) = random.uniform(1, 1.7, 2), random.uniform(0.9, 1.4, 2)
    block = create_box((x, x + width), (y, y + depth), (1.15, random.uniform(1.65, 1.95)))
    return DECK + block, ((0.8, 0.8, 1.55), (3.3, 3.3, 2.2))


def measure_level_area(state, low, high):
    centers, area_vectors = measure_triangles(MODEL, state)
    is_selected = np.abs(area_vectors).argmax(axis=1) == 2
    is_selected &= ((centers > low) & (centers < high)).all(axis=1)
    return np.linalg.norm(area_vectors[is_selected], axis=1).sum()


def list_surface_cells(state):
    return MODEL.build_view(state, Quality.GEOMETRY).codes.sites % CELL_COUNT


def check_obstacle_stays(state, scene):
    """Every wall of `scene` is mapped, and no cell with its surface is free."""
    expected = write_store(observe(scene, 100), BLANK)
    keys, expected_keys = (list_keys(MODEL.build_view(s, Quality.FULL)) for s in (state, expected))
    wall_keys = expected_keys[expected_keys < FIRST_LEVEL_KEY]
    assert len(wall_keys) > 10
    assert np.isin(wall_keys, keys).all()
    assert not (get_cells(state).ravel()[list_surface_cells(expected)] == CELL_FREE).any()


@each_order
@pytest.mark.parametrize("is_rubble_in_view", [True, False])
@pytest.mark.parametrize("seed", range(4))
def test_rubble_stays(seed, is_rubble_in_view, is_view_first):
    scene, _ = create_rubble(seed)
    observations = (scene, 100, DECK, 10) if is_rubble_in_view else (DECK, 10, scene, 100)
    check_obstacle_stays(merge_view_and_backlog(*observations, is_view_first), scene)


@each_order
@pytest.mark.parametrize("is_rubble_in_view", [True, False])
@pytest.mark.parametrize("x", [0.9, 1.6, 2.9])
def test_tall_rubble_stays(x, is_rubble_in_view, is_view_first):
    scene = GROUND + create_box((x, x + 1.3), (1.1, 2.4), (0.15, 2.1))
    observations = (scene, 100, GROUND, 10) if is_rubble_in_view else (GROUND, 10, scene, 100)
    check_obstacle_stays(merge_view_and_backlog(*observations, is_view_first), scene)


@each_order
@pytest.mark.parametrize("has_rubble", [True, False])
def test_only_a_later_observation_decides_a_dispute(has_rubble, is_view_first):
    rubble = GROUND + create_box((1.2, 2.8), (1.2, 2.8), (0.15, 1.3))
    scene, top = rubble if has_rubble else GROUND, ((1.6, 1.6, 1.1), (2.4, 2.4, 1.5))
    state = merge_view_and_backlog(rubble, 100, GROUND, 10, is_view_first)
    state = TileState.from_bytes(state.to_bytes())
    for time_s, is_later in ((150, False), (199, False), (230, True)):
        state = write_store(observe(scene, time_s), state)
        assert (measure_area(state, *top) > 0.5) == (is_later and has_rubble)
        assert (get_cells(state)[3:5, 3:5, 2] == CELL_FREE).any() == (is_later and not has_rubble)


@pytest.mark.parametrize("seed", range(12))
def test_unordered_evidence_yields_no_floor_and_no_free_cell_that_either_side_denies(seed):
    random = np.random.default_rng(seed)
    z, (x, y), size_m = (
        random.uniform(0.8, 1.9),
        random.uniform(0.3, 1.9, 2),
        random.uniform(1.6, 2),
    )
    xs, ys = (x, x + size_m), (y, y + size_m)
    scene = GROUND + create_box(xs, ys, (random.choice([0.15, z - 0.2]), z))
    observations = [(scene, random.integers(200)), (GROUND, random.integers(200))]
    viewed, backlog = observations[:: random.choice([1, -1])]
    state = merge_view_and_backlog(*viewed, *backlog, is_view_first=random.random() < 0.5)
    sites = MODEL.build_view(
        write_store(observe(*observations[0]), BLANK), Quality.FULL
    ).codes.sites
    assert np.count_nonzero(sites >= FIRST_LEVEL_SITE) > 40
    assert not (get_cells(state).ravel()[sites % CELL_COUNT] == CELL_FREE).any()
    low, high = (x + 0.3, y + 0.3, z - 0.1), (xs[1] - 0.3, ys[1] - 0.3, z + 0.1)
    assert measure_level_area(state, low, high) == 0


@pytest.mark.parametrize("observed_s", [200, None])
def test_restored_view_gives_no_cell_an_observation_time(observed_s):
    view = MODEL.build_view(write_store(observe(HOLED_DECK, 100), BLANK), Quality.GEOMETRY)
    state = MODEL.merge_view(BLANK, BLANK, view, is_newer=True, observed_s=observed_s)
    assert not get_cell_observation_times(state).any()
    assert get_observation_time(state) == (observed_s or 0)


@each_order
@pytest.mark.parametrize("z", [0.75, 1.15, 1.4])
def test_backlog_does_not_restore_a_low_deck(z, is_view_first):
    deck = [create_floor(z), create_floor(z - 0.2), *GROUND]
    state = merge_view_and_backlog(GROUND, 100, deck, 10, is_view_first)
    assert measure_area(state, (0.5, 0.5, z - 0.1), (3.5, 3.5, z + 0.1)) == 0


@pytest.mark.parametrize("z", [0.75, 1.15, 1.4])
def test_backlog_widens_a_hole_in_a_low_deck_of_the_view(z):
    small, wide = (GROUND + create_holed_deck(z, x, x, size) for x, size in ((1.7, 0.9), (1, 2)))
    state = merge_view_and_backlog(small, 10, wide, 100, is_view_first=True)
    assert measure_level_area(state, (1.3, 1.3, z - 0.1), (2.7, 2.7, z + 0.1)) < 0.05


@pytest.mark.parametrize("seed", range(4))
def test_later_observation_removes_rubble_of_the_view(seed):
    scene, box = create_rubble(seed)
    expected = write_store(observe(DECK, 300), write_store(observe(scene, 100), BLANK))
    state = write_store(observe(DECK, 300), merge_view_and_backlog(scene, 100, DECK, 10, True))
    assert measure_area(state, *box) <= measure_area(expected, *box) + 0.1


@each_order
@pytest.mark.parametrize("is_hole_in_view", [True, False])
@pytest.mark.parametrize("ground", [[], [create_floor(0.15)]], ids=["deep", "shallow"])
def test_hole_stays_open(ground, is_hole_in_view, is_view_first):
    holed = HOLED_DECK + ground
    observations = (holed, 100, DECK, 10) if is_hole_in_view else (DECK, 10, holed, 100)
    expected = write_store(observe(holed, 100), write_store(observe(DECK, 10), BLANK))
    state = merge_view_and_backlog(*observations, is_view_first)
    assert measure_hole_cover(state) == measure_hole_cover(expected) == (0, 0)


def create_deck(z):
    return [*create_box(SPAN, SPAN, (z - 0.2, z)), [(x, y, z - 0.2) for x in SPAN for y in SPAN]]


def measure_kept_area(support, z, positions, is_deck_in_view, is_view_first):
    """Return the m2 that remain of a deck at `z` that stood at 10 s and had fallen at 100 s."""
    stores = [SampleStore(GRID), SampleStore(GRID)]
    for store, scene, time_s in zip(
        stores, (support + create_deck(z), support), (10, 100), strict=True
    ):
        for frame in render_frames(scene, positions, pitches=(-0.9, 0, 0.9)):
            store.add_frame(frame, time_s=time_s)
    viewed, backlog = stores if is_deck_in_view else reversed(stores)
    view = MODEL.build_view(write_store(viewed, BLANK), Quality.GEOMETRY)
    state = BLANK if is_view_first else write_store(backlog, BLANK)
    state = MODEL.merge_view(state, BLANK, view, is_newer=True, observed_s=200)
    state = write_store(backlog, state) if is_view_first else state
    return measure_area(state, (1, 1, z - 0.1), (3, 3, z + 0.1))


def list_outer_positions(*heights_m):
    return [(x, y, z) for x, y in ((0.3, 0.3), (3.7, 3.7)) for z in heights_m]


@each_order
@each_source
@pytest.mark.parametrize("z", [1.2, 1.7])
@pytest.mark.parametrize("is_seen_from_outside", [False, True])
def test_fallen_deck_of_a_shaft_is_no_block(
    is_seen_from_outside, z, is_deck_in_view, is_view_first
):
    positions = [(1.5, 1.5, z + 1.2), (2.5, 2.5, z + 1.2), (2, 2, z - 1)]
    positions += list_outer_positions(1.5) * is_seen_from_outside
    shaft = create_sides(SPAN, SPAN, (-6, 6))
    assert measure_kept_area(shaft, z, positions, is_deck_in_view, is_view_first) < 0.1


@each_order
@pytest.mark.parametrize("z", [1.2, 1.7])
def test_fallen_deck_on_a_column_is_no_block(z, is_view_first):
    column = create_sides((1.8, 2.2), (1.8, 2.2), (-6, z - 0.2))
    positions = list_outer_positions(z + 1.2, z - 0.9)
    assert measure_kept_area(column, z, positions, True, is_view_first) < 0.1


@each_order
@each_source
def test_small_fallen_deck_near_the_floor_below_stays_away(is_deck_in_view, is_view_first):
    positions = list_outer_positions(2.3)
    assert measure_kept_area(GROUND, 1.15, positions, is_deck_in_view, is_view_first) < 0.1
