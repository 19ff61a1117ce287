"""A restarted scout that cannot learn from the tablet whether it was lost."""

import pytest

from tests.localization.flights import FULL_SENSOR, displace_scout
from tests.nodes.test_pose_reports import get_pose_status, list_write_times
from tilemesh.localization import relocalization
from tilemesh.nodes.feed_messages import PoseAck, PoseReport


def drop_messages(swarm, message_type):
    swarm.accept_delivery = lambda envelope: not isinstance(envelope.message, message_type)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="The tablet clears a scout whose report it missed"
)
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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Without an answer, a restarted scout writes at 13 s"
)
def test_restarted_scout_waits_for_an_answer_or_a_verified_pose(start_swarm, monkeypatch):
    monkeypatch.setattr(relocalization, "search_shift", lambda *_: None)
    swarm = start_swarm("duration_s=70")
    scout = swarm.scout_ids[0]
    drop_messages(swarm, PoseAck)
    swarm.run_for(10)
    swarm.restart_node(scout)
    swarm.run_for(30)
    assert max(list_write_times(swarm, scout), default=0) < 10.5
