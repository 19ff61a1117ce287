"""Messages that carry each drone's position, and each shard's status, up the tree to a tablet."""

from enum import IntFlag
from typing import Final

import msgspec

from tilemesh.nodes.feed_messages import FeedStatus
from tilemesh.protocol.messages import Message, Unsigned

POSITION_UNIT_M: Final = 0.5
REPORT_AGE_UNIT_S: Final = 0.1


class DroneFlag(IntFlag):
    """Added to the code of a `FlightReport`, which keeps its single byte without them."""

    IMPAIRED = 128
    """A replica cannot write its disk, or a flying scout has no usable frames."""
    POSE_UNVERIFIED = 256
    POSE_LOST = 512
    """A scout's `PoseState`, unless it is verified."""
    ORDER_RETURN = 1024
    ORDER_LAND = 2048
    """The `FlightOrder` that the drone has, if any."""
    HOME = 4096
    """It has landed at the entrance of its launch. Only a drone with an order reports this."""
    BACKLOG = 8192
    """A scout is writing the evidence of an outage."""


class DroneState(Message, frozen=True, tag=21):
    """A scout's report to its gateway: its position in `POSITION_UNIT_M`, and its flight."""

    x: int
    y: int
    z: int
    flight_code: Unsigned


class PositionReport(msgspec.Struct, frozen=True, array_like=True):
    """The positions of a relay and of the drones that it has heard since its last report."""

    positions: tuple[tuple[Unsigned, Unsigned, int, int, int, Unsigned], ...]
    """Node id, seconds since the relay heard that node, x, y, z in `POSITION_UNIT_M`, and the
    code of its `FlightReport` with any `DroneFlag`."""
    statuses: tuple[FeedStatus, ...] = ()
    """Of the shards that the relay leads."""


class PositionBatch(Message, frozen=True, tag=20):
    """A relay's message to its uplink."""

    reports: tuple[tuple[Unsigned, Unsigned, PositionReport], ...]
    """The relay that made each report, and how long relays have held it, in `REPORT_AGE_UNIT_S`."""
    tablet_id: Unsigned


POSITION_MESSAGE_TYPES: Final = (DroneState, PositionBatch)
