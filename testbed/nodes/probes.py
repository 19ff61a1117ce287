"""Scenario overrides for a `Swarm`, and queries of its nodes."""

from collections import Counter

import numpy as np

from testbed.exploration.worlds import create_plan
from tilemesh.nodes.navigation.map_gaps import MapGaps
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, TILE_CELLS


def list_rounds(missing_tiles, sealed_tiles=()):
    gaps = MapGaps(create_plan((8, 8, 2)))
    for tile in set(range(128)) - set(missing_tiles):
        cells = np.full(TILE_CELLS, CELL_OCCUPIED, np.uint8)
        rim = int(tile in sealed_tiles)
        cells[rim : 8 - rim, rim : 8 - rim, 1:-1] = CELL_FREE
        gaps.record_cells(tile, cells)
    return [tiles for now in range(600) if (tiles := gaps.pop_due_tiles(now))]


TEXTURED = ("building.textures=true", "sensor.width=48", "sensor.height=36")


def count_samples(swarm):
    """Return the scouts' sample counts, after checking that each scout's add up."""
    total = Counter()
    for scout_id in swarm.scout_ids:
        counts = swarm.get_node(scout_id).get_status()["samples"]
        assert min(counts.values()) >= 0
        states = ("applied", "redundant", "buffered", "shed")
        assert counts["observed"] == sum(counts[state] for state in states)
        total.update(counts)
    return total
