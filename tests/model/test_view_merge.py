"""A view restores what a state lacks, and never undoes evidence that was merged since."""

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
from testbed.model.rooms import CORNERS, MODEL, ROOM, create_box, get_cells, measure_area
from tilemesh.protocol.messages import Quality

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


UNDATED_VIEW_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="without observed_s, no delta is known to be older"
)


@pytest.mark.parametrize(
    ("is_in_view", "observed_s"),
    [(True, 100), (False, 100), (True, None), pytest.param(False, None, marks=UNDATED_VIEW_BUG)],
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
