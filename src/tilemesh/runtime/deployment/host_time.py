"""The mission time of a host of simulated nodes, across restarts of its command.

The computer's uptime measures such a gap, whatever its system clock says. A reboot ends it.
"""

from contextlib import suppress
from typing import Final

import msgspec

from tilemesh.runtime.json_files import read_json, write_checked_json
from tilemesh.runtime.launch.clock import measure_age, read_system_boot_id, read_uptime
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError

HOST_TIME_NAME: Final = "host_time.json"


class HostTime(msgspec.Struct, frozen=True):
    """The last two fields are as in `LaunchRecord`."""

    mission_s: float
    system_boot_id: str | None
    uptime_s: float
    outage_at_s: float | None = None
    is_estimated: bool = False

    def measure_age(self) -> float | None:
        return measure_age(self.system_boot_id, self.uptime_s)


def write_host_time(
    directory: RunDirectory, mission_s: float, outage_at_s: float | None = None
) -> None:
    """After a failure, the time is unknown, as after a reboot."""
    if outage_at_s is None and (earlier := read_host_record(directory)):
        outage_at_s = earlier.outage_at_s
    record = HostTime(mission_s, read_system_boot_id(), read_uptime(), outage_at_s)
    with suppress(OSError):
        write_checked_json(directory.path / HOST_TIME_NAME, record)


def read_host_record(directory: RunDirectory) -> HostTime | None:
    with suppress(ScenarioError):
        return read_json(directory.path / HOST_TIME_NAME, HostTime)
    return None


def read_host_time(directory: RunDirectory, speed: float) -> float | None:
    """Return None unless a host has run from `directory` since this computer's boot."""
    if (record := read_host_record(directory)) and (age_s := record.measure_age()) is not None:
        return record.mission_s + age_s * speed
    return None
