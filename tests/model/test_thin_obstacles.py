"""Bars and rails that stand between a frame's rays stay mapped, until they are removed."""

from dataclasses import replace

import numpy as np
import pytest

from testbed.model.decks import BLANK, fit_delta, observe, write_store
from testbed.model.rooms import (
    CORNERS,
    MODEL,
    PERSON,
    ROOM,
    create_box,
    each_sensor,
    get_cells,
    measure_area,
)
from testbed.model.scenes import GRID, render_frames
from tilemesh.model.codec.sections import Section, join_sections, split_sections
from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.protocol.geometry import CELL_OCCUPIED
from tilemesh.protocol.messages import Quality

HALL = [[(x, y, z) for x in (-8, 12) for y in (-8, 12)] for z in (0.15, 2.85)]
NEAR_POSITIONS = [(x, y, 1.4) for x in (0.8, 3.4) for y in (0.5, 1.5, 2.5, 3.5)]


def create_grille(x):
    bars = (create_box((x, x + 0.02), (y, y + 0.02), (0, 3)) for y in np.arange(0, 4, 0.15))
    return [face for bar in bars for face in bar]


def create_rail(x):
    return create_box((x, x + 0.03), (0, 4), (1.1, 1.13))


def observe_hall(barrier, time_s, positions=NEAR_POSITIONS, **sensor):
    return observe(HALL + barrier, time_s, positions, pitches=(0,), **sensor)


def find_closed_rows(state):
    """Flag the rows of cells along y that have an obstacle at the rail's height."""
    return (get_cells(state)[:, :, 2] == CELL_OCCUPIED).any(axis=0)


each_barrier = pytest.mark.parametrize("create_barrier", [create_grille, create_rail])


@each_sensor
@each_barrier
@pytest.mark.parametrize("seed", range(3))
def test_standing_barrier_is_never_retracted(sensor, create_barrier, seed):
    """Each later scout knows the barrier only from its view."""
    random = np.random.default_rng(seed)
    barrier = create_barrier(random.uniform(1.8, 2.3))
    state = write_store(observe_hall(barrier, 10, **sensor), BLANK)
    for time_s in range(20, 320, 10):
        assert find_closed_rows(state).all(), time_s
        position = random.uniform((-3, 0, 1), (1.2, 4, 2))
        state = write_store(observe_hall(barrier, time_s, [position], **sensor), state)


@each_sensor
@each_barrier
def test_removed_barrier_is_retracted_by_near_frames(sensor, create_barrier):
    state = write_store(observe_hall(create_barrier(2.1), 10, **sensor), BLANK)
    store = SampleStore(GRID)
    store.record_view(0, MODEL.build_view(state, Quality.GEOMETRY))
    for time_s in (20, 30, 40):
        state = write_store(observe_hall([], time_s, store=store, **sensor), state)
    assert not find_closed_rows(state).any()


def test_stationary_camera_does_not_retract_a_rail_between_its_rays():
    state, store = write_store(observe_hall(create_rail(2.1), 10), BLANK), SampleStore(GRID)
    frames = render_frames(HALL, [(0.6, 2, 1.4)], frame_count=32, pitches=(0,))
    for _ in range(32):
        store.add_frame(max(frames, key=lambda frame: frame.rotation[0, 2]), time_s=20)
    assert find_closed_rows(write_store(store, state)).all()


def test_newer_free_cells_do_not_erase_a_grille_in_either_order():
    stores = observe_hall(create_grille(2.2), 10), observe_hall([], 100, [(-2, 2, 1.4)])
    deltas = [fit_delta(store, BLANK) for store in stores]
    for first, second in (deltas, deltas[::-1]):
        assert find_closed_rows(MODEL.merge_delta(MODEL.merge_delta(BLANK, *first), *second)).all()


def test_retraction_on_a_base_without_the_thin_cells_is_ignored():
    state = write_store(observe_hall(create_grille(2.2), 10), BLANK)
    older_state = replace(state, thin_cells=0)
    delta = fit_delta(observe_hall([], 20, [(0, 2, 1.4)]), older_state)
    assert not find_closed_rows(MODEL.merge_delta(older_state, *delta)).all()
    assert find_closed_rows(MODEL.merge_delta(state, *delta)).all()


@each_sensor
def test_wide_object_has_no_thin_cells(sensor):
    state = write_store(observe(ROOM + PERSON, 10, CORNERS, **sensor), BLANK)
    assert measure_area(state) > 2
    assert state.thin_cells == 0


def test_outliers_over_an_empty_floor_make_no_thin_cells():
    """Their patches would never be retracted, and so would accumulate over an incident."""
    store = SampleStore(GRID)
    for frame in render_frames(HALL, [(-1, 2, 1.4), (5, 2, 1.4)], size=(32, 24), pitches=(0,)):
        frame.depth[17, ::4] = frame.depth[19, ::4]  # As deep as the floor two rows nearer.
        store.add_frame(frame, time_s=10)
    assert write_store(store, BLANK).thin_cells == 0


@each_barrier
def test_thin_cells_are_stored_and_coded(create_barrier):
    older_state = write_store(observe_hall(create_rail(1.4), 5), BLANK)
    state = write_store(observe_hall(create_barrier(2.2), 10), older_state)
    assert state.thin_cells not in (0, older_state.thin_cells)
    assert state.to_bytes()[:2] == b"\3\0"
    assert TileState.from_bytes(state.to_bytes().rstrip(b"\0")) == state
    for quality in Quality:
        view = MODEL.build_view(state, quality)
        for reference in (None, *(MODEL.build_view(older_state, other) for other in Quality)):
            assert MODEL.decode_view(MODEL.encode_view(view, reference), quality, reference) == view


@pytest.mark.parametrize("data", [b"\1", b"\2\0\1\0", b"\x80\1", bytes(48), b"\xff" * 49])
def test_damaged_thin_cells_are_refused(data):
    base, payload = fit_delta(observe_hall([], 10, NEAR_POSITIONS[:1]), BLANK)
    sections = {**split_sections(payload, Section), Section.THIN_CELLS: data}
    with pytest.raises(MalformedDataError, match="set of cells"):
        MODEL.merge_delta(BLANK, base, join_sections(sections))
