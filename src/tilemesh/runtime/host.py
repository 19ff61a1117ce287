"""One boot of one node under the memory and compute limits. Both drivers use it.

The host reads no clock. At each exchange with the transceiver, a driver calls `receive` and
`pop_commands`, and in between `run_until`. Invariants:

- The node runs in cycles: the radio events that had arrived when the cycle began, at most one
  sensor frame, `poll`, and `pop_transmission`. No input can therefore starve another step.
- A call that charges operations blocks the node for their duration. Its history records, its
  radio commands and its flight command wait, and the cycle then continues where it stopped.
- History records reach the writer before the next command leaves.
- A received frame takes room in the transceiver until the node has had a cycle with it.
- A node that exceeds a limit, raises or collides is never called again.
"""

import math
import sqlite3
import traceback
from collections.abc import Callable, Iterable, Mapping
from typing import Any, Final

import msgspec

from tilemesh.nodes.mesh_node import SENSOR_PIXEL_BYTES
from tilemesh.protocol.hardware import Node
from tilemesh.protocol.radio import RadioEvent, Reception
from tilemesh.runtime.disk import SqliteDisk
from tilemesh.runtime.flight_log import LegPublisher, resume_drone
from tilemesh.runtime.line_files import LineWriter
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.node_platform import NodePlatform
from tilemesh.runtime.radio_port import CommandBatch, LimitError, RadioPort
from tilemesh.runtime.records import Counters, Telemetry

TELEMETRY_INTERVAL_S: Final = 2.0
FRAME_OPERATION_COUNT: Final = 5_000
"""Charged for each frame that a node sends or receives."""
_MIN_POLL_INTERVAL_S: Final = 0.001
_START_RETRY_DELAY_S: Final = 1.0


class NodeHost:
    def __init__(
        self,
        mission: Mission,
        node_id: int,
        now: float,
        *,
        seed: str,
        disk: SqliteDisk | None,
        publish: Callable[[bytes], None] = lambda line: None,
        publish_leg: LegPublisher | None = None,
        are_records_durable: bool = False,
        waited_s: float = 0.0,
    ) -> None:
        """`publish` gets each telemetry line, and `publish_leg` replaces `positions.set_leg`.

        `are_records_durable` fsyncs the line files; `waited_s` is `Platform.waited_s`.
        """
        plan, scenario, name = mission.plan, mission.scenario, mission.names[node_id]
        role = plan.get_role(node_id)
        self.node_id = node_id
        self.wake_s = now
        """When `advance` is next due; infinite once the node has been stopped."""
        self.violation: str | None = None
        self.is_closed = False
        self.counters = Counters()
        self.history = LineWriter(mission.directory.get_history_path(name), are_records_durable)
        """The driver decides when to flush it, at the latest with each telemetry record."""
        self._telemetry = LineWriter(
            mission.directory.get_telemetry_path(name), are_records_durable
        )
        self._mission, self._name, self._disk = mission, name, disk
        self._publish = publish
        self._port = RadioPort(plan, scenario.radio, seed)

        self._drone = None
        if role != "tablet":
            self._drone = resume_drone(mission, node_id, now, are_records_durable, publish_leg)
        self._sensor_s = self._collision_s = math.inf
        self._read_flight_times()
        self._sensor_bytes = scenario.sensor.width * scenario.sensor.height * SENSOR_PIXEL_BYTES

        self._has_limits = role != "tablet"
        self._operation_time_s = 1e-6 / plan.compute_mflop_s if self._has_limits else 0.0
        self.blocked_until = now
        self._cycle_start_s: float | None = None
        self._is_poll_due = True
        self._has_polled = False
        self._deadline_s = now
        self.telemetry_s = now

        carrier = self._drone or plan.get_start_position(node_id)
        self._platform = NodePlatform(
            name, seed, disk, carrier, self._operation_time_s, plan.mission_id
        )
        self._platform.now, self._platform.waited_s = now, waited_s
        self._platform.is_launch_boot = role == "tablet" and now == 0  # It awaited the launch.
        self._close_hook: Callable[[bool], None] | None = None
        self._get_time: Callable[[], float] | None = None
        self._has_node = False
        try:
            self._create_node(now)
        except Exception as error:
            self._stop(now, error)

    def run_tablet_hook(self, get_time: Callable[[], float]) -> None:
        """The hook waits for a tablet that cannot read its disk yet."""
        hook, self._get_time = self._mission.options.tablet_hook, get_time
        if hook is not None and not self._has_limits and self.violation is None and self._has_node:
            directory = self._mission.directory.get_node_directory(self._name)
            self._close_hook = hook(self.node, directory, get_time)

    def receive(self, now: float, events: Iterable[RadioEvent]) -> None:
        """Take the transceiver's events at the exchange at `now`."""
        if self.violation is None and self._port.add_events(now, events):
            self.wake_s = min(self.wake_s, max(now, self.blocked_until))

    def pop_commands(self) -> CommandBatch | None:
        """Return what the node has finished for its transceiver since the last exchange."""
        return self._port.pop_batch()

    def set_radio_counters(self, counters: dict[str, Any]) -> None:
        """The driver calls this before `telemetry_s`, and before `shut_down`."""
        for name, value in counters.items():
            setattr(self.counters, name, value)

    def run_until(self, until_s: float) -> None:
        """Do the work that is due before `until_s`."""
        while self.wake_s < until_s:
            self.advance(self.wake_s)

    def advance(self, now: float) -> None:
        """Do the work that is due at `now`, and set `wake_s`."""
        if now >= self._collision_s:  # The fault injector removes the node and its disk.
            self.history.flush()
            self.wake_s = math.inf
            return
        try:
            if now >= self.blocked_until and not self._has_node:
                self._create_node(now)
            if now >= self.blocked_until:
                self._release_output(now)
                self._run_cycle(now)
            if self.telemetry_s <= now:
                self._write_telemetry(now, self._get_node_status())
        except Exception as error:
            self._stop(now, error)
            return
        work_s = self.blocked_until
        if work_s <= now:
            work_s = max(now, min(self._deadline_s, self._sensor_s, self._port.next_event_s))
        self.wake_s = min(work_s, self.telemetry_s)

    def suspend(self, until_s: float) -> None:
        """Do nothing before `until_s`, as a stopped process would."""
        self.blocked_until = max(self.blocked_until, until_s)
        self.wake_s = max(self.wake_s, until_s)

    def shut_down(self, now: float, has_mission_ended: bool = True) -> None:
        """End this boot in order."""
        if self.violation is None:
            self._release_records()
            try:
                self._write_telemetry(now, self._get_node_status(), is_running=False)
            except Exception as error:
                self._stop(now, error)
        self.close(has_mission_ended)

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
        mission, self._platform.now = self._mission, now
        try:
            self.node: Node = mission.node_factory(self.node_id, mission.plan, self._platform, now)
        except sqlite3.Error:
            self.blocked_until = now + _START_RETRY_DELAY_S
            return
        self._has_node = True
        self._finish_call(now)
        if self._get_time is not None:
            self.run_tablet_hook(self._get_time)

    def _get_node_status(self) -> Mapping[str, Any]:
        return self.node.get_status() if self._has_node else {"is_drained": False}

    def _run_cycle(self, now: float) -> None:
        """Continue the cycle until it ends or a call blocks the node."""
        node, port, platform = self.node, self._port, self._platform
        platform.now = now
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
            if self._sensor_s <= self._cycle_start_s and self._handle_sensor_frame(now):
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
        """Deliver the buffered frame, and shed those that were taken while it waited."""
        assert self._drone is not None
        self.node.handle_sensor_frame(now, self._drone.pop_frame(now))
        self._is_poll_due = True
        is_blocked = self._finish_call(now)
        self.counters.sensor_frames += 1
        self.counters.sensor_frames_shed = self._drone.shed_frame_count
        self._read_flight_times()
        return is_blocked

    def _read_flight_times(self) -> None:
        if self._drone is not None:
            self._sensor_s, self._collision_s = self._drone.next_frame_s, self._drone.collision_s

    def _finish_call(self, now: float) -> bool:
        """Apply the limits after a node call, and return whether the node is blocked."""
        platform = self._platform
        if self._has_limits:
            memory_bytes = self.node.get_memory_bytes() + self._port.waiting_bytes
            if self._sensor_s <= now:
                memory_bytes += self._sensor_bytes
            if memory_bytes > self.counters.peak_memory_bytes:
                self._record_peak_memory(memory_bytes)
        if platform.operation_count:
            self.counters.operations += platform.operation_count
            self.blocked_until = now + platform.operation_count * self._operation_time_s
            platform.operation_count = 0
            if self.blocked_until > now:
                return True
        self._release_output(now)
        return False

    def _release_output(self, now: float) -> None:
        platform = self._platform
        if platform.records:
            self._release_records()
        if platform.radio_commands:
            self._port.add_commands(platform.radio_commands)
            platform.radio_commands.clear()
        if platform.flight_command is not None:
            platform.flight_command(now)
            platform.flight_command = None
            self._read_flight_times()

    def _record_peak_memory(self, memory_bytes: int) -> None:
        self.counters.peak_memory_bytes = int(memory_bytes)
        limit = self._mission.plan.memory_bytes
        if memory_bytes > limit:
            raise LimitError(f"used {memory_bytes} bytes of memory; swarm.memory_bytes is {limit}")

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
        self._publish(line)
        # The phase spreads the nodes' records over the interval.
        phase_s = TELEMETRY_INTERVAL_S * self.node_id / len(self._mission.node_ids)
        interval_index = math.floor((now - phase_s) / TELEMETRY_INTERVAL_S + 1e-6) + 1
        self.telemetry_s = interval_index * TELEMETRY_INTERVAL_S + phase_s

    def _stop(self, now: float, error: Exception) -> None:
        reason = str(error)
        if not isinstance(error, LimitError):
            reason = f"raised {error!r}\n{''.join(traceback.format_exception(error))}"
        self.violation = f"{self._name} was stopped at {now:.3f} s: it {reason}"
        self._write_telemetry(now, {}, is_running=False)
        self.close()
