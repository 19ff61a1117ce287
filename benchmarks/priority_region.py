"""Measures what a priority region gains, and what it costs the rest of the map.

python benchmarks/priority_region.py pollard --floor 9 --corners 24 24 40 40 --at-s 100

Flies the same simulated mission twice: once with the region marked at `--at-s`, and once without.
"""

import argparse
import functools
import math
import multiprocessing
import tempfile
from pathlib import Path

import numpy as np

from tilemesh.protocol.messages import Quality
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.simulator.simulator import simulate
from tilemesh.scenario.loader import load_scenario
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.floors import list_region_tiles
from tilemesh.viewer.tablet_map import TabletMap
from tilemesh.world.world import build_world

SHARE = 0.9


def list_tiles(tablet_map, arguments):
    floor = tablet_map.get_floor(arguments.floor)
    return list_region_tiles(tablet_map.grid, floor, arguments.corners[:2], arguments.corners[2:])


def run_scenario(arguments, directory, has_priority):
    """Return (t, m2 in the region, share of it at full quality, m2 elsewhere) for each second."""
    run_directory = directory / f"priority-{has_priority}"
    tablets = []

    def monitor_mission(t, _telemetry):
        if has_priority and t == arguments.at_s:
            tablet_map = TabletMap(find_tablet_directory(run_directory))
            tablets[-1].set_priority_tiles(list_tiles(tablet_map, arguments))
        return t >= arguments.until_s

    scenario = load_scenario(arguments.scenario, arguments.overrides, arguments.seed)
    options = RunOptions(monitor=monitor_mission, tablet_hook=lambda node, *_: tablets.append(node))
    simulate(build_world(scenario), run_directory, options)
    tablet_map = TabletMap(find_tablet_directory(run_directory))
    tiles = set(list_tiles(tablet_map, arguments))
    rows = []
    for t in range(arguments.at_s, arguments.until_s + 1):
        views = tablet_map.archive.read_snapshot(t).views
        areas = {tile: tablet_map.get_geometry(view).evidence_m2 for tile, view in views.items()}
        inside = tiles & views.keys()
        inside_m2 = sum(areas[tile] for tile in inside)
        full_count = sum(views[tile].quality == Quality.FULL for tile in inside)
        rows.append((t, inside_m2, full_count / len(tiles), sum(areas.values()) - inside_m2))
    return np.array(rows)


def find_time(rows, column, threshold):
    return min(rows[rows[:, column] >= threshold, 0], default=math.inf)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--floor", type=int, required=True)
    parser.add_argument("--corners", type=float, nargs=4, required=True, help="x0 y0 x1 y1")
    parser.add_argument("--at-s", type=int, default=100)
    parser.add_argument("--until-s", type=int, default=300)
    parser.add_argument("--seed", type=int)
    parser.add_argument("--set", dest="overrides", action="append", default=[])
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, multiprocessing.Pool(2) as pool:
        runs = pool.map(functools.partial(run_scenario, arguments, Path(directory)), [False, True])
    inside_m2, outside_m2 = (max(rows[-1, column] for rows in runs) for column in (1, 3))
    print(f"Mission time at which the tablet holds {SHARE:.0%} (inf: not by --until-s)")
    for name, rows in zip(("without priority", "with priority"), runs, strict=True):
        print(
            f"{name}: of the region's surface {find_time(rows, 1, SHARE * inside_m2):g} s, "
            f"of its tiles at full quality {find_time(rows, 2, SHARE):g} s, "
            f"of the other surface {find_time(rows, 3, SHARE * outside_m2):g} s; "
            f"mean share of the region's surface {rows[:, 1].mean() / inside_m2:.1%}"
        )


if __name__ == "__main__":
    main()
