"""Navigators with the real airframe and sensor, whose links follow from distance alone."""

import math
import random
from functools import cache
from types import SimpleNamespace

import numpy as np
from scipy.sparse.csgraph import shortest_path

from tilemesh.exploration.contact import Links
from tilemesh.exploration.knowledge import Knowledge
from tilemesh.exploration.navigator import Navigator
from tilemesh.model.kernel import ignore_operations
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.mission import MissionPlan
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.motion.drone import Drone
from tilemesh.world.world import build_world


def create_plan(shape=(8, 8, 3), drone_count=20, replica_count=4):
    return MissionPlan(
        key=b"",
        grid=TileGrid((0, 0, 0), shape),
        floor_levels_m=tuple(range(0, 3 * shape[2], 3)),
        entrance=(2, 1, 1.25),
        drone_count=drone_count,
        replica_count=replica_count,
    )


def create_scenario(*overrides):
    settings = ["faults=[]", "building.width_m=16", "building.depth_m=16", "building.stairwells=1"]
    settings += ["swarm.drones=6", "swarm.replicas=3", "duration_s=1200"]
    return load_scenario("field-demo", [*settings, *overrides])


@cache
def create_world(*overrides):
    return build_world(create_scenario(*overrides))


class Swarm:
    """All drones share one `Knowledge`. Deleting a navigator destroys its drone."""

    def __init__(self, world):
        self.world, self.plan, self.t = world, world.create_mission_plan(b""), 0.0
        self.knowledge = Knowledge(self.plan, ignore_operations)
        self.drones = {n: Drone(world, n) for n in range(1, self.plan.drone_count + 1)}
        self.navigators = {
            n: Navigator(
                n,
                self.plan,
                self.knowledge,
                random.Random(n),
                ignore_operations,
                0,
                self.plan.entrance,
                False,
            )
            for n in self.drones
        }
        self.has_tablet = True
        self.links = {}

    def get_position(self, node_id):
        return self.drones[node_id].estimate_position(self.t) if node_id else self.plan.entrance

    def is_at_rest(self):
        return not any(navigator.is_flying for navigator in self.navigators.values())

    def run_until(self, condition, timeout_s):
        end_s = self.t + timeout_s
        while True:
            self._run_step()
            if condition():
                return
            assert self.t < end_s, {n: v.get_activity() for n, v in self.navigators.items()}

    def _run_step(self):
        self.t += 0.5
        self._update_links()
        for node_id, navigator in self.navigators.items():
            drone = self.drones[node_id]
            if (t := drone.next_frame_s) <= self.t:
                self._execute_command(drone, t, navigator.handle_frame(t, drone.pop_frame(t)))
            assert drone.collision_s > self.t, f"drone {node_id} hit the building"
            state, position = drone.get_flight_state(self.t), self.get_position(node_id)
            command = navigator.update(self.t, position, state, self.links[node_id], False)
            self._execute_command(drone, self.t, command)

    def _execute_command(self, drone, t, command):
        if command and command.waypoint:
            drone.set_waypoint(t, *command)
        elif command:
            drone.land(t)

    def _update_links(self):
        radio, plan = self.world.scenario.radio, self.plan
        positions = np.array([self.get_position(n) for n in range(plan.drone_count + 1)])
        floors = np.array([plan.get_floor(z) for z in positions[:, 2]])
        distances_m = np.linalg.norm(positions - positions[:, None], axis=2)
        distances_m += radio.slab_penalty_m * np.abs(floors - floors[:, None])
        relays = [0] * self.has_tablet + [n for n, v in self.navigators.items() if v.is_relay]
        hears = (distances_m <= radio.range_m) & np.isin(np.arange(len(floors)), relays)
        np.fill_diagonal(hears, False)
        costs = shortest_path(hears.T.copy(), indices=0)
        for node_id in self.navigators:
            neighbours = [
                SimpleNamespace(
                    node_id=n,
                    position=tuple(positions[n]),
                    distance_m=distances_m[node_id, n],
                    tablet_cost=costs[n],
                )
                for n in np.flatnonzero(hears[node_id])
            ]
            connected = [n for n in neighbours if n.tablet_cost < math.inf]
            uplink = min(connected, key=lambda n: (n.tablet_cost, n.distance_m), default=None)
            self.links[node_id] = Links(neighbours, uplink, int(hears[:, node_id].sum()))
