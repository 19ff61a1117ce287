"""The one signal that admits views, reads and writes: how long new surface waits for its bytes.

Work of `b` kB that gains `g` m2 waits `price * b / g` seconds, and grows meanwhile. So the offered
load falls as the price rises, and the largest gains go first. A tablet announces the price at which
the shards' demand fits the capacity that it measures. Each node raises it by the queueing delay on
its own path. See journal/nodes/decisions/congestion-price.md.
"""

import math
from typing import Final

from tilemesh.network.mesh import Mesh
from tilemesh.nodes.feed_messages import Credit, read_announcement
from tilemesh.protocol.mission import MissionPlan

_DELAY_SCALE_S: Final = 4.0
"""The price grows by a factor of e with this much delay. Less would make the load oscillate."""
_MAX_DELAY_S: Final = 12.0
_SATURATION_WEIGHT: Final = 0.25
"""Views precede writes on one channel, so their own queues do not show that it is full."""
_UNIT_WRITE_PRICE: Final = 300.0
_WRITE_EXPONENT: Final = 0.25
"""Writes follow the price only this much: most of their cost is local, and memory is scarce."""
_MIN_WRITE_FACTOR: Final = 0.5
_MAX_WRITE_FACTOR: Final = 3.0


def compute_delay_factor(mesh: Mesh, tablet_id: int) -> float:
    """Return by how much the queues toward `tablet_id` slow this node's traffic: 1 or more."""
    return math.exp(min(mesh.get_path_delay_s(tablet_id), _MAX_DELAY_S) / _DELAY_SCALE_S)


def compute_local_credit(mesh: Mesh, tablet_id: int, credit: Credit) -> Credit:
    """Return what remains at this node of the `credit` that `tablet_id` has announced."""
    factor = compute_delay_factor(mesh, tablet_id)
    factor *= 1 + _SATURATION_WEIGHT * mesh.get_saturation()
    return credit._replace(
        bytes_per_s=credit.bytes_per_s / factor,
        priority_bytes_per_s=credit.priority_bytes_per_s / factor,
        price=credit.price * factor,
    )


def has_remote_backlog(mesh: Mesh, plan: MissionPlan) -> bool:
    """Return whether a tablet has announced that some scout is writing a backlog."""
    announcements = (read_announcement(mesh, tablet_id) for tablet_id in plan.tablet_ids)
    return any(announcement and announcement.has_backlog for announcement in announcements)


def compute_write_factor(mesh: Mesh, plan: MissionPlan) -> float:
    """Return the multiple of its site's price that a scout pays, by the least congested tablet."""
    prices = (
        announcement.credit.price * compute_delay_factor(mesh, tablet_id)
        for tablet_id in plan.tablet_ids
        if (announcement := read_announcement(mesh, tablet_id))
    )
    factor = math.pow(min(prices, default=0.0) / _UNIT_WRITE_PRICE, _WRITE_EXPONENT)
    return min(max(factor, _MIN_WRITE_FACTOR), _MAX_WRITE_FACTOR)
