"""Chooses what a drone does: survey, take a station, search for contact, or rest on the ground."""

import math
import random
from functools import partial
from typing import Final, NamedTuple

from tilemesh.exploration.contact import ContactSearch, Links
from tilemesh.exploration.deployment import estimate_flight_s, plan_first_goals
from tilemesh.exploration.knowledge import Knowledge
from tilemesh.exploration.pilot import Pilot
from tilemesh.exploration.station import StationApproach
from tilemesh.exploration.survey import Survey
from tilemesh.model.kernel import ChargeOperations, Records
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import FlightState, SensorFrame
from tilemesh.protocol.mission import MissionPlan

_LANDING_RESERVE_M: Final = 4.0
_RETURN_FACTOR: Final = 2.0
_RETURN_RESERVE_M: Final = 25.0
_TAKE_OFF_HEIGHT_M: Final = 1.0
_UNUSED_RELAY_TIMEOUT_S: Final = 30.0


class Command(NamedTuple):
    waypoint: Vector | None
    """None lands."""
    yaw_rad: float = 0.0


class Navigator:
    """Created when the drone has launched. It holds a voxel map only in flight."""

    def __init__(
        self,
        node_id: int,
        plan: MissionPlan,
        knowledge: Knowledge,
        generator: random.Random,
        charge: ChargeOperations,
        now: float,
        position: Vector,
        is_landed: bool,
    ) -> None:
        self._plan, self._knowledge, self._epoch = plan, knowledge, 0
        is_scout = plan.get_role(node_id) == "scout"
        self._create_pilot = partial(Pilot, knowledge, generator, charge, is_scout)
        self._pilot = None if is_landed else self._create_pilot()
        self._survey = Survey(node_id, plan, knowledge, generator, charge) if is_scout else None
        self._search = ContactSearch(plan, generator, now)
        self._station: Vector | None = None
        self._approach: StationApproach | None = None
        if not is_scout:
            self._station = (
                position if is_landed else tuple(plan_first_goals(plan)[node_id].tolist())
            )
        self._waypoint = (*position[:2], position[2] + is_landed * _TAKE_OFF_HEIGHT_M)
        self._airborne_s = self._needed_s = now
        self._is_deploying = not is_scout and not is_landed

    @property
    def is_relay(self) -> bool:
        return self._station is not None

    @property
    def is_flying(self) -> bool:
        return self._pilot is not None

    @property
    def goal(self) -> int | None:
        """The sector that a scout explores or flies to."""
        return self._survey.goal if self._survey and not self.is_relay else None

    def get_activity(self) -> str:
        if self._search.waypoints and self.is_flying:
            return "searching"
        if self.is_relay:
            return "deploying" if self.is_flying else "relaying"
        return "exploring" if self.is_flying else "idle"

    def handle_frame(self, now: float, frame: SensorFrame) -> Command | None:
        pilot = self._pilot
        if pilot is None or now < self._airborne_s:
            return None
        if self._epoch != self._knowledge.epoch:
            self._epoch = self._knowledge.epoch
            pilot.forget_priority_region()
        waypoint, yaw_rad = pilot.steer(now, frame, partial(self._select_target, pilot))
        if self._approach and self._approach.has_site and pilot.has_arrived:
            return self._land(tuple(frame.position.tolist()))
        self._waypoint = waypoint or self._waypoint
        return Command(self._waypoint, yaw_rad)

    def update(
        self, now: float, position: Vector, state: FlightState, links: Links, is_memory_low: bool
    ) -> Command | None:
        """Apply the state of the links and the battery; call it about once a second."""
        speed_m_s, search = self._plan.navigation.speed_m_s, self._search
        has_work = self._survey is not None and self._survey.has_work()
        is_urgent = False
        if not (links.neighbours or self.is_relay):
            return_s = estimate_flight_s(self._plan, position, search.contact_position)
            reserve_s = _RETURN_FACTOR * float(return_s) + _RETURN_RESERVE_M / speed_m_s
            is_urgent = is_memory_low or not has_work or state.remaining_s < reserve_s
        if links.uplink or not self._is_deploying:
            if search.update(now, position, links, is_relay=self.is_relay, is_urgent=is_urgent):
                self._station, self._needed_s = position, now
            elif has_work and self.is_relay:
                self._release_unused_station(now, links)
        if search.waypoints:
            self._approach = None
        has_task = self.is_flying if self.is_relay else has_work and not is_urgent
        if state.remaining_s > _LANDING_RESERVE_M / speed_m_s and (has_task or search.waypoints):
            return None if self.is_flying else self._take_off(now, position, state)
        return self._land(position) if self.is_flying else None

    def _select_target(self, pilot: Pilot, now: float, tree: Records) -> int:
        grid = self._knowledge.grid
        if self._search.waypoints:
            return pilot.select_transit_target(
                now, tree, grid.find_sector(self._search.waypoints[0])
            )
        if self._station is None:
            assert self._survey is not None
            return self._survey.select_target(pilot, now, tree)
        if self._approach is None:
            self._approach = StationApproach(self._plan, grid, now, self._waypoint, self._station)
        return self._approach.select_target(pilot, now, tree)

    def _release_unused_station(self, now: float, links: Links) -> None:
        """Let a scout explore again once no drone depends on it as a relay."""
        uplink_cost = links.uplink.tablet_cost if links.uplink else math.inf
        if links.attached_count or any(n.tablet_cost > uplink_cost + 1.5 for n in links.neighbours):
            self._needed_s = now
        elif now > self._needed_s + _UNUSED_RELAY_TIMEOUT_S:
            self._station = self._approach = None

    def _take_off(self, now: float, position: Vector, state: FlightState) -> Command:
        self._pilot = self._create_pilot()
        self._waypoint = (*position[:2], self._waypoint[2])
        self._airborne_s = (
            now + math.dist(position, self._waypoint) / self._plan.navigation.speed_m_s
        )
        return Command(self._waypoint, state.yaw_rad)

    def _land(self, position: Vector) -> Command:
        self._pilot = self._approach = None
        self._waypoint, self._is_deploying = position, False
        return Command(None)
