"""Loads the images of a recording on demand, so memory does not grow with their number."""

from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path
from typing import overload

import numpy as np
from numpy.typing import NDArray
from PIL import Image

from tilemesh.protocol.hardware import SensorFrame
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import Scenario
from tilemesh.world.recording.index import FrameRecord
from tilemesh.world.sensor.camera import compute_ray_lengths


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
    depth[depth * compute_ray_lengths(width, height, intrinsics) > range_m] = np.inf
    return SensorFrame(depth, color, record.position, record.rotation, intrinsics, range_m)


def _read_image(path: Path, mode: str | None = None) -> NDArray[np.uint8]:
    try:
        with Image.open(path) as image:
            return np.asarray(image.convert(mode) if mode else image)
    except (OSError, SyntaxError, Image.DecompressionBombError) as error:
        raise ScenarioError(f"building.path: cannot read the image {path}: {error}") from error
