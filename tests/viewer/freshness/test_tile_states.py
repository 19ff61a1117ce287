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
    **fields,
):
    layout = MapLayout(GRID, (0, 3, 6), (1, 1, 1), TILE_SHARDS, 0, "", names, 18)
    views = {tile: StoredView(1, 0, tile, 1, 0, Quality.GEOMETRY, b"") for tile in held_tiles}
    fields.setdefault("shard_synced_s", shard_contact_s)
    status = SwarmStatus(99, shard_contact_s, outdated_tiles, reports, **fields)
    return assess_tiles(layout, Snapshot(100, views, status))


def test_states_distinguish_a_silent_shard_from_one_that_has_not_reported():
    reports = [create_report(95, floor) for floor in range(3)]
    trust = assess_at_100_s(reports, [95, 60, None], [0, 1, 4, 8], outdated_tiles=[1, 2])
    assert [trust.states[tile] for tile in (0, 1, 2, 3, 4, 5, 8, 9)] == [
        Freshness.RECEIVED,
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


def test_tiles_are_stale_while_reported_views_have_not_arrived():
    reports = [create_report(95, floor) for floor in range(3)]
    trust = assess_at_100_s(reports, shard_synced_s=[95, 70, None])
    assert trust.states == [Freshness.RECEIVED] * 4 + [Freshness.STALE] * 8
    assert not (trust.outdated_tiles)
    assert not (trust.cut_off_floors)


def test_floor_whose_drones_are_silent_is_stale_although_its_shard_answers():
    reports = [create_report(t, floor) for t, floor in [(95, 0), (95, 1), (40, 2), (50, 2)]]
    trust = assess_at_100_s(reports)
    assert (trust.cut_off_floors, trust.stalled_floors) == ({2: 50}, [])
    assert trust.states == [Freshness.RECEIVED] * 8 + [Freshness.STALE] * 4


def test_silent_scout_is_listed_and_implies_nothing_about_any_tile():
    reports = [create_report(95, floor, x=15) for floor in range(3)]
    trust = assess_at_100_s([*reports, create_report(30, 0, x=1)])
    assert [drone.t for drone in trust.roster.heard_drones if not drone.is_recent] == [30]
    assert (trust.cut_off_tiles, set(trust.states)) == ({}, {Freshness.RECEIVED})


def test_floor_that_was_never_heard_is_not_called_cut_off():
    reports = [create_report(95, 0), create_report(95, 1), create_report(70, 1)]
    trust = assess_at_100_s(reports, [95, 95, None], held_tiles=(), names=("absent",))
    assert (trust.cut_off_floors, trust.unheard_floors) == ({}, [2])
    assert (trust.states[8], trust.roster.unheard_names) == (Freshness.WAITING, ["absent"])


@pytest.mark.parametrize(("restarted_at", "is_known"), [(90, False), (60, True)])
def test_nobody_is_silent_just_after_a_restart(restarted_at, is_known):
    reports = [ReportedPosition(f"replica-00{n}", 20, (0, 2, 3 * n + 1)) for n in range(3)]
    trust = assess_at_100_s(reports, [20] * 3, shard_synced_s=[], restarted_at=restarted_at)
    assert set(trust.states) == {Freshness.STALE}
    assert trust.roster.is_complete == bool(trust.cut_off_tiles) == (not trust.can_save) == is_known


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


@pytest.mark.parametrize("count", [1, 2])
def test_lone_replica_cannot_save(count):
    names = ("replica-001", "replica-002", "replica-003")
    reports = [ReportedPosition(name, 95, (0, 2, 1)) for name in names[:count]]
    assert assess_at_100_s(reports, names=names).can_save == (count == 2)


def test_floor_with_a_silent_shard_is_stalled_only_while_its_drones_answer():
    reports = [create_report(t, floor) for floor, t in enumerate([95, 95, 50])]
    trust = assess_at_100_s(reports, [95, 50, 50])
    assert (list(trust.cut_off_floors), trust.stalled_floors) == ([1, 2], [1])


def test_tile_of_a_late_shard_is_not_called_unmapped():
    trust = assess_at_100_s([create_report(95, floor) for floor in range(3)], [95, 72, 95], ())
    assert (trust.states[0], trust.states[4]) == (Freshness.UNMAPPED, Freshness.UNAVAILABLE)
