"""The operator restarts a stalled region from the page, over the mesh."""

from playwright.sync_api import expect

from testbed.browser import wait_until
from testbed.viewer.swarm import SteppedSwarm, build_small_world

FAULTS = """
[[faults]]
at_s = 25
kind = "destroy"
target = "replicas"
count = 3
"""


def test_page_names_the_stalled_region_and_its_loss_before_it_recovers(open_page, tmp_path):
    swarm = SteppedSwarm(build_small_world(tmp_path, 2000, FAULTS), tmp_path / "run")
    try:
        swarm.advance_to(80)
        tablet = open_page(swarm.endpoint.url)
        regions = tablet.fetch_json("stalled-regions")
        expect(tablet.page.locator("#stall-banner")).to_contain_text("Stalled: 5 regions on floor")
        tablet.press_button("Review…")
        banners = tablet.page.locator("#stalls > div")
        expect(banners).to_have_count(5)
        expect(banners.first).to_contain_text(f": floor {regions[0]['floors'][0]}, x ")
        unknown_url = f"{tablet.url}api/recoveries/{regions[0]['recovery_id'] ^ 1}"
        assert tablet.context.request.put(unknown_url).status == 409

        banners.first.get_by_role("button").tap()
        expect(banners.first).to_contain_text(f"on {regions[0]['survivor']}.")
        expect(banners.first).to_contain_text("will be lost")
        swarm.advance_to(90)
        assert len(tablet.fetch_json("stalled-regions")) == 5

        tablet.press_button("Accept the loss and recover")
        expect(banners.first).to_contain_text("Recovering")

        def has_recovered():
            swarm.advance_to(swarm.t + 1)
            return len(tablet.fetch_json("stalled-regions")) < 5

        wait_until(has_recovered)
        expect(tablet.page.locator("#stall-banner")).to_contain_text("Stalled: 4 regions")
        expect(banners.first).to_contain_text("No longer stalled")
        assert regions[0]["shard"] not in [r["shard"] for r in tablet.fetch_json("stalled-regions")]
    finally:
        swarm.stop()
