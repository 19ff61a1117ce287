"""Measures the radios under the worst return: backlogs that cannot be coalesced.

python benchmarks/backlog_drain.py OUTPUT_DIRECTORY [--return-s 320] [seed=3 ...]

Ten scouts of `pollard` become load generators, each in another shard. They are out of range from
20 s on, and then submit 1.5 MB of coded deltas each on version 0 of their tile. The scout nearest
to each stays connected and writes the same samples to that tile every few seconds, which makes
those bases dozens of versions old and samples the latency where the load is.
"""

import argparse
import itertools
import math
from collections import Counter, defaultdict

import numpy as np

from tilemesh.evaluation.history import read_history
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.model.scene_model import SceneModel
from tilemesh.network.round_trip import RoundTripEstimator
from tilemesh.nodes.factory import create_node
from tilemesh.nodes.mesh_node import MeshNode
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.messages import (
    DeltaId,
    Outcome,
    Quality,
    ReadReply,
    ReadRequest,
    Redirect,
    Status,
    Submit,
)
from tilemesh.protocol.mission import FRAME_OVERHEAD_BYTES
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.simulator.simulator import Simulator
from tilemesh.scenario.loader import load_scenario
from tilemesh.scenario.schema import Fault
from tilemesh.world.radio.links import LinkFault
from tilemesh.world.world import build_world

CLIENT_COUNT = 10
OUTAGE_START_S = 20
WINDOW_BYTES = 6000
WRITE_INTERVAL_S = 3.0
BASELINE_WINDOW_S = 60


class LoadGenerator(MeshNode):
    """Submits deltas to one tile, and repeats each until its outcome is final."""

    traffic_class = TrafficClass.DELTA

    def __init__(self, tile, *arguments):
        super().__init__(*arguments)
        self.tile, self.version, self.min_version = tile, 0, math.inf
        self.outcomes = defaultdict(set)
        self.latencies = []
        self.leader_bytes = Counter()
        self.unresolved = {}
        self._shard = self._context.placement.tile_shards[tile]
        self._directory = ShardDirectory(self._context)
        self._round_trip = RoundTripEstimator(1.0)
        self._sequences = itertools.count(1)
        self._tick_s = self._retry_s = 0.0

    def poll(self, now):
        self._mesh.poll(now)
        self._tick_s = now + 0.25
        if not self._mesh.is_attached(now):
            return
        if self.unresolved and now >= self._retry_s:
            self._directory.record_timeout(self._shard, self._get_target())
            self._send_deltas(now, self.unresolved)
        self._generate_load(now)

    def get_deadline(self):
        return min(self._mesh.get_deadline(), self._tick_s)

    def get_memory_bytes(self):
        return self._mesh.get_memory_bytes()

    def _get_target(self):
        return self._directory.get_route(self._shard).target

    def _restart_timer(self, now):
        self._retry_s = now + self._round_trip.get_timeout_s(3.0, 12.0)

    def _submit_delta(self, now, base_version, payload):
        context = self._context
        delta_id = DeltaId(context.node_id, context.platform.boot_id, next(self._sequences))
        header = delta_id, self.tile, base_version, Quality.GEOMETRY, 0, context.model.model_hash
        self.unresolved[delta_id] = Submit(*header, payload), now
        self._send_deltas(now, [delta_id])

    def _send_deltas(self, now, delta_ids):
        self._restart_timer(now)
        for delta_id in delta_ids:
            submit, _ = self.unresolved[delta_id]
            self._context.send_message(
                now, self._get_target(), submit, self.traffic_class, key=delta_id
            )

    def _handle_message(self, now, source, message):
        if isinstance(message, Redirect) and source == self._get_target():
            self._directory.handle_redirect(source, message)
            self._send_deltas(now, self.unresolved if message.leader else ())
        elif isinstance(message, Outcome) and message.status not in (Status.BUSY, Status.UNKNOWN):
            self.outcomes[message.delta_id.sequence].add(message.status)
            self.version = max(self.version, message.version)
            self.min_version = min(self.min_version, message.version)
            if source == self._get_target():
                self._directory.record_answer(self._shard)
            if message.delta_id in self.unresolved:
                submit, sent_s = self.unresolved.pop(message.delta_id)
                self.latencies.append((sent_s, now - sent_s))
                self.leader_bytes[source] += len(submit.payload)
                self._round_trip.add_sample(now - sent_s)
                self._restart_timer(now)


class ConnectedWriter(LoadGenerator):
    def __init__(self, samples, *arguments):
        super().__init__(*arguments)
        self._samples, self._read_s, self._is_reading = samples, 0.0, False

    def _generate_load(self, now):
        if now >= self._read_s and not self.unresolved:
            if self._is_reading:
                self._directory.record_timeout(self._shard, self._get_target())
            self._read_s, self._is_reading = now + WRITE_INTERVAL_S, True
            request = ReadRequest(0, self.tile, Quality.GEOMETRY, self.version, 0)
            self._context.send_message(now, self._get_target(), request, self.traffic_class)

    def _handle_message(self, now, source, message):
        if isinstance(message, ReadReply) and self._is_reading:
            model, self._is_reading = self._context.model, False
            base = model.decode_view(message.view.data, Quality.GEOMETRY)
            delta = model.fit_delta(self._samples, base, keep_redundant=True)
            self._submit_delta(now, message.view.version, delta.payload)
        super()._handle_message(now, source, message)


class ReturningClient(LoadGenerator):
    """Submits random ones of `payloads` under new ids."""

    traffic_class = TrafficClass.BACKLOG

    def __init__(self, return_s, backlog_bytes, payloads, *arguments):
        super().__init__(*arguments)
        self.unsent_bytes, self._return_s = backlog_bytes, return_s
        self._payloads = payloads

    def _generate_load(self, now):
        free_bytes = WINDOW_BYTES - sum(len(s.payload) for s, _ in self.unresolved.values())
        while now >= self._return_s and min(free_bytes, self.unsent_bytes) > 0:
            payload = self._context.platform.random.choice(self._payloads)
            self._submit_delta(now, 0, payload)
            free_bytes -= len(payload)
            self.unsent_bytes -= len(payload)


def sample_best_tile(grid, frame):
    store = SampleStore(grid)
    tile = max(store.add_frame(frame).tiles, key=store.get_novelty, default=0)
    return store.take_samples(tile), tile


def select_generators(world, return_s):
    """Return each scout's samples and their tile at `return_s`, and each client's writer."""
    plan = world.create_mission_plan(bytes(32))
    frame_index = int(return_s * world.scenario.sensor.rate_hz)
    scout_ids = range(plan.replica_count + 1, plan.drone_count + 1)
    frames = {n: world.render_frame(n, frame_index) for n in scout_ids}
    samples = {n: sample_best_tile(plan.grid, frame) for n, frame in frames.items()}
    shuffled_ids = np.random.default_rng(world.scenario.seed).permutation(scout_ids).tolist()
    shard_clients = {plan_shards(plan).tile_shards[samples[n][1]]: n for n in shuffled_ids}
    clients, writers = list(shard_clients.values())[:CLIENT_COUNT], {}
    for client in clients:
        others, position = set(scout_ids) - {*clients, *writers.values()}, frames[client].position
        writers[client] = min(others, key=lambda n: math.dist(frames[n].position, position))
    return samples, writers


def print_latencies(name, latencies, return_s):
    before = [latency for t, latency in latencies if return_s - BASELINE_WINDOW_S <= t < return_s]
    during = [latency for t, latency in latencies if t >= return_s]
    for period, values in (("before", before), ("during", during)):
        p99_s = np.quantile(values or [math.nan], 0.99)
        print(f"{name} {period} the drain: p99 {p99_s:.2f} s over {len(values)} deltas")


def print_results(mission, clients, writers, return_s):
    radio = mission.plan.radio
    frame_share = radio.frame_bytes / (radio.frame_bytes + FRAME_OVERHEAD_BYTES)
    limit_bytes_s = radio.bytes_per_s * frame_share * (1 - mission.scenario.radio.loss)
    leader_bytes = sum((client.leader_bytes for client in clients), Counter())
    limit_s = (
        max(*leader_bytes.values(), *(c.leader_bytes.total() for c in clients)) / limit_bytes_s
    )
    drains_s = sorted(round(max(map(sum, client.latencies)) - return_s) for client in clients)
    outcomes = Counter(
        "+".join(status.name for status in statuses)
        for client in clients
        for statuses in client.outcomes.values()
    )
    print(
        f"outcomes {dict(outcomes)}, {sum(len(c.unresolved) for c in clients)} deltas unresolved, "
        f"{sum(max(0, c.unsent_bytes) for c in clients)} bytes unsent, "
        f"bases at least {min(client.min_version for client in clients)} versions old\n"
        f"drained after {drains_s} s; one radio needs {limit_s:.0f} s for the payloads "
        f"alone, without relaying: {limit_s / drains_s[-1]:.0%}"
    )
    print_latencies("connected writers", [row for w in writers for row in w.latencies], return_s)
    acknowledged = read_history(mission.directory).list_acknowledged()
    print_latencies("scouts", [(s.t, ack.t - s.t) for s, ack in acknowledged], return_s)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory")
    parser.add_argument("overrides", nargs="*")
    parser.add_argument("--return-s", type=float, default=320)
    parser.add_argument("--backlog-bytes", type=int, default=1_500_000)
    arguments = parser.parse_args()
    return_s = arguments.return_s
    world = build_world(load_scenario("pollard", arguments.overrides))
    samples, writer_ids = select_generators(world, return_s)
    client_ids, model = {writer: client for client, writer in writer_ids.items()}, SceneModel()
    base = model.build_view(model.create_state(), Quality.GEOMETRY)
    payloads = [model.fit_delta(tile_samples, base).payload for tile_samples, _ in samples.values()]
    clients, writers = [], []

    def create_benchmark_node(node_id, *rest):
        if node_id in writer_ids:
            backlog = return_s, arguments.backlog_bytes, payloads, samples[node_id][1]
            clients.append(ReturningClient(*backlog, node_id, *rest))
            return clients[-1]
        if node_id in client_ids:
            writers.append(ConnectedWriter(*samples[client_ids[node_id]], node_id, *rest))
            return writers[-1]
        return create_node(node_id, *rest)

    def is_drained(now, telemetry):
        return all(client.unsent_bytes <= 0 and not client.unresolved for client in clients)

    options = RunOptions(node_factory=create_benchmark_node, monitor=is_drained)
    simulator = Simulator(world, arguments.output_directory, options)
    duration_s = return_s - OUTAGE_START_S
    fault = Fault(at_s=OUTAGE_START_S, kind="out_of_range", target="scouts", duration_s=duration_s)
    simulator.add_link_fault(LinkFault(fault, frozenset(writer_ids)))
    print(f"violations: {simulator.run().violations}")
    print_results(simulator.mission, clients, writers, return_s)


if __name__ == "__main__":
    main()
