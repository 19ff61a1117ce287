"""Split levels, mezzanines and roof decks are floors, so that each has a plan."""

import pytest

from testbed.world.mesh_sites import create_boxes, create_storeys, create_walls
from testbed.world.site_loading import load_site


def create_roof_deck(parapet_m, has_stairs):
    steps = [(2 + 0.3 * i, 0.3, 0, 2.3 + 0.3 * i, 1.5, 0.2 * (i + 1)) for i in range(15)]
    roof = [(0, 1.5, 2.7, 12, 8, 3), (6.5, 0, 2.7, 12, 1.5, 3), (0, 2, 2.2, 0.3, 4, 3 + parapet_m)]
    boxes = create_boxes((0, 0, -0.3, 12, 8, 0), *roof, *steps * has_stairs)
    return create_walls(0, 3 + parapet_m) + boxes


def create_split_levels(rise_m):
    decks = [
        (x, 0, i * rise_m - 0.25, x + 5, 8, i * rise_m) for i, x in enumerate((7, 0, 7), start=1)
    ]
    return create_storeys(5 * rise_m) + create_boxes(*decks)


@pytest.mark.parametrize("rise_m", [1.3, 1.6, 1.9])
def test_each_split_level_is_a_floor(tmp_path, rise_m):
    building = load_site(tmp_path, create_split_levels(rise_m), up_axis="z")
    assert building.floor_levels_m == pytest.approx([i * rise_m for i in range(4)], abs=0.01)
    assert building.warnings == ()


@pytest.mark.parametrize(
    ("parapet_m", "has_stairs", "expected_levels_m"),
    [(1.1, True, (0, 3)), (0.9, False, (0, 3)), (0, True, (0, 3)), (0.3, False, (0,))],
)
def test_roof_is_a_floor_with_a_parapet_or_stairs(
    tmp_path, parapet_m, has_stairs, expected_levels_m
):
    building = load_site(tmp_path, create_roof_deck(parapet_m, has_stairs), up_axis="z")
    assert building.floor_levels_m == expected_levels_m


@pytest.mark.parametrize(("length_m", "expected_levels_m"), [(8, (0, 2.8)), (3, (0,))])
def test_mezzanine_of_a_large_hall_is_a_floor_and_a_landing_is_not(
    tmp_path, length_m, expected_levels_m
):
    hall = create_storeys(6).apply_scale((3, 2, 1))
    mesh = hall + create_boxes((10, 4, 2.6, 10 + length_m, 9, 2.8))
    assert load_site(tmp_path, mesh, up_axis="z").floor_levels_m == expected_levels_m


def test_deck_that_floor_levels_m_omits_is_named(tmp_path):
    building = load_site(tmp_path, create_split_levels(1.6), up_axis="z", floor_levels_m=(0, 4.8))
    assert [warning[:20] for warning in building.warnings] == [
        "the deck at z = 1.60",
        "the deck at z = 3.20",
    ]
