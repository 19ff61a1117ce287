"""Synthetic traffic on the mesh testbed, and what it measures."""

import math
import struct
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, Final

import numpy as np

from testbed.mesh.simulation import (
    FLOOR_HEIGHT_M,
    MeshTestbed,
    list_building_positions,
    list_chain_positions,
)
from tilemesh.network.mesh import Mesh
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import TrafficClass

WARM_UP_S: Final = 15
_HEADER: Final = struct.Struct("<BdI")
_RESEND_TIMEOUT_S: Final = 30


class Workload:
    """Generates timestamped messages, and measures what arrives after the warm-up."""

    def __init__(self, testbed: MeshTestbed) -> None:
        self.testbed = testbed
        testbed.on_delivery = self.record_delivery
        self.delivered_bytes: Counter[int] = Counter()
        """By source, in `measured_classes`."""
        self.latencies_s: dict[int, list[float]] = defaultdict(list)
        self.measured_classes = set(TrafficClass) - {TrafficClass.CONTROL}
        self._message_count = 0
        self._undelivered_at: dict[int, dict[int, float]] = defaultdict(dict)
        testbed.run_for(WARM_UP_S * 2 / 3)

    def create_payload(self, traffic_class: TrafficClass, size: int) -> bytes:
        self._message_count += 1
        return _HEADER.pack(traffic_class, self.testbed.now, self._message_count).ljust(size)

    def send(self, source: int, destination: int, traffic_class: TrafficClass, size: int) -> bool:
        payload = self.create_payload(traffic_class, size)
        return self.testbed.send(source, destination, payload, traffic_class)

    def record_delivery(self, node_id: int, source: int, payload: bytes) -> None:
        traffic_class, sent_at, index = _HEADER.unpack_from(payload)
        self._undelivered_at[source].pop(index, None)
        if self.testbed.now > WARM_UP_S:
            self.latencies_s[traffic_class].append(self.testbed.now - sent_at)
            if traffic_class in self.measured_classes:
                self.delivered_bytes[source] += len(payload)

    def add_flow(
        self,
        source: int,
        destinations: Sequence[int],
        traffic_class: TrafficClass,
        window: int,
        size: int = 750,
    ) -> None:
        """Keep `window` messages undelivered, as an application with acknowledgements does."""
        testbed, sent_at = self.testbed, self._undelivered_at[source]

        def fill_window() -> None:
            while sum(testbed.now - at < _RESEND_TIMEOUT_S for at in sent_at.values()) < window:
                payload = self.create_payload(traffic_class, self._draw_size(size))
                if not testbed.call_mesh(
                    source, Mesh.multicast, destinations, payload, traffic_class
                ):
                    return
                sent_at[self._message_count] = testbed.now

        testbed.repeat(0.1, fill_window)

    def add_open_flow(self, source: int, destination: int, bytes_per_s: float, size: int) -> None:
        """Offer `bytes_per_s` at Poisson times, whatever arrives."""
        testbed = self.testbed

        def send_next() -> None:
            self.send(source, destination, TrafficClass.DELTA, self._draw_size(size))
            self.add_open_flow(source, destination, bytes_per_s, size)

        testbed.schedule(testbed.now + testbed.random.expovariate(bytes_per_s / size), send_next)

    def add_heartbeats(self, first: int, second: int) -> None:
        for pair in (first, second), (second, first):
            self.testbed.repeat(0.5, partial(self.send, *pair, TrafficClass.CONTROL, 30))

    def measure(self, duration_s: float) -> dict[str, float]:
        """Run until `duration_s` after the warm-up."""
        testbed, started_s = self.testbed, time.process_time()
        testbed.run_for(WARM_UP_S - testbed.now)
        sent_bytes = sum(host.sent_bytes for host in testbed.hosts.values())
        testbed.run_for(duration_s)
        hosts, count = list(testbed.hosts.values()), testbed.sum_radio_counter
        kinds = testbed.air.count_air_bytes()
        sources = self.delivered_bytes.keys() & testbed.scout_ids and testbed.scout_ids
        shares = np.array([self.delivered_bytes[n] for n in sources or self.delivered_bytes], float)
        return {
            "goodput_B_s": self.delivered_bytes.total() / duration_s,
            "air_B_s": (sum(host.sent_bytes for host in hosts) - sent_bytes) / duration_s,
            "jain_index": shares.sum() ** 2 / max(1, len(shares) * (shares**2).sum()),
            "control_p99_s": self._compute_p99(TrafficClass.CONTROL),
            "delta_p99_s": self._compute_p99(TrafficClass.DELTA),
            "collided_%": 100 * count("frames_collided") / count("frames_sent"),
            "missed_%": 100 * count("frames_missed") / count("frames_sent"),
            **{f"{kind}_%": 100 * value / sum(kinds.values()) for kind, value in kinds.items()},
            "link_failures": testbed.sum_counter("link_failures"),
            "drops": sum(sum(host.mesh.get_status()["drops"].values()) for host in hosts),
            "peak_kB": max(host.peak_memory_bytes for host in hosts[1:]) / 1000,
            "us_per_frame": 1e6 * (time.process_time() - started_s) / count("frames_sent"),
        }

    def _compute_p99(self, traffic_class: TrafficClass) -> float:
        return float(np.quantile(self.latencies_s[traffic_class] or [0.0], 0.99))

    def _draw_size(self, mean_size: int) -> int:
        return self.testbed.random.randint(mean_size // 2, mean_size * 3 // 2)


def create_link(**options: Any) -> Workload:
    """One saturated link."""
    workload = Workload(MeshTestbed(list_chain_positions(2), **options))
    workload.add_flow(1, [0], TrafficClass.FEED, window=30)
    return workload


def create_chain(**options: Any) -> Workload:
    """Six hops in a line; each relay's radio carries every byte twice."""
    workload = Workload(MeshTestbed(list_chain_positions(7), **options))
    workload.add_flow(6, [0], TrafficClass.FEED, window=60)
    workload.add_heartbeats(3, 4)
    return workload


def create_feed(
    floor_count: int = 12, side_count: int = 2, window: int = 3, **options: Any
) -> Workload:
    """48 replicas on 12 floors, all sending to the tablet."""
    positions = list_building_positions(floor_count, side_count)
    workload = Workload(MeshTestbed(positions, **options))
    for replica in range(1, len(positions)):
        workload.add_flow(replica, [0], TrafficClass.FEED, window)
    workload.add_heartbeats(1, 5)
    return workload


def create_hotspot(radius_m: float = 5, load: float | None = None, **options: Any) -> Workload:
    """50 scouts on a circle send to the replica at its centre, which exchanges heartbeats.

    They offer `load` times the radio's bit rate. Without it, they keep a window full, and the
    replica sends bulk data too. From a radius of 20 m, some cannot hear each other.
    """

    def get_position(scout: int, t: float) -> Vector:
        angle = 2 * math.pi * scout / 50
        return radius_m * math.cos(angle), radius_m * math.sin(angle), 0.0

    positions = [(500.0, 0.0, 0.0), (0.0, 0.0, 0.0), (0.0, 0.0, 2 * FLOOR_HEIGHT_M + 2.9)]
    workload = Workload(testbed := MeshTestbed(positions, 50, get_position, **options))
    for scout in testbed.scout_ids:
        if load is None:
            workload.add_flow(scout, [1], TrafficClass.DELTA, window=3, size=400)
        else:
            workload.add_open_flow(scout, 1, load * testbed.plan.radio.bytes_per_s / 50, size=400)
    if load is None:
        workload.add_flow(1, [2], TrafficClass.FEED, window=16)
    workload.add_heartbeats(1, 2)
    return workload


def create_followers(**options: Any) -> Workload:
    """A leader sends every payload to two followers; goodput counts both copies."""
    positions = [(0.0, 0.0, 0.0), (9.0, 0.0, 0.0), (9.0, 9.0, 0.0), (0.0, 9.0, 0.0)]
    workload = Workload(MeshTestbed(positions, **options))
    workload.add_flow(1, [2, 3], TrafficClass.REPLICATION, window=30, size=450)
    return workload


def create_mission(
    bulk_class: TrafficClass = TrafficClass.FEED, window: int = 4, **options: Any
) -> Workload:
    """The feed of 24 replicas among the reads, writes and heartbeats of 96 scouts."""
    positions = list_building_positions(floor_count=6)

    def get_position(scout: int, t: float) -> Vector:
        return scout * 37.3 % 64, scout * 23.9 % 64, FLOOR_HEIGHT_M * (scout % 6) + 1

    workload = Workload(testbed := MeshTestbed(positions, 96, get_position, **options))
    generator, replica_ids = testbed.random, range(1, len(positions))

    def list_nearest(node_id: int) -> list[int]:
        others = (other for other in replica_ids if other != node_id)
        return sorted(others, key=lambda other: testbed.links.get_link(node_id, other).distance_m)

    followers = {replica: list_nearest(replica)[:2] for replica in replica_ids}
    for replica, peers in followers.items():
        workload.add_flow(replica, [0], bulk_class, window)
        for peer in peers:
            testbed.repeat(2, partial(workload.send, replica, peer, TrafficClass.CONTROL, 30))

    def send_request(scout: int, leaders: list[int]) -> None:
        size = generator.randrange(100, 600) if generator.random() < 0.4 else 40
        workload.send(scout, generator.choice(leaders), TrafficClass.DELTA, size)

    def answer_message(node_id: int, source: int, payload: bytes) -> None:
        workload.record_delivery(node_id, source, payload)
        is_long = len(payload) >= 100
        if payload[0] == TrafficClass.DELTA and is_long:
            entry = workload.create_payload(TrafficClass.REPLICATION, len(payload))
            testbed.call_mesh(
                node_id, Mesh.multicast, followers[node_id], entry, TrafficClass.REPLICATION
            )
        if payload[0] == TrafficClass.DELTA:
            size = 25 if is_long else generator.randrange(25, 800)
            workload.send(node_id, source, TrafficClass.BASE, size)
        elif payload[0] == TrafficClass.REPLICATION and is_long:
            workload.send(node_id, source, TrafficClass.REPLICATION, 20)
        elif payload[0] == bulk_class:
            workload.send(node_id, source, TrafficClass.CONTROL, 25)

    for scout in testbed.scout_ids:
        testbed.repeat(1, partial(send_request, scout, list_nearest(scout)[:3]))
    testbed.on_delivery = answer_message
    workload.measured_classes = {bulk_class}
    return workload


def create_launch(interval_s: float = 3, **options: Any) -> Workload:
    """48 relays and 192 scouts climb as one pack. Most requests go to the 12 lowest relays."""

    def get_position(node_id: int, t: float) -> Vector:
        flown_m = max(0.0, t + 35 - 0.25 * node_id)
        angle, share = 2.4 * node_id, node_id * 0.618 % 1
        height_m = min(0.3 * flown_m, FLOOR_HEIGHT_M * (11 - node_id % 12) + 1)
        radius_m = min(0.5 * flown_m, 32) * share
        return 32 + radius_m * math.cos(angle), 4 + radius_m * abs(math.sin(angle)), 0.5 + height_m

    positions, replica_ids = list_building_positions(), range(1, 49)
    testbed = MeshTestbed(positions, 192, get_position, flying_ids=replica_ids, **options)
    workload, generator = Workload(testbed), testbed.random
    leaders = sorted(replica_ids, key=lambda node_id: get_position(node_id, 25)[2])[:12]

    def send_request(scout: int) -> None:
        size = generator.randrange(100, 300) if generator.random() < 0.4 else 40
        leader = leaders[(scout + generator.randrange(2)) % len(leaders)]
        workload.send(scout, leader, TrafficClass.DELTA, size)

    def answer_message(node_id: int, source: int, payload: bytes) -> None:
        workload.record_delivery(node_id, source, payload)
        is_long = len(payload) >= 100
        if payload[0] == TrafficClass.DELTA:
            workload.send(node_id, source, TrafficClass.BASE, 25 if is_long else 90)
            for step in (1, 2) if is_long else ():
                follower = leaders[(leaders.index(node_id) + step) % len(leaders)]
                workload.send(node_id, follower, TrafficClass.REPLICATION, len(payload))
        elif payload[0] == TrafficClass.REPLICATION and is_long:
            workload.send(node_id, source, TrafficClass.REPLICATION, 20)

    def send_heartbeat(replica: int) -> None:
        peer = generator.choice([other for other in replica_ids if other != replica])
        workload.send(replica, peer, TrafficClass.CONTROL, 30)

    for scout in testbed.scout_ids:
        testbed.repeat(interval_s, partial(send_request, scout))
    for replica in replica_ids:
        testbed.repeat(2, partial(send_heartbeat, replica))
    testbed.on_delivery = answer_message
    return workload


WORKLOADS: Final[dict[str, Callable[..., Workload]]] = {
    "link": create_link,
    "chain": create_chain,
    "feed": create_feed,
    "feed-192": partial(create_feed, side_count=4, window=1),
    "hotspot": create_hotspot,
    "hidden": partial(create_hotspot, radius_m=30),
    "followers": create_followers,
    "requests": partial(create_mission, window=0),
    "launch": create_launch,
    "mission": create_mission,
    "appearance": partial(create_mission, bulk_class=TrafficClass.APPEARANCE),
}
