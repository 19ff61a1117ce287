import shutil

import pytest

from tests.viewer.browser import CHROMIUM_PATH, launch_browser
from tests.viewer.swarm import build_small_world
from tilemesh.runtime.simulator.simulator import simulate


@pytest.fixture(scope="session")
def recorded_run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("recorded")
    simulate(build_small_world(directory, duration_s=100), directory / "run")
    return directory / "run"


@pytest.fixture
def run_directory(recorded_run, tmp_path):
    """A private copy of the tablet's part of a finished run."""
    shutil.copytree(recorded_run / "nodes" / "tablet", tmp_path / "run" / "nodes" / "tablet")
    shutil.copy(recorded_run / "plan.json", tmp_path / "run")
    return tmp_path / "run"


@pytest.fixture(scope="module")
def browser():
    if CHROMIUM_PATH is None:
        pytest.skip("browser tests need chromium on PATH")
    with launch_browser() as browser:
        yield browser
