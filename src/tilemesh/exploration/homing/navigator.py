"""Puts the operator's order and the end of the sortie above whatever else a drone would do.

The map comes before the drone: a scout keeps the battery for its flight home only once the map has
stopped growing, and spends it on a large unseen area or on a task that is not optional.
"""

import math
from collections.abc import Sequence
from typing import Final

from tilemesh.exploration.contact import Links
from tilemesh.exploration.homing.route import HomeRoute
from tilemesh.exploration.homing.schedule import (
    RelayDeparture,
    compute_departure_time,
    estimate_return_s,
    is_home,
)
from tilemesh.exploration.navigator import Command, Navigator
from tilemesh.exploration.pilot import Pilot
from tilemesh.model.kernel import Records
from tilemesh.protocol.flight_order import FlightOrder
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import FlightState, SensorFrame
from tilemesh.protocol.stations import estimate_flight_s

_LANDING_RESERVE_M: Final = 4.0
"""With this much flight left in its battery, its chip or its sensor, a drone lands anywhere."""


class HomingNavigator(Navigator):
    order = FlightOrder.NONE
    scout_positions: Sequence[Vector] = ()
    """Of the attached scouts that can still fly. Set these two before `update`."""
    closing_at = math.inf
    """When the shards close."""
    has_had_permit = False
    """Whether a tablet has ever found that the map has stopped growing."""
    has_sortie_ended = False
    """The drone has left for home by its own clock, and stays there."""
    is_task_optional = False
    is_on_reserve = False
    """A scout has only the battery for its flight home left, and keeps it."""
    knows_order = True
    """False after a restart, until `order` is confirmed. The drone does not take off meanwhile."""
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
        return self.order is FlightOrder.NONE and not (self.is_relay or self.has_sortie_ended)

    @property
    def has_tour(self) -> bool:
        return self._survey is not None and self._survey.has_tour

    @property
    def needs_floor(self) -> bool:
        return self.accepts_tasks and not self.is_on_reserve and super().needs_floor

    def get_activity(self) -> str:
        if self.is_returning:
            return "returning" if self.is_flying else "home"
        is_grounded = self.order is FlightOrder.LAND or not (self.knows_order or self.is_flying)
        return "grounded" if is_grounded else super().get_activity()

    def handle_frame(self, now: float, frame: SensorFrame) -> Command | None:
        position = tuple(frame.position.tolist())
        if self._route and self.is_flying and self._route.check_landing(position):
            return self._land(position)
        return super().handle_frame(now, frame)

    def update(
        self, now: float, position: Vector, state: FlightState, links: Links, is_memory_low: bool
    ) -> Command | None:
        self._check_limits(now, position, state)
        if not (self.knows_order or self.is_flying):
            return None
        is_due = self.order is FlightOrder.RETURN and self._check_departure(now, position, links)
        if is_due or (self.has_sortie_ended and self.order is not FlightOrder.LAND):
            self._route = self._route or HomeRoute(self._plan, self._trail, self._charge, now)
            self._interrupt_work()
            return self._fly_home(now, position, state)
        self._route = None
        self._departure = self._departure if self.order is FlightOrder.RETURN else None
        if self.order is not FlightOrder.NONE:
            self._interrupt_work()
            return self._land(position) if self.is_flying else None
        self._is_take_off_due |= self.is_relay and self._is_displaced
        self._is_displaced = False
        return super().update(now, position, state, links, is_memory_low)

    def _check_limits(self, now: float, position: Vector, state: FlightState) -> None:
        plan, survey = self._plan, self._survey
        if self.has_sortie_ended or (state.remaining_s, self.closing_at) == (math.inf, math.inf):
            return
        is_needed = not self.has_had_permit
        if survey and not (self.is_relay or (self.has_task and self.is_task_optional)):
            is_needed |= self.has_task or survey.has_major_work
        self._charge(len(self._table.flags))
        return_s = 0.0 if is_needed else estimate_return_s(plan, position, self._table)
        # A scout that can no longer get home has nothing to keep its battery for.
        can_return = state.remaining_s > self._estimate_flight_s(position)
        is_on_reserve = self.is_on_reserve or state.remaining_s < return_s
        self.is_on_reserve = bool(is_on_reserve and can_return and not is_needed)
        self.has_sortie_ended = now >= compute_departure_time(
            plan, self.closing_at, position, return_s, is_relay=self.is_relay
        )

    def _estimate_flight_s(self, position: Vector) -> float:
        return float(estimate_flight_s(self._plan, position, self._plan.entrance))

    def _poll_work(self, now: float) -> bool:
        return super()._poll_work(now) and not self.is_on_reserve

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
        left_s = min(plan.duration_s or math.inf, plan.radio_end_s) - now
        can_fly &= left_s > _LANDING_RESERVE_M / plan.navigation.speed_m_s
        if self.is_flying:
            return None if can_fly else self._land(position)
        if self.is_relay:  # One that cannot arrive is of more use where it is.
            can_fly &= min(left_s, state.remaining_s) > self._estimate_flight_s(position)
        if can_fly and not (is_home(plan, position) or (self._route and self._route.has_failed)):
            return self._take_off(now, position, state)
        return None

    def _select_target(self, pilot: Pilot, now: float, tree: Records) -> int:
        if self._route is None:
            return super()._select_target(pilot, now, tree)
        self._is_verifying = False
        return self._route.select_target(pilot, now, tree)
