"""A small generated building."""

from tilemesh.scenario.loader import load_scenario
from tilemesh.world.world import build_world

SMALL = [
    "building={floors=2, width_m=12, depth_m=14}",
    "swarm.drones=10",
    "sensor={width=8, height=6}",
    "duration_s=60",
]


def build_small_world(*overrides):
    return build_world(load_scenario("demo", [*SMALL, *overrides]))
