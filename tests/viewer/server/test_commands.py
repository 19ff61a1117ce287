"""The page as `tilemesh view` and `tilemesh run` serve it."""

import re
import signal
import subprocess
from contextlib import contextmanager

import httpx
import pytest

from testbed.browser import (
    LANDSCAPE,
    PORTRAIT,
    TILEMESH,
    TabletPage,
    is_serving,
    serve_finished_run,
    wait_until,
)
from testbed.viewer.swarm import SCENARIO
from tilemesh.viewer.endpoint import create_endpoint

MIN_TARGET_PX = 48


@pytest.fixture(scope="module")
def finished_run_url(browser, recorded_run):
    with serve_finished_run(recorded_run) as url:
        yield url


def test_time_slider_shows_the_map_of_that_time(browser, finished_run_url):
    tablet = TabletPage(browser, finished_run_url)
    tablet.load_page()
    final_area = wait_until(lambda: tablet.read_state("state.progress?.[0].mapped_area_m2"))
    tablet.page.get_by_label("Mission time").fill("0")
    tablet.wait_for_state(
        "state.progress?.[0].mapped_area_m2 === 0 && !state.plan.spaces.some(Boolean)"
    )
    assert tablet.page.inner_text("#clock") == "0:00"
    tablet.page.get_by_label("Mission time").press("End")
    tablet.wait_for_state(f"state.progress?.[0].mapped_area_m2 === {final_area}")
    assert tablet.problems == []


def test_plan_belongs_to_the_time_shown_while_the_status_is_delayed(browser, finished_run_url):
    tablet = TabletPage(browser, finished_run_url)
    tablet.load_page()
    tablet.page.route("**/api/status?*", lambda route: route.abort())
    tablet.page.get_by_label("Mission time").fill("0")
    tablet.select_floor(1)
    assert tablet.read_state("state.plan.t") == tablet.read_state("state.status.t") > 0


@pytest.mark.parametrize("viewport", [LANDSCAPE, PORTRAIT], ids=["landscape", "portrait"])
def test_controls_are_large_and_on_screen(browser, finished_run_url, viewport):
    tablet = TabletPage(browser, finished_run_url, viewport)
    tablet.load_page()
    for name in ("Route", "Markers", "Export", "3D"):
        tablet.press_button(name)
        boxes = tablet.page.locator("button:visible, input:visible").evaluate_all(
            "elements => elements.map((element) => element.getBoundingClientRect().toJSON())"
        )
        assert min(min(box["width"], box["height"]) for box in boxes) >= MIN_TARGET_PX
        assert max(box["right"] for box in boxes) <= viewport["width"]


def test_open_page_treats_a_simulation_of_the_same_seed_as_a_new_mission(browser, tmp_path):
    (tmp_path / "scenario.toml").write_text(SCENARIO.format(duration_s=1200))
    endpoint = create_endpoint()

    @contextmanager
    def simulate_mission(name, speed):
        options = ["--output", name, "--port", str(endpoint.port), "--speed", str(speed)]
        command = [*TILEMESH, "simulate", "scenario.toml", *options]
        with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.DEVNULL) as process:
            try:
                yield
            finally:
                process.kill()
        wait_until(lambda: not is_serving(endpoint.url))

    with simulate_mission("first", speed=5):
        tablet = TabletPage(browser, endpoint.url)
        tablet.load_page()
        tablet.wait_for_state("state.status.tile_versions.some(Boolean)")
    with simulate_mission("second", speed=0.01):
        tablet.page.wait_for_event("load")
        tablet.wait_for_state("state.isConnected && state.plan")
        assert tablet.read_state("state.rolledBackTileCount") == 0
        assert not any(tablet.read_state("state.status.tile_versions"))


def test_finished_runs_of_one_seed_have_different_mission_ids(finished_run_url, run_directory):
    def read_mission_id(url):
        return httpx.get(f"{url}api/layout", timeout=None, trust_env=False).json()["mission_id"]

    with serve_finished_run(run_directory) as url:
        assert read_mission_id(url) != read_mission_id(finished_run_url)


def test_real_tablet_process_serves_the_page_and_no_server_outlives_it(browser, tmp_path):
    (tmp_path / "scenario.toml").write_text(SCENARIO.format(duration_s=1200))
    log_path = tmp_path / "output.txt"
    command = [*TILEMESH, "run", "scenario.toml", "--output", "run", "--speed", "3"]
    with log_path.open("w") as log, subprocess.Popen(command, cwd=tmp_path, stdout=log) as process:
        try:
            url = wait_until(lambda: re.search(r"http://127.0.0.1:\d+/", log_path.read_text()))[0]
            tablet = TabletPage(browser, url)
            tablet.load_page()
            tablet.wait_for_state("state.status.is_receiving && state.plan.spaces.includes(1)")
        finally:
            process.send_signal(signal.SIGKILL)
    wait_until(lambda: not is_serving(url))
    tablet.wait_for_state("!state.isConnected")
