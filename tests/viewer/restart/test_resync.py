"""Resyncs under unusual clocks, and the floor of a tap in 3D."""

from contextlib import closing

import pytest

from testbed.browser import wait_until
from testbed.nodes.swarm import build_small_world
from testbed.viewer.freshness import read_status
from testbed.viewer.markers import MarkerSwarm
from tilemesh.nodes.tablet.node import Tablet
from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.replication.registers.writes import Namespace
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.node_files import open_node_disk
from tilemesh.runtime.node_platform import NodePlatform
from tilemesh.runtime.options import DEFAULT_OPTIONS


@pytest.fixture
def start_tablet(tmp_path):
    """Returns a function that boots the tablet on one disk, and returns it and its database."""

    def create_tablet(now, is_launch_boot=False):
        platform = NodePlatform("tablet", f"seed {now}", disk, plan.entrance, 0.0)
        platform.is_launch_boot = is_launch_boot
        return Tablet(plan, platform, now), disk.database

    world = build_small_world()
    plan = world.create_mission_plan(b"key")
    mission = Mission(world, plan, tmp_path / "run", DEFAULT_OPTIONS)
    mission.create_directory()
    with closing(open_node_disk(mission.directory, plan, TABLET_ID, use_fsync=False)) as disk:
        yield create_tablet


@pytest.mark.parametrize("boot_s", [100.0, 20.0], ids=["correct_clock", "slow_clock"])
def test_skip_to_the_mission_time_does_not_end_the_resync(start_tablet, boot_s):
    tablet, _ = start_tablet(0.0, is_launch_boot=True)
    for now in range(21):
        tablet.poll(float(now))
    tablet, database = start_tablet(boot_s)
    tablet.poll(boot_s)
    tablet.poll(102.0)
    assert TabletStore(database).read_status().resync_deadline_s > 102


@pytest.mark.parametrize("pause_s", [3, 45])
def test_long_pause_begins_a_resync_since_another_host_may_have_served(start_tablet, pause_s):
    tablet, database = start_tablet(0.0, is_launch_boot=True)
    for now in (*range(26), 25 + pause_s):
        tablet.poll(float(now))
    status = TabletStore(database).read_status()
    is_resyncing = status.resync_deadline_s > status.t, bool(status.unverified_tiles)
    assert is_resyncing == (pause_s > 5,) * 2
    assert tablet.operator_state.is_fetching == (pause_s > 5)


@pytest.mark.parametrize(("flown_s", "boot_s"), [(20, 20.0), (20, 21.0), (2, 2.0), (-1, 0.0)])
def test_disk_with_a_reset_clock_is_not_taken_for_the_last_one(start_tablet, flown_s, boot_s):
    tablet, _ = start_tablet(0.0, is_launch_boot=True)
    for now in range(flown_s + 1):
        tablet.poll(float(now))
    tablet, database = start_tablet(boot_s)  # A reset clock resumes from the disk's last time.
    for second in range(1, 25):
        tablet.poll(boot_s + second)
    assert TabletStore(database).read_status().unverified_tiles


@pytest.mark.parametrize("is_isolated", ["false", "true"])
def test_tap_in_3d_on_the_deck_above_is_on_that_floor(open_page, live_url, is_isolated):
    def list_deck_floors():
        positions = [[x, y, level_m] for x in (4, 10, 16) for y in (4, 8, 12)]
        points = tablet.read_state(f"{positions}.map((p) => view.pickPoint(view.projectPoint(p)))")
        return {p["floor"] for p in points if p and abs(p["position"][2] - level_m) < 0.25}

    tablet = open_page(live_url)
    tablet.select_floor(0)
    level_m = tablet.read_state("state.layout.floors[1].level_m")
    tablet.read_state(f"state.isIsolated = {is_isolated}")
    tablet.press_button("3D")
    tablet.page.locator("#cut-height").press("End")
    assert wait_until(list_deck_floors) == {1}


def test_warning_outlasts_an_interrupted_read_of_the_markers(tmp_path):
    with closing(MarkerSwarm(tmp_path / "run")) as swarm:
        for _ in range(40):
            swarm.add_marker("live cable " * 20)
        swarm.wait_for_copies()
        expected = swarm.store.read_markers()
        swarm.replace_tablet_disk()
        registers = swarm.operator_state.client.registers
        swarm.wait_until(lambda: registers.list_keys(Namespace.MARKER))
        swarm.accept_delivery = lambda envelope: envelope.destination != TABLET_ID
        swarm.exchange_for(40)
        assert 0 < len(swarm.store.read_markers()) < len(expected)
        assert read_status(swarm)["may_lack_markers"]
        swarm.accept_delivery = lambda envelope: True
        swarm.exchange_until(lambda: not read_status(swarm)["may_lack_markers"])
        assert swarm.store.read_markers() == expected
