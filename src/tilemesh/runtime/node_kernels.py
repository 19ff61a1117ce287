"""The flight software's compiled kernels."""

from tilemesh.exploration.deployment import plan_first_claims
from tilemesh.exploration.warm_up import load_exploration_kernels
from tilemesh.localization.warm_up import load_localization_kernels
from tilemesh.model.warm_up import load_kernels
from tilemesh.protocol.mission import MissionPlan


def load_node_kernels(plan: MissionPlan) -> None:
    """Load the flight software's kernels, so that no node compiles in flight."""
    load_kernels()
    if plan.navigation.mode == "explore":
        load_exploration_kernels()
        plan_first_claims(plan)
    load_localization_kernels()
