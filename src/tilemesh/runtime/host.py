"""One boot of one node under the radio, memory and compute limits. Both drivers use it.

The host reads no clock. A driver calls `advance` at `wake_s`, and `receive` for each frame
that is addressed to the node or, on the shared channel, `handle_radio_event`. Invariants:

- The node runs in cycles: the radio frames that had arrived when the cycle began, at most one
  sensor frame, `poll`, and `pop_transmission`. No input can therefore starve another step.
- A call that charges operations blocks the node for their duration. Its history records, its
  retune, its flight command and its frame wait, and the cycle then continues where it stopped.
- History records reach the writer before the next frame leaves.
- A node that exceeds a limit, raises or collides is never called again.
"""

import math
import random
import traceback
from collections.abc import Callable
from heapq import heappop, heappush
from typing import Any, Final

import msgspec

from tilemesh.protocol.hardware import BROADCAST, ClassBytes, Node, SendResult, Transmission
from tilemesh.runtime.disk import SqliteDisk
from tilemesh.runtime.flight_log import resume_drone
from tilemesh.runtime.line_files import LineWriter
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.node_platform import NodePlatform
from tilemesh.runtime.radio_budget import RadioBudget
from tilemesh.runtime.records import Counters, Telemetry
from tilemesh.world.radio.links import LossProcess
from tilemesh.world.radio.transceiver import (
    RadioCommand,
    RadioEvent,
    ReceptionStatus,
    Send,
    SendEnd,
    Tune,
)

RECEIVE_BUFFER_FRAMES: Final = 64
"""Radio frames that wait for a computing or paused node."""
TELEMETRY_INTERVAL_S: Final = 2.0
MAX_REORDER_DELAY_S: Final = 0.25
"""Duplicates and reordered frames are delayed by a uniform draw up to this."""
SIGNAL_NOISE_M: Final = 3.0
"""Sigma of the noise on the radio distance that a node learns with each frame."""
_SENSOR_PIXEL_BYTES: Final = 7
_MIN_POLL_INTERVAL_S: Final = 0.001

Transmitter = Callable[[int, float, Transmission], None]
"""(sender, mission time at which the sending ended, transmission to named recipients)."""


class LimitError(Exception):
    """A node exceeded a limit."""


class NodeHost:
    def __init__(
        self,
        mission: Mission,
        node_id: int,
        now: float,
        *,
        seed: str,
        disk: SqliteDisk | None,
        transmit: Transmitter,
        submit_command: Callable[[int, RadioCommand], None],
        publish: Callable[[bytes], None] = lambda line: None,
        is_history_durable: bool = False,
    ) -> None:
        """Frames leave through `submit_command` on the shared channel, else through `transmit`.

        `publish` gets each telemetry line. `is_history_durable` fsyncs the history.
        """
        plan, scenario, name = mission.plan, mission.scenario, mission.names[node_id]
        role = plan.get_role(node_id)
        self.node_id = node_id
        self.wake_s = now
        """When `advance` is next due; infinite once the node has been stopped."""
        self.violation: str | None = None
        self.counters = Counters()
        self.history = LineWriter(mission.directory.get_history_path(name), is_history_durable)
        """The driver decides when to flush it, at the latest with each telemetry record."""
        self._telemetry = LineWriter(mission.directory.get_telemetry_path(name))
        self._mission, self._name, self._disk = mission, name, disk
        self._transmit, self._submit_command, self._publish = transmit, submit_command, publish

        self._radio = scenario.radio
        self._budget = RadioBudget(plan.radio)
        self._get_link = mission.links.get_link
        self._draw_normal = random.Random(f"{seed}/signal").gauss
        self._random = random.Random(f"{seed}/radio")
        self._draw_loss = LossProcess(scenario.radio.burst_frames, self._random).draw_loss
        self._arrivals: list[tuple[float, int, bytes, float]] = []
        """A heap of (arrival time, sequence number, frame, signal strength)."""
        self._last_arrival_s = now
        self._outgoing: Transmission | None = None
        self._outgoing_s = math.inf
        """When the outgoing frame has been sent, if known, or when its deferral ends."""
        self._is_deferred = False

        self._drone = (
            None if role == "tablet" else resume_drone(mission, node_id, now, is_history_durable)
        )
        self._sensor_s = self._collision_s = math.inf
        self._read_flight_times()
        self._sensor_bytes = scenario.sensor.width * scenario.sensor.height * _SENSOR_PIXEL_BYTES

        self._has_limits = role != "tablet"
        self._operation_time_s = 1e-6 / plan.compute_mflop_s if self._has_limits else 0.0
        self._blocked_until = now
        self._cycle_start_s: float | None = None
        self._is_poll_due = True
        self._has_polled = False
        self._deadline_s = now
        self._telemetry_s = now

        carrier = self._drone or plan.entrance
        self._platform = NodePlatform(name, seed, disk, carrier, self._operation_time_s)
        self._platform.now = now
        self._close_hook: Callable[[bool], None] | None = None
        try:
            self.node: Node = mission.node_factory(node_id, plan, self._platform, now)
            self._finish_call(now)
        except Exception as error:
            self._stop(now, error)

    def run_tablet_hook(self, get_time: Callable[[], float]) -> None:
        hook = self._mission.options.tablet_hook
        if hook is not None and not self._has_limits and self.violation is None:
            directory = self._mission.directory.get_node_directory(self._name)
            self._close_hook = hook(self.node, directory, get_time)

    def receive(
        self, now: float, sender: int, sent_s: float, frame: bytes, class_bytes: ClassBytes
    ) -> None:
        """Pass a frame, whose sending ended at `sent_s`, through the link and the radio."""
        distance_m, loss = self._get_link(sent_s, sender, self.node_id)
        if loss is None or self.violation is not None:
            return
        arrival_s = self._budget.reserve_receive(now, sender, sent_s, len(frame), class_bytes)
        if arrival_s is None:
            self.counters.frames_dropped += 1
            return
        if self._draw_loss(sender, loss):
            self.counters.frames_lost += 1
            return
        self._last_arrival_s = max(arrival_s, now, self._last_arrival_s)
        self._accept_frame(self._last_arrival_s, frame, distance_m)

    def handle_radio_event(self, event: RadioEvent) -> None:
        """Apply an event of the shared channel. The budget then only records air time."""
        if self.violation is not None:
            return
        counters = self.counters
        if isinstance(event, SendEnd):
            self._end_transmission(event)
        elif event.status is ReceptionStatus.COLLIDED:
            counters.frames_collided += 1
        elif event.status is ReceptionStatus.MISSED:
            counters.frames_missed += 1
        else:
            t, frame = event.t, event.frame
            self._budget.reserve_receive(t, event.sender, t, len(frame), event.class_bytes)
            if event.status is ReceptionStatus.LOST:
                counters.frames_lost += 1
            else:
                self._accept_frame(t, frame, event.distance_m)

    def advance(self, now: float) -> None:
        """Do the work that is due at `now`, and set `wake_s`."""
        if now >= self._collision_s:  # The fault injector removes the node and its disk.
            self.history.flush()
            self.wake_s = math.inf
            return
        is_running = now >= self._blocked_until
        if is_running:
            self._release_output(now)
        if self._outgoing is not None and self._outgoing_s <= now:
            if self._is_deferred:
                self._start_sending(now, self._outgoing)
            else:
                self._transmit_frame(self._outgoing)
        try:
            if is_running:
                self._run_cycle(now)
            if self._telemetry_s <= now:
                self._write_telemetry(now, self.node.get_status())
        except Exception as error:
            self._stop(now, error)
            return
        if self._blocked_until > now:
            work_s = self._blocked_until
        else:
            work_s = self._deadline_s if self._outgoing is None else math.inf
            work_s = min(work_s, self._sensor_s, self._arrivals[0][0] if self._arrivals else work_s)
        self.wake_s = min(work_s, self._outgoing_s, self._telemetry_s)

    def suspend(self, until_s: float) -> None:
        """Do nothing before `until_s`, as a stopped process would."""
        self._blocked_until = max(self._blocked_until, until_s)
        self.wake_s = max(self.wake_s, until_s)

    def shut_down(self, now: float) -> None:
        """End this boot at the end of the mission."""
        if self.violation is None:
            self._release_records()
            try:
                self._write_telemetry(now, self.node.get_status())
            except Exception as error:
                self._stop(now, error)
        self.close(has_mission_ended=True)

    def close(self, has_mission_ended: bool = False) -> None:
        """End this boot as a crash does: unsynced writes and waiting output are lost."""
        self.history.flush()
        self.wake_s = math.inf
        if self._close_hook is not None:
            self._close_hook(has_mission_ended)
        if self._disk is not None:
            self._disk.close()
        self._close_hook = self._disk = None

    def _accept_frame(self, arrival_s: float, frame: bytes, distance_m: float) -> None:
        radio, draw = self._radio, self._random.random
        if radio.duplicate and draw() < radio.duplicate:
            self._enqueue_frame(arrival_s + draw() * MAX_REORDER_DELAY_S, frame, distance_m)
        if radio.reorder and draw() < radio.reorder:
            arrival_s += draw() * MAX_REORDER_DELAY_S
        self._enqueue_frame(arrival_s, frame, distance_m)

    def _enqueue_frame(self, arrival_s: float, frame: bytes, distance_m: float) -> None:
        if arrival_s < self._blocked_until and len(self._arrivals) >= RECEIVE_BUFFER_FRAMES:
            self.counters.frames_overflowed += 1
            return
        self.counters.frames_received += 1
        measured_m = self._draw_normal(distance_m, SIGNAL_NOISE_M)
        heappush(self._arrivals, (arrival_s, self.counters.frames_received, frame, measured_m))
        self.wake_s = min(self.wake_s, max(arrival_s, self._blocked_until))

    def _run_cycle(self, now: float) -> None:
        """Continue the cycle until it ends or a call blocks the node."""
        node, arrivals = self.node, self._arrivals
        self._platform.now = now
        if self._cycle_start_s is None:
            self._cycle_start_s = now
        if not self._has_polled:
            while arrivals and arrivals[0][0] <= self._cycle_start_s:
                arrival_s, _, frame, distance_m = heappop(arrivals)
                node.handle_radio_frame(now, frame, distance_m, now - arrival_s)
                self._is_poll_due = True
                if self._finish_call(now):
                    return
            if self._sensor_s <= self._cycle_start_s and self._handle_sensor_frame(now):
                return
            if self._is_poll_due or (self._outgoing is None and self._deadline_s <= now):
                node.poll(now)
                self._is_poll_due, self._has_polled = False, True
                if self._finish_call(now):
                    return
        if self._outgoing is None:
            self._pop_transmission(now)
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

    def _pop_transmission(self, now: float) -> None:
        transmission = self.node.pop_transmission(now)
        if transmission is None:
            platform = self._platform
            if (
                platform.operation_count
                or platform.records
                or platform.tuning
                or platform.flight_command
            ):
                self._finish_call(now)
            return
        self._check_transmission(transmission)
        self._outgoing, self._platform.send_result = transmission, SendResult.PENDING
        if self._finish_call(now):
            self._outgoing_s, self._is_deferred = self._blocked_until, True
        else:
            self._start_sending(now, transmission)

    def _check_transmission(self, transmission: Transmission) -> None:
        recipients, frame, _, channel, backoff = transmission
        if len(frame) > self._radio.frame_bytes:
            raise LimitError(
                f"sent a frame of {len(frame)} bytes; "
                f"radio.frame_bytes is {self._radio.frame_bytes}"
            )
        for recipient in () if recipients == BROADCAST else recipients:
            if recipient not in self._mission.node_ids:
                raise LimitError(f"addressed a frame to node {recipient}, which does not exist")
        if channel is not None:
            self._check_channel(channel)
        if backoff is None:
            if not frame:
                raise LimitError("sent an empty frame without a backoff")
        elif not backoff.windows_s or min(backoff.delay_s, *backoff.windows_s) < 0:
            raise LimitError(f"used {backoff}, which needs a window and no negative time")

    def _check_channel(self, channel: int) -> None:
        channel_count = self._mission.plan.radio.channels
        if not 0 <= channel < channel_count:
            raise LimitError(f"used channel {channel}; the channels are 0 to {channel_count - 1}")

    def _start_sending(self, now: float, transmission: Transmission) -> None:
        self._is_deferred = False
        if self._radio.shared_channel:
            self._outgoing_s = math.inf
            self._submit_command(self.node_id, Send(now, transmission))
        else:
            self._outgoing_s = self._charge_sending(now, transmission)

    def _charge_sending(self, start_s: float, transmission: Transmission) -> float:
        self.counters.frames_sent += 1
        return self._budget.reserve_send(start_s, len(transmission.frame), transmission.class_bytes)

    def _transmit_frame(self, transmission: Transmission) -> None:
        if transmission.recipients == BROADCAST:
            recipients = self._mission.links.list_candidates(self._outgoing_s, self.node_id)
            if self._mission.remote_steered_ids:  # Each receiver checks its own range.
                recipients = self._mission.remote_steered_ids.union(recipients)
            transmission = transmission._replace(recipients=tuple(recipients))
        self._transmit(self.node_id, self._outgoing_s, transmission)
        self._outgoing, self._outgoing_s = None, math.inf
        self._platform.send_result = SendResult.SENT

    def _end_transmission(self, event: SendEnd) -> None:
        assert self._outgoing is not None
        if event.result is SendResult.SENT and self._outgoing.frame:
            air_time_s = self._budget.compute_air_time(len(self._outgoing.frame))
            self._charge_sending(event.t - air_time_s, self._outgoing)
        self.counters.frames_delayed += event.delay_s > 0
        self._outgoing, self._platform.send_result = None, event.result
        self.wake_s = min(self.wake_s, max(event.t, self._blocked_until))

    def _finish_call(self, now: float) -> bool:
        """Apply the limits after a node call, and return whether the node is blocked."""
        platform = self._platform
        if self._has_limits:
            memory_bytes = self.node.get_memory_bytes()
            if self._arrivals:
                frame_count = min(len(self._arrivals), RECEIVE_BUFFER_FRAMES)
                memory_bytes += frame_count * self._radio.frame_bytes
            if self._sensor_s <= now:
                memory_bytes += self._sensor_bytes
            if memory_bytes > self.counters.peak_memory_bytes:
                self._record_peak_memory(memory_bytes)
        if platform.tuning is not None:
            self._check_channel(platform.tuning[0])
        if platform.operation_count:
            self.counters.operations += platform.operation_count
            self._blocked_until = now + platform.operation_count * self._operation_time_s
            platform.operation_count = 0
            if self._blocked_until > now:
                return True
        self._release_output(now)
        return False

    def _release_output(self, now: float) -> None:
        platform = self._platform
        if platform.records:
            self._release_records()
        if platform.tuning is not None:
            if self._radio.shared_channel:
                self._submit_command(self.node_id, Tune(now, *platform.tuning))
            platform.tuning = None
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

    def _write_telemetry(self, now: float, status: Any) -> None:
        self._budget.update_counters(now, self.counters)
        if self._disk is not None:
            self.counters.flash_bytes = max(self.counters.flash_bytes, self._disk.measure_size())
        record = Telemetry(
            t=round(now, 6),
            node=self._name,
            boot=self._platform.boot_id,
            status=dict(status),
            counters=self.counters,
            violation=self.violation,
        )
        line = msgspec.json.encode(record)
        self.history.flush()
        self._telemetry.lines.append(line)
        self._telemetry.flush()
        self._publish(line)
        # The phase spreads the nodes' records over the interval.
        phase_s = TELEMETRY_INTERVAL_S * self.node_id / len(self._mission.node_ids)
        interval_index = math.floor((now - phase_s) / TELEMETRY_INTERVAL_S + 1e-6) + 1
        self._telemetry_s = interval_index * TELEMETRY_INTERVAL_S + phase_s

    def _stop(self, now: float, error: Exception) -> None:
        reason = str(error)
        if not isinstance(error, LimitError):
            reason = f"raised {error!r}\n{''.join(traceback.format_exception(error))}"
        self.violation = f"{self._name} was stopped at {now:.3f} s: it {reason}"
        self._write_telemetry(now, {})
        self.close()
