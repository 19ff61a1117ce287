"""The operator's markers, priority region and recoveries. A write is on disk when it returns."""

import dataclasses
import itertools
import math
import secrets
import uuid
from collections import defaultdict, deque
from collections.abc import Iterable, Set
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Final, NamedTuple

import msgspec

from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.marker_messages import MarkerRecord
from tilemesh.runtime.node_files import ANNOTATIONS_NAME
from tilemesh.viewer.annotation_file import AnnotationFile, Content, Settings, derive_key
from tilemesh.viewer.marker_records import (
    Marker,
    MarkerKind,
    covers_write,
    decode_history,
    decode_id,
    decode_marker,
    encode_creation,
    encode_revision,
    extend_history,
    get_marker_content,
    includes_write,
)

MAX_MARKER_COUNT: Final = 1000
DATABASE_NAME: Final = ANNOTATIONS_NAME
_NUMBERS_PER_S: Final = 100
"""Ids and revisions that are reserved for each mission second before a start of the tablet."""


class MarkerList(NamedTuple):
    markers: list[Marker]
    uncopied_ids: list[int]
    """Of the markers whose current revision no replica is known to hold."""
    is_damaged: bool


class RevisionConflictError(Exception):
    def __init__(self, marker: Marker, revision: int, earlier_texts: list[str]) -> None:
        super().__init__(f"marker {marker.id} has revision {marker.revision}, not {revision}")
        self.marker = marker
        self.earlier_texts = earlier_texts
        """Of the revisions between those two, as far as this process has replaced them."""


class DeletedMarkerError(Exception):
    """The marker that an idempotency key added has been deleted."""


class UnknownMarkerError(Exception):
    """An id from before the tablet's restart has no record, which the swarm may still hold."""


@dataclass(frozen=True)
class PriorityRegion:
    floor: int
    minimum: tuple[float, float]
    maximum: tuple[float, float]
    tiles: list[int]
    t: float = 0.0
    """The mission time at which it was marked."""


class AnnotationStore:
    """Safe across threads and processes. The file is created by the first write."""

    def __init__(self, tablet_directory: Path, mission_id: str | None = None) -> None:
        """Every method raises `ForeignDataError` if the file is not of `mission_id`."""
        self.directory = tablet_directory
        self._file = AnnotationFile(tablet_directory / DATABASE_NAME, mission_id)
        self._writer_id = secrets.randbits(32)
        self._replaced_markers = deque[Marker](maxlen=MAX_MARKER_COUNT)

    def read_markers(self) -> list[Marker]:
        return self.read_marker_list().markers

    def read_marker_list(self) -> MarkerList:
        content = self._file.read_content()
        markers, copied = _list_markers(content.records.values()), content.settings.copied_revisions
        uncopied_ids = [marker.id for marker in markers if copied.get(marker.id) != marker.revision]
        return MarkerList(markers, uncopied_ids, content.needs_repair or self._file.was_repaired())

    def add_marker(
        self,
        t: float,
        floor: int,
        position: Vector,
        kind: MarkerKind,
        text: str,
        idempotency_key: str | None = None,
    ) -> Marker:
        """If a marker was already added with `idempotency_key`, return it unchanged."""
        key = derive_key(idempotency_key or secrets.token_hex())
        with self._file.edit_content() as content:
            if record := content.records.get(key):
                if marker := decode_marker(record):
                    return marker
                raise DeletedMarkerError(f"marker {decode_id(record)} has been deleted")
            if len(_list_markers(content.records.values())) >= MAX_MARKER_COUNT:
                raise ValueError(f"the limit of {MAX_MARKER_COUNT} markers is reached")
            revision = content.settings.min_revision + 1
            marker = Marker(_issue_id(content), t, floor, position, kind, text, revision)
            content.records[key] = encode_creation(key, marker)
        return marker

    def update_marker(self, marker_id: int, revision: int | None = None, **changes: Any) -> bool:
        """Replace the `Marker` fields in `changes`, and return whether the marker exists."""
        return self._replace_marker(marker_id, revision, changes)

    def delete_marker(self, marker_id: int, revision: int | None = None) -> None:
        self._replace_marker(marker_id, revision, None)

    def reserve_numbers(self, start_s: float, *, is_boot: bool = True) -> None:
        """Begin a resync, and skip the numbers that another disk may have issued before `start_s`.

        Unless `is_boot`, the clock has skipped, and recent writes get revisions of the new time.
        """
        if (number := math.ceil(start_s * _NUMBERS_PER_S)) > 0:
            with self._file.edit_content() as content:
                settings = content.settings
                settings.min_id = max(settings.min_id, number)
                settings.min_revision = max(settings.min_revision, number)
                settings.is_resyncing = True
                if is_boot:
                    settings.recent_write_keys = set()
                for key in settings.recent_write_keys & content.records.keys():
                    _rewrite_record(content, content.records[key], decode_id(content.records[key]))

    def record_pause(self) -> None:
        """Another host may have written meanwhile, so no earlier write counts as the latest."""
        if self._file.read_content().settings.recent_write_keys:
            with self._file.edit_content() as content:
                content.settings.recent_write_keys = set()

    def end_resync(self) -> None:
        with self._file.edit_content() as content:
            content.settings.is_resyncing = False

    def read_records(self) -> dict[bytes, MarkerRecord]:
        return self._file.read_content().records

    def merge_records(
        self, records: Iterable[MarkerRecord], copied_records: Set[MarkerRecord]
    ) -> None:
        """Store what `records` add, and which records are on replicas.

        Of two disks' concurrent edits of one marker, the lower revision becomes a second marker.
        """
        records, content = list(records), self._file.read_content()
        if _merge_content(content, records, copied_records) or content.needs_repair:
            with self._file.edit_content() as content:
                _merge_content(content, records, copied_records)

    def add_missing_markers(self, markers: Iterable[Marker]) -> None:
        """Add, with a new id, each of `markers` whose position, kind and text no marker has."""
        missing_markers = {get_marker_content(marker): marker for marker in markers}
        for marker in self.read_markers():
            missing_markers.pop(get_marker_content(marker), None)
        if missing_markers:
            with self._file.edit_content() as content:
                for marker in missing_markers.values():
                    _add_copy(content, derive_key(secrets.token_hex()), marker)

    def read_priority_region(self) -> PriorityRegion | None:
        record = self.read_priority_record()
        return msgspec.convert(record, PriorityRegion) if record else None

    def read_priority_record(self) -> dict[str, Any] | None:
        """Return the region's fields, and a `write_id` that differs if it was marked again."""
        return self._file.read_content().settings.priority_region

    def write_priority_region(self, region: PriorityRegion | None) -> None:
        record = dataclasses.asdict(region) | {"write_id": uuid.uuid4()} if region else None
        with self._file.edit_content() as content:
            content.settings.priority_region = record

    def read_recovery_ids(self) -> list[int]:
        return self._file.read_content().settings.recovery_ids

    def add_recovery_id(self, recovery_id: int) -> None:
        with self._file.edit_content() as content:
            content.settings.recovery_ids = sorted({*content.settings.recovery_ids, recovery_id})

    def _replace_marker(
        self, marker_id: int, revision: int | None, changes: dict[str, Any] | None
    ) -> bool:
        """Delete it if `changes` is None. Raises RevisionConflictError for another `revision`."""
        with self._file.edit_content() as content:
            settings = content.settings
            ids = {decode_id(record) for record in content.records.values()}
            alias_record = content.records.get(settings.id_aliases.get(marker_id, b""))
            if alias_record and marker_id not in ids:
                marker_id = decode_id(alias_record)
            for key, record in content.records.items():
                if (marker := decode_marker(record)) and marker.id == marker_id:
                    if revision is not None and revision != marker.revision:
                        earlier = (m for m in self._replaced_markers if m.id == marker_id)
                        texts = [m.text for m in earlier if m.revision > revision]
                        raise RevisionConflictError(marker, revision, texts)
                    self._replaced_markers.append(marker)
                    revision = _get_next_revision(content, key)
                    content.records[key] = encode_revision(
                        key,
                        revision,
                        marker_id if changes is None else dataclasses.replace(marker, **changes),
                        extend_history(record, self._writer_id, revision),
                    )
                    if settings.is_resyncing:
                        settings.recent_write_keys.add(key)
                    return True
            is_deleted = marker_id in ids
            if not is_deleted and (settings.is_resyncing or marker_id <= settings.min_revision):
                raise UnknownMarkerError(
                    f"the tablet has restarted, and no drone has returned marker {marker_id} yet"
                )
        return False


def _list_markers(records: Iterable[MarkerRecord]) -> list[Marker]:
    return sorted(filter(None, map(decode_marker, records)), key=lambda marker: marker.id)


def _issue_id(content: Content) -> int:
    """Continue this disk's own range, since another disk may still issue from its range."""
    settings = content.settings
    used_ids = {*map(decode_id, content.records.values()), *settings.id_aliases}
    settings.min_id = next(n for n in itertools.count(settings.min_id + 1) if n not in used_ids)
    return settings.min_id


def _get_next_revision(content: Content, key: bytes) -> int:
    record = content.records[key]
    revision = marker.revision if (marker := decode_marker(record)) else record.version
    return max(revision, content.settings.min_revision) + 1


def _rewrite_record(content: Content, record: MarkerRecord, marker_id: int) -> None:
    """Store the content and history of `record` above the current revision of its key."""
    marker = decode_marker(record)
    content.records[record.key] = encode_revision(
        record.key,
        _get_next_revision(content, record.key),
        dataclasses.replace(marker, id=marker_id) if marker else marker_id,
        decode_history(record),
    )


def _add_copy(content: Content, key: bytes, marker: Marker) -> None:
    copy = dataclasses.replace(
        marker, id=_issue_id(content), revision=content.settings.min_revision + 1
    )
    content.records[key] = encode_creation(key, copy)


def _keep_write(content: Content, loser: MarkerRecord) -> None:
    """Keep what the superseded record `loser` says, unless its key's record was based on it."""
    winner = content.records[loser.key]
    if includes_write(winner, loser) or not (history := decode_history(winner)):
        return
    marker, winning_marker = decode_marker(loser), decode_marker(winner)
    if includes_write(loser, winner):  # `winner` is only a renumbering.
        _rewrite_record(content, loser, decode_id(winner))
        return
    _record_merged_write(content.settings, loser)
    key = derive_key(f"\n{loser.key.hex()} {decode_history(loser)[-1]}")
    if marker is None or key in content.records:
        return
    if winning_marker and get_marker_content(winning_marker) == get_marker_content(marker):
        return
    if winning_marker and winner.version == 0 and _extends_text(marker, winning_marker):
        retry = encode_revision(loser.key, 0, marker, history + decode_history(loser))
        _rewrite_record(content, retry, winning_marker.id)
    else:
        _add_copy(content, key, marker)


def _record_merged_write(settings: Settings, record: MarkerRecord) -> None:
    """Replicas may send `record` or an ancestor again, after the marker's next edit or deletion."""
    revisions = dict(settings.merged_revisions.get(record.key, {}))
    for writer_id, revision in decode_history(record):
        revisions[writer_id] = max(revision, revisions.get(writer_id, 0))
    settings.merged_revisions = settings.merged_revisions | {record.key: revisions}


def _extends_text(retry: Marker, original: Marker) -> bool:
    """Return whether `retry` is not the earlier one and only adds text, which counts as an edit."""
    return (
        retry.t >= original.t
        and original.text in retry.text
        and get_marker_content(dataclasses.replace(retry, text=original.text))
        == get_marker_content(original)
    )


def _merge_content(
    content: Content, records: list[MarkerRecord], copied_records: Set[MarkerRecord]
) -> bool:
    """Return whether `content` has changed."""
    settings, own_records = content.settings, dict(content.records)
    previous_settings = msgspec.structs.astuple(settings)
    for record in records:
        if record.supersedes(content.records.get(record.key)):
            content.records[record.key] = record
    losers = {r for r in (*own_records.values(), *records) if r != content.records[r.key]}
    aliases = {
        marker_id: loser.key
        for loser in losers
        if len(ids := {decode_id(loser), decode_id(content.records[loser.key])}) > 1
        for marker_id in ids
    }
    settings.id_aliases = aliases | settings.id_aliases
    keys = {decode_id(record): key for key, record in own_records.items()}
    for key, record in list(content.records.items()):
        # Two markers share an id only if `_NUMBERS_PER_S` was exceeded, or the clock went back.
        marker = decode_marker(record) if record != own_records.get(key) else None
        if marker and keys.setdefault(marker.id, key) != key:
            _rewrite_record(content, record, _issue_id(content))
    for loser in _list_latest_writes(losers):
        is_merged = covers_write(settings.merged_revisions.get(loser.key, {}), loser)
        # A merged write may have become this disk's record, and then has no second marker.
        if not is_merged or loser == own_records.get(loser.key):
            _keep_write(content, loser)
    copied_markers = _list_markers(filter(copied_records.__contains__, content.records.values()))
    settings.copied_revisions = {marker.id: marker.revision for marker in copied_markers}
    settings.recent_write_keys = {
        key for key in settings.recent_write_keys if content.records.get(key) not in copied_records
    }
    return content.records != own_records or msgspec.structs.astuple(settings) != previous_settings


def _list_latest_writes(records: Set[MarkerRecord]) -> list[MarkerRecord]:
    """Return those of `records` that no later one of their key includes."""
    latest_records: defaultdict[bytes, list[MarkerRecord]] = defaultdict(list)
    for record in sorted(records, key=lambda r: (-r.version, r.data)):
        if not any(includes_write(later, record) for later in latest_records[record.key]):
            latest_records[record.key].append(record)
    return list(itertools.chain.from_iterable(latest_records.values()))
