"""Simulates a full-size mission at the system's limits, and prints its figures as one JSON line.

    python -m benchmarks.limit_missions lost-floors runs/lost-floors --seed 1

Further options go to `tilemesh simulate`. A mission takes 30 CPU minutes to several CPU hours.
With `--summarize`, the directory holds a finished run. With `--operator`, each recovery is approved
once the tablet has offered it for `APPROVAL_DELAY_S`, and is printed.
"""

import argparse
import json
import math
import statistics
import sys
from contextlib import nullcontext, redirect_stdout
from unittest.mock import patch

import msgspec

from benchmarks.shard_outages import measure_run
from tilemesh.cli.main import app
from tilemesh.evaluation.history import read_history
from tilemesh.evaluation.run_evaluation import read_report
from tilemesh.nodes.tablet.stalls import StallMonitor
from tilemesh.runtime.run_directory import RunDirectory

ACK_TIMEOUT_S = 60
APPROVAL_DELAY_S = 45
FIELD_FAULTS = (
    '{at_s=120, kind="crash", target="hottest_leader", duration_s=60}',
    '{at_s=10, kind="destroy", target="drones", count=24, spread_s=200}',
)


def format_faults(*faults):
    return f"faults=[{', '.join((*FIELD_FAULTS, *faults))}]"


FIRST_SORTIE = ["sorties=[]", format_faults()]
LOST_FLOORS = format_faults('{at_s=110, kind="destroy", target="drones", floors=[4,5], count=240}')
PARTITION = format_faults('{at_s=130, kind="partition", floors=[7,8,9,10,11], duration_s=300}')
FAILOVER = format_faults(
    '{at_s=135, kind="crash", target="replicas", count=12}',
    '{at_s=145, kind="wipe", target="tablet", duration_s=10}',
    '{at_s=155, kind="wipe", target="leaders", duration_s=20}',
    '{at_s=160, kind="pause", target="replicas", count=6, duration_s=15, spread_s=20}',
)
SHORT_RADIO_TIME = ["swarm.radio_time_s=480", "duration_s=480"]
WIDE_DECK = ["building.floors=5", "swarm.drones=520", format_faults()]

# Each is a scenario, whether it stops once the map is usable, and its overrides.
MISSIONS = {
    "field": ("field", True, []),
    "people": ("field", False, ["sensor.thermal=true", "duration_s=600"]),
    "first-sortie": ("incident", False, [*FIRST_SORTIE, "duration_s=420"]),
    "short-radio-time": ("incident", True, [*FIRST_SORTIE, *SHORT_RADIO_TIME]),
    "lost-floors": ("field", True, [LOST_FLOORS]),
    "partition": ("field", True, [PARTITION]),
    "dropout": ("pollard-dropout", False, ["duration_s=560"]),
    "one-channel": ("field", True, ["radio.channels=1"]),
    "failover": ("field", True, [FAILOVER]),
    "field-1000": ("field-1000", True, []),
    "wide-deck": ("field-1000", True, WIDE_DECK),
}
REPORT_KEYS = (
    "seed",
    "valid",
    "violations",
    "no_loss_failures",
    "acknowledged_lost",
    "end_s",
    "time_to_usable_s",
    "time_to_detailed_s",
    "explored_s",
    "recall_min",
    "geometry_ack_latency_s",
    "view_delay_s",
    "dropout",
    "people",
)


def simulate_mission(name, output_directory, options):
    scenario, stops_when_usable, overrides = MISSIONS[name]
    command = ["simulate", scenario, "--no-viewer"]
    command += [f"--set={override}" for override in ("drain_s=0", *overrides)]
    command += ["--stop-when-usable"] if stops_when_usable else []
    with redirect_stdout(sys.stderr):
        return app([*command, "--output", output_directory, *options], standalone_mode=False) or 0


def patch_operator():
    """Return a patch under which every tablet's operator approves the recoveries that it offers."""
    poll_shard, offer_times_s = StallMonitor.poll_shard, {}

    def poll_and_approve(monitor, now, shard, *arguments):
        stall = poll_shard(monitor, now, shard, *arguments)
        if stall and stall.recovery_id is not None:
            offered_at = offer_times_s.setdefault((shard, stall.since_s), now)
            if (
                now > offered_at + APPROVAL_DELAY_S
                and stall.recovery_id not in monitor.approved_ids
            ):
                monitor.approved_ids = {*monitor.approved_ids, stall.recovery_id}
                print(f"{now:5.0f} s | the operator recovers shard {shard}", file=sys.stderr)
        return stall

    return patch.object(StallMonitor, "poll_shard", poll_and_approve)


def measure_timely_share(history, end_s):
    """Return the share of unrefused geometry deltas that were acknowledged in `ACK_TIMEOUT_S`."""
    ack_times_s = {delta: ack.t for delta, ack in history.acks.items()}
    return statistics.fmean(
        ack_times_s.get(delta, math.inf) - submit.t <= ACK_TIMEOUT_S
        for delta, submit in history.submits.items()
        if submit.is_geometry and submit.t <= end_s - ACK_TIMEOUT_S
        if delta not in history.refusals
    )


def summarize_run(path):
    directory = RunDirectory(path)
    report = read_report(directory)
    outages_s = [i.duration_s for i in measure_run(path) if i.kind == "leader lost"]
    air_bytes = report.air_bytes_at_usable or {"total": sum(report.air_bytes.values())}
    return {key: msgspec.to_builtins(getattr(report, key)) for key in REPORT_KEYS} | {
        "sent_mb": round(air_bytes["total"] / 1e6, 1),
        "timely_ack_share": round(measure_timely_share(read_history(directory), report.end_s), 3),
        "median_failover_s": statistics.median(outages_s) if outages_s else None,
        "stalled_shard_count": len(report.stalled_shards),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0], allow_abbrev=False)
    parser.add_argument("mission", choices=MISSIONS)
    parser.add_argument("output_directory")
    parser.add_argument("--summarize", action="store_true")
    parser.add_argument("--operator", action="store_true")
    arguments, options = parser.parse_known_args()
    exit_code = 0
    if not arguments.summarize:
        with patch_operator() if arguments.operator else nullcontext():
            exit_code = simulate_mission(arguments.mission, arguments.output_directory, options)
    print(json.dumps({"mission": arguments.mission} | summarize_run(arguments.output_directory)))
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
