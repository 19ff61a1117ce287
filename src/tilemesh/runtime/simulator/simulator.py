"""Runs all nodes in one process, in virtual time. The same scenario gives the same run."""

import hashlib
import math
import time
from collections import Counter
from heapq import heappop, heappush
from pathlib import Path
from typing import Final

import msgspec

from tilemesh.protocol.hardware import Transmission
from tilemesh.runtime.host import NodeHost
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.mission_control import MissionControl
from tilemesh.runtime.options import DEFAULT_OPTIONS, RunOptions
from tilemesh.runtime.processes.process_tools import raise_open_file_limit
from tilemesh.runtime.records import EndReason, RunRecord, Telemetry
from tilemesh.world.radio.links import LinkFault
from tilemesh.world.radio.shared_channel import SharedChannel
from tilemesh.world.radio.transceiver import RadioEvent
from tilemesh.world.world import World

_decode_telemetry: Final = msgspec.json.Decoder(Telemetry).decode


def simulate(
    world: World, output_directory: str | Path, options: RunOptions = DEFAULT_OPTIONS
) -> RunRecord:
    """Fly the mission of `world` in virtual time, and write its run directory."""
    return Simulator(world, output_directory, options).run()


class Simulator:
    """Each running node has one valid entry in the event heap, at its `_scheduled_s`."""

    def __init__(self, world: World, output_directory: str | Path, options: RunOptions) -> None:
        key = hashlib.blake2s(f"simulation/{world.scenario.seed}".encode()).digest()
        self.mission = Mission(world, world.create_mission_plan(key), output_directory, options)
        self.control = MissionControl(self.mission, self, self.mission.node_ids)
        self.now = 0.0
        self.hosts: dict[int, NodeHost] = {}
        """The running nodes."""
        self._boot_counts: Counter[int] = Counter()
        self._events: list[tuple[float, int]] = []
        self._scheduled_s = [math.inf] * len(self.mission.node_ids)
        self._channel = SharedChannel(world.scenario.radio, self.mission.links, self.deliver_event)
        """It gets no commands without `radio.shared_channel`."""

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
            for host in self.hosts.values():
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
            transmit=self.deliver_frame,
            submit_command=self._channel.submit_command,
            publish=self.publish_telemetry,
        )

    def deliver_frame(self, sender: int, sent_s: float, transmission: Transmission) -> None:
        recipients, frame, class_bytes, _, _ = transmission
        for recipient in recipients:
            host = self.hosts.get(recipient)
            if host is not None and recipient != sender:
                host.receive(self.now, sender, sent_s, frame, class_bytes)
                if host.wake_s < self._scheduled_s[recipient]:
                    self._schedule_host(host)

    def deliver_event(self, node_id: int, event: RadioEvent) -> None:
        host = self.hosts[node_id]
        host.handle_radio_event(event)
        if host.wake_s < self._scheduled_s[node_id]:
            self._schedule_host(host)

    def publish_telemetry(self, line: bytes) -> None:
        self.control.add_telemetry([_decode_telemetry(line)])

    def start_node(self, node_id: int) -> None:
        self._boot_counts[node_id] += 1
        seed = f"{self.mission.scenario.seed}/{node_id}/{self._boot_counts[node_id]}"
        self._channel.power_on(node_id, self.now, seed)
        self.hosts[node_id] = host = self.create_host(node_id, seed)
        host.run_tablet_hook(lambda: self.now)
        self._schedule_host(host)

    def kill_node(self, node_id: int) -> None:
        self.hosts.pop(node_id).close()
        self._channel.power_off(node_id, self.now)
        self._scheduled_s[node_id] = math.inf

    def pause_node(self, node_id: int, until_s: float) -> None:
        self.hosts[node_id].suspend(until_s)
        self._schedule_host(self.hosts[node_id])

    def resume_node(self, node_id: int) -> None:
        """`pause_node` has already scheduled the node's next event."""

    def add_link_fault(self, link_fault: LinkFault) -> None:
        self.mission.links.add_fault(link_fault)

    def _schedule_host(self, host: NodeHost) -> None:
        self._scheduled_s[host.node_id] = host.wake_s
        heappush(self._events, (host.wake_s, host.node_id))

    def _run_mission(self, start_wall_s: float) -> EndReason:
        scenario, options = self.mission.scenario, self.mission.options
        injector = self.control.injector
        while True:
            tick_s = min(math.floor(self.now) + 1.0, scenario.duration_s + scenario.drain_s)
            while injector.next_action_s <= tick_s:
                self._run_events(injector.next_action_s)
                injector.advance(self.now)
            self._run_events(tick_s)
            if options.speed is not None:
                time.sleep(max(0, start_wall_s + tick_s / options.speed - time.monotonic()))
            if options.monitor is not None and options.monitor(tick_s, self.control.latest):
                return "stopped"
            if (end_reason := self.control.get_end_reason(tick_s)) is not None:
                return end_reason

    def _run_events(self, until_s: float) -> None:
        events, scheduled_s, hosts = self._events, self._scheduled_s, self.hosts
        channel = self._channel
        while True:
            wake_s = events[0][0] if events else math.inf
            if channel.next_event_s <= wake_s and channel.next_event_s <= until_s:
                channel.run_next_event()
                continue
            if wake_s > until_s:
                break
            wake_s, node_id = heappop(events)
            if wake_s != scheduled_s[node_id]:
                continue
            if wake_s > self.now:
                self.now = wake_s
            host = hosts[node_id]
            host.advance(self.now)
            scheduled_s[node_id] = host.wake_s
            heappush(events, (host.wake_s, node_id))
        self.now = max(self.now, until_s)
