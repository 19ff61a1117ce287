"""Creates the node and the initial disk for a node id."""

from tilemesh.nodes.navigation.planned_scout import PlannedScout
from tilemesh.nodes.navigation.roles import ExploringReplica, ExploringScout, ExploringTablet
from tilemesh.nodes.replica.node import Replica
from tilemesh.nodes.tablet.map_writer import MapWriter
from tilemesh.nodes.tablet.node import Tablet, create_map_layout
from tilemesh.protocol.hardware import Disk, Node, Platform
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.storage.store import initialize_disk
from tilemesh.replication.witness import initialize_witness


def create_node(node_id: int, plan: MissionPlan, platform: Platform, now: float) -> Node:
    role = plan.get_role(node_id)
    explores = plan.navigation.mode == "explore"
    if role == "tablet":
        return (ExploringTablet if explores else Tablet)(plan, platform, now, node_id)
    if role == "replica":
        return (ExploringReplica if explores else Replica)(node_id, plan, platform, now)
    return (ExploringScout if explores else PlannedScout)(node_id, plan, platform, now)


def initialize_node_disk(node_id: int, plan: MissionPlan, disk: Disk) -> None:
    """Prepare the disk of a replica or of the tablet before launch."""
    if plan.get_role(node_id) == "tablet":
        MapWriter(disk, create_map_layout(plan, node_id))
        initialize_witness(disk, node_id, plan)
    else:
        initialize_disk(disk, node_id, plan)
