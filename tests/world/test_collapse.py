import numpy as np
import pytest

from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.planning.clearance import measure_clearance
from tilemesh.world.raycast import RayCaster
from tilemesh.world.world import build_world

COLLAPSES = "faults=[{at_s=90, kind='collapse'}, {at_s=60, kind='collapse', floors=[2]}]"


def list_triangles(building):
    return set(map(tuple, building.vertices[building.faces].reshape(-1, 9).tolist()))


@pytest.fixture(
    scope="module",
    params=[["seed=1"], ["seed=2", "building.depth_m=30"], ["seed=3", "swarm.radius_m=0.3"]],
)
def world(request):
    return build_world(load_scenario("demo", [COLLAPSES, *request.param]))


def test_collapses_open_new_holes_in_order_of_time(world):
    initial, first, second = map(world.get_building, (59.9, 60, 90))
    assert initial is world.building
    for before, after, levels_m in [(initial, first, {6}), (first, second, {3, 6})]:
        assert set(before.holes) < set(after.holes)
        holes = set(after.holes) - set(before.holes)
        assert {hole.z for hole in holes} == levels_m
        origins = [(*np.mean([h.minimum_xy, h.maximum_xy], axis=0), h.z - 0.3) for h in holes]
        assert np.isfinite(RayCaster(before).cast(origins, (0, 0, 1), 0.4)[0]).all()
        assert np.isinf(RayCaster(after).cast(origins, (0, 0, 1), 0.4)[0]).all()


def test_collapse_changes_nothing_below_the_deck_that_it_falls_on(world):
    changed = list_triangles(world.building) ^ list_triangles(world.get_building(60))
    assert np.array(list(changed))[:, 2::3].min() > 3


def test_planned_flights_keep_their_clearance(world):
    added = list_triangles(world.get_building(60)) | list_triangles(world.get_building(90))
    triangles = np.array(list(added - list_triangles(world.building))).reshape(-1, 3, 3)
    assert (np.abs(triangles[..., 2] % 3 - 1.5) < 1).any(), "no debris"
    clearance_m = min(
        measure_clearance(triangles, position)
        for t in np.arange(0, world.flight_plan.sweep_end_s, 0.1)
        for position in world.flight_plan.get_positions(t)
    )
    assert clearance_m >= world.scenario.swarm.radius_m


def test_frames_change_from_the_time_of_the_collapse(world):
    static_world = world.create_static_world(0)
    changed_times_s = [
        t
        for node_id in world.flight_plan.flights
        for index, t in enumerate(world.get_frame_times(node_id, until_s=64))
        if t > 56
        and not np.array_equal(
            *(w.render_frame(node_id, index).depth for w in (world, static_world))
        )
    ]
    assert 60 <= min(changed_times_s) < 62


def test_collapse_is_refused_where_nothing_can_fall(tmp_path):
    fault = "faults=[{kind='collapse'}]"
    (path := tmp_path / "site.ply").touch()
    with pytest.raises(ScenarioError, match="needs a generated building"):
        load_scenario("demo", [fault, "building.kind='mesh'", f"building.path='{path}'"])
    with pytest.raises(ScenarioError, match="floors of at least 2"):
        load_scenario("demo", [fault, "building.floors=1"])
    faults = "faults=[" + "{kind='collapse', floors=[0]}," * 12 + "]"
    with pytest.raises(ScenarioError, match=r"no slab on floors \[0\] is left"):
        build_world(load_scenario("demo", [faults]))
