"""Reads the index files of a TUM RGB-D directory, and matches their entries by time.

`rgb.txt` and `depth.txt` have lines of `timestamp filename`, and `groundtruth.txt` has lines of
`timestamp tx ty tz qx qy qz qw`, camera-to-world. Lines that start with `#` are comments.
"""

import math
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
from scipy.spatial.transform import Rotation

from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.text_files import read_text_file
from tilemesh.world.arrays import FloatArray

MAX_INDEX_CHARACTERS: Final = 64 << 20
MAX_FRAME_COUNT: Final = 20_000
MAX_TIME_DIFFERENCE_S: Final = 0.02
"""The default of the TUM benchmark's own association tool."""


class FrameRecord(NamedTuple):
    depth_path: Path
    color_path: Path
    position: FloatArray
    rotation: FloatArray


class RecordingIndex(NamedTuple):
    records: list[FrameRecord]
    """In order of time."""
    unmatched_count: int
    """Depth images without a colour image or a pose within MAX_TIME_DIFFERENCE_S."""


def read_recording_index(directory: Path) -> RecordingIndex:
    depth_times, depth_paths = _read_image_list(directory / "depth.txt")
    color_times, color_paths = _read_image_list(directory / "rgb.txt")
    poses = _read_poses(directory / "groundtruth.txt")
    color_indices = _match_times(depth_times, color_times)
    pose_indices = _match_times(depth_times, poses[:, 0])
    records = [
        FrameRecord(
            depth_path,
            color_paths[color_index],
            poses[pose_index, 1:4],
            Rotation.from_quat(poses[pose_index, 4:]).as_matrix(),
        )
        for depth_path, color_index, pose_index in zip(
            depth_paths, color_indices, pose_indices, strict=True
        )
        if color_index >= 0 and pose_index >= 0
    ]
    return RecordingIndex(records, len(depth_paths) - len(records))


def _read_lines(path: Path) -> Iterator[tuple[str, str]]:
    """Yield the location and the text of each line that is neither blank nor a comment."""
    line_count = 0
    for line_number, line in enumerate(
        read_text_file(path, MAX_INDEX_CHARACTERS).split("\n"), start=1
    ):
        if line.strip() and not line.lstrip().startswith("#"):
            line_count += 1
            yield f"{path}, line {line_number}", line.strip()
    if line_count == 0:
        raise ScenarioError(f"{path} has no entries")


def _split_fields(line: str, max_splits: int = 0) -> list[str]:
    """Split at white space or commas, unless the timestamp has a decimal comma."""
    return re.split(
        r"\s+" if re.match(r"\d+,\d+\s", line) else r"\s*,\s*|\s+", line, maxsplit=max_splits
    )


def _parse_number(text: str, location: str) -> float:
    try:
        value = float(text)
    except ValueError:
        value = math.nan
    if not math.isfinite(value):
        raise ScenarioError(f"{location}: expected a finite number, got {text[:40]!r}")
    return value


def _read_image_list(path: Path) -> tuple[FloatArray, list[Path]]:
    """Return ascending timestamps and their image paths."""
    entries: set[tuple[float, Path]] = set()
    for location, line in _read_lines(path):
        fields = _split_fields(line, max_splits=1)
        if len(fields) != 2:
            raise ScenarioError(f"{location}: expected 'timestamp filename', got {line[:80]!r}")
        timestamp = _parse_number(fields[0], location)
        image_path = path.parent / fields[1].replace("\\", "/")
        if len(entries) == MAX_FRAME_COUNT:
            raise ScenarioError(f"{path} exceeds the limit of {MAX_FRAME_COUNT:,} images")
        entries.add((timestamp, image_path))
    times, paths = zip(*sorted(entries), strict=True)
    return np.array(times), list(paths)


def _read_poses(path: Path) -> FloatArray:
    """Return (pose_count, 8) rows in order of time.

    NaN or a zero quaternion marks a gap in the tracking, which the benchmark's tools skip too.
    """
    rows = []
    for location, line in _read_lines(path):
        fields = _split_fields(line)
        if len(fields) != 8:
            raise ScenarioError(
                f"{location}: expected the 8 numbers 'timestamp tx ty tz qx qy qz qw', "
                f"got {len(fields)} fields"
            )
        if any(field.lower().lstrip("+-") == "nan" for field in fields):
            continue
        row = [_parse_number(field, location) for field in fields]
        if (norm := math.hypot(*row[4:])) == 0:
            continue
        if abs(norm - 1) > 0.05:
            raise ScenarioError(f"{location}: the quaternion's norm is {norm:.3g}, expected 1")
        rows.append(row)
    if not rows:
        raise ScenarioError(f"{path}: every pose has a NaN or a zero quaternion")
    return np.array(sorted(rows))


def _match_times(times: FloatArray, candidates: FloatArray) -> list[int]:
    """Return the index of the nearest of the ascending `candidates`, or -1 if it is too far."""
    indices = np.searchsorted(candidates[:-1] + np.diff(candidates) / 2, times)
    is_near = np.abs(candidates[indices] - times) <= MAX_TIME_DIFFERENCE_S
    return [int(index) for index in np.where(is_near, indices, -1)]
