"""A small deck that has fallen stays away, whether a merged view or a backlog saw it standing."""

import pytest

from testbed.model.decks import BLANK, write_store
from testbed.model.rooms import MODEL, create_box, create_sides, measure_area
from testbed.model.scenes import GRID, render_frames
from testbed.model.view_merges import GROUND, each_order
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.protocol.messages import Quality

SPAN = 0.8, 3.2
each_source = pytest.mark.parametrize("is_deck_in_view", [True, False])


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be the top of low rubble")
@each_order
@each_source
def test_small_fallen_deck_near_the_floor_below_stays_away(is_deck_in_view, is_view_first):
    positions = list_outer_positions(2.3)
    assert measure_kept_area(GROUND, 1.15, positions, is_deck_in_view, is_view_first) < 0.1
