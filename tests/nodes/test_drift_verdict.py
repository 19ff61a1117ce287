"""The tablet sums the scouts' evidence, and shows error radii until it rules out drift."""

import pytest

from testbed.localization.flights import DRIFT, FULL_SENSOR
from tilemesh.nodes.pose_messages import PoseReport, PoseState
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.protocol.pose_error import PoseError


def shows_radii(swarm):
    return any(swarm.get_node(TABLET_ID)._poses.encode_uncertainties())


def list_verdicts(swarm):
    scouts = map(swarm.get_node, swarm.scout_ids)
    return [scout._context.platform.localizer.is_swarm_drifting for scout in scouts]


@pytest.mark.parametrize("seed", [3, 4])
def test_radii_show_without_a_pause_under_drift(start_swarm, seed):
    swarm = start_swarm(*FULL_SENSOR, *DRIFT, f"seed={seed}", "duration_s=70")
    poses = swarm.get_node(TABLET_ID)._poses
    swarm.wait_until(lambda: any(poses.radius_codes))
    swarm.wait_until(lambda: not shows_radii(swarm) or all(list_verdicts(swarm)))
    assert shows_radii(swarm)


def test_radii_of_exact_poses_end_despite_restarts_of_the_tablet(start_swarm):
    swarm = start_swarm("duration_s=120")
    swarm.wait_until(lambda: shows_radii(swarm))
    swarm.run_for(3)
    swarm.restart_node(TABLET_ID)
    assert shows_radii(swarm)
    swarm.wait_until(lambda: not shows_radii(swarm))
    swarm.run_for(20)
    swarm.restart_node(TABLET_ID)
    assert not shows_radii(swarm)
    swarm.restart_node(TABLET_ID, wipes_disk=True)
    swarm.run_for(35)
    assert any(swarm.get_node(TABLET_ID)._poses.radius_codes)
    assert not shows_radii(swarm)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Exact scouts outvote one that probably drifts"
)
def test_radius_of_one_drifting_scout_among_exact_ones_shows_before_its_proof(start_swarm):
    swarm = start_swarm()
    swarm.get_node(TABLET_ID)._poses.record_pose_error(0, PoseError(8, False))
    for scout, evidence in zip(swarm.scout_ids, (20, -25, -25, -25), strict=True):
        swarm.inject(scout, TABLET_ID, PoseReport(1, PoseState.EXACT, (), False, evidence))
    assert shows_radii(swarm)
