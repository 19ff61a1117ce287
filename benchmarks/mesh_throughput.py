"""Goodput, fairness, latency and host cost of the bare mesh, in virtual time.

Usage: python -m benchmarks.mesh_throughput [CASE ...] [--loss 0.3] [--frame-bytes 250] ...
"""

import statistics
import struct
import time
from collections import Counter, defaultdict
from typing import Annotated

import numpy as np
import typer

from tests.network.testbed import (
    Testbed,
    create_plan,
    list_building_positions,
    list_chain_positions,
)
from tilemesh.protocol.hardware import TrafficClass

WARM_UP_S = 10
HEADER = struct.Struct("<BdI")


class Workload:
    """Generates timestamped messages and measures what arrives after the warm-up."""

    def __init__(self, positions, scout_count, frame_bytes, **radio):
        plan = create_plan(positions, scout_count, frame_bytes)
        self.testbed = Testbed(plan, scout_path=lambda node_id, t: (35.0, 5.0, 0.0), **radio)
        self.testbed.on_delivery = self.record_delivery
        self.scouts = range(len(positions), plan.drone_count + 1)
        self.bulk_bytes = Counter()
        self.latencies_s = defaultdict(list)
        self.message_count = 0
        self.undelivered_at = defaultdict(dict)

    def create_payload(self, traffic_class, size):
        self.message_count += 1
        return HEADER.pack(traffic_class, self.testbed.now, self.message_count).ljust(size)

    def record_delivery(self, node_id, source, payload):
        traffic_class, sent_at, index = HEADER.unpack_from(payload)
        self.undelivered_at[source].pop(index, None)
        if self.testbed.now > WARM_UP_S:
            self.latencies_s[traffic_class].append(self.testbed.now - sent_at)
            if len(payload) > 100:
                self.bulk_bytes[source] += len(payload)

    def add_bulk_flow(self, source, destinations, traffic_class, size=750, backlog_bytes=6000):
        def fill_queue():
            while self.testbed.get_mesh(source).get_queued_bytes(traffic_class) < backlog_bytes:
                payload = self.create_payload(traffic_class, size)
                if not self.testbed.multicast(source, destinations, payload, traffic_class):
                    return

        self.testbed.repeat(0.1, fill_queue)

    def add_windowed_flow(self, source, destination, traffic_class, window, size=750):
        """Keep `window` messages undelivered, as an application with acknowledgements does."""
        sent_at = self.undelivered_at[source]

        def fill_window():
            now = self.testbed.now
            if sum(now - at < 30 for at in sent_at.values()) < window:
                payload = self.create_payload(traffic_class, size)
                if self.testbed.send(source, destination, payload, traffic_class):
                    sent_at[self.message_count] = now

        self.testbed.repeat(0.1, fill_window)

    def add_heartbeats(self, source, destination):
        control = TrafficClass.CONTROL
        self.testbed.repeat(
            0.5,
            lambda: self.testbed.send(
                source, destination, self.create_payload(control, 30), control
            ),
        )


def create_link(**options):
    """One saturated link."""
    workload = Workload(list_chain_positions(2), 0, **options)
    workload.add_bulk_flow(1, [0], TrafficClass.FEED)
    return workload


def create_chain(**options):
    """Six hops in a line; each relay's radio carries every byte twice."""
    workload = Workload(list_chain_positions(7), 0, **options)
    workload.add_bulk_flow(6, [0], TrafficClass.FEED)
    workload.add_heartbeats(3, 4)
    return workload


def create_feed(floor_count=12, side_count=2, **options):
    """48 replicas on 12 floors, all sending to the tablet."""
    positions = list_building_positions(floor_count, side_count)
    workload = Workload(positions, 0, **options)
    for replica in range(1, len(positions)):
        workload.add_windowed_flow(replica, 0, TrafficClass.FEED, window=3)
    workload.add_heartbeats(1, 5)
    workload.add_heartbeats(5, 1)
    return workload


def create_hotspot(**options):
    """50 scouts send to one replica, which echoes to them and has heartbeats with another."""
    workload = Workload(list_chain_positions(3), 50, **options)
    for scout in workload.scouts:
        workload.add_bulk_flow(scout, [1], TrafficClass.DELTA, size=400, backlog_bytes=800)
    workload.add_bulk_flow(1, [2], TrafficClass.FEED)
    workload.add_heartbeats(1, 2)
    workload.add_heartbeats(2, 1)
    return workload


def create_followers(**options):
    """A leader sends every payload to two followers; goodput counts both copies."""
    workload = Workload(
        [(0.0, 0.0, 0.0), (9.0, 0.0, 0.0), (9.0, 9.0, 0.0), (0.0, 9.0, 0.0)], 0, **options
    )
    workload.add_bulk_flow(1, [2, 3], TrafficClass.REPLICATION, size=450, backlog_bytes=12_000)
    return workload


CASES = {
    "link": create_link,
    "chain": create_chain,
    "feed": create_feed,
    "hotspot": create_hotspot,
    "followers": create_followers,
}


def measure_case(name, duration_s, **options):
    workload = CASES[name](**options)
    testbed = workload.testbed
    started_at = time.process_time()
    testbed.run_for(WARM_UP_S + duration_s)
    cpu_s = time.process_time() - started_at
    shares = [
        count for source, count in workload.bulk_bytes.items() if name != "hotspot" or source > 1
    ]
    control_s = workload.latencies_s[TrafficClass.CONTROL] or [0.0]
    return {
        "goodput_B_s": workload.bulk_bytes.total() / duration_s,
        "jain_index": sum(shares) ** 2 / (len(shares) * sum(share**2 for share in shares)),
        "control_p99_s": float(np.quantile(control_s, 0.99)),
        "overflow_%": 100 * testbed.counts["overflows"] / testbed.counts["frames"],
        "link_failures": testbed.sum_counter("link_failures"),
        "drops": sum(sum(host.mesh.get_status()["drops"].values()) for host in testbed.hosts),
        "peak_kB": max(host.peak_memory_bytes for host in testbed.hosts[1:]) / 1000,
        "us_per_frame": 1e6 * cpu_s / testbed.counts["frames"],
    }


def print_results(
    cases: Annotated[list[str] | None, typer.Argument()] = None,
    loss: float = 0.3,
    burst_frames: float = 1,
    frame_bytes: int = 250,
    duration_s: float = 60,
    seeds: int = 3,
):
    """Print the mean of each measure over the seeds."""
    for name in cases or CASES:
        options = {"loss": loss, "burst_frames": burst_frames, "frame_bytes": frame_bytes}
        runs = [measure_case(name, duration_s, seed=seed, **options) for seed in range(seeds)]
        means = {key: round(statistics.mean(run[key] for run in runs), 2) for key in runs[0]}
        print(f"{name:10}", " ".join(f"{key}={value:.6g}" for key, value in means.items()))


if __name__ == "__main__":
    typer.run(print_results)
