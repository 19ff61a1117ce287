"""A marking reaches the map, however small it is and however little memory its scout has."""

from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from testbed.model.appearance.patterns import FLOOR, MODEL, WALL, map_geometry, render_pattern
from testbed.model.scenes import GRID, apply_frames, render_frames
from tilemesh.model.appearance.blocks import MAX_STEP
from tilemesh.model.appearance.selection import find_markings
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.protocol.messages import Quality
from tilemesh.world.sensor.camera import unproject_frame


def observe_sign(seed, has_memory=True, step=MAX_STEP):
    """Return the store of a scout that passes a chequered sign of 1 m2 on a dull wall."""
    random, samples = np.random.default_rng(seed), SampleStore(GRID)
    store = MODEL.appearance.create_store(step, samples.estimate_surface)
    corner = random.uniform((1, 0.7), (2, 1.3))
    positions = [(1.5, y, 1.5) for y in (1.5, 2, 2.5)]
    for frame in render_frames([FLOOR, WALL], positions, seed, pitches=(0,)):
        cells = np.floor((unproject_frame(frame)[0][:, 1:] - corner) / 0.25)
        is_sign, color = ((cells >= 0) & (cells < 4)).all(axis=1), np.zeros_like(frame.color)
        dull = 100 + 40 * (cells[:, 0] % 2) + random.integers(10, size=len(cells))
        lumas = np.where(is_sign, 20 + 215 * (cells.sum(axis=1) % 2), dull)
        color[np.isfinite(frame.depth)] = lumas[:, None]
        samples.add_frame(replace(frame, color=color), partial(store.add_samples, 0.0))
        while not has_memory and store.nbytes > 5000:
            store.release_memory()
        while store.train_batch(0):
            pass
    while store.train_batch():
        pass
    return store


def select_sign_blocks(blocks):
    """Return the blocks that are markings without their neighbours."""
    return blocks[[find_markings(block).all() for block in blocks[:, None]]]


@pytest.mark.parametrize("seed", range(4))
def test_store_without_room_for_voxels_keeps_a_sign(seed):
    expected, actual = (observe_sign(seed, flag).take_features(0) for flag in (True, False))
    expected, actual = (select_sign_blocks(expected), actual[find_markings(actual)])
    assert len(expected) >= 4
    assert np.isin(expected["site"], actual["site"]).all()
    assert actual["weights"][:, 0].mean() > 0.5 * expected["weights"][:, 0].mean()


def test_store_releases_the_rest_of_a_tile_before_its_sign():
    features = observe_sign(0, step=2).take_features(0)
    store, expected = observe_sign(0, step=2), features[find_markings(features)]
    assert len(expected) < len(features)
    assert store.release_memory()
    assert store.take_features(0).tobytes() == expected.tobytes()


def test_each_block_of_a_sign_is_worth_a_write():
    features, base = (
        observe_sign(1).take_features(0),
        MODEL.build_view(map_geometry(), Quality.EVIDENCE),
    )
    blocks = select_sign_blocks(features)[:, None]
    assert len(blocks) >= 4
    for block in blocks:
        assert MODEL.appearance.create_delta(block, MAX_STEP, base, includes_bulk=False).payload


def test_sign_waits_for_the_geometry_of_its_wall():
    state = apply_frames(MODEL, MODEL.create_state(), render_pattern([FLOOR], [(2, 2, 1.4)]))
    features = observe_sign(2).take_features(0)
    expected_sites = features["site"][find_markings(features)].tolist()
    for item in (state, map_geometry()):
        base = MODEL.build_view(item, Quality.EVIDENCE)
        delta = MODEL.appearance.create_delta(features, MAX_STEP, base, includes_bulk=False)
        features = delta.deferred_blocks
    assert delta.sent_blocks["site"].tolist() == expected_sites
