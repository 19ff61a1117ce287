"""Headroom is a lower bound, on the plan and on routes."""

import numpy as np
import pytest

from testbed.viewer.box_maps import PERSON, BoxMap
from tilemesh.protocol.geometry import CELL_FREE
from tilemesh.viewer.floor_plan import HEADROOM_ERROR_M
from tilemesh.viewer.tile_geometry import CEILING, FLOOR


def measure_mapped_headroom(building):
    """Return the plan's lower bound with its margin of error added again."""
    return building.compute_plan(0).headroom_m + HEADROOM_ERROR_M


def test_underside_at_the_top_of_a_free_cell_is_the_ceiling():
    building = BoxMap()
    building.add_box((6, 0, 1.47), (8, 12, 1.92))
    building.volume.cells[12:16, :, 2] = CELL_FREE
    assert measure_mapped_headroom(building)[28, 20] == pytest.approx(1.32, abs=0.01)
    assert building.find_route(PERSON, 0, 10, 3).reason == "no_connection"


def test_top_of_a_slab_is_no_ceiling():
    building = BoxMap()
    building.add_box((6, 0, 1.55), (8, 12, 1.92))
    slab = building.volume.crossings[24:32, :, 3]
    slab[..., CEILING] = slab[..., FLOOR]
    assert 1.3 < measure_mapped_headroom(building)[28, 20] <= 1.4
    assert building.find_route(PERSON, 0, 10, 3).reason == "no_connection"


def test_beam_between_probe_lines_lowers_the_ceiling_of_its_cell():
    building = BoxMap()
    building.add_box((5, 0, 1.95), (8, 12, 2.9))
    for y in np.arange(0, 12, 0.25):
        building.add_face((6.2, y, 1.55), (6.2, y, 1.95), (6.2, y + 0.25, 1.55))
    assert measure_mapped_headroom(building)[25] == pytest.approx(1.4, abs=0.01)
    assert building.find_route(PERSON, 0, 10, 3).reason == "no_connection"


def test_crack_in_a_mapped_ceiling_adds_no_headroom():
    building = BoxMap(openings=[(0, 0, 6, 12)])
    building.volume.crossings[24, 20, 5:7] = 0
    assert measure_mapped_headroom(building)[24, 20] == pytest.approx(2.7, abs=0.01)


def test_surface_amid_free_cells_is_a_ceiling():
    building = BoxMap()
    building.add_box((6, 0, 1.52), (8, 12, 1.56))
    building.volume.cells[12:16, :, 3] = CELL_FREE
    assert measure_mapped_headroom(building)[28, 20] == pytest.approx(1.37, abs=0.01)
    assert building.find_route(PERSON, 0, 10, 3).reason == "no_connection"


def test_pixel_under_the_unmapped_edge_of_a_low_slab_is_low():
    building = BoxMap()
    building.add_box((6, 0, 1.55), (8, 12, 1.92))
    building.volume.crossings[24, :, 3] = 0
    assert measure_mapped_headroom(building)[24, 20] <= 1.41


def test_edge_of_a_slab_lowers_only_its_own_cell_and_a_solid_block_lowers_none():
    building = BoxMap()
    building.add_box((6.25, 0, 1.55), (8, 5, 1.92))
    building.add_box((6.25, 7, 0), (8, 12, 1.92))
    headroom_m = measure_mapped_headroom(building)
    assert headroom_m[23, 10] >= 1.8 > headroom_m[24, 10]
    assert headroom_m[24, 40] == pytest.approx(2.7, abs=0.01)
