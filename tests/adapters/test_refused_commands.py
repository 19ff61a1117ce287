"""A refused `node --devices` sends the autopilot nothing, and no signal stops a landing."""

import signal
import socket
from contextlib import ExitStack, closing, suppress

import pytest
from typer.testing import CliRunner

pytest.importorskip("cyclonedds")
pytest.importorskip("pymavlink")

from testbed.adapters.cameras import create_sensor_config
from testbed.adapters.vehicles import FRAME, UdpDrone, VirtualFlight
from testbed.cli.drivers import SITE
from testbed.runtime.fakes import create_hosts, wait_until
from tilemesh.adapters.config import DevicesConfig, FlightConfig, RadioConfig, format_devices
from tilemesh.adapters.local_frame import LocalFrame
from tilemesh.adapters.mavlink.flight import MavlinkFlight
from tilemesh.adapters.node import AdapterNode
from tilemesh.cli.main import app
from tilemesh.protocol.hardware import FlightPhase
from tilemesh.protocol.mission import NavigationSpec
from tilemesh.runtime.deployment.deployment import plan_deployment
from tilemesh.runtime.deployment.node_config import list_addresses, load_config
from tilemesh.runtime.node_files import claim_node_files, lock_node_files
from tilemesh.scenario.loader import parse_scenario
from tilemesh.world.world import build_world

SCOUT_ID = 4


@pytest.fixture
def config_path(tmp_path):
    scenario = parse_scenario({"building": {"kind": "site", **SITE}, "swarm": {"drones": 4}})
    plan_deployment(build_world(scenario), create_hosts(5), tmp_path, 0)
    return tmp_path / "configs" / "scout-004.json"


def run_node_command(config_path, flight):
    devices = DevicesConfig(RadioConfig("udp"), FRAME, flight, create_sensor_config(), 1)
    (path := config_path.with_suffix(".toml")).write_text(format_devices(devices))
    arguments = "node", "--config", str(config_path), "--devices", str(path)
    numbers = signal.SIGINT, signal.SIGTERM, signal.SIGHUP
    handlers = {number: signal.getsignal(number) for number in numbers}
    try:
        return CliRunner().invoke(app, arguments)
    finally:
        for number, handler in handlers.items():
            signal.signal(number, handler)


def bind_udp_socket(address, stack):
    udp_socket = stack.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
    udp_socket.bind(address)
    udp_socket.setblocking(False)
    return udp_socket


@pytest.mark.parametrize("message", ["is already running", "cannot bind UDP", "already flies"])
def test_refused_command_sends_the_autopilot_nothing(config_path, message):
    config, directory = load_config(config_path)
    with ExitStack() as stack:
        autopilot = bind_udp_socket(("127.0.0.1", 0), stack)
        flight = FlightConfig("mavlink", f"udpout:127.0.0.1:{autopilot.getsockname()[1]}")
        senders = set()
        if message == "is already running":
            claim_node_files(directory, plan := directory.read_plan(), (SCOUT_ID,))
            stack.enter_context(lock_node_files(directory, plan, (SCOUT_ID,)))
        elif message == "cannot bind UDP":
            bind_udp_socket(list_addresses(config)[SCOUT_ID], stack)
        else:
            MavlinkFlight(flight, LocalFrame(FRAME), NavigationSpec(), stack)
        result = run_node_command(config_path, flight)
        with suppress(BlockingIOError):
            while True:
                senders.add(autopilot.recvfrom(4096)[1])
    assert message in str(result.exception)
    assert len(senders) <= (message == "already flies")


def test_further_signals_do_not_interrupt_the_landing(config_path, monkeypatch):
    def run_until_signal(*_):
        try:
            signal.raise_signal(signal.SIGTERM)
        finally:
            signal.raise_signal(signal.SIGTERM)
            events.append("landed")

    events = []
    monkeypatch.setattr(AdapterNode, "run", run_until_signal)
    result = run_node_command(config_path, FlightConfig("mavlink", "/dev/none"))
    assert (result.exit_code, events) == (130, ["landed"])


def test_signal_that_arrives_in_a_finalizer_still_ends_the_node(config_path, monkeypatch):
    class Finalizer:
        def __del__(self):
            signal.raise_signal(signal.SIGINT)

    def run_after_signal(*_):
        Finalizer()
        wait_until(lambda: False)

    monkeypatch.setattr(AdapterNode, "run", run_after_signal)
    monkeypatch.setattr("sys.unraisablehook", lambda _: None)
    assert run_node_command(config_path, FlightConfig("mavlink", "/dev/none")).exit_code == 130


def test_drone_lands_although_the_closing_is_interrupted(monkeypatch):
    def raise_interrupt(*_):
        raise KeyboardInterrupt

    with closing(UdpDrone(is_px4=False)) as drone, ExitStack() as stack:
        config = FlightConfig("mavlink", drone.connection, timeout_s=600)
        flight = MavlinkFlight(config, LocalFrame(FRAME), NavigationSpec(), stack)
        wait_until(lambda: flight.describe_wait() is None)
        flight.set_waypoint((1.0, 1.0, 0.5), 0.0)
        wait_until(lambda: flight.get_flight_state() and flight.is_following)
        monkeypatch.setattr(flight._thread, "join", raise_interrupt)
        with pytest.raises(KeyboardInterrupt):
            stack.close()
        wait_until(lambda: not drone.autopilot.is_guided)


def test_node_that_restarts_during_a_landing_counts_as_landed():
    """As a flying one, it would set a waypoint before it has heard the operator's order."""
    (flight := VirtualFlight()).run_for(3)
    flight.guidance.set_waypoint((1.0, 1.0, 3.0), 0.0)
    flight.run_for(10)
    flight.guidance.land()
    flight.run_for(0.5)
    flight.restart_node()
    flight.run_for(2)
    assert flight.autopilot.is_airborne
    assert flight.guidance.get_flight_state().phase is FlightPhase.LANDED
