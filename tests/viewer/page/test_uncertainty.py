"""Position uncertainty and lost scouts, on the page in Chromium and in the PDF."""

import subprocess

import numpy as np
import pytest
from playwright.sync_api import expect

from testbed.browser import serve_live_map
from testbed.localization.flights import displace_scout
from testbed.viewer.status_overrides import override_status
from testbed.viewer.swarm import build_small_world
from tilemesh.runtime.simulator.simulator import simulate
from tilemesh.viewer.exports import export_map


@pytest.fixture(scope="module")
def drifted_run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("drifted")
    world = build_small_world(directory, 60, "pose_drift_m = 0.03")
    displace_scout(world, 11, 35, yaw_rad=0.7)
    simulate(world, directory / "run")
    return directory / "run"


def measure_green_share(tablet):
    """Return the share of the tiles of floor 0 whose colour is that of the best band."""
    tablet.press_button("Accuracy", "View")
    expect(tablet.page.locator("#legend")).to_contain_text("Within 0.15 m")
    image = tablet.capture_map()
    points = [tablet.get_screen_point((4 * x + 1, 4 * y + 1)) for x, y in np.ndindex(5, 4)]
    return np.mean([image[int(y), int(x)].argmax() == 1 for x, y in points])


def test_map_from_exact_poses_has_no_warning(open_page, live_url):
    tablet = open_page(live_url)
    assert measure_green_share(tablet) > 0.8
    expect(tablet.page.locator("#notices .drift")).to_have_count(0)


def test_page_shows_the_uncertainty_and_the_lost_scout(open_page, drifted_run):
    with serve_live_map(drifted_run) as (_, url):
        tablet = open_page(url)
        uncertainties_m = tablet.fetch_json("status")["tile_uncertainties_m"]
        expect(tablet.page.locator("#notices")).to_contain_text(
            f"off by {max(uncertainties_m):g} m"
        )
        assert measure_green_share(tablet) < 0.5
        tablet.tap_position((2, 2))
        expect(tablet.page.locator("#tool-panel")).to_contain_text(f"±{uncertainties_m[0]:g} m")
        expect(tablet.page.locator("#roster-summary")).to_contain_text("1 lost")
        tablet.page.tap("#roster-summary")
        expect(tablet.page.locator("#tool-panel")).to_contain_text("not mapping: 1scout-011")


def test_pdf_shows_the_uncertainty_and_the_lost_scout(drifted_run, tmp_path):
    (path,) = export_map(drifted_run, tmp_path / "map.pdf")
    text = subprocess.check_output(["pdftotext", path, "-"], text=True)
    assert "and one in ten by more" in " ".join(text.split())
    assert "lost their position and are not mapping: 1" in text
    assert text.count("±") > 20


def test_page_tells_an_unverified_scout_from_a_lost_one(open_page, live_url):
    tablet = open_page(live_url)
    status = override_status(tablet)
    *others, unverified, lost = status["drones"]
    status["drones"] = [
        *others,
        {**unverified, "is_verified": False},
        {**lost, "is_verified": False, "is_lost": True},
    ]
    expect(tablet.page.locator("#roster-summary")).to_contain_text("1 lost, 1 unverified")
    tablet.page.tap("#roster-summary")
    panel = tablet.page.locator("#tool-panel")
    expect(panel).to_contain_text(f"Position lost, not mapping: 1{lost['name']}")
    expect(panel).to_contain_text(f"Position unverified, not mapping yet: 1{unverified['name']}")
    tablet.page.unroute_all(behavior="wait")


def test_plan_and_route_are_requested_again_once_an_error_radius_grows(open_page, live_url):
    tablet = open_page(live_url)
    status = override_status(tablet)
    tablet.press_button("Route")
    tablet.tap_position((10, 4, 0))
    tablet.wait_for_state("state.route?.points && state.plan")
    page = tablet.page
    with page.expect_request("**/api/floors/0/plan*"), page.expect_request("**/api/route*"):
        status["tile_uncertainties_m"][0] = 0.6
    page.unroute_all(behavior="ignoreErrors")
