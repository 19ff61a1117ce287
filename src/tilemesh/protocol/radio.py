"""What a node and its transceiver exchange, once in each host interval.

The transceiver backs off, tunes, sends, acknowledges and retries by itself. It answers every `Send`
with exactly one `SendReport`. A link acknowledgement is not authenticated, so no
promise depends on it.
"""

from enum import IntEnum
from typing import Final

import msgspec

TURNAROUND_S: Final = 0.0002
"""On the shared channel, the time of a retune, and of the turn from listening to sending."""
QUEUE_FRAMES: Final = 16
"""The frames that a transceiver holds in each direction."""
LINK_HEADER_BYTES: Final = 2
"""What the transceiver adds to a frame for one recipient. It counts against `frame_bytes`."""
MAX_CHANNEL_COUNT: Final = 32
"""A transceiver uses only this many of the radio's channels."""
HOME_CHANNEL_COUNT: Final = 5
"""Nodes listen on the first channels, up to this many, and each beacon is sent on all of those."""
EVERY_NODE: Final = -1


class TrafficClass(IntEnum):
    """Scheduling classes of the mesh, also used to attribute air time."""

    CONTROL = 0
    REPLICATION = 1
    FEED = 2
    DELTA = 3
    BASE = 4
    BACKLOG = 5
    CATCH_UP = 6
    APPEARANCE = 7
    """Uses only air time that the other classes leave idle."""


ClassBytes = tuple[tuple[TrafficClass, int], ...]


class _Record(msgspec.Struct, array_like=True, tag=True, gc=False):
    pass


class Send(_Record):
    """Queues one frame, whose first two bytes name its sender."""

    token: int
    """Returned in the report."""
    recipient: int
    """A node id, or `EVERY_NODE` for a broadcast, which is not acknowledged."""
    frame: bytes
    channel_mask: int = 1
    """The recipient's channel. A broadcast is sent once on each channel in the mask."""
    class_bytes: ClassBytes = ()
    """Message bytes in `frame` by class; the remainder is link overhead."""
    has_priority: bool = False
    is_handshake: bool = False
    """The recipient's transceiver takes it even from a sender that it does not accept."""


class Tune(_Record):
    """Sets the channel on which the transceiver listens between its own exchanges. 0 at boot."""

    channel: int


class ResetPeer(_Record):
    """Cancels the frames for `peer`, and sets whether its frames are accepted. None are at boot."""

    peer: int
    is_accepted: bool


class Reception(_Record):
    frame: bytes
    t: float
    """When the frame ended."""
    distance_m: float
    """The signal strength, as a noisy radio distance that can be negative."""


class SendOutcome(IntEnum):
    DELIVERED = 0
    """Acknowledged, or broadcast."""
    UNANSWERED = 1
    """Several attempts in a row got no acknowledgement. The frame may have arrived."""
    REJECTED = 2
    """The recipient does not accept this sender."""
    CANCELLED = 3


class SendReport(_Record):
    token: int
    outcome: SendOutcome
    attempt_count: int = 0
    """The exchanges with the recipient since the last report that said so, this one included."""
    distance_m: float = 0.0
    """The signal strength of the acknowledgement."""
    channel_load: float = 0.0
    """The share of the recent carrier senses on the recipient's channel that found it busy."""


RadioCommand = Send | Tune | ResetPeer
RadioEvent = Reception | SendReport
