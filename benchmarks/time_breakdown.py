"""Prints where a finished run's time went until its map was usable, as Markdown tables.

The tables give the limits, when each phase ended on half, 90% and all of the machines, the delays
of single deltas, what the machines did meanwhile, and each floor's times.

    python -m benchmarks.time_breakdown runs/field
"""

import argparse
import math
from collections import defaultdict

import numpy as np

from benchmarks.roofline import measure_one_pass_s
from testbed.exploration.coverage import find_explored_times
from tilemesh.evaluation.flown_world import rebuild_world
from tilemesh.evaluation.history import read_history
from tilemesh.evaluation.reports.latencies import list_stage_times
from tilemesh.evaluation.reports.node_series import read_node_series
from tilemesh.evaluation.reports.timeline import STAGES
from tilemesh.evaluation.run_evaluation import SCORES_NAME, list_outages, read_report
from tilemesh.evaluation.scoring.ground_truth import create_run_truth
from tilemesh.evaluation.scoring.point_set import THINNING_M
from tilemesh.evaluation.scoring.scores import ScoreSample
from tilemesh.runtime.run_directory import RunDirectory, read_records
from tilemesh.runtime.tablet_views import read_tablet_views

STEP_S = 0.5
MIN_MOVING_SPEED_M_S = 0.1


class Track:
    """A drone's true motion until `end_s`. Its floor is the one on which it stayed longest."""

    def __init__(self, directory, plan, node_id, end_s):
        path = directory.get_trajectory_path(plan.get_node_name(node_id))
        rows = np.loadtxt(path, delimiter=",", skiprows=1, ndmin=2)
        self.times_s = times_s = np.arange(0, min(end_s, rows[-1, 0]) + STEP_S, STEP_S)
        self.is_destroyed = rows[-1, 0] < end_s
        positions = np.column_stack([np.interp(times_s, rows[:, 0], c) for c in rows[:, 1:4].T])
        steps_m = np.linalg.norm(np.diff(positions, axis=0, append=positions[-1:]), axis=1)
        self.is_moving = steps_m > MIN_MOVING_SPEED_M_S * STEP_S
        self.launch_s = min(times_s[self.is_moving], default=math.inf)
        floors = np.array([plan.get_floor(z) for z in positions[:, 2]])
        is_launched = times_s >= self.launch_s
        self.floor = np.bincount(floors[is_launched], minlength=1).argmax()
        self.arrival_s = min(times_s[is_launched & (floors == self.floor)], default=math.inf)

    def count_states(self, until_s):
        """Return the seconds before the launch, in transit, and moving and still on its floor."""
        states = np.select(
            [self.times_s < self.launch_s, self.times_s < self.arrival_s, self.is_moving],
            [0, 1, 2],
            3,
        )
        return STEP_S * np.bincount(states[self.times_s < until_s], minlength=4)


def print_table(header, rows):
    def format_cell(cell):
        return cell if isinstance(cell, str) else f"{cell:.{int(abs(cell) < 20)}f}"

    for row in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(map(format_cell, row)), "|")
    print()


def compute_quantiles(values, shares):
    return np.quantile(list(values), shares, method="inverted_cdf")


def measure_floor_times(directory, plan, end_s):
    """Return, by floor, when the scouts had seen enough, and when the tablet had."""
    outages = list_outages(plan, directory.read_run())
    truth = create_run_truth(rebuild_world(directory), directory, outages)
    truth.visibility.trace_until(end_s)
    points_s = truth.visibility.find_seen_times(end_s, outages).points_s
    seen_s = truth.visibility.points.find_first_seen(
        truth.reference.positions, THINNING_M, points_s
    )
    explored_s = np.array(find_explored_times(seen_s, truth.reference_zones))
    shown_s = np.full(len(explored_s), math.inf)
    for sample in read_records(directory.path / SCORES_NAME, ScoreSample):
        failed_floors = {failure.floor for failure in sample.failures}
        is_failed = [not failed_floors.isdisjoint(score.floors) for score in sample.floors]
        shown_s = np.where(is_failed, math.inf, np.minimum(shown_s, sample.t))
    return explored_s, shown_s


def read_replica_times(directory, plan):
    """Return when each replica first relayed, and when each shard first committed."""
    landed_s, committed_s = {}, defaultdict(lambda: math.inf)
    for node_id in plan.replica_ids:
        for record in directory.read_telemetry(plan.get_node_name(node_id)):
            if record.status.get("activity") == "relaying":
                landed_s.setdefault(node_id, record.t)
            for shard, state in record.status.get("shards", {}).items():
                commit_s = record.t if state["commit_index"] else math.inf
                committed_s[shard] = min(committed_s[shard], commit_s)
    return landed_s, committed_s


def list_usage_rows(plan, nodes, tracks, until_s):
    """Yield percentages of the time. The chip and the radio work while a drone flies."""

    def measure_shares(node):
        totals = node.operation_counts, node.sent_bytes.sum(1), node.received_bytes.sum(1)
        rates = plan.compute_mflop_s * 1e6, plan.radio.bytes_per_s, plan.radio.bytes_per_s
        return np.divide([np.interp(until_s, node.times_s, t) for t in totals], rates) / until_s

    busiest_id = max(plan.replica_ids, key=lambda node_id: measure_shares(nodes[node_id])[1:].sum())
    groups = {
        "Scouts": plan.scout_ids,
        "Replicas": plan.replica_ids,
        "Busiest relay": [busiest_id],
    }
    for label, node_ids in groups.items():
        node_ids = [node_id for node_id in node_ids if node_id in tracks]
        shares = np.mean([measure_shares(nodes[node_id]) for node_id in node_ids], axis=0)
        states_s = np.mean([tracks[node_id].count_states(until_s) for node_id in node_ids], axis=0)
        yield [label, *100 * shares, *100 * states_s / until_s]
    yield ["Tablet", "", *100 * measure_shares(nodes[plan.tablet_ids[0]])[1:], "", "", "", ""]


def describe_run(directory):
    plan, report, history = directory.read_plan(), read_report(directory), read_history(directory)
    end_s = report.time_to_usable_s or report.end_s
    all_tracks = {n: Track(directory, plan, n, end_s) for n in (*plan.replica_ids, *plan.scout_ids)}
    tracks = {node_id: track for node_id, track in all_tracks.items() if not track.is_destroyed}
    scouts = {node_id: tracks[node_id] for node_id in plan.scout_ids if node_id in tracks}
    explored_s, shown_s = measure_floor_times(directory, plan, end_s)
    landed_s, committed_s = read_replica_times(directory, plan)
    first_acks_s = {}
    for _, ack in history.list_acknowledged():
        first_acks_s[ack.node] = min(ack.t, first_acks_s.get(ack.node, math.inf))

    totals_s = [report.time_to_usable_s, report.explored_s, report.flight_bound_s]
    print_table(
        ["Usable, s", "Explored, s", "Planned flight, s", "One pass of views, s of air", "MB"],
        [
            [
                *(math.inf if t is None else t for t in totals_s),
                measure_one_pass_s(directory, end_s),
                sum(report.air_bytes.values()) / 1e6,
            ]
        ],
    )
    phases = {
        "Drones launched": [track.launch_s for track in tracks.values()],
        "Replicas landed": [landed_s.get(n, math.inf) for n in plan.replica_ids if n in tracks],
        "Shards committing": committed_s.values(),
        "Scouts on their floor": [track.arrival_s for track in scouts.values()],
        "Scouts first acknowledged": [
            first_acks_s.get(plan.get_node_name(node_id), math.inf) for node_id in scouts
        ],
        "Floors explored": explored_s,
        "Floors usable on the tablet": shown_s,
    }
    print_table(
        ["Phase, s", "Count", "Half", "90%", "Last"],
        [[k, str(len(v)), *compute_quantiles(v, (0.5, 0.9, 1))] for k, v in phases.items()],
    )
    stage_times_s = list_stage_times(history, read_tablet_views(directory).views)
    durations_s = np.maximum(np.diff(stage_times_s[stage_times_s[:, 1] <= end_s]), 0)
    print_table(
        ["Geometry delta, s", "Median", "90%", "99%"],
        [
            [stage.capitalize(), *compute_quantiles(column, (0.5, 0.9, 0.99))]
            for stage, column in zip(STAGES, durations_s.T, strict=True)
        ],
    )
    until_s = min(end_s, compute_quantiles(shown_s, 0.9))
    states = ["Before launch", "In transit", "Moving on its floor", "Still"]
    print_table(
        [f"% of {until_s:.0f} s", "Computing", "Sending", "Receiving", *states],
        list_usage_rows(plan, read_node_series(directory, plan), tracks, until_s),
    )
    rows = []
    for floor in range(len(shown_s)):
        members = [(n, t) for n, t in all_tracks.items() if t.floor == floor]
        arrivals_s = [t.arrival_s for n, t in members if n in plan.scout_ids] or [math.inf]
        relays_s = [landed_s[n] for n, _ in members if n in landed_s] or [math.inf]
        counts = sum(n in scouts for n, _ in members), sum(t.is_destroyed for _, t in members)
        times_s = np.median(arrivals_s), max(relays_s), explored_s[floor], shown_s[floor]
        rows.append([*map(str, (floor, *counts)), *times_s])
    header = ["Floor", "Scouts", "Destroyed", "Median arrival", "Last relay", "Explored", "Usable"]
    print_table(header, rows)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("run_directory", type=RunDirectory)
    describe_run(parser.parse_args().run_directory)


if __name__ == "__main__":
    main()
