"""Runs the transceiver's kernels on the host, for a radio that only sends and receives frames.

A host is too slow to sense a carrier, so they run as on radios with a budget each: they pace frames
to the plan's bit rate, send bursts, acknowledge, grant turns and retry. The radio itself backs off.

An acknowledgement that a radio addresses to itself announces its channel to a `FrameAdapter`.
"""

import secrets
from collections import Counter, deque
from collections.abc import Callable
from typing import Any, Final, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from tilemesh.kernels import compile_inner_kernel, compile_kernel
from tilemesh.network.transceiver import headers
from tilemesh.network.transceiver.commands import (
    COMMAND,
    OUTCOMES,
    apply_command,
    create_transceivers,
    encode_command,
)
from tilemesh.network.transceiver.firmware import run_transceiver
from tilemesh.network.transceiver.headers import Packet
from tilemesh.network.transceiver.phy import (
    CARRIER,
    MAX_BACKLOG_FRAMES,
    OUTGOING_COUNT,
    RADIO,
    SIGNAL,
    Records,
)
from tilemesh.network.transceiver.state import (
    ACK,
    MIN_UNIT_BYTES,
    PROBE,
    RECEPTION,
    Transceivers,
    Tuning,
)
from tilemesh.protocol.frame_radio import BROADCAST, FrameRadio, ReceivedFrame, Transmission
from tilemesh.protocol.mission import FRAME_OVERHEAD_BYTES, MissionPlan, RadioSpec
from tilemesh.protocol.radio import (
    EVERY_NODE,
    QUEUE_FRAMES,
    ClassBytes,
    RadioCommand,
    RadioEvent,
    Reception,
    ResetPeer,
    Send,
    SendReport,
    Tune,
)
from tilemesh.runtime.launch.clock import MonotonicClock
from tilemesh.scenario.errors import ScenarioError

_INTERVAL_S: Final = 0.02
_MIN_FRAME_TIME_S: Final = (MIN_UNIT_BYTES + FRAME_OVERHEAD_BYTES) / RadioSpec().bytes_per_s
"""The unit of the timeouts. A host answers no sooner on a faster radio."""
_TUNING: Final = Tuning(ack_margin=8.0)
"""A peer's host may be computing when a frame arrives."""
_MAX_STEP_COUNT: Final = 64
_NO_COMMANDS: Final = np.zeros(0, COMMAND)


class _HostPhy(NamedTuple):
    """It has one radio. The kernels get each id XOR this node's, so that this node is 0."""

    is_shared: bool
    byte_time_s: float
    radios: Records
    outgoing: Records
    arrivals: Records
    carriers: Records
    carrier_counts: NDArray[np.int64]

    @staticmethod
    @compile_inner_kernel
    def sense_carrier(channel: Any, node: int, now: float, duration_s: float) -> bool:
        return False


def _create_state(radio: RadioSpec) -> tuple[_HostPhy, Transceivers]:
    phy = _HostPhy(
        False,
        1 / radio.bytes_per_s,
        np.zeros(1, RADIO),
        np.zeros((1, OUTGOING_COUNT), SIGNAL),
        np.zeros((1, 1), SIGNAL),
        np.zeros((1, 1), CARRIER),
        np.zeros(1, np.int64),
    )
    frame_time_s = (radio.frame_bytes + FRAME_OVERHEAD_BYTES) * phy.byte_time_s
    frame_time_s = max(frame_time_s, _MIN_FRAME_TIME_S)
    return phy, create_transceivers(1, headers.ID_LIMIT, _INTERVAL_S, frame_time_s, _TUNING)


@compile_kernel
def _run_step(phy: _HostPhy, units: Transceivers, commands: Records, now: float) -> float:
    """Return the time of the next timer."""
    units.event_count[0] = 0
    for command in commands:
        apply_command(phy, units, command, now)
    return run_transceiver(phy, units, 0, now)


def load_transceiver_kernels() -> None:
    _run_step(*_create_state(RadioSpec()), _NO_COMMANDS, 0.0)


class SoftwareTransceiver:
    interval_s: Final = _INTERVAL_S

    def __init__(
        self,
        node_id: int,
        plan: MissionPlan,
        radio: FrameRadio,
        get_time: Callable[[], float],
        has_channels: bool = True,
    ) -> None:
        """Without `has_channels`, all nodes hear one channel, so a broadcast is sent once."""
        if len(plan.node_ids) > headers.ID_LIMIT:
            raise ScenarioError(f"a plain radio's link header allows {headers.ID_LIMIT} nodes")
        load_transceiver_kernels()
        self._node_id, self._plan, self._radio = node_id, plan, radio
        self._clock, self._has_channels = MonotonicClock(get_time), has_channels
        self._phy, self._units = _create_state(plan.radio)
        self._state = self._phy.radios[0]
        self._state["random_state"] = secrets.randbits(64)
        self._channels = [0] * headers.ID_LIMIT
        """By node id, where it listens."""
        self._sends: dict[int, Send] = {}
        """By frame id. A broadcast's mask has the channels that remain."""
        self._frame_count, self._timer_at = 0, 0.0
        self._outgoing: deque[tuple[float, Transmission]] = deque()
        self._events: list[RadioEvent] = []
        self._sent_count = self._received_count = self._received_bytes = 0
        self._sent_bytes: Counter[str] = Counter()

    @property
    def has_received(self) -> bool:
        return self._received_count > 0

    def get_counters(self) -> dict[str, Any]:
        """Return fields of `runtime.records.Counters`. A receiver cannot tell the classes apart."""
        return {
            "frames_sent": self._sent_count,
            "frames_received": self._received_count,
            "sent_bytes": dict(self._sent_bytes),
            "received_bytes": {"link": self._received_bytes},
        }

    def exchange_radio(self, commands: list[RadioCommand]) -> list[RadioEvent]:
        return self.run_interval(commands, 0)

    def run_interval(self, commands: list[RadioCommand], held_count: int) -> list[RadioEvent]:
        """`held_count` earlier frames still wait for the node."""
        self._units.states["held_count"][0] = min(held_count, QUEUE_FRAMES)
        words = [word for command in commands for word in self._encode_command(command)]
        now = self._read_time()
        end_at = now + _INTERVAL_S
        if words:
            self._run_kernels(now, np.array(words, np.int64).view(COMMAND))
        for _ in range(_MAX_STEP_COUNT):
            while self._outgoing and self._outgoing[0][0] <= now:
                self._send_next_frame()
            if now >= end_at or len(self._events) >= QUEUE_FRAMES:
                break
            wake_at = min(
                end_at, self._timer_at, self._outgoing[0][0] if self._outgoing else end_at
            )
            received = self._radio.receive_frame(max(wake_at - self._read_time(), 1e-6))
            now = self._read_time()
            if received is not None:
                self._handle_frame(now, received)
            if self._timer_at <= now:
                self._run_kernels(now)
        events, self._events = self._events, []
        return events

    def _send_next_frame(self) -> None:
        _, transmission = self._outgoing.popleft()
        self._state["outgoing_index"] = (self._state["outgoing_index"] + 1) % OUTGOING_COUNT
        self._state["outgoing_count"] -= 1
        self._radio.send_frame(transmission)
        self._sent_count += 1
        self._sent_bytes["link"] += len(transmission.frame) + FRAME_OVERHEAD_BYTES
        for traffic_class, byte_count in transmission.class_bytes:
            self._sent_bytes[traffic_class.name.lower()] += byte_count
            self._sent_bytes["link"] -= byte_count

    def _read_time(self) -> float:
        self._clock.update_time()
        return self._clock.timer_s

    def _encode_command(self, command: RadioCommand) -> list[int]:
        if isinstance(command, Tune) and self._has_channels:
            self._channels[self._node_id] = channel = command.channel
            self._radio.tune_radio(channel, False)
            notice = headers.encode_packet(Packet(self._node_id, ACK | channel << 2))
            self._radio.send_frame(Transmission((self._node_id,), notice, (), channel))
        elif isinstance(command, Send):
            self._frame_count += 1
            mask = command.channel_mask if self._has_channels else 1
            self._sends[self._frame_count] = command = replace(command, channel_mask=mask)
            if command.recipient != EVERY_NODE:
                self._channels[command.recipient] = mask.bit_length() - 1
                command = replace(command, recipient=command.recipient ^ self._node_id)
        elif isinstance(command, ResetPeer):
            command = replace(command, peer=command.peer ^ self._node_id)
        return encode_command(0, command, self._frame_count)

    def _handle_frame(self, now: float, received: ReceivedFrame) -> None:
        """It counts against the radio's budget, as in the simulated air."""
        data, distance_m, age_s = received
        is_broadcast = headers.is_broadcast(data)
        packet = Packet(self._node_id, 0, data) if is_broadcast else headers.decode_packet(data)
        if packet is None:
            return
        if not is_broadcast:
            is_peer = packet.sender != self._node_id and packet.sender < self._plan.id_limit
            if not is_peer or packet.channel >= self._plan.radio.channels:
                return
            if packet.kind != ACK:
                self._channels[packet.sender] = packet.channel
        air_bytes, busy_at = len(data) + FRAME_OVERHEAD_BYTES, float(self._state["busy_until_s"])
        self._received_count += 1
        self._received_bytes += air_bytes
        if busy_at < now + MAX_BACKLOG_FRAMES * self._units.frame_time_s:
            self._state["busy_until_s"] = max(now, busy_at + air_bytes * self._phy.byte_time_s)
        sender, recipient = packet.sender ^ self._node_id, EVERY_NODE if is_broadcast else 0
        signal = now, now, distance_m, 0, packet.header, sender, recipient, len(data), 0
        self._phy.arrivals[0, 0], self._state["arrival_count"] = signal, 1
        reception = Reception(packet.frame, self._clock.driver_s - age_s, distance_m)
        self._run_kernels(now, reception=reception)

    def _run_kernels(
        self, now: float, commands: Records = _NO_COMMANDS, reception: Reception | None = None
    ) -> None:
        """`reception` is the event of the signal that has arrived, if its frame is new."""
        self._timer_at = _run_step(self._phy, self._units, commands, now)
        first_index, ring = int(self._state["outgoing_index"]), self._phy.outgoing[0]
        for index in range(len(self._outgoing), int(self._state["outgoing_count"])):
            signal = ring[(first_index + index) % OUTGOING_COUNT].item()
            start_at, _, _, frame_id, header, _, recipient, *_ = signal
            self._outgoing.append(
                (start_at, self._create_transmission(frame_id, header, recipient))
            )
        events = self._units.events[: self._units.event_count[0]]
        for _, frame_id, outcome, _, *values in events.tolist():
            if outcome != RECEPTION:
                token = self._sends.pop(frame_id).token
                self._events.append(SendReport(token, OUTCOMES[outcome], *values))
            elif reception is not None:
                self._events.append(reception)

    def _create_transmission(self, frame_id: int, header: int, recipient: int) -> Transmission:
        """The arguments are those of a signal of the kernels."""
        if recipient == EVERY_NODE:
            send = self._sends[frame_id]
            channel = (send.channel_mask & -send.channel_mask).bit_length() - 1
            send.channel_mask &= send.channel_mask - 1
            return Transmission(BROADCAST, send.frame, (), channel)
        recipient ^= self._node_id
        packet = Packet(self._node_id, header, b"", self._channels[self._node_id])
        class_bytes: ClassBytes = ()
        if packet.kind < PROBE:
            send = self._sends[frame_id]
            packet, class_bytes = packet._replace(frame=send.frame), send.class_bytes
        data = headers.encode_packet(packet)
        return Transmission((recipient,), data, class_bytes, self._channels[recipient])
