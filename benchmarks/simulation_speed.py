"""The speed of a driver alone, without set-up and scoring, in each 20 s of a mission.

python benchmarks/simulation_speed.py field DIR --workers 8 --until 160
"""

import argparse
import resource
import time

import tilemesh.cli  # noqa: F401  Limits OpenBLAS to one thread.
from tilemesh.evaluation.precompilation import precompile_kernels
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.processes.launcher import launch
from tilemesh.runtime.simulator.simulator import simulate
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.world import build_world


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("output_directory")
    parser.add_argument("--seed", type=int)
    parser.add_argument("--workers", type=int, default=1, help="0 runs real processes")
    parser.add_argument("--until", type=float, default=160, help="mission seconds")
    arguments = parser.parse_args()
    world = build_world(load_scenario(arguments.scenario, seed=arguments.seed))
    precompile_kernels()
    marks = []

    def print_speed(t, telemetry):
        if not marks or t >= marks[-1][0] + 20:
            marks.append((t, time.monotonic()))
            if len(marks) > 1:
                (start_s, start_wall_s), (_, wall_s) = marks[-2:]
                print(
                    f"{t:5.0f} s: speed {(t - start_s) / (wall_s - start_wall_s):.2f}", flush=True
                )
        return t >= arguments.until

    options = RunOptions(monitor=print_speed, worker_count=max(1, arguments.workers))
    users = resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN
    before_s = [sum(resource.getrusage(user)[:2]) for user in users]
    run = (simulate if arguments.workers else launch)(world, arguments.output_directory, options)
    own_s, children_s = (
        (sum(resource.getrusage(user)[:2]) - start_s) / run.end_s
        for user, start_s in zip(users, before_s, strict=True)
    )
    print(f"speed {run.speed}; CPU-s per mission s: {own_s:.2f} here, {children_s:.2f} in children")


if __name__ == "__main__":
    main()
