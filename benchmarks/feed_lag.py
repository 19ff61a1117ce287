"""Simulates a mission, and divides the lag of its map into the stages from a scout to the tablet.

    python -m benchmarks.feed_lag field OUTPUT_DIRECTORY seed=3 duration_s=320 drain_s=0

A floor passes when the tablet has enough of its surface. The first table gives the time at which
that much surface had reached each earlier stage, so the floor's time if all later stages were free.
The second gives the mean wait before each stage, by area, of the surface that came last.
An existing OUTPUT_DIRECTORY is summarized again.
"""

import json
from collections import defaultdict
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Annotated
from unittest.mock import patch

import msgspec
import numpy as np
import typer

from tilemesh import api
from tilemesh.evaluation.audit.replay import TileReplays
from tilemesh.evaluation.audit.replica_logs import read_replica_logs
from tilemesh.evaluation.history import read_history
from tilemesh.evaluation.parallel import map_in_workers
from tilemesh.evaluation.run_evaluation import SCORES_NAME, read_report
from tilemesh.evaluation.scoring import thresholds
from tilemesh.evaluation.scoring.scores import ScoreSample
from tilemesh.model.scene_model import SceneModel
from tilemesh.nodes.replica.feed_schedule import FeedQueue
from tilemesh.nodes.scout.geometry_writer import GeometryWriter
from tilemesh.protocol.messages import Quality
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.tablet_views import read_tablet_views

STAGES = ("seen", "read", "submitted", "committed", "sent", "stored")
WAITS = ("on scout", "read", "write", "on leader", "in mesh")
DECIDING_AREA_FRACTION = 0.1
"""Of the area that a floor needs: the last part, whose waits the second table gives."""


@contextmanager
def record_stages(path):
    """Append to `path` the stages that no run file has. Forked workers inherit the patches."""
    start_read, record_version = GeometryWriter.start_read, FeedQueue.record_version
    record_batch = FeedQueue.record_batch

    def write_record(*fields):
        with path.open("a") as file:
            file.write(json.dumps(fields) + "\n")

    def record_read(writer, now, tile, *arguments):
        if pending := writer._evidence.pending.get(tile):
            name = writer._context.plan.get_node_name(writer._context.node_id)
            write_record("read", now, tile, name, pending.mean_seen_s)
        start_read(writer, now, tile, *arguments)

    def record_commit(queue, now, tile, version):
        write_record("committed", now, tile, version)
        record_version(queue, now, tile, version)

    def record_views(queue, now, priority, batch, *arguments):
        for view in batch.views:
            write_record("sent", now, view.tile, view.version, len(view.data))
        record_batch(queue, now, priority, batch, *arguments)

    with ExitStack() as stack:
        stack.enter_context(patch.object(GeometryWriter, "start_read", record_read))
        stack.enter_context(patch.object(FeedQueue, "record_version", record_commit))
        stack.enter_context(patch.object(FeedQueue, "record_batch", record_views))
        yield


def read_stage_records(path):
    """Return the records by stage and tile, each as its time and its further fields."""
    records = defaultdict(list)
    for stage, t, tile, *fields in map(json.loads, path.read_text().splitlines()):
        records[stage, tile].append((t, *fields))
    return records


def list_deltas(directory, records):
    """Return a row for each applied geometry delta: its tile, its new area, and `STAGES`."""
    plan, submits = directory.read_plan(), read_history(directory).submits
    logs, model = read_replica_logs(directory, plan), SceneModel(plan.merge_rule)
    for view in read_tablet_views(directory).views:
        records["stored", view.tile].append((view.t, view.version))

    def list_tile_deltas(tile):
        replays = TileReplays(model, plan, tile, logs.tiles[tile]).replays.values()
        replay, rows = max(replays, key=lambda item: len(item.applied)), []
        areas_m2 = [model.build_view(state, Quality.EVIDENCE).evidence for state in replay.states]
        for version, applied in enumerate(replay.applied, 1):
            submit = submits.get(str(applied.delta_id))
            if submit is None or not submit.is_geometry:
                continue
            reads = [r for r in records["read", tile] if r[1] == submit.node and r[0] <= submit.t]
            read_at, _, seen_at = max(reads, default=(submit.t, "", submit.first_seen_s))
            later_times = (
                min((r[0] for r in records[stage, tile] if r[1] >= version), default=np.inf)
                for stage in STAGES[3:]
            )
            gain_m2 = areas_m2[version] - areas_m2[version - 1]
            rows.append((tile, gain_m2, seen_at, read_at, submit.t, *later_times))
        return rows

    tile_rows = map_in_workers(list_tile_deltas, sorted(logs.tiles), chunk_size=64)
    return np.array([row for rows in tile_rows for row in rows])


def find_pass_time(samples, index):
    """Return when the floor with `index` reached both recalls, between two samples; or inf."""
    margins = [
        min(
            floor.recall - thresholds.MIN_SURFACE_SCORE,
            1 if floor.detail_recall is None else floor.detail_recall - thresholds.MIN_DETAIL_SCORE,
        )
        for floor in (sample.floors[index] for sample in samples)
    ]
    times = [sample.t for sample in samples]
    return float(np.interp(0, np.maximum.accumulate(margins), times, right=np.inf))


def find_area_time(areas_m2, times, area_m2):
    order = np.argsort(times)
    return times[order][min(np.searchsorted(np.cumsum(areas_m2[order]), area_m2), len(order) - 1)]


def print_row(label, values):
    print(
        f"{label:>6}" + "".join(f"{v:>10}" if isinstance(v, str) else f"{v:10.1f}" for v in values)
    )


def print_lags(directory, deltas):
    plan, report = directory.read_plan(), read_report(directory)
    lines = (directory.path / SCORES_NAME).read_bytes()
    samples = msgspec.json.Decoder(ScoreSample).decode_lines(lines)
    heights_m = plan.grid.compute_tile_centers()[deltas[:, 0].astype(int), 2]
    floors, waits = np.searchsorted(plan.floor_levels_m[1:], heights_m), {}
    print_row("floor", STAGES)
    for index, floor in enumerate(samples[-1].floors):
        rows = deltas[np.isin(floors, floor.floors) & (deltas[:, 1] > 0)]
        if not len(rows):
            continue
        areas_m2, times, pass_at = rows[:, 1], rows[:, 2:], find_pass_time(samples, index)
        is_stored = times[:, -1] < pass_at
        needed_m2 = areas_m2[is_stored].sum()
        label = floor.label + "?" * (pass_at == np.inf)
        print_row(label, [find_area_time(areas_m2, column, needed_m2) for column in times.T])
        since = find_area_time(areas_m2, times[:, -1], (1 - DECIDING_AREA_FRACTION) * needed_m2)
        if (is_last := is_stored & (times[:, -1] >= since)).any():
            waits[label] = np.average(np.diff(times[is_last]), axis=0, weights=areas_m2[is_last])
    print_row("floor", WAITS)
    for label, means_s in waits.items():
        print_row(label, means_s)
    print(
        f"usable {report.time_to_usable_s} s, explored {report.explored_s} s, "
        f"{len(deltas)} geometry deltas, {len(report.violations)} violations, "
        f"acknowledgement {report.geometry_ack_latency_s}"
    )


def measure_lags(
    scenario: str,
    output_directory: Path,
    overrides: Annotated[list[str] | None, typer.Argument()] = None,
):
    """A floor that never passed is marked with a question mark."""
    stages_path = output_directory.with_name(output_directory.name + ".stages")
    if not output_directory.exists():
        stages_path.unlink(missing_ok=True)
        with record_stages(stages_path):
            mission = api.load_scenario(scenario, overrides or ())
            api.run_mission(mission, output_directory, stop_when_usable=True)
    directory = RunDirectory(output_directory)
    print_lags(directory, list_deltas(directory, read_stage_records(stages_path)))


if __name__ == "__main__":
    typer.run(measure_lags)
