"""Checks the drones' memory accounting against `tracemalloc`, with the real model."""

import gc
import sys
import tracemalloc
from dataclasses import replace
from types import SimpleNamespace

import msgspec
import pytest

from testbed.findings import THERMAL_OVERRIDES
from testbed.nodes.swarm import build_small_world
from tilemesh.localization.corrected_platform import CorrectedPlatform
from tilemesh.localization.warm_up import load_localization_kernels
from tilemesh.model.scene_model import WORKING_MEMORY_BYTES
from tilemesh.model.warm_up import load_kernels
from tilemesh.nodes.feed_messages import Credit, FeedRequest, SessionId, StoredVersion
from tilemesh.nodes.person_search import PersonSearch
from tilemesh.nodes.replica.feed_schedule import FeedQueue
from tilemesh.nodes.replica.node import estimate_min_memory_bytes
from tilemesh.nodes.scout.node import _MEMORY_MARGIN_BYTES, Scout
from tilemesh.protocol.hardware import Detection
from tilemesh.protocol.messages import Quality
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.protocol.pose_error import PoseState
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.runtime.node_platform import NodePlatform

BACKLOG_BYTES = 1_500_000
UNACCOUNTED_BYTES = 30_000
"""Fixed objects and the libraries' free lists, which the working memory's slack covers."""
LARGE_FLOORS = ("building.width_m=64", "building.depth_m=64", "swarm.speed_m_s=4")


@pytest.fixture(autouse=True)
def stop_tracing():
    load_kernels()
    load_localization_kernels()
    yield
    tracemalloc.stop()


@pytest.fixture(scope="module")
def world():
    sensor = ("sensor.width=64", "sensor.height=48")
    return build_small_world(*LARGE_FLOORS, *sensor, "swarm.drones=5", "duration_s=900")


class TracedScout:
    """A scout without a link. Nothing else allocates while memory is traced."""

    def __init__(self, world, frame_count, detections=None, **plan_changes):
        self.plan = msgspec.structs.replace(world.create_mission_plan(bytes(32)), **plan_changes)
        node_id = self.plan.drone_count
        self.frames = [world.render_frame(node_id, index) for index in range(frame_count)]
        self.frames = [replace(frame, detections=detections) for frame in self.frames]
        self.platform = NodePlatform("scout", "1", None, (0.0, 0.0, 0.0), 0.0)
        self.now = 0.0
        self.peak_bytes = 0
        plan_shards(self.plan)
        gc.collect()
        tracemalloc.start()
        self.node = Scout(node_id, self.plan, self.platform, self.now)

    def check_call(self, method, *arguments):
        """The accounting covers what the call retains, and its peak."""
        before_bytes = self.node.get_memory_bytes()
        tracemalloc.reset_peak()
        method(self.now, *arguments)
        self.platform.records.clear()
        sys._clear_type_cache()  # The interpreter keeps the names that Numba's dispatch looks up.
        current_bytes, peak_bytes = tracemalloc.get_traced_memory()
        accounted_bytes = self.node.get_memory_bytes()
        assert current_bytes <= accounted_bytes - WORKING_MEMORY_BYTES
        assert peak_bytes <= max(before_bytes, accounted_bytes) <= self.plan.memory_bytes
        self.peak_bytes = max(self.peak_bytes, peak_bytes)

    def sense_frames(self):
        for frame in self.frames:
            self.now += 0.5
            self.check_call(self.node.handle_sensor_frame, frame)
            self.check_call(self.node.poll)

    def reconnect(self):
        """Let the scout see a gateway, after its sensor has stopped. Replies need the margin."""
        self.node._mesh.is_attached = lambda now: True
        for _ in range(1000):
            self.now = max(self.now, self.node.get_deadline()) + 0.001
            self.check_call(self.node.poll)
            assert self.node.get_memory_bytes() <= self.plan.memory_bytes - _MEMORY_MARGIN_BYTES

    def count_samples(self):
        counts = self.node.get_status()["samples"]
        assert 2 * counts["observed"] == sum(counts.values())
        return counts


@pytest.mark.fresh_process
@pytest.mark.parametrize("send_redundant", [False, True])
def test_scout_accounts_for_a_full_outbox_and_its_return(world, send_redundant):
    """The flight's samples fit into the memory only if they are packed."""
    scout = TracedScout(world, 700, send_redundant=send_redundant)
    scout.sense_frames()
    assert scout.node._evidence._store._packed_buffers
    assert scout.node.get_memory_bytes() > 0.9 * scout.plan.memory_bytes
    assert scout.peak_bytes > BACKLOG_BYTES
    scout.reconnect()
    assert scout.count_samples()["shed"] == 0


@pytest.mark.fresh_process
@pytest.mark.parametrize("send_redundant", [False, True])
def test_scout_without_a_link_sheds_samples_to_stay_within_its_memory(world, send_redundant):
    scout = TracedScout(world, 300, send_redundant=send_redundant, memory_bytes=850_000)
    scout.sense_frames()
    counts = scout.count_samples()
    assert counts["shed"] > 0
    assert counts["buffered"] > 0
    assert scout.node._appearance.store.nbytes == 0
    assert scout.peak_bytes > 0.7 * scout.plan.memory_bytes
    scout.reconnect()


@pytest.mark.fresh_process
def test_scout_accounts_for_its_texels_and_their_training():
    sensor = ("sensor.width=64", "sensor.height=48", "building.textures=true")
    world = build_small_world(*LARGE_FLOORS, *sensor, "swarm.drones=5", "duration_s=900")
    scout = TracedScout(world, 200)
    scout.sense_frames()
    assert scout.node._appearance.store.nbytes > 200_000
    for _ in range(300):
        scout.now += 0.1
        scout.check_call(scout.node.poll)
    assert len(scout.node._appearance.store.trained_tiles) > 10


@pytest.mark.fresh_process
@pytest.mark.parametrize("is_small", [False, True])
def test_verified_scout_accounts_for_its_floor_evidence(world, monkeypatch, is_small):
    """A large site's floor is verified only on request, or once its map has stopped growing."""
    monkeypatch.setattr(CorrectedPlatform, "pose_state", PoseState.VERIFIED)
    if is_small:
        world = build_small_world("sensor.width=64", "sensor.height=48", "swarm.drones=5")
    scout = TracedScout(world, 80)
    scout.sense_frames()
    assert (len(scout.node._verification.store.pages) > 0) == is_small
    assert scout.node._sightings._tiles


@pytest.mark.fresh_process
def test_feed_state_of_a_large_shard_is_small_and_accounted_for():
    """All of a third of 12,288 tiles are held, changed again, and in the priority region."""
    tiles = tuple(range(8192, 12_288))
    tracemalloc.start()
    queue = FeedQueue(tiles, has_history=True)
    for start in range(0, len(tiles), 1000):
        part = tiles[start : start + 1000]
        stored_versions = tuple(StoredVersion(tile, 1, Quality.GEOMETRY) for tile in part)
        bounds = part[0], part[-1]
        request = FeedRequest(0, 0, SessionId(1, 0), 0, *bounds, stored_versions, part, False)
        queue.record_request(1.0, request, lambda tile: 2)
    del request, stored_versions, part
    assert 0 < len(queue.list_unmeasured_tiles(1.0)) < 200
    assert queue.select_tiles(2.0, Credit(1e3, 1e3, False, False), 0.0)[1]
    current_bytes, peak_bytes = tracemalloc.get_traced_memory()
    assert queue.count_pending_tiles() == len(tiles)
    assert current_bytes - UNACCOUNTED_BYTES <= queue.nbytes < 32 * len(tiles)
    assert peak_bytes - current_bytes < WORKING_MEMORY_BYTES
    accounted_bytes, owner = queue.nbytes, SimpleNamespace(state=queue)
    del queue
    assert 30_000 < measure_freed_bytes(owner, "state") <= accounted_bytes


def test_replica_shrinks_its_caches_to_stay_within_its_memory(start_swarm):
    """The limit is below the sum of the replica's other state and its smallest planned caches."""
    swarm = start_swarm("swarm.memory_bytes=750000")
    swarm.drain()
    for node_id in swarm.replica_ids:
        assert swarm.simulator.hosts[node_id].counters.peak_memory_bytes <= 750_000


def test_feed_cache_of_a_large_map_leaves_room_for_the_queues(start_swarm):
    memory_bytes = estimate_min_memory_bytes(0)
    memory = f"swarm.memory_bytes={memory_bytes}"
    swarm = start_swarm(*LARGE_FLOORS, "radio.range_m=200", "swarm.drones=11", memory)
    swarm.wait_until(lambda: len(swarm.read_tablet_map()) > 250)
    for node_id in swarm.replica_ids:
        assert swarm.simulator.hosts[node_id].counters.peak_memory_bytes < memory_bytes - 60_000


@pytest.mark.fresh_process
def test_replica_accounts_for_its_shards_and_the_feed(start_swarm):
    """Only the last seconds are traced: the replica restarts, and feeds a wiped tablet."""
    swarm = start_swarm(*LARGE_FLOORS, "radio.range_m=200", "swarm.drones=11", "duration_s=50")
    swarm.run_for(40)
    gc.collect()
    tracemalloc.start()
    for node_id in swarm.replica_ids:
        swarm.restart_node(node_id)
    swarm.restart_node(TABLET_ID, wipes_disk=True)
    swarm.get_node(TABLET_ID).set_priority_tiles(swarm.placement.get_tiles(0))
    swarm.deliveries.clear()
    peaks = []
    for node_id in swarm.replica_ids:
        node = swarm.get_node(node_id)
        node.poll = trace_growth(node, node.poll, peaks)
    swarm.wait_until(lambda: len(swarm.read_tablet_map()) > 250)

    def get_feed_bytes(replica_id):
        return swarm.get_node(replica_id)._feed.nbytes

    node_id = max(swarm.replica_ids, key=get_feed_bytes)
    del node
    swarm.deliveries.clear()
    accounted_bytes = swarm.get_node(node_id).get_memory_bytes()
    feed_bytes = swarm.get_node(node_id)._feed.nbytes
    swarm.get_node(node_id)._context.reporter.list_statuses = None
    freed_feed_bytes = measure_freed_bytes(swarm.get_node(node_id), "_feed")
    freed_bytes = freed_feed_bytes + measure_freed_bytes(swarm.simulator.hosts[node_id], "node")
    assert 5000 < freed_feed_bytes <= feed_bytes
    assert 2 * freed_feed_bytes < freed_bytes <= accounted_bytes - WORKING_MEMORY_BYTES
    assert max(peaks) <= WORKING_MEMORY_BYTES


def trace_growth(node, method, peaks):
    """Wrap `method` to record its peak memory beyond the growth that `node` accounts for."""

    def call(*arguments):
        traced_bytes, accounted_bytes = tracemalloc.get_traced_memory()[0], node.get_memory_bytes()
        tracemalloc.reset_peak()
        method(*arguments)
        growth_bytes = max(0, node.get_memory_bytes() - accounted_bytes)
        peaks.append(tracemalloc.get_traced_memory()[1] - traced_bytes - growth_bytes)

    return call


def measure_freed_bytes(owner, attribute):
    gc.collect()
    traced_bytes = tracemalloc.get_traced_memory()[0]
    setattr(owner, attribute, None)
    gc.collect()
    return traced_bytes - tracemalloc.get_traced_memory()[0]


@pytest.mark.fresh_process
def test_scout_accounts_for_its_reports_and_searched_floor(monkeypatch):
    monkeypatch.setattr(PersonSearch, "_is_verified", True)  # The test platform never moves.
    world = build_small_world(*LARGE_FLOORS, *THERMAL_OVERRIDES, "swarm.drones=5", "duration_s=900")
    detections = (Detection((0.4, 0.8, 0.6, 1.0), 0.9),)
    scout = TracedScout(world, 200, memory_bytes=1_200_000, detections=detections)
    scout.sense_frames()
    assert len(scout.node._findings._reports) > 20
    assert scout.node._search.nbytes > 30_000
    scout.reconnect()
