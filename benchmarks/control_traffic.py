"""Prints the control traffic and the routing state per drone of finished runs.

python -m benchmarks.control_traffic RUN_DIRECTORY... [--start-s S] [--end-s S]

The last rows divide each run's means by the first run's, such as `field-1000` by `field`.
"""

import argparse
import math
from itertools import pairwise

import numpy as np

from tilemesh.runtime.run_directory import RunDirectory

TABLES = ("neighbours", "routes", "paths", "positions", "broadcasts")
COLUMNS = ("broadcast_B_s", "control_B_s", "sum_B_s", "replication_B_s", "table_kB", *TABLES)
"""Air bytes of beacons and broadcasts; of the `CONTROL` class, with retries and what is relayed;
their sum; of log entries, configurations and their replies; and the mean size of the tables,
in all and each."""


def measure_node(directory, name, start_s, end_s):
    """Return the values of `COLUMNS`, or None if the node did not run within the period."""
    records = [r for r in directory.read_telemetry(name) if start_s <= r.t <= end_s]
    records = [record for record in records if "mesh" in record.status]
    pairs = [(a, b) for a, b in pairwise(records) if a.boot == b.boot]
    duration_s = sum(b.t - a.t for a, b in pairs)
    if not duration_s:
        return None

    def read_totals(record):
        broadcast_bytes = record.status["mesh"].get("broadcast_bytes", 0)
        sent = record.counters.sent_bytes
        control_bytes = sent.get("control", 0)
        sum_bytes = broadcast_bytes + control_bytes
        return broadcast_bytes, control_bytes, sum_bytes, sent.get("replication", 0)

    totals = sum(np.subtract(read_totals(b), read_totals(a)) for a, b in pairs)
    table_bytes = np.mean([record.status["mesh"].get("table_bytes", 0) for record in records])
    sizes = [[r.status["mesh"].get("tables", {}).get(key, 0) for key in TABLES] for r in records]
    return *(totals / duration_s), table_bytes / 1000, *np.mean(sizes, axis=0) / 1000


def measure_run(path, start_s, end_s):
    """Return, by role, one row of `COLUMNS` for each drone."""
    directory = RunDirectory(path)
    plan, rows = directory.read_plan(), {}
    for role, node_ids in ("replica", plan.replica_ids), ("scout", plan.scout_ids):
        values = (measure_node(directory, plan.get_node_name(n), start_s, end_s) for n in node_ids)
        rows[role] = np.array(list(filter(None, values)))
    return rows


def print_row(label, values):
    print(f"{label:40}" + "".join(f"{value:16.2f}" for value in values))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+")
    parser.add_argument("--start-s", type=float, default=0)
    parser.add_argument("--end-s", type=float, default=math.inf)
    arguments = parser.parse_args()
    runs = {
        path: measure_run(path, arguments.start_s, arguments.end_s)
        for path in arguments.directories
    }
    print(f"{'':40}" + "".join(f"{column:>16}" for column in COLUMNS))
    for path, run in runs.items():
        for role, rows in run.items():
            print_row(f"{path[-24:]} {role} mean", rows.mean(axis=0))
            print_row(f"{path[-24:]} {role} max", rows.max(axis=0))
    first, *other_paths = runs
    for path in other_paths:
        for role, rows in runs[path].items():
            with np.errstate(invalid="ignore", divide="ignore"):
                ratios = rows.mean(axis=0) / runs[first][role].mean(axis=0)
            print_row(f"{path[-24:]} {role} ratio", ratios)


if __name__ == "__main__":
    main()
