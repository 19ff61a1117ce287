"""An order leaves at once whatever the tablet's disk does, and no drone takes off against it."""

from contextlib import ExitStack

import pytest

from testbed.nodes.swarm import Swarm
from testbed.runtime.fakes import wait_until
from tilemesh.hardware import _prepare_node
from tilemesh.nodes.flight_orders import read_stored_order
from tilemesh.protocol.flight_order import FlightOrder
from tilemesh.protocol.hardware import FlightPhase
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.viewer.annotations import PriorityRegion
from tilemesh.viewer.marker_exchange import open_annotations

OVERRIDES = (
    *("swarm.navigation=explore", "duration_s=400", "swarm.drones=6", "swarm.replicas=3"),
    *("sensor.width=32", "sensor.height=24", "building.entrances=2", "tablets=[{entrance=1}]"),
)


@pytest.fixture
def swarm(tmp_path):
    swarm = Swarm(tmp_path, *OVERRIDES)
    yield swarm
    swarm.close()


def submit_order(swarm, order, tablet_id=TABLET_ID):
    orders = swarm.get_node(tablet_id).orders
    orders.submit_order(orders.get_latest_order().create_successor(swarm.now, order))


def list_orders(swarm):
    return [swarm.get_node(node_id).get_flight_order() for node_id in swarm.plan.drone_ids]


def test_order_leaves_within_a_second_and_is_replicated_while_the_history_cannot_be_written(swarm):
    swarm.run_for(10)
    history = swarm.simulator.hosts[TABLET_ID].history
    history._path = history._path / "missing"
    history.lines.append(b"{}")
    swarm.run_for(10)
    for order in FlightOrder.LAND, FlightOrder.NONE, FlightOrder.RETURN, FlightOrder.LAND:
        submit_order(swarm, order)
        swarm.run_for(1)
        assert order in list_orders(swarm)
    swarm.run_for(12)
    assert history.lines
    assert set(list_orders(swarm)) == {FlightOrder.LAND}
    registers = swarm.get_node(swarm.plan.tablet_ids[1]).operator_state.client.registers
    assert read_stored_order(registers).order is FlightOrder.LAND


def count_flying(swarm):
    drones = (swarm.simulator.hosts.get(node_id) for node_id in swarm.plan.drone_ids)
    return sum(h._platform.get_flight_state().phase is FlightPhase.FLYING for h in drones if h)


def assert_grounded(swarm, duration_s):
    end_s = swarm.now + duration_s
    swarm.wait_until(lambda: count_flying(swarm) or swarm.now >= end_s)
    assert not count_flying(swarm)


def land_and_stop_all(swarm):
    swarm.run_for(8)
    submit_order(swarm, FlightOrder.LAND)
    swarm.run_for(12)
    assert not count_flying(swarm)
    for node_id in swarm.plan.node_ids:
        swarm.simulator.kill_node(node_id)


def test_restarted_drones_stay_down_whichever_nodes_start_first(swarm):
    land_and_stop_all(swarm)
    for node_id in swarm.scout_ids:
        swarm.simulator.start_node(node_id)
    assert_grounded(swarm, 20)
    for path in swarm.mission.get_database_path(TABLET_ID).parent.iterdir():
        path.unlink()
    swarm.simulator.start_node(TABLET_ID)
    assert_grounded(swarm, 40)
    swarm.simulator.kill_node(TABLET_ID)
    for node_id in swarm.replica_ids:
        swarm.simulator.start_node(node_id)
    assert_grounded(swarm, 15)
    assert set(list_orders(swarm)) == {FlightOrder.LAND}
    swarm.simulator.start_node(TABLET_ID)
    assert_grounded(swarm, 10)
    submit_order(swarm, FlightOrder.NONE)
    swarm.run_for(8)
    assert count_flying(swarm) >= 3


def test_drone_that_has_missed_the_order_releases_no_restarted_one(swarm):
    scout_id = swarm.scout_ids[0]
    swarm.run_for(8)
    order = (
        swarm.get_node(TABLET_ID).orders.get_latest_order().create_successor(8, FlightOrder.LAND)
    )
    swarm.get_node(scout_id)._mesh.raise_shared_value(order.encode())  # Scouts repeat no order.
    for tablet_id in swarm.plan.tablet_ids:
        swarm.simulator.kill_node(tablet_id)
    swarm.run_for(5)
    assert list_orders(swarm).count(FlightOrder.LAND) == 1
    swarm.restart_node(scout_id)
    platform = swarm.get_node(scout_id)._context.platform
    for _ in range(15):
        assert platform.get_flight_state().phase is FlightPhase.LANDED
        swarm.run_for(1)


def test_drones_fly_again_after_a_restart_of_all_nodes_without_an_order_in_force(swarm):
    land_and_stop_all(swarm)
    for node_id in swarm.plan.node_ids:
        swarm.simulator.start_node(node_id)
    swarm.run_for(10)
    submit_order(swarm, FlightOrder.NONE)
    for node_id in swarm.scout_ids:
        swarm.simulator.kill_node(node_id)
    swarm.run_for(12)
    for node_id in (*swarm.plan.tablet_ids, *swarm.replica_ids):
        swarm.simulator.kill_node(node_id)
    for node_id in swarm.plan.node_ids:
        swarm.simulator.start_node(node_id)
    swarm.run_for(20)
    assert count_flying(swarm) >= 3


def test_tablet_without_a_page_gets_the_priority_region(swarm):
    tablet, directory = swarm.get_node(TABLET_ID), swarm.mission.directory
    path = directory.get_node_directory("tablet")
    region = PriorityRegion(0, (0.0, 0.0), (4.0, 4.0), [1, 2])
    open_annotations(path, tablet.operator_state).write_priority_region(region)
    stop_hook = _prepare_node(swarm.plan, True, None, ExitStack())(tablet, path, float)
    try:
        wait_until(lambda: tablet._requested_priority_tiles == {1, 2})
    finally:
        stop_hook(False)
