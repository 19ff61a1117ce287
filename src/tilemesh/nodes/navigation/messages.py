"""The messages in which nodes share what is explored, and divide what is to be verified."""

from typing import Final

from tilemesh.exploration.frontiers.cell_map import CellDigest, CellUpdate
from tilemesh.exploration.sector_table import Digest, Update
from tilemesh.protocol.messages import Message, Payload, Unsigned


class Gossip(Message, frozen=True, tag=24):
    update: Update
    digest: Digest | None = None
    """Requests an answer, which has no digest and is omitted if it would be empty."""


class CellGossip(Message, frozen=True, tag=170):
    """As `Gossip`, for the cell map."""

    update: CellUpdate
    digest: CellDigest | None = None


class Passages(Message, frozen=True, tag=160):
    """A broadcast of free boxes through the slabs."""

    slab_count: Unsigned
    """Of the slabs below the sender."""
    boxes: Payload
    is_open_sided: bool = False
    """Whether the sender ignores the outdoor zones, so that its boxes may lie outdoors."""


class Swath(Message, frozen=True, tag=161):
    """A scout's broadcast of what is swept around it."""

    sector: Unsigned
    """Where the scout is."""
    claim: Unsigned
    quadrants: Payload


class FloorRequest(Message, frozen=True, tag=113):
    """A scout asks the tablet for floor to verify."""

    tile: Unsigned
    """Where the scout is."""
    finished_id: Unsigned
    """Of its last assignment, or 0."""


class FloorAssignment(Message, frozen=True, tag=114):
    assignment_id: Unsigned
    tiles: tuple[Unsigned, ...]
    """Empty if the map has no floor left to verify."""


class OrderQuery(Message, frozen=True, tag=115):
    """Only a tablet whose order is confirmed answers."""


class OrderReply(Message, frozen=True, tag=116):
    code: Unsigned
    """Of the `IssuedOrder` in force, or 0."""


PeerMessage = Gossip | CellGossip | Passages | Swath | OrderQuery | OrderReply
"""Those that only `Navigation` handles."""
NAVIGATION_MESSAGE_TYPES: Final = (
    Gossip,
    CellGossip,
    Passages,
    Swath,
    FloorRequest,
    FloorAssignment,
    OrderQuery,
    OrderReply,
)
