"""Runs a mission in virtual time. The same scenario gives the same run on any number of workers.

The air's interval k needs the nodes' commands of k - 1, and the nodes' interval k + 1 needs the
air's events of k. So the air runs beside the nodes, and a worker may be one interval ahead of the
slowest. Reports are applied at the same points and in the same order for any partition.
"""

import hashlib
import math
import time
from collections import Counter
from collections.abc import Sequence
from operator import attrgetter
from pathlib import Path
from typing import Any, Final

import msgspec

from tilemesh.protocol.radio import RadioEvent
from tilemesh.runtime.host import NodeHost
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.mission_control import MissionControl
from tilemesh.runtime.node_loop import TELEMETRY_INTERVAL_S
from tilemesh.runtime.options import DEFAULT_OPTIONS, RunOptions
from tilemesh.runtime.processes.process_tools import raise_open_file_limit
from tilemesh.runtime.processes.warm_up import warm_kernels
from tilemesh.runtime.radio_port import CommandBatch
from tilemesh.runtime.records import EndReason, RunRecord, Telemetry
from tilemesh.runtime.simulator.partition import (
    KillNode,
    Partition,
    PauseNode,
    RunNodes,
    StartNode,
)
from tilemesh.runtime.simulator.worker import Worker
from tilemesh.runtime.sorties import fly_sorties
from tilemesh.world.radio.links import LinkFault
from tilemesh.world.world import World

_decode_telemetry: Final = msgspec.json.Decoder(Telemetry).decode
_TOLERANCE_S: Final = 1e-9
_MIN_NODES_PER_WORKER: Final = 6


def simulate(
    world: World, output_directory: str | Path, options: RunOptions = DEFAULT_OPTIONS
) -> RunRecord:
    """Fly the mission of `world` in virtual time, and write its run directory."""
    return fly_sorties(
        world,
        output_directory,
        options,
        _derive_key(world),
        lambda mission: Simulator(world, output_directory, options, mission).fly_mission(),
    )


def _derive_key(world: World) -> bytes:
    return hashlib.blake2s(f"simulation/{world.scenario.seed}".encode()).digest()


def choose_worker_count(core_count: int, drone_count: int) -> int:
    return max(1, min(core_count, drone_count // _MIN_NODES_PER_WORKER))


class Simulator:
    def __init__(
        self,
        world: World,
        output_directory: str | Path,
        options: RunOptions,
        mission: Mission | None = None,
    ) -> None:
        """`mission` is one sortie of `world`; by default the first."""
        self.mission = mission or Mission(
            world, world.create_mesh_plan(_derive_key(world)), output_directory, options
        )
        self.control = MissionControl(self.mission, self, self.mission.node_ids)
        self.now = float(self.mission.start_s)
        self._local = Partition(self.create_host)
        """This process's nodes. Each worker has its own copy."""
        self.hosts = self._local.hosts
        """The running nodes, unless workers run them."""
        self._workers: list[Worker] = []
        self._partitions: Sequence[Partition | Worker] = [self._local]
        self._partition_indices = [0] * len(self.mission.node_ids)
        self._boot_counts: Counter[int] = Counter()
        self._interval_count = self._unreported_count = 0
        self._telemetry_count = int(self.now / TELEMETRY_INTERVAL_S * len(self.mission.node_ids))
        self._events: dict[int, list[RadioEvent]] = {}
        """What the transceivers hold for the next exchange."""
        self._batches: list[tuple[int, CommandBatch]] = []
        """What the nodes hold for it."""
        self._boot_seeds: dict[int, str] = {}
        """Of the nodes whose transceivers start at it."""
        self._powered_ids: set[int] = set()

    def run(self) -> RunRecord:
        """Fly the first sortie alone."""
        self.mission.create_directory()
        self.mission.directory.write_run(record := self.fly_mission())
        return record

    def fly_mission(self) -> RunRecord:
        raise_open_file_limit()
        start_wall_s = time.monotonic()
        end_reason: EndReason
        try:
            self._start_workers()
            start_wall_s = time.monotonic()
            for node_id in self.mission.node_ids:
                if not self.control.injector.is_down(node_id):
                    self.start_node(node_id)
            end_reason = self._run_mission(start_wall_s)
            self._run_hosts(self.now, is_exchange=False, is_final=True)
            self._collect_reports()
        except KeyboardInterrupt:
            end_reason = "interrupted"
        finally:
            for worker in self._workers:
                worker.disconnect()
            for partition in self._workers or self._partitions:
                partition.close()
            self.control.close()
        speed = (self.now - self.mission.start_s) / (time.monotonic() - start_wall_s)
        return self.control.create_record("simulate", self.now, end_reason, speed, 1)

    def create_host(self, node_id: int, seed: str) -> NodeHost:
        local = self._local
        return NodeHost(
            self.mission,
            node_id,
            local.now,
            seed=seed,
            disk=self.mission.open_disk(node_id, use_fsync=False),
            publish=lambda line: local.output.telemetry_lines.append(line),
            publish_leg=lambda node_id, leg: local.output.legs.append((node_id, leg)),
        )

    def start_node(self, node_id: int) -> None:
        self._boot_counts[node_id] += 1
        seed = f"{self.mission.scenario.seed}/{node_id}/{self._boot_counts[node_id]}"
        if number := self.mission.plan.sortie.number:
            seed += f"/sortie {number}"
        self._boot_seeds[node_id] = seed
        self._get_partition(node_id).send_request(StartNode(node_id, seed, self.now))

    def kill_node(self, node_id: int) -> None:
        partition = self._get_partition(node_id)
        partition.send_request(KillNode(node_id))
        partition.wait_until_idle()  # The caller may remove its disk.
        self._power_off(node_id)

    def pause_node(self, node_id: int, until_s: float) -> None:
        self._get_partition(node_id).send_request(PauseNode(node_id, until_s))

    def resume_node(self, node_id: int) -> None:
        """`pause_node` has already scheduled the node's next event."""

    def add_link_fault(self, link_fault: LinkFault) -> None:
        self.mission.links.add_fault(link_fault)

    def run_interval(self) -> None:
        """Exchange with the transceivers, and then run all nodes and the air for one interval."""
        air, injector, start_s = self.mission.air, self.control.injector, self.now
        self._interval_count += 1
        until_s = round(
            self.mission.start_s + self._interval_count * self.mission.host_interval_s, 9
        )
        if injector.next_action_s <= start_s:
            self._apply_faults()
        if self._boot_seeds:
            for node_id, seed in self._boot_seeds.items():
                air.power_on(node_id, seed)
            self._powered_ids.update(self._boot_seeds)
            self._boot_seeds.clear()
            self._run_hosts(start_s, is_exchange=True)
            self._collect_reports()
        while injector.next_action_s < until_s:
            self._run_hosts(max(self.now, injector.next_action_s), is_exchange=False)
            self._apply_faults()
        self._run_hosts(until_s, is_exchange=True)
        self._collect_reports(pipelined_count=1)
        injector.destroy_collided_drones(start_s)
        for node_id, batch in sorted(self._batches, key=lambda item: item[0]):
            if node_id in self._powered_ids:
                air.submit(node_id, *batch)
        self._batches.clear()
        self._events = air.advance(until_s)

    def _start_workers(self) -> None:
        """Each worker gets its share of each role, with sensor frames spread over their period."""
        mission = self.mission
        worker_count = min(mission.options.worker_count, len(mission.node_ids))
        if worker_count == 1:
            return
        warm_kernels(mission)
        period_s = 1 / mission.scenario.sensor.rate_hz

        def get_rank(node_id: int) -> tuple[str, float]:
            world, own_id = mission.locate_drone(node_id)
            return mission.plan.get_role(node_id), world.get_frame_time(own_id, 0) % period_s

        drone_ids = sorted(mission.plan.drone_ids, key=get_rank)
        for index, node_id in enumerate([*mission.plan.tablet_ids, *drone_ids]):
            self._partition_indices[node_id] = index % worker_count
        for _ in range(worker_count):
            self._workers.append(Worker(self._local, self._workers))
        self._partitions = self._workers

    def _run_mission(self, start_wall_s: float) -> EndReason:
        scenario, options = self.mission.scenario, self.mission.options
        while True:
            tick_s = min(math.floor(self.now) + 1.0, scenario.duration_s + scenario.drain_s)
            while self.now < tick_s - _TOLERANCE_S:
                self.run_interval()
            self._apply_faults()  # The monitor sees the faults due at tick_s.
            if options.speed is not None:
                due_wall_s = start_wall_s + (tick_s - self.mission.start_s) / options.speed
                time.sleep(max(0, due_wall_s - time.monotonic()))
            if options.monitor is not None and options.monitor(tick_s, self.control.latest):
                return "stopped"
            if (end_reason := self.control.get_end_reason(tick_s)) is not None:
                return end_reason

    def _apply_faults(self) -> None:
        self._collect_reports()
        self.control.injector.advance(self.now)

    def _run_hosts(self, until_s: float, *, is_exchange: bool, is_final: bool = False) -> None:
        requests = [RunNodes(until_s, is_exchange, is_final, {}, {}) for _ in self._partitions]
        for node_id, events in self._events.items():
            requests[self._partition_indices[node_id]].events[node_id] = events
        self._events = {}
        for node_id, counters in self._read_counters(until_s, is_final).items():
            requests[self._partition_indices[node_id]].radio_counters[node_id] = counters
        for partition, request in zip(self._partitions, requests, strict=True):
            partition.send_request(request)
        self.now, self._unreported_count = until_s, self._unreported_count + 1

    def _read_counters(self, until_s: float, is_final: bool) -> dict[int, dict[str, Any]]:
        """Return the radio counters of the nodes whose telemetry is due. They write it in turn."""
        node_count, first = len(self.mission.node_ids), self._telemetry_count
        self._telemetry_count = (
            int((until_s + _TOLERANCE_S) / TELEMETRY_INTERVAL_S * node_count) + 1
        )
        due_ids = {index % node_count for index in range(first, self._telemetry_count)}
        node_ids = self._powered_ids if is_final else due_ids & self._powered_ids
        return {node_id: self.mission.air.get_counters(node_id) for node_id in node_ids}

    def _collect_reports(self, pipelined_count: int = 0) -> None:
        """Apply the reports of all requests to run, except for the latest `pipelined_count`."""
        while self._unreported_count > pipelined_count:
            self._unreported_count -= 1
            records: list[Telemetry] = []
            for partition in self._partitions:
                report = partition.pop_report()
                self._batches += report.batches
                for node_id, leg in report.legs:
                    self.mission.positions.set_leg(node_id, leg)
                records += map(_decode_telemetry, report.telemetry_lines)
            records.sort(key=attrgetter("node"))
            self.control.add_telemetry(records)
            for record in records:
                if record.violation is not None:
                    self._power_off(self.mission.names.index(record.node))

    def _get_partition(self, node_id: int) -> Partition | Worker:
        return self._partitions[self._partition_indices[node_id]]

    def _power_off(self, node_id: int) -> None:
        if node_id in self._powered_ids:
            self._powered_ids.remove(node_id)
            self.mission.air.power_off(node_id)
        self._boot_seeds.pop(node_id, None)
        self._events.pop(node_id, None)
        self._batches = [item for item in self._batches if item[0] != node_id]
