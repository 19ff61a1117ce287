"""Runs all nodes in one process, in virtual time. The same scenario gives the same run."""

import hashlib
import math
import time
from collections import Counter
from pathlib import Path
from typing import Final

import msgspec

from tilemesh.protocol.radio import RadioEvent
from tilemesh.runtime.host import NodeHost
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.mission_control import MissionControl
from tilemesh.runtime.options import DEFAULT_OPTIONS, RunOptions
from tilemesh.runtime.processes.process_tools import raise_open_file_limit
from tilemesh.runtime.records import EndReason, RunRecord, Telemetry
from tilemesh.world.radio.links import LinkFault
from tilemesh.world.world import World

_decode_telemetry: Final = msgspec.json.Decoder(Telemetry).decode
_TOLERANCE_S: Final = 1e-9


def simulate(
    world: World, output_directory: str | Path, options: RunOptions = DEFAULT_OPTIONS
) -> RunRecord:
    """Fly the mission of `world` in virtual time, and write its run directory."""
    return Simulator(world, output_directory, options).run()


class Simulator:
    def __init__(self, world: World, output_directory: str | Path, options: RunOptions) -> None:
        key = hashlib.blake2s(f"simulation/{world.scenario.seed}".encode()).digest()
        self.mission = Mission(world, world.create_mission_plan(key), output_directory, options)
        self.control = MissionControl(self.mission, self, self.mission.node_ids)
        self.now = 0.0
        self.hosts: dict[int, NodeHost] = {}
        """The running nodes."""
        self._boot_counts: Counter[int] = Counter()
        self._interval_count = 0
        self._events: dict[int, list[RadioEvent]] = {}
        """What the transceivers hold for the next exchange."""
        self._boot_seeds: dict[int, str] = {}
        """Of the nodes whose transceivers start at the next exchange."""
        self._powered_ids: set[int] = set()

    def run(self) -> RunRecord:
        self.mission.create_directory()
        raise_open_file_limit()
        start_wall_s = time.monotonic()
        end_reason: EndReason
        try:
            for node_id in self.mission.node_ids:
                self.start_node(node_id)
            end_reason = self._run_mission(start_wall_s)
            self.control.injector.destroy_collided_drones(self.now)
        except KeyboardInterrupt:
            end_reason = "interrupted"
        finally:
            for node_id, host in self.hosts.items():
                host.set_radio_counters(self.mission.air.get_counters(node_id))
                host.shut_down(self.now)
            self.control.injector.close()
        speed = self.now / (time.monotonic() - start_wall_s)
        record = self.control.create_record("simulate", self.now, end_reason, speed, 1)
        self.mission.directory.write_run(record)
        return record

    def create_host(self, node_id: int, seed: str) -> NodeHost:
        return NodeHost(
            self.mission,
            node_id,
            self.now,
            seed=seed,
            disk=self.mission.open_disk(node_id, use_fsync=False),
            publish=self.publish_telemetry,
        )

    def publish_telemetry(self, line: bytes) -> None:
        self.control.add_telemetry([_decode_telemetry(line)])

    def start_node(self, node_id: int) -> None:
        self._boot_counts[node_id] += 1
        seed = f"{self.mission.scenario.seed}/{node_id}/{self._boot_counts[node_id]}"
        self._boot_seeds[node_id] = seed
        self.hosts[node_id] = host = self.create_host(node_id, seed)
        host.run_tablet_hook(lambda: self.now)

    def kill_node(self, node_id: int) -> None:
        self.hosts.pop(node_id).close()
        self._power_off(node_id)

    def _power_off(self, node_id: int) -> None:
        if node_id in self._powered_ids:
            self._powered_ids.remove(node_id)
            self.mission.air.power_off(node_id)
        self._boot_seeds.pop(node_id, None)
        self._events.pop(node_id, None)

    def pause_node(self, node_id: int, until_s: float) -> None:
        self.hosts[node_id].suspend(until_s)

    def resume_node(self, node_id: int) -> None:
        """`pause_node` has already scheduled the node's next event."""

    def add_link_fault(self, link_fault: LinkFault) -> None:
        self.mission.links.add_fault(link_fault)

    def _run_mission(self, start_wall_s: float) -> EndReason:
        scenario, options = self.mission.scenario, self.mission.options
        while True:
            tick_s = min(math.floor(self.now) + 1.0, scenario.duration_s + scenario.drain_s)
            while self.now < tick_s - _TOLERANCE_S:
                self.run_interval()
            self.control.injector.advance(self.now)  # The monitor sees the faults due at tick_s.
            if options.speed is not None:
                time.sleep(max(0, start_wall_s + tick_s / options.speed - time.monotonic()))
            if options.monitor is not None and options.monitor(tick_s, self.control.latest):
                return "stopped"
            if (end_reason := self.control.get_end_reason(tick_s)) is not None:
                return end_reason

    def run_interval(self) -> None:
        """Exchange with the transceivers, and then run all nodes and the air for one interval."""
        air, injector = self.mission.air, self.control.injector
        injector.advance(self.now)
        self._interval_count += 1
        until_s = round(self._interval_count * self.mission.host_interval_s, 9)
        for node_id, seed in self._boot_seeds.items():
            air.power_on(node_id, seed)
            self._powered_ids.add(node_id)
        self._boot_seeds.clear()
        for node_id, events in self._events.items():
            self.hosts[node_id].receive(self.now, events)
        for node_id, host in self.hosts.items():
            if host.violation is not None:
                self._power_off(node_id)
            elif batch := host.pop_commands():
                air.submit(node_id, *batch)
        while injector.next_action_s < until_s:
            self._run_hosts(injector.next_action_s)
            injector.advance(self.now)
        self._run_hosts(until_s)
        self._events = air.advance(until_s)

    def _run_hosts(self, until_s: float) -> None:
        for host in [host for host in self.hosts.values() if host.wake_s < until_s]:
            if host.telemetry_s < until_s:
                host.set_radio_counters(self.mission.air.get_counters(host.node_id))
            host.run_until(until_s)
        self.now = until_s
