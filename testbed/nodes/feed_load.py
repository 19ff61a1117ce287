"""The feed's queues and credit on the bare mesh, with a map that grows at a given rate."""

import struct
from collections import defaultdict
from functools import partial
from types import SimpleNamespace
from typing import Final

import numpy as np

from testbed.mesh.simulation import MeshTestbed, create_tower_plan, list_station_positions
from tilemesh.network.mesh import Mesh
from tilemesh.nodes.congestion_price import compute_local_credit
from tilemesh.nodes.feed_messages import (
    Announcement,
    FeedViews,
    SessionId,
    convert_to_tick,
    read_announcement,
)
from tilemesh.nodes.replica.feed_schedule import FeedQueue
from tilemesh.nodes.tablet.feed_credit import CreditController
from tilemesh.protocol.messages import CodedView, Quality
from tilemesh.protocol.radio import TrafficClass

WARM_UP_S: Final = 20
TILE_AREA_M2: Final = 30.0
VIEW_BYTES: Final = 70
"""With its header."""
_VIEW_DATA: Final = bytes(56)
_TILE_COUNT: Final = 1024
_TICK_S: Final = 0.25
_HEADER: Final = struct.Struct("<I")


class FeedLoad:
    """Each replica leads a shard, whose tiles are mapped whole, at Poisson times."""

    def __init__(self, floor_count, side_count, **options):
        plan = create_tower_plan(floor_count, side_count)
        self.testbed = testbed = MeshTestbed(list_station_positions(plan), plan=plan, **options)
        self.arrivals = []
        """Of each batch: its time, its bytes, and its delay in the mesh."""
        self.price = 1.0
        self._batches, self._mapped_counts = [], defaultdict(int)
        self._controller = CreditController(testbed.plan.radio, 0)
        self._feeds, self._queues = {}, {}
        for shard in testbed.plan.replica_ids:
            phase = testbed.random.random()
            self._queues[shard] = FeedQueue(range(_TILE_COUNT), has_history=False, phase=phase)
            self._feeds[shard] = SimpleNamespace(
                shard=shard,
                received_at=-np.inf,
                has_priority_tiles=False,
                outdated_tiles=(),
                unverified_tiles=(),
                get_resync_deadline=lambda: 0.0,
            )
            testbed.repeat(_TICK_S, partial(self._serve_shard, shard))
        testbed.repeat(_TICK_S, self._announce_credit)
        testbed.on_delivery = self._receive_batch
        testbed.run_for(WARM_UP_S)

    def count_pending_tiles(self):
        return sum(queue.count_pending_tiles() for queue in self._queues.values())

    def offer_load(self, bytes_per_s, duration_s):
        """Map tiles whose views amount to `bytes_per_s`. Return the arrivals meanwhile."""
        testbed, first_index = self.testbed, len(self.arrivals)
        for _ in range(round(bytes_per_s * duration_s / VIEW_BYTES)):
            at = testbed.now + duration_s * testbed.random.random()
            testbed.schedule(at, self._map_tile, testbed.random.choice(testbed.plan.replica_ids))
        testbed.run_for(duration_s)
        return np.array(self.arrivals[first_index:]).reshape(-1, 3)

    def add_backlog(self, gains_m2):
        """Map one tile for each of `gains_m2` in every shard, at once."""
        for shard in self._queues:
            for gain_m2 in gains_m2:
                self._map_tile(shard, gain_m2)

    def _map_tile(self, shard, gain_m2=TILE_AREA_M2):
        self._mapped_counts[shard] += 1
        version, tile = divmod(self._mapped_counts[shard], _TILE_COUNT)
        self._queues[shard].record_version(self.testbed.now, tile, 1 + version)
        self._queues[shard].record_gain(self.testbed.now, tile, gain_m2, 0.0)

    def _announce_credit(self):
        credit = self._controller.compute_credit(self.testbed.now, self._feeds.values(), False)
        self.price = credit.price
        self.testbed.call_mesh(0, Mesh.set_announcement, Announcement(0, credit).encode())

    def _serve_shard(self, shard):
        now, queue, mesh = self.testbed.now, self._queues[shard], self.testbed.get_mesh(shard)
        if queue.is_empty or (announcement := read_announcement(mesh, 0)) is None:
            return
        credit = compute_local_credit(mesh, 0, announcement.credit)
        priority, tiles = queue.select_tiles(now, credit, mesh.get_contention())
        if not tiles or mesh.is_queued(0, "views"):
            return
        views = tuple(CodedView(tile, 1, 0, Quality.FULL, _VIEW_DATA) for tile in tiles)
        demand = queue.measure_demand(now, tiles)
        batch = FeedViews(
            0, shard, SessionId(0, 0), 0, 0, False, views, (), (), *demand, convert_to_tick(now)
        )
        payload = _HEADER.pack(len(self._batches)).ljust(VIEW_BYTES * len(tiles))
        if self.testbed.send(shard, 0, payload, TrafficClass.FEED, key="views", priority=priority):
            self._batches.append((now, batch))
            queue.record_batch(now, priority, batch, credit)

    def _receive_batch(self, node_id, source, payload):
        now, (sent_at, batch) = self.testbed.now, self._batches[_HEADER.unpack_from(payload)[0]]
        self._controller.record_batch(now, batch)
        self._feeds[source].received_at = now
        self.arrivals.append((now, len(payload), now - sent_at))
