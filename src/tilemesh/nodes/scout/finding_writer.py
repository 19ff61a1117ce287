"""Writes a scout's reports of people and its searched floor, as deltas of their tiles.

A report is written as soon as its shard works, and is never shed. Searched floor waits for the
tablet's permit, as verdicts do, and is dropped if memory is short: it then counts as unsearched.
"""

import math
from dataclasses import dataclass
from typing import Final

from tilemesh.model.field.cell_sets import CellSet
from tilemesh.model.field.views import TileView
from tilemesh.model.findings.reports import (
    PersonReport,
    TileFindings,
    decode_findings,
    merge_findings,
)
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.scout.delta_ledger import DeltaLedger, FrozenDelta
from tilemesh.nodes.scout.tile_reader import TileReader
from tilemesh.nodes.scout.tile_writer import TileWriter
from tilemesh.nodes.scout.write_schedule import WriteClass
from tilemesh.nodes.shard_directory import DirectoryCopy, ShardDirectory
from tilemesh.protocol.messages import DeltaId, Outcome, Quality, Status

_LEADER_TIMEOUT_S: Final = 30.0
"""A report waits this long for a leader to be known. An earlier request could start an election
among replicas that are still in flight."""
_QUIET_S: Final = 6.0
"""A tile is written once its searched floor has not grown for this long."""
_MAX_WAIT_S: Final = 60.0
"""This long after its last frame, a scout no longer waits for a tablet that may be lost."""
_MIN_GAIN_CELLS: Final = 6
_MAX_TILE_COUNT: Final = 192
_MAX_START_COUNT: Final = 8
_TILE_BYTES: Final = 350
_REPORT_BYTES: Final = 350


@dataclass(slots=True)
class _FindingDelta(FrozenDelta):
    findings: TileFindings


@dataclass(slots=True)
class _Search:
    cells: CellSet = 0
    held_cells: CellSet = 0
    """Those that the map holds or has been sent."""
    grown_at: float = -math.inf


class FindingWriter(TileWriter[_FindingDelta]):
    def __init__(
        self,
        context: NodeContext,
        ledger: DeltaLedger,
        directory: ShardDirectory,
        versions: dict[int, int],
    ) -> None:
        self._geometry_directory, directory = directory, DirectoryCopy(context, directory)
        request_id = context.platform.boot_id // 2  # A draw would change every other mission.
        reader = TileReader(context, directory, versions, Quality.EVIDENCE, 0, request_id)
        super().__init__(context, directory, reader)
        self._ledger = ledger
        self._reports: dict[int, tuple[PersonReport, ...]] = {}
        self._searches: dict[int, _Search] = {}
        """The least recently grown first."""
        self._refused_ids: dict[int, list[DeltaId]] = {}
        self._shift_count, self._sensed_at = 0, -math.inf

    @property
    def nbytes(self) -> int:
        if not (self._searches or self._reports or self._writes or self._withheld):
            return self._directory.nbytes
        deltas = (*self.list_deltas(), *self.list_withheld_deltas())
        return (
            super().nbytes
            + self._directory.nbytes
            + sum(delta.nbytes for delta in deltas)
            + _TILE_BYTES * (len(self._searches) + len(self._reports) + len(self._refused_ids))
            + _REPORT_BYTES * sum(map(len, self._reports.values()))
        )

    @property
    def is_drained(self) -> bool:
        has_writes = self._reports or self.list_tiles() or self.list_withheld_deltas()
        return not (has_writes or self._list_search_tiles(math.inf))

    def add_reports(self, reports: list[PersonReport]) -> None:
        for report in reports:
            self._add_findings(self._context.plan.grid.find_nearest_tile(report.position), report)

    def add_searched_cells(self, now: float, tile_cells: dict[int, CellSet]) -> None:
        """Nothing is kept that was seen from a pose that has proved wrong."""
        localizer, self._sensed_at = self._context.platform.localizer, now
        if localizer and localizer.shift_count != self._shift_count:
            self._shift_count, self._searches = localizer.shift_count, {}
        for tile, cells in tile_cells.items():
            search = self._searches.get(tile, _Search())
            if cells & ~(search.cells | search.held_cells):
                self._searches.pop(tile, None)
                self._searches[tile] = _Search(search.cells | cells, search.held_cells, now)
        while len(self._searches) > _MAX_TILE_COUNT:
            self.release_memory()

    def release_memory(self) -> bool:
        """Drop the search of the tile that the map lacks least of; return False without any."""
        if not self._searches:
            return False
        del self._searches[min(self._searches, key=self._count_gain)]
        return True

    def start_writes(self, now: float, has_permit: bool) -> None:
        for tile, reports in self._reports.items():
            has_leader = self._geometry_directory.get_tile_route(tile).leader is not None
            if has_leader or now - reports[0].observed_s >= _LEADER_TIMEOUT_S:
                self._start_write(now, tile, WriteClass.REGION)
        if has_permit or now - self._sensed_at >= _MAX_WAIT_S:
            tiles = [tile for tile in self._list_search_tiles(now) if tile not in self]
            tiles.sort(key=self._count_gain, reverse=True)
            self._start_batch(now, tiles)

    def _start_batch(self, now: float, tiles: list[int]) -> None:
        """Write to one shard at a time, that of the first tile. Its tiles share their packets."""
        write_class = WriteClass.VERIFICATION
        if self.count_active_writes(write_class):
            return
        shards = map(self._get_shard, tiles)
        shard = next((s for s in shards if self.count_free_slots(s, write_class)), None)
        if shard is not None:
            count = min(_MAX_START_COUNT, self.count_free_slots(shard, write_class))
            for tile in [tile for tile in tiles if self._get_shard(tile) == shard][:count]:
                self.start_read(now, tile, write_class)

    def _start_write(self, now: float, tile: int, write_class: WriteClass) -> None:
        if tile not in self and self.count_free_slots(self._get_shard(tile), write_class):
            needs_grant = self._needs_grant(is_rebase=tile in self._refused_ids)
            self.start_read(now, tile, write_class, write_class.write_priority * needs_grant)

    def _add_findings(self, tile: int, *reports: PersonReport) -> None:
        findings = TileFindings((*self._reports.get(tile, ()), *reports))
        self._reports[tile] = decode_findings(merge_findings(b"", findings)).reports

    def _count_gain(self, tile: int) -> int:
        search = self._searches.get(tile, _Search())
        return (search.cells & ~search.held_cells).bit_count()

    def _list_search_tiles(self, now: float) -> list[int]:
        return [
            tile
            for tile, search in self._searches.items()
            if now - search.grown_at >= _QUIET_S and self._count_gain(tile) >= _MIN_GAIN_CELLS
        ]

    def _fit_delta(
        self, now: float, tile: int, version: int, base: TileView
    ) -> _FindingDelta | None:
        held, search = decode_findings(base.findings), self._searches.get(tile, _Search())
        search.held_cells = held.searched_cells
        reports = tuple(item for item in self._reports.pop(tile, ()) if item not in held.reports)
        replaces = self._refused_ids.pop(tile, [])
        if not (reports or self._count_gain(tile) >= _MIN_GAIN_CELLS):
            return None
        findings = TileFindings(reports, search.cells & ~search.held_cells)
        search.cells, search.held_cells = 0, search.held_cells | search.cells
        payload = self._context.model.encode_findings(findings)
        submit = self._ledger.create_submit(tile, version, base, 0, payload)
        delta = _FindingDelta(submit, base.digest, _REPORT_BYTES * len(reports), findings)
        self._ledger.record_submit(delta, replaces)
        return delta

    def _record_commit(self, delta: _FindingDelta, version: int) -> None:
        """Nothing depends on it: the next write of the tile reads its base."""

    def _release_evidence(self, delta: _FindingDelta) -> None:
        """Nothing calls this, since reports are never shed."""

    def _resolve_delta(self, delta: _FindingDelta, outcome: Outcome) -> None:
        """The content of a refused delta is written again, on a newer base."""
        tile, (reports, cells) = delta.submit.tile, delta.findings
        self._ledger.record_outcome(delta.submit, outcome)
        if outcome.status == Status.APPLIED:
            return
        self._refused_ids[tile] = [delta.submit.delta_id]
        if reports:
            self._add_findings(tile, *reports)
        search = self._searches.setdefault(tile, _Search())
        search.cells, search.held_cells = search.cells | cells, search.held_cells & ~cells
