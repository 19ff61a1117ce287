"""Plans the flights of a whole swarm in any building.

The plan is a pure function of the seed, the building, the swarm, the sensor and the radio's range.
Every path starts at the entrance and keeps `swarm.radius_m` from the mesh. Node ids are in launch
order: replicas and then sweeping scouts, each with the longest flight first, then hotspot scouts.
"""

import math
from typing import Final

import numpy as np

from tilemesh.scenario.schema import Scenario, SwarmSection
from tilemesh.world.arrays import FloatArray, convert_to_vector
from tilemesh.world.building import Building
from tilemesh.world.motion.flight import TIME, Flight, FlightPlan, Station
from tilemesh.world.planning.areas import assign_areas
from tilemesh.world.planning.free_space import FreeSpace
from tilemesh.world.planning.hotspots import Hotspot, plan_hotspots
from tilemesh.world.planning.roadmap import TransitRoutes, measure_path_length
from tilemesh.world.planning.scan import Scan, plan_scan
from tilemesh.world.planning.stations import place_stations
from tilemesh.world.planning.viewpoints import select_viewpoints
from tilemesh.world.raycast import RayCaster

_RANDOM_STREAM: Final = 0xF117


def plan_flights(scenario: Scenario, building: Building) -> FlightPlan:
    """Return the plan; raises ScenarioError if no drone can fly at the entrance."""
    swarm = scenario.swarm
    random = np.random.default_rng([scenario.seed, _RANDOM_STREAM])
    caster, space = RayCaster(building), FreeSpace(building, swarm.radius_m)
    routes = TransitRoutes(space)
    viewpoints = select_viewpoints(space, caster, scenario.sensor, random)
    layout = place_stations(space, caster, scenario.radio, *_get_replica_limits(scenario))
    scout_count = swarm.drones - len(layout.landings)
    hotspot_count = min(swarm.requested_hotspot_count, scout_count)
    scan = plan_scan(scenario.sensor, swarm.speed_m_s)
    areas = assign_areas(space, routes, viewpoints, scout_count - hotspot_count, swarm, scan)
    hotspots = plan_hotspots(space, routes, building.landings, viewpoints, swarm, hotspot_count)

    schedule = _LaunchSchedule(swarm, scan, space, random)
    paths = [np.vstack([routes.find_path(voxel), position]) for voxel, position in layout.landings]
    for path in sorted(paths, key=measure_path_length, reverse=True):
        schedule.add_replica(path)
    for area in areas:
        schedule.add_sweeping_scout(area.floor, area.transit, area.sweep)
    for hotspot in hotspots:
        for _ in range(hotspot.scout_count):
            schedule.add_hotspot_scout(hotspot)
    landings = [convert_to_vector(hotspot.transit[-1]) for hotspot in hotspots]
    return FlightPlan(
        schedule.stations,
        schedule.flights,
        space.sample_points,
        landings,
        space.warnings if swarm.is_exploring else space.warnings + layout.warnings,
    )


def _get_replica_limits(scenario: Scenario) -> tuple[int, int]:
    """Return the minimum and maximum count. Added replicas take at most 2/3 of the sweepers."""
    swarm = scenario.swarm
    count = swarm.requested_replica_count
    sweeper_count = max(swarm.drones - count - swarm.requested_hotspot_count, 0)
    return count, count + (sweeper_count * 2 // 3 if swarm.replicas is None else 0)


class _LaunchSchedule:
    """Turns paths into flights, which launch in the order in which they are added."""

    def __init__(
        self, swarm: SwarmSection, scan: Scan, space: FreeSpace, random: np.random.Generator
    ) -> None:
        self._swarm, self._scan, self._space, self._random = swarm, scan, space, random
        self.stations = [Station(convert_to_vector(space.entrance), 0.0)]
        self.flights: dict[int, Flight] = {}

    def add_replica(self, path: FloatArray) -> None:
        keyframes = self._compute_launch_keyframes(path)
        landing_s = float(keyframes[-1, TIME])
        self.stations.append(Station(convert_to_vector(path[-1]), landing_s))
        self.flights[len(self.flights) + 1] = Flight(
            keyframes,
            role="replica",
            floor=self._get_floor(path[-1]),
            arrival_s=landing_s,
            sweep_end_s=landing_s,
        )

    def add_sweeping_scout(self, floor: int, transit: FloatArray, sweep: FloatArray) -> None:
        """Add a scout that sweeps, hovers for one turn, and then flies back and forth."""
        arrival = self._compute_launch_keyframes(transit)
        outbound = _compute_keyframes(sweep, arrival[-1, TIME], self._scan.speed_m_s)
        end_s = outbound[-1, TIME] + self._scan.turn_s
        inbound = _compute_keyframes(sweep[::-1], end_s, self._scan.speed_m_s)
        self._add_scout(floor, arrival, np.vstack([outbound, inbound]), end_s, is_hotspot=False)

    def add_hotspot_scout(self, hotspot: Hotspot) -> None:
        """Add a scout that joins the lap at a random corner, or hovers if there is no lap."""
        corners = np.roll(hotspot.corners, self._random.integers(len(hotspot.corners)), axis=0)
        arrival = self._compute_launch_keyframes(np.vstack([hotspot.transit, corners[0]]))
        lap = _compute_keyframes(
            np.vstack([corners, corners[0]]), arrival[-1, TIME], self._scan.speed_m_s
        )
        lap_end_s = max(lap[-1, TIME], lap[0, TIME] + self._scan.turn_s)
        self._add_scout(self._get_floor(corners[0]), arrival, lap, lap_end_s, is_hotspot=True)

    def _add_scout(
        self, floor: int, arrival: FloatArray, loop: FloatArray, end_s: float, is_hotspot: bool
    ) -> None:
        self.flights[len(self.flights) + 1] = Flight(
            np.vstack([arrival, loop[1:]]),
            role="scout",
            floor=floor,
            arrival_s=float(arrival[-1, TIME]),
            sweep_end_s=float(end_s),
            period_s=float(loop[-1, TIME] - loop[0, TIME]),
            is_hotspot=is_hotspot,
            launch_yaw_rad=self._random.uniform(0, 2 * math.pi),
            yaw_rate_rad_s=self._scan.yaw_rate_rad_s,
        )

    def _get_floor(self, point: FloatArray) -> int:
        return int(self._space.get_floors(point[None])[0])

    def _compute_launch_keyframes(self, path: FloatArray) -> FloatArray:
        launch_s = len(self.flights) * self._swarm.launch_interval_s
        return _compute_keyframes(path, launch_s, self._swarm.speed_m_s)


def _compute_keyframes(path: FloatArray, start_s: float, speed_m_s: float) -> FloatArray:
    """Return the keyframes of flying the polyline `path`."""
    lengths_m = np.linalg.norm(np.diff(path, axis=0, prepend=path[:1]), axis=1)
    return np.column_stack([start_s + np.cumsum(lengths_m) / speed_m_s, path])
