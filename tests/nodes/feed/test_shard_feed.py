"""A leader's queue and a tablet's `ShardFeed`, over a link that loses, repeats and reorders."""

import heapq
import itertools
import math
import random
from types import SimpleNamespace

import pytest

from tilemesh.network.packets import MAX_MESSAGE_BYTES
from tilemesh.network.round_trip import RoundTripEstimator
from tilemesh.nodes.feed_messages import (
    Credit,
    FeedRequest,
    FeedStatus,
    FeedViews,
    SessionId,
    compute_priority_checksum,
    convert_to_tick,
)
from tilemesh.nodes.replica.feed_schedule import FeedQueue
from tilemesh.nodes.tablet.feed_credit import CreditController
from tilemesh.nodes.tablet.shard_feed import ShardFeed
from tilemesh.protocol.messages import CodedView, Quality, ViewId
from tilemesh.protocol.mission import RadioSpec
from tilemesh.replication.wire import encode_message

TILES = range(12)
CREDIT = Credit(2000, 2000, accepts_refinements=True, has_permit=True)


def create_feed(held, tiles=TILES):
    return ShardFeed(0, tiles, SimpleNamespace(get_name=held.get), RoundTripEstimator(2))


class Link:
    """Every change counts as new geometry, and a view is decoded only on the one that it names."""

    def __init__(self, seed, loss, max_delay_s):
        self.random, self.loss, self.max_delay_s = random.Random(seed), loss, max_delay_s
        self.now, self.request_count = 0, 0
        self.versions, self.held = dict.fromkeys(TILES, 0), {}
        self.reported_versions = {}
        """By the time of each status."""
        self.feed, self.session_id = create_feed(self.held), SessionId(0, 0)
        self._messages, self._counter = [], itertools.count()
        self.elect_leader()

    def elect_leader(self):
        self.session_id = SessionId(self.session_id.term + 1, 0)
        self.queue = FeedQueue(TILES, has_history=any(self.versions.values()))

    def write_tile(self):
        tile = self.random.choice(TILES)
        self.versions[tile] += 1
        self.queue.record_version(self.now, tile, self.versions[tile])

    def run_second(self):
        self.now += 1
        self._send_batch()
        if self.now % 5 == 0:
            self._send_status()
        while self._messages and self._messages[0][0] <= self.now:
            self._deliver(*heapq.heappop(self._messages)[2:])
        for request in self.feed.pop_requests(self.now, 0, retry_factor=1):
            self.request_count += 1
            self._send(request)

    def get_held_version(self, tile):
        return self.held[tile].version if tile in self.held else 0

    def _send(self, message):
        for _ in range(1 + (self.random.random() < self.loss)):
            if self.random.random() >= self.loss:
                at = self.now + self.max_delay_s * self.random.random() ** 3
                heapq.heappush(self._messages, (at, next(self._counter), self.now, message))

    def _send_batch(self):
        queue, views = self.queue, []
        for tile in queue.list_unmeasured_tiles(self.now):
            queue.record_gain(self.now, tile, 2, 0)
        priority, tiles = queue.select_tiles(self.now, CREDIT, 0)
        for tile in filter(queue.is_pending, tiles[:3]):
            sent = queue.get_sent_version(tile)
            is_whole = queue.is_required(tile) or not sent.version
            reference = None if is_whole else ViewId(sent.version, 0, sent.quality)
            views.append(CodedView(tile, self.versions[tile], 0, Quality.FULL, b"", reference))
        for tile in itertools.filterfalse(queue.is_pending, tiles):
            queue._get_row(tile)["is_sighted"] = False
        if views:
            batch = FeedViews(0, 0, self.session_id, queue.next_sequence, 0, False, tuple(views))
            queue.record_batch(self.now, priority, batch, CREDIT)
            self._send(batch)

    def _send_status(self):
        queue, self.reported_versions[self.now] = self.queue, dict(self.versions)
        sequences = queue.get_first_sequence(), queue.next_sequence
        mask = queue.compute_outdated_mask().to_bytes(2, "little")
        checksum = compute_priority_checksum(queue.list_priority_tiles())
        count = queue.count_pending_tiles()
        self._send(FeedStatus(0, 0, self.session_id, *sequences, count, mask, checksum))

    def _deliver(self, sent_at, message):
        if isinstance(message, FeedStatus):
            self.feed.record_status(self.now, sent_at, 1, message)
        elif isinstance(message, FeedRequest):
            if message.session_id == self.session_id:
                self.queue.record_request(self.now, message, self.versions.get)
        else:
            for view in message.views:
                is_newer = view.version > self.get_held_version(view.tile)
                if is_newer and view.reference in (None, self.held.get(view.tile)):
                    self.held[view.tile] = ViewId(view.version, 0, view.quality)
            is_stored = all(self.get_held_version(v.tile) >= v.version for v in message.views)
            self.feed.record_batch(self.now, message, set(), is_stored)


@pytest.mark.parametrize(("loss", "max_delay_s"), [(0.1, 3), (0.4, 25)])
@pytest.mark.parametrize("seed", range(25))
def test_tablet_names_every_reported_version_that_it_lacks_and_gets_all(seed, loss, max_delay_s):
    link = Link(seed, loss, max_delay_s)
    for second in range(600):
        if second < 150:
            link.write_tile()
            if link.random.random() < 0.02:
                link.elect_leader()
            if link.random.random() < 0.02:
                link.feed.set_priority_tiles(link.random.sample(TILES, 2))
        link.run_second()
        for tile, version in link.reported_versions.get(link.feed.synced_at, {}).items():
            assert link.get_held_version(tile) >= version or tile in link.feed.outdated_tiles
    assert {tile: link.get_held_version(tile) for tile in TILES} == link.versions
    assert link.feed.is_synced
    assert not link.feed.outdated_tiles
    assert link.queue.list_priority_tiles() == list(link.feed._priority_tiles)


def test_tablet_asks_for_nothing_while_no_batch_is_lost():
    link = Link(0, loss=0, max_delay_s=1)
    for _ in range(100):
        link.write_tile()
        link.run_second()
    assert link.queue.next_sequence > 30
    assert link.request_count == 0


def test_requests_of_a_large_shard_cover_it_in_bounded_parts():
    tiles = range(8192, 12_288)
    feed = create_feed(dict.fromkeys(tiles, ViewId(300, 0, Quality.FULL)), tiles)
    feed.set_priority_tiles(tiles)
    feed.record_status(1, 1, 1, FeedStatus(0, 0, SessionId(1, 0), 0, 1, 0, b""))
    requests = list(feed.pop_requests(1, 0, retry_factor=1))
    assert max(len(encode_message(request)) for request in requests) <= MAX_MESSAGE_BYTES
    queue = FeedQueue(tiles, has_history=True)
    for request in reversed(requests):
        assert queue.get_first_sequence() == 0
        queue.record_request(1, request, lambda tile: 300)
    assert (queue.get_first_sequence(), queue.count_pending_tiles()) == (1, 0)
    assert queue.list_priority_tiles() == list(tiles)


def test_credit_is_divided_among_active_shards_and_falls_while_batches_are_late():
    feeds, radio = [create_feed({}) for _ in range(20)], RadioSpec()
    controller = CreditController(radio, 0)

    def compute_credit(times, delay_s=None):
        for now in times:
            for shard in range(0 if delay_s is None else 10):
                tick = convert_to_tick(now - delay_s + 1000 * shard)  # No two clocks agree.
                batch = FeedViews(0, shard, SessionId(1, 0), 1, 0, False, (), (), (), 50, 0, tick)
                controller.record_batch(now, batch)
            credit = controller.compute_credit(now, feeds, False)
        return credit

    idle = compute_credit([0])
    for feed in feeds:
        feed.record_status(1, 1, 1, FeedStatus(0, 0, SessionId(1, 0), 1, 1, 1, b"\1"))
    busy = compute_credit(range(1, 10), delay_s=1)
    assert idle.bytes_per_s == 20 * busy.bytes_per_s < radio.bytes_per_s
    assert idle.price == 1 < busy.price
    late = compute_credit(range(10, 40), delay_s=9)
    assert late.bytes_per_s < busy.bytes_per_s / 4
    assert late.price > 4 * busy.price
    assert compute_credit(range(40, 95), delay_s=1).bytes_per_s > busy.bytes_per_s / 1.5
    assert compute_credit(range(95, 105)).price == 1


@pytest.mark.parametrize(("queue_delay_s", "request_count"), [(0, 1), (5, 0)])
def test_batch_is_not_requested_again_while_the_queues_explain_its_delay(
    queue_delay_s, request_count
):
    feed = create_feed({})
    feed.record_status(1, 1, 1, FeedStatus(0, 0, SessionId(1, 0), 1, 2, 0, b""))
    assert len(list(feed.pop_requests(20, 0, 1, queue_delay_s))) == request_count


def test_shard_is_not_synced_while_each_lost_batch_is_superseded_before_its_timeout():
    feed = create_feed({})
    feed.record_status(1, 1, 1, FeedStatus(0, 0, SessionId(1, 0), 1, 1, 0, b""))
    assert feed.synced_at == 1
    for sequence in range(1, 8):
        now, status = (
            3 * sequence,
            FeedStatus(0, 0, SessionId(1, 0), sequence, sequence + 1, 0, b""),
        )
        feed.record_status(now, now, 1, status)
        assert not list(feed.pop_requests(now, 0, retry_factor=1))
    assert feed.synced_at == -math.inf
