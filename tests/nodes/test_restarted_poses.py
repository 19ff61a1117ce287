"""A restarted scout, which has forgotten its correction and whether it was lost."""

import math

import pytest

from testbed.localization.flights import FULL_SENSOR, displace_scout
from testbed.nodes.poses import get_pose_status, list_write_times
from tilemesh.localization import relocalization
from tilemesh.nodes.pose_messages import PoseAck, PoseReport


def drop_messages(swarm, message_type):
    swarm.accept_delivery = lambda envelope: not isinstance(envelope.message, message_type)


def test_lost_scout_writes_nothing_after_a_restart_before_its_report(start_swarm):
    swarm = start_swarm(*FULL_SENSOR, "duration_s=100")
    scouts = swarm.scout_ids[::2]
    for scout in scouts:
        displace_scout(swarm.world, scout, 30, yaw_rad=0.7)
    drop_messages(swarm, PoseReport)
    swarm.run_for(50)
    lost_scouts = [scout for scout in scouts if get_pose_status(swarm, scout)["is_lost"]]
    for scout in lost_scouts:
        swarm.restart_node(scout)
    drop_messages(swarm, ())
    swarm.run_for(10)
    assert max(t for scout in lost_scouts for t in list_write_times(swarm, scout)) < 50


def test_restarted_scout_waits_for_an_answer_or_a_verified_pose(start_swarm, monkeypatch):
    monkeypatch.setattr(relocalization, "search_shift", lambda *_: None)
    swarm = start_swarm("duration_s=70")
    scout = swarm.scout_ids[0]
    drop_messages(swarm, PoseAck)
    swarm.run_for(10)
    swarm.restart_node(scout)
    swarm.run_for(30)
    assert max(list_write_times(swarm, scout), default=0) < 10.5


@pytest.mark.parametrize("offset_m", [(2, 1.5, 0), (0, -1.5, 0)])
def test_scout_that_forgets_an_undone_jump_writes_only_from_its_true_pose(start_swarm, offset_m):
    swarm = start_swarm(*FULL_SENSOR, "building.textures=true", "duration_s=60")
    scouts = swarm.scout_ids[::2]
    for scout in scouts:
        displace_scout(swarm.world, scout, 20, offset_m=offset_m)
    swarm.run_for(30)
    for scout in scouts:
        swarm.restart_node(scout)
    restart_s = swarm.now
    swarm.run_for(29)
    writers = {record["node"] for record in swarm.read_history("submit") if record["t"] > restart_s}
    for scout in scouts:
        error_m = math.dist(get_pose_status(swarm, scout)["correction_m"], [-x for x in offset_m])
        assert error_m < 0.4 or swarm.plan.get_node_name(scout) not in writers


@pytest.mark.parametrize("sensor", [(), FULL_SENSOR])
def test_scouts_that_restart_before_the_first_write_map_the_building(start_swarm, sensor):
    fault = '{kind = "crash", target = "scouts", count = 4, at_s = 1, duration_s = 9}'
    swarm = start_swarm(*sensor, f"faults=[{fault}]")
    swarm.drain()
    for scout in swarm.scout_ids:
        samples = swarm.get_node(scout).get_status()["samples"]
        assert samples["applied"] > samples["shed"] == 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Neither the map nor the tablet knows of the error"
)
def test_displaced_scout_that_restarts_unheard_in_unmapped_space_writes_nothing(start_swarm):
    fault = '{kind = "out_of_range", target = "scouts", count = 1, at_s = 1, duration_s = 19}'
    swarm = start_swarm(*FULL_SENSOR, "swarm.drones=4", "duration_s=70", f"faults=[{fault}]")
    scout = swarm.scout_ids[0]
    displace_scout(swarm.world, scout, 12, offset_m=(1.5, 1, 0))
    swarm.run_for(19)
    swarm.restart_node(scout)
    swarm.run_for(45)
    assert not list_write_times(swarm, scout)
