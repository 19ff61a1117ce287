"""Prints how long the shards of finished runs could not commit, from the replicas' telemetry.

python -m benchmarks.shard_outages RUN_DIRECTORY... [--verbose]

An outage lasts from the loss of an in-sync member until a leader can commit without it. A start
lasts from the first report that the shard is not dormant until its first commit. Telemetry is up to
2 s apart, so both are too long by up to that. An idle shard counts too, although nobody waits for
it, and an interval that never ends is infinite.
"""

import argparse
import math
from collections import defaultdict
from typing import NamedTuple

import numpy as np

from tilemesh.runtime.records import CRASH_KINDS
from tilemesh.runtime.run_directory import RunDirectory

_MIN_OBSERVED_S = 25
"""A loss or a start that is nearer to the run's end is left out, however short it was."""


class ShardReport(NamedTuple):
    t: float
    node_id: int
    status: dict

    @property
    def can_commit(self):
        return self.status["role"] == "leader" and self.status["connected"]


class Interval(NamedTuple):
    kind: str
    shard: int
    start_s: float
    duration_s: float
    node_id: int


def read_reports(directory, plan):
    """Return each shard's reports in the order of their times."""
    reports = defaultdict(list)
    for node_id in plan.replica_ids:
        for record in directory.read_telemetry(plan.get_node_name(node_id)):
            for shard, status in record.status.get("shards", {}).items():
                reports[int(shard)].append(ShardReport(record.t, node_id, status))
    return {shard: sorted(items, key=lambda item: item.t) for shard, items in reports.items()}


def measure_outage(shard, reports, node_id, lost_s):
    """Return None unless `node_id` was an in-sync member of the shard at `lost_s`."""
    earlier = [report for report in reports if report.t <= lost_s]
    newest = max(earlier, key=lambda report: report.status["configuration"], default=None)
    if newest is None or node_id not in newest.status["in_sync"]:
        return None
    version = newest.status["configuration"]
    resumed_times_s = (
        report.t
        for report in reports
        if report.t > lost_s
        and report.can_commit
        and report.status["configuration"] > version
        and (node_id not in report.status["in_sync"] or report.node_id == node_id)
    )
    kind = "leader lost" if newest.status["members"][0] == node_id else "follower lost"
    return Interval(kind, shard, lost_s, next(resumed_times_s, math.inf) - lost_s, node_id)


def measure_start(shard, reports):
    first = next((report for report in reports if not report.status["dormant"]), None)
    if first is None:
        return None
    committed_s = next((report.t for report in reports if report.can_commit), math.inf)
    return Interval("start", shard, first.t, committed_s - first.t, first.node_id)


def measure_run(path):
    directory = RunDirectory(path)
    plan, run = directory.read_plan(), directory.read_run()
    replica_ids = {plan.get_node_name(node_id): node_id for node_id in plan.replica_ids}
    losses = [
        (replica_ids[name], fault.at_s)
        for fault in run.list_faults_and_collisions()
        for name in fault.nodes
        if fault.kind in CRASH_KINDS and name in replica_ids
    ]
    intervals, committing_count = [], 0
    for shard, reports in sorted(read_reports(directory, plan).items()):
        intervals.append(measure_start(shard, reports))
        intervals.extend(measure_outage(shard, reports, *loss) for loss in losses)
        committing_count += any(r.can_commit for r in reports if r.t > run.end_s - 2)
    print(f"{path}: {committing_count} shards could commit at the end, {run.end_s:.0f} s")
    return [i for i in intervals if i and i.start_s <= run.end_s - _MIN_OBSERVED_S]


def print_summary(label, intervals):
    if durations_s := [interval.duration_s for interval in intervals]:
        median_s, p90_s, max_s = np.quantile(durations_s, [0.5, 0.9, 1], method="higher")
        print(f"{label:16}{len(durations_s):8}{median_s:10.1f}{p90_s:10.1f}{max_s:10.1f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+")
    parser.add_argument("--verbose", action="store_true", help="List every interval.")
    arguments = parser.parse_args()
    intervals = []
    for path in arguments.directories:
        intervals.extend(run_intervals := measure_run(path))
        for kind, shard, start_s, duration_s, node_id in run_intervals if arguments.verbose else ():
            print(f"  shard {shard}, {kind} at {start_s:.0f} s, node {node_id}: {duration_s:.1f} s")
    print(f"{'':16}{'count':>8}{'median_s':>10}{'p90_s':>10}{'max_s':>10}")
    for kind in ("start", "leader lost", "follower lost"):
        print_summary(kind, [interval for interval in intervals if interval.kind == kind])
    print_summary("any member lost", [i for i in intervals if i.kind != "start"])


if __name__ == "__main__":
    main()
