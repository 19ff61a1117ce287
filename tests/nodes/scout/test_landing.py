"""A scout that is still lost at its last frame."""

import pytest

from testbed.localization.flights import FULL_SENSOR, displace_scout
from testbed.nodes.swarm import build_small_world
from tilemesh import api
from tilemesh.evaluation.reports.summary import summarize_report
from tilemesh.runtime.simulator.simulator import simulate

DROPOUT = '{kind = "out_of_range", target = "scouts", count = 1, at_s = 1, duration_s = 60}'
SITE = "building.width_m=48", "building.floors=1", "swarm.drones=4", "duration_s=60"


@pytest.mark.parametrize("turn_times_s", [(52,), (50, 56)])
def test_backlog_from_before_the_loss_reaches_the_map(start_swarm, turn_times_s):
    swarm = start_swarm(*FULL_SENSOR, *SITE, f"faults=[{DROPOUT}]")
    scout = swarm.get_node(swarm.scout_ids[0])
    for turn_s in turn_times_s:
        displace_scout(swarm.world, swarm.scout_ids[0], turn_s, yaw_rad=0.7)
    swarm.run_for(60.5)
    seen_s = {t: p.last_seen_s for t, p in scout._evidence.pending.items() if p.novelty_m2 > 1}
    swarm.wait_until(lambda: swarm.now > 70 and scout.get_status()["is_drained"])
    mapped_tiles = swarm.read_tiles().keys()
    assert scout.get_status()["pose"]["is_lost"]
    assert set() < {tile for tile, t in seen_s.items() if t < 30} <= mapped_tiles
    assert mapped_tiles.isdisjoint(tile for tile, t in seen_s.items() if t >= turn_times_s[0])


def test_report_names_a_scout_that_ends_lost(tmp_path):
    world = build_small_world(*FULL_SENSOR, "duration_s=30")
    displace_scout(world, 4, 20, yaw_rad=0.7)
    simulate(world, tmp_path / "run")
    report = api.evaluate_mission(tmp_path / "run").report
    assert (report.end_reason, report.lost_scouts) == ("drained", ("scout-004",))
    assert any(line.startswith("LOST SCOUTS: scout-004") for line in summarize_report(report))
