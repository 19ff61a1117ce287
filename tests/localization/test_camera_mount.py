"""A camera that is mounted upside down measures the same turns as an upright one."""

import math
from dataclasses import replace

import pytest

from testbed.localization.flights import build_flight_world, displace_scout, fly_scouts
from tilemesh.localization.motion_check import MotionCheck


def invert_frame(frame):
    """Return the same rays from a camera that is rolled by 180 degrees."""
    (fx, fy, cx, cy), (height, width) = frame.intrinsics, frame.depth.shape
    return replace(
        frame,
        depth=frame.depth[::-1, ::-1].copy(),
        color=frame.color[::-1, ::-1].copy(),
        rotation=frame.rotation * (-1, -1, 1),
        intrinsics=(fx, fy, width - 1 - cx, height - 1 - cy),
    )


@pytest.mark.parametrize("is_inverted", [False, True])
def test_wall_check_alone_stops_turned_scouts(monkeypatch, is_inverted):
    monkeypatch.setattr(MotionCheck, "_find_contradicting_frame", lambda *_: None)
    stopped_count = 0
    for start_s, yaw_deg in [(30, 8), (40, -8), (50, 8), (60, -8)]:
        world = build_flight_world(f"duration_s={start_s + 6}", "sensor.attitude_noise_deg=0.5")
        for node_id in list(world.flight_plan.flights)[-4:]:
            displace_scout(world, node_id, start_s, yaw_rad=math.radians(yaw_deg))
        if is_inverted:
            world.render_frame = lambda *key, render=world.render_frame: invert_frame(render(*key))
        frames = fly_scouts(world)
        stopped_count += len(set(frames.node_id[frames.is_lost]))
        assert not frames.is_lost[frames.t < start_s].any()
    assert stopped_count >= 2
