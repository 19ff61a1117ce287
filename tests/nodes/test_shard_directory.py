from types import SimpleNamespace

import pytest

from tests.replication.fakes import create_plan
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.protocol.messages import Redirect
from tilemesh.replication.sharding.placement import plan_shards


@pytest.mark.parametrize("names_leader", [True, False])
def test_member_that_named_the_leader_is_tried_before_a_silent_one(names_leader):
    plan = create_plan()
    directory = ShardDirectory(SimpleNamespace(plan=plan, placement=plan_shards(plan)))
    route = directory.get_route(0)
    silent, follower, leader = members = tuple(route.candidates)
    directory.record_timeout(0, silent)
    directory.handle_redirect(follower, Redirect(0, leader if names_leader else None, members))
    expected = [leader, follower, silent] if names_leader else [leader, silent, follower]
    assert route.candidates == expected
