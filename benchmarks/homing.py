"""Recalls an exploring swarm on an ideal mesh, and measures the flights home.

A SCENARIO is as for `benchmarks.exploration`. No localizer corrects a drift.

    python -m benchmarks.homing field-demo office --seeds 1 2 3 --at-s 150
    python -m benchmarks.homing field-demo --set 'faults=[{kind="collapse", at_s=155, floors=[1]}]'
"""

import argparse
import itertools

import numpy as np

from benchmarks.exploration import create_world
from testbed.exploration.flights import are_all_home, list_returned
from testbed.exploration.swarm import Swarm
from tilemesh.evaluation.parallel import map_in_workers
from tilemesh.exploration.homing.schedule import estimate_return_s
from tilemesh.protocol.flight_order import FlightOrder

_TIMEOUT_S = 400


def measure_recall(name, seed, at_s, overrides):
    """Return a line of text, and the counts of recalled, returned, late and collided drones."""
    swarm = Swarm(create_world(name, seed, ["swarm.flight_time_s=2000", *overrides]))
    swarm.run_until(lambda: False, at_s)
    drones, earlier_collision_count = swarm.list_drones(), len(swarm.collision_times_s)
    remaining_s = {node: node.get_flight_state().remaining_s for node in drones}
    reserves_s = {
        node: estimate_return_s(swarm.plan, node.get_position(), node.navigation.table)
        for node in drones
    }
    swarm.issue_order(FlightOrder.RETURN)
    swarm.run_until(lambda: are_all_home(swarm), _TIMEOUT_S)
    returned = list_returned(swarm)
    flights_s = [remaining_s[node] - node.get_flight_state().remaining_s for node in returned]
    shares = np.divide(flights_s, [reserves_s[node] for node in returned])
    collision_count = len(swarm.collision_times_s) - earlier_collision_count
    line = (
        f"{len(returned)} of {len(drones)} home after {swarm.t - at_s:.0f} s, "
        f"{collision_count} collided; flights of {np.median(flights_s):.0f} s in the median and "
        f"{max(flights_s):.0f} s at worst, or {np.median(shares):.2f} and {max(shares):.2f} "
        "times the reserve"
    )
    return line, (len(drones), len(returned), int((shares > 1).sum()), collision_count)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", metavar="SCENARIO")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--at-s", type=float, default=150, help="the time of the recall")
    parser.add_argument("--set", action="append", default=[], dest="overrides")
    arguments = parser.parse_args()
    overrides = [f"duration_s={arguments.at_s + _TIMEOUT_S}", *arguments.overrides]
    jobs, totals = list(itertools.product(arguments.scenarios, arguments.seeds)), np.zeros(4, int)
    results = map_in_workers(lambda job: measure_recall(*job, arguments.at_s, overrides), jobs)
    for (name, seed), (line, counts) in zip(jobs, results, strict=True):
        print(f"{name}, seed {seed}: {line}", flush=True)
        totals += counts
    print("{} recalled, {} home, {} of them beyond their reserve, {} collided".format(*totals))


if __name__ == "__main__":
    main()
