"""Scouts relay at the stations of a floor that has lost all replicas."""

import math

import pytest

from testbed.exploration.flights import TOWER, fly_until, is_deployed
from testbed.exploration.swarm import Swarm
from testbed.exploration.worlds import create_plan, create_world
from tilemesh.exploration.contact import Links
from tilemesh.exploration.vacant_stations import StationVacancy
from tilemesh.network.mesh import Neighbour
from tilemesh.protocol.stations import get_station

PLAN = create_plan(shape=(16, 8, 3), replica_count=6)
STATION, OTHER_STATION = (s for n in PLAN.replica_ids if 3 < (s := get_station(PLAN, n))[2] < 6)
SCOUT_ID = 15
START_S = 100


def create_neighbour(node_id, position, tablet_cost=2.0):
    return Neighbour(node_id, position, True, 10.0, 1.0, START_S, tablet_cost, False)


CUT_OFF_REPLICA = create_neighbour(1, (*STATION[:2], 6.0), math.inf)


def find_station(*neighbours, start_s=START_S):
    vacancy = StationVacancy(SCOUT_ID, PLAN, start_s)
    position = STATION[0] + 3, *STATION[1:]
    stations = [
        vacancy.find_station(start_s + t, position, Links(neighbours, None)) for t in range(7)
    ]
    assert stations[1] is None
    return stations[-1]


def test_scout_takes_the_nearest_station_below_a_cut_off_replica():
    assert find_station(CUT_OFF_REPLICA) == STATION


def test_scout_takes_a_second_station_after_contact_has_returned():
    assert find_station(create_neighbour(10, OTHER_STATION)) == STATION


@pytest.mark.parametrize(
    "neighbours",
    [
        [CUT_OFF_REPLICA._replace(tablet_cost=3.0)],
        [CUT_OFF_REPLICA, create_neighbour(2, OTHER_STATION, math.inf)],
        [CUT_OFF_REPLICA, create_neighbour(16, STATION)],
    ],
    ids=["no_outage", "replica_on_the_floor", "scout_at_the_station"],
)
def test_scout_explores_on(neighbours):
    assert find_station(*neighbours) is None


def test_station_is_not_vacant_before_its_replica_can_have_arrived():
    assert find_station(CUT_OFF_REPLICA, start_s=0) is None


@pytest.mark.parametrize(("node_id", "expected"), [(2, True), (14, True), (16, False)])
def test_scout_yields_the_station_to_a_lower_id(node_id, expected):
    links = Links([create_neighbour(node_id, STATION)], None)
    assert StationVacancy(SCOUT_ID, PLAN, 0).is_redundant(STATION, links) is expected


def test_two_floors_without_replicas_are_bridged_by_one_scout_each():
    size = "building.floors=4", "building.width_m=32", "building.depth_m=24"
    swarm = Swarm(create_world(*TOWER, *size, "swarm.drones=8", "swarm.replicas=4"))
    fly_until(swarm, lambda: swarm.t > 45 and is_deployed(swarm), timeout_s=100)
    del swarm.nodes[2], swarm.nodes[3]

    def is_bridged():
        drones = swarm.list_drones()
        heights_m = [n.get_position()[2] for n in drones if n.get_activity() == "relaying"]
        floors = sorted(map(swarm.plan.get_floor, heights_m))
        return floors == [0, 1, 2, 3] and all(node.get_uplink() for node in drones)

    fly_until(swarm, is_bridged, timeout_s=30)
    assert swarm.plan.get_floor(swarm.nodes[1].get_position()[2]) == 3
