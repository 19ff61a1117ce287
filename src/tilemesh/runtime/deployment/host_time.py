"""The mission time of a host of simulated nodes, across restarts of its command.

The computer's uptime measures such a gap, whatever its system clock says. A reboot ends it.
"""

from contextlib import suppress
from typing import Final

import msgspec

from tilemesh.runtime.json_files import read_json, write_json
from tilemesh.runtime.launch.clock import measure_age, read_system_boot_id, read_uptime
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError

HOST_TIME_NAME: Final = "host_time.json"


class _HostTime(msgspec.Struct, frozen=True):
    mission_s: float
    system_boot_id: str | None
    uptime_s: float


def write_host_time(directory: RunDirectory, mission_s: float) -> None:
    """After a failure, the time is unknown, as after a reboot."""
    record = _HostTime(mission_s, read_system_boot_id(), read_uptime())
    with suppress(OSError):
        write_json(directory.path / HOST_TIME_NAME, record)


def read_host_time(directory: RunDirectory, speed: float) -> float | None:
    """Return None unless a host has run from `directory` since this computer's boot."""
    with suppress(ScenarioError):
        record = read_json(directory.path / HOST_TIME_NAME, _HostTime)
        if (age_s := measure_age(record.system_boot_id, record.uptime_s)) is not None:
            return record.mission_s + age_s * speed
    return None
