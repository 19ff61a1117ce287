"""Writes captures as ROS bags, with the frames and topics of a robot that carries a camera."""

import io
import struct

import numpy as np
from PIL import Image
from rosbags import rosbag1, rosbag2
from rosbags.typesys import Stores, get_types_from_msg, get_typestore
from scipy.spatial.transform import Rotation

from testbed.world.recording.captures import INTRINSICS, OPTICAL_AXES

MOUNT_POSITION = np.array([0.2, 0.05, 0.4])
MOUNT_ROTATION = Rotation.from_euler("zy", [0.4, 0.2])


class BagWriter:
    """Collects messages for a bag whose `suffix` is .bag, .db3 or .mcap."""

    def __init__(self, suffix):
        self.suffix = suffix
        self.is_ros1 = suffix == ".bag"
        self.store = get_typestore(Stores.ROS1_NOETIC if self.is_ros1 else Stores.ROS2_HUMBLE)
        definition = "geometry_msgs/TransformStamped[] transforms"
        self.store.register(get_types_from_msg(definition, "tf2_msgs/msg/TFMessage"))
        self.messages = []

    def add_robot(self, capture, depth="16UC1", color="rgb8", poses="tf", prefix=""):
        frame = f"{prefix}camera_optical"
        self.add_images(f"/{prefix}camera/depth", frame, capture.times_s, capture.depths_m, depth)
        if color:
            self.add_images(f"/{prefix}camera/color", frame, capture.times_s, capture.colors, color)
        # A static transform applies before its timestamp too.
        end_s, link, base = capture.times_s[-1], f"{prefix}camera_link", f"{prefix}base_link"
        self.add_transform("/tf_static", end_s, base, link, MOUNT_POSITION, MOUNT_ROTATION)
        self.add_transform("/tf_static", end_s, link, frame, (0, 0, 0), OPTICAL_AXES)
        rotations = capture.rotations * (MOUNT_ROTATION * OPTICAL_AXES).inv()
        positions = capture.positions - rotations.apply(MOUNT_POSITION)
        for time_s, *pose in zip(capture.times_s, positions, rotations, strict=True):
            if poses == "tf":
                self.add_transform("/tf", time_s, "/odom", f"/{base}", *pose)
            elif poses:
                self.add_pose(f"/{prefix}{poses}", time_s, base if poses == "odom" else None, *pose)
        return self

    def add_images(self, namespace, frame, times_s, images, encoding, intrinsics=INTRINSICS):
        transport = f"/{encoding.split()[1]}" if ";" in encoding else ""
        for time_s, image in zip(times_s, images, strict=True):
            message = self._encode_image(self._create_header(time_s, frame), image, encoding)
            self.messages.append((time_s, f"{namespace}/image_raw{transport}", message))
        if intrinsics:
            fx, fy, cx, cy = intrinsics
            p = np.array([[fx, 0, cx, 0], [0, fy, cy, 0], [0, 0, 1, 0]], float)
            matrices = np.zeros(5), p[:, :3].ravel(), np.eye(3).ravel(), p.ravel()
            region = self._create_message("sensor_msgs/RegionOfInterest", 0, 0, 0, 0, False)
            header = self._create_header(times_s[0], frame)
            fields = header, *images[0].shape[:2], "plumb_bob", *matrices, 0, 0, region
            info = self._create_message("sensor_msgs/CameraInfo", *fields)
            self.messages.append((times_s[0], f"{namespace}/camera_info", info))

    def add_transform(self, topic, time_s, parent, child, position, rotation):
        create = self._create_message
        translation = create("geometry_msgs/Vector3", *position)
        quaternion = create("geometry_msgs/Quaternion", *rotation.as_quat())
        transform = create("geometry_msgs/Transform", translation, quaternion)
        header = self._create_header(time_s, parent)
        stamped = create("geometry_msgs/TransformStamped", header, child, transform)
        self.messages.append((time_s, topic, create("tf2_msgs/TFMessage", [stamped])))

    def add_pose(self, topic, time_s, child, position, rotation):
        """Add an Odometry message, or without `child` a PoseStamped message."""
        create, header = self._create_message, self._create_header(time_s, "odom")
        quaternion = create("geometry_msgs/Quaternion", *rotation.as_quat())
        pose = create("geometry_msgs/Pose", create("geometry_msgs/Point", *position), quaternion)
        message = create("geometry_msgs/PoseStamped", header, pose)
        if child:
            twist = create("geometry_msgs/Twist", *[create("geometry_msgs/Vector3", 0, 0, 0)] * 2)
            twist = create("geometry_msgs/TwistWithCovariance", twist, np.zeros(36))
            pose = create("geometry_msgs/PoseWithCovariance", pose, np.zeros(36))
            message = create("nav_msgs/Odometry", header, child, pose, twist)
        self.messages.append((time_s, topic, message))

    def list_messages(self, topic):
        return [message for _, name, message in self.messages if name == topic]

    def remove_topic(self, topic):
        self.messages = [entry for entry in self.messages if entry[1] != topic]

    def write_bag(self, directory, name="recording", selection=slice(None), compression=None):
        """Return the path of the ROS 1 file or the ROS 2 directory."""
        if self.is_ros1:
            path = directory / f"{name}.bag"
            writer = rosbag1.Writer(path)
            if compression != "NONE":
                writer.set_compression(rosbag1.Writer.CompressionFormat[compression or "LZ4"])
        else:
            path = directory / name
            plugin = rosbag2.StoragePlugin["MCAP" if self.suffix == ".mcap" else "SQLITE3"]
            writer = rosbag2.Writer(path, version=9, storage_plugin=plugin)
            if compression:
                mode = rosbag2.CompressionMode[compression]
                writer.set_compression(mode, rosbag2.CompressionFormat.ZSTD)
        serialize = self.store.serialize_ros1 if self.is_ros1 else self.store.serialize_cdr
        connections = {}
        with writer:
            for time_s, topic, message in sorted(self.messages, key=lambda x: x[0])[selection]:
                type_name = message.__msgtype__
                if topic not in connections:
                    connections[topic] = writer.add_connection(
                        topic, type_name, typestore=self.store
                    )
                # Images reach the recorder later than poses, so only the headers' times match.
                log_time_ns = round((time_s + 0.15 * ("image" in topic)) * 1e9)
                writer.write(connections[topic], log_time_ns, serialize(message, type_name))
        return path

    def _create_message(self, type_name, *fields):
        return self.store.types[type_name.replace("/", "/msg/")](*fields)

    def _create_header(self, time_s, frame):
        stamp = self._create_message("builtin_interfaces/Time", int(time_s), int(time_s % 1 * 1e9))
        return self._create_message("std_msgs/Header", *[0] * self.is_ros1, stamp, frame)

    def _encode_image(self, header, image, encoding):
        prefix = struct.pack("<iff", 0, 101_000, -1009) if "compressedDepth" in encoding else b""
        if encoding.startswith(("16UC1", "mono16")):
            image = np.rint(image * 1000).astype(">u2" if encoding == "mono16" else "<u2")
        elif encoding.startswith("32FC1"):
            image = np.rint(101_000 / image - 1009).astype("u2") if prefix else image.astype("f4")
        elif encoding == "bgr8":
            image = image[..., ::-1]
        if ";" in encoding:
            file = io.BytesIO()
            Image.fromarray(image).save(file, "jpeg" if "jpeg" in encoding else "png", quality=98)
            data = np.frombuffer(prefix + file.getvalue(), np.uint8)
            return self._create_message("sensor_msgs/CompressedImage", header, encoding, data)
        rows = np.frombuffer(image.tobytes(), np.uint8).reshape(len(image), -1)
        rows = np.pad(rows, [(0, 0), (0, 4)])
        fields = *image.shape[:2], encoding, encoding == "mono16", rows.shape[1], rows.ravel()
        return self._create_message("sensor_msgs/Image", header, *fields)
