"""The mission time of a planned directory whose nodes are stopped.

Running nodes skip forward to the latest time that they hear, and a sortie's deadlines are mission
times. So a directory stores as its lower bound only a time that a node has reached, or at which the
sortie was prepared. Its own measurement or estimate may be later, and is stored as its age.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from tilemesh.protocol.mission import PLANNED_LAUNCH_ID, MissionPlan
from tilemesh.runtime.deployment.host_time import HOST_TIME_NAME, HostTime, read_host_record
from tilemesh.runtime.json_files import write_checked_json
from tilemesh.runtime.launch.clock import read_system_boot_id, read_uptime
from tilemesh.runtime.launch.files import LaunchFiles, LaunchRecord
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError


class SiteClock:
    def __init__(
        self, directory: RunDirectory, plan: MissionPlan, speed: float, off_s: float | None = None
    ) -> None:
        """`off_s` is the time since the nodes stopped, if the computer has restarted since."""
        self._directory, self._plan, self._off_s = directory, plan, off_s
        self._created_uptime_s = read_uptime()
        self._is_simulated = plan.launch_id == PLANNED_LAUNCH_ID
        self._speed = speed if self._is_simulated else 1.0
        self._node_records = self._read_records(plan.tablet_ids)
        self._node_records = self._node_records or self._read_records(plan.drone_ids)
        records: list[LaunchRecord | HostTime] = [*self._node_records.values()]
        if self._is_simulated and (host_record := read_host_record(directory)):
            records.append(host_record)
        self.recorded_s = max((record.mission_s for record in records), default=0.0)
        self._lower_bound_s = self.recorded_s
        self._measured_records = [r for r in records if r.measure_age() is not None]
        self._outage_at_s = max(
            (r.outage_at_s for r in self._measured_records if r.outage_at_s is not None),
            default=None,
        )
        self._has_estimated_records = any(record.is_estimated for record in records)

    def _read_records(self, node_ids: Iterable[int]) -> dict[int, LaunchRecord]:
        records = {n: LaunchFiles(self._directory, self._plan, n).record for n in node_ids}
        return {n: r for n, r in records.items() if r and r.get_launch_id() == self._plan.launch_id}

    @property
    def is_measured(self) -> bool:
        return bool(self._measured_records)

    @property
    def is_estimated(self) -> bool:
        """Whether a tablet that has not restarted may have another time."""
        has_outage = not self.is_measured or self._outage_at_s is not None
        return has_outage or self._has_estimated_records

    def add_lower_bound(self, mission_s: float) -> None:
        """`mission_s` is a time that a node of another directory has reached."""
        self._lower_bound_s = max(self._lower_bound_s, mission_s)

    def read_time(self) -> float:
        """Return the mission time. It includes the time for which the nodes have been off."""
        outage_at_s = self._outage_at_s if self.is_measured else self.recorded_s
        times_s = [self._lower_bound_s]
        times_s += (
            r.mission_s + self._speed * (r.measure_age() or 0.0) for r in self._measured_records
        )
        if outage_at_s is not None and self._off_s is not None:
            off_s = self._off_s + read_uptime() - self._created_uptime_s
            times_s.append(outage_at_s + self._speed * off_s)
        elif not self.is_measured:
            raise ScenarioError(
                f"the tablet of {self._directory.path} stopped at mission time "
                f"{self.recorded_s:.0f} s, before a restart of this computer or an upgrade, and "
                "the system clock may be wrong. State with --off-for how many seconds ago that was"
            )
        return max(times_s)

    def write_time(
        self, target: RunDirectory, lower_bound_s: float, *, is_estimated: bool = False
    ) -> None:
        """Write the records from which the tablets or the host continue."""
        age_s = max(0.0, self.read_time() - lower_bound_s) / self._speed
        outage_at_s = self._outage_at_s if self._off_s is None else None
        is_estimated |= self.is_estimated
        if self._is_simulated:
            boot_id, uptime_s = read_system_boot_id(), read_uptime() - age_s
            host_record = HostTime(lower_bound_s, boot_id, uptime_s, outage_at_s, is_estimated)
            write_checked_json(target.path / HOST_TIME_NAME, host_record)
            return
        for node_id in self._node_records.keys() & self._plan.tablet_ids:
            record = replace(self._node_records[node_id], mission_s=lower_bound_s)
            record = replace(record, outage_at_s=outage_at_s, is_estimated=is_estimated)
            LaunchFiles(target, self._plan, node_id).write_record(record, age_s)
