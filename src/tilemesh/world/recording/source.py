"""The interface that each recording format implements, and what their readers share."""

import multiprocessing
import sys
from collections.abc import Callable, Iterable, Iterator
from typing import Final, Protocol, TypeVar

import numpy as np
from rich.console import Console
from rich.progress import track

from tilemesh.world.arrays import FloatArray, IndexArray
from tilemesh.world.recording.images import RgbdImage
from tilemesh.world.recording.trajectory import match_times

MAX_FRAME_COUNT: Final = 100_000
_MAX_COLOR_DELAY_S: Final = 0.11

ImageDecoder = Callable[[], RgbdImage]
_Item = TypeVar("_Item")


class FrameSource(Protocol):
    """The depth images of one camera, in the order in which they are stored."""

    name: str
    times_s: FloatArray
    poses: FloatArray
    """(image_count, 7), as in `trajectory`. NaN for an image without a pose."""
    declared_depth_scale: float | None
    """The depth units per metre that the format specifies."""
    declares_z_up: bool
    notes: list[str]
    warnings: list[str]

    def read_images(self, indices: IndexArray) -> Iterator[ImageDecoder]:
        """Yield a thread-safe decoder for each of the ascending `indices`.

        No file stays open between calls, so a forked process may call this too.
        """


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
