"""What the page says in Chromium after the tablet lost its disk, in the order of the mission."""

import pytest
from playwright.sync_api import expect

from testbed.browser import TIMEOUT_S, serve_finished_run
from testbed.viewer.swarm import SteppedSwarm, advance_mission, build_small_world

FAULTS = """
[[faults]]
at_s = 30
kind = "destroy"
target = "scouts"
floors = [0]
[[faults]]
at_s = 55
kind = "partition"
floors = [1]
duration_s = 60
[[faults]]
at_s = 60
kind = "wipe"
target = "tablet"
duration_s = 5
"""

expect.set_options(timeout=TIMEOUT_S * 1000)


@pytest.fixture
def run_directory(tmp_path):
    return tmp_path / "run"


@pytest.fixture
def swarm(browser, run_directory):
    swarm = SteppedSwarm(build_small_world(run_directory.parent, 110, FAULTS), run_directory)
    swarm.advance_to(66)
    yield swarm
    swarm.stop()


def test_restart_is_announced_instead_of_what_the_tablet_has_not_heard_yet(swarm, tablet):
    advance_mission(swarm, tablet, 66)
    expect(tablet.page.locator("#notices")).to_contain_text("The tablet restarted at 1:05.")
    text = tablet.page.inner_text("body")
    for claim in ("No replica is in contact", "No route", "0%", "Positions may be off"):
        assert claim not in text


def test_partitioned_floor_and_destroyed_scout_are_unknown_since_the_restart(swarm, tablet):
    advance_mission(swarm, tablet, 100)
    notices = tablet.page.locator("#notices")
    expect(notices).to_contain_text("Cut off: floor 1. No radio contact since the tablet's restart")
    expect(notices).to_contain_text("not heard since the tablet's restart at 1:05")
    tablet.page.tap("#roster-summary")
    expect(tablet.page.locator("#tool-panel")).to_contain_text("Not heard since the tablet's")
    text = tablet.page.inner_text("body").lower()
    assert "not reached" not in text
    assert "never heard" not in text


def test_replay_says_that_the_record_was_lost(swarm, run_directory, open_page):
    swarm.stop()
    with serve_finished_run(run_directory) as url:
        tablet = open_page(url)
        tablet.page.get_by_label("Mission time").fill("40")
        expect(tablet.page.locator("#notices")).to_have_text(
            "No record of this time: the tablet was down, or the record was lost."
        )
