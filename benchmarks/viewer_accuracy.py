"""Checks the tablet's floor plans and routes against the true buildings of finished runs.

python -m benchmarks.viewer_accuracy RUN_DIRECTORY... [--at-s T...] [--target-count N]

Targets are random positions that the body can walk to in the true building, whatever the map
shows there. Each run keeps its targets at all times.
"""

import argparse
import functools
import math
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path

import numpy as np

from testbed.walkable_space import RAY_OFFSET_M, list_reachable_points
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.floor_plan import UPRIGHT_HEADROOM_M, Space
from tilemesh.viewer.routing import BodySize
from tilemesh.viewer.stairs import find_stairs
from tilemesh.viewer.tablet_map import TabletMap
from tilemesh.world.raycast import RayCaster
from tilemesh.world.world import load_building

TOLERANCE_M = 0.15
STEP_M = 0.4
"""Rays start this far above a mapped floor, and a true floor further below it is a drop."""
FALL_M = 0.75
CONSISTENCY_TARGET_COUNT = 10
BODIES = [BodySize("person", 0.5, 1.5), BodySize("person", 1.0, 1.8), BodySize("drone", 0.5, 0.5)]


def measure_columns(caster, positions):
    """Return, for mapped floor positions, the true floor's depth and the true headroom."""
    origins = positions + RAY_OFFSET_M + (0, 0, STEP_M)
    up = np.broadcast_to([0.0, 0.0, 1.0], origins.shape)
    down_m, up_m = caster.cast(origins, -up)[0], caster.cast(origins, up)[0]
    return down_m - STEP_M, down_m + up_m


def list_positions(tablet_map, plan, space):
    pixels = np.argwhere(plan.spaces == space)
    z = plan.floor.level_m + plan.elevation_m[tuple(pixels.T)]
    return np.column_stack([(pixels + 0.5) * plan.pixel_m + tablet_map.grid.origin[:2], z])


def check_plans(tablet_map, plans, caster):
    free, holes = (
        np.concatenate([list_positions(tablet_map, plan, space) for plan in plans])
        for space in (Space.FREE, Space.HOLE)
    )
    depths_m, headrooms_m = measure_columns(caster, free)
    return Counter(
        free=len(free),
        free_without_true_floor=int(np.sum(depths_m > STEP_M)),
        free_without_true_headroom=int(np.sum(headrooms_m < UPRIGHT_HEADROOM_M - TOLERANCE_M)),
        hole=len(holes),
        hole_with_true_floor=int(np.sum(measure_columns(caster, holes)[0] <= STEP_M)),
    )


def check_stairs(tablet_map, plans, caster):
    """Count the flights on the plans, and those under which the true surface has no treads."""
    counts, origin = Counter(), tablet_map.grid.origin[:2]
    for plan in plans:
        for flight in find_stairs(plan, origin):
            points = np.linspace(flight.bottom, flight.top, 60)[6:-6]
            elevations_m = plan.elevation_m[*((points - origin) / plan.pixel_m).astype(int).T]
            z_m = plan.floor.level_m + np.linspace(elevations_m[0], elevations_m[-1], len(points))
            true_z_m = z_m - measure_columns(caster, np.column_stack([points, z_m]))[0]
            is_flat = np.abs(np.diff(true_z_m)) < 1e-3
            has_treads = is_flat.mean() > 0.5 and len(set(true_z_m[1:][is_flat].round(2))) >= 3
            counts["with true treads" if has_treads else "without"] += 1
    return counts


def check_measurements(tablet_map, snapshot, caster):
    """Count the errors in the width of holes, tapped 0.2 m outside their true edges."""
    counts = Counter()
    for hole in caster.building.holes:
        floor = min(tablet_map.floors, key=lambda floor: abs(floor.level_m - hole.z))
        (x0, y0), (x1, y1) = hole.minimum_xy, hole.maximum_xy
        taps = [(x, (y0 + y1) / 2 + 0.01, hole.z) for x in (x0 - 0.2, x1 + 0.2)]
        inner_points = np.add(taps, [(0.3, 0, 0), (-0.3, 0, 0)])
        depths_m = measure_columns(caster, np.r_[taps, inner_points])[0]
        if depths_m[:2].max() < 0 and depths_m[2:].min() > FALL_M:  # Not a hinged panel.
            first, second = tablet_map.resolve_ends(snapshot, [floor, floor], taps)
            counts[round((second.position[0] - first.position[0] - (x1 - x0)) * 4) / 4] += 1
    return counts


def list_route_defects(route, body, caster):
    points = np.array(route.points)
    defects = []
    lifts_m = [0.0]
    if body.traveler == "person":
        depths_m, headrooms_m = measure_columns(caster, points)
        if depths_m.max() > STEP_M:
            defects.append(
                f"true floor over {FALL_M if depths_m.max() > FALL_M else STEP_M} m below"
            )
        defects += ["too low"] * bool((headrooms_m < body.height_m - TOLERANCE_M).any())
        lifts_m = [0.6, body.height_m - TOLERANCE_M]
    steps = np.diff(points, axis=0)
    lengths_m = np.linalg.norm(steps, axis=1)
    for lift_m in lifts_m if len(steps) else ():
        distances_m = caster.cast(
            points[:-1] + np.array([0, 0, lift_m]), steps / lengths_m[:, None]
        )[0]
        if (distances_m < lengths_m).any():
            return [*defects, "collides"]
    return defects


def draw_targets(caster, floors, body, target_count):
    """Return (floor, x, y) for up to `target_count` targets nearest to each floor's level."""
    points = list_reachable_points(caster, body.width_m, body.height_m)
    points = np.random.default_rng(0).permutation(points)
    indices = np.abs(points[:, 2:] - [floor.level_m for floor in floors]).argmin(axis=1)
    return [
        (floor, x, y)
        for floor in floors
        for x, y, _ in points[indices == floor.index][:target_count]
    ]


def check_run(run_directory, times_s, target_count):
    """Return {(time, subject): (counts, share of targets reached on each floor)}."""
    caster = RayCaster(load_building(RunDirectory(run_directory).read_scenario()))
    tablet_map = TabletMap(find_tablet_directory(run_directory))
    targets = {body: draw_targets(caster, tablet_map.floors, body, target_count) for body in BODIES}
    results = {}
    for at_s in times_s:
        snapshot = tablet_map.archive.read_snapshot(at_s)
        plans = [tablet_map.get_floor_plan(snapshot, floor) for floor in tablet_map.floors]
        results[at_s, "plan pixels"] = check_plans(tablet_map, plans, caster), []
        results[at_s, "stair flights"] = check_stairs(tablet_map, plans, caster), []
        results[at_s, "hole width errors"] = check_measurements(tablet_map, snapshot, caster), []
        for body in BODIES:
            counts, is_found = Counter(), defaultdict(list)
            for floor, x, y in targets[body]:
                route = tablet_map.find_route(snapshot, body, floor, x, y)
                counts[route.reason or "found"] += 1
                counts["flagged as beside a drop"] += bool(route.drop_stretches)
                counts["verified"] += route.is_verified
                if route.reason == "no_connection" and body.traveler == "person":
                    other = replace(body, crosses_bridges=True)
                    reason = tablet_map.find_route(snapshot, other, floor, x, y).reason
                    counts["of those, found over a bridge"] += reason is None
                is_found[floor.index].append(route.reason is None)
                if route.reason is None:
                    counts.update(list_route_defects(route, body, caster))
                    stated = BodySize(body.traveler, route.tightest.width_m, body.height_m)
                    if len(is_found[floor.index]) <= CONSISTENCY_TARGET_COUNT:
                        reason = tablet_map.find_route(snapshot, stated, floor, x, y).reason
                        counts["stated width has no route"] += reason is not None
            subject = f"{body.traveler} of {body.width_m} x {body.height_m} m"
            results[at_s, subject] = counts, list(map(np.mean, is_found.values()))
    return results


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directories", type=Path, nargs="+")
    parser.add_argument("--at-s", type=float, nargs="+", default=[math.inf])
    parser.add_argument("--target-count", type=int, default=100, help="on each floor")
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    check = functools.partial(
        check_run, times_s=arguments.at_s, target_count=arguments.target_count
    )
    with ProcessPoolExecutor(arguments.jobs) as executor:
        runs = list(executor.map(check, arguments.run_directories))
    for at_s, subject in runs[0]:
        counts, shares = zip(*(run[at_s, subject] for run in runs), strict=True)
        print(f"{at_s:g} s, {subject}: {dict(sum(counts, Counter()))}")
        if len(shares := np.concatenate(shares)):
            print(
                f"  reached {shares.mean():.1%}, on the worst floor {shares.min():.1%}; "
                f"{np.sum(shares < 0.95)} of {len(shares)} floors under 95%"
            )


if __name__ == "__main__":
    main()
