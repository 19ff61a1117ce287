"""Selective retransmission: the two sliding windows of a link.

An acknowledgement echoes the newest transmission counter that the peer has received. Every body
sent up to that counter is therefore either acknowledged or lost, and only short bodies are
ever retransmitted speculatively.
"""

import math
import operator
from typing import Final

from tilemesh.network.buffers import PacketBuffer
from tilemesh.network.link.frames import SEQUENCE_MASK, Ack, MalformedFrameError
from tilemesh.network.link.send_queue import FrameBody
from tilemesh.network.packets import URGENT_CLASSES, Packet

WINDOW_SIZE: Final = 48
"""7-bit sequence numbers are unambiguous while 2 * WINDOW_SIZE + REORDER_LIMIT <= 128."""

_BODY_OVERHEAD_BYTES: Final = 480
_LOSS_GAIN: Final = 0.02
_URGENT_RESERVE: Final = 6
"""Window slots that bulk classes leave free."""
_OVERDUE_BODY_COUNT: Final = 12
_SHORT_BODY_BYTES: Final = 100
_RETRANSMISSION_DELAY_S: Final = 0.8

_get_sequence: Final = operator.attrgetter("sequence")


class ReceiveWindow:
    __slots__ = ("ack_at", "acked_counter", "base", "bitmap")

    def __init__(self) -> None:
        self.base = 0
        self.bitmap = 0
        self.ack_at = math.inf
        """When the next acknowledgement is due."""
        self.acked_counter = 0
        """The transmission counter that the last acknowledgement echoed."""

    def add_sequence(self, sequence: int) -> bool:
        """Record a truncated sequence number. Return False if it is a duplicate."""
        offset = sequence - self.base & SEQUENCE_MASK
        received = self.bitmap << 1
        if offset >= WINDOW_SIZE or received >> offset & 1:
            return False
        received |= 1 << offset
        run_length = (~received & received + 1).bit_length() - 1
        self.base += run_length
        self.bitmap = received >> run_length + 1
        return True


class SendWindow:
    __slots__ = ("_base", "_buffer", "_next_sequence", "in_flight", "loss_rate", "lost")

    def __init__(self, buffer: PacketBuffer) -> None:
        self._buffer = buffer
        self._base = 0
        self._next_sequence = 0
        self.in_flight: list[FrameBody] = []
        """Bodies whose outcome is unknown, in order of transmission."""
        self.lost: list[FrameBody] = []
        self.loss_rate = 0.3

    def has_room(self, traffic_class: int) -> bool:
        """Return whether a new body may start with `traffic_class`."""
        return bool(self._get_open_classes() >> traffic_class & 1)

    def filter_classes(self, queued_classes: int) -> int:
        """Return the classes on whose turn a body can be sent.

        A lost body is also sent on the turn of a class that waits for the window to open.
        """
        for body in self.lost:
            queued_classes |= body.class_mask
        if self.lost or not queued_classes:
            return queued_classes
        return queued_classes & self._get_open_classes()

    def is_near_stall(self) -> bool:
        """Return whether acknowledgements are overdue, or an old body holds the window back."""
        span = self._next_sequence - self._base
        return len(self.in_flight) >= _OVERDUE_BODY_COUNT or span > WINDOW_SIZE // 2

    def estimate_transit_s(self) -> float:
        """Return the expected time that a packet spends waiting for retransmissions."""
        loss_rate = min(0.5, self.loss_rate)
        return _RETRANSMISSION_DELAY_S * loss_rate / (1 - loss_rate)

    def record_transmission(self, body: FrameBody, counter: int) -> None:
        """Note that the frame with `counter` carries `body`, which is numbered if it is new."""
        if not body.counter:
            body.sequence = self._next_sequence
            self._next_sequence += 1
            self._buffer.memory_bytes += _BODY_OVERHEAD_BYTES + len(body.data)
        body.counter = counter
        self.in_flight.append(body)

    def mark_short_body_lost(self) -> None:
        """Treat the last body as lost if sending it again costs little more than a probe."""
        if self.in_flight and len(self.in_flight[-1].data) <= _SHORT_BODY_BYTES:
            self.lost.append(self.in_flight.pop())

    def pop_lost(self, traffic_class: int) -> FrameBody | None:
        """Return the oldest lost body. An urgent class passes over those of other classes."""
        matches, mask = self.lost, 1 << traffic_class
        if matches and mask & URGENT_CLASSES and self.has_room(traffic_class):
            matches = [body for body in matches if body.class_mask & mask]
        if not matches:
            return None
        body = min(matches, key=_get_sequence)
        self.lost.remove(body)
        return body

    def handle_ack(self, ack: Ack, echo: int) -> None:
        """Resolve the bodies sent up to the full counter `echo`."""
        base = self._base + (ack.base - self._base & SEQUENCE_MASK)
        if base > self._next_sequence:
            raise MalformedFrameError(f"sequence number {base - 1} was never sent")
        self._base = base
        received = ack.bitmap << 1
        previously_lost, self.lost = self.lost, []
        for body in previously_lost:
            self._resolve_body(body, received)
        while self.in_flight and self.in_flight[0].counter <= echo:
            is_lost = not self._resolve_body(self.in_flight.pop(0), received)
            self.loss_rate += _LOSS_GAIN * (is_lost - self.loss_rate)

    def pop_all(self) -> list[Packet]:
        """Restart the window and return the packets of all unacknowledged bodies."""
        bodies = self.in_flight + self.lost
        self._buffer.memory_bytes -= sum(_BODY_OVERHEAD_BYTES + len(body.data) for body in bodies)
        self.in_flight, self.lost = [], []
        self._base = self._next_sequence = 0
        return [packet for body in bodies for packet in body.packets]

    def _get_open_classes(self) -> int:
        free_count = WINDOW_SIZE - self._next_sequence + self._base
        if free_count > _URGENT_RESERVE and (
            len(self.in_flight) < 2 or self._buffer.has_memory(0, is_urgent=False)
        ):
            return -1
        return URGENT_CLASSES if free_count else 0

    def _resolve_body(self, body: FrameBody, received: int) -> bool:
        offset = body.sequence - self._base
        if offset >= 0 and not received >> offset & 1:
            self.lost.append(body)
            return False
        self._buffer.memory_bytes -= _BODY_OVERHEAD_BYTES + len(body.data)
        for packet in body.packets:
            packet.reference_count -= 1
            if not packet.reference_count:
                self._buffer.remove_packet(packet)
        return True
