"""A restarted tablet is soon back, after an outage of any length, at 30% frame loss."""

import math
import statistics

import pytest
from msgspec.structs import replace

from testbed.mesh.simulation import MeshTestbed, create_tower_plan, list_chain_positions
from testbed.mesh.topologies import list_payloads
from tilemesh.network.discovery.announcements import AnnouncementTable
from tilemesh.network.discovery.beacons import Announcement
from tilemesh.network.mesh import Mesh
from tilemesh.protocol.radio import TrafficClass

MAX_DELAY_S = 10
RELAY_IDS = 1, 2, 3


def create_testbed(radio, seed):
    """Three tablets at the start of a chain. Their announcements change every 3 s, as prices do."""

    def change_announcements():
        for tablet_id in testbed.hosts.keys() & changing_ids:
            testbed.call_mesh(tablet_id, Mesh.set_announcement, testbed.random.randbytes(8))

    positions = tuple((0.0, 2.0 * number, 0.0) for number in range(3))
    plan = replace(create_tower_plan(1, 1), tablet_positions=positions)
    testbed = MeshTestbed(list_chain_positions(4), plan=plan, seed=seed, **radio)
    changing_ids = set(testbed.plan.tablet_ids)
    testbed.repeat(3, change_announcements)
    testbed.run_for(40)
    return testbed, changing_ids


def measure_return_s(testbed, tablet_id):
    """Return the time until every relay has its announcement, and the last one is in contact."""
    start_s, pairs = testbed.now, ((tablet_id, RELAY_IDS[-1]), (RELAY_IDS[-1], tablet_id))
    while testbed.now < start_s + 60:
        for source, destination in pairs:
            testbed.send(source, destination, b"contact", TrafficClass.CONTROL)
        testbed.run_for(0.5)
        announcements = {testbed.get_mesh(n).get_announcement(tablet_id) for n in RELAY_IDS}
        if announcements == {b"new boot"} and all(list_payloads(testbed, n) for n, _ in pairs):
            return testbed.now - start_s
    return math.inf


def restart_tablet(testbed, changing_ids, number, outage_s):
    tablet_id = testbed.plan.tablet_ids[number]
    changing_ids.remove(tablet_id)
    testbed.crash_node(tablet_id)
    testbed.run_for(outage_s)
    testbed.start_node(tablet_id)
    testbed.call_mesh(tablet_id, Mesh.set_announcement, b"new boot")
    return tablet_id


def check_return_times(times_s):
    assert statistics.median(times_s) <= MAX_DELAY_S
    assert max(times_s) <= 2 * MAX_DELAY_S


@pytest.mark.parametrize("outage_s", [1, 15, 30, 100])
def test_restarted_tablet_is_back_within_seconds(outage_s, radio):
    times_s = []
    for number in range(3):
        testbed, changing_ids = create_testbed(radio, seed=outage_s + number)
        tablet_id = restart_tablet(testbed, changing_ids, number, outage_s)
        times_s.append(measure_return_s(testbed, tablet_id))
    check_return_times(times_s)


def test_tablet_that_restarts_out_of_range_is_back_within_seconds_of_its_return(radio):
    times_s = []
    for seed in range(5):
        testbed, changing_ids = create_testbed(radio, seed)
        testbed.cut_between([0], testbed.plan.node_ids)
        restart_tablet(testbed, changing_ids, 0, outage_s=1)
        testbed.run_for(20)
        testbed.links.cut_pairs = set()
        times_s.append(measure_return_s(testbed, 0))
    check_return_times(times_s)


@pytest.mark.parametrize("advance", range(2, 64, 6))
def test_restarted_tablet_continues_its_route_numbers_whatever_it_has_drawn(advance):
    testbed, changing_ids = create_testbed({"loss": 0}, seed=1)
    counter = testbed.get_mesh(0)._advertiser._counter
    restart_tablet(testbed, changing_ids, 0, outage_s=15)
    testbed.get_mesh(0)._advertiser._counter = counter + advance
    assert measure_return_s(testbed, 0) <= MAX_DELAY_S


def test_restarted_relay_learns_an_unchanged_announcement_beside_changing_ones(radio):
    testbed, changing_ids = create_testbed(radio, seed=1)
    tablet_id = restart_tablet(testbed, changing_ids, 2, outage_s=1)
    testbed.run_for(60)
    testbed.start_node(3)
    testbed.run_for(MAX_DELAY_S)
    assert testbed.get_mesh(3).get_announcement(tablet_id) == b"new boot"


def test_changing_announcement_leaves_a_share_to_an_unchanged_one():
    table = AnnouncementTable(None)
    table.add_announcement(Announcement(1, 1, b"unchanged"))
    indices = []
    for version in range(1, 60):
        table.add_announcement(Announcement(0, version, b"price"))
        indices.append(table.pop_beacon_field(version % 3 == 0, 1)[0].tablet_index)
    assert indices[20:].count(1) >= 6


def test_equal_versions_of_two_boots_converge():
    """Otherwise the old one never reaches a tablet whose neighbours have restarted with it."""
    tables = AnnouncementTable(None), AnnouncementTable(None)
    announcements = Announcement(0, 1, b"old boot"), Announcement(0, 1, b"new boot")
    for table, order in zip(tables, (announcements, announcements[::-1]), strict=True):
        for announcement in order:
            table.add_announcement(announcement)
    assert tables[0].get_payload(0) == tables[1].get_payload(0)
