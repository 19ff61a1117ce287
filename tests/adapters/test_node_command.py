"""`tilemesh node --devices`: its messages, its failsafes, and its independence of wall clocks."""

import json
import signal
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, closing

import numpy as np
import pytest

pytest.importorskip("cyclonedds")
pytest.importorskip("pymavlink")

from testbed.adapters.cameras import WallCamera, create_sensor_config
from testbed.adapters.vehicles import FRAME, UdpDrone
from testbed.cli.commands import run_command
from testbed.cli.drivers import SITE
from testbed.runtime.fakes import create_hosts, wait_until
from tilemesh.adapters.clock import create_node_clock
from tilemesh.adapters.config import DevicesConfig, FlightConfig, RadioConfig, format_devices
from tilemesh.adapters.node import READY_TEXT, AdapterNode
from tilemesh.runtime.deployment.deployment import plan_deployment
from tilemesh.runtime.launch.beacons import Launch
from tilemesh.runtime.launch.files import LaunchRecord
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario import extras
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.loader import parse_scenario
from tilemesh.world.world import build_world

SCOUT = "scout-004"
DEVICES = """
[radio]
kind = "udp"
[frame]
origin = [1, 1, 0]
heading_deg = 0
[flight]
kind = "mavlink"
connection = "udpin:127.0.0.1:14540"
[sensor]
kind = "ros2"
depth_topic = "/depth"
camera_info_topic = "/info"
pose_topic = "/pose"
"""
SHIFTED_MAIN = (
    "import sys, time; offset_s, read = float(sys.argv.pop(1)), time.time\n"
    "time.time = lambda: read() + offset_s\n"
    "from tilemesh.cli.main import main; main()"
)
LATE_STARTUP_CLOCK = """
import time, types
from tilemesh.adapters import supervised_sensor as module
start_times, describe_conflict = [], module.SupervisedSensor._describe_conflict
def start_clock(*arguments, **keywords):
    start_times.append(time.monotonic())
    return describe_conflict(*arguments, **keywords)
def read_clock():
    return time.monotonic() - start_times[0] if start_times else 0.0
module.SupervisedSensor._describe_conflict = start_clock
module.time = types.SimpleNamespace(monotonic=read_clock, sleep=time.sleep)
"""
"""`startup_timeout_s` counts from the first comparison of poses, however slow the discovery is."""


class Node:
    """A process whose system clock is `offset_s` ahead, and which first runs the code `setup`."""

    def __init__(self, directory, name, stack, *options, config=None, offset_s=0, setup=""):
        path = directory.path / "configs" / f"{name}.toml"
        path.write_text(format_devices(config or DevicesConfig(RadioConfig("udp"))))
        command = [sys.executable, "-c", setup + SHIFTED_MAIN, str(offset_s), "node", "--no-viewer"]
        command += "--config", path.with_suffix(".json"), "--devices", path, *options
        self.process = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        stack.enter_context(self.process)
        stack.callback(self.process.kill)
        self.output = ""
        self._thread = threading.Thread(target=self._read_output, daemon=True)
        self._thread.start()

    def wait_for_text(self, text):
        wait_until(lambda: text in self.output or not self._thread.is_alive())
        assert text in self.output

    def _read_output(self):
        for line in self.process.stdout:
            self.output += line


class Scout(Node):
    """Only a timeout that a test waits for is short, so that no stall of the host ends a flight."""

    def __init__(
        self,
        directory,
        stack,
        pose_offset_m=0.0,
        startup_timeout_s=600,
        sensor_timeout_s=600,
        **options,
    ):
        def get_estimate():
            estimate = self.drone.drone.estimate
            return estimate._replace(position=estimate.position + np.array([pose_offset_m, 0, 0]))

        self.drone = stack.enter_context(closing(UdpDrone()))
        sensor = create_sensor_config(timeout_s=sensor_timeout_s)
        self.camera = stack.enter_context(closing(WallCamera(sensor, get_estimate)))
        flight = FlightConfig("mavlink", self.drone.connection, timeout_s=600)
        config = DevicesConfig(RadioConfig("udp"), FRAME, flight, sensor, startup_timeout_s)
        super().__init__(directory, SCOUT, stack, config=config, **options)


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def site(tmp_path):
    building = {"kind": "site", **SITE}
    scenario = parse_scenario({"duration_s": 900, "building": building, "swarm": {"drones": 4}})
    plan_deployment(build_world(scenario), create_hosts(5), tmp_path, 0)
    return RunDirectory(tmp_path)


def launch_scout(site, stack, scout_offset_s=0, tablet_offset_s=0, **options):
    (scout := Scout(site, stack, offset_s=scout_offset_s, **options)).wait_for_text(READY_TEXT)
    assert not scout.drone.autopilot.is_armed
    tablet = Node(site, "tablet", stack, offset_s=tablet_offset_s)
    wait_until(lambda: scout.drone.drone.estimate.position[2] < -0.8)
    return scout, tablet


def read_time(site, name):
    return site.read_final_telemetry(name)[-1].t


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ('"udp"', '"lora"', "radio.kind: Invalid enum value 'lora'; valid values: udp"),
        ("heading_deg = 0", "", "missing key frame.heading_deg"),
        ("heading_deg", "heading", "unknown key frame.heading; did you mean heading_deg?"),
        ("[1, 1, 0]", "[1, nan, 0]", "frame.origin[1]"),
        ("[radio]", "baud = 57600\n[radio]", "unknown key baud; did you mean flight.baud?"),
        ("udpin:127.0.0.1:14540", "/usr/bin/true", "flight.connection is '/usr/bin/true'"),
        ("14540", "99999", "flight.connection is"),
        ('"/pose"', '"pose"', "sensor.pose_topic is 'pose'"),
        ('"/pose"', '"/pose"\ninterface = "eth0"', "sensor.interface is 'eth0'"),
        ("[frame]\norigin = [1, 1, 0]\nheading_deg = 0", "", "scout-004 needs the table [frame]"),
        ('"/pose"', '"/pose"\nthermal_topic = "/ir"', "missing key sensor.thermal_info_topic"),
        ("[sensor]", "[sensor", "not valid TOML"),
    ],
)
def test_bad_key_is_named(site, old, new, message):
    (path := site.path / "devices.toml").write_text(DEVICES.replace(old, new))
    with pytest.raises(ScenarioError) as error:
        AdapterNode(site.path / "configs" / f"{SCOUT}.json", path)
    assert str(error.value).startswith(str(path))
    assert message in str(error.value)


@pytest.mark.parametrize(("package", "extra"), [("pymavlink", "mavlink"), ("cyclonedds", "ros")])
def test_missing_library_names_the_install_command(site, monkeypatch, package, extra):
    (path := site.path / "devices.toml").write_text(DEVICES)
    monkeypatch.setattr(extras, "find_spec", lambda name: None if name == package else name)
    AdapterNode(site.path / "configs" / "tablet.json", path)
    with pytest.raises(ScenarioError, match=rf'{package}.*pip install "\.\[{extra}\]"'):
        AdapterNode(site.path / "configs" / f"{SCOUT}.json", path)


def test_adapters_load_neither_the_simulation_nor_an_extra():
    code = "import json, sys, tilemesh.adapters.node; print(json.dumps(list(sys.modules)))"
    names = json.loads(subprocess.check_output([sys.executable, "-c", code]))
    prefixes = (
        "tilemesh.world",
        "tilemesh.evaluation",
        "embreex",
        "pymavlink",
        "cyclonedds",
        "mujoco",
    )
    assert not [name for name in names if name.startswith(prefixes)]


def test_silent_autopilot_ends_the_start(site):
    with closing(UdpDrone()) as drone:
        drone.is_muted, path = True, site.path / "devices.toml"
        flight = FlightConfig("mavlink", drone.connection)
        path.write_text(
            format_devices(
                DevicesConfig(RadioConfig("udp"), FRAME, flight, create_sensor_config(), 1)
            )
        )
        config_path = site.path / "configs" / f"{SCOUT}.json"
        exit_code, output = run_command("node", "--config", config_path, "--devices", path)
    assert exit_code == 2
    assert f"error: flight: no new HEARTBEAT from system 1 on {drone.connection}" in output


def test_camera_in_another_frame_ends_the_start(site, stack):
    scout = Scout(site, stack, pose_offset_m=2.0, startup_timeout_s=15, setup=LATE_STARTUP_CLOCK)
    scout.wait_for_text("the camera is 2.0 m from the autopilot's position")
    assert scout.process.wait() == 2


def test_silent_camera_lands_the_drone_and_its_node_continues(site, stack):
    scout, _ = launch_scout(site, stack, sensor_timeout_s=8)
    scout.camera.has_depth = False
    scout.wait_for_text("sensor.depth_topic: no image on /test_")
    wait_until(lambda: not scout.drone.autopilot.is_armed)
    landed_s, scout.camera.has_depth = read_time(site, SCOUT), True
    wait_until(lambda: read_time(site, SCOUT) > landed_s + 5)
    assert not scout.drone.autopilot.is_armed


def test_wall_clocks_decide_neither_the_launch_nor_its_time(site, stack):
    scout, tablet = launch_scout(site, stack, scout_offset_s=4e8, tablet_offset_s=-1e9)
    wait_until(lambda: read_time(site, "tablet") > 3)
    tablet.process.kill()
    tablet.process.wait()
    launch_id, killed_s = site.read_plan().launch_id, read_time(site, SCOUT)
    assert 0 < killed_s < 300
    Node(site, "tablet", stack, "--launch", "resume", offset_s=600)
    wait_until(lambda: len(site.read_final_telemetry("tablet")) == 2)
    wait_until(lambda: read_time(site, SCOUT) > read_time(site, "tablet") > killed_s)
    assert read_time(site, SCOUT) < 600
    assert site.read_plan().launch_id == launch_id != 0
    scout.process.send_signal(signal.SIGTERM)
    assert scout.process.wait() == 130
    wait_until(lambda: not scout.drone.autopilot.is_armed)


def test_lone_tablet_asks_how_to_continue_and_counts_its_outage(site, stack):
    tablet = Node(site, "tablet", stack)
    wait_until(lambda: site.read_final_telemetry("tablet"))
    tablet.process.kill()
    tablet.process.wait()
    killed_s, killed_at = read_time(site, "tablet"), time.monotonic()
    Node(site, "tablet", stack).wait_for_text("Pass --launch resume if that flight continues")
    outage_s, record_count = time.monotonic() - killed_at, len(list(site.read_telemetry("tablet")))
    Node(site, "tablet", stack, "--launch", "resume", offset_s=-5000)
    wait_until(lambda: len(site.read_final_telemetry("tablet")) == 2)
    resumed_s = list(site.read_telemetry("tablet"))[record_count].t
    assert outage_s < resumed_s - killed_s < time.monotonic() - killed_at + 30


def test_clock_is_never_ahead_after_a_restart_of_the_computer(caplog):
    record = LaunchRecord(Launch(5, 0), 100.0, 40.0, system_boot_id="earlier", uptime_s=1.0)
    clock = create_node_clock(record, warns_of_outage=True)
    assert 100 <= clock.get_time() + record.driver_offset_s < 130
    assert "ages lack the time for which it was off" in caplog.text
