"""Each warning names its cause, on the page in Chromium and in the PDF's notes."""

import dataclasses

from msgspec.structs import replace
from playwright.sync_api import expect

from testbed.viewer.status_overrides import override_status
from tilemesh.nodes.tablet.store import ShardStall
from tilemesh.protocol.versions import replace_epoch
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.floor_warnings import list_floor_warnings
from tilemesh.viewer.tablet_map import TabletMap


def test_version_after_a_recovery_is_shown_with_its_epoch(open_page, live_url):
    tablet = open_page(live_url)
    tile = {**tablet.fetch_json("tiles/0"), "version": replace_epoch(26, 4)}
    tablet.page.route("**/api/tiles/0*", lambda route: route.fulfill(json=tile))
    tablet.tap_position((2, 2))
    expect(tablet.page.locator("#tool-panel")).to_contain_text("Version4.26")


def test_region_that_lost_to_a_concurrent_one_can_be_marked_again(open_page, live_url):
    tablet = open_page(live_url)
    status, panel = override_status(tablet), tablet.page.locator("#tool-panel")
    region = {"floor": 1, "minimum": [1, 1], "maximum": [7, 3], "tiles": [20, 21], "t": 10}
    status.update(overruled_regions=[region])
    expect(tablet.page.locator("#notices")).to_contain_text("has replaced a priority area")
    tablet.press_button("Priority")
    expect(panel).to_contain_text("Not in force: Priority on floor 1")
    tablet.page.route("**/api/priority-region*", lambda route: route.fulfill(json=region))
    with tablet.page.expect_request("**/api/priority-region*") as request:
        tablet.press_button("Mark it again")
    assert request.value.post_data_json == {"floor": 1, "corners": [[1, 1], [7, 3]]}
    tablet.page.unroute_all(behavior="wait")


def test_floor_that_is_older_than_its_tile_is_named_and_located(open_page, live_url):
    tablet = open_page(live_url)
    status, panel = override_status(tablet), tablet.page.locator("#tool-panel")
    squares = f"{1 << 63 | 1 << 10:x}"
    status.update(
        older_floor=[{"tile": 0, "floor": 0, "observed_s": 5, "area_m2": 0.5, "squares": squares}],
        tile_observed_s=[30] * len(status["tile_observed_s"]),
        priority_region={"floor": 0, "minimum": [1, 1], "maximum": [3, 3], "tiles": [0], "t": 10},
        priority_visit_s=30,
        priority_unseen_m2=0.5,
    )
    tablet.tap_position((2, 2))
    expect(panel).to_contain_text("Older floor0.5 m², observed at 0:05")
    tablet.press_button("Priority")
    expect(panel).to_contain_text("since 0:10, except for up to 0.5 m² of floor")
    script = """async (points) => (await import("./js/observation.js"))
        .listRouteTimes({ tiles: [0], points }, 0.25)"""
    times_s = [tablet.page.evaluate(script, [point]) for point in ([0.7, 1.2], [2, 2], [3.4, 3.4])]
    assert times_s == [[30, 5], [30], [30, 5]]
    tablet.page.unroute_all(behavior="wait")


def test_full_disks_are_not_shown_as_a_radio_outage_or_a_successful_visit(open_page, live_url):
    tablet = open_page(live_url)
    status, notices = override_status(tablet), tablet.page.locator("#notices")
    status.update(
        can_save=False,
        is_roster_complete=True,
        cut_off_floors=[1],
        stalled_floors=[1],
        cut_off_since_s=50,
        drones=[{**drone, "is_impaired": drone["is_replica"]} for drone in status["drones"]],
        priority_region={"floor": 0, "minimum": [1, 1], "maximum": [3, 3], "tiles": [0], "t": 10},
        priority_visit_s=None,
        tile_observed_s=[0] * len(status["tile_observed_s"]),
    )
    expect(notices).to_contain_text("No updates: floor 1.")
    expect(notices).to_contain_text("disks are full or failing")
    expect(notices).not_to_contain_text("contact")
    expect(tablet.page.locator("#floor-1")).to_contain_text("STALE")
    panel = tablet.page.locator("#tool-panel")
    tablet.tap_position((2, 2))
    expect(panel).to_contain_text("ObservedUnknown")
    tablet.press_button("Priority")
    expect(panel).to_contain_text("Nothing that a scout sees there can be saved.")
    tablet.page.tap("#roster-summary")
    expect(panel).to_contain_text("Disk failing: 5")
    expect(panel).to_contain_text("In contact: 6")
    tablet.page.unroute_all(behavior="wait")


def test_change_stays_if_the_tablet_forgets_it_and_goes_if_the_map_closes_it(open_page, live_url):
    tablet = open_page(live_url)
    status = override_status(tablet)
    box = {"minimum": [1, 1], "maximum": [3, 3], "area_m2": 4, "t": 50}
    changes = [
        {**box, "floor": floor, "tiles": [tile], "versions": [status["tile_versions"][tile]]}
        for floor, tile in enumerate([0, 20])
    ]
    tablet.page.route("**/api/changes*", lambda route: route.fulfill(json=changes))
    status["tile_sequences"][0] += 1
    tablet.wait_for_state("state.changes.length === 2")
    expect(tablet.page.locator("#change-banner")).not_to_contain_text("uncertain")
    changes.clear()
    status["tile_uncertainties_m"][20] = 0.6
    status["tile_sequences"][0] += 1
    status["tile_versions"][0] += 1
    expect(tablet.page.locator("#change-banner")).to_contain_text("Changed on floor 1:")
    expect(tablet.page.locator("#change-banner")).to_contain_text("Positions are uncertain")
    tablet.load_page()
    expect(tablet.page.locator("#change-banner")).to_be_visible()
    tablet.page.unroute_all(behavior="wait")


def test_printed_warnings_name_stalls_and_spent_batteries(run_directory):
    tablet_map = TabletMap(find_tablet_directory(run_directory))
    snapshot, shard = tablet_map.archive.read_snapshot(), tablet_map.layout.tile_shards[0]
    status = replace(
        snapshot.status,
        shard_contact_s=[10] * len(snapshot.status.shard_contact_s),
        stalls=[ShardStall(shard, 10, [], "replica-001", 5, True, 0, 1)],
        positions=[replace(report, flight_code=0) for report in snapshot.status.positions],
    )
    snapshot = dataclasses.replace(snapshot, status=status)
    text = " ".join(list_floor_warnings(tablet_map, snapshot, tablet_map.floors[0]))
    for expected in ("Stalled regions", "batteries are spent", "No updates"):
        assert expected in text
    assert "radio contact" not in text
