"""Adds a sortie to a planned directory whose tablet has flown the earlier ones.

One tablet prepares it, into a directory for the new drones. Every other tablet, and every host of
simulated nodes, adopts it from there. They all are stopped meanwhile.
"""

import math
import shutil
import sqlite3
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Final

import msgspec
from msgspec.structs import replace

from tilemesh.nodes.tablet.sortie_start import list_history_gaps, prepare_tablet
from tilemesh.protocol.mission import PLANNED_LAUNCH_ID, MissionPlan
from tilemesh.replication.archive.deadline import compute_closing_time
from tilemesh.replication.registers.writes import Write
from tilemesh.runtime.deployment.deployment import compute_flight_checksum, write_configs
from tilemesh.runtime.deployment.host_assignment import assign_hosts
from tilemesh.runtime.deployment.host_time import read_host_time, write_host_time
from tilemesh.runtime.deployment.hosts_file import Host
from tilemesh.runtime.deployment.node_config import NodeConfig, load_config
from tilemesh.runtime.disk import SqliteDisk
from tilemesh.runtime.history_files import (
    CARRIED_HISTORY_NAME,
    import_replica_disks,
    open_carried_history,
    open_history,
)
from tilemesh.runtime.json_files import write_json
from tilemesh.runtime.launch.clock import read_uptime
from tilemesh.runtime.launch.files import LaunchFiles, LaunchRecord
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.node_files import lock_node_files
from tilemesh.runtime.options import DEFAULT_OPTIONS
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.sortie_preparation import load_registers, prepare_sortie, store_checkpoint
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.launches import list_launches
from tilemesh.scenario.loader import parse_scenario
from tilemesh.scenario.schema import Scenario, SortieSection
from tilemesh.world.world import World

_MIN_JOINED_S: Final = 30.0
"""Of writing, before the logs close."""


@dataclass(frozen=True)
class PreparedSortie:
    number: int
    launch_s: float
    plan: MissionPlan
    """Of the logs that it writes to."""
    config: NodeConfig
    drone_ids: Sequence[int]


class SiteDirectory:
    """The planned directory of a tablet or of a host."""

    def __init__(self, path: Path, off_s: float | None = None) -> None:
        """`off_s` is the time since its tablet stopped, if the computer has restarted since."""
        self._config, self.directory = load_config(path / "configs" / "tablet.json")
        self.plan = plan = self.directory.read_current_plan()
        self.sortie_count = len(self.directory.read_plan().list_sorties())
        self._tablet_files = {n: LaunchFiles(self.directory, plan, n) for n in plan.tablet_ids}
        self._tablet_files = {n: files for n, files in self._tablet_files.items() if files.record}
        """Of the tablets that have run from here."""
        self._off_s, self._created_uptime_s = off_s, read_uptime()
        self._gathered_writes: set[Write] = set()

    @property
    def _is_simulated(self) -> bool:
        return self.plan.launch_id == PLANNED_LAUNCH_ID

    def read_time(self) -> float:
        """Return the mission time. It includes the time for which the tablet has been off."""
        if not self._tablet_files:
            raise ScenarioError(
                f"no tablet has run from {self.directory.path}; pass the directory of one that "
                "has the map"
            )
        records = [files.record for files in self._tablet_files.values() if files.record]
        recorded_s = max(record.mission_s for record in records)
        if self._is_simulated:
            speed = self._config.speed
            measured_s = read_host_time(self.directory, speed)
        else:
            ages_s = [(record.mission_s, record.measure_age()) for record in records]
            times_s = (mission_s + age_s for mission_s, age_s in ages_s if age_s is not None)
            speed, measured_s = 1.0, max(times_s, default=None)
        if measured_s is not None:
            return max(measured_s, recorded_s)
        if self._off_s is None:
            raise ScenarioError(
                f"this computer has restarted since the tablet of {self.directory.path} stopped at "
                f"mission time {recorded_s:.0f} s, and its system clock may be wrong. State with "
                "--off-for how many seconds ago that was"
            )
        return recorded_s + speed * (self._off_s + read_uptime() - self._created_uptime_s)

    def extend_scenario(self, section: SortieSection, start_in_s: float) -> Scenario:
        """Return the scenario with a sortie like `section` that launches in `start_in_s`."""
        scenario, now = self.directory.read_scenario(), self.read_time()
        at_s = math.ceil(now + start_in_s * self._config.speed)
        busy_until_s = max(launch.idle_s for launch in list_launches(scenario))
        if now < self.plan.sortie.start_s:
            raise ScenarioError(f"sortie {self.plan.sortie.number} has not launched yet")
        if now < busy_until_s:
            self._check_joining(section, at_s, busy_until_s - now)
            section = replace(section, replicas=0)
        scenario = replace(scenario, sorties=(*scenario.sorties, replace(section, at_s=at_s)))
        return parse_scenario(msgspec.to_builtins(scenario))

    def _check_joining(self, section: SortieSection, at_s: float, wait_s: float) -> None:
        """A device has one id, so its sortie either only joins or only has logs of its own."""
        reason, wait_s = None, wait_s / self._config.speed
        if self._is_simulated:
            reason = "the hosts of simulated nodes cannot take further ones"
        elif at_s + _MIN_JOINED_S > compute_closing_time(self.plan):
            reason = "its logs close too soon for others to join it"
        elif section.replicas:
            reason = "drones that join it are all scouts: omit --replicas"
        if reason:
            remedy = f", or repeat this in {wait_s:.0f} s" if wait_s < math.inf else ""
            raise ScenarioError(
                f"sortie {self.plan.sortie.number} is still on, and {reason}{remedy}"
            )

    def gather_history(self, sources: Sequence[RunDirectory]) -> list[str]:
        """Add the archives and landed disks that are here or in `sources` to the first tablet's.

        Return why its checkpoint may still lack acknowledged deltas.
        """
        plan = self.plan
        for source in sources:
            if len(self._list_matching_plans(source)) > self.sortie_count:
                raise ScenarioError(f"{source.path} has a later sortie; adopt that with --from")
        with self._lock_tablets():
            history = open_history(self._get_tablet_path(next(iter(self._tablet_files))), plan)
            for source in self.directory, *sources:
                for name in plan.list_names(plan.tablet_ids):
                    history.add_history(open_history(source.get_database_path(name), plan))
                history.add_history(open_carried_history(source, plan))
                self._gathered_writes |= import_replica_disks(history, source, plan.replica_ids)
            return list_history_gaps(history)

    def prepare_sortie(
        self, world: World, hosts: Sequence[Host] | None, output: RunDirectory, allows_blank: bool
    ) -> PreparedSortie:
        """`world` has the scenario of `extend_scenario`, and `output` is for the new drones."""
        output.check_unused()
        number, earlier = self.sortie_count, self.plan
        scenario, world = world.scenario, world.select_sortie(number)
        plan = replace(
            world.create_mission_plan(earlier.key),
            model_hash=earlier.model_hash,
            launch_id=earlier.launch_id,
        )
        config = self._assign_hosts(world, plan, hosts)
        if plan.sortie.has_logs and earlier.node_hosts:
            plan = replace(plan, node_hosts=config.node_hosts)
        with self._lock_tablets():
            tablet_id = plan.tablet_ids[earlier.tablet_ids.index(next(iter(self._tablet_files)))]
            if plan.sortie.has_logs:
                for name in plan.list_names(plan.drone_ids):  # Left by an attempt that failed.
                    shutil.rmtree(self.directory.get_node_directory(name), ignore_errors=True)
                mission = Mission(world, plan, self.directory.path, DEFAULT_OPTIONS)
                checkpoint = prepare_sortie(mission, earlier, tablet_id, allows_blank=allows_blank)
                load_registers(mission, self._gathered_writes)
                plan = mission.plan
            output.create(scenario, self.directory.read_plan().list_sorties()[0])
            output.stamp_plan(plan)
            for item in *self.directory.read_plan().list_sorties()[1:], plan:
                output.write_plan(item)
            mesh_plan = output.read_current_plan()
            drone_ids = mesh_plan.drone_ids[-plan.drone_count :]
            self._export_drones(output, mesh_plan, drone_ids)
            write_configs(output, mesh_plan, config)
            if plan.sortie.has_logs:
                (output.path / CARRIED_HISTORY_NAME).mkdir()
                carried = open_carried_history(output, plan)
                store_checkpoint(carried, checkpoint)
                carried.add_history(open_history(mission.get_database_path(tablet_id), plan))
                # A failure to write `output` must not change a tablet.
                self._prepare_tablets(output, plan, is_before_launch=True)
            self._copy_plans(output)
        return PreparedSortie(number, plan.sortie.launch_s, mesh_plan, config, drone_ids)

    def adopt_sorties(self, source: RunDirectory) -> None:
        """Take the sorties of `source` that this directory lacks."""
        if len(self._list_matching_plans(source)) <= self.sortie_count:
            raise ScenarioError(f"{self.directory.path} has every sortie of {source.path}")
        plan = source.read_current_plan()
        now = self.read_time() if self._tablet_files else math.inf
        with self._lock_tablets():
            if plan.sortie.number > self.plan.sortie.number:
                self._prepare_tablets(source, plan, is_before_launch=now < plan.sortie.start_s)
            for name in plan.list_names(plan.drone_ids) if self._is_simulated else ():
                path = self.directory.get_node_directory(name)
                shutil.copytree(source.get_node_directory(name), path, dirs_exist_ok=True)
            self._copy_plans(source)

    @contextmanager
    def _lock_tablets(self) -> Iterator[None]:
        """Also moves their clocks past the time for which they have been off."""
        try:
            with lock_node_files(self.directory, self.plan, self._tablet_files):
                yield
                if self._tablet_files:
                    self._store_time(self.read_time())
        except (OSError, sqlite3.Error) as error:
            raise ScenarioError(f"cannot prepare {self.directory.path}: {error}") from error

    def _store_time(self, mission_s: float) -> None:
        if self._is_simulated:
            write_host_time(self.directory, mission_s)
        else:
            for files in self._tablet_files.values():
                files.advance_time(mission_s)

    def _assign_hosts(
        self, world: World, plan: MissionPlan, hosts: Sequence[Host] | None
    ) -> NodeConfig:
        config = self._config
        if plan.sortie.has_logs:
            hosts = tuple(hosts or config.hosts)
            node_hosts = tuple(assign_hosts(plan, len(hosts)))
            checksum_m = compute_flight_checksum(world)
            return replace(config, hosts=hosts, node_hosts=node_hosts, flight_checksum_m=checksum_m)
        all_hosts = tuple(dict.fromkeys((*config.hosts, *(hosts or ()))))
        indices = list(map(all_hosts.index, hosts or config.hosts))
        joined_hosts = (indices[index % len(indices)] for index in range(plan.drone_count))
        return replace(config, hosts=all_hosts, node_hosts=(*config.node_hosts, *joined_hosts))

    def _list_matching_plans(self, source: RunDirectory) -> Sequence[MissionPlan]:
        """Return the plans of `source`, unless one differs from this directory's."""
        own_plans, plans = (d.read_plan().list_sorties() for d in (self.directory, source))
        if plans[0].key != self.plan.key:
            raise ScenarioError(f"{source.path} and {self.directory.path} are of different sites")
        if self._tablet_files and plans[0].launch_id != self.plan.launch_id:
            raise ScenarioError(f"{source.path} is of another launch than {self.directory.path}")
        for own, other in zip(own_plans[1:], plans[1:], strict=False):
            if own != other:
                raise ScenarioError(
                    f"{source.path} has another sortie {own.sortie.number} than "
                    f"{self.directory.path}. Fly only one of the two"
                )
        return plans

    def _get_tablet_path(self, node_id: int) -> Path:
        """Return its database's path, in a directory that exists."""
        path = self.directory.get_database_path(self.plan.get_node_name(node_id))
        path.parent.mkdir(exist_ok=True)
        return path

    def _prepare_tablets(
        self, source: RunDirectory, plan: MissionPlan, *, is_before_launch: bool
    ) -> None:
        """Once its shards have voted, a tablet must not look like one that never has."""
        carried = open_carried_history(source, plan)
        for earlier_id in self._tablet_files:
            open_history(path := self._get_tablet_path(earlier_id), plan).add_history(carried)
            if is_before_launch:
                node_id = plan.tablet_ids[self.plan.tablet_ids.index(earlier_id)]
                with closing(SqliteDisk(path, None, use_fsync=True)) as disk:
                    prepare_tablet(disk, node_id, plan, self.read_time())

    def _export_drones(
        self, output: RunDirectory, plan: MissionPlan, drone_ids: Sequence[int]
    ) -> None:
        """A drone on the hardware API keeps its disk only if it has a record of the launch."""
        files = next(iter(self._tablet_files.values()))
        assert files.record is not None
        record = LaunchRecord(files.record.launch, self.read_time(), has_peers=True)
        for node_id, name in zip(drone_ids, plan.list_names(drone_ids), strict=True):
            source, target = (d.get_node_directory(name) for d in (self.directory, output))
            source.mkdir(exist_ok=True)
            if self._is_simulated:
                shutil.copytree(source, target)
            else:
                shutil.move(source, target)
                LaunchFiles(output, plan, node_id).write_record(record)

    def _copy_plans(self, source: RunDirectory) -> None:
        """The plans come last, so that an interrupted command can be repeated."""
        config, _ = load_config(source.path / "configs" / "tablet.json")
        write_configs(self.directory, source.read_current_plan(), config)
        write_json(self.directory.path / "scenario.json", source.read_scenario())
        for plan in source.read_plan().list_sorties():
            self.directory.write_plan(plan)
