"""Finds a camera's poses from a bag's tf tree and its odometry or pose topics."""

from array import array
from collections import defaultdict
from itertools import takewhile
from typing import Any, Final, NamedTuple

import numpy as np

from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import BuildingSection
from tilemesh.world.arrays import FloatArray
from tilemesh.world.recording.ros.bag import Bag, get_frame_id, get_stamp
from tilemesh.world.recording.trajectory import IDENTITY_POSE, compose_poses, interpolate_poses

TF_TYPES: Final = ("TFMessage", "tfMessage")
POSE_TYPES: Final = ("Odometry", "PoseStamped", "PoseWithCovarianceStamped", "TransformStamped")


class Transform(NamedTuple):
    """The poses of the frame `child` in the frame `parent`."""

    parent: str
    child: str
    """Empty for message types that do not name it."""
    samples: FloatArray
    """Rows of a timestamp and a pose."""

    @property
    def is_constant(self) -> bool:
        poses = self.samples[:, 1:]
        return bool((poses == poses[0]).all() and poses[0, 3:].any())


class TransformTree:
    def __init__(self, bag: Bag, section: BuildingSection) -> None:
        self._bag = bag
        self._section = section
        self._samples: dict[tuple[str, str, str], array[float]] = defaultdict(lambda: array("d"))
        """By pose topic (empty for tf), parent and child."""

    def add_message(self, topic: str, log_time_s: float, message: Any) -> None:
        is_tf = hasattr(message, "transforms")
        for item in message.transforms if is_tf else [message]:
            child = getattr(item, "child_frame_id", "").strip("/")
            samples = self._samples["" if is_tf else topic, get_frame_id(item), child]
            if topic.endswith("tf_static"):
                del samples[:]  # The last static transform holds at all times.
            samples.extend((get_stamp(item, log_time_s), *_get_pose(item)))

    def find_mount(self, frame: str) -> tuple[str, FloatArray]:
        """Return the highest ancestor to which `frame` is rigidly attached, and its pose there."""
        chain = _list_rigid_transforms(self._list_ancestors(frame))
        return chain[-1].parent if chain else frame, compute_chain_poses(chain, np.zeros(1))[0]

    def find_world_chain(
        self, camera_frame: str, depth_topic: str, warnings: list[str]
    ) -> list[Transform]:
        """Return the transforms from `camera_frame` up to the world frame."""
        chain = self._list_ancestors(camera_frame)
        frames = [camera_frame, *(transform.parent for transform in chain)]
        if odometry := self._select_odometry(chain, frames, depth_topic):
            rigid_count = len(_list_rigid_transforms(chain))
            body = odometry.child or ("base_link" if "base_link" in frames else frames[rigid_count])
            if body not in frames:
                warnings.append(
                    f"No transform leads from the poses' frame {body} to the camera's frame "
                    f"{frames[rigid_count]}, so they are assumed to coincide. Record /tf_static."
                )
            mount = chain[: frames.index(body) if body in frames else rigid_count]
            chain = [*mount, odometry, *self._list_ancestors(odometry.parent)]
        parents = [transform.parent for transform in chain]
        if (world_frame := self._section.world_frame) is None:
            return chain
        if world_frame.strip("/") not in parents:
            raise ScenarioError(
                f"building.world_frame = {world_frame!r} is not an ancestor of {camera_frame} in "
                f"{self._bag.path}; expected one of: {', '.join(parents)}"
            )
        return chain[: parents.index(world_frame.strip("/")) + 1]

    def _select_odometry(
        self, chain: list[Transform], frames: list[str], depth_topic: str
    ) -> Transform | None:
        """Return the transform of a pose topic, or None if tf alone gives the camera's motion."""
        topics = self._bag.list_topics(*POSE_TYPES)
        by_topic = {topic: self._list_transforms(topic)[-1] for topic in topics}
        if not self._section.pose_topic:
            if extensions := [topic for topic in topics if by_topic[topic].child == frames[-1]]:
                topics = extensions
            elif not all(transform.is_constant for transform in chain):
                return None
            elif not topics:
                raise ScenarioError(
                    f"{self._bag.path} has no poses for {depth_topic}: there is no odometry or "
                    f"pose topic, and tf has no moving transform above {' < '.join(frames)}. For "
                    "a split bag, set building.path to the directory that holds all parts"
                )
        requested = self._section.pose_topic
        return by_topic[self._bag.select_topic(topics, "pose_topic", requested, depth_topic)]

    def _list_ancestors(self, frame: str) -> list[Transform]:
        """Return the tf transforms from `frame` up to its root."""
        by_child = {transform.child: transform for transform in self._list_transforms("")}
        chain = []
        while transform := by_child.pop(frame, None):
            chain.append(transform)
            frame = transform.parent
        return chain

    def _list_transforms(self, topic: str) -> list[Transform]:
        """Return them by ascending sample count, so that a frame's usual parent is the last."""
        transforms = [
            Transform(parent, child, np.frombuffer(samples).reshape(-1, 8))
            for (sample_topic, parent, child), samples in self._samples.items()
            if sample_topic == topic
        ]
        return sorted(transforms, key=lambda transform: len(transform.samples))


def compute_chain_poses(chain: list[Transform], times_s: FloatArray) -> FloatArray:
    """Return the poses of the first child of `chain` in its last parent."""
    poses = np.tile(IDENTITY_POSE, (len(times_s), 1))
    for transform in chain:
        if transform.is_constant:
            poses = compose_poses(np.broadcast_to(transform.samples[0, 1:], poses.shape), poses)
        else:
            poses = compose_poses(interpolate_poses(transform.samples, times_s), poses)
    return poses


def _list_rigid_transforms(chain: list[Transform]) -> list[Transform]:
    return list(takewhile(lambda transform: transform.is_constant, chain))


def _get_pose(message: Any) -> tuple[float, ...]:
    if hasattr(message, "transform"):
        position, rotation = message.transform.translation, message.transform.rotation
    else:
        pose = getattr(message.pose, "pose", message.pose)
        position, rotation = pose.position, pose.orientation
    return position.x, position.y, position.z, rotation.x, rotation.y, rotation.z, rotation.w
