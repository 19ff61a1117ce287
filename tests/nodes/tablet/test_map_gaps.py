"""The tablet asks for what its map lacks, and for nothing else."""

import numpy as np

from testbed.exploration.worlds import create_plan
from testbed.nodes.probes import list_rounds
from tilemesh.nodes.navigation.map_gaps import MapGaps
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, CELL_UNKNOWN, TILE_CELLS


def test_missing_area_is_requested_at_most_twice():
    missing_tiles = [64 + x + 8 * y for y in range(1, 4) for x in range(2, 6)]
    assert list_rounds(missing_tiles) == [missing_tiles] * 2


def test_sealed_room_is_not_requested():
    assert list_rounds([0], sealed_tiles=[1, 8]) == []


def test_fallen_slab_is_requested_with_its_surroundings_and_the_floor_below():
    plan = create_plan((8, 8, 2))
    gaps, tile = MapGaps(plan), plan.grid.get_tile_id(3, 3, 1)
    cells = np.full(TILE_CELLS, CELL_FREE, np.uint8)
    cells[:, :, 0] = CELL_OCCUPIED
    gaps.record_cells(tile, cells)
    cells[:2, :2, 0] = CELL_FREE
    gaps.record_cells(tile, cells)
    assert gaps.pop_due_tiles(0) == []
    cells[:5, :5, 0] = CELL_FREE
    gaps.record_cells(tile, cells)
    expected = [plan.grid.get_tile_id(2 + x, 2 + y, z) for z, y, x in np.ndindex(2, 3, 3)]
    assert gaps.pop_due_tiles(5) == expected
    assert gaps.pop_due_tiles(10) == []


def test_bay_behind_a_narrow_opening_is_requested():
    gaps = MapGaps(create_plan((8, 8, 1)))
    for tile in range(64):
        cells = np.full(TILE_CELLS, CELL_OCCUPIED, np.uint8)
        cells[:, :, 1:-1] = CELL_FREE
        if tile == 0:
            cells[:] = CELL_OCCUPIED
            cells[:7, :7] = CELL_UNKNOWN
            cells[7, 3:5, 3:5] = CELL_FREE
        gaps.record_cells(tile, cells)
    assert [tiles for now in range(600) if (tiles := gaps.pop_due_tiles(now))] == [[0]] * 2


def test_cell_that_becomes_unknown_is_requested_only_after_a_recovery():
    gaps, cells = MapGaps(create_plan((8, 8, 2))), np.full(TILE_CELLS, CELL_FREE, np.uint8)
    for now, epoch, expected in ((0, 0, []), (5, 1, [9]), (10, 1, []), (65, 1, [9])):
        gaps.record_epoch(9, epoch)
        gaps.record_cells(9, cells)
        cells[now // 5 % 8, 0, 0] = CELL_UNKNOWN if now <= 10 else CELL_FREE
        gaps.record_cells(9, cells)
        assert gaps.pop_due_tiles(now) == expected
