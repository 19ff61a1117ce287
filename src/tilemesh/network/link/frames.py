"""The layout and authentication of radio frames.

    frame   = prefix (hello | counter [ack] [sequence body] [access]) tag
    prefix  = 16 bits: has_ack, has_data, 14-bit sender id; neither flag marks a hello
    hello   = version, 32-bit nonce, 32-bit echoed nonce (0 in a request)
    counter = low 8 bits of the sender's transmission count in this session
    ack     = echoed counter, request bit and 7-bit base, busy bit and blocked classes,
              5-bit rate code and 3-bit bitmap length, bitmap
    sequence = request bit and 7-bit sequence number of `body`

A bundle sends frames to several recipients in one transmission:

    bundle = hello prefix, 0x80 | entry count, entry+, shared body
    entry  = prefix with the recipient's id, length, the frame without its prefix and shared body

The tag also covers values that are not transmitted: both node ids, both session nonces and the
full counter. A frame is therefore valid for one recipient, one session and one counter value.
"""

import hashlib
import hmac
import struct
from collections.abc import Sequence
from typing import Final, NamedTuple

FORMAT_VERSION: Final = 2
BROADCAST_KIND: Final = 0x40
"""In the position of a hello's version, marks a frame of `discovery.beacons`."""
MAX_NODE_COUNT: Final = 1 << 14
TAG_BYTES: Final = 4
DATA_OVERHEAD_BYTES: Final = 4 + TAG_BYTES
"""Bytes of a data frame outside its body and its optional acknowledgement."""
MIN_FRAME_BYTES: Final = 32
MAX_FRAME_BYTES: Final = 1024
"""Radios with longer frames are used up to this length."""
SEQUENCE_MASK: Final = 0x7F
HELLO_SALT: Final = b""
BUNDLE_HEADER_BYTES: Final = 3
MAX_BUNDLE_ENTRY_BYTES: Final = 19

_HAS_ACK: Final = 0x80
_HAS_DATA: Final = 0x40
_REQUESTS_ACK: Final = 0x80
_BUNDLE: Final = 0x80
_HELLO: Final = struct.Struct(">HBII")
_TAG_CONTEXT: Final = struct.Struct(">HHI")


class MalformedFrameError(ValueError):
    """Bytes from the radio do not follow the wire format."""


class Ack(NamedTuple):
    """The receive state of one end of a link."""

    echo: int
    """The highest transmission counter received."""
    base: int
    """The lowest sequence number not received."""
    bitmap: int
    """Bit i is set if sequence number `base + 1 + i` was received."""
    blocked_classes: int
    """Bit mask of the traffic classes in which the peer must start no packet for relaying."""
    rate_code: int
    is_busy: bool
    """This radio is loaded enough that air time matters more than latency."""


class Frame(NamedTuple):
    """The content of a session frame. `body` is empty if it carries no data."""

    ack: Ack | None
    sequence: int
    body: bytes
    requests_ack: bool
    """The sender requests an immediate acknowledgement."""


def compute_tag(
    key: bytes, salt: bytes, sender: int, recipient: int, counter: int, content: bytes
) -> bytes:
    context = _TAG_CONTEXT.pack(sender, recipient, counter & 0xFFFFFFFF)
    return hashlib.blake2s(
        content, digest_size=TAG_BYTES, key=key, salt=salt, person=context
    ).digest()


def verify_tag(
    key: bytes, salt: bytes, sender: int, recipient: int, counter: int, frame: bytes
) -> bool:
    expected = compute_tag(key, salt, sender, recipient, counter, frame[:-TAG_BYTES])
    return hmac.compare_digest(expected, frame[-TAG_BYTES:])


def decode_prefix(frame: bytes) -> tuple[int, bool]:
    """Return the claimed sender of `frame` and whether it is a hello."""
    if not DATA_OVERHEAD_BYTES <= len(frame) <= MAX_FRAME_BYTES:
        raise MalformedFrameError(f"frame length {len(frame)} is out of range")
    return (frame[0] & 0x3F) << 8 | frame[1], frame[0] < _HAS_DATA


def encode_bundle(sender: int, entries: Sequence[tuple[int, bytes]], body: bytes = b"") -> bytes:
    """Join the (recipient, tagged frame) pairs `entries`, whose frames all carry `body`."""
    parts = [sender.to_bytes(2), bytes((_BUNDLE | len(entries),))]
    for recipient, frame in entries:
        rest = frame[2 : len(frame) - TAG_BYTES - len(body)] + frame[-TAG_BYTES:]
        parts += bytes((frame[0] & 0xC0 | recipient >> 8, recipient & 0xFF, len(rest))), rest
    return b"".join(parts) + body


def extract_frame(data: bytes, recipient: int) -> bytes:
    """Return the frame for `recipient` if `data` is a bundle, and otherwise `data`."""
    if len(data) < BUNDLE_HEADER_BYTES or data[0] >= _HAS_DATA or data[2] < _BUNDLE:
        return data
    offset, prefix, rest = BUNDLE_HEADER_BYTES, b"", b""
    for _ in range(data[2] - _BUNDLE):
        if offset + 3 > len(data):
            raise MalformedFrameError(f"bundle ends inside the entry at offset {offset}")
        flags, low_byte, length = data[offset : offset + 3]
        offset += 3 + length
        if (flags & 0x3F) << 8 | low_byte == recipient:
            prefix, rest = bytes((flags & 0xC0 | data[0], data[1])), data[offset - length : offset]
    if not prefix:
        raise MalformedFrameError(f"bundle has no entry for node {recipient}")
    return prefix + rest[:-TAG_BYTES] + data[offset:] + rest[-TAG_BYTES:]


def encode_hello(sender: int, nonce: int, echo: int) -> bytes:
    """Return a hello without its tag."""
    return _HELLO.pack(sender, FORMAT_VERSION, nonce, echo)


def decode_hello(frame: bytes) -> tuple[int, int]:
    """Return the nonce and the echoed nonce of a tagged hello."""
    if len(frame) != _HELLO.size + TAG_BYTES:
        raise MalformedFrameError(f"hello length {len(frame)} is invalid")
    _, version, nonce, echo = _HELLO.unpack_from(frame)
    if version != FORMAT_VERSION or nonce == 0:
        raise MalformedFrameError(f"hello has version {version} and nonce {nonce}")
    return nonce, echo


def get_ack_size(bitmap: int) -> int:
    return 4 + (bitmap.bit_length() + 7 >> 3)


def encode_frame(sender: int, counter: int, frame: Frame) -> bytes:
    """Return a session frame without its tag."""
    ack, sequence, body, requests_ack = frame
    request = _REQUESTS_ACK if requests_ack else 0
    flags = (_HAS_ACK if ack else 0) | (_HAS_DATA if body else 0)
    header = [flags | sender >> 8, sender & 0xFF, counter & 0xFF]
    if ack:
        echo, base, bitmap, blocked_classes, rate_code, is_busy = ack
        length = bitmap.bit_length() + 7 >> 3
        header += echo & 0xFF, request | base & SEQUENCE_MASK
        header += blocked_classes | is_busy, rate_code << 3 | length
        header += bitmap.to_bytes(length)
    if body:
        header.append(request | sequence & SEQUENCE_MASK)
    return bytes(header) + body


def decode_frame(frame: bytes, has_access: bool) -> Frame:
    """Parse a tagged session frame. Counters and sequence numbers stay truncated."""
    end = len(frame) - TAG_BYTES - has_access
    offset, ack, requests_ack = 3, None, False
    if frame[0] & _HAS_ACK:
        echo, base, load, packed = frame[3:7]
        offset = 7 + (packed & 7)
        bitmap = int.from_bytes(frame[7:offset])
        ack = Ack(echo, base & SEQUENCE_MASK, bitmap, load & 0xFE, packed >> 3, bool(load & 1))
        requests_ack = base >= _REQUESTS_ACK
    if not frame[0] & _HAS_DATA:
        if offset != end:
            raise MalformedFrameError(f"acknowledgement ends at {offset}, expected {end}")
        return Frame(ack, 0, b"", requests_ack)
    if offset + 1 >= end:
        raise MalformedFrameError("data frame has no body")
    sequence = frame[offset]
    return Frame(ack, sequence & SEQUENCE_MASK, frame[offset + 1 : end], sequence >= _REQUESTS_ACK)
