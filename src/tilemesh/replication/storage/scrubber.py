"""Verifies a running replica's records, so that damage is repaired while other copies exist."""

from collections.abc import Iterable, Iterator
from typing import Final

from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.storage import store
from tilemesh.replication.storage.durable_tables import get_redo_writer
from tilemesh.replication.storage.failures import drop_page_cache
from tilemesh.replication.storage.owner import create_owner, write_owner
from tilemesh.replication.storage.shard_log import ShardLog

_PASS_INTERVAL_S: Final = 20.0
"""A pass starts at most this often."""
_STEP_INTERVAL_S: Final = 1.0
_STEP_BYTES: Final = 32_000
_LOOKUP_BYTES: Final = 150
"""Added for each record, for the cost of finding it."""
_OPERATIONS_PER_BYTE: Final = 2


class Scrubber:
    def __init__(self, context: ReplicaContext, now: float) -> None:
        self._context = context
        self._step_s = self._pass_s = now + _PASS_INTERVAL_S
        self._record_sizes: Iterator[int] | None = None

    def verify_next_records(self, now: float, logs: Iterable[ShardLog]) -> None:
        """Raises `sqlite3.Error` for damage, which the restart of the service repairs."""
        if now < self._step_s:
            return
        if self._record_sizes is None:
            self._record_sizes, self._pass_s = self._verify_shards(list(logs)), now
        self._step_s, byte_count = now + _STEP_INTERVAL_S, 0
        for size_bytes in self._record_sizes:
            byte_count += _LOOKUP_BYTES + size_bytes
            if byte_count >= _STEP_BYTES:
                break
        else:
            self._record_sizes = None
            self._step_s = max(self._step_s, self._pass_s + _PASS_INTERVAL_S)
        self._context.charge_operations(_OPERATIONS_PER_BYTE * byte_count)

    def _verify_shards(self, logs: list[ShardLog]) -> Iterator[int]:
        """Yield the size of each verified record. No cursor stays open in between."""
        context, database = self._context, self._context.database
        # Only a restart verifies the WAL, and drops all frames after a damaged one. The first write
        # after a checkpoint begins a new WAL.
        context.sync_disk()
        database.execute("PRAGMA wal_checkpoint(PASSIVE)").fetchall()
        drop_page_cache(database)
        write_owner(database, create_owner(context.plan, context.node_id))
        for log in logs:
            if log.gap:
                continue
            log.save_record()  # Repairs the record, and shows a disk that fails or is deleted.
            index = 0
            while (index := index + 1) <= log.last_index:
                yield log.estimate_entry_bytes(log.read_entry(index))
            if log.record.outcome_count:
                yield from store.OUTCOMES.verify_records(database, log.group)
                for tile in self._context.placement.get_tiles(log.group):
                    yield from store.TILES.verify_records(database, tile)
        if writer := get_redo_writer(database):
            yield from writer.verify_frames()
