"""What the tablet concludes from position reports."""

import math

import pytest

from tilemesh.nodes.feed_messages import POSITION_UNIT_M, DroneFlag, PositionReport
from tilemesh.nodes.tablet.contacts import ContactTable
from tilemesh.nodes.tablet.store import SwarmStatus
from tilemesh.protocol.flight_report import decode_flight_report, encode_flight_report
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.hardware import FlightPhase, FlightState
from tilemesh.protocol.mission import MissionPlan

PLAN = MissionPlan(
    key=b"",
    grid=TileGrid((0, 0, 0), (6, 6, 3)),
    floor_levels_m=(0, 3, 6),
    entrance=(1, 1, 1),
    drone_count=8,
    replica_count=3,
)
RELAY, SCOUT = 1, 5


def record_position(contacts, t, node_id, position, phase=FlightPhase.FLYING, flags=0):
    code = encode_flight_report(FlightState(phase, 0, math.inf, False)) | flags
    entry = (node_id, 0, *(round(value / POSITION_UNIT_M) for value in position), code)
    contacts.record_report(t, RELAY, PositionReport((entry,)))
    contacts.record_silences(t)


@pytest.mark.parametrize(
    ("remaining_s", "expected_s"), [(0, 0), (9.9, 0), (425, 420), (630, math.inf), (math.inf,) * 2]
)
def test_flight_time_is_never_overstated_below_its_limit(remaining_s, expected_s):
    code = encode_flight_report(FlightState(FlightPhase.FLYING, 0, remaining_s, False))
    assert code < 128
    assert decode_flight_report(code) == (True, expected_s)


def test_floor_stays_silent_after_its_drones_have_left_until_one_is_heard_there():
    contacts = ContactTable(PLAN, None)
    for t in (65, 70):
        record_position(contacts, t, SCOUT, (4, 4, 7))
    contacts.record_silences(89)
    record_position(contacts, 94, SCOUT, (4, 4, 4))
    record_position(contacts, 99, SCOUT, (4, 4, 6))  # At the level, it may be under the slab.
    assert contacts.floor_silence_s == {2: 70}
    positions = list(contacts.positions.values())
    contacts = ContactTable(PLAN, SwarmStatus(99, [], [], positions, floor_silence_s={2: 70}))
    record_position(contacts, 104, SCOUT, (4, 4, 4))
    assert contacts.floor_silence_s == {2: 70}
    record_position(contacts, 109, RELAY, (4, 4, 6), FlightPhase.LANDED)
    assert contacts.floor_silence_s == {}


def test_floor_stays_silent_if_its_scout_leaves_before_its_relay_times_out():
    contacts = ContactTable(PLAN, None)
    for t in (60, 65):
        record_position(contacts, t, SCOUT, (4, 4, 7))
    record_position(contacts, 70, RELAY, (8, 8, 7))
    contacts.record_silences(84)
    record_position(contacts, 85, SCOUT, (4, 4, 4))
    assert contacts.floor_silence_s == {2: 65}
    record_position(contacts, 86, RELAY, (8, 8, 7))
    assert contacts.floor_silence_s == {}


def test_late_first_position_on_a_floor_keeps_it_silent_until_it_is_confirmed():
    contacts = ContactTable(PLAN, None)
    for t, z, expected in [(7, 4, {}), (12, 4, {}), (31, 7, {2: 12}), (36, 7, {})]:
        record_position(contacts, t, SCOUT, (4, 4, z))
        assert contacts.floor_silence_s == expected


def test_position_that_a_scout_delivers_from_another_floor_proves_no_contact():
    contacts = ContactTable(PLAN, None)
    for t, z in [(53, 7), (58, 7), (63, 4), (68, 4), (73, 4), (78, 5), (90, 7)]:
        record_position(contacts, t, SCOUT, (4, 4, z))
    assert (contacts.floor_contact_s[2], contacts.floor_silence_s) == (58, {})
    record_position(contacts, 95, SCOUT, (4, 4, 4))
    assert contacts.floor_silence_s == {2: 58}
    for t, expected in [(100, {2: 58}), (105, {})]:
        record_position(contacts, t, SCOUT, (4, 4, 7))
        assert contacts.floor_silence_s == expected


def test_floor_that_its_drones_leave_in_contact_is_not_silent():
    contacts = ContactTable(PLAN, None)
    record_position(contacts, 20, SCOUT + 1, (20, 20, 7))
    for t in range(20, 120, 5):
        record_position(contacts, t, SCOUT, (4, 4, 7 if t < 60 else 4))
    assert contacts.floor_silence_s == {}


def test_only_a_flying_scout_on_its_floor_visits_the_priority_region():
    contacts = ContactTable(PLAN, None)
    contacts.set_priority_tiles([PLAN.grid.get_tile_id(1, 1, 1)])
    record_position(contacts, 1, SCOUT, (6, 6, 1.5))
    record_position(contacts, 2, SCOUT, (16, 6, 4))
    record_position(contacts, 3, SCOUT, (6, 6, 3), FlightPhase.EXHAUSTED)
    record_position(contacts, 4, RELAY, (6, 6, 4))
    assert contacts.priority_visit_s is None
    record_position(contacts, 5, SCOUT, (8, 6, 4))
    assert contacts.priority_visit_s == 5


def test_silent_floor_is_probed_only_while_no_drone_is_on_it():
    contacts = ContactTable(PLAN, None)
    for t in (1, 6):
        record_position(contacts, t, SCOUT, (10, 10, 7))
    contacts.record_silences(30)
    assert (list(contacts.floor_silence_s), contacts.list_probe_tiles(30)) == ([2], [])
    record_position(contacts, 31, SCOUT, (10, 10, 4))
    (tile,) = contacts.list_probe_tiles(31)
    assert math.dist(PLAN.grid.get_tile_center(tile), (10, 10, 7.5)) <= 6
    for t in (36, 41):
        record_position(contacts, t, SCOUT, (10, 10, 7))
    record_position(contacts, 46, SCOUT, (10, 10, 4))
    assert 2 not in contacts.floor_silence_s
    assert contacts.list_probe_tiles(46) == []


def test_floor_whose_scouts_stay_silent_is_probed_although_its_relay_answers():
    contacts = ContactTable(PLAN, None)
    for t in (1, 6):
        record_position(contacts, t, SCOUT, (10, 10, 7))
    for t, expected_count in [(20, 0), (25, 1)]:
        record_position(contacts, t, RELAY, (4, 4, 6), FlightPhase.LANDED)
        assert len(contacts.list_probe_tiles(t)) == expected_count


def test_wiped_tablet_probes_a_mapped_floor_that_it_has_not_heard():
    contacts, tile = ContactTable(PLAN, None, is_restarted=True), PLAN.grid.get_tile_id(1, 1, 2)
    contacts.record_observation([tile], 40)
    for t, expected in [(200, []), (205, []), (220, [tile])]:
        record_position(contacts, t, SCOUT, (4, 4, 1))
        assert contacts.list_probe_tiles(t) == expected


def test_positions_that_a_relay_carries_out_of_a_floor_prove_no_contact():
    contacts = ContactTable(PLAN, None)
    for t in (40, 45):
        record_position(contacts, t, SCOUT, (4, 4, 4))
    record_position(contacts, 70, RELAY, (4, 4, 2))
    record_position(contacts, 75, RELAY, (4, 4, 4))
    for t in (77, 82):
        record_position(contacts, t, SCOUT, (4, 4, 4), flags=DroneFlag.CARRIED)
    record_position(contacts, 87, SCOUT, (4, 4, 4))
    assert contacts.floor_silence_s == {1: 45}


def test_backlog_lasts_until_its_shard_reports_or_another_scout_has_looked():
    contacts = ContactTable(PLAN, None)
    entries = ((SCOUT, 0, 40, 40, 2, 0), (SCOUT + 1, 0, 40, 40, 2, 0))
    contacts.record_report(10, RELAY, PositionReport(entries, ((SCOUT, (0, 7)), (6, (5, 5)))))
    contacts.record_report(15, RELAY, PositionReport(entries[:1]))
    assert contacts.list_backlog_tiles(lambda _: 14) == {0, 1, 5, 6, 7}
    assert contacts.list_backlog_tiles(lambda _: 16) == {5}
    record_position(contacts, 40, SCOUT, (22, 2, 1))
    assert contacts.list_backlog_tiles(lambda _: 40) == set()


def test_floor_is_probed_once_its_drones_have_been_silent_for_three_timeouts():
    contacts = ContactTable(PLAN, None)
    for t in (1, 6):
        record_position(contacts, t, SCOUT, (10, 10, 7))
    contacts.record_silences(30)
    assert [len(contacts.list_probe_tiles(t)) for t in (55, 65)] == [0, 1]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a floor that all drones have left stays cut off until a scout has flown there",
)
def test_floor_without_drones_clears_within_10_s_of_the_end_of_its_partition():
    contacts = ContactTable(PLAN, None)
    for t in (1, 6):
        record_position(contacts, t, SCOUT, (10, 10, 7))
    contacts.record_silences(30)
    for t in (40, 45, 50):  # The partition has ended at 40 s.
        record_position(contacts, t, SCOUT, (10, 10, 4))
    assert contacts.floor_silence_s == {}


def test_planned_scout_that_relays_still_counts_as_a_scout():
    contacts = ContactTable(PLAN, None)
    code = encode_flight_report(FlightState(FlightPhase.FLYING, 0, math.inf, True))
    contacts.record_report(10, SCOUT, PositionReport(((SCOUT, 0, 8, 8, 2, code),)))
    (report,) = contacts.positions.values()
    assert not report.is_relay
    assert (contacts.floor_contact_s, contacts.tile_visits.max()) == ({0: 10}, 10)
