"""When and where the tablet last heard each drone, and any drone on each floor."""

import bisect
import math
from typing import Final

import numpy as np

from tilemesh.nodes.position_messages import POSITION_UNIT_M, DroneFlag, PositionReport
from tilemesh.nodes.position_reporter import compute_silence_timeout
from tilemesh.nodes.priority_region import ScoutState
from tilemesh.nodes.tablet.store import MapLayout, ReportedPosition, SwarmStatus
from tilemesh.nodes.tablet.tile_times import TileTimes
from tilemesh.protocol.flight_order import FlightOrder
from tilemesh.protocol.flight_report import decode_flight_report
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.pose_error import PoseState

_PROBE_DELAY_FACTOR: Final = 3
"""Silence timeouts, after which a drone is no longer expected from a floor."""
_AGE_ROUNDING_S: Final = 0.5
_NO_STATUS: Final = SwarmStatus(0, [], [], [])


def find_cut_off_floors(layout: MapLayout, status: SwarmStatus, now: float) -> dict[int, float]:
    """Return the floors whose drones fell silent, each with its last contact.

    They include a floor that has not been heard since a restart, while the tablet has no record
    of some drone. Its value is that restart.
    """
    timeout_s, floors = layout.silence_timeout_s, dict(status.floor_silence_s)
    if now - (status.restarted_at or 0) <= timeout_s:
        return floors
    contact_times, levels_m = dict(status.floor_contact_s), layout.floor_levels_m
    for report in sorted(status.positions, key=lambda report: -report.t):
        floor = max(0, bisect.bisect_right(levels_m, report.position[2]) - 1)
        contact_at = contact_times[floor] = max(report.t, contact_times.get(floor, report.t))
        # A drone that fell silent while others were still heard there says nothing of the floor.
        if contact_at - report.t <= timeout_s < now - contact_at:
            floors.setdefault(floor, contact_at)
    if status.restarted_at is not None and len(status.positions) < len(layout.drone_names):
        unheard_floors = set(range(len(levels_m))) - contact_times.keys()
        floors = dict.fromkeys(unheard_floors, status.restarted_at) | floors
    return dict(sorted(floors.items()))


def list_probe_tiles(layout: MapLayout, status: SwarmStatus, now: float) -> list[int]:
    """Return the most recently observed tile of each floor that has long been cut off.

    Its silent drones may be destroyed, so only a scout that flies there can show that it is not.
    """
    delay_s, tiles = _PROBE_DELAY_FACTOR * layout.silence_timeout_s, []
    for floor, contact_at in find_cut_off_floors(layout, status, now).items():
        if now - contact_at > delay_s:
            heights_m = layout.grid.compute_tile_centers()[:, 2]
            is_on_floor = np.searchsorted(layout.floor_levels_m[1:], heights_m, "right") == floor
            times = TileTimes(layout.grid.tile_count, status).compute_observation_times()
            if (floor_times := times.max(axis=0) * is_on_floor).any():
                tiles.append(int(floor_times.argmax()))
    return tiles


class ContactTable:
    """The public attributes are those of `SwarmStatus`. Times are on the tablet's clock."""

    def __init__(self, plan: MissionPlan, stored_status: SwarmStatus | None) -> None:
        status = stored_status or _NO_STATUS
        self._plan = plan
        self.positions = {report.name: report for report in status.positions}
        self.floor_contact_s = dict(status.floor_contact_s)
        self.floor_silence_s = dict(status.floor_silence_s)
        self._timeout_s = compute_silence_timeout(plan)
        self.gateways: dict[int, int] = {}
        """By scout, the relay that last reported it. It is not stored."""
        self.backlog_at = -math.inf
        """When a scout last had a backlog. Nor is this stored."""
        self._resumption_times: dict[int, float] = {}
        """By relay, when it made its first report after an outage."""

    def record_report(self, created_at: float, relay: int, report: PositionReport) -> None:
        plan = self._plan
        # A relay that regains contact delivers positions that it received while it had none.
        relay_report = self.positions.get(plan.get_node_name(relay))
        is_after_outage = bool(relay_report and created_at - relay_report.t > self._timeout_s / 2)
        if is_after_outage:
            self._resumption_times[relay] = created_at
        resumed_at = self._resumption_times.get(relay, -math.inf)
        for node_id, age_s, x, y, z, code in report.positions:
            is_scout, received_at = node_id in plan.scout_ids, created_at - age_s
            if not (is_scout or node_id in plan.replica_ids):
                continue
            previous = self.positions.get(name := plan.get_node_name(node_id))
            if previous and previous.t > received_at:
                continue
            if code & DroneFlag.BACKLOG:
                self.backlog_at = max(self.backlog_at, received_at)
            # A scout on an autopilot maps while it relays.
            is_relay = node_id == relay and not (is_scout and plan.navigation.mode == "planned")
            is_sensor_off = is_scout and received_at > (plan.duration_s or math.inf)
            may_be_impaired = not is_sensor_off or bool(previous and previous.is_impaired)
            position = x * POSITION_UNIT_M, y * POSITION_UNIT_M, z * POSITION_UNIT_M
            self.positions[name] = ReportedPosition(
                name,
                received_at,
                position,
                is_relay,
                code % min(DroneFlag),
                bool(code & DroneFlag.IMPAIRED) and may_be_impaired,
                PoseState(min(code // DroneFlag.POSE_UNVERIFIED % 4, PoseState.LOST)),
                FlightOrder(min(code // DroneFlag.ORDER_RETURN % 4, FlightOrder.LAND)),
                bool(code & DroneFlag.HOME),
            )
            is_carried = is_after_outage or received_at + _AGE_ROUNDING_S < resumed_at
            self._record_floor_contact(self.positions[name], None if is_carried else previous)
            if not is_relay:
                self.gateways[node_id] = relay

    def record_silences(self, layout: MapLayout, status: SwarmStatus) -> None:
        """Keep a floor cut off even if its drones leave it, as they do in search of contact."""
        floors = find_cut_off_floors(layout, status, status.t)
        self.floor_silence_s |= {n: t for n, t in floors.items() if n in self.floor_contact_s}

    def locate_scouts(self, now: float) -> dict[int, ScoutState]:
        """Return the scouts that are in contact, do not relay and are not impaired."""
        scouts = {}
        for node_id in self.gateways:
            report = self.positions[self._plan.get_node_name(node_id)]
            if not (report.is_relay or report.is_impaired) and now - report.t <= self._timeout_s:
                is_flying, remaining_s = decode_flight_report(report.flight_code or 0)
                scouts[node_id] = ScoutState(report.position, remaining_s, is_flying)
        return scouts

    def _record_floor_contact(
        self, report: ReportedPosition, previous: ReportedPosition | None
    ) -> None:
        """One position may have been carried out of its floor, so a silence takes two to end."""
        floor = self._plan.get_floor(report.position[2])
        self.floor_contact_s[floor] = max(report.t, self.floor_contact_s.get(floor, report.t))
        is_timely = previous is not None and 0 < report.t - previous.t <= self._timeout_s / 2
        if previous and is_timely and self._plan.get_floor(previous.position[2]) == floor:
            self.floor_silence_s.pop(floor, None)
