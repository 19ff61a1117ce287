"""What the page shows and downloads while the tablet has older versions than the page."""

import base64

import pytest
from playwright.sync_api import expect

from testbed.viewer.status_overrides import override_status
from tilemesh.viewer.floor_plan import Space


def fill_plan(plan, space):
    plan["spaces"] = base64.b64encode(bytes([space]) * plan["width"] * plan["height"]).decode()


def record_higher_versions(tablet):
    tablet.page.evaluate(
        """async (versions) => (await import("/js/versions.js"))
            .recordVersions([...versions.keys()], versions.map((version) => version + 1))""",
        tablet.fetch_json("status")["tile_versions"],
    )


@pytest.mark.parametrize(
    ("shown_space", "served_space", "version_step", "expected_space"),
    [
        (Space.FREE, Space.HOLE, 1, Space.HOLE),
        (Space.FREE, Space.UNKNOWN, 1, Space.UNKNOWN),
        (Space.UNKNOWN, Space.HOLE, 1, Space.HOLE),
        (Space.HOLE, Space.FREE, 1, Space.HOLE),
        (Space.LOW, Space.FREE, 1, Space.LOW),
        (Space.FREE, Space.UNKNOWN, 0, Space.FREE),
    ],
)
def test_column_with_a_missing_and_a_newer_tile_shows_the_greater_hazard(
    open_page, live_url, shown_space, served_space, version_step, expected_space
):
    def serve_plan(space, versions):
        fill_plan(plan, space)
        plan.update(t=plan["t"] + 1, versions=versions)
        status["tile_sequences"][plan["tiles"][0]] += 1
        tablet.wait_for_state(f"state.plan.t === {plan['t']}")

    tablet = open_page(live_url)
    status, plan = override_status(tablet), tablet.fetch_json("floors/0/plan")
    tablet.page.route("**/api/floors/0/plan*", lambda route: route.fulfill(json=plan))
    width, depth, _ = tablet.read_state("state.layout.tile_shape")
    versions, column_count = plan["versions"], width * depth
    missing_versions = [0] * (len(versions) - column_count)
    assert any(versions[column_count:])
    serve_plan(shown_space, versions)
    serve_plan(Space.UNKNOWN, [0] * len(versions))
    serve_plan(served_space, [v + version_step for v in versions[:column_count]] + missing_versions)
    spaces = tablet.read_state("[...new Set(state.plan.spaces)]")
    tablet.page.unroute_all(behavior="wait")
    assert spaces == [expected_space]


@pytest.mark.parametrize(
    ("cached_space", "expected_space"), [(Space.FREE, Space.UNKNOWN), (Space.HOLE, Space.HOLE)]
)
def test_cached_plan_does_not_stand_for_a_lost_newer_version(
    open_page, live_url, cached_space, expected_space
):
    tablet = open_page(live_url)
    status, plan = override_status(tablet), tablet.fetch_json("floors/0/plan")
    tablet.page.route("**/api/floors/0/plan*", lambda route: route.fulfill(json=plan))
    fill_plan(plan, cached_space)
    for is_lost in (False, True):
        if is_lost:
            record_higher_versions(tablet)
        plan["t"] += 1
        status["tile_sequences"][plan["tiles"][0]] += 1
        tablet.wait_for_state(f"state.plan.t === {plan['t']}")
    spaces = tablet.read_state("[...new Set(state.plan.spaces)]")
    tablet.page.unroute_all(behavior="wait")
    assert spaces == [expected_space]


@pytest.mark.parametrize("scope", ["All floors", "This floor"])
def test_export_of_older_versions_is_refused(open_page, live_url, scope):
    tablet = open_page(live_url)
    record_higher_versions(tablet)
    tablet.press_button("Export")
    tablet.press_button(scope)
    button = tablet.page.get_by_role("button", name="Robot maps")
    button.tap()
    expect(button).to_be_enabled()
    assert "older data" in (tablet.read_state("state.error") or "")


def test_measurement_of_older_versions_is_refused(open_page, live_url):
    tablet = open_page(live_url)
    record_higher_versions(tablet)
    tablet.wait_for_state("state.rolledBackTileCount")
    tablet.press_button("Measure")
    for position in ((4, 4, 0), (10, 4, 0)):
        tablet.tap_position(position)
    tablet.wait_for_state("state.measurement[1]?.kind || state.measurement[1]?.error")
    assert "older data" in (tablet.read_state("state.measurement[1].error") or "")
