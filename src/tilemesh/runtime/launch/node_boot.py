"""The driver loop on a driver's own devices: one boot of a node, within one launch."""

import secrets
from collections.abc import Callable, Mapping
from typing import Any

from msgspec.structs import replace

from tilemesh.nodes.factory import create_node
from tilemesh.nodes.tablet.node import Tablet
from tilemesh.protocol.devices import Devices
from tilemesh.protocol.hardware import FlightPhase
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.radio import QUEUE_FRAMES, RadioCommand
from tilemesh.runtime.driver_readings import ReadingFilter
from tilemesh.runtime.late_launch import is_late_launch
from tilemesh.runtime.launch.beacons import PLANNED_LAUNCH
from tilemesh.runtime.launch.checked_devices import CheckedFlight, CheckedSensor
from tilemesh.runtime.launch.membership import Membership
from tilemesh.runtime.launch.order_watchdog import OrderWatchdog
from tilemesh.runtime.node_files import claim_node_files, open_node_disk
from tilemesh.runtime.node_loop import NodeLoop
from tilemesh.runtime.node_platform import NodePlatform
from tilemesh.runtime.radio_port import RadioPort
from tilemesh.runtime.reported_poses import PoseLog
from tilemesh.runtime.run_directory import RunDirectory


class NodeBoot(NodeLoop):
    """The devices set the limits, so no call blocks the node."""

    def __init__(
        self,
        directory: RunDirectory,
        plan: MissionPlan,
        node_id: int,
        devices: Devices,
        readings: ReadingFilter,
        now: float,
        membership: Membership,
        waited_s: float,
    ) -> None:
        claim_node_files(directory, plan, (node_id,))
        disk = open_node_disk(directory, plan, node_id, use_fsync=True)
        name, seed = plan.get_node_name(node_id), secrets.token_hex()
        position, self._readings = plan.get_start_position(node_id), readings
        platform = NodePlatform(name, seed, disk, position, 0.0, plan.mission_id)
        if membership.launch == PLANNED_LAUNCH and is_late_launch(directory, plan, node_id, now):
            waited_s = max(waited_s, now)
        platform.now, platform.waited_s = max(0.0, now), waited_s
        platform.is_launch_boot = membership.has_launched
        platform.follows_unmeasured_outage = membership.has_unmeasured_outage
        self._poses = None if node_id in plan.tablet_ids else PoseLog(directory, name)
        self._devices: list[CheckedSensor | CheckedFlight] = []
        if devices.flight:
            launch_s = plan.get_launch_time_s(node_id) if self._poses else 0.0
            platform.flight = flight = CheckedFlight(devices.flight, readings, platform, launch_s)
            self._devices.append(flight)
        sensor = None
        if devices.sensor and self._poses:
            end_s = plan.duration_s or 0.0
            sensor = CheckedSensor(devices.sensor, readings, platform, self._poses, end_s)
            self._devices.insert(0, sensor)  # It is the slower one.
        radio = replace(directory.read_scenario().radio, duplicate=0.0, reorder=0.0)
        # One slot is for a launch beacon.
        port = RadioPort(plan, radio, seed, QUEUE_FRAMES - 1, plan.id_limit)
        super().__init__(directory, plan, node_id, create_node, platform, sensor, port, disk, True)
        self.sensor_s = 0.0
        self._get_radio_counters = getattr(devices.radio, "get_counters", dict)
        self._send_broadcast = getattr(devices.radio, "send_broadcast", None)
        self._watchdog: OrderWatchdog | None = None

    def get_time(self) -> float:
        """Return the mission time of the last cycle."""
        return self._platform.now

    def run_cycle(self, read_time: Callable[[], float]) -> list[RadioCommand]:
        platform = self._platform
        platform.now = max(read_time(), platform.now)
        for device in self._devices:
            device.read_device()
        platform.now = now = max(read_time(), platform.now)
        if self._watchdog:
            self._watchdog.record_cycle(now)
        if self._poses is not None:
            self._poses.add_pose(now, platform.get_position(), platform.get_flight_state())
        self.advance(now)
        batch = self.pop_commands()
        return batch.commands if batch else []

    def close(self, has_mission_ended: bool = False) -> None:
        if self._watchdog:
            self._watchdog.stop()
        super().close(has_mission_ended)

    def _create_node(self, now: float) -> None:
        super()._create_node(now)
        if self._has_node and self._send_broadcast and isinstance(self.node, Tablet):
            self._watchdog = OrderWatchdog(self.node.orders, now, self._send_broadcast)

    def land_drone(self) -> None:
        flight, state = self._platform.flight, self._platform.get_flight_state()
        if self._poses and state.phase is FlightPhase.FLYING and not state.has_autopilot:
            flight.land()

    def _check_memory(self, now: float) -> None:
        if self._poses is not None:
            peak_bytes = max(self.counters.peak_memory_bytes, self.node.get_memory_bytes())
            self.counters.peak_memory_bytes = int(peak_bytes)

    def _get_node_status(self) -> Mapping[str, Any]:
        self.set_radio_counters(self._get_radio_counters())
        return {**super()._get_node_status(), "invalid_readings": self._readings.invalid_count}
