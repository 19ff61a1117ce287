"""When and where the tablet last heard of each drone, and of a scout on each floor."""

import math
from typing import Final

from msgspec.structs import replace

from tilemesh.nodes.feed_messages import POSITION_UNIT_M, PositionReport
from tilemesh.nodes.position_reporter import compute_silence_timeout
from tilemesh.nodes.tablet.store import ReportedPosition, SwarmStatus
from tilemesh.protocol.mission import MissionPlan

_REVISIT_DISTANCE_M: Final = 5.0


class ContactTable:
    """The public attributes are those of `SwarmStatus`. Times are on the tablet's clock."""

    def __init__(self, plan: MissionPlan, stored_status: SwarmStatus | None) -> None:
        status = stored_status or SwarmStatus(0, [], [], [])
        self._plan = plan
        self._timeout_s = compute_silence_timeout(plan)
        self.positions = {report.name: report for report in status.positions}
        self.floor_contact_s = dict(status.floor_contact_s)
        self.joined_s = status.joined_s

    def record_report(self, now: float, source: int, report: PositionReport) -> None:
        for node_id, age_s, x, y, z in report.positions:
            name, heard_s = self._plan.get_node_name(node_id), now - age_s
            previous = self.positions.get(name)
            if not 0 < node_id <= self._plan.drone_count or (previous and previous.t > heard_s):
                continue
            position = (x * POSITION_UNIT_M, y * POSITION_UNIT_M, z * POSITION_UNIT_M)
            self.positions[name] = ReportedPosition(name, heard_s, position, node_id == source)
            if previous is None:
                self.joined_s = now
            if node_id != source:
                floor = self._plan.get_floor(position[2])
                self.floor_contact_s[floor] = max(heard_s, self.floor_contact_s.get(floor, heard_s))

    def mark_revisited_positions(self, now: float) -> None:
        """Set `is_revisited` for each silent drone whose position a scout has reached since."""
        reports = list(self.positions.values())
        for report in reports:
            if not report.is_revisited and now - report.t > self._timeout_s:
                is_revisited = any(self._is_revisit(report, other) for other in reports)
                self.positions[report.name] = replace(report, is_revisited=is_revisited)

    def _is_revisit(self, report: ReportedPosition, other: ReportedPosition) -> bool:
        get_floor = self._plan.get_floor
        return (
            other.t - report.t > self._timeout_s
            and not other.is_relay
            and math.dist(report.position, other.position) <= _REVISIT_DISTANCE_M
            and get_floor(report.position[2]) == get_floor(other.position[2])
        )
