"""Exact poses must not count as lost: a scout may never verify its pose again."""

import pytest

from testbed.exploration.buildings import SITES
from testbed.exploration.swarm import Swarm
from testbed.faults.cases import Case
from testbed.faults.field_cases import FieldLayout
from testbed.faults.verdict import check_case
from testbed.localization.planned_flights import is_ever_lost, list_lost_planned_scouts
from testbed.sample_data import get_sample_path
from tilemesh.api import load_scenario
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.world.world import build_world


@pytest.mark.parametrize("seed", [1, 3])
def test_ceiling_in_front_of_a_wall_is_no_turn(tmp_path, seed):
    section = SITES["home"](seed).load_scenario(tmp_path).building
    building = {"kind": "mesh", "path": str(section.path), "up_axis": "z"}
    assert list_lost_planned_scouts(building, seed) == []


def test_wall_that_is_seen_from_behind_is_no_turn():
    path = get_sample_path("meshes/duplex/meshes/duplex.glb")
    assert list_lost_planned_scouts({"kind": "mesh", "path": str(path)}, 1) == []


@pytest.mark.parametrize("seed", [1, 2, 3, 4])
def test_thin_stairs_that_distant_rays_missed_are_no_wrong_motion(seed):
    building = "building.floors=10", "building.width_m=16", "building.depth_m=16"
    overrides = *building, "building.stairwells=1", "swarm.drones=9", "swarm.replicas=3"
    sensor = "sensor.width=16", "sensor.height=12"
    world = build_world(load_scenario("field-demo", (*overrides, *sensor, "faults=[]"), seed))
    swarm = Swarm(world)
    swarm.run_until(lambda: False, 60)
    for node in swarm.launched_nodes[4:]:
        frames = ((c.t, c.render_frame(world, node.node_id)) for c in node.captures)
        assert not is_ever_lost(world, frames)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a line of rays misses the stairs")
def test_long_flight_of_stairs_that_is_seen_edge_on_is_no_wrong_motion(tmp_path):
    layout = FieldLayout(replica_count=3, scout_count=2, floor_count=10, seed=3)
    check_case(Case(1, "floors", layout, duration_s=30, is_field=True), tmp_path)
    records = RunDirectory(tmp_path).read_telemetry("scout-004")
    assert not any(record.status["pose"].get("is_lost") for record in records)
