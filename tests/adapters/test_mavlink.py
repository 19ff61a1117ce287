"""The MAVLink flight controller against simulated autopilots, mostly in virtual time."""

import math
import os
import random
import socket
import threading
from contextlib import ExitStack, closing, suppress

import numpy as np
import pytest

pytest.importorskip("pymavlink")

from pymavlink import mavutil
from pymavlink.dialects.v20 import ardupilotmega
from pymavlink.dialects.v20 import common as mavlink

from testbed.adapters.vehicles import FRAME, UdpDrone, VirtualFlight
from testbed.runtime.fakes import wait_until
from tilemesh.adapters.config import FlightConfig, FrameConfig
from tilemesh.adapters.errors import DeviceError
from tilemesh.adapters.local_frame import LocalFrame
from tilemesh.adapters.mavlink.flight import MavlinkFlight
from tilemesh.adapters.mavlink.modes import ARDUCOPTER_MODES, PX4_MODES
from tilemesh.mujoco_swarm.autopilot import PX4_HOLD
from tilemesh.protocol.hardware import FlightPhase
from tilemesh.protocol.mission import NavigationSpec

ABOVE_ORIGIN = (1.0, 1.0, 1.0)
each_autopilot = pytest.mark.parametrize("is_px4", [True, False], ids=["px4", "arducopter"])


def take_off(**options):
    flight = VirtualFlight(**options)
    flight.run_for(8)
    assert flight.guidance.get_flight_state().phase is FlightPhase.LANDED
    flight.guidance.set_waypoint(ABOVE_ORIGIN, 0.0)
    flight.run_for(15)
    assert flight.drone.estimate.position == pytest.approx((0, 0, -1), abs=0.02)
    return flight


def list_commands(messages):
    commands = (message.command for message in messages if message.get_type() == "COMMAND_LONG")
    return [command for command in commands if command != mavlink.MAV_CMD_SET_MESSAGE_INTERVAL]


def test_modes_are_those_that_pymavlink_names():
    assert mavutil.mode_mapping_acm[ARDUCOPTER_MODES.control_mode] == "GUIDED"
    assert mavutil.mode_mapping_acm[ARDUCOPTER_MODES.landing_mode] == "LAND"
    assert mavutil.px4_map["LAND"][1:] == tuple(PX4_MODES.landing_mode.to_bytes(4, "little")[2:])
    assert mavutil.px4_map["OFFBOARD"][1:] == (PX4_MODES.control_parameter, 0)
    assert (
        mavutil.interpret_px4_mode(mavutil.px4_map["OFFBOARD"][0], PX4_MODES.control_mode)
        == "OFFBOARD"
    )


@pytest.mark.parametrize(
    ("heading_deg", "north", "yaw_of_north_deg"),
    [(0, (0, 1), 90), (90, (-1, 0), 180), (-90, (1, 0), 0)],
)
def test_frame_has_the_bearing_of_the_missions_y_axis(heading_deg, north, yaw_of_north_deg):
    frame = LocalFrame(FrameConfig((10, 20, 30), heading_deg))
    position = frame.convert_from_ned((1, 0, -2))
    assert position == pytest.approx((10 + north[0], 20 + north[1], 32))
    assert frame.convert_to_ned(position) == pytest.approx((1, 0, -2))
    assert math.degrees(frame.convert_yaw(0)) % 360 == pytest.approx(yaw_of_north_deg)
    east_x, east_y, _ = frame.from_ned @ (0, 1, 0)
    yaw_rad = frame.convert_yaw(math.pi / 2)
    assert (math.cos(yaw_rad), math.sin(yaw_rad)) == pytest.approx((east_x, east_y))


@each_autopilot
@pytest.mark.parametrize("loss", [0, 0.15])
def test_drone_flies_straight_at_the_plans_speed_lands_and_flies_again(is_px4, loss):
    flight = take_off(is_px4=is_px4, loss=loss)
    first_index = len(flight.positions)
    flight.guidance.set_waypoint((1.0, 5.0, 1.0), math.pi / 2)
    flight.run_for(6)
    direction = math.cos(math.radians(30)), math.sin(math.radians(30)), 0
    path = np.array(flight.positions[first_index:]) - (0, 0, -1)
    assert path[-1] == pytest.approx(np.multiply(4, direction), abs=0.02)
    assert np.abs(np.cross(path, direction)).max() < 0.02
    assert 0.95 < np.linalg.norm(path[20:] - path[:-20], axis=1).max() < 1.05
    assert flight.drone.estimate.yaw_rad == pytest.approx(math.radians(30))
    assert flight.guidance.vehicle.position == pytest.approx((1, 5, 1), abs=0.02)
    flight.guidance.land()
    flight.run_for(1)
    flight.guidance.set_waypoint((1.0, 5.0, 1.5), 0.0)
    flight.run_for(20)
    assert max(position[2] for position in flight.positions[first_index:]) == 0
    assert flight.guidance.vehicle.position == pytest.approx((1, 5, 1.5), abs=0.05)
    assert flight.guidance.failure is None


@each_autopilot
def test_take_off_is_vertical_whatever_the_waypoint(is_px4):
    (flight := VirtualFlight(is_px4)).run_for(3)
    flight.guidance.set_waypoint((4.0, 1.0, 1.2), 0.0)
    flight.run_for(15)
    assert all(
        math.hypot(north, east) < 0.01 for north, east, down in flight.positions if down > -1
    )
    assert flight.guidance.vehicle.position == pytest.approx((4, 1, 1.2), abs=0.02)


def freeze_timestamp(message):
    message.time_boot_ms = 22_500  # Just before the end of `take_off`.
    return message


def invalidate_position(message):
    message.x = math.nan
    return message


@each_autopilot
@pytest.mark.parametrize("change", [lambda message: None, freeze_timestamp, invalidate_position])
def test_stale_pose_lands_the_drone_for_good(is_px4, change):
    flight = take_off(is_px4=is_px4)
    flight.downlink.filter_message = lambda message: (
        change(message) if message.get_type() == "LOCAL_POSITION_NED" else message
    )
    flight.run_for(1.3)
    assert not flight.autopilot.is_guided
    assert (
        "no new LOCAL_POSITION_NED from system 1 on udpin:127.0.0.1:14540"
        in flight.guidance.failure
    )
    flight.downlink.filter_message = lambda message: message
    flight.guidance.set_waypoint(ABOVE_ORIGIN, 0.0)
    flight.run_for(15)
    assert not flight.autopilot.is_armed
    state = flight.guidance.get_flight_state()
    assert (state.phase, state.remaining_s) == (FlightPhase.EXHAUSTED, 0)


@each_autopilot
@pytest.mark.parametrize("lost_type", ["EXTENDED_SYS_STATE", None], ids=["landed_state", "all"])
def test_autopilot_that_falls_silent_just_after_arming_lands(is_px4, lost_type):
    """Its last message says that the drone is on the ground."""
    (flight := VirtualFlight(is_px4)).run_for(8)
    flight.guidance.set_waypoint(ABOVE_ORIGIN, 0.0)
    while not flight.guidance.vehicle.is_armed:
        flight.run_for(0.05)
    flight.downlink.filter_message = lambda message: (
        None if lost_type in (None, message.get_type()) else message
    )
    flight.run_for(30)
    assert "no new" in flight.guidance.failure
    assert not flight.autopilot.is_armed


def test_estimator_without_a_position_lands_the_drone():
    flight = take_off()
    flags = mavlink.ESTIMATOR_ATTITUDE | mavlink.ESTIMATOR_PRED_POS_HORIZ_REL
    flight.downlink.sender.estimator_status_send(0, flags, *[0] * 8)
    flight.run_for(1.3)
    assert not flight.autopilot.is_guided
    assert "estimator has no horizontal position" in flight.guidance.failure


@each_autopilot
@pytest.mark.parametrize("is_disarmed", [False, True], ids=["mode_switch", "kill_switch"])
def test_operator_keeps_the_control_once_taken(is_px4, is_disarmed):
    flight = take_off(is_px4=is_px4)
    first_index = len(flight.uplink.messages)
    if is_disarmed:
        flight.autopilot.is_armed = False
    else:
        flight.autopilot.select_mode(PX4_HOLD if is_px4 else 5)
    flight.run_for(2)
    flight.guidance.set_waypoint((3.0, 3.0, 1.0), 0.0)
    flight.guidance.land()
    flight.run_for(10)
    assert not list_commands(flight.uplink.messages[first_index:])
    assert "the operator or its own failsafe has control" in flight.guidance.failure
    assert flight.guidance.get_flight_state().has_autopilot


@each_autopilot
def test_refused_take_off_names_the_autopilots_reason(is_px4):
    (flight := VirtualFlight(is_px4)).run_for(3)
    flight.drone.estimate = flight.drone.estimate._replace(roll_rad=0.7)
    flight.guidance.set_waypoint(ABOVE_ORIGIN, 0.0)
    flight.run_for(25)
    assert "did not take off within 20 s; it reported 'PreArm: leaning'" in flight.guidance.failure
    assert flight.guidance.get_flight_state().phase is FlightPhase.EXHAUSTED


@each_autopilot
@pytest.mark.parametrize("delay_s", np.arange(0, 3.6, 0.3).round(1))
def test_order_to_land_ends_a_take_off_at_any_moment(is_px4, delay_s):
    (flight := VirtualFlight(is_px4)).run_for(3)
    flight.guidance.set_waypoint(ABOVE_ORIGIN, 0.0)
    flight.run_for(delay_s)
    flight.guidance.land()
    flight.run_for(8)
    assert not flight.autopilot.is_armed
    assert flight.drone.estimate.position[2] > -0.06
    assert flight.guidance.get_flight_state().phase is FlightPhase.LANDED


@each_autopilot
def test_operator_who_interrupts_a_landing_keeps_the_control(is_px4):
    flight = take_off(is_px4=is_px4)
    flight.guidance.land()
    flight.guidance.set_waypoint(ABOVE_ORIGIN, 0.0)
    flight.run_for(0.5)
    flight.autopilot.select_mode(PX4_HOLD if is_px4 else 5)
    flight.run_for(2)
    flight.autopilot.is_armed = flight.autopilot.is_airborne = False
    flight.run_for(10)
    assert not flight.autopilot.is_armed
    assert "has control" in flight.guidance.failure


def test_autopilot_that_restarts_on_the_ground_never_takes_off():
    (flight := VirtualFlight()).run_for(30)
    flight.downlink.sender.local_position_ned_send(500, *[0] * 6)
    flight.guidance.set_waypoint(ABOVE_ORIGIN, 0.0)
    flight.run_for(10)
    assert not flight.autopilot.is_armed
    assert "restarted, and lost frame.origin" in flight.guidance.failure


def test_node_that_restarts_in_the_air_continues_the_flight():
    flight = take_off(is_px4=False, battery_s=100)
    flight.restart_node()
    flight.run_for(3)
    state = flight.guidance.get_flight_state()
    assert state.phase is FlightPhase.FLYING
    assert 80 < state.remaining_s < 88  # By the battery, since the node has forgotten its flight.
    flight.guidance.set_waypoint((2.0, 1.0, 1.0), 0.0)
    flight.run_for(3)
    assert flight.guidance.vehicle.position == pytest.approx((2, 1, 1), abs=0.02)


def test_node_that_restarts_during_the_autopilots_failsafe_flies_again_after_it():
    flight = take_off()
    flight.uplink.loss = 1
    flight.run_for(1.1)
    assert not flight.autopilot.is_guided
    flight.uplink.loss = 0
    flight.restart_node()
    flight.run_for(1.5)
    flight.guidance.set_waypoint(ABOVE_ORIGIN, 0.0)
    flight.run_for(15)
    assert flight.guidance.failure is None
    assert flight.drone.estimate.position[2] == pytest.approx(-1, abs=0.02)


def test_other_system_is_named_and_gets_no_command():
    (flight := VirtualFlight(system_id=7)).run_for(3)
    flight.guidance.set_waypoint(ABOVE_ORIGIN, 0.0)
    flight.run_for(3)
    assert "no new HEARTBEAT from system 7" in flight.guidance.describe_silence()
    assert "flight.system_id to 1" in flight.guidance.describe_silence()
    assert {message.get_type() for message in flight.uplink.messages} == {"HEARTBEAT"}


def open_flight(connection, stack):
    config = FlightConfig("mavlink", connection, timeout_s=60)
    return MavlinkFlight(config, LocalFrame(FRAME), NavigationSpec(), stack)


def relay_serial_port(drone, stack):
    """Return a pseudo-terminal whose bytes go to and from the drone's UDP port."""

    def copy_bytes(read, write):
        with suppress(OSError):
            while data := read():
                write(data)

    controller, terminal = os.openpty()
    udp_socket = stack.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
    udp_socket.connect(("127.0.0.1", int(drone.connection.rpartition(":")[2])))
    parser = mavlink.MAVLink(None)
    ends = (
        (
            lambda: os.read(controller, 4096),
            lambda data: [udp_socket.send(m.get_msgbuf()) for m in parser.parse_buffer(data) or ()],
        ),
        (lambda: udp_socket.recv(4096), lambda data: os.write(controller, data)),
    )
    for arguments in ends:
        threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()
    stack.callback(os.close, terminal)
    return os.ttyname(terminal)


@pytest.mark.parametrize("is_serial", [False, True], ids=["udp", "serial"])
def test_closing_the_connection_lands_the_drone(is_serial):
    with closing(UdpDrone()) as drone, ExitStack() as relay_stack:
        with ExitStack() as stack:
            connection = relay_serial_port(drone, relay_stack) if is_serial else drone.connection
            flight = open_flight(connection, stack)
            wait_until(lambda: flight.describe_wait() is None)
            flight.set_waypoint(ABOVE_ORIGIN, 0.0)
            wait_until(lambda: flight.is_following)
            assert flight.get_position()[2] > 0.8
        wait_until(lambda: not drone.autopilot.is_armed)
        assert drone.drone.estimate.position[2] == 0


def test_tcp_stream_with_noise_and_another_dialect_is_read_until_it_ends(capsys):
    report = ardupilotmega.MAVLink_ekf_status_report_message(0, 0, 0, 0, 0, 0)
    with socket.create_server(("127.0.0.1", 0)) as server, ExitStack() as stack:
        flight = open_flight(f"tcp:127.0.0.1:{server.getsockname()[1]}", stack)
        with server.accept()[0] as connection, connection.makefile("wb", buffering=0) as stream:
            sender = ardupilotmega.MAVLink(stream, 1, 1)
            stream.write(random.Random(1).randbytes(5000) + bytes(300))
            sender.send(report)
            sender.local_position_ned_send(1, 0, 0, -2, 0, 0, 0)
            wait_until(lambda: flight.get_position() == (1, 1, 2))
        now = flight._guidance._now
        wait_until(lambda: flight._guidance._now > now + 1.5)
    assert not capsys.readouterr().out


def test_node_that_hangs_lands_the_drone(monkeypatch):
    with closing(UdpDrone()) as drone, ExitStack() as stack:
        flight = open_flight(drone.connection, stack)
        wait_until(lambda: flight.describe_wait() is None)
        flight.set_waypoint(ABOVE_ORIGIN, 0.0)
        wait_until(lambda: flight.get_flight_state() and flight.is_following)
        monkeypatch.setattr("tilemesh.adapters.mavlink.flight._NODE_TIMEOUT_S", 0.5)
        wait_until(lambda: not drone.autopilot.is_armed)
        assert "the node has hung" in flight.failure


def test_missing_serial_port_is_named():
    with (
        ExitStack() as stack,
        pytest.raises(DeviceError, match=r"flight\.connection.*/dev/null/none"),
    ):
        open_flight("/dev/null/none", stack)
