"""How far the archives and the acknowledgements follow the submissions, also during a run.

    python -m benchmarks.archive_lag RUN [--sortie N]

The share counts the geometry deltas that were submitted at least `DEADLINE_S` before the last
record, and omits those of destroyed scouts and refused ones.
"""

import argparse
import math

import numpy as np

from tilemesh.evaluation.history import read_history
from tilemesh.runtime.run_directory import RunDirectory

DEADLINE_S = 60
STEP_S = 20


def read_archived_counts(directory, plan):
    """Return, by tablet, the times of its records and the entries that it had archived then."""
    series = {}
    for name in plan.list_names(plan.tablet_ids):
        series[name] = [
            (record.t, status["entry_count"])
            for record in directory.read_telemetry(name)
            if (status := record.status.get("archive"))
            and status["radio_end_s"] == plan.radio_end_s
        ]
    return {name: np.transpose(rows) for name, rows in series.items() if rows}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run")
    parser.add_argument("--sortie", type=int, default=0)
    arguments = parser.parse_args()
    directory = RunDirectory(arguments.run)
    plan = directory.read_plan().list_sorties()[arguments.sortie]
    history, counts = read_history(directory), read_archived_counts(directory, plan)
    start_s, end_s = plan.sortie.start_s, max(times_s[-1] for times_s, _ in counts.values())
    end_times_s = {
        name: max((record.t for record in directory.read_final_telemetry(name)), default=0)
        for name in plan.list_names(plan.scout_ids)
    }
    submits = [
        submit
        for submit in history.submits.values()
        if submit.node in end_times_s and submit.delta not in history.refusals
    ]
    times_s = np.array([submit.t for submit in submits])
    ack_times_s = np.array(
        [ack.t if (ack := history.acks.get(submit.delta)) else math.inf for submit in submits]
    )
    is_geometry = np.array([submit.is_geometry for submit in submits], bool)
    print("t, s | submitted | of geometry | acknowledged | archived by", ", ".join(counts))
    for t in np.arange(start_s + STEP_S, end_s + 1, STEP_S):
        is_submitted = times_s <= t
        row = [t - start_s, is_submitted.sum(), (is_submitted & is_geometry).sum()]
        row += [(ack_times_s <= t).sum(), *(np.interp(t, *series) for series in counts.values())]
        print(" ".join(f"{value:7.0f}" for value in row))
    is_counted = is_geometry & (times_s + DEADLINE_S <= [end_times_s[s.node] for s in submits])
    if len(delays_s := (ack_times_s - times_s)[is_counted]):
        quantiles_s = np.quantile(delays_s, (0.5, 0.9), method="higher").round()
        print(
            f"{np.mean(delays_s <= DEADLINE_S):.1%} of {len(delays_s)} geometry deltas within "
            f"{DEADLINE_S} s; median and p90: {quantiles_s} s"
        )


if __name__ == "__main__":
    main()
