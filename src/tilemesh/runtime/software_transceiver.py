"""The transceiver's work on the host, for a radio that only sends and receives single frames.

It retries each frame until an acknowledgement arrives, at the host's pace, so it is several times
slower than a transceiver. Its frames are understood only by other software transceivers.

    frame = the node's frame, kind and the sender's channel, sequence number
    ack   = the sender's id, kind, sequence number

A broadcast is sent unchanged. An ack that a radio addresses to itself announces its channel, in
place of the sequence number, to a `FrameAdapter`.
"""

import random
from collections.abc import Callable
from dataclasses import dataclass
from enum import IntEnum
from typing import Final, NamedTuple, Protocol

from tilemesh.network.link import frames
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.radio import (
    EVERY_NODE,
    LINK_HEADER_BYTES,
    QUEUE_FRAMES,
    ClassBytes,
    RadioCommand,
    RadioEvent,
    Reception,
    ResetPeer,
    Send,
    SendOutcome,
    SendReport,
    Tune,
)

BROADCAST: Final[tuple[int, ...]] = (EVERY_NODE,)
"""As `Transmission.recipients`, addresses every node in range."""

_DATA, _HANDSHAKE, _ACK, _REJECTION = range(4)
_ACK_BYTES: Final = 2 + LINK_HEADER_BYTES
_RETRY_S: Final = 0.12
_MAX_ATTEMPT_COUNT: Final = 8
_MAX_WAIT_S: Final = 0.02


class Backoff(NamedTuple):
    """Attempt `i` waits `delay_s` plus a uniform draw up to `windows_s[i]`, and then senses."""

    windows_s: tuple[float, ...] = (0.004, 0.008, 0.016, 0.032)
    delay_s: float = 0.0
    aborts_on_receive: bool = False


class Transmission(NamedTuple):
    recipients: tuple[int, ...]
    frame: bytes
    class_bytes: ClassBytes = ()
    channel: int | None = None
    """The radio is tuned to it from the backoff to the frame's end."""
    backoff: Backoff | None = Backoff()
    """Send only if no sender in range is on the channel."""


class SendResult(IntEnum):
    PENDING = 0
    SENT = 1
    BUSY = 2
    """Every attempt of the backoff sensed a carrier."""
    ABORTED = 3


class ReceivedFrame(NamedTuple):
    frame: bytes
    distance_m: float
    """The signal strength, as the distance in open air that would give it."""
    age_s: float = 0.0
    """The time since the frame ended."""


class FrameRadio(Protocol):
    def tune_radio(self, channel: int, overhears: bool) -> None: ...

    def send_frame(self, transmission: Transmission) -> SendResult: ...

    def receive_frame(self, timeout_s: float) -> ReceivedFrame | None: ...


@dataclass(slots=True)
class _Queued:
    send: Send
    retry_s: float = 0.0
    attempt_count: int = 0


class SoftwareTransceiver:
    """The node's link drops the duplicates that a lost acknowledgement causes."""

    def __init__(
        self, node_id: int, plan: MissionPlan, radio: FrameRadio, get_time: Callable[[], float]
    ) -> None:
        self._plan = plan
        self._node_id, self._radio, self._get_time = node_id, radio, get_time
        self._channel = 0
        self._sequence = random.getrandbits(8)
        self._accepted_ids: set[int] = set()
        self._queue: dict[int, _Queued] = {}
        """By sequence number."""
        self._events: list[RadioEvent] = []

    def exchange_radio(self, commands: list[RadioCommand]) -> list[RadioEvent]:
        for command in commands:
            self._apply_command(command)
        for sequence, item in list(self._queue.items()):
            if not 0 < item.retry_s - self._get_time() < 2 * _RETRY_S:  # The clock may step back.
                self._send_attempt(sequence, item)
        for index in range(QUEUE_FRAMES):
            timeout_s = 0.0 if index or self._events else _MAX_WAIT_S
            if (received := self._radio.receive_frame(timeout_s)) is None:
                break
            self._handle_frame(*received)
        events, self._events = self._events, []
        return events

    def _apply_command(self, command: RadioCommand) -> None:
        if isinstance(command, Tune):
            self._channel = command.channel
            self._radio.tune_radio(command.channel, False)
            notice = _encode_ack(self._node_id, _ACK, command.channel)
            self._radio.send_frame(Transmission((self._node_id,), notice, (), command.channel))
        elif isinstance(command, ResetPeer):
            peer = command.peer
            (self._accepted_ids.add if command.is_accepted else self._accepted_ids.discard)(peer)
            for sequence in [n for n, item in self._queue.items() if item.send.recipient == peer]:
                self._report(sequence, SendOutcome.CANCELLED)
        elif command.recipient == EVERY_NODE:
            for channel in range(command.channel_mask.bit_length()):
                if command.channel_mask >> channel & 1:
                    self._radio.send_frame(Transmission(BROADCAST, command.frame, (), channel))
            self._events.append(SendReport(command.token, SendOutcome.DELIVERED))
        else:
            while self._sequence in self._queue:
                self._sequence = self._sequence + 1 & 0xFF
            self._queue[self._sequence], self._sequence = (
                _Queued(command),
                self._sequence + 1 & 0xFF,
            )

    def _send_attempt(self, sequence: int, item: _Queued) -> None:
        if item.attempt_count == _MAX_ATTEMPT_COUNT:
            self._report(sequence, SendOutcome.UNANSWERED)
            return
        send, item.attempt_count = item.send, item.attempt_count + 1
        frame = send.frame + bytes((send.is_handshake << 6 | self._channel, sequence))
        channel = send.channel_mask.bit_length() - 1
        self._radio.send_frame(Transmission((send.recipient,), frame, send.class_bytes, channel))
        item.retry_s = self._get_time() + _RETRY_S * random.uniform(0.5, 1.5)

    def _handle_frame(self, frame: bytes, distance_m: float, age_s: float) -> None:
        t = self._get_time() - age_s
        if len(frame) < _ACK_BYTES or (len(frame) > _ACK_BYTES and frames.is_broadcast(frame)):
            self._events.append(Reception(frame, t, distance_m))
            return
        sender, (kind, channel), sequence = (
            frames.get_sender(frame),
            divmod(frame[-2], 64),
            frame[-1],
        )
        if sender not in self._plan.node_ids or channel >= self._plan.radio.channels:
            return
        if kind < _ACK:
            is_accepted = kind == _HANDSHAKE or sender in self._accepted_ids
            ack = _encode_ack(self._node_id, _ACK if is_accepted else _REJECTION, sequence)
            self._radio.send_frame(Transmission((sender,), ack, (), channel))
            if is_accepted:
                self._events.append(Reception(frame[:-LINK_HEADER_BYTES], t, distance_m))
        elif sequence in self._queue and self._queue[sequence].send.recipient == sender:
            outcome = SendOutcome.DELIVERED if kind == _ACK else SendOutcome.REJECTED
            self._report(sequence, outcome, distance_m)

    def _report(self, sequence: int, outcome: SendOutcome, distance_m: float = 0.0) -> None:
        item = self._queue.pop(sequence)
        self._events.append(SendReport(item.send.token, outcome, item.attempt_count, distance_m))


class FrameAdapter:
    """Lets a software transceiver reach nodes with real ones, through a real one of its own."""

    def __init__(self, node_id: int, node_count: int) -> None:
        self._node_id = node_id
        self._commands: list[RadioCommand] = [ResetPeer(n, True) for n in range(node_count)]
        self._tokens: set[int] = set()
        self._broadcast_count = 0

    def convert_transmission(self, transmission: Transmission) -> list[RadioCommand]:
        """A retry, an acknowledgement, and a frame for which there is no room are dropped."""
        (recipient,), frame, class_bytes, channel, _ = transmission
        commands, self._commands = self._commands, []
        mask, token = 1 << (channel or 0), recipient << 8 | frame[-1]
        if recipient == self._node_id:
            return [*commands, Tune(frame[-1])]
        if len(self._tokens) == QUEUE_FRAMES or len(frame) == _ACK_BYTES:
            return commands
        if recipient == EVERY_NODE:
            self._broadcast_count += 1
            commands.append(Send(token := -self._broadcast_count, recipient, frame, mask))
        elif token not in self._tokens:
            kind, frame = frame[-2] >> 6, frame[:-LINK_HEADER_BYTES]
            commands.append(
                Send(token, recipient, frame, mask, class_bytes, False, kind == _HANDSHAKE)
            )
        self._tokens.add(token)
        return commands

    def convert_event(self, event: RadioEvent) -> ReceivedFrame | None:
        if isinstance(event, Reception):
            header = b"" if frames.is_broadcast(event.frame) else bytes((_HANDSHAKE << 6, 0))
            return ReceivedFrame(event.frame + header, event.distance_m)
        self._tokens.discard(event.token)
        kind = {SendOutcome.DELIVERED: _ACK, SendOutcome.REJECTED: _REJECTION}.get(event.outcome)
        if kind is None or event.token < 0:
            return None
        return ReceivedFrame(
            _encode_ack(event.token >> 8, kind, event.token & 0xFF), event.distance_m
        )


def _encode_ack(sender: int, kind: int, sequence: int) -> bytes:
    return sender.to_bytes(2) + bytes((kind << 6, sequence))
