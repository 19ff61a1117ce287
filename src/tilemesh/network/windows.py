"""Selective retransmission: the two sliding windows of a link.

An acknowledgement echoes the newest transmission counter that the peer has received. Every body
sent up to that counter is therefore either acknowledged or lost, and is never retransmitted on
suspicion alone.
"""

from typing import Final

from tilemesh.network.buffers import PacketBuffer
from tilemesh.network.frames import SEQUENCE_MASK, Ack, MalformedFrameError
from tilemesh.network.packets import Packet
from tilemesh.network.send_queue import Body

WINDOW_SIZE: Final = 48
"""7-bit sequence numbers are unambiguous while 2 * WINDOW_SIZE + REORDER_LIMIT <= 128."""

_BODY_OVERHEAD_BYTES: Final = 480
_LOSS_GAIN: Final = 0.02


class ReceiveWindow:
    __slots__ = ("base", "bitmap")

    def __init__(self) -> None:
        self.base = 0
        self.bitmap = 0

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
        self.in_flight: list[Body] = []
        """Bodies whose outcome is unknown, in order of transmission."""
        self.lost: list[Body] = []
        self.loss_rate = 0.3

    def get_free_count(self) -> int:
        return WINDOW_SIZE - self._next_sequence + self._base

    def add_body(self, body: Body) -> None:
        """Assign the next sequence number to a new `body`."""
        body.sequence = self._next_sequence
        self._next_sequence += 1
        self._buffer.memory_bytes += _BODY_OVERHEAD_BYTES + len(body.data)

    def pop_lost(self, class_mask: int) -> Body | None:
        """Return the oldest lost body that carries a class in `class_mask`."""
        matches = [body for body in self.lost if body.class_mask & class_mask]
        if not matches:
            return None
        body = min(matches, key=lambda body: body.sequence)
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

    def _resolve_body(self, body: Body, received: int) -> bool:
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
