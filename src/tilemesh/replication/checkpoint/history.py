"""Replays a tablet's archives of earlier sorties, each from that sortie's checkpoint."""

import functools
from collections import defaultdict
from collections.abc import Iterator
from typing import Final, NamedTuple

from msgspec.structs import replace

from tilemesh.model.field.tile_state import TileState
from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.hardware import FileOpener
from tilemesh.protocol.messages import Restored, Submit
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.versions import get_epoch
from tilemesh.replication.archive.store import Archive
from tilemesh.replication.checkpoint.records import Origin, Prefix, TileCheckpoint
from tilemesh.replication.checkpoint.store import CheckpointFile
from tilemesh.replication.raft.epochs import get_term_epoch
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
    """Covers the sorties before that of `plan`. Methods raise `sqlite3.Error` if a file fails.

    An archive's uncommitted entries count, as in a recovery: they may have been acknowledged.
    """

    def __init__(self, open_file: FileOpener, plan: MissionPlan, model: SceneModel) -> None:
        self._open_file, self._plan, self._model = open_file, plan, model
        self._get_logs = functools.cache(self._read_logs)

    def rebuild_tile(self, tile: int) -> RebuiltTile:
        """Continue from the latest sortie whose start this tablet knows."""
        for sortie in reversed(range(self._plan.sortie.number)):
            if (checkpoint := self._read_start(sortie, tile)) is None:
                continue
            earlier = checkpoint.origin
            digests, restored_ids, step = {earlier.digest}, list(earlier.restored_ids), None
            for step in self._replay_sortie(sortie, checkpoint):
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
        """Return the archived deltas that `origin` lacks; None if it may be of another branch.

        A sortie that `origin` has skipped may have restored what `origin` has from elsewhere, so
        only its own deltas count.
        """
        if origin.prefixes is None:
            return None
        deltas, included_ids = [], set(origin.restored_ids)
        prefixes = {prefix.sortie: prefix for prefix in origin.prefixes}
        for sortie in range(self._plan.sortie.number):
            log, prefix = self._get_logs(sortie).get(origin.tile), prefixes.get(sortie)
            included_count = prefix.command_count if prefix else 0
            if not log or all(s.delta_id in included_ids for _, s in log.commands[included_count:]):
                continue
            checkpoint, is_same_branch = self._read_start(sortie, origin.tile), prefix is None
            for step in self._replay_sortie(sortie, checkpoint) if checkpoint else ():
                if prefix and step.command_count <= included_count:
                    is_same_branch = step.state.digest == prefix.digest
                elif not is_same_branch:
                    return None
                elif step.submit.delta_id not in included_ids and (
                    prefix or not step.is_from_earlier_sortie
                ):
                    deltas.append(step.replay.attach_base(step.submit))
        return deltas

    def _read_start(self, sortie: int, tile: int) -> TileCheckpoint | None:
        if not sortie:
            return TileCheckpoint(Origin(tile))
        plan = self._plan
        file = CheckpointFile(self._open_file, plan.mission_id, sortie, plan.grid.tile_count)
        return file.read_tile(tile)

    def _replay_sortie(self, sortie: int, start: TileCheckpoint) -> Iterator[_Step]:
        tile = start.origin.tile
        if (log := self._get_logs(sortie).get(tile)) is None:
            return
        replay = TileReplay(self._model, self._plan.max_base_age, {0, *log.epochs})
        replay.load_checkpoint(log.epochs[0], start.load_state())
        for command_count, (epoch, submit) in enumerate(log.commands, 1):
            if replay.apply_command(epoch, submit):
                version = replay.get_version(tile)
                state = replay.load_state(tile, version)
                is_earlier = get_epoch(submit.base_version) < log.epochs[0]
                yield _Step(submit, replay, version, state, command_count, is_earlier)

    def _read_logs(self, sortie: int) -> dict[int, _TileLog]:
        logs: dict[int, _TileLog] = {}
        for tree in Archive(self._open_file, self._plan.mission_id, sortie).trees.values():
            entries, commands = tree.list_logs()[0].entries, defaultdict(list)
            for entry in entries:
                if entry.command:
                    commands[entry.command.tile].append((get_term_epoch(entry.term), entry.command))
            epochs = sorted({get_term_epoch(entry.term) for entry in entries})
            logs |= {tile: _TileLog(epochs, items) for tile, items in commands.items()}
        return logs
