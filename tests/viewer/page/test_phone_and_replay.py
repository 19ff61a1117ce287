"""The page on a phone, without a connection, at the end of a mission, and in a replay."""

import numpy as np
import pytest
from playwright.sync_api import expect

from testbed.browser import (
    PHONE_LANDSCAPE,
    PHONE_PORTRAIT,
    serve_finished_run,
    serve_live_map,
    wait_until,
)

DOUBLE_TAP_MS = 500


@pytest.mark.parametrize(("width", "height"), [(1024, 690), (844, 390), (568, 320), (320, 568)])
def test_each_of_twelve_floors_can_be_selected_beside_a_usable_map(
    open_page, live_url, width, height
):
    tablet = open_page(live_url, {"width": width, "height": height})
    layout, progress = tablet.fetch_json("layout"), tablet.fetch_json("progress")
    layout["floors"] *= 6
    tablet.page.route("**/api/layout?*", lambda route: route.fulfill(json=layout))
    tablet.page.route("**/api/progress?*", lambda route: route.fulfill(json=6 * progress))
    tablet.load_page()
    for floor in (11, 0, 4):
        tablet.page.tap(f"#floor-{floor}")
        assert tablet.read_state("state.floor") == floor
        expect(tablet.page.locator(f"#floor-{floor}")).to_be_in_viewport(ratio=0.9)
        tablet.page.wait_for_timeout(DOUBLE_TAP_MS)
    tablet.select_floor(0)
    tablet.press_button("Route")
    tablet.tap_position((10, 3, 0))
    expect(tablet.page.locator("#tool-panel h2")).to_be_in_viewport(ratio=0.99)
    assert tablet.page.locator("#stage").bounding_box()["height"] >= 200
    if min(width, height) < 600:
        tablet.press_button("Map")
        box = tablet.page.locator("#stage").bounding_box()
        assert box["width"] * box["height"] > 0.55 * width * height


def test_photo_of_each_loaded_floor_stays_available_offline(open_page, live_url):
    tablet = open_page(live_url)
    tablet.press_button("Photo")

    def capture_photo(floor):
        tablet.select_floor(floor)
        x, y = map(int, tablet.get_screen_point((10, 8, 0)))
        return tablet.capture_map()[y - 100 : y + 100, x - 100 : x + 100]

    def count_colors(floor):
        return len(np.unique(capture_photo(floor).reshape(-1, 3), axis=0))

    wait_until(lambda: count_colors(0) > 300 and count_colors(1) > 300)
    tablet.context.set_offline(True)
    tablet.wait_for_state("!state.isConnected")
    wait_until(lambda: count_colors(0) > 300)


@pytest.mark.parametrize("viewport", [PHONE_PORTRAIT, PHONE_LANDSCAPE], ids=str)
def test_phone_shows_the_plan_the_clock_and_every_tool(open_page, live_url, viewport):
    tablet = open_page(live_url, viewport)
    assert tablet.get_screen_point((20, 0, 0))[0] - tablet.get_screen_point((0, 0, 0))[0] > 230
    for element in tablet.page.locator("#clock, header button, #tool-choice button").all():
        expect(element).to_be_in_viewport(ratio=0.99)
    tablet.press_button("Markers")
    tablet.tap_position((5, 8, 0))
    expect(tablet.page.get_by_role("button", name="Save")).to_be_in_viewport(ratio=0.9)
    tablet.press_button("Export")
    with tablet.page.expect_download():
        tablet.page.get_by_role("button", name="ROS").tap()


def test_loaded_floors_stay_available_offline_and_errors_end_with_the_outage(open_page, live_url):
    tablet = open_page(live_url)
    spaces = tablet.read_state("[...state.plan.spaces]")
    tablet.context.set_offline(True)
    tablet.page.tap("#floor-1")
    expect(tablet.page.locator("#loading")).to_have_text("This floor has not been loaded.")
    tablet.select_floor(0)
    assert tablet.read_state("[...state.plan.spaces]") == spaces

    tablet.press_button("Export")
    tablet.page.get_by_role("button", name="ROS").tap()
    expect(tablet.page.locator("#notices")).to_contain_text("The export failed")
    tablet.context.set_offline(False)
    expect(tablet.page.locator("#notices")).not_to_contain_text("The export failed")


def test_page_holds_every_final_plan_after_the_mission_has_ended(open_page, run_directory):
    with serve_live_map(run_directory) as (viewer, url):
        tablet = open_page(url)
        tablet.wait_for_state("state.progress")
        viewer.stop(has_mission_ended=True)
    tablet.wait_for_state("!state.isConnected")
    expect(tablet.page.locator("#connection")).to_have_text("Mission ended")
    tablet.select_floor(1)
    assert tablet.read_state("state.plan.spaces.some(Boolean)")


def test_replay_follows_the_time_slider_and_keeps_it_across_a_reload(open_page, recorded_run):
    with serve_finished_run(recorded_run) as url:
        tablet = open_page(url)
        page, slider = tablet.page, tablet.page.get_by_label("Mission time")
        tablet.select_floor(1)
        routes = []
        page.route("**/api/status?at_s=*", lambda route: routes.append(route))
        slider.fill("30")
        wait_until(lambda: page.inner_text("#loading") == "Loading…" and routes)
        slider.fill("60")
        routes[0].continue_()
        expect(page.locator("#clock")).to_have_text("0:30")
        expect(page.locator("#time-value")).to_have_text("1:00")
        tablet.press_button("Export")
        with page.expect_download() as download:
            page.get_by_role("button", name="ROS").tap()
        assert download.value.suggested_filename == "map-60s.zip"

        page.unroute_all()
        tablet.load_page()
        assert tablet.read_state("[state.plan.floor, state.plan.t]") == [1, 60]
        expect(slider).to_have_value("60")
        assert int(slider.get_attribute("max")) > 90
