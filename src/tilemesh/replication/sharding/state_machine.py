"""Applies one shard's committed deltas to its tiles, each exactly once.

A delta is checked for being a duplicate first and for its age second. In the other order, a scout
whose acknowledgement was lost would be told to rebase evidence that is already in the map.
"""

from collections.abc import Iterator

from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.messages import DeltaId, OutcomeQuery, Restored, Status, Submit
from tilemesh.protocol.versions import get_epoch
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.restore.gap_closing import GapCloser
from tilemesh.replication.sharding.commands import merge_command
from tilemesh.replication.storage.outcomes import OutcomeStore
from tilemesh.replication.storage.records import CorruptRecordError
from tilemesh.replication.storage.shard_log import ShardLog
from tilemesh.replication.storage.store import OutcomeRecord
from tilemesh.replication.storage.tiles import TileStore


class StateMachine:
    def __init__(
        self, context: ReplicaContext, log: ShardLog, tiles: TileStore, model: SceneModel
    ) -> None:
        """Verify the stored tiles and outcomes. If one is corrupt, the log is applied anew."""
        self._context = context
        self._log = log
        self._tiles = tiles
        self._model = model
        self.outcomes = OutcomeStore(context.database, log.group, context.plan.id_limit)
        if log.is_repaired or not self._is_state_intact():
            self._reset_state()
        self._set_epoch()
        log.on_reset, log.on_gap_archived = self._reset_state, self._close_gaps

    def find_outcome(self, delta_id: DeltaId) -> OutcomeRecord | None:
        return self.outcomes.find_outcome(delta_id)

    def check_age(self, delta: Submit | OutcomeQuery) -> OutcomeRecord | None:
        """Versions only grow, so a refusal from any committed state is final."""
        version = self._tiles.versions[delta.tile]
        if version - delta.base_version > self._context.plan.max_base_age:
            return OutcomeRecord(Status.STALE_BASE, version, 0)
        return None

    def get_final_outcome(self, delta: Submit | OutcomeQuery) -> OutcomeRecord | None:
        """Return the outcome that the committed state already decides, if there is one."""
        return self.find_outcome(delta.delta_id) or self.check_age(delta)

    def request_checkpoint(self) -> bool:
        """Return whether entries can be applied. The first one needs the sortie's checkpoint."""
        context = self._context
        if self._log.record.applied_index or not context.plan.sortie.number:
            return True
        return context.checkpoint.request_tiles(context.placement.get_tiles(self._log.group))

    def apply_entries(self, max_count: int) -> Iterator[tuple[int, Submit, OutcomeRecord]]:
        """Apply committed entries, and yield the index and the outcome of each delta."""
        record = self._log.record
        last_index = min(self._log.applicable_index, record.applied_index + max_count)
        for index, entry in self._log.read_entries(record.applied_index + 1, last_index):
            record.applied_index = index
            if self._log.applied_epoch != self.epoch:
                self._set_epoch()
            if index == 1:
                self._load_checkpoint()
            if isinstance(entry.command, Submit):
                yield index, entry.command, self._apply_delta(index, entry.command)
        self._log.save_record()

    def _load_checkpoint(self) -> None:
        """A tile that an earlier sortie has mapped gets that state as its first version."""
        for tile in self._context.placement.get_tiles(self._log.group):
            if state := self._context.checkpoint.load_state(tile):
                self._tiles.store_state(tile, state)
                self._log.record.version_count += 1

    def _apply_delta(self, index: int, submit: Submit) -> OutcomeRecord:
        outcome = self.get_final_outcome(submit)
        if isinstance(submit, Restored) and outcome and outcome.status != Status.APPLIED:
            self._log.record.outcome_count -= outcome.index > 0
            outcome = None  # It brings the base for lack of which this log has refused it.
        elif (
            outcome and outcome.status != Status.APPLIED and get_epoch(outcome.version) < self.epoch
        ):
            self._log.record.outcome_count -= 1  # A new withdrawal renews the refusal's epoch.
            outcome = OutcomeRecord(outcome.status, outcome.version, 0)
        if outcome is not None and outcome.index > 0:
            self._context.counters["duplicates_suppressed"] += 1
            return outcome
        status = self._merge_delta(submit) if outcome is None else outcome.status
        outcome = OutcomeRecord(status, self._tiles.versions[submit.tile], index)
        self.outcomes.write_outcome(submit.delta_id, outcome)
        self._log.record.outcome_count += 1
        return outcome

    def _merge_delta(self, submit: Submit) -> Status:
        status = merge_command(self._model, self._tiles, self._log.list_epochs(), submit)
        self._log.record.version_count += status == Status.APPLIED
        return status

    def _set_epoch(self) -> None:
        self.epoch = self._log.applied_epoch
        for tile in self._context.placement.get_tiles(self._log.group):
            self._tiles.set_epoch(tile, self.epoch)

    def _is_state_intact(self) -> bool:
        shard, record = self._log.group, self._log.record
        try:
            versions = map(self._tiles.load_version, self._context.placement.get_tiles(shard))
            version_count = sum(versions)
            outcome_count = self.outcomes.load_digests()
        except CorruptRecordError:
            return False
        return (version_count, outcome_count) == (record.version_count, record.outcome_count)

    def _close_gaps(self, archive_key: int) -> None:
        closer = GapCloser(self._model, self._tiles, self.outcomes, self._log.record.applied_index)
        tiles, checkpoint = (
            self._context.placement.get_tiles(self._log.group),
            self._context.checkpoint,
        )
        if checkpoint.request_tiles(tiles):
            closer.record_checkpoint(tile for tile in tiles if checkpoint.load_state(tile))
        closer.rewrite_archive(self._context.database, archive_key, tiles)

    def _reset_state(self) -> None:
        record, shard = self._log.record, self._log.group
        for tile in self._context.placement.get_tiles(shard):
            self._tiles.delete_tile(tile)
        self.outcomes.delete_outcomes()
        record.applied_index = record.outcome_count = record.version_count = 0
        self._log.save_record()
        self._set_epoch()
        self._context.counters["state_resets"] += 1
