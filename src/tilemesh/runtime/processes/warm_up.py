"""Loads compiled kernels and caches before node processes are forked, so that all share them."""

from tilemesh.exploration.deployment import plan_first_claims
from tilemesh.exploration.warm_up import load_exploration_kernels
from tilemesh.localization.warm_up import load_localization_kernels
from tilemesh.model.scene_model import SceneModel
from tilemesh.model.warm_up import load_kernels
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.runtime.mission import Mission
from tilemesh.world.motion.drone import Drone


def load_node_kernels(plan: MissionPlan) -> None:
    """Load the flight software's kernels, so that no node compiles in flight."""
    load_kernels()
    if plan.navigation.mode == "explore":
        load_exploration_kernels()
        plan_first_claims(plan)
    load_localization_kernels()


def warm_kernels(mission: Mission) -> None:
    world, plan = mission.world, mission.plan
    load_node_kernels(plan)
    SceneModel(plan.merge_rule)  # Imports the merge rule's entry point.
    plan_shards(plan)
    mission.air.load_kernels()
    scout = next((n for n in world.flight_plan.flights if len(world.get_frame_times(n))), None)
    if scout is not None:
        world.render_frame(scout, 0)
    Drone(world, 1).land(0.0)
