from tilemesh.nodes.tablet.store import MapLayout, ReportedPosition, StoredView, SwarmStatus
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.messages import Quality
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.trust import Freshness, assess_tiles, find_cut_off_floors

LAYOUT = MapLayout(
    TileGrid((0, 0, 0), (4, 1, 3)), (0, 3, 6), (1, 1, 1), (0,) * 4 + (1,) * 4 + (2,) * 4, 0
)


def create_snapshot(contact_s, held_tiles=(), outdated_tiles=(), positions=()):
    views = {tile: StoredView(1, 0, tile, 1, 0, Quality.GEOMETRY, b"") for tile in held_tiles}
    return Snapshot(100, views, SwarmStatus(99, contact_s, outdated_tiles, positions))


def test_states_distinguish_a_silent_shard_from_one_that_has_not_reported():
    snapshot = create_snapshot([95, 60, None], held_tiles=[0, 1, 4, 8], outdated_tiles=[1, 2])
    trust = assess_tiles(LAYOUT, snapshot)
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
    assert find_cut_off_floors(LAYOUT, snapshot, trust) == {1: 60}


def test_floor_is_cut_off_when_all_its_drones_are_silent():
    reports = [(40, 1), (90, 1), (40, 7), (50, 7)]
    positions = [ReportedPosition("scout", t, (0, 0, z)) for t, z in reports]
    snapshot = create_snapshot([95, 95, 95], positions=positions)
    assert find_cut_off_floors(LAYOUT, snapshot, assess_tiles(LAYOUT, snapshot)) == {2: 50}
