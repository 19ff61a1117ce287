"""A ROS map is free only where a wheel can roll."""

from types import SimpleNamespace

import numpy as np
import pytest
from PIL import Image

from testbed.viewer.box_maps import FLOORS, BoxMap
from tilemesh.model.verification.layer import Verdict
from tilemesh.viewer.exports.occupancy_maps import write_occupancy_maps
from tilemesh.viewer.tile_geometry import CROSSING_STEPS, OBSTACLE


def export_gray_levels(building, floor, directory):
    content = SimpleNamespace(
        map=SimpleNamespace(
            grid=building.grid,
            floors=FLOORS,
            get_floor_plan=lambda *_: building.compute_plan(floor),
        ),
        floors=[FLOORS[floor]],
        floors_and_decks=[FLOORS[floor]],
        snapshot=None,
        create_metadata=lambda _: {},
    )
    write_occupancy_maps(content, directory / "map.pgm")
    return np.asarray(Image.open(directory / "map.pgm"))[::-1].T


def export_free_pixels(building, floor, directory):
    return export_gray_levels(building.verify_floor(), floor, directory) == 254


@pytest.mark.parametrize(
    ("verdict", "gray_level"),
    [
        (Verdict.FLAT, 254),
        (Verdict.LOW, 254),
        (Verdict.UNVERIFIED, 205),
        (Verdict.UNEVEN, 0),
        (Verdict.BARRIER, 0),
    ],
)
def test_level_floor_is_free_only_where_it_is_verified_as_flat(tmp_path, verdict, gray_level):
    building = BoxMap().verify_floor()
    building.volume.verdicts[24, :, 0] = verdict
    assert ((254, gray_level, 254) == export_gray_levels(building, 0, tmp_path)[23:26].T).all()


@pytest.mark.parametrize(
    ("step_m", "is_free"), [(-0.25, False), (-0.12, False), (0.12, False), (0.04, True)]
)
def test_trench_and_kerb_are_occupied_and_a_sill_is_free(tmp_path, step_m, is_free):
    building = BoxMap(openings=[(4, 2, 6, 8)])
    building.add_box((4, 2, 2.6), (6, 8, 3.15 + step_m))
    free = export_free_pixels(building, 1, tmp_path)
    assert (free[15:25, 7:33] == is_free).all()
    free[15:25, 7:33] = True
    assert free.all()


def test_stairs_are_occupied_and_floor_is_free_under_a_low_ceiling(tmp_path):
    building = BoxMap()
    building.add_stairs(2, 8, 10)
    building.add_box((2, 2, 1.4), (4, 4, 3))
    free = export_free_pixels(building, 0, tmp_path)
    assert not free[8:38, 32:40].any()
    assert free[8:16, 8:16].all()


def test_kerb_that_the_model_has_rounded_to_a_slope_is_not_free(tmp_path):
    building = BoxMap()
    for step in range(4):
        building.add_box((8 + step / 4, 0, 0), (12, 12, 0.19 + 0.04 * step))
    assert not export_free_pixels(building, 0, tmp_path)[33].any()


def build_upright_patches(pixels):
    """Return a map whose floor has a patch of 0.17 m beside the probe line of each of `pixels`."""
    building = BoxMap()
    for x, y in pixels:
        building.volume.crossings[x, y, 0, OBSTACLE] = 1 + round(CROSSING_STEPS * 0.32 / 0.5)
    return building


def test_single_stray_patches_leave_the_floor_free(tmp_path):
    building = build_upright_patches((24, y) for y in range(0, 48, 3))
    assert export_free_pixels(building, 0, tmp_path).all()


def test_flat_floor_two_pixels_from_a_bump_and_a_dent_is_free(tmp_path):
    building = BoxMap()
    building.add_box((6, 6, 0), (6.25, 6.25, 0.24))
    building.volume.crossings[20, 24, 0] = 0
    building.add_box((5, 6, 0), (5.25, 6.25, 0.07))
    assert export_free_pixels(building, 0, tmp_path)[22, 24]


def test_rounded_kerb_with_an_unseen_top_is_not_free(tmp_path):
    building = BoxMap()
    for x, top_m in ((5.25, 0.18), (5.5, 0.2), (5.75, 0.26)):
        building.add_box((x, 0, 0), (8, 12, top_m))
    building.erase_box((6, 0, 0.5), (8, 12, 1))
    free = export_free_pixels(building, 0, tmp_path)
    assert (free[:22].all(), free[23].any(), free[32:].all()) == (True, False, True)


@pytest.mark.parametrize(("height_m", "top_m"), [(0.15, 0.06), (0.17, 0.08), (0.13, 0.04)])
def test_beam_whose_top_the_model_has_flattened_is_not_free(tmp_path, height_m, top_m):
    building = BoxMap()
    building.add_box((6, 0, 0), (6.25, 12, 0.15 + top_m))
    building.add_box((6.01, 0, 0), (6.05, 12, 0.15 + height_m))
    free = export_free_pixels(building, 0, tmp_path)
    assert (free[:23].all(), free[24].any(), free[26:].all()) == (True, False, True)


@pytest.mark.parametrize("slope", [0, 0.3, 1])
@pytest.mark.parametrize("period", [2, 3, 4])
def test_beam_whose_sides_are_mapped_with_gaps_is_not_free(tmp_path, slope, period):
    beam = [(round(slope * y), y) for y in range(48)]
    building = build_upright_patches((x, y) for x, y in beam if y % period)
    free = export_free_pixels(building, 0, tmp_path)
    assert not any(free[pixel] for pixel in beam[1:])


def test_every_pixel_of_a_known_floor_has_its_gray_level(tmp_path):
    building = BoxMap()
    building.add_box((2, 1, 0), (3, 5, 2.9))
    building.add_box((6, 2, 1.4), (8, 4, 3))  # A robot passes under it.
    building.erase_box((0, 9, 0), (12, 12, 3))
    building.verify_floor().volume.verdicts[40:] = Verdict.UNVERIFIED
    expected = np.full((48, 48), 254)
    expected[8:12, 4:20] = 0
    expected[:, 36:] = expected[40:] = 205
    np.testing.assert_array_equal(export_gray_levels(building, 0, tmp_path), expected)
