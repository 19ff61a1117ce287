"""A posed RGB-D recording as the source of a mission's frames.

Every fifth frame is held out: no scout gets it, and it gives the reference. The others are divided
among the scouts in consecutive runs, and each is delivered once, at `sensor.rate_hz`.
"""

from typing import Final

import numpy as np

from tilemesh.protocol.hardware import SensorFrame
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import Scenario
from tilemesh.world.arrays import convert_to_vector
from tilemesh.world.building import Building
from tilemesh.world.motion.flight import Flight, FlightPlan, Station
from tilemesh.world.recording.frames import RecordedFrames
from tilemesh.world.recording.loader import load_recordings

HOLD_OUT_PERIOD: Final = 5


class Recording:
    """The frames of `scenario.building.path`, split between the scouts and the reference."""

    def __init__(self, scenario: Scenario, is_stored: bool = False) -> None:
        self._scenario = scenario
        self.frames, self._building = load_recordings(scenario, is_stored)
        is_held_out = np.arange(1, len(self.frames) + 1) % HOLD_OUT_PERIOD == 0
        self.held_out_frames = self.frames[is_held_out]
        scout_ids = range(scenario.swarm.requested_replica_count + 1, scenario.swarm.drones + 1)
        runs = _divide_frames(self.frames[~is_held_out], len(scout_ids))
        self.scout_frames = dict(zip(scout_ids, runs, strict=True))

    def load_scout_frame(self, node_id: int, frame_index: int) -> SensorFrame:
        return self.scout_frames[node_id].load_scout_frame(frame_index)

    def create_building(self) -> Building:
        return self._building

    def create_flight_plan(self) -> FlightPlan:
        """Spread the stations along the camera's path; each scout follows its own frames."""
        scenario, positions = self._scenario, self.frames.positions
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
        return FlightPlan(stations, flights, positions, warnings=self._list_warnings(flights))

    def _list_warnings(self, flights: dict[int, Flight]) -> list[str]:
        warnings, duration_s = [], self._scenario.duration_s
        if idle_count := sum(len(frames) == 0 for frames in self.scout_frames.values()):
            warnings.append(f"{idle_count} scouts get no frame. Lower swarm.drones.")
        if unused_count := sum(
            np.count_nonzero(flights[node_id].keyframes[: len(frames), 0] >= duration_s)
            for node_id, frames in self.scout_frames.items()
        ):
            warnings.append(
                f"{unused_count} frames are not mapped, since they come after duration_s = "
                f"{duration_s:g}. Raise duration_s, swarm.drones or sensor.rate_hz."
            )
        return warnings

    def _create_scout_flight(self, frames: RecordedFrames, launch_index: int) -> Flight:
        """A scout without frames stays at the first camera position."""
        launch_s = launch_index * self._scenario.swarm.launch_interval_s
        period_s = 1 / self._scenario.sensor.rate_hz
        path = (frames or self.frames[:1]).positions
        return Flight(
            np.array([[launch_s + step * period_s, *point] for step, point in enumerate(path)]),
            role="scout",
            floor=0,
            arrival_s=launch_s,
            sweep_end_s=launch_s + len(frames) * period_s,
        )


def _divide_frames(frames: RecordedFrames, scout_count: int) -> list[RecordedFrames]:
    """Give each recording one scout, and each further scout to the one with the longest runs."""
    parts = frames.split_sources()
    if len(parts) > scout_count:
        raise ScenarioError(
            f"{len(parts)} recordings need one scout each, and the swarm has {scout_count}; "
            "raise swarm.drones"
        )
    lengths, run_counts = np.array([len(part) for part in parts]), np.ones(len(parts), np.int64)
    for _ in range(scout_count - len(parts)):
        run_counts[np.argmax(lengths / run_counts)] += 1
    return [
        part[run]
        for part, run_count in zip(parts, run_counts, strict=True)
        for run in np.array_split(np.arange(len(part)), run_count)
    ]
