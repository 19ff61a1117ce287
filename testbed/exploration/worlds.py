"""Small plans and worlds for exploring swarms."""

from functools import cache

from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.mission import MissionPlan
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.world import build_world


def create_plan(shape=(8, 8, 3), drone_count=20, replica_count=4):
    return MissionPlan(
        key=b"",
        grid=TileGrid((0, 0, 0), shape),
        floor_levels_m=tuple(range(0, 3 * shape[2], 3)),
        entrance=(2, 1, 1.25),
        drone_count=drone_count,
        replica_count=replica_count,
    )


def create_scenario(*overrides):
    settings = ["faults=[]", "building.width_m=16", "building.depth_m=16", "building.stairwells=1"]
    settings += ["swarm.drones=6", "swarm.replicas=3", "duration_s=1200"]
    return load_scenario("field-demo", [*settings, *overrides])


@cache
def create_world(*overrides):
    return build_world(create_scenario(*overrides))
