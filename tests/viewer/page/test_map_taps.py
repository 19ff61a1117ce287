"""A tap on the map reaches nothing else."""

from urllib.parse import parse_qs, urlsplit

import pytest

from testbed.browser import wait_until


@pytest.mark.parametrize(("width", "height"), [(844, 390), (390, 844)])
def test_tap_that_restores_the_panel_clicks_nothing_in_it(open_page, live_url, width, height):
    tablet = open_page(live_url, {"width": width, "height": height})
    tablet.press_button("Route")
    tablet.page.evaluate(
        "window.clicks = []; addEventListener('click', (e) => clicks.push(e.target.id), true)"
    )
    for position in ((1, 1, 0), (19, 1, 0), (1, 15, 0), (19, 15, 0)):
        tablet.press_button("Map")
        tablet.wait_for_state("state.isExpanded")
        tablet.press_button("Fit")
        tablet.tap_position(position)
        tablet.wait_for_state("!state.isExpanded")
    assert set(tablet.page.evaluate("clicks")) <= {"expand", "zoom-fit", "overlay"}


@pytest.mark.parametrize("is_isolated", ["true", "false"])
def test_tap_in_3d_on_a_sunken_deck_is_on_the_floor_of_its_plan(open_page, live_url, is_isolated):
    def list_deck_floors():
        positions = [[x, y, level_m] for x in (4, 10, 16) for y in (4, 8, 12)]
        points = tablet.read_state(f"{positions}.map((p) => view.pickPoint(view.projectPoint(p)))")
        return {p["floor"] for p in points if p and abs(p["position"][2] - level_m) < 0.5}

    tablet = open_page(live_url)
    tablet.select_floor(1)
    level_m = tablet.read_state("state.layout.floors[1].level_m")
    tablet.read_state(
        f"(state.isIsolated = {is_isolated}, state.layout.floors[1].level_m += 1, "
        "state.plan.elevation_dm = state.plan.elevation_dm.map((value) => value - 10), 0)"
    )
    tablet.press_button("3D")
    wait_until(list_deck_floors)
    assert list_deck_floors() == {1}


def test_start_of_a_persons_route_stays_under_a_low_slab(open_page, live_url):
    tablet = open_page(live_url)
    tablet.press_button("Route")
    tablet.press_button("Move start")
    tablet.tap_position((4, 4, 0))
    with tablet.page.expect_request("**/api/route*") as request:
        tablet.tap_position((10, 4, 0))
    start_z = float(parse_qs(urlsplit(request.value.url).query)["start"][2])
    assert 0 < start_z - tablet.read_state("state.routeStart.position[2]") < 0.5
