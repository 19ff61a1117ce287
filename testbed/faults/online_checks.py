"""Checks that need more than the run directory, since they concern a moment or a hidden step."""

from collections import defaultdict
from contextlib import suppress

from testbed.replication.copies import CopyCounter
from tilemesh.model.codec.sections import Section, join_sections, split_sections
from tilemesh.protocol.messages import Submit
from tilemesh.replication.storage import store
from tilemesh.replication.storage.records import CorruptRecordError


class SyncedLog:
    """The deltas in one replica's log, seen through a second connection: only synced ones."""

    def __init__(self, database):
        self.database = database
        self._applied_deltas = defaultdict(set)
        self._next_indices = defaultdict(lambda: 1)
        self._last_terms = {}
        """By shard, of the entry before the next index. It changes if a recovery replaces that."""

    def list_deltas(self, shard):
        if shard not in store.list_shards(self.database):
            return set()
        applied, tail = self._applied_deltas[shard], set()
        try:
            applied_index = store.read_shard_record(self.database, shard).applied_index
            if self._read_last_term(shard) != self._last_terms.get(shard):
                self._next_indices[shard] = 1
            entries = list(store.read_entries(self.database, shard, self._next_indices[shard]))
        except CorruptRecordError:
            applied_index, entries = 0, store.LOG.scan_intact_backwards(self.database, shard)
            applied.clear()
        for index, entry in entries:
            if isinstance(entry.command, Submit):
                (applied if index <= applied_index else tail).add(entry.command.delta_id)
        self._next_indices[shard] = applied_index + 1
        self._last_terms[shard] = self._read_last_term(shard)
        return applied | tail

    def _read_last_term(self, shard):
        with suppress(CorruptRecordError):
            entry = store.LOG.read(self.database, shard, self._next_indices[shard] - 1)
            return entry and entry.term
        return None


class OnlineChecker:
    def __init__(self, mission):
        self.violations = []
        self._mission = mission
        self.copies = CopyCounter(mission.plan, self.has_delta)
        self._logs = {}
        self._submits = {}
        self._fits = set()

    def record_fit(self, payload, base):
        self._fits.add((payload, f"{base.digest:08x}"))

    def record_submit(self, submit):
        if self._submits.setdefault(submit.delta_id, submit) != submit:
            self.violations.append(f"promise 2: delta {submit.delta_id} changed after it was sent")

    def record_disk_loss(self, node_id, statuses):
        self.copies.record_disk_loss(node_id, statuses)
        if log := self._logs.pop(node_id, None):
            log.database.close()

    def check_acknowledgement(self, now, leader, delta_id):
        """`leader` has decided to acknowledge `delta_id`: two disks must hold it, synced."""
        if (copy_count := self.copies.count_copies(leader, delta_id)) < 2:
            self.violations.append(
                f"promise 1: delta {delta_id} was acknowledged at {now:.3f} s "
                f"with {copy_count} synced copies"
            )

    def check_bases(self, history):
        """Each payload must come from a fit on the base that the audit verifies in the history.

        Searched floor may be attached to it afterwards, since that depends on no base.
        """
        for delta_id, submit in self._submits.items():
            event = history.submits.get(str(delta_id))
            sections = split_sections(submit.payload, Section)
            sections.pop(Section.FINDINGS, None)
            payloads = submit.payload, join_sections(sections)
            if event is not None and self._fits.isdisjoint(
                (p, event.base_digest) for p in payloads
            ):
                self.violations.append(
                    f"promise 4: the payload of delta {delta_id} was not fitted on its base"
                )

    def close(self):
        while self._logs:
            self._logs.popitem()[1].database.close()

    def has_delta(self, node_id, shard, delta_id):
        if node_id not in self._logs:
            if not self._mission.get_database_path(node_id).exists():
                return False
            name = self._mission.names[node_id]
            self._logs[node_id] = SyncedLog(self._mission.directory.open_database(name))
        return delta_id in self._logs[node_id].list_deltas(shard)
