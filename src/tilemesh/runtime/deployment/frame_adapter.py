"""Lets a software transceiver reach nodes with real ones, through a real one of its own."""

from collections import Counter, defaultdict, deque
from dataclasses import dataclass

from tilemesh.network.link import frames
from tilemesh.network.transceiver import headers
from tilemesh.network.transceiver.headers import Packet
from tilemesh.network.transceiver.state import ACK, HANDSHAKE, PROBE
from tilemesh.protocol.frame_radio import ReceivedFrame, Transmission
from tilemesh.protocol.radio import (
    EVERY_NODE,
    QUEUE_FRAMES,
    RadioCommand,
    RadioEvent,
    Reception,
    ResetPeer,
    Send,
    SendOutcome,
    Tune,
)


@dataclass(slots=True)
class _Block:
    """The frames of one burst and of its retries, as bits."""

    peer: int = 0
    number: int = -1
    pending_bits: int = 0
    delivered_bits: int = 0
    is_rejected: bool = False
    distance_m: float = 0.0
    is_answer_due: bool = False


class FrameAdapter:
    """It acknowledges a burst once the real transceiver has reported all of its frames."""

    def __init__(self, node_id: int, node_count: int) -> None:
        self.frames: deque[ReceivedFrame] = deque()
        """For the software transceiver."""
        self._node_id = node_id
        self._commands: list[RadioCommand] = [ResetPeer(n, True) for n in range(node_count)]
        self._blocks: dict[int, _Block] = defaultdict(_Block)
        self._sends: dict[int, tuple[_Block, int]] = {}
        """By token, the block and the bit."""
        self._send_count = 0
        self._reception_counts: Counter[int] = Counter()

    def convert_transmission(self, transmission: Transmission) -> list[RadioCommand]:
        """A retry, an acknowledgement, and a frame for which there is no room are dropped."""
        (recipient,), data, class_bytes, channel, _ = transmission
        commands, self._commands = self._commands, []
        if recipient == self._node_id:
            return [*commands, Tune(channel or 0)]
        block, bit, packet = _Block(), 1, Packet(self._node_id, 0, data)
        if recipient != EVERY_NODE:
            packet = headers.decode_packet(data) or Packet(self._node_id, ACK)
            if packet.kind == ACK:
                return commands
            if self._blocks[recipient].number != (number := packet.header >> 2 & 7):
                self._blocks[recipient] = _Block(recipient, number)
            block, bit = self._blocks[recipient], 1 << (packet.header >> 5 & 7)
            block.is_answer_due = not packet.header >> 9 & 0x3F
        is_new = packet.kind != PROBE and not bit & (block.pending_bits | block.delivered_bits)
        if is_new and len(self._sends) < QUEUE_FRAMES:
            self._send_count += 1
            self._sends[self._send_count], block.pending_bits = (
                (block, bit),
                block.pending_bits | bit,
            )
            mask, is_handshake = 1 << (channel or 0), packet.kind == HANDSHAKE
            commands.append(
                Send(
                    self._send_count,
                    recipient,
                    packet.frame,
                    mask,
                    class_bytes,
                    False,
                    is_handshake,
                )
            )
        self._answer_block(block)
        return commands

    def handle_event(self, event: RadioEvent) -> None:
        if isinstance(event, Reception):
            data, sender = event.frame, frames.get_sender(event.frame)
            if not frames.is_broadcast(data):  # The real transceiver has accepted it.
                self._reception_counts[sender] += 1
                header = HANDSHAKE | (self._reception_counts[sender] & 7) << 2
                data = headers.encode_packet(Packet(sender, header, data))
            self.frames.append(ReceivedFrame(data, event.distance_m))
            return
        block, bit = self._sends.pop(event.token)
        block.pending_bits &= ~bit
        block.delivered_bits |= bit * (event.outcome is SendOutcome.DELIVERED)
        block.is_rejected |= event.outcome is SendOutcome.REJECTED
        if event.outcome in (SendOutcome.DELIVERED, SendOutcome.REJECTED):
            block.distance_m = event.distance_m
        self._answer_block(block)

    def _answer_block(self, block: _Block) -> None:
        has_result = block.delivered_bits or block.is_rejected
        if has_result and block.is_answer_due and not block.pending_bits:
            header = ACK | block.number << 2 | block.is_rejected << 5 | block.delivered_bits << 8
            data = headers.encode_packet(Packet(block.peer, header))
            self.frames.append(ReceivedFrame(data, block.distance_m))
