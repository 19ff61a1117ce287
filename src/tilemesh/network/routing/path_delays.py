"""How long the feed's packets queue between this node and each tablet.

Each relay adds the wait in its own queue to what its next hop advertises. Routes do not loop, so
neither do these sums.
"""

from typing import Final

from tilemesh.network.discovery.neighbours import NeighbourTable
from tilemesh.network.link.link_context import LinkContext
from tilemesh.network.routing.distance_vector import DistanceVector

_GAIN: Final = 0.3
"""With each maintenance. A queue empties in bursts."""


class PathDelays:
    def __init__(
        self, context: LinkContext, neighbours: NeighbourTable, vector: DistanceVector
    ) -> None:
        self._context, self._neighbours, self._vector = context, neighbours, vector
        self._waits_s = dict.fromkeys(context.plan.tablet_ids, 0.0)

    def update_waits(self, now: float) -> None:
        for tablet_id, wait_s in self._waits_s.items():
            sample_s = self._context.buffer.measure_feed_wait_s(now, tablet_id)
            self._waits_s[tablet_id] += _GAIN * (sample_s - wait_s)

    def get_delay_s(self, tablet_id: int, gateway: int | None = None) -> float:
        """`gateway` is the next hop of a node that keeps no routes."""
        next_hop = self._vector.get_next_hop(tablet_id) if gateway is None else gateway
        entry = self._neighbours.entries.get(next_hop)
        further_s = self._neighbours.get_path_delay_s(entry, tablet_id) if entry else 0.0
        return self._waits_s[tablet_id] + further_s

    def list_delays_s(self) -> list[float]:
        return [self.get_delay_s(tablet_id) for tablet_id in self._waits_s]
