"""Flies the exploration policy with the real sensor and airframe, on an ideal mesh.

A SCENARIO is a file, a packaged name, or a generated building, which each seed draws anew: flats,
office, windows, home, warehouse, ruin, tunnels, corridor, railing, rebar or cables.

    python -m benchmarks.exploration field --seeds 1 2 3 --set building.collapse=0
    python -m benchmarks.exploration flats site.toml --stop-when-explored --pictures runs/pictures
"""

import argparse
import itertools
import math
import tempfile
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure

from testbed.exploration.buildings import SITES
from testbed.exploration.coverage import Coverage
from testbed.exploration.swarm import Swarm
from tilemesh.evaluation.parallel import map_in_workers
from tilemesh.protocol.hardware import FlightPhase
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.world import build_world

PACKET_AIR_BYTES, AIR_PER_BYTE = 130, 2.2
"""What one hop costs on the real mesh at 30% loss."""
_WALL_HEIGHTS_M = 0.9, 1.9


def create_world(name, seed, overrides):
    overrides = [*overrides, f"seed={seed}"]
    if name not in SITES:
        return build_world(load_scenario(name, overrides))
    with tempfile.TemporaryDirectory() as directory:
        return build_world(SITES[name](seed).load_scenario(directory, *overrides))


def format_result(swarm, coverage, planned_s):
    explored_s, drones = coverage.measure_explored_times(), swarm.list_drones()
    flying_count = sum(node.get_flight_state().phase is FlightPhase.FLYING for node in drones)
    air_bytes = sum(PACKET_AIR_BYTES + AIR_PER_BYTE * size for size in swarm.message_sizes)
    air_bytes += swarm.broadcast_air_bytes.total()
    frame_count = sum(len(node.captures) for node in swarm.launched_nodes)
    return (
        f"explored {max(explored_s):.0f} s (floors' mean {np.mean(explored_s):.0f}, "
        f"planned {planned_s:.0f}), recall {coverage.measure_min_recall():.3f}, "
        f"{len(swarm.collision_times_s)} of {swarm.plan.drone_count} collided; at {swarm.t:.0f} s "
        f"{flying_count} fly and {sum(not node.get_uplink() for node in drones)} are cut off; "
        f"{len(swarm.message_sizes)} messages, {air_bytes / 1e6:.2f} MB of air, "
        f"{swarm.operation_count / frame_count / 1e6:.2f} MFLOP per frame"
    )


def draw_floors(swarm, coverage, path):
    """Draw each floor's walls in black, its unseen surface in red, and the trajectories."""
    levels_m, points = swarm.plan.floor_levels_m, coverage.truth.reference.positions
    is_unseen = np.isinf(coverage.measure_seen_times())
    column_count = min(len(levels_m), 3)
    row_count = math.ceil(len(levels_m) / column_count)
    figure = Figure(figsize=(6 * column_count, 6 * row_count), layout="constrained")
    for floor, level_m in enumerate(levels_m):
        axes = figure.add_subplot(row_count, column_count, floor + 1, aspect="equal")
        axes.set_title(f"Floor {floor}")
        is_on_floor = np.digitize(points[:, 2], levels_m[1:]) == floor
        is_wall = np.digitize(points[:, 2] - level_m, _WALL_HEIGHTS_M) == 1
        axes.scatter(*points[is_wall, :2].T, s=3, c="black")
        axes.scatter(*points[is_on_floor & is_unseen, :2].T, s=4, c="red", alpha=0.4)
        for node in swarm.launched_nodes:
            track = np.reshape([capture.position for capture in node.captures], (-1, 3))
            track[np.digitize(track[:, 2], levels_m[1:]) != floor] = np.nan
            axes.plot(*track[:, :2].T, linewidth=0.8)
    path.parent.mkdir(parents=True, exist_ok=True)
    figure.savefig(path, dpi=80)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", metavar="SCENARIO")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--set", action="append", default=[], dest="overrides")
    parser.add_argument("--until-s", type=float, help="default: the scenario's duration_s")
    parser.add_argument("--stop-when-explored", action="store_true", help="default: at rest")
    parser.add_argument("--pictures", type=Path, metavar="DIR", help="draw each run's floors")
    arguments = parser.parse_args()

    def run_job(job):
        name, seed = job
        swarm = Swarm(create_world(name, seed, arguments.overrides))
        coverage, timeout_s = Coverage(swarm), arguments.until_s or swarm.world.scenario.duration_s
        if arguments.stop_when_explored:
            coverage.fly_until_explored(timeout_s)
        else:
            swarm.run_until(
                lambda: swarm.is_at_rest() and all(n.get_uplink() for n in swarm.list_drones()),
                timeout_s,
            )
        if arguments.pictures:
            draw_floors(swarm, coverage, arguments.pictures / f"{Path(name).stem}-{seed}.png")
        planned_s = coverage.truth.compute_flight_bound() or math.inf
        counts = len(swarm.collision_times_s), swarm.plan.drone_count
        figures = max(coverage.measure_explored_times()), planned_s, *counts
        return format_result(swarm, coverage, planned_s), figures

    jobs, rows = list(itertools.product(arguments.scenarios, arguments.seeds)), {}
    for (name, seed), (line, figures) in zip(jobs, map_in_workers(run_job, jobs), strict=True):
        print(f"{name}, seed {seed}: {line}", flush=True)
        rows.setdefault(name, []).append(figures)
    for name, figures in rows.items():
        explored_s, planned_s, collision_counts, drone_counts = np.transpose(figures)
        print(
            f"{name}: median {np.median(explored_s):.0f} s, worst {explored_s.max():.0f} s, "
            f"planned {np.median(planned_s):.0f} s; "
            f"{collision_counts.sum():.0f} of {drone_counts.sum():.0f} collided"
        )


if __name__ == "__main__":
    main()
