"""Measures a mission in which 50 scouts write to the same tiles over a duplicating radio."""

import random
from collections import Counter, defaultdict
from itertools import pairwise
from typing import NamedTuple

from testbed.independent.observations import load_observations
from testbed.missions.flights import list_violations
from tilemesh.nodes.factory import create_node
from tilemesh.nodes.mesh_node import _DECODER
from tilemesh.protocol.messages import Submit
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.run_directory import RunDirectory

HOT_TILE_OVERRIDES = (
    "swarm.hotspot_drones=50",
    "swarm.hotspot_landings=1",
    "radio.loss=0.3",
    "radio.duplicate=0.15",
    "faults=[]",
)
MAX_REFUSED_SHARE = 0.02
MAX_WAIT_S = 15
"""From the first submission of some evidence to its acknowledgement, rebases included."""
MAX_ACK_GAP_S = 60
"""With `send_redundant`, a scout starves if it gets no acknowledgement for longer."""


class HotTileResult(NamedTuple):
    acknowledged: int
    refused_share: float
    duplicate_frames: int
    """Frames and frame bodies that a replica's mesh received more than once."""
    duplicate_deltas: int
    """Submissions that reached a leader which already had the delta."""
    hottest_tile_writers: int
    fewest_scout_acks: int
    longest_wait_s: float
    longest_ack_gap_s: float | None
    """None without `send_redundant`, since a scout then has nothing to write most of the time."""
    replacements: int
    is_drained: bool
    violations: list[str]

    def list_failures(self):
        criteria = {
            "refused_share": self.refused_share < MAX_REFUSED_SHARE,
            "duplicate_frames": self.duplicate_frames > 0,
            "duplicate_deltas": self.duplicate_deltas > 0,
            "longest_wait_s": self.longest_ack_gap_s or self.longest_wait_s <= MAX_WAIT_S,
            "longest_ack_gap_s": (self.longest_ack_gap_s or 0) <= MAX_ACK_GAP_S,
            "replacements": self.replacements == 0,
            "is_drained": self.is_drained,
            "violations": not self.violations,
        }
        return [f"{name} is {getattr(self, name)}" for name, holds in criteria.items() if not holds]


def create_resending_options(resend_share):
    """Return options whose scouts send `resend_share` of their deltas twice.

    The mesh drops duplicated frames at each hop, so `radio.duplicate` alone hardly ever exercises
    the leader's duplicate check.
    """

    def create_resending_node(node_id, plan, platform, now):
        node = create_node(node_id, plan, platform, now)
        if plan.get_role(node_id) == "scout":
            node._mesh.send = add_resends(node._mesh.send, random.Random(node_id), resend_share)
        return node

    return RunOptions(node_factory=create_resending_node)


def add_resends(send, generator, resend_share):
    copies = []

    def send_with_copy(now, destination, payload, traffic_class, **keywords):
        if copies:
            send(now, *copies.pop())
        if isinstance(_DECODER.decode(payload), Submit) and generator.random() < resend_share:
            copies.append((destination, payload, traffic_class))
        return send(now, destination, payload, traffic_class, **keywords)

    return send_with_copy


def list_hotspot_ack_times(world, plan, acks):
    """Return (arrival_s, acknowledgement times) for each hotspot scout."""
    times = defaultdict(list)
    for ack in acks:
        times[ack["node"]].append(ack["t"])
    return [
        (flight.arrival_s, times[plan.get_node_name(node_id)])
        for node_id, flight in world.flight_plan.flights.items()
        if flight.is_hotspot
    ]


def compute_longest_gap(times, start_s, end_s):
    bounded = [start_s, *(t for t in times if start_s < t < end_s), end_s]
    return max(later - earlier for earlier, later in pairwise(bounded))


def measure_wait(observations, ack):
    def find_start_s(delta):
        submit = observations.submissions[delta]
        return min([submit["t"], *map(find_start_s, submit["replaces"])])

    return ack["t"] - find_start_s(ack["delta"])


def measure_hot_tiles(world, run_directory):
    observations, directory = load_observations(run_directory), RunDirectory(run_directory)
    plan = directory.read_plan()
    acks, refusals = observations.select_events("ack"), observations.select_events("refuse")
    statuses = [
        record.status
        for node_id in range(1, plan.replica_count + 1)
        for record in directory.read_final_telemetry(plan.get_node_name(node_id))
    ]
    ack_times = list_hotspot_ack_times(world, plan, acks)
    end_s = world.scenario.duration_s
    gaps_s = [compute_longest_gap(times, arrival_s, end_s) for arrival_s, times in ack_times]
    writer_counts = Counter(tile for tile, _ in {(ack["tile"], ack["node"]) for ack in acks})
    return HotTileResult(
        acknowledged=len(acks),
        refused_share=round(len(refusals) / (len(acks) + len(refusals)), 4),
        duplicate_frames=sum(
            status["mesh"].get(counter, 0)
            for status in statuses
            for counter in ("replayed_frames", "duplicate_bodies")
        ),
        duplicate_deltas=sum(status["duplicates_suppressed"] for status in statuses),
        hottest_tile_writers=max(writer_counts.values()),
        fewest_scout_acks=min(len(times) for _, times in ack_times),
        longest_wait_s=round(max(measure_wait(observations, ack) for ack in acks), 1),
        longest_ack_gap_s=round(max(gaps_s), 1) if plan.send_redundant else None,
        replacements=sum(status["replacements"] for status in statuses),
        is_drained=observations.is_drained,
        violations=list_violations(observations),
    )
