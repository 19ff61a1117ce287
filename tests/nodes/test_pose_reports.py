"""Lost scouts and position uncertainty, with real nodes."""

import math

import numpy as np
import pytest

from testbed.localization.flights import FULL_SENSOR, displace_scout
from testbed.nodes.poses import get_pose_status, list_write_times
from tilemesh.nodes.pose_messages import PoseAck, PoseReport, PoseState
from tilemesh.protocol.mission import TABLET_ID


def test_lost_scout_writes_nothing_until_it_has_found_itself(start_swarm):
    swarm = start_swarm(*FULL_SENSOR, "duration_s=90")
    scout, lost_s = swarm.scout_ids[0], swarm.get_node(TABLET_ID)._poses.lost_s
    displace_scout(swarm.world, scout, 30, 60, yaw_rad=0.7)
    swarm.wait_until(lambda: lost_s)
    assert list(lost_s) == [swarm.plan.get_node_name(scout)]
    start_s = swarm.now
    assert 30 < start_s < 45
    swarm.wait_until(lambda: not lost_s)
    assert 60 < swarm.now < 80
    assert not [t for t in list_write_times(swarm, scout) if start_s <= t < 60]
    assert swarm.get_node(scout).get_status()["samples"]["shed"] > 0


def test_scout_keeps_its_samples_while_a_collapse_may_explain_its_conflicts(start_swarm):
    swarm = start_swarm(*FULL_SENSOR, "duration_s=40")
    swarm.run_for(12)
    scout = swarm.get_node(swarm.scout_ids[0])
    localizer, start_s = scout._context.platform.localizer, swarm.now
    localizer.is_lost, localizer._search_s = True, math.inf
    swarm.run_for(40)
    suspended_tiles = {tile for tile, item in scout._evidence.pending.items() if item.is_suspended}
    assert max(list_write_times(swarm, swarm.scout_ids[0]), default=0) <= start_s
    assert suspended_tiles
    assert scout.get_status()["samples"]["shed"] == 0
    localizer._clear_conflicts()
    swarm.run_for(20)
    assert max(list_write_times(swarm, swarm.scout_ids[0])) > start_s + 40
    assert scout.get_status()["is_drained"]


def test_scout_that_stays_turned_never_writes_again(start_swarm):
    swarm = start_swarm(*FULL_SENSOR, "duration_s=130")
    scout = swarm.scout_ids[0]
    displace_scout(swarm.world, scout, 30, yaw_rad=0.7)
    swarm.run_for(129)
    assert list(swarm.get_node(TABLET_ID)._poses.lost_s) == [swarm.plan.get_node_name(scout)]
    assert max(list_write_times(swarm, scout)) < 35


@pytest.mark.parametrize("restarts_tablet", [False, True])
def test_lost_scout_stays_lost_after_a_restart(start_swarm, restarts_tablet):
    swarm = start_swarm(*FULL_SENSOR, "duration_s=130")
    scout = swarm.scout_ids[0]
    displace_scout(swarm.world, scout, 30, yaw_rad=0.7)
    swarm.run_for(50)
    if restarts_tablet:
        swarm.restart_node(TABLET_ID)
    swarm.restart_node(scout)
    swarm.run_for(79)
    assert list(swarm.get_node(TABLET_ID)._poses.lost_s) == [swarm.plan.get_node_name(scout)]
    assert max(list_write_times(swarm, scout)) < 35


def test_restarted_scout_finds_its_restored_pose_in_the_shared_map(start_swarm):
    swarm = start_swarm(*FULL_SENSOR, "duration_s=130")
    scout, lost_s = swarm.scout_ids[0], swarm.get_node(TABLET_ID)._poses.lost_s
    displace_scout(swarm.world, scout, 30, 50, yaw_rad=0.7)
    swarm.run_for(49.9)
    assert lost_s
    swarm.restart_node(scout)
    swarm.wait_until(lambda: not lost_s)
    assert get_pose_status(swarm, scout)["correction_m"] == pytest.approx((0, 0, 0), abs=0.1)


UNVERIFIABLE_POSE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="16 x 12 pixels cannot verify the pose"
)


@pytest.mark.parametrize("sensor", [FULL_SENSOR, pytest.param((), marks=UNVERIFIABLE_POSE)])
def test_restarted_scout_writes_without_an_answer_from_the_tablet(start_swarm, sensor):
    swarm = start_swarm(*sensor, "duration_s=60")
    scout = swarm.scout_ids[0]
    swarm.accept_delivery = lambda envelope: not isinstance(envelope.message, PoseAck)
    swarm.run_for(10)
    swarm.restart_node(scout)
    swarm.wait_until(lambda: max(list_write_times(swarm, scout), default=0) > 10.5)
    assert 23 <= swarm.now < 40


def test_restarted_scout_cannot_withdraw_its_earlier_uncertainty(start_swarm):
    swarm = start_swarm()
    scout = swarm.scout_ids[0]
    swarm.inject(scout, TABLET_ID, PoseReport(1, PoseState.DRIFTING, ((0, 9),)))
    swarm.inject(scout, TABLET_ID, PoseReport(1, PoseState.RESTARTED, ()))
    swarm.inject(scout, TABLET_ID, PoseReport(2, PoseState.EXACT, ()))
    assert swarm.get_node(TABLET_ID)._poses.encode_uncertainties()[0] == 9


def test_scout_that_starts_with_a_wrong_origin_finds_itself_in_the_shared_map(start_swarm):
    swarm = start_swarm(*FULL_SENSOR, "swarm.launch_interval_s=12", "duration_s=110")
    scout = swarm.scout_ids[-1]
    displace_scout(swarm.world, scout, 0, offset_m=(1.2, 0.8, 0))
    swarm.run_for(100)
    status = get_pose_status(swarm, scout)
    assert status["correction_m"] == pytest.approx((-1.2, -0.8, 0), abs=0.2)
    assert not status["is_lost"]


def test_collapse_moves_no_scout_and_reaches_the_map(start_swarm):
    fault = 'faults=[{at_s = 30, kind = "collapse", floors = [1]}]'
    swarm = start_swarm(*FULL_SENSOR, "building.width_m=20", "duration_s=70", fault)
    swarm.run_for(69)
    assert swarm.world.get_building(31) is not swarm.world.building
    for scout in swarm.scout_ids:
        status = get_pose_status(swarm, scout)
        assert (status["shift_count"], status["is_lost"]) == (0, False)
    assert sum(t > 30 for scout in swarm.scout_ids for t in list_write_times(swarm, scout)) > 10


def test_uncertainty_is_repeated_until_stored_and_survives_a_restart(start_swarm):
    swarm = start_swarm("sensor.pose_drift_m=0.05")
    swarm.accept_delivery = lambda envelope: not isinstance(envelope.message, PoseReport)
    swarm.run_for(45)
    assert not swarm.get_node(TABLET_ID)._poses._codes
    swarm.accept_delivery = lambda envelope: True
    swarm.drain()
    assert {e.destination for e in swarm.list_deliveries(PoseAck)} == set(swarm.scout_ids)
    assert swarm.get_node(TABLET_ID)._poses._codes
    assert all(map(any, zip(*swarm.get_node(TABLET_ID)._poses._codes.values(), strict=True)))
    swarm.restart_node(TABLET_ID)
    assert all(swarm.get_node(TABLET_ID)._poses.encode_uncertainties())
    assert swarm.get_node(TABLET_ID)._poses._codes[TABLET_ID].all()


def test_scout_that_proves_exact_withdraws_only_its_own_uncertainty(start_swarm):
    swarm = start_swarm()
    first, second, *_ = swarm.scout_ids
    swarm.inject(first, TABLET_ID, PoseReport(1, PoseState.DRIFTING, ((0, 9), (10**6, 9))))
    swarm.inject(second, TABLET_ID, PoseReport(1, PoseState.DRIFTING, ((0, 5), (1, 4))))
    poses = swarm.get_node(TABLET_ID)._poses
    assert list(poses.encode_uncertainties()[:3]) == [9, 4, 0]
    swarm.inject(first, TABLET_ID, PoseReport(2, PoseState.EXACT, ()))
    assert list(poses.encode_uncertainties()[:3]) == [5, 4, 0]


def test_scout_undoes_a_jump_while_its_camera_is_off(start_swarm):
    swarm = start_swarm(*FULL_SENSOR, "building.width_m=24")
    scout = swarm.get_node(swarm.scout_ids[0])
    swarm.run_for(15)
    scout.handle_sensor_frame = lambda now, frame: None
    swarm.run_for(4)
    driver = scout._context.platform._platform
    get_true_position = driver.get_position
    driver.get_position = lambda: tuple(np.add(get_true_position(), (0, 3, 0)).tolist())
    displace_scout(swarm.world, swarm.scout_ids[0], swarm.now, offset_m=(0, 3, 0))
    swarm.run_for(4)
    del scout.handle_sensor_frame
    swarm.run_for(1)
    assert math.dist(scout.get_status()["pose"]["correction_m"], (0, -3, 0)) < 0.6
