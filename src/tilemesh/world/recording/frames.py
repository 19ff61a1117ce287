"""The posed frames of a recording.

Every image is decoded once. Two small copies go to an unnamed temporary file, so memory does not
grow with the images' number: the frame that a scout gets, and a depth preview for the checks.
"""

import os
import pickle
import tempfile
import weakref
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from typing import Any, Final, Self, overload

import numpy as np
from numpy.typing import ArrayLike, NDArray

from tilemesh.camera.images import (
    DamagedImageError,
    RgbdImage,
    remove_body,
    remove_speckles,
    resize_image,
    subsample_depth,
)
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import SensorSection
from tilemesh.world.arrays import FloatArray, IndexArray
from tilemesh.world.recording.source import FrameSource, list_candidate_images, track_progress
from tilemesh.world.sensor.camera import compute_ray_lengths

_PREVIEW_SIDE_PX: Final = 128
_DECODER_THREAD_COUNT: Final = 8
_RECORD_TYPE: Final = np.dtype(
    [
        ("source_index", np.int64),
        ("image_index", np.int64),
        ("time_s", np.float64),
        ("position", np.float64, 3),
        ("rotation", np.float64, (3, 3)),
        ("depth_scale", np.float64),
        ("max_depth", np.float64),
        ("preview_key", np.int64),
        ("scout_key", np.int64),
    ]
)


class ImageCache:
    """Reads use no file position, so forked processes can share the file."""

    def __init__(self) -> None:
        self._file = tempfile.TemporaryFile()  # noqa: SIM115
        weakref.finalize(self, self._file.raw.close)
        self._offsets = [0]

    def add_image(self, image: RgbdImage) -> int:
        """Return the image's key."""
        try:
            pickle.dump(image, self._file)
            self._file.flush()
        except OSError as error:
            raise ScenarioError(
                f"cannot cache the recording's frames in {tempfile.gettempdir()}: "
                f"{error.strerror}; set TMPDIR to another directory"
            ) from error
        self._offsets.append(self._file.tell())
        return len(self._offsets) - 2

    def load_image(self, key: int) -> RgbdImage:
        start, end = self._offsets[key : key + 2]
        image: RgbdImage = pickle.loads(os.pread(self._file.fileno(), end - start, start))
        return image


@dataclass(frozen=True)
class RecordedFrames(Sequence[SensorFrame]):
    """Frames in order of source and image. Iteration decodes them again, with their speckles."""

    records: NDArray[Any]
    sources: Sequence[FrameSource]
    cache: ImageCache
    range_m: float
    """Depth beyond it reads as free up to it."""
    bodies: dict[int, RgbdImage | None] = field(default_factory=dict)
    """By source index: the depth of the camera's carrier, which every loaded image omits."""

    def __len__(self) -> int:
        return len(self.records)

    @overload
    def __getitem__(self, index: int) -> SensorFrame: ...
    @overload
    def __getitem__(self, index: slice | NDArray[Any]) -> Self: ...
    def __getitem__(self, index: int | slice | NDArray[Any]) -> SensorFrame | Self:
        frames = replace(self, records=np.atleast_1d(self.records[index]))
        return frames if isinstance(index, slice | np.ndarray) else next(iter(frames))

    def __iter__(self) -> Iterator[SensorFrame]:
        for part in self.split_sources():
            images = _decode_images(part.source, part.records["image_index"])
            for index, future in enumerate(images):
                yield part._create_frame(index, part._remove_body(index, future.result()))

    @property
    def positions(self) -> FloatArray:
        return self.records["position"]

    @property
    def rotations(self) -> FloatArray:
        return self.records["rotation"]

    @property
    def times_s(self) -> FloatArray:
        return self.records["time_s"]

    @property
    def source(self) -> FrameSource:
        """The source of the first frame."""
        return self.sources[int(self.records["source_index"][0])]

    def split_sources(self) -> list[Self]:
        source_indices = self.records["source_index"]
        return [self[source_indices == index] for index in np.unique(source_indices)]

    def replace_fields(self, **values: ArrayLike) -> Self:
        records = self.records.copy()
        for name, value in values.items():
            records[name] = value
        return replace(self, records=records)

    def replace_body(self, body: RgbdImage | None) -> Self:
        """For the frames of one source."""
        return replace(self, bodies={int(self.records["source_index"][0]): body})

    def load_preview_image(self, index: int) -> RgbdImage:
        return self._remove_body(index, self.cache.load_image(self.records["preview_key"][index]))

    def load_preview(self, index: int, min_side: int = _PREVIEW_SIDE_PX) -> SensorFrame:
        return self._create_frame(index, subsample_depth(self.load_preview_image(index), min_side))

    def load_scout_frame(self, index: int) -> SensorFrame:
        image = self.cache.load_image(self.records["scout_key"][index])
        return self._create_frame(index, self._remove_body(index, image))

    def _remove_body(self, index: int, image: RgbdImage) -> RgbdImage:
        return remove_body(image, self.bodies.get(int(self.records["source_index"][index])))

    def _create_frame(self, index: int, image: RgbdImage) -> SensorFrame:
        height, width = image.depth.shape
        depth = (image.depth / self.records["depth_scale"][index]).astype(np.float32)
        range_m = self.range_m
        if np.isinf(depth).any():
            # The camera's own range is unknown, but no less than its farthest reading.
            record = self.records[index]
            range_m = min(range_m, float(record["max_depth"] / record["depth_scale"]))
        depth[depth * compute_ray_lengths(width, height, image.intrinsics) > self.range_m] = np.inf
        pose = self.positions[index].copy(), self.rotations[index].copy()
        return SensorFrame(depth, image.get_color(), *pose, image.intrinsics, range_m)


def read_frames(sources: Sequence[FrameSource], sensor: SensorSection) -> RecordedFrames:
    """Decode and cache the images that may have a pose. Poses and the depth scale are not set."""
    cache, tables = ImageCache(), []
    for source_index, source in enumerate(sources):
        indices = list_candidate_images(source)
        records = np.ones(len(indices), _RECORD_TYPE)
        records["source_index"], records["image_index"] = source_index, indices
        records["time_s"] = source.times_s[indices]
        images = _decode_images(source, indices, remove_speckles)
        is_readable = np.ones(len(indices), np.bool_)
        for index, future in enumerate(track_progress(images, "Reading frames", len(indices))):
            try:
                image = future.result()
            except DamagedImageError as error:
                source.depth_errors[records["time_s"][index]] = str(error)
                is_readable[index] = False
                if index == len(indices) - 1 and not is_readable.any():
                    raise
                continue
            preview = subsample_depth(image, _PREVIEW_SIDE_PX)
            scout_image = resize_image(image, sensor.width, sensor.height)
            records["preview_key"][index] = cache.add_image(preview)
            records["scout_key"][index] = cache.add_image(scout_image)
            records["max_depth"][index] = image.depth.max(where=np.isfinite(image.depth), initial=0)
        records = records[is_readable]
        records["max_depth"] = records["max_depth"].max()
        tables.append(records)
    return RecordedFrames(np.concatenate(tables), sources, cache, sensor.range_m)


def concatenate_frames(parts: Sequence[RecordedFrames]) -> RecordedFrames:
    records = np.concatenate([part.records for part in parts])
    bodies = {index: body for part in parts for index, body in part.bodies.items()}
    return replace(parts[0], records=records, bodies=bodies)


def sample_indices(length: int, max_count: int) -> IndexArray:
    """Return up to `max_count` evenly spaced indices below `length`."""
    return np.linspace(0, length - 1, min(length, max_count)).round().astype(np.int64)


def _decode_images(
    source: FrameSource,
    indices: IndexArray,
    transform: Callable[[RgbdImage], RgbdImage] = lambda image: image,
) -> Iterator[Future[RgbdImage]]:
    """Decode in parallel, with a bounded number of images in memory."""
    pending: deque[Future[RgbdImage]] = deque()
    with ThreadPoolExecutor(_DECODER_THREAD_COUNT) as executor:
        for decoder in source.read_images(indices):
            pending.append(executor.submit(lambda decode: transform(decode()), decoder))
            if len(pending) > _DECODER_THREAD_COUNT:
                yield pending.popleft()
    yield from pending
