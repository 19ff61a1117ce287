"""How soon the restarted scouts of finished runs had a verified pose, and wrote again.

python -m benchmarks.scout_restarts RUN_DIRECTORY...

A scout that took no frame after its restart has nothing to verify, and is left out.
"""

import argparse
import math
from pathlib import Path

import msgspec
import numpy as np

from tilemesh.runtime.run_directory import RunDirectory, read_complete_lines


def measure_restarts(directory):
    """Yield the seconds from each restart's first frame to the verification and to a write."""
    plan = directory.read_plan()
    for name in map(plan.get_node_name, range(plan.replica_count + 1, plan.drone_count + 1)):
        records = list(directory.read_telemetry(name))
        events = list(
            map(msgspec.json.decode, read_complete_lines(directory.get_history_path(name)))
        )
        for boot in list(dict.fromkeys(record.boot for record in records))[1:]:
            if poses := [
                (r.t, r.status["pose"]) for r in records if r.boot == boot and r.status.get("pose")
            ]:
                verified_s = min((t for t, pose in poses if pose["is_verified"]), default=math.inf)
                times_s = (e["t"] for e in events if e["boot"] == boot and e["event"] == "submit")
                yield verified_s - poses[0][0], min(times_s, default=math.inf) - poses[0][0]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+")
    paths = parser.parse_args().directories
    delays_s = np.array([row for path in paths for row in measure_restarts(RunDirectory(path))])
    for label, column in zip(("verified", "wrote"), delays_s.T, strict=True):
        quantiles = np.quantile(column, (0.5, 0.9, 1), method="inverted_cdf").round(1)
        print(f"{label}: {np.isfinite(column).sum()} of {len(column)}; p50, p90, max {quantiles} s")


if __name__ == "__main__":
    main()
