"""Runs replication services in virtual time over a faulty network, and checks what they apply."""

import heapq
import itertools
import math
import random
import sqlite3
from collections import Counter, defaultdict
from unittest import mock

import msgspec

from testbed.replication.copies import CopyCounter
from testbed.replication.fakes import (
    PAYLOAD,
    FakeDisk,
    FakeMesh,
    FakeModel,
    FakePlatform,
    FakeState,
    PowerLossError,
    create_plan,
)
from testbed.replication.healing import is_healed
from tilemesh.protocol.messages import Outcome, Status, Submit
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.replication.archive.messages import ArchiveNotice
from tilemesh.replication.raft.messages import Append, AppendReply
from tilemesh.replication.service import ReplicationService
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.replication.storage.store import initialize_disk
from tilemesh.replication.wire import CopyReport, decode_message, encode_message
from tilemesh.replication.witness import WitnessService, initialize_witness

_OPERATOR_MESSAGES = CopyReport | ArchiveNotice
"""The tablet only votes here."""
BEACON_INTERVAL_S = 2
TABLET_TICK_S = 0.5


class Replica:
    def __init__(self, node_id):
        self.node_id = node_id
        self.disk = FakeDisk()
        self.service = None
        self.model = None
        self.mesh = None
        self.clock_offset_s = 0.0
        self.timer_s = math.inf
        self.paused_until_s = 0.0
        self.position, self.is_landed = (0.0, 0.0, 0.0), True


class Cluster:
    def __init__(
        self, plan, seed=1, loss=0.0, duplicate=0.0, delay_s=(0.02, 0.1), late=0.0, has_tablet=True
    ):
        """`late` is the share of messages that are held for up to 15 s."""
        self.plan = plan
        self.placement = plan_shards(plan)
        self.random = random.Random(seed)
        self.loss, self.duplicate, self.delay_s, self.late = loss, duplicate, delay_s, late
        self.now = 0.0
        self.cut_links = set()
        self.distant_ids = set()
        """Replicas that are nobody's direct neighbours."""
        self.draw_load = lambda: 0.0
        self.allows_divergence = False
        self.recovered_shards = set()
        """Only their logs may diverge, unless `allows_divergence`."""
        self.filter_message = lambda source, destination, message: True
        self.on_power_loss = lambda node_id: None
        self.message_counts = Counter()
        self.clients = {}
        self.merges = {}
        """By (tile, version): what some replica has applied and synced."""
        self.payload_versions = {}
        self._copies = CopyCounter(plan, self._has_delta)
        self._floor_times = defaultdict(dict)
        """By replica and floor, when it last sent a confirmation or an outcome from there."""
        self._submitted_at = {}
        self._entry_holders = defaultdict(set)
        """By the start of a payload, the replicas that have sent or received its entry."""
        self._holder_floors = defaultdict(dict)
        """Like `_floor_times`, for appends and their replies."""
        self._appended_at = {}
        self._commits = {}
        self._events = []
        self._order = itertools.count()
        self.replicas = {n: Replica(n) for n in range(1, plan.replica_count + 1)}
        for node_id, replica in self.replicas.items():
            initialize_disk(replica.disk, node_id, plan)
        self.nodes = dict(self.replicas)
        """The replicas, and the tablet if there is one."""
        if has_tablet:
            self.nodes[TABLET_ID] = Replica(TABLET_ID)
            initialize_witness(self.nodes[TABLET_ID].disk, TABLET_ID, plan)
        self._send_beacons()

    def start_all(self):
        for node_id, replica in self.nodes.items():
            if replica.service is None:
                self.start_replica(node_id)
        return self

    def start_replica(self, node_id):
        replica = self.nodes[node_id]
        replica.model = FakeModel()
        replica.mesh = FakeMesh(self, node_id)
        replica.mesh.load = self.draw_load()
        replica.disk.on_sync = lambda: self._record_merges(replica)
        platform = FakePlatform(replica.disk, self.random.random(), lambda: replica.position)
        now = self.now + replica.clock_offset_s
        if node_id == TABLET_ID:
            replica.disk.on_sync = lambda: None
            replica.service = WitnessService(node_id, self.plan, platform, replica.mesh, now)
        else:
            replica.service = ReplicationService(
                node_id, self.plan, platform, replica.model, replica.mesh, now
            )
        self._drive(replica)

    def crash_replica(self, node_id):
        replica = self.nodes[node_id]
        replica.service, replica.timer_s = None, math.inf
        replica.disk.drop_unsynced()

    def replace_disk(self, node_id, image=None, redo_image=b""):
        """Crash the replica, and give it an empty disk or an earlier image."""
        self.crash_replica(node_id)
        self.record_disk_loss(node_id)
        self.nodes[node_id].disk = FakeDisk(image, redo_image)

    def record_disk_loss(self, node_id):
        statuses = {n: self.get_status(n) for n, r in self.replicas.items() if r.service}
        self._copies.record_disk_loss(node_id, statuses)

    def isolate_replica(self, node_id):
        for other in [*self.nodes, *self.clients]:
            self.cut_links |= {(node_id, other), (other, node_id)}

    def list_boundary_links(self, side):
        others = self.nodes.keys() - side
        return {link for a in side for b in others for link in ((a, b), (b, a))}

    def get_status(self, node_id):
        return self.replicas[node_id].service.get_status()

    def sum_counter(self, name):
        live = (n for n, replica in self.replicas.items() if replica.service)
        return sum(self.get_status(node_id).get(name, 0) for node_id in live)

    def list_infos(self, shard=0):
        return {
            node_id: info
            for node_id, replica in self.replicas.items()
            if replica.service
            and (info := replica.service.get_shard_info(self.now + replica.clock_offset_s, shard))
        }

    def find_leader(self, shard=0):
        infos = self.list_infos(shard).items()
        return next((n for n, info in infos if info.leader == n and info.connected), None)

    def list_followers(self, shard=0):
        leader = self.find_leader(shard)
        return [member for member in self.list_infos(shard)[leader].members if member != leader]

    def is_healthy(self, shard=0):
        """Return whether the leader's three members are all up, recovered and connected."""
        leader, infos = self.find_leader(shard), self.list_infos(shard)
        return leader is not None and all(
            member in infos
            and infos[member].connected
            and infos[member].members == infos[leader].members
            and len(infos[member].members) == 3
            for member in infos[leader].members
        )

    def get_group(self, node_id, shard=0):
        service = self.nodes[node_id].service
        if service and node_id == TABLET_ID:
            return service.groups.get(shard)
        return service._shards[shard].group if service and shard in service._shards else None

    def get_configuration(self, shard=0):
        return self.get_group(self.find_leader(shard), shard).log.configuration

    def list_groups(self, shard=0):
        return {n: group for n in self.nodes if (group := self.get_group(n, shard))}

    def is_healed(self, shard=0):
        return self.is_healthy(shard) and is_healed(self.list_groups(shard))

    def land_replicas(self, positions):
        for replica, position in zip(self.replicas.values(), positions, strict=True):
            replica.position, replica.is_landed = position, True

    def schedule(self, delay_s, action, *arguments):
        heapq.heappush(self._events, (self.now + delay_s, next(self._order), action, arguments))

    def run_for(self, duration_s):
        end_s = self.now + duration_s
        with mock.patch("tilemesh.replication.storage.tiles.TileState", FakeState):
            while self._events and self._events[0][0] <= end_s:
                self.now, _, action, arguments = heapq.heappop(self._events)
                action(*arguments)
        self.now = end_s

    def run_until(self, predicate, timeout_s, step_s=0.25):
        """Return how long it took for `predicate` to hold."""
        start_s = self.now
        while not predicate():
            assert self.now - start_s < timeout_s, f"not reached within {timeout_s} s"
            self.run_for(step_s)
        return self.now - start_s

    def send_message(self, source, destination, message):
        self.transmit(source, destination, encode_message(message))

    def transmit(self, source, destination, payload):
        message = decode_message(payload)
        self.message_counts[type(message).__name__] += 1
        if isinstance(message, Outcome) and message.status == Status.APPLIED:
            copy_count = self._copies.count_copies(source, message.delta_id)
            assert copy_count == 2, "acknowledged with fewer than two copies"
            assert self._is_spread(source, message.delta_id), "acknowledged within one collapse"
        if isinstance(message, AppendReply | Outcome):
            self._floor_times[source][self.plan.get_floor(self.nodes[source].position[2])] = (
                self.now
            )
        if isinstance(message, Append | AppendReply):
            self._record_holder_floor(source)
        if isinstance(message, Submit):
            self._submitted_at.setdefault(message.delta_id, self.now)
        if (
            not self.filter_message(source, destination, message)
            or (source, destination) in self.cut_links
            or self.random.random() < self.loss
        ):
            return
        for _ in range(1 + (self.random.random() < self.duplicate)):
            is_late = self.random.random() < self.late
            delay_s = self.random.uniform(*((0, 15) if is_late else self.delay_s))
            self.schedule(delay_s, self._deliver, source, destination, message)

    def _is_spread(self, leader, delta_id):
        """Since the submission, the delta's holders must have been at least two floors apart."""
        if self.plan.placement == "same_floor":
            return True
        floors = {self.plan.get_floor(self.nodes[leader].position[2])} | {
            floor
            for holder in self._copies.iterate_holders(leader, delta_id)
            for floor, t in self._floor_times[holder].items()
            if t >= self._submitted_at[delta_id]
        }
        return max(floors) - min(floors) >= min(2, len(self.plan.floor_levels_m) // 2)

    def _record_holder_floor(self, node_id):
        floor = self.plan.get_floor(self.nodes[node_id].position[2])
        self._holder_floors[node_id][floor] = self.now

    def _record_entry_holders(self, source, destination, append):
        for command in (entry.command for entry in append.entries if entry.command):
            self._entry_holders[key := command.payload[: PAYLOAD.size]] |= {source, destination}
            self._appended_at.setdefault(key, self._submitted_at.get(command.delta_id, 0))

    def check_applied_spread(self, payload):
        """Any applied version may be read, so its entry must have reached a distant floor."""
        if self.plan.placement == "same_floor":
            return
        floors = {
            floor
            for holder in self._entry_holders[payload]
            for floor, t in self._holder_floors[holder].items()
            if t >= self._appended_at[payload]
        }
        min_distance = max(1, min(2, len(self.plan.floor_levels_m) // 2))
        assert max(floors) - min(floors) >= min_distance, "applied within one collapse"

    def _has_delta(self, node_id, shard, delta_id):
        query = "SELECT 1 FROM log WHERE shard = ? AND instr(record, ?) ORDER BY log_index DESC"
        parameters = (shard, msgspec.msgpack.encode(delta_id))
        try:
            return any(self.nodes[node_id].disk.database.execute(f"{query} LIMIT 1", parameters))
        except (sqlite3.Error, UnicodeDecodeError):  # The disk is empty or damaged.
            return False

    def _send_beacons(self):
        self.schedule(BEACON_INTERVAL_S, self._send_beacons)
        for source, destination in itertools.permutations(self.nodes, 2):
            if self.nodes[source].service and self.now >= self.nodes[source].paused_until_s:
                self._record_frame(source, destination, self.random.random() < self.loss)

    def _record_frame(self, source, destination, is_lost=False):
        replica = self.nodes.get(destination)
        if replica and replica.mesh and (source, destination) not in self.cut_links:
            replica.mesh.routed_s[source] = self.now
            if not is_lost and self.distant_ids.isdisjoint((source, destination)):
                replica.mesh.received_at[source] = self.now

    def _may_diverge(self, shard):
        return self.allows_divergence or shard in self.recovered_shards

    def _check_leaders(self, replica):
        """A leader holds every entry that was committed up to its term."""
        for shard_id, shard in replica.service._shards.items():
            if shard.group.leader and not self._may_diverge(shard_id):
                log, (index, term) = shard.log, self._commits.get(shard_id, (0, 0))
                is_held = index <= log.last_index and log.get_term(index) == term
                assert is_held or log.term < term, "a leader lacks a committed entry"
                if log.commit_index > index:
                    self._commits[shard_id] = log.commit_index, log.get_term(log.commit_index)

    def _deliver(self, source, destination, message):
        replica = self.nodes.get(destination)
        if replica is None:
            if destination in self.clients:
                self.clients[destination].handle_message(source, message)
        elif self.now < replica.paused_until_s:
            wait_s = replica.paused_until_s - self.now + 1e-6
            self.schedule(wait_s, self._deliver, source, destination, message)
        elif replica.service and not isinstance(message, _OPERATOR_MESSAGES):
            self._record_frame(source, destination)
            self._record_frame(destination, source)
            self._copies.record_delivery(source, destination, message)
            if isinstance(message, Append):
                self._record_entry_holders(source, destination, message)
            try:
                replica.service.handle_message(self.now + replica.clock_offset_s, source, message)
            except PowerLossError:
                self._handle_power_loss(destination)
            else:
                self._drive(replica)

    def _handle_power_loss(self, node_id):
        self.crash_replica(node_id)
        self.on_power_loss(node_id)

    def _fire_timer(self, replica, timer_s):
        if timer_s == replica.timer_s:
            replica.timer_s = math.inf
            self._drive(replica)

    def _drive(self, replica):
        if replica.node_id == TABLET_ID:
            self._drive_tablet(replica)
        else:
            self._drive_replica(replica)

    def _drive_tablet(self, tablet):
        if tablet.timer_s == math.inf:
            if self.now >= tablet.paused_until_s:
                tablet.service.poll(self.now + tablet.clock_offset_s)
            tablet.timer_s = self.now + TABLET_TICK_S
            self.schedule(TABLET_TICK_S, self._fire_timer, tablet, tablet.timer_s)

    def _drive_replica(self, replica):
        try:
            if self.now >= replica.paused_until_s:
                replica.service.poll(self.now + replica.clock_offset_s)
        except PowerLossError:
            self._handle_power_loss(replica.node_id)
            return
        replica.model.merges.clear()
        diverged_shard = replica.service._diverged_shard
        assert diverged_shard is None or self._may_diverge(diverged_shard), "the logs diverged"
        self._check_leaders(replica)
        deadline_s = replica.service.get_deadline() - replica.clock_offset_s
        timer_s = max(deadline_s, replica.paused_until_s, self.now) + 1e-6
        if timer_s < replica.timer_s:
            replica.timer_s = timer_s
            self.schedule(timer_s - self.now, self._fire_timer, replica, timer_s)

    def _record_merges(self, replica):
        """Check that all replicas give each version the same delta, and each delta one version."""
        if replica.service is None or not replica.service._is_open:
            return
        for merge in replica.model.merges:
            tile, version = PAYLOAD.unpack(merge.payload)[0], merge.state.version
            if self._may_diverge(self.placement.tile_shards[tile]):
                continue
            if (tile, version) not in self.merges:
                self._record_holder_floor(replica.node_id)
                self.check_applied_spread(merge.payload)
            assert self.merges.setdefault((tile, version), merge) == merge, "replicas diverged"
            first_version = self.payload_versions.setdefault(merge.payload, version)
            assert first_version == version, "a delta was applied twice"
            age = version - 1 - merge.base_version
            assert age <= self.plan.max_base_age, "a stale delta was merged"
        replica.model.merges.clear()


def start_cluster(
    replica_count=3,
    tile_count=1,
    max_base_age=4,
    has_tablet=False,
    placement="same_floor",
    **options,
):
    """Return a healed cluster. Without the tablet, only replicas are voters."""
    plan = create_plan(replica_count, tile_count, max_base_age, placement)
    cluster = Cluster(plan, has_tablet=has_tablet, **options).start_all()
    shards = range(len(cluster.placement.members))
    cluster.run_until(lambda: all(cluster.is_healed(shard) for shard in shards), 60)
    return cluster
