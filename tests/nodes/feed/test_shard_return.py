"""A shard that returns from an outage gets the air for its geometry at once."""

import pytest

from testbed.nodes.feeds import filter_feed, get_receiver
from tilemesh.network.round_trip import RoundTripEstimator
from tilemesh.nodes.feed_messages import FeedStatus, SessionId
from tilemesh.nodes.tablet.shard_feed import ShardFeed
from tilemesh.nodes.view_cache import ViewCache


@pytest.mark.parametrize(("silence_s", "request_count"), [(5, 0), (100, 1)])
def test_batches_of_an_outage_are_requested_with_the_first_status(silence_s, request_count):
    feed = ShardFeed(0, [0, 1], ViewCache(None, 1000), RoundTripEstimator(2))
    for now, next_sequence in (0, 1), (silence_s, 4):
        status = FeedStatus(0, 0, SessionId(1, 0), 1, next_sequence, 0, b"")
        feed.record_status(now, now, 1, status)
    assert len(list(feed.pop_requests(silence_s, 0, 1))) == request_count


def test_permit_ends_when_a_silent_shard_reports_unsent_geometry(start_swarm):
    swarm = start_swarm("duration_s=200")
    receiver = get_receiver(swarm)
    shard = max(receiver.feeds, key=lambda shard: swarm.placement.centers[shard][2])
    filter_feed(swarm, lambda message: message.shard != shard)
    swarm.wait_until(lambda: swarm.now > 40 and receiver.permits.check_permit(swarm.now))
    filter_feed(swarm, lambda message: True)
    swarm.wait_until(lambda: receiver.feeds[shard].status)
    assert not receiver.permits.check_permit(swarm.now)
    swarm.wait_until(lambda: receiver.permits.check_permit(swarm.now))
    assert receiver.feeds[shard].is_synced
