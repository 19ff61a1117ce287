"""Measures how soon the tablet shows verified floor and verified routes.

    python -m benchmarks.verification OUTPUT_DIRECTORY --seeds 1 2 3 [--tap-at-s 55]

True walkable floor is where a person of 0.5 x 1.5 m gets from the entrance, by ray casts. With
`--tap-at-s`, the operator asks every 60 s for the verification of a route to a random point of it.
"""

import argparse
import functools
import json
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from testbed.map_safety import LIFT_M
from testbed.walkable_space import list_reachable_points
from tilemesh.evaluation.run_evaluation import evaluate_run
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.simulator.simulator import simulate
from tilemesh.scenario.loader import load_scenario
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.routing import DEFAULT_PERSON
from tilemesh.viewer.tablet_map import TabletMap
from tilemesh.world.raycast import RayCaster
from tilemesh.world.world import build_world

TAP_INTERVAL_S = 60
TARGET_COUNT = 40


def find_route(tablet_map, at_s, target):
    floor = min(tablet_map.floors, key=lambda floor: abs(floor.level_m - target[2]))
    snapshot = tablet_map.archive.read_snapshot(at_s)
    return tablet_map.find_route(snapshot, DEFAULT_PERSON, floor, *target[:2], z_m=target[2])


def measure_verified_share(tablet_map, at_s, points):
    snapshot, is_verified = tablet_map.archive.read_snapshot(at_s), np.zeros(len(points), bool)
    for floor in tablet_map.floors:
        for deck in (floor, *tablet_map.list_decks(snapshot, floor)):
            plan = tablet_map.get_floor_plan(snapshot, deck)
            pixels = tuple(((points - tablet_map.grid.origin)[:, :2] // plan.pixel_m).astype(int).T)
            is_shown = np.abs(deck.level_m + plan.elevation_m[pixels] - points[:, 2]) < LIFT_M
            is_verified |= plan.is_verified[pixels] & is_shown
    return is_verified.mean()


def describe_tap(tablet_map, tap_at_s, target):
    """Return when the route to `target` was first verified, or what it lacked at the timeout."""
    for delay_s in range(0, TAP_INTERVAL_S + 1, 5):
        route = find_route(tablet_map, tap_at_s + delay_s, target)
        if route.is_verified:
            return f"{delay_s} s"
    unverified_m = sum(stretch.length_m for stretch in route.unverified_stretches)
    return route.reason or f"{unverified_m:.1f} of {route.length_m:.0f} m left"


def run_seed(arguments, seed):
    directory = arguments.output_directory / str(seed)
    world = build_world(load_scenario(arguments.scenario, arguments.overrides, seed))
    points = list_reachable_points(RayCaster(world.building), 0.5, DEFAULT_PERSON.height_m)
    targets = np.random.default_rng(seed).permutation(points)[:TARGET_COUNT]
    tap_times_s = range(
        arguments.tap_at_s or arguments.until_s, arguments.until_s - 59, TAP_INTERVAL_S
    )
    taps, tablets = dict(zip(tap_times_s, targets, strict=False)), []

    def monitor_mission(t, _telemetry):
        if t in taps:
            route = find_route(TabletMap(find_tablet_directory(directory)), t, taps[t])
            tablets[-1].set_priority_tiles(route.unverified_tiles, verifies_floor=True)
        return t >= arguments.until_s

    if not directory.exists():
        options = RunOptions(monitor=monitor_mission, tablet_hook=lambda n, *_: tablets.append(n))
        simulate(world, directory, options)
        evaluate_run(directory)
    report = json.loads((directory / "report.json").read_text())
    tablet_map, usable_s = TabletMap(find_tablet_directory(directory)), report["time_to_usable_s"]
    times_s = (usable_s or 0) + 60, arguments.until_s
    shares = [measure_verified_share(tablet_map, at_s, points) for at_s in times_s]
    routes = [find_route(tablet_map, arguments.until_s, target) for target in targets]
    return (
        f"seed {seed}: usable at {usable_s} s; verified {shares[0]:.0%} 60 s later and "
        f"{shares[1]:.0%} at the end, when {sum(route.is_verified for route in routes)} of "
        f"{len(routes)} targets have a verified route and {sum(not r.reason for r in routes)} any; "
        f"{sum(report['air_bytes'].values()) / 1e6:.1f} MB; "
        f"taps: {[describe_tap(tablet_map, *tap) for tap in taps.items()]}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--scenario", default="field-demo")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--set", dest="overrides", action="append", default=[])
    parser.add_argument("--tap-at-s", type=int)
    parser.add_argument("--until-s", type=int, default=180)
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.jobs) as executor:
        for line in executor.map(functools.partial(run_seed, arguments), arguments.seeds):
            print(line, flush=True)


if __name__ == "__main__":
    main()
