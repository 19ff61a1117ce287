from dataclasses import replace

import numpy as np
import pytest

from testbed.model.scenes import (
    COLOR,
    GRID,
    apply_frames,
    create_floor,
    create_wall,
    measure_triangles,
    render_frames,
)
from tilemesh.graphics.raycast import MeshRayCaster
from tilemesh.model.scene_model import SceneModel
from tilemesh.model.weights import Weights, load_weights
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, CELL_UNKNOWN, TileGrid
from tilemesh.protocol.messages import Quality

MODEL = SceneModel()
ABOVE_FLOOR = [(1, 1, 2.6), (3, 3, 2.6), (1, 3, 2.6), (3, 1, 2.6)]


def map_scene(rectangles, positions=ABOVE_FLOOR):
    return apply_frames(MODEL, MODEL.create_state(), render_frames(rectangles, positions))


def measure_precision(errors_m, area_vectors):
    return np.average(np.abs(errors_m) < 0.1, weights=np.linalg.norm(area_vectors, axis=1))


@pytest.mark.parametrize("z", [0.0, 0.15, 0.5, 0.555, 0.8])
@pytest.mark.parametrize("scale", [1, 0.25])
def test_floor_at_any_height_and_cell_size_is_one_layer(z, scale):
    grid = TileGrid((0, 0, 0), (1, 1, 1), 0.5 * scale)
    frames = render_frames([create_floor(z)], ABOVE_FLOOR, scale=scale)
    state = apply_frames(MODEL, MODEL.create_state(), frames, grid=grid)
    centers, area_vectors = measure_triangles(MODEL, state, grid=grid)
    assert area_vectors[:, 2].sum() / scale**2 == pytest.approx(16, rel=0.08)
    assert measure_precision(centers[:, 2] / scale - z, area_vectors) > 0.98


@pytest.mark.parametrize("x", [1.9, 2.0, 2.125, 2.25])
def test_single_skin_wall_seen_from_both_sides_survives(x):
    state = MODEL.create_state()
    for side_x in (0.5, 3.5):
        frames = render_frames([create_wall(x)], [(side_x, 1, 1.5), (side_x, 3, 1.5)])
        state = apply_frames(MODEL, state, frames)
    centers, area_vectors = measure_triangles(MODEL, state)
    for sign in (1, -1):
        assert (sign * area_vectors[:, 0]).clip(0).sum() == pytest.approx(12, rel=0.1)
    assert measure_precision(centers[:, 0] - x, area_vectors) > 0.98
    assert (MODEL.build_view(state, Quality.GEOMETRY).cells[int(2 * x)] == CELL_OCCUPIED).all()


def test_unseen_space_is_unknown_and_has_no_surface():
    state = map_scene([create_floor(0.15), create_wall(2.2)], [(1, 1, 1.5), (1, 3, 1.5)])
    cells = MODEL.build_view(state, Quality.EVIDENCE).cells
    assert (cells[5:, 1:-1, 1:-1] == CELL_UNKNOWN).all()
    assert (cells[:4, :, 1:5] == CELL_FREE).mean() > 0.9
    assert (cells[:4, :, 0] == CELL_OCCUPIED).all()
    assert measure_triangles(MODEL, state)[0][:, 0].max() < 2.4


def test_gap_of_half_a_metre_stays_open():
    state = map_scene([create_floor(0.15, (0, 1.6)), create_floor(0.15, (2.1, 4))])
    surface = MODEL.extract_surface(GRID, 0, MODEL.build_view(state, Quality.GEOMETRY))
    x = surface.vertices[surface.faces, 0]
    assert len(x) > 0
    assert ((x.max(axis=1) < 1.8) | (x.min(axis=1) > 1.9)).all()


def test_only_full_views_have_colour_and_evidence_views_have_no_surface():
    state = map_scene([create_floor(0.15)])
    evidence, geometry, full = (
        MODEL.extract_surface(GRID, 0, MODEL.build_view(state, quality)) for quality in Quality
    )
    assert evidence.vertices.shape == evidence.faces.shape == (0, 3)
    assert (geometry.colors == 128).all()
    np.testing.assert_allclose(np.median(full.colors, axis=0), COLOR, atol=15)


def test_decoder_beats_the_plain_sum_of_levels_on_a_ramp():
    state = map_scene([create_floor(0.2, slope=0.35)])
    plain = SceneModel(weights=replace(load_weights(), decoder=Weights.create_untrained().decoder))
    errors_m = []
    for model in (MODEL, plain):
        centers, _ = measure_triangles(model, state)
        errors_m.append(np.abs(centers[:, 2] - 0.2 - 0.35 * centers[:, 0]).mean())
    assert errors_m[0] < 0.85 * errors_m[1]


def test_gain_is_the_new_area():
    half = map_scene([create_floor(0.15, (0, 2))])
    whole = apply_frames(MODEL, half, render_frames([create_floor(0.15)], ABOVE_FLOOR))
    older, newer = (MODEL.build_view(state, Quality.GEOMETRY) for state in (half, whole))
    assert MODEL.measure_gain(newer, newer) == 0
    assert MODEL.measure_gain(newer, older) == pytest.approx(8, abs=1.5)
    assert MODEL.measure_gain(newer, None) > newer.evidence == pytest.approx(16, abs=1)
    assert 0 < MODEL.measure_gain(MODEL.build_view(whole, Quality.FULL), newer) < 2


def test_cell_halved_by_a_wall_that_no_ray_hit_is_not_free():
    frames = render_frames([create_wall(2.25)], [(2.1, 1, 1.5), (2.1, 3, 1.5)], pose_noise_m=0)
    frames = [replace(f, depth=np.where(np.isinf(f.depth), f.depth, np.float32(0))) for f in frames]
    cells = MODEL.build_view(apply_frames(MODEL, MODEL.create_state(), frames), Quality.FULL).cells
    assert (cells[3] == CELL_FREE).any()
    assert (cells[4] == CELL_UNKNOWN).all()


def test_uniform_colour_is_not_shifted_by_the_decoder():
    view = MODEL.build_view(map_scene([create_floor(0.2, slope=0.3)]), Quality.FULL)
    assert len(np.unique(MODEL.extract_surface(GRID, 0, view).colors, axis=0)) == 1


@pytest.mark.parametrize("quality", [Quality.GEOMETRY, Quality.FULL])
def test_rays_do_not_slip_through_the_crease_of_a_wall_and_a_floor(quality):
    random, hit_shares = np.random.default_rng(0), []
    for x, z in random.uniform((3, 0.1), (3.5, 0.6), (12, 2)):
        wall = [(x, y, height) for y in (0, 4) for height in (z, 3)]
        state = map_scene([create_floor(z, (0, x)), wall], [(1, 1, 1.8), (1, 3, 1.8)])
        surface = MODEL.extract_surface(GRID, 0, MODEL.build_view(state, quality))
        targets = random.uniform((x - 0.15, 0.5, z), (x, 3.5, z + 0.15), (500, 3))
        caster = MeshRayCaster(surface.vertices, surface.faces)
        hit_shares.append(np.mean(caster.cast((1, 2, 1.8), targets - (1, 2, 1.8))[1] >= 0))
    assert np.mean(hit_shares) > 0.99
