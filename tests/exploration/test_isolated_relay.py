"""A relay that hears only the tablet has no route to the other voters."""

import random
from types import SimpleNamespace

import pytest

from tilemesh.exploration.contact import ContactSearch, Links
from tilemesh.exploration.trail import Trail
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.world import build_world


@pytest.fixture(scope="module")
def plan():
    return build_world(load_scenario("field-demo")).create_mission_plan(b"")


@pytest.mark.parametrize(
    ("remaining_ids", "is_searching"), [((TABLET_ID,), True), ((), True), ((TABLET_ID, 2), False)]
)
def test_relay_that_has_heard_the_tablet_searches_once_it_hears_no_relay(
    plan, remaining_ids, is_searching
):
    trail, (x, y, z) = Trail(plan.entrance, lambda _: None), plan.entrance
    for offset_m in range(15):
        trail.record_position(position := (x, y + offset_m, z))
    search = ContactSearch(plan, trail, random.Random(1), 0)
    state = {"is_landed": True, "is_relay": True, "has_work": False, "must_return": False}
    fields = {"position": plan.entrance, "is_landed": True, "distance_m": 38}
    for now in range(55):
        node_ids = (TABLET_ID, 2) if now < 30 else remaining_ids
        neighbours = [SimpleNamespace(node_id=n, tablet_cost=n / 2, **fields) for n in node_ids]
        search.update(now, position, Links(neighbours, next(iter(neighbours), None)), **state)
    assert search.is_active == is_searching
