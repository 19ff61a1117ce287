"""The committed commands of an archive by tile, and their replay from the sortie's checkpoint.

Only committed entries count: an acknowledgement waits until a tablet knows that its entry is. So
a checkpoint is a state of a log that no leader replaces, and only a recovery can branch that log.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from tilemesh.model.field.tile_state import TileState
from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.messages import DeltaId, Submit
from tilemesh.replication.archive.store import Archive
from tilemesh.replication.checkpoint.records import TileCheckpoint
from tilemesh.replication.raft.epochs import get_term_epoch
from tilemesh.replication.raft.messages import Entry
from tilemesh.replication.restore.tile_replay import TileReplay


class TileLog(NamedTuple):
    epochs: list[int]
    """Of the shard's log, ascending."""
    commands: list[tuple[int, Submit]]
    """Each with its epoch."""

    def list_delta_ids(self) -> list[DeltaId]:
        return [submit.delta_id for _, submit in self.commands]

    def list_withdrawn_ids(self) -> list[DeltaId]:
        return [submit.delta_id for _, submit in self.commands if not submit.payload]


class ReplayStep(NamedTuple):
    """A command that has made a version."""

    submit: Submit
    replay: TileReplay
    """Valid until the next step."""
    version: int
    state: TileState


class TileLogIndex:
    """Follows an archive as it grows."""

    def __init__(self, archive: Archive) -> None:
        self._archive, self._segment_count = archive, 0
        self._logs: dict[int, list[TileLog]] = {}

    def get_logs(self, tile: int) -> list[TileLog]:
        """Return the committed logs of the tile's shard, the latest first, if any has the tile."""
        segments = self._archive.segments
        for shard in {segment.shard for segment in segments[self._segment_count :]}:
            tree = self._archive.trees[shard]
            logs = [tree.list_entries(end) for end in tree.list_committed_ends()]
            branches = [(_list_epochs(entries), _group_commands(entries)) for entries in logs]
            for other in {other for _, commands in branches for other in commands}:
                self._logs[other] = [
                    TileLog(e, commands.get(other, [])) for e, commands in branches
                ]
        self._segment_count = len(segments)
        return self._logs.get(tile, [])


def replay_log(
    model: SceneModel, max_base_age: int, log: TileLog, start: TileCheckpoint
) -> Iterator[ReplayStep]:
    if not log.commands:
        return
    tile, replay = start.origin.tile, TileReplay(model, max_base_age, {0, *log.epochs})
    replay.load_checkpoint(log.epochs[0], start.load_state())
    for epoch, submit in log.commands:
        if replay.apply_command(epoch, submit):
            version = replay.get_version(tile)
            yield ReplayStep(submit, replay, version, replay.load_state(tile, version))


def _list_epochs(entries: Sequence[Entry[Submit]]) -> list[int]:
    return sorted({get_term_epoch(entry.term) for entry in entries})


def _group_commands(entries: Sequence[Entry[Submit]]) -> dict[int, list[tuple[int, Submit]]]:
    commands = defaultdict(list)
    for entry in entries:
        if entry.command:
            commands[entry.command.tile].append((get_term_epoch(entry.term), entry.command))
    return commands
