"""The outcomes of one shard's deltas, by which a duplicate is recognized."""

import sqlite3
import zlib
from array import array
from typing import Final

import msgspec

from tilemesh.protocol.messages import DeltaId
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.replication.storage.records import CorruptRecordError
from tilemesh.replication.storage.store import OUTCOMES, OutcomeRecord

_DIGEST_MASK: Final = 0xFFFF


class OutcomeStore:
    """No checksum shows that a record is missing. So memory holds a digest of each writer's ids,
    and a delta counts as new only if the stored ids of its writer match that digest.
    """

    def __init__(self, database: sqlite3.Connection, shard: int, id_limit: int) -> None:
        self._database, self._shard, self._id_limit = database, shard, id_limit
        self._digests = array("H")
        """By node id, up to the highest that has an outcome."""

    @property
    def nbytes(self) -> int:
        return 2 * len(self._digests)

    def load_digests(self) -> int:
        """Verify all stored outcomes, and return their count."""
        outcome_count = 0
        for key, _ in OUTCOMES.scan(self._database, self._shard):
            assert isinstance(key, bytes)
            self._add_key(msgspec.msgpack.decode(key, type=DeltaId).node_id, key)
            outcome_count += 1
        return outcome_count

    def find_outcome(self, delta_id: DeltaId) -> OutcomeRecord | None:
        """Raises `CorruptRecordError` if the outcome is corrupt, or may have vanished."""
        key, node_id = msgspec.msgpack.encode(delta_id), delta_id.node_id
        outcome = OUTCOMES.read(self._database, self._shard, key)
        if outcome is None and node_id < self._id_limit:
            digest = self._digests[node_id] if node_id < len(self._digests) else 0
            prefix = key[:1] + msgspec.msgpack.encode(node_id)
            keys = OUTCOMES.list_items(self._database, self._shard, prefix)
            if key in keys or sum(map(_hash_key, keys)) & _DIGEST_MASK != digest:
                raise CorruptRecordError(f"shard {self._shard} lacks an outcome of node {node_id}")
        return outcome

    def write_outcome(self, delta_id: DeltaId, outcome: OutcomeRecord) -> None:
        key = msgspec.msgpack.encode(delta_id)
        if OUTCOMES.read(self._database, self._shard, key) is None:
            self._add_key(delta_id.node_id, key)
        OUTCOMES.write(self._database, self._shard, key, outcome)

    def list_view_versions(self, tile: int) -> list[int]:
        """Return the `base_version` of each `RestoredView` of `tile` that has an outcome."""
        prefix = msgspec.msgpack.encode(DeltaId(TABLET_ID, tile, 0))[:-1]
        keys = OUTCOMES.list_items(self._database, self._shard, prefix)
        return [msgspec.msgpack.decode(key, type=DeltaId).sequence for key in keys]

    def delete_outcomes(self) -> None:
        OUTCOMES.delete_from(self._database, self._shard)
        self._digests = array("H")

    def _add_key(self, node_id: int, key: bytes) -> None:
        if node_id < self._id_limit:
            self._digests.frombytes(bytes(2 * max(0, node_id + 1 - len(self._digests))))
            self._digests[node_id] = (self._digests[node_id] + _hash_key(key)) & _DIGEST_MASK


def _hash_key(key: bytes) -> int:
    """The result is odd, so one missing key always changes a digest."""
    return zlib.crc32(key) | 1
