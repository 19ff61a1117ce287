"""Writes with version vectors, and the registers that they form. Values are opaque."""

import hashlib
import random
from collections.abc import Iterable, Mapping
from enum import IntEnum
from typing import Annotated, Final

import msgspec

from tilemesh.protocol.messages import MAX_PAYLOAD_BYTES, Payload, Unsigned

MAX_KEY_BYTES: Final = 17
WRITE_ID_BYTES: Final = 8
_MAX_UNSIGNED: Final = 2**32 - 1

Key = Annotated[bytes, msgspec.Meta(min_length=1, max_length=MAX_KEY_BYTES)]
WriteId = Annotated[bytes, msgspec.Meta(min_length=1, max_length=WRITE_ID_BYTES)]
Version = tuple[tuple[Unsigned, Unsigned], ...]
"""A version vector: each writer's id and counter, in ascending order of id."""


class Namespace(IntEnum):
    """The first byte of a key. Lower values are transferred first."""

    FLIGHT_ORDER = 0
    NUMBER_BLOCK = 1
    PRIORITY_REGION = 2
    MARKER = 3
    MARKER_NUMBER = 4
    SITE = 5
    SORTIE_CERTIFICATE = 6
    FINDING_STATE = 8
    CHANGED_CELLS = 129
    PERSON_NUMBER = 130

    def create_key(self, name: bytes = b"") -> bytes:
        return bytes([self]) + name


def is_operator_state(key_or_id: bytes) -> bool:
    """Later namespaces hold what a tablet node derives, and no operator's write awaits them."""
    return key_or_id[0] < Namespace.CHANGED_CELLS


class Write(msgspec.Struct, frozen=True, array_like=True, order=True):
    key: Key
    version: Version
    value: Payload

    def compute_id(self) -> bytes:
        """Return the namespace, followed by a hash."""
        digest = hashlib.blake2s(msgspec.msgpack.encode(self), digest_size=WRITE_ID_BYTES - 1)
        return self.key[:1] + digest.digest()

    def supersedes(self, other: "Write") -> bool:
        """Return whether this write's author had seen `other`, which has the same key."""
        counters = dict(self.version)
        return self.version != other.version and all(
            counters.get(writer_id, 0) >= counter for writer_id, counter in other.version
        )


def join_versions(writes: Iterable[Write]) -> dict[int, int]:
    """Return each writer's highest counter."""
    return dict(sorted(entry for write in writes for entry in write.version))


class Registers:
    def __init__(self, writes: Iterable[Write] = ()) -> None:
        self.writes: dict[bytes, Write] = {}
        """By id, the writes that no other supersedes."""
        self._siblings: dict[bytes, dict[bytes, Write]] = {}
        for write in writes:
            self.merge_write(write)

    def get_siblings(self, key: bytes) -> Mapping[bytes, Write]:
        """Return the concurrent writes of one register, by id."""
        return self._siblings.get(key, {})

    def list_keys(self, namespace: Namespace) -> list[bytes]:
        return sorted(key for key in self._siblings if key[0] == namespace)

    def merge_write(self, write: Write) -> bool:
        """Return whether `write` was neither known nor superseded."""
        siblings = self._siblings.setdefault(write.key, {})
        if any(other == write or other.supersedes(write) for other in siblings.values()):
            return False
        for other_id, other in list(siblings.items()):
            if write.supersedes(other):
                del siblings[other_id], self.writes[other_id]
        write_id = write.compute_id()
        siblings[write_id] = self.writes[write_id] = write
        return True


class Writer:
    """One process's identity in version vectors. No disk stores it, so no rollback repeats it."""

    def __init__(self, generator: random.Random) -> None:
        self._generator = generator
        self._last_entries: dict[bytes, tuple[int, int]] = {}

    def write_value(
        self, registers: Registers, key: bytes, value: bytes, increment: int = 1
    ) -> Write:
        """Supersede all siblings of `key`, and add `increment` to the sum of their counters."""
        if len(value) > MAX_PAYLOAD_BYTES:
            raise ValueError(f"the value has {len(value)} bytes; the limit is {MAX_PAYLOAD_BYTES}")
        counters = join_versions(registers.get_siblings(key).values())
        writer_id, counter = self._last_entries.get(key, (0, 0))
        # If the last write is lost, a higher counter would supersede its copies unseen.
        if counters.get(writer_id) != counter or counter + increment > _MAX_UNSIGNED:
            writer_id, counter = self._generator.randint(1, _MAX_UNSIGNED), 0
        counters[writer_id] = counter + increment
        self._last_entries[key] = writer_id, counter + increment
        registers.merge_write(write := Write(key, tuple(sorted(counters.items())), value))
        return write
