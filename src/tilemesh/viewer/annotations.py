"""The operator's markers, priority region and recoveries. A write is on disk when it returns."""

import dataclasses
import math
import secrets
import uuid
from collections import deque
from collections.abc import Iterable, Set
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Final, Literal, NamedTuple

import msgspec
import numpy as np

from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.marker_messages import MarkerRecord
from tilemesh.runtime.node_files import ANNOTATIONS_NAME
from tilemesh.viewer.annotation_file import AnnotationFile, Content, derive_key

MAX_MARKER_COUNT: Final = 1000
DATABASE_NAME: Final = ANNOTATIONS_NAME
_NUMBERS_PER_S: Final = 100
"""Ids and revisions that are reserved for each mission second before a start of the tablet."""

MarkerKind = Literal["victim", "hazard", "note"]


@dataclass(frozen=True)
class Marker:
    id: int
    """Never reused, so that a number on a printed plan keeps its meaning."""
    t: float
    floor: int
    position: Vector
    kind: MarkerKind
    text: str
    revision: int = 1
    """Increases with every change."""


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
                if marker := _decode_marker(record):
                    return marker
                raise DeletedMarkerError(f"marker {_decode_id(record)} has been deleted")
            if len(_list_markers(content.records.values())) >= MAX_MARKER_COUNT:
                raise ValueError(f"the limit of {MAX_MARKER_COUNT} markers is reached")
            revision = content.settings.min_revision + 1
            marker = Marker(_get_next_id(content), t, floor, position, kind, text, revision)
            # With version 0, a retry on a wiped tablet loses against every earlier record.
            content.records[key] = _encode_record(key, 0, dataclasses.astuple(marker))
        return marker

    def update_marker(self, marker_id: int, revision: int | None = None, **changes: Any) -> bool:
        """Replace the `Marker` fields in `changes`, and return whether the marker exists."""
        return self._replace_marker(marker_id, revision, changes)

    def delete_marker(self, marker_id: int, revision: int | None = None) -> None:
        self._replace_marker(marker_id, revision, None)

    def reserve_numbers(self, start_s: float, *, is_boot: bool = True) -> None:
        """Begin a resync, and skip the numbers that another disk may have issued before `start_s`.

        At a boot, the file may be an old copy, whose uncopied writes have been superseded since.
        Otherwise the clock has skipped, and the recent writes get revisions of the corrected time.
        """
        if (number := math.ceil(start_s * _NUMBERS_PER_S)) > 0:
            with self._file.edit_content() as content:
                settings = content.settings
                settings.min_id = max(settings.min_id, number)
                settings.min_revision = max(settings.min_revision, number)
                settings.is_resyncing, writes = True, settings.uncopied_writes
                settings.uncopied_writes = {k: v for k, v in writes.items() if v or not is_boot}
                if is_boot:
                    settings.recent_write_keys = set()
                for key in settings.recent_write_keys & writes.keys() & content.records.keys():
                    _renew_revision(content, content.records[key])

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
        """Store what the swarm's `records` add, and which records are on replicas."""
        records, content = list(records), self._file.read_content()
        if _merge_content(content, records, copied_records) or content.needs_repair:
            with self._file.edit_content() as content:
                _merge_content(content, records, copied_records)

    def read_uncopied_edits(self) -> list[Marker]:
        """Return the markers whose last edit another disk may not have seen."""
        records, settings, _ = self._file.read_content()
        return _list_markers(records[key] for key in records.keys() & settings.uncopied_writes)

    def add_missing_markers(self, markers: Iterable[Marker]) -> None:
        """Add, with a new id, each of `markers` whose position, kind and text no marker has."""
        missing_markers = {_get_marker_content(marker): marker for marker in markers}
        for marker in self.read_markers():
            missing_markers.pop(_get_marker_content(marker), None)
        if missing_markers:
            with self._file.edit_content() as content:
                for marker in missing_markers.values():
                    key = derive_key(secrets.token_hex())
                    _write_revision(content, key, marker, {"id": _get_next_id(content)})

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
            ids = {_decode_id(record) for record in content.records.values()}
            alias_record = content.records.get(settings.id_aliases.get(marker_id, b""))
            if alias_record and marker_id not in ids:
                marker_id = _decode_id(alias_record)
            for key, record in content.records.items():
                if (marker := _decode_marker(record)) and marker.id == marker_id:
                    if revision is not None and revision != marker.revision:
                        earlier = (m for m in self._replaced_markers if m.id == marker_id)
                        texts = [m.text for m in earlier if m.revision > revision]
                        raise RevisionConflictError(marker, revision, texts)
                    self._replaced_markers.append(marker)
                    _write_revision(content, key, marker, changes)
                    settings.uncopied_writes[key] = settings.is_resyncing
                    if settings.is_resyncing:
                        settings.recent_write_keys.add(key)
                    return True
            is_deleted = marker_id in ids
            if not is_deleted and (settings.is_resyncing or marker_id <= settings.min_revision):
                raise UnknownMarkerError(
                    f"the tablet has restarted, and no drone has returned marker {marker_id} yet"
                )
        return False


def _encode_record(key: bytes, version: int, fields: tuple[Any, ...]) -> MarkerRecord:
    return MarkerRecord(key, version, msgspec.msgpack.encode(fields, enc_hook=np.generic.item))


def _decode_id(record: MarkerRecord) -> int:
    return int(msgspec.msgpack.decode(record.data)[0])


def _decode_marker(record: MarkerRecord) -> Marker | None:
    """Return None for a tombstone."""
    marker_id, *fields = msgspec.msgpack.decode(record.data)
    if not fields:
        return None
    t, floor, position, kind, text, revision = fields
    return Marker(marker_id, t, floor, tuple(position), kind, text, revision)


def _list_markers(records: Iterable[MarkerRecord]) -> list[Marker]:
    return sorted(filter(None, map(_decode_marker, records)), key=lambda marker: marker.id)


def _get_marker_content(marker: Marker) -> tuple[int, Vector, MarkerKind, str]:
    return marker.floor, marker.position, marker.kind, marker.text


def _get_next_id(content: Content) -> int:
    return max([content.settings.min_id, *map(_decode_id, content.records.values())]) + 1


def _write_revision(
    content: Content, key: bytes, marker: Marker, changes: dict[str, Any] | None
) -> None:
    revision = max(marker.revision, content.settings.min_revision) + 1
    fields = dataclasses.astuple(dataclasses.replace(marker, **changes or {}, revision=revision))
    content.records[key] = _encode_record(key, revision, fields[:1] if changes is None else fields)


def _renew_revision(content: Content, record: MarkerRecord) -> None:
    if marker := _decode_marker(record):
        _write_revision(content, record.key, marker, {})
    else:
        version = max(record.version, content.settings.min_revision) + 1
        content.records[record.key] = MarkerRecord(record.key, version, record.data)


def _keep_write(content: Content, remote: MarkerRecord, own: MarkerRecord) -> None:
    """Keep the uncopied write `own`, which `remote` from another disk has just superseded.

    Their order is unknown, so both contents stay, each as a marker.
    """
    marker, remote_marker = _decode_marker(own), _decode_marker(remote)
    del content.settings.uncopied_writes[own.key]
    if marker and dataclasses.replace(marker, revision=remote.version) != remote_marker:
        key = derive_key(secrets.token_hex())
        _write_revision(content, key, marker, {"id": _get_next_id(content)})


def _apply_retry(content: Content, original: MarkerRecord, retry: MarkerRecord) -> None:
    """A retry that a wiped tablet has saved with other content counts as an edit."""
    first, second = _decode_marker(original), _decode_marker(retry)
    changes = {name: getattr(second, name) for name in ("floor", "position", "kind", "text")}
    if first and dataclasses.replace(first, **changes) != first:
        _write_revision(content, original.key, first, changes)


def _merge_content(
    content: Content, records: list[MarkerRecord], copied_records: Set[MarkerRecord]
) -> bool:
    """Return whether `content` has changed."""
    newer_records = {r.key: r for r in records if r.supersedes(content.records.get(r.key))}
    keys = {_decode_id(record): key for key, record in content.records.items()}
    content.settings.min_id = _get_next_id(content) - 1  # A superseded retry takes its id along.
    own_records = dict(content.records)
    aliases = {
        marker_id: record.key
        for record in records
        if (own := own_records.get(record.key, record)) != record
        and len(ids := {_decode_id(own), _decode_id(record)}) > 1
        for marker_id in ids - content.settings.id_aliases.keys()
    }
    content.settings.id_aliases = content.settings.id_aliases | aliases
    content.records.update(newer_records)
    for key, record in newer_records.items():
        if record.version == 0 and key in own_records:
            _apply_retry(content, record, own_records[key])
        elif key in content.settings.uncopied_writes and key in own_records:
            _keep_write(content, record, own_records[key])
        # Two markers share an id only if `_NUMBERS_PER_S` was exceeded, or the clock went back.
        if (marker := _decode_marker(content.records[key])) and keys.setdefault(
            marker.id, key
        ) != key:
            _write_revision(content, key, marker, {"id": _get_next_id(content)})
    copied_markers = _list_markers(filter(copied_records.__contains__, content.records.values()))
    previous_revisions = content.settings.copied_revisions
    content.settings.copied_revisions = {marker.id: marker.revision for marker in copied_markers}
    writes = content.settings.uncopied_writes
    copied_keys = [key for key in writes if content.records.get(key) in copied_records]
    for key in copied_keys:
        del writes[key]
    content.settings.recent_write_keys &= writes.keys()
    has_new_copies = content.settings.copied_revisions != previous_revisions
    return bool(newer_records or copied_keys or aliases) or has_new_copies
