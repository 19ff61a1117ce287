"""One mission time for all hosts of an air, whatever their system clocks say.

Frames carry the air's time, and evidence is ordered by its observers' times, so hosts must agree.
A host has *started* once its nodes have run past second 0. No node's time ever decreases:

- Every host skips forward to the time of one that has started.
- A host that has not started also goes back to any other's time, but not below `min_time_s`.
- A host that knows the time only from its system clock, and hears no other, starts no later than
  its records or its sortie's launch. See `host_time` for the others.
"""

import logging
from collections.abc import Sequence
from contextlib import closing, suppress
from typing import Final, NamedTuple

from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.protocol.mission import is_tablet_name
from tilemesh.replication.storage.failures import DATABASE_ERRORS
from tilemesh.runtime.line_files import TelemetryTail
from tilemesh.runtime.processes.clock import MAX_LAG_S, WallClock
from tilemesh.runtime.run_directory import RunDirectory

_MAX_READING_AGE_S: Final = 0.1
"""Wall seconds. A reading that is less far behind may only have been delayed."""
_MAX_RECORD_GAP_S: Final = 6.0
"""Telemetry has no checksum, so its last time counts only up to this far beyond the one before."""
_LOGGER: Final = logging.getLogger(__name__)


class ClockReading(NamedTuple):
    mission_s: float
    has_started: bool
    lacks_outage: bool = False
    """The time continues from the records before a reboot."""


def read_min_time(directory: RunDirectory, names: Sequence[str]) -> float:
    """Return the last mission time that earlier boots of the nodes have recorded, or 0."""
    times_s = [
        min(record.t + index * _MAX_RECORD_GAP_S for index, record in enumerate(records))
        for records in TelemetryTail(directory, names).read_newest_records(2)
        if records
    ]
    # A power cut can take the telemetry, but not the stored statuses.
    for name in filter(is_tablet_name, names):
        with suppress(*DATABASE_ERRORS), closing(directory.open_database(name)) as database:
            if status := TabletStore(database).read_status():
                times_s.append(status.t)
    return max(times_s, default=0.0)


class SharedClock:
    def __init__(self, clock: WallClock, min_time_s: float) -> None:
        self.has_started = False
        self.is_synchronized = self._has_running_peer = False
        self.lacks_outage = False
        """Whether the time for which the nodes were off may be missing from the mission time."""
        self._clock, self._min_time_s = clock, min_time_s
        if min_time_s > max(0.0, clock.get_time()):
            self.lacks_outage = -clock.get_lag(min_time_s) > MAX_LAG_S
            self._set_time(min_time_s)

    def get_reading(self) -> ClockReading:
        return ClockReading(self._clock.get_time(), self.has_started, self.lacks_outage)

    def apply_reading(self, reading: ClockReading | None) -> None:
        if reading is None:
            return
        self.is_synchronized = True
        self._has_running_peer |= reading.has_started
        mission_s = max(reading.mission_s, self._min_time_s)
        lead_s = self._clock.get_lag(mission_s)
        is_behind, is_ahead = lead_s < 0, lead_s > _MAX_READING_AGE_S
        if (is_behind and reading.has_started) or (is_ahead and not self.has_started):
            if abs(lead_s) > MAX_LAG_S:
                self.lacks_outage = reading.lacks_outage
            self._set_time(mission_s)

    def limit_time(self, launch_s: float) -> None:
        """Call this on a host whose time is its system clock's, after it has asked the others.

        That clock may be fast. The others would then skip time that has not passed.
        """
        limit_s = max(launch_s, self._min_time_s)
        # Hosts that are late for the launch together keep the earliest of their clocks.
        is_confirmed = self._has_running_peer if self._min_time_s else self.is_synchronized
        if not is_confirmed and self._clock.get_lag(limit_s) > MAX_LAG_S:
            self.lacks_outage = self._min_time_s > 0
            self._set_time(limit_s)

    def _set_time(self, mission_s: float) -> None:
        lead_s = self._clock.get_lag(mission_s)
        self._clock.postpone(lead_s)
        if abs(lead_s) > MAX_LAG_S:
            _LOGGER.warning(
                "Set the mission time to %.1f s, from which this host's clock differed by %+.1f s",
                mission_s,
                lead_s,
            )
