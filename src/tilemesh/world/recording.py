"""A posed RGB-D recording as the source of a mission's frames.

Every fifth frame is held out: no scout gets it, and it gives the reference. The others are dealt
to the scouts in consecutive runs, and each is played once, at `sensor.rate_hz`. Images are read
on demand, so memory does not grow with their number.
"""

from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path
from typing import Final, overload

import numpy as np
from numpy.typing import NDArray
from PIL import Image

from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.protocol.mission import Station
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import Scenario
from tilemesh.world.building import Building
from tilemesh.world.flight import Flight, FlightPlan
from tilemesh.world.recording_index import (
    MAX_TIME_DIFFERENCE_S,
    FrameRecord,
    read_recording_index,
)
from tilemesh.world.sensor import compute_pixel_rays, unproject_frame

HOLD_OUT_PERIOD: Final = 5
POINT_SPACING_M: Final = 0.02
_BOUNDS_MARGIN_M: Final = 0.1
_MERGE_BATCH_FRAMES: Final = 64


class RecordedFrames(Sequence[SensorFrame]):
    """Full-resolution frames. Depth beyond `sensor.range_m` reads as free up to that range."""

    def __init__(self, records: Sequence[FrameRecord], scenario: Scenario) -> None:
        self.records = records
        self._scenario = scenario

    def __len__(self) -> int:
        return len(self.records)

    @overload
    def __getitem__(self, index: int) -> SensorFrame: ...
    @overload
    def __getitem__(self, index: slice) -> "RecordedFrames": ...
    def __getitem__(self, index: int | slice) -> "SensorFrame | RecordedFrames":
        if isinstance(index, slice):
            return RecordedFrames(self.records[index], self._scenario)
        return _load_frame(self.records[index], self._scenario)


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
        played = [item for index, item in enumerate(records, start=1) if index % HOLD_OUT_PERIOD]
        scout_ids = range(scenario.swarm.requested_replica_count + 1, scenario.swarm.drones + 1)
        runs = np.array_split(np.arange(len(played)), len(scout_ids))
        self.scout_frames = {
            node_id: RecordedFrames([played[index] for index in run], scenario)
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
        minimum = _to_vector(extent.min(axis=0) - _BOUNDS_MARGIN_M)
        return Building(
            vertices=points,
            faces=np.empty((0, 3), np.int32),
            face_colors=np.empty((0, 3), np.uint8),
            bounds=(minimum, _to_vector(extent.max(axis=0) + _BOUNDS_MARGIN_M)),
            floor_levels_m=(minimum[2],),
            entrance=_to_vector(self.frames.records[0].position),
        )

    def create_flight_plan(self) -> FlightPlan:
        """Spread the stations along the camera's path; each scout follows its own frames."""
        scenario, positions = self._scenario, self._get_camera_positions()
        distances = np.append(0, np.linalg.norm(np.diff(positions, axis=0), axis=1).cumsum())
        targets = np.linspace(0, distances[-1], scenario.swarm.requested_replica_count + 1)
        stations = [
            Station(_to_vector(positions[index]), 0.0) for index in distances.searchsorted(targets)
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
        for order, (node_id, frames) in enumerate(self.scout_frames.items()):
            launch_s, period_s = (
                order * scenario.swarm.launch_interval_s,
                1 / scenario.sensor.rate_hz,
            )
            path = [record.position for record in frames.records] or [positions[0]]
            keyframes = [[launch_s + step * period_s, *point] for step, point in enumerate(path)]
            flights[node_id] = Flight(
                np.array(keyframes),
                role="scout",
                floor=0,
                arrival_s=launch_s,
                sweep_end_s=launch_s + len(frames) * period_s,
            )
        return FlightPlan(stations, flights, positions)

    def _get_camera_positions(self) -> NDArray[np.float64]:
        return np.array([record.position for record in self.frames.records])


def resize_frame(frame: SensorFrame, width: int, height: int) -> SensorFrame:
    """Resample at the nearest pixel, since averaging across a depth edge invents surface."""
    source_height, source_width = frame.depth.shape
    x_scale, y_scale = width / source_width, height / source_height
    pixels = np.ix_(
        ((np.arange(height) + 0.5) / y_scale).astype(int),
        ((np.arange(width) + 0.5) / x_scale).astype(int),
    )
    fx, fy, cx, cy = frame.intrinsics
    intrinsics = fx * x_scale, fy * y_scale, (cx + 0.5) * x_scale - 0.5, (cy + 0.5) * y_scale - 0.5
    return replace(
        frame, depth=frame.depth[pixels], color=frame.color[pixels], intrinsics=intrinsics
    )


def _load_frame(record: FrameRecord, scenario: Scenario) -> SensorFrame:
    intrinsics, range_m = scenario.building.intrinsics, scenario.sensor.range_m
    assert intrinsics is not None
    raw_depth, color = _read_image(record.depth_path), _read_image(record.color_path, "RGB")
    if raw_depth.ndim != 2 or raw_depth.dtype.itemsize < 2:
        raise ScenarioError(f"{record.depth_path}: expected a 16-bit, single-channel depth image")
    height, width = raw_depth.shape
    if color.shape[:2] != (height, width):
        raise ScenarioError(
            f"{record.color_path} has {color.shape[1]} x {color.shape[0]} pixels, but its depth "
            f"image has {width} x {height}"
        )
    if not (0 < intrinsics[2] < width and 0 < intrinsics[3] < height):
        raise ScenarioError(
            f"building.intrinsics: cx = {intrinsics[2]:g}, cy = {intrinsics[3]:g} is outside the "
            f"{width} x {height} pixels of {record.depth_path}; the order is [fx, fy, cx, cy]"
        )
    depth = np.fmax(raw_depth / scenario.building.depth_scale, 0).astype(np.float32)
    ray_lengths = np.linalg.norm(compute_pixel_rays(width, height, intrinsics), axis=1)
    depth[depth * ray_lengths.reshape(height, width) > range_m] = np.inf
    return SensorFrame(depth, color, record.position, record.rotation, intrinsics, range_m)


def _read_image(path: Path, mode: str | None = None) -> NDArray[np.uint8]:
    try:
        with Image.open(path) as image:
            return np.asarray(image.convert(mode) if mode else image)
    except (OSError, SyntaxError, Image.DecompressionBombError) as error:
        raise ScenarioError(f"building.path: cannot read the image {path}: {error}") from error


def _thin_points(points: NDArray[np.float32]) -> NDArray[np.float32]:
    """Keep the first point in each cube of POINT_SPACING_M. Cubes 42 km apart share a key."""
    cubes = np.floor(points / POINT_SPACING_M).astype(np.int64) % (1 << 21)
    keys = cubes[:, 0] << 42 | cubes[:, 1] << 21 | cubes[:, 2]
    return points[np.unique(keys, return_index=True)[1]]


def _to_vector(point: NDArray[np.floating]) -> Vector:
    return float(point[0]), float(point[1]), float(point[2])
