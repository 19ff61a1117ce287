"""Runs one node on the caller's own sensor, pose estimate, radio and flight controller."""

import secrets
from abc import ABC, abstractmethod
from collections.abc import Callable
from contextlib import ExitStack, closing
from pathlib import Path

import msgspec

from tilemesh.nodes.factory import create_node
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import (
    Disk,
    FlightPhase,
    FlightState,
    Node,
    SensorFrame,
)
from tilemesh.protocol.radio import (
    EVERY_NODE,
    RadioCommand,
    RadioEvent,
    Reception,
    ResetPeer,
    Send,
    SendOutcome,
    SendReport,
    Tune,
)
from tilemesh.runtime.deployment.udp_radio import UdpRadio
from tilemesh.runtime.host import TELEMETRY_INTERVAL_S
from tilemesh.runtime.line_files import LineWriter
from tilemesh.runtime.mission import open_node_disk
from tilemesh.runtime.node_platform import NodePlatform
from tilemesh.runtime.processes.warm_up import load_node_kernels
from tilemesh.runtime.radio_port import RadioPort
from tilemesh.runtime.records import Counters, Telemetry
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.software_transceiver import (
    BROADCAST,
    ReceivedFrame,
    SendResult,
    SoftwareTransceiver,
    Transmission,
)
from tilemesh.scenario.errors import ScenarioError

__all__ = [
    "BROADCAST",
    "EVERY_NODE",
    "FlightPhase",
    "FlightState",
    "Hardware",
    "RadioCommand",
    "RadioEvent",
    "ReceivedFrame",
    "Reception",
    "ResetPeer",
    "Send",
    "SendOutcome",
    "SendReport",
    "SendResult",
    "SensorFrame",
    "Transmission",
    "Tune",
    "UdpRadio",
    "Vector",
    "run_node",
]


class Hardware(ABC):
    """One drone's devices. Positions are estimates, in the mission's metres with z up."""

    @abstractmethod
    def get_time(self) -> float:
        """Return the seconds since launch, which must not decrease."""

    @abstractmethod
    def read_sensor(self) -> SensorFrame | None:
        """Return the newest frame, or None if there has been none since the last call."""

    @abstractmethod
    def get_position(self) -> Vector: ...

    @abstractmethod
    def get_flight_state(self) -> FlightState: ...

    @abstractmethod
    def set_waypoint(self, position: Vector, yaw_rad: float) -> None:
        """Start to fly straight to a pose and hover there, after a vertical take-off if landed."""

    @abstractmethod
    def land(self) -> None:
        """Start to descend vertically."""

    def exchange_radio(self, commands: list[RadioCommand]) -> list[RadioEvent]:
        """Give `commands` to the transceiver at its next exchange, and return its events.

        For a radio that cannot acknowledge and retry by itself, define the next three instead.
        """
        raise NotImplementedError

    def tune_radio(self, channel: int, overhears: bool) -> None:
        """Listen on `channel`. `overhears` is always False."""
        raise NotImplementedError

    def send_frame(self, transmission: Transmission) -> SendResult:
        """Return once the frame has left, or its backoff has given up."""
        raise NotImplementedError

    def receive_frame(self, timeout_s: float) -> ReceivedFrame | None:
        """Return the oldest unread radio frame, or None after `timeout_s` without one."""
        raise NotImplementedError


class _HardwarePlatform(NodePlatform):
    def __init__(self, name: str, disk: Disk | None, hardware: Hardware) -> None:
        super().__init__(name, secrets.token_hex(), disk, hardware.get_position(), 0.0)
        self._hardware = hardware

    def update_time(self) -> float:
        self.now = max(self.now, self._hardware.get_time())
        return self.now

    def get_position(self) -> Vector:
        return self._hardware.get_position()

    def get_flight_state(self) -> FlightState:
        return self._hardware.get_flight_state()

    def set_waypoint(self, position: Vector, yaw_rad: float) -> None:
        self._hardware.set_waypoint(position, yaw_rad)

    def land(self) -> None:
        self._hardware.land()


def run_node(directory: str | Path, name: str, hardware: Hardware) -> None:
    """Run the node `name` of a directory from `tilemesh plan`, until the mission ends.

    The devices set the limits: no radio, memory or compute budget is enforced.
    """
    files = RunDirectory(directory)
    plan, scenario = files.read_plan(), files.read_scenario()
    names = [plan.get_node_name(node_id) for node_id in range(plan.drone_count + 1)]
    if name not in names:
        raise ScenarioError(f"name is {name!r}; expected tablet, or {names[1]} to {names[-1]}")
    load_node_kernels(plan)
    history = LineWriter(files.get_history_path(name), use_fsync=True)
    telemetry = LineWriter(files.get_telemetry_path(name))
    with ExitStack() as stack:
        if disk := open_node_disk(files, plan, names.index(name), use_fsync=True):
            stack.enter_context(closing(disk))
        platform = _HardwarePlatform(name, disk, hardware)
        node = create_node(names.index(name), plan, platform, platform.update_time())
        exchange = hardware.exchange_radio
        if type(hardware).exchange_radio is Hardware.exchange_radio:
            exchange = SoftwareTransceiver(names.index(name), hardware, hardware.get_time).exchange
        port, telemetry_s = RadioPort(plan, scenario.radio, secrets.token_hex()), 0.0
        while (now := platform.update_time()) < scenario.duration_s + scenario.drain_s:
            _run_cycle(node, platform, hardware, history, port, exchange)
            if now >= telemetry_s:
                telemetry_s = now + TELEMETRY_INTERVAL_S
                record = Telemetry(
                    t=now,
                    node=name,
                    boot=platform.boot_id,
                    status=dict(node.get_status()),
                    counters=Counters(operations=platform.operation_count),
                )
                telemetry.lines.append(msgspec.json.encode(record))
                telemetry.flush()


def _run_cycle(
    node: Node,
    platform: _HardwarePlatform,
    hardware: Hardware,
    history: LineWriter,
    port: RadioPort,
    exchange: Callable[[list[RadioCommand]], list[RadioEvent]],
) -> None:
    """History records are durable before the next frame leaves, as the audit requires."""
    if (sensor_frame := hardware.read_sensor()) is not None:
        node.handle_sensor_frame(platform.update_time(), sensor_frame)
    node.poll(platform.update_time())
    while port.has_room() and (send := node.pop_transmission(platform.update_time())):
        port.reserve_slot(send)
        platform.radio_commands.append(send)
    history.lines += platform.records
    platform.records.clear()
    history.flush()
    commands, platform.radio_commands = platform.radio_commands, []
    events = exchange(commands)
    port.add_events(now := platform.update_time(), events)
    while (event := port.pop_event(now)) is not None:
        if isinstance(event, Reception):
            node.handle_radio_frame(now, event.frame, event.distance_m, max(0.0, now - event.t))
        else:
            node.handle_send_report(now, event)
