"""The depth cameras of a bag as frame sources."""

import re
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from itertools import islice
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.spatial.transform import Rotation

from tilemesh.camera import image_messages
from tilemesh.camera.camera_info import CameraInfo, parse_camera_info
from tilemesh.camera.images import (
    GREY,
    ColorCamera,
    DamagedImageError,
    RgbdImage,
    create_rgbd_image,
    normalize_depth,
    scale_intrinsics,
)
from tilemesh.camera.lens import Lens
from tilemesh.camera.mount import Mount
from tilemesh.camera.trajectory import measure_roughness
from tilemesh.graphics.pinhole import Intrinsics
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import BuildingSection, convert_to_tuple
from tilemesh.world.arrays import FloatArray, IndexArray
from tilemesh.world.coordinates import Axis
from tilemesh.world.recording.clock_steps import Stream, remove_clock_steps
from tilemesh.world.recording.required_keys import RequiredKey
from tilemesh.world.recording.ros.bag import Bag, get_frame_id, get_stamp, is_same_name
from tilemesh.world.recording.ros.transforms import (
    POSE_TYPES,
    TF_TYPES,
    PoseChain,
    TransformTree,
)
from tilemesh.world.recording.source import (
    MAX_FRAME_COUNT,
    MIN_FRAME_COUNT,
    ImageDecoder,
    list_clock_offsets,
    match_color_times,
    track_progress,
)

_Z_DOWN_PATTERN: Final = re.compile(r"(\b|_)(ned|frd)$|(NED|FRD)$")
_MAX_DAMAGED_START_COUNT: Final = 30
"""Of a topic's first images. Beyond it, the topic's format is taken to be unreadable."""


class _Images(NamedTuple):
    """Those of one topic that have one `frame_id`."""

    first_message: Any
    times_s: FloatArray
    log_times_s: FloatArray
    ordinals: FloatArray
    topic_indices: FloatArray


class BagIndex:
    """What one pass over a bag collects: everything but the pixels."""

    def __init__(self, bag: Bag, image_topics: set[str], section: BuildingSection) -> None:
        self.tree = TransformTree(bag, section)
        self.infos: dict[str, dict[str, list[tuple[float, CameraInfo]]]] = defaultdict(dict)
        """By topic and frame: each change of the calibration, with its timestamp."""
        info_topics = bag.list_topics("CameraInfo")
        topics = {*image_topics, *info_topics, *bag.list_topics(*TF_TYPES, *POSE_TYPES)}
        tables: dict[tuple[str, str], tuple[Any, list[tuple[float, ...]]]] = {}
        image_counts: Counter[str] = Counter()
        for ordinal, (topic, log_time_s, message) in enumerate(
            track_progress(
                bag.read_messages(topics), "Indexing the bag", bag.count_messages(topics)
            )
        ):
            if topic in image_topics:
                row = get_stamp(message, log_time_s), log_time_s, ordinal, image_counts[topic]
                tables.setdefault((topic, get_frame_id(message)), (message, []))[1].append(row)
                image_counts[topic] += 1
            elif topic in info_topics:
                info = parse_camera_info(message)
                changes = self.infos[topic].setdefault(get_frame_id(message), [])
                if not changes or changes[-1][1] != info:
                    changes.append((get_stamp(message, log_time_s), info))
            else:
                self.tree.add_message(topic, log_time_s, ordinal, message)
        self.images: dict[str, dict[str, _Images]] = defaultdict(dict)
        """By topic and frame."""
        streams = self.tree.list_streams()
        for (topic, frame), (message, rows) in tables.items():
            self.images[topic][frame] = images = _Images(message, *np.array(rows).T)
            streams.append(Stream(images.times_s, images.ordinals))
        self.notes = remove_clock_steps(streams)

    def find_lens(
        self, info_topic: str, image_topic: str, frame: str, time_s: float, shape: tuple[int, ...]
    ) -> Lens | None:
        """Use the last calibration up to `time_s`, or the first one."""
        by_frame = self.infos[info_topic]
        if frame not in by_frame and len(by_frame) > 1:
            return None
        changes = by_frame.get(frame) or next(iter(by_frame.values()))
        index = bisect_right(changes, time_s, key=lambda change: change[0])
        return changes[max(0, index - 1)][1].create_lens(image_topic, shape)


class BagCamera:
    """The camera of a depth topic's `first_images`, with its colour and `camera_info` topics."""

    def __init__(
        self, bag: Bag, depth_topic: str, first_images: dict[str, Any], section: BuildingSection
    ) -> None:
        bag.check_parts_are_consecutive(depth_topic)
        self.bag = bag
        self.depth_topic = depth_topic
        self.first_images = first_images
        self.first_depth = self._decode_first_image(depth_topic, image_messages.decode_depth)
        self._infos = bag.read_first_messages("CameraInfo")
        self.color_topic = self._select_color_topic(section.color_topic)
        self.depth_info_topic = self.color_info_topic = None
        if not section.intrinsics:
            self.depth_info_topic = self._select_info_topic(
                depth_topic, self.first_depth.shape, section.camera_info_topic
            )
            if self.depth_info_topic is None:
                raise ScenarioError(self.describe_missing_info())
        if (topic := self.color_topic) and not section.color_intrinsics:
            shape = self._decode_first_image(topic, image_messages.decode_color).shape
            self.color_info_topic = self._select_info_topic(topic, shape, None)

    def describe_missing_info(self) -> str:
        return (
            f"{self.bag.path} has no calibrated camera_info that belongs to {self.depth_topic}; "
            "set building.intrinsics = [fx, fy, cx, cy], or building.camera_info_topic to one "
            f"of: {', '.join(self._infos) or 'none'}"
        )

    def _decode_first_image(
        self, topic: str, decode: Callable[[Any, str], NDArray[Any]]
    ) -> NDArray[Any]:
        """Return the first image of `topic` that is not damaged."""
        try:
            return decode(self.first_images[topic], topic)
        except DamagedImageError:
            for _, _, message in islice(self.bag.read_messages([topic]), _MAX_DAMAGED_START_COUNT):
                with suppress(DamagedImageError):
                    return decode(message, topic)
            raise

    def _select_info_topic(
        self, image_topic: str, shape: tuple[int, ...], info_topic: str | None
    ) -> str | None:
        """Use `info_topic`, else the info beside the image topic, else the one of its frame."""
        namespace = _remove_transport(image_topic).rpartition("/")[0]
        frame = get_frame_id(self.first_images[image_topic])
        siblings = {topic for topic in self._infos if topic.rpartition("/")[0] == namespace}
        in_frame = {topic for topic, info in self._infos.items() if get_frame_id(info) == frame}
        topics = siblings & in_frame or siblings or in_frame
        if info_topic:
            topics = {self.bag.select_topic(self._infos, "camera_info_topic", info_topic)}
        candidates = {
            parse_camera_info(self._infos[topic]).create_lens(image_topic, shape): topic
            for topic in sorted(topics)
        }
        return candidates.popitem()[1] if len(candidates) == 1 and None not in candidates else None

    def _select_color_topic(self, requested: str | None) -> str | None:
        topics = [
            topic
            for topic, message in self.first_images.items()
            if image_messages.is_color_message(message)
            and (requested or not image_messages.is_monochrome_message(message))
        ]
        if requested == "" or not (requested or topics):
            return None
        topics = topics if requested else _remove_duplicate_transports(topics)
        return self.bag.select_topic(topics, "color_topic", requested, self.depth_topic)


class BagSource:
    """A `FrameSource`. REP 118 specifies its depth units, and REP 103 that z is up."""

    is_up_axis_prescribed = True
    is_mirrored = False

    def __init__(self, camera: BagCamera, index: BagIndex, section: BuildingSection) -> None:
        self._camera, self._index, self._section = camera, index, section
        frame = get_frame_id(camera.first_images[camera.depth_topic])
        by_frame = index.images[camera.depth_topic]
        self.name = f"{camera.bag.path} ({camera.depth_topic}{f', {frame}' * (len(by_frame) > 1)})"
        self.required_keys: list[RequiredKey] = []
        self.warnings: list[str] = []
        self.depth_errors: dict[float, str] = {}
        self.color_errors: dict[float, str] = {}
        _, self.times_s, log_times_s, _, topic_indices = by_frame[frame]
        self._depth_indices = topic_indices.astype(np.int64)
        depth_scale = 1.0 if camera.first_depth.dtype.kind == "f" else 1000.0
        self.declared_depth_scale: float | None = depth_scale
        info_frames = index.infos.get(camera.depth_info_topic or "", {}).keys()
        info_namespace = (camera.depth_info_topic or "").rpartition("/")[0]
        image_frames = {
            get_frame_id(image)
            for topic, image in camera.first_images.items()
            if _remove_transport(topic).rpartition("/")[0] == info_namespace
        }
        if (
            not section.camera_info_topic
            and frame not in info_frames
            and info_frames & image_frames
        ):
            raise ScenarioError(camera.describe_missing_info())
        self._tree = index.tree.select_robot(camera.depth_topic)
        mount, transforms, self.missing_mount = self._tree.find_camera_chain(
            frame, camera.depth_topic
        )
        if not np.isfinite(mount).all():
            raise ScenarioError(f"{self.name}: a static transform above {frame} is not finite")
        self.mount = Mount(mount[:3], Rotation.from_quat(mount[3:]).as_matrix())
        is_z_down = _Z_DOWN_PATTERN.search(transforms[-1].parent)
        self.declared_up_axis: Axis = "-z" if is_z_down else "z"
        self.notes = [
            f"using depth {camera.depth_topic}, colour {camera.color_topic or 'none'}, and the "
            f"poses of {transforms[0].child or frame} in {transforms[-1].parent}",
            *index.notes,
        ]
        self._chain = PoseChain(transforms, self.times_s)
        tracker = self._chain.tracker
        self.pose_span_s = float(tracker.samples[:, 0].min()), float(tracker.samples[:, 0].max())
        if tracker.is_constant:
            self.pose_span_s = -np.inf, np.inf
        # The recorder's clock relates those of the camera and the tracker.
        offset_s = np.median(log_times_s - self.times_s) - np.median(tracker.latencies_s)
        self.clock_offsets_s = list_clock_offsets(section.time_offset_s, float(offset_s))
        color_times_s = color_indices = np.empty(0)
        if topic := camera.color_topic:
            colors = index.images[topic][get_frame_id(camera.first_images[topic])]
            color_times_s, color_indices = colors.times_s, colors.topic_indices
        matches = match_color_times(self.times_s, color_times_s, self.notes)
        self._color_indices = np.append(color_indices, -1).astype(np.int64)[matches]
        self._color_pose = self._find_color_pose(section.depth_scale or depth_scale)

    def compute_body_poses(self, times_s: FloatArray) -> FloatArray:
        return self._chain.compute_poses(times_s)

    def describe_missing_poses(self) -> str:
        tracker, (start_s, end_s) = self._chain.tracker, self.pose_span_s
        return (
            f"{self.name}: no depth image has a tracked pose. The images span "
            f"{self.times_s.min():.3f} to {self.times_s.max():.3f} s, and {tracker.parent} > "
            f"{tracker.child} {start_s:.3f} to {end_s:.3f} s. Set building.time_offset_s to what "
            "must be added to the images' times, or select other poses with building.pose_topic "
            "and building.world_frame"
        )

    def read_images(self, indices: IndexArray) -> Iterator[ImageDecoder]:
        depths = self._read_messages(self._camera.depth_topic, self._depth_indices[indices])
        colors = self._read_messages(self._camera.color_topic or "", self._color_indices[indices])
        for arguments in zip(self.times_s[indices], depths, colors, strict=True):
            yield partial(self._decode_images, *arguments)

    def _read_messages(self, topic: str, indices: IndexArray) -> Iterator[Any]:
        """Yield the message of each index, or None for -1, in one pass over `topic`."""
        use_counts = Counter(indices.tolist())
        messages = enumerate(self._camera.bag.read_messages([topic]))
        pending: dict[int, Any] = {-1: None}
        for index in indices.tolist():
            while index not in pending:
                message_index, (_, _, message) = next(messages)
                if use_counts[message_index]:
                    pending[message_index] = message
            use_counts[index] -= 1
            yield pending[index] if use_counts[index] else pending.pop(index)

    def _decode_images(self, time_s: float, depth_message: Any, color_message: Any) -> RgbdImage:
        camera, section = self._camera, self._section

        def find_lens(
            requested: Intrinsics | None, info_topic: str | None, topic: str, shape: tuple[int, ...]
        ) -> Lens | None:
            if info_topic:
                frame = get_frame_id(camera.first_images[topic])
                return self._index.find_lens(info_topic, topic, frame, time_s, shape)
            return requested and Lens(requested)

        depth = image_messages.decode_depth(depth_message, camera.depth_topic)
        lens = find_lens(
            section.intrinsics, camera.depth_info_topic, camera.depth_topic, depth.shape
        )
        if lens is None:
            raise ScenarioError(
                f"{camera.depth_info_topic} is not calibrated at {time_s:.3f} s; "
                "set building.intrinsics"
            )
        color = color_camera = None
        if (topic := camera.color_topic) and color_message:
            try:
                color = image_messages.decode_color(color_message, topic)
            except DamagedImageError as error:
                self.color_errors[time_s] = str(error)
        if topic and color is not None:
            same_view = scale_intrinsics(lens.intrinsics, depth.shape, color.shape)
            color_lens = find_lens(
                section.color_intrinsics, camera.color_info_topic, topic, color.shape
            )
            color_lens = color_lens or lens._replace(intrinsics=same_view)
            color = color_lens.undistort_image(color, GREY)
            if self._color_pose or not np.allclose(color_lens.intrinsics, same_view):
                color_camera = ColorCamera(color_lens.intrinsics, *self._color_pose or ())
        depth = lens.undistort_depth(normalize_depth(depth, self.name))
        return create_rgbd_image(depth, color, lens.intrinsics, color_camera, self.name)

    def _find_color_pose(self, depth_scale: float) -> tuple[FloatArray, FloatArray] | None:
        """Return the rotation and position of `ColorCamera`, if tf sets the two cameras apart."""
        camera = self._camera
        (depth_root, depth_pose), (color_root, color_pose) = (
            self._tree.find_mount(get_frame_id(camera.first_images[name]))
            for name in (camera.depth_topic, camera.color_topic or camera.depth_topic)
        )
        if depth_root != color_root or np.allclose(depth_pose, color_pose):
            return None
        root_to_depth = Rotation.from_quat(depth_pose[3:]).inv()
        return (
            (root_to_depth * Rotation.from_quat(color_pose[3:])).as_matrix(),
            root_to_depth.apply(color_pose[:3] - depth_pose[:3]) * depth_scale,
        )


def open_bag_sources(bag: Bag, section: BuildingSection) -> list[BagSource]:
    """Select the topics, then read all timestamps and poses in one pass."""
    if any(item and item[1] < 0 for item in (section.intrinsics, section.color_intrinsics)):
        raise ScenarioError(f"{bag.path}: fy in building.intrinsics must be positive for a bag")
    first_images = bag.read_first_messages("Image", "CompressedImage")
    depth_topics = _select_depth_topics(bag, first_images, section)
    if bag.count_messages(depth_topics) > MAX_FRAME_COUNT:
        raise ScenarioError(f"{bag.path} exceeds the limit of {MAX_FRAME_COUNT:,} depth images")
    cameras = [BagCamera(bag, topic, first_images, section) for topic in depth_topics]
    image_topics = {*depth_topics, *filter(None, (camera.color_topic for camera in cameras))}
    index = BagIndex(bag, image_topics, section)
    return [source for camera in cameras for source in _split_frames(camera, index, section)]


def _split_frames(camera: BagCamera, index: BagIndex, section: BuildingSection) -> list[BagSource]:
    """Return a source for each `frame_id` of the depth topic: cameras may share a topic."""
    topic, tree = camera.depth_topic, index.tree.select_robot(camera.depth_topic)
    counts = {frame: len(images.times_s) for frame, images in index.images[topic].items()}
    frames = [name for name in counts if counts[name] >= min(MIN_FRAME_COUNT, max(counts.values()))]

    def measure_distance(first_frame: str, second_frame: str) -> tuple[bool, bool, float]:
        (root, pose), (other_root, other_pose) = map(tree.find_mount, (first_frame, second_frame))
        distance = measure_roughness(np.array([pose, other_pose]))
        return first_frame != second_frame, root != other_root, distance

    sources = []
    for frame in frames:
        first_images = camera.first_images | {topic: index.images[topic][frame].first_message}
        if camera.color_topic:
            colors = index.images[camera.color_topic]
            color_frame = min(colors, key=partial(measure_distance, frame))
            first_images[camera.color_topic] = colors[color_frame].first_message
        sources.append(
            BagSource(BagCamera(camera.bag, topic, first_images, section), index, section)
        )
    for frame in sorted(counts.keys() - frames):
        sources[0].warnings.append(f"{counts[frame]} images of the frame {frame!r} are skipped.")
    return sources


def _select_depth_topics(
    bag: Bag, first_images: dict[str, Any], section: BuildingSection
) -> list[str]:
    topics = [name for name, item in first_images.items() if image_messages.is_depth_message(item)]
    if requested := convert_to_tuple(section.depth_topic):
        # Among several bags, each needs only one of the requested topics.
        present = [name for name in requested if any(is_same_name(name, item) for item in topics)]
        names = present if present and len(section.paths) > 1 else requested
        return [bag.select_topic(topics, "depth_topic", name) for name in names]
    # Infrared and confidence images have the encodings of depth images.
    topics = [topic for topic in topics if "depth" in topic.lower()] or topics
    return [bag.select_topic(_remove_duplicate_transports(topics), "depth_topic", None)]


def _remove_transport(topic: str) -> str:
    return topic.removesuffix("/compressedDepth").removesuffix("/compressed")


def _remove_duplicate_transports(topics: list[str]) -> list[str]:
    """Keep one topic of each image stream, and prefer the uncompressed one."""
    by_stream = {_remove_transport(topic): topic for topic in sorted(topics, reverse=True)}
    return sorted(by_stream.values())
