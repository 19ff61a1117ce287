"""Warnings that end too early, never end, or name a wrong cause."""

from msgspec.structs import replace
from playwright.sync_api import expect

from testbed.viewer.freshness import read_status
from testbed.viewer.status_overrides import override_status
from tilemesh.nodes.feed_messages import FeedViews
from tilemesh.protocol.hardware import FlightPhase
from tilemesh.protocol.mission import TABLET_ID


def test_floor_behind_a_hovering_relay_is_heard(start_swarm):
    swarm = start_swarm("building.floors=4", "radio.slab_penalty_m=22", "duration_s=80")
    for replica in map(swarm.get_node, swarm.replica_ids):
        state = replica._context.platform.get_flight_state()._replace(phase=FlightPhase.FLYING)
        replica._context.platform.get_flight_state = lambda state=state: state
    swarm.run_for(70)
    assert read_status(swarm)["unheard_floors"] == []


def shift(times, skew_s):
    return tuple(t and t + skew_s for t in times)


def test_time_in_the_future_does_not_look_fresh_after_a_wipe(start_swarm):
    skew_s = 90
    swarm = start_swarm()
    swarm.run_for(70)
    swarm.restart_node(TABLET_ID, wipes_disk=True)
    tablet = swarm.get_node(TABLET_ID)
    handle_batch = tablet._handle_batch

    def handle_shifted_batch(now, batch: FeedViews):
        metadata = tuple(
            replace(m, evidence_at=m.evidence_at + skew_s, observed_at=shift(m.observed_at, skew_s))
            for m in batch.metadata
        )
        handle_batch(now, replace(batch, metadata=metadata, observations=()))

    tablet._handle_batch = handle_shifted_batch
    swarm.run_for(20)
    assert max(filter(None, read_status(swarm)["tile_observed_s"]), default=0) <= 45


def test_observation_times_outlast_a_wipe(start_swarm):
    swarm = start_swarm()
    swarm.run_for(70)
    swarm.restart_node(TABLET_ID, wipes_disk=True)
    swarm.run_for(20)
    assert 25 < max(filter(None, read_status(swarm)["tile_observed_s"])) <= 42


def test_no_scout_is_impaired_in_the_drain(start_swarm):
    swarm = start_swarm("duration_s=15")
    swarm.run_for(35)
    assert not [drone["name"] for drone in read_status(swarm)["drones"] if drone["is_impaired"]]


def test_change_stays_if_a_wiped_tablet_refills_before_the_page_asks(open_page, live_url):
    tablet = open_page(live_url)
    status = override_status(tablet)
    version = status["tile_versions"][0]
    box = {"minimum": [1, 1], "maximum": [3, 3], "area_m2": 4, "t": 50}
    changes = [{**box, "floor": 0, "tiles": [0], "versions": [version]}]
    tablet.page.route("**/api/changes*", lambda route: route.fulfill(json=changes))
    status["tile_sequences"][0] += 1
    tablet.wait_for_state("state.changes.length === 1")
    status["tile_versions"][0] = 0
    tablet.wait_for_state("state.rolledBackTileCount")
    status["tile_versions"][0] = version + 1
    tablet.wait_for_state("!state.rolledBackTileCount")
    changes[0] = {**changes[0], "floor": 1}  # Shows when the new list has arrived.
    status["tile_sequences"][0] += 1
    tablet.wait_for_state("state.changes.some((change) => change.floor === 1)")
    floors = tablet.read_state("state.changes.map((change) => change.floor)")
    tablet.page.unroute_all(behavior="wait")
    assert 0 in floors


def test_change_stays_if_the_page_was_offline_during_the_wipe(open_page, live_url):
    tablet = open_page(live_url)
    status = override_status(tablet)
    assert 0 < status["history_start_s"] < 50
    box = {"minimum": [1, 1], "maximum": [3, 3], "area_m2": 4, "t": 50}
    changes = [{**box, "floor": 0, "tiles": [0], "versions": status["tile_versions"][:1]}]
    tablet.page.route("**/api/changes*", lambda route: route.fulfill(json=changes))
    status["tile_sequences"][0] += 1
    tablet.wait_for_state("state.changes.length === 1")
    status["history_start_s"] = 55
    status["tile_versions"][0] += 1
    changes[0] = {**changes[0], "floor": 1}
    status["tile_sequences"][0] += 1
    tablet.wait_for_state("state.changes.some((change) => change.floor === 1)")
    floors = tablet.read_state("state.changes.map((change) => change.floor)")
    tablet.page.unroute_all(behavior="wait")
    assert 0 in floors


def test_scouts_without_frames_are_not_listed_as_failing(open_page, live_url):
    tablet = open_page(live_url)
    for drone in override_status(tablet)["drones"]:
        drone["is_impaired"] = not drone["is_replica"]
    tablet.page.tap("#roster-summary")
    panel = tablet.page.locator("#tool-panel")
    expect(panel).to_contain_text("No frames, not mapping: 6")
    expect(panel).not_to_contain_text("failing")
    tablet.page.unroute_all(behavior="wait")
