"""The operator restarts a stalled region from the page, over the mesh."""

from playwright.sync_api import expect

from testbed.browser import wait_until
from testbed.viewer.swarm import SteppedSwarm, build_small_world
from tilemesh.nodes.tablet.archiver import Archiver
from tilemesh.replication.admission import apply_gate
from tilemesh.replication.raft.leader import Leader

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


def test_page_moves_markers_whose_holders_are_lost_in_two_taps(open_page, tmp_path):
    swarm = SteppedSwarm(build_small_world(tmp_path, 2000, FAULTS), tmp_path / "run")
    try:
        swarm.advance_to(100)
        tablet = open_page(swarm.endpoint.url)
        banner = tablet.page.locator("#marker-stall-banner")
        expect(banner).to_contain_text("Markers cannot be saved")
        tablet.press_button("Move markers…")
        expect(banner).to_contain_text("will be missing")
        tablet.press_button("Accept and move")
        expect(banner).to_contain_text("Moving")

        def has_recovered():
            swarm.advance_to(swarm.t + 1)
            return tablet.fetch_json("status")["marker_recovery_id"] is None

        wait_until(has_recovered)
        swarm.advance_to(swarm.t + 60)
        assert tablet.fetch_json("status")["marker_recovery_id"] is None
        expect(banner).to_be_hidden()
    finally:
        swarm.stop()


def test_lone_survivor_stays_stalled_and_the_dialog_reopens_unarmed(open_page, tmp_path):
    faults = FAULTS.replace("count = 3", "count = 4")
    swarm = SteppedSwarm(build_small_world(tmp_path, 2000, faults), tmp_path / "run")
    try:
        swarm.advance_to(80)
        tablet = open_page(swarm.endpoint.url)
        row, problem = map(tablet.page.locator, ("#stalls > div:first-child", "#stall-problem"))
        tablet.press_button("Review…")
        row.get_by_role("button").tap()
        tablet.page.route("**/recoveries/*", lambda r: r.fulfill(status=409, json={"detail": "no"}))
        tablet.press_button("Accept the loss and recover")
        expect(problem).to_contain_text("Cannot recover")
        tablet.page.unroute_all(behavior="wait")
        tablet.page.tap("#stall-close")
        tablet.press_button("Review…")
        expect(problem).to_have_text("")
        expect(row.get_by_role("button")).to_have_text(["Recover…"])

        row.get_by_role("button").tap()
        tablet.press_button("Accept the loss and recover")
        expect(row).to_contain_text("Recovering")

        def has_leader():
            swarm.advance_to(swarm.t + 1)
            regions = tablet.fetch_json("stalled-regions")
            assert len(regions) == 5
            return regions[0]["cause"] != "no_leader"

        wait_until(has_leader)
        swarm.advance_to(swarm.t + 60)
        expect(row).to_contain_text("Nothing can be saved until a second replica is in range.")
        expect(tablet.page.locator("#stall-banner")).to_contain_text("Stalled: 5 regions")
    finally:
        swarm.stop()


def test_page_says_while_acknowledgements_are_withheld(open_page, tmp_path, monkeypatch):
    copy_floors = [0]
    monkeypatch.setattr(Leader, "list_copy_floors", lambda *_: copy_floors)
    monkeypatch.setattr(apply_gate, "is_spread", lambda *_: True)  # They gather after the apply.
    monkeypatch.setattr(Archiver, "record_withholding", lambda *_: None)  # It would end the notice.
    swarm = SteppedSwarm(build_small_world(tmp_path, 2000, ""), tmp_path / "run")
    try:
        swarm.advance_to(50)
        tablet = open_page(swarm.endpoint.url)
        status, notice = tablet.fetch_json("status"), tablet.page.locator("#notices .withheld")
        assert (status["withheld_floors"], status["stalled_regions"]) == ([0, 1], [])
        assert any(status["tile_versions"])
        expect(notice).to_contain_text("one collapse could destroy every saved copy")
        copy_floors.append(1)
        swarm.advance_to(70)
        expect(notice).to_have_count(0)
    finally:
        swarm.stop()
