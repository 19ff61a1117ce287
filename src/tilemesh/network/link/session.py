"""The handshake and replay protection of one link.

A session is a pair of nonces. A node accepts one only with proof that the peer saw its current
challenge, and draws a new challenge afterwards, so a recorded frame can neither start nor end a
session. Within a session, each frame counter is accepted at most once.
"""

import random
import struct
from array import array
from enum import Enum
from typing import Final

from tilemesh.network.link import frames
from tilemesh.network.packets import CLASS_COUNT

REORDER_LIMIT: Final = 128
"""Frames this many frames older than the newest one are rejected."""

_MAX_REPLY_COUNT: Final = 3
_SALT: Final = struct.Struct(">II")


class HelloResult(Enum):
    ESTABLISHED = "established"
    """The hello started a new session."""
    ANSWERED = "answered"
    """A reply hello is pending."""
    UNCONFIRMED = "unconfirmed"
    """The peer has this session, but has not received a frame of it."""
    REPLAYED = "replayed"


class Session:
    """Signs and verifies the frames that are exchanged with one peer."""

    __slots__ = (
        "_candidate",
        "_challenge",
        "_key",
        "_node_id",
        "_peer",
        "_random",
        "_receive_salt",
        "_reply_count",
        "_seen_counters",
        "_send_salt",
        "fragment_numbers",
        "pending_hello",
        "received_counter",
        "sent_counter",
    )

    def __init__(self, key: bytes, node_id: int, peer: int, generator: random.Random) -> None:
        self._key = key
        self._node_id = node_id
        self._peer = peer
        self._random = generator
        self._challenge = self._draw_nonce()
        self._candidate = self._reply_count = 0
        self.close()

    def close(self) -> None:
        self._send_salt = self._receive_salt = b""
        self._seen_counters = 1
        self.pending_hello: tuple[int, int] | None = None
        self.received_counter = 0
        self.sent_counter = 0
        self.fragment_numbers = array("H", bytes(2 * CLASS_COUNT))
        """By traffic class, the number of the next fragment to send."""

    @property
    def is_established(self) -> bool:
        return bool(self._send_salt)

    def request_session(self) -> None:
        if self.pending_hello is None:
            self.pending_hello = self._challenge, 0

    def repeat_reply(self) -> None:
        """Send the reply hello again, which the peer has not acknowledged and may wait for."""
        if self._candidate and self.pending_hello is None and self._reply_count < _MAX_REPLY_COUNT:
            self.pending_hello = self._challenge, self._candidate
            self._reply_count += 1

    def pop_hello(self) -> bytes:
        assert self.pending_hello is not None
        content = frames.encode_hello(self._node_id, *self.pending_hello)
        self.pending_hello = None
        return content + frames.compute_tag(
            self._key, frames.HELLO_SALT, self._node_id, self._peer, 0, content
        )

    def handle_hello(self, nonce: int, echo: int) -> HelloResult:
        """Process a hello whose tag is valid."""
        local_nonce, remote_nonce = _SALT.unpack(self._send_salt) if self._send_salt else (0, 0)
        if nonce == remote_nonce:
            if self.received_counter:
                return HelloResult.REPLAYED
            if echo == local_nonce:
                return HelloResult.UNCONFIRMED
            self.pending_hello = local_nonce, remote_nonce
        elif echo == self._challenge:
            self._establish(nonce)
            return HelloResult.ESTABLISHED
        elif echo:
            return HelloResult.REPLAYED
        else:
            self._candidate, self._reply_count = nonce, 1
            self.pending_hello = self._challenge, nonce
        return HelloResult.ANSWERED

    def sign_frame(
        self, body: bytes, confirmation: bytes = b"", *, needs_confirmation: bool = True
    ) -> bytes:
        self.sent_counter = counter = self.sent_counter + 1
        content = frames.encode_frame(
            self._node_id, counter, body, confirmation, needs_confirmation
        )
        return content + frames.compute_tag(
            self._key, self._send_salt, self._node_id, self._peer, counter, content
        )

    def verify_frame(self, frame: bytes) -> int | None:
        """Return the full counter of `frame`, or None if it is not part of this session."""
        lowest = self.received_counter - REORDER_LIMIT + 1
        counter = lowest + (frame[2] - lowest & 0xFF)
        salt = self._receive_salt
        if salt and frames.verify_tag(self._key, salt, self._peer, self._node_id, counter, frame):
            return counter
        return None

    def complete_handshake(self, frame: bytes) -> bool:
        """Start the session offered in the last reply hello, if `frame` is part of it."""
        salt = _SALT.pack(self._candidate, self._challenge)
        if not self._candidate or not frames.verify_tag(
            self._key, salt, self._peer, self._node_id, frame[2], frame
        ):
            return False
        self._establish(self._candidate)
        return True

    def record_counter(self, counter: int) -> bool:
        """Record a verified `counter`. Return False if it was received before."""
        age = self.received_counter - counter
        if age < 0:
            self._seen_counters = (self._seen_counters << -age | 1) & (1 << REORDER_LIMIT) - 1
            self.received_counter = counter
        elif self._seen_counters >> age & 1:
            return False
        else:
            self._seen_counters |= 1 << age
        return True

    def create_confirmation(self) -> frames.Confirmation:
        missing = ~self._seen_counters & (1 << min(self.received_counter, REORDER_LIMIT)) - 1
        gaps = bytearray()
        while missing and len(gaps) < frames.MAX_GAP_COUNT:
            gaps.append((missing & -missing).bit_length() - 1)
            missing &= missing - 1
        return frames.Confirmation(self.received_counter, bytes(gaps))

    def _establish(self, remote_nonce: int) -> None:
        self.close()
        self._send_salt = _SALT.pack(self._challenge, remote_nonce)
        self._receive_salt = _SALT.pack(remote_nonce, self._challenge)
        self._challenge = self._draw_nonce()
        self._candidate = 0

    def _draw_nonce(self) -> int:
        return self._random.randrange(1, 1 << 32)
