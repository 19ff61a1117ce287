"""The depth cameras of a bag as frame sources."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import partial
from typing import Any

import numpy as np
from scipy.spatial.transform import Rotation

from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import BuildingSection, convert_to_tuple
from tilemesh.world.arrays import IndexArray
from tilemesh.world.recording.images import (
    ColorCamera,
    RgbdImage,
    create_rgbd_image,
    scale_intrinsics,
)
from tilemesh.world.recording.ros import image_messages
from tilemesh.world.recording.ros.bag import Bag, get_frame_id, get_stamp, is_same_name
from tilemesh.world.recording.ros.transforms import (
    POSE_TYPES,
    TF_TYPES,
    TransformTree,
    compute_chain_poses,
)
from tilemesh.world.recording.source import (
    MAX_FRAME_COUNT,
    ImageDecoder,
    match_color_times,
    track_progress,
)
from tilemesh.world.sensor.camera import Intrinsics


class BagCamera:
    """A depth topic, and the colour and `camera_info` topics that belong to it."""

    def __init__(
        self, bag: Bag, depth_topic: str, first_images: dict[str, Any], section: BuildingSection
    ) -> None:
        bag.check_parts_are_consecutive(depth_topic)
        self.bag = bag
        self.depth_topic = depth_topic
        self.first_images = first_images
        self.first_depth = image_messages.decode_depth(first_images[depth_topic], depth_topic)
        self._infos = bag.read_first_messages("CameraInfo")
        self.color_topic = self._select_color_topic(section.color_topic)
        intrinsics = section.intrinsics or self.find_intrinsics(
            depth_topic, self.first_depth.shape, section.camera_info_topic
        )
        if intrinsics is None:
            raise ScenarioError(
                f"{bag.path} has no calibrated camera_info that belongs to {depth_topic}; set "
                "building.intrinsics = [fx, fy, cx, cy], or building.camera_info_topic to one of: "
                f"{', '.join(self._infos) or 'none'}"
            )
        self.intrinsics = intrinsics

    def find_intrinsics(
        self, image_topic: str, shape: tuple[int, ...], info_topic: str | None = None
    ) -> Intrinsics | None:
        """Use `info_topic`, else the info beside the image topic, else the one of its frame."""
        namespace = _remove_transport(image_topic).rpartition("/")[0]
        frame = get_frame_id(self.first_images[image_topic])
        siblings = {topic for topic in self._infos if topic.rpartition("/")[0] == namespace}
        in_frame = {topic for topic, info in self._infos.items() if get_frame_id(info) == frame}
        topics = siblings & in_frame or siblings or in_frame or set(self._infos)
        if info_topic:
            topics = {self.bag.select_topic(self._infos, "camera_info_topic", info_topic)}
        candidates = {
            image_messages.get_intrinsics(self._infos[topic], image_topic, shape)
            for topic in topics
        }
        return candidates.pop() if len(candidates) == 1 else None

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

    def __init__(
        self,
        camera: BagCamera,
        stamps_s: dict[str, list[float]],
        tree: TransformTree,
        section: BuildingSection,
    ) -> None:
        self._camera = camera
        self.name = f"{camera.bag.path} ({camera.depth_topic})"
        self.warnings: list[str] = []
        self.times_s = np.array(stamps_s[camera.depth_topic])
        depth_scale = 1.0 if camera.first_depth.dtype.kind == "f" else 1000.0
        self.declared_depth_scale: float | None = depth_scale
        frame = get_frame_id(camera.first_images[camera.depth_topic])
        chain = tree.find_world_chain(frame, camera.depth_topic, self.warnings)
        self.declares_z_up = not chain[-1].parent.lower().endswith(("ned", "frd"))
        self.notes = [
            f"using depth {camera.depth_topic}, colour {camera.color_topic or 'none'}, and the "
            f"poses of {frame} in {chain[-1].parent}"
        ]
        self.poses = compute_chain_poses(chain, self.times_s)
        if np.isnan(self.poses).all():
            spans = "".join(
                f", {parent} > {child} {samples[:, 0].min():.3f} to {samples[:, 0].max():.3f} s"
                for parent, child, samples in (item for item in chain if not item.is_constant)
            )
            raise ScenarioError(
                f"{self.name}: no depth image has a tracked pose. The images span "
                f"{self.times_s.min():.3f} to {self.times_s.max():.3f} s{spans}; all must use one "
                "clock. building.pose_topic and building.world_frame select other poses"
            )
        color_times_s = np.array(stamps_s[camera.color_topic] if camera.color_topic else [])
        self._color_indices = match_color_times(self.times_s, color_times_s, self.notes)
        self._color_camera = self._find_color_camera(
            tree, section.color_intrinsics, section.depth_scale or depth_scale
        )

    def read_images(self, indices: IndexArray) -> Iterator[ImageDecoder]:
        depths = self._read_messages(self._camera.depth_topic, indices)
        colors = self._read_messages(self._camera.color_topic or "", self._color_indices[indices])
        return (partial(self._decode_images, *pair) for pair in zip(depths, colors, strict=True))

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

    def _decode_images(self, depth_message: Any, color_message: Any) -> RgbdImage:
        camera = self._camera
        depth = image_messages.decode_depth(depth_message, camera.depth_topic)
        color = color_message and image_messages.decode_color(
            color_message, f"{camera.color_topic}"
        )
        return create_rgbd_image(depth, color, camera.intrinsics, self._color_camera, self.name)

    def _find_color_camera(
        self, tree: TransformTree, intrinsics: Intrinsics | None, depth_scale: float
    ) -> ColorCamera | None:
        """Return None if there is no colour, or if it has the depth camera's view."""
        camera = self._camera
        if (topic := camera.color_topic) is None:
            return None
        shape = image_messages.decode_color(camera.first_images[topic], topic).shape
        same_view = scale_intrinsics(camera.intrinsics, camera.first_depth.shape, shape)
        intrinsics = intrinsics or camera.find_intrinsics(topic, shape) or same_view
        (depth_root, depth_pose), (color_root, color_pose) = (
            tree.find_mount(get_frame_id(camera.first_images[name]))
            for name in (camera.depth_topic, topic)
        )
        if depth_root != color_root or np.allclose(depth_pose, color_pose):
            return None if np.allclose(intrinsics, same_view) else ColorCamera(intrinsics)
        root_to_depth = Rotation.from_quat(depth_pose[3:]).inv()
        return ColorCamera(
            intrinsics,
            (root_to_depth * Rotation.from_quat(color_pose[3:])).as_matrix(),
            root_to_depth.apply(color_pose[:3] - depth_pose[:3]) * depth_scale,
        )


def open_bag_sources(bag: Bag, section: BuildingSection) -> list[BagSource]:
    """Select the topics, then read all timestamps and poses in one pass."""
    first_images = bag.read_first_messages("Image", "CompressedImage")
    depth_topics = _select_depth_topics(bag, first_images, section)
    if bag.count_messages(depth_topics) > MAX_FRAME_COUNT:
        raise ScenarioError(f"{bag.path} exceeds the limit of {MAX_FRAME_COUNT:,} depth images")
    cameras = [BagCamera(bag, topic, first_images, section) for topic in depth_topics]
    image_topics = {*depth_topics, *filter(None, (camera.color_topic for camera in cameras))}
    topics = {*image_topics, *bag.list_topics(*TF_TYPES, *POSE_TYPES)}
    tree, stamps_s = TransformTree(bag, section), defaultdict(list)
    for topic, log_time_s, message in track_progress(
        bag.read_messages(topics), "Indexing the bag", bag.count_messages(topics)
    ):
        if topic in image_topics:
            stamps_s[topic].append(get_stamp(message, log_time_s))
        else:
            tree.add_message(topic, log_time_s, message)
    return [BagSource(camera, stamps_s, tree, section) for camera in cameras]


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
