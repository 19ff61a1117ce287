"""When and where the tablet last heard of each drone, and of a scout on each floor."""

import math
from collections.abc import Iterable
from typing import Final

from msgspec.structs import replace

from tilemesh.nodes.feed_messages import POSITION_UNIT_M, PositionReport
from tilemesh.nodes.position_reporter import compute_silence_timeout
from tilemesh.nodes.tablet.store import ReportedPosition, SwarmStatus
from tilemesh.protocol.flight_report import decode_flight_report
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan

_REVISIT_DISTANCE_M: Final = 5.0


class ContactTable:
    """The public attributes are those of `SwarmStatus`. Times are on the tablet's clock."""

    def __init__(self, plan: MissionPlan, stored_status: SwarmStatus | None) -> None:
        status = stored_status or SwarmStatus(0, [], [], [])
        self._plan = plan
        self._timeout_s = compute_silence_timeout(plan)
        self._priority_centers: list[Vector] = []
        self.positions = {report.name: report for report in status.positions}
        self.floor_contact_s = dict(status.floor_contact_s)
        self.floor_silence_s = dict(status.floor_silence_s)
        self.joined_s = status.joined_s
        self.priority_visit_s = status.priority_visit_s
        self._floor_heard_s = dict(status.floor_contact_s)
        """By floor, when a drone of any role was last heard on it."""
        for report in status.positions:
            self._record_floor_contact(plan.get_floor(report.position[2]), report.t)

    def set_priority_tiles(self, tiles: Iterable[int]) -> None:
        self._priority_centers = list(map(self._plan.grid.get_tile_center, tiles))

    def record_report(self, now: float, source: int, report: PositionReport) -> None:
        get_floor = self._plan.get_floor
        for node_id, age_s, x, y, z, flight_code in report.positions:
            name, heard_s = self._plan.get_node_name(node_id), now - age_s
            previous = self.positions.get(name)
            if not 0 < node_id <= self._plan.drone_count or (previous and previous.t > heard_s):
                continue
            is_flying, z_m = decode_flight_report(flight_code).is_flying, z * POSITION_UNIT_M
            # A drone that flies at a floor's level may be below it, and proves no contact there.
            if is_flying and get_floor(z_m - POSITION_UNIT_M / 2) != get_floor(z_m):
                z_m -= POSITION_UNIT_M / 2
            position, floor = (x * POSITION_UNIT_M, y * POSITION_UNIT_M, z_m), get_floor(z_m)
            self.positions[name] = ReportedPosition(
                name, heard_s, position, node_id == source, flight_code=flight_code
            )
            self._record_floor_contact(floor, heard_s)
            if previous is None:
                self.joined_s = now
            if node_id != source:
                self.floor_contact_s[floor] = max(heard_s, self.floor_contact_s.get(floor, heard_s))
                if is_flying and self._is_at_priority_region(position):
                    self.priority_visit_s = max(heard_s, self.priority_visit_s or heard_s)

    def record_silences(self, now: float) -> None:
        """Update `floor_silence_s`, and `is_revisited` of each silent drone."""
        reports = list(self.positions.values())
        for report in reports:
            if report.is_revisited or now - report.t <= self._timeout_s:
                continue
            is_revisited = any(self._is_revisit(report, other) for other in reports)
            self.positions[report.name] = replace(report, is_revisited=is_revisited)
            floor = self._plan.get_floor(report.position[2])
            heard_s = self._floor_heard_s[floor]
            if heard_s - report.t <= self._timeout_s < now - heard_s:
                self.floor_silence_s[floor] = heard_s

    def _record_floor_contact(self, floor: int, heard_s: float) -> None:
        self._floor_heard_s[floor] = max(heard_s, self._floor_heard_s.get(floor, heard_s))
        if heard_s > self.floor_silence_s.get(floor, math.inf):
            del self.floor_silence_s[floor]

    def _is_at_priority_region(self, position: Vector) -> bool:
        tile_m, _, tile_height_m = self._plan.grid.tile_size_m
        return any(
            abs(center[2] - position[2]) <= tile_height_m / 2
            and math.dist(center[:2], position[:2]) <= tile_m
            for center in self._priority_centers
        )

    def _is_revisit(self, report: ReportedPosition, other: ReportedPosition) -> bool:
        get_floor = self._plan.get_floor
        return (
            other.t - report.t > self._timeout_s
            and not other.is_relay
            and math.dist(report.position, other.position) <= _REVISIT_DISTANCE_M
            and get_floor(report.position[2]) == get_floor(other.position[2])
        )
