"""The operator's markers, region, coordinates and recoveries. A write is on disk on return."""

import dataclasses
import math
import random
import secrets
import time
from collections import deque
from collections.abc import Callable, Collection, Iterable, Mapping, Set
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Final, NamedTuple

import msgspec

from tilemesh.nodes.flight_orders import ORDER_KEY, read_stored_order
from tilemesh.protocol.flight_order import IssuedOrder
from tilemesh.protocol.geometry import Vector
from tilemesh.replication.registers.writes import Registers, Write, Writer
from tilemesh.runtime.node_files import ANNOTATIONS_NAME
from tilemesh.viewer import markers, number_agreement
from tilemesh.viewer.annotation_file import AnnotationFile, Content
from tilemesh.viewer.findings import decisions
from tilemesh.viewer.findings.catalog import Entry
from tilemesh.viewer.findings.records import FindingState
from tilemesh.viewer.georeference import Georeference
from tilemesh.viewer.marker_numbers import BlockSequence, NumberPool, TabletSlot
from tilemesh.viewer.markers import (
    DeletedMarker,
    Marker,
    MarkerContent,
    MarkerEntry,
    MarkerKind,
    MarkerValue,
)
from tilemesh.viewer.number_agreement import FINAL_ROUND, FIRST_ROUND, Vote
from tilemesh.viewer.priority_register import REGION_KEY, decode_regions, encode_region
from tilemesh.viewer.site_register import (
    SITE_KEY,
    encode_georeference,
    find_change_time,
    list_georeferences,
)
from tilemesh.viewer.sortie_coverage import SortieSchedule, select_confirmable_ids

MAX_MARKER_COUNT: Final = 1000
DATABASE_NAME: Final = ANNOTATIONS_NAME
_REVISION_SKIP_RANGE: Final = (1000, 2**22)
_ONLY_SORTIE: Final = SortieSchedule()
_ONLY_TABLET: Final = TabletSlot()


class MarkerList(NamedTuple):
    markers: list[Marker]
    uncopied_ids: list[int]
    """Of the markers whose current revision no quorum has confirmed."""
    is_damaged: bool
    missing_sorties: list[int]
    """The numbers of the earlier sorties of which the file may lack saved writes."""

    @property
    def may_be_partial(self) -> bool:
        return self.is_damaged or bool(self.missing_sorties)


class RevisionConflictError(Exception):
    def __init__(self, reason: str, marker: Marker, earlier_texts: list[str]) -> None:
        super().__init__(f"marker {marker.number or marker.id} has {reason}")
        self.marker = marker
        self.earlier_texts = earlier_texts
        """Of the revisions after the request's, as far as this process has replaced them."""


class AmbiguousIdError(Exception):
    """Two markers have the number, so a request may mean either."""


class DeletedMarkerError(Exception):
    """The marker that an idempotency key added has been deleted."""


@dataclass(frozen=True)
class PriorityRegion:
    floor: int
    minimum: tuple[float, float]
    maximum: tuple[float, float]
    tiles: list[int]
    t: float = 0.0
    """The mission time at which it was marked."""
    verifies_floor: bool = False
    """Scouts are to verify the floor of `tiles`, which may lie on several floors."""


class AnnotationStore:
    """Safe across threads and processes. The file is created by the first write."""

    def __init__(
        self,
        tablet_directory: Path,
        mission_id: str | None = None,
        boot_id: int | None = None,
        schedule: SortieSchedule = _ONLY_SORTIE,
        tablet: TabletSlot = _ONLY_TABLET,
    ) -> None:
        """Every method raises `ForeignDataError` if the file is not of `mission_id`.

        `boot_id` is that of the tablet node which replicates the file. Without one, as in a
        finished run, the file is the only copy, and a write is saved once it is there.
        """
        self.directory = tablet_directory
        self._file = AnnotationFile(tablet_directory / DATABASE_NAME, mission_id)
        self._boot_id, self._schedule = boot_id, schedule
        self._blocks = BlockSequence(schedule.number, tablet)
        self.expects_holders: Callable[[], bool] = lambda: False
        """Without a `boot_id`, whether a node replicates the file all the same, or will again."""
        self._generator = random.Random()
        self._writer = Writer(self._generator)
        self._replaced_markers = deque[Marker](maxlen=MAX_MARKER_COUNT)
        self._cached_entries: tuple[object, list[MarkerEntry]] = None, []

    def read_markers(self) -> list[Marker]:
        return self.read_marker_list().markers

    def list_deleted_markers(self) -> list[DeletedMarker]:
        return [e.deletion for e in self._list_entries(self._file.read_content()) if e.deletion]

    def read_marker_list(self) -> MarkerList:
        content = self._file.read_content()
        saved_ids, registers = content.settings.saved_ids, content.registers
        entries = [(e.key, e.marker) for e in self._list_entries(content) if e.marker]
        return MarkerList(
            [marker for _, marker in entries],
            [m.id for key, m in entries if not registers.get_siblings(key).keys() <= saved_ids],
            content.needs_repair or self._file.was_repaired(),
            self._list_missing_sorties(content),
        )

    def accept_missing_sortie(self, number: int) -> None:
        """Stop reporting that writes of that sortie may be missing, here and on other tablets."""
        with self._file.edit_content() as content:
            content.settings.coverage.covered_numbers |= {number}

    def read_entry(self, marker_id: int) -> MarkerEntry | None:
        """Return the register of a marker, even if it is deleted."""
        return self._find_entry(self._file.read_content(), marker_id)

    def add_marker(
        self,
        t: float,
        floor: int,
        position: Vector,
        kind: MarkerKind,
        text: str,
        idempotency_key: str | None = None,
        author: str = "",
        *,
        number: int | None = None,
        can_issue_number: bool = True,
    ) -> Marker:
        """If a marker was already added with `idempotency_key`, return it unchanged.

        `number` is the one that an earlier attempt got. It is ignored if another marker has it.
        """
        key = markers.derive_key(idempotency_key or secrets.token_hex())
        with self._file.edit_content() as content:
            if not content.registers.get_siblings(key):
                if sum(bool(e.marker) for e in self._list_entries(content)) >= MAX_MARKER_COUNT:
                    raise ValueError(f"the limit of {MAX_MARKER_COUNT} markers is reached")
                fields, unix_s = MarkerContent(floor, position, kind, text), int(time.time())
                if number is None or _is_number_taken(content.registers, number, key):
                    number = self._issue_number(content) if can_issue_number else None
                numbers, tablet = (number,) if number else (), self._blocks.tablet.number
                value = markers.encode_value(
                    MarkerValue(fields, numbers, t, unix_s, unix_s, author, tablet=tablet)
                )
                version = markers.derive_creation_version(fields)
                content.registers.merge_write(Write(key, version, value))
            entry = next(entry for entry in self._list_entries(content) if entry.key == key)
            if entry.marker is None:
                raise DeletedMarkerError(f"marker {min(entry.ids)} has been deleted")
        return entry.marker

    def update_marker(
        self,
        marker_id: int,
        revision: int | None = None,
        *,
        author: str = "",
        resolves_conflicts: bool = False,
        **changes: Any,
    ) -> list[Write]:
        """Replace the `MarkerContent` fields in `changes`. Return [] if there is no such marker."""
        return self._replace_marker(marker_id, revision, resolves_conflicts, author, changes)

    def delete_marker(
        self, marker_id: int, revision: int | None = None, *, resolves_conflicts: bool = False
    ) -> list[Write]:
        """Return the writes that delete it, also earlier ones, or [] if it is unknown."""
        return self._replace_marker(marker_id, revision, resolves_conflicts, "", None)

    def are_saved(self, writes: Iterable[Write]) -> bool:
        """A write that the file has lost is not saved, even if all that the file has is."""
        content = self._file.read_content()
        saved_ids = self._get_saved_ids(content)
        return all(_find_successor_ids(content.registers, write) & saved_ids for write in writes)

    def has_writes(self, writes: Iterable[Write]) -> bool:
        registers = self._file.read_content().registers
        return all(_find_successor_ids(registers, write) for write in writes)

    def has_covered_sortie(self, number: int) -> bool:
        """Return whether the file is known to have all writes that were saved in that sortie."""
        return number in self._file.read_content().settings.coverage.covered_numbers

    def read_writes(self) -> dict[bytes, Write]:
        return self._file.read_content().registers.writes

    def merge_writes(
        self, writes: Iterable[Write], saved_ids: Set[bytes] = frozenset(), read_at: float = 0.0
    ) -> Mapping[bytes, Write]:
        """Store `writes` and `saved_ids`, number the markers, and return all writes by id.

        The arguments are those of one `ClientState`. Until its first complete read, other boots'
        numbers may be unknown, so none is claimed.
        """
        writes, content = list(writes), self._file.read_content()
        if self._merge_content(content, writes, saved_ids, read_at) or content.needs_repair:
            with self._file.edit_content() as content:
                self._merge_content(content, writes, saved_ids, read_at)
        return content.registers.writes

    def restore_writes(self, writes: Collection[Write]) -> None:
        """Store those of `writes` that the file neither has nor supersedes."""
        if not self.has_writes(writes):
            with self._file.edit_content() as content:
                for write in writes:
                    content.registers.merge_write(write)

    def merge_store(self, source: "AnnotationStore") -> None:
        """Add the writes of another disk of the site, with what it has proved of them."""
        registers, settings, _ = source._file.read_content()
        with self._file.edit_content() as content:
            for write in registers.writes.values():
                markers.merge_write(content.registers, write)
            saved_ids = content.settings.saved_ids | settings.saved_ids
            content.settings.saved_ids = saved_ids.intersection(content.registers.writes)
            content.settings.coverage.merge_coverage(settings.coverage)

    def read_priority_region(self) -> PriorityRegion | None:
        record = self.read_priority_record()
        return msgspec.convert(record, PriorityRegion) if record else None

    def read_priority_record(self) -> dict[str, Any] | None:
        """Return the region's fields, and a `write_id` that differs if it was marked again."""
        return decode_regions(self._file.read_content().registers)[0]

    def list_overruled_regions(self) -> list[PriorityRegion]:
        records = decode_regions(self._file.read_content().registers)[1:]
        return [msgspec.convert(record, PriorityRegion) for record in records if record]

    def is_priority_region_saved(self) -> bool:
        return self._is_register_saved(REGION_KEY)

    def write_priority_region(
        self,
        region: PriorityRegion | None,
        cleared_at: float = 0,
        select_time: Callable[[Registers, float], float] = lambda registers, t: t,
    ) -> Write:
        """`cleared_at` is the mission time, if `region` is None.

        `select_time` returns the time to store. It runs in the same transaction, and may raise.
        """
        with self._file.edit_content() as content:
            t = select_time(content.registers, region.t if region else cleared_at)
            fields = dataclasses.asdict(region) | {"t": t} if region else None
            return self._writer.write_value(content.registers, REGION_KEY, encode_region(t, fields))

    def read_georeferences(self) -> list[Georeference | None]:
        return list_georeferences(self._file.read_content().registers)

    def read_georeference_time(self) -> float | None:
        return find_change_time(self._file.read_content().registers)

    def is_georeference_saved(self) -> bool:
        return self._is_register_saved(SITE_KEY)

    def write_georeference(self, t: float, georeference: Georeference | None) -> Write:
        value = encode_georeference(t, georeference)
        with self._file.edit_content() as content:
            return self._writer.write_value(content.registers, SITE_KEY, value)

    def read_flight_order(self) -> IssuedOrder:
        return read_stored_order(self._file.read_content().registers)

    def write_flight_order(self, order: IssuedOrder) -> Write:
        with self._file.edit_content() as content:
            return self._writer.write_value(content.registers, ORDER_KEY, order.encode())

    def read_decisions(self) -> list[decisions.Decision]:
        content = self._file.read_content()
        return decisions.list_decisions(content.registers, self._get_saved_ids(content))

    def write_decision(
        self, entry: Entry, state: FindingState, t: float, author: str
    ) -> list[Write]:
        """Replace all decisions on the finding, also those under its earlier ids."""
        value = decisions.encode_decision(entry.finding, state, t, author)
        keys = {item.key for item in entry.decisions} or {decisions.derive_key(entry.finding.id)}
        with self._file.edit_content() as content:
            return [self._writer.write_value(content.registers, key, value) for key in sorted(keys)]

    def read_recovery_ids(self) -> list[int]:
        return self._file.read_content().settings.recovery_ids

    def add_recovery_id(self, recovery_id: int, *, replaces_holders: bool = False) -> None:
        with self._file.edit_content() as content:
            if replaces_holders and recovery_id not in content.settings.recovery_ids:
                self._blocks.skip_blocks(content.registers, self._generator)
            content.settings.recovery_ids = sorted({*content.settings.recovery_ids, recovery_id})

    def _list_missing_sorties(self, content: Content) -> list[int]:
        """Until a boot's first exchange, the file does not know which sorties had holders."""
        coverage, number = content.settings.coverage, self._schedule.number
        if self._boot_id is not None and coverage.sortie_number != number:
            return sorted(set(range(number)) - coverage.covered_numbers)
        return coverage.list_missing_numbers()

    def _is_register_saved(self, key: bytes) -> bool:
        content = self._file.read_content()
        return content.registers.get_siblings(key).keys() <= self._get_saved_ids(content)

    def _get_saved_ids(self, content: Content) -> Set[bytes]:
        if self._boot_id is None and not self.expects_holders():
            return content.registers.writes.keys()
        return content.settings.saved_ids

    def _list_entries(self, content: Content) -> list[MarkerEntry]:
        """Cached, since the page and the node read the file several times a second."""
        ids = frozenset(content.registers.writes), frozenset(self._get_saved_ids(content))
        cached_ids, entries = self._cached_entries
        if ids != cached_ids:
            entries = markers.list_entries(content.registers, ids[1])
            self._cached_entries = ids, entries
        return entries

    def _find_entry(self, content: Content, marker_id: int) -> MarkerEntry | None:
        return next((e for e in self._list_entries(content) if marker_id in e.ids), None)

    def _get_number_pool(self, content: Content) -> NumberPool:
        if content.settings.number_pool.boot_id != self._boot_id:
            content.settings.number_pool = NumberPool(self._boot_id)
        return content.settings.number_pool

    def _issue_number(self, content: Content) -> int | None:
        if self._boot_id is None:
            return self._blocks.find_unused_number(content.registers, content.settings.min_id)
        return self._get_number_pool(content).pop_number(content.registers)

    def _merge_content(
        self, content: Content, writes: list[Write], saved_ids: Set[bytes], read_at: float
    ) -> bool:
        """Return whether `content` has changed."""
        registers, settings = content.registers, content.settings
        previous = set(registers.writes), msgspec.msgpack.encode(settings, order="deterministic")
        for write in writes:
            markers.merge_write(registers, write)
        confirmed_ids = select_confirmable_ids(registers, self._schedule.number, saved_ids)
        settings.saved_ids = settings.saved_ids.union(confirmed_ids).intersection(registers.writes)
        if self._boot_id is not None:
            settings.coverage.exchange_certificates(self._schedule, registers, saved_ids, read_at)
            (pool := self._get_number_pool(content)).settle_claims(registers, saved_ids)
            if read_at > -math.inf:
                unnumbered_count = self._number_markers(content)
                pool.claim_blocks(registers, unnumbered_count, self._blocks, self._generator)
        current = set(registers.writes), msgspec.msgpack.encode(settings, order="deterministic")
        return current != previous

    def _number_markers(self, content: Content) -> int:
        """Make saved markers' numbers final, and return how many markers await one of this boot.

        A marker of an earlier sortie may have a final number that only that sortie's holders had.
        """
        registers, unnumbered_count = content.registers, 0
        min_t = self._schedule.start_s if self._list_missing_sorties(content) else -math.inf
        for key, value, _, is_saved, marker, _ in self._list_entries(content):
            votes, vote = number_agreement.list_votes(registers, key), None
            if not marker or (votes and votes[-1].round_index == FINAL_ROUND):
                continue
            if marker.number:
                vote = Vote(FINAL_ROUND, False, marker.number) if is_saved else None
            elif value.t < min_t:
                continue
            elif votes:
                number_agreement.advance_round(registers, key, content.settings.saved_ids)
            elif value.tablet in (None, self._blocks.tablet.number):
                number = self._issue_number(content)
                vote = Vote(FIRST_ROUND, False, number) if number else None
                unnumbered_count += not number
            if vote:
                registers.merge_write(number_agreement.create_number_write(key, vote))
        return unnumbered_count

    def _replace_marker(
        self,
        marker_id: int,
        revision: int | None,
        resolves_conflicts: bool,
        author: str,
        changes: dict[str, Any] | None,
    ) -> list[Write]:
        """Delete it if `changes` is None. Raises RevisionConflictError for an unseen version."""
        with self._file.edit_content() as content:
            if marker_id in markers.find_ambiguous_ids(content.registers):
                raise AmbiguousIdError(
                    f"two markers have had the id {marker_id}; list them again for their own ids"
                )
            entry = self._find_entry(content, marker_id)
            if not (entry and entry.marker and entry.value.content):
                siblings = content.registers.get_siblings(entry.key) if entry else {}
                return list(siblings.values()) if changes is None else []
            self._check_revision(entry.marker, revision, resolves_conflicts)
            self._replaced_markers.append(entry.marker)
            fields = None if changes is None else entry.value.content._replace(**changes)
            value = msgspec.structs.replace(
                entry.value,
                content=fields,
                coauthors=markers.list_coauthors(
                    entry.marker, fields.text if fields else "", author
                ),
                written_at=int(time.time()),
                author=author,
            )
            # Another disk may have given the next revisions to other content.
            is_first_boot = self._boot_id is None or self._get_number_pool(content).has_first_block
            skip = 1 if is_first_boot else self._generator.randint(*_REVISION_SKIP_RANGE)
            data = markers.encode_value(value)
            return [self._writer.write_value(content.registers, entry.key, data, skip)]

    def _check_revision(
        self, marker: Marker, revision: int | None, resolves_conflicts: bool
    ) -> None:
        if revision is not None and revision != marker.revision:
            earlier = (m for m in self._replaced_markers if m.id == marker.id)
            texts = [m.text for m in earlier if m.revision > revision]
            raise RevisionConflictError(
                f"revision {marker.revision}, not {revision}", marker, texts
            )
        if marker.conflicts and (revision is None or not resolves_conflicts):
            reason = "concurrent versions; to replace all, send its revision and resolves_conflicts"
            raise RevisionConflictError(reason, marker, [])


def _find_successor_ids(registers: Registers, write: Write) -> set[bytes]:
    """Return the ids of the stored writes that equal or supersede `write`."""
    siblings = registers.get_siblings(write.key)
    return {i for i, other in siblings.items() if other == write or other.supersedes(write)}


def _is_number_taken(registers: Registers, number: int, marker_key: bytes) -> bool:
    issued = markers.list_issued_numbers(registers)
    return any(other == number and name != marker_key[1:] for other, name in issued)
