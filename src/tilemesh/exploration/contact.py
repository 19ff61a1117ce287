"""When a drone without contact retraces its flight, and where it then relays.

Contact is a path to the tablet, and one to most replicas, since the tablet forwards nothing.
A drone that hears a relay nearer to the entrance leaves the search to that relay, unless that
cannot fly. So only the nearest drones of a separated group move, and nobody does while merely the
tablet is off. Every search that is not given up ends in contact or at the entrance.
"""

import math
import random
from collections.abc import Sequence
from typing import Final, NamedTuple, Protocol

from tilemesh.exploration.trail import Trail
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.stations import estimate_flight_s

_FLYING_DELAY_S: Final = (4.0, 18.0)
_SETTLED_DELAY_S: Final = (12.0, 24.0)
"""The ranges of the delay before a search. A relay that has served may cut off others."""
_DETACHED_DELAY_S: Final = 20.0
"""The further delay for a working scout that hears nobody, and so can connect nobody else."""
_CORNER_DELAY_S: Final = (0.0, 2.0)
"""Replaces these delays for a scout that `is_spare`. A corner ends a link where it is needed."""
_CORNER_SEARCH_S: Final = 10.0
"""Prolongs its search, since the way around a corner is longer than the distance."""
_VACANCY_DELAY_S: Final = 15.0
_RETRY_FACTOR: Final = 3.0
_ANCHOR_MARGIN_M: Final = 1.0
"""Exceeds the error of a beacon's position, so that no two drones wait for each other."""
_LANDING_S: Final = 2.0
"""Exceeds the interval of updates, so that a later frame was received on the ground."""
_STRONG_LINK_SHARE: Final = 0.8
_RECENT_SIGNAL_S: Final = 4.5
"""Two beacon intervals."""
_APPROACH_S: Final = 6.0
"""A drone that has a weak uplink again flies on for at most this long."""
_RELAY_SPACING_SHARE: Final = 0.45
_RECURRENCE_S: Final = 90.0
"""A gap that returns within this time is not closed by others."""
_DENSE_NEIGHBOUR_COUNT: Final = 4
_SUBSTITUTE_RANGE_SHARE: Final = 0.25
_TWIN_DISTANCE_M: Final = 0.8
_TWIN_HEIGHT_M: Final = 2.0


class Neighbour(Protocol):
    """A relay or the tablet that is heard directly."""

    @property
    def node_id(self) -> int: ...
    @property
    def position(self) -> Vector: ...
    @property
    def is_landed(self) -> bool: ...
    @property
    def distance_m(self) -> float: ...
    @property
    def received_at(self) -> float: ...
    @property
    def tablet_cost(self) -> float: ...
    @property
    def is_search_blocked(self) -> bool: ...


class Links(NamedTuple):
    neighbours: Sequence[Neighbour]
    uplink: Neighbour | None
    """The first hop toward the tablet."""
    attached_count: int = 0
    """The drones whose gateway is this node."""
    has_majority: bool = True
    """Whether a relay has routes to most replicas. A scout leaves that to any relay it hears."""
    has_all_replicas: bool = False
    """Whether a relay has routes to all replicas."""

    @property
    def has_farther_relay(self) -> bool:
        """Whether a neighbour's route to the tablet may pass through this node."""
        uplink_cost = self.uplink.tablet_cost if self.uplink else math.inf
        return any(neighbour.tablet_cost > uplink_cost + 1.5 for neighbour in self.neighbours)

    def has_twin(self, node_id: int, position: Vector) -> bool:
        """Return whether a connected relay with a lower id has landed next to `position`."""
        return any(
            item.node_id < node_id
            and item.is_landed
            and item.tablet_cost < math.inf
            and math.dist(item.position[:2], position[:2]) < _TWIN_DISTANCE_M
            and abs(item.position[2] - position[2]) < _TWIN_HEIGHT_M
            for item in self.neighbours
        )

    def find_nearest_uplink(self) -> Neighbour | None:
        connected = (item for item in self.neighbours if item.tablet_cost < math.inf)
        return min(connected, key=lambda item: item.distance_m, default=None)

    def remove_weak_links(self, plan: MissionPlan, now: float) -> "Links":
        """Keep the neighbours that were heard recently, with a strong signal."""
        neighbours = [
            neighbour
            for neighbour in self.neighbours
            if neighbour.distance_m <= _STRONG_LINK_SHARE * plan.radio.range_m
            and neighbour.received_at > now - _RECENT_SIGNAL_S
        ]
        strong = self._replace(neighbours=neighbours)
        return strong._replace(uplink=self.uplink and strong.find_nearest_uplink())

    def remove_flying_relays(self) -> "Links":
        """For a relay that has no time to wait until those behind it have searched and left."""
        return self._replace(neighbours=[item for item in self.neighbours if item.is_landed])

    def list_nearby_relay_ids(self, plan: MissionPlan) -> list[int]:
        """Return the landed relays that are close enough to replace this node as a relay."""
        return [
            neighbour.node_id
            for neighbour in self.neighbours
            if neighbour.node_id not in plan.tablet_ids
            and neighbour.is_landed
            and neighbour.distance_m < _SUBSTITUTE_RANGE_SHARE * plan.radio.range_m
        ]


class ContactSearch:
    def __init__(
        self, plan: MissionPlan, trail: Trail, generator: random.Random, now: float
    ) -> None:
        self._plan, self._trail, self._random = plan, trail, generator
        self.is_active = False
        self.is_spare = False
        """Whether the drone, among rooms, should rather relay than explore out of contact."""
        self._must_return = False
        self._ended_s = -math.inf
        self.contact_position = plan.entrance
        """Where the drone last had an uplink or heard a relay that is nearer to the entrance."""
        self._contact_s = self._retry_s = self._timeout_s = self._approach_end_s = now
        self._delay_share, self._least_flight_s = generator.random(), 0.0
        self._is_settled = self._is_at_tablet = False
        """Whether the drone, where it has landed, has had an uplink, and has heard the tablet."""
        self._flown_s = now
        self._passed_ids = set(plan.tablet_ids)
        """The relays that it has heard in contact."""

    def update(
        self,
        now: float,
        position: Vector,
        links: Links,
        *,
        is_landed: bool,
        is_relay: bool,
        has_work: bool,
        must_return: bool,
    ) -> bool:
        """Start or end a search; return whether it has ended where a relay is needed."""
        has_work &= not is_relay
        self._is_settled = is_landed and (self._is_settled or links.uplink is not None)
        self._flown_s = self._flown_s if is_landed else now
        self._is_at_tablet = is_landed and (
            self._is_at_tablet
            or any(
                neighbour.node_id in self._plan.tablet_ids
                and neighbour.received_at > self._flown_s + _LANDING_S
                for neighbour in links.neighbours
            )
        )
        flight_s = self._estimate_return_s(position)
        if self.is_active:
            self._least_flight_s = flight_s = min(self._least_flight_s, flight_s)
        flight_s -= _ANCHOR_MARGIN_M / self._plan.navigation.speed_m_s
        is_deploying = is_relay and not (is_landed or self.is_active)
        is_separated = not (links.has_majority or is_deploying)
        if is_separated:
            links = self._remove_tablet(links, flight_s)
        if links.uplink is not None:
            return self._handle_uplink(now, position, links, links.uplink, is_relay)
        self._approach_end_s = now + _APPROACH_S
        is_anchored = any(
            self._estimate_return_s(neighbour.position) < flight_s
            for neighbour in links.neighbours
            if not neighbour.is_search_blocked
            if not self.is_active or self._is_behind(position, neighbour)
        )
        self._must_return = must_return or (self._must_return and self.is_active)
        may_give_up = has_work and not (self._must_return or links.neighbours)
        is_at_entrance = self._trail.is_at_start(position)
        if is_anchored or (self._is_at_tablet and not is_separated):
            self.is_active = False
            self._record_contact(now, position)
        elif self.is_active:
            if is_at_entrance or (
                may_give_up and now > self._timeout_s and self._trail.is_before_mark
            ):
                self.is_active, self._retry_s = False, now + _RETRY_FACTOR * (now - self._contact_s)
                return is_at_entrance and not has_work
        elif not is_at_entrance and (must_return or self._is_due(now, has_work, may_give_up)):
            self.is_active, self._least_flight_s = True, math.inf
            # A scout that hears nobody may have a dead radio, so its first search is short.
            return_s = math.dist(position, self.contact_position) / self._plan.navigation.speed_m_s
            self._timeout_s = now + return_s + (now - self._contact_s) / 3
            self._timeout_s += _CORNER_SEARCH_S * self.is_spare
        return False

    def postpone_search(self, now: float) -> None:
        """Give other scouts the time to take the vacant stations on the way to the entrance."""
        self.is_active, self._contact_s = False, now + _VACANCY_DELAY_S

    def _remove_tablet(self, links: Links, flight_s: float) -> Links:
        """Keep an uplink only through a relay that is less than `flight_s` from the entrance."""
        relays = [item for item in links.neighbours if item.node_id not in self._plan.tablet_ids]
        uplinks = (
            item
            for item in relays
            if item.tablet_cost < math.inf and self._estimate_return_s(item.position) < flight_s
        )
        return Links(relays, min(uplinks, key=lambda item: item.distance_m, default=None))

    def _record_contact(self, now: float, position: Vector) -> None:
        self.contact_position, self._contact_s = position, now
        self._trail.mark_end()

    def _estimate_return_s(self, position: Vector) -> float:
        """Count whole floors, so that landing brings a drone no nearer than its neighbours."""
        plan = self._plan
        start, end = (
            (x, y, plan.floor_levels_m[plan.get_floor(z)]) for x, y, z in (position, plan.entrance)
        )
        return float(estimate_flight_s(plan, start, end))

    def _is_behind(self, position: Vector, neighbour: Neighbour) -> bool:
        """In a maze, a relay that is nearer to the entrance can be farther along the way."""
        is_on_floor = self._plan.get_floor(position[2]) == self._plan.get_floor(
            neighbour.position[2]
        )
        return neighbour.is_landed and (neighbour.node_id in self._passed_ids or not is_on_floor)

    def _is_due(self, now: float, has_work: bool, is_detached: bool) -> bool:
        low_s, high_s = _SETTLED_DELAY_S if self._is_settled else _FLYING_DELAY_S
        delay_s = low_s + self._delay_share * (high_s - low_s) + is_detached * _DETACHED_DELAY_S
        if self.is_spare and is_detached:
            low_s, high_s = _CORNER_DELAY_S
            delay_s = low_s + self._delay_share * (high_s - low_s)
        return now >= self._contact_s + delay_s and (now >= self._retry_s or not has_work)

    def _handle_uplink(
        self, now: float, position: Vector, links: Links, uplink: Neighbour, is_relay: bool
    ) -> bool:
        self._record_contact(now, position)
        self._retry_s = now
        connected = [item for item in links.neighbours if item.tablet_cost < math.inf]
        range_m = self._plan.radio.range_m
        if not self.is_active:
            passed = (item for item in connected if item.is_landed or self.is_spare)
            self._passed_ids.update(item.node_id for item in passed)
            return False
        if uplink.distance_m > _STRONG_LINK_SHARE * range_m and now < self._approach_end_s:
            return False
        self.is_active, self._delay_share = False, self._random.random()
        is_recurring, self._ended_s = now < self._ended_s + _RECURRENCE_S, now
        # A strong signal from a relay that was inaudible marks the edge of an opaque wall, unless
        # that relay is new. Then it has closed the gap.
        is_dense = len(connected) >= _DENSE_NEIGHBOUR_COUNT and not self.is_spare
        is_closed = is_dense or any(
            item.node_id not in self._passed_ids
            and item.distance_m < _RELAY_SPACING_SHARE * range_m
            for item in connected
        )
        return not is_closed or (is_relay and is_recurring)
