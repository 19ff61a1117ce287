"""Wrong answers and delays of the server that remain."""

import tracemalloc
from dataclasses import replace

import pytest

from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.floor_plan import list_source_tiles
from tilemesh.viewer.tablet_map import TabletMap


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a plan is computed whole")
def test_plan_after_one_new_tile_takes_a_part_of_the_work_of_a_floor(run_directory):
    """The peak of the allocated memory stands for the work, since it repeats exactly."""

    def measure_plan_bytes(views):
        tracemalloc.start()
        try:
            tablet_map.get_floor_plan(replace(snapshot, views=views), floor)
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    tablet_map = TabletMap(find_tablet_directory(run_directory))
    snapshot, floor = tablet_map.archive.read_snapshot(), tablet_map.floors[0]
    tablet_map.get_floor_plan(snapshot, floor)
    first_tile, *_ = tiles = list_source_tiles(tablet_map.grid, floor)
    renewed = {n: view._replace(sequence=-view.sequence) for n, view in snapshot.views.items()}
    for tile in tiles:
        tablet_map.get_geometry(renewed[tile])
    tile_bytes = measure_plan_bytes(snapshot.views | {first_tile: renewed[first_tile]})
    assert 0 < tile_bytes < measure_plan_bytes(renewed) / 2
