"""When and where the tablet last heard of each drone, and of a scout on each floor."""

import math
from collections.abc import Iterable
from typing import Final

import numpy as np
from msgspec.structs import replace

from tilemesh.nodes.feed_messages import POSITION_UNIT_M, PositionReport
from tilemesh.nodes.position_reporter import compute_silence_timeout
from tilemesh.nodes.priority_region import ScoutState
from tilemesh.nodes.tablet.store import VISIT_DTYPE, ReportedPosition, SwarmStatus
from tilemesh.protocol.flight_report import decode_flight_report
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan

_REVISIT_DISTANCE_M: Final = 5.0
_VISIT_DISTANCE_M: Final = 6.0
"""From a tile's centre. It is the default sensor's range, and ignores walls."""


class ContactTable:
    """The public attributes are those of `SwarmStatus`. Times are on the tablet's clock."""

    def __init__(self, plan: MissionPlan, stored_status: SwarmStatus | None) -> None:
        status = stored_status or SwarmStatus(0, [], [], [])
        self._plan = plan
        self._timeout_s = compute_silence_timeout(plan)
        self._priority_tiles = frozenset[int]()
        self.positions = {report.name: report for report in status.positions}
        self.floor_contact_s = dict(status.floor_contact_s)
        self.floor_silence_s = dict(status.floor_silence_s)
        self.joined_s = status.joined_s
        self.priority_visit_s = status.priority_visit_s
        self.tile_visits = np.zeros(plan.grid.tile_count, VISIT_DTYPE)
        self.tile_visits[: len(status.tile_visits) // 2] = np.frombuffer(
            status.tile_visits, VISIT_DTYPE
        )
        self._tile_centers = plan.grid.compute_tile_centers()
        self.gateways: dict[int, int] = {}
        """By scout, the relay that last reported it. It is not stored."""
        self._floor_heard_s = dict(status.floor_contact_s)
        """By floor, when a drone of any role was last heard on it."""
        self._late_floors: dict[str, int] = {}
        """By name, the floor of a scout whose last position came late and is unconfirmed."""
        self._unconfirmed_floors: set[int] = set()
        """Those that such a scout has left, and on which no drone has been heard since."""
        for report in filter(lambda report: report.is_confirmed, status.positions):
            self._record_floor_contact(plan.get_floor(report.position[2]), report.t)

    def set_priority_tiles(self, tiles: Iterable[int]) -> None:
        self._priority_tiles = frozenset(tiles)

    def record_report(self, now: float, source: int, report: PositionReport) -> None:
        relay_floor = None
        for node_id, age_s, x, y, z, flight_code in report.positions:
            name, heard_s = self._plan.get_node_name(node_id), now - age_s
            is_flying = decode_flight_report(flight_code).is_flying
            position = self._decode_position(x, y, z, is_flying)
            floor, previous = self._plan.get_floor(position[2]), self.positions.get(name)
            if node_id == source:
                relay_floor = floor
            if not 0 < node_id <= self._plan.drone_count or (previous and previous.t > heard_s):
                continue
            is_confirmed = self._confirm_floor(name, heard_s, floor, relay_floor)
            self.positions[name] = ReportedPosition(
                name, heard_s, position, node_id == source, False, flight_code, is_confirmed
            )
            if previous is None:
                self.joined_s = now
            if node_id != source:
                self.gateways[node_id] = source
            if is_confirmed:
                self._record_floor_contact(floor, heard_s)
            if is_confirmed and node_id != source:
                self.floor_contact_s[floor] = max(heard_s, self.floor_contact_s.get(floor, heard_s))
            if is_flying and node_id != source:
                self._record_visit(heard_s, position)

    def locate_scouts(self, now: float) -> dict[int, ScoutState]:
        """Return the scouts that are in contact and do not relay."""
        plan = self._plan
        return {
            node_id: ScoutState(
                report.position, decode_flight_report(report.flight_code or 0).remaining_s
            )
            for node_id in self.gateways
            if (report := self.positions.get(plan.get_node_name(node_id)))
            and not report.is_relay
            and now - report.t <= self._timeout_s
        }

    def list_probe_tiles(self) -> list[int]:
        """Return the last visited tile of each silent floor that every drone has left.

        Only a scout that flies there can show that its radio works again.
        """
        get_floor = self._plan.get_floor
        occupied_floors = {get_floor(report.position[2]) for report in self.positions.values()}
        tiles = []
        for floor in sorted(self.floor_silence_s.keys() - occupied_floors):
            is_on_floor = [get_floor(z) == floor for z in self._tile_centers[:, 2].tolist()]
            if (visits_s := self.tile_visits * is_on_floor).any():
                tiles.append(int(visits_s.argmax()))
        return tiles

    def record_silences(self, now: float) -> None:
        """Update `floor_silence_s`, and `is_revisited` of each silent drone."""
        reports = list(self.positions.values())
        contact_times = [(f, self._floor_heard_s.get(f, 0)) for f in self._unconfirmed_floors]
        for report in reports:
            if report.is_revisited or now - report.t <= self._timeout_s:
                continue
            is_revisited = any(self._is_revisit(report, other) for other in reports)
            self.positions[report.name] = replace(report, is_revisited=is_revisited)
            floor = self._plan.get_floor(report.position[2])
            if (heard_s := self._floor_heard_s.get(floor, 0)) - report.t <= self._timeout_s:
                # A silent scout may be heard on another floor before this one's relays time out.
                scouted_s = (
                    math.inf if report.is_relay else self.floor_contact_s.get(floor, heard_s)
                )
                contact_times.append((floor, min(heard_s, scouted_s)))
        for floor, heard_s in contact_times:
            if now - heard_s > self._timeout_s:
                self.floor_silence_s.setdefault(floor, heard_s)

    def _decode_position(self, x: int, y: int, z: int, is_flying: bool) -> Vector:
        z_m, get_floor = z * POSITION_UNIT_M, self._plan.get_floor
        # Heights are rounded up, so a drone that flies at a floor's level may be below it.
        if is_flying and get_floor(z_m - POSITION_UNIT_M / 2) != get_floor(z_m):
            z_m -= POSITION_UNIT_M / 2
        return x * POSITION_UNIT_M, y * POSITION_UNIT_M, z_m

    def _confirm_floor(
        self, name: str, heard_s: float, floor: int, relay_floor: int | None
    ) -> bool:
        """Return whether a position proves radio contact with `floor`.

        A scout that has no contact keeps its position queued, and delivers it from wherever it
        regains contact. So proof takes a relay on that floor, or two timely positions in a row.
        """
        previous = self.positions.get(name)
        is_timely = previous is None or heard_s - previous.t <= self._timeout_s / 2
        is_repeated = previous is not None and self._plan.get_floor(previous.position[2]) == floor
        is_confirmed = floor == relay_floor or (is_timely and is_repeated)
        late_floor = self._late_floors.pop(name, floor)
        if previous and late_floor != floor and self._floor_heard_s.get(late_floor, 0) < previous.t:
            self._unconfirmed_floors.add(late_floor)
        if not (is_timely or is_confirmed):
            self._late_floors[name] = floor
        if (
            previous
            and heard_s - previous.t > self._timeout_s
            and self._plan.get_floor(previous.position[2]) == floor - 1
            and floor not in self._floor_heard_s
        ):
            # Its silence below has flagged this floor, and only a confirmed contact ends that.
            self.floor_silence_s.setdefault(floor, previous.t)
        return is_confirmed

    def _record_floor_contact(self, floor: int, heard_s: float) -> None:
        self._floor_heard_s[floor] = max(heard_s, self._floor_heard_s.get(floor, heard_s))
        self._unconfirmed_floors.discard(floor)
        if heard_s > self.floor_silence_s.get(floor, math.inf):
            del self.floor_silence_s[floor]

    def _record_visit(self, heard_s: float, position: Vector) -> None:
        tile_m, _, tile_height_m = self._plan.grid.tile_size_m
        tiles = np.flatnonzero(np.abs(self._tile_centers[:, 2] - position[2]) <= tile_height_m / 2)
        distances_m = np.linalg.norm(self._tile_centers[tiles, :2] - position[:2], axis=1)
        near_tiles = tiles[distances_m <= max(_VISIT_DISTANCE_M, tile_m)]
        visit_s = int(np.clip(heard_s, 0, np.iinfo(VISIT_DTYPE).max))
        self.tile_visits[near_tiles] = np.maximum(self.tile_visits[near_tiles], visit_s)
        if not self._priority_tiles.isdisjoint(tiles[distances_m <= tile_m].tolist()):
            self.priority_visit_s = max(heard_s, self.priority_visit_s or heard_s)

    def _is_revisit(self, report: ReportedPosition, other: ReportedPosition) -> bool:
        get_floor = self._plan.get_floor
        return (
            other.t - report.t > self._timeout_s
            and not other.is_relay
            and math.dist(report.position, other.position) <= _REVISIT_DISTANCE_M
            and get_floor(report.position[2]) == get_floor(other.position[2])
        )
