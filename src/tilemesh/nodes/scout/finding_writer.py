"""Writes a scout's reports of people and its searched floor, as deltas of their tiles.

A report is written as soon as its shard works, and is never shed. Searched floor travels in any
delta of its tile. What is left waits for the tablet's permit, as verdicts do, and is dropped if
memory is short: it then counts as unsearched.
"""

import math
from dataclasses import dataclass
from typing import Final

from tilemesh.model.codec.sections import Section, join_sections, split_sections
from tilemesh.model.field.cell_sets import CellSet
from tilemesh.model.field.views import TileView
from tilemesh.model.findings.reports import (
    MERGE_OPERATIONS,
    PersonReport,
    TileFindings,
    decode_findings,
    encode_findings,
    merge_findings,
    read_findings,
)
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.scout.delta_ledger import DeltaLedger, FrozenDelta
from tilemesh.nodes.scout.tile_reader import TileReader
from tilemesh.nodes.scout.tile_writer import TileWriter
from tilemesh.nodes.scout.write_schedule import WriteClass
from tilemesh.nodes.shard_directory import DirectoryCopy, ShardDirectory
from tilemesh.protocol.messages import MAX_PAYLOAD_BYTES, DeltaId, Outcome, Quality, Status, Submit

_LEADER_TIMEOUT_S: Final = 30.0
"""A report waits this long for a leader to be known. An earlier request could start an election
among replicas that are still in flight."""
_QUIET_S: Final = 6.0
"""A tile is written once its searched floor has not grown for this long."""
_MAX_WAIT_S: Final = 60.0
"""This long after its last frame, a scout no longer waits for a tablet that may be lost."""
_MIN_GAIN_CELLS: Final = 8
_MIN_ATTACHED_CELLS: Final = 6
_MAX_TILE_COUNT: Final = 192
_MAX_START_COUNT: Final = 8
_TILE_BYTES: Final = 350
_REPORT_BYTES: Final = 350


@dataclass(slots=True)
class _Search:
    cells: CellSet = 0
    held_cells: CellSet = 0
    """Those that the map holds or has been sent."""
    grown_at: float = -math.inf


class FindingWriter(TileWriter[FrozenDelta]):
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
        super().__init__(context, ledger, directory, reader)
        ledger.attachment = self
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

    def add_report(self, report: PersonReport) -> None:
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

    def extend_payload(self, tile: int, base: TileView, payload: bytes) -> bytes:
        """Return `payload` with the searched cells that `base` lacks."""
        if not self._count_gain(tile):
            return payload
        self._compare_base(tile, base)
        search, sections = self._searches[tile], split_sections(payload, Section)
        findings = read_findings(payload)._replace(searched_cells=search.cells & ~search.held_cells)
        extended = join_sections(sections | {Section.FINDINGS: encode_findings(findings)})
        if self._count_gain(tile) < _MIN_ATTACHED_CELLS or len(extended) > MAX_PAYLOAD_BYTES:
            return payload
        search.cells, search.held_cells = 0, search.held_cells | search.cells
        return extended

    def record_refusal(self, submit: Submit) -> None:
        """The findings of a refused delta are written again, on a newer base."""
        reports, cells = read_findings(submit.payload)
        if reports:
            self._add_findings(submit.tile, *reports)
        if cells:
            search = self._searches.setdefault(submit.tile, _Search())
            search.cells, search.held_cells = search.cells | cells, search.held_cells & ~cells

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

    def _fit_delta(self, now: float, tile: int, version: int, base: TileView) -> FrozenDelta | None:
        """The ledger adds the searched floor."""
        held_reports, replaces = self._compare_base(tile, base), self._refused_ids.pop(tile, [])
        reports = tuple(item for item in self._reports.pop(tile, ()) if item not in held_reports)
        if not (reports or self._count_gain(tile) >= _MIN_GAIN_CELLS):
            return None
        payload = self._context.model.encode_findings(TileFindings(reports))
        delta = FrozenDelta(
            self._ledger.create_submit(tile, version, base, 0, payload), base.digest, 0
        )
        self._ledger.record_submit(delta, replaces)
        return delta

    def _compare_base(self, tile: int, base: TileView) -> tuple[PersonReport, ...]:
        """Note which cells `base` has as searched, if it says, and return its reports."""
        self._context.platform.charge_operations(MERGE_OPERATIONS)
        reports, cells = decode_findings(base.findings)
        if tile in self._searches and base.quality != Quality.GEOMETRY:
            self._searches[tile].held_cells = cells
        return reports

    def _record_commit(self, delta: FrozenDelta, version: int) -> None:
        """Nothing depends on it: the next write of the tile reads its base."""

    def _release_evidence(self, delta: FrozenDelta) -> None:
        """The payload is all the evidence."""

    def _resolve_delta(self, delta: FrozenDelta, outcome: Outcome) -> None:
        self._ledger.record_outcome(delta.submit, outcome)
        if outcome.status != Status.APPLIED:
            self._refused_ids[delta.submit.tile] = [delta.submit.delta_id]
