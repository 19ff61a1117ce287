"""A shard's consensus state in the replica's database."""

from collections.abc import Callable, Iterator
from typing import Final

from tilemesh.protocol.messages import Submit
from tilemesh.protocol.versions import EPOCH_STRIDE
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft.epochs import get_term_epoch
from tilemesh.replication.raft.log import Log
from tilemesh.replication.raft.messages import Entry, Incarnation
from tilemesh.replication.storage import archives, store
from tilemesh.replication.storage.records import CorruptRecordError
from tilemesh.replication.storage.store import ShardRecord
from tilemesh.replication.wire import LogGap

_ENTRY_OVERHEAD_BYTES: Final = 32


class ShardLog(Log[Submit]):
    record: ShardRecord

    def __init__(self, context: ReplicaContext, shard: int) -> None:
        """Load and verify the log. It ends before the first entry that the disk has lost.

        Intact entries after that one stay on the disk, behind a `gap`. Until the gap is filled, the
        replica acts as a new copy, but its record keeps the id of the complete one.
        """
        super().__init__(shard, context.random)
        database = self._database = context.database
        self._counters = context.counters
        self._archive_lengths: dict[int, int] = {}
        """By key, the number of entries that could be read at the start or at its creation."""
        for key in archives.list_archives(database, shard):
            self._measure_archive(key)
        self.archive_count = len(self._archive_lengths)
        self.on_reset: Callable[[], None] = lambda: None
        """Called when applied entries have been deleted."""
        self.on_gap_archived: Callable[[int], None] = lambda key: None
        """Called before `on_reset`, with the key of an archive that has gaps."""
        self.is_repaired = is_lost = False
        try:
            self.record = store.read_shard_record(database, shard)
        except CorruptRecordError:
            configuration = context.placement.create_configuration(shard)
            self.record, is_lost = ShardRecord(configuration=configuration), True
        for _, entry in archives.read_intact_entries(database, shard):
            self._index_entry(entry)
        self.gap = None
        last_intact_index, _ = next(store.LOG.scan_intact_backwards(database, shard), (0, None))
        if last_intact_index > self.last_index:
            self.gap = self.find_last_gap(last_intact_index)
        if has_corrupt_end := store.LOG.has_items_from(database, shard, last_intact_index + 1):
            self._delete_entries(last_intact_index + 1)
        if has_corrupt_end or self.record.applied_index > last_intact_index:
            self.is_repaired = is_lost = True
        self._intact_count = self._count_intact_entries() if self.gap else 0
        self.record.term = max(self.record.term, self.end[0], context.placement.first_term)
        if self.record.applied_index != store.UNKNOWN_APPLIED_INDEX:
            self.advance_applicable_index(min(self.record.applied_index, self.last_index))
        self.incarnation = Incarnation(context.node_id, self.record.copy_id, context.nonce)
        if is_lost:
            self.record.has_lost_state = True
            self.renew_copy_id()
        elif self.gap:
            copy_id = self.record.copy_id
            self.renew_copy_id()
            self.record.copy_id = copy_id
        self.record.nonce = context.nonce
        self.save_record()

    @property
    def applied_epoch(self) -> int:
        return get_term_epoch(self.get_term(self.record.applied_index))

    @property
    def is_epoch_applied(self) -> bool:
        """Until then no state may be read, since a recovery commits entries of the earlier epoch
        whose versions the other voters may have given to other deltas.
        """
        return self.applied_epoch == self.epoch

    @property
    def client_index(self) -> int:
        """The applied index as clients see it, which grows through recoveries."""
        return self.applied_epoch * EPOCH_STRIDE + self.record.applied_index

    def save_record(self) -> None:
        record = self.record
        record.past_members = tuple(sorted({*record.past_members, *record.configuration.in_sync}))
        if record.has_lost_state and not record.configuration.previous_voters:
            in_sync = record.configuration.list_in_sync_voters()
            record.has_lost_state = self.incarnation not in in_sync
        store.SHARDS.write(self._database, self.group, 0, record)

    def read_entries(
        self, first_index: int, last_index: int
    ) -> Iterator[tuple[int, Entry[Submit]]]:
        for index in range(first_index, last_index + 1):
            yield index, self.read_entry(index)

    def read_entry(self, index: int) -> Entry[Submit]:
        entry = store.LOG.read(self._database, self.group, index)
        if entry is None:
            raise CorruptRecordError(f"entry {index} of shard {self.group} is missing")
        return store.convert_entry(entry)

    def read_intact_entries(
        self, key: int, first_index: int
    ) -> Iterator[tuple[int, Entry[Submit]]]:
        """Yield entries of this log or of an archive, up to the first that the disk has lost.

        One that has become corrupt since the start raises `CorruptRecordError`, so that the next
        start restores it from the redo log.
        """
        index = first_index - 1
        for index, entry in archives.read_intact_entries(self._database, key, first_index):
            yield index, entry
        if index < self._archive_lengths.get(key, self.last_index):
            raise CorruptRecordError(f"entry {index + 1} of log {key} has become corrupt")

    def find_last_gap(self, intact_index: int) -> LogGap | None:
        """Return the last gap before the intact entry at `intact_index`."""
        end_index, end_term = intact_index + 1, 0
        entries = store.LOG.scan_intact_backwards(self._database, self.group, intact_index)
        for index, entry in entries:
            if index < end_index - 1:
                return LogGap(index + 1, end_index, end_term)
            end_index, end_term = index, entry.term
        return LogGap(1, end_index, end_term) if end_index > 1 else None

    def discard_entries(self, first_index: int, leader_term: int) -> None:
        """Give up the entries from a gap at `first_index` on, since a leader lacks them."""
        assert self.gap is not None
        is_superseded = get_term_epoch(self.gap.end_term) < get_term_epoch(leader_term)
        if is_superseded or first_index <= self.record.applied_index:
            if self._count_intact_entries() < self._intact_count:
                raise CorruptRecordError(f"an entry of shard {self.group} has become corrupt")
            self.on_gap_archived(key := archives.create_archive(self._database, self.group))
            self._measure_archive(key)
        self._delete_entries(first_index)
        self.gap = None
        self.record.has_lost_state, self.record.copy_id = True, self.incarnation.copy_id
        self.on_reset()

    def discard_gaps(self) -> None:
        """A replica that is elected despite a gap continues from the entries before it."""
        if self.gap:
            self.discard_entries(self.last_index + 1, self.term)

    def estimate_entry_bytes(self, entry: Entry[Submit]) -> int:
        return _ENTRY_OVERHEAD_BYTES + (entry.command.payload_bytes if entry.command else 0)

    def archive_entries(self, first_index: int) -> None:
        """If a committed entry is deleted, the log starts from nothing, as a new incarnation.

        The copy id stays: no vote is forgotten, and most voters may do this at once.
        A corrupt entry raises `CorruptRecordError`, since it would end the archive's restoration.
        """
        is_committed = first_index <= self.commit_index
        entries = self.read_entries(1, self.last_index)
        last_command_index = max((index for index, entry in entries if entry.command), default=0)
        if last_command_index >= (1 if is_committed else first_index):
            key = archives.create_archive(self._database, self.group)
            self._measure_archive(key)
            self.record.archive_commit_indices[key] = self.commit_index
            self.save_record()
            self.archive_count += 1
            self._counters["diverged_logs"] += 1
        if is_committed:
            first_index, self.record.has_lost_state = 1, True
            self.commit_index = self.applicable_index = 0
            self.record.nonce = self._random.getrandbits(32)
            self.incarnation = Incarnation(
                self.incarnation.node_id, self.record.copy_id, self.record.nonce
            )
            self.on_reset()
        self.truncate_entries(first_index)

    def _measure_archive(self, key: int) -> None:
        self._archive_lengths[key] = sum(
            1 for _ in archives.read_intact_entries(self._database, key)
        )

    def _count_intact_entries(self) -> int:
        return sum(1 for _ in store.LOG.scan_intact_backwards(self._database, self.group))

    def _write_entry(self, index: int, entry: Entry[Submit]) -> None:
        self.discard_gaps()
        store.LOG.write(
            self._database, self.group, index, store.StoredEntry(entry.term, entry.command)
        )

    def _delete_entries(self, first_index: int) -> None:
        store.LOG.delete_from(self._database, self.group, first_index)
