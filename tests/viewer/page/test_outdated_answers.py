"""Answers on the page that a later event has made wrong."""

import pytest
from playwright.sync_api import expect

from testbed.browser import wait_until
from testbed.viewer.status_overrides import override_status

HAZARD = {"id": 1, "t": 1, "floor": 0, "position": [6, 4, 0], "kind": "hazard", "text": ""}


def test_route_whose_request_is_lost_is_flagged_and_requested_after_the_outage(open_page, live_url):
    tablet, lost_requests = open_page(live_url), []
    status = override_status(tablet)
    tablet.press_button("Route")
    tablet.tap_position((10, 4, 0))
    tablet.wait_for_state("state.route?.points")
    tablet.page.route("**/api/route*", lambda route: lost_requests.append(route))
    status["markers"] = [HAZARD]
    wait_until(lambda: tablet.read_state("true") and lost_requests)
    card_text = tablet.page.locator("#tool-panel .card").inner_text()
    tablet.page.route("**/api/status*", lambda route: route.abort())
    tablet.wait_for_state("!state.isConnected")
    with tablet.page.expect_request("**/api/status*"):
        pass
    failure = lost_requests[0].request.failure
    tablet.page.unroute_all(behavior="ignoreErrors")
    assert ("hazard has changed" in card_text, failure) == (True, "net::ERR_ABORTED")


def test_route_is_flagged_once_a_tile_beside_it_is_newer(open_page, live_url):
    tablet = open_page(live_url)
    status, card = override_status(tablet), tablet.page.locator("#tool-panel .card")
    tablet.press_button("Route")
    tablet.tap_position((10, 4, 0))
    tablet.wait_for_state("state.route?.points")
    first_text = card.inner_text()
    status["tile_versions"][tablet.read_state("state.route.nearby_tiles[0]")] += 1
    expect(card).to_contain_text("The map has changed along this route")
    expect(card).to_contain_text("Rechecking route: ")
    tablet.page.unroute_all(behavior="ignoreErrors")
    assert "has changed along" not in first_text


@pytest.mark.parametrize(("area_m2", "is_announced"), [(31, False), (33, True)])
def test_growth_of_a_dismissed_change_is_announced(open_page, live_url, area_m2, is_announced):
    tablet = open_page(live_url)
    status = override_status(tablet)
    change = {"minimum": [1, 1], "maximum": [7, 6], "area_m2": 30, "t": 50, "floor": 0}
    change |= {"tiles": [0], "versions": [1]}
    tablet.page.route("**/api/changes*", lambda route: route.fulfill(json=[change]))
    status["tile_sequences"][0] += 1
    tablet.page.tap("#change-dismiss")
    expect(tablet.page.locator("#change-banner")).to_be_hidden()
    change["area_m2"] = area_m2
    status["tile_sequences"][0] += 1
    tablet.wait_for_state(f"state.changes[0].area_m2 === {area_m2}")
    is_visible = tablet.page.locator("#change-banner").is_visible()
    tablet.page.unroute_all(behavior="wait")
    assert is_visible == is_announced


@pytest.mark.parametrize(
    "fields", [{"minimum": [4, 4], "maximum": [6, 6]}, {"z_m": 0}], ids=["within", "below"]
)
def test_dismissal_hides_no_other_change_in_its_box(open_page, live_url, fields):
    tablet = open_page(live_url)
    status = override_status(tablet)
    change = {"minimum": [1, 1], "maximum": [7, 6], "area_m2": 9, "t": 50, "floor": 0, "z_m": 2.5}
    changes = [change | {"tiles": [0], "versions": [1]}]
    tablet.page.route("**/api/changes*", lambda route: route.fulfill(json=changes))
    status["tile_sequences"][0] += 1
    tablet.page.tap("#change-dismiss")
    changes.insert(0, changes[0] | fields | {"area_m2": 4, "t": 90})
    status["tile_sequences"][0] += 1
    tablet.wait_for_state("state.changes.length === 2")
    banner = tablet.page.locator("#change-banner")
    text = banner.inner_text() if banner.is_visible() else ""
    tablet.page.unroute_all(behavior="wait")
    assert " 4 m²" in text.replace("\xa0", " ")


@pytest.mark.parametrize(("t", "is_announced"), [(50, False), (90, True)])
def test_dismissal_of_an_unlisted_change_hides_no_later_one(open_page, live_url, t, is_announced):
    tablet = open_page(live_url)
    status = override_status(tablet)
    change = {"minimum": [1, 1], "maximum": [7, 6], "area_m2": 9, "t": 50, "floor": 0, "z_m": 0}
    change |= {"tiles": [0], "versions": [1]}
    tablet.page.route("**/api/changes*", lambda route: route.fulfill(json=[change]))
    status["tile_sequences"][0] += 1
    tablet.page.tap("#change-dismiss")
    change |= {"minimum": [4, 4], "maximum": [6, 6], "area_m2": 4, "t": t}
    status["tile_sequences"][0] += 1
    tablet.wait_for_state("state.changes[0].area_m2 === 4")
    is_visible = tablet.page.locator("#change-banner").is_visible()
    tablet.page.unroute_all(behavior="wait")
    assert is_visible == is_announced


@pytest.mark.parametrize("is_wiped", [False, True])
def test_recovery_dialog_says_whether_the_shown_map_stays(open_page, live_url, is_wiped):
    tablet = open_page(live_url)
    status = override_status(tablet)
    region = {"shard": 0, "floors": [0], "minimum": [0, 0, 0], "maximum": [20, 16, 3]}
    region |= {"since_s": 1, "silent_members": [], "survivor": "replica-001", "recovery_id": 1}
    status["tile_versions"] = [version * (not is_wiped) for version in status["tile_versions"]]
    status["stalled_regions"] = [region | {"entry_count": 0, "lost_entry_count": 0}]
    tablet.page.tap("#stall-review")
    tablet.page.get_by_role("button", name="Recover…").dispatch_event("click")
    expect(dialog := tablet.page.locator("#stalls")).to_contain_text("Mapping continues")
    text = dialog.inner_text()
    tablet.page.unroute_all(behavior="wait")
    assert ("keeps what it shows" in text, "only on this page" in text) == (not is_wiped, is_wiped)


@pytest.mark.parametrize("other_state", [0, 1], ids=["current", "stale"])
def test_unlisted_region_is_not_called_healed_before_a_tile_is_current(
    open_page, live_url, other_state
):
    tablet = open_page(live_url)
    status = override_status(tablet)
    region = {"shard": 0, "floors": [0], "minimum": [0, 0, 0], "maximum": [20, 16, 3]}
    status["stalled_regions"] = [region | {"since_s": 1, "recovery_id": 1, "tiles": [0]}]
    status["tile_states"] = [1] + [other_state] * (len(status["tile_states"]) - 1)
    tablet.page.tap("#stall-review")
    tablet.page.route("**/api/status*", abort_request := lambda route: route.abort())
    tablet.wait_for_state("!state.isConnected")
    status["stalled_regions"] = []
    tablet.page.unroute("**/api/status*", abort_request)
    tablet.wait_for_state("!state.status.stalled_regions.length")
    text = tablet.page.locator("#stalls").inner_text()
    status["tile_states"] = [0] * len(status["tile_states"])
    expect(tablet.page.locator("#stalls")).to_contain_text("No longer stalled")
    tablet.page.unroute_all(behavior="wait")
    assert "Waiting for its replicas" in text


def test_edit_of_a_marker_that_a_wipe_has_taken_can_be_saved_as_new(open_page, live_url):
    tablet = open_page(live_url)
    status = override_status(tablet)
    status["markers"] = [HAZARD | {"id": 99, "number": 99, "revision": 1}]
    tablet.press_button("Markers")
    tablet.page.get_by_role("button", name="Hazard 99").tap()
    tablet.page.get_by_label("Note", exact=True).fill("gas leak")
    status["markers"] = []
    tablet.wait_for_state("!state.status.markers.length")
    tablet.page.get_by_role("button", name="Save", exact=True).dispatch_event("click")
    tablet.wait_for_state("state.error")
    assert "Save again" in tablet.read_state("state.error")
    tablet.page.get_by_role("button", name="Save", exact=True).dispatch_event("click")
    wait_until(lambda: [marker["text"] for marker in tablet.fetch_json("markers")] == ["gas leak"])
    tablet.page.unroute_all(behavior="wait")


def test_two_banners_leave_room_for_a_notice_on_a_phone(open_page, live_url):
    tablet = open_page(live_url, {"width": 844, "height": 390})
    tablet.press_button("3D")
    status = override_status(tablet)
    box = {"minimum": [1, 1, 0], "maximum": [7, 6, 3], "tiles": [0], "versions": [1]}
    changes = [box | {"area_m2": 30, "t": 50, "floor": 0}]
    tablet.page.route("**/api/changes*", lambda route: route.fulfill(json=changes))
    status["tile_sequences"][0] += 1
    status.update(can_save=False, stalled_regions=[box | {"shard": 0, "floors": [0], "since_s": 1}])
    tablet.wait_for_state("state.changes.length && !state.status.can_save")
    height_px = tablet.page.locator("#notices").evaluate("element => element.clientHeight")
    tablet.page.unroute_all(behavior="wait")
    assert height_px >= 20


def test_plan_follows_a_new_version_whose_sequence_a_wiped_tablet_used_again(open_page, live_url):
    tablet = open_page(live_url)
    status = override_status(tablet)
    tablet.page.route("**/api/floors/0/plan*", lambda route: route.abort())
    status["tile_versions"][0] += 1
    tablet.wait_for_state(f"state.status.tile_versions[0] === {status['tile_versions'][0]}")
    is_current = tablet.read_state("isPlanCurrent(state.plan)")
    tablet.page.unroute_all(behavior="wait")
    assert not is_current
