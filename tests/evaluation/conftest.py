import pytest

from tilemesh.evaluation.ground_truth import GroundTruth
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.world import build_world

SMALL_BUILDING = [
    "building.floors=3",
    "building.width_m=20",
    "building.depth_m=16",
    "building.collapse=0.4",
    "swarm.drones=14",
    "sensor.width=32",
    "sensor.height=24",
]


@pytest.fixture(scope="session")
def truth():
    return GroundTruth(build_world(load_scenario("demo", SMALL_BUILDING)))
