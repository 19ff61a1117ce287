"""The page as `tilemesh view` and `tilemesh run` serve it."""

import re
import signal
import subprocess

import pytest

from tests.viewer.browser import (
    LANDSCAPE,
    PORTRAIT,
    TILEMESH,
    TabletPage,
    is_serving,
    serve_finished_run,
    wait_until,
)
from tests.viewer.swarm import SCENARIO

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
