"""Everything outside the nodes: the building, the flights and the frames that scouts get.

A World is a pure function of its Scenario, so every process and every host builds the same one.
"""

import copy
import math
from bisect import bisect_right
from collections.abc import Sequence
from dataclasses import replace
from typing import Final

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from tilemesh.protocol.geometry import TILE_CELLS, TileGrid, Vector
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.protocol.mission import MissionPlan, add_joined_sorties
from tilemesh.protocol.site_plan import join_plans
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.launches import list_launches
from tilemesh.scenario.schema import MAX_TILE_COUNT, Scenario
from tilemesh.world.arrays import FloatArray, convert_to_vector
from tilemesh.world.building import Building
from tilemesh.world.host_limits import check_host_limits
from tilemesh.world.motion.flight import Flight, FlightPlan
from tilemesh.world.motion.flight_limit import LimitedFlightPlan
from tilemesh.world.parking.decals import add_decals
from tilemesh.world.parking.generator import generate_collapses, generate_parking
from tilemesh.world.planning.flight_plan import plan_flights
from tilemesh.world.real_site import check_has_model, create_site
from tilemesh.world.recording.recording import Recording
from tilemesh.world.sensor.camera import Sensor
from tilemesh.world.sensor.odometry import Odometry, apply_pose_error
from tilemesh.world.triangle_tree import TriangleTree

_NOISE_STREAM: Final = 1
_DRIFT_STREAM: Final = 2
_PLACEMENT_STREAM: Final = 45
_DEPTH_ONLY_GREY: Final = 128
_GOLDEN_RATIO: Final = (1 + math.sqrt(5)) / 2


class World:
    def __init__(
        self,
        scenario: Scenario,
        building: Building,
        flight_plan: FlightPlan,
        recording: Recording | None = None,
    ) -> None:
        self.scenario = scenario
        self._is_site = scenario.building.kind == "site"
        self.search_bounds = compute_search_bounds(scenario, building)
        self.grid = create_grid(self.search_bounds, scenario.model.tile_m)
        flight_time_s = scenario.swarm.flight_time_s
        self.flight_plan = (
            flight_plan if flight_time_s is None else LimitedFlightPlan(flight_plan, flight_time_s)
        )
        self.recording = recording
        self.entrances = flight_plan.stations[0].position, *building.extra_entrances
        self.launches = list_launches(scenario, building.site_offset)
        self.launch = self.launches[0]
        """That of the drones in `flight_plan`; see `select_sortie`."""
        collapses = dict(generate_collapses(scenario, flight_plan))
        self.collapse_times_s = tuple(collapses)
        if building.generated and building.texture:
            building = add_decals(building, scenario, self._list_sweep_frames())
        elif building.generated and scenario.sensor.thermal:  # Only the thermal camera sees them.
            section = msgspec.structs.replace(scenario.building, textures=True)
            textured = generate_parking(section, scenario.seed)
            textured = add_decals(textured, scenario, self._list_sweep_frames())
            building = replace(building, heat_decals=textured.heat_decals, figures=textured.figures)
        self.building = building
        """As it is at the launch; see `get_building`."""
        self._buildings = [building] + [
            replace(
                item,
                decals=building.decals,
                heat_decals=building.heat_decals,
                targets=building.targets,
            )
            for item in collapses.values()
        ]
        self._sources = [recording or Sensor(item, scenario.sensor) for item in self._buildings]
        self._odometry_by_node: dict[int, Odometry] = {}

    @property
    def is_recording(self) -> bool:
        return self.recording is not None

    @property
    def held_out_frames(self) -> Sequence[SensorFrame]:
        """A recording's full-resolution frames that no scout gets; otherwise empty."""
        return self.recording.held_out_frames if self.recording else ()

    @property
    def has_pose_errors(self) -> bool:
        """Whether the odometry has an error beyond the noise of single frames."""
        section = self.launch.section
        has_placement_error = bool(section.placement_error_m or section.placement_error_deg)
        return has_placement_error or self.scenario.sensor.has_drift

    @property
    def tablet_positions(self) -> tuple[Vector, ...]:
        """By tablet number."""
        return tuple(self.entrances[tablet.entrance] for tablet in self.scenario.all_tablets)

    def is_steered(self, node_id: int) -> bool:
        """Return whether a node steers its drone. Its planned flight is then only the reference."""
        flight = self.flight_plan.flights.get(node_id)
        is_exploring = self.scenario.swarm.is_exploring and not self._is_site
        return is_exploring and flight is not None and not flight.is_hotspot

    def count_collapses(self, t: float) -> int:
        return bisect_right(self.collapse_times_s, t)

    def get_building(self, t: float) -> Building:
        """Return the building at mission time `t`: the same object until the next collapse."""
        return self._buildings[self.count_collapses(t)]

    def get_sensor(self, t: float) -> Sensor:
        source = self._sources[self.count_collapses(t)]
        assert isinstance(source, Sensor)
        return source

    def get_triangle_tree(self, t: float) -> TriangleTree:
        return self.get_sensor(t).rasterizer

    def create_static_world(self, t: float) -> "World":
        """Return a world whose building is at all times as this one's is at `t`."""
        world, index = copy.copy(self), self.count_collapses(t)
        world.building, world.collapse_times_s = self._buildings[index], ()
        world._buildings, world._sources = [world.building], [self._sources[index]]
        return world

    def select_sortie(self, number: int) -> "World":
        """Return the first sortie's world with the drones of another, whose ids start at 1."""
        if not number:
            return self
        world, launch = copy.copy(self), self.launches[number]
        world.launch, swarm = launch, launch.swarm
        world.scenario = msgspec.structs.replace(self.scenario, swarm=swarm)
        entrance, flights = self.entrances[launch.section.entrance], {}
        for node_id in range(1, swarm.drones + 1):
            is_replica = node_id <= swarm.requested_replica_count
            launch_s = launch.sortie.start_s if is_replica else launch.sortie.launch_s
            launch_s += (node_id - 1) * swarm.launch_interval_s
            flights[node_id] = Flight(
                np.array([[launch_s, *entrance]]),
                role="replica" if is_replica else "scout",
                floor=0,
                arrival_s=launch_s,
                sweep_end_s=launch_s,
            )
        world.flight_plan = FlightPlan(
            self.flight_plan.stations[:1], flights, self.flight_plan.flyable_points
        )
        return world

    def create_mission_plan(self, key: bytes) -> MissionPlan:
        scenario = self.scenario
        replica_count = len(self.flight_plan.stations) - 1
        if scenario.swarm.is_exploring:  # The planner adds replicas from its knowledge of the site.
            replica_count = scenario.swarm.requested_replica_count
        navigation = msgspec.structs.replace(
            scenario.swarm.create_navigation_spec(),
            has_continuous_poses=not self.is_recording,
            odometry=scenario.declared_odometry,
            far_reading=scenario.sensor.far_reading,
        )
        return MissionPlan(
            key=key,
            grid=self.grid,
            floor_levels_m=self.building.floor_levels_m,
            entrance=self.entrances[self.launch.section.entrance],
            replica_count=replica_count,
            drone_count=len(self.flight_plan.flights),
            radio=scenario.radio.create_spec(),
            navigation=navigation,
            memory_bytes=scenario.swarm.memory_bytes,
            flash_bytes=scenario.swarm.flash_bytes,
            compute_mflop_s=scenario.swarm.compute_mflop_s,
            max_base_age=scenario.merge.max_base_age,
            send_redundant=scenario.merge.send_redundant,
            merge_rule=scenario.merge.rule,
            base=scenario.merge.base,
            placement=scenario.replication.placement,
            search_maximum=self.building.bounds[1],
            site_offset=self.building.site_offset,
            site_rotation=self.building.site_rotation,
            site=scenario.site,
            duration_s=scenario.duration_s,
            radio_time_s=scenario.swarm.radio_time_s,
            tablet_positions=self.tablet_positions if scenario.tablets or scenario.sorties else (),
            sortie=self.launch.sortie,
        )

    def create_site_plan(self) -> MissionPlan:
        """Return the roster of all sorties, without a key."""
        worlds = map(self.select_sortie, range(len(self.launches)))
        return join_plans([world.create_mission_plan(b"") for world in worlds])

    def create_mesh_plan(self, key: bytes) -> MissionPlan:
        """Return this sortie's plan with all that will join it, which no node knows in advance."""
        number, next_start_s = self.launch.sortie.number, self.launch.next_start_s
        later = (item.sortie for item in self.launches[number + 1 :])
        worlds = (self.select_sortie(item.number) for item in later if item.launch_s < next_start_s)
        return add_joined_sorties([world.create_mission_plan(key) for world in (self, *worlds)])[0]

    def compute_station_checksum(self) -> float:
        return sum(sum(station.position) for station in self.flight_plan.stations)

    def get_frame_times(self, node_id: int, until_s: float | None = None) -> FloatArray:
        """Return the mission times of a node's planned frames; only scouts have any.

        They end before `duration_s` and the flight-time limit, or before `until_s` if given.
        """
        flight = self.flight_plan.flights.get(node_id)
        if flight is None or flight.role != "scout" or self._is_site:
            return np.empty(0)
        if until_s is None:
            flight_time_s = self.scenario.swarm.flight_time_s or math.inf
            until_s = min(self.scenario.duration_s, flight.launch_s + flight_time_s)
        first_s, rate_hz = self.get_frame_time(node_id, 0), self.scenario.sensor.rate_hz
        frame_count = math.ceil((until_s - first_s) * rate_hz)
        if self.recording:
            frame_count = min(frame_count, len(self.recording.scout_frames[node_id]))
        return first_s + np.arange(frame_count, dtype=np.float64) / rate_hz

    def _list_sweep_frames(self) -> list[tuple[Flight, float]]:
        return [
            (flight, t)
            for node_id, flight in self.flight_plan.flights.items()
            for t in self.get_frame_times(node_id, flight.sweep_end_s).tolist()
        ]

    def render_frame(self, node_id: int, frame_index: int, noisy: bool = True) -> SensorFrame:
        """Return a scout's planned frame, a pure function of the scenario and the arguments.

        Without `noisy`, the sensor is ideal. A recorded frame gets only drift, `sensor.color` and
        `sensor.far_reading`.
        """
        t = self.get_frame_time(node_id, frame_index)
        pose = self.flight_plan.flights[node_id].get_pose(t)
        frame = self.render_frame_at(node_id, frame_index, t, pose, noisy)
        if noisy and self.scenario.sensor.has_drift:
            odometry = self._advance_odometry(node_id, frame_index)
            return apply_pose_error(frame, odometry.position_error_m, odometry.yaw_error_rad)
        return frame

    def render_frame_at(
        self,
        node_id: int,
        frame_index: int,
        t: float,
        pose: tuple[ArrayLike, ArrayLike],
        noisy: bool = True,
    ) -> SensorFrame:
        """Return a frame from a true (position, rotation) at mission time `t`, without drift."""
        source = self._sources[self.count_collapses(t)]
        if isinstance(source, Recording):
            frame = source.load_scout_frame(node_id, frame_index)
        else:
            random = self._create_noise_generator(node_id, frame_index) if noisy else None
            frame = source.render_frame(*pose, random)
        if noisy and self.scenario.sensor.far_reading == "none":
            frame = replace(frame, depth=np.nan_to_num(frame.depth, posinf=0))
        if noisy and not self.scenario.sensor.color:
            return replace(frame, color=np.full_like(frame.color, _DEPTH_ONLY_GREY))
        return frame

    def draw_pose_noise(self, node_id: int, frame_index: int) -> tuple[FloatArray, float]:
        """Return the errors of position and yaw that a frame has in addition to any drift."""
        source = self._sources[0]
        if isinstance(source, Recording):
            return np.zeros(3), 0.0
        random = self._create_noise_generator(node_id, frame_index)
        _, position_error_m, rotation_error_rad = source.draw_noise(random)
        return position_error_m, -float(rotation_error_rad[1])  # The camera's y axis points down.

    def _create_noise_generator(self, node_id: int, frame_index: int) -> np.random.Generator:
        number = self.launch.sortie.drone_offset + node_id
        return np.random.default_rng([self.scenario.seed, _NOISE_STREAM, number, frame_index])

    def create_odometry(self, node_id: int) -> Odometry:
        seed, (sortie, section, *_) = self.scenario.seed, self.launch
        random = np.random.default_rng([seed, _DRIFT_STREAM, sortie.drone_offset + node_id])
        odometry = Odometry(self.scenario.sensor, random)
        if sortie.number:
            odometry.add_placement_error(
                self.entrances[section.entrance],
                section.placement_error_m,
                math.radians(section.placement_error_deg),
                np.random.default_rng([seed, _PLACEMENT_STREAM, sortie.number]),
            )
        return odometry

    def get_frame_time(self, node_id: int, frame_index: int) -> float:
        """Stagger the scouts within one frame period, which evens out the host's load."""
        phase, rate_hz = node_id * _GOLDEN_RATIO % 1, self.scenario.sensor.rate_hz
        return self.flight_plan.flights[node_id].launch_s + phase / rate_hz + frame_index / rate_hz

    def _advance_odometry(self, node_id: int, frame_index: int) -> Odometry:
        """Step a node's odometry along its planned flight, from the launch if it is ahead."""
        odometry = self._odometry_by_node.get(node_id)
        if odometry is None or odometry.step_count > frame_index + 1:
            odometry = self._odometry_by_node[node_id] = self.create_odometry(node_id)
        flight = self.flight_plan.flights[node_id]
        for index in range(odometry.step_count, frame_index + 1):
            odometry.advance_to(flight.get_position(self.get_frame_time(node_id, index)))
        return odometry


def build_world(scenario: Scenario) -> World:
    """Load or generate the building, and plan the flights. Raises ScenarioError for bad input."""
    if scenario.building.kind == "recording":
        recording = Recording(scenario)
        building = recording.create_building()
        return World(scenario, building, recording.create_flight_plan(), recording)
    if scenario.building.kind == "site":
        return World(scenario, *create_site(scenario))
    return plan_world(scenario, load_building(scenario))


def build_planned_world(scenario: Scenario, plan: MissionPlan) -> World:
    """Keep the floors of `plan`, and a mesh's entrance, which releases infer differently."""

    def apply_floors(building: Building) -> Building:
        low = building.bounds[0] if scenario.building.search_bounds else plan.grid.origin
        bounds = low, building.bounds[1]
        return replace(building, bounds=bounds, floor_levels_m=plan.floor_levels_m)

    if scenario.building.kind == "mesh":
        building = apply_floors(load_building(scenario))
        building = replace(building, entrance=plan.entrance)
        return World(scenario, building, plan_flights(scenario, building))
    if scenario.building.kind == "recording":
        recording = Recording(scenario, is_stored=True)
        building = apply_floors(recording.create_building())
        return World(scenario, building, recording.create_flight_plan(), recording)
    return build_world(scenario)


def plan_world(scenario: Scenario, building: Building) -> World:
    """Return the world of a generated or loaded building."""
    search_bounds = compute_search_bounds(scenario, building)
    create_grid(search_bounds, scenario.model.tile_m)  # Refuses an excess before planning.
    check_host_limits(np.ptp(search_bounds, axis=0), building.generated)
    for index in range(len(scenario.sorties)):
        check_region(scenario, index, search_bounds, building.site_offset)
    return World(scenario, building, plan_flights(scenario, building))


def check_region(
    scenario: Scenario, index: int, bounds: tuple[Vector, Vector], site_offset: Vector
) -> None:
    """Raise ScenarioError unless the region of `sorties[index]` overlaps `bounds`."""
    (low, high), region = (
        np.round(np.add(bounds, site_offset), 2).tolist(),
        scenario.sorties[index].region,
    )
    if region and (np.minimum(region[1], high) <= np.maximum(region[0], low)).any():
        raise ScenarioError(f"sorties[{index}].region is outside the box from {low} to {high}")


def load_building(scenario: Scenario) -> Building:
    """Return the building of a scenario of kind "parking" or "mesh"."""
    check_has_model(scenario, "inspect")
    section = scenario.building
    if section.kind == "mesh":
        # Imported here, since importing trimesh costs more than generating a building.
        from tilemesh.world.mesh_import.loader import load_mesh_building

        return load_mesh_building(section, scenario.swarm.radius_m)
    size_m = section.width_m, section.depth_m, section.floors * section.floor_height_m
    create_grid(((0, 0, 0), size_m), scenario.model.tile_m)  # Refuses an excess before meshing.
    check_host_limits(size_m, is_generated=True)
    return generate_parking(section, scenario.seed)


def compute_search_bounds(scenario: Scenario, building: Building) -> tuple[Vector, Vector]:
    """The minimum moves by whole tiles, so that the building's cells stay the same."""
    if scenario.building.search_bounds is None:
        return building.bounds
    low, high = building.bounds
    search_low, search_high = np.subtract(scenario.building.search_bounds, building.site_offset)
    tile_size_m = np.array(create_grid(building.bounds, scenario.model.tile_m).tile_size_m)
    tile_counts = np.ceil(np.subtract(low, search_low).clip(min=0) / tile_size_m)
    return (
        convert_to_vector(np.subtract(low, tile_counts * tile_size_m)),
        convert_to_vector(np.maximum(high, search_high)),
    )


def create_grid(bounds: tuple[Vector, Vector], tile_m: float) -> TileGrid:
    """Return the smallest grid that starts at the minimum of `bounds` and covers them."""
    cell_m = tile_m / TILE_CELLS[0]
    size_m = np.subtract(bounds[1], bounds[0])
    counts = np.ceil(size_m / (np.array(TILE_CELLS) * cell_m) - 1e-6)
    x, y, z = (max(1, int(count)) for count in counts)
    grid = TileGrid(bounds[0], (x, y, z), cell_m)
    if grid.tile_count > MAX_TILE_COUNT:
        raise ScenarioError(
            f"building: {size_m[0]:,.0f} x {size_m[1]:,.0f} x {size_m[2]:,.0f} m needs "
            f"{grid.tile_count:,} tiles at model.tile_m = {tile_m:g}, and the limit is "
            f"{MAX_TILE_COUNT:,}; for a mesh, check building.scale or set building.bounds"
        )
    return grid
