"""In a later epoch a blank tile has a version too, but must still cost the feed nothing."""

import pytest

from tilemesh.nodes.feed_messages import StoredVersion
from tilemesh.nodes.replica.feed_schedule import Subscription
from tilemesh.protocol.messages import Quality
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
