"""Adds a sortie to a planned directory whose tablet has flown the earlier ones.

One tablet prepares it, into a directory for the new drones. Every other tablet, and every host of
simulated nodes, adopts it from there. They all are stopped meanwhile.

A directory takes a sortie by one `staged_update`. Until then, its tablets only gain archived
entries, and the records of a checkpoint that no plan names.
"""

import logging
import math
import shutil
import signal
import sqlite3
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from itertools import cycle, islice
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
from tilemesh.runtime.deployment.hosts_file import Host
from tilemesh.runtime.deployment.node_config import NodeConfig, load_config
from tilemesh.runtime.deployment.site_clock import SiteClock
from tilemesh.runtime.deployment.sortie_output import publish_output, stage_output
from tilemesh.runtime.disk import SqliteDisk
from tilemesh.runtime.history_files import (
    CARRIED_HISTORY_NAME,
    import_replica_disks,
    open_carried_history,
    open_history,
)
from tilemesh.runtime.json_files import write_json
from tilemesh.runtime.launch.files import LaunchFiles, LaunchRecord
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.node_files import check_node_files, lock_node_files
from tilemesh.runtime.options import DEFAULT_OPTIONS
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.sortie_preparation import load_registers, prepare_sortie, store_checkpoint
from tilemesh.runtime.staged_update import (
    apply_update,
    commit_update,
    has_committed_update,
    lock_directory,
    open_staging_directory,
    sync_tree,
)
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.launches import list_launches
from tilemesh.scenario.loader import parse_scenario
from tilemesh.scenario.schema import Scenario, SortieSection
from tilemesh.world.world import World

_MIN_JOINED_S: Final = 30.0
"""Of writing, before the logs close."""
_logger = logging.getLogger(__name__)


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
        self._clock = SiteClock(self.directory, plan, self._config.speed, off_s)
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
        return self._clock.read_time()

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
            self._clock.add_lower_bound(self._open_clock(source).recorded_s)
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
        self._check_unflown()
        number, earlier = self.sortie_count, self.plan
        scenario, world = world.scenario, world.select_sortie(number)
        plan = replace(
            world.create_mission_plan(earlier.key),
            model_hash=earlier.model_hash,
            launch_id=earlier.launch_id,
        )
        sortie = replace(plan.sortie, is_time_estimated=self._clock.is_estimated)
        plan = replace(plan, sortie=sortie)
        config = self._assign_hosts(world, plan, hosts)
        if plan.sortie.has_logs and earlier.node_hosts:
            plan = replace(plan, node_hosts=config.node_hosts)
        with self._lock_tablets(), _open_interrupt_guard() as ignore_interrupts:
            with stage_output(output) as staged_output, self._open_staging() as staging:
                staged_output.create(scenario, self.directory.read_plan().list_sorties()[0])
                mesh_plan = self._write_sortie(staged_output, world, plan, config, allows_blank)
                self._stage_sorties(staged_output, staging)
                self._clock.write_time(staging, self.read_time())
                sync_tree(staging.path)
                ignore_interrupts()
                publish_output(output)
                commit_update(self.directory.path)
            self._finish_adoption(mesh_plan, self.read_time())
        drone_ids = mesh_plan.drone_ids[-plan.drone_count :]
        return PreparedSortie(number, plan.sortie.launch_s, mesh_plan, config, drone_ids)

    def measure_overrun(self, source: RunDirectory) -> float:
        """Return by how much this tablet would make the swarm skip past the launch of `source`.

        Measured times agree, so a tablet that has run past their launch is only late.
        """
        launch_s = self._list_matching_plans(source)[-1].sortie.launch_s
        return max(0.0, self._clock.recorded_s - launch_s) if self._lacks_estimate(source) else 0.0

    def _lacks_estimate(self, source: RunDirectory) -> bool:
        new_plans = source.read_plan().list_sorties()[self.sortie_count :]
        return any(plan.sortie.is_time_estimated for plan in new_plans)

    def adopt_sorties(self, source: RunDirectory) -> None:
        """Take the sorties of `source` that this directory lacks."""
        if len(self._list_matching_plans(source)) <= self.sortie_count:
            raise ScenarioError(f"{self.directory.path} has every sortie of {source.path}")
        now = self.read_time() if self._tablet_files else math.inf
        with self._lock_tablets(), _open_interrupt_guard() as ignore_interrupts:
            with self._open_staging() as staging:
                self._stage_sorties(source, staging)
                stored_s = self._stage_adopted_time(source, staging)
                sync_tree(staging.path)
                ignore_interrupts()
                commit_update(self.directory.path)
            self._finish_adoption(source.read_current_plan(), now, stored_s)

    @contextmanager
    def _lock_tablets(self) -> Iterator[None]:
        """Also refuses their files if they are of another mission."""
        directory, tablet_ids = self.directory, tuple(self._tablet_files)
        try:
            with lock_directory(directory.path), lock_node_files(directory, self.plan, tablet_ids):
                sortie_count = len(directory.read_plan().list_sorties())
                if sortie_count != self.sortie_count or has_committed_update(directory.path):
                    raise ScenarioError(f"another command has added a sortie to {directory.path}")
                check_node_files(directory, self.plan, tablet_ids)
                self._check_archives()
                yield
        except (OSError, sqlite3.Error) as error:
            raise ScenarioError(f"cannot prepare {directory.path}: {error}") from error

    @contextmanager
    def _open_staging(self) -> Iterator[RunDirectory]:
        with open_staging_directory(self.directory.path) as path:
            yield RunDirectory(path)

    def _open_clock(self, source: RunDirectory) -> SiteClock:
        return SiteClock(source, source.read_current_plan(), self._config.speed)

    def _check_archives(self) -> None:
        for path in map(self._get_tablet_path, self._tablet_files):
            history = open_history(path, self.plan)
            for sortie in history.plans:
                if history.open_archive(sortie).is_foreign():
                    raise ScenarioError(
                        f"the archive of sortie {sortie} in {path.parent} is of another mission "
                        "or sortie. Move it elsewhere, and add the right one with --gather"
                    )

    def _check_unflown(self) -> None:
        for node_id in self._tablet_files:
            path = self._get_tablet_path(node_id).with_suffix(f".archive-{self.sortie_count}")
            if path.exists() and path.stat().st_size:
                raise ScenarioError(
                    f"{path} is of a sortie whose plan {self.directory.path} lacks. Adopt that "
                    "with --from"
                )

    def _assign_hosts(
        self, world: World, plan: MissionPlan, hosts: Sequence[Host] | None
    ) -> NodeConfig:
        """The tablets keep their hosts. One that ran only a tablet gets no drone."""
        config, earlier = self._config, self.plan
        first, *further = (config.hosts[config.node_hosts[n]] for n in earlier.tablet_ids)
        used_hosts = {config.hosts[config.node_hosts[n]] for n in earlier.drone_ids}
        hosts = hosts or config.hosts
        drone_hosts = [h for h in hosts if h in used_hosts or h not in (first, *further)] or hosts
        if not plan.sortie.has_logs:
            all_hosts = tuple(dict.fromkeys((*config.hosts, *hosts)))
            joined_hosts = islice(cycle(map(all_hosts.index, drone_hosts)), plan.drone_count)
            return replace(config, hosts=all_hosts, node_hosts=(*config.node_hosts, *joined_hosts))
        all_hosts = tuple(dict.fromkeys((first, *hosts, *further)))
        indices = list(map(all_hosts.index, drone_hosts))
        if len(indices) < plan.drone_count:
            assignment = assign_hosts(plan, len(indices))
            indices = [indices[assignment[node_id]] for node_id in plan.drone_ids]
        node_hosts = 0, *indices[: plan.drone_count], *map(all_hosts.index, further)
        checksum_m = compute_flight_checksum(world)
        return replace(config, hosts=all_hosts, node_hosts=node_hosts, flight_checksum_m=checksum_m)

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

    def _write_sortie(
        self,
        output: RunDirectory,
        world: World,
        plan: MissionPlan,
        config: NodeConfig,
        allows_blank: bool,
    ) -> MissionPlan:
        """Fill and sync the new drones' directory. Return the plan of the logs that they write."""
        earlier, (_, *later_plans) = self.plan, self.directory.read_plan().list_sorties()
        output.stamp_plan(plan)
        if plan.sortie.has_logs:
            tablet_path = self._get_tablet_path(next(iter(self._tablet_files)))
            mission = Mission(world, plan, output.path, DEFAULT_OPTIONS)
            checkpoint = prepare_sortie(mission, earlier, tablet_path, allows_blank=allows_blank)
            load_registers(mission, self._gathered_writes)
            plan = mission.plan
            (output.path / CARRIED_HISTORY_NAME).mkdir()
            carried = open_carried_history(output, plan)
            store_checkpoint(carried, checkpoint)
            carried.add_history(open_history(tablet_path, plan))
        for item in *later_plans, plan:
            output.write_plan(item)
        mesh_plan = output.read_current_plan()
        write_configs(output, mesh_plan, config)
        self._write_drone_records(output, mesh_plan, mesh_plan.drone_ids[-plan.drone_count :])
        sync_tree(output.path)
        return mesh_plan

    def _write_drone_records(
        self, output: RunDirectory, plan: MissionPlan, drone_ids: Sequence[int]
    ) -> None:
        """A drone on the hardware API keeps its disk only if it has a record of the launch."""
        files, now = next(iter(self._tablet_files.values())), self.read_time()
        assert files.record is not None
        record = LaunchRecord(files.record.launch, now, has_peers=True)
        if self._is_simulated:
            self._clock.write_time(output, now)
        for node_id, name in zip(drone_ids, plan.list_names(drone_ids), strict=True):
            output.get_node_directory(name).mkdir(exist_ok=True)
            if not self._is_simulated:
                LaunchFiles(output, plan, node_id).write_record(record)

    def _stage_sorties(self, source: RunDirectory, staging: RunDirectory) -> None:
        """Also add the archives and the checkpoint of `source` to the tablets' own."""
        config, _ = load_config(source.path / "configs" / "tablet.json")
        plan, plans = source.read_current_plan(), source.read_plan().list_sorties()
        write_configs(staging, plan, config)
        write_json(staging.path / "scenario.json", source.read_scenario())
        has_launch = plan.launch_id == self.plan.launch_id  # A spare has the planned one.
        for item in plans[self.sortie_count if has_launch else 0 :]:
            staging.write_plan(item)
        for name in plan.list_names(plan.drone_ids) if plan.launch_id == PLANNED_LAUNCH_ID else ():
            if not self.directory.get_telemetry_path(name).exists():
                shutil.copytree(source.get_node_directory(name), staging.get_node_directory(name))
                if (path := self.directory.get_node_directory(name)).exists():
                    shutil.rmtree(path)  # An earlier release leaves it after a failure.
        for node_id in self._tablet_files if plan.sortie.number > self.plan.sortie.number else ():
            history = open_history(self._get_tablet_path(node_id), plan)
            history.add_history(open_carried_history(source, plan))

    def _stage_adopted_time(self, source: RunDirectory, staging: RunDirectory) -> float:
        """Return the stored lower bound. It is this tablet's time only if both were measured."""
        clock = self._clock
        if not (self._tablet_files or clock.is_measured):
            return 0.0
        is_estimated = clock.is_estimated or self._lacks_estimate(source)
        own_s = clock.recorded_s if is_estimated else clock.read_time()
        stored_s = max(own_s, self._open_clock(source).recorded_s)
        clock.write_time(staging, stored_s, is_estimated=is_estimated)
        return stored_s

    def _finish_adoption(self, plan: MissionPlan, now: float, stored_s: float = math.inf) -> None:
        """Without its first views and votes, a tablet starts like one that adopts after the launch.

        Once its shards have voted, it must not look like one that never has.
        """
        apply_update(self.directory.path)
        if plan.sortie.number == self.plan.sortie.number or now >= plan.sortie.start_s:
            return
        for earlier_id in self._tablet_files:
            node_id = plan.tablet_ids[self.plan.tablet_ids.index(earlier_id)]
            try:
                path = self._get_tablet_path(earlier_id)
                with closing(SqliteDisk(path, None, use_fsync=True)) as disk:
                    prepare_tablet(disk, node_id, plan, min(now, stored_s))
            except (OSError, sqlite3.Error) as error:
                name = plan.get_node_name(node_id)
                _logger.warning("%s will fetch the sortie's first views by radio: %s", name, error)


@contextmanager
def _open_interrupt_guard() -> Iterator[Callable[[], None]]:
    """Yield a function that ignores Ctrl-C until the block ends, so a commit is reported."""
    with ExitStack() as stack:

        def ignore_interrupts() -> None:
            if threading.current_thread() is threading.main_thread():
                handler = signal.signal(signal.SIGINT, signal.SIG_IGN)
                stack.callback(signal.signal, signal.SIGINT, handler)

        yield ignore_interrupts
