"""How soon later sorties correct a shared placement error, and whether the errors add up.

    python -m benchmarks.placement_errors SCENARIO [--set KEY=VALUE]... [--seed N] [--sorties N]

Planned scouts write to an instant shared map. Every sortie has the same error of 0.5 m and 5
degrees, which is the case in which the map would move most.
"""

import argparse

import numpy as np

from testbed.localization.map_matches import MappedWorld
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.world import build_world


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--set", action="append", default=[], dest="overrides")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--sorties", type=int, default=5)
    parser.add_argument("--flight-s", type=float, default=60)
    arguments = parser.parse_args()
    world = build_world(load_scenario(arguments.scenario, arguments.overrides, arguments.seed))
    mapped = MappedWorld(world, arguments.flight_s)
    print(f"first map: {mapped.measure_precision():.2%} within 0.15 m")
    for _ in range(arguments.sorties):
        frames = mapped.fly_sortie((0.4, 0.3, 0), 5, arguments.flight_s)
        verified = frames[frames.is_verified]
        delays_s = [verified.flown_s[verified.node_id == n].min() for n in set(verified.node_id)]
        print(
            f"{len(delays_s)} of {len(mapped.scout_ids)} verified after p50, p90 "
            f"{np.quantile(delays_s, (0.5, 0.9)).round(1)} s; error p50, p90, max "
            f"{np.quantile(verified.error_m, (0.5, 0.9, 1)).round(2)} m, "
            f"{(verified.error_m < verified.radius_m).mean():.0%} within the radius; "
            f"map {mapped.measure_precision():.2%} within 0.15 m",
            flush=True,
        )


if __name__ == "__main__":
    main()
