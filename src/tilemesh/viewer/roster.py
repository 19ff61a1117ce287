"""Which drones are in contact with the tablet, and where the others were last heard."""

import math
from dataclasses import dataclass

from tilemesh.nodes.tablet.store import MapLayout
from tilemesh.protocol.flight_report import decode_flight_report
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.pose_error import PoseState
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.floors import find_floor_index


@dataclass(frozen=True)
class HeardDrone:
    name: str
    is_relay: bool
    position: Vector
    floor: int
    t: float
    """Mission time at which the drone was last heard, at `position`."""
    is_recent: bool
    """The drone is in contact. Otherwise it is silent."""
    is_verified: bool
    """Otherwise it writes nothing."""
    is_lost: bool
    """It is unverified because its frames contradict each other or the map."""
    is_replica: bool
    flight_s: float | None
    """The flight time that it has left, rounded down to 10 s. None if long or not reported."""
    is_landed: bool
    is_impaired: bool
    """A replica cannot write its disk, or a flying scout has no usable frames."""


@dataclass(frozen=True)
class Roster:
    heard_drones: list[HeardDrone]
    unheard_names: list[str]
    """The drones of which the tablet has no record. A restart may have lost it."""
    is_complete: bool
    """The tablet has listened for a timeout since its start. Until then, nobody is silent."""


def _get_flight_time(flight_code: int | None) -> float | None:
    remaining_s = math.inf if flight_code is None else decode_flight_report(flight_code).remaining_s
    return remaining_s if remaining_s < math.inf else None


def build_roster(layout: MapLayout, snapshot: Snapshot) -> Roster:
    reports = snapshot.status.positions if snapshot.status else []
    lost_s = snapshot.status.lost_s if snapshot.status else {}
    heard_drones = [
        HeardDrone(
            report.name,
            report.name.startswith("replica") if report.is_relay is None else report.is_relay,
            report.position,
            find_floor_index(layout, report.position[2]),
            report.t,
            snapshot.t - report.t <= layout.silence_timeout_s,
            report.pose_state is PoseState.VERIFIED and report.name not in lost_s,
            report.pose_state is PoseState.LOST or report.name in lost_s,
            report.name.startswith("replica"),
            _get_flight_time(report.flight_code),
            report.flight_code is not None
            and not decode_flight_report(report.flight_code).is_flying,
            report.is_impaired,
        )
        for report in reports
    ]
    heard_names = {report.name for report in reports}
    listened_s = snapshot.t - (snapshot.status.restarted_at or 0) if snapshot.status else 0
    return Roster(
        heard_drones,
        [name for name in layout.drone_names if name not in heard_names],
        listened_s > layout.silence_timeout_s,
    )
