import random
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from testbed.viewer.change_logs import LAYOUT, create_log, create_view
from tilemesh.model.field.layout import FIRST_LEVEL_SITE, ROW_COUNT
from tilemesh.model.field.site_codes import COLUMN_COUNT, MASK, SiteCodes
from tilemesh.model.field.views import TileView
from tilemesh.nodes.tablet.change_backup import ChangeBackup
from tilemesh.nodes.tablet.store import CellChange, ChangedCell, SwarmStatus
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, CELL_UNKNOWN, TILE_CELLS, TileGrid
from tilemesh.protocol.messages import Quality
from tilemesh.replication.registers.writes import Registers, Writer
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.changes import Change, ChangeLog


def test_hole_is_a_change_from_when_both_faces_are_gone_until_it_closes(monkeypatch):
    log = create_log(monkeypatch, (10, 0, 4), (20, 1, 4), (30, 1, 0))
    changes = {t: log.list_changes(Snapshot(t, {}, None)) for t in (35, 5, 25, 15)}
    assert changes == {
        5: [],
        15: [],
        25: [Change(1, (0.5, 0.5), (3.5, 3.5), 4, 10, "gone", 3.25, 10)],
        35: [],
    }


@pytest.mark.parametrize(("t", "side", "change_count"), [(10, 2, 0), (10, 3, 1), (3, 3, 0)])
def test_small_or_short_lived_surface_is_no_change(monkeypatch, t, side, change_count):
    log = create_log(monkeypatch, (t, 0, side), (t, 1, side), (10, 1, side))
    assert len(log.list_changes(Snapshot(10, {}, None))) == change_count


def test_hole_of_one_square_metre_in_stable_surface_is_a_change(monkeypatch):
    log = create_log(monkeypatch, (30, 0, 2), (30, 1, 2))
    assert log.list_changes(Snapshot(30, {}, None)) == [
        Change(1, (0.5, 0.5), (2.5, 2.5), 1, 30, "gone", 3.25, 30)
    ]


def test_hole_of_one_cell_is_a_change(monkeypatch):
    log = create_log(monkeypatch, (30, 0, 1), (30, 1, 1))
    assert log.list_changes(Snapshot(30, {}, None))


def test_area_within_the_error_radius_is_no_change(monkeypatch):
    log = create_log(monkeypatch, (10, 0, 3), (10, 1, 3))
    status = SwarmStatus(10, [], [], [], tile_uncertainties=bytes([20, 20]))
    assert log.list_changes(Snapshot(10, {}, status)) == []


def test_stable_surface_is_a_change_whatever_the_error_radius(monkeypatch):
    log = create_log(monkeypatch, (30, 0, 3), (30, 1, 3))
    status = SwarmStatus(30, [], [], [], tile_uncertainties=bytes([20, 20]))
    assert len(log.list_changes(Snapshot(30, {}, status))) == 1


def test_change_has_the_time_of_its_latest_growth(monkeypatch):
    log = create_log(monkeypatch, (10, 0, 4), (10, 1, 4), (90, 0, 5), (90, 1, 5))
    assert [(c.first_t, c.t) for c in log.list_changes(Snapshot(90, {}, None))] == [(10, 90)]


def test_earlier_part_of_a_hole_is_left_out_of_later_changes(monkeypatch):
    log = create_log(monkeypatch, (30, 0, 3), (30, 1, 3), (90, 0, 5), (90, 1, 5))
    areas_m2 = {
        since_s: [change.area_m2 for change in log.list_changes(Snapshot(90, {}, None), since_s)]
        for since_s in (0, 60, 100)
    }
    assert areas_m2 == {0: [6.25], 60: [4], 100: []}


def test_tile_whose_surface_was_mostly_unknown_was_not_mapped(monkeypatch):
    log = create_log(monkeypatch, (30, 1, 0))
    first = next(view.data for view in log._archive.list_views(0) if view.tile == 1)
    first[2:] = CELL_UNKNOWN
    log.list_changes(Snapshot(30, {}, None))
    assert log.list_mapped_tiles(20, 20) - log.list_mapped_tiles(20, 30) == {1}


def test_debris_where_an_obstacle_has_gone_is_a_change(monkeypatch):
    log = create_log(monkeypatch, (30, 1, 0), (60, 1, 0), (90, 1, 0))
    for view in log._archive.list_views(0)[1::2]:
        view.data[2:6, 2:6, 2] = CELL_OCCUPIED
    changes = {
        (t, since_s): [change.kind for change in log.list_changes(Snapshot(t, {}, None), since_s)]
        for t, since_s in [(30, 0), (60, 40), (60, 70), (90, 70)]
    }
    assert list(changes.values()) == [["gone"], ["debris"], [], ["gone"]]


def test_hole_under_a_fallen_deck_is_a_change_of_its_own(monkeypatch):
    log = create_log(monkeypatch, (30, 1, 0), (90, 1, 4), (90, 0, 4))
    views = log._archive.list_views(0)
    views[1].data[1:7, 1:7, 4] = CELL_OCCUPIED
    changes = log.list_changes(Snapshot(90, {}, None))
    assert [(c.t, c.area_m2, c.z_m) for c in changes] == [(90, 4, 3.25), (30, 9, 5.5)]


@pytest.mark.parametrize("support", [(2, 2), (2, slice(1, 7))], ids=["post", "wall"])
def test_fallen_support_does_not_join_a_deck_to_the_hole_under_it(monkeypatch, support):
    log = create_log(monkeypatch, (30, 1, 0), (90, 1, 4), (90, 0, 4))
    cells = log._archive.list_views(0)[1].data
    cells[1:7, 1:7, 4] = cells[support] = CELL_OCCUPIED
    changes = log.list_changes(Snapshot(90, {}, None))
    assert [(c.t, c.area_m2) for c in changes] == [(90, 4), (30, 9)]


def test_slab_that_loses_one_face_is_a_change_which_its_other_face_does_not_repeat(monkeypatch):
    log = create_log(monkeypatch, (30, 1, 5), (90, 0, 5))
    for t in (30, 90):
        assert [(c.t, c.area_m2) for c in log.list_changes(Snapshot(t, {}, None))] == [(30, 6.25)]
    assert log.list_changes(Snapshot(90, {}, None), since_s=60) == []


def test_surface_that_moves_to_the_next_layer_has_not_gone(monkeypatch):
    log = create_log(monkeypatch, (30, 1, 0))
    first, second = (view.data for view in log._archive.list_views(0) if view.tile == 1)
    first[:, :, 4] = second[:, :, 5] = CELL_OCCUPIED
    assert log.list_changes(Snapshot(30, {}, None)) == []


def test_new_debris_is_a_change(monkeypatch):
    log = create_log(monkeypatch, (30, 1, 0))
    log._archive.list_views(2)[0].data[2:6, 2:6, 1:3] = CELL_OCCUPIED
    assert log.list_changes(Snapshot(30, {}, None))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="stable surface that a correction moves is announced"
)
def test_slab_that_moves_by_its_error_radius_is_no_change(monkeypatch):
    log = create_log(monkeypatch, (30, 0, 3), (30, 1, 3))
    log._archive.list_views(3)[0].data[2:5, 2:5, 2] = CELL_OCCUPIED
    status = SwarmStatus(30, [], [], [], tile_uncertainties=bytes([40, 40]))
    assert log.list_changes(Snapshot(30, {}, status)) == []


@pytest.mark.parametrize(
    ("t", "side", "layer", "radius_code", "expected"),
    [
        (30, 3, 1, 0, [Change(1, (1, 1), (2.5, 2.5), 2.25, 30, "debris", 4, 30)]),
        (30, 2, 1, 0, []),
        (10, 3, 1, 0, []),
        (30, 3, 4, 0, []),
        (30, 3, 1, 10, []),
    ],
    ids=["debris", "small", "first_survey", "overhead", "drift"],
)
def test_debris_needs_area_age_and_exact_poses(monkeypatch, t, side, layer, radius_code, expected):
    log = create_log(monkeypatch, (t, 1, 0))
    log._archive.list_views(2)[0].data[2 : 2 + side, 2 : 2 + side, layer] = CELL_OCCUPIED
    status = SwarmStatus(t, [], [], [], tile_uncertainties=bytes([radius_code] * 2))
    assert log.list_changes(Snapshot(t, {}, status)) == expected


@pytest.mark.parametrize("is_repaired", [False, True])
def test_records_restore_the_changes_that_still_hold(monkeypatch, is_repaired):
    log = create_log(monkeypatch, (30, 0, 2), (30, 1, 2))
    views = log._archive.list_views(0)
    views[3].data[5:, 5:, 1] = CELL_OCCUPIED
    expected = log.list_changes(Snapshot(30, {}, None))
    assert {change.kind for change in expected} == {"gone", "debris"}
    backup, wiped_backup = ChangeBackup(LAYOUT), ChangeBackup(LAYOUT)
    for view in views:
        backup.record_view(view.t, view.tile, create_view(view.data))
    backup.poll(b"")
    backup.write_registers(registers := Registers(), Writer(random.Random(0)))
    wiped_backup.read_registers(registers)
    assert wiped_backup.changed_cells == backup.changed_cells
    fetched_views = [view._replace(t=60) for view in (views[:2] if is_repaired else views[2:])]
    wiped_log = ChangeLog(SimpleNamespace(layout=LAYOUT, list_views=lambda _: fetched_views))
    status = SwarmStatus(60, [], [], [], changed_cells=wiped_backup.changed_cells)
    assert wiped_log.list_changes(Snapshot(60, {}, status)) == ([] if is_repaired else expected)


def test_tablets_in_contact_write_each_change_once_and_slowly():
    """Each finds the change at another time, and rewrites would fill the entrance's radios."""
    registers, writer = Registers(), Writer(random.Random(0))
    first, second = ChangeBackup(LAYOUT), ChangeBackup(LAYOUT)
    for backup, t in (first, 10.0), (second, 12.0):
        cells = [ChangedCell(index, next(iter(CellChange)), t) for index in range(200)]
        backup.add_cells({0: cells[:20], 1: cells})
    first.write_next_register(20, registers, writer)
    first.write_next_register(21, registers, writer)
    assert [write.key[-1] for write in registers.writes.values()] == [1]
    first.write_next_register(30, registers, writer)
    expected_writes = dict(registers.writes)
    assert len(expected_writes) == 2
    second.read_registers(registers)
    second.write_next_register(40, registers, writer)
    assert registers.writes == expected_writes


def test_backup_takes_no_face_at_the_border_of_its_search_for_a_hole():
    """The search around tile 0 has the slab's lower face in tile 1, and not its upper one."""
    backup = ChangeBackup(replace(LAYOUT, grid=TileGrid((0, 0, 0), (1, 1, 3))))
    cells = np.full((3, *TILE_CELLS), CELL_FREE, np.uint8)
    cells[0, 0, 0, 0] = cells[1, ..., -1] = cells[2, ..., 0] = CELL_OCCUPIED
    for t in (1, 30):
        for tile, tile_cells in enumerate(cells):
            backup.record_view(t, tile, create_view(tile_cells))
        cells[0, 0, 0, 0] = cells[1, 3, 3, -1] = CELL_FREE
    for _ in cells:
        backup.poll(b"")
    assert backup.changed_cells == {}


@pytest.mark.parametrize("hidden_layer", [(0, -2), (1, 1)], ids=["below", "above"])
def test_single_cell_that_does_not_open_the_slab_is_no_change(monkeypatch, hidden_layer):
    """As at the top of a car, or under a roof, where noise frees a cell beside unknown space."""
    log, (tile, layer) = create_log(monkeypatch, (30, 0, 1), (30, 1, 1)), hidden_layer
    for view in log._archive.list_views(0):
        if view.tile == tile:
            view.data[..., layer] = CELL_UNKNOWN
            view.data[..., 0 if tile else -1] = CELL_OCCUPIED if view.t else view.data[0, 0, 0]
    assert log.list_changes(Snapshot(30, {}, None)) == []


def test_single_cell_in_the_lowest_layer_is_no_change(monkeypatch):
    """Nothing is known below the grid."""
    log = create_log(monkeypatch, (30, 0, 0))
    first, second = (view.data for view in log._archive.list_views(0) if view.tile == 0)
    first[..., 0] = second[..., 0] = CELL_OCCUPIED
    second[3, 3, 0] = CELL_FREE
    assert log.list_changes(Snapshot(30, {}, None)) == []


def test_surface_that_is_found_beside_unknown_space_is_no_debris(monkeypatch):
    """As in a stairwell, where rays first cross only the air above the stairs."""
    log = create_log(monkeypatch, (30, 1, 0))
    first, second = (view.data for view in log._archive.list_views(0) if view.tile == 1)
    first[1:7, 1:7, 1] = second[1:7, 1:7, 1] = CELL_UNKNOWN
    second[2:6, 2:6, 2] = CELL_OCCUPIED
    assert log.list_changes(Snapshot(30, {}, None)) == []


def test_slab_with_a_car_on_it_is_one_hole(monkeypatch):
    """No scout has seen the cells between the slab's underside and the car's roof."""
    log = create_log(monkeypatch, (30, 0, 6), (30, 1, 6))
    first, second = (view.data for view in log._archive.list_views(0) if view.tile == 1)
    first[3:6, 3:6, :2] = second[3:6, 3:6, :2] = CELL_UNKNOWN
    first[3:6, 3:6, 2] = CELL_OCCUPIED
    assert [change.area_m2 for change in log.list_changes(Snapshot(30, {}, None))] == [9]


def test_collapse_is_not_dated_by_an_earlier_refinement_of_a_roof_on_the_slab(monkeypatch):
    log = create_log(monkeypatch, (30, 1, 0), (90, 0, 5), (90, 1, 5))
    first, second, _ = (view.data for view in log._archive.list_views(0) if view.tile == 1)
    first[3:5, 3:5, 2] = second[3:5, 3:5, 1] = CELL_OCCUPIED
    assert not log.list_changes(Snapshot(30, {}, None))
    assert [(c.first_t, c.t) for c in log.list_changes(Snapshot(90, {}, None))] == [(90, 90)]


@pytest.mark.parametrize(("width", "expected"), [(4, [4]), (2, [])], ids=["heap", "wall"])
def test_debris_that_is_wider_than_a_displaced_wall_is_a_change(monkeypatch, width, expected):
    log = create_log(monkeypatch, (30, 1, 0))
    log._archive.list_views(2)[0].data[2 : 2 + width, : 16 // width, 1:3] = CELL_OCCUPIED
    status = SwarmStatus(30, [], [], [], tile_uncertainties=bytes([8, 8]))
    assert [change.area_m2 for change in log.list_changes(Snapshot(30, {}, status))] == expected


@pytest.mark.parametrize(("first_site", "count"), [(0, 0), (FIRST_LEVEL_SITE, 1)])
def test_cell_that_held_only_a_wall_patch_is_no_hole(first_site, count):
    backup, cells = ChangeBackup(LAYOUT), np.full(TILE_CELLS, CELL_FREE, np.uint8)
    cells[..., 2] = CELL_OCCUPIED
    codes = np.zeros((ROW_COUNT, COLUMN_COUNT), np.int8)
    codes[first_site + np.ravel_multi_index((3, 3, 2), TILE_CELLS), MASK] = 1
    backup.record_view(1, 0, TileView(Quality.GEOMETRY, SiteCodes.from_dense(codes, cells.ravel())))
    cells[3, 3, 2] = CELL_FREE
    backup.record_view(60, 0, create_view(cells))
    backup.poll(b"")
    assert len(backup.changed_cells) == count


@pytest.mark.parametrize(("mapped_s", "count"), [(1, 0), (2000, 1)], ids=["intact", "wiped"])
def test_move_that_another_tablet_dates_by_its_return_is_not_new(monkeypatch, mapped_s, count):
    log = create_log(monkeypatch)
    views = [view._replace(t=mapped_s) for view in log._archive.list_views(0)]
    log = ChangeLog(SimpleNamespace(layout=LAYOUT, list_views=lambda _: views))
    cells = [ChangedCell(6 * index, CellChange.MOVED, 1900) for index in range(16)]
    status = SwarmStatus(2000, [], [], [], changed_cells={1: cells})
    assert len(log.list_changes(Snapshot(2000, {}, status), since_s=1000)) == count
