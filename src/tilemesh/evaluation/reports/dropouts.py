"""Measures the return of scouts from `out_of_range` faults, and checks that it was hard."""

from collections import Counter
from collections.abc import Iterator, Sequence
from typing import Final

import msgspec
import numpy as np

from tilemesh.evaluation.history import History, SubmitEvent
from tilemesh.evaluation.reports.latencies import summarize_latencies
from tilemesh.evaluation.reports.node_series import NodeSeries, find_shard_voters
from tilemesh.evaluation.scoring.scores import FLOOR_MEASURES, ScoreSample
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.versions import remove_epoch
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.runtime.records import FaultRecord
from tilemesh.scenario.schema import Fault, Scenario

_REATTACHMENT_S: Final = 15.0
_RADIO_WINDOW_S: Final = 10.0
_COMPARISON_WINDOW_S: Final = 60.0


class DropoutSummary(msgspec.Struct, frozen=True, kw_only=True):
    """Describes the `out_of_range` fault that ends last."""

    scout_count: int
    return_s: float
    smallest_backlog_bytes: int
    """The lowest of the scouts' peak backlogs."""
    oldest_base_age: int
    """In versions, over the deltas of those scouts that were refused after the return."""
    hot_replica_radio_use: float
    """Mean over the members that hold the tile with the most writers, just before the return."""
    drain_s: float | None
    """From the return until every backlog is empty; None if one never is."""
    largest_score_drop: float
    """The most that any score of any floor fell below its value at the return."""
    connected_ack_p99_before_s: float | None
    connected_ack_p99_during_s: float | None
    """Of the other scouts' deltas submitted in the 60 s before the return, and during the drain."""
    sent_bytes: int | None = None
    """The median over the scouts of the coded deltas that carried their backlogs."""


def summarize_dropout(
    plan: MissionPlan,
    history: History,
    ack_latencies: Sequence[tuple[SubmitEvent, float]],
    nodes: Sequence[NodeSeries],
    faults: Sequence[FaultRecord],
    samples: Sequence[ScoreSample],
) -> DropoutSummary | None:
    """Return None unless an `out_of_range` fault hit a scout."""
    scouts = {node.name: node for node in nodes if node.role == "scout"}
    dropouts = [f for f in faults if f.kind == "out_of_range" and scouts.keys() & set(f.nodes)]
    if not dropouts:
        return None
    fault = max(dropouts, key=lambda f: f.end_s or 0.0)
    return_s = fault.end_s or 0.0
    absent = {name: scouts[name] for name in fault.nodes if name in scouts}
    drain_s = max(_find_drain_time(node, return_s) for node in absent.values()) - return_s
    base_ages = [
        remove_epoch(refusal.version) - remove_epoch(history.submits[delta].base_version)
        for delta, refusal in history.refusals.items()
        if refusal.node in absent and refusal.t >= return_s and delta in history.submits
    ]

    def compute_connected_p99(start_s: float, end_s: float) -> float | None:
        return summarize_latencies(
            latency_s
            for submit, latency_s in ack_latencies
            if submit.node not in absent and start_s <= submit.t < end_s
        ).p99

    return DropoutSummary(
        scout_count=len(absent),
        return_s=return_s,
        smallest_backlog_bytes=int(min(node.backlog_bytes.max() for node in absent.values())),
        oldest_base_age=max([0, *base_ages]),
        hot_replica_radio_use=_measure_hot_radio_use(plan, history, nodes, return_s),
        drain_s=round(drain_s, 1) if np.isfinite(drain_s) else None,
        largest_score_drop=_find_largest_drop([s for s in samples if s.t >= return_s]),
        connected_ack_p99_before_s=compute_connected_p99(return_s - _COMPARISON_WINDOW_S, return_s),
        connected_ack_p99_during_s=compute_connected_p99(return_s, return_s + drain_s),
        sent_bytes=int(np.median([_count_sent_bytes(node) for node in absent.values()])),
    )


def list_invalid_reasons(fault: Fault, summary: DropoutSummary | None) -> Iterator[str]:
    """Yield the ways in which the return from `fault` was easier than the scenario requires."""
    if summary is None:
        yield "no scout went out of range"
        return
    if summary.oldest_base_age < (fault.min_base_age or 0):
        yield (
            f"the oldest refused base was {summary.oldest_base_age} versions old, "
            f"below min_base_age = {fault.min_base_age}"
        )
    if summary.hot_replica_radio_use < (fault.min_radio_use or 0):
        yield (
            f"the hot tile's replicas used {summary.hot_replica_radio_use:.1%} of their radios "
            f"before the return, below min_radio_use = {fault.min_radio_use}"
        )


def list_backlog_notes(
    scenario: Scenario, faults: Sequence[FaultRecord], nodes: Sequence[NodeSeries]
) -> list[str]:
    """Say for each fault with `backlog_bytes` how many of its scouts buffered that much."""
    notes = []
    for fault in faults:
        expected_bytes = scenario.faults[fault.index].backlog_bytes
        end_s = (fault.end_s or np.inf) + _REATTACHMENT_S
        peak_bytes = [
            node.backlog_bytes[(fault.at_s <= node.times_s) & (node.times_s <= end_s)].max(
                initial=0
            )
            for node in nodes
            if node.role == "scout" and node.name in fault.nodes
        ]
        if expected_bytes is not None and peak_bytes:
            notes.append(
                f"faults[{fault.index}]: {sum(size >= expected_bytes for size in peak_bytes)} of "
                f"{len(peak_bytes)} scouts reached backlog_bytes = {expected_bytes}; their "
                f"backlogs peaked at {min(peak_bytes):.0f} to {max(peak_bytes):.0f} bytes"
            )
    return notes


def _count_sent_bytes(node: NodeSeries) -> int:
    return sum(record.status.get("backlog_sent_bytes", 0) for record in node.final_records)


def _find_drain_time(node: NodeSeries, return_s: float) -> float:
    """Return the time of the first record after the return from which the backlog stays empty."""
    last_pending = np.flatnonzero((node.backlog_bytes > 0) | (node.times_s < return_s))[-1:]
    following_s = node.times_s[int(last_pending.sum()) + 1 :]
    return float(following_s[0]) if len(following_s) else np.inf


def _find_largest_drop(samples: Sequence[ScoreSample]) -> float:
    values = np.array(
        [[getattr(f, name) or 0 for f in s.floors for name in FLOOR_MEASURES] for s in samples]
    )
    return round(float(np.max(values[:1] - values, initial=0)), 4)


def _measure_hot_radio_use(
    plan: MissionPlan, history: History, nodes: Sequence[NodeSeries], return_s: float
) -> float:
    start_s = return_s - _COMPARISON_WINDOW_S
    writers = {(s.tile, s.node) for s in history.submits.values() if start_s <= s.t < return_s}
    if not writers:
        return 0.0
    ((hot_tile, _),) = Counter(tile for tile, _ in sorted(writers)).most_common(1)
    shard = plan_shards(plan).tile_shards[hot_tile]
    members, _ = find_shard_voters(nodes, shard, return_s)
    window_s = (return_s - _RADIO_WINDOW_S, return_s)
    used_bytes = [np.diff(nodes[member].interpolate_radio_bytes(window_s))[0] for member in members]
    return round(float(np.mean(used_bytes or [0])) / (_RADIO_WINDOW_S * plan.radio.bytes_per_s), 3)
