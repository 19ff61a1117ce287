"""The layout and authentication of radio frames.

    frame   = prefix (hello | counter [confirmation] body) tag
    prefix  = 16 bits: has_confirmation, needs_confirmation, 14-bit sender id; a hello has neither
    hello   = version, 32-bit nonce, 32-bit echoed nonce (0 in a request)
    counter = low 8 bits of the frame's number in this session
    confirmation = 3-bit gap count, low 13 bits of the newest received number, one byte per gap

The tag also covers values that are not transmitted: both node ids, both session nonces and the
full counter. A frame is therefore valid for one recipient, one session and one counter value.
"""

import hashlib
import hmac
import struct
from typing import Final, NamedTuple

FORMAT_VERSION: Final = 5
BROADCAST_KIND: Final = 0x40
"""In the position of a hello's version, marks a frame of `discovery.beacons`."""
MAX_NODE_COUNT: Final = 1 << 14
TAG_BYTES: Final = 4
DATA_OVERHEAD_BYTES: Final = 3 + TAG_BYTES
"""Bytes of a data frame outside its body."""
MIN_FRAME_BYTES: Final = 32
MAX_FRAME_BYTES: Final = 1024
"""Radios with longer frames are used up to this length."""
HELLO_SALT: Final = b""
CONFIRMED_COUNTER_MASK: Final = 0x1FFF
MAX_GAP_COUNT: Final = 7
MAX_CONFIRMATION_BYTES: Final = 2 + MAX_GAP_COUNT

_NEEDS_CONFIRMATION: Final = 0x40
_HAS_CONFIRMATION: Final = 0x80
_HELLO: Final = struct.Struct(">HBII")
_TAG_CONTEXT: Final = struct.Struct(">HHI")


class MalformedFrameError(ValueError):
    """Bytes from the radio do not follow the wire format."""


class Confirmation(NamedTuple):
    """The frames of a session that a node has received."""

    counter: int
    """Of the newest one."""
    gaps: bytes
    """How much older each missing frame is, ascending. Beyond `MAX_GAP_COUNT`, nothing is said."""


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
    return get_sender(frame), frame[0] < _NEEDS_CONFIRMATION


def get_sender(frame: bytes) -> int:
    return (frame[0] & 0x3F) << 8 | frame[1]


def is_broadcast(frame: bytes) -> bool:
    return frame[0] < _NEEDS_CONFIRMATION and bool(frame[2] & BROADCAST_KIND)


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


def encode_confirmation(confirmation: Confirmation) -> bytes:
    counter, gaps = confirmation
    return (len(gaps) << 13 | counter & CONFIRMED_COUNTER_MASK).to_bytes(2) + gaps


def encode_frame(
    sender: int, counter: int, body: bytes, confirmation: bytes, needs_confirmation: bool
) -> bytes:
    """Return a session frame without its tag. It must have a `confirmation`, or need one."""
    flags = _HAS_CONFIRMATION * bool(confirmation) | _NEEDS_CONFIRMATION * needs_confirmation
    return bytes((flags | sender >> 8, sender & 0xFF, counter & 0xFF)) + confirmation + body


def decode_frame(frame: bytes) -> tuple[bytes, Confirmation | None, bool]:
    """Return the body and the confirmation of a tagged session frame, and whether it needs one."""
    data, needs_confirmation = frame[3:-TAG_BYTES], bool(frame[0] & _NEEDS_CONFIRMATION)
    if not frame[0] & _HAS_CONFIRMATION:
        return data, None, needs_confirmation
    word = int.from_bytes(data[:2])
    end = 2 + (word >> 13)
    if end > len(data):
        raise MalformedFrameError(f"confirmation ends at {end}, past the length {len(data)}")
    return data[end:], Confirmation(word & CONFIRMED_COUNTER_MASK, data[2:end]), needs_confirmation
