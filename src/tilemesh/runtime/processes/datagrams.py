"""The UDP datagram that stands in for the air: a frame with its sender and its mission time.

The envelope is not charged and nodes never see it. It is authenticated, so that a stray or
forged datagram cannot spend a radio's budget.
"""

import hashlib
import hmac
from typing import Final, Generic, TypeVar

import msgspec

from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import ClassBytes

Address = tuple[str, int]
Content = TypeVar("Content")

MAX_DATAGRAM_BYTES: Final = 65_507
_TAG_BYTES: Final = 8
_FORMAT: Final = b"air-1"


class Datagram(msgspec.Struct, array_like=True):
    sender: int
    sent_s: float
    frame: bytes
    class_bytes: ClassBytes
    position: Vector | None = None
    """The true position of a steered sender, which another host cannot derive."""


class DatagramCodec(Generic[Content]):
    def __init__(self, key: bytes, content_type: type[Content]) -> None:
        derived_key = hashlib.blake2s(key).digest()
        self._hash = hashlib.blake2s(key=derived_key, digest_size=_TAG_BYTES, person=_FORMAT)
        self._decoder = msgspec.msgpack.Decoder(content_type)

    def encode(self, content: Content) -> bytes:
        body = msgspec.msgpack.encode(content)
        return self._compute_tag(body) + body

    def decode(self, data: bytes) -> Content | None:
        """Return None unless a node of this mission made `data`."""
        body = data[_TAG_BYTES:]
        if not hmac.compare_digest(data[:_TAG_BYTES], self._compute_tag(body)):
            return None
        return self._decoder.decode(body)

    def _compute_tag(self, body: bytes) -> bytes:
        keyed_hash = self._hash.copy()
        keyed_hash.update(body)
        return keyed_hash.digest()
