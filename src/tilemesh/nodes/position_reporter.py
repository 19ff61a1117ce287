"""Reports each drone's position to each tablet, which takes a report as its sign of life.

A scout reports to its gateway. A relay reports itself, its scouts and the shards that it leads to
its uplink, together with the reports that it has received from other relays. The farther a relay
is from a tablet, the earlier in each interval it sends, so one packet per relay carries them all.
Reports that miss that time, as with a wrong clock, are forwarded by themselves.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Final

from tilemesh.exploration.homing.schedule import is_home
from tilemesh.network.packets import MAX_PRIORITY
from tilemesh.network.routing.attachment import KEEP_ALIVE_INTERVAL_S
from tilemesh.nodes.feed_messages import FeedStatus
from tilemesh.nodes.flight_orders import read_order
from tilemesh.nodes.position_messages import (
    POSITION_UNIT_M,
    REPORT_AGE_UNIT_S,
    DroneFlag,
    DroneState,
    PositionBatch,
    PositionReport,
)
from tilemesh.protocol.flight_report import decode_flight_report, encode_flight_report
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import FlightPhase, TrafficClass
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.pose_error import PoseState

if TYPE_CHECKING:
    from tilemesh.nodes.mesh_node import NodeContext

_TICK_S: Final = 1.0
_MIN_REPORT_INTERVAL_S: Final = 5.0
_SCOUT_INTERVAL_S: Final = KEEP_ALIVE_INTERVAL_S - 0.5
_ATTACHMENT_TIMEOUT_S: Final = 9.0
_MAX_LOAD_FACTOR: Final = 2.0
_OUTAGE_S: Final = 8.0
"""After this long without a route, a scout's floor may count as cut off."""
_PROOF_COUNT: Final = 2
"""A tablet takes this many positions in a row as proof of contact with a floor."""
_HOP_S: Final = 0.2
"""A relay sends this much earlier for each good hop between it and the tablet."""
_MAX_HOLD_S: Final = 1.0
_FULL_BATCH_ENTRY_COUNT: Final = 64
_ENTRY_BYTES: Final = 250
_BYTES_PER_DRONE: Final = 10
_RADIO_FRACTION: Final = 0.03
"""The positions of all drones together take at most this fraction of a tablet's bit rate."""
_TIMEOUT_MARGIN_S: Final = 8.0
"""Covers a report's wait at its gateway and its transit."""


def compute_report_interval(plan: MissionPlan) -> float:
    budget_bytes_per_s = _RADIO_FRACTION * plan.radio.bytes_per_s
    return max(_MIN_REPORT_INTERVAL_S, plan.drone_count * _BYTES_PER_DRONE / budget_bytes_per_s)


def compute_silence_timeout(plan: MissionPlan) -> float:
    """Return the age of a drone's last report that makes it silent. One report may be lost."""
    return 2 * compute_report_interval(plan) + _TIMEOUT_MARGIN_S


@dataclass(slots=True)
class _Tree:
    """A relay's part in the collection of one tablet's reports."""

    tablet_id: int
    report_at: float
    unreported_ids: set[int] = field(default_factory=set)
    """The attached scouts whose last state is in no report yet."""
    reports: list[tuple[int, float, PositionReport]] = field(default_factory=list)
    """To be sent to the uplink: each with its relay, and when that relay made it."""
    entry_count: int = 0

    def add_report(self, relay: int, created_at: float, report: PositionReport) -> None:
        self.reports.append((relay, created_at, report))
        self.entry_count += 1 + len(report.positions) + len(report.statuses)


class PositionReporter:
    """Forwards each state once, so a drone that falls silent is not reported again."""

    def __init__(self, context: "NodeContext", now: float) -> None:
        self._context, self._mesh = context, context.mesh
        self._interval_s = compute_report_interval(context.plan)
        self._scouts: dict[int, tuple[float, DroneState]] = {}
        """By attached scout, its last state and the time of its arrival."""
        self.is_impaired: Callable[[float], bool] = lambda now: False
        self.has_backlog: Callable[[float], bool] = lambda now: False
        self.list_statuses: Callable[[float, int], tuple[FeedStatus, ...]] = lambda now, tablet: ()
        """The node's role sets these three."""
        self._trees = {tablet_id: _Tree(tablet_id, now) for tablet_id in context.plan.tablet_ids}
        self._state_sent_at = -math.inf
        self._routed_at = math.inf
        """When this scout last had a route to a tablet; infinite before its first."""
        self._proof_count = 0
        """The states that it has yet to send at short intervals, after an outage."""
        self.deadline_s = now

    @property
    def nbytes(self) -> int:
        entry_count = sum(tree.entry_count for tree in self._trees.values())
        return _ENTRY_BYTES * (len(self._scouts) + entry_count)

    def count_attached_scouts(self) -> int:
        return len(self._scouts)

    def locate_mobile_scouts(self) -> list[Vector]:
        """Return the positions of the attached scouts that have flight time left."""
        return [
            (state.x * POSITION_UNIT_M, state.y * POSITION_UNIT_M, state.z * POSITION_UNIT_M)
            for _, state in self._scouts.values()
            if decode_flight_report(state.flight_code % min(DroneFlag)).remaining_s > 0
        ]

    def handle_message(self, now: float, source: int, message: DroneState | PositionBatch) -> None:
        if isinstance(message, PositionBatch):
            if tree := self._trees.get(message.tablet_id):
                self._forward_batch(now, tree, message)
        # A state that was rerouted after its link broke is old, and its sender has moved on.
        elif now - self._mesh.get_last_heard(source) < KEEP_ALIVE_INTERVAL_S:
            is_proof = source in self._scouts and now - self._scouts[source][0] < 2 * _TICK_S
            if is_proof or not self._scouts:  # This may end a floor's silence.
                self.deadline_s = now
                for tree in self._trees.values():
                    if is_proof:
                        self._add_own_report(now, tree)
                    tree.report_at = now
            self._scouts[source] = now, message
            for tree in self._trees.values():
                tree.unreported_ids.add(source)

    def poll(self, now: float) -> None:
        self._context.platform.track_position(now)
        if now < self.deadline_s:
            return
        self._scouts = {
            scout: entry
            for scout, entry in self._scouts.items()
            if now - entry[0] < _ATTACHMENT_TIMEOUT_S * self._compute_load_factor()
        }
        is_relay = self._is_relay()
        self._routed_at = now if is_relay else self._routed_at
        for tree in self._trees.values():
            if is_relay and now >= tree.report_at:
                self._add_own_report(now, tree)
            self._send_reports(now, tree)
        if is_relay:
            self.deadline_s = min(tree.report_at for tree in self._trees.values())
        else:
            has_route = self._check_route(now)
            self.deadline_s = now + _TICK_S
            interval_s = _SCOUT_INTERVAL_S * self._compute_load_factor()
            if self._proof_count or now - self._state_sent_at >= interval_s - _TICK_S / 2:
                self.report_to_gateway(now)
            if not has_route:
                self.deadline_s = now + _TICK_S

    def report_to_gateway(self, now: float) -> None:
        """Report unless it was just done. Gossip that is sent now shares the packet."""
        gateway = self._mesh.get_gateway()
        min_interval_s = _TICK_S if self._proof_count else 0.6 * _SCOUT_INTERVAL_S
        min_interval_s *= self._compute_load_factor()
        if gateway is not None and now - self._state_sent_at >= min_interval_s:
            state = self._read_state(now)
            self._context.send_message(
                now, gateway, state, TrafficClass.CONTROL, key="state", is_expendable=True
            )
            self._check_route(now)
            self._state_sent_at, self._proof_count = now, max(0, self._proof_count - 1)
            self.deadline_s = now + (_TICK_S if self._proof_count else _SCOUT_INTERVAL_S)

    def _compute_load_factor(self) -> float:
        """On a saturated channel, a scout saves the report that the silence timeout can spare."""
        return min(1 + self._mesh.get_saturation(), _MAX_LOAD_FACTOR)

    def _check_route(self, now: float) -> bool:
        """Return whether this scout can reach a tablet. After an outage, it must prove that."""
        if self._mesh.get_gateway() is None or not any(map(self._mesh.may_reach, self._trees)):
            return False
        if now - self._routed_at > _OUTAGE_S:
            self._proof_count = _PROOF_COUNT
        self._routed_at = now
        return True

    def _is_relay(self) -> bool:
        """A replica routes, and so has no gateway, also while it offers no routes."""
        return self._mesh.is_relaying() or self._context.node_id in self._context.plan.replica_ids

    def _forward_batch(self, now: float, tree: _Tree, batch: PositionBatch) -> None:
        for relay, age, report in batch.reports:
            if age * REPORT_AGE_UNIT_S < self._interval_s + _TIMEOUT_MARGIN_S:
                tree.add_report(relay, now - age * REPORT_AGE_UNIT_S, report)
        if tree.entry_count >= _FULL_BATCH_ENTRY_COUNT:
            self._send_reports(now, tree)
        elif tree.report_at - now > _MAX_HOLD_S or not self._is_relay():
            self.deadline_s = min(self.deadline_s, now + _HOP_S)

    def _add_own_report(self, now: float, tree: _Tree) -> None:
        cost, node_id = self._mesh.estimate_cost(tree.tablet_id), self._context.node_id
        if cost == math.inf:
            tree.report_at = now + _TICK_S
            return
        states = {node_id: (now, self._read_state(now)), **self._scouts}
        entries = tuple(
            (drone, round(now - received_at), state.x, state.y, state.z, state.flight_code)
            for drone, (received_at, state) in states.items()
            if drone == node_id or drone in tree.unreported_ids
        )
        statuses = self.list_statuses(now, tree.tablet_id)
        tree.add_report(node_id, now, PositionReport(entries, statuses))
        tree.unreported_ids, earliest_at = set(), now + _MAX_HOLD_S
        tree.report_at = earliest_at + (-cost * _HOP_S - earliest_at) % self._interval_s

    def _send_reports(self, now: float, tree: _Tree) -> None:
        """Reports that cannot be sent are dropped, since newer ones follow."""
        if tree.reports and (uplink := self._mesh.get_uplink(tree.tablet_id)):
            reports = tuple(
                (relay, round((now - created_at) / REPORT_AGE_UNIT_S), report)
                for relay, created_at, report in tree.reports
            )
            batch = PositionBatch(reports, tree.tablet_id)
            self._context.send_message(
                now,
                uplink.node_id,
                batch,
                TrafficClass.CONTROL,
                priority=MAX_PRIORITY,
                is_expendable=True,
            )
        tree.reports, tree.entry_count = [], 0

    def _read_state(self, now: float) -> DroneState:
        platform, get_floor = self._context.platform, self._context.plan.get_floor
        position = platform.get_position()
        x, y, z = (round(coordinate / POSITION_UNIT_M) for coordinate in position)
        # Rounding must not move a drone to another floor.
        z += get_floor(position[2]) - get_floor(z * POSITION_UNIT_M)
        code = encode_flight_report(platform.get_flight_state())
        code |= DroneFlag.IMPAIRED * self.is_impaired(now)
        order = read_order(self._mesh, self._context.plan).order
        if order and not platform.get_flight_state().has_autopilot:  # An autopilot ignores it.
            is_landed = platform.get_flight_state().phase is FlightPhase.LANDED
            code |= DroneFlag.ORDER_RETURN * order
            code |= DroneFlag.HOME * (is_landed and is_home(self._context.team_plan, position))
        if self._context.node_id in self._context.plan.scout_ids:
            code |= DroneFlag.POSE_UNVERIFIED * (platform.pose_state is PoseState.UNVERIFIED)
            code |= DroneFlag.POSE_LOST * (platform.pose_state is PoseState.LOST)
            code |= DroneFlag.BACKLOG * self.has_backlog(now)
        return DroneState(x, y, z, code)
