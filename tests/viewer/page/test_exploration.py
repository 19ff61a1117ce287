"""The page in Chromium against one exploring swarm, in the order of mission time."""

import re
import subprocess

import pytest
from playwright.sync_api import expect

from testbed.viewer.swarm import SteppedSwarm, advance_mission
from tilemesh.scenario.loader import load_scenario
from tilemesh.viewer.time_text import format_duration
from tilemesh.viewer.trust import Freshness
from tilemesh.world.world import build_world

SCENARIO = """
duration_s = 400
drain_s = 0
[building]
floors = 2
width_m = 20
depth_m = 16
stairwells = 1
collapse = 0.1
[swarm]
drones = 12
replicas = 4
navigation = "explore"
flight_time_s = 90
[sensor]
width = 48
height = 36
attitude_noise_deg = 0.5
dropout = 0.05
outliers = 0.005
[radio]
shared_channel = true
channels = 16
[[faults]]
at_s = 45
kind = "partition"
floors = [1]
duration_s = 50
[[faults]]
at_s = 125
kind = "collapse"
floors = [1]
[[faults]]
at_s = 300
kind = "destroy"
target = "replicas"
count = 3
"""


@pytest.fixture
def swarm(browser, tmp_path):
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    swarm = SteppedSwarm(build_world(load_scenario(tmp_path / "scenario.toml")), tmp_path / "run")
    yield swarm
    swarm.stop()


def mark_floor(tablet, floor):
    tablet.select_floor(floor)
    tablet.press_button("Priority")
    tablet.tap_position((1, 1, 0))
    tablet.tap_position((19, 15, 0))
    tablet.wait_for_state("state.status.priority_region?.t === state.status.t")
    return tablet.page.locator("#tool-panel .card")


def test_partitioned_floor_is_cut_off_within_20_s_and_clears_within_10_s(swarm, tablet):
    advance_mission(swarm, tablet, 115)
    for t in (44, *range(105, 116)):
        assert tablet.fetch_json(f"status?at_s={t}")["cut_off_floors"] == []
    for t in range(65, 96):
        status = tablet.fetch_json(f"status?at_s={t}")
        assert 1 in status["cut_off_floors"]
        assert status["cut_off_since_s"] < 47
        assert Freshness.RECEIVED not in status["tile_states"][20:]


def test_collapse_is_announced_until_it_is_dismissed(swarm, tablet):
    advance_mission(swarm, tablet, 126)
    assert tablet.fetch_json("changes") == []
    card = mark_floor(tablet, 1)
    expect(card).to_have_class("card stack warning")
    expect(card).to_contain_text("Tiles seen since the mark0 of 20")
    advance_mission(swarm, tablet, 180)
    seen_tiles = tablet.fetch_json("status")["priority_seen_tiles"]
    assert len(seen_tiles) >= 15
    expect(card).to_contain_text(f"Tiles seen since the mark{len(seen_tiles)} of 20")
    expect(tablet.page.locator("#change-banner")).to_contain_text("Changed on floor 1:")
    expect(tablet.page.locator("#floor-1")).to_contain_text("CHANGED")
    assert all(125 < change["t"] <= 180 for change in tablet.fetch_json("changes"))
    assert tablet.fetch_json("changes?at_s=125") == []
    pdf = tablet.context.request.get(f"{tablet.url}api/exports/map.pdf?floor=1").body()
    text = subprocess.run(["pdftotext", "-", "-"], input=pdf, capture_output=True, check=True)
    assert b"Changed at 2:" in text.stdout
    tablet.press_button("Dismiss")
    tablet.load_page()
    tablet.wait_for_state("state.changes.length")
    expect(tablet.page.locator("#change-banner")).to_be_hidden()


def test_banner_shows_only_while_every_scout_is_landed(swarm, tablet):
    advance_mission(swarm, tablet, 30)
    status = tablet.fetch_json("status?at_s=30")
    assert {drone["is_landed"] for drone in status["drones"]} == {False, True}
    status = {**tablet.fetch_json("status"), "drones": status["drones"]}
    tablet.page.route("**/api/status*", lambda route: route.fulfill(json=status))
    banner = tablet.page.locator("#notices .landed")
    flying_drones = status["drones"]
    status["drones"] = [{**drone, "is_landed": True} for drone in flying_drones]
    expect(banner).to_contain_text("The scouts have landed")
    status["drones"] = flying_drones
    expect(banner).to_be_hidden()
    tablet.page.unroute_all(behavior="wait")


def test_spent_batteries_show_and_a_mark_says_that_nobody_can_go(swarm, tablet):
    # Time on the ground is free, so marks keep the scouts in the air.
    for t in range(180, 300, 20):
        advance_mission(swarm, tablet, t)
        card = mark_floor(tablet, t // 20 % 2)
    advance_mission(swarm, tablet, 299)
    expect(card).to_contain_text("Nobody can go: the scouts' batteries are spent.")
    expect(tablet.page.locator("#notices")).to_contain_text("batteries are spent")
    drones = tablet.fetch_json("status")["drones"]
    count = sum(drone["is_recent"] and drone["flight_s"] == 0 for drone in drones)
    expect(tablet.page.locator("#roster-summary")).to_contain_text(f"{count} spent")
    tablet.page.tap("#roster-summary")
    expect(tablet.page.locator("#tool-panel")).to_contain_text(f"Battery spent, radio on: {count}")


def test_floor_that_no_scout_is_near_shows_its_age_everywhere(swarm, tablet):
    status = advance_mission(swarm, tablet, 299)
    ages_s = [status["t"] - observed_s for observed_s in status["floor_observed_s"]]
    assert min(ages_s) > 45
    assert all(0 < t < 30 for t in tablet.fetch_json("status?at_s=30")["floor_observed_s"])
    expect(tablet.page.locator("#floor-0")).to_contain_text(re.compile(r"\d+ (s|min) old"))
    pdf = tablet.context.request.get(f"{tablet.url}api/exports/map.pdf?floor=0").body()
    text = subprocess.run(["pdftotext", "-", "-"], input=pdf, capture_output=True, check=True)
    assert f"this floor were observed {format_duration(ages_s[0])} ago".encode() in text.stdout
    tablet.select_floor(0)
    tablet.press_button("Route")
    tablet.tap_position((10, 3, 0))
    expect(tablet.page.locator("#tool-panel")).to_contain_text("Parts were observed")
    # One flying scout hides the banners about landed and spent scouts, but not the age.
    status["drones"] = [{**d, "is_landed": False, "flight_s": 60} for d in status["drones"]]
    tablet.page.route("**/api/status*", lambda route: route.fulfill(json=status))
    expect(tablet.page.locator("#notices .unobserved")).to_contain_text("ago or earlier")
    tablet.page.unroute_all(behavior="wait")


def test_last_replica_cannot_save(swarm, tablet):
    advance_mission(swarm, tablet, 320)
    expect(tablet.page.locator("#notices")).to_contain_text("nothing new can be saved")
    assert Freshness.RECEIVED not in tablet.fetch_json("status")["tile_states"]
