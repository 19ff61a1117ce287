"""Flies missions whose building, swarm, radio, drift and attrition are drawn from a seed.

python -m benchmarks.random_missions fly 100 124 --workers 8 --results a.jsonl
python -m benchmarks.random_missions summarize a.jsonl b.jsonl
python -m benchmarks.random_missions show 107

`fly` simulates the seeds from the first number up to the second, which it excludes, and appends one
line for each to the results. `summarize` merges such files, for example from several machines.
`show` prints the command that flies one seed. The exit code is 1 if any mission has a failure.
"""

import argparse
import json
import math
import random
import shlex
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

from testbed.independent.observations import TILEMESH_EXECUTABLE, load_observations
from testbed.independent.violations import find_violations

REPORTED_KEYS = (
    "time_to_usable_s",
    "flight_bound_s",
    "explored_s",
    "final_recall",
    "end_s",
    "drone_collision_count",
)


def draw_settings(seed):
    """Return the keys in which the mission differs from `field-demo`."""
    generator = random.Random(seed)
    choose, draw_integer = generator.choice, generator.randint
    drone_count, floor_count = draw_integer(16, 64), draw_integer(2, 7)
    # `field-demo` has 72 m2 of floor per drone, and `field` 205 m2.
    floor_area_m2 = drone_count * generator.uniform(50, 130) / floor_count
    width_m = max(12, round(math.sqrt(floor_area_m2 * generator.uniform(0.5, 2))))
    drift_m, yaw_drift_deg_min = choose([(0, 0), (0, 0), (0.005, 0.5), (0.01, 1)])
    settings = {
        "duration_s": 420,
        "building.floors": floor_count,
        "building.width_m": width_m,
        "building.depth_m": max(12, round(floor_area_m2 / width_m)),
        "building.stairwells": draw_integer(1, 2),
        "building.collapse": choose([0.1, 0.25, 0.4]),
        "swarm.drones": drone_count,
        "sensor.pose_drift_m": drift_m,
        "sensor.yaw_drift_deg_min": yaw_drift_deg_min,
        "radio.channels": choose([1, 4, 16, 16]),
        "radio.frame_bytes": choose([127, 250, 250]),
        "radio.range_m": choose([30, 40, 40, 50]),
        "radio.model": choose(["range", "range", "walls"]),
        "radio.loss": choose([0.1, 0.3, 0.3, 0.4]),
        "radio.burst_frames": choose([1, 1, 4, 10]),
        "faults[0].at_s": draw_integer(20, 90),
        "faults[1].count": round(drone_count * choose([0, 0.1, 0.1, 0.2])),
        "faults[1].spread_s": draw_integer(60, 200),
    }
    if not settings["faults[1].count"]:
        del settings["faults[1].count"], settings["faults[1].spread_s"]
        settings["faults"] = f"[{{at_s={settings.pop('faults[0].at_s')}, duration_s=20}}]"
    return settings


def build_command(seed, overrides):
    settings = [f"{key}={value}" for key, value in draw_settings(seed).items()] + overrides
    options = [word for setting in settings for word in ("--set", setting)]
    return ["simulate", "field-demo", "--no-viewer", "--seed", str(seed), *options]


def describe_unusable_map(report):
    """Name the stage that failed: the flight, the delivery, or a map that had been usable."""
    if report["usable_intervals_s"]:
        stage = f"usable only until {report['usable_intervals_s'][-1][1]:.0f} s"
    elif report["flight_bound_s"] is None:
        stage = "not even the planned flight sees enough"
    elif report["explored_s"] is None:
        stage = "not explored"
    else:
        stage = f"explored at {report['explored_s']:.0f} s, but not mapped"
    return f"{stage}: {'; '.join([*report['failures'][:2], *report['flight_causes']])}"


def list_failures(report, run_directory):
    violations = find_violations(load_observations(run_directory))
    failures = [f"violation: {violation}" for violation in report["violations"][:3]]
    failures += [f"{name}: {messages[0]}" for name, messages in violations.items()]
    failures += [f"invalid: {reason}" for reason in report["invalid_reasons"]]
    failures += [f"shard {s['shard']} stalled: {s['cause']}" for s in report["stalled_shards"]]
    if report["time_to_usable_s"] is None:
        failures.append(describe_unusable_map(report))
    if report["end_reason"] != "stopped":
        failures += report["no_loss_failures"]
    return failures


def fly_mission(seed, arguments):
    command = build_command(seed, arguments.set)
    command += ["--stop-when-usable"] * arguments.stop_when_usable
    start_s = time.monotonic()
    with tempfile.TemporaryDirectory() as temporary:
        run_directory = Path(arguments.output or temporary, f"seed-{seed}")
        process = subprocess.run(
            [TILEMESH_EXECUTABLE, *command, "--output", run_directory],
            capture_output=True,
            text=True,
        )
        report_path = run_directory / "report.json"
        if process.returncode in (0, 1) and report_path.exists():
            report = json.loads(report_path.read_text())
            result = {key: report[key] for key in REPORTED_KEYS} | {
                "air_bytes": sum(report["air_bytes"].values()),
                "failures": list_failures(report, run_directory),
            }
        else:
            failure = f"exit code {process.returncode}: {process.stderr.strip()[-500:]}"
            result = dict.fromkeys(REPORTED_KEYS) | {"failures": [failure]}
    return {"seed": seed, "wall_s": round(time.monotonic() - start_s)} | result


def compute_ratio(result):
    """Return the time to a usable map over the planned flight's; infinite if there is none."""
    usable_s, bound_s = result["time_to_usable_s"], result["flight_bound_s"]
    return math.inf if usable_s is None or bound_s is None else usable_s / bound_s


def format_result(result):
    settings = draw_settings(result["seed"])
    mission = (
        "{swarm_drones} drones, {building_floors} x {building_width_m} x {building_depth_m} m, "
        "{radio_channels} channels, {radio_frame_bytes} B, {radio_model} {radio_range_m} m, "
        "loss {radio_loss} x {radio_burst_frames}, drift {sensor_pose_drift_m}"
    ).format_map({key.replace(".", "_"): value for key, value in settings.items()})
    times = ", ".join(f"{key} {result[key]}" for key in REPORTED_KEYS[:3])
    line = f"{result['seed']}: ratio {compute_ratio(result):.1f}, {times} ({mission})"
    return "\n    ".join([line, *result["failures"]])


def print_summary(results):
    """Return the exit code."""
    ratios = [compute_ratio(result) for result in results]
    usable_count = sum(result["time_to_usable_s"] is not None for result in results)
    failed_count = sum(bool(result["failures"]) for result in results)
    print(
        f"{usable_count} of {len(results)} missions ({usable_count / len(results):.0%}) became "
        f"usable and stayed so. time_to_usable_s over flight_bound_s: median "
        f"{statistics.median(ratios):.2f}, worst {max(ratios):.2f}. {failed_count} had a failure."
    )
    return int(failed_count > 0)


def fly_missions(arguments):
    results = []
    with ThreadPoolExecutor(arguments.workers) as pool:
        seeds = range(arguments.first_seed, arguments.end_seed)
        # The largest swarms start first, so that the workers end together.
        seeds = sorted(seeds, key=lambda seed: -draw_settings(seed)["swarm.drones"])
        for future in as_completed(pool.submit(fly_mission, seed, arguments) for seed in seeds):
            results.append(future.result())
            print(format_result(results[-1]), flush=True)
            if arguments.results:
                with arguments.results.open("a") as file:
                    print(json.dumps(results[-1]), file=file)
    return print_summary(results)


def summarize_files(arguments):
    lines = [line for path in arguments.paths for line in path.read_text().splitlines()]
    results = sorted(map(json.loads, lines), key=lambda result: result["seed"])
    seeds = [result["seed"] for result in results]
    if not seeds or len(set(seeds)) < len(seeds):
        sys.exit(f"the results have the seeds {seeds}; expected at least one, and each only once")
    print(*map(format_result, results), sep="\n")
    return print_summary(results)


def print_command(arguments):
    print(shlex.join(["tilemesh", *build_command(arguments.seed, []), "--output", "DIR"]))


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    commands = parser.add_subparsers(required=True)

    fly = commands.add_parser("fly")
    fly.add_argument("first_seed", type=int)
    fly.add_argument("end_seed", type=int, help="excluded")
    fly.add_argument("--workers", type=int, default=1, help="missions that fly at once")
    fly.add_argument("--results", type=Path, help="append a JSON line for each mission")
    fly.add_argument("--output", type=Path, help="keep the run directories here")
    fly.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    fly.add_argument(
        "--stop-when-usable",
        action="store_true",
        help="faster, but does not show whether the map stays usable or whether data is lost",
    )
    fly.set_defaults(run_command=fly_missions)

    summarize = commands.add_parser("summarize")
    summarize.add_argument("paths", type=Path, nargs="+")
    summarize.set_defaults(run_command=summarize_files)

    show = commands.add_parser("show")
    show.add_argument("seed", type=int)
    show.set_defaults(run_command=print_command)

    arguments = parser.parse_args()
    if arguments.run_command is fly_missions and arguments.end_seed <= arguments.first_seed:
        parser.error(f"end_seed is {arguments.end_seed}; expected more than {arguments.first_seed}")
    return arguments


if __name__ == "__main__":
    parsed = parse_arguments()
    sys.exit(parsed.run_command(parsed))
