"""Replays a tablet's archives of earlier sorties, each from that sortie's checkpoint."""

import functools
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from tilemesh.model.field.tile_state import TileState
from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.hardware import FileOpener
from tilemesh.protocol.messages import Restored, Submit
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.versions import get_epoch, remove_epoch
from tilemesh.replication.archive.store import Archive
from tilemesh.replication.checkpoint.records import Origin, TileCheckpoint
from tilemesh.replication.checkpoint.store import CheckpointFile
from tilemesh.replication.raft.epochs import get_term_epoch
from tilemesh.replication.restore.tile_replay import TileReplay
from tilemesh.replication.storage.tile_records import create_snapshot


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
    first_epoch: int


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
            digests, last_step = {checkpoint.origin.digest}, None
            for last_step in self._replay_sortie(sortie, checkpoint):
                digests.add(last_step.state.digest)
            if last_step:
                origin = Origin(tile, sortie, last_step.version, last_step.state.digest)
                snapshot = create_snapshot(last_step.state.to_bytes()).snapshot
                checkpoint = TileCheckpoint(origin, snapshot)
            return RebuiltTile(checkpoint, digests)
        return RebuiltTile(TileCheckpoint(Origin(tile)), set())

    def list_missing_deltas(self, origin: Origin) -> list[Restored] | None:
        """Return the archived deltas that `origin` lacks; None if its branch is not known here."""
        deltas = []
        for sortie in range(origin.sortie, self._plan.sortie.number):
            checkpoint = self._read_start(sortie, origin.tile)
            for step in self._replay_sortie(sortie, checkpoint) if checkpoint else ():
                surplus_count = remove_epoch(step.version) - remove_epoch(origin.version)
                if sortie == origin.sortie:
                    if surplus_count == 0 and step.state.digest != origin.digest:
                        return None
                    is_missing = surplus_count > 0
                else:  # `origin` may include what this sortie has restored from an earlier one.
                    is_missing = get_epoch(step.submit.base_version) >= step.first_epoch
                if is_missing:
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
        for epoch, submit in log.commands:
            if replay.apply_command(epoch, submit):
                version = replay.get_version(tile)
                yield _Step(
                    submit, replay, version, replay.load_state(tile, version), log.epochs[0]
                )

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
