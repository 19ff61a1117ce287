"""When a drone that has lost its path to the tablet flies back, and where it then stays as a relay.

Only a drone at the edge of a gap searches: one whose last uplink is silent. If that uplink is still
heard, the gap is elsewhere or the tablet is off, and the drone carries on.
"""

import math
import random
from collections.abc import Sequence
from typing import Final, NamedTuple, Protocol

from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import TABLET_ID, MissionPlan

_SCOUT_DELAY_S: Final = (4.0, 16.0)
_RELAY_DELAY_S: Final = (12.0, 45.0)
"""The ranges of the delay before a search. A relay that leaves may cut off others, so it waits."""
_DETACHED_DELAY_S: Final = 20.0
"""The further delay for a scout that hears nobody, and so can connect nobody else."""
_LINK_TIMEOUT_S: Final = 20.0
"""The mesh lists no destroyed neighbour for longer."""
_RETRY_FACTOR: Final = 4.0
_SEARCH_FLIGHT_M: Final = 50.0
_ARRIVAL_DISTANCE_M: Final = 4.0
_STRONG_LINK_SHARE: Final = 0.8
_APPROACH_S: Final = 8.0
"""A drone that has a weak uplink again flies on for at most this long."""
_RELAY_SPACING_SHARE: Final = 0.45


class Neighbour(Protocol):
    """A relay or the tablet that is heard directly."""

    @property
    def node_id(self) -> int: ...
    @property
    def position(self) -> Vector: ...
    @property
    def distance_m(self) -> float: ...
    @property
    def tablet_cost(self) -> float: ...


class Links(NamedTuple):
    neighbours: Sequence[Neighbour]
    uplink: Neighbour | None
    """The first hop toward the tablet."""
    attached_count: int = 0
    """The drones whose gateway is this node."""


class ContactSearch:
    def __init__(self, plan: MissionPlan, generator: random.Random, now: float) -> None:
        self._plan, self._random = plan, generator
        self.waypoints: list[Vector] = []
        """The remaining positions to search at; empty while there is no search."""
        self._uplink_id, self._uplink_position = TABLET_ID, plan.entrance
        self.contact_position = plan.entrance
        self._contact_s, self._was_landed = now, False
        self._retry_s = self._timeout_s = self._approach_end_s = now
        self._delay_share, self._is_at_gap = generator.random(), True

    def update(
        self, now: float, position: Vector, links: Links, *, is_relay: bool, is_urgent: bool
    ) -> bool:
        """Start, advance or end a search; return whether it has ended where a relay is needed."""
        if links.uplink is not None:
            return self._handle_contact(now, position, links, links.uplink, is_relay)
        self._approach_end_s = now + _APPROACH_S
        if any(neighbour.node_id == self._uplink_id for neighbour in links.neighbours):
            self.waypoints = []
            self._is_at_gap &= now < self._contact_s + _LINK_TIMEOUT_S
        elif self.waypoints:
            if self._has_reached(position, self.waypoints[0]):
                del self.waypoints[0]
            if not self.waypoints or (now > self._timeout_s and not is_urgent):
                self.waypoints, self._retry_s = [], now + _RETRY_FACTOR * (now - self._contact_s)
        elif is_urgent and not self._has_reached(position, self._plan.entrance):
            self.waypoints = [self.contact_position, self._uplink_position, self._plan.entrance]
        elif self._is_search_due(now, links, is_relay):
            self.waypoints = [self._uplink_position, self._plan.entrance]
            speed_m_s = self._plan.navigation.speed_m_s
            # A drone that hears nobody may have a dead radio, so its first search is short.
            search_s = (
                _SEARCH_FLIGHT_M / speed_m_s if links.neighbours else (now - self._contact_s) / 3
            )
            self._timeout_s = (
                now + search_s + math.dist(position, self.contact_position) / speed_m_s
            )
        return False

    def _has_reached(self, position: Vector, waypoint: Vector) -> bool:
        return self._is_near(position, waypoint, _ARRIVAL_DISTANCE_M)

    def _is_near(self, first: Vector, second: Vector, distance_m: float) -> bool:
        is_on_floor = self._plan.get_floor(first[2]) == self._plan.get_floor(second[2])
        return is_on_floor and math.dist(first, second) < distance_m

    def _is_search_due(self, now: float, links: Links, is_relay: bool) -> bool:
        if self._uplink_id == TABLET_ID and self._was_landed:
            return False  # Neither end has moved, so the tablet is off.
        if links.neighbours and not self._is_at_gap:
            return False
        low_s, high_s = _RELAY_DELAY_S if is_relay else _SCOUT_DELAY_S
        delay_s = low_s + self._delay_share * (high_s - low_s)
        delay_s += 0 if links.neighbours else _DETACHED_DELAY_S
        return now >= max(self._contact_s + delay_s, self._retry_s)

    def _handle_contact(
        self, now: float, position: Vector, links: Links, uplink: Neighbour, is_relay: bool
    ) -> bool:
        self._uplink_id, self._uplink_position = uplink.node_id, uplink.position
        self.contact_position, self._was_landed = position, is_relay
        self._contact_s = self._retry_s = now
        self._is_at_gap = True
        range_m = self._plan.radio.range_m
        is_strong = uplink.distance_m < _STRONG_LINK_SHARE * range_m
        if not self.waypoints or not (is_strong or now > self._approach_end_s):
            return False
        self.waypoints, self._delay_share = [], self._random.random()
        return not any(
            neighbour.tablet_cost < math.inf
            and self._is_near(position, neighbour.position, _RELAY_SPACING_SHARE * range_m)
            for neighbour in links.neighbours
        )
