"""Markers as values of registers. Concurrent writes of one marker are its versions."""

import dataclasses
import functools
import hashlib
import zlib
from collections import Counter
from collections.abc import Iterable, Iterator, Set
from dataclasses import dataclass, field
from typing import Final, Literal, NamedTuple

import msgspec
import numpy as np

from tilemesh.protocol.geometry import Vector
from tilemesh.replication.registers.writes import (
    MAX_KEY_BYTES,
    Namespace,
    Registers,
    Version,
    Write,
    join_versions,
)
from tilemesh.viewer.number_agreement import (
    FINAL_ROUND,
    UNVERSIONED_ROUND,
    create_alias_write,
    decode_vote,
    list_votes,
)

MARKER_COLORS: Final = {"victim": "#c2007a", "hazard": "#b85300", "note": "#0b57d0"}
_MIN_DERIVED_ID: Final = 10**12
_DERIVED_ID_BYTES: Final = 6
_MAX_COAUTHOR_COUNT: Final = 5
_KINDS: Final = ("hazard", "victim", "note")
"""Of concurrent versions, the first kind is the one that a marker's own fields show."""

MarkerKind = Literal["victim", "hazard", "note"]


class MarkerContent(NamedTuple):
    floor: int
    position: Vector
    kind: MarkerKind
    text: str


class MarkerValue(msgspec.Struct, frozen=True, array_like=True):
    content: MarkerContent | None
    """None for a deleted marker."""
    numbers: tuple[int, ...]
    """The number that it got at its creation, if any, and those of retries on other disks."""
    t: float
    created_at: int | None = None
    written_at: int | None = None
    """Unix times in seconds. They are only displayed."""
    author: str = ""
    revision_offset: int = 0
    """Keeps the revisions of a marker that an earlier release wrote."""
    coauthors: tuple[str, ...] = ()
    tablet: int | None = None
    """The number of the tablet that added it. None if an earlier release did."""


@dataclass(frozen=True)
class MarkerVersion:
    floor: int
    position: Vector
    kind: MarkerKind
    text: str
    author: str = ""
    """Who wrote this version."""
    written_at: str | None = None
    """When, in UTC (ISO 8601) by that tablet's clock. Null if an earlier release wrote it."""
    coauthors: tuple[str, ...] = ()
    """The authors of the versions whose text this one contains, the latest first."""

    def format_authors(self) -> str:
        return f"{self.author} with {', '.join(self.coauthors)}" if self.coauthors else self.author


@dataclass(frozen=True, kw_only=True)
class Marker(MarkerVersion):
    id: int
    """Addresses the marker on every tablet, and never changes."""
    number: int | None
    """A short label. Null until the drones have saved one, if its tablet had none in reserve."""
    t: float
    """The mission time of its creation."""
    created_at: str | None = None
    revision: int = 1
    """Increases with every change."""
    conflicts: tuple[MarkerVersion, ...] = ()
    """Further versions, whose authors did not know of each other's."""
    is_saved: bool = field(default=True, compare=False)
    """False while it is pending: no quorum of drones has confirmed this revision."""

    @property
    def label(self) -> str:
        return f"{self.kind.capitalize()} {self.number or '(no number)'}"

    def list_versions(self) -> "list[Marker]":
        """Return one marker for each version. Each has the other versions as its `conflicts`."""
        names = [version_field.name for version_field in dataclasses.fields(MarkerVersion)]
        versions = (MarkerVersion(*(getattr(self, name) for name in names)), *self.conflicts)
        return [
            dataclasses.replace(
                self, **vars(version), conflicts=versions[:index] + versions[index + 1 :]
            )
            for index, version in enumerate(versions)
        ]


@dataclass(frozen=True)
class DeletedMarker:
    id: int
    revision: int


class MarkerEntry(NamedTuple):
    """One marker's register."""

    key: bytes
    value: MarkerValue
    """The first version, with the numbers of all."""
    ids: frozenset[int]
    """Every id by which a client may know it, and no other marker."""
    is_saved: bool
    marker: Marker | None
    """None if it is deleted."""
    deletion: DeletedMarker | None = None


def derive_key(idempotency_key: str) -> bytes:
    digest = hashlib.blake2s(idempotency_key.encode(), digest_size=MAX_KEY_BYTES - 1)
    return Namespace.MARKER.create_key(digest.digest())


def merge_write(registers: Registers, write: Write) -> None:
    """Keep the number of a retry that an edit of the original supersedes."""
    siblings = list(registers.get_siblings(write.key).values())
    if write in siblings:
        return
    registers.merge_write(write)
    if write.key[0] == Namespace.MARKER:
        kept_numbers = _collect_numbers(registers.get_siblings(write.key).values())
        for number in _collect_numbers([write, *siblings]) - kept_numbers:
            registers.merge_write(create_alias_write(write.key, number))


def _collect_numbers(writes: Iterable[Write]) -> set[int]:
    return {number for write in writes for number in decode_value(write.value).numbers}


def encode_value(value: object) -> bytes:
    return msgspec.msgpack.encode(value, enc_hook=np.generic.item)


@functools.lru_cache(maxsize=4096)
def decode_value(data: bytes) -> MarkerValue:
    return msgspec.msgpack.decode(data, type=MarkerValue)


def list_coauthors(marker: Marker, text: str, author: str) -> tuple[str, ...]:
    """Return the other authors of each version of `marker` of which `text` keeps every line.

    A text that changes a line may say the opposite, and is its writer's alone.
    """
    lines = _split_lines(text)
    names = dict.fromkeys(
        name
        for version in marker.list_versions()
        if (version_lines := _split_lines(version.text)) and version_lines <= lines
        for name in (version.author, *version.coauthors)
        if name not in ("", author)
    )
    return tuple(names)[:_MAX_COAUTHOR_COUNT]


def _split_lines(text: str) -> set[str]:
    return {line.strip() for line in text.splitlines()} - {""}


def derive_creation_version(content: MarkerContent) -> Version:
    """A retry on another disk gets the same version, so any edit of the original supersedes it."""
    return ((zlib.crc32(encode_value(content)), 1),)


def list_issued_numbers(registers: Registers) -> Iterator[tuple[int, bytes]]:
    """Yield each number with its marker's key, without the namespace."""
    for write in registers.writes.values():
        if write.key[0] == Namespace.MARKER:
            yield from ((number, write.key[1:]) for number in decode_value(write.value).numbers)
        elif write.key[0] == Namespace.MARKER_NUMBER:
            yield decode_vote(write).number, write.key[1:]


def find_ambiguous_ids(registers: Registers) -> set[int]:
    """Return the numbers that clients may know different markers by.

    Two copies of one tablet's disk that are viewed issue the same ones, as earlier releases did.
    """
    counts = Counter(number for number, _ in set(list_issued_numbers(registers)))
    return {number for number, count in counts.items() if count > 1}


def list_entries(registers: Registers, saved_ids: Set[bytes]) -> list[MarkerEntry]:
    """Return the markers' registers, the deleted ones too, in the order of creation."""
    keys = registers.list_keys(Namespace.MARKER)
    versions = {key: _sort_versions(registers.get_siblings(key).values()) for key in keys}
    entries, used_numbers, ambiguous_ids = [], set[int](), find_ambiguous_ids(registers)
    for key in sorted(keys, key=lambda key: _rank_creation(versions[key])):
        values, siblings = versions[key], registers.get_siblings(key)
        first = min(values, key=lambda value: _rank_creation([value]))
        issued = dict.fromkeys(number for value in (first, *values) for number in value.numbers)
        numbers = _list_numbers(registers, key, issued, used_numbers)
        used_numbers.update(numbers)
        value = msgspec.structs.replace(
            values[0],
            numbers=tuple(issued),
            t=first.t,
            created_at=first.created_at,
            tablet=first.tablet,
            revision_offset=max(value.revision_offset for value in values),
        )
        derived_id = _MIN_DERIVED_ID + int.from_bytes(key[-_DERIVED_ID_BYTES:])
        # Earlier releases used a marker's first number as its id.
        earlier_ids = issued if first.tablet is None else ()
        is_saved, marker = siblings.keys() <= saved_ids, None
        marker_id = next(n for n in (*earlier_ids, derived_id) if n not in ambiguous_ids)
        revision = sum(join_versions(siblings.values()).values()) + value.revision_offset
        if distinct_versions := _list_distinct_versions(values):
            marker = Marker(
                **vars(distinct_versions[0]),
                id=marker_id,
                number=next(iter(numbers), None),
                t=value.t,
                created_at=_format_time(value.created_at),
                revision=revision,
                conflicts=tuple(distinct_versions[1:]),
                is_saved=is_saved,
            )
        ids = frozenset((*numbers, derived_id)) - ambiguous_ids
        deletion = None if marker else DeletedMarker(marker_id, revision)
        entries.append(MarkerEntry(key, value, ids, is_saved, marker, deletion))
    return entries


def _list_numbers(
    registers: Registers, key: bytes, issued: Iterable[int], used_numbers: Set[int]
) -> list[int]:
    """Return the numbers that the marker has had, the present one first.

    Earlier releases gave a marker a further number if an older one had its first.
    """
    votes = list_votes(registers, key)
    final = [vote.number for vote in votes if vote.round_index == FINAL_ROUND]
    unversioned = [vote.number for vote in votes if vote.round_index == UNVERSIONED_ROUND]
    return final + sorted((*issued, *unversioned), key=used_numbers.__contains__)


def _rank_creation(values: list[MarkerValue]) -> tuple[float, int]:
    return min((value.t, (*value.numbers, _MIN_DERIVED_ID)[0]) for value in values)


def _sort_versions(writes: Iterable[Write]) -> list[MarkerValue]:
    """A deletion comes last: it removes only the versions that it supersedes."""
    values = [decode_value(write.value) for write in sorted(writes)]
    return sorted(values, key=lambda v: _KINDS.index(v.content.kind) if v.content else len(_KINDS))


def _list_distinct_versions(values: list[MarkerValue]) -> list[MarkerVersion]:
    versions: dict[MarkerContent, MarkerVersion] = {}
    for value in values:
        if value.content and value.content not in versions:
            written_at = _format_time(value.written_at)
            versions[value.content] = MarkerVersion(
                *value.content, value.author, written_at, value.coauthors
            )
    return list(versions.values())


def _format_time(unix_s: int | None) -> str | None:
    return None if unix_s is None else f"{np.datetime64(unix_s, 's')}Z"
