"""The order in which a leader sends its tiles, and what a recovery's blank tiles cost it."""

import pytest

from tilemesh.nodes.feed_messages import (
    Credit,
    FeedPriority,
    FeedRequest,
    FeedViews,
    SessionId,
    StoredVersion,
)
from tilemesh.nodes.replica.feed_schedule import FeedQueue
from tilemesh.protocol.messages import CodedView, Quality
from tilemesh.protocol.versions import replace_epoch

CREDIT = Credit(1000, 1000, accepts_refinements=True, has_permit=True)


def send_request(queue, versions, stored_versions=(), priority_tiles=()):
    bounds = 0, queue.tiles[-1]
    request = FeedRequest(0, 0, SessionId(1, 0), 0, *bounds, stored_versions, priority_tiles, False)
    queue.record_request(0.0, request, versions)


def pop_batch(queue, now, credit=CREDIT, view_bytes=0):
    priority, tiles = queue.select_tiles(now, credit, contention=0.0)
    views = tuple(CodedView(tile, 2, 0, Quality.FULL, bytes(view_bytes)) for tile in tiles)
    if views:
        batch = FeedViews(0, 0, SessionId(1, 0), queue.next_sequence, 0, False, views)
        queue.record_batch(now, priority, batch, credit)
    return priority, tiles


def create_queue(gains_m2, priority_tiles=()):
    queue = FeedQueue(range(len(gains_m2)), has_history=True)
    stored_versions = tuple(StoredVersion(tile, 1, Quality.FULL) for tile in queue.tiles)
    send_request(queue, lambda tile: 2, stored_versions, priority_tiles)
    for tile, gain_m2 in enumerate(gains_m2):
        queue.record_gain(0.0, tile, gain_m2, color_gain=0.0)
    return queue


def test_priority_region_precedes_geometry_which_precedes_small_gains():
    queue = create_queue([0.01, 2, 9, 0.01], priority_tiles=(3,))
    assert [pop_batch(queue, 30) for _ in range(3)] == [
        (FeedPriority.PRIORITY_REGION, [3]),
        (FeedPriority.GEOMETRY, [2, 1]),
        (FeedPriority.REFINEMENT, [0]),
    ]
    assert queue.is_empty


def test_geometry_view_for_a_wiped_tablet_is_compared_again_for_its_markings():
    queue = FeedQueue(range(1), has_history=True)
    request = FeedRequest(0, 0, SessionId(1, 1), 0, 0, 0, (), (), is_resyncing=True)
    queue.record_request(0.0, request, lambda tile: 2)
    assert queue.is_required(0)
    batch = FeedViews(
        0, 0, SessionId(1, 1), 1, 0, False, (CodedView(0, 2, 0, Quality.GEOMETRY, b""),)
    )
    queue.record_batch(1.0, FeedPriority.GEOMETRY, batch, CREDIT)
    assert queue.list_unmeasured_tiles(1.0) == [0]


def test_small_gains_wait_while_the_tablet_accepts_no_refinements():
    queue = create_queue([0.01])
    assert pop_batch(queue, 30, CREDIT._replace(accepts_refinements=False))[1] == []
    assert pop_batch(queue, 31)[1] == [0]


@pytest.mark.parametrize("bytes_per_s", [100, 1000])
def test_refinement_waits_until_the_credit_has_paid_for_the_last_one(bytes_per_s):
    queue, credit = create_queue([0.01]), CREDIT._replace(bytes_per_s=bytes_per_s)
    assert pop_batch(queue, 100, credit, view_bytes=3000)[1] == [0]
    queue.record_version(100, 0, 3)
    queue.record_gain(100, 0, 0.01, color_gain=1.0)
    assert pop_batch(queue, 100 + 3000 / bytes_per_s, credit)[1] == []
    assert pop_batch(queue, 100 + 3200 / bytes_per_s, credit)[1] == [0]


def find_send_time(queue, start_s, credit, view_bytes=0):
    times_s = (start_s + 0.25 * step for step in range(1, 10_000))
    return next(now for now in times_s if pop_batch(queue, now, credit, view_bytes)[1])


@pytest.mark.parametrize("price", [500, 5000])
def test_geometry_waits_until_its_gain_has_paid_for_its_bytes_and_the_last_excess(price):
    queue, credit = create_queue([10]), CREDIT._replace(price=price, accepts_refinements=False)
    sent_at = find_send_time(queue, 0, credit, view_bytes=3000)
    assert sent_at == pytest.approx(price * 0.17 / 10, abs=0.3)
    queue.record_version(sent_at, 0, 3)
    queue.record_gain(sent_at, 0, 10, color_gain=0.0)
    assert find_send_time(queue, sent_at, credit) - sent_at > price * 3 / 10


def test_complete_tiles_precede_growing_ones_and_small_gains_come_last():
    queue = create_queue([0.2, 20, 12])
    queue.record_gain(0.0, 1, 20, color_gain=0.0, is_complete=False)
    credit = CREDIT._replace(price=100, accepts_refinements=False)
    batches = [tiles for now in range(200) if (tiles := pop_batch(queue, now, credit)[1])]
    assert batches == [[2, 1], [0]]


@pytest.mark.parametrize("epoch", [0, 2])
def test_only_tiles_that_are_mapped_or_held_take_rows(epoch):
    queue = FeedQueue(range(5000), has_history=True)
    empty_bytes, stored_versions = queue.nbytes, (StoredVersion(7, 3, Quality.FULL),)
    send_request(queue, lambda tile: replace_epoch(int(tile == 9), epoch), stored_versions)
    assert queue.nbytes - empty_bytes < 1000
    assert queue.list_unmeasured_tiles(0.0) == ([7, 9] if epoch else [9])


@pytest.mark.parametrize("earlier_version", [0, 3])
def test_blank_tile_of_a_priority_region_is_not_sent(earlier_version):
    queue = FeedQueue(range(9), has_history=False)
    send_request(queue, lambda tile: 0, priority_tiles=(4, 5))
    queue.record_version(0.0, 4, earlier_version)
    queue.record_version(0.0, 4, replace_epoch(0, 2))
    queue.record_version(0.0, 5, replace_epoch(1, 2))
    assert (queue.count_pending_tiles(), queue.list_unmeasured_tiles(0.0)) == (1, [5])
