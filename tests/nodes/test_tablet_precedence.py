"""A further tablet yields its share of the mesh to a lower one whose map is growing."""

import math
from types import SimpleNamespace

import pytest

from tilemesh.nodes.feed_messages import Announcement, Credit
from tilemesh.nodes.tablet_precedence import find_directing_tablet, limit_credit

OWN_CREDIT = Credit(512, 512, accepts_refinements=True, has_permit=True, price=2)


def create_context(node_id, connected_ids, has_permit=False):
    announcement = Announcement(1, OWN_CREDIT._replace(has_permit=has_permit, price=64))
    mesh = SimpleNamespace(
        estimate_cost=lambda other: 1 if other in connected_ids else math.inf,
        get_announcement=lambda other: announcement.encode(),
    )
    return SimpleNamespace(node_id=node_id, plan=SimpleNamespace(tablet_ids=(0, 25, 26)), mesh=mesh)


def test_the_lowest_tablet_in_contact_directs():
    assert find_directing_tablet(create_context(26, {0, 25})) == 0
    assert find_directing_tablet(create_context(26, {25})) == 25
    assert find_directing_tablet(create_context(26, set())) == 26
    assert find_directing_tablet(create_context(7, set())) == 0


def test_a_further_tablet_announces_a_higher_price_and_no_permit():
    credit = limit_credit(create_context(25, {0}), OWN_CREDIT)
    assert (credit.price, credit.has_permit, credit.accepts_refinements) == (8 * 64, False, False)


@pytest.mark.parametrize(
    "context",
    [create_context(0, {25}), create_context(25, {26}), create_context(25, {0}, has_permit=True)],
    ids=["first", "first is lost", "first has its map"],
)
def test_any_other_tablet_keeps_its_credit(context):
    assert limit_credit(context, OWN_CREDIT) == OWN_CREDIT
