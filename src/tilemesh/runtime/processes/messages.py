"""What the supervisor and a node's process exchange in each host interval. Nodes never see it.

Messages over a network socket are authenticated, so that a stray or forged one changes nothing.
"""

import hashlib
import hmac
from typing import Any, Final, Generic, TypeVar

import msgspec
import numpy as np

from tilemesh.protocol.radio import RadioEvent
from tilemesh.runtime.radio_port import CommandBatch

Address = tuple[str, int]
Content = TypeVar("Content")

MAX_DATAGRAM_BYTES: Final = 65_507
_TAG_BYTES: Final = 8
_FORMAT: Final = b"air-3"

encode_message: Final = msgspec.msgpack.Encoder(enc_hook=np.generic.item).encode


class Grant(msgspec.Struct, array_like=True):
    """Lets one boot of a node run from `start_s` until `until_s`."""

    boot_seed: str
    start_s: float
    until_s: float
    events: list[RadioEvent]
    radio_counters: dict[str, Any] | None


class NodeReport(msgspec.Struct, array_like=True):
    """Announces a boot, or answers a grant."""

    node_id: int
    boot_seed: str
    wake_s: float
    telemetry_s: float
    batch: CommandBatch | None
    is_stopped: bool
    blocked_until_s: float
    """The end of the operations that it has been charged."""


class MessageCodec(Generic[Content]):
    def __init__(self, key: bytes, content_type: type[Content]) -> None:
        derived_key = hashlib.blake2s(key).digest()
        self._hash = hashlib.blake2s(key=derived_key, digest_size=_TAG_BYTES, person=_FORMAT)
        self._decoder = msgspec.msgpack.Decoder(content_type)

    def encode(self, content: object, sequence: int = 0) -> bytes:
        body = encode_message(content)
        return self._compute_tag(body, sequence) + body

    def decode(self, data: bytes, sequence: int = 0) -> Content | None:
        """Return None unless a holder of the key made `data` with the same `sequence`."""
        body = data[_TAG_BYTES:]
        if not hmac.compare_digest(data[:_TAG_BYTES], self._compute_tag(body, sequence)):
            return None
        return self._decoder.decode(body)

    def _compute_tag(self, body: bytes, sequence: int) -> bytes:
        keyed_hash = self._hash.copy()
        keyed_hash.update(sequence.to_bytes(8) + body)
        return keyed_hash.digest()
