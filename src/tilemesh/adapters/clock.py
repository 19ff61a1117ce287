"""A clock that nobody can set."""

import logging
from typing import Final

from tilemesh.runtime.launch.clock import read_uptime
from tilemesh.runtime.launch.files import LaunchRecord

_COUNTDOWN_S: Final = 3.0
"""A launch follows the tablet's start by this, so that all drones hear of it in time."""
_logger = logging.getLogger(__name__)


class UptimeClock:
    def __init__(self, start_s: float = 0.0) -> None:
        self._offset_s = start_s - read_uptime()

    def get_time(self) -> float:
        return self._offset_s + read_uptime()


def create_node_clock(record: LaunchRecord | None, warns_of_outage: bool) -> UptimeClock:
    """Continue the clock of the boot that wrote `record`, or else count down to a launch.

    After a restart of the computer, the outage counts as no time, so this clock is never ahead.
    """
    if record is None or record.launch is None:
        return UptimeClock(-_COUNTDOWN_S)
    if (age_s := record.measure_age()) is None and warns_of_outage:
        _logger.warning(
            "This computer has restarted since mission time %.0f s. Unless a node in range has "
            "kept running, the map's ages lack the time for which it was off.",
            record.mission_s,
        )
    return UptimeClock(record.mission_s + (age_s or 0.0) - record.driver_offset_s)
