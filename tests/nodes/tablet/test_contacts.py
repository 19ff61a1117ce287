"""What the tablet concludes from position reports."""

import math

import pytest

from tilemesh.nodes.position_messages import POSITION_UNIT_M, PositionReport
from tilemesh.nodes.tablet.contacts import ContactTable, find_cut_off_floors, list_probe_tiles
from tilemesh.nodes.tablet.store import MapLayout, SwarmStatus
from tilemesh.nodes.tablet.tile_times import TileTimes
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
NAMES = tuple(map(PLAN.get_node_name, range(1, 9)))
LAYOUT = MapLayout(PLAN.grid, PLAN.floor_levels_m, PLAN.entrance, (), 0, "", NAMES, 18)
RELAY, SCOUT = 1, 5
MAPPED_TILE = PLAN.grid.get_tile_id(1, 1, 2)


def record_position(contacts, t, node_id, position, phase=FlightPhase.FLYING):
    code = encode_flight_report(FlightState(phase, 0, math.inf, False))
    entry = (node_id, 0, *(round(value / POSITION_UNIT_M) for value in position), code)
    contacts.record_report(t, RELAY, PositionReport((entry,)))


def create_status(contacts, restarted_at=None, now=0):
    """One tile of floor 2 is mapped."""
    times = TileTimes(PLAN.grid.tile_count, None)
    times.record_observation(5, MAPPED_TILE, [5])
    return SwarmStatus(
        now,
        [],
        [],
        list(contacts.positions.values()),
        contacts.floor_contact_s,
        floor_silence_s=dict(contacts.floor_silence_s),
        tile_times=times.encode(),
        restarted_at=restarted_at,
    )


def find_floors(contacts, now, restarted_at=None):
    contacts.record_silences(LAYOUT, status := create_status(contacts, restarted_at, now))
    return find_cut_off_floors(LAYOUT, status, now)


@pytest.mark.parametrize(
    ("remaining_s", "expected_s"), [(0, 0), (9.9, 0), (425, 420), (630, math.inf), (math.inf,) * 2]
)
def test_flight_time_is_never_overstated_below_its_limit(remaining_s, expected_s):
    code = encode_flight_report(FlightState(FlightPhase.FLYING, 0, remaining_s, False))
    assert code < 128
    assert decode_flight_report(code) == (True, expected_s)


def test_floor_is_cut_off_from_its_last_contact_until_a_drone_is_heard_there():
    contacts = ContactTable(PLAN, None)
    record_position(contacts, 65, SCOUT, (4, 4, 7))
    record_position(contacts, 70, RELAY, (8, 8, 6), FlightPhase.LANDED)
    assert [find_floors(contacts, now) for now in (88, 89)] == [{}, {2: 70}]
    record_position(contacts, 94, SCOUT, (4, 4, 4))
    contacts = ContactTable(PLAN, create_status(contacts))
    assert find_floors(contacts, 104) == {2: 70}
    for t, expected in [(104, {2: 70}), (109, {})]:
        record_position(contacts, t, RELAY, (8, 8, 6), FlightPhase.LANDED)
        assert find_floors(contacts, t) == expected


def test_position_that_a_scout_delivers_from_another_floor_ends_no_silence():
    contacts = ContactTable(PLAN, None)
    record_position(contacts, 58, SCOUT, (4, 4, 7))
    assert find_floors(contacts, 80) == {2: 58}
    for t, z in [(90, 7), (95, 4), (100, 7)]:
        record_position(contacts, t, SCOUT, (4, 4, z))
        assert find_floors(contacts, t) == {2: 58}
    record_position(contacts, 105, SCOUT, (4, 4, 7))
    assert find_floors(contacts, 105) == {}


def test_positions_that_relays_deliver_after_an_outage_end_no_silence():
    contacts = ContactTable(PLAN, None)

    def record_relay_report(t, relay, relay_z_m):
        relay_z, scout_z = round(relay_z_m / POSITION_UNIT_M), round(7 / POSITION_UNIT_M)
        entries = (relay, 0, 8, 8, relay_z, 0), (SCOUT, 3, 8, 8, scout_z, 0)
        contacts.record_report(t, relay, PositionReport(entries))

    for relay in (RELAY, RELAY + 1):
        record_relay_report(45, relay, 7)
    assert find_floors(contacts, 65) == {2: 45}
    for t, relay, expected in [(83, RELAY, {2: 45}), (89, RELAY + 1, {2: 45}), (94, RELAY + 1, {})]:
        record_relay_report(t, relay, 5)
        assert find_floors(contacts, t) == expected


def test_positions_in_a_relays_second_report_after_an_outage_end_no_silence():
    contacts = ContactTable(PLAN, None)
    record_position(contacts, 45, RELAY, (4, 4, 7))
    assert find_floors(contacts, 65) == {2: 45}
    relay_z, scout_z = round(5 / POSITION_UNIT_M), round(7 / POSITION_UNIT_M)
    for t, age_s, expected in [(79.3, 5, {2: 45}), (79.9, 2, {2: 45}), (84.9, 2, {})]:
        entries = (RELAY, 0, 8, 8, relay_z, 0), (SCOUT, age_s, 8, 8, scout_z, 0)
        contacts.record_report(t, RELAY, PositionReport(entries))
        assert find_floors(contacts, t) == expected


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a floor that all drones have left stays cut off until a scout has flown there",
)
def test_floor_without_drones_clears_within_10_s_of_the_end_of_its_partition():
    contacts = ContactTable(PLAN, None)
    record_position(contacts, 6, SCOUT, (10, 10, 7))
    find_floors(contacts, 30)
    for t in (40, 45, 50):  # The partition has ended at 40 s.
        record_position(contacts, t, SCOUT, (10, 10, 4))
    assert find_floors(contacts, 50) == {}


def test_floor_that_its_drones_leave_in_contact_is_not_cut_off_by_an_earlier_loss():
    contacts = ContactTable(PLAN, None)
    record_position(contacts, 20, SCOUT + 1, (20, 20, 7))
    for t in range(20, 120, 5):
        record_position(contacts, t, SCOUT, (4, 4, 7 if t < 60 else 4))
        assert find_floors(contacts, t) == {}


def test_time_in_which_the_tablet_was_down_is_no_silence():
    contacts = ContactTable(PLAN, None)
    for floor in range(3):
        record_position(contacts, 10, SCOUT + floor, (4, 4, 3 * floor + 1))
    assert find_floors(contacts, 118, restarted_at=100) == {}
    assert find_floors(contacts, 119, restarted_at=100) == {0: 10, 1: 10, 2: 10}


def test_floor_that_a_wiped_tablet_has_not_heard_is_cut_off_while_drones_are_missing():
    contacts = ContactTable(PLAN, None)
    for node_id in range(1, 8):
        record_position(contacts, 220, node_id, (4, 4, 1 + 3 * (node_id % 2)))
    assert find_floors(contacts, 220, restarted_at=200) == {2: 200}
    record_position(contacts, 220, 8, (4, 4, 1))
    assert find_floors(contacts, 220, restarted_at=200) == {}


@pytest.mark.parametrize("restarted_at", [None, 6])
def test_mapped_floor_is_probed_once_it_has_been_cut_off_for_three_timeouts(restarted_at):
    contacts = ContactTable(PLAN, None)
    if restarted_at is None:
        record_position(contacts, 6, SCOUT, (10, 10, 7))
    status = create_status(contacts, restarted_at)
    assert [list_probe_tiles(LAYOUT, status, now) for now in (55, 65)] == [[], [MAPPED_TILE]]


def test_planned_scout_that_relays_still_counts_as_a_scout():
    contacts = ContactTable(PLAN, None)
    code = encode_flight_report(FlightState(FlightPhase.FLYING, 0, math.inf, True))
    contacts.record_report(10, SCOUT, PositionReport(((SCOUT, 0, 8, 8, 2, code),)))
    assert list(contacts.locate_scouts(10)) == [SCOUT]
