"""Markers, findings and drones as Cursor-on-Target 2.0 events."""

from collections.abc import Iterator, Sequence
from datetime import datetime, timedelta
from typing import Final, NamedTuple
from xml.etree.ElementTree import Element, SubElement, tostring

import msgspec

from tilemesh.protocol.geometry import Vector
from tilemesh.viewer.exports.xml_text import replace_non_xml_characters
from tilemesh.viewer.findings.records import STATE_LABELS, FindingKind, FindingState
from tilemesh.viewer.georeference import Georeference
from tilemesh.viewer.latest_values import Revision
from tilemesh.viewer.markers import DeletedMarker, Marker

_UNKNOWN: Final = "9999999.0"
"""Of a height or an error."""
_MARKER_TYPES: Final = {"victim": "a-n-G", "hazard": "a-u-G", "note": "b-m-p-s-m"}
"""A neutral and an unknown ground unit, and a spot marker."""
_UNCONFIRMED_TYPE: Final = "a-p-G"
"""A ground unit whose identity is pending."""
_DRONE_TYPE: Final = "a-f-A-C-H"
"""A friendly civil rotorcraft."""
_DELETION_TYPE: Final = "t-x-d-d"
_MARKER_LIFETIME_S: Final = 600
_DRONE_LIFETIME_S: Final = 30
_REMOVED_LIFETIME_S: Final = 5
"""A server ignores an event that is already stale, and keeps its predecessor."""


class Drone(msgspec.Struct):
    """The part of `api/status` that an event needs."""

    name: str
    position: Vector
    floor: int
    is_recent: bool
    is_verified: bool


class Finding(msgspec.Struct):
    """The part of `api/findings` that an event needs."""

    id: str
    label: str
    kind: FindingKind
    floor: int
    position: Vector
    summary: str
    state: FindingState
    decided_s: float | None = None


class Item(NamedTuple):
    """An event without its times."""

    uid: str
    type: str
    how: str
    callsign: str
    remarks: str
    point: tuple[float, float, float | None]
    """Longitude, latitude and ellipsoidal height."""
    lifetime_s: float


def iterate_marker_items(
    prefix: str, site: Georeference, markers: Sequence[Marker], deleted: Sequence[DeletedMarker]
) -> Iterator[Revision[Item]]:
    """Each of a marker's concurrent versions is an item. An edit may have merged the next one."""
    for item in deleted:
        yield from (Revision(f"{prefix}-marker-{item.id}-{n}", item.revision, None) for n in (0, 1))
    for marker in markers:
        if marker.revision > 1:
            uid = f"{prefix}-marker-{marker.id}-{1 + len(marker.conflicts)}"
            yield Revision(uid, marker.revision, None)
        for index, version in enumerate(marker.list_versions()):
            note = " One of several versions." if marker.conflicts else ""
            version_item = Item(
                f"{prefix}-marker-{marker.id}-{index}",
                _MARKER_TYPES[version.kind],
                "h-g-i-g-o",
                f"{version.label}, floor {version.floor}",
                f"{version.text}\nBy {version.format_authors() or 'an unknown author'}.{note}",
                _convert_position(site, version.position),
                _MARKER_LIFETIME_S,
            )
            yield Revision(version_item.uid, marker.revision, version_item)


def iterate_finding_items(
    prefix: str, site: Georeference, findings: Sequence[Finding]
) -> Iterator[Revision[Item]]:
    """A person is a pending ground unit until confirmed, and then a victim."""
    for finding in (f for f in findings if f.kind == "person" or f.decided_s is not None):
        is_confirmed = finding.state == "confirmed"
        person_type = _MARKER_TYPES["victim"] if is_confirmed else _UNCONFIRMED_TYPE
        item = Item(
            f"{prefix}-{finding.id}",
            person_type if finding.kind == "person" else _MARKER_TYPES["note"],
            "h-g-i-g-o" if is_confirmed else "m-f",
            f"{finding.label}{'' if is_confirmed else '?'}, floor {finding.floor}",
            f"{STATE_LABELS[finding.state]}. {finding.summary}",
            _convert_position(site, finding.position),
            _MARKER_LIFETIME_S,
        )
        is_shown = finding.state != "rejected" if finding.kind == "person" else is_confirmed
        yield Revision(item.uid, finding.decided_s or 0, item if is_shown else None)


def iterate_drone_items(prefix: str, site: Georeference, drones: Sequence[Drone]) -> Iterator[Item]:
    """A drone that is silent, or unsure of its position, has none."""
    for drone in (drone for drone in drones if drone.is_recent and drone.is_verified):
        uid, remarks = f"{prefix}-{drone.name}", f"Floor {drone.floor}"
        point = _convert_position(site, drone.position)
        yield Item(uid, _DRONE_TYPE, "m-n", drone.name, remarks, point, _DRONE_LIFETIME_S)


def encode_item(item: Item, now: datetime) -> bytes:
    event, detail = _create_event(item, now)
    SubElement(detail, "contact", callsign=item.callsign)
    SubElement(detail, "remarks").text = replace_non_xml_characters(item.remarks)
    return _serialize_event(event)


def encode_removal(uid: str, item: Item | None, now: datetime) -> bytes:
    """A short-lived blank comes first, since a server may keep an event despite its deletion.

    `item` is the last that was sent as `uid`, if that is known.
    """
    item = item or Item(uid, _MARKER_TYPES["note"], "m-f", "", "", (0.0, 0.0, None), 0)
    item = item._replace(callsign="Removed", remarks="", lifetime_s=_REMOVED_LIFETIME_S)
    deletion = item._replace(uid=f"{item.uid}-deletion", type=_DELETION_TYPE)
    event, detail = _create_event(deletion, now)
    SubElement(detail, "link", uid=item.uid, type=item.type, relation="none")
    SubElement(detail, "__forcedelete")
    return encode_item(item, now) + _serialize_event(event)


def _convert_position(site: Georeference, position: Vector) -> tuple[float, float, float | None]:
    longitude_deg, latitude_deg, height_m = site.convert_to_wgs84(position)[0].tolist()
    return longitude_deg, latitude_deg, None if site.height_m is None else height_m


def _create_event(item: Item, now: datetime) -> tuple[Element, Element]:
    """Return the event and its empty detail. `now` is in UTC."""
    start, stale = (
        f"{t:%Y-%m-%dT%H:%M:%S.%f}Z" for t in (now, now + timedelta(seconds=item.lifetime_s))
    )
    identity = {"version": "2.0", "uid": item.uid, "type": item.type, "how": item.how}
    event = Element("event", identity, time=start, start=start, stale=stale)
    longitude_deg, latitude_deg, height_m = item.point
    height = _UNKNOWN if height_m is None else f"{height_m:.2f}"
    position = {"lat": f"{latitude_deg:.8f}", "lon": f"{longitude_deg:.8f}", "hae": height}
    SubElement(event, "point", position, ce=_UNKNOWN, le=_UNKNOWN)
    return event, SubElement(event, "detail")


def _serialize_event(event: Element) -> bytes:
    data: bytes = tostring(event, "utf-8", xml_declaration=True)
    return data
