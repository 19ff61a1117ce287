"""The frames and packets that one link has sent, until the peer confirms them.

Anyone can forge a link acknowledgement, and a transceiver can mistake a new frame for a duplicate.
So an acknowledgement only ends the transceiver's retries. A frame is forgotten once a confirmation
names it, which is part of an authenticated frame of the same session.
"""

import math
from dataclasses import dataclass
from typing import Final

from tilemesh.network.buffers import PacketBuffer
from tilemesh.network.link.frames import CONFIRMED_COUNTER_MASK, MAX_GAP_COUNT, Confirmation
from tilemesh.network.link.send_queue import FrameBody
from tilemesh.network.link.session import REORDER_LIMIT
from tilemesh.network.packets import Packet

_FRAME_OVERHEAD_BYTES: Final = 240


@dataclass(slots=True)
class _SentFrame:
    data: bytes
    class_mask: int
    acknowledged_counter: int | None = None
    """The session's sent counter at the link acknowledgement; None until then."""
    due_at: float = math.inf


class UnconfirmedFrames:
    __slots__ = ("_buffer", "_frames", "_packets")

    def __init__(self, buffer: PacketBuffer) -> None:
        self._buffer = buffer
        self._frames: dict[int, _SentFrame] = {}
        """By ascending counter."""
        self._packets: list[tuple[int, Packet]] = []
        """Acknowledged packets, each after a counter that none of its frames exceeds."""

    def get_oldest_counter(self) -> int | None:
        return next(iter(self._frames), None)

    def get_deadline(self) -> float:
        return min((frame.due_at for frame in self._frames.values()), default=math.inf)

    def add_frame(self, body: FrameBody) -> None:
        self._frames[body.counter] = _SentFrame(body.data, body.class_mask)
        self._buffer.memory_bytes += _FRAME_OVERHEAD_BYTES + len(body.data)

    def record_acknowledgement(self, body: FrameBody, sent_counter: int, due_at: float) -> bool:
        """Return whether `body` still awaits its confirmation."""
        for packet in body.packets:
            packet.reference_count -= 1
            if not packet.reference_count and packet.is_expendable:
                self._buffer.remove_packet(packet)
            elif not packet.reference_count:
                self._buffer.release_key(packet)
                self._packets.append((sent_counter, packet))
        if frame := self._frames.get(body.counter):
            frame.acknowledged_counter, frame.due_at = sent_counter, due_at
        self._remove_confirmed_packets()
        return frame is not None

    def handle_confirmation(self, confirmation: Confirmation, sent_counter: int) -> list[FrameBody]:
        """Return the frames to send again: the peer lacks them despite their acknowledgement."""
        newest = sent_counter - (sent_counter - confirmation.counter & CONFIRMED_COUNTER_MASK)
        gaps, missing = confirmation.gaps, []
        max_age = gaps[-1] if len(gaps) == MAX_GAP_COUNT else REORDER_LIMIT - 1
        for counter, frame in list(self._frames.items()):
            if not 0 <= newest - counter <= max_age:
                continue
            if newest - counter not in gaps:
                self._remove_frame(counter)
            elif frame.acknowledged_counter is not None and frame.acknowledged_counter < newest:
                frame.acknowledged_counter, frame.due_at = None, math.inf
                missing.append(FrameBody(frame.data, [], {}, frame.class_mask, counter))
        self._remove_confirmed_packets()
        return missing

    def pop_all(self) -> list[Packet]:
        """Forget the frames, and return the acknowledged packets, which may not have arrived."""
        for counter in list(self._frames):
            self._remove_frame(counter)
        packets, self._packets = self._packets, []
        return [packet for _, packet in packets]

    def _remove_frame(self, counter: int) -> None:
        self._buffer.memory_bytes -= _FRAME_OVERHEAD_BYTES + len(self._frames.pop(counter).data)
        if not self._frames:
            self._frames.clear()  # Frees the hash table.

    def _remove_confirmed_packets(self) -> None:
        oldest = self.get_oldest_counter()
        while self._packets and (oldest is None or self._packets[0][0] < oldest):
            self._buffer.remove_packet(self._packets.pop(0)[1])
