from types import SimpleNamespace

import pytest

from testbed.replication.fakes import create_plan
from tilemesh.network.mesh import Relay
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.protocol.messages import Redirect
from tilemesh.replication.sharding.placement import plan_shards


def create_directory(*relays):
    plan = create_plan(replica_count=12)
    mesh = SimpleNamespace(list_relays=lambda: relays, estimate_cost=lambda _: 1.0)
    return ShardDirectory(SimpleNamespace(plan=plan, placement=plan_shards(plan), mesh=mesh))


def list_targets(directory, count):
    """Return the next targets, if none of them answers."""
    targets = []
    for _ in range(count):
        targets.append(directory.get_route(0).target)
        directory.record_timeout(0, targets[-1])
    return targets


@pytest.mark.parametrize(("leader", "expected"), [(3, [3, 2, 1]), (None, [3, 1])])
def test_member_that_named_the_leader_is_tried_before_a_silent_one(leader, expected):
    directory = create_directory()
    directory.record_timeout(0, 1)
    directory.handle_redirect(2, Redirect(0, leader, (3, 1, 2), 1))
    assert list_targets(directory, len(expected)) == expected


def test_leader_that_has_answered_gets_every_other_request_while_it_has_a_route():
    directory = create_directory()
    directory.record_answer(0)
    targets = list_targets(directory, 40)
    assert targets[:6] == [1, 1, 2, 1, 3, 1]
    assert targets[1::2] == [1] * 20
    assert set(targets) == set(range(1, 13))


def test_new_leader_that_announces_itself_is_the_target_at_once():
    directory = create_directory()
    directory.record_answer(0)
    directory.handle_redirect(3, Redirect(0, 3, (1, 2, 3), 1))
    assert list_targets(directory, 2) == [3, 3]


def test_first_guess_is_the_landed_replica_nearest_to_the_tiles():
    flying, far = Relay(7, (2.0, 2.0, 1.0), False, 1.0), Relay(8, (20.0, 2.0, 1.0), True, 1.0)
    directory = create_directory(flying, far, Relay(9, (6.0, 2.0, 1.0), True, 2.0))
    assert list_targets(directory, 4) == [9, 1, 2, 3]


def test_search_reaches_every_replica_and_returns_to_the_members_in_between():
    targets = list_targets(create_directory(), 30)
    assert set(targets) == set(range(1, 13))
    assert targets.count(1) == 6


def test_search_passes_replicas_that_name_only_the_silent_first_members():
    directory, targets = create_directory(), []
    while len(targets) < 40:
        targets.append(directory.get_route(0).target)
        if targets[-1] in (1, 2, 3):
            directory.record_timeout(0, targets[-1])
        else:
            directory.handle_redirect(targets[-1], Redirect(0, None, (1, 2, 3)))
    assert set(targets) == set(range(1, 13))


def test_outdated_redirect_does_not_lead_back_to_former_members():
    directory = create_directory()
    directory.get_route(0)
    directory.handle_redirect(1, Redirect(0, 7, (7, 8, 9), 5))
    directory.handle_redirect(7, Redirect(0, 1, (1, 2, 3)))
    assert list_targets(directory, 2) == [8, 9]
