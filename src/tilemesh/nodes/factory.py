"""Creates the node and the initial disk for a node id."""

from tilemesh.nodes.replica.node import Replica
from tilemesh.nodes.scout.node import Scout
from tilemesh.nodes.tablet.map_writer import MapWriter
from tilemesh.nodes.tablet.node import Tablet, create_map_layout
from tilemesh.protocol.hardware import Disk, Node, Platform
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.storage.store import initialize_disk


def create_node(node_id: int, plan: MissionPlan, platform: Platform, now: float) -> Node:
    role = plan.get_role(node_id)
    if role == "tablet":
        return Tablet(plan, platform, now)
    return (Replica if role == "replica" else Scout)(node_id, plan, platform, now)


def initialize_node_disk(node_id: int, plan: MissionPlan, disk: Disk) -> None:
    """Prepare the disk of a replica or of the tablet before launch."""
    if plan.get_role(node_id) == "tablet":
        MapWriter(disk, create_map_layout(plan))
    else:
        initialize_disk(disk, node_id, plan)
