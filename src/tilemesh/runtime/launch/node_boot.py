"""One boot of a node on a driver's devices, within one launch."""

import secrets
from collections.abc import Callable
from contextlib import ExitStack, closing
from typing import Protocol

import msgspec

from tilemesh.nodes.factory import create_node
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import Disk, FlightState, SensorFrame
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.radio import RadioCommand, RadioEvent
from tilemesh.runtime.driver_readings import ReadingFilter
from tilemesh.runtime.host import TELEMETRY_INTERVAL_S
from tilemesh.runtime.line_files import LineWriter
from tilemesh.runtime.node_files import claim_node_files, open_node_disk
from tilemesh.runtime.node_platform import NodePlatform
from tilemesh.runtime.records import Counters, Telemetry
from tilemesh.runtime.reported_poses import PoseLog
from tilemesh.runtime.run_directory import RunDirectory


class Devices(Protocol):
    """The part of `hardware.Hardware` that every driver has, with a transceiver."""

    def get_time(self) -> float: ...

    def read_sensor(self) -> SensorFrame | None: ...

    def get_position(self) -> Vector: ...

    def get_flight_state(self) -> FlightState: ...

    def set_waypoint(self, position: Vector, yaw_rad: float) -> None: ...

    def land(self) -> None: ...

    def exchange_radio(self, commands: list[RadioCommand]) -> list[RadioEvent]: ...


class _DevicePlatform(NodePlatform):
    def __init__(
        self,
        name: str,
        disk: Disk | None,
        devices: Devices,
        readings: ReadingFilter,
        mission_id: str,
    ) -> None:
        self._devices, self._readings = devices, readings
        super().__init__(name, secrets.token_hex(), disk, self.get_position(), 0.0, mission_id)

    def get_position(self) -> Vector:
        return self._readings.filter_position(self._devices.get_position())

    def get_flight_state(self) -> FlightState:
        return self._readings.filter_state(self._devices.get_flight_state())

    def set_waypoint(self, position: Vector, yaw_rad: float) -> None:
        self._devices.set_waypoint(position, yaw_rad)

    def land(self) -> None:
        self._devices.land()


class NodeBoot:
    def __init__(
        self,
        directory: RunDirectory,
        plan: MissionPlan,
        node_id: int,
        devices: Devices,
        readings: ReadingFilter,
        read_time: Callable[[], float],
        is_launch_boot: bool,
        waited_s: float,
        stack: ExitStack,
    ) -> None:
        """`stack` closes the disk. `read_time` returns the mission time."""
        claim_node_files(directory, plan, (node_id,))
        if disk := open_node_disk(directory, plan, node_id, use_fsync=True):
            stack.enter_context(closing(disk))
        self._name = name = plan.get_node_name(node_id)
        self._plan, self._devices, self._readings = plan, devices, readings
        self._read_time = read_time
        self._history = LineWriter(directory.get_history_path(name), use_fsync=True)
        self._telemetry, self._telemetry_at = LineWriter(directory.get_telemetry_path(name)), 0.0
        self._poses = None if node_id in plan.tablet_ids else PoseLog(directory, name)
        self.platform = _DevicePlatform(name, disk, devices, readings, plan.mission_id)
        self.platform.is_launch_boot, self.platform.waited_s = is_launch_boot, waited_s
        self.node = create_node(node_id, plan, self.platform, self.update_time())

    def update_time(self) -> float:
        self.platform.now = max(self.platform.now, self._read_time())
        return self.platform.now

    def poll(self) -> None:
        platform, now = self.platform, self.update_time()
        if self._poses is not None:
            self._poses.add_pose(now, platform.get_position(), platform.get_flight_state())
            reading = self._devices.read_sensor() if now < (self._plan.duration_s or 0) else None
            if reading and (sensor_frame := self._readings.filter_frame(reading)):
                self._poses.add_frame(now := self.update_time(), sensor_frame)
                self.node.handle_sensor_frame(now, sensor_frame)
        self.node.poll(self.update_time())
        if platform.now >= self._telemetry_at:
            self.write_telemetry()

    def pop_commands(self) -> list[RadioCommand]:
        """History records are durable before the next frame leaves, as the audit requires."""
        commands: list[RadioCommand] = []
        if self._flush_history():
            commands, self.platform.radio_commands = self.platform.radio_commands, []
        return commands

    def write_telemetry(self, is_running: bool = True) -> None:
        platform = self.platform
        self._flush_history()
        self._telemetry_at = platform.now + TELEMETRY_INTERVAL_S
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
