"""Finds why a mission failed: stalled shards, full disks, cut-off drones and pose error."""

import math
from collections.abc import Iterator, Sequence
from typing import Final

import msgspec
import numpy as np

from tilemesh.evaluation.reports.node_series import NodeSeries, find_shard_voters
from tilemesh.evaluation.scoring.frame_sources import PlannedFrames
from tilemesh.evaluation.scoring.thresholds import TOLERANCE_M
from tilemesh.evaluation.trajectories import read_positions
from tilemesh.replication.sharding.diagnosis import ShardDiagnosis, diagnose_shard
from tilemesh.runtime.radio_models import Link, RadioSite, load_radio_model
from tilemesh.runtime.records import CRASH_KINDS, RunRecord
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.world.arrays import FloatArray, convert_to_vector
from tilemesh.world.world import World

_STALL_S: Final = 30.0
"""A shard that cannot commit for longer than a repair takes is stalled."""
_FULL_DISK_SHARE: Final = 0.75
_MIN_CUT_OFF_SHARE: Final = 0.1
_POSE_SAMPLE_COUNT: Final = 500


class StalledShard(msgspec.Struct, frozen=True):
    shard: int
    since_s: float
    cause: str
    remedy: str
    lacks_replicas: bool = False
    """Too many replicas are lost or down for it to heal by itself."""


class PoseError(msgspec.Struct, frozen=True):
    p50: float
    p90: float


def list_down_nodes(run: RunRecord, nodes: Sequence[NodeSeries]) -> set[str]:
    """Return the names of the nodes that were not running when the run ended."""
    return {
        name
        for fault in run.list_faults_and_collisions()
        if fault.kind in CRASH_KINDS and (fault.end_s is None or fault.end_s > run.end_s)
        for name in fault.nodes
    } | {node.name for node in nodes if any(record.violation for record in node.final_records)}


def list_full_disks(nodes: Sequence[NodeSeries], flash_bytes: int) -> tuple[str, ...]:
    return tuple(
        node.name
        for node in nodes
        if any(
            record.status.get("is_flash_low")
            or (
                record.status.get("disk_errors")
                and record.counters.flash_bytes >= _FULL_DISK_SHARE * flash_bytes
            )
            for record in node.final_records
        )
    )


def list_stalled_shards(
    directory: RunDirectory, run: RunRecord, nodes: Sequence[NodeSeries], full_disks: Sequence[str]
) -> Iterator[StalledShard]:
    if run.shutdowns:  # Every shard has closed by then.
        return
    down_nodes = list_down_nodes(run, nodes)
    faults = run.list_faults_and_collisions()
    lost_nodes = down_nodes.intersection(
        name for fault in faults if fault.kind in ("destroy", "wipe") for name in fault.nodes
    )
    paused_s = {
        name: fault.at_s
        for fault in faults
        if fault.kind == "pause" and (fault.end_s is None or fault.end_s > run.end_s)
        for name in fault.nodes
    }
    down_nodes |= paused_s.keys()
    running_count = sum(node.role == "replica" and node.name not in down_nodes for node in nodes)
    for shard in sorted({shard for node in nodes for shard in node.shard_voters}):
        writable_s = max(  # A paused node's last record repeats its state from before.
            min(node.shard_writable_s.get(shard, 0.0), paused_s.get(node.name, math.inf))
            for node in nodes
        )
        if run.end_s - writable_s < _STALL_S:
            continue
        members, voters = ([nodes[n].name for n in ids] for ids in find_shard_voters(nodes, shard))
        down = [name for name in voters if name in down_nodes]
        lost = [name for name in down if name in lost_nodes]
        max_down_count = (len(voters) - 1) // 2
        if full := [name for name in members if name in full_disks]:
            cause, remedy = f"the disks of {', '.join(full)} are full", "raise swarm.flash_bytes"
        elif lost_nodes.issuperset(members):
            cause = f"all its members are lost: {', '.join(members)}"
            remedy = "recover it from the tablet, and fly that region again"
        elif len(lost) > max_down_count:
            cause = f"it has no quorum without {', '.join(lost)}"
            remedy = f"recover it from the tablet, or run `tilemesh recover DIR --shard {shard}`"
        elif len(down) > max_down_count or down_nodes.issuperset(members):
            cause = f"it has no quorum while {', '.join(down)} are down"
            verb = "resume" if paused_s.keys() >= set(down) - lost_nodes else "restart"
            remedy = f"{verb} {', '.join(name for name in down if name not in lost_nodes)}"
        elif running_count < 2:
            cause = "only one replica is running, and a delta needs two copies"
            remedy = "restart a replica, or launch with more swarm.replicas"
        elif (diagnosis := _diagnose_disks(directory, nodes, shard)).is_stalled:
            lost += [nodes[n].name for n in diagnosis.empty if nodes[n].name not in lost]
            cause = (
                "no other log is provably complete"
                if not diagnosis.has_complete_log
                else "the others cannot commit"
            )
            cause = f"{', '.join(lost) or 'some disks'} are lost, and {cause}"
            remedy = f"recover it from the tablet, or run `tilemesh recover DIR --shard {shard}`"
        else:
            cause = "a quorum of its voters is running, but is still repairing or out of contact"
            remedy = "wait, or restore the radio path between them; it needs no recovery"
            yield StalledShard(shard, round(writable_s, 1), cause, remedy)
            continue
        yield StalledShard(shard, round(writable_s, 1), cause, remedy, lacks_replicas=not full)


def _diagnose_disks(
    directory: RunDirectory, nodes: Sequence[NodeSeries], shard: int
) -> ShardDiagnosis:
    names = {node_id: node.name for node_id, node in enumerate(nodes)}
    with directory.open_databases(names) as databases:
        return diagnose_shard(directory.read_plan(), shard, databases)


def list_cut_off_nodes(
    world: World, directory: RunDirectory, run: RunRecord, nodes: Sequence[NodeSeries]
) -> tuple[str, ...]:
    """Return the running drones that no chain of relays joins to a tablet at the end.

    Any drone of an exploring swarm can relay, and link faults are ignored. A few scouts are often
    out of range, so the result is empty unless it has `_MIN_CUT_OFF_SHARE` of the nodes.
    """
    site, down_nodes = RadioSite(world), list_down_nodes(run, nodes)
    get_link = load_radio_model(world.scenario.radio.model)(world.scenario, site)
    (rows,) = read_positions(world, plan := directory.read_plan(), directory, [run.end_s])
    positions = list(map(convert_to_vector, rows))
    unreached = [n for n in plan.drone_ids if nodes[n].name not in down_nodes]
    relay_ids = list(plan.tablet_ids)
    for relay_id in relay_ids:
        for node_id in list(unreached):
            link = get_link(positions[node_id], positions[relay_id])
            if (link.loss if isinstance(link, Link) else link) is not None:
                unreached.remove(node_id)
                if nodes[node_id].role == "replica" or world.scenario.swarm.is_exploring:
                    relay_ids.append(node_id)
    is_significant = len(unreached) >= _MIN_CUT_OFF_SHARE * len(nodes)
    return tuple(nodes[node_id].name for node_id in unreached if is_significant)


def measure_frame_error(
    source: PlannedFrames, node_id: int, index: int, correction_m: FloatArray
) -> float:
    estimate, truth = (source.render_frame(node_id, index, noisy) for noisy in (True, False))
    return float(np.linalg.norm(estimate.position + correction_m - truth.position))


def measure_pose_error(
    world: World, source: PlannedFrames, nodes: Sequence[NodeSeries]
) -> PoseError | None:
    """Return the corrected position's error over an even sample of the telemetry records in flight.

    A record holds the node's correction. The odometry and the truth are those of its latest frame.
    """
    frames = []
    for node_id, times_s in source.times_s.items():
        if not len(times_s):  # A run that stops early has no series of its later sorties.
            continue
        frame_counts = np.searchsorted(times_s, nodes[node_id].times_s)
        frames += [
            (node_id, int(frame_counts[row]) - 1, nodes[node_id].corrections_m[row])
            for row in np.flatnonzero(np.diff(frame_counts)) + 1
        ]
    if world.is_recording or not frames:
        return None
    step = max(1, len(frames) // _POSE_SAMPLE_COUNT)
    errors_m = [measure_frame_error(source, *frame) for frame in frames[::step]]
    return PoseError(*np.quantile(errors_m, (0.5, 0.9)).round(3).tolist())


def is_pose_error_large(pose_error: PoseError | None) -> bool:
    return pose_error is not None and pose_error.p90 > TOLERANCE_M
