"""Compare `run` with `simulate` on the shared channel, with synthetic medium access.

    python benchmarks/shared_channel.py csma --rate-hz 3
    python benchmarks/shared_channel.py polled --channels 16

The nodes of `pollard` stay where they are at `--at-s`, and each scout sends full frames to its
nearest replica. Sensor frames are rendered as usual, which makes node processes late.
"""

import argparse
import math
import tempfile
from typing import Any, Final

import numpy as np

from tilemesh.protocol.hardware import BROADCAST, Backoff, Platform, SensorFrame, Transmission
from tilemesh.protocol.mission import MissionPlan
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.processes.launcher import launch
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.simulator.simulator import simulate
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.motion.flight import Flight, FlightPlan
from tilemesh.world.radio.site import RadioSite
from tilemesh.world.world import World, build_world

BACKOFF: Final = Backoff((0.004, 0.008, 0.016, 0.032), delay_s=0.0003)
REPLY_GAP: Final = Backoff((0.001,) * 8, delay_s=0.0003)


class SyntheticNode:
    """Sends at Poisson times or, with `polled`, when its replica's poll arrives."""

    def __init__(
        self, node_id: int, relays: dict[int, int], platform: Platform, options: argparse.Namespace
    ) -> None:
        self._relay = relays.get(node_id)
        self._scouts = [scout for scout, relay in relays.items() if relay == node_id]
        self._random, self._access, self._rate_hz = platform.random, options.access, options.rate_hz
        is_waiting = self._relay is None or self._access == "polled"
        self._send_s = math.inf if is_waiting else self._random.expovariate(self._rate_hz)
        platform.tune_radio(relays.get(node_id, node_id) % options.channels)

    def handle_radio_frame(self, now: float, frame: bytes, distance_m: float, age_s: float) -> None:
        if self._access == "polled" and self._relay is not None:
            self._send_s = now

    def handle_sensor_frame(self, now: float, frame: SensorFrame) -> None:
        pass

    def poll(self, now: float) -> None:
        pass

    def pop_transmission(self, now: float) -> Transmission | None:
        if self._access == "polled" and self._scouts:
            return Transmission((self._random.choice(self._scouts),), bytes(12), backoff=REPLY_GAP)
        if self._relay is None or now < self._send_s:
            return None
        interval_s = self._random.expovariate(self._rate_hz)
        self._send_s += math.inf if self._access == "polled" else interval_s
        recipients = BROADCAST if self._access == "broadcast" else (self._relay,)
        backoff = BACKOFF if self._access in ("csma", "broadcast") else None
        return Transmission(recipients, bytes(250), backoff=backoff)

    def get_deadline(self) -> float:
        return self._send_s

    def get_memory_bytes(self) -> int:
        return 0

    def get_status(self) -> dict[str, Any]:
        return {}


def create_static_world(options: argparse.Namespace) -> World:
    settings = ["faults=[]", "drain_s=0", "radio.loss=0", "radio.shared_channel=true"]
    settings += [f"duration_s={options.duration_s}", f"radio.channels={options.channels}"]
    world = build_world(load_scenario("pollard", overrides=[*settings, "radio.shadowing_m=5"]))
    plan = world.flight_plan
    flights = {
        node_id: Flight(
            np.array([[0.0, *flight.get_position(options.at_s)]]),
            role=flight.role,
            floor=flight.floor,
            arrival_s=0,
            sweep_end_s=0,
        )
        for node_id, flight in plan.flights.items()
    }
    static_plan = FlightPlan(plan.stations, flights, plan.flyable_points)
    return World(world.scenario, world.building, static_plan)


def find_nearest_replicas(world: World) -> dict[int, int]:
    site, flights = RadioSite(world), world.flight_plan.flights
    positions = world.flight_plan.get_positions(0)
    replicas = [node_id for node_id, flight in flights.items() if flight.role == "replica"]
    return {
        node_id: replicas[site.compute_radio_distances(positions, node_id)[replicas].argmin()]
        for node_id in flights
        if node_id not in replicas
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("access", choices=("aloha", "csma", "broadcast", "polled"))
    parser.add_argument("--channels", type=int, default=1)
    parser.add_argument("--rate-hz", type=float, default=3, help="frames per scout and second")
    parser.add_argument("--at-s", type=float, default=150)
    parser.add_argument("--duration-s", type=float, default=20)
    parser.add_argument("--speed", type=float, help="of `run`; by default it adapts")
    options = parser.parse_args()
    world = create_static_world(options)
    relays = find_nearest_replicas(world)

    def create_node(
        node_id: int, plan: MissionPlan, platform: Platform, now: float
    ) -> SyntheticNode:
        return SyntheticNode(node_id, relays, platform, options)

    for driver, speed in ((simulate, None), (launch, options.speed)):
        with tempfile.TemporaryDirectory() as path:
            run_options = RunOptions(
                speed=speed, node_factory=create_node, disk_initializer=lambda *_: None
            )
            run, directory = driver(world, path, run_options), RunDirectory(path)
            plan = directory.read_plan()
            names = map(plan.get_node_name, range(plan.drone_count + 1))
            records = [directory.read_final_telemetry(name)[-1] for name in names]
        end_s = max(record.t for record in records)
        rates = {
            name: round(sum(getattr(r.counters, f"frames_{name}") for r in records) / end_s, 1)
            for name in ("sent", "received", "collided", "missed", "delayed")
        }
        print(f"{run.mode}: speed {run.speed:.2f}, valid {run.valid}, frames per second {rates}")


if __name__ == "__main__":
    main()
