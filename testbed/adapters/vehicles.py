"""Simulated autopilots whose drones are exactly at their targets, within a speed limit."""

import math
import random
import socket
import threading
import time

import numpy as np
from pymavlink.dialects.v20 import common as mavlink

from tilemesh.adapters.config import FlightConfig, FrameConfig
from tilemesh.adapters.local_frame import LocalFrame
from tilemesh.adapters.mavlink.guidance import SETPOINT_INTERVAL_S, Guidance
from tilemesh.mujoco_swarm.autopilot import Autopilot, Estimate
from tilemesh.protocol.mission import NavigationSpec

FRAME = FrameConfig((1.0, 1.0, 0.0), 30.0)
MAX_SPEED_M_S = 3.0


class Wire:
    """One direction of a connection, with the real encoding."""

    def __init__(self, component_id, loss=0.0):
        self.sender, self._parser = mavlink.MAVLink(self, 1, component_id), mavlink.MAVLink(None)
        self.loss, self.messages = loss, []
        self.filter_message = lambda message: message
        self._random, self._read_count = random.Random(component_id), 0

    def write(self, data):
        if self._random.random() >= self.loss:
            self.messages += filter(None, map(self.filter_message, self._parser.parse_buffer(data)))

    def read_messages(self):
        first_index, self._read_count = self._read_count, len(self.messages)
        return self.messages[first_index:]


class IdealDrone:
    """It moves in north, east and down, above flat ground."""

    def __init__(self, sender, is_px4, battery_s=math.inf, setpoint_timeout_s=1.0):
        self.estimate = Estimate(np.zeros(3), np.zeros(3), 0.0, 0.0, 0.0)
        self.ground_down_m = 0.0
        self.autopilot = Autopilot(sender, is_px4, self.estimate, battery_s, setpoint_timeout_s)

    def reset_estimate(self, step):
        """The coordinates jump, and the drone stays where it is."""
        self.estimate = self.estimate._replace(position=self.estimate.position + step)
        self.ground_down_m += step[2]
        self.autopilot.record_reset(step)

    def advance(self, now, interval_s, messages):
        for message in messages:
            self.autopilot.handle_message(message)
        position, yaw_rad = self.estimate.position, self.estimate.yaw_rad
        if target := self.autopilot.update_target(now, self.estimate):
            position, yaw_rad = target.position + interval_s * target.velocity, target.yaw_rad
            position[2] = min(position[2], self.ground_down_m)
            step, max_step_m = position - self.estimate.position, MAX_SPEED_M_S * interval_s
            if (step_m := np.linalg.norm(step)) > max_step_m:
                position = self.estimate.position + step * max_step_m / step_m
        velocity = (position - self.estimate.position) / interval_s
        self.estimate = self.estimate._replace(
            position=position, velocity=velocity, yaw_rad=yaw_rad
        )


class VirtualFlight:
    """`Guidance` and an `IdealDrone` in virtual time."""

    def __init__(self, is_px4=True, loss=0.0, battery_s=math.inf, **config):
        self.uplink = Wire(mavlink.MAV_COMP_ID_ONBOARD_COMPUTER, loss)
        self.downlink = Wire(mavlink.MAV_COMP_ID_AUTOPILOT1, loss)
        self.drone = IdealDrone(self.downlink.sender, is_px4, battery_s)
        self.autopilot, self.now, self.positions = self.drone.autopilot, 0.0, []
        self._config = FlightConfig("mavlink", "udpin:127.0.0.1:14540", **config)
        self._navigation = NavigationSpec(
            flight_time_s=None if math.isinf(battery_s) else battery_s
        )
        self.restart_node()

    def restart_node(self):
        frame = LocalFrame(FRAME)
        self.guidance = Guidance(self.uplink.sender, self._config, frame, self._navigation)

    def run_for(self, duration_s):
        for _ in range(round(duration_s / SETPOINT_INTERVAL_S)):
            self.now += SETPOINT_INTERVAL_S
            self.drone.advance(self.now, SETPOINT_INTERVAL_S, self.uplink.read_messages())
            for message in self.downlink.read_messages():
                self.guidance.handle_message(message)
            self.guidance.poll(SETPOINT_INTERVAL_S)
            self.positions.append(self.drone.estimate.position)


class UdpDrone:
    """An `IdealDrone` behind a UDP port, in a thread."""

    def __init__(self, is_px4=True):
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.bind(("127.0.0.1", 0))
        self._socket.setblocking(False)
        self.connection = f"udpout:127.0.0.1:{self._socket.getsockname()[1]}"
        self._protocol = mavlink.MAVLink(self, 1, mavlink.MAV_COMP_ID_AUTOPILOT1)
        self.drone = IdealDrone(self._protocol, is_px4, setpoint_timeout_s=math.inf)
        self.autopilot, self._peer, self.is_muted = self.drone.autopilot, None, False
        self._is_closed = threading.Event()
        self._thread = threading.Thread(target=self._run_drone, daemon=True)
        self._thread.start()

    def write(self, data):
        if self._peer and not self.is_muted:
            self._socket.sendto(data, self._peer)

    def close(self):
        self._is_closed.set()
        self._thread.join()
        self._socket.close()

    def _run_drone(self):
        start_s = last_s = time.monotonic()
        while not self._is_closed.wait(0.02):
            messages, now = [], time.monotonic()
            try:
                while True:
                    data, self._peer = self._socket.recvfrom(4096)
                    messages += self._protocol.parse_buffer(data)
            except BlockingIOError:
                self.drone.advance(now - start_s, now - last_s, messages)
            last_s = now
