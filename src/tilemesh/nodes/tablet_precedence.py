"""Among tablets that are in contact, the lowest number directs the swarm and gets its map first.

No promise depends on it, so two tablets may both direct while routes change.
"""

import math

from tilemesh.nodes.mesh_node import NodeContext


def find_directing_tablet(context: NodeContext) -> int:
    """Return the id of the lowest tablet that is this node or has a route, or else of tablet 0."""
    tablet_ids, get_cost = context.plan.tablet_ids, context.mesh.estimate_cost
    connected_ids = (n for n in tablet_ids if n == context.node_id or get_cost(n) < math.inf)
    return next(connected_ids, tablet_ids[0])
