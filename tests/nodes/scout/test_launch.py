"""Scouts whose software starts late, while they are still at the entrance."""

from testbed.localization.flights import FULL_SENSOR
from testbed.nodes.poses import get_pose_status
from tilemesh.localization import relocalization


def test_scouts_that_start_at_the_entrance_await_no_map(start_swarm):
    fault = 'faults=[{kind = "crash", target = "scouts", count = 4, at_s = 0, duration_s = 13}]'
    swarm = start_swarm(*FULL_SENSOR, "swarm.navigation=explore", "duration_s=60", fault)
    swarm.run_for(50)
    for name in map(swarm.plan.get_node_name, swarm.scout_ids):
        records = list(swarm.mission.directory.read_history(name))
        read_s, submit_s = (
            min(r["t"] for r in records if r["event"] == event) for event in ("read", "submit")
        )
        assert submit_s - read_s < 8


def test_scout_at_a_mapped_entrance_is_not_verified_by_its_first_read(start_swarm, monkeypatch):
    """Odometry that restarts with its drone reports the launch position, wherever it is."""
    monkeypatch.setattr(relocalization, "search_pose", lambda *_: None)
    fault = 'faults=[{kind = "crash", target = "scouts", count = 1, at_s = 0, duration_s = 45}]'
    swarm = start_swarm(*FULL_SENSOR, "swarm.navigation=explore", "duration_s=90", fault)
    swarm.run_for(58)
    assert sum(not get_pose_status(swarm, scout)["is_verified"] for scout in swarm.scout_ids) == 1


def test_lone_scout_that_boots_late_at_an_unmapped_entrance_is_not_verified(start_swarm):
    """Odometry that has restarted elsewhere reports the same position."""
    fault = 'faults=[{kind = "crash", target = "scouts", count = 1, at_s = 0, duration_s = 13}]'
    swarm = start_swarm(*FULL_SENSOR, "swarm.navigation=explore", "swarm.drones=4", fault)
    swarm.run_for(25)
    assert swarm.read_history("read")
    assert not get_pose_status(swarm, swarm.scout_ids[0])["is_verified"]
