"""Reports each drone's position to the tablet, which takes a report as its sign of life.

A scout reports to its gateway. A relay reports itself and its scouts to its uplink, together with
the reports that it has received from other relays. The farther a relay is from the tablet, the
earlier in each interval it sends, so one packet per relay carries them all. Reports that miss that
time, as with a wrong clock, are forwarded by themselves.
"""

import math
from collections.abc import Callable
from typing import TYPE_CHECKING, Final

from msgspec.structs import replace

from tilemesh.network.packets import MAX_PRIORITY
from tilemesh.network.routing.attachment import KEEP_ALIVE_INTERVAL_S
from tilemesh.nodes.feed_messages import (
    POSITION_UNIT_M,
    REPORT_AGE_UNIT_S,
    DroneFlag,
    DroneState,
    PositionBatch,
    PositionReport,
)
from tilemesh.protocol.flight_report import encode_flight_report
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import FlightPhase, TrafficClass
from tilemesh.protocol.mission import TABLET_ID, MissionPlan
from tilemesh.protocol.pose_error import PoseState

if TYPE_CHECKING:
    from tilemesh.nodes.mesh_node import NodeContext

_TICK_S: Final = 1.0
_MIN_REPORT_INTERVAL_S: Final = 5.0
_SCOUT_INTERVAL_S: Final = KEEP_ALIVE_INTERVAL_S - 0.5
_ATTACHMENT_TIMEOUT_S: Final = 9.0
_TASK_LIFETIME_S: Final = 20.0
_URGENT_REPORT_COUNT: Final = 2
"""The tablet takes this many positions in a row as proof of contact with a floor."""
_OUTAGE_S: Final = 8.0
"""Without a route for this long, and the time to notice that, a scout may count as silent."""
_HOP_S: Final = 0.2
"""A relay sends this much earlier for each good hop between it and the tablet."""
_MAX_HOLD_S: Final = 1.0
_HOVER_RADIUS_M: Final = 5.0
"""A flying relay hovers once it has stayed this near, on one floor, for a silence timeout."""
_FULL_BATCH_ENTRY_COUNT: Final = 64
_ENTRY_BYTES: Final = 250
_BYTES_PER_DRONE: Final = 10
_RADIO_SHARE: Final = 0.03
"""The reports of all relays together take at most this share of the tablet's bit rate."""
_TIMEOUT_MARGIN_S: Final = 8.0
"""Covers a report's wait at its gateway and its transit."""


def compute_report_interval(plan: MissionPlan) -> float:
    budget_bytes_per_s = _RADIO_SHARE * plan.radio.bytes_per_s
    return max(_MIN_REPORT_INTERVAL_S, plan.drone_count * _BYTES_PER_DRONE / budget_bytes_per_s)


def compute_silence_timeout(plan: MissionPlan) -> float:
    """Return the age of a drone's last report that makes it silent. One report may be lost."""
    return 2 * compute_report_interval(plan) + _TIMEOUT_MARGIN_S


def _flag_as_carried(report: PositionReport) -> PositionReport:
    positions = tuple((*entry[:5], entry[5] | DroneFlag.CARRIED) for entry in report.positions)
    return PositionReport(positions, report.backlog_boxes)


class PositionReporter:
    """Forwards each state once, so a drone that falls silent is not reported again."""

    def __init__(self, context: "NodeContext", now: float) -> None:
        self._context, self._mesh = context, context.mesh
        self._interval_s = compute_report_interval(context.plan)
        self._scouts: dict[int, tuple[float, int, DroneState]] = {}
        """By attached scout: the time and this relay's floor at its last state, and that state."""
        self.is_impaired: Callable[[float], bool] = lambda _: False
        self.find_backlog_box: Callable[[float], tuple[int, int] | None] = lambda _: None
        """The node's role sets these two, which take the mission time."""
        self._reports: list[tuple[int, float, PositionReport]] = []
        """To be sent to the uplink: each with its relay, and when that relay made it."""
        self._entry_count = 0
        self._reported_s = self._task_s = -math.inf
        self._task_floor = self._urgent_count = 0
        self._routed_s = math.inf
        """When this scout last had a route to the tablet; infinite before its first."""
        self._hover_start: tuple[float, Vector] | None = None
        """When and where this relay last took off, changed floors or left `_HOVER_RADIUS_M`."""
        self._report_s = self.deadline_s = now

    @property
    def nbytes(self) -> int:
        return _ENTRY_BYTES * (len(self._scouts) + self._entry_count)

    def count_attached_scouts(self) -> int:
        return len(self._scouts)

    def record_task(self, now: float) -> None:
        """The tablet may have sent this scout to learn whether a silent floor has contact."""
        if now - self._task_s >= _TASK_LIFETIME_S:
            self._task_floor = self._get_floor()
        self._task_s = self.deadline_s = now

    def handle_message(self, now: float, source: int, message: DroneState | PositionBatch) -> None:
        if isinstance(message, PositionBatch):
            self._update_hover_start(now)
            is_in_transit = self._is_in_transit(now)
            for relay, age, report in message.reports:
                if age * REPORT_AGE_UNIT_S < self._interval_s + _TIMEOUT_MARGIN_S:
                    forwarded = _flag_as_carried(report) if is_in_transit else report
                    self._add_report(relay, now - age * REPORT_AGE_UNIT_S, forwarded)
            if self._entry_count >= _FULL_BATCH_ENTRY_COUNT:
                self._send_reports(now)
            elif self._report_s - now > _MAX_HOLD_S:
                self.deadline_s = min(self.deadline_s, now + _HOP_S)
        # A state that was rerouted after its link broke is old, and its sender has moved on.
        elif now - self._mesh.get_last_heard(source) < KEEP_ALIVE_INTERVAL_S:
            # This may end a floor's silence.
            if not self._scouts or message.flight_code & DroneFlag.URGENT:
                self._report_s = self.deadline_s = now
            self._scouts[source] = now, self._get_floor(), message

    def poll(self, now: float) -> None:
        self._context.platform.track_position(now)
        if now < self.deadline_s:
            return
        self._scouts = {
            scout: entry
            for scout, entry in self._scouts.items()
            if now - entry[0] < _ATTACHMENT_TIMEOUT_S
        }
        if self._hover_start:
            self._update_hover_start(now)
        has_task = now - self._task_s < _TASK_LIFETIME_S and not self._is_relay()
        if has_task and (floor := self._get_floor()) != self._task_floor:
            self._task_floor, self._urgent_count = floor, _URGENT_REPORT_COUNT
        is_cut_off = not self._is_relay() and not self._check_route(now)
        if now >= self._report_s or (self._urgent_count and not self._is_relay()):
            self._report_s = now + _TICK_S
            if not self._is_relay():
                self.report_to_gateway(now)
            elif (cost := self._mesh.estimate_cost(TABLET_ID)) < math.inf:
                self._report_scouts(now)
                earliest_s = now + _MAX_HOLD_S
                self._report_s = earliest_s + (-cost * _HOP_S - earliest_s) % self._interval_s
        self._send_reports(now)
        is_ticking = has_task or is_cut_off or self._urgent_count
        self.deadline_s = min(self._report_s, now + _TICK_S) if is_ticking else self._report_s

    def report_to_gateway(self, now: float) -> None:
        """Report unless it was just done. Gossip that is sent now shares the packet."""
        gateway = self._mesh.get_gateway()
        min_interval_s = _TICK_S if self._urgent_count else 0.6 * _SCOUT_INTERVAL_S
        if gateway is not None and now - self._reported_s >= min_interval_s:
            state = self._read_state(now)
            if self._urgent_count:
                self._urgent_count -= 1
                state = replace(state, flight_code=state.flight_code | DroneFlag.URGENT)
            self._context.send_message(now, gateway, state, TrafficClass.CONTROL, key="state")
            self._reported_s = now
            self._report_s = self.deadline_s = now + _SCOUT_INTERVAL_S

    def _check_route(self, now: float) -> bool:
        """Return whether the tablet is reachable. After an outage, prove it for this floor."""
        gateway = self._mesh.get_gateway()
        if gateway is None or self._mesh.estimate_cost(TABLET_ID) == math.inf:
            return False
        if now - self._routed_s > _OUTAGE_S:
            relay = self._mesh.get_relay(gateway)
            if relay and self._context.plan.get_floor(relay.position[2]) != self._get_floor():
                self._urgent_count = _URGENT_REPORT_COUNT
        self._routed_s = now
        return True

    def _is_relay(self) -> bool:
        """A replica routes, and so has no gateway, also while it offers no routes."""
        return self._mesh.is_relaying() or self._context.node_id <= self._context.plan.replica_count

    def _update_hover_start(self, now: float) -> None:
        platform, start = self._context.platform, self._hover_start
        if platform.get_flight_state().phase is not FlightPhase.FLYING:
            self._hover_start = None
        elif (
            start is None
            or math.dist(start[1], platform.get_position()) > _HOVER_RADIUS_M
            or self._context.plan.get_floor(start[1][2]) != self._get_floor()
        ):
            self._hover_start = now, platform.get_position()

    def _is_in_transit(self, now: float) -> bool:
        start = self._hover_start
        return start is not None and now - start[0] < compute_silence_timeout(self._context.plan)

    def _report_scouts(self, now: float) -> None:
        node_id, floor = self._context.node_id, self._get_floor()
        states = {node_id: (now, floor, self._read_state(now)), **self._scouts}
        entries, boxes = [], []
        for drone, (heard_s, heard_floor, state) in states.items():
            if heard_s > self._reported_s:
                code = state.flight_code | DroneFlag.CARRIED * (heard_floor != floor)
                entries.append((drone, round(now - heard_s), state.x, state.y, state.z, code))
                if state.backlog_box:
                    boxes.append((drone, state.backlog_box))
        self._add_report(node_id, now, PositionReport(tuple(entries), tuple(boxes)))
        self._reported_s = now

    def _add_report(self, relay: int, created_s: float, report: PositionReport) -> None:
        self._reports.append((relay, created_s, report))
        self._entry_count += 1 + len(report.positions)

    def _send_reports(self, now: float) -> None:
        """Reports that cannot be sent are dropped, since newer ones follow."""
        if self._reports and (uplink := self._mesh.get_uplink()):
            batch = PositionBatch(
                tuple(
                    (relay, round((now - created_s) / REPORT_AGE_UNIT_S), report)
                    for relay, created_s, report in self._reports
                )
            )
            self._context.send_message(
                now, uplink.node_id, batch, TrafficClass.CONTROL, priority=MAX_PRIORITY
            )
        self._reports, self._entry_count = [], 0

    def _get_floor(self) -> int:
        return self._context.plan.get_floor(self._context.platform.get_position()[2])

    def _read_state(self, now: float) -> DroneState:
        platform, get_floor = self._context.platform, self._context.plan.get_floor
        position = platform.get_position()
        x, y, z = (round(coordinate / POSITION_UNIT_M) for coordinate in position)
        # Rounding must not move a drone to another floor.
        z += get_floor(position[2]) - get_floor(z * POSITION_UNIT_M)
        code = encode_flight_report(platform.get_flight_state())
        code |= DroneFlag.IMPAIRED * self.is_impaired(now)
        if self._context.node_id in self._context.plan.scout_ids:
            code |= DroneFlag.POSE_UNVERIFIED * (platform.pose_state is PoseState.UNVERIFIED)
            code |= DroneFlag.POSE_LOST * (platform.pose_state is PoseState.LOST)
        return DroneState(x, y, z, code, self.find_backlog_box(now))
