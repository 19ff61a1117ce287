"""Rebuilds tiles from logs alone.

The apply rule is written here a second time on purpose: a replica that applies a duplicate or a
stale delta stores a tile that this replay does not reproduce.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Final

import msgspec

from tilemesh.evaluation.audit.completeness import check_disks
from tilemesh.evaluation.audit.replica_logs import CheckpointState, TileLog, read_replica_logs
from tilemesh.evaluation.history import AckEvent, HistoryEvent, ReadEvent, read_history
from tilemesh.evaluation.parallel import map_in_workers
from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.field.views import TileView
from tilemesh.model.scene_model import SceneModel
from tilemesh.nodes.tablet.store import StoredView
from tilemesh.protocol.messages import Quality, Restored, RestoredDelta, RestoredView, Submit
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.versions import get_epoch, remove_epoch, replace_epoch
from tilemesh.replication.storage.tile_records import TileRecord, restore_state
from tilemesh.runtime.archive_files import describe_damaged_history
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.tablet_views import (
    check_model,
    check_model_hashes,
    group_views_by_tile,
    read_tablet_views,
)

TILES_PER_TASK: Final = 32


class AppliedDelta(msgspec.Struct, frozen=True):
    """One line of `tilemesh replay --json`."""

    replica: str
    tile: int
    version: int
    delta: str
    base_version: int
    sample_count: int
    digest: str


@dataclass(frozen=True)
class ReplayResult:
    applied: list[AppliedDelta]
    mismatches: list[str]
    replica_count: int
    tile_copy_count: int
    archive_count: int = 0


class TileReplay:
    """Every version of one tile that a sequence of log entries produces.

    Its lists and `get_view` take versions without their epochs.
    """

    def __init__(
        self,
        model: SceneModel,
        max_base_age: int,
        submits: Sequence[Submit],
        epoch_starts: Mapping[int, int] | None = None,
    ) -> None:
        """See `TileLog` for `epoch_starts`."""
        self.epoch_starts = epoch_starts or {0: 0}
        self.applied_epochs: list[int] = []
        """Of each of `applied`."""
        self._model = model
        self._views: dict[tuple[int, Quality], TileView] = {}
        self.submits = submits
        self.states = [model.create_state()]
        """Indexed by version."""
        self.applied: list[Submit] = []
        """`applied[version - 1]` created that version."""
        self.prefix_versions = [0]
        """Indexed by entry count: the version after that many entries."""
        decided, applied_ids = set(), set()
        for count, submit in enumerate(submits):
            epoch = max(epoch for epoch, start in self.epoch_starts.items() if start <= count)
            if isinstance(submit, Restored | CheckpointState):
                is_acceptable = submit.delta_id not in applied_ids
            else:
                is_acceptable = (
                    submit.delta_id not in decided
                    and get_epoch(submit.base_version) == epoch
                    and 0 <= len(self.applied) - remove_epoch(submit.base_version) <= max_base_age
                )
            decided.add(submit.delta_id)
            has_model = (
                isinstance(submit, CheckpointState) or submit.model_hash in model.accepted_hashes
            )
            if is_acceptable and has_model:
                with suppress(MalformedDataError):
                    self.states.append(self._merge_command(submit))
                    self.applied.append(submit)
                    self.applied_epochs.append(epoch)
                    applied_ids.add(submit.delta_id)
            self.prefix_versions.append(len(self.applied))

    def has_version(self, version: int) -> bool:
        """Return whether the entries produce `version`, which includes its epoch."""
        epoch = get_epoch(version)
        return epoch in self.epoch_starts and remove_epoch(version) <= self._find_epoch_end(epoch)

    def list_versions(self, events: Sequence[HistoryEvent]) -> list[int]:
        """Return the version, with its epoch, that each of `applied` has created.

        A recovery commits its survivor's uncommitted entries, and no log says which those were. If
        `events` give the version of one to other content, it and the later ones count as entries
        of the recovery's epoch, which is how clients see them.
        """
        contents = defaultdict(set)
        for event in events:
            if isinstance(event, AckEvent):
                contents[event.version].add(event.delta)
            elif isinstance(event, ReadEvent) and event.status == "ok" and event.digest:
                contents[event.version].add(event.digest)
        versions, min_epoch = [], 0
        for count, epoch in enumerate(self.applied_epochs, 1):
            content = {str(self.applied[count - 1].delta_id), format_digest(self.states[count])}
            later_epochs = sorted(e for e in self.epoch_starts if e >= max(epoch, min_epoch))
            min_epoch = next(
                (e for e in later_epochs if contents[replace_epoch(count, e)] <= content),
                later_epochs[-1],
            )
            versions.append(replace_epoch(count, min_epoch))
        return versions

    def get_view(self, version: int, quality: Quality) -> TileView:
        if (version, quality) not in self._views:
            self._views[version, quality] = self._model.build_view(self.states[version], quality)
        return self._views[version, quality]

    def _find_epoch_end(self, epoch: int) -> int:
        """Return the last version so far that precedes every later epoch than `epoch`."""
        counts = (count for later, count in self.epoch_starts.items() if later > epoch)
        return self.prefix_versions[min([*counts, len(self.prefix_versions) - 1])]

    def _merge_command(self, submit: Submit) -> TileState:
        if isinstance(submit, CheckpointState):
            return TileState.from_bytes(restore_state(b"", iter([TileRecord(b"", submit.payload)])))
        model = self._model.select_release(submit.model_hash)
        state, quality = self.states[-1], submit.base_quality
        base_epoch, base_version = get_epoch(submit.base_version), remove_epoch(submit.base_version)
        if isinstance(submit, RestoredDelta):
            base = model.decode_view(submit.base, quality)
            return model.merge_delta(state, base, submit.payload, is_in_view=submit.is_in_view)
        if not isinstance(submit, RestoredView):
            return model.merge_delta(state, self.get_view(base_version, quality), submit.payload)
        end_version, has_epoch = self._find_epoch_end(base_epoch), base_epoch in self.epoch_starts
        if has_epoch and base_version < end_version:
            return state
        view = model.decode_view(submit.payload, quality)
        is_newer = has_epoch and base_version > end_version
        return model.merge_view(
            state,
            self.states[end_version],
            view,
            is_newer=is_newer,
            observed_s=submit.observed_s,
            compares_verdicts=submit.compares_verdicts,
        )


class TileReplays:
    """The replay of one tile on each replica. A log that is a prefix of another shares its work."""

    def __init__(
        self, model: SceneModel, plan: MissionPlan, tile: int, logs: Mapping[str, TileLog]
    ) -> None:
        self.tile = tile
        self.logs = logs
        self.replays: dict[str, TileReplay] = {}
        for name, log in sorted(logs.items(), key=lambda item: -len(item[1].submits)):
            shared = (
                replay
                for replay in self.replays.values()
                if replay.submits[: len(log.submits)] == log.submits
                and replay.epoch_starts == log.epoch_starts
            )
            self.replays[name] = next(shared, None) or TileReplay(
                model, plan.max_base_age, log.submits, log.epoch_starts
            )

    def get_version(self, name: str) -> int:
        """Return the version that the committed part of a replica's log produces."""
        return self.replays[name].prefix_versions[self.logs[name].committed_count]

    def list_applied(self, name: str) -> list[Submit]:
        return self.replays[name].applied[: self.get_version(name)]

    def find_continuation(self, name: str) -> TileReplay:
        """Return the replay with the latest epoch that begins with all that `name` has processed.

        A former member may have applied entries that a recovery has committed, and lack its epoch.
        """
        log = self.logs[name]
        continuations = (
            replay
            for replay in (self.replays[name], *self.replays.values())
            if replay.submits[: log.committed_count] == log.submits[: log.committed_count]
            and replay.epoch_starts.items() >= log.epoch_starts.items()
        )
        return max(continuations, key=lambda replay: max(replay.epoch_starts))

    def find_mismatches(self) -> Iterator[str]:
        """Describe each replica whose stored tile is not what its log produces."""
        for name, log in self.logs.items():
            if log.is_on_tablet:
                continue
            version = self.get_version(name)
            stored_version = log.stored.version if log.stored else 0
            if stored_version != version:
                yield (
                    f"{name} stores tile {self.tile} at version {stored_version}, "
                    f"but its log produces version {version}"
                )
            elif log.stored and not self.replays[name].states[version].matches(log.stored.data):
                yield f"{name} stores tile {self.tile} with content that its log does not produce"

    def find_view_mismatches(self, name: str, views: Iterable[StoredView]) -> Iterator[str]:
        """Describe each view on a tablet whose version its archive produces with other content."""
        replay, last_epoch = self.replays[name], self.logs[name].applied_epoch
        for view in views:
            count, is_current = remove_epoch(view.version), get_epoch(view.version) == last_epoch
            is_archived = is_current and count <= self.get_version(name)
            if is_archived and replay.states[count].digest != view.digest:
                yield (
                    f"{name} stores version {view.version} of tile {self.tile} with content "
                    "that its archive does not produce"
                )


def format_digest(item: TileState | TileView) -> str:
    return f"{item.digest:08x}"


def replay_run(path: str | Path) -> ReplayResult:
    """Replay every log, and compare the result with the tiles that are stored beside it."""
    directory = RunDirectory(path)
    plan = directory.read_plan()
    check_disks(directory, plan)
    results = [_replay_sortie(directory, sortie_plan) for sortie_plan in plan.list_logged_sorties()]
    return ReplayResult(
        [row for result in results for row in result.applied],
        [text for result in results for text in result.mismatches],
        sum(result.replica_count for result in results),
        sum(result.tile_copy_count for result in results),
        sum(result.archive_count for result in results),
    )


def _replay_sortie(directory: RunDirectory, plan: MissionPlan) -> ReplayResult:
    logs, model = read_replica_logs(directory, plan), SceneModel(plan.merge_rule)
    check_model(directory, model)
    check_model_hashes(directory, model, {submit.model_hash for submit in logs.list_submits()})
    is_recovered = any(epoch > plan.sortie.first_epoch for epoch in logs.epochs.values())
    tile_events = read_history(directory).tile_events if is_recovered else {}
    tablet_views = {
        name: group_views_by_tile(read_tablet_views(directory, name=name).views)
        for name in logs.archive_names
    }

    def replay_tile(tile: int) -> tuple[list[AppliedDelta], list[str]]:
        replays = TileReplays(model, plan, tile, logs.tiles[tile])
        versions = {
            name: replays.find_continuation(name).list_versions(tile_events.get(tile, ()))
            for name in replays.replays
        }
        applied = [
            AppliedDelta(
                name,
                tile,
                versions[name][version - 1],
                str(submit.delta_id),
                submit.base_version,
                submit.sample_count,
                format_digest(replay.states[version]),
            )
            for name, replay in replays.replays.items()
            for version, submit in enumerate(replays.list_applied(name), 1)
            if not isinstance(submit, CheckpointState)
        ]
        mismatches = list(replays.find_mismatches())
        for name, views in tablet_views.items():
            if name in replays.logs:
                mismatches += replays.find_view_mismatches(name, views.get(tile, ()))
        return applied, mismatches

    results = list(map_in_workers(replay_tile, sorted(logs.tiles), chunk_size=TILES_PER_TASK))
    return ReplayResult(
        sorted((row for rows, _ in results for row in rows), key=lambda row: row.replica),
        [
            *logs.errors.values(),
            *describe_damaged_history(directory, plan),
            *(text for _, mismatches in results for text in mismatches),
        ],
        logs.replica_count,
        sum(len(copies) for copies in logs.tiles.values()),
        len(logs.archive_names),
    )
