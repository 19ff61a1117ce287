"""Replays a tablet's archives, each from the checkpoint of its sortie.

Only committed entries count: an acknowledgement waits until a tablet knows that its entry is. So
a checkpoint is a state of a log that no leader replaces, and only a recovery can branch that log.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import takewhile
from typing import Final, NamedTuple

from msgspec.structs import replace

from tilemesh.model.field.tile_state import TileState
from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.hardware import FileOpener
from tilemesh.protocol.messages import DeltaId, Restored, Submit
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.versions import get_epoch
from tilemesh.replication.archive.messages import LOG_START, LogPosition, Segment
from tilemesh.replication.archive.store import Archive
from tilemesh.replication.checkpoint.records import Origin, Prefix, TileCheckpoint
from tilemesh.replication.checkpoint.store import CheckpointFile
from tilemesh.replication.raft.epochs import get_term_epoch
from tilemesh.replication.raft.messages import Entry
from tilemesh.replication.restore.tile_replay import TileReplay
from tilemesh.replication.storage.tile_records import create_snapshot

_MAX_RESTORED_COUNT: Final = 800
"""Of one tile, so that its origin fits in a message."""


class RebuiltTile(NamedTuple):
    checkpoint: TileCheckpoint
    digests: set[int]
    """Of the states in its last sortie, which the checkpoint includes."""


class _TileLog(NamedTuple):
    epochs: list[int]
    """Of the shard's log, ascending."""
    commands: list[tuple[int, Submit]]
    """Each with its epoch."""


class _Step(NamedTuple):
    submit: Submit
    replay: TileReplay
    """Valid until the next step."""
    version: int
    state: TileState
    command_count: int
    is_from_earlier_sortie: bool


class SiteHistory:
    """Covers the sorties up to that of `plan`. Methods raise `sqlite3.Error` if a file fails."""

    def __init__(self, open_file: FileOpener, plan: MissionPlan, model: SceneModel) -> None:
        self._open_file, self._plan, self._model = open_file, plan, model
        self._archives: dict[int, Archive] = {}
        self._logs: dict[int, dict[int, list[_TileLog]]] = {}
        """By earlier sortie and tile, the committed logs, the latest first."""
        self._replayable_tiles: set[int] = set()
        """Those whose records of the present sortie are known to be intact and synced."""
        self.blocking_tiles: dict[int, list[int]] = {}
        """By shard, the tiles whose missing records keep its archived entries unconfirmed."""

    def open_archive(self, sortie: int) -> Archive:
        """Return the one object that may write the sortie's file."""
        if sortie not in self._archives:
            self._archives[sortie] = Archive(self._open_file, self._plan.mission_id, sortie)
        return self._archives[sortie]

    def open_checkpoint(self, sortie: int) -> CheckpointFile:
        plan = self._plan
        return CheckpointFile(self._open_file, plan.mission_id, sortie, plan.grid.tile_count)

    def add_segment(self, sortie: int, segment: Segment) -> bool:
        """Return whether the segment was new."""
        archive = self.open_archive(sortie)
        if archive.trees[segment.shard].has_segment(segment):
            return False
        archive.add_segment(segment)
        self._logs.pop(sortie, None)
        return True

    def find_replayable_end(self, shard: int, end: LogPosition) -> LogPosition:
        """Return the last position up to `end` to which this disk replays the present log."""
        sortie = self._plan.sortie.number
        if not sortie:
            return end
        entries = self.open_archive(sortie).trees[shard].list_entries(end)
        tiles = [e.command.tile if e.command else None for e in entries]
        new_tiles = [t for t in dict.fromkeys(tiles) if t is not None]
        new_tiles = [t for t in new_tiles if t not in self._replayable_tiles]
        file = self.open_checkpoint(sortie)
        if intact_tiles := set(filter(file.read_record, new_tiles)):
            file.sync()
            self._replayable_tiles |= intact_tiles
        self.blocking_tiles[shard] = missing = [t for t in new_tiles if t not in intact_tiles]
        index = tiles.index(missing[0]) if missing else end.index
        return LogPosition(entries[index - 1].term, index) if index else LOG_START

    def rebuild_tile(self, tile: int, next_sortie: int) -> RebuiltTile:
        """Continue from the latest sortie before `next_sortie` whose start this tablet knows."""
        for sortie in reversed(range(next_sortie)):
            if (checkpoint := self._read_start(sortie, tile)) is None:
                continue
            earlier, logs = checkpoint.origin, self._get_logs(sortie, tile)
            digests, restored_ids, step = {earlier.digest}, list(earlier.restored_ids), None
            for step in self._replay_log(logs[0], checkpoint) if logs else ():
                digests.add(step.state.digest)
                if step.is_from_earlier_sortie:
                    restored_ids.append(step.submit.delta_id)
            if step:
                origin = Origin(tile, sortie, step.version, step.state.digest, None)
                if earlier.prefixes is not None and len(restored_ids) <= _MAX_RESTORED_COUNT:
                    prefixes = *earlier.prefixes, Prefix(sortie, step.command_count, origin.digest)
                    origin = replace(origin, prefixes=prefixes, restored_ids=tuple(restored_ids))
                checkpoint = TileCheckpoint(origin, create_snapshot(step.state.to_bytes()).snapshot)
            return RebuiltTile(checkpoint, digests)
        return RebuiltTile(TileCheckpoint(Origin(tile)), set())

    def list_missing_deltas(self, origin: Origin) -> list[Restored] | None:
        """Return the earlier sorties' deltas that `origin` lacks; None if that is unknown.

        It is unknown while `origin` is on a branch of a log that this tablet lacks. A sortie that
        `origin` has skipped may have restored what `origin` has from elsewhere, so only its own
        deltas count.
        """
        if origin.prefixes is None:
            return None
        deltas, included_ids = list[Restored](), set(origin.restored_ids)
        prefixes = {prefix.sortie: prefix for prefix in origin.prefixes}
        for sortie in range(self._plan.sortie.number):
            logs, prefix = self._get_logs(sortie, origin.tile), prefixes.get(sortie)
            included_count = prefix.command_count if prefix and len(logs) == 1 else 0
            later_ids = {s.delta_id for log in logs for _, s in log.commands[included_count:]}
            if later_ids <= included_ids or not (start := self._read_start(sortie, origin.tile)):
                continue
            if prefix:
                if (prefix_ids := self._find_prefix_ids(logs, start, prefix)) is None:
                    return None
                included_ids |= prefix_ids
            for step in self._replay_logs(logs, start):
                delta_id = step.submit.delta_id
                if delta_id not in included_ids and (prefix or not step.is_from_earlier_sortie):
                    deltas.append(step.replay.attach_base(step.submit))
                    included_ids.add(delta_id)
        return deltas

    def can_restore_state(self, origin: Origin, digest: int) -> bool:
        """Return whether `origin` and the archives together hold all deltas of an earlier state."""
        for sortie in reversed(range(self._plan.sortie.number)):
            if (start := self._read_start(sortie, origin.tile)) is None:
                continue
            steps = self._replay_logs(self._get_logs(sortie, origin.tile), start)
            if digest == start.origin.digest or any(step.state.digest == digest for step in steps):
                if origin.includes(start.origin):
                    return True
                digest = start.origin.digest
        return False

    def list_log_deltas(self, shard: int, end: LogPosition) -> list[Restored] | None:
        """Return what the present sortie's log applied up to `end`; None without its start."""
        sortie, deltas = self._plan.sortie.number, list[Restored]()
        entries = self.open_archive(sortie).trees[shard].list_entries(end)
        for tile, log in _split_log(entries).items():
            if (start := self._read_start(sortie, tile)) is None:
                return None
            deltas += (s.replay.attach_base(s.submit) for s in self._replay_log(log, start))
        return deltas

    def _read_start(self, sortie: int, tile: int) -> TileCheckpoint | None:
        if not sortie:
            return TileCheckpoint(Origin(tile))
        return self.open_checkpoint(sortie).read_tile(tile)

    def _find_prefix_ids(
        self, logs: Sequence[_TileLog], start: TileCheckpoint, prefix: Prefix
    ) -> set[DeltaId] | None:
        """Return the deltas that `prefix` has applied, if it is of one of `logs`."""
        for log in logs:
            steps = self._replay_log(log, start)
            included = list(takewhile(lambda s: s.command_count <= prefix.command_count, steps))
            if included and included[-1].state.digest == prefix.digest:
                return {step.submit.delta_id for step in included}
        return None

    def _replay_logs(self, logs: Sequence[_TileLog], start: TileCheckpoint) -> Iterator[_Step]:
        """Skip what a later log has decided: it has logged the refusal of a withdrawn delta."""
        decided_ids = set[DeltaId]()
        for log in logs:
            steps = self._replay_log(log, start)
            yield from (step for step in steps if step.submit.delta_id not in decided_ids)
            decided_ids.update(submit.delta_id for _, submit in log.commands)

    def _replay_log(self, log: _TileLog, start: TileCheckpoint) -> Iterator[_Step]:
        if not log.commands:
            return
        tile = start.origin.tile
        replay = TileReplay(self._model, self._plan.max_base_age, {0, *log.epochs})
        replay.load_checkpoint(log.epochs[0], start.load_state())
        for command_count, (epoch, submit) in enumerate(log.commands, 1):
            if replay.apply_command(epoch, submit):
                version = replay.get_version(tile)
                state = replay.load_state(tile, version)
                is_earlier = get_epoch(submit.base_version) < log.epochs[0]
                yield _Step(submit, replay, version, state, command_count, is_earlier)

    def _get_logs(self, sortie: int, tile: int) -> list[_TileLog]:
        if sortie not in self._logs:
            logs = {}
            for tree in self.open_archive(sortie).trees.values():
                branches = [_split_log(tree.list_entries(e)) for e in tree.list_committed_ends()]
                for other in set[int]().union(*branches):
                    logs[other] = [branch.get(other, _TileLog([], [])) for branch in branches]
            self._logs[sortie] = logs
        return self._logs[sortie].get(tile, [])


def _split_log(entries: Sequence[Entry[Submit]]) -> dict[int, _TileLog]:
    """Return the log of each tile that has commands in a shard's `entries`."""
    commands = defaultdict(list)
    for entry in entries:
        if entry.command:
            commands[entry.command.tile].append((get_term_epoch(entry.term), entry.command))
    epochs = sorted({get_term_epoch(entry.term) for entry in entries})
    return {tile: _TileLog(epochs, items) for tile, items in commands.items()}
