"""Measures hot tiles, the loss of replicas and attrition. Every run is also independently checked.

python -m benchmarks.fault_missions hot-tiles pollard --set duration_s=240
python -m benchmarks.fault_missions failover demo --at-s 30 --set merge.send_redundant=true
python -m benchmarks.fault_missions attrition demo --seeds 30

Prints one line for each mission. The exit code is 1 if any misses a criterion.
"""

import argparse
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor, as_completed
from itertools import combinations
from pathlib import Path

from testbed.missions.attrition import measure_attrition
from testbed.missions.failover import measure_failover
from testbed.missions.hot_tiles import (
    HOT_TILE_OVERRIDES,
    create_resending_options,
    measure_hot_tiles,
)
from tilemesh.runtime.processes.launcher import launch
from tilemesh.runtime.simulator.simulator import simulate
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.world import build_world

DRIVERS = {"simulate": simulate, "run": launch}


def create_world(arguments, overrides):
    scenario = load_scenario(arguments.scenario, [*overrides, *arguments.set], arguments.seed)
    return build_world(scenario)


def run_hot_tiles(arguments, output_directory, max_base_age):
    world = create_world(arguments, [*HOT_TILE_OVERRIDES, f"merge.max_base_age={max_base_age}"])
    DRIVERS[arguments.mode](
        world, output_directory, create_resending_options(arguments.resend_share)
    )
    return measure_hot_tiles(world, output_directory)


def run_failover(arguments, output_directory, kind, *replica_ids):
    fault = f'faults=[{{at_s={arguments.at_s}, kind="{kind}", duration_s=60}}]'
    return measure_failover(create_world(arguments, [fault]), output_directory, *replica_ids)


def list_hot_tile_missions(arguments):
    return {f"max_base_age-{age}": (run_hot_tiles, age) for age in arguments.ages}


def list_failover_missions(arguments):
    replica_ids = arguments.replicas
    if replica_ids is None:
        replica_ids = range(1, len(create_world(arguments, []).flight_plan.stations))
    return {
        "-".join(map(str, (kind, *lost_ids))): (run_failover, kind, *lost_ids)
        for kind in arguments.kinds
        for lost_ids in combinations(replica_ids, arguments.count)
    }


def run_attrition(arguments, output_directory, seed):
    scenario = load_scenario(arguments.scenario, arguments.set)
    count, spread_s = round(arguments.share * scenario.swarm.drones), 0.8 * scenario.duration_s
    fault = f'{{at_s=5, spread_s={spread_s}, kind="destroy", target="drones", count={count}}}'
    overrides = [*arguments.set, f"faults=[{fault}]"]
    world = build_world(load_scenario(arguments.scenario, overrides, seed))
    return measure_attrition(world, output_directory)


def list_attrition_missions(arguments):
    seeds = range(arguments.seed or 1, (arguments.seed or 1) + arguments.seeds)
    return {f"seed-{seed}": (run_attrition, seed) for seed in seeds}


def parse_arguments():
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("scenario")
    common.add_argument("--seed", type=int)
    common.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    common.add_argument("--workers", type=int, default=1, help="missions that fly at once")
    common.add_argument("--output", type=Path, help="keep the run directories here")
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    commands = parser.add_subparsers(required=True)

    hot_tiles = commands.add_parser("hot-tiles", parents=[common])
    hot_tiles.add_argument("--ages", type=int, nargs="+", default=[16, 4])
    hot_tiles.add_argument("--mode", choices=DRIVERS, default="simulate")
    hot_tiles.add_argument(
        "--resend-share", type=float, default=0.15, help="share of deltas that are sent twice"
    )
    hot_tiles.set_defaults(list_missions=list_hot_tile_missions)

    failover = commands.add_parser("failover", parents=[common])
    failover.add_argument("--at-s", type=int, required=True, help="the fault's mission time")
    failover.add_argument("--replicas", type=int, nargs="+", help="node ids; default: each in turn")
    kinds = ["crash", "destroy"]
    failover.add_argument("--kinds", nargs="+", choices=kinds, default=kinds)
    failover.add_argument("--count", type=int, choices=[1, 2], default=1, help="lost at once")
    failover.set_defaults(list_missions=list_failover_missions)

    attrition = commands.add_parser("attrition", parents=[common])
    attrition.add_argument("--seeds", type=int, default=30, help="how many, from --seed on")
    attrition.add_argument("--share", type=float, default=0.2, help="of the drones destroyed")
    attrition.set_defaults(list_missions=list_attrition_missions)
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    failed_count = 0
    with tempfile.TemporaryDirectory() as temporary, ProcessPoolExecutor(arguments.workers) as pool:
        directory = arguments.output or Path(temporary)
        names = {
            pool.submit(run_mission, arguments, directory / name, *parameters): name
            for name, (run_mission, *parameters) in arguments.list_missions(arguments).items()
        }
        for future in as_completed(names):
            result = future.result()
            failures = result.list_failures()
            failed_count += bool(failures)
            verdict = f"FAILED {failures}" if failures else "ok"
            print(f"{names[future]}: {verdict}: {result}", flush=True)
    return 1 if failed_count else 0


if __name__ == "__main__":
    sys.exit(main())
