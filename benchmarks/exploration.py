"""Flies the exploration policy with the real sensor and airframe, on an ideal mesh.

SCENARIO may also name a generated building, which each seed draws anew: office, home, railing,
rebar, cables or corridor.

    python -m benchmarks.exploration field --seeds 1 2 3 --set building.collapse=0
"""

import argparse
import math
import tempfile

import numpy as np

from testbed.exploration.buildings import SITES
from testbed.exploration.swarm import Swarm
from tilemesh.evaluation.parallel import map_in_workers
from tilemesh.evaluation.scoring import thresholds
from tilemesh.evaluation.scoring.ground_truth import GroundTruth
from tilemesh.evaluation.scoring.lattice import create_cell_lattice
from tilemesh.evaluation.scoring.point_set import THINNING_M, PointSet
from tilemesh.evaluation.scoring.ray_tracing import RayTracer
from tilemesh.protocol.hardware import FlightPhase
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.world import build_world

PACKET_AIR_BYTES, AIR_PER_BYTE = 130, 2.2
"""What one hop costs on the real mesh at 30% loss."""


def create_world(name, seed, overrides):
    overrides = [*overrides, f"seed={seed}"]
    if name not in SITES:
        return build_world(load_scenario(name, overrides))
    with tempfile.TemporaryDirectory() as directory:
        return build_world(SITES[name](seed).load_scenario(directory, *overrides))


def measure_seen_times(swarm, reference):
    """Return when a scout's frame first held each reference point."""
    world, points = swarm.world, PointSet(reference.voxels)
    tracer = RayTracer(world.building.bounds, create_cell_lattice(world.grid), holes=())
    scouts = swarm.launched_nodes[swarm.plan.replica_count + 1 :]
    captures = [(capture, node.node_id) for node in scouts for capture in node.captures]
    frames = (
        (capture.t, capture.render_frame(world, node_id, noisy=False))
        for capture, node_id in sorted(captures, key=lambda item: item[0].t)
    )
    points.add_points(tracer.trace_frames(frames).points)
    return points.find_first_seen(reference.positions, THINNING_M)


def find_explored_times(seen_s, zones):
    """Return, by floor, when enough of its surface and detail was seen for a usable map."""

    def find_time(mask, share):
        return np.quantile(seen_s[mask], share, method="inverted_cdf") if mask.any() else 0

    return [
        max(
            find_time(zones // 2 == floor, thresholds.MIN_SURFACE_SCORE),
            find_time(zones == 2 * floor + 1, thresholds.MIN_DETAIL_SCORE),
        )
        for floor in np.unique(zones // 2)
    ]


def format_result(swarm, seen_s, zones, planned_s):
    explored_s = find_explored_times(seen_s, zones)
    recall = min(np.isfinite(seen_s[zones // 2 == floor]).mean() for floor in np.unique(zones // 2))
    drones = swarm.list_drones()
    flying_count = sum(node.get_flight_state().phase is FlightPhase.FLYING for node in drones)
    air_bytes = sum(PACKET_AIR_BYTES + AIR_PER_BYTE * size for size in swarm.message_sizes)
    air_bytes += swarm.broadcast_air_bytes.total()
    frame_count = sum(len(node.captures) for node in swarm.launched_nodes)
    return (
        f"explored {max(explored_s):.0f} s (floors' mean {np.mean(explored_s):.0f}, "
        f"planned {planned_s or math.inf:.0f}), recall {recall:.3f}, "
        f"{len(swarm.collision_times_s)} of {swarm.plan.drone_count} collided; at {swarm.t:.0f} s "
        f"{flying_count} fly and {sum(not node.get_uplink() for node in drones)} are cut off; "
        f"{len(swarm.message_sizes)} messages, {air_bytes / 1e6:.2f} MB of air, "
        f"{swarm.operation_count / frame_count / 1e6:.2f} MFLOP per frame"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--set", action="append", default=[], dest="overrides")
    parser.add_argument("--until-s", type=float, help="default: the scenario's duration_s")
    arguments = parser.parse_args()

    def run_seed(seed):
        world = create_world(arguments.scenario, seed, arguments.overrides)
        truth, swarm = GroundTruth(world), Swarm(world)
        swarm.run_until(
            lambda: swarm.is_at_rest() and all(node.get_uplink() for node in swarm.list_drones()),
            arguments.until_s or world.scenario.duration_s,
        )
        seen_s = measure_seen_times(swarm, truth.reference)
        return format_result(swarm, seen_s, truth.reference_zones, truth.compute_flight_bound())

    results = map_in_workers(run_seed, arguments.seeds)
    for seed, result in zip(arguments.seeds, results, strict=True):
        print(f"seed {seed}: {result}", flush=True)


if __name__ == "__main__":
    main()
