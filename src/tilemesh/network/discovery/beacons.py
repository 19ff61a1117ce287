"""The layout of broadcast frames.

    broadcast = hello prefix, flags, counter, timestamp, (payload | beacon), tag
    counter   = in a beacon: 2-bit level of the channel's load, 6-bit sequence number
    timestamp = 32 bits of the sender's logical clock; see `replay_filter`
    beacon    = position, counts, [delays], announcement*, request*, record*, route word*
    counts    = has_announcement bit, 2-bit route coverage, 2-bit request count, 3-bit record count
    delays    = if a flag says so, per tablet: has_next bit, 7-bit square root of the path delay
    request   = node id, age in seconds
    announcement = 4-bit tablet index, 4-bit length, has_next bit, 15-bit version, payload
    position  = three signed 16-bit offsets from the entrance
    record    = node id, is_landed bit and 7-bit age, position
    route word = 2-bit step to the next destination id, 6-bit sequence number, 8-bit cost

A route word with a step of 0 instead holds the id that a following step of 1 leads to.
"""

import math
import struct
from collections.abc import Iterable, Iterator, Sequence
from enum import IntEnum
from typing import Final, NamedTuple

from tilemesh.network.link import frames
from tilemesh.network.link.frames import MalformedFrameError
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan

HOP_COST: Final = 4
"""The cost of one good link."""
UNREACHABLE: Final = 255
SEQUENCE_MASK: Final = 0x3F
LOAD_LEVEL_SHIFT: Final = 6
MAX_SEQUENCE_ADVANCE: Final = 32
"""A number that is further ahead counts as older."""
POSITION_BYTES: Final = 6
RECORD_BYTES: Final = 3 + POSITION_BYTES
ROUTE_BYTES: Final = 2
MAX_ROUTE_STEP: Final = 3
MAX_RECORD_COUNT: Final = 7
MAX_REQUEST_COUNT: Final = 3
REQUEST_BYTES: Final = 3
MAX_ANNOUNCEMENT_BYTES: Final = 15
ANNOUNCEMENT_OVERHEAD_BYTES: Final = 3
ANNOUNCEMENT_VERSION_MASK: Final = 0x7FFF
BROADCAST_OVERHEAD_BYTES: Final = 8 + frames.TAG_BYTES
BEACON_OVERHEAD_BYTES: Final = BROADCAST_OVERHEAD_BYTES + POSITION_BYTES + 1

IS_MESSAGE: Final = 0x01
IS_RELAY: Final = 0x02
IS_LANDED: Final = 0x04
REQUESTS_ROUTES: Final = 0x08
IS_SEARCH_BLOCKED: Final = 0x10
IS_TIMESTAMP: Final = 0x20
"""With `IS_MESSAGE`: there is no payload to deliver."""
IS_UNNUMBERED: Final = 0x20
"""Without `IS_MESSAGE`: the sender has yet to hear a relay, so its counter is arbitrary."""
HAS_DELAYS: Final = 0x80

_HEADER: Final = struct.Struct(">HBBI")
_POSITION: Final = struct.Struct(">3h")
_POSITION_UNIT_M: Final = 0.125
_RECORD: Final = struct.Struct(f">HB{POSITION_BYTES}s")
_ANNOUNCEMENT: Final = struct.Struct(">BH")
_REQUEST: Final = struct.Struct(">HB")
_HAS_ANNOUNCEMENT: Final = 0x80
_HAS_NEXT_ANNOUNCEMENT: Final = 0x8000
_COVERAGE_SHIFT: Final = 5
_REQUEST_COUNT_SHIFT: Final = 3
_AGE_UNIT_S: Final = 2.0
_DELAY_UNIT_S: Final = 1 / 400
_MAX_TABLET_COUNT: Final = 16
_MIN_DELAY_S: Final = 0.05
_SALT: Final = bytes((frames.FORMAT_VERSION,))


class PositionRecord(NamedTuple):
    node_id: int
    observed_at: float
    """On this node's clock, when a neighbour heard it from `node_id`; never too late."""
    is_landed: bool
    position: bytes


class Announcement(NamedTuple):
    tablet_index: int
    """In `plan.tablet_ids`."""
    version: int
    payload: bytes


class RouteRequest(NamedTuple):
    """Asks every relay to keep a route to `destination`, however far it is."""

    destination: int
    requested_at: float
    """On this node's clock; never too late."""


class RouteCoverage(IntEnum):
    """What a beacon's routes say of the destinations that they omit."""

    CHANGES = 0
    """Nothing."""
    PART = 1
    """Those in the sender's scope follow in later beacons."""
    ALL = 2
    """The sender has no route to them."""


class Beacon(NamedTuple):
    position: bytes
    records: list[PositionRecord]
    routes: bytes
    announcements: Sequence[Announcement] = ()
    requests: Sequence[RouteRequest] = ()
    coverage: RouteCoverage = RouteCoverage.CHANGES
    path_delays_s: Sequence[float] = ()
    """By index in `plan.tablet_ids`; 0 where omitted."""


def encode_position(position: Vector, plan: MissionPlan) -> bytes:
    """The height is rounded up or down, whichever keeps the drone on its floor."""
    x, y, z = ((a - b) / _POSITION_UNIT_M for a, b in zip(position, plan.entrance, strict=True))
    rounded_floor = plan.get_floor(plan.entrance[2] + math.ceil(z) * _POSITION_UNIT_M)
    offsets = round(x), round(y), math.ceil(z) - (rounded_floor > plan.get_floor(position[2]))
    return _POSITION.pack(*(max(-0x8000, min(0x7FFF, offset)) for offset in offsets))


def decode_position(data: bytes, entrance: Vector) -> Vector:
    x, y, z = _POSITION.unpack(data)
    unit_m = _POSITION_UNIT_M
    return entrance[0] + x * unit_m, entrance[1] + y * unit_m, entrance[2] + z * unit_m


def sign_broadcast(
    key: bytes, sender: int, flags: int, counter: int, timestamp: int, body: bytes
) -> bytes:
    flags |= frames.BROADCAST_KIND
    content = _HEADER.pack(sender, flags, counter & 0xFF, timestamp & 0xFFFFFFFF) + body
    return content + frames.compute_tag(key, _SALT, sender, sender, 0, content)


def verify_broadcast(key: bytes, sender: int, frame: bytes) -> tuple[int, int, int, bytes] | None:
    """Return the flags, the counter, the timestamp and the body, or None if the tag is invalid."""
    if not frames.verify_tag(key, _SALT, sender, sender, 0, frame):
        return None
    if len(frame) < BROADCAST_OVERHEAD_BYTES:
        raise MalformedFrameError(f"broadcast length {len(frame)} is invalid")
    _, flags, counter, timestamp = _HEADER.unpack_from(frame)
    return flags, counter, timestamp, frame[_HEADER.size : -frames.TAG_BYTES]


def encode_beacon(now: float, beacon: Beacon) -> bytes:
    counts = _HAS_ANNOUNCEMENT * bool(beacon.announcements) | len(beacon.records)
    counts |= beacon.coverage << _COVERAGE_SHIFT | len(beacon.requests) << _REQUEST_COUNT_SHIFT
    parts = [beacon.position, bytes((counts,)), _encode_delays(beacon.path_delays_s)]
    for count, (tablet_index, version, payload) in enumerate(beacon.announcements, 1):
        version |= _HAS_NEXT_ANNOUNCEMENT * (count < len(beacon.announcements))
        parts += _ANNOUNCEMENT.pack(tablet_index << 4 | len(payload), version), payload
    for node_id, requested_at in beacon.requests:
        parts.append(_REQUEST.pack(node_id, min(0xFF, math.floor(now - requested_at) + 1)))
    for node_id, observed_at, is_landed, position in beacon.records:
        age = math.ceil(min(0x7F, (now - observed_at) / _AGE_UNIT_S))
        parts.append(_RECORD.pack(node_id, is_landed << 7 | age, position))
    return b"".join(parts) + beacon.routes


def decode_beacon(now: float, flags: int, body: bytes) -> Beacon:
    start, announcements = POSITION_BYTES + 1, []
    counts = int.from_bytes(body[POSITION_BYTES:start])
    delays_s = _decode_delays(body[start:]) if flags & HAS_DELAYS else ()
    start += len(delays_s)
    has_announcement = counts & _HAS_ANNOUNCEMENT
    while has_announcement:
        header = body[start : start + _ANNOUNCEMENT.size].ljust(_ANNOUNCEMENT.size)
        packed, version = _ANNOUNCEMENT.unpack(header)
        payload_start = start + _ANNOUNCEMENT.size
        start = payload_start + (packed & 0xF)
        has_announcement = version & _HAS_NEXT_ANNOUNCEMENT
        version &= ANNOUNCEMENT_VERSION_MASK
        announcements.append(Announcement(packed >> 4, version, body[payload_start:start]))
    middle = start + REQUEST_BYTES * (counts >> _REQUEST_COUNT_SHIFT & MAX_REQUEST_COUNT)
    end = middle + RECORD_BYTES * (counts & MAX_RECORD_COUNT)
    coverage = RouteCoverage(min(counts >> _COVERAGE_SHIFT & 3, RouteCoverage.ALL))
    if end > len(body) or (len(body) - end) % ROUTE_BYTES:
        raise MalformedFrameError(f"beacon length {len(body)} is invalid")
    records = [
        PositionRecord(node_id, _decode_age(now, packed & 0x7F), packed > 0x7F, position)
        for node_id, packed, position in _RECORD.iter_unpack(body[middle:end])
    ]
    requests = [
        RouteRequest(node_id, now - age_s)
        for node_id, age_s in _REQUEST.iter_unpack(body[start:middle])
    ]
    position = body[:POSITION_BYTES]
    return Beacon(position, records, body[end:], announcements, requests, coverage, delays_s)


def trim_delays(delays_s: Sequence[float], space: int) -> Sequence[float]:
    """Return the delays that a beacon carries in `space` bytes: none while the feed is idle."""
    indices = (index for index, delay_s in enumerate(delays_s) if delay_s >= _MIN_DELAY_S)
    return delays_s[: min(max(0, space), max(indices, default=-1) + 1)]


def _encode_delays(delays_s: Sequence[float]) -> bytes:
    return bytes(
        (index + 1 < len(delays_s)) << 7 | min(0x7F, round(math.sqrt(delay_s / _DELAY_UNIT_S)))
        for index, delay_s in enumerate(delays_s)
    )


def _decode_delays(data: bytes) -> tuple[float, ...]:
    count = next((index + 1 for index, code in enumerate(data) if code <= 0x7F), None)
    if count is None or count > _MAX_TABLET_COUNT:
        raise MalformedFrameError(f"path delays do not end within {_MAX_TABLET_COUNT} bytes")
    return tuple((code & 0x7F) ** 2 * _DELAY_UNIT_S for code in data[:count])


def _decode_age(now: float, age: int) -> float:
    return now - age * _AGE_UNIT_S if age < 0x7F else -math.inf


def encode_routes(routes: Iterable[tuple[int, int, int]]) -> bytes:
    """Encode (destination, sequence number, cost) triples with ascending destinations."""
    words, previous = [], -1
    for destination, sequence, cost in routes:
        step, previous = destination - previous, destination
        if step > MAX_ROUTE_STEP:
            words.append(destination)
            step = 1
        words.append(step << 14 | sequence << 8 | cost)
    return struct.pack(f">{len(words)}H", *words)


def decode_routes(data: bytes) -> Iterator[tuple[int, int, int]]:
    destination = -1
    for high, low in zip(data[::2], data[1::2], strict=True):
        if high > SEQUENCE_MASK:
            destination += high >> 6
            yield destination, high & SEQUENCE_MASK, low
        else:
            destination = (high << 8 | low) - 1
