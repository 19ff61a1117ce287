"""The adapters follow the rules of PX4, ArduCopter, MAVROS and Linux, which the mocks enforce."""

import os
import socket
from contextlib import ExitStack, closing, suppress

import numpy as np
import pytest
from msgspec.structs import replace

pytest.importorskip("cyclonedds")
pytest.importorskip("pymavlink")

from testbed.adapters.cameras import create_sensor_config
from testbed.adapters.vehicles import FRAME, UdpDrone, VirtualFlight
from testbed.cli.drivers import directory  # noqa: F401
from testbed.runtime.fakes import create_hosts, wait_until
from tilemesh.adapters import direct_radio
from tilemesh.adapters.clock import UptimeClock
from tilemesh.adapters.config import FlightConfig, RadioConfig
from tilemesh.adapters.direct_radio import DatagramLink
from tilemesh.adapters.local_frame import LocalFrame
from tilemesh.adapters.mavlink.flight import MavlinkFlight
from tilemesh.adapters.ros.dds import CAMERA_INFO, IMAGE, POSE_TYPES, Participant
from tilemesh.adapters.ros.sensor import RosSensor
from tilemesh.protocol.frame_radio import BROADCAST, Transmission
from tilemesh.protocol.mission import NavigationSpec
from tilemesh.runtime.deployment.hosts_file import Host
from tilemesh.runtime.deployment.node_config import load_config
from tilemesh.scenario.schema import SensorSection

# ruff: noqa: F811

each_autopilot = pytest.mark.parametrize("is_px4", [True, False], ids=["px4", "arducopter"])


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


def take_off(flight, z_m=3.0):
    flight.run_for(8)
    flight.guidance.set_waypoint((1.0, 1.0, z_m), 0.0)
    flight.run_for(15)
    return flight


@each_autopilot
@pytest.mark.parametrize("step", [(0, 0, 2), (0, 0, -0.5), (5, -3, 0)])
def test_reset_of_the_estimator_does_not_move_the_drone(is_px4, step):
    flight = take_off(VirtualFlight(is_px4))
    flight.drone.reset_estimate(np.array(step, float))
    position, first_index = flight.drone.estimate.position, len(flight.positions)
    flight.run_for(0.4)
    flight.guidance.set_waypoint((1.0, 1.0, 3.0), 0.0)  # From a frame before the reset.
    flight.run_for(5)
    assert np.linalg.norm(flight.positions[first_index:] - position, axis=1).max() < 0.2
    waypoint = flight.guidance.vehicle.position + np.array([1, 0, 0])
    flight.guidance.set_waypoint(tuple(waypoint), 0.0)
    flight.run_for(5)
    assert flight.guidance.vehicle.position == pytest.approx(waypoint, abs=0.02)


def test_reset_within_a_gap_in_the_poses_is_noticed_by_its_counter():
    flight = take_off(VirtualFlight())
    flight.downlink.loss = flight.uplink.loss = 1
    flight.run_for(0.6)
    flight.drone.reset_estimate(np.array([0, 0, 1.5]))
    position = flight.drone.estimate.position
    flight.downlink.loss = flight.uplink.loss = 0
    flight.run_for(5)
    assert np.linalg.norm(flight.drone.estimate.position - position) < 0.7


@each_autopilot
@pytest.mark.parametrize("step_m", [-2.0, 2.0])
def test_take_off_ends_at_its_height_despite_a_reset(is_px4, step_m):
    (flight := VirtualFlight(is_px4)).run_for(8)
    flight.guidance.set_waypoint((1.0, 1.0, 1.5), 0.0)
    while flight.drone.estimate.position[2] > -0.1:
        flight.run_for(0.05)
    flight.drone.reset_estimate(np.array([0, 0, step_m]))
    flight.run_for(15)
    assert step_m - flight.drone.estimate.position[2] == pytest.approx(1.5, abs=0.1)


@pytest.mark.parametrize(
    "parameters", [{"SYSID_MYGCS": 255}, {"SYSID_MYGCS": 1}, {"MAV_GCS_SYSID": 77}]
)
def test_arducopter_lands_after_the_death_of_its_computer(parameters):
    flight = VirtualFlight(is_px4=False)
    flight.autopilot.parameters = parameters | {"FS_GCS_ENABLE": 5}
    assert take_off(flight).autopilot.is_guided
    flight.uplink.loss = 1
    flight.run_for(20)
    assert not flight.autopilot.is_armed


@pytest.mark.parametrize("action", [0, 1])
def test_arducopter_whose_failsafe_would_not_land_is_refused(action):
    flight = VirtualFlight(is_px4=False)
    flight.autopilot.parameters["FS_GCS_ENABLE"] = action
    assert not take_off(flight).autopilot.is_armed
    assert f"FS_GCS_ENABLE = {action}; expected 5" in flight.guidance.describe_silence()


@pytest.mark.parametrize("home_down_m", [3.0, -3.0])
def test_arducopter_takes_off_on_another_floor_than_its_home(home_down_m):
    flight = VirtualFlight(is_px4=False)
    flight.autopilot.home_down_m = home_down_m
    commands = []
    execute_command = flight.autopilot._execute_command

    def record_target(message):
        result = execute_command(message)
        commands.append(flight.autopilot._take_off_down_m or 0)
        return result

    flight.autopilot._execute_command = record_target
    assert take_off(flight, 1.0).drone.estimate.position[2] == pytest.approx(-1, abs=0.02)
    assert min(commands) == pytest.approx(-0.4)


def test_disconnected_battery_does_not_hide_the_other():
    flight = take_off(VirtualFlight(battery_s=100))
    flight.restart_node()
    flight.run_for(3)
    assert flight.guidance.get_flight_state().remaining_s < 90


def test_serial_port_that_is_not_read_blocks_nothing(stack):
    controller, terminal = os.openpty()
    for descriptor in controller, terminal:
        stack.callback(os.close, descriptor)
    config = FlightConfig("mavlink", os.ttyname(terminal))
    flight = MavlinkFlight(config, LocalFrame(FRAME), NavigationSpec(), stack)
    stack.callback(os.read, controller, 1 << 20)  # It ends a blocked write.
    os.set_blocking(terminal, False)

    def fill_port():
        with suppress(BlockingIOError):
            while True:
                os.write(terminal, b"\0")
        return flight._guidance._now

    start_s = fill_port()
    wait_until(lambda: fill_port() > start_s + 2.5)
    assert "no new HEARTBEAT" in flight.describe_wait()


def test_error_in_the_mavlink_thread_is_a_failure(stack, monkeypatch):
    drone = stack.enter_context(closing(UdpDrone()))
    config = FlightConfig("mavlink", drone.connection, timeout_s=600)
    flight = MavlinkFlight(config, LocalFrame(FRAME), NavigationSpec(), stack)
    monkeypatch.setattr(flight._guidance, "handle_message", lambda message: 1 / 0)
    wait_until(lambda: flight.failure)
    assert "ZeroDivisionError" in flight.failure


def test_reliable_images_work_beside_the_best_effort_pose_of_mavros():
    config = create_sensor_config(is_reliable=True)
    participant = Participant(config.domain_id, config.interface)
    publishers = [
        participant.advertise(config.depth_topic, IMAGE),
        participant.advertise(config.camera_info_topic, CAMERA_INFO),
        participant.advertise(config.pose_topic, POSE_TYPES["PoseStamped"], is_reliable=False),
    ]
    sensor = RosSensor(config, LocalFrame(FRAME), SensorSection(), UptimeClock())
    wait_until(lambda: publishers and "nothing publishes" not in sensor.describe_silence())
    assert "no image" in sensor.describe_silence()


def open_link(directory, node_id, stack, **fields):
    config, _ = load_config(directory.path / "configs" / "tablet.json")
    config = replace(config, node_ids=(node_id,), **fields)
    air = directory.read_scenario().radio
    return DatagramLink(RadioConfig("udp"), config, air, lambda: (0, 0, 0), stack)


def create_transmission(recipients):
    return Transmission(recipients, b"\0\1" + bytes(20))


def test_nodes_with_one_port_on_two_addresses_hear_each_other(directory, stack):
    first, second = create_hosts(2)
    hosts = first, Host(second.address, first.base_port - 1, second.bind_address)
    fields = {"hosts": hosts, "node_hosts": (0, 0, 1, 1, 1)}
    sender, receiver = (open_link(directory, n, stack, **fields) for n in (1, 2))
    assert sender.address[1] == receiver.address[1]
    sender.send_frame(create_transmission((2,)))
    assert receiver.receive_frame(60)


def test_absent_hosts_leave_room_for_a_present_one(directory, stack, monkeypatch):
    """Linux charges a datagram that awaits ARP to its socket, and refuses all once that is full."""

    def send_datagram(udp_socket, data, address):
        if sum(queued_bytes) >= udp_socket.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF):
            raise BlockingIOError
        if address[0] == hosts[1].address:
            return send(udp_socket, data, address)
        queued_bytes.append(100_000)
        return len(data)

    hosts, send, queued_bytes = tuple(create_hosts(3)), socket.socket.sendto, []
    fields = {"hosts": hosts, "node_hosts": (2, 0, 1, 2, 2)}
    sender, receiver = (open_link(directory, n, stack, **fields) for n in (1, 2))
    monkeypatch.setattr(direct_radio, "_PRESENCE_TIMEOUT_S", 3600)
    receiver.send_frame(create_transmission((1,)))
    assert sender.receive_frame(60)
    monkeypatch.setattr(socket.socket, "sendto", send_datagram)
    monkeypatch.setattr(direct_radio, "_measure_queue_bytes", lambda _: sum(queued_bytes))
    for _ in range(100):
        sender.send_frame(create_transmission(BROADCAST))
        assert receiver.receive_frame(60)
    assert queued_bytes
