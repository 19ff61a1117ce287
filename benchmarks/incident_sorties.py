"""What each sortie of a run corrected, wrote and stored. The run need not have ended.

    python -m benchmarks.incident_sorties RUN

A pose error is that of a verified scout in flight: its odometry's error plus its correction.
"""

import argparse
import math
from bisect import bisect

import numpy as np

from tilemesh.evaluation.run_evaluation import SCORES_NAME
from tilemesh.evaluation.scoring.scores import ScoreSample
from tilemesh.runtime.run_directory import RunDirectory, read_records
from tilemesh.world.motion.drone import Capture, FlightRecord

_MAX_CAPTURE_AGE_S = 1.0


def measure_poses(directory, plan):
    """Return each scout's delay until its first verified pose, and the errors from then on."""
    delays_s, errors_m = [], []
    for name in plan.list_names(plan.scout_ids):
        flight = read_records(directory.get_flight_log_path(name), FlightRecord)
        captures = [record for record in flight if isinstance(record, Capture)]
        times_s = [capture.t for capture in captures]
        records = [
            r for r in directory.read_telemetry(name) if r.status.get("pose", {}).get("is_verified")
        ]
        delays_s += [record.t - times_s[0] for record in records[:1]]
        for record in records:
            capture = captures[max(0, bisect(times_s, record.t) - 1)]
            if record.t - capture.t < _MAX_CAPTURE_AGE_S:
                error_m = np.add(capture.position_error_m, record.status["pose"]["correction_m"])
                errors_m.append(np.linalg.norm(error_m))
    return delays_s, errors_m


def describe_archives(directory, plan):
    """Return the largest archive, and how long before the radios' end each tablet had all."""
    size_bytes, margins = 0, []
    for name in plan.list_names(plan.tablet_ids):
        statuses = [
            (record.t, status)
            for record in directory.read_telemetry(name)
            if (status := record.status.get("archive"))
            and status["radio_end_s"] == plan.radio_end_s
        ]
        size_bytes = max([size_bytes, *(status["size_bytes"] for _, status in statuses)])
        complete_s = next((t for t, status in statuses if status["is_complete"]), None)
        margins.append("-" if complete_s is None else f"{plan.radio_end_s - complete_s:.0f}")
    return f"archive {size_bytes / 1000:.0f} kB, complete {'/'.join(margins)} s before the end"


def describe_sortie(directory, plan, samples):
    delays_s, errors_m = measure_poses(directory, plan)
    names, end_s = plan.list_names(plan.scout_ids), plan.radio_end_s
    events = [record["event"] for name in names for record in directory.read_history(name)]
    replicas = (directory.read_final_telemetry(n) for n in plan.list_names(plan.replica_ids))
    flash_bytes = max((r.counters.flash_bytes for records in replicas for r in records), default=0)
    last = max((s for s in samples if s.t <= end_s), key=lambda sample: sample.t, default=None)
    return (
        f"{plan.sortie.number}: {len(delays_s)}/{len(names)} verified after "
        f"{np.quantile(delays_s or [math.nan], (0.5, 0.9)).round()} s, error "
        f"{np.quantile(errors_m or [math.nan], (0.5, 0.9, 1)).round(2)} m, "
        f"{events.count('ack')}/{events.count('submit')} acknowledged, "
        f"flash {flash_bytes / 1e6:.1f} MB, {describe_archives(directory, plan)}"
        + (f", precision {last.get_minimum('precision'):.4f}" if last else "")
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run")
    directory = RunDirectory(parser.parse_args().run)
    samples = list(read_records(directory.path / SCORES_NAME, ScoreSample))
    for plan in directory.read_plan().list_sorties():
        print(describe_sortie(directory, plan, samples), flush=True)


if __name__ == "__main__":
    main()
