"""The times of a late retraction stay aligned with its patches, whichever of those are dropped."""

import functools
from dataclasses import replace

import numpy as np
import pytest

from testbed.model.decks import BLANK, fit_delta, write_store
from testbed.model.late_reads import measure_deck_area, observe_from_circle
from testbed.model.rooms import MODEL, create_box
from testbed.model.scenes import create_floor, render_frames
from tilemesh.model import scene_model
from tilemesh.model.field.cell_sets import create_cell_set
from tilemesh.model.field.layout import CELL_COUNT, FIRST_LEVEL_KEY, FIRST_LEVEL_SITE
from tilemesh.protocol.messages import Quality


def observe_collapse(seed):
    """Return a state with a box on a deck, and a store that saw first the deck and then it gone."""
    x, y = np.random.default_rng(seed).uniform(1.2, 1.8, 2)
    scene = [create_floor(1.15), *create_box((x, x + 1), (y, y + 1), (1.15, 2.2))]
    state = write_store(observe_from_circle(scene, 10, 2.45), BLANK)
    store = observe_from_circle([create_floor(-9)], 100, 2.45)
    for frame in render_frames([create_floor(-9)], [(2, -0.5, 1.9)], seed, frame_count=24):
        store.add_frame(frame, time_s=120)
    return state, store


@functools.cache
def fit_late_retraction(seed):
    state, store = observe_collapse(seed)
    base, payload = fit_delta(store, state)
    delta = MODEL.decode_delta(payload, base)
    assert delta.times.patch_ticks is not None
    assert delta.retracted_keys.min() < FIRST_LEVEL_KEY
    return state, base, payload


def list_sites(state):
    return set(MODEL.build_view(state, Quality.GEOMETRY).codes.sites.tolist())


@pytest.mark.parametrize("is_in_view", [False, True])
@pytest.mark.parametrize("thin_share", [0.05, 0.5, 1])
@pytest.mark.parametrize("seed", [2, 3, 4])
def test_new_thin_cells_keep_only_their_walls(seed, thin_share, is_in_view):
    state, base, payload = fit_late_retraction(seed)
    expected = MODEL.merge_delta(state, base, payload, is_in_view=is_in_view)
    assert measure_deck_area(expected, 1.15) < 2
    for random in map(np.random.default_rng, range(10)):
        is_thin = random.random(CELL_COUNT) < thin_share
        marked = replace(state, thin_cells=create_cell_set(np.flatnonzero(is_thin)))
        merged = MODEL.merge_delta(marked, base, payload, is_in_view=is_in_view)
        thin_walls = {
            s for s in list_sites(state) if s < FIRST_LEVEL_SITE and is_thin[s % CELL_COUNT]
        }
        # A wall on a cell's face is retracted through either of its two layers.
        differing_sites = list_sites(merged) ^ (list_sites(expected) | thin_walls)
        assert len(differing_sites) <= 2
        assert all(site < FIRST_LEVEL_SITE for site in differing_sites)
        assert (merged.tick_table[:, ~is_thin] == expected.tick_table[:, ~is_thin]).all()


def test_late_retraction_that_exceeds_the_payload_is_halved(monkeypatch):
    state, base, payload = fit_late_retraction(2)
    monkeypatch.setattr(scene_model, "MAX_PAYLOAD_BYTES", len(payload) - 1)
    _, half_payload = fit_delta(observe_collapse(2)[1], state)
    assert len(half_payload) < len(payload)
    sites, half_sites = (
        list_sites(MODEL.merge_delta(state, base, p)) for p in (payload, half_payload)
    )
    assert len(sites) < len(half_sites) < len(list_sites(state))
