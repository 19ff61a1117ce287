"""The plan by which a joined sortie's scouts fly: as a team of their own, from their entrance.

The mesh, the shards and the writes use the plan of the sortie that they have joined.
"""

from collections.abc import Sequence
from typing import Any

import msgspec

from tilemesh.protocol.mission import MissionPlan


class TeamPlan(MissionPlan, frozen=True, kw_only=True):
    """Ids are those of the mesh. All below the team's own count as replicas: they take no area."""

    mesh_plan: MissionPlan

    @property
    def tablet_ids(self) -> Sequence[int]:
        return self.mesh_plan.tablet_ids

    def get_launch_time_s(self, node_id: int) -> float:
        return self.mesh_plan.get_launch_time_s(node_id)

    def get_radio_end_s(self, node_id: int) -> float:
        return self.mesh_plan.get_radio_end_s(node_id)


def select_team_plan(plan: MissionPlan, node_id: int) -> MissionPlan:
    """Return `plan` itself, unless the node has joined its sortie."""
    joined, own_id = plan.locate_node(node_id)
    if joined is None:
        return plan
    id_offset = node_id - own_id
    start_s = joined.sortie.launch_s - id_offset * plan.navigation.launch_interval_s
    fields: dict[str, Any] = msgspec.structs.asdict(plan) | {
        "entrance": joined.entrance,
        "replica_count": id_offset + joined.replica_count,
        "drone_count": id_offset + joined.drone_count,
        "sortie": msgspec.structs.replace(joined.sortie, start_s=start_s),
        "joined": (),
    }
    return TeamPlan(**fields, mesh_plan=plan)
