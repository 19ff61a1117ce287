"""Rebuilds tiles from logs alone.

The apply rule is written here a second time on purpose: a replica that applies a duplicate or a
stale delta stores a tile that this replay does not reproduce.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Final

import msgspec

from tilemesh.evaluation.audit.replica_logs import TileLog, read_replica_logs
from tilemesh.evaluation.parallel import map_in_workers
from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.field.views import TileView
from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.messages import Quality, Submit
from tilemesh.protocol.mission import MissionPlan
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.tablet_views import check_model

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


class TileReplay:
    """Every version of one tile that a sequence of log entries produces."""

    def __init__(self, model: SceneModel, max_base_age: int, submits: Sequence[Submit]) -> None:
        self._model = model
        self._views: dict[tuple[int, Quality], TileView] = {}
        self.submits = submits
        self.states = [model.create_state()]
        """Indexed by version."""
        self.applied: list[Submit] = []
        """`applied[version - 1]` created that version."""
        self.prefix_versions = [0]
        """Indexed by entry count: the version after that many entries."""
        decided = set()
        for submit in submits:
            is_acceptable = (
                submit.delta_id not in decided
                and 0 <= len(self.applied) - submit.base_version <= max_base_age
                and submit.model_hash in model.accepted_hashes
            )
            decided.add(submit.delta_id)
            if is_acceptable:
                self._apply_delta(submit)
            self.prefix_versions.append(len(self.applied))

    def get_view(self, version: int, quality: Quality) -> TileView:
        if (version, quality) not in self._views:
            self._views[version, quality] = self._model.build_view(self.states[version], quality)
        return self._views[version, quality]

    def _apply_delta(self, submit: Submit) -> None:
        base = self.get_view(submit.base_version, submit.base_quality)
        try:
            self.states.append(self._model.merge_delta(self.states[-1], base, submit.payload))
        except MalformedDataError:
            return
        self.applied.append(submit)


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
            )
            self.replays[name] = next(shared, None) or TileReplay(
                model, plan.max_base_age, log.submits
            )

    def get_version(self, name: str) -> int:
        """Return the version that the committed part of a replica's log produces."""
        return self.replays[name].prefix_versions[self.logs[name].committed_count]

    def list_applied(self, name: str) -> list[Submit]:
        return self.replays[name].applied[: self.get_version(name)]

    def find_mismatches(self) -> Iterator[str]:
        """Describe each replica whose stored tile is not what its log produces."""
        for name, log in self.logs.items():
            version = self.get_version(name)
            stored_version = log.stored.version if log.stored else 0
            if stored_version != version:
                yield (
                    f"{name} stores tile {self.tile} at version {stored_version}, "
                    f"but its log produces version {version}"
                )
            elif log.stored and not self.replays[name].states[version].matches(log.stored.data):
                yield f"{name} stores tile {self.tile} with content that its log does not produce"


def format_digest(item: TileState | TileView) -> str:
    return f"{item.digest:08x}"


def replay_run(path: str | Path) -> ReplayResult:
    """Replay every replica's log, and compare the result with that replica's stored tiles."""
    directory = RunDirectory(path)
    plan = directory.read_plan()
    logs, model = read_replica_logs(directory, plan), SceneModel(plan.merge_rule)
    check_model(directory, model)

    def replay_tile(tile: int) -> tuple[list[AppliedDelta], list[str]]:
        replays = TileReplays(model, plan, tile, logs.tiles[tile])
        applied = [
            AppliedDelta(
                name,
                tile,
                version,
                str(submit.delta_id),
                submit.base_version,
                submit.sample_count,
                format_digest(replay.states[version]),
            )
            for name, replay in replays.replays.items()
            for version, submit in enumerate(replays.list_applied(name), 1)
        ]
        return applied, list(replays.find_mismatches())

    results = list(map_in_workers(replay_tile, sorted(logs.tiles), chunk_size=TILES_PER_TASK))
    return ReplayResult(
        sorted((row for rows, _ in results for row in rows), key=lambda row: row.replica),
        [*logs.errors.values(), *(text for _, mismatches in results for text in mismatches)],
        logs.replica_count,
        sum(len(copies) for copies in logs.tiles.values()),
    )
