"""Writes `trajectories/NAME.csv`: each drone's true pose at every keyframe and second of flight."""

import math
from bisect import bisect_right
from collections.abc import Iterator, Sequence

import numpy as np

from tilemesh.evaluation.parallel import map_in_workers
from tilemesh.protocol.mission import MissionPlan
from tilemesh.runtime.flight_log import read_legs
from tilemesh.runtime.json_files import replace_file
from tilemesh.runtime.records import RunRecord
from tilemesh.runtime.reported_poses import (
    TRAJECTORY_HEADER,
    format_pose,
    write_reported_trajectory,
)
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.world.arrays import FloatArray
from tilemesh.world.motion.flight import TIME, Flight
from tilemesh.world.motion.steering import Leg
from tilemesh.world.world import World


def write_trajectories(
    world: World, plan: MissionPlan, run: RunRecord, directory: RunDirectory
) -> None:
    """A drone's rows end with the run, or when it is destroyed."""
    (directory.path / "trajectories").mkdir(exist_ok=True)
    for item in plan.list_sorties():
        _write_sortie(world.select_sortie(item.sortie.number), item, run, directory)


def _write_sortie(world: World, plan: MissionPlan, run: RunRecord, directory: RunDirectory) -> None:
    def write_trajectory(node_id: int) -> None:
        name = plan.get_node_name(node_id)
        if write_reported_trajectory(directory, name):
            return
        end_s = run.get_end_time(name)
        if legs := read_legs(world, directory, node_id, name):
            samples = _sample_legs(legs, end_s)
        else:
            samples = _sample_flight(world.flight_plan.flights[node_id], end_s)
        rows = {
            round(t, 6): format_pose(t, motion.get_position(t), motion.get_yaw(t)) + "\n"
            for t, motion in samples
        }
        text = TRAJECTORY_HEADER + "".join(rows.values())
        replace_file(directory.get_trajectory_path(name), text.encode())

    list(map_in_workers(write_trajectory, plan.drone_ids, chunk_size=32))


def read_positions(
    world: World, plan: MissionPlan, directory: RunDirectory, times_s: Sequence[float]
) -> FloatArray:
    """Return the true positions, with shape (len(times_s), node_count, 3)."""
    start_positions = np.array(list(map(plan.get_start_position, plan.node_ids)), np.float64)
    positions = np.tile(start_positions, (len(times_s), 1, 1))
    for node_id, flight in world.flight_plan.flights.items():
        legs = read_legs(world, directory, node_id, plan.get_node_name(node_id))
        starts_s = [leg.start_s for leg in legs[1:]]
        for index, t in enumerate(times_s):
            motion = legs[bisect_right(starts_s, t)] if legs else flight
            positions[index, node_id] = motion.get_position(t)
    return positions


def _sample_legs(legs: Sequence[Leg], end_s: float) -> Iterator[tuple[float, Leg | Flight]]:
    yield 0.0, legs[0]
    for leg, next_s in zip(legs, [*(leg.start_s for leg in legs[1:]), end_s], strict=True):
        last_s = min(next_s, end_s)
        times_s = {*(keyframe[TIME] for keyframe in leg.keyframes), leg.turn_end_s, leg.stop_s}
        times_s.update(_list_seconds(leg.start_s, min(leg.stop_s, last_s)), [last_s])
        yield from ((t, leg) for t in sorted(times_s) if leg.start_s <= t <= last_s)


def _sample_flight(flight: Flight, end_s: float) -> Iterator[tuple[float, Leg | Flight]]:
    keyframes_s, last_s = flight.keyframes[:, TIME], min(flight.stop_s, end_s)
    times_s = {0.0, last_s, *keyframes_s.tolist(), *_list_seconds(flight.launch_s, last_s)}
    if flight.period_s:
        loop_s = keyframes_s[keyframes_s > keyframes_s[-1] - flight.period_s]
        offsets_s = np.arange(flight.period_s, last_s, flight.period_s)
        times_s.update(np.add.outer(offsets_s, loop_s).ravel().tolist())
    yield from ((t, flight) for t in sorted(times_s) if t <= last_s)
    yield end_s, flight


def _list_seconds(start_s: float, end_s: float) -> range:
    return range(math.ceil(start_s), math.ceil(end_s))
