"""What a mission's frames see without noise, traced incrementally in mission time.

Every result carries the time of its first frame, so tracing ahead never changes a score.
"""

import math
from collections import defaultdict
from collections.abc import Container, Iterator, Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tilemesh.evaluation.parallel import map_in_workers
from tilemesh.evaluation.scoring.frame_sources import PlannedFrames
from tilemesh.evaluation.scoring.lattice import count_cubes, create_cell_lattice
from tilemesh.evaluation.scoring.point_set import PointSet, create_voxel_lattice
from tilemesh.evaluation.scoring.ray_tracing import RayTracer, Trace
from tilemesh.runtime.faults.events import list_fault_events
from tilemesh.runtime.records import CRASH_KINDS
from tilemesh.world.building import SlabHole
from tilemesh.world.world import World

_MAX_TASK_FRAME_COUNT: Final = 400
_MIN_RAYS_PER_WORKER: Final = 4_000_000
_MAX_CHUNK_COUNT: Final = 8


class Outage(NamedTuple):
    """A fault or a collision that hit one node."""

    node_id: int
    kind: str
    start_s: float
    end_s: float


class _Task(NamedTuple):
    node_id: int
    epoch: int
    frame_indices: range


class _Chunk(NamedTuple):
    indices: NDArray[np.int32]
    """Into the concatenation of all holes, cells and points."""
    times_s: NDArray[np.float32]


class SeenTimes(NamedTuple):
    """When each item was first seen, or inf."""

    holes_s: dict[SlabHole, float]
    cells_s: NDArray[np.float32]
    points_s: NDArray[np.float32]


class Visibility:
    """Surface points, crossed cells and holes, each with the time at which it was first seen.

    An epoch is an interval in which no temporary fault starts or ends. Items are also kept per
    drone and epoch, so that the drones that a fault hit can be identified after tracing.
    """

    def __init__(
        self, world: World, frames: PlannedFrames | None = None, outages: Sequence[Outage] = ()
    ) -> None:
        """`outages` must include those that the scenario does not schedule."""
        self._world, building = world, world.building
        self.frames = frames or PlannedFrames(world)
        faults = [f for _, f in list_fault_events(world.scenario) if f.kind != "destroy"]
        buildings = map(world.get_building, world.collapse_times_s)
        self._holes = [*building.holes]
        self._holes += dict.fromkeys(
            h for b in buildings for h in b.holes if h not in building.holes
        )
        self.cells = create_cell_lattice(world.grid)
        self.points = PointSet(create_voxel_lattice(building.bounds))
        self.crossed_s = np.full(count_cubes(self.cells), np.inf, dtype=np.float32)
        self.hole_seen_s = np.full(len(self._holes), np.inf, dtype=np.float32)
        self._tracer = RayTracer(building.bounds, self.cells, self._holes)
        self._point_offset = len(self._holes) + len(self.crossed_s)
        starts_s = {0.0, *(f.at_s for f in faults), *(f.at_s + f.duration_s for f in faults)}
        temporary = [outage for outage in outages if math.isfinite(outage.end_s)]
        self._epoch_starts_s = {
            n: sorted(starts_s.union(*((o.start_s, o.end_s) for o in temporary if o.node_id == n)))
            for n in self.frames.times_s
        }
        self._chunks: dict[tuple[int, int], list[_Chunk]] = defaultdict(list)
        self._scouts = {
            node_id: flight
            for node_id, flight in world.flight_plan.flights.items()
            if flight.role == "scout"
        }
        self._traced_counts = dict.fromkeys(self.frames.times_s, 0)
        self.sweep_end_s = world.flight_plan.sweep_end_s

    def trace_sweep(self) -> None:
        """Trace each scout's whole first sweep, even where the mission ends before it does."""
        self._trace_frames(
            {
                node_id: self._world.get_frame_times(node_id, until_s=flight.sweep_end_s)
                for node_id, flight in self._scouts.items()
            }
        )

    def trace_until(self, t: float) -> None:
        """Trace all frames of the mission up to time `t`."""
        self.frames.read_new_frames()
        self._trace_frames(
            {node_id: times[times <= t] for node_id, times in self.frames.times_s.items()}
        )

    def get_traced_times(self) -> SeenTimes:
        """Return the times of all traced frames, as if no fault had hit their drones."""
        holes_s = dict(zip(self._holes, self.hole_seen_s.tolist(), strict=True))
        return SeenTimes(holes_s, self.crossed_s, self.points.first_seen_s)

    def find_seen_times(
        self, end_s: float, outages: Sequence[Outage], node_ids: Container[int] | None = None
    ) -> SeenTimes:
        """Return the times of the frames that running scouts, or `node_ids`, took up to `end_s`."""
        self.trace_until(end_s)
        seen_s = np.full(self._point_offset + len(self.points), np.inf, dtype=np.float32)
        for _, _, (indices, times_s) in self._select_chunks(end_s, outages, node_ids):
            seen_s[indices] = np.minimum(seen_s[indices], times_s)
        holes_s, cells_s, points_s = np.split(seen_s, [len(self._holes), self._point_offset])
        return SeenTimes(dict(zip(self._holes, holes_s.tolist(), strict=True)), cells_s, points_s)

    def classify_points(
        self, end_s: float, outages: Sequence[Outage]
    ) -> tuple[NDArray[np.bool_], NDArray[np.bool_], NDArray[np.bool_]]:
        """Return three masks over the points that frames up to `end_s` saw.

        They select the points seen by a scout that did not crash afterwards; those seen only
        from out of range; and those seen only from out of range until the last scout returned.
        """
        self.trace_until(end_s)
        surviving, remote = np.zeros((2, len(self.points)), dtype=np.bool_)
        connected_s = np.full(len(self.points), np.inf, dtype=np.float32)
        for node_id, start_s, (indices, times_s) in self._select_chunks(end_s, outages):
            pending = [o for o in outages if o.node_id == node_id and start_s < o.end_s]
            is_point = indices >= self._point_offset
            indices, times_s = indices[is_point] - self._point_offset, times_s[is_point]
            survives = not any(o.kind in CRASH_KINDS for o in pending)
            surviving[indices] |= survives
            if any(o.kind == "out_of_range" and o.start_s <= start_s for o in pending):
                remote[indices] |= survives
            else:
                connected_s[indices] = np.minimum(connected_s[indices], times_s)
        return_s = max((o.end_s for o in outages if o.kind == "out_of_range"), default=0.0)
        return surviving, remote & np.isinf(connected_s), remote & (connected_s >= return_s)

    def _select_chunks(
        self, end_s: float, outages: Sequence[Outage], node_ids: Container[int] | None = None
    ) -> Iterator[tuple[int, float, _Chunk]]:
        """Yield (node id, start of the epoch, items) of the frames that reached a running scout.

        A replica steers by its frames, and never maps them.
        """
        node_ids = set(self._world.create_site_plan().scout_ids) if node_ids is None else node_ids
        for (node_id, epoch), chunks in self._chunks.items():
            if node_id not in node_ids:
                continue
            start_s = self._epoch_starts_s[node_id][epoch]
            last_s = np.float32(min(end_s, self.frames.times_s[node_id].max(initial=-math.inf)))
            down_times_s = [
                o.start_s
                for o in outages
                if o.node_id == node_id and start_s < o.end_s and o.kind in {*CRASH_KINDS, "pause"}
            ]
            down_s = min(down_times_s, default=math.inf)
            for indices, times_s in chunks:
                is_taken = (times_s <= last_s) & (times_s < down_s)
                yield node_id, start_s, _Chunk(indices[is_taken], times_s[is_taken])

    def _trace_frames(self, frame_times_s: dict[int, NDArray[np.float64]]) -> None:
        tasks = [
            task
            for node_id, times in frame_times_s.items()
            for task in self._list_tasks(node_id, times)
        ]

        def trace_task(task: _Task) -> Trace:
            times_s = frame_times_s[task.node_id]
            return self._tracer.trace_frames(
                (times_s[index], self.frames.render_frame(task.node_id, index, noisy=False))
                for index in task.frame_indices
            )

        sensor = self._world.scenario.sensor
        ray_count = sensor.width * sensor.height * sum(len(task.frame_indices) for task in tasks)
        traces = map_in_workers(trace_task, tasks, worker_limit=ray_count // _MIN_RAYS_PER_WORKER)
        for trace, task in zip(traces, tasks, strict=True):
            self._add_trace(task, trace)

    def _list_tasks(self, node_id: int, times_s: NDArray[np.float64]) -> Iterator[_Task]:
        """Yield tasks for the frames of `times_s` that are not traced yet."""
        epoch_ends = [*np.searchsorted(times_s, self._epoch_starts_s[node_id][1:]), len(times_s)]
        start = self._traced_counts[node_id]
        for epoch, epoch_end in enumerate(epoch_ends):
            while start < epoch_end:
                end = min(int(epoch_end), start + _MAX_TASK_FRAME_COUNT)
                yield _Task(node_id, epoch, range(start, end))
                start = end

    def _add_trace(self, task: _Task, trace: Trace) -> None:
        self._traced_counts[task.node_id] = task.frame_indices.stop
        self.crossed_s[trace.cells] = np.minimum(self.crossed_s[trace.cells], trace.cell_times_s)
        np.minimum(self.hole_seen_s, trace.hole_times_s, out=self.hole_seen_s)
        chunks = self._chunks[task.node_id, task.epoch]
        holes = np.flatnonzero(np.isfinite(trace.hole_times_s)).astype(np.int32)
        points = self.points.add_points(trace.points)
        indices = np.concatenate(
            [holes, trace.cells + len(self._holes), points + self._point_offset]
        )
        times_s = [trace.hole_times_s[holes], trace.cell_times_s, trace.points.times_s]
        chunks.append(_Chunk(indices, np.concatenate(times_s)))
        if len(chunks) > _MAX_CHUNK_COUNT:
            chunks[:] = [_merge_chunks(chunks)]


def _merge_chunks(chunks: Sequence[_Chunk]) -> _Chunk:
    """Keep each item's first occurrence. `chunks` are in order of time."""
    indices, times_s = map(np.concatenate, zip(*chunks, strict=True))
    unique, first = np.unique(indices, return_index=True)
    return _Chunk(unique, times_s[first])
