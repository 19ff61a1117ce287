"""A relay's policy: fly to a station, and find ground to land on near it."""

import math
from typing import Final

from tilemesh.exploration.pilot import Pilot
from tilemesh.exploration.sectors import SectorGrid
from tilemesh.exploration.targets import select_landing_site
from tilemesh.model.kernel import Records
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.stations import estimate_flight_s

NEAR_STATION_SHARE: Final = 0.2
"""Of the nominal range. A relay in flight costs the mesh more than one beside its station."""
_LATE_STATION_SHARE: Final = 0.33
"""The same for a replica that is late, since its shard takes no writes until it has landed."""
_DUE_SHARE: Final = 0.9
"""Of the estimated flight, after which a replica is late."""
_TOLERANCE_PER_FLIGHT: Final = 0.5
"""Each metre of flight without progress on the station's floor widens the tolerance by this."""
_TIMEOUT_FACTOR: Final = 3.0
_TIMEOUT_FLIGHT_M: Final = 40.0
_RELOCATION_SHARE: Final = 0.25


class StationApproach:
    def __init__(
        self, plan: MissionPlan, grid: SectorGrid, now: float, position: Vector, station: Vector
    ) -> None:
        self._plan, self._grid, self._station = plan, grid, station
        self._margin_s = _TIMEOUT_FLIGHT_M / plan.navigation.speed_m_s
        flight_s = float(estimate_flight_s(plan, position, station))
        self._timeout_s = now + _TIMEOUT_FACTOR * flight_s + self._margin_s
        self._least_distance_m, self._progress_s = math.inf, now
        self._due_at = now + _DUE_SHARE * flight_s
        self.has_site = False
        """Whether the latest target is where the drone lands."""

    def select_target(self, pilot: Pilot, now: float, tree: Records) -> int:
        plan, grid, voxels = self._plan, self._grid, pilot.voxels
        position = voxels.convert_to_metres(voxels.point)
        if now > self._timeout_s:
            self._station = position
        floor = plan.get_floor(self._station[2])
        self.has_site = False
        if self._is_near_station(now, position):
            level_m = plan.floor_levels_m[floor] if floor else grid.origin_m[2]
            lowest_z = math.floor(voxels.convert_to_voxels((0, 0, level_m))[2] - 0.5)
            goal = voxels.convert_to_voxels(self._station)
            site = select_landing_site(voxels.window, voxels.labels, tree, goal, lowest_z)
            if site >= 0 or not floor or now > self._timeout_s + self._margin_s:
                self.has_site = True
                return max(site, 0)
            # The station is above an opening or outdoors, and the entrance adjoins the building.
            x, y, _ = (
                s + _RELOCATION_SHARE * (e - s)
                for s, e in zip(self._station, plan.entrance, strict=True)
            )
            self._station = x, y, self._station[2]
        return pilot.select_transit_target(now, tree, grid.find_sector(self._station))

    def _is_near_station(self, now: float, position: Vector) -> bool:
        plan, distance_m = self._plan, math.dist(position, self._station)
        is_on_floor = plan.get_floor(position[2]) == plan.get_floor(self._station[2])
        if is_on_floor and distance_m < self._least_distance_m:
            self._least_distance_m, self._progress_s = distance_m, now
        stalled_m = (now - self._progress_s) * plan.navigation.speed_m_s
        late_m = max(now - self._due_at, 0) * plan.navigation.speed_m_s
        range_m = plan.radio.range_m
        tolerance_m = min(NEAR_STATION_SHARE * range_m + late_m, _LATE_STATION_SHARE * range_m)
        return is_on_floor and distance_m < tolerance_m + _TOLERANCE_PER_FLIGHT * stalled_m
