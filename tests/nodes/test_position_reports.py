import math

from tilemesh.nodes.position_reporter import compute_silence_timeout
from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.protocol.mission import TABLET_ID


def read_reports(swarm):
    status = TabletStore(swarm.simulator.hosts[TABLET_ID]._disk.database).read_status()
    return {report.name: report for report in status.positions}


def test_a_destroyed_scout_keeps_the_time_at_which_it_was_last_heard(start_swarm):
    swarm = start_swarm("duration_s=70")
    swarm.run_for(30)
    scout_id, destroyed_s = swarm.scout_ids[0], swarm.now
    position = swarm.get_node(scout_id)._context.platform.get_position()
    swarm.simulator.kill_node(scout_id)
    swarm.run_for(15)
    swarm.restart_node(TABLET_ID)
    swarm.run_for(20)

    reports = read_reports(swarm)
    last_report = reports.pop(swarm.plan.get_node_name(scout_id))
    assert destroyed_s - 8 < last_report.t < destroyed_s + 1
    assert math.dist(last_report.position, position) < 8
    assert len(reports) == swarm.plan.drone_count - 1
    assert sum(report.is_relay for report in reports.values()) == swarm.plan.replica_count
    oldest_s = min(report.t for report in reports.values())
    assert swarm.now - oldest_s < compute_silence_timeout(swarm.plan)
