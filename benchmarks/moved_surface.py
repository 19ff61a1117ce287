"""Measures how much of a moved floor or ceiling reaches the tablet, and what it announces.

    python -m benchmarks.moved_surface OUTPUT_DIRECTORY --seeds 1 2 3 [--sinks] [--rubble]

Two slabs fall on the floor of a hall, or two parts of it sink, and a part of the ceiling sags. With
`--rubble`, the tops of two heaps move instead.
"""

import argparse
from pathlib import Path

import numpy as np

from testbed.missions.moved_surface import (
    CHANGE_S,
    ChangingWorld,
    draw_boxes,
    measure_moved_fraction,
    measure_rubble_error,
    read_level_triangles,
)
from tilemesh.runtime.simulator.simulator import simulate
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.tablet_map import TabletMap


def run_seed(arguments, seed):
    directory, random = arguments.output_directory / str(seed), np.random.default_rng(seed)
    floor_m = float(random.uniform(0.2, 3.1))
    boxes = draw_boxes(random, floor_m, arguments.move_m)
    if arguments.sinks:
        boxes[:2] = [(*box[:5], floor_m - arguments.move_m) for box in boxes[:2]]
    if not directory.exists():
        overrides = f"seed={seed}", *arguments.overrides
        simulate(ChangingWorld(floor_m, boxes, *overrides, is_rubble=arguments.rubble), directory)
    triangles = read_level_triangles(directory)
    if arguments.rubble:
        earlier = read_level_triangles(directory, CHANGE_S)
        before = [measure_rubble_error(earlier, box, 0) for box in boxes[:2]]
        after = [measure_rubble_error(triangles, box, box[5] - floor_m) for box in boxes[:2]]
        result = (
            f"median, p90 error {np.round(before, 2).tolist()} -> {np.round(after, 2).tolist()}"
        )
    else:
        fractions = [min(measure_moved_fraction(triangles, box, floor_m), 1) for box in boxes]
        result = f"found {np.round(fractions, 2)}"
    tablet_map = TabletMap(find_tablet_directory(directory))
    changes = tablet_map.list_changes(tablet_map.archive.read_snapshot())
    notices = [f"{change.kind} {change.area_m2} m2 at {change.minimum}" for change in changes]
    return f"seed {seed}: {result}; announced {notices}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--move-m", type=float, default=0.1)
    parser.add_argument("--sinks", action="store_true")
    parser.add_argument("--rubble", action="store_true")
    parser.add_argument("--set", dest="overrides", action="append", default=[])
    arguments = parser.parse_args()
    for seed in arguments.seeds:
        print(run_seed(arguments, seed), flush=True)


if __name__ == "__main__":
    main()
