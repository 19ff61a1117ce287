"""Finds why a mission failed: stalled shards, full disks, batteries, pose error, lost scouts."""

from collections.abc import Iterator, Sequence
from typing import Final

import msgspec
import numpy as np

from tilemesh.evaluation.reports.node_series import NodeSeries, find_shard_voters
from tilemesh.evaluation.scoring.frame_sources import PlannedFrames
from tilemesh.evaluation.scoring.thresholds import TOLERANCE_M
from tilemesh.evaluation.scoring.visibility import CRASH_KINDS
from tilemesh.protocol.hardware import FlightPhase
from tilemesh.runtime.flight_log import read_legs
from tilemesh.runtime.records import RunRecord
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.world.arrays import FloatArray
from tilemesh.world.world import World

_STALL_S: Final = 30.0
"""A shard that cannot commit for longer than a repair takes is stalled."""
_FULL_DISK_SHARE: Final = 0.75
_POSE_SAMPLE_COUNT: Final = 500


class StalledShard(msgspec.Struct, frozen=True):
    shard: int
    since_s: float
    cause: str
    remedy: str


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
            record.status.get("disk_errors")
            and record.counters.flash_bytes >= _FULL_DISK_SHARE * flash_bytes
            for record in node.final_records
        )
    )


def list_stalled_shards(
    run: RunRecord, nodes: Sequence[NodeSeries], full_disks: Sequence[str]
) -> Iterator[StalledShard]:
    down_nodes = list_down_nodes(run, nodes)
    for shard in sorted({shard for node in nodes for shard in node.shard_voters}):
        writable_s = max(node.shard_writable_s.get(shard, 0.0) for node in nodes)
        if run.end_s - writable_s < _STALL_S:
            continue
        member_ids, voter_ids = find_shard_voters(nodes, shard)
        members = [nodes[node_id].name for node_id in member_ids]
        down = [nodes[node_id].name for node_id in voter_ids if nodes[node_id].name in down_nodes]
        full = [name for name in members if name in full_disks]
        if down_nodes.issuperset(members):
            cause = f"all its members are down: {', '.join(members)}"
            remedy = "restart one of them, or recover it from the tablet and fly that region again"
        elif full:
            cause, remedy = f"the disks of {', '.join(full)} are full", "raise swarm.flash_bytes"
        elif down:
            cause = f"it has no quorum without {', '.join(down)}"
            remedy = f"recover it from the tablet, or run `tilemesh recover DIR --shard {shard}`"
        else:
            cause = f"its members {', '.join(members)} are running but have no quorum"
            remedy = "restore the radio path between them, for example with more swarm.replicas"
        yield StalledShard(shard, round(writable_s, 1), cause, remedy)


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


def list_flight_causes(
    world: World,
    directory: RunDirectory,
    run: RunRecord,
    nodes: Sequence[NodeSeries],
    explored_s: float | None,
) -> Iterator[str]:
    """Yield a sentence for each reason why the scouts did not see the whole building."""
    if not world.scenario.swarm.is_exploring:
        yield from _list_sweep_causes(world, run, nodes)
        return
    plan, down_nodes = directory.read_plan(), list_down_nodes(run, nodes)
    scouts = {node_id: node.name for node_id, node in enumerate(nodes) if node.role == "scout"}
    sensor_end_s = min(run.end_s, world.scenario.duration_s)
    exhausted_count, lost_floors = 0, []
    for node_id, name in scouts.items():
        end_s = run.get_end_time(name)
        *_, motion = world.flight_plan.flights[node_id], *read_legs(world, directory, node_id, name)
        exhausted_count += motion.get_phase(min(end_s, sensor_end_s)) is FlightPhase.EXHAUSTED
        if name in down_nodes:
            lost_floors.append(plan.get_floor(motion.get_position(end_s)[2]))
    if explored_s is None:
        yield f"The swarm had not seen enough when the sensors stopped at {sensor_end_s:.0f} s."
        if exhausted_count:
            yield (
                f"The batteries of {exhausted_count} of {len(scouts)} scouts ran out: "
                f"swarm.flight_time_s is {world.scenario.swarm.flight_time_s:g}."
            )
    yield from _describe_lost_scouts(lost_floors, len(scouts))


def _describe_lost_scouts(floors: Sequence[int], scout_count: int) -> Iterator[str]:
    if floors:
        yield f"{len(floors)} of {scout_count} scouts were lost, on floors {sorted(set(floors))}."


def _list_sweep_causes(world: World, run: RunRecord, nodes: Sequence[NodeSeries]) -> Iterator[str]:
    scouts = {
        nodes[node_id].name: flight
        for node_id, flight in world.flight_plan.flights.items()
        if flight.role == "scout"
    }
    sweeps_s = [flight.sweep_end_s - flight.launch_s for flight in scouts.values()]
    if (limit_s := world.scenario.swarm.flight_time_s) and max(sweeps_s) > limit_s:
        yield (
            f"The batteries of {sum(sweep_s > limit_s for sweep_s in sweeps_s)} of {len(scouts)} "
            f"scouts ran out before they had swept their areas: swarm.flight_time_s is "
            f"{limit_s:g}, and the longest sweep takes {max(sweeps_s):.0f} s."
        )
    lost_scouts = list_down_nodes(run, nodes) & scouts.keys()
    yield from _describe_lost_scouts([scouts[name].floor for name in lost_scouts], len(scouts))
    sensor_end_s = min(run.end_s, world.scenario.duration_s)
    if sensor_end_s < world.flight_plan.sweep_end_s:
        yield (
            f"The sensors stopped at {sensor_end_s:.0f} s, and the first sweep ends at "
            f"{world.flight_plan.sweep_end_s:.0f} s. Raise duration_s or swarm.drones."
        )
