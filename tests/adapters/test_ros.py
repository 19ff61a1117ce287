"""The ROS 2 sensor: its frames from messages, and its topics on loopback."""

import dataclasses
import math
from contextlib import closing

import numpy as np
import pytest

pytest.importorskip("cyclonedds")
pytest.importorskip("pymavlink")

from cyclonedds.idl import IdlStruct
from msgspec.structs import replace

from testbed.adapters.cameras import DOMAIN_ID, WallCamera, create_sensor_config
from testbed.adapters.vehicles import FRAME
from testbed.runtime.fakes import wait_until
from tilemesh.adapters.clock import UptimeClock
from tilemesh.adapters.config import FrameConfig
from tilemesh.adapters.errors import DeviceError
from tilemesh.adapters.local_frame import LocalFrame
from tilemesh.adapters.ros import dds
from tilemesh.adapters.ros.frames import FrameAssembler, IncompleteFrameError
from tilemesh.adapters.ros.sensor import RosSensor
from tilemesh.graphics.pinhole import compute_pixel_rays, compute_rotation
from tilemesh.mujoco_swarm.autopilot import Estimate
from tilemesh.mujoco_swarm.camera import create_camera_info, create_image, create_pose
from tilemesh.protocol.geometry import compute_yaw_rotation
from tilemesh.scenario.schema import SensorSection

SHAPE, INTRINSICS = (480, 640), (400.0, 400.0, 319.5, 239.5)
WALL = np.full(SHAPE, 2000, np.uint16)
START_S = 1_800_000_000.0
ESTIMATE = Estimate(np.array([2.0, 0, -1]), np.zeros(3), 0, 0, 0)


def create_assembler(frame=FrameConfig((0, 0, 0), 0), pose_times_s=(0, 0.1), **keys):  # noqa: B008
    """The body moves east at 1 m/s, and turns left at 2 rad/s."""
    assembler = FrameAssembler(create_sensor_config(**keys), LocalFrame(frame), SensorSection())
    assembler.add_info(create_camera_info(START_S, SHAPE, INTRINSICS))
    for t in pose_times_s:
        assembler.add_pose(
            create_pose(START_S + t, np.array([t, 0, 1]), compute_yaw_rotation(2 * t))
        )
    return assembler


def pop_frame(assembler, t=0.03, depth=WALL):
    assembler.set_depth(create_image(START_S + t, depth))
    return assembler.pop_frame()


def test_pose_is_that_of_the_camera_at_the_exposure_in_the_missions_frame():
    assembler = create_assembler(FrameConfig((10, 20, 0), 90), camera_mount=(0.1, 0, 0, 0, 15, 0))
    frame, yaw_rad = pop_frame(assembler), math.pi / 2 + 0.06
    expected = 10 + 0.1 * math.cos(yaw_rad), 20.03 + 0.1 * math.sin(yaw_rad), 1
    assert frame.position == pytest.approx(expected, abs=1e-5)
    # By REP 103, a positive pitch looks down.
    assert frame.rotation == pytest.approx(compute_rotation(yaw_rad, math.radians(-15)), abs=1e-5)


def test_odometry_gives_the_same_pose():
    assembler = create_assembler(pose_times_s=(), pose_type="Odometry")
    for t in (0, 0.1):
        message = create_pose(START_S + t, np.array([t, 0, 1]), np.eye(3))
        pose = dds.TYPESTORE.types["geometry_msgs/msg/PoseWithCovariance"](
            message.pose, np.zeros(36)
        )
        assembler.add_pose(
            dds.TYPESTORE.types["nav_msgs/msg/Odometry"](message.header, "", pose, None)
        )
    assert pop_frame(assembler).position == pytest.approx((0.03, 0, 1), abs=1e-5)


def test_subsampled_image_of_a_slanted_wall_lies_on_that_wall():
    rays = compute_pixel_rays(640, 480, INTRINSICS)
    frame = pop_frame(
        create_assembler(), depth=(2 / (rays @ (0.5, 0.2, 1))).reshape(SHAPE).astype(np.float32)
    )
    points = compute_pixel_rays(64, 48, frame.intrinsics) * frame.depth.reshape(-1, 1)
    assert np.abs(points @ (0.5, 0.2, 1) - 2).max() < 0.005


@pytest.mark.parametrize(
    ("value", "expected_m"),
    [
        (np.uint16(1500), 1.5),
        (np.uint16(0), 0),
        (np.uint16(65_535), 0),
        (np.uint16(9000), math.inf),
        (np.float32(1.5), 1.5),
        (np.float32("nan"), 0),
        (np.float32("-inf"), 0),
        (np.float32("inf"), math.inf),
    ],
)
def test_depth_follows_rep_117_and_118(value, expected_m):
    frame = pop_frame(create_assembler(), depth=np.full(SHAPE, value))
    assert frame.depth.dtype == np.float32
    assert frame.depth[24, 32] == pytest.approx(expected_m)


@pytest.mark.parametrize(
    ("pose_times_s", "t", "error_class", "text"),
    [
        ((), 0, IncompleteFrameError, "has no message"),
        ((0, 0.1), 0.11, IncompleteFrameError, "ends 0.01 s before"),
        ((0, 0.1), -37, DeviceError, "37.10 s behind"),
        ((*np.arange(-0.5, 0, 0.02), 0.4), 0.2, DeviceError, "has a gap"),
    ],
    ids=["no_pose", "extrapolation", "other_clock", "lost_tracking"],
)
def test_image_without_a_certain_pose_is_no_frame(pose_times_s, t, error_class, text):
    with pytest.raises(error_class, match=text):
        pop_frame(create_assembler(pose_times_s=pose_times_s), t)


def test_frames_continue_after_the_publishers_clock_is_set_back():
    frame = pop_frame(create_assembler(pose_times_s=(50, 50.1, 0, 0.1)))
    assert frame.position == pytest.approx((0.03, 0, 1), abs=1e-5)


def test_repeated_image_is_no_frame():
    pop_frame(assembler := create_assembler())
    with pytest.raises(DeviceError, match="repeats one stamp"):
        pop_frame(assembler)


def test_colour_is_that_of_the_same_exposure_and_camera():
    assembler = create_assembler(color_topic="/color")
    for t, value in ((0, 10), (0.031, 20), (0.06, 30)):
        message = create_image(START_S + t, np.full((*SHAPE, 3), (value, 0, 1), np.uint8))
        assembler.add_color(dataclasses.replace(message, encoding="bgr8"))
    assert pop_frame(assembler).color[0, 0].tolist() == [1, 0, 20]
    with pytest.raises(IncompleteFrameError, match=r"sensor\.color_topic: /color has no image"):
        pop_frame(assembler, 0.09)
    message.header.frame_id = "color_frame"
    with pytest.raises(DeviceError, match="registered"):
        pop_frame(assembler, 0.06)


def create_thermal_assembler(unit):
    """Its narrower thermal camera is 0.1 m above the depth camera, and has one hot spot."""
    topics = {"thermal_topic": "/thermal", "thermal_info_topic": "/thermal_info"}
    assembler = create_assembler(**topics, thermal_unit=unit, thermal_mount=(0, 0, 0.1, 0, 0, 0))
    pixels = np.full((120, 160), 29_315, np.uint16)
    pixels[55:65, 75:85] = 30_315
    assembler.add_thermal_info(create_camera_info(START_S, (120, 160), (150, 150, 79.5, 59.5)))
    assembler.add_thermal(create_image(START_S + 0.1, pixels))
    return assembler


def test_thermal_image_of_another_exposure_is_registered_to_the_depth():
    frame = pop_frame(create_thermal_assembler("centikelvin"), 0)
    points = compute_pixel_rays(64, 48, frame.intrinsics) * 2 @ frame.rotation.T + frame.position
    # By then the drone is at x = 0.1, and has turned by 0.2 rad.
    expected = 2, 1.9 * math.tan(0.2), 1.1
    assert points[frame.thermal.ravel() > 25].mean(axis=0) == pytest.approx(expected, abs=0.03)
    assert np.nanmedian(frame.thermal) == pytest.approx(20, abs=0.01)
    assert np.isnan(frame.thermal[:, -1]).all()


def test_frame_without_a_valid_thermal_image_keeps_its_depth():
    assert pop_frame(assembler := create_thermal_assembler("kelvin")).thermal is None
    assert assembler.thermal_problem.startswith("sensor.thermal_unit: /thermal would have a median")
    assembler = create_thermal_assembler("centikelvin")
    assembler.add_pose(create_pose(START_S + 0.3, np.array([0.3, 0, 1]), np.eye(3)))
    assert pop_frame(assembler, 0.29).thermal is None
    assert assembler.thermal_problem.startswith("sensor.thermal_topic: /thermal has no image")


def test_declared_types_have_the_names_and_the_encoding_of_ros():
    """Cyclone's own decoder reads, by the declared fields, what rosbags has encoded."""
    message = create_camera_info(12.5, SHAPE, INTRINSICS)
    struct = dds._create_struct(dds.CAMERA_INFO)
    data = struct.wrap_message(message).serialize()
    sample = IdlStruct.deserialize.__func__(struct, data)
    assert struct.__idl_typename__ == "sensor_msgs::msg::dds_::CameraInfo_"
    assert data[:2] == b"\x00\x01"  # Plain little-endian CDR.
    assert (sample.header.stamp.nanosec, sample.width, sample.k[2]) == (500_000_000, 640, 319.5)
    assert all(struct.deserialize(data[:length]).message is None for length in range(0, 200, 7))


def test_sensor_reads_a_cameras_topics_at_the_plans_rate():
    class StepClock:
        now = 0.0

        def get_time(self):
            return self.now

    def read_frame():
        frames.extend(filter(None, [sensor.read_sensor()]))
        return frames

    config, clock, frames = create_sensor_config(color_topic="/test/color"), StepClock(), []
    sensor = RosSensor(config, LocalFrame(FRAME), SensorSection(), clock)
    assert (
        f"nothing publishes sensor_msgs/msg/Image on {config.depth_topic}"
        in sensor.describe_silence()
    )
    with closing(WallCamera(config, lambda: ESTIMATE)):
        wait_until(lambda: setattr(clock, "now", clock.now + 0.05) or read_frame())
        assert all(sensor.read_sensor() is None for _ in range(100))
    assert frames[0].depth.shape == (48, 64)
    assert frames[0].depth[24, 32] == pytest.approx(3)
    assert frames[0].position == pytest.approx(LocalFrame(FRAME).convert_from_ned((2, 0, -1)))


def test_topic_of_another_type_is_named():
    config = create_sensor_config()
    odometry_config = replace(config, pose_type="Odometry")
    sensor = RosSensor(odometry_config, LocalFrame(FRAME), SensorSection(), UptimeClock())
    with closing(WallCamera(config, lambda: ESTIMATE)):
        wait_until(
            lambda: (
                "pose_topic: nothing publishes nav_msgs/msg/Odometry" in sensor.describe_silence()
            )
        )


def test_best_effort_publisher_of_a_reliable_sensor_is_named():
    config = create_sensor_config(is_reliable=True)
    sensor = RosSensor(config, LocalFrame(FRAME), SensorSection(), UptimeClock())
    participant = dds.Participant(DOMAIN_ID, config.interface)
    publisher = participant.advertise(config.depth_topic, dds.IMAGE, is_reliable=False)
    wait_until(lambda: publisher and "sensor.is_reliable" in sensor.describe_silence())


def test_interface_of_another_computer_is_named():
    with pytest.raises(DeviceError, match=r"sensor\.interface"):
        dds.Participant(DOMAIN_ID + 1, "0.0.0.1")
