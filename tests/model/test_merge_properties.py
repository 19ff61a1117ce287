"""Any scout's delta merges into any state of its tile: an error would stop every replica."""

import numpy as np
import pytest

from testbed.model.decks import BLANK, fit_delta
from testbed.model.late_reads import create_holed_deck
from testbed.model.rooms import MODEL, create_box
from testbed.model.scenes import GRID, create_floor, render_frames
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.protocol.messages import Quality


def create_object(random, z):
    """Return a post, a rail, a wall or a block."""
    low = np.append(random.uniform(0.3, 3, 2), z + random.choice([0, 0.9]))
    return create_box(*zip(low, low + random.choice([0.04, 1], 3), strict=True))


def observe_random_scene(random, z, objects):
    """Return a store of 48 frames, of which the first 16 are too old to vote on a view."""
    decks = [create_floor(z)], create_holed_deck(z, *random.uniform(0.8, 1.5, 3)), []
    scene = [create_floor(-9), *decks[random.integers(3)]]
    scene += [side for sides in objects if random.random() < 0.5 for side in sides]
    positions = random.uniform((-0.5, -0.5, z + 0.4), (4.5, 4.5, z + 1.5), (3, 3))
    store, start_s = SampleStore(GRID), int(random.integers(10, 300))
    for index, frame in enumerate(render_frames(scene, positions, start_s)):
        store.add_frame(frame, time_s=start_s + index / 2)
    return store


@pytest.mark.parametrize("seed", range(8))
def test_concurrent_deltas_and_views_merge_in_any_order(seed):
    random = np.random.default_rng(seed)
    z, states, deltas = random.uniform(0.2, 1.3), [BLANK], []
    objects = [create_object(random, z) for _ in range(8)]
    for _ in range(8):
        store = observe_random_scene(random, z, objects)
        deltas.append(fit_delta(store, states[random.integers(len(states))]))
        states.append(MODEL.merge_delta(states[-1], *deltas[-1]))
    for _ in range(80):
        state, ancestor, viewed = (states[i] for i in random.integers(len(states), size=3))
        if random.random() < 0.2:
            view = MODEL.build_view(viewed, Quality.GEOMETRY)
            state = MODEL.merge_view(state, ancestor, view, is_newer=True, observed_s=200)
        else:
            base, payload = deltas[random.integers(len(deltas))]
            state = MODEL.merge_delta(state, base, payload, is_in_view=random.random() < 0.3)
        view = MODEL.build_view(state, Quality.GEOMETRY)
        assert MODEL.decode_view(MODEL.encode_view(view), Quality.GEOMETRY).codes == view.codes
        states.append(state)
