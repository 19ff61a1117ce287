"""The broadcast by which nodes of one site name their launch and its time.

    frame = sender id, 0xFF, kind, launch id, launch number, mission time, tag

The tag needs only the site's key. That of every other frame also covers the launch id.
"""

import hashlib
import hmac
import struct
from enum import IntEnum
from typing import Final, NamedTuple

from tilemesh.protocol.mission import PLANNED_LAUNCH_ID, MissionPlan
from tilemesh.protocol.radio import EVERY_NODE, HOME_CHANNEL_COUNT, Send

_BODY: Final = struct.Struct(">HBBQHd")
_MARK: Final = 0xFF
"""A broadcast kind that the mesh does not use."""
_TAG_BYTES: Final = 8


class Launch(NamedTuple):
    launch_id: int
    number: int
    """0 unless an operator asked for a new launch, which exceeds those that the tablet knew."""


PLANNED_LAUNCH: Final = Launch(PLANNED_LAUNCH_ID, 0)


class BeaconKind(IntEnum):
    FIRST_REQUEST = 0
    """The sender awaits a launch, and has never been in one."""
    REQUEST = 1
    """The sender awaits a launch, and has records of this one up to this time."""
    ANNOUNCEMENT = 2
    PLANNED = 3
    """`tilemesh node` flies the planned launch on this air."""
    RESUMED_ANNOUNCEMENT = 4
    """Its time continues from a tablet's records before a reboot, and lacks that outage."""


class LaunchBeacon(NamedTuple):
    sender: int
    kind: BeaconKind
    launch: Launch
    mission_s: float


def encode_beacon(plan: MissionPlan, beacon: LaunchBeacon) -> bytes:
    body = _BODY.pack(beacon.sender, _MARK, beacon.kind, *beacon.launch, beacon.mission_s)
    return body + _compute_tag(plan, body)


def decode_beacon(plan: MissionPlan, frame: bytes) -> LaunchBeacon | None:
    """Return None for any other frame, and for a beacon of another site."""
    body, tag = frame[: _BODY.size], frame[_BODY.size :]
    if len(tag) != _TAG_BYTES or not hmac.compare_digest(tag, _compute_tag(plan, body)):
        return None
    sender, _, kind, launch_id, number, mission_s = _BODY.unpack(body)
    return LaunchBeacon(sender, BeaconKind(kind), Launch(launch_id, number), mission_s)


def create_broadcast(plan: MissionPlan, beacon: LaunchBeacon) -> Send:
    """It goes out on every channel on which a node may listen."""
    channel_mask = (1 << min(plan.radio.channels, HOME_CHANNEL_COUNT)) - 1
    return Send(0, EVERY_NODE, encode_beacon(plan, beacon), channel_mask)


def _compute_tag(plan: MissionPlan, body: bytes) -> bytes:
    return hashlib.blake2s(body, digest_size=_TAG_BYTES, key=plan.key, person=b"launch").digest()
