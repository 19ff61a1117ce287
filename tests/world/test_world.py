import multiprocessing

import numpy as np
import pytest

from testbed.world.small_worlds import build_small_world
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.world import create_grid, load_building

SCOUT_ID = 10


def summarize_frame(frame):
    return frame.depth.tobytes(), frame.color.tobytes(), frame.position.tobytes()


@pytest.mark.parametrize(
    ("name", "shape"),
    [("demo", (6, 6, 3)), ("pollard", (16, 16, 12)), ("pollard-1000", (32, 32, 12))],
)
def test_packaged_grids_have_the_documented_shape(name, shape):
    scenario = load_scenario(name)
    grid = create_grid(load_building(scenario).bounds, scenario.model.tile_m)
    assert (grid.origin, grid.shape, grid.cell_m) == ((0, 0, 0), shape, 0.5)


def test_excess_tile_count_is_refused():
    with pytest.raises(ScenarioError, match=r"1,048,576 tiles .* the limit is 65,536"):
        build_small_world("building={floors=64, width_m=512, depth_m=512}")


def test_only_scouts_get_staggered_frames_from_launch_to_the_end():
    world = build_small_world()
    plan = world.create_mission_plan(b"key")
    assert (plan.grid.shape, plan.drone_count) == ((3, 4, 2), 10)
    phases = set()
    for node_id in range(11):
        times = world.get_frame_times(node_id)
        assert (len(times) > 0) == (plan.get_role(node_id) == "scout")
        if len(times):
            assert 0 <= times[0] - world.flight_plan.flights[node_id].launch_s < 0.5
            assert 59.5 <= times[-1] < 60
            phases.add(round(times[0] % 0.5, 3))
    assert len(phases) == 10 - plan.replica_count


def test_frame_is_rendered_at_the_pose_of_its_time():
    world = build_small_world()
    t = world.get_frame_times(SCOUT_ID)[33]
    frame = world.render_frame(SCOUT_ID, 33, noisy=False)
    assert frame.position == pytest.approx(world.flight_plan.get_positions(t)[SCOUT_ID])


def test_frames_do_not_depend_on_call_order_or_process():
    first, second = (
        build_small_world("sensor.pose_drift_m=0.01", "sensor.yaw_drift_deg_min=5")
        for _ in range(2)
    )
    expected = [summarize_frame(first.render_frame(SCOUT_ID, index)) for index in range(40)]
    context = multiprocessing.get_context("fork")
    queue = context.Queue()
    process = context.Process(target=lambda: queue.put(second.render_frame(SCOUT_ID, 39)))
    process.start()
    assert summarize_frame(queue.get(timeout=60)) == expected[39]
    process.join()
    actual = [summarize_frame(second.render_frame(SCOUT_ID, index)) for index in range(39, -1, -1)]
    assert actual[::-1] == expected


def test_depth_only_sensor_is_grey_and_the_reference_keeps_its_colors():
    world = build_small_world("sensor.color=false")
    assert np.ptp(world.render_frame(SCOUT_ID, 33).color) == 0
    assert np.ptp(world.render_frame(SCOUT_ID, 33, noisy=False).color) > 0


def test_pose_drift_is_a_random_walk_of_the_configured_sigma():
    world = build_small_world("sensor.pose_drift_m=0.1", "sensor.pose_noise_m=0")
    offsets = np.array(
        [
            world.render_frame(SCOUT_ID, index).position
            - world.render_frame(SCOUT_ID, index, noisy=False).position
            for index in range(1600)
        ]
    )
    assert np.std(np.diff(offsets[::2], axis=0)) == pytest.approx(0.1, rel=0.1)
    assert np.std(np.diff(offsets[::32], axis=0)) == pytest.approx(0.4, rel=0.2)


def test_flight_time_limit_stops_frames_and_motion_but_not_the_reference():
    world, unlimited = build_small_world("swarm.flight_time_s=10"), build_small_world()
    flight = world.flight_plan.flights[SCOUT_ID]
    expected = unlimited.flight_plan.flights[SCOUT_ID].get_position(flight.launch_s + 10)
    assert len(world.get_frame_times(SCOUT_ID)) == 20
    assert flight.get_position(50) == expected
    assert world.flight_plan.get_positions(50)[SCOUT_ID] == pytest.approx(expected)
    assert np.array_equal(
        world.flight_plan.get_positions(5), unlimited.flight_plan.get_positions(5)
    )
    assert np.array_equal(world.get_frame_times(SCOUT_ID, 60), unlimited.get_frame_times(SCOUT_ID))
    frames = [item.render_frame(SCOUT_ID, 90, noisy=False) for item in (world, unlimited)]
    assert summarize_frame(frames[0]) == summarize_frame(frames[1])


def test_far_reading_none_zeroes_only_the_rays_beyond_the_range():
    free_world, world = (build_small_world(f"sensor.far_reading={k}") for k in ("free", "none"))
    free_depth, depth = (item.render_frame(SCOUT_ID, 4).depth for item in (free_world, world))
    is_far = np.isinf(free_depth)
    assert 0 < is_far.sum() < is_far.size
    assert np.array_equal(depth, np.where(is_far, 0, free_depth))
    assert np.isinf(world.render_frame(SCOUT_ID, 4, noisy=False).depth[is_far]).all()
