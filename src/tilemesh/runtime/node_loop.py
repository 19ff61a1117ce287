"""The driver loop: one boot of one node, on simulated or on real devices.

The loop reads no clock. At each exchange with the radio, a driver calls `receive` and
`pop_commands`, and in between `advance`. Invariants:

- The node runs in cycles: the radio events that had arrived when the cycle began, at most one
  sensor frame, `poll`, and `pop_transmission`. No input can therefore starve another step.
- A call that charges operations blocks the node for their duration. Its history records, its
  radio commands and its flight command wait, and the cycle then continues where it stopped.
- A drone's history records are written before its next command leaves.
- A received frame takes room in the transceiver until the node has had a cycle with it.
"""

import math
import sqlite3
from collections.abc import Callable, Iterable, Mapping
from typing import Any, Final

import msgspec

from tilemesh.protocol.devices import Sensor
from tilemesh.protocol.hardware import Node
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.radio import RadioEvent, Reception
from tilemesh.runtime.disk import SqliteDisk
from tilemesh.runtime.line_files import LineWriter
from tilemesh.runtime.node_platform import NodePlatform
from tilemesh.runtime.options import NodeFactory, TabletHook
from tilemesh.runtime.radio_port import CommandBatch, RadioPort
from tilemesh.runtime.records import Counters, Telemetry
from tilemesh.runtime.run_directory import RunDirectory

TELEMETRY_INTERVAL_S: Final = 2.0
FRAME_OPERATION_COUNT: Final = 5_000
"""Charged for each frame that a node sends or receives."""
_MIN_POLL_INTERVAL_S: Final = 0.001
_START_RETRY_DELAY_S: Final = 1.0


class NodeLoop:
    """It enforces no limit of memory, and an error of the node reaches the caller."""

    def __init__(
        self,
        directory: RunDirectory,
        plan: MissionPlan,
        node_id: int,
        node_factory: NodeFactory,
        platform: NodePlatform,
        sensor: Sensor | None,
        port: RadioPort,
        disk: SqliteDisk | None,
        are_records_durable: bool,
    ) -> None:
        """The node boots at `platform.now`. `are_records_durable` fsyncs the line files."""
        now, name = platform.now, plan.get_node_name(node_id)
        self.node_id = node_id
        self.wake_s = now
        """When `advance` is next due; infinite once the node has been stopped."""
        self.sensor_s = math.inf
        """From when the loop reads the sensor. The driver sets it."""
        self.blocked_until = self.telemetry_s = self._deadline_s = now
        self.violation: str | None = None
        self.is_closed = False
        self.counters = Counters()
        self.history = LineWriter(directory.get_history_path(name), are_records_durable)
        """It is flushed with each exchange, and with each telemetry record."""
        self._telemetry = LineWriter(directory.get_telemetry_path(name), are_records_durable)
        self._directory, self._plan, self._name = directory, plan, name
        self._is_tablet = node_id in plan.tablet_ids
        self._node_factory, self._platform = node_factory, platform
        self._sensor, self._port, self._disk = sensor, port, disk
        self._cycle_start_s: float | None = None
        self._is_poll_due, self._has_polled, self._has_node = True, False, False
        self._pending_hook: tuple[TabletHook, Callable[[], float]] | None = None
        self._close_hook: Callable[[bool], None] | None = None

    def start_hook(self, hook: TabletHook, get_time: Callable[[], float]) -> None:
        """The hook waits for a tablet that cannot read its disk yet."""
        self._pending_hook = None if self._has_node else (hook, get_time)
        if self._has_node and self.violation is None:
            directory = self._directory.get_node_directory(self._name)
            self._close_hook = hook(self.node, directory, get_time)

    def receive(self, now: float, events: Iterable[RadioEvent]) -> None:
        """Take the transceiver's events at the exchange at `now`."""
        if self.violation is None and self._port.add_events(now, events):
            self.wake_s = min(self.wake_s, max(now, self.blocked_until))

    def pop_commands(self) -> CommandBatch | None:
        """Return what the node has finished for its transceiver since the last exchange.

        A drone's frames wait until its history is on disk, as the audit requires. A tablet records
        only reads, of which no frame tells, and its frames carry the order to land.
        """
        may_send = self.history.flush() or self._is_tablet
        return self._port.pop_batch() if may_send else None

    def set_radio_counters(self, counters: dict[str, Any]) -> None:
        """The driver calls this before `telemetry_s`, and before the last record."""
        for name, value in counters.items():
            setattr(self.counters, name, value)

    def advance(self, now: float) -> None:
        """Do the work that is due at `now`, and set `wake_s`."""
        if now >= self.blocked_until and not self._has_node:
            self._create_node(now)
        if now >= self.blocked_until:
            self._platform.now = now
            self._release_output()
            self._run_cycle(now)
        if self.telemetry_s <= now:
            self._write_telemetry(now, self._get_node_status())
        work_s = self.blocked_until
        if work_s <= now:
            work_s = max(now, min(self._deadline_s, self.sensor_s, self._port.next_event_s))
        self.wake_s = min(work_s, self.telemetry_s)

    def write_last_telemetry(self, now: float, is_running: bool = False) -> None:
        """End this boot's records in order."""
        self._release_records()
        self._write_telemetry(now, self._get_node_status(), is_running)

    def close(self, has_mission_ended: bool = False) -> None:
        """End this boot as a crash does: unsynced writes and waiting output are lost."""
        self.history.flush()
        self.wake_s, self.is_closed = math.inf, True
        if self._close_hook is not None:
            self._close_hook(has_mission_ended)
        if self._disk is not None:
            self._disk.close()
        self._close_hook = self._disk = None

    def _create_node(self, now: float) -> None:
        """If the node cannot read its disk, the next attempt follows a delay."""
        self._platform.now = now
        try:
            self.node: Node = self._node_factory(self.node_id, self._plan, self._platform, now)
        except sqlite3.Error:
            self.blocked_until = now + _START_RETRY_DELAY_S
            return
        self._has_node = True
        self._finish_call(now)
        if self._pending_hook is not None:
            self.start_hook(*self._pending_hook)

    def _get_node_status(self) -> Mapping[str, Any]:
        return self.node.get_status() if self._has_node else {"is_drained": False}

    def _run_cycle(self, now: float) -> None:
        """Continue the cycle until it ends or a call blocks the node."""
        node, port, platform = self.node, self._port, self._platform
        if self._cycle_start_s is None:
            self._cycle_start_s = now
        if not self._has_polled:
            while (event := port.pop_event(self._cycle_start_s)) is not None:
                self._is_poll_due = True
                if isinstance(event, Reception):
                    platform.operation_count += FRAME_OPERATION_COUNT
                    age_s = max(0.0, now - event.t)  # The air's host may be ahead of this one.
                    node.handle_radio_frame(now, event.frame, event.distance_m, age_s)
                    if self._finish_call(now):
                        return
                else:
                    node.handle_send_report(now, event)
            if self.sensor_s <= self._cycle_start_s and self._handle_sensor_frame(now):
                return
            if self._is_poll_due or self._deadline_s <= now:
                node.poll(now)
                self._is_poll_due, self._has_polled = False, True
                if self._finish_call(now):
                    return
        while port.has_room() and (send := node.pop_transmission(now)) is not None:
            port.reserve_slot(send)
            platform.radio_commands.append(send)
            platform.operation_count += FRAME_OPERATION_COUNT
        if platform.has_output():
            self._finish_call(now)
        earliest_s = now + _MIN_POLL_INTERVAL_S if self._has_polled else now
        self._deadline_s = max(node.get_deadline(), earliest_s)
        self._cycle_start_s, self._has_polled = None, False

    def _handle_sensor_frame(self, now: float) -> bool:
        """Return whether the node is blocked."""
        self._is_poll_due = True
        if self._sensor is None or (frame := self._sensor.read_sensor()) is None:
            return False
        self.node.handle_sensor_frame(now, frame)
        is_blocked = self._finish_call(now)
        self.counters.sensor_frames += 1
        self._handle_device_change()
        return is_blocked

    def _finish_call(self, now: float) -> bool:
        """Apply the limits after a node call, and return whether the node is blocked."""
        platform = self._platform
        self._check_memory(now)
        if platform.operation_count:
            self.counters.operations += platform.operation_count
            self.blocked_until = now + platform.operation_count * platform.operation_time_s
            platform.operation_count = 0
            if self.blocked_until > now:
                return True
        self._release_output()
        return False

    def _release_output(self) -> None:
        platform = self._platform
        if platform.records:
            self._release_records()
        if platform.radio_commands:
            self._port.add_commands(platform.radio_commands)
            platform.radio_commands.clear()
        if platform.flight_command is not None:
            platform.flight_command()
            platform.flight_command = None
            self._handle_device_change()

    def _release_records(self) -> None:
        self.history.lines += self._platform.records
        self._platform.records.clear()

    def _write_telemetry(self, now: float, status: Any, is_running: bool = True) -> None:
        self.history.flush()
        if self._disk is not None:
            self.counters.flash_bytes = max(self.counters.flash_bytes, self._disk.measure_size())
        record = Telemetry(
            t=round(now, 6),
            node=self._name,
            boot=self._platform.boot_id,
            status=dict(status),
            counters=self.counters,
            violation=self.violation,
            history_count=self.history.flushed_count,
            is_running=is_running,
        )
        line = msgspec.json.encode(record)
        self._telemetry.lines.append(line)
        self._telemetry.flush()
        self._publish_telemetry(line)
        # The phase spreads the nodes' records over the interval.
        phase_s = TELEMETRY_INTERVAL_S * self.node_id / len(self._plan.node_ids)
        interval_index = math.floor((now - phase_s) / TELEMETRY_INTERVAL_S + 1e-6) + 1
        self.telemetry_s = interval_index * TELEMETRY_INTERVAL_S + phase_s

    def _check_memory(self, now: float) -> None:
        """Follows each call of the node."""

    def _handle_device_change(self) -> None:
        """Follows each sensor frame and each flight command."""

    def _publish_telemetry(self, line: bytes) -> None:
        """Follows each telemetry record."""
