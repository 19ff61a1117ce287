"""A disk, a mesh and a model that are small and fast, for testing replication by itself."""

import math
import random
import sqlite3
import struct
import zlib
from collections import defaultdict
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.layout import CELL_COUNT
from tilemesh.network.mesh import Relay
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.mission import TABLET_ID, MissionPlan
from tilemesh.replication.storage.durable_tables import RedoConnection

MODEL_HASH = 7
ROUTE_LIFETIME_S = 13
PAYLOAD = struct.Struct("<HHI")
"""Tile, scout and sequence number."""


class PowerLossError(Exception):
    """Raised by a disk instead of a sync."""


def create_plan(replica_count=3, tile_count=1, max_base_age=16, placement="same_floor"):
    """A cluster's replicas share one floor until a test moves them."""
    return MissionPlan(
        key=b"",
        grid=TileGrid((0.0, 0.0, 0.0), (tile_count, 1, 1)),
        floor_levels_m=tuple(3.0 * floor for floor in range(12)),
        entrance=(0.0, 0.0, 34.0),  # So the lowest ids are expected nearest to the tiles.
        replica_count=replica_count,
        drone_count=replica_count + 100,
        max_base_age=max_base_age,
        placement=placement,
    )


def flip_bit(path, offset, bit):
    image = bytearray(path.read_bytes())
    image[offset] ^= 1 << bit
    path.write_bytes(image)


class FakeFile:
    def __init__(self, data=b""):
        self.data = bytearray(data)

    def measure_size(self):
        return len(self.data)

    def read(self, offset, size):
        return bytes(self.data[offset : offset + size])

    def write(self, offset, data):
        self.data += bytes(max(0, offset - len(self.data)))
        self.data[offset : offset + len(data)] = data

    def truncate(self, size):
        del self.data[size:]

    def sync(self):
        pass


class FakeDisk:
    flash_bytes = None
    quarantined_bytes = 0
    recovery_request = b""

    def __init__(self, image=None, redo_image=b""):
        self.quarantine()
        if image is not None:
            source = sqlite3.connect(":memory:")
            source.deserialize(image)
            self.database.rollback()
            source.backup(self.database)
            self.database.execute("BEGIN")
        self.redo_file = FakeFile(redo_image)
        self.open_file = defaultdict(FakeFile).__getitem__
        self.syncs_until_power_loss = math.inf
        self.is_failing = False
        self.on_sync = lambda: None

    def sync(self):
        if self.is_failing:
            raise sqlite3.OperationalError("disk I/O error")
        self.syncs_until_power_loss -= 1
        if self.syncs_until_power_loss < 0:
            self._tear_redo_write()
            raise PowerLossError
        self.database.commit()
        self.database.execute("BEGIN")
        self.on_sync()

    def pop_recovery_request(self):
        request, self.recovery_request = self.recovery_request, b""
        return request

    def _tear_redo_write(self):
        """Of the transaction's frames, the redo log keeps none, a prefix, a suffix or all."""
        writer, self.database.redo_writer = self.database.redo_writer, None
        if writer and writer.sync():
            data, start = self.redo_file.data, writer.committed_position.offset
            choose = random.Random(bytes(data[start:]))
            offset = choose.randrange(start, len(data))
            first, last = choose.choice(
                [(start, len(data)), (offset, len(data)), (start, offset), (0, 0)]
            )
            data[first:last] = bytes(last - first)

    def quarantine(self):
        self.database = sqlite3.connect(":memory:", factory=RedoConnection)
        self.database.execute("BEGIN")

    def open_quarantined(self, first_page):
        return None

    def quarantine_redo_file(self):
        self.redo_file.truncate(0)

    def drop_unsynced(self):
        self.syncs_until_power_loss = math.inf
        self.database.rollback()
        self.database.execute("BEGIN")

    def create_image(self):
        (page_count,) = self.database.execute("PRAGMA page_count").fetchone()
        return self.database.serialize() if page_count else None

    def create_redo_image(self):
        return self.redo_file.read(0, self.redo_file.measure_size())

    def limit_size(self, extra_page_count):
        (page_count,) = self.database.execute("PRAGMA page_count").fetchone()
        self.database.execute(f"PRAGMA max_page_count = {page_count + extra_page_count}")


def zero_redo_log(disk):
    """The replica can then not restore a lost record by itself."""
    disk.redo_file.write(0, bytes(disk.redo_file.measure_size()))


class FakePlatform:
    def __init__(self, disk, seed, get_position=None):
        self.get_position = get_position
        self.disk = disk
        self.random = random.Random(seed)
        self.boot_id = self.random.getrandbits(32)
        self.is_launch_boot, self.waited_s = False, 0.0
        self.follows_unmeasured_outage = False

    def charge_operations(self, operation_count):
        pass


class FakeMesh:
    def __init__(self, cluster, node_id):
        self._cluster, self._node_id = cluster, node_id
        self.received_at = {}
        self.routed_s = dict.fromkeys(cluster.nodes, cluster.now)
        """Like `received_at`, by the cluster's clock."""
        self.load = 0.0
        self.starved_class = None
        self.relay_delay_s = 0.0

    def send(self, now, destination, payload, traffic_class, *, key=None, priority=0):
        if traffic_class != self.starved_class:
            self._cluster.transmit(self._node_id, destination, payload)
        return True

    def multicast(self, now, destinations, payload, traffic_class):
        for destination in destinations:
            self.send(now, destination, payload, traffic_class)
        return True

    def get_last_heard(self, node_id):
        offset_s = self._cluster.nodes[self._node_id].clock_offset_s
        return self.received_at.get(node_id, -math.inf) + offset_s

    def estimate_cost(self, node_id):
        age_s = self._cluster.now - self.routed_s.get(node_id, -math.inf)
        return 1.0 if age_s < ROUTE_LIFETIME_S else math.inf

    def has_route(self, node_id):
        return self.estimate_cost(node_id) < math.inf

    may_reach = has_route

    def is_landed(self):
        return self._cluster.nodes[self._node_id].is_landed

    def get_relay(self, node_id):
        if node_id == TABLET_ID:
            return None
        replica = self._cluster.replicas[node_id]
        return Relay(node_id, replica.position, replica.is_landed, self.estimate_cost(node_id))

    def list_relays(self):
        return [self.get_relay(n) for n in self._cluster.replicas if n != self._node_id]

    def is_queued(self, destination, key):
        return False

    def estimate_relay_delay_s(self):
        return self.relay_delay_s

    def get_contention(self):
        return 0.0

    def get_saturation(self):
        return 0.0

    def get_retry_factor(self):
        return 1.0

    def get_load(self):
        return self.load


@dataclass(frozen=True)
class FakeState:
    """A version and a hash chain over every merged payload and its base."""

    version: int
    digest: int
    nbytes = 20_000
    tick_table = np.zeros((1, CELL_COUNT), np.uint32)
    restored_tick = 0

    @staticmethod
    def create_blank():
        return FakeState(0, 0)

    @staticmethod
    def from_bytes(data):
        return FakeState(*struct.unpack("<II", data))

    def to_bytes(self):
        return struct.pack("<II", self.version, self.digest)


class FakeView(NamedTuple):
    state: FakeState
    nbytes: int = 20_000


class Merge(NamedTuple):
    payload: bytes
    base_version: int
    state: FakeState


class FakeModel:
    model_hash = MODEL_HASH
    accepted_hashes = (MODEL_HASH,)

    def __init__(self):
        self.merges = []

    def select_release(self, model_hash):
        return self

    def create_state(self):
        return FakeState.create_blank()

    def build_view(self, state, quality):
        return FakeView(state)

    def encode_view(self, view, reference=None):
        return view.state.to_bytes()

    def decode_view(self, data, quality):
        return FakeView(FakeState.from_bytes(data))

    def merge_view(self, state, ancestor, view, **options):
        return FakeState(state.version + 1, zlib.crc32(view.state.to_bytes(), state.digest))

    def merge_delta(self, state, base, payload, *, is_in_view=False):
        if len(payload) < PAYLOAD.size:
            raise MalformedDataError("payload is too short")
        digest = zlib.crc32(base.state.to_bytes() + payload, state.digest)
        merged = FakeState(state.version + 1, digest)
        self.merges.append(Merge(payload[: PAYLOAD.size], base.state.version, merged))
        return merged
