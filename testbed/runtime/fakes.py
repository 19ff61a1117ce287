"""A small fixed world and scripted nodes, which test the drivers without the flight software."""

import math
import os
import secrets
import time

import numpy as np

from tilemesh.protocol.radio import EVERY_NODE, LINK_HEADER_BYTES, Send, TrafficClass
from tilemesh.runtime.deployment.hosts_file import Host
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.processes.launcher import launch
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.simulator.simulator import simulate
from tilemesh.scenario.loader import parse_scenario
from tilemesh.world.motion.flight import Flight, FlightPlan, Station
from tilemesh.world.parking.generator import generate_parking
from tilemesh.world.world import World

FRAME_TIME_S = 266 / 31_250
NODE_FLOORS = (0, 0, 1, 2, 0, 1, 2)
"""The tablet, three replicas and three scouts. The last scout is a hotspot scout."""


def create_world(duration_s=10, drain_s=0, radio=(), swarm=(), faults=(), seed=1, positions=None):
    """`positions` replaces the nodes of `NODE_FLOORS`, and needs at least five entries."""
    positions = positions or [(6.0, 6.0, 1.5 + 3 * floor) for floor in NODE_FLOORS]
    scenario = parse_scenario(
        {
            "seed": seed,
            "duration_s": duration_s,
            "drain_s": drain_s,
            "building": {"floors": 3, "width_m": 12, "depth_m": 12, "stairwells": 1},
            "swarm": {"drones": len(positions) - 1, "replicas": 3, **dict(swarm)},
            "sensor": {"width": 8, "height": 6, "pose_noise_m": 0},
            "radio": {"loss": 0, **dict(radio)},
            "faults": list(faults),
        }
    )
    flights = {
        node_id: Flight(
            np.array([[0.0, *positions[node_id]]]),
            role="replica" if node_id <= 3 else "scout",
            floor=int(positions[node_id][2] // 3),
            arrival_s=0,
            sweep_end_s=0,
            is_hotspot=node_id == 6,
        )
        for node_id in range(1, len(positions))
    }
    stations = [Station(position, 0) for position in positions[:4]]
    building = generate_parking(scenario.building, seed=1)
    return World(scenario, building, FlightPlan(stations, flights, np.array(positions)))


class IdleNode:
    """Records every input in its history, with the sender or 0 in place of the tile."""

    def __init__(self, node_id, plan, platform, now):
        self.node_id, self.plan, self.platform = node_id, plan, platform
        self.memory_bytes = 1000
        platform.record_event("boot", 0)

    def handle_radio_frame(self, now, frame, distance_m, age_s):
        sequence = int.from_bytes(frame[1:5])
        self.platform.record_event(
            "frame", frame[0], sequence=sequence, distance_m=distance_m, age_s=age_s
        )

    def handle_send_report(self, now, report):
        self.platform.record_event("report", report.token, outcome=report.outcome)

    def handle_sensor_frame(self, now, frame):
        self.platform.record_event("sensor", 0)

    def poll(self, now):
        pass

    def pop_transmission(self, now):
        return None

    def get_deadline(self):
        return math.inf

    def get_memory_bytes(self):
        return self.memory_bytes

    def get_status(self):
        return {}


def create_sender(*recipients, interval_s=0.0, frame_bytes=250, base=IdleNode):
    """Return a node class that sends numbered frames, as fast as it can by default.

    `frame_bytes` includes the link header. They are handshakes, which any transceiver takes.
    """

    class Sender(base):
        sequence = 0
        next_s = 0.0
        waiting_ids = ()

        def pop_transmission(self, now):
            if not self.waiting_ids:
                if now < self.next_s:
                    return None
                self.next_s, self.sequence = now + interval_s, self.sequence + 1
                self.platform.record_event("send", 0, sequence=self.sequence)
                self.waiting_ids = list(recipients)
            recipient = self.waiting_ids.pop(0)
            length = frame_bytes - LINK_HEADER_BYTES * (recipient != EVERY_NODE)
            frame = (bytes([self.node_id]) + self.sequence.to_bytes(4)).ljust(length, b"x")
            class_bytes = ((TrafficClass.DELTA, frame_bytes - 10),)
            return Send(self.sequence, recipient, frame, 1, class_bytes, is_handshake=True)

        def get_deadline(self):
            return min(self.next_s if interval_s else math.inf, super().get_deadline())

    return Sender


def create_pilot(waypoint):
    """Return a node class that flies to `waypoint` from each boot on, or lands if it is None."""

    class Pilot(IdleNode):
        def __init__(self, node_id, plan, platform, now):
            super().__init__(node_id, plan, platform, now)
            if waypoint is None:
                platform.land()
            else:
                platform.set_waypoint(waypoint, 0.0)

    return Pilot


class CountingReplica(IdleNode):
    """Writes a row four times a second, and syncs every fourth."""

    def __init__(self, node_id, plan, platform, now):
        super().__init__(node_id, plan, platform, now)
        self.database, self.write_s, self.write_count = platform.disk.database, now, 0
        self.database.execute("CREATE TABLE IF NOT EXISTS rows (t)")
        (row_count,) = self.database.execute("SELECT count(*) FROM rows").fetchone()
        platform.record_event("disk", 0, row_count=row_count)

    def poll(self, now):
        if now >= self.write_s:
            self.write_s, self.write_count = now + 0.25, self.write_count + 1
            self.database.execute("INSERT INTO rows VALUES (?)", (now,))
            if self.write_count % 4 == 0:
                self.platform.disk.sync()
                self.platform.record_event("sync", 0, row_count=self.write_count)

    def get_deadline(self):
        return self.write_s


def create_options(node_classes, **options):
    def create_node(node_id, plan, platform, now):
        return node_classes.get(node_id, IdleNode)(node_id, plan, platform, now)

    return RunOptions(node_factory=create_node, disk_initializer=lambda *_: None, **options)


class FinishedRun(RunDirectory):
    def list_events(self, node_id, event, sender=None):
        records = self.read_history(self.read_plan().get_node_name(node_id))
        return [r for r in records if r["event"] == event and sender in (None, r["tile"])]

    def list_times(self, node_id, event, sender=None):
        return np.array([record["t"] for record in self.list_events(node_id, event, sender)])

    def get_counters(self, node_id):
        return self.read_final_telemetry(self.read_plan().get_node_name(node_id))[-1].counters


def run_fake_mission(path, node_classes, world=None, mode="simulate", **options):
    if mode == "run":
        options.setdefault("speed", 2)
    driver = launch if mode == "run" else simulate
    driver(world or create_world(), path / "run", create_options(node_classes, **options))
    return FinishedRun(path / "run")


def wait_until(is_done, timeout_s=600, interval_s=0.05):
    """`timeout_s` only ends a test that hangs, so it allows for a slow host and a cold cache."""
    deadline_s = time.monotonic() + timeout_s
    while not is_done():
        assert time.monotonic() < deadline_s
        time.sleep(interval_s)


def create_hosts(host_count):
    """Return hosts on loopback addresses that no concurrent test process uses."""
    subnet = f"127.{1 + os.getpid() // 256 % 254}.{os.getpid() % 256}"
    base_port = 10_000 + secrets.randbelow(20_000)
    return [Host(f"{subnet}.{2 + i}", base_port, f"{subnet}.{2 + i}") for i in range(host_count)]
