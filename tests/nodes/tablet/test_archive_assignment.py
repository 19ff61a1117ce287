"""Which tablets fetch which logs, and when colour waits for the archives."""

import pytest
from msgspec.structs import replace

from testbed.replication.fakes import create_plan
from tilemesh.nodes.tablet.archive_assignment import assign_archives
from tilemesh.nodes.tablet.archive_lag import ArchiveLag
from tilemesh.replication.archive.messages import ArchiveBacklog
from tilemesh.replication.sharding.placement import plan_shards


@pytest.mark.parametrize(
    ("entrances", "expected_primaries", "expected_fetch_count"),
    [
        ([0], {(0,)}, 1),
        ([0, 0], {(0, 1)}, 1),
        ([0, 1], {(0, 1)}, 2),
        ([0, 1, 0], {(0, 2)}, 1),
        ([0, 0, 0], {(1, 2)}, 1),
        ([0, 1, 2], {(1, 2)}, 2),
        ([0, 1, 0, 1, 0], {(1, 3), (2, 4)}, 1),
    ],
)
def test_primary_tablets_avoid_the_feed_and_cover_every_shard(
    entrances, expected_primaries, expected_fetch_count
):
    plan = create_plan(replica_count=6, tile_count=24)
    centers = plan_shards(plan).centers
    positions = [tuple(map(float, center)) for center in (centers[0], centers[-1], centers[1])]
    plan = replace(plan, tablet_positions=tuple(positions[n] for n in entrances))
    assignments = [assign_archives(plan, n, plan.tablet_ids) for n in plan.tablet_ids]
    primaries = set()
    for items in zip(*assignments, strict=True):
        primaries.add(tuple(n for n, item in enumerate(items) if item.is_primary))
        assert sum(item.is_fetching for item in items) == expected_fetch_count
    assert primaries == expected_primaries


def test_lag_is_excessive_while_old_entries_wait_and_the_archive_advances():
    lag = ArchiveLag()
    lag.record_backlog(0, 3, ArchiveBacklog(0, 100))
    assert not lag.is_excessive(15)
    assert lag.is_excessive(25)
    assert not lag.is_excessive(65)  # No air time would help that shard.
    lag.record_backlog(70, 3, ArchiveBacklog(10, 200))
    assert lag.is_excessive(70)
    lag.record_backlog(75, 3, ArchiveBacklog(100, 110))
    assert not lag.is_excessive(75)
