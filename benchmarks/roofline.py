"""Prints, for finished runs, how long each resource was busy before the map became usable.

Each figure is the time that the run's own work would take with that resource always busy, so the
largest is the bottleneck. The per-node figures are the ones to compare across swarm sizes.

    python benchmarks/roofline.py runs/pollard [runs/pollard-1000 ...]
"""

import argparse

import numpy as np

from tilemesh.evaluation.reports.node_series import AIR_CLASSES, NodeSeries, read_node_series
from tilemesh.evaluation.run_evaluation import read_report
from tilemesh.protocol.mission import FRAME_OVERHEAD_BYTES, TABLET_ID
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.tablet_views import read_tablet_views


def measure_one_pass_s(directory: RunDirectory, usable_s: float) -> float:
    """Return the air time of each tile's last view, sent once, with no header but the radio's."""
    radio = directory.read_scenario().radio
    views = read_tablet_views(directory).views
    view_bytes = sum({view.tile: len(view.data) for view in views if view.t <= usable_s}.values())
    air_bytes = view_bytes * (1 + FRAME_OVERHEAD_BYTES / radio.frame_bytes) / (1 - radio.loss)
    return air_bytes / directory.read_plan().radio.bytes_per_s


def count_control_bytes(node: NodeSeries, until_s: float) -> float:
    column = node.sent_bytes[:, AIR_CLASSES.index("control")]
    return float(np.interp(until_s, node.times_s, column))


def describe_run(directory: RunDirectory) -> dict[str, float]:
    plan, report = directory.read_plan(), read_report(directory)
    usable_s = report.time_to_usable_s
    if usable_s is None:
        raise SystemExit(f"{directory.path} has no usable map")
    if report.roofline is None:
        raise SystemExit(f"report.json has no roofline; run `tilemesh report {directory.path}`")
    uses = report.roofline.resources
    nodes = read_node_series(directory, plan)
    radio_s = [float(n.interpolate_radio_bytes(usable_s)) / plan.radio.bytes_per_s for n in nodes]
    replica_ids = range(1, plan.replica_count + 1)
    senders = nodes[TABLET_ID].final_records[-1].counters.busiest_senders
    relay_ids = sorted(senders, key=senders.__getitem__)[-4:]
    figures = {
        "time to usable, s": usable_s,
        "flight bound, s": report.flight_bound_s,
        "tablet radio, one pass of views, s": measure_one_pass_s(directory, usable_s),
        **{f"{key}, s": use.utilization * usable_s for key, use in uses.items() if key != "flash"},
        "flash, %": 100 * uses["flash"].utilization,
        "relays next to the tablet, mean, s": np.mean([radio_s[r] for r in relay_ids]),
        "replica radio, mean, s": np.mean([radio_s[r] for r in replica_ids]),
        "acknowledgement p50, s": report.ack_latency_s.p50,
        "acknowledgement p99, s": report.ack_latency_s.p99,
    }
    for role in ("replica", "scout"):
        members = [node for node in nodes if node.role == role]
        peaks = [max(r.counters.peak_memory_bytes for r in n.final_records) for n in members]
        control_bytes = np.mean([count_control_bytes(node, usable_s) for node in members])
        figures[f"{role} peak memory, mean, kB"] = np.mean(peaks) / 1000
        figures[f"{role} peak memory, largest, kB"] = max(peaks) / 1000
        figures[f"{role} control traffic, mean, B/s"] = control_bytes / usable_s
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("run_directories", nargs="+", type=RunDirectory)
    runs = [describe_run(directory) for directory in parser.parse_args().run_directories]
    for name in max(runs, key=len):
        print(f"{name:40}", *(f"{figures.get(name, np.nan):10.2f}" for figures in runs))


if __name__ == "__main__":
    main()
