import shutil

import pytest

from testbed.evaluation.missions import DROPOUT, SMALL_BUILDING, TINY_MISSION
from tilemesh import api
from tilemesh.evaluation.scoring.ground_truth import GroundTruth
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.world import build_world


@pytest.fixture(scope="session")
def mission(tmp_path_factory):
    """A clean run with refusals, rebases, a dropout and a scout crash."""
    scenario = load_scenario("demo", TINY_MISSION + DROPOUT)
    return api.run_mission(scenario, tmp_path_factory.mktemp("mission"))


@pytest.fixture
def run_copy(mission, tmp_path):
    """A copy of `mission` that a test may damage."""
    return RunDirectory(shutil.copytree(mission.directory, tmp_path / "run"))


@pytest.fixture(scope="session")
def truth():
    return GroundTruth(build_world(load_scenario("demo", SMALL_BUILDING)))
