"""In a later epoch a blank tile has a version too, but must still cost the feed nothing."""

import pytest

from testbed.nodes.recoveries import SWARM, approve_stalls, find_busiest_shard, require_precondition
from tilemesh.nodes.feed_messages import StoredVersion
from tilemesh.nodes.replica.feed_schedule import Subscription
from tilemesh.protocol.messages import Quality
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.protocol.versions import replace_epoch


@pytest.mark.parametrize("epoch", [0, 2])
def test_only_tiles_that_are_mapped_or_held_take_rows(epoch):
    tiles = range(5000)
    subscription = Subscription(
        shard=0, epoch=1, min_index=0, tiles=tiles, window_bytes=2000, delay_s=1, sequence=0
    )
    empty_bytes = subscription.count_bytes()
    subscription.record_stored_version(StoredVersion(7, 3, Quality.FULL), is_rejected=False)
    for tile in tiles:
        subscription.record_version(0.0, tile, replace_epoch(int(tile == 9), epoch))
    assert subscription.count_bytes() - empty_bytes < 1000
    assert subscription.list_unmeasured_tiles(0.0) == ([7, 9] if epoch else [9])


@pytest.mark.parametrize("earlier_version", [0, 3])
def test_blank_tile_of_a_priority_region_is_not_sent(earlier_version):
    """A wiped tablet has no priority region, and would not get that version again."""
    subscription = Subscription(
        shard=0, epoch=1, min_index=0, tiles=range(9), window_bytes=2000, delay_s=1, sequence=0
    )
    subscription.record_priority_tiles([4, 5])
    subscription.record_version(0.0, 4, earlier_version)
    subscription.record_version(0.0, 4, replace_epoch(0, 2))
    subscription.record_version(0.0, 5, replace_epoch(1, 2))
    assert (subscription.count_pending_tiles(), subscription.list_unmeasured_tiles(0.0)) == (1, [5])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no node knows that it was mapped")
def test_version_of_a_tile_whose_deltas_and_view_are_all_lost_does_not_fall(start_swarm):
    swarm = start_swarm(*SWARM, "duration_s=25", "drain_s=400")
    swarm.simulator.control._is_drained = lambda now: False
    swarm.run_for(45)
    versions = {view.tile: view.version for view in swarm.read_tablet_views()}
    for member in find_busiest_shard(swarm)[1]:
        swarm.simulator.kill_node(member)
    swarm.restart_node(TABLET_ID, wipes_disk=True)
    swarm.run_for(90)
    require_precondition(approve_stalls(swarm), "a recovery is offered")
    swarm.run_for(60)
    later_versions = {view.tile: view.version for view in swarm.read_tablet_views()}
    assert [tile for tile in versions if later_versions.get(tile, 0) < versions[tile]] == []
