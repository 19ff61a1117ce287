"""Among tablets that are in contact, the lowest number directs the swarm and gets its map first.

No promise depends on it, so two tablets may both direct while routes change.
"""

import math
from typing import Final

from tilemesh.nodes.feed_messages import Credit, read_announcement
from tilemesh.nodes.mesh_node import NodeContext

_FURTHER_TABLETS_FRACTION: Final = 0.05
"""Of the bit rate: what the views of all further tablets take together while they yield."""
_FULL_BATCH_GAIN_M2: Final = 250.0
"""A shard with a backlog sends this many kB per second, divided by the price."""


def find_directing_tablet(context: NodeContext) -> int:
    """Return the id of the lowest tablet that is this node or has a route, or else of tablet 0."""
    tablet_ids, get_cost = context.plan.tablet_ids, context.mesh.estimate_cost
    connected_ids = (n for n in tablet_ids if n == context.node_id or get_cost(n) < math.inf)
    return next(connected_ids, tablet_ids[0])


class CreditLimiter:
    """Holds a further tablet's feed to a small rate until the directing tablet has its first map.

    Later changes, such as a collapse, are small and reach all tablets alike.
    """

    def __init__(self, context: NodeContext, shard_count: int) -> None:
        self._context = context
        budget_bytes_per_s = _FURTHER_TABLETS_FRACTION * context.plan.radio.bytes_per_s
        demand_m2 = _FULL_BATCH_GAIN_M2 * shard_count * (len(context.plan.tablet_ids) - 1)
        self._price = 1000 * demand_m2 / budget_bytes_per_s
        self._is_site_mapped = context.plan.sortie.number > 0

    def limit_credit(self, credit: Credit) -> Credit:
        """Return what this tablet announces instead of `credit`."""
        directing_id = find_directing_tablet(self._context)
        announcement = read_announcement(self._context.mesh, directing_id)
        if directing_id == self._context.node_id or announcement is None:
            return credit
        if announcement.credit.has_permit:
            self._is_site_mapped = True
            return credit
        price = credit.price if self._is_site_mapped else max(credit.price, self._price)
        return credit._replace(price=price, accepts_refinements=False, has_permit=False)
