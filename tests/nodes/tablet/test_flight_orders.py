"""The operator's order reaches every drone, and outlasts restarts and the loss of its tablet."""

import math

import pytest

from testbed.nodes.swarm import Swarm
from tilemesh.nodes.flight_orders import ORDER_KEY
from tilemesh.protocol.flight_order import NO_ORDER, FlightOrder, IssuedOrder, decode_order
from tilemesh.protocol.hardware import FlightPhase
from tilemesh.protocol.mission import TABLET_ID

OVERRIDES = (
    *("swarm.navigation=explore", "duration_s=400", "swarm.drones=8", "swarm.replicas=5"),
    *("sensor.width=32", "sensor.height=24", "building.width_m=24", "building.entrances=2"),
    "tablets=[{entrance=1}]",
)


@pytest.fixture
def swarm(tmp_path):
    swarm = Swarm(tmp_path, *OVERRIDES)
    yield swarm
    swarm.close()


def issue_order(swarm, tablet_id, order):
    """Write the register as the tablet's viewer does."""
    tablet = swarm.get_node(tablet_id)
    issued = decode_order(tablet._mesh.get_shared_value()).create_successor(swarm.now, order)
    state = tablet.operator_state
    state.writer.write_value(state.client.registers, ORDER_KEY, issued.encode())


def list_platforms(swarm):
    return [swarm.get_node(node_id)._context.platform for node_id in swarm.plan.drone_ids]


def count_flying(swarm):
    return sum(p.get_flight_state().phase is FlightPhase.FLYING for p in list_platforms(swarm))


def list_reports(swarm, tablet_id):
    return swarm.get_node(tablet_id)._store.status.positions


def test_codes_compare_like_orders_and_a_successor_wins_against_a_fast_clock():
    recall = NO_ORDER.create_successor(100, FlightOrder.RETURN)
    landing = NO_ORDER.create_successor(100, FlightOrder.LAND)
    withdrawal = landing.create_successor(40, FlightOrder.NONE)
    late = withdrawal.create_successor(604_800, FlightOrder.RETURN)
    orders = [NO_ORDER, recall, landing, withdrawal, late]
    codes = [order.encode() for order in orders]
    assert codes == sorted(set(codes))
    assert list(map(decode_order, codes)) == orders
    assert decode_order(b"\0\0\0\7") == IssuedOrder(1, FlightOrder.LAND)


def test_landing_order_outlasts_its_tablet_and_restarts_until_another_tablet_withdraws_it(swarm):
    other_id = swarm.plan.tablet_ids[1]
    swarm.run_for(14)
    assert count_flying(swarm) >= 3
    issue_order(swarm, TABLET_ID, FlightOrder.LAND)
    swarm.run_for(4)
    swarm.simulator.kill_node(TABLET_ID)
    swarm.run_for(8)
    assert count_flying(swarm) == 0
    positions = [p.get_position() for p in list_platforms(swarm)]
    for node_id in (*swarm.scout_ids, 1):
        swarm.restart_node(node_id)
    swarm.restart_node(other_id, wipes_disk=True)
    end_s = swarm.now + 25
    swarm.wait_until(lambda: count_flying(swarm) > 0 or swarm.now >= end_s)
    assert count_flying(swarm) == 0
    assert all(
        math.dist(p.get_position(), before) < 0.3
        for p, before in zip(list_platforms(swarm), positions, strict=True)
    )
    assert [report.order for report in list_reports(swarm, other_id)] == [FlightOrder.LAND] * 8
    issue_order(swarm, other_id, FlightOrder.NONE)
    swarm.run_for(8)
    assert count_flying(swarm) >= 3


def test_order_returns_from_the_tablets_disk_after_a_restart_of_every_node(swarm):
    swarm.run_for(10)
    issue_order(swarm, TABLET_ID, FlightOrder.LAND)
    swarm.run_for(12)
    for node_id in swarm.plan.node_ids:
        swarm.simulator.kill_node(node_id)
    for node_id in swarm.plan.node_ids:
        swarm.simulator.start_node(node_id)
    swarm.run_for(20)
    assert {swarm.get_node(n).get_flight_order() for n in swarm.plan.node_ids} == {FlightOrder.LAND}
    assert count_flying(swarm) == 0


def test_recall_brings_every_drone_home_with_its_evidence(swarm):
    swarm.run_for(30)
    issue_order(swarm, swarm.plan.tablet_ids[1], FlightOrder.RETURN)
    swarm.wait_until(lambda: sum(r.is_home for r in list_reports(swarm, TABLET_ID)) == 8)
    assert swarm.now < 150
    for node_id in swarm.plan.drone_ids:
        position = swarm.simulator.hosts[node_id]._drone.motion.get_position(swarm.now)
        assert math.dist(position, swarm.plan.entrance) < 3
    for node_id in swarm.plan.tablet_ids:  # No viewer stores their registers.
        state = swarm.get_node(node_id).operator_state
        state.stored_writes = dict(state.client.registers.writes)
    swarm.drain()
    tiles = swarm.read_tiles()
    assert all(tiles[ack["tile"]][0] >= ack["version"] for ack in swarm.read_history("ack"))
    assert not any(swarm.get_node(n).get_status()["samples"]["shed"] for n in swarm.scout_ids)
