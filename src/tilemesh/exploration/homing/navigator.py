"""Puts the operator's order above whatever else a drone would do."""

import math
from collections.abc import Sequence
from typing import Final

from tilemesh.exploration.contact import Links
from tilemesh.exploration.homing.route import HomeRoute
from tilemesh.exploration.homing.schedule import RelayDeparture, is_home
from tilemesh.exploration.navigator import Command, Navigator
from tilemesh.exploration.pilot import Pilot
from tilemesh.model.kernel import Records
from tilemesh.protocol.flight_order import FlightOrder
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import FlightState, SensorFrame

_LANDING_RESERVE_M: Final = 4.0
_LAST_FRAME_S: Final = 2.0
"""This long before the sensors stop, a drone lands wherever it is."""


class HomingNavigator(Navigator):
    order = FlightOrder.NONE
    scout_positions: Sequence[Vector] = ()
    """Of the attached scouts that can still fly. Set these two before `update`."""
    grounded_until = -math.inf
    """A drone that has restarted on the ground listens for an order until then."""
    _route: HomeRoute | None = None
    """Exists from the departure for home on."""
    _departure: RelayDeparture | None = None
    _is_displaced = False
    """Whether an order has kept the drone from its station, or has taken it away."""

    @property
    def is_returning(self) -> bool:
        return self._route is not None

    @property
    def accepts_tasks(self) -> bool:
        return self.order is FlightOrder.NONE and not self.is_relay

    @property
    def needs_floor(self) -> bool:
        return self.accepts_tasks and super().needs_floor

    def get_activity(self) -> str:
        if self.is_returning:
            return "returning" if self.is_flying else "home"
        return "grounded" if self.order is FlightOrder.LAND else super().get_activity()

    def handle_frame(self, now: float, frame: SensorFrame) -> Command | None:
        position = tuple(frame.position.tolist())
        if self._route and self.is_flying and self._route.has_arrived(position):
            return self._land(position)
        return super().handle_frame(now, frame)

    def update(
        self, now: float, position: Vector, state: FlightState, links: Links, is_memory_low: bool
    ) -> Command | None:
        if self.order is FlightOrder.RETURN and self._check_departure(now, position, links):
            self._route = self._route or HomeRoute(self._plan, self._trail, self._charge, now)
            self._interrupt_work()
            return self._fly_home(now, position, state)
        self._route = None
        self._departure = self._departure if self.order is FlightOrder.RETURN else None
        if self.order is not FlightOrder.NONE:
            self._interrupt_work()
            return self._land(position) if self.is_flying else None
        if now < self.grounded_until:
            return None
        self._is_take_off_due |= self.is_relay and self._is_displaced
        self._is_displaced = False
        return super().update(now, position, state, links, is_memory_low)

    def _check_departure(self, now: float, position: Vector, links: Links) -> bool:
        """A relay in flight is no one's fixed link, so it leaves with the scouts."""
        if not self.is_relay or self.is_flying or self.is_returning:
            return True
        self._departure = self._departure or RelayDeparture(self._plan, now, position)
        relays = (n.position for n in links.neighbours if n.node_id not in self._plan.tablet_ids)
        return self._departure.check_due(now, (*relays, *self.scout_positions))

    def _interrupt_work(self) -> None:
        self._is_displaced |= self.is_flying or self.is_returning
        self._approach, self._search.is_active = None, False

    def _fly_home(self, now: float, position: Vector, state: FlightState) -> Command | None:
        plan = self._plan
        can_fly = state.remaining_s > _LANDING_RESERVE_M / plan.navigation.speed_m_s
        can_fly &= now < (plan.duration_s or math.inf) - _LAST_FRAME_S
        if self.is_flying:
            return None if can_fly else self._land(position)
        if can_fly and not is_home(plan, position):
            return self._take_off(now, position, state)
        return None

    def _select_target(self, pilot: Pilot, now: float, tree: Records) -> int:
        if self._route is None:
            return super()._select_target(pilot, now, tree)
        self._is_verifying = False
        return self._route.select_target(pilot, now, tree)
