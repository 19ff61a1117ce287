"""A posed RGB-D recording as the source of a mission's frames.

Every fifth frame is held out: no scout gets it, and it gives the reference. The others are divided
among the scouts in consecutive runs, and each is delivered once, at `sensor.rate_hz`.
"""

from pathlib import Path
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.protocol.hardware import SensorFrame
from tilemesh.protocol.mission import Station
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import Scenario
from tilemesh.world.arrays import FloatArray, convert_to_vector
from tilemesh.world.building import Building
from tilemesh.world.motion.flight import Flight, FlightPlan
from tilemesh.world.recording.frames import RecordedFrames, resize_frame
from tilemesh.world.recording.index import MAX_TIME_DIFFERENCE_S, read_recording_index
from tilemesh.world.sensor.camera import unproject_frame

HOLD_OUT_PERIOD: Final = 5
POINT_SPACING_M: Final = 0.02
_BOUNDS_MARGIN_M: Final = 0.1
_MERGE_BATCH_FRAMES: Final = 64


class Recording:
    """The frames of `scenario.building.path`, split between the scouts and the reference."""

    def __init__(self, scenario: Scenario) -> None:
        assert scenario.building.path is not None
        records, self.unmatched_count = read_recording_index(Path(scenario.building.path))
        if len(records) < HOLD_OUT_PERIOD:
            raise ScenarioError(
                f"building.path: {len(records)} depth images have a colour image and a pose "
                f"within {MAX_TIME_DIFFERENCE_S} s and {self.unmatched_count} do not; "
                f"at least {HOLD_OUT_PERIOD} are required"
            )
        self._scenario = scenario
        self.frames = RecordedFrames(records, scenario)
        self.held_out_frames = self.frames[HOLD_OUT_PERIOD - 1 :: HOLD_OUT_PERIOD]
        assigned = [item for index, item in enumerate(records, start=1) if index % HOLD_OUT_PERIOD]
        scout_ids = range(scenario.swarm.requested_replica_count + 1, scenario.swarm.drones + 1)
        runs = np.array_split(np.arange(len(assigned)), len(scout_ids))
        self.scout_frames = {
            node_id: RecordedFrames([assigned[index] for index in run], scenario)
            for node_id, run in zip(scout_ids, runs, strict=True)
        }

    def load_scout_frame(self, node_id: int, frame_index: int) -> SensorFrame:
        sensor = self._scenario.sensor
        return resize_frame(self.scout_frames[node_id][frame_index], sensor.width, sensor.height)

    def create_building(self) -> Building:
        """Return all frames' points as vertices without faces. This reads every image."""
        batches: list[NDArray[np.float32]] = []
        for frame in self.frames:
            batches.append(_thin_points(unproject_frame(frame)[0]))
            if len(batches) > _MERGE_BATCH_FRAMES:
                batches = [_thin_points(np.concatenate(batches))]
        points = _thin_points(np.concatenate(batches))
        if len(points) == 0:
            raise ScenarioError(
                f"building.path: no depth reading is within sensor.range_m = "
                f"{self._scenario.sensor.range_m:g}; check building.depth_scale"
            )
        extent = np.concatenate([points, self._get_camera_positions()])
        minimum = convert_to_vector(extent.min(axis=0) - _BOUNDS_MARGIN_M)
        return Building(
            vertices=points,
            faces=np.empty((0, 3), np.int32),
            face_colors=np.empty((0, 3), np.uint8),
            bounds=(minimum, convert_to_vector(extent.max(axis=0) + _BOUNDS_MARGIN_M)),
            floor_levels_m=(minimum[2],),
            entrance=convert_to_vector(self.frames.records[0].position),
        )

    def create_flight_plan(self) -> FlightPlan:
        """Spread the stations along the camera's path; each scout follows its own frames."""
        scenario, positions = self._scenario, self._get_camera_positions()
        distances = np.append(0, np.linalg.norm(np.diff(positions, axis=0), axis=1).cumsum())
        targets = np.linspace(0, distances[-1], scenario.swarm.requested_replica_count + 1)
        stations = [
            Station(convert_to_vector(positions[index]), 0.0)
            for index in distances.searchsorted(targets)
        ]
        flights = {
            node_id: Flight(
                np.array([[0, *station.position]]),
                role="replica",
                floor=0,
                arrival_s=0.0,
                sweep_end_s=0.0,
            )
            for node_id, station in enumerate(stations[1:], start=1)
        }
        for launch_index, (node_id, frames) in enumerate(self.scout_frames.items()):
            flights[node_id] = self._create_scout_flight(frames, launch_index)
        return FlightPlan(stations, flights, positions)

    def _create_scout_flight(self, frames: RecordedFrames, launch_index: int) -> Flight:
        """A scout without frames stays at the first camera position."""
        launch_s = launch_index * self._scenario.swarm.launch_interval_s
        period_s = 1 / self._scenario.sensor.rate_hz
        path = [record.position for record in frames.records or self.frames.records[:1]]
        return Flight(
            np.array([[launch_s + step * period_s, *point] for step, point in enumerate(path)]),
            role="scout",
            floor=0,
            arrival_s=launch_s,
            sweep_end_s=launch_s + len(frames) * period_s,
        )

    def _get_camera_positions(self) -> FloatArray:
        return np.array([record.position for record in self.frames.records])


def _thin_points(points: NDArray[np.float32]) -> NDArray[np.float32]:
    """Keep the first point in each cube of POINT_SPACING_M. Cubes 42 km apart share a key."""
    cubes = np.floor(points / POINT_SPACING_M).astype(np.int64) % (1 << 21)
    keys = cubes[:, 0] << 42 | cubes[:, 1] << 21 | cubes[:, 2]
    return points[np.unique(keys, return_index=True)[1]]
