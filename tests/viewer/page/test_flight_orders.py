"""The operator lands and recalls the drones, on a phone and through the API."""

import httpx
from playwright.sync_api import expect

from testbed.browser import PHONE_PORTRAIT, is_serving, serve_finished_run, wait_until
from testbed.missions.incidents import SORTIE_OVERRIDES, list_sorties, load_incident
from testbed.viewer.swarm import SteppedSwarm
from tilemesh.world.world import build_world


def test_page_orders_withdraws_and_leaves_a_later_sortie_alone(open_page, tmp_path):
    overrides = *SORTIE_OVERRIDES, "swarm.radio_time_s=100", "duration_s=600"
    scenario = load_incident(*overrides, sorties=list_sorties([500], [0]))
    swarm = SteppedSwarm(build_world(scenario), tmp_path / "run", exchanges_registers=True)

    def fly_with_order(order, duration_s):
        """The node takes the order from the viewer's file while the mission pauses."""
        wait_until(lambda: (tablet.fetch_json("flight-order") or {}).get("order") == order)
        issued_s = tablet.fetch_json("flight-order")["issued_s"]
        wait_until(lambda: swarm.read_stored_order().issued_at == issued_s)
        swarm.advance_to(swarm.t + duration_s)

    try:
        swarm.advance_to(8)
        tablet = open_page(swarm.endpoint.url, PHONE_PORTRAIT)
        banner = tablet.page.locator("#order-banner")
        tablet.page.tap("#roster-summary")
        tablet.press_button("Land all…")
        tablet.page.get_by_role("button", name="Cancel").click()
        assert tablet.fetch_json("flight-order") is None
        for name in "Land all…", "Land now":
            tablet.page.get_by_role("button", name=name).press("Enter")
        expect(banner).to_contain_text("Ordered to land: 0 of 7 drones have confirmed")
        fly_with_order("land", 20)
        expect(banner).to_contain_text("7 of 7 drones have confirmed, 0 heard in flight")
        assert tablet.fetch_json("flight-order?at_s=5") is None

        for name in "Withdraw…", "Resume flights":
            tablet.page.get_by_role("button", name=name).press("Enter")
        fly_with_order("none", 14)
        expect(banner).to_be_hidden()
        assert tablet.fetch_json("flight-order")["flying_count"] > 0

        url = f"{swarm.endpoint.url}api/flight-order?timeout_s=0"
        assert (
            httpx.put(url, json={"order": "hover"}, timeout=None, trust_env=False).status_code
            == 422
        )
        assert (
            httpx.put(url, json={"order": "return"}, timeout=None, trust_env=False).status_code
            == 202
        )
        fly_with_order("return", 50)
        expect(banner).to_contain_text("Recalled: 7 of 7 drones have confirmed")

        tablet.page.goto("about:blank")
        swarm.advance_to(512)
        wait_until(lambda: is_serving(swarm.endpoint.url))
        status = tablet.fetch_json("status?accepts_rollback=true")
        assert status["flight_order"] is None
        assert sum(not drone["is_landed"] for drone in status["drones"]) >= 2
    finally:
        swarm.stop()


def test_planned_flights_take_no_order(live_url):
    wait_until(lambda: is_serving(live_url))
    response = httpx.put(
        f"{live_url}api/flight-order", json={"order": "land"}, timeout=None, trust_env=False
    )
    assert (response.status_code, "autopilots" in response.json()["detail"]) == (409, True)


def test_finished_run_takes_no_order(run_directory):
    with serve_finished_run(run_directory) as url:
        response = httpx.put(
            f"{url}api/flight-order", json={"order": "land"}, timeout=None, trust_env=False
        )
        assert (response.status_code, "finished" in response.json()["detail"]) == (409, True)
