"""The physics and the camera of `tilemesh mujoco`, and a short mission through all adapters."""

import json
import math
import signal
import time

import httpx
import numpy as np
import pytest

pytest.importorskip("mujoco")

import mujoco

from testbed.cli.commands import TINY_SCENARIO, run_command, start_command
from testbed.runtime.fakes import wait_until
from tilemesh.graphics.pinhole import compute_pixel_rays, compute_rotation
from tilemesh.mujoco_swarm.airframes import STEP_S, Airframes
from tilemesh.mujoco_swarm.renderer import Renderer
from tilemesh.runtime.run_directory import RunDirectory, read_complete_lines
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.sensor.camera import Sensor
from tilemesh.world.world import load_building

EXPLORING = "swarm.navigation=explore"
MIN_EXPLORED_SHARE = 0.9
MAX_RECALL_S, MAX_LANDING_S = 45, 84
"""In mission time, which follows the physics. The recall is due at about 25 s."""
TIMEOUT_S = 900
"""It only ends a test that hangs."""


@pytest.fixture
def tiny_path(tmp_path):
    (tmp_path / "tiny.toml").write_text(TINY_SCENARIO)
    return tmp_path / "tiny.toml"


@pytest.fixture
def building(tiny_path):
    return load_building(load_scenario(tiny_path))


def run_airframes(airframes, duration_s):
    """Return the largest tilt of the first drone."""
    tilts_rad = []
    for _ in range(round(duration_s / STEP_S)):
        airframes.advance()
        tilts_rad.append(math.acos(min(1, airframes.rotations[0, 2, 2])))
    return max(tilts_rad)


def test_drone_tilts_to_accelerate_and_stops_at_a_ceiling(building):
    x, y, z = building.entrance
    airframes = Airframes(building, (x, y, z - 1), np.array([2.0, 0.0]))
    airframes.is_powered[0], airframes.target_positions[0] = True, (x, y, z)
    assert run_airframes(airframes, 3) < 0.02
    airframes.target_positions[0, 1] += 0.5
    assert run_airframes(airframes, 3) > 0.2
    assert airframes.positions[0] == pytest.approx((x, y + 0.5, z), abs=0.02)
    assert airframes.rotations[0] == pytest.approx(np.eye(3), abs=0.02)
    assert airframes.list_touching_drones() == {1}
    airframes.target_velocities[0] = 0, 0, 0.8
    run_airframes(airframes, 4)
    assert 2.5 < airframes.positions[0, 2] < 3
    assert 0 in airframes.list_touching_drones()


def test_step_equals_mujocos_own(building):
    x, y, z = building.entrance
    airframes, reference = (Airframes(building, (x, y, z), np.zeros(1)) for _ in range(2))
    airframes.velocities[0] = reference.velocities[0] = 0.3, 1.5, 0.5  # Off the pad, to the floor.
    for _ in range(300):
        airframes.advance()
        mujoco.mj_step(reference._model, reference._data)
    assert -0.1 < airframes.positions[0, 2] < 0.3
    assert airframes.positions == pytest.approx(reference.positions, abs=1e-9)


def test_depth_agrees_with_the_simulators_own_camera(building, tiny_path):
    rotation, position = compute_rotation(1.0, -0.3), np.array(building.entrance)
    frame = Sensor(building, load_scenario(tiny_path).sensor).render_frame(position, rotation, None)
    rays = compute_pixel_rays(64, 48, frame.intrinsics).astype(np.float64)
    lengths = np.linalg.norm(rays, axis=1)
    distances_m, colors = Renderer(building).cast_rays(
        position, rays / lengths[:, None] @ rotation.T, 6
    )
    assert np.isclose(distances_m / lengths, frame.depth.ravel(), atol=0.002).mean() > 0.99
    is_hit = np.isfinite(distances_m)
    assert np.abs(colors.astype(int) - frame.color.reshape(-1, 3))[is_hit].mean() < 12


def test_scenario_that_it_cannot_fly_is_refused(tmp_path):
    exit_code, output = run_command("mujoco", "demo", "--output", tmp_path / "run")
    assert exit_code == 2
    assert 'needs swarm.navigation = "explore"' in output
    assert not (tmp_path / "run").exists()


def start_swarm(directory, scenario_path, *overrides):
    options = [f"--set={item}" for item in (EXPLORING, "swarm.drones=7", *overrides)]
    return start_command("mujoco", scenario_path, "--output", directory.path, *options)


def measure_distances(plan, path):
    """Return the distances from the entrance, and the heights, of the poses in the CSV file."""
    rows = [line.split(b",") for line in read_complete_lines(path) if not line.startswith(b"t")]
    positions = np.array(rows, float).reshape(-1, 5)[:, 1:4]
    return np.linalg.norm(positions[:, :2] - plan.entrance[:2], axis=1), positions[:, 2]


def test_swarm_maps_a_generated_building_and_obeys_a_recall(tmp_path, tiny_path):
    """Real processes do not repeat a flight, so each step waits for an event, not for a time."""

    def request_page(path, method="GET", **options):
        assert process.poll() is None, process.stdout.read()
        response = httpx.request(method, url + path, trust_env=False, timeout=None, **options)
        return response.raise_for_status().json()

    def list_scout_distances():
        assert process.poll() is None, process.stdout.read()
        return [measure_distances(plan, directory.get_pose_log_path(name)) for name in scout_names]

    def has_explored():
        is_due = directory.read_final_telemetry("tablet")[-1].t > MAX_RECALL_S
        return request_page("api/progress")[0]["explored_share"] > MIN_EXPLORED_SHARE or is_due

    def has_landed():
        progress = request_page("api/flight-order")
        is_confirmed = progress["confirmed_count"] == progress["drone_count"]
        paths = map(directory.get_pose_log_path, plan.list_names(plan.drone_ids))
        poses = (measure_distances(plan, path) for path in paths)
        is_home = all(
            distances_m[-1] < 3 and heights_m[-1] < 0.3 for distances_m, heights_m in poses
        )
        return is_confirmed and not progress["flying_count"] and is_home

    directory = RunDirectory(tmp_path / "run")
    with start_swarm(directory, tiny_path, f"duration_s={2 * TIMEOUT_S}") as process:
        try:
            url = next(line.split()[-1] for line in process.stdout if "Tablet: " in line)
            plan = directory.read_plan()
            scout_names = plan.list_names(plan.scout_ids)
            wait_until(lambda: any(len(item) for item, _ in list_scout_distances()), TIMEOUT_S)
            assert request_page("api/layout")  # It serves before any drone hears of the launch.
            wait_until(lambda: all(any(item > 3) for item, _ in list_scout_distances()), TIMEOUT_S)
            wait_until(has_explored, TIMEOUT_S, 1)
            request_page("api/flight-order", "PUT", json={"order": "return"})
            wait_until(has_landed, TIMEOUT_S, 1)
        finally:
            process.send_signal(signal.SIGINT)
        output, _ = process.communicate()
    assert process.returncode == 130, output
    (reason,) = directory.read_run().invalid_reasons
    assert "interrupted" in reason
    assert "The audit found no broken promise" in run_command("report", directory.path)[1]
    for name in scout_names:
        distances_m, heights_m = measure_distances(plan, directory.get_trajectory_path(name))
        assert distances_m.max() > 3 > distances_m[-1]
        assert heights_m[-1] < 0.3
        rows = np.loadtxt(directory.get_trajectory_path(name), delimiter=",", skiprows=1)
        assert rows[heights_m >= 0.3, 0].max() < MAX_LANDING_S
    scores = (directory.path / "scores.jsonl").read_text().splitlines()
    (floor,) = json.loads(scores[-1])["floors"]
    assert floor["recall"] > 0.8
    assert floor["precision"] > 0.97
    counters = directory.read_final_telemetry("scout-004")[-1].counters
    assert counters.sensor_frames > 20
    assert counters.sent_bytes["delta"] > 0


def test_mission_outlasts_a_stall_and_a_recall_and_is_scored_at_its_end(tmp_path, tiny_path):
    directory = RunDirectory(tmp_path / "run")
    with start_swarm(directory, tiny_path, "duration_s=20", "drain_s=4") as process:
        url = next(line.split()[-1] for line in process.stdout if "Tablet: " in line)
        wait_until(lambda: process.poll() is not None or directory.read_final_telemetry("tablet"))
        process.send_signal(signal.SIGSTOP)
        time.sleep(12)  # Longer than the devices' timeouts.
        process.send_signal(signal.SIGCONT)
        wait_until(lambda: directory.read_final_telemetry("tablet")[-1].t > 8)
        options = {"json": {"order": "return"}, "trust_env": False, "timeout": None}
        httpx.put(f"{url}api/flight-order?timeout_s=0", **options).raise_for_status()
        output, _ = process.communicate()
    assert process.returncode == 0, output
    assert "restart its node" not in output
    assert "The audit found no broken promise" in output
    assert directory.read_run().end_reason == "timeout"
