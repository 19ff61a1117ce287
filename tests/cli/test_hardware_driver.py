"""Nodes on the hardware API: beside `tilemesh node`, by themselves, and with a released driver."""

import json
import math
import multiprocessing
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from queue import Empty

import httpx
import numpy as np
import pytest
import trimesh

from testbed.cli.commands import TINY_SCENARIO, run_command, start_command
from testbed.compatibility.frame_radio_driver import BenchDrone
from testbed.runtime.fakes import create_hosts, wait_until
from testbed.runtime.planned_time import (
    MANUAL_START_S,
    launch_mission,
    measure_run_time,
    skip_to_time,
    wait_for_boots,
)
from tilemesh.hardware import (
    BROADCAST,
    FlightPhase,
    FlightState,
    ReceivedFrame,
    SendResult,
    UdpRadio,
    create_endpoint,
    run_node,
)
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.options import DEFAULT_OPTIONS
from tilemesh.runtime.processes.warm_up import warm_kernels
from tilemesh.runtime.run_directory import RunDirectory, read_complete_lines
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.world import build_world

EXAMPLES_PATH = Path(__file__).parents[2] / "examples"
RELEASED_DRIVER_PATH = Path(sys.modules[BenchDrone.__module__].__file__)
CHANNELS = ["radio.shared_channel=true", "radio.channels=4"]
DURATION_S = 400
"""A test skips what remains of this once it has seen the events that it waits for."""


def plan_mission(path, source, overrides):
    """Return the world. Its kernels are compiled first, or else each process would."""
    world = build_world(load_scenario(source, overrides))
    warm_kernels(Mission(world, world.create_mission_plan(b""), path, DEFAULT_OPTIONS))
    (host,) = create_hosts(1)
    (path / "hosts").write_text(f"{host.address}:{host.base_port}")
    options = "--hosts", path / "hosts", "--output", path / "plan", "--start-in", MANUAL_START_S
    assert run_command("plan", source, *options, *(f"--set={item}" for item in overrides))[0] == 0
    return world


def remove_nodes(path, *node_ids):
    config_path = path / "plan" / "configs" / "host-0.json"
    config = json.loads(config_path.read_text())
    config["node_ids"] = [n for n in config["node_ids"] if n not in node_ids]
    config_path.write_text(json.dumps(config))
    return config_path


@contextmanager
def fly_with_drivers(path, driver_path, *names):
    """Yield the launched plan's directory. Afterwards, skip to the end of the mission."""
    directory = RunDirectory(path / "plan")
    plan = directory.read_plan()
    config_path = remove_nodes(path, *map(plan.list_names(plan.node_ids).index, names))
    with ExitStack() as stack:
        others = stack.enter_context(start_command("node", "--config", config_path, "--no-viewer"))
        commands = ([sys.executable, driver_path, directory.path, name] for name in names)
        drivers = [stack.enter_context(subprocess.Popen(command)) for command in commands]
        for process in (others, *drivers):
            stack.callback(process.terminate)
        launch_mission(directory, names, [others, *drivers])
        yield directory
        skip_to_time(directory, DURATION_S - 3)
        others.communicate()
        assert [driver.wait() for driver in drivers] == [0] * len(names)


def has_event(directory, name, event):
    return any(record["event"] == event for record in directory.read_history(name))


def measure_extent(directory, name):
    rows = [line.split(b",") for line in read_complete_lines(directory.get_pose_log_path(name))]
    return np.ptp(np.array(rows, float)[:, 1:4], axis=0).max()


def read_applied_index(directory, name):
    shards = directory.read_final_telemetry(name)[-1].status["shards"]
    return max((shard["applied_index"] for shard in shards.values()), default=0)


def check_saved_deltas(path, name):
    run_command("collect", path / "plan", "--output", path / "run")
    directory = RunDirectory(path / "run")
    assert has_event(directory, name, "ack")
    assert has_event(directory, "tablet", "read")
    assert run_command("audit", path / "run")[0] == 0


def read_trajectory(directory, name):
    path = directory / "trajectories" / f"{name}.csv"
    assert path.read_text().startswith("t,x,y,z,yaw_deg\n")
    return np.loadtxt(path, delimiter=",", skiprows=1)


@pytest.fixture
def tiny_path(tmp_path):
    (tmp_path / "tiny.toml").write_text(TINY_SCENARIO)
    return tmp_path / "tiny.toml"


def test_example_driver_joins_field_demo(tmp_path):
    plan_mission(tmp_path, "field-demo", [f"duration_s={DURATION_S}", "drain_s=0", "faults=[]"])
    with fly_with_drivers(tmp_path, EXAMPLES_PATH / "hardware_driver.py", "scout-009") as directory:
        wait_until(lambda: has_event(directory, "scout-009", "ack"))
        wait_until(lambda: has_event(directory, "tablet", "read"))
        wait_until(lambda: measure_extent(directory, "scout-009") > 3)
        assert measure_run_time(directory) < 50
    check_saved_deltas(tmp_path, "scout-009")
    assert np.ptp(read_trajectory(tmp_path / "run", "scout-009")[:, 1:4], axis=0).max() > 3
    with pytest.raises(ScenarioError, match="replica-001 to scout-024"):
        run_node(tmp_path / "plan", "scout-025", hardware=None)
    with pytest.raises(ScenarioError, match="only the tablet"):
        run_node(tmp_path / "plan", "scout-009", hardware=None, viewer=create_endpoint())


@pytest.mark.parametrize("overrides", [[], CHANNELS], ids=["own_budgets", "channels"])
def test_released_driver_joins_through_udp_radio(tmp_path, tiny_path, overrides):
    plan_mission(tmp_path, tiny_path, [f"duration_s={DURATION_S}", *overrides])
    with fly_with_drivers(tmp_path, RELEASED_DRIVER_PATH, "replica-002", "scout-005") as directory:
        wait_until(lambda: has_event(directory, "scout-005", "ack"))
        wait_until(lambda: has_event(directory, "tablet", "read"))
        wait_until(lambda: read_applied_index(directory, "replica-002") > 5)
        assert measure_run_time(directory) < 40
    check_saved_deltas(tmp_path, "scout-005")
    assert read_applied_index(RunDirectory(tmp_path / "run"), "replica-002") > 5


class QueueRadio:
    """A radio that only sends and receives frames, and loses every fifth.

    Its time follows the wall clock from `start_s`, but waits for the slowest node.
    """

    def __init__(self, node_id, queues, start_s, max_times_s):
        self.node_id, self._queues, self._start_s = node_id, queues, start_s
        self._max_times_s = max_times_s
        self._random = np.random.default_rng(node_id)

    def get_time(self):
        return min(time.monotonic() - self._start_s.value, *self._max_times_s)

    def send_frame(self, transmission, position):
        recipients, frame, *_ = transmission
        assert len(frame) <= 250
        for node_id in range(len(self._queues)) if recipients == BROADCAST else recipients:
            if node_id != self.node_id and self._random.random() > 0.2:
                self._queues[node_id].cancel_join_thread()
                self._queues[node_id].put(frame)
        return SendResult.SENT

    def receive_frame(self, timeout_s):
        self._max_times_s[self.node_id] = max(0.0, self.get_time()) + 0.05
        with suppress(Empty):
            return ReceivedFrame(self._queues[self.node_id].get(timeout=timeout_s), 10.0)
        return None


class BenchTablet(BenchDrone):
    def __init__(self, world, radio):
        self._radio, self._entrance = radio, world.flight_plan.stations[0].position

    def get_position(self):
        return self._entrance

    def get_flight_state(self):
        return FlightState(FlightPhase.LANDED, 0.0, math.inf, True)


def test_released_drivers_fly_a_mission_on_radios_without_a_transceiver(tmp_path, tiny_path):
    def fly_node(node_id):
        driver = (BenchDrone if node_id else BenchTablet)(
            world, QueueRadio(node_id, queues, start_s, max_times_s)
        )
        try:
            run_node(directory.path, directory.read_plan().get_node_name(node_id), driver)
        finally:
            max_times_s[node_id] = math.inf

    world, directory = plan_mission(tmp_path, tiny_path, []), RunDirectory(tmp_path / "plan")
    context = multiprocessing.get_context("fork")
    start_s, max_times_s = context.RawValue("d", math.inf), context.RawArray("d", 6)
    queues = [context.Queue() for _ in range(6)]
    processes = [context.Process(target=fly_node, args=(node_id,)) for node_id in range(6)]
    for process in processes:
        process.start()
    wait_for_boots(directory, directory.read_plan().list_names(range(6)))
    start_s.value = time.monotonic()
    for process in processes:
        process.join()
    assert [process.exitcode for process in processes] == [0] * 6
    assert has_event(directory, "scout-005", "ack")
    assert has_event(directory, "tablet", "read")
    assert run_command("audit", directory.path)[0] == 0


def test_example_flies_a_site_shows_it_on_the_tablet_and_exports_it(tmp_path):
    def has_live_map():
        with suppress(httpx.TransportError):
            status = httpx.get(f"{url}api/status", trust_env=False, timeout=60).json()
            return any(status["tile_versions"]) and len(status["drones"]) == 5
        return False

    (host,), root = create_hosts(1), tmp_path / "site"
    command = [sys.executable, EXAMPLES_PATH / "site_mission.py", root, "40"]
    command += f"{host.address}:{host.base_port}", str(MANUAL_START_S)
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as example:
        url = next(line.split()[1] for line in example.stdout if line.startswith("Tablet: "))
        launch_mission(RunDirectory(root / "plan"), ["tablet"], [example])
        wait_until(has_live_map)
        example.communicate()
    assert example.returncode == 0
    assert RunDirectory(root / "run").read_scenario().building.kind == "site"
    mesh = trimesh.load(root / "map.ply")
    assert mesh.area > 100
    assert np.all((mesh.bounds > -0.5) & (mesh.bounds < (12.5, 12.5, 3.5)))
    rows = read_trajectory(root / "run", "scout-005")
    assert np.ptp(rows[:, 1:3], axis=0).max() > 3
    assert np.median(np.diff(rows[:, 0])) <= 1.1
    captures = (root / "run" / "flights" / "scout-005.jsonl").read_text().splitlines()
    for _, _, t, position, *_ in map(json.loads, captures):
        assert math.dist(rows[np.abs(rows[:, 0] - t).argmin(), 1:4], position) < 1


def test_trajectory_is_what_the_driver_reported(tmp_path, tiny_path):
    class ScriptedDrone(BenchDrone):
        def get_position(self):
            report_times.append(self.get_time())
            return 1 + report_times[-1] / 10, 2.0, 1.5

    report_times = []
    world = plan_mission(tmp_path, tiny_path, ["duration_s=8"])
    with (
        start_command("node", "--config", remove_nodes(tmp_path, 5), "--no-viewer") as others,
        closing(UdpRadio(tmp_path / "plan" / "configs" / "scout-005.json")) as radio,
    ):
        launch = partial(launch_mission, RunDirectory(tmp_path / "plan"), ["scout-005"])
        threading.Thread(target=launch, daemon=True).start()
        run_node(tmp_path / "plan", "scout-005", ScriptedDrone(world, radio))
        others.communicate()
    run_command("collect", tmp_path / "plan", "--output", tmp_path / "run")
    assert (tmp_path / "run" / "report.json").exists()
    t, x, y, _, _ = read_trajectory(tmp_path / "run", "scout-005").T
    # A row has the time of its cycle, which a pause of the process separates from the report's.
    times = np.array([0, *report_times, math.inf])
    assert len(t) > 1
    for row_s, report_s in zip(t, (x - 1) * 10, strict=True):
        (indices,) = np.nonzero(np.abs(times[1:-1] - report_s) < 1e-4)
        assert times[indices[0]] - 0.5 < row_s < times[indices[-1] + 2] + 0.5
    assert set(y) == {2.0}
