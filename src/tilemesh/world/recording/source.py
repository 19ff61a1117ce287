"""The interface that each recording format implements, and what their readers share."""

import multiprocessing
import sys
from collections.abc import Callable, Iterable, Iterator
from typing import Final, Protocol, TypeVar

import numpy as np
from rich.console import Console
from rich.progress import track

from tilemesh.camera.images import RgbdImage
from tilemesh.camera.mount import Mount
from tilemesh.camera.trajectory import match_times
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.arrays import FloatArray, IndexArray
from tilemesh.world.coordinates import Axis
from tilemesh.world.recording.required_keys import RequiredKey

MIN_FRAME_COUNT: Final = 5
MAX_FRAME_COUNT: Final = 100_000
MAX_LAG_S: Final = 1.0
"""How far from each of `clock_offsets_s` the true offset is searched."""
_MAX_COLOR_DELAY_S: Final = 0.11

ImageDecoder = Callable[[], RgbdImage]
_Item = TypeVar("_Item")


class FrameSource(Protocol):
    """The depth images of one camera, in the order in which they are stored."""

    name: str
    times_s: FloatArray
    pose_span_s: tuple[float, float]
    clock_offsets_s: list[float]
    """What may have to be added to `times_s` to reach the poses' clock, the declared one first."""
    mount: Mount
    missing_mount: str
    """Names the transform that `mount` lacks, if any."""
    declared_depth_scale: float | None
    """The depth units per metre that the format specifies."""
    declared_up_axis: Axis
    is_up_axis_prescribed: bool
    """Whether the format requires `declared_up_axis`, and is not just usually written with it."""
    is_mirrored: bool
    """Whether left-handed poses were made right-handed."""
    required_keys: list[RequiredKey]
    """Reading continues with their likely values, so that one refusal lists them all."""
    notes: list[str]
    warnings: list[str]
    depth_errors: dict[float, str]
    """By the time of a skipped depth image: why it is unreadable."""
    color_errors: dict[float, str]
    """By the time of a decoded depth image: why its colour image is unreadable."""

    def compute_body_poses(self, times_s: FloatArray) -> FloatArray:
        """Return the poses, as in `trajectory`, of the body that carries the camera."""

    def describe_missing_poses(self) -> str:
        """Return the error message for the case that no image has a pose."""

    def read_images(self, indices: IndexArray) -> Iterator[ImageDecoder]:
        """Yield a thread-safe decoder for each of the ascending `indices`.

        No file stays open between calls, so a forked process may call this too.
        """


def list_clock_offsets(requested_s: float | None, estimate_s: float) -> list[float]:
    if requested_s is not None:
        return [requested_s]
    return [0.0, estimate_s] if abs(estimate_s) > MAX_LAG_S / 2 else [0.0]


def list_candidate_images(source: FrameSource) -> IndexArray:
    """Return the indices of the images that are within the poses' span on a possible clock."""
    start_s, end_s = source.pose_span_s
    times_s = np.add.outer(source.times_s, source.clock_offsets_s)
    is_within = (times_s >= start_s - MAX_LAG_S) & (times_s <= end_s + MAX_LAG_S)
    if not is_within.any():
        raise ScenarioError(source.describe_missing_poses())
    return np.flatnonzero(is_within.any(axis=1))


def match_color_times(
    depth_times_s: FloatArray, color_times_s: FloatArray, notes: list[str]
) -> IndexArray:
    """Return each depth image's colour image index, or -1."""
    indices = match_times(depth_times_s, color_times_s, _MAX_COLOR_DELAY_S)
    if unmatched_count := np.count_nonzero(indices < 0):
        notes.append(
            f"{unmatched_count} of {len(indices)} depth images have no colour image within "
            f"{_MAX_COLOR_DELAY_S} s, and are mapped in grey"
        )
    return indices


def track_progress(items: Iterable[_Item], description: str, total: int) -> Iterable[_Item]:
    """Show a progress bar on a terminal. Worker processes share the terminal, and show none."""
    if not sys.stderr.isatty() or multiprocessing.parent_process():
        return items
    return track(items, description, total, console=Console(stderr=True), transient=True)
