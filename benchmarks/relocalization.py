"""How soon, and how rightly, scouts verify a pose against an instant shared map.

python -m benchmarks.relocalization SCENARIO [--set KEY=VALUE]... [--seeds N...] [--mapped-s T]
    [--start restart|surveyed]

With `--start surveyed`, the error comes in flight, without a restart.
"""

import argparse
import math
from collections import defaultdict

import numpy as np

from testbed.localization.map_matches import MappedWorld
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.world import build_world

ERRORS = [(0, 0, 0), (0.5, 0, 5), (1.2, 0, 0), (2.5, 0, 0), (0, 0, 15), (0, 1, 0)]
ERRORS += [(5, 0, 0), (7.5, 0, 0), (0, 0, 40), (0, 0, 90), (0, 0, 180)]
ERRORS += [(0, 3, 0), (0, -3, 0), (0, 6, 0), (0, -6, 0)]
"""Horizontal metres, vertical metres and degrees. The later lists are beyond the search."""


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--set", action="append", default=[], dest="overrides")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--mapped-s", type=float, default=40)
    parser.add_argument("--start", default="restart")
    arguments, outcomes = parser.parse_args(), defaultdict(list)
    for seed in arguments.seeds:
        world = build_world(load_scenario(arguments.scenario, arguments.overrides, seed))
        mapped, random = MappedWorld(world, arguments.mapped_s), np.random.default_rng(seed)
        for node_id in mapped.scout_ids[:: max(1, len(mapped.scout_ids) // 8)]:
            error_s = arguments.mapped_s + random.uniform(0, 20)
            for error in ERRORS:
                azimuth = random.integers(8) * math.tau / 8
                offset_m = error[0] * math.cos(azimuth), error[0] * math.sin(azimuth), error[1]
                outcome = mapped.fly_scout(node_id, arguments.start, error_s, offset_m, error[2])
                outcomes[error].append(outcome)
    for error, rows in outcomes.items():
        delays_s, errors_m, errors_deg, is_shifted = np.array(rows).T
        is_verified = np.isfinite(delays_s)
        is_wrong = is_verified & ((errors_m > 0.6) | (errors_deg > 4))
        is_right = is_verified & ~is_wrong
        line = f"{error}: right {is_right.sum()}, unverified {(~is_verified).sum()}, "
        line += f"wrong {(is_wrong & (delays_s > 0)).sum()}, "
        line += f"unnoticed {(is_wrong & (delays_s == 0)).sum()}, shifted {is_shifted.sum():.0f}"
        if is_right.any():
            line += f"; p50 and p90: {np.quantile(delays_s[is_right], (0.5, 0.9)).round(1)} s, "
            line += f"{np.quantile(errors_m[is_right], (0.5, 0.9)).round(2)} m, "
            line += f"{np.quantile(errors_deg[is_right], (0.5, 0.9)).round(1)} degrees"
        print(line)


if __name__ == "__main__":
    main()
