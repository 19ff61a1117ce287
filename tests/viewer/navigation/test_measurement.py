import numpy as np
import pytest

from testbed.viewer.box_maps import BoxMap
from tilemesh.viewer.floor_plan import Space
from tilemesh.viewer.measurement import resolve_end
from tilemesh.viewer.tile_geometry import FLOOR


def resolve_ends(building, *x_values):
    taps = [(x, 6.5, 3.0) for x in x_values]
    plan = building.compute_plan(1)
    return [resolve_end(building.volume, plan, *pair) for pair in (taps, taps[::-1])]


@pytest.mark.parametrize("error_m", [-0.1, 0, 0.25, 0.35])
def test_hole_and_ledge_are_measured_between_mapped_edges(error_m):
    building = BoxMap(openings=[(4, 6, 5, 7), (7, 6, 9, 7)])
    hole = resolve_ends(building, 4 - error_m, 5 + error_m)
    assert [end.position[0] for end in hole] == pytest.approx([4, 5], abs=0.02)
    ledge = resolve_ends(building, 5 + error_m, 7 - error_m)
    assert [end.position[0] for end in ledge] == pytest.approx([5.125, 6.875], abs=0.02)


def test_drop_is_measured_to_its_bottom_or_to_the_last_known_cell():
    building = BoxMap(openings=[(4, 6, 5, 7)])
    edge, bottom = resolve_ends(building, 3.8, 4.5)
    assert (edge.kind, bottom.kind) == ("edge", "bottom")
    assert edge.position[2] - bottom.position[2] == pytest.approx(3, abs=0.01)
    building.erase_box((0, 0, 0), (12, 12, 1))
    _, bottom = resolve_ends(building, 3.8, 4.5)
    assert (bottom.kind, bottom.position[2]) == ("unmapped_bottom", 1)


def test_taps_on_plain_floor_keep_their_position():
    for x_values in [(0.01, 11.99), (3, 3)]:
        assert tuple(end.position[0] for end in resolve_ends(BoxMap(), *x_values)) == x_values


def test_tap_on_unknown_ground_is_no_surface():
    building = BoxMap()
    building.erase_box((4, 6, 0), (6, 8, 6))
    assert [end.kind for end in resolve_ends(building, 2, 5)] == ["surface", "unknown"]


def test_tap_on_an_unknown_rim_selects_the_edge_only_if_its_underside_is_mapped():
    building = BoxMap(openings=[(4, 6, 5, 7)])
    plan, rim = building.compute_plan(1), np.s_[8:16, 24:28]
    plan.spaces[rim] = Space.UNKNOWN
    building.volume.crossings[rim][:, :, 6:, FLOOR] = 0

    def resolve_tap(x):
        return resolve_end(building.volume, plan, (x, 6.5, 3.0), (5.2, 6.5, 3.0))

    assert resolve_tap(3.8).kind == "edge"
    assert resolve_tap(3.8).position[0] == pytest.approx(4, abs=0.02)
    assert resolve_tap(3).kind == "unknown"
    building.volume.crossings[rim][:, :, 4:, FLOOR] = 0
    assert resolve_tap(3.8).kind == "unknown"


def test_taps_on_a_platform_and_on_the_edge_of_stairs_have_their_heights():
    building = BoxMap(openings=[(0, 0, 12, 12)])
    building.add_box((2, 2, 0), (4, 4, 1.35))
    building.add_stairs(2, 8, 10)
    building.add_box((10, 0, 0), (10.5, 5, 6))
    plan = building.compute_plan(0)
    taps = [(3, 3, 0), (5.1, 8.1, 0), (10.2, 3, 0)]
    ends = [resolve_end(building.volume, plan, tap, (5.1, 6, 0)) for tap in taps]
    assert [end.position[2] for end in ends] == pytest.approx([1.35, 1.55, 0], abs=0.01)


def test_rim_of_a_hole_in_a_sunken_slope_is_not_its_bottom():
    building = BoxMap(openings=[(2, 4, 9.5, 10)])
    for x, y in np.ndindex(5, 12):
        if x not in (1, 2) or y not in (6, 7):
            low = np.array([7 + x / 2, 4 + y / 2, 2.05 + 0.2 * x])
            building.add_box(low, np.add(low, (0.5, 0.5, 0.1)))
    taps, plan = [(7.9, 6.8, 3), (7.9, 7.5, 3)], building.compute_plan(1)
    ends = [resolve_end(building.volume, plan, *pair) for pair in (taps, taps[::-1])]
    assert [end.kind for end in ends] == ["edge", "bottom"]
    assert ends[0].position[1] == pytest.approx(7, abs=0.02)
    assert ends[0].position[2] - ends[1].position[2] == pytest.approx(2.2, abs=0.01)


def test_sagging_rim_inside_a_hole_is_not_its_bottom():
    building = BoxMap(openings=[(4, 5, 7, 8)])
    building.add_box((4, 5, 2.0), (4.75, 8, 2.1))
    edge, ledge = resolve_ends(building, 3.8, 4.5)
    assert (edge.kind, ledge.kind) == ("edge", "ledge")
    assert resolve_ends(building, 3.8, 6)[1].kind == "bottom"
