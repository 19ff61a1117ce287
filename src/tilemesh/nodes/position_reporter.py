"""A relay's periodic report to the tablet: its own position and those of its attached drones."""

import math
from typing import Final

from tilemesh.network.mesh import AttachedDrone
from tilemesh.network.packets import MAX_PRIORITY
from tilemesh.nodes.feed_messages import POSITION_UNIT_M, PositionReport
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.protocol.flight_report import encode_flight_report
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.mission import TABLET_ID, MissionPlan

_TICK_S: Final = 1.0
_MIN_REPORT_INTERVAL_S: Final = 5.0
_BYTES_PER_DRONE: Final = 10
_RADIO_SHARE: Final = 0.03
"""The reports of all relays together take at most this share of the tablet's bit rate."""
_TIMEOUT_MARGIN_S: Final = 8.0
"""Covers the interval of a drone's keep-alives and the transit of a report."""


def compute_report_interval(plan: MissionPlan) -> float:
    budget_bytes_per_s = _RADIO_SHARE * plan.radio.bytes_per_s
    return max(_MIN_REPORT_INTERVAL_S, plan.drone_count * _BYTES_PER_DRONE / budget_bytes_per_s)


def compute_silence_timeout(plan: MissionPlan) -> float:
    """Return the age of a drone's last report that makes it silent. One report may be lost."""
    return 2 * compute_report_interval(plan) + _TIMEOUT_MARGIN_S


class PositionReporter:
    """Forwards each keep-alive once, so a drone that falls silent is not reported again."""

    def __init__(self, context: NodeContext, now: float) -> None:
        self._context = context
        self._interval_s = compute_report_interval(context.plan)
        self._reported_s = -math.inf
        self._had_drones = False
        self.deadline_s = now

    def poll(self, now: float) -> None:
        if now < self.deadline_s:
            return
        self.deadline_s = now + _TICK_S
        context = self._context
        drones = context.mesh.list_attached_drones()
        is_due = now >= self._reported_s + self._interval_s - _TICK_S / 2
        has_regained_drones = bool(drones) and not self._had_drones
        if not (is_due or has_regained_drones) or not context.mesh.is_attached(now):
            return
        flight_code = encode_flight_report(context.platform.get_flight_state())
        relay = AttachedDrone(context.node_id, now, context.platform.get_position(), flight_code)
        updates = (drone for drone in (relay, *drones) if drone.heard_s > self._reported_s)
        report = PositionReport(tuple(self._encode_entry(now, drone) for drone in updates))
        if context.send_message(
            now, TABLET_ID, report, TrafficClass.CONTROL, key="positions", priority=MAX_PRIORITY
        ):
            self._reported_s, self._had_drones = now, bool(drones)

    def _encode_entry(
        self, now: float, drone: AttachedDrone
    ) -> tuple[int, int, int, int, int, int]:
        node_id, heard_s, position, flight_code = drone
        x, y, z = (round(coordinate / POSITION_UNIT_M) for coordinate in position)
        # Rounding must not move a drone to another floor.
        get_floor = self._context.plan.get_floor
        z += get_floor(position[2]) - get_floor(z * POSITION_UNIT_M)
        return node_id, round(now - heard_s), x, y, z, flight_code
