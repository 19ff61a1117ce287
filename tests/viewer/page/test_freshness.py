"""Freshness, completeness and the roster in Chromium, in the order of one mission's time."""

import subprocess

import pytest
from playwright.sync_api import expect

from testbed.browser import TIMEOUT_S, wait_until
from testbed.viewer.swarm import SteppedSwarm, advance_mission, build_small_world

FAULTS = """
[[faults]]
at_s = 1
kind = "out_of_range"
target = "scouts"
floors = [0]
duration_s = 45
[[faults]]
at_s = 1
kind = "partition"
floors = [1]
duration_s = 45
[[faults]]
at_s = 110
kind = "out_of_range"
target = "scouts"
floors = [1]
count = 6
duration_s = 30
[[faults]]
at_s = 150
kind = "destroy"
target = "scouts"
floors = [1]
"""
OPENING_RGB = (255, 106, 0)

expect.set_options(timeout=TIMEOUT_S * 1000)


@pytest.fixture
def swarm(browser, tmp_path):
    swarm = SteppedSwarm(build_small_world(tmp_path, 200, FAULTS), tmp_path / "run")
    yield swarm
    swarm.stop()


def count_opening_pixels(tablet):
    box = {name: int(value) for name, value in tablet.page.locator("#stage").bounding_box().items()}
    stage = tablet.capture_map()[box["y"] :, box["x"] :][: box["height"], : box["width"]]
    return (stage == OPENING_RGB).all(axis=2).sum()


def test_floor_without_contact_since_the_launch_is_announced_within_20_s(swarm, tablet):
    status = advance_mission(swarm, tablet, 20)
    assert 1 in status["unheard_floors"]
    expect(tablet.page.locator("#notices .no-contact")).to_contain_text(
        "No contact with floor 1 in the 20 s since the launch"
    )


def test_floor_without_contact_since_the_launch_is_flagged_with_its_drones(swarm, tablet):
    status = advance_mission(swarm, tablet, 35)
    expect(tablet.page.locator("#floor-1")).to_contain_text("No contact")
    assert status["unheard_floors"] == [1]
    tablet.page.tap("#roster-summary")
    names = status["unheard_drones"]
    expect(tablet.page.locator("#tool-panel")).to_contain_text(
        f"Not heard since the launch: {len(names)}{', '.join(names)}"
    )


def test_openings_are_marked_and_unseen_spaces_are_listed(swarm, tablet):
    advance_mission(swarm, tablet, 35)
    panel, button = tablet.page.locator("#tool-panel"), tablet.page.locator("#floor-0")
    expect(panel).to_contain_text("Floor 0: incomplete")
    expect(button).to_contain_text("%")
    early_share = tablet.fetch_json("progress")[0]["explored_share"]
    tablet.wait_for_state(f"state.progress[0].explored_share === {early_share}")
    early_pixel_count = wait_until(lambda: count_opening_pixels(tablet))
    assert advance_mission(swarm, tablet, 56)["cut_off_floors"] == []
    age_s = 108 - advance_mission(swarm, tablet, 108)["floor_observed_s"][0]
    progress = tablet.fetch_json("progress")[0]
    assert early_share < progress["explored_share"] < 1
    is_old = age_s > tablet.fetch_json("layout")["observation_timeout_s"]
    age = f"{age_s:.0f} s old" * is_old
    expect(button).to_have_text(f"0{int(100 * progress['explored_share'])}%Has route{age}")
    spaces = panel.locator(".card", has_text="Each may be a void").get_by_role("button")
    expect(spaces).to_have_count(len(progress["unseen_spaces"]))
    assert progress["unseen_spaces"]
    wait_until(lambda: count_opening_pixels(tablet) < early_pixel_count / 2)
    assert "safe" not in tablet.page.inner_text("body").lower()


def test_silent_scouts_are_announced_although_their_relays_answer(swarm, tablet):
    assert advance_mission(swarm, tablet, 110)["cut_off_tiles"] == []
    status = advance_mission(swarm, tablet, 130)
    assert all(drone["is_recent"] for drone in status["drones"] if drone["is_relay"])
    assert status["floor_observed_s"][1] <= 110
    notices, panel = tablet.page.locator("#notices"), tablet.page.locator("#tool-panel")
    expect(notices).to_contain_text("silent scouts, last heard on floor 1.")
    tablet.select_floor(1)
    tablet.tap_position((2, 2, 3))
    minutes, seconds = divmod(int(status["tile_observed_s"][20]), 60)
    expect(panel).to_contain_text(f"Mostly as observed at {minutes}:{seconds:02}.")
    pdf = tablet.context.request.get(f"{tablet.url}api/exports/map.pdf?floor=1").body()
    text = subprocess.run(["pdftotext", "-", "-"], input=pdf, capture_output=True, check=True)
    assert b"Silent drones on this floor" in text.stdout

    advance_mission(swarm, tablet, 150)
    expect(notices).to_be_empty()
    tablet.select_floor(0)
    expect(panel).not_to_contain_text("Tile 20")


def test_a_tap_in_the_roster_finds_a_silent_drone(swarm, tablet):
    status = advance_mission(swarm, tablet, 170)
    (drone,) = (drone for drone in status["drones"] if not drone["is_recent"])
    assert 138 < drone["t"] <= 151
    tablet.press_button("Drones: 10 of 11")
    row = tablet.page.get_by_role("button", name=drone["name"])
    expect(row).to_contain_text(f"Last heard at 2:{int(drone['t'] - 120)}")
    row.tap()
    expect(tablet.page.locator("#floor-title")).to_have_text("Floor 1")
    x, y = tablet.read_state(f"view.projectPoint({drone['position']})")
    tablet.wait_for_state(
        "String(document.getElementById('overlay').getContext('2d')"
        f".getImageData({x + 10}, {y + 10}, 1, 1).data) === '11,87,208,255'"
    )


def test_ages_keep_counting_without_a_connection(swarm, tablet):
    status = advance_mission(swarm, tablet, 170)
    page, panel = tablet.page, tablet.page.locator("#tool-panel")
    tablet.tap_position((2, 2, 0))
    expect(panel).to_contain_text("Tile 0: received")
    expect(panel).to_contain_text("Received tiles")
    # The stepped mission has speed 0.
    page.route("**/api/status*", lambda route: route.fulfill(json={**status, "speed": 100}))
    tablet.wait_for_state("state.status.speed === 100")
    page.route("**/api/**", lambda route: route.abort())
    expect(panel).to_contain_text("Tile 0: stale")
    tablet.wait_for_state("state.status.t > 400")
    expect(panel).to_contain_text("min ago")
    expect(panel).to_contain_text("Received tiles0 of 20")
    expect(page.locator("#roster-summary")).to_have_text("Drones: 0 of 11")
