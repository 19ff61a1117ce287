"""Exact poses must not count as lost: a scout may never verify its pose again."""

from dataclasses import replace

import numpy as np
import pytest

from testbed.exploration.buildings import SITES
from testbed.exploration.swarm import Swarm
from testbed.faults.cases import Case
from testbed.faults.field_cases import FieldLayout
from testbed.faults.verdict import check_case
from testbed.localization.flights import fly_scouts
from testbed.localization.planned_flights import is_ever_lost, list_lost_planned_scouts
from testbed.localization.pose_steps import list_flights
from testbed.sample_data import get_sample_path
from tilemesh.api import load_scenario
from tilemesh.localization.localizer import Localizer
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.world.world import build_world

SPARSE_RAYS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="frames of 8 x 8 pixels contradict each other"
)
MOVING_OBJECT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a moving object can fit a turn of the camera"
)
OVERRIDES = "swarm.hotspot_drones=0", "faults=[]"


@pytest.mark.parametrize("seed", [1, 3])
def test_ceiling_in_front_of_a_wall_is_no_turn(tmp_path, seed):
    section = SITES["home"](seed).load_scenario(tmp_path).building
    building = {"kind": "mesh", "path": str(section.path), "up_axis": "z", "scale": 1}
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


def test_long_flight_of_stairs_that_is_seen_edge_on_is_no_wrong_motion(tmp_path):
    layout = FieldLayout(replica_count=3, scout_count=2, floor_count=10, seed=3)
    check_case(Case(1, "floors", layout, duration_s=30, is_field=True), tmp_path)
    records = RunDirectory(tmp_path).read_telemetry("scout-004")
    assert not any(record.status["pose"].get("is_lost") for record in records)


@pytest.mark.parametrize(("width", "height"), [(32, 24), pytest.param(8, 8, marks=SPARSE_RAYS)])
def test_small_sensor_does_not_stop_an_exact_scout(width, height):
    swarm = "building.floors=2", "swarm.drones=8", "swarm.replicas=4", "duration_s=110"
    sensor = f"sensor.width={width}", f"sensor.height={height}"
    frames = fly_scouts(build_world(load_scenario("demo", (*OVERRIDES, *swarm, *sensor))))
    assert frames.is_lost.mean() < 0.05


@pytest.mark.parametrize(
    "object_indices", [(), (12,), (26,), (22, 26), pytest.param((24, 28), marks=MOVING_OBJECT)]
)
def test_passing_object_does_not_make_a_scout_discard_its_samples(object_indices):
    building = "building={floors=1, width_m=20, depth_m=20, stairwells=1}"
    swarm = "swarm.drones=7", "swarm.replicas=3", "duration_s=70"
    world = build_world(load_scenario("demo", (*OVERRIDES, building, *swarm)))
    localizer = Localizer(world.grid, world.building.floor_levels_m, speed_m_s=1)
    for index, t in enumerate(world.get_frame_times(4)):
        if index % 10 == 9:
            continue
        frame = world.render_frame(4, index)
        depth = frame.depth.copy()
        if index % 40 in object_indices:
            depth[16:32, 24:40] = np.minimum(depth[16:32, 24:40], 0.8)
        localizer.correct_frame(t, replace(frame, depth=depth))
        assert localizer.may_be_false_alarm or not localizer.is_lost


def test_bars_of_a_railing_are_no_wrong_motion(tmp_path):
    sensor = "sensor.attitude_noise_deg=0.5", "sensor.dropout=0.05", "sensor.outliers=0.005"
    world = build_world(SITES["railing"](1).load_scenario(tmp_path, *sensor, "seed=1"))
    for flight in list_flights(world, 20):
        assert not is_ever_lost(world, (row[:2] for row in flight))
