"""With low storeys, two floors share a layer of tiles."""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from testbed.viewer.freshness import read_status
from tilemesh.nodes.tablet.store import VISIT_DTYPE, StoredView
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, CELL_UNKNOWN, TILE_CELLS, TileGrid
from tilemesh.protocol.messages import Quality
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.viewer.annotations import AnnotationStore, PriorityRegion
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.floors import Floor
from tilemesh.viewer.observation import compute_floor_observation_time, list_observation_times


def test_scout_on_the_floor_below_is_no_visit(start_swarm):
    swarm = start_swarm("building.floor_height_m=2.6", "duration_s=120")
    swarm.run_for(30)
    tablet = swarm.get_node(TABLET_ID)
    record_report = tablet._contacts.record_report

    def record_on_floor_0(now, source, report):
        positions = tuple((*entry[:4], 4, entry[5]) for entry in report.positions)
        record_report(now, source, replace(report, positions=positions))

    tablet._contacts.record_report = record_on_floor_0
    tablet.set_priority_tiles(tiles := list(range(swarm.plan.grid.tile_count)))
    swarm.run_for(60)
    tablet._contacts.record_observation(tiles, swarm.now)  # Each tile has new evidence.
    store = AnnotationStore(swarm.mission.directory.get_node_directory("tablet"))
    for floor in (0, 1):
        store.write_priority_region(PriorityRegion(floor, (0, 0), (99, 99), tiles, 30))
        status = read_status(swarm)
        assert (status["priority_visit_s"] > 31) == (floor == 0)
        assert (status["floor_observed_s"][floor] > 31) == (floor == 0)
    assert 0 < max(filter(None, status["tile_observed_s"])) <= 31


@pytest.mark.parametrize(("has_upper_slab", "expected_s"), [(False, 50), (True, 0)])
def test_unvisited_column_ages_only_a_floor_that_has_surface_in_it(has_upper_slab, expected_s):
    """A scout on floor 1 has been near tile 0 only. Tile 1 may be the ground outdoors."""
    cells = np.full((2, *TILE_CELLS), CELL_FREE, np.uint8)
    cells[..., 0] = cells[: 1 + has_upper_slab, ..., 5] = CELL_OCCUPIED
    floors = [Floor(0, 0.0, 2.6, range(1)), Floor(1, 2.6, 3.0, range(1))]
    tablet_map = SimpleNamespace(
        grid=TileGrid((0, 0, 0), (2, 1, 1)),
        floors=floors,
        get_geometry=lambda view: SimpleNamespace(cells=cells[view.tile]),
    )
    status = SimpleNamespace(
        t=60,
        tile_visits=np.array([55, 55], VISIT_DTYPE).tobytes(),
        floor_visits=np.array([[55, 55], [50, 0]], VISIT_DTYPE).tobytes(),
    )
    views = {tile: StoredView(1 + tile, 10, tile, 1, 0, Quality.GEOMETRY, b"") for tile in (0, 1)}
    snapshot = Snapshot(60, views, status)
    assert compute_floor_observation_time(tablet_map, snapshot, floors[1]) == expected_s
    assert list_observation_times(tablet_map, snapshot) == [50, 0 if has_upper_slab else 55]


@pytest.mark.parametrize(
    ("layers", "expected_s"),
    [
        ("#....#", 55),  # A tunnel whose ground is on floor 0, and whose scouts fly on floor 1.
        ("#.#...", 0),  # Two storeys.
        ("#.#???", 0),  # The lower storey alone.
    ],
)
def test_scout_above_a_floor_without_a_ceiling_has_visited_it(layers, expected_s):
    codes = {"#": CELL_OCCUPIED, ".": CELL_FREE, "?": CELL_UNKNOWN}
    column = np.array([codes[layer] for layer in layers + "??????"], np.uint8).reshape(2, 1, 1, -1)
    cells = np.broadcast_to(column, (2, *TILE_CELLS))
    floors = [Floor(0, 0.25, 1.4, range(1)), Floor(1, 1.4, 6.0, range(2))]
    tablet_map = SimpleNamespace(
        grid=TileGrid((0, 0, 0), (1, 1, 2)),
        floors=floors,
        get_geometry=lambda view: SimpleNamespace(cells=cells[view.tile]),
    )
    status = SimpleNamespace(
        t=60,
        tile_visits=np.array([55, 55], VISIT_DTYPE).tobytes(),
        floor_visits=np.array([[0], [55]], VISIT_DTYPE).tobytes(),
    )
    views = {tile: StoredView(1 + tile, 10, tile, 1, 0, Quality.GEOMETRY, b"") for tile in (0, 1)}
    snapshot = Snapshot(60, views, status)
    assert compute_floor_observation_time(tablet_map, snapshot, floors[0]) == expected_s
