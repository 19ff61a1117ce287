"""A backlog whose order with a merged view is unknown: obstacles stay, and holes stay open."""

import numpy as np
import pytest

from testbed.model.decks import (
    BLANK,
    DECK,
    HOLED_DECK,
    measure_hole_cover,
    observe,
    write_store,
)
from testbed.model.late_reads import create_holed_deck
from testbed.model.rooms import MODEL, create_box, measure_area
from testbed.model.scenes import create_floor
from testbed.model.view_merges import GROUND, each_order
from tilemesh.protocol.messages import Quality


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


@each_order
@pytest.mark.parametrize("is_rubble_in_view", [True, False])
@pytest.mark.parametrize("seed", range(4))
def test_rubble_stays(seed, is_rubble_in_view, is_view_first):
    scene, box = create_rubble(seed)
    expected = write_store(observe(scene, 100), BLANK)
    observations = (scene, 100, DECK, 10) if is_rubble_in_view else (DECK, 10, scene, 100)
    state = merge_view_and_backlog(*observations, is_view_first)
    assert measure_area(state, *box) > 0.9 * measure_area(expected, *box) > 0.7


def test_backlog_adds_the_top_of_tall_rubble():
    ground = [create_floor(0.15)]
    scene = ground + create_box((1.2, 2.8), (1.2, 2.8), (0.15, 1.8))
    box = (1.3, 1.3, 1.6), (2.7, 2.7, 2)
    state = merge_view_and_backlog(ground, 10, scene, 100, is_view_first=True)
    assert measure_area(state, *box) >= 0.9 * measure_area(
        write_store(observe(scene, 100), BLANK), *box
    )


BORDER_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it may be a deck that continues in the next tile"
)


@each_order
@pytest.mark.parametrize("x", [0.9, 1.6, pytest.param(2.9, marks=BORDER_BUG)])
def test_backlog_leaves_the_top_of_the_views_tall_rubble(x, is_view_first):
    scene = GROUND + create_box((x, x + 1.3), (1.1, 2.4), (0.15, 2.1))
    box = (x, 1.1, 1.9), (x + 1.3, 2.4, 2.3)
    state = merge_view_and_backlog(scene, 100, GROUND, 10, is_view_first)
    expected = write_store(observe(scene, 100), BLANK)
    assert measure_area(state, *box) > 0.9 * measure_area(expected, *box) > 1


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
    assert measure_area(state, (1.3, 1.3, z - 0.1), (2.7, 2.7, z + 0.1)) < 0.05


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
