"""Keeps a node's files of different launches apart.

`launches/NAME.json` names the launch of the node's present files. Those of an earlier one are moved
to `launches/ID/`, which is a run directory. Nothing is deleted.
"""

import itertools
import logging
import sqlite3
from contextlib import closing, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from tilemesh.nodes.factory import initialize_node_disk
from tilemesh.protocol.mission import PLANNED_LAUNCH_ID, MissionPlan
from tilemesh.runtime.deployment.shared_clock import read_min_time
from tilemesh.runtime.disk import SqliteDisk, sync_path
from tilemesh.runtime.json_files import read_json, write_checked_json, write_json
from tilemesh.runtime.launch.beacons import PLANNED_LAUNCH, Launch
from tilemesh.runtime.launch.clock import measure_age, read_system_boot_id, read_uptime
from tilemesh.runtime.line_files import get_quarantine_path
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError

_logger = logging.getLogger(__name__)


class LaunchRecord(msgspec.Struct, frozen=True):
    launch: Launch | None
    """None if the node has only flown alone."""
    mission_s: float = 0.0
    """The last time that it had as a member."""
    driver_offset_s: float = 0.0
    """`mission_s` minus the driver's time then."""
    has_peers: bool = False
    may_have_lost_disk: bool = False
    """It may have voted in the launch that it joins, so its disk must start empty."""
    replaced_launch_id: int | None = None
    """Is set until the files of that launch have been moved, and the new disk is ready."""
    system_boot_id: str | None = None
    uptime_s: float = 0.0
    """Of the computer that wrote the record, at that time."""
    outage_at_s: float | None = None
    """The tablet resumed at this time after a restart of its computer, and lacks that outage."""
    is_estimated: bool = False
    """The time at which the sortie was prepared or adopted was not measured."""

    def measure_age(self) -> float | None:
        """Return None on another computer, and after a restart of this one."""
        return measure_age(self.system_boot_id, self.uptime_s)

    def get_launch_id(self) -> int:
        return self.launch.launch_id if self.launch else PLANNED_LAUNCH_ID


class LaunchFiles:
    def __init__(self, directory: RunDirectory, plan: MissionPlan, node_id: int) -> None:
        self._directory, self._plan, self._node_id = directory, plan, node_id
        self._name = name = plan.get_node_name(node_id)
        self._path = directory.path / "launches" / f"{name}.json"
        self.record: LaunchRecord | None = None
        """None if the node has never run from this directory."""
        if self._path.exists():
            self.record = read_json(self._path, LaunchRecord)
        elif directory.get_telemetry_path(name).exists():  # Of `tilemesh node`.
            self.record = LaunchRecord(PLANNED_LAUNCH, read_min_time(directory, [name]), 0.0, True)

    def get_plan(self) -> MissionPlan:
        """Return the plan with the launch of the node's files."""
        launch_id = self.record.get_launch_id() if self.record else PLANNED_LAUNCH_ID
        return replace(self._plan, launch_id=launch_id)

    def enter_launch(self, record: LaunchRecord, has_launched: bool) -> None:
        """Give the node the files of `record.launch`. The caller has locked and closed them."""
        previous, launch = self.record, record.launch
        if previous is None:
            may_have_lost_disk = not self._directory.get_database_path(self._name).exists()
        else:
            may_have_lost_disk = previous.may_have_lost_disk and previous.launch is None
        archive = self._get_archive(record.get_launch_id(), 0)
        may_have_lost_disk |= bool(launch) and archive.get_telemetry_path(self._name).exists()
        may_have_lost_disk |= self._node_id in self._plan.tablet_ids  # Another one launched.
        record = replace(record, may_have_lost_disk=may_have_lost_disk and not has_launched)
        if previous and launch and previous.launch == launch:
            record = replace(
                record,
                may_have_lost_disk=previous.may_have_lost_disk,
                replaced_launch_id=previous.replaced_launch_id,
            )
        elif previous and previous.replaced_launch_id is not None:
            record = replace(record, replaced_launch_id=previous.replaced_launch_id)
        elif previous or record.get_launch_id() != PLANNED_LAUNCH_ID:
            record = replace(record, replaced_launch_id=self.get_plan().launch_id)
        try:
            if record.replaced_launch_id is not None:
                self.write_record(record)
                self._move_files(record.replaced_launch_id)
                self._create_disk(is_empty=record.may_have_lost_disk)
            if record.replaced_launch_id is not None or previous is None:
                self.write_record(replace(record, replaced_launch_id=None))
            if launch and self._directory.read_plan().launch_id != launch.launch_id:
                self._directory.write_plan(self.get_plan())
        except (OSError, sqlite3.Error) as error:
            raise ScenarioError(f"cannot prepare {self._directory.path}: {error}") from error

    def save_time(self, record: LaunchRecord) -> None:
        """A failing disk only leaves an earlier lower bound."""
        with suppress(OSError):
            self.write_record(record)

    def write_record(self, record: LaunchRecord, age_s: float = 0.0) -> None:
        """`age_s` have passed since `record.mission_s`."""
        if not self._path.parent.exists():
            self._path.parent.mkdir(exist_ok=True)
            sync_path(self._directory.path)
        uptime_s = read_uptime() - age_s
        record = replace(record, system_boot_id=read_system_boot_id(), uptime_s=uptime_s)
        write_checked_json(self._path, record)
        self.record = record

    def _get_archive(self, launch_id: int, index: int) -> RunDirectory:
        return RunDirectory(self._path.parent / (f"{launch_id:016x}" + f"-{index}" * bool(index)))

    def _list_paths(self, directory: RunDirectory) -> list[Path]:
        paths = [
            directory.get_history_path(self._name),
            directory.get_telemetry_path(self._name),
            directory.get_flight_log_path(self._name),
            directory.get_pose_log_path(self._name),
        ]
        return [directory.get_node_directory(self._name), *paths, *map(get_quarantine_path, paths)]

    def _move_files(self, launch_id: int) -> None:
        archives = (self._get_archive(launch_id, index) for index in itertools.count())
        archive = next(a for a in archives if not any(map(Path.exists, self._list_paths(a))))
        archive.path.mkdir(exist_ok=True)
        write_json(archive.path / "scenario.json", self._directory.read_scenario())
        for plan in self._directory.read_plan().list_sorties():
            archive.write_plan(replace(plan, launch_id=launch_id))
        paths = zip(self._list_paths(self._directory), self._list_paths(archive), strict=True)
        for source, destination in paths:
            if source.exists():
                destination.parent.mkdir(exist_ok=True)
                source.rename(destination)
                for path in (destination.parent, archive.path, source.parent):
                    sync_path(path)
        if archive.get_telemetry_path(self._name).exists():
            _logger.warning("Moved the earlier records of %s to %s.", self._name, archive.path)

    def _create_disk(self, is_empty: bool) -> None:
        (node_directory := self._directory.get_node_directory(self._name)).mkdir(parents=True)
        sync_path(node_directory.parent)
        if not is_empty and self._plan.get_role(self._node_id) != "scout":
            path = self._directory.get_database_path(self._name)
            with closing(SqliteDisk(path, flash_bytes=None, use_fsync=True)) as disk:
                initialize_node_disk(self._node_id, self.get_plan(), disk)
                disk.sync()
