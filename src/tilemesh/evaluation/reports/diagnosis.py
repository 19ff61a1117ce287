"""Finds why a mission failed: stalled shards, full disks, batteries, pose error, lost scouts."""

from collections.abc import Iterator, Sequence
from typing import Final

import msgspec
import numpy as np

from tilemesh.evaluation.reports.node_series import NodeSeries
from tilemesh.evaluation.scoring.thresholds import TOLERANCE_M
from tilemesh.evaluation.scoring.visibility import CRASH_KINDS
from tilemesh.runtime.records import RunRecord
from tilemesh.world.world import World

_STALL_S: Final = 20.0
"""A shard that lacks a leader or a second serving member for this long is stalled."""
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
        for fault in run.faults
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
    for shard in sorted({shard for node in nodes for shard in node.shard_members}):
        led_s = max(node.shard_led_s.get(shard, 0.0) for node in nodes)
        second_served_s = sorted(node.shard_served_s.get(shard, 0.0) for node in nodes)[-2]
        writable_s = min(led_s, second_served_s)
        if run.end_s - writable_s < _STALL_S:
            continue
        _, member_ids = max(node.shard_members.get(shard, (-1, [])) for node in nodes)
        members = [nodes[node_id].name for node_id in member_ids]
        down = [name for name in members if name in down_nodes]
        full = [name for name in members if name in full_disks]
        if len(down) == len(members):
            cause = f"all its members are down: {', '.join(down)}"
            remedy = "restart one of them, or fly that region again"
        elif full:
            cause, remedy = f"the disks of {', '.join(full)} are full", "raise swarm.flash_bytes"
        elif down:
            cause = f"it has no quorum without {', '.join(down)}"
            remedy = f"run `tilemesh recover DIR --shard {shard}`"
        else:
            cause = f"its members {', '.join(members)} are running but have no quorum"
            remedy = "restore the radio path between them, for example with more swarm.replicas"
        yield StalledShard(shard, round(writable_s, 1), cause, remedy)


def measure_pose_error(world: World, end_s: float) -> PoseError | None:
    """Return the position error over an even sample of the frames taken before `end_s`."""
    frames = [
        (node_id, index)
        for node_id in world.flight_plan.flights
        for index in range(np.count_nonzero(world.get_frame_times(node_id) < end_s))
    ]
    if world.is_recording or not frames:
        return None
    errors_m = [
        np.linalg.norm(
            world.render_frame(*frame).position - world.render_frame(*frame, noisy=False).position
        )
        for frame in frames[:: max(1, len(frames) // _POSE_SAMPLE_COUNT)]
    ]
    return PoseError(*np.quantile(errors_m, (0.5, 0.9)).round(3).tolist())


def is_pose_error_large(pose_error: PoseError | None) -> bool:
    return pose_error is not None and pose_error.p90 > TOLERANCE_M


def list_flight_causes(world: World, run: RunRecord, nodes: Sequence[NodeSeries]) -> Iterator[str]:
    """Yield a sentence for each reason why the scouts did not see the whole building."""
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
    if lost_scouts := sorted(list_down_nodes(run, nodes) & scouts.keys()):
        floors = sorted({scouts[name].floor for name in lost_scouts})
        yield f"{len(lost_scouts)} of {len(scouts)} scouts were lost, on floors {floors}."
    sensor_end_s = min(run.end_s, world.scenario.duration_s)
    if sensor_end_s < world.flight_plan.sweep_end_s:
        yield (
            f"The sensors stopped at {sensor_end_s:.0f} s, and the first sweep ends at "
            f"{world.flight_plan.sweep_end_s:.0f} s. Raise duration_s or swarm.drones."
        )
