"""When a scout relays at the station of a replica, because its floor has lost all replicas.

A search for contact ends at the first link, which crosses two slabs and carries all traffic of the
floors behind it. The planned stations give short links, and one path per station.
"""

import math
import random
from typing import Final

from tilemesh.exploration.contact import Links, Neighbour
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.stations import estimate_flight_s, plan_compact_stations

_MAX_DISTANCE_SHARE: Final = 0.5
"""Of the nominal range. From farther away, a replica at the station might not be heard."""
_ARRIVAL_MARGIN: Final = 1.25
"""Times the estimated flight. Until then, the station's replica may be on its way."""
_DELAY_S: Final = (2.0, 5.0)
"""The range of the delay, within which the first scout's beacon stops the others."""


class StationVacancy:
    def __init__(self, node_id: int, plan: MissionPlan, now: float) -> None:
        self._node_id, self._plan = node_id, plan
        low_s, high_s = _DELAY_S
        self._delay_s = low_s + (high_s - low_s) * random.Random(node_id).random()
        self._occupied_at = now
        """When the nearest station was last not known to be vacant."""

    def find_station(self, now: float, position: Vector, links: Links) -> Vector | None:
        """Return the nearest station once it has been vacant for this scout's delay."""
        station = self._find_nearest_station(position) if self._has_outage(links) else None
        if (
            station is None
            or math.dist(position, station) > _MAX_DISTANCE_SHARE * self._plan.radio.range_m
            or now < self._estimate_arrival_time(station)
            or self._list_occupants(station, links)
        ):
            self._occupied_at = now
        return station if now > self._occupied_at + self._delay_s else None

    def is_redundant(self, station: Vector, links: Links) -> bool:
        """Return whether a landed replica, or a scout with a lower id, serves `station`."""
        return any(
            item.node_id < self._node_id
            and (item.is_landed or item.node_id in self._plan.scout_ids)
            for item in self._list_occupants(station, links)
        )

    def _has_outage(self, links: Links) -> bool:
        """A relay lacks a route to the tablets, or a scout already relays in a replica's place."""
        return any(
            item.node_id in self._plan.scout_ids
            or (item.is_landed and item.tablet_cost == math.inf)
            for item in links.neighbours
        )

    def _list_occupants(self, station: Vector, links: Links) -> list[Neighbour]:
        """Return the landed replicas on the floor of `station`, and the relays nearest to it."""
        plan = self._plan
        return [
            item
            for item in links.neighbours
            if item.node_id not in plan.tablet_ids
            and plan.get_floor(item.position[2]) == plan.get_floor(station[2])
            and (
                item.node_id in plan.replica_ids
                or self._find_nearest_station(item.position) == station
            )
        ]

    def _find_nearest_station(self, position: Vector) -> Vector | None:
        """Only those on the floor of `position` count."""
        plan, floor = self._plan, self._plan.get_floor(position[2])
        stations = [
            (x, y, z)
            for x, y, z in plan_compact_stations(plan).tolist()
            if plan.get_floor(z) == floor
        ]
        return min(stations, key=lambda station: math.dist(position, station), default=None)

    def _estimate_arrival_time(self, station: Vector) -> float:
        plan = self._plan
        flight_s = float(estimate_flight_s(plan, plan.entrance, station))
        return plan.get_launch_time_s(plan.replica_ids[-1]) + _ARRIVAL_MARGIN * flight_s
