"""Joins the reports of people into candidates, and gives each a number that no other one gets.

Reports come from alerts, from views and from the registers, in any order and any number of times.
A number is claimed by writing the candidate's first report into that number's register. As with a
block of marker numbers, a claim holds once it is saved and has no sibling. So the holders also keep
every candidate for a tablet that is wiped, or starts later. The first numbers need no claim: they
belong to the boot that started the site's first launch, of which there is only one. Each sortie has
new holders, which may lack the earlier claims, and so a range of numbers of its own.
"""

import itertools
import math
import statistics
from collections.abc import Iterable, Iterator
from contextlib import suppress
from typing import Final

import msgspec
from msgspec.structs import replace

from tilemesh.model.findings.reports import (
    PERSON_RADIUS_M,
    PersonReport,
    measure_separation,
    select_reports,
)
from tilemesh.protocol.geometry import Vector
from tilemesh.replication.registers.client import RegisterClient
from tilemesh.replication.registers.writes import Namespace, Registers, Writer

_MAX_CANDIDATE_COUNT: Final = 999
_FIRST_NUMBER_COUNT: Final = 100
SORTIE_NUMBER_COUNT: Final = 1000
_MAX_REPORT_COUNT: Final = 16
_MAX_POSE_RADIUS_M: Final = 1.0
_NUMBER_BYTES: Final = 4
_DIRECTOR_TIMEOUT_S: Final = 20.0
"""A tablet waits this long for the directing one to number a candidate."""
_SAVE_TIMEOUT_S: Final = 20.0
"""A drone's later reports wait behind those without a receipt, so that is not withheld longer."""
MARKER_BLOCK_SIZE: Final = 10
SORTIE_RANGE_STRIDE: Final = 100 * SORTIE_NUMBER_COUNT
"""Sortie 2 has the numbers 2,001 to 3,000, then those from 102,001, and so on."""


class PersonCandidate(msgspec.Struct, frozen=True, array_like=True):
    anchor: PersonReport
    """The report that names it: the one in its number's register, or else the first to arrive."""
    reports: tuple[PersonReport, ...]
    listed_at: float
    number: int | None = None
    is_in_map: bool = False
    """A shard's log has one of its reports."""

    @property
    def position(self) -> Vector:
        weights = [report.confidence_percent * report.frame_count + 1 for report in self.reports]
        axes = zip(*(report.position for report in self.reports), strict=True)
        x, y, z = (statistics.fmean(values, weights) for values in axes)
        return x, y, z


class PersonTable:
    def __init__(self, candidates: Iterable[PersonCandidate] = (), sortie: int = 0) -> None:
        self._range_start = SORTIE_NUMBER_COUNT * sortie
        self.candidates = list(candidates)
        """In the order of arrival. None is ever removed."""
        self.owns_first_numbers = False
        self._read_ids: set[bytes] = set()
        self._claims: dict[int, int] = {}
        """By index into `candidates`, the number that this boot has claimed."""
        self._restored_numbers: set[int] = set()
        self._saved_indices: set[int] = set()

    def add_reports(
        self, now: float, reports: Iterable[PersonReport], *, is_in_map: bool = False
    ) -> None:
        for report in reports:
            self._add_report(now, report, is_in_map)

    def awaits_holders(self, now: float, reports: Iterable[PersonReport]) -> bool:
        """Return whether `reports` belong to a recent candidate that no quorum has saved."""
        indices = {self._find_candidate(report) for report in reports} - self._saved_indices
        return any(
            index is not None and now - self.candidates[index].listed_at < _SAVE_TIMEOUT_S
            for index in indices
        )

    def exchange_numbers(
        self, now: float, client: RegisterClient, writer: Writer, *, is_directing: bool
    ) -> None:
        """Call this only once `client` has read all registers, so that it knows every number."""
        self._read_claims(now, client)
        registers = client.registers
        for index, candidate in enumerate(self.candidates):
            if candidate.number:
                self._restore_claim(candidate.number, candidate.anchor, registers, writer)
            elif is_directing or now - candidate.listed_at >= _DIRECTOR_TIMEOUT_S:
                value = msgspec.msgpack.encode(candidate.anchor)
                if _list_values(registers, self._claims.get(index, 0)) != {value}:
                    self._claims[index] = number = self._find_last_number(registers) + 1
                    writer.write_value(registers, _get_key(number), value)

    def _add_report(self, now: float, report: PersonReport, is_in_map: bool) -> int | None:
        """Return the index of its candidate."""
        index = self._find_candidate(report)
        if index is not None:
            candidate = self.candidates[index]
            reports = tuple(select_reports((*candidate.reports, report), _MAX_REPORT_COUNT))
            is_in_map |= candidate.is_in_map
            self.candidates[index] = replace(candidate, reports=reports, is_in_map=is_in_map)
        elif len(self.candidates) < _MAX_CANDIDATE_COUNT:
            index = len(self.candidates)
            number = index + 1 if self.owns_first_numbers and index < _FIRST_NUMBER_COUNT else None
            self.candidates.append(PersonCandidate(report, (report,), now, number, is_in_map))
        return index

    def _find_candidate(self, report: PersonReport) -> int | None:
        """A report stays with its candidate, also if that has moved since."""
        max_distance_m, found = (
            PERSON_RADIUS_M + min(report.radius_cm / 100, _MAX_POSE_RADIUS_M),
            None,
        )
        for index, candidate in enumerate(self.candidates):
            if report == candidate.anchor or report in candidate.reports:
                return index
            if math.dist(candidate.anchor.position, report.position) < 4 * PERSON_RADIUS_M:
                distance_m = measure_separation(candidate.position, report.position)
                if distance_m <= max_distance_m:
                    max_distance_m, found = distance_m, index
        return found

    def _read_claims(self, now: float, client: RegisterClient) -> None:
        """If two tablets have numbered one candidate, the lower number prevails."""
        registers = client.registers
        for key in registers.list_keys(Namespace.PERSON_NUMBER):
            siblings, number = registers.get_siblings(key), int.from_bytes(key[1:])
            for write_id in sorted(siblings.keys() - self._read_ids):
                if not client.is_saved(now, write_id):
                    continue
                self._read_ids.add(write_id)
                with suppress(msgspec.DecodeError):
                    report = msgspec.msgpack.decode(siblings[write_id].value, type=PersonReport)
                    index = self._add_report(now, report, False)
                    if index is None:
                        continue
                    self._saved_indices.add(index)
                    if len(_list_values(registers, number)) == 1:
                        self._assign_number(index, number, report)

    def _assign_number(self, index: int, number: int, anchor: PersonReport) -> None:
        candidate = self.candidates[index]
        is_free = all(other.number != number for other in self.candidates)
        if is_free and number < (candidate.number or math.inf):
            self.candidates[index] = replace(candidate, anchor=anchor, number=number)

    def _restore_claim(
        self, number: int, anchor: PersonReport, registers: Registers, writer: Writer
    ) -> None:
        """Write a number that a later sortie's holders lack, or that a late rival has claimed.

        Once in a boot, so that two tablets that disagree after a recovery do not take turns.
        """
        if number in self._restored_numbers:
            return
        if _list_values(registers, number) != {value := msgspec.msgpack.encode(anchor)}:
            self._restored_numbers.add(number)
            writer.write_value(registers, _get_key(number), value)

    def _find_last_number(self, registers: Registers) -> int:
        """After a recovery of the holders, that is in the range to which the markers have moved."""
        claimed = (int.from_bytes(key[1:]) for key in registers.list_keys(Namespace.PERSON_NUMBER))
        numbers = {*claimed, *(candidate.number or 0 for candidate in self.candidates)}
        start = max([self._range_start, *self._list_recovery_starts(registers)])
        own_numbers = (n for n in numbers if start < n <= start + SORTIE_NUMBER_COUNT)
        last_number = max([_FIRST_NUMBER_COUNT, start, *own_numbers])
        return next(n for n in itertools.count(last_number) if n + 1 not in numbers)

    def _list_recovery_starts(self, registers: Registers) -> Iterator[int]:
        """A recovery claims a block of marker numbers without a version, for no boot."""
        for key in registers.list_keys(Namespace.NUMBER_BLOCK):
            number = int.from_bytes(key[1:]) * MARKER_BLOCK_SIZE
            start = number - number % SORTIE_NUMBER_COUNT
            is_recovery = any(not write.version for write in registers.get_siblings(key).values())
            if is_recovery and (start - self._range_start) % SORTIE_RANGE_STRIDE == 0:
                yield start


def _list_values(registers: Registers, number: int) -> set[bytes]:
    return {write.value for write in registers.get_siblings(_get_key(number)).values()}


def _get_key(number: int) -> bytes:
    return Namespace.PERSON_NUMBER.create_key(number.to_bytes(_NUMBER_BYTES))
