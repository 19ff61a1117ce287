"""How many sudden pose errors lone scouts notice, and how often they raise a false alarm.

    python -m benchmarks.pose_steps SCENARIO... [--set KEY=VALUE]... [--seeds N...] [--until-s T]

SCENARIO is as for `benchmarks.exploration`. The scouts share no map, and do not steer against
the error.
"""

import argparse
from collections import Counter

import numpy as np

from benchmarks.exploration import create_world
from testbed.localization.pose_steps import TIMEOUT_FRAMES, count_outcomes, list_flights


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+")
    parser.add_argument("--set", action="append", default=[], dest="overrides")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--until-s", type=float, default=80)
    parser.add_argument("--timeout-frames", type=int, default=TIMEOUT_FRAMES)
    arguments = parser.parse_args()
    for name in arguments.scenarios:
        counts = Counter()
        for seed in arguments.seeds:
            world, random = (
                create_world(name, seed, arguments.overrides),
                np.random.default_rng(seed),
            )
            for flight in list_flights(world, arguments.until_s):
                plan, frame_count = world.create_mission_plan(b""), arguments.timeout_frames
                counts.update(count_outcomes(plan, flight, random, timeout_frames=frame_count))
        print(f"{name}: {dict(counts)}", flush=True)


if __name__ == "__main__":
    main()
