import pytest

from tilemesh.nodes.tablet.store import MapLayout, ReportedPosition, StoredView, SwarmStatus
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.messages import Quality
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.clock import LiveClock
from tilemesh.viewer.trust import Freshness, assess_tiles

GRID = TileGrid((0, 0, 0), (4, 1, 3))
TILE_SHARDS = (0,) * 4 + (1,) * 4 + (2,) * 4


def create_report(t, floor, x=0, **flags):
    return ReportedPosition(f"drone-{t}-{floor}", t, (x, 2, 3 * floor + 1), **flags)


def assess_at_100_s(
    reports,
    shard_contact_s=(95,) * 3,
    held_tiles=range(12),
    outdated_tiles=(),
    names=(),
    written_s=(),
    **fields,
):
    layout = MapLayout(GRID, (0, 3, 6), (1, 1, 1), TILE_SHARDS, 0, "", names, 18)
    views = {tile: StoredView(1, 0, tile, 1, 0, Quality.GEOMETRY, b"") for tile in held_tiles}
    status = SwarmStatus(99, shard_contact_s, outdated_tiles, reports, **fields)
    return assess_tiles(layout, Snapshot(100, views, status, dict(written_s)))


def test_states_distinguish_a_silent_shard_from_one_that_has_not_reported():
    reports = [create_report(95, floor) for floor in range(3)]
    trust = assess_at_100_s(reports, [95, 60, None], [0, 1, 4, 8], outdated_tiles=[1, 2])
    assert [trust.states[tile] for tile in (0, 1, 2, 3, 4, 5, 8, 9)] == [
        Freshness.CURRENT,
        Freshness.STALE,
        Freshness.UNAVAILABLE,
        Freshness.UNMAPPED,
        Freshness.STALE,
        Freshness.UNAVAILABLE,
        Freshness.STALE,
        Freshness.WAITING,
    ]
    assert list(trust.cut_off_tiles) == [4, 5, 6, 7]
    assert trust.cut_off_floors == {1: 60}


def test_late_shard_is_stale_before_its_floor_is_cut_off():
    trust = assess_at_100_s([create_report(95, floor) for floor in range(3)], [95, 72, 95])
    assert (trust.states[4], trust.cut_off_tiles, trust.cut_off_floors) == (Freshness.STALE, {}, {})


def test_floor_with_silent_scouts_is_stale_although_its_shard_and_relay_answer():
    reports = [create_report(t, floor) for t, floor in [(95, 0), (95, 1), (40, 2), (50, 2)]]
    trust = assess_at_100_s([*reports, create_report(98, 2, is_relay=True)])
    assert trust.cut_off_floors == {2: 50}
    assert trust.states == [Freshness.CURRENT] * 8 + [Freshness.STALE] * 4


def test_floor_that_scouts_have_left_is_not_cut_off_by_an_earlier_loss():
    reports = [create_report(95, 0), create_report(20, 1), create_report(95, 2)]
    assert assess_at_100_s(reports, floor_contact_s={1: 70}).cut_off_floors == {}
    assert assess_at_100_s(reports, floor_contact_s={1: 22}).cut_off_floors == {1: 20}


@pytest.mark.parametrize(("scouted_s", "expected"), [(83, {}), (81, {1: 80})])
def test_floor_is_not_cut_off_within_a_timeout_of_a_scout_that_has_left(scouted_s, expected):
    reports = [create_report(95, 0), create_report(80, 1), create_report(95, 2)]
    assert assess_at_100_s(reports, floor_contact_s={1: scouted_s}).cut_off_floors == expected


@pytest.mark.parametrize(("is_revisited", "expected"), [(False, {0: 30, 1: 30}), (True, {})])
def test_tiles_nearest_to_a_silent_scout_are_cut_off_until_revisited(is_revisited, expected):
    reports = [create_report(95, floor, x=15) for floor in range(3)]
    trust = assess_at_100_s([*reports, create_report(30, 0, x=1, is_revisited=is_revisited)])
    assert (trust.cut_off_tiles, trust.cut_off_floors) == (expected, {})


def test_tile_that_another_scout_has_written_since_a_loss_is_current():
    reports = [*(create_report(95, floor, x=15) for floor in range(3)), create_report(30, 0, x=1)]
    assert assess_at_100_s(reports, written_s={0: 60, 1: 40}).cut_off_tiles == {1: 30}


def test_floor_stays_cut_off_after_its_silent_scouts_are_heard_on_another():
    reports = [create_report(95, floor) for floor in range(2)]
    trust = assess_at_100_s(reports, floor_contact_s={2: 68}, floor_silence_s={2: 68})
    assert trust.cut_off_floors == {2: 68}
    assert trust.states[8:] == [Freshness.STALE] * 4


@pytest.mark.parametrize(
    ("heard_s", "names", "joined_s", "expected"),
    [
        (90, (), 10, {}),
        (90, ("absent",), 90, {}),
        (90, ("absent",), 10, {2: 0}),
        (70, (), 10, {2: 70}),
    ],
)
def test_unheard_floor_is_cut_off_once_drones_are_missing(heard_s, names, joined_s, expected):
    reports = [create_report(95, 0), create_report(95, 1), create_report(heard_s, 1)]
    trust = assess_at_100_s(reports, held_tiles=(), names=names, joined_s=joined_s)
    assert (trust.cut_off_floors, trust.unheard_floors) == (expected, [2])
    assert trust.states[8] == (Freshness.UNAVAILABLE if expected else Freshness.WAITING)
    assert trust.roster.unheard_names == list(names)


def test_mission_time_continues_at_its_speed_while_the_node_is_paused(monkeypatch):
    clock, wall_s = LiveClock(), 0
    monkeypatch.setattr("time.monotonic", lambda: wall_s)
    assert clock.get_time() == 0
    for step in range(41):
        wall_s = step / 4
        clock.set_time(2 * wall_s)
    assert (clock.get_time(), clock.is_running()) == (20, True)
    wall_s = 40
    assert (clock.get_time(), clock.is_running()) == (80, False)
    clock.has_ended = True
    assert clock.get_time() == 20


def test_tile_mapped_from_below_is_not_current_until_its_floor_is_heard():
    trust = assess_at_100_s([create_report(95, 0), create_report(95, 1)])
    assert (trust.cut_off_floors, trust.unheard_floors) == ({}, [2])
    assert trust.states == [Freshness.CURRENT] * 8 + [Freshness.STALE] * 4


@pytest.mark.parametrize(("joined_s", "expected"), [(90, True), (10, False)])
def test_lone_replica_cannot_save_once_the_launch_is_over(joined_s, expected):
    names = ("replica-001", "replica-002", "replica-003")
    reports = [ReportedPosition(names[0], 95, (0, 2, 1))]
    assert assess_at_100_s(reports, names=names, joined_s=joined_s).can_save == expected


def test_floor_with_a_silent_shard_is_stalled_only_while_its_drones_answer():
    reports = [create_report(t, floor) for floor, t in enumerate([95, 95, 50])]
    trust = assess_at_100_s(reports, [95, 50, 50])
    assert (list(trust.cut_off_floors), trust.stalled_floors) == ([1, 2], [1])


def test_tile_of_a_late_shard_is_not_called_unmapped():
    trust = assess_at_100_s([create_report(95, floor) for floor in range(3)], [95, 72, 95], ())
    assert (trust.states[0], trust.states[4]) == (Freshness.UNMAPPED, Freshness.UNAVAILABLE)
