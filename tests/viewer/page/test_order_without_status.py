"""A page that gets no status, as from a tablet with a failing disk, can still land the drones."""

from contextlib import closing

from testbed.browser import TabletPage


def test_page_without_a_status_offers_the_order_to_land(browser, live_url):
    def mark_as_exploring(route):
        route.fulfill(json=route.fetch().json() | {"is_exploring": True})

    tablet = TabletPage(browser, live_url)
    with closing(tablet.context):
        page = tablet.page
        page.route("**/api/layout*", mark_as_exploring)
        page.route(
            "**/api/status*", lambda route: route.fulfill(status=503, json={"detail": "EIO"})
        )
        page.goto(live_url)
        page.get_by_role("button", name="Land all…").press("Enter")
        with page.expect_request("**/api/flight-order*") as request:
            page.get_by_role("button", name="Land now").press("Enter")
        assert (request.value.method, request.value.post_data_json) == ("PUT", {"order": "land"})
        assert not tablet.problems
