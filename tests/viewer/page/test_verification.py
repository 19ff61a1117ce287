"""The verification of a route in Chromium, against an exploring swarm."""

import pytest
from playwright.sync_api import expect

from testbed.browser import PHONE_PORTRAIT, wait_until
from testbed.viewer.swarm import SteppedSwarm, advance_mission
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.world import build_world

OVERRIDES = ["building.floors=2", "building.width_m=20", "building.depth_m=16", "swarm.drones=12"]
TARGET = (10, 12, 0)
START_S = 25


@pytest.fixture
def swarm(browser, tmp_path):
    world = build_world(load_scenario("field-demo", OVERRIDES))
    swarm = SteppedSwarm(world, tmp_path / "run")
    yield swarm
    swarm.stop()


def record_labels(tablet):
    tablet.page.evaluate(
        """() => {
            window.drawnTexts = [];
            const context = document.getElementById("overlay").getContext("2d");
            context.fillText = (text) => window.drawnTexts.push(text);
        }"""
    )


def wait_for_label(tablet, label):
    wait_until(lambda: label in tablet.page.evaluate("drawnTexts"))


def advance_until_routed(swarm, tablet):
    """Fly to `START_S`, and on until the map has a route to `TARGET`. Return that time."""
    query = f"route?floor=0&x={TARGET[0]}&y={TARGET[1]}"
    advance_mission(swarm, tablet, START_S)
    while tablet.fetch_json(query)["reason"]:
        assert swarm.t < 2 * START_S, f"no route to {TARGET} at {swarm.t} s"
        advance_mission(swarm, tablet, swarm.t + 1)
    return swarm.t


def request_route(tablet):
    record_labels(tablet)
    tablet.press_button("Route")
    tablet.tap_position(TARGET)
    return tablet.page.locator("#tool-panel")


def test_one_tap_verifies_a_route_on_one_floor_within_60_s(swarm, tablet):
    start_s = advance_until_routed(swarm, tablet)
    panel = request_route(tablet)
    expect(panel).to_contain_text("Not verified for")
    wait_for_label(tablet, "Not verified")
    tablet.press_button("Send scouts to verify")
    expect(panel).to_contain_text("Requested at")
    region = tablet.fetch_json("priority-region")
    assert region["verifies_floor"]
    assert region["tiles"] == tablet.read_state("state.route.unverified_tiles")
    wait_until(lambda: swarm.priority_requests[0] == region["tiles"])
    advance_mission(swarm, tablet, start_s + 60)
    expect(panel).to_contain_text("Verified route")
    expect(tablet.page.locator("body")).to_contain_text("no search for people")
    position = tablet.read_state("state.route.points.at(-1)")
    tablet.press_button("Inspect")
    tablet.tap_position(position)
    expect(panel.locator("h2").first).to_have_text("Verified floor")
    x, y = tablet.get_screen_point(position)
    assert tablet.capture_map()[int(y), int(x)].tolist() == [255] * 3


def test_line_shows_a_hazard_on_a_phone(swarm, open_page):
    tablet = open_page(swarm.endpoint.url, PHONE_PORTRAIT)
    advance_until_routed(swarm, tablet)
    request_route(tablet)
    wait_for_label(tablet, "Target")
    marker = {"floor": 0, "position": TARGET, "kind": "hazard", "text": ""}
    tablet.context.request.post(f"{tablet.url}api/markers?timeout_s=0", data=marker)
    wait_for_label(tablet, "Target, past a hazard")
    wait_for_label(tablet, "Passes a hazard")


def test_segments_name_no_floor_to_which_the_route_does_not_lead(tablet):
    """The point at 2.6 m belongs to floor 0, and those around it to floor 1."""
    floors = tablet.page.evaluate(
        """async () => {
            const { splitSegments } = await import("/js/views/route_line.js");
            const points = [0, 1, 2.75, 2.6, 2.75, 3].map((z, x) => [x, 1, z]);
            return splitSegments(points).map((segment) => segment.floor);
        }"""
    )
    assert floors == [0, 1]


@pytest.mark.parametrize("tiles", [[], [-1], [10**6]])
def test_request_for_no_tile_of_the_grid_is_refused(tablet, tiles):
    url = f"{tablet.url}api/verification-request"
    assert tablet.context.request.put(url, data={"tiles": tiles}).status in (400, 422)


def test_card_says_what_may_not_fit_and_what_scouts_cannot_verify(swarm, tablet):
    def narrow_route(request):
        route = request.fetch().json()
        tightest = route["tightest"] | {"width_m": 0.25}
        stretch = {"first_index": 0, "last_index": 1, "length_m": 4}
        keys = {"is_verified": False, "unverified_stretches": [stretch], "unverifiable_m": 4}
        request.fulfill(json=route | keys | {"tightest": tightest, "unverified_tiles": [0]})

    advance_until_routed(swarm, tablet)
    tablet.page.route("**/api/route?*", narrow_route)
    tablet.context.request.put(f"{tablet.url}api/verification-request", data={"tiles": [0]})
    panel = request_route(tablet)
    expect(panel).to_contain_text("It may not fit: only 0.2 m of width")
    expect(panel).to_contain_text("which scouts seldom verify")
    expect(panel).to_contain_text("Requested at")
    expect(panel).not_to_contain_text("Send scouts")
