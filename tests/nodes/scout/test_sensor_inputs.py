"""No sensor frame makes a scout raise, exceed its memory or lose count of its samples."""

from dataclasses import replace

import numpy as np
import pytest

from testbed.nodes.probes import count_samples

SPECIAL_DEPTHS_M = (0, -1, np.nan, np.inf, -np.inf, 1e30, 1e-30)


def fill_with_clutter(generator, frame):
    """Small surfaces at random depths fill every site of a tile."""
    depth = generator.uniform(0.3, 6, (12, 16)).repeat(4, axis=0).repeat(4, axis=1)
    return replace(frame, depth=depth.astype(np.float32))


def insert_special_depths(generator, frame):
    special = generator.choice(SPECIAL_DEPTHS_M, frame.depth.shape).astype(np.float32)
    is_special = generator.random(frame.depth.shape) < generator.random()
    return replace(frame, depth=np.where(is_special, special, frame.depth))


def corrupt_pose(generator, frame):
    value = generator.choice((np.nan, np.inf, 1e30, -50, 0, 1))
    if generator.random() < 0.7:
        return frame
    if generator.random() < 0.5:
        return replace(frame, rotation=np.full((3, 3), value))
    return replace(frame, position=np.full(3, value))


@pytest.mark.parametrize("distort_frame", [fill_with_clutter, insert_special_depths, corrupt_pose])
def test_distorted_frames_raise_nowhere(start_swarm, distort_frame):
    sensor = ("sensor.width=64", "sensor.height=48", "building.textures=true")
    swarm = start_swarm(*sensor, "swarm.drones=4", "swarm.memory_bytes=900000", "duration_s=30")
    scout, generator = swarm.get_node(swarm.scout_ids[0]), np.random.default_rng(1)
    handle_frame = scout.handle_sensor_frame
    scout.handle_sensor_frame = lambda now, frame: handle_frame(
        now, distort_frame(generator, frame)
    )
    swarm.simulator.control._is_drained = lambda now: False
    swarm.run_for(50)
    assert count_samples(swarm)["observed"] > 0
