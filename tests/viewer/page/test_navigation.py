"""The Route and Measure tools in Chromium, against the true building."""

import re

import numpy as np
import pytest
from playwright.sync_api import expect

from testbed.browser import serve_finished_run, wait_until
from testbed.viewer.swarm import build_small_world
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.simulator.simulator import simulate
from tilemesh.world.raycast import RayCaster
from tilemesh.world.world import load_building


@pytest.fixture(scope="module")
def recorded_run(tmp_path_factory):
    """The shared run's 100 s leave part of the stairs unseen, and the ramp ends at a bridge."""
    directory = tmp_path_factory.mktemp("navigation")
    simulate(build_small_world(directory, duration_s=200), directory / "run")
    return directory / "run"


@pytest.fixture(scope="module")
def building(recorded_run):
    return load_building(RunDirectory(recorded_run).read_scenario())


@pytest.fixture
def tablet(open_page, live_url):
    tablet = open_page(live_url)
    tablet.select_floor(1)
    return tablet


def request_route(tablet, building):
    """Tap the landing of the upper floor, and return the tool's panel."""
    tablet.press_button("Route")
    tablet.tap_position((*building.landings[0][:2], 3))
    return tablet.page.locator("#tool-panel")


def read_length(panel, label):
    expect(panel).to_contain_text(label)
    return float(re.search(rf"{label}([\d.]+) m", panel.text_content())[1])


def test_each_width_up_to_the_stated_one_has_a_route(tablet, building):
    panel = request_route(tablet, building)
    expect(panel).to_contain_text("Viafloors 0")
    tablet.select_floor(0)
    tablet.tap_position((*building.landings[0][:2], 0))
    stated_width_m = read_length(panel, "Tightest spot")
    assert stated_width_m >= 1
    for width_m in np.arange(1, stated_width_m + 0.01, 0.5):
        tablet.press_button(f"{width_m:.1f} m", group="Width needed")
        assert read_length(panel, "Tightest spot") >= width_m


def test_route_avoids_a_new_hazard_or_says_that_it_cannot(tablet, building):
    panel = request_route(tablet, building)
    expect(panel).to_contain_text("Route: ")
    points = np.array(tablet.read_state("state.route.points"))
    requests, url = tablet.context.request, f"{tablet.url}api/markers"
    for is_avoidable, position in [(True, points[10]), (False, points[-1])]:
        body = {"floor": int(position[2] // 3), "position": position.tolist(), "kind": "hazard"}
        marker = requests.post(url, data={**body, "text": ""}).json()
        if is_avoidable:
            tablet.wait_for_state(
                "state.route.points.every(([x, y]) => "
                f"Math.hypot(x - {position[0]}, y - {position[1]}) >= 1.25)"
            )
        else:
            expected_text = f"No route avoids hazard {marker['number']}."
            expect(panel.locator(".bad")).to_contain_text(expected_text)
        requests.delete(f"{url}/{marker['id']}")
    expect(panel).not_to_contain_text("hazard")


def test_server_error_is_not_shown_as_no_route(tablet, building):
    tablet.page.route("**/api/route?*", lambda route: route.fulfill(status=500))
    panel = request_route(tablet, building)
    expect(panel).to_contain_text("The route request failed")
    expect(panel).not_to_contain_text("No route")
    tablet.page.unroute("**/api/route?*")
    expect(panel).to_contain_text("Route: ")


def test_hole_has_its_true_width_and_depth(tablet, building):
    hole = max(building.holes, key=lambda hole: hole.maximum_xy[0] - hole.minimum_xy[0])
    (x0, _), (x1, _) = hole.minimum_xy, hole.maximum_xy
    x, y = np.mean([hole.minimum_xy, hole.maximum_xy], axis=0) + 0.1
    panel = tablet.page.locator("#tool-panel")
    tablet.press_button("Measure")
    tablet.tap_position((x0 - 0.2, y, 3))
    tablet.tap_position((x1 + 0.2, y, 3))
    assert read_length(panel, "Horizontal") == pytest.approx(x1 - x0, abs=0.1)
    tablet.tap_position((x0 - 0.2, y, 3))
    tablet.tap_position((x, y, 3))
    depth_m = RayCaster(building).cast((x, y, 3.15), (0, 0, -1))[0][0]
    assert depth_m > 1
    assert read_length(panel, "Vertical") == pytest.approx(depth_m, abs=0.2)


def test_failed_measurement_shows_no_figure(tablet):
    tablet.page.route("**/api/measurement?*", lambda route: route.fulfill(status=500))
    tablet.page.evaluate(
        """() => {
            window.drawnTexts = [];
            const context = document.getElementById("overlay").getContext("2d");
            context.fillText = (text) => window.drawnTexts.push(text);
        }"""
    )
    tablet.press_button("Measure")
    tablet.tap_position((9, 3, 3))
    tablet.tap_position((12, 7, 3))
    panel = tablet.page.locator("#tool-panel")
    expect(panel).to_contain_text("Measuring failed")
    expect(panel).not_to_contain_text("Distance")
    tablet.page.evaluate("new Promise(requestAnimationFrame)")
    assert "5.0 m" not in tablet.page.evaluate("drawnTexts")
    tablet.page.unroute_all()
    tablet.tap_position((9, 3, 3))
    tablet.tap_position((12, 7, 3))
    wait_until(lambda: tablet.page.evaluate("drawnTexts.some((text) => /^5.. m$/.test(text))"))


def test_route_in_3d_ends_on_the_tapped_surface_and_survives_a_reload(tablet, building):
    tablet.press_button("3D")
    tablet.press_button("Route")
    tablet.wait_for_state("state.pendingSurfaceCount === 0")
    position = [*map(float, building.landings[0][:2]), 3]
    tablet.wait_for_state(f"view.pickPoint(view.projectPoint({position}))")
    with tablet.page.expect_request(lambda request: "&z=" in request.url):
        tablet.tap_position(position)
    for _ in range(2):
        tablet.wait_for_state("state.route?.points.length")
        end, target = tablet.read_state("[state.route.points.at(-1), state.routeTarget.position]")
        assert end[2] == pytest.approx(target[2], abs=0.6)
        tablet.load_page()


def test_time_slider_clears_a_measurement(open_page, run_directory):
    with serve_finished_run(run_directory) as url:
        tablet = open_page(url)
        tablet.press_button("Measure")
        tablet.tap_position((9, 3, 0))
        tablet.tap_position((12, 7, 0))
        panel = tablet.page.locator("#tool-panel")
        expect(panel).to_contain_text("Distance")
        tablet.page.locator("#time").fill("1")
        expect(panel).to_contain_text("Tap the first point")
