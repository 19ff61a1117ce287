import shutil

import pytest
from playwright.sync_api import expect

from testbed.browser import (
    CHROMIUM_PATH,
    TIMEOUT_S,
    TabletPage,
    launch_browser,
    serve_live_map,
)
from testbed.viewer.swarm import build_small_world
from tilemesh.runtime.simulator.simulator import simulate

expect.set_options(timeout=TIMEOUT_S * 1000)


@pytest.fixture(scope="session")
def recorded_run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("recorded")
    simulate(build_small_world(directory, duration_s=100), directory / "run")
    return directory / "run"


def copy_tablet_files(source, destination):
    shutil.copytree(source / "nodes" / "tablet", destination / "nodes" / "tablet")
    for name in ("plan.json", "scenario.json"):
        shutil.copy(source / name, destination)
    return destination


@pytest.fixture
def run_directory(recorded_run, tmp_path):
    """A private copy of the tablet's part of a finished run."""
    return copy_tablet_files(recorded_run, tmp_path / "run")


@pytest.fixture(scope="module")
def live_url(recorded_run, tmp_path_factory):
    """The final map of the recorded run, served as a live mission whose clock is constant."""
    run_directory = copy_tablet_files(recorded_run, tmp_path_factory.mktemp("live"))
    with serve_live_map(run_directory) as (_, url):
        yield url


@pytest.fixture
def open_page(browser):
    """Opens a loaded page in a new browser profile, and checks it for errors after the test."""
    tablets = []

    def open_tablet(*arguments):
        tablets.append(TabletPage(browser, *arguments))
        tablets[-1].load_page()
        return tablets[-1]

    yield open_tablet
    for tablet in tablets:
        tablet.context.close()
        assert tablet.problems == []


@pytest.fixture
def tablet(open_page, swarm):
    """The page of the `swarm` that a test module defines."""
    return open_page(swarm.endpoint.url)


@pytest.fixture(scope="module")
def browser():
    if CHROMIUM_PATH is None:
        pytest.skip("browser tests need chromium on PATH")
    with launch_browser() as browser:
        yield browser
