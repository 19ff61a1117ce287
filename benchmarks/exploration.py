"""Flies the exploration policy with the real sensor and airframe, but no radio and no mapping.

Scouts gossip with one ideal relay, whose knowledge is `--delay-s` old. Only `destroy` faults apply.

    python benchmarks/exploration.py field --seeds 1 2 3 --set building.collapse=0
"""

import argparse
import heapq
import math
import random
import time
from collections import Counter, deque
from types import SimpleNamespace

import numpy as np

from tilemesh.evaluation.parallel import map_in_workers
from tilemesh.evaluation.scoring import thresholds
from tilemesh.evaluation.scoring.ground_truth import GroundTruth
from tilemesh.evaluation.scoring.lattice import create_cell_lattice
from tilemesh.evaluation.scoring.point_set import THINNING_M, PointSet
from tilemesh.evaluation.scoring.ray_tracing import RayTracer
from tilemesh.exploration.contact import Links
from tilemesh.exploration.knowledge import Knowledge
from tilemesh.exploration.navigator import Navigator
from tilemesh.model.kernel import ignore_operations
from tilemesh.nodes.navigation import navigation
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.motion.drone import Capture, Drone
from tilemesh.world.world import build_world


class Swarm:
    def __init__(self, world, delay_s):
        self.world, self.plan, self.delay_s = world, world.create_mission_plan(bytes(32)), delay_s
        self.relay, self.reports = Knowledge(self.plan, ignore_operations), deque()
        self.captures, self.collisions, self.landing_times_s = [], [], {}
        self.operation_count, self.policy_s = 0, 0.0
        tablet = SimpleNamespace(
            node_id=0, position=self.plan.entrance, distance_m=0, tablet_cost=0
        )
        self.links = Links([tablet], tablet)
        self.node_ids = range(1, self.plan.drone_count + 1)
        self.random = random.Random(world.scenario.seed)
        self.destruction_times_s = {
            node_id: fault.at_s + self.random.uniform(0, fault.spread_s)
            for fault in world.scenario.faults
            if fault.kind == "destroy"
            for node_id in self.random.sample(self.node_ids, min(fault.count, len(self.node_ids)))
        }
        self.navigators = {}

    def charge_operations(self, operation_count):
        self.operation_count += operation_count

    def run_until(self, end_s):
        for t in heapq.merge(*map(self.fly_drone, self.node_ids)):
            if t > end_s:
                break

    def fly_drone(self, node_id):
        """Yield the time of each frame before handling it."""

        def record_capture(record):
            if isinstance(record, Capture):
                self.captures.append((node_id, record))

        drone = Drone(self.world, node_id, emit=record_capture)
        knowledge = Knowledge(self.plan, self.charge_operations)
        generator = random.Random(self.random.random())
        gossip_s, gossip_count = drone.next_frame_s, 0
        self.navigators[node_id] = navigator = Navigator(
            node_id,
            self.plan,
            knowledge,
            generator,
            self.charge_operations,
            gossip_s,
            self.plan.entrance,
            False,
        )
        while (t := drone.next_frame_s) < self.destruction_times_s.get(node_id, math.inf):
            yield t
            frame, position = drone.pop_frame(t), drone.estimate_position(t)
            start_s = time.process_time()
            command = navigator.update(t, position, drone.get_flight_state(t), self.links, False)
            command = command or navigator.handle_frame(t, frame)
            if t >= gossip_s:
                gossip_s, gossip_count = (
                    t + navigation.SCOUT_GOSSIP_INTERVAL_S - 0.01,
                    gossip_count + 1,
                )
                focus = None if gossip_count % 3 else navigator.goal
                self.exchange_gossip(
                    t, node_id, knowledge, focus or knowledge.grid.find_sector(position)
                )
            self.policy_s += time.process_time() - start_s
            if command and command.waypoint is None:
                self.landing_times_s[node_id] = t
                return
            if command:
                drone.set_waypoint(t, *command)
        if math.isinf(t) and drone.collision_s < math.inf:
            self.collisions.append((node_id, drone.collision_s))

    def exchange_gossip(self, t, node_id, knowledge, focus):
        self.reports.append((t + self.delay_s, knowledge.create_report(t, node_id)))
        while self.reports and self.reports[0][0] <= t:
            self.relay.merge_update(t, self.reports.popleft()[1])
        digest = knowledge.create_digest(focus, navigation.SCOUT_DIGEST_PAGE_COUNT)
        knowledge.merge_update(t, self.relay.answer_digest(t, digest))


def measure_seen_times(swarm, truth):
    """Return when a scout's frame first held each reference point."""
    world, points = swarm.world, PointSet(truth.reference.voxels)
    tracer = RayTracer(world.building.bounds, create_cell_lattice(world.grid), holes=())
    frames = (
        (capture.t, capture.render_frame(world, node_id, noisy=False))
        for node_id, capture in swarm.captures
        if swarm.plan.get_role(node_id) == "scout"
    )
    points.add_points(tracer.trace_frames(frames).points)
    return points.find_first_seen(truth.reference.positions, THINNING_M)


def format_result(swarm, seen_s, zones):
    def find_time(mask, share):
        return np.quantile(seen_s[mask], share, method="inverted_cdf") if mask.any() else 0

    floors = np.unique(zones // 2)
    surface_s = [find_time(zones // 2 == floor, thresholds.MIN_SURFACE_SCORE) for floor in floors]
    detail_s = [find_time(zones == 2 * floor + 1, thresholds.MIN_DETAIL_SCORE) for floor in floors]
    finished_s = [find_time(zones // 2 == floor, thresholds.MIN_FINAL_RECALL) for floor in floors]
    recall = min(np.isfinite(seen_s[zones // 2 == floor]).mean() for floor in floors)
    landed = Counter(map(swarm.plan.get_role, swarm.landing_times_s))
    frame_count = len(swarm.captures)
    return (
        f"explored {max(*surface_s, *detail_s):.0f} s "
        f"(floors' mean: surface {np.mean(surface_s):.1f}, detail {np.mean(detail_s):.1f}), "
        f"finished {max(finished_s):.0f} s, recall {recall:.3f}, "
        f"{len(swarm.collisions)} collisions, landed {landed['replica']}+{landed['scout']}, "
        f"per frame {1e3 * swarm.policy_s / frame_count:.2f} ms "
        f"{swarm.operation_count / frame_count / 1e6:.2f} MFLOP"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--set", action="append", default=[], dest="overrides")
    parser.add_argument("--delay-s", type=float, default=3)
    parser.add_argument("--until-s", type=float, default=math.inf)
    arguments = parser.parse_args()

    def run_seed(seed):
        world = build_world(
            load_scenario(arguments.scenario, [*arguments.overrides, f"seed={seed}"])
        )
        truth, swarm = GroundTruth(world), Swarm(world, arguments.delay_s)
        swarm.run_until(arguments.until_s)
        return format_result(swarm, measure_seen_times(swarm, truth), truth.reference_zones)

    for seed, result in zip(
        arguments.seeds, map_in_workers(run_seed, arguments.seeds), strict=True
    ):
        print(f"seed {seed}: {result}", flush=True)


if __name__ == "__main__":
    main()
