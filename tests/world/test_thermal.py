"""The simulated thermal camera, its figures and its decoys."""

import numpy as np
import pytest

from tilemesh.graphics.pinhole import compute_rotation
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.parking import decal_images, heat_images
from tilemesh.world.textures.heat import sample_temperatures
from tilemesh.world.world import build_world

SMALL = "building.floors=2", "building.width_m=20", "building.depth_m=16", "swarm.drones=10"


def build_small_world(*overrides):
    return build_world(load_scenario("field-demo", (*SMALL, *overrides)))


@pytest.fixture(scope="module")
def world():
    return build_small_world("sensor.thermal=true")


def test_thermal_sensor_changes_no_geometry_flight_target_or_depth(world):
    plain = build_small_world()
    assert np.array_equal(plain.building.vertices, world.building.vertices)
    assert plain.building.figures == world.building.figures
    for first, second in zip(plain.building.targets, world.building.targets, strict=True):
        assert all(map(np.array_equal, first, second))
    for index in range(0, 60, 6):
        first, second = (item.render_frame(10, index) for item in (plain, world))
        assert first.thermal is None
        assert second.thermal.shape == (24, 32)
        assert np.array_equal(first.depth, second.depth)
        assert np.array_equal(first.position, second.position)


def test_there_are_as_many_decoys_as_figures_and_half_are_as_warm(world):
    texels, layouts = world.building.heat_decals.images
    temperatures_c, is_figure = 10 + texels[layouts[:, 0], 0] / 4, texels[layouts[:, 0], 1] > 0
    is_body = (temperatures_c >= 26) & (temperatures_c <= 34)
    assert len(world.building.figures) == is_figure.sum() == (~is_figure).sum() == 4
    assert is_body[is_figure].all()
    assert is_body[~is_figure].sum() == 2
    assert temperatures_c.max() <= 70


def test_other_surface_spans_12_to_24_degrees(world):
    building = build_small_world().building
    faces = np.arange(len(building.faces), dtype=np.int32)
    temperatures_c, _ = sample_temperatures(
        building, faces, building.vertices[building.faces[:, 0]]
    )
    assert 12 <= temperatures_c.min() < 14
    assert 22 < temperatures_c.max() <= 24


def test_figures_are_up_to_two_thirds_covered():
    random, shares = np.random.default_rng(1), []
    for _ in range(40):
        figure = decal_images.draw_figure(random)
        heat_image = heat_images.cover_figure(figure, random)[1]
        shares.append(1 - np.count_nonzero(heat_image[..., 3]) / np.count_nonzero(figure[..., 3]))
    assert min(shares) < 0.1 < 0.6 < max(shares) <= 2 / 3 + 0.001


def test_image_has_the_range_of_the_depth_camera_and_half_a_kelvin_of_noise(world):
    sensor, pose = world.get_sensor(0), (world.building.entrance, compute_rotation(1.5))
    first, second = (sensor.render_frame(*pose, np.random.default_rng(n)).thermal for n in (1, 2))
    is_far = np.isinf(sensor.render_frame(*pose).depth).reshape(24, 2, 32, 2).any(axis=(1, 3))
    assert is_far.any()
    assert np.array_equal(np.isnan(first), is_far)
    assert np.nanstd(first - second) == pytest.approx(0.5 * 2**0.5, rel=0.1)


@pytest.mark.parametrize(
    "overrides", [(), ("sensor.width=16", "sensor.height=12"), ("building.textures=false",)]
)
def test_figure_fills_the_pixels_of_its_uncovered_area(world, overrides):
    other = build_small_world("sensor.thermal=true", *overrides)
    figures = np.array(other.building.figures)
    pose = figures[0] + (0, 0, 1.5), compute_rotation(0, -np.pi / 2)
    texels, layouts = world.building.heat_decals.images
    area_m2 = np.count_nonzero(texels[: layouts[1, 0], 3]) / 64**2
    pixel_count = other.get_sensor(0).count_figure_pixels(*pose, figures, 0)
    assert pixel_count == pytest.approx(area_m2 * (16 / 1.5) ** 2, rel=0.1)


def test_recording_has_no_thermal_image(tmp_path):
    keys = "building.kind=recording", f"building.path={tmp_path}", "sensor.thermal=true"
    with pytest.raises(ScenarioError, match=r"sensor\.thermal"):
        load_scenario("demo", keys)
