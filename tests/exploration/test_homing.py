"""Drones fly home on an order, and before their battery or their radio ends."""

import pytest

from testbed.exploration.buildings import SITES
from testbed.exploration.flights import (
    are_all_home,
    fly_until,
    is_deployed,
    list_floors,
    list_returned,
)
from testbed.exploration.swarm import Swarm
from testbed.exploration.worlds import create_world
from tilemesh.exploration.frontiers.survey import FrontierSurvey
from tilemesh.protocol.flight_order import FlightOrder
from tilemesh.protocol.hardware import FlightPhase
from tilemesh.replication.archive.deadline import compute_closing_time
from tilemesh.world.world import build_world

RELAYS = ("swarm.drones=10", "swarm.replicas=6")


def list_scouts(swarm):
    return [swarm.nodes[node_id] for node_id in swarm.plan.scout_ids]


def test_recalled_relays_leave_last_and_return_to_their_stations_after_a_withdrawal():
    swarm = Swarm(create_world("building.floors=6", *RELAYS))
    fly_until(swarm, lambda: is_deployed(swarm), 200)
    swarm.issue_order(FlightOrder.RETURN)

    def check_contact():
        assert all(node.get_uplink() for node in swarm.list_drones()), swarm.t
        return are_all_home(swarm)

    fly_until(swarm, check_contact, 250)
    assert len(list_returned(swarm)) == 10
    swarm.issue_order(FlightOrder.NONE)
    fly_until(swarm, lambda: max(list_floors(swarm)) == 5, 200)


def test_drones_get_home_although_a_floor_has_collapsed_behind_them():
    swarm = Swarm(create_world(*RELAYS, 'faults=[{kind="collapse", at_s=72, floors=[1, 2]}]'))
    swarm.run_until(lambda: False, 70)
    swarm.issue_order(FlightOrder.RETURN)
    fly_until(swarm, lambda: are_all_home(swarm), 200)
    assert len(list_returned(swarm)) == 10


def test_drones_that_land_down_the_stairs_beside_the_entrance_find_a_site_on_its_floor(tmp_path):
    swarm = Swarm(build_world(SITES["home"](2).load_scenario(tmp_path, "seed=2")))
    swarm.run_until(lambda: False, 30)
    swarm.issue_order(FlightOrder.RETURN)
    fly_until(swarm, lambda: are_all_home(swarm), 150)
    assert len(list_returned(swarm)) == swarm.plan.drone_count


def test_all_are_home_before_the_radios_stop_and_the_entrance_floor_stays_until_the_closing():
    swarm = Swarm(create_world(*RELAYS, "swarm.radio_time_s=300"))
    swarm.has_permit, closing_at = True, compute_closing_time(swarm.plan)
    fly_until(swarm, lambda: is_deployed(swarm), 150)
    ground_ids = [n for n, floor in enumerate(list_floors(swarm), 1) if floor == 0]
    swarm.run_until(lambda: False, closing_at - 15 - swarm.t)
    assert {node.get_activity() for node in list_scouts(swarm)} <= {"returning", "home"}
    swarm.run_until(lambda: False, closing_at - swarm.t)
    assert {swarm.nodes[node_id].get_activity() for node_id in ground_ids} == {"relaying"}
    fly_until(swarm, lambda: are_all_home(swarm), 300 - swarm.t)
    assert len(list_returned(swarm)) == 10


def test_scouts_keep_the_battery_for_a_recall_only_once_the_map_has_stopped_growing(monkeypatch):
    def fly_without_rest(has_permit):
        swarm = Swarm(create_world("swarm.flight_time_s=150"))
        swarm.has_permit = has_permit
        swarm.run_until(lambda: False, 160)
        return swarm

    monkeypatch.setattr(FrontierSurvey, "poll_work", lambda self, now: True)
    scouts = list_scouts(fly_without_rest(has_permit=False))
    assert all(node.get_flight_state().remaining_s < 5 for node in scouts)
    swarm = fly_without_rest(has_permit=True)
    assert {node.get_flight_state().phase for node in list_scouts(swarm)} == {FlightPhase.LANDED}
    swarm.issue_order(FlightOrder.RETURN)
    fly_until(swarm, lambda: are_all_home(swarm), 150)
    assert len(list_returned(swarm)) == 6


@pytest.mark.parametrize("is_optional", [True, False])
def test_only_a_task_that_is_not_optional_spends_the_reserve(is_optional):
    swarm = Swarm(create_world("swarm.flight_time_s=150"))
    swarm.has_permit = True
    for _ in range(10):
        swarm.regions.add_tasks(swarm.t, range(swarm.plan.grid.tile_count), is_optional=is_optional)
        swarm.run_until(lambda: False, 30)
    swarm.issue_order(FlightOrder.RETURN)
    swarm.run_until(lambda: are_all_home(swarm), 100)
    assert (len(list_returned(swarm)) == swarm.plan.drone_count) == is_optional
