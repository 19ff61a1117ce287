import itertools
from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from testbed.model.appearance.patterns import (
    CLOSE_POSITIONS,
    FLOOR,
    MODEL,
    STEP,
    WALL,
    map_geometry,
    measure_psnr,
    render_pattern,
    train_features,
    write_features,
)
from testbed.model.scenes import apply_frames, create_floor, create_wall, render_frames
from tilemesh.model.appearance.hash_table import read_table
from tilemesh.model.appearance.layout import LEVEL_STARTS
from tilemesh.model.field.layout import CELL_COUNT
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.messages import Quality

UP = 4


def read_blocks(state, is_floor):
    blocks = read_table(state.appearance).copy_blocks()
    return blocks[(blocks["site"] // CELL_COUNT == UP) == is_floor]


@pytest.fixture(scope="module")
def close_features():
    return train_features(render_pattern([FLOOR, WALL], CLOSE_POSITIONS))


@pytest.fixture(scope="module")
def close_state(close_features):
    return write_features(map_geometry(), close_features)


def test_close_look_resolves_what_site_colors_cannot(close_state):
    assert measure_psnr(close_state) > measure_psnr(map_geometry()) + 3
    assert close_state.data == map_geometry().data


def test_slope_that_crosses_layers_is_resolved():
    frames = render_pattern([create_floor(0.15, slope=0.23)], [(1, 2, 1.6), (3, 2, 2)])
    state = apply_frames(MODEL, MODEL.create_state(), frames)
    assert measure_psnr(write_features(state, train_features(frames))) > measure_psnr(state) + 3


def test_scout_that_never_saw_a_surface_leaves_it_bit_identical():
    before = write_features(map_geometry(), train_features(render_pattern([FLOOR], [(2, 2, 1.4)])))
    wall_frames = render_pattern([WALL], [(2.5, 2, 1.5)], seed=1)
    after = write_features(before, train_features(wall_frames))
    after = apply_frames(MODEL, after, wall_frames, keep_redundant=True)
    assert len(read_blocks(after, is_floor=False)) >= 30 > len(read_blocks(before, is_floor=False))
    assert len(read_blocks(before, is_floor=True)) >= 60
    assert read_blocks(after, True).tobytes() == read_blocks(before, True).tobytes()


def test_distant_glimpse_does_not_blur_a_close_look(close_features, close_state):
    glimpse = train_features(render_pattern([FLOOR, WALL], [(-2.2, 2, 2.5)], seed=2, frame_count=4))
    glimpse_state = write_features(map_geometry(), glimpse)
    assert (
        measure_psnr(map_geometry()) < measure_psnr(glimpse_state) < measure_psnr(close_state) - 2
    )
    glimpse_last = write_features(close_state, glimpse, base_state=map_geometry())
    assert glimpse_last != close_state
    for state in (glimpse_last, write_features(glimpse_state, close_features)):
        assert measure_psnr(state) > measure_psnr(close_state) - 0.15
    before, after = (read_blocks(state, True)["features"] for state in (close_state, glimpse_last))
    assert np.array_equal(before[:, LEVEL_STARTS[3] :], after[:, LEVEL_STARTS[3] :])
    assert write_features(close_state, glimpse) == close_state


def test_fifty_writers_are_no_worse_than_one():
    state, single_psnrs = map_geometry(), []
    for seed in range(50):
        features = train_features(render_pattern([FLOOR, WALL], [(2, 2, 1.4)], seed, frame_count=5))
        single_psnrs.append(measure_psnr(write_features(map_geometry(), features)))
        state = write_features(state, features, base_state=map_geometry())
    assert measure_psnr(state) >= max(single_psnrs)


def test_retracted_surface_loses_its_appearance(close_state):
    frames = render_pattern([FLOOR], CLOSE_POSITIONS, seed=3)
    state = apply_frames(MODEL, close_state, frames, retracts=True)
    assert len(read_blocks(state, is_floor=False)) < len(read_blocks(close_state, False)) / 4
    assert read_blocks(state, True).tobytes() == read_blocks(close_state, True).tobytes()


def test_flat_color_is_not_trained():
    assert len(train_features(render_frames([FLOOR, WALL], CLOSE_POSITIONS))) == 0


def test_second_look_is_sent_only_where_contrast_pays_for_it(close_features):
    weak = close_features.copy()
    weak["weights"] = 8, 2, 0
    base = MODEL.build_view(write_features(map_geometry(), weak), Quality.EVIDENCE)
    features = close_features.copy()
    is_dull = features["site"] // CELL_COUNT != UP
    features["features"][is_dull, 1:] //= 12
    sent_sites = MODEL.appearance.create_delta(features, STEP, base).sent_blocks["site"]
    assert np.mean(sent_sites // CELL_COUNT == UP) > 0.9


def test_two_sides_of_a_thin_wall_keep_their_own_colors():
    frames = []
    for wall_x, camera_x, is_inverted in ((1.97, 0.4, False), (2.03, 3.6, True)):
        for frame in render_pattern([create_wall(wall_x)], [(camera_x, y, 1.5) for y in (1, 3)]):
            frames.append(replace(frame, color=255 - frame.color if is_inverted else frame.color))
    state = apply_frames(MODEL, MODEL.create_state(), frames)
    blocks = read_table(write_features(state, train_features(frames)).appearance).copy_blocks()
    front, back = (blocks[blocks["site"] // CELL_COUNT == side]["features"] for side in (0, 1))
    assert min(front[:, 3].std(), back[:, 3].std()) > 10


def test_markings_are_sent_without_the_bulk(close_features):
    features = close_features.copy()
    is_dull = features["site"] // CELL_COUNT != UP
    features["features"][is_dull, 1:] //= 3
    base = MODEL.build_view(map_geometry(), Quality.EVIDENCE)
    delta = MODEL.appearance.create_delta(features, STEP, base, includes_bulk=False)
    assert set(delta.sent_blocks["site"] // CELL_COUNT) == {UP}
    assert np.count_nonzero(delta.deferred_blocks["site"] // CELL_COUNT != UP) >= 40
    view = MODEL.build_view(MODEL.merge_delta(map_geometry(), base, delta.payload), Quality.FULL)
    assert MODEL.appearance.has_new_markings(view, None)
    assert not MODEL.appearance.has_new_markings(view, view)


def test_store_that_is_short_of_memory_trains_sooner():
    grid, frames = TileGrid((0, 0, 0), (30, 1, 1)), render_pattern([FLOOR], [(2, 2, 1.4)])
    samples = SampleStore(grid)
    store = MODEL.appearance.create_store(STEP, samples.estimate_surface)
    for tile, frame in itertools.product(range(grid.tile_count), frames):
        frame = replace(frame, position=np.add(frame.position, (4 * tile, 0, 0)))
        samples.add_frame(frame, partial(store.add_samples, 0.0))
        while store.nbytes > 200_000:
            store.release_memory()
        while store.train_batch(0):
            pass
    assert len(store.trained_tiles) > 20
