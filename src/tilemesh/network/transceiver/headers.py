"""The link headers on a radio whose host runs the transceiver. A broadcast is sent unchanged.

    frame = the node's frame, 16 bits: block 3, index 3, has_priority 1, backlog 3, remainder 3,
            the sender's channel 3
    probe = the sender's id, the same 16 bits
    ack   = the sender's id, the header without its kind, in 16 or 32 bits

The kind takes bits 12 and 13 of the sender's id. The remainder of a burst is in whole frames, which
leaves room for the channel: such a radio does not stay on its peer's channel for the answer.
"""

from typing import Final, NamedTuple

from tilemesh.network.link import frames
from tilemesh.network.transceiver.state import ACK, ACK_BYTES, PROBE, PROBE_BYTES, REMAINDER_UNIT
from tilemesh.protocol.radio import LINK_HEADER_BYTES

ID_LIMIT: Final = 1 << 12
_KIND_SHIFT: Final = 4
_UNITS_PER_FRAME: Final = round(1 / REMAINDER_UNIT)


class Packet(NamedTuple):
    sender: int
    header: int
    """As in the kernels."""
    frame: bytes = b""
    """The node's. A probe and an acknowledgement have none."""
    channel: int = 0
    """On which the sender of a frame or a probe listens."""

    @property
    def kind(self) -> int:
        return self.header & 3


def is_broadcast(data: bytes) -> bool:
    return len(data) > ACK_BYTES and not data[0] >> _KIND_SHIFT and frames.is_broadcast(data)


def encode_packet(packet: Packet) -> bytes:
    header, body = packet.header, packet.frame or packet.sender.to_bytes(2)
    if packet.kind == ACK:
        trailer = (header >> 2).to_bytes(4 if header >> 18 else 2)
    else:
        remainder = -(-(header >> 9 & 0x3F) // _UNITS_PER_FRAME)
        bits = header >> 2 & 0x7F | (header >> 15 & 7) << 7 | remainder << 10 | packet.channel << 13
        trailer = bits.to_bytes(LINK_HEADER_BYTES)
    return bytes((body[0] | packet.kind << _KIND_SHIFT,)) + body[1:] + trailer


def decode_packet(data: bytes) -> Packet | None:
    """Return None for data whose length does not suit its kind."""
    if len(data) < PROBE_BYTES:
        return None
    kind = data[0] >> _KIND_SHIFT & 3
    body = bytes((data[0] & ~(3 << _KIND_SHIFT),)) + data[1:-LINK_HEADER_BYTES]
    sender, bits = frames.get_sender(body), int.from_bytes(data[-LINK_HEADER_BYTES:])
    if kind == ACK:
        is_valid = len(data) in (PROBE_BYTES, ACK_BYTES)
        return Packet(sender, ACK | int.from_bytes(data[2:]) << 2) if is_valid else None
    if (kind == PROBE) != (len(data) == PROBE_BYTES):
        return None
    remainder = min((bits >> 10 & 7) * _UNITS_PER_FRAME, 0x3F)
    header = kind | (bits & 0x7F) << 2 | remainder << 9 | (bits >> 7 & 7) << 15
    return Packet(sender, header, b"" if kind == PROBE else body, bits >> 13)
