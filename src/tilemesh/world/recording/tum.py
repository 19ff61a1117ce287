"""Reads a directory in the layout of the TUM RGB-D benchmark.

`depth.txt` and the optional `rgb.txt` have lines of `timestamp filename`, and `groundtruth.txt`
has lines of `timestamp tx ty tz qx qy qz qw`, and maybe further columns. Lines that start with
`#` are comments. Times are in seconds, and z is up. A negative fy is ICL-NUIM's convention: a
left-handed world with y up.
"""

import math
import re
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Final

import numpy as np

from tilemesh.camera.images import (
    ColorCamera,
    RgbdImage,
    create_rgbd_image,
    decode_image,
    is_principal_point_central,
    normalize_depth,
    scale_intrinsics,
)
from tilemesh.camera.mount import Mount
from tilemesh.camera.trajectory import (
    MAX_QUATERNION_NORM_ERROR,
    interpolate_poses,
    mirror_poses,
)
from tilemesh.graphics.pinhole import Intrinsics
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import BuildingSection
from tilemesh.scenario.text_files import read_text_file
from tilemesh.world.arrays import FloatArray, IndexArray
from tilemesh.world.coordinates import Axis
from tilemesh.world.recording.clock_steps import Stream, remove_clock_steps
from tilemesh.world.recording.orientation import get_requested_axis
from tilemesh.world.recording.required_keys import RequiredKey
from tilemesh.world.recording.source import (
    MAX_FRAME_COUNT,
    ImageDecoder,
    list_clock_offsets,
    match_color_times,
)

INDEX_NAMES: Final = ("depth.txt", "rgb.txt", "groundtruth.txt")
MAX_INDEX_CHARACTERS: Final = 64 << 20
_UNITS_PER_SECOND: Final = {"s": 1.0, "ms": 1e3, "us": 1e6, "ns": 1e9}
_UNIX_TIME_RANGE_S: Final = (1e9, 4e9)
_MAX_FRAME_INTERVAL_S: Final = 8
"""Any longer interval suggests the next smaller unit, which allows up to 125 frames a second."""


class TumSource:
    """A `FrameSource`."""

    is_up_axis_prescribed = False
    mount = Mount()
    missing_mount = ""

    def __init__(self, directory: Path, section: BuildingSection) -> None:
        if section.intrinsics is None:
            raise ScenarioError(
                f"building.intrinsics = [fx, fy, cx, cy] is required for the directory {directory}"
            )
        self.name = str(directory)
        self.notes: list[str] = []
        self.warnings: list[str] = []
        self.color_errors: dict[float, str] = {}
        self.depth_errors: dict[float, str] = {}
        self.required_keys: list[RequiredKey] = []
        self.is_mirrored = section.intrinsics[1] < 0
        self.declared_up_axis: Axis = "y" if self.is_mirrored else "z"
        up_axis = get_requested_axis(section) or self.declared_up_axis
        self._mirrored_axis_index = 1 if "z" in up_axis else 2
        if self.is_mirrored:
            axis = "xyz"[self._mirrored_axis_index]
            self.notes.append(f"a negative fy means left-handed poses: their {axis} is negated")
        self._intrinsics = _remove_sign(section.intrinsics)
        color_intrinsics = section.color_intrinsics
        self._color_camera = color_intrinsics and ColorCamera(_remove_sign(color_intrinsics))
        self._read_indexes(directory, section.time_unit)
        pose_times_s = self._samples[:, 0]
        self.pose_span_s = float(pose_times_s.min()), float(pose_times_s.max())
        self.clock_offsets_s = list_clock_offsets(
            section.time_offset_s, float(pose_times_s.min() - self.times_s[0])
        )
        depth = decode_image(self._depth_paths[0], self._depth_paths[0])
        self.declared_depth_scale = 1.0 if depth.dtype.kind == "f" else None
        if (color_path := next(filter(None, self._color_paths), None)) and not self._color_camera:
            self._check_image_sizes(depth.shape, decode_image(color_path, color_path).shape)

    def compute_body_poses(self, times_s: FloatArray) -> FloatArray:
        poses = interpolate_poses(self._samples, times_s)
        return mirror_poses(poses, self._mirrored_axis_index) if self.is_mirrored else poses

    def describe_missing_poses(self) -> str:
        return (
            f"{self._pose_path}: no depth image has a tracked pose. The images span "
            f"{self.times_s[0]:.3f} to {self.times_s[-1]:.3f} s and the poses "
            f"{self.pose_span_s[0]:.3f} to {self.pose_span_s[1]:.3f} s; both must use one clock, "
            "or building.time_offset_s must give the difference. If the unit is not "
            f'"{self._time_unit}", set building.time_unit'
        )

    def read_images(self, indices: IndexArray) -> Iterator[ImageDecoder]:
        return (partial(self._read_image, index) for index in indices)

    def _read_image(self, index: int) -> RgbdImage:
        depth_path, color_path = self._depth_paths[index], self._color_paths[index]
        depth = normalize_depth(decode_image(depth_path, depth_path), depth_path)
        color = decode_image(color_path, color_path, "RGB") if color_path else None
        return create_rgbd_image(depth, color, self._intrinsics, self._color_camera, depth_path)

    def _read_indexes(self, directory: Path, time_unit: str | None) -> None:
        depth_index, color_index, pose_index = (directory / name for name in INDEX_NAMES)
        timestamps, depth_paths = _read_image_list(depth_index)
        if not depth_paths:
            raise ScenarioError(f"{depth_index} has no entries")
        self._time_unit = time_unit or _estimate_time_unit(np.sort(timestamps))
        if self._time_unit != (time_unit or "s"):
            reason = f"{depth_index}: the timestamps are too far apart to be in seconds"
            self.required_keys.append(RequiredKey("time_unit", self._time_unit, reason))
        self.times_s = timestamps / _UNITS_PER_SECOND[self._time_unit]
        self._pose_path, self._samples = pose_index, _read_poses(pose_index)
        self._samples[:, 0] = self._convert_to_seconds(self._samples[:, 0])
        color_times_s, color_paths = np.empty(0), list[Path]()
        if color_index.exists():
            timestamps, color_paths = _read_image_list(color_index)
            color_times_s = self._convert_to_seconds(timestamps) if color_paths else timestamps
        streams = self.times_s, self._samples[:, 0], color_times_s
        self.notes += remove_clock_steps([Stream(times_s) for times_s in streams])
        order = np.argsort(self.times_s, kind="stable")
        self.times_s, self._depth_paths = self.times_s[order], [depth_paths[i] for i in order]
        indices = match_color_times(self.times_s, color_times_s, self.notes)
        self._color_paths = [color_paths[index] if index >= 0 else None for index in indices]

    def _convert_to_seconds(self, timestamps: FloatArray) -> FloatArray:
        """Use the unit with which `timestamps` overlap the depth images' time span best."""

        def measure_overlap(times_s: FloatArray) -> float:
            starts_s = times_s.min(), self.times_s.min()
            ends_s = times_s.max(), self.times_s.max()
            return float(max(0, min(ends_s) - max(starts_s)) / (max(ends_s) - min(starts_s) or 1))

        units = [self._time_unit, *_UNITS_PER_SECOND]
        return max((timestamps / _UNITS_PER_SECOND[unit] for unit in units), key=measure_overlap)

    def _check_image_sizes(
        self, depth_shape: tuple[int, ...], color_shape: tuple[int, ...]
    ) -> None:
        is_central = partial(is_principal_point_central, self._intrinsics, tolerance=0.1)
        aspect_ratios = (shape[1] / shape[0] for shape in (depth_shape, color_shape))
        if not math.isclose(*aspect_ratios, rel_tol=0.02):
            self.warnings.append(
                f"Colour is not used: {color_shape[1]} x {color_shape[0]} pixels cannot have the "
                f"view of {depth_shape[1]} x {depth_shape[0]} depth pixels. "
                "Set building.color_intrinsics."
            )
            self._color_paths = [None] * len(self._color_paths)
        elif is_central(color_shape) and not is_central(depth_shape):
            self._intrinsics = scale_intrinsics(self._intrinsics, color_shape, depth_shape)
            self.notes.append("building.intrinsics fit the colour images, and are scaled for depth")


def _remove_sign(intrinsics: Intrinsics) -> Intrinsics:
    fx, fy, cx, cy = intrinsics
    return fx, abs(fy), cx, cy


def _estimate_time_unit(timestamps: FloatArray) -> str:
    """Return the largest unit that gives the ascending `timestamps` a plausible frame rate."""
    interval = np.median(np.diff(timestamps)) if len(timestamps) > 1 else 0
    for unit, units_per_second in _UNITS_PER_SECOND.items():
        start_s = timestamps[0] / units_per_second
        is_unix_time = _UNIX_TIME_RANGE_S[0] < start_s < _UNIX_TIME_RANGE_S[1]
        if interval / units_per_second < _MAX_FRAME_INTERVAL_S * (100 if is_unix_time else 1):
            return unit
    raise ScenarioError(
        f"depth.txt: an interval of {interval:g} fits no time unit; set building.time_unit"
    )


def _read_rows(path: Path, max_splits: int = 0) -> Iterator[tuple[str, float, list[str]]]:
    """Yield each entry's location, timestamp and other fields. Titles may precede the first."""
    has_entries = False
    for line_number, line in enumerate(
        read_text_file(path, MAX_INDEX_CHARACTERS).split("\n"), start=1
    ):
        line = line.replace('"', "").strip().strip(",;")
        is_title = not has_entries and line[:1].isalpha() and not re.search(r"\d[.,]\w", line)
        if not line or line.startswith("#") or is_title:
            continue
        has_entries, location = True, f"{path}, line {line_number}"
        # The separator is whatever follows the timestamp, which may have a decimal comma.
        has_decimal_comma = re.match(r"\d+,\d+[\s;]+[^,\s]", line)
        is_comma_separated = not has_decimal_comma and re.match(r"[^\s;]+\s*,", line)
        separator = r"\s*,\s*" if is_comma_separated else r"\s*;\s*|\s+"
        first_field, *fields = re.split(separator, line, maxsplit=max_splits)
        if not math.isfinite(timestamp := _parse_number(first_field, location)):
            raise ScenarioError(f"{location}: expected a finite timestamp, got {first_field!r}")
        yield location, timestamp, fields


def _parse_number(text: str, location: str) -> float:
    try:
        return float(text.replace(",", "."))
    except ValueError:
        raise ScenarioError(f"{location}: expected a number, got {text[:40]!r}") from None


def _read_image_list(path: Path) -> tuple[FloatArray, list[Path]]:
    """Return the timestamps and image paths of the distinct lines, in the file's order."""
    entries: dict[tuple[float, Path], None] = {}
    for location, timestamp, fields in _read_rows(path, max_splits=1):
        if not fields:
            raise ScenarioError(f"{location}: expected 'timestamp filename', got one field")
        entries[timestamp, path.parent / fields[0].replace("\\", "/")] = None
        if len(entries) > MAX_FRAME_COUNT:
            raise ScenarioError(f"{path} exceeds the limit of {MAX_FRAME_COUNT:,} images")
    return np.array([entry[0] for entry in entries]), [entry[1] for entry in entries]


def _read_poses(path: Path) -> FloatArray:
    """Return (pose_count, 8) rows of a timestamp and a pose."""
    rows = []
    for location, timestamp, fields in _read_rows(path):
        if len(fields) < 7:
            raise ScenarioError(
                f"{location}: expected the 8 numbers 'timestamp tx ty tz qx qy qz qw', "
                f"got {len(fields) + 1} fields"
            )
        pose = [_parse_number(field, location) for field in fields[:7]]
        norm = math.hypot(*pose[3:])
        if 0 < norm < math.inf and abs(norm - 1) > MAX_QUATERNION_NORM_ERROR:
            raise ScenarioError(f"{location}: the quaternion's norm is {norm:.3g}, expected 1")
        rows.append((timestamp, *pose))
    if not rows:
        raise ScenarioError(f"{path} has no entries")
    return np.array(list(dict.fromkeys(rows)))
