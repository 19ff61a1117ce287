"""Checks a run's history, replica logs and tablet database against the five promises."""

import sqlite3
from bisect import bisect
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import chain, starmap
from math import inf
from operator import itemgetter
from pathlib import Path

from msgspec.structs import replace

from tilemesh.evaluation.audit.completeness import (
    check_boots,
    check_disks,
    check_histories,
    check_record_counts,
    check_unchanged,
    list_disk_losses,
)
from tilemesh.evaluation.audit.lineage import check_lineage
from tilemesh.evaluation.audit.replay import TILES_PER_TASK, TileReplay, TileReplays, format_digest
from tilemesh.evaluation.audit.replica_logs import TileLog, read_replica_logs
from tilemesh.evaluation.audit.tile_audit import TileAudit, Violation
from tilemesh.evaluation.history import History, HistoryEvent, ReadEvent, SubmitEvent, read_history
from tilemesh.evaluation.parallel import map_in_workers
from tilemesh.model.errors import MalformedDataError
from tilemesh.model.scene_model import SceneModel
from tilemesh.nodes.tablet.store import StoredView
from tilemesh.protocol.versions import get_epoch
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.tablet_views import (
    check_model,
    check_model_hashes,
    read_tablet_views,
)


@dataclass(frozen=True)
class AuditResult:
    violations: list[str]
    """Each starts with "promise N: "."""
    acknowledged_count: int
    refused_count: int
    read_count: int
    replica_count: int
    parameter_bytes: int = 0
    """The parameters in use in the last version of every tile."""
    acknowledged_lost: int = 0
    """The acknowledged deltas that are in no log. Each is a violation too."""
    archive_count: int = 0


def audit_run(path: str | Path) -> AuditResult:
    """Audit a run directory. This needs neither the building nor the scores."""
    directory = RunDirectory(path)
    with check_unchanged(directory):
        return audit_history(directory, read_history(directory))


def audit_history(directory: RunDirectory, history: History) -> AuditResult:
    auditor = _Auditor(directory, history)
    violations = auditor.read_errors + _check_delta_ids(history)
    parameter_bytes = lost_count = 0
    for tile_violations, tile_bytes, tile_lost_count in map_in_workers(
        auditor.audit_tile, auditor.list_tiles(), chunk_size=TILES_PER_TASK
    ):
        violations += tile_violations
        parameter_bytes += tile_bytes
        lost_count += tile_lost_count
    return AuditResult(
        [f"promise {promise}: {text}" for promise, text in sorted(violations, key=itemgetter(0))],
        len(history.acks),
        len(history.refusals),
        sum(isinstance(e, ReadEvent) for events in history.tile_events.values() for e in events),
        sum(logs.replica_count for logs in auditor.sortie_logs),
        parameter_bytes,
        lost_count,
        sum(len(logs.archive_names) for logs in auditor.sortie_logs),
    )


class _Auditor:
    def __init__(self, directory: RunDirectory, history: History) -> None:
        self._history = history
        self._plan = plan = directory.read_plan()
        self._model = SceneModel(plan.merge_rule)
        check_model(directory, self._model)
        self._empty_replay = TileReplay(self._model, plan.max_base_age, ())
        check_disks(directory, plan)
        check_histories(directory, plan)
        self._plans = plan.list_logged_sorties()
        """Every `sortie` below is an index into these, and into `sortie_logs`."""
        self.sortie_logs = [read_replica_logs(directory, item) for item in self._plans]
        self._first_sorties = {
            name: sortie
            for sortie, item in reversed(list(enumerate(self._plans)))
            for name in item.list_names(item.drone_ids)
        }
        """By drone. On the hardware API, it runs before its launch."""
        submits = [submit for logs in self.sortie_logs for submit in logs.list_submits()]
        check_model_hashes(directory, self._model, {submit.model_hash for submit in submits})
        for item, logs in zip(self._plans, self.sortie_logs, strict=True):
            check_boots(directory, item, history, (s.delta_id for s in logs.list_submits()))
        check_record_counts(directory, plan)
        self.read_errors: list[Violation] = [
            (2, error) for logs in self.sortie_logs for error in logs.errors.values()
        ]
        self.read_errors += [(3, f"incomplete record in {error}") for error in history.malformed]
        self._disk_losses = list_disk_losses(directory)
        self._boot_periods_s: dict[tuple[str, int], tuple[float, float]] = {}
        for event in chain.from_iterable(history.tile_events.values()):
            start_s, end_s = self._boot_periods_s.get(key := (event.node, event.boot), (inf, -inf))
            self._boot_periods_s[key] = min(start_s, event.t), max(end_s, event.t)
        self._tablet_views: dict[int, list[tuple[str, StoredView]]] = {}
        """By tile, each with the name of its reader."""
        for number, name in enumerate(plan.list_names(plan.tablet_ids)):
            tablet, reader = (
                (name, f"the operator of {name}") if number else ("the tablet", "the operator")
            )
            try:
                for view in read_tablet_views(directory, name=name).views:
                    self._tablet_views.setdefault(view.tile, []).append((reader, view))
            except sqlite3.DatabaseError as error:
                self.read_errors.append((5, f"{tablet}'s database cannot be read: {error}"))

    def list_tiles(self) -> list[int]:
        logged_tiles = (tile for logs in self.sortie_logs for tile in logs.tiles)
        return sorted({*logged_tiles, *self._history.tile_events, *self._tablet_views})

    def audit_tile(self, tile: int) -> tuple[list[Violation], int, int]:
        """Return the violations on `tile`, the bytes of its parameters, and its lost deltas."""
        if not 0 <= tile < self._plan.grid.tile_count:
            return [(5, f"a record names tile {tile}, which is outside the grid")], 0, 0
        events: list[HistoryEvent] = list(self._history.tile_events.get(tile, ()))
        events += starmap(self._convert_stored_view, self._tablet_views.get(tile, ()))
        audits, earlier_events = list[TileAudit](), list[HistoryEvent]()
        for number, sortie_events in enumerate(self._split_events(events)):
            audits.append(self._create_audit(number, tile, sortie_events, earlier_events))
            earlier_events += sortie_events
        violations, later_ids = list[Violation](), set[str]()
        for audit in reversed(audits):
            violations[:0] = audit.find_violations(later_ids)
            later_ids.update(audit.list_applied_deltas())
        if len(audits) > 1:
            checkpoints = [logs.checkpoint.get(tile) for logs in self.sortie_logs]
            numbers = [plan.sortie.number for plan in self._plans]
            violations += audits[0].check_order(events)
            violations += check_lineage(tile, numbers, audits, checkpoints)
            violations = list(dict.fromkeys(violations))
        lost_count = sum(audit.count_lost_deltas() for audit in audits)
        return violations, audits[-1].count_parameter_bytes(), lost_count

    def _split_events(self, events: Iterable[HistoryEvent]) -> list[list[HistoryEvent]]:
        """A scout's events are of the logs that were open, and a tablet's of those of the epoch."""
        first_epochs = [plan.sortie.first_epoch for plan in self._plans]
        starts_s = [plan.sortie.start_s for plan in self._plans]
        sortie_events: list[list[HistoryEvent]] = [[] for _ in first_epochs]
        for event in events:
            epoch = get_epoch(event.version) if isinstance(event, ReadEvent) else 0
            sortie = bisect(first_epochs, epoch) - 1
            if event.node in self._first_sorties:
                sortie = max(self._first_sorties[event.node], bisect(starts_s, event.t) - 1)
            sortie_events[sortie].append(event)
        return sortie_events

    def _create_audit(
        self, sortie: int, tile: int, events: list[HistoryEvent], earlier_events: list[HistoryEvent]
    ) -> TileAudit:
        logs, superseded_logs = self.sortie_logs[sortie].split_logs(tile)

        def replay_logs(tile_logs: Iterable[TileLog]) -> list[TileReplay]:
            named_logs = {str(index): log for index, log in enumerate(tile_logs)}
            return list(TileReplays(self._model, self._plan, tile, named_logs).replays.values())

        return TileAudit(
            TileReplays(self._model, self._plan, tile, logs),
            replay_logs(superseded_logs),
            self._empty_replay,
            events,
            self._plan.max_base_age,
            lambda t: self._list_lost_disks(sortie, tile, t),
            self._boot_periods_s,
            earlier_events,
            replay_logs(self.sortie_logs[sortie].lost_logs.get(tile, ())),
        )

    def _convert_stored_view(self, reader: str, row: StoredView) -> ReadEvent:
        """The operator reads the tablet's database, so each stored view is checked as a read."""
        try:
            view_digest = format_digest(self._model.decode_view(row.data, row.quality))
        except MalformedDataError:
            view_digest = "malformed"
        return ReadEvent(
            t=row.t,
            node=reader,
            boot=0,
            tile=row.tile,
            status="ok",
            version=row.version,
            digest=f"{row.digest:08x}",
            quality=row.quality,
            view_digest=view_digest,
        )

    def _list_lost_disks(self, sortie: int, tile: int, t: float) -> set[str]:
        logs, plan = self.sortie_logs[sortie], self._plans[sortie]
        shard = max(log.shard for log in logs.tiles[tile].values())
        node_ids = logs.past_members[shard] or plan.replica_ids
        lost = {name for fault in self._disk_losses if fault.at_s >= t for name in fault.nodes}
        return {
            name
            for name in plan.list_names(node_ids)
            if name in lost or name in logs.errors or (name, shard) in logs.rebuilding
        }


def _check_delta_ids(history: History) -> list[Violation]:
    """A delta id names one content."""
    return [
        (2, f"delta {event.delta} was submitted with two different contents")
        for events in history.tile_events.values()
        for event in events
        if isinstance(event, SubmitEvent)
        and replace(event, t=0.0) != replace(history.submits[event.delta], t=0.0)
    ]
