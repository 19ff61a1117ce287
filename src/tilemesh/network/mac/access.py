"""One link's part in polled access, and the byte that ends its frames on the shared channel.

access = 2-bit demand, 3-bit grant code, 3-bit logarithm of the sender's poll queue length
"""

import math
from dataclasses import dataclass
from enum import IntEnum
from typing import Final

from tilemesh.network.packets import IDLE_CLASSES, URGENT_CLASSES

GRANT_FRAME_COUNTS: Final = (0, 1, 2, 3, 4, 6, 8, 12)
"""By grant code."""


class Demand(IntEnum):
    """What one end of a link still has to send."""

    NONE = 0
    IDLE = 1
    BULK = 2
    URGENT = 3


def get_demand(classes: int) -> Demand:
    if classes & ~IDLE_CLASSES:
        return Demand.URGENT if classes & URGENT_CLASSES else Demand.BULK
    return Demand.IDLE if classes else Demand.NONE


@dataclass(slots=True)
class LinkAccess:
    demand: int = Demand.NONE
    """As last announced to the peer."""
    send_at: float = -math.inf
    """Until then, data and probes wait for a poll."""
    unanswered_count: int = 0
    grant_code: int = 0
    """For the next frame."""
    peer_demand: int = Demand.NONE
    peer_queue_length: int = 0
    granted_count: int = 0
    """The frames that the peer's last frame permitted."""
    queued_at: float = 0.0
    """Since when the peer has waited for a poll."""
    poll_at: float = -math.inf
    failed_poll_count: int = 0

    def encode(self, ready_classes: int, queue_length: int) -> bytes:
        self.demand, grant_code, self.grant_code = get_demand(ready_classes), self.grant_code, 0
        return bytes((self.demand << 6 | grant_code << 3 | min(7, queue_length.bit_length()),))

    def decode(self, now: float, access: int, has_gap: bool) -> None:
        """`has_gap`: a frame of the peer was lost, which a poll will tell it."""
        if not self.peer_demand:
            self.queued_at = now
        self.peer_demand = access >> 6 or (self.peer_demand or Demand.BULK) * has_gap
        self.granted_count = GRANT_FRAME_COUNTS[access >> 3 & 7]
        self.peer_queue_length = 1 << (access & 7) >> 1
        self.unanswered_count = self.failed_poll_count = 0
        self.poll_at = now
