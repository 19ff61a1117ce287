"""Checks the tablet's cut-off warnings and completeness against the faults and scores of runs.

python benchmarks/tablet_freshness.py RUN_DIRECTORY...
"""

import argparse
import json
import math
from pathlib import Path

from tilemesh.runtime.run_directory import RunDirectory, read_records
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.tablet_map import TabletMap
from tilemesh.world.motion.drone import Capture, FlightRecord


def find_arrival_time(directory, floor):
    """Return when a steered drone took the first frame on `floor`, or NaN."""
    plan = directory.read_plan()
    times_s = (
        record.t
        for name in map(plan.get_node_name, range(1, plan.drone_count + 1))
        for record in read_records(directory.get_flight_log_path(name), FlightRecord)
        if isinstance(record, Capture) and plan.get_floor(record.position[2]) == floor
    )
    return min(times_s, default=math.nan)


def report_warnings(tablet_map, directory):
    faults = directory.read_scenario().faults
    read_snapshot, list_changes = tablet_map.archive.read_snapshot, tablet_map.changes.list_changes
    trusts = [tablet_map.get_trust(read_snapshot(t)) for t in range(int(read_snapshot().t))]
    if not faults:
        is_silent = [not d.is_recent for trust in trusts for d in trust.roster.heard_drones]
        print(
            f"  without faults: a floor cut off for {sum(bool(t.cut_off_floors) for t in trusts)} s"
            f" of {len(trusts)} s; silent for {sum(is_silent)} of {len(is_silent)} drone-seconds"
        )
    change_times = [t for t in range(len(trusts)) if list_changes(read_snapshot(t))]
    print(f"  first change announced: {f'{change_times[0]} s' if change_times else 'never'}")
    for fault in faults:
        for floor in (fault.floors or ()) if fault.kind in ("partition", "out_of_range") else ():
            times = [t for t, trust in enumerate(trusts) if floor in trust.cut_off_floors]
            unheard_s = sum(floor in trust.unheard_floors for trust in trusts)
            flagged_s = min(times, default=math.inf) - fault.at_s
            cleared_s = max(times, default=math.inf) + 1 - fault.at_s - fault.duration_s
            healed_s = int(fault.at_s + fault.duration_s)
            gap_s = len(set(range(min(times, default=healed_s), healed_s)) - set(times))
            print(
                f"  {fault.kind} of floor {floor} at {fault.at_s:g} s: unheard until {unheard_s} s,"
                f" cut off after {flagged_s:g} s, with gaps of {gap_s} s,"
                f" cleared {cleared_s:g} s after healing;"
                f" first frame there at {find_arrival_time(directory, floor):.0f} s"
            )


def report_progress(tablet_map, scores_path):
    errors = []
    for sample in map(json.loads, scores_path.read_text().splitlines()):
        snapshot = tablet_map.archive.read_snapshot(sample["t"])
        floors = [tablet_map.get_progress(snapshot, floor) for floor in tablet_map.floors]
        for score in sample["floors"]:
            errors += [floors[index].explored_share - score["recall"] for index in score["floors"]]
    print(
        f"  explored share minus recall {min(errors):+.2f} to {max(errors):+.2f};"
        f" final shares {[round(floor.explored_share, 2) for floor in floors]};"
        f" unseen spaces {[len(floor.unseen_spaces) for floor in floors]}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directories", type=Path, nargs="+")
    for run_directory in parser.parse_args().run_directories:
        print(run_directory)
        tablet_map = TabletMap(find_tablet_directory(run_directory))
        report_warnings(tablet_map, RunDirectory(run_directory))
        report_progress(tablet_map, run_directory / "scores.jsonl")


if __name__ == "__main__":
    main()
