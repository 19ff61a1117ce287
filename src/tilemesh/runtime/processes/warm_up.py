"""Loads compiled kernels and caches before node processes are forked, so that all share them."""

from tilemesh.model.scene_model import SceneModel
from tilemesh.model.warm_up import load_kernels
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.world.world import World


def warm_kernels(world: World, plan: MissionPlan) -> None:
    load_kernels()
    SceneModel(plan.merge_rule)  # Imports the merge rule's entry point.
    plan_shards(plan)
    world.flight_plan.get_positions(0)
    scout = next((n for n in world.flight_plan.flights if len(world.get_frame_times(n))), None)
    if scout is not None:
        world.render_frame(scout, 0)
