"""Checks the tablet's floor plans and routes against the true building of a finished run.

python benchmarks/viewer_accuracy.py RUN_DIRECTORY [--at-s T]
"""

import argparse
import math
from collections import Counter
from pathlib import Path

import numpy as np

from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.floor_plan import UPRIGHT_HEADROOM_M, Space
from tilemesh.viewer.routing import BodySize
from tilemesh.viewer.tablet_map import TabletMap
from tilemesh.world.raycast import RayCaster
from tilemesh.world.world import build_world

TOLERANCE_M = 0.15
STEP_M = 0.4
"""Rays start this far above a mapped floor, and a true floor further below it is a drop."""
FALL_M = 0.75
TARGETS_PER_FLOOR = 10
BODIES = [BodySize("person", 0.5, 1.5), BodySize("person", 1.0, 1.8), BodySize("drone", 0.5, 0.5)]


def measure_columns(caster, positions):
    """Return, for mapped floor positions, the true floor's depth and the true headroom."""
    # The lateral offset keeps rays off the edges between triangles, through which they can pass.
    origins = positions + np.array([0.0031, 0.0017, STEP_M])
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
    is_low = headrooms_m < UPRIGHT_HEADROOM_M - TOLERANCE_M
    print(f"free pixels: {len(free)}")
    print(f"  with no true floor within {STEP_M} m: {np.mean(depths_m > STEP_M):.3%}")
    print(f"  with too little true headroom: {np.mean(is_low):.3%}")
    print(f"hole pixels: {len(holes)}")
    print(f"  with a true floor: {np.mean(measure_columns(caster, holes)[0] <= STEP_M):.3%}")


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


def check_routes(tablet_map, snapshot, plans, caster):
    random = np.random.default_rng(0)
    targets = [
        (plan.floor, x, y)
        for plan in plans
        for x, y, _ in random.permutation(list_positions(tablet_map, plan, Space.FREE))[
            :TARGETS_PER_FLOOR
        ]
    ]
    for body in BODIES:
        outcomes = Counter()
        for target in targets:
            route = tablet_map.find_route(snapshot, body, *target)
            outcomes[route.reason or "found"] += 1
            if route.reason is None:
                outcomes.update(list_route_defects(route, body, caster))
        print(f"{body}, {len(targets)} free targets: {dict(outcomes)}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path)
    parser.add_argument("--at-s", type=float, default=math.inf)
    arguments = parser.parse_args()
    caster = RayCaster(build_world(RunDirectory(arguments.run_directory).read_scenario()).building)
    tablet_map = TabletMap(find_tablet_directory(arguments.run_directory))
    snapshot = tablet_map.archive.read_snapshot(arguments.at_s)
    plans = [tablet_map.get_floor_plan(snapshot, floor) for floor in tablet_map.floors]
    check_plans(tablet_map, plans, caster)
    check_routes(tablet_map, snapshot, plans, caster)


if __name__ == "__main__":
    main()
