"""Sound scouts that stop writing, and a displaced one that does not."""

from dataclasses import replace

import numpy as np
import pytest

from testbed.localization.flights import FULL_SENSOR, displace_scout, fly_scouts
from testbed.nodes.poses import get_pose_status, list_write_times
from tilemesh.api import load_scenario
from tilemesh.localization.localizer import Localizer
from tilemesh.nodes.pose_messages import PoseReport, PoseState
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.world.world import build_world

UNVERIFIABLE_POSE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="neither the tablet nor the map can verify the pose"
)
SPARSE_RAYS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="frames of 8 x 8 pixels contradict each other"
)
MOVING_OBJECT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a moving object can fit a turn of the camera"
)
OVERRIDES = "swarm.hotspot_drones=0", "faults=[]"


@pytest.mark.parametrize("restarts_tablet", [False, True])
def test_tablet_does_not_clear_a_displaced_scout(start_swarm, restarts_tablet):
    swarm = start_swarm(*FULL_SENSOR, "duration_s=60")
    scout = swarm.scout_ids[0]
    displace_scout(swarm.world, scout, 12, offset_m=(0, 6, 0))
    swarm.run_for(25)
    pose = get_pose_status(swarm, scout)
    assert pose["correction_m"][1] < -5
    assert not pose["is_lost"]
    if restarts_tablet:
        swarm.restart_node(TABLET_ID)
    report = PoseReport(1, PoseState.RESTARTED, ())
    ack = swarm.get_node(TABLET_ID)._poses.record_report(swarm.now, scout, report)
    assert ack.was_lost is not False


@pytest.mark.parametrize("destroys_tablet", [False, pytest.param(True, marks=UNVERIFIABLE_POSE)])
def test_sound_scouts_that_restart_in_unmapped_space_write(start_swarm, destroys_tablet):
    faults = '{kind = "crash", target = "scouts", count = 4, at_s = 1, duration_s = 24}'
    faults += ', {kind = "destroy", target = "tablet", at_s = 20}' * destroys_tablet
    swarm = start_swarm(*FULL_SENSOR, "duration_s=70", f"faults=[{faults}]")
    swarm.run_for(70)
    assert any(list_write_times(swarm, scout) for scout in swarm.scout_ids)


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
