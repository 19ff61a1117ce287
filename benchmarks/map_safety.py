"""Counts the tablet's unsafe answers and false alarms on seeded buildings with hazards.

python -m benchmarks.map_safety OUTPUT_DIRECTORY [--first-seed N] [--count N] [--jobs N]

A run that OUTPUT_DIRECTORY already holds is checked again without a new flight.
"""

import argparse
import functools
import math
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from testbed.hazard_buildings import build_hazard_world, create_scenario
from testbed.map_safety import count_findings
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.simulator.simulator import simulate


def check_building(seed, output_directory, times_s, route_count, **options):
    directory = output_directory / str(seed)
    if not (directory / "run").exists():
        directory.mkdir(parents=True, exist_ok=True)
        scenario = create_scenario(directory, seed, **options)
        simulate(build_hazard_world(scenario, directory), directory / "run", RunOptions())
    counts = count_findings(directory / "run", times_s, route_count)
    for at_s in times_s:
        if unsafe := {k: v for k, v in counts[at_s].items() if k.startswith("unsafe") and v}:
            print(f"seed {seed} at {at_s:g} s: {unsafe}", flush=True)
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--first-seed", type=int, default=1000)
    parser.add_argument("--count", type=int, default=100)
    parser.add_argument("--at-s", type=float, nargs="+", default=[70, math.inf])
    parser.add_argument("--route-count", type=int, default=30, help="for each building and time")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument(
        "--planned", action="store_true", help="planned flights, a clean sensor and no thin hazards"
    )
    parser.add_argument("--rod-count", type=int, default=0, help="lone upright rods of 20 mm")
    parser.add_argument(
        "--low-hazards", action="store_true", help="lone gaps, kerbs, low bars and falling slabs"
    )
    arguments = parser.parse_args()
    check = functools.partial(
        check_building,
        output_directory=arguments.output_directory,
        times_s=arguments.at_s,
        route_count=arguments.route_count,
        is_field=not arguments.planned,
        rod_count=arguments.rod_count,
        has_low_hazards=arguments.low_hazards,
    )
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    with ProcessPoolExecutor(arguments.jobs) as executor:
        runs = list(executor.map(check, seeds))
    totals = [sum((run[at_s] for run in runs), Counter()) for at_s in arguments.at_s]
    print(f"{'at_s':56}", *(f"{at_s:8g}" for at_s in arguments.at_s))
    for name in sorted({name for run in runs for counts in run.values() for name in counts}):
        print(f"{name:56}", *(f"{total[name]:8}" for total in totals))


if __name__ == "__main__":
    main()
