"""The tablet's queries about silent shards leave the air to the feed."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from testbed.replication.fakes import create_plan
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.nodes.tablet.stalls import StallMonitor
from tilemesh.replication.sharding.placement import plan_shards

PLAN = create_plan(48, tile_count=48)


def list_queries(silent_count, reachable_ids=PLAN.replica_ids):
    """Return the time, destination and shard of each query in 100 s."""
    queries = []
    context = SimpleNamespace(
        plan=PLAN,
        placement=plan_shards(PLAN),
        mesh=Mock(
            get_retry_factor=lambda: 1, list_relays=list, may_reach=reachable_ids.__contains__
        ),
        send_message=lambda now, replica, query, _: queries.append((now, replica, query.shard)),
    )
    monitor = StallMonitor(context, ShardDirectory(context), Mock(get_name=lambda _: None), Mock())
    for now in range(100, 200):
        for shard in range(silent_count):
            monitor.poll_shard(now, shard, contact_s=70, leader_due_at=0)
    return queries


@pytest.mark.parametrize(("silent_count", "expected_interval_s"), [(1, 8), (8, 8), (30, 30)])
def test_queries_of_many_silent_shards_are_rarer(silent_count, expected_interval_s):
    times_s = sorted({now for now, _, shard in list_queries(silent_count) if shard == 0})
    assert times_s[-1] - times_s[-2] == expected_interval_s


def test_replicas_without_a_route_are_not_asked():
    assert {replica for _, replica, _ in list_queries(48, reachable_ids=(3, 4))} == {3, 4}
