"""Bars with gaps over a drop, such as the mesh of a fallen slab, are no floor."""

import numpy as np
import pytest

from testbed.model.decks import BLANK, write_store
from testbed.model.late_reads import create_holed_deck
from testbed.model.rooms import MODEL, create_box
from testbed.model.scenes import GRID, create_floor, measure_triangles, render_frames
from tilemesh.model.sampling.sample_store import SampleStore


def measure_floor_share(scene, z, seed, pass_count=12):
    """Return the share of the tile's middle that faces up, after each pass of a scout."""
    random, state, shares = np.random.default_rng(seed), BLANK, []
    stores = [SampleStore(GRID) for _ in range(3)]
    for index in range(pass_count):
        y, store = random.uniform(-3, 7), stores[index % 3]
        positions = [(x, y, z + 1.4) for x in np.linspace(-1, 5, 5)]
        for frame in render_frames(scene, positions, index, frame_count=4, pitches=(0, -0.3)):
            store.add_frame(frame, time_s=20 * index)
        state = write_store(store, state)
        centers, areas = measure_triangles(MODEL, state)
        is_inside = (np.abs(centers - (2, 2, z)) < (1.25, 1.25, 0.2)).all(axis=1)
        shares.append(areas[is_inside, 2].clip(0).sum() / 2.5**2)
    return shares


def create_grid(z, pitch_m, width_m):
    scene, heights = create_holed_deck(z, 0.5, 0.5, 3), (z - 0.04 - width_m, z - 0.04)
    for start in np.arange(0.5 + pitch_m, 3.5, pitch_m):
        scene += create_box((start, start + width_m), (0.5, 3.5), heights)
        scene += create_box((0.5, 3.5), (start, start + width_m), heights)
    return scene


@pytest.mark.parametrize("seed", range(3))
def test_open_grid_does_not_become_floor(seed):
    z, pitch_m, width_m = np.random.default_rng(seed).uniform((0.6, 0.19, 0.03), (1.6, 0.25, 0.04))
    assert np.mean(measure_floor_share(create_grid(z, pitch_m, width_m), z, seed)[4:]) < 0.15


@pytest.mark.parametrize("z", [0.8, 1.15, 1.45])
def test_solid_floor_under_a_fence_stays(z):
    scene = [create_floor(z)]
    for y in np.arange(0.1, 4, 0.2):
        scene += create_box((2.1, 2.14), (y, y + 0.04), (z, z + 1.1))
    assert min(measure_floor_share(scene, z, 0)[4:]) > 0.95


def test_open_grid_is_no_floor_after_one_pass():
    assert measure_floor_share(create_grid(1.55, 0.2, 0.04), 1.55, 4)[0] < 0.15


HIDDEN_GAPS_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="too few rays end on the side of a bar"
)


@pytest.mark.parametrize("seed", [3, 4, 9, 14, pytest.param(31, marks=HIDDEN_GAPS_BUG)])
def test_first_pass_from_afar_tells_a_grid_from_a_floor(seed):
    z, pitch_m = np.random.default_rng(seed).uniform((0.6, 0.17), (1.6, 0.25))
    assert measure_floor_share(create_grid(z, pitch_m, 0.04), z, seed, pass_count=1)[0] < 0.15
    assert measure_floor_share([create_floor(z)], z, seed, pass_count=1)[0] > 0.85


FINE_GRATING_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="rays through gaps of any width erase the floor"
)


@pytest.mark.parametrize("width_m", [0.04, pytest.param(0.02, marks=FINE_GRATING_BUG)])
def test_grating_with_gaps_of_20_mm_stays_floor(width_m):
    scene = create_holed_deck(1.15, 0.5, 0.5, 3)
    for x in np.arange(0.5, 3.5, 0.04):
        scene += create_box((x, x + width_m), (0.5, 3.5), (1.14, 1.15))
    assert np.mean(measure_floor_share(scene, 1.15, 0)[4:]) > 0.8
