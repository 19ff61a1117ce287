"""The tablet asks for a missing area however large it is."""

import numpy as np

from testbed.exploration.worlds import create_plan
from testbed.nodes.probes import list_rounds
from tilemesh.nodes.navigation.map_gaps import MapGaps
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, TILE_CELLS


def test_gaps_in_half_of_the_tiles_are_requested():
    missing_tiles = [tile for tile in range(128) if tile % 4 < 2]
    assert list_rounds(missing_tiles) == [missing_tiles] * 2


def test_large_gaps_keep_their_rounds_until_their_shards_answer():
    gaps, cells = MapGaps(create_plan((8, 8, 2))), np.full(TILE_CELLS, CELL_OCCUPIED, np.uint8)
    cells[:, :, 1:-1] = CELL_FREE
    for tile in range(0, 128, 2):
        gaps.record_cells(tile, cells)
    assert not any(gaps.pop_due_tiles(now, lambda _: False) for now in range(600))
    rounds = (gaps.pop_due_tiles(now, lambda tile: tile < 64) for now in range(600, 1200))
    assert list(filter(None, rounds)) == [list(range(1, 64, 2))] * 2
