"""Finds a camera's poses from a bag's tf tree and its odometry or pose topics."""

import copy
import re
from array import array
from collections import Counter, defaultdict
from itertools import takewhile
from typing import Any, Final, NamedTuple

import numpy as np
from scipy.spatial.transform import Rotation

from tilemesh.camera.trajectory import (
    IDENTITY_POSE,
    compose_poses,
    extend_poses,
    interpolate_poses,
    measure_roughness,
    measure_travel,
)
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import BuildingSection
from tilemesh.world.arrays import FloatArray
from tilemesh.world.recording.clock_steps import Stream
from tilemesh.world.recording.ros.bag import Bag, get_frame_id, get_stamp, is_same_name

TF_TYPES: Final = ("TFMessage", "tfMessage")
POSE_TYPES: Final = ("Odometry", "PoseStamped", "PoseWithCovarianceStamped", "TransformStamped")

_WORLD_FRAME_PATTERN: Final = re.compile("odom|map|world|earth", re.IGNORECASE)
_MAX_JOINT_RANGE_M: Final = 1.0
_MAX_MAST_RANGE_M: Final = 3.0
"""Of a straight joint on the robot's base."""
_BASE_FRAME_SUFFIXES: Final = ("base_link", "base_footprint")
_MAX_JOINT_DEVIATION_M: Final = 0.01
"""The standard deviation of a joint's positions from a straight line."""
_EARTH_RADII_M: Final = (6.35e6, 6.39e6)
_ROW_LENGTH: Final = 10
"""A timestamp, a pose, the log time and the message's ordinal."""


class Transform(NamedTuple):
    """The poses of the frame `child` in the frame `parent`."""

    parent: str
    child: str
    """Empty for message types that do not name it."""
    samples: FloatArray
    """Rows of a timestamp and a pose."""
    latencies_s: FloatArray
    """Of each sample: its log time minus its timestamp."""

    @property
    def is_constant(self) -> bool:
        poses = self.samples[:, 1:]
        return bool((poses == poses[0]).all() and poses[0, 3:].any())


class PoseChain:
    """The transforms from the body that carries a camera up to the world frame.

    The one that travels farthest is the tracker's. The others are joints and corrections.
    """

    def __init__(self, transforms: list[Transform], times_s: FloatArray) -> None:
        self._transforms = transforms
        self.tracker = _select_tracker(transforms)
        # A correction may follow gradual drift, or cancel a jump of the transform below it.
        self._is_stepwise = min(
            (False, True),
            key=lambda is_stepwise: measure_roughness(
                self._compose_poses(np.sort(times_s), is_stepwise)
            ),
        )

    def compute_poses(self, times_s: FloatArray) -> FloatArray:
        return self._compose_poses(times_s, self._is_stepwise)

    def _compose_poses(self, times_s: FloatArray, is_stepwise: bool) -> FloatArray:
        poses = np.tile(IDENTITY_POSE, (len(times_s), 1))
        for transform in self._transforms:
            if transform is self.tracker and not transform.is_constant:
                poses = compose_poses(interpolate_poses(transform.samples, times_s), poses)
            else:
                poses = compose_poses(extend_poses(transform.samples, times_s, is_stepwise), poses)
        return poses


class CameraChain(NamedTuple):
    mount: FloatArray
    """The camera's pose on the body."""
    transforms: list[Transform]
    """From the body up to the world frame."""
    missing_mount: str


class TransformTree:
    def __init__(self, bag: Bag, section: BuildingSection) -> None:
        self._bag = bag
        self._section = section
        self._samples: dict[tuple[str, str, str], array[float]] = defaultdict(lambda: array("d"))
        """By pose topic (empty for tf, after `select_robot`), parent and child."""
        self._tf_samples = copy.copy(self._samples)
        """By the tf topic's namespace, parent and child."""

    def add_message(self, topic: str, log_time_s: float, ordinal: int, message: Any) -> None:
        is_tf = hasattr(message, "transforms")
        table, key = (self._tf_samples, _get_namespace(topic)) if is_tf else (self._samples, topic)
        for item in message.transforms if is_tf else [message]:
            child = getattr(item, "child_frame_id", "").strip("/")
            samples = table[key, get_frame_id(item), child]
            if topic.endswith("tf_static"):
                del samples[:]  # The last static transform holds at all times.
            samples.extend((get_stamp(item, log_time_s), *_get_pose(item), log_time_s, ordinal))

    def list_streams(self) -> list[Stream]:
        """Return writable views of the samples' timestamps."""
        tables = *self._samples.values(), *self._tf_samples.values()
        rows = [np.frombuffer(samples).reshape(-1, _ROW_LENGTH) for samples in tables]
        return [Stream(item[:, 0], item[:, -1]) for item in rows]

    def select_robot(self, depth_topic: str) -> "TransformTree":
        """Return the tree without the tf of other namespaces that use the same frame names."""
        children = {(namespace, child) for namespace, _, child in self._tf_samples}
        use_counts = Counter(child for _, child in children)
        excluded = {
            namespace
            for namespace, child in children
            if use_counts[child] > 1 and not _get_namespace(depth_topic).startswith(namespace)
        }
        if len(excluded) == 1 and self._is_only_robot(min(excluded), use_counts, depth_topic):
            excluded = set()
        # A nested namespace sorts after its parent, and so overrides it.
        owners = {child: name for name, child in sorted(children) if name not in excluded}
        tree = copy.copy(self)
        tree._samples = self._samples | {
            ("", parent, child): samples
            for (namespace, parent, child), samples in self._tf_samples.items()
            if owners.get(child) == namespace
        }
        return tree

    def find_mount(self, frame: str) -> tuple[str, FloatArray]:
        """Return the highest ancestor to which `frame` is rigidly attached, and its pose there."""
        chain = _list_rigid_transforms(self._list_ancestors(frame))
        return chain[-1].parent if chain else frame, _compose_rigid_transforms(chain)

    def find_camera_chain(self, camera_frame: str, depth_topic: str) -> CameraChain:
        chain = self._list_ancestors(camera_frame)
        frames = [camera_frame, *(transform.parent for transform in chain)]
        rigid_count, missing_mount = len(_list_rigid_transforms(chain)), ""
        if world_path := self._find_inverted_path(frames):
            chain = chain[: frames.index(world_path[0].child)] + world_path
            rigid_count = len(_list_rigid_transforms(chain))
        elif odometry := self._select_odometry(chain, frames, depth_topic):
            body = odometry.child or frames[-1 if _has_only_joints(chain) else rigid_count]
            if not odometry.child and "base_link" in frames:
                body = "base_link"
            if body in frames:
                chain = chain[: frames.index(body)]
            elif path := self._find_rigid_path(frames, body, odometry.parent):
                chain = chain[: frames.index(path[0].child)] + path
                rigid_count = len(_list_rigid_transforms(chain))
            else:
                chain = chain[:rigid_count]
                missing_mount = (
                    f"No transform leads from the poses' frame {body} to the camera's frame "
                    f"{frames[rigid_count]}"
                )
            rigid_count = min(rigid_count, len(chain))
            chain += [odometry, *self._list_ancestors(odometry.parent)]
        chain = self._cut_at_world_frame(chain, camera_frame)
        rigid_count = min(rigid_count, len(chain) - 1)
        mount = _compose_rigid_transforms(chain[:rigid_count])
        return CameraChain(mount, chain[rigid_count:], missing_mount)

    def _is_only_robot(self, namespace: str, use_counts: Counter[str], depth_topic: str) -> bool:
        """Return whether the global tf only repeats static frames of the robot in `namespace`."""
        moving_children = {
            (name, child)
            for (name, parent, child), samples in self._tf_samples.items()
            if not _create_transform(parent, child, samples).is_constant
        }
        if {key[0] for key in self._tf_samples} != {"/", namespace} or any(
            use_counts[child] > 1 for _, child in moving_children
        ):
            return False
        requested = self._section.pose_topic
        other_topics = [
            topic
            for topic in self._bag.list_topics(*POSE_TYPES)
            if not _get_namespace(topic).startswith(namespace)
            and (not requested or is_same_name(requested, topic))
        ]
        if other_topics and not requested and {name for name, _ in moving_children} == {namespace}:
            raise ScenarioError(
                f"{self._bag.path}: the poses of {depth_topic} may be in {namespace}tf or in "
                f"{', '.join(other_topics)}; set building.pose_topic"
            )
        return not other_topics

    def _find_inverted_path(self, frames: list[str]) -> list[Transform]:
        """Return the transforms from one of `frames` down to `world_frame`, if they hold the poses.

        Legged robots publish their odometry as a child of the body.
        """
        world = (self._section.world_frame or "").strip("/")
        has_pose_topic = self._section.pose_topic or any(
            topic and parent == world for topic, parent, _ in self._samples
        )
        path = list(takewhile(lambda item: item.child not in frames, self._list_ancestors(world)))
        if has_pose_topic or not path or path[-1].parent not in frames:
            return []
        chain = self._list_ancestors(frames[0])[: frames.index(path[-1].parent)]
        is_rigid = all(transform.is_constant for transform in chain + path)
        if is_rigid or (_has_only_joints(chain) and _has_only_joints(path)):
            return []
        return [_invert_transform(transform) for transform in reversed(path)]

    def _find_rigid_path(self, frames: list[str], body: str, world: str) -> list[Transform]:
        """Return the static transforms, in either direction, from one of `frames` to `body`."""
        edges = [
            edge
            for item in self._list_transforms("")
            if item.is_constant and world not in (item.parent, item.child)
            if np.isfinite(item.samples).all()
            for edge in (item, _invert_transform(item))
        ]
        paths: dict[str, list[Transform]] = {body: []}
        queue = [body]
        for frame in queue:
            if frame in frames:
                return paths[frame]
            for edge in edges:
                if edge.parent == frame and edge.child not in paths:
                    paths[edge.child] = [edge, *paths[frame]]
                    queue.append(edge.child)
        return []

    def _cut_at_world_frame(self, chain: list[Transform], camera_frame: str) -> list[Transform]:
        parents = [transform.parent for transform in chain]
        if (world_frame := self._section.world_frame) is None:
            local_chain = list(takewhile(lambda item: not _is_geocentric(item), chain))
            if len(local_chain) < len(chain) and all(item.is_constant for item in local_chain):
                raise ScenarioError(
                    f"{self._bag.path} has the poses of {camera_frame} only in the geocentric "
                    f"frame {parents[len(local_chain)]}, whose z axis is not up; select poses in "
                    "a level frame with building.pose_topic and building.world_frame"
                )
            return local_chain
        if world_frame.strip("/") not in parents:
            raise ScenarioError(
                f"building.world_frame = {world_frame!r} is not an ancestor of {camera_frame} in "
                f"{self._bag.path}; expected one of: {', '.join(parents)}"
            )
        return chain[: parents.index(world_frame.strip("/")) + 1]

    def _select_odometry(
        self, chain: list[Transform], frames: list[str], depth_topic: str
    ) -> Transform | None:
        """Return the body's transform, or None if the tf `chain` gives the camera's motion."""
        topics = self._bag.list_topics(*POSE_TYPES)
        by_topic = {topic: self._list_transforms(topic)[-1] for topic in topics}
        if not self._section.pose_topic:
            if extensions := [topic for topic in topics if by_topic[topic].child == frames[-1]]:
                topics = extensions
            elif not all(transform.is_constant for transform in chain):
                topics = [topic for topic in topics if by_topic[topic].parent not in frames]
                has_only_joints, is_default = _has_only_joints(chain), not self._section.world_frame
                if is_default and has_only_joints and not topics:
                    self._check_inverted_world(frames, [])
                is_on_base = frames[-1].endswith(_BASE_FRAME_SUFFIXES)
                if is_default and is_on_base and topics and not has_only_joints:
                    raise ScenarioError(
                        f"{self._bag.path}: {frames[0]} travels in {frames[-1]}; set "
                        f"building.pose_topic to one of {', '.join(topics)} if that is an arm, or "
                        f"building.world_frame to {frames[-1]} if that frame is fixed"
                    )
                if not topics or not has_only_joints:
                    return None
            elif not topics:
                return self._find_tracked_body(frames, depth_topic)
        requested = self._section.pose_topic
        return by_topic[self._bag.select_topic(topics, "pose_topic", requested, depth_topic)]

    def _find_tracked_body(self, frames: list[str], depth_topic: str) -> Transform:
        """Return the one tf transform that travels, for a camera that tf does not attach to it."""
        bodies = [item for item in self._list_transforms("") if _rank_tracker(item) > (True, 0)]
        bodies = [item for item in bodies if "base" in item.child] or bodies
        self._check_inverted_world(frames, bodies)
        if len(bodies) == 1:
            return bodies[0]
        problem = (
            f"{self._bag.path} has no poses for {depth_topic}: there is no odometry or pose topic"
        )
        if len(namespaces := sorted({key[0] for key in self._tf_samples})) > 1:
            problem += f" (of the tf in {', '.join(namespaces)}, other robots' is not used)"
        if names := ", ".join(item.child for item in bodies):
            raise ScenarioError(
                f"{problem}, and no transform says which of {names} "
                f"carries {frames[-1]}. Add a bag with /tf_static to the directory of this one"
            )
        raise ScenarioError(
            f"{problem}, and tf has no moving transform above {' < '.join(frames)}. For a split "
            "bag, set building.path to the directory that holds all parts"
        )

    def _check_inverted_world(self, frames: list[str], bodies: list[Transform]) -> None:
        """Refuse a travelling child of one of `frames`, unless one of `bodies` is another frame."""
        worlds = [
            item.child
            for item in self._list_transforms("")
            if item.parent in frames and not _WORLD_FRAME_PATTERN.search(item.parent)
            if item.child not in frames and "base" not in item.child
            if not _has_only_joints([item]) and measure_travel(item.samples) > _MAX_JOINT_RANGE_M
        ]
        if worlds and all(item.child in worlds for item in bodies):
            raise ScenarioError(
                f"{self._bag.path}: nothing travels above {' < '.join(frames)} in tf, but "
                f"{', '.join(worlds)} below it does; set building.world_frame to the frame that is "
                "fixed in the world"
            )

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
            _create_transform(parent, child, samples)
            for (sample_topic, parent, child), samples in self._samples.items()
            if sample_topic == topic
        ]
        return sorted(transforms, key=lambda transform: len(transform.samples))


def _create_transform(parent: str, child: str, samples: "array[float]") -> Transform:
    rows = np.frombuffer(samples).reshape(-1, _ROW_LENGTH)
    return Transform(parent, child, rows[:, :8], rows[:, 8] - rows[:, 0])


def _get_namespace(topic: str) -> str:
    """Return it with a slash at both ends."""
    return f"/{topic.strip('/')}".rpartition("/")[0] + "/"


def _has_only_joints(chain: list[Transform]) -> bool:
    """Return whether `chain` ends at a body, not at a world frame, and nothing in it travels."""
    # Above the robot's base, any motion is a tracker's. Without a base, motion off a line is.
    outer_chain = list(takewhile(lambda item: "base" not in item.parent, reversed(chain)))
    has_base = bool(outer_chain) and outer_chain[-1].child.endswith(_BASE_FRAME_SUFFIXES)
    if any(not item.is_constant if has_base else _moves_off_line(item) for item in outer_chain):
        return False
    is_on_base = False
    for transform in reversed(chain):
        is_on_base |= transform.parent.endswith(_BASE_FRAME_SUFFIXES)
        is_mast = is_on_base and not _moves_off_line(transform)
        range_m = np.ptp(transform.samples[:, 1:4], axis=0).max()
        is_short = range_m < (_MAX_MAST_RANGE_M if is_mast else _MAX_JOINT_RANGE_M)
        if _WORLD_FRAME_PATTERN.search(transform.parent) or not is_short:
            return False
    return True


def _moves_off_line(transform: Transform) -> bool:
    positions = transform.samples[np.isfinite(transform.samples).all(axis=1), 1:4]
    return len(positions) > 2 and bool(
        np.linalg.eigvalsh(np.cov(positions.T))[1] > _MAX_JOINT_DEVIATION_M**2
    )


def _is_geocentric(transform: Transform) -> bool:
    """Recognize REP 105's `earth`. In UTM, which may be as far away, z is only the altitude."""
    position = transform.samples[-1, 1:4]
    is_on_surface = _EARTH_RADII_M[0] < np.linalg.norm(position) < _EARTH_RADII_M[1]
    is_named = transform.parent.lower() in ("earth", "ecef")
    return bool(is_on_surface and (is_named or abs(position[2]) > 10_000))


def _invert_transform(transform: Transform) -> Transform:
    """Invalid poses stay invalid."""
    samples = transform.samples.copy()
    samples[:, 4:7] *= -1
    is_known = np.isfinite(samples).all(axis=1) & (np.linalg.norm(samples[:, 4:], axis=1) > 0)
    if is_known.any():
        rotations = Rotation.from_quat(samples[is_known, 4:])
        samples[is_known, 1:4] = rotations.apply(-samples[is_known, 1:4])
    return Transform(transform.child, transform.parent, samples, transform.latencies_s)


def _select_tracker(transforms: list[Transform]) -> Transform:
    """Without odometry, a localizer's correction carries the motion, and not a gimbal's joint."""
    tracker = max(transforms, key=_rank_tracker)
    farthest = max(transforms, key=lambda transform: measure_travel(transform.samples))
    is_joint = _has_only_joints([tracker]) and measure_travel(farthest.samples) > _MAX_JOINT_RANGE_M
    return farthest if is_joint else tracker


def _rank_tracker(transform: Transform) -> tuple[bool, float]:
    """By REP 105, the transform to `odom` is a localizer's correction."""
    is_candidate = not transform.is_constant and not transform.child.endswith("odom")
    return is_candidate, measure_travel(transform.samples)


def _compose_rigid_transforms(chain: list[Transform]) -> FloatArray:
    """Return the pose of the first child of `chain` in its last parent."""
    pose = IDENTITY_POSE[None]
    for transform in chain:
        pose = compose_poses(transform.samples[:1, 1:], pose)
    return np.asarray(pose[0])


def _list_rigid_transforms(chain: list[Transform]) -> list[Transform]:
    return list(takewhile(lambda transform: transform.is_constant, chain))


def _get_pose(message: Any) -> tuple[float, ...]:
    if hasattr(message, "transform"):
        position, rotation = message.transform.translation, message.transform.rotation
    else:
        pose = getattr(message.pose, "pose", message.pose)
        position, rotation = pose.position, pose.orientation
    return position.x, position.y, position.z, rotation.x, rotation.y, rotation.z, rotation.w
