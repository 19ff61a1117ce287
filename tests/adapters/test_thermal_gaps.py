"""A thermal image claims no reading and no resolution that its camera lacks."""

import dataclasses

import numpy as np
import pytest

pytest.importorskip("cyclonedds")

from testbed.adapters.cameras import create_sensor_config
from testbed.cli.drivers import FRAME, directory  # noqa: F401
from tilemesh.adapters.ros.thermal import register_thermal
from tilemesh.camera.camera_info import parse_camera_info
from tilemesh.mujoco_swarm.camera import create_camera_info, create_image
from tilemesh.runtime.driver_readings import ReadingFilter


@pytest.mark.parametrize("column_count", [4, 12])
def test_zeros_of_an_integer_image_are_gaps(column_count):
    pixels = np.full(FRAME.depth.shape, 29_315, np.uint16)
    pixels[:, :column_count] = 0
    config = create_sensor_config(thermal_topic="/heat", thermal_unit="centikelvin")
    info = parse_camera_info(create_camera_info(0.0, pixels.shape, FRAME.intrinsics))
    pose = FRAME.position, FRAME.rotation
    thermal = register_thermal(config, create_image(0.0, pixels), info, pose, FRAME)
    assert np.isnan(thermal[:, :column_count]).all()
    assert thermal[1:-1, column_count:-1] == pytest.approx(20, abs=0.01)


def test_coarse_thermal_camera_keeps_the_size_of_its_pixels():
    pixels = np.arange(29_300, 29_324, dtype=np.uint16).reshape(6, 4)
    config = create_sensor_config(thermal_topic="/heat", thermal_unit="centikelvin")
    info = parse_camera_info(create_camera_info(0.0, pixels.shape, (2.0, 4.0, 1.5, 2.5)))
    pose = FRAME.position, FRAME.rotation
    thermal = register_thermal(config, create_image(0.0, pixels), info, pose, FRAME)
    assert thermal == pytest.approx(pixels / 100 - 273.15, abs=0.001)


def test_zero_kelvin_from_a_driver_is_a_gap(directory):  # noqa: F811
    thermal = np.full(FRAME.depth.shape, -25, np.float32)
    thermal[:, :4] = -273.15
    frame = dataclasses.replace(FRAME, thermal=thermal)
    filtered = ReadingFilter(directory.read_plan(), 6.0).filter_frame(frame).thermal
    assert (np.isnan(filtered) == (thermal < -25)).all()
