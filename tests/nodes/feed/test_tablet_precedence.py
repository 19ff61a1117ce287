"""A further tablet yields its share of the mesh to a lower one whose map is growing."""

import math
from types import SimpleNamespace

import pytest

from tilemesh.nodes.feed_messages import Announcement, Credit
from tilemesh.nodes.tablet_precedence import CreditLimiter, find_directing_tablet

OWN_CREDIT = Credit(512, 512, accepts_refinements=True, has_permit=True, price=2)


def create_context(node_id, connected_ids, has_permit=False, sortie=0):
    announcement = Announcement(1, OWN_CREDIT._replace(has_permit=has_permit, price=64))
    mesh = SimpleNamespace(
        estimate_cost=lambda other: 1 if other in connected_ids else math.inf,
        get_announcement=lambda other: announcement.encode(),
    )
    plan = SimpleNamespace(tablet_ids=(0, 25, 26), radio=SimpleNamespace(bytes_per_s=20_000))
    plan.sortie = SimpleNamespace(number=sortie)
    return SimpleNamespace(node_id=node_id, plan=plan, mesh=mesh)


def test_the_lowest_tablet_in_contact_directs():
    assert find_directing_tablet(create_context(26, {0, 25})) == 0
    assert find_directing_tablet(create_context(26, {25})) == 25
    assert find_directing_tablet(create_context(26, set())) == 26
    assert find_directing_tablet(create_context(7, set())) == 0


def test_a_further_tablet_announces_a_higher_price_and_no_permit():
    credit = CreditLimiter(create_context(25, {0}), 10).limit_credit(OWN_CREDIT)
    assert (credit.has_permit, credit.accepts_refinements) == (False, False)
    backlog_bytes_per_s = 2 * 10 * 1000 * 250 / credit.price  # Two tablets, ten shards.
    assert backlog_bytes_per_s == pytest.approx(0.05 * 20_000)


def test_changes_after_the_first_map_reach_a_further_tablet_at_its_own_price():
    context = create_context(25, {0}, has_permit=True)
    limiter = CreditLimiter(context, 10)
    limiter.limit_credit(OWN_CREDIT)
    context.mesh = create_context(25, {0}).mesh
    credit = limiter.limit_credit(OWN_CREDIT)
    assert (credit.price, credit.has_permit) == (OWN_CREDIT.price, False)
    assert CreditLimiter(create_context(25, {0}, sortie=1), 10).limit_credit(OWN_CREDIT) == credit


@pytest.mark.parametrize(
    "context",
    [create_context(0, {25}), create_context(25, {26}), create_context(25, {0}, has_permit=True)],
    ids=["first", "first is lost", "first has its map"],
)
def test_any_other_tablet_keeps_its_credit(context):
    assert CreditLimiter(context, 10).limit_credit(OWN_CREDIT) == OWN_CREDIT
