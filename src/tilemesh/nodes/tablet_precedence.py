"""Among tablets that are in contact, the lowest number directs the swarm and gets its map first.

No promise depends on it, so two tablets may both direct while routes change.
"""

import math
from typing import Final

from tilemesh.nodes.feed_messages import Credit, read_announcement
from tilemesh.nodes.mesh_node import NodeContext

_PRICE_FACTOR_PER_TABLET: Final = 4
"""It bounds the others' load only while the directing tablet's own price limits its feed."""


def find_directing_tablet(context: NodeContext) -> int:
    """Return the id of the lowest tablet that is this node or has a route, or else of tablet 0."""
    tablet_ids, get_cost = context.plan.tablet_ids, context.mesh.estimate_cost
    connected_ids = (n for n in tablet_ids if n == context.node_id or get_cost(n) < math.inf)
    return next(connected_ids, tablet_ids[0])


def limit_credit(context: NodeContext, credit: Credit) -> Credit:
    """Return what a tablet announces instead of `credit`, while a lower one's map is growing."""
    directing_id = find_directing_tablet(context)
    announcement = read_announcement(context.mesh, directing_id)
    if directing_id == context.node_id or announcement is None or announcement.credit.has_permit:
        return credit
    price_factor = _PRICE_FACTOR_PER_TABLET * (len(context.plan.tablet_ids) - 1)
    price = max(credit.price, price_factor * announcement.credit.price)
    return credit._replace(price=price, accepts_refinements=False, has_permit=False)
