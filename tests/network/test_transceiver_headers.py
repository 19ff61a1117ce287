"""The link headers of a radio whose host runs the transceiver."""

from hypothesis import given
from hypothesis import strategies as st

from tilemesh.network.transceiver import headers
from tilemesh.network.transceiver.headers import Packet
from tilemesh.network.transceiver.state import ACK, ACK_BYTES, PROBE, SHORT_ACK_BYTES
from tilemesh.protocol.radio import LINK_HEADER_BYTES

senders = st.integers(0, headers.ID_LIMIT - 1)


@given(
    senders, st.integers(0, 2**16 - 1), st.integers(0, PROBE), st.integers(1, 3), st.integers(0, 4)
)
def test_frame_keeps_its_header_within_two_bytes(sender, bits, kind, flags, channel):
    frame = b"" if kind == PROBE else (flags << 14 | sender).to_bytes(2) + bytes(range(64, 70))
    packet = Packet(sender, kind | bits << 2, frame, channel)
    data = headers.encode_packet(packet)
    decoded, remainder_mask = headers.decode_packet(data), 0x3F << 9
    assert len(data) == max(len(frame), 2) + LINK_HEADER_BYTES
    assert not headers.is_broadcast(data)
    assert decoded._replace(header=decoded.header | remainder_mask) == packet._replace(
        header=packet.header | remainder_mask
    )
    assert (
        0 <= (decoded.header - packet.header) >> 9 < 10
    )  # The remainder is rounded up to a frame.


@given(senders, st.integers(0, 2**31 - 1))
def test_acknowledgement_is_no_longer_than_in_the_simulator(sender, bits):
    data = headers.encode_packet(packet := Packet(sender, ACK | bits << 2))
    assert len(data) <= (SHORT_ACK_BYTES if bits < 2**15 else ACK_BYTES)
    assert headers.decode_packet(data) == packet
