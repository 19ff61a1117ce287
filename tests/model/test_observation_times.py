"""Older evidence never undoes newer, in whichever order the deltas arrive."""

import contextlib

import msgspec
import numpy as np
import pytest

from testbed.model.decks import (
    ABOVE_DECK,
    BLANK,
    DECK,
    HOLED_DECK,
    fit_delta,
    measure_hole_cover,
    observe,
    write_store,
)
from testbed.model.rooms import (
    CORNERS,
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
from testbed.model.scenes import GRID, create_floor, render_frames
from tilemesh.model.codec.sections import Section, join_sections, split_sections
from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.observation_times import get_observation_time
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.protocol.geometry import CELL_FREE


@each_sensor
@pytest.mark.parametrize("is_deck_mapped", [True, False])
def test_late_evidence_of_a_fallen_deck_leaves_the_hole_open(sensor, is_deck_mapped):
    state = write_store(observe(DECK, 10, **sensor), BLANK) if is_deck_mapped else BLANK
    state = write_store(observe(HOLED_DECK, 100, **sensor), state)
    assert measure_hole_cover(state) == (0, 0)
    merged = write_store(observe(DECK, 80, **sensor), state)
    assert measure_hole_cover(merged) == (0, 0)
    assert (get_cells(merged)[3:5, 3:5, 1:3] == CELL_FREE).all()
    centred_m2, clipped_m2 = measure_hole_cover(write_store(observe(DECK, 120, **sensor), state))
    assert centred_m2 > 2.2
    assert clipped_m2 > 1.8


def test_concurrent_deltas_leave_the_hole_open_in_either_order():
    deltas = [fit_delta(observe(*item), BLANK) for item in ((DECK, 80), (HOLED_DECK, 100))]
    for first, second in (deltas, deltas[::-1]):
        state = MODEL.merge_delta(MODEL.merge_delta(BLANK, *first), *second)
        assert measure_hole_cover(state) == (0, 0)
        assert measure_area(state, (0, 0, 1), (4, 4, 1.3)) > 9


def test_delta_of_old_and_new_evidence_is_ordered_by_part():
    state = write_store(observe(HOLED_DECK, 100), BLANK)
    store = observe(DECK, 20)
    crate = create_sides((1.6, 2.4), (1.6, 2.4), (2, 3))
    observe(crate, 200, [(x, y, 2.5) for x, y, _ in CORNERS], store, pitches=(0.6,))
    state = write_store(store, state)
    assert measure_hole_cover(state) == (0, 0)
    assert measure_centred_area(state, (1, 1, 2), (3, 3, 3)) > 1.5
    assert measure_area(state, (1, 1, 2), (3, 3, 3)) > 1.2


def test_old_frames_do_not_remove_newer_surface():
    state = write_store(observe(ROOM + PERSON, 100, CORNERS), BLANK)
    merged = write_store(observe(ROOM, 80, CORNERS), state)
    assert measure_area(merged) > 0.99 * measure_area(state) > 2
    assert measure_area(write_store(observe(ROOM, 120, CORNERS), state)) == 0


def test_old_free_space_does_not_clear_newer_rubble():
    rubble = create_box((1.2, 2.8), (1.2, 2.8), (0.15, 2.2))
    late_delta = fit_delta(observe(ROOM, 80, CORNERS), BLANK)
    state = write_store(observe(ROOM, 10, CORNERS), BLANK)
    state = write_store(observe(ROOM + rubble, 100, CORNERS), state)
    assert not (get_cells(MODEL.merge_delta(state, *late_delta))[3:5, 3:5, 1:4] == CELL_FREE).any()


@each_sensor
def test_late_evidence_of_unchanged_surface_is_kept(sensor):
    state = write_store(observe(DECK, 100, [(-3.2, 2, 2.4)], pitches=(0,), **sensor), BLANK)
    assert 2 < measure_area(state, (0, 0, 1), (4, 4, 1.3)) < 12
    merged = write_store(observe(DECK, 20, **sensor), state)
    assert measure_area(merged, (0, 0, 1), (4, 4, 1.3)) > 15.5


def test_timed_state_is_stored_as_version_2():
    state = write_store(observe(DECK, 10), BLANK)
    assert (BLANK.to_bytes()[:2], state.to_bytes()[:2]) == (b"\1\0", b"\2\0")
    assert (
        TileState.from_bytes(state.to_bytes().rstrip(b"\0").ljust(len(BLANK.data), b"\0")) == state
    )


def test_damaged_times_are_refused_or_give_a_valid_state():
    base, payload = fit_delta(observe(DECK, 10), BLANK)
    sections, refused_count = split_sections(payload, Section), 0
    for values in ([], [5, 1], [5, 0, 1], [5, 9999, 1], [2**63], [-5], [65535, 1, 65535], "text"):
        sections[Section.TIMES] = msgspec.msgpack.encode(values)
        refused_count += 1
        with contextlib.suppress(MalformedDataError):
            TileState.from_bytes(MODEL.merge_delta(BLANK, base, join_sections(sections)).to_bytes())
            refused_count -= 1
    assert refused_count == 6


@each_sensor
def test_scout_finds_an_opening_only_in_a_holed_deck(sensor):
    assert not observe(DECK, 10, **sensor).find_open_cells(0, 2).any()
    is_open = observe(HOLED_DECK, 10, **sensor).find_open_cells(0, 2)
    assert is_open[3:5, 3:5].all()
    assert is_open.sum() == is_open[2:6, 2:6].sum()


@pytest.mark.parametrize("start_s", [65_450, 19 * 3600, 7 * 86_400 - 200])
def test_evidence_is_ordered_for_a_week(start_s):
    state = BLANK
    for scene, time_s, is_covered in (
        (DECK, 10, True),
        (HOLED_DECK, 100, False),
        (DECK, 80, False),
        (DECK, 120, True),
    ):
        store = observe(scene, start_s + time_s)
        assert store.pack_buffer()
        state = TileState.from_bytes(write_store(store, state).to_bytes())
        assert (
            (measure_hole_cover(state)[0] > 2.2)
            if is_covered
            else measure_hole_cover(state) == (0, 0)
        )
    assert 0 <= start_s + 120 - get_observation_time(state) < 4


@pytest.mark.parametrize("seed", range(6))
def test_merge_does_not_depend_on_the_origin_of_time(seed):
    """Scouts round ticks to 4 s, so the shift is a multiple of that."""
    random = np.random.default_rng(seed)
    scenes = [(DECK, HOLED_DECK, [create_floor(-9)])[index] for index in random.integers(3, size=3)]
    times_s, shift_s = random.integers(300, size=3), 4 * int(random.integers(16_350, 151_100))
    states, sizes = [BLANK, BLANK], [0, 0]
    for scene, time_s in zip(scenes, times_s, strict=True):
        frames = render_frames(scene, ABOVE_DECK, seed)
        for index, state in enumerate(states):
            store = SampleStore(GRID)
            for frame in frames:
                store.add_frame(frame, time_s=time_s + index * shift_s)
            base, payload = fit_delta(store, state)
            states[index] = MODEL.merge_delta(state, base, payload) if payload else state
            sizes[index] = len(payload)
        assert sizes[1] - sizes[0] <= 8, "only the first tick of each of two sections grows"
    early, late = states
    assert early.data == late.data != BLANK.data
    assert (late.tick_table == (early.tick_table + shift_s) * (early.tick_table > 0)).all()
