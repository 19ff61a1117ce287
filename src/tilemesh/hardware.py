"""Runs one node on the caller's own sensor, pose estimate, radio and flight controller."""

import logging
import secrets
import time
from abc import ABC, abstractmethod
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Final

import msgspec

from tilemesh.nodes.factory import create_node
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import (
    Disk,
    FlightPhase,
    FlightState,
    SensorFrame,
)
from tilemesh.protocol.mission import TABLET_ID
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
from tilemesh.runtime.deployment.shared_clock import read_min_time
from tilemesh.runtime.deployment.udp_radio import UdpRadio
from tilemesh.runtime.driver_readings import ReadingFilter
from tilemesh.runtime.host import TELEMETRY_INTERVAL_S
from tilemesh.runtime.line_files import LineWriter, TelemetryTail
from tilemesh.runtime.node_files import claim_node_files, lock_node_files, open_node_disk
from tilemesh.runtime.node_platform import NodePlatform
from tilemesh.runtime.processes.warm_up import load_node_kernels
from tilemesh.runtime.radio_port import RadioPort
from tilemesh.runtime.records import Counters, Telemetry
from tilemesh.runtime.reported_poses import PoseLog
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.software_transceiver import (
    BROADCAST,
    ReceivedFrame,
    SendResult,
    SoftwareTransceiver,
    Transmission,
)
from tilemesh.scenario.errors import ScenarioError
from tilemesh.viewer.endpoint import Endpoint, create_endpoint

__all__ = [
    "BROADCAST",
    "EVERY_NODE",
    "Endpoint",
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
    "create_endpoint",
    "run_node",
]

_MIN_CLOCK_STEP_S: Final = 2.0
"""A driver's time that gains this much on the wall clock at once has been corrected."""
_MAX_OVERRUN_S: Final = 60.0
"""Records that are older than the mission's length by this much are from another launch."""
_logger = logging.getLogger(__name__)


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
    def __init__(
        self,
        name: str,
        disk: Disk | None,
        hardware: Hardware,
        readings: ReadingFilter,
        min_time_s: float,
        mission_id: str,
    ) -> None:
        self._hardware, self._readings = hardware, readings
        super().__init__(name, secrets.token_hex(), disk, self.get_position(), 0.0, mission_id)
        self._driver_s, self._wall_s = hardware.get_time(), time.monotonic()
        self.time_offset_s = max(0.0, min_time_s - self._driver_s) if min_time_s else 0.0
        """Makes up for a clock that a restart or a correction has set back."""
        if self.time_offset_s > _MIN_CLOCK_STEP_S:
            _logger.warning(
                "%s has records up to %.0f s, but get_time() is %.0f s, so its times continue from "
                "those records. If they are from a bench test, plan a new mission.",
                name,
                min_time_s,
                self._driver_s,
            )

    def get_time(self) -> float:
        return float(self._hardware.get_time() + self.time_offset_s)

    def update_time(self) -> float:
        previous_s, self._driver_s = self._driver_s, self._hardware.get_time()
        previous_wall_s, self._wall_s = self._wall_s, time.monotonic()
        step_s = self._driver_s - previous_s
        if step_s < -_MIN_CLOCK_STEP_S:  # Otherwise every timer would wait for that long.
            self.time_offset_s -= step_s
            _logger.warning("get_time() stepped back by %.0f s; the node's time does not.", -step_s)
        elif step_s - (self._wall_s - previous_wall_s) > _MIN_CLOCK_STEP_S:
            self.time_offset_s = max(0.0, self.time_offset_s - step_s)
        self.now = max(self.now, float(self._driver_s + self.time_offset_s))
        return self.now

    def get_position(self) -> Vector:
        return self._readings.filter_position(self._hardware.get_position())

    def get_flight_state(self) -> FlightState:
        return self._readings.filter_state(self._hardware.get_flight_state())

    def set_waypoint(self, position: Vector, yaw_rad: float) -> None:
        self._hardware.set_waypoint(position, yaw_rad)

    def land(self) -> None:
        self._hardware.land()


def run_node(
    directory: str | Path, name: str, hardware: Hardware, *, viewer: Endpoint | None = None
) -> None:
    """Run the node `name` of a directory from `tilemesh plan`, until the mission ends.

    The devices set the limits: no radio, memory or compute budget is enforced. The tablet serves
    its page at `viewer`, which comes from `create_endpoint`.
    """
    files = RunDirectory(directory)
    plan, scenario = files.read_plan(), files.read_scenario()
    names = [plan.get_node_name(node_id) for node_id in range(plan.drone_count + 1)]
    if name not in names:
        raise ScenarioError(f"name is {name!r}; expected tablet, or {names[1]} to {names[-1]}")
    node_id = names.index(name)
    if viewer is not None and node_id != TABLET_ID:
        raise ScenarioError(f"name is {name!r}; only the tablet can have a viewer")
    claim_node_files(files, plan, (node_id,))
    load_node_kernels(plan)
    end_s = scenario.duration_s + scenario.drain_s
    if (late_s := hardware.get_time() - end_s) >= 0:
        raise ScenarioError(f"the mission ended {late_s:.0f} s before {name} was ready")
    with ExitStack() as stack:
        stack.enter_context(lock_node_files(files, plan, (node_id,)))
        _check_unfinished(files, name, end_s)
        _check_same_launch(files, name, end_s, hardware.get_time())
        if disk := open_node_disk(files, plan, node_id, use_fsync=True):
            stack.enter_context(closing(disk))
        host = _HardwareHost(files, node_id, disk, hardware)
        if host.platform.time_offset_s and host.platform.now >= end_s + host.get_clock_lead():
            raise ScenarioError(
                f"{name} has records up to {host.platform.now:.0f} s of {end_s:.0f} s, and "
                f"get_time() is {hardware.get_time():.0f} s; correct it, or plan a new mission"
            )
        if node_id == TABLET_ID:
            from tilemesh.viewer.marker_exchange import start_marker_exchange
            from tilemesh.viewer.server import create_viewer_hook

            hook = start_marker_exchange if viewer is None else create_viewer_hook(viewer)
            if stop_viewer := hook(
                host.node, files.get_node_directory(name), host.platform.get_time
            ):
                stack.push(lambda error_type, *_: stop_viewer(error_type is None))
        while host.platform.update_time() < end_s + host.get_clock_lead():
            host.run_cycle()
        host.write_telemetry(is_running=False)
        state = host.platform.get_flight_state()
        if node_id != TABLET_ID and state.phase is FlightPhase.FLYING and not state.has_autopilot:
            hardware.land()


def _check_unfinished(files: RunDirectory, name: str, end_s: float) -> None:
    """A second flight would show the first one's map without the time between them."""
    records = TelemetryTail(files, [name]).read_latest()
    if any(record.t >= end_s and not record.is_running for record in records):
        raise ScenarioError(
            f"{name} has already flown this mission to its end at {end_s:.0f} s; plan a new one. "
            f"If it ended early because its clock was fast, move {files.get_telemetry_path(name)} "
            "elsewhere, and start again"
        )


def _check_same_launch(files: RunDirectory, name: str, end_s: float, driver_s: float) -> None:
    """Refuse a start that both clocks place outside the flight of the node's records.

    Either alone may be wrong after a restart: the driver's can be reset, and the system's be set.
    """
    path, record_s = files.get_telemetry_path(name), read_min_time(files, [name])
    if not path.exists() or not record_s or driver_s >= record_s:
        return
    if (idle_s := time.time() - path.stat().st_mtime) > end_s + _MAX_OVERRUN_S:
        raise ScenarioError(
            f"{name} has records of an earlier launch, such as a bench test: they end at "
            f"{record_s:.0f} s and are {idle_s:.0f} s old, but get_time() is {driver_s:.0f} s. "
            f"Plan a new mission. If both clocks are wrong instead, touch {path}, and start again"
        )


class _HardwareHost:
    def __init__(
        self, files: RunDirectory, node_id: int, disk: Disk | None, hardware: Hardware
    ) -> None:
        scenario = files.read_scenario()
        plan = msgspec.structs.replace(files.read_plan(), duration_s=scenario.duration_s)
        self._plan, self._end_s = plan, scenario.duration_s + scenario.drain_s
        radio, self._duration_s = scenario.radio, scenario.duration_s
        self._readings = ReadingFilter(plan, scenario.sensor.range_m)
        self._name = name = plan.get_node_name(node_id)
        self._hardware, self._exchange = hardware, hardware.exchange_radio
        if type(hardware).exchange_radio is Hardware.exchange_radio:
            self._exchange = SoftwareTransceiver(
                node_id, plan, hardware, hardware.get_time
            ).exchange
        self._port = RadioPort(plan, msgspec.structs.replace(radio, duplicate=0, reorder=0), "")
        self._history = LineWriter(files.get_history_path(name), use_fsync=True)
        self._telemetry, self._telemetry_s = LineWriter(files.get_telemetry_path(name)), 0.0
        self._poses = None if node_id == TABLET_ID else PoseLog(files, name)
        min_time_s = read_min_time(files, [name])
        self.platform = platform = _HardwarePlatform(
            name, disk, hardware, self._readings, min_time_s, plan.mission_id
        )
        self.node = create_node(node_id, plan, platform, platform.update_time())

    def get_clock_lead(self) -> float:
        """Return the seconds by which the node's time may be ahead of the mission's.

        A clock that went back may have been fast, unless it is a whole mission before the launch.
        """
        offset_s = self.platform.time_offset_s
        return offset_s if self.platform.now - offset_s >= -self._end_s else 0.0

    def run_cycle(self) -> None:
        """History records are durable before the next frame leaves, as the audit requires."""
        node, platform, hardware, port = self.node, self.platform, self._hardware, self._port
        now = platform.update_time()
        # Sensing ends by the driver's time, but the node compares `duration_s` with its own.
        sensing_end_s = self._duration_s + self.get_clock_lead()
        msgspec.structs.force_setattr(self._plan, "duration_s", sensing_end_s)
        if self._poses is not None:
            self._poses.add_pose(now, platform.get_position(), platform.get_flight_state())
            reading = hardware.read_sensor() if now < sensing_end_s else None
            if reading and (sensor_frame := self._readings.filter_frame(reading)):
                self._poses.add_frame(now := platform.update_time(), sensor_frame)
                node.handle_sensor_frame(now, sensor_frame)
        node.poll(platform.update_time())
        while port.has_room() and (send := node.pop_transmission(platform.update_time())):
            port.reserve_slot(send)
            platform.radio_commands.append(send)
        commands: list[RadioCommand] = []
        if self._flush_history():
            commands, platform.radio_commands = platform.radio_commands, []
        events = self._exchange(commands)
        port.add_events(now := platform.update_time(), map(self._readings.filter_event, events))
        while (event := port.pop_event(now)) is not None:
            if isinstance(event, Reception):
                age_s = max(0.0, now - platform.time_offset_s - event.t)
                node.handle_radio_frame(now, event.frame, event.distance_m, age_s)
            else:
                node.handle_send_report(now, event)
        if now >= self._telemetry_s:
            self.write_telemetry()

    def write_telemetry(self, is_running: bool = True) -> None:
        platform = self.platform
        self._flush_history()
        self._telemetry_s = platform.now + TELEMETRY_INTERVAL_S
        record = Telemetry(
            t=platform.now,
            node=self._name,
            boot=platform.boot_id,
            status={**self.node.get_status(), "invalid_readings": self._readings.invalid_count},
            counters=Counters(operations=platform.operation_count),
            history_count=self._history.flushed_count,
            is_running=is_running,
        )
        self._telemetry.lines.append(msgspec.json.encode(record))
        self._telemetry.flush()

    def _flush_history(self) -> bool:
        self._history.lines += self.platform.records
        self.platform.records.clear()
        return self._history.flush()
