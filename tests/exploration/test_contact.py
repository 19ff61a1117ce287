"""The tablet forwards nothing, so a drone that hears it may still have no route to the voters."""

import math
import random
from types import SimpleNamespace

import pytest

from testbed.exploration.flights import TOWER
from testbed.exploration.swarm import Swarm
from testbed.exploration.worlds import create_plan, create_world
from tilemesh.exploration.contact import ContactSearch, Links
from tilemesh.exploration.trail import Trail
from tilemesh.protocol.mission import TABLET_ID

HALL = (
    "building.floors=1",
    "building.width_m=80",
    "building.depth_m=12",
    "building.collapse=0",
    "radio.shadowing_m=0",
    "swarm.drones=11",
    "swarm.replicas=10",
)
"""The entrance is in the middle. Replicas 1 and 4 land at one end, and 2 and 3 at the other."""
LANDING_S, LOSS_S = 5, 30

STAYS_APART = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the majority does not search"
)


def test_groups_that_share_only_the_tablet_join_and_land():
    swarm = Swarm(create_world(*HALL))
    replicas = swarm.list_drones()[:10]
    assert swarm.run_until(lambda: all(n.get_activity() == "relaying" for n in replicas), 120)
    for node_id in range(5, 12):
        swarm.nodes.pop(node_id, None)
    survivors = swarm.list_drones()
    assert swarm.run_until(lambda: survivors[0].routed_ids == {1, 4}, 3)
    assert all(node.get_uplink() for node in survivors)

    def is_joined():
        return survivors[0].routed_ids == {1, 2, 3, 4} and all(n.get_uplink() for n in survivors)

    assert swarm.run_until(is_joined, 60)
    swarm.run_until(lambda: False, 60)
    assert not swarm.run_until(lambda: not (is_joined() and swarm.is_at_rest()), 60)


def is_searching(remaining_ids, *, has_majority, is_relay=True, tablet_heard_s=LOSS_S):
    """Land 14 m from the entrance, and from `LOSS_S` on hear only `remaining_ids`.

    Replica 2 is nearer to the entrance, and replica 3 farther. Neither hears the tablet.
    """
    plan = create_plan()
    trail, (x, y, z) = Trail(plan.entrance, lambda _: None), plan.entrance
    for offset_m in range(15):
        trail.record_position(position := (x, y + offset_m, z))
    search = ContactSearch(plan, trail, random.Random(1), 0)
    positions = {TABLET_ID: plan.entrance, 2: (x, y + 5, z), 3: (x, y + 25, z)}
    for now in range(LOSS_S + 25):
        node_ids = positions if now < LOSS_S else remaining_ids
        neighbours = [
            SimpleNamespace(
                node_id=node_id,
                position=positions[node_id],
                is_landed=True,
                is_search_blocked=False,
                distance_m=38,
                received_at=min(now, tablet_heard_s) if node_id == TABLET_ID else now,
                tablet_cost=node_id if TABLET_ID in node_ids else float("inf"),
            )
            for node_id in node_ids
        ]
        uplink = neighbours[0] if TABLET_ID in node_ids else None
        links = Links(neighbours, uplink, has_majority=has_majority or now < LOSS_S)
        state = {"is_relay": is_relay, "has_work": False, "must_return": False}
        search.update(now, position, links, is_landed=now >= LANDING_S, **state)
    return search.is_active


@pytest.mark.parametrize("remaining_ids", [(), (TABLET_ID,), (3,), (TABLET_ID, 3)])
def test_nearest_relay_of_a_minority_searches_whether_or_not_it_hears_the_tablet(remaining_ids):
    assert is_searching(remaining_ids, has_majority=False)


@pytest.mark.parametrize("remaining_ids", [(2,), (TABLET_ID, 2)])
def test_other_relays_of_a_minority_stay(remaining_ids):
    assert not is_searching(remaining_ids, has_majority=False)


@pytest.mark.parametrize("remaining_ids", [(3,), (TABLET_ID, 3)])
def test_majority_stays_whether_or_not_the_tablet_is_on(remaining_ids):
    assert not is_searching(remaining_ids, has_majority=True)


def test_majority_searches_if_it_heard_the_tablet_only_before_landing():
    assert is_searching((3,), has_majority=True, tablet_heard_s=LANDING_S - 1)


def test_landed_scout_that_hears_only_the_tablet_searches():
    assert is_searching((TABLET_ID,), has_majority=False, is_relay=False)


@pytest.mark.parametrize("is_heard_at_entrance", [True, pytest.param(False, marks=STAYS_APART)])
def test_majority_with_a_marginal_link_to_the_tablet_joins_the_minority(
    is_heard_at_entrance, monkeypatch
):
    """Replica 3, on floor 2, reaches the tablet. It reaches floor 0 at the entrance at most."""
    tower = ("building.floors=5", "building.collapse=0", "swarm.replicas=5", "radio.shadowing_m=0")
    swarm = Swarm(create_world(*tower))
    measure_distances = swarm._measure_distances

    def measure_shadowed_distances(positions, source):
        distances_m = measure_distances(positions, source)
        is_heard = is_heard_at_entrance and math.dist(positions[5], swarm.plan.entrance) < 3
        for pair, distance_m in ({3, TABLET_ID}, 39), ({3, 5}, 39 if is_heard else 41):
            if source in pair and swarm.plan.get_floor(positions[3][2]) == 2:
                distances_m[min(pair - {source})] = distance_m
        return distances_m

    monkeypatch.setattr(swarm, "_measure_distances", measure_shadowed_distances)
    del swarm.nodes[6]

    def is_joined():
        drones = swarm.list_drones()
        return all(
            n.get_activity() == "relaying" and n.get_uplink() and len(n.routed_ids) == len(drones)
            for n in drones
        )

    assert swarm.run_until(is_joined, 200)
    del swarm.nodes[4]
    swarm.run_until(lambda: False, 200)
    assert not swarm.run_until(lambda: not is_joined(), 60)


@pytest.mark.parametrize(("has_heard_relay", "low_s", "high_s"), [(True, 65, 80), (False, 10, 11)])
def test_idle_scout_stays_on_a_cut_off_floor_after_its_relay_has_left(
    has_heard_relay, low_s, high_s
):
    swarm = Swarm(create_world("building.floors=2"))
    assert swarm.run_until(swarm.is_at_rest, 200)
    scout = max(swarm.list_drones()[3:], key=lambda node: node.get_position()[2])
    uplink = next(item for item in scout.neighbours if item.node_id != TABLET_ID)
    relays = [uplink._replace(tablet_cost=math.inf)] * has_heard_relay

    def is_taking_off(t):
        heard = [uplink] if t < 10 else relays if t < 40 else []
        links = Links(heard, uplink if t < 10 else None, has_majority=bool(heard))
        state = scout.get_position(), scout.get_flight_state()
        return scout.navigation.navigator.update(swarm.t + t, *state, links, False) is not None

    assert low_s <= next(filter(is_taking_off, range(200))) <= high_s


@pytest.mark.parametrize(("duration_s", "expected"), [(1200, "deploying"), (75, "searching")])
def test_relay_turns_back_in_time_although_a_relay_without_an_uplink_flies_behind_it(
    duration_s, expected
):
    swarm = Swarm(create_world(*TOWER, f"duration_s={duration_s}"))
    swarm.run_until(lambda: False, 30)
    relay = swarm.nodes[1]
    follower = relay.neighbours[0]._replace(
        node_id=2, position=swarm.plan.entrance, is_landed=False, tablet_cost=math.inf
    )
    state = relay.get_position(), relay.get_flight_state()
    for now in range(31, 65):
        relay.navigation.navigator.update(now, *state, Links([follower], None), False)
    assert relay.get_activity() == expected
