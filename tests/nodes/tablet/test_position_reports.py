import math

from testbed.viewer.freshness import read_status
from tilemesh.nodes.navigation.messages import Gossip
from tilemesh.nodes.position_messages import DroneState, PositionBatch, PositionReport
from tilemesh.nodes.position_reporter import compute_silence_timeout
from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.protocol.mission import TABLET_ID

TOWER = (
    *("building.floors=6", "swarm.drones=14", "swarm.replicas=7", "swarm.hotspot_drones=0"),
    *("radio.slab_penalty_m=22", "sensor.width=8", "sensor.height=6", "duration_s=100"),
)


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


def test_each_relay_sends_one_packet_per_interval_and_all_drones_stay_recent(start_swarm):
    swarm = start_swarm(*TOWER)
    swarm.run_for(50)
    swarm.deliveries.clear()
    for _ in range(8):
        swarm.run_for(5)
        reports = read_reports(swarm)
        assert len(reports) == swarm.plan.drone_count
        assert swarm.now - min(report.t for report in reports.values()) < 13
    batches = swarm.list_deliveries(PositionBatch)
    hop_count = sum(len(envelope.message.reports) for envelope in batches)
    assert len(batches) < 1.25 * 8 * swarm.plan.replica_count < hop_count / 1.5


def test_report_that_misses_the_relays_turn_is_forwarded_with_its_age(start_swarm):
    swarm = start_swarm("radio.loss=0")
    swarm.run_for(20)
    for age in (7, 70, 700):
        swarm.run_for(2)
        report, start_s = PositionReport(((999, age, 0, 0, 0, 0),)), swarm.now
        swarm.inject(2, 1, PositionBatch(((2, age, report),), TABLET_ID))
        swarm.run_for(2)
        ages = [
            forwarded_age - age
            for envelope in swarm.list_deliveries(PositionBatch)
            for _, forwarded_age, item in envelope.message.reports
            if item == report and envelope.destination == TABLET_ID and envelope.t > start_s
        ]
        assert len(ages) == (age < 700)
        assert all(0 < extra_age <= 20 for extra_age in ages)


def test_state_of_a_scout_that_is_not_heard_directly_is_ignored(start_swarm):
    swarm = start_swarm()
    swarm.run_for(20)
    scout_id = swarm.scout_ids[0]
    swarm.simulator.kill_node(scout_id)
    swarm.run_for(15)
    expected = read_reports(swarm)[swarm.plan.get_node_name(scout_id)].t
    swarm.inject(scout_id, 1, DroneState(0, 0, 0, 0))
    swarm.run_for(10)
    assert read_reports(swarm)[swarm.plan.get_node_name(scout_id)].t == expected


def test_state_of_an_exploring_scout_shares_the_packet_of_its_gossip(start_swarm, monkeypatch):
    """This holds while gossip is due before each state. A sweep or load makes it rarer."""
    monkeypatch.setattr("tilemesh.nodes.navigation.gossip.scale_interval", lambda *_: 4.0)
    swarm = start_swarm("swarm.navigation=explore", "swarm.hotspot_drones=0")
    swarm.run_for(25)
    gossips, states = (
        {(e.t, e.source) for e in swarm.list_deliveries(kind) if e.source in swarm.scout_ids}
        for kind in (Gossip, DroneState)
    )
    assert len(gossips & states) > 0.6 * len(states) > 0


def test_floor_without_a_relay_is_heard_right_after_a_partition(start_swarm):
    fault = '{at_s=40, kind="partition", floors=[1], duration_s=30}'
    swarm = start_swarm("duration_s=100", "sensor.rate_hz=0.2", f"faults=[{fault}]")
    swarm.run_for(60)
    for node_id in swarm.replica_ids:
        if swarm.plan.get_floor(swarm.get_node(node_id)._context.platform.get_position()[2]):
            swarm.simulator.kill_node(node_id)
    assert read_status(swarm)["cut_off_floors"] == [1]
    swarm.run_for(18)
    status = read_status(swarm)
    assert set(status["cut_off_floors"]) <= set(status["stalled_floors"])
