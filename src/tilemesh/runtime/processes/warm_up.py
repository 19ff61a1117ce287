"""Loads compiled kernels and caches before node processes are forked, so that all share them."""

from tilemesh.model.scene_model import SceneModel
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.node_kernels import load_node_kernels
from tilemesh.world.motion.drone import Drone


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
