"""The position, size, way in and id of voids on exact maps."""

from types import SimpleNamespace

import numpy as np
import pytest

from testbed.viewer.box_maps import FLOORS, BoxMap
from tilemesh.protocol.geometry import CELL_UNKNOWN
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.findings.catalog import FindingCatalog
from tilemesh.viewer.floor_plan import Space


def create_catalog(building):
    source = SimpleNamespace(
        layout=SimpleNamespace(grid=building.grid),
        floors=FLOORS[:1],
        get_floor_plan=lambda snapshot, floor: building.compute_plan(floor.index),
        list_decks=lambda snapshot, floor: [],
        copy_cells=lambda snapshot, floor: building.volume.cells.copy(),
    )
    return FindingCatalog(source)


def list_entries(catalog):
    return catalog.list_entries(Snapshot(0.0, {}, None), [])


def list_findings(building):
    return [entry.finding for entry in list_entries(create_catalog(building))]


def test_route_to_an_alcove_ends_on_its_side_of_a_wall():
    building = BoxMap()
    building.add_wall(5.5, door_y=7, door_width_m=1.5)
    building.add_box((6, 0, 1.3), (7.5, 5, 2.9))
    building.add_box((7.5, 0, 0), (12, 5, 2.9))
    (void,) = list_findings(building)
    assert void.approach[0] > 6
    assert 5 < void.approach[1] < 6.5
    assert "No way in" not in void.summary


def test_void_without_a_mapped_opening_says_so():
    building = BoxMap()
    building.add_wall(2)
    building.add_box((0, 0, 1.3), (2, 12, 2.9))
    (void,) = list_findings(building)
    assert "No way in is mapped" in void.summary


def test_nearly_square_void_has_its_true_sides():
    building = BoxMap()
    building.add_box((4, 4, 1.2), (7.5, 7.5, 1.4))
    building.add_box((4, 4, 0), (4.5, 4.5, 1.4))
    (void,) = list_findings(building)
    assert void.size_m[:2] == pytest.approx((3.5, 3.5), abs=0.1)


@pytest.mark.parametrize("origin_z", [0, -2.5])
@pytest.mark.parametrize("distance_m", [0, 1.5])
def test_sealed_room_within_3_m_of_a_low_space_is_listed_at_its_height(origin_z, distance_m):
    building = BoxMap(origin_z=origin_z)
    building.volume.cells[:, :, : max(round(-2 * origin_z) - 1, 0)] = CELL_UNKNOWN
    building.add_box((4, 4, 1.2), (6, 6, 1.4))
    building.erase_box((6 + distance_m, 4, 0.5), (7.5 + distance_m, 6, 2.5))
    _, unseen = list_findings(building)
    assert unseen.position == pytest.approx((6.75 + distance_m, 5, 0.75), abs=0.3)
    assert "No way in is mapped" in unseen.summary


def test_growing_void_keeps_its_id_and_another_tablet_accepts_that_id():
    building = BoxMap()
    catalog = create_catalog(building)
    building.add_box((2, 4, 1.2), (4, 6, 1.4))
    (first,) = list_entries(catalog)
    building.add_box((4, 4, 1.2), (8, 6, 1.4))
    (grown,), (other,) = list_entries(catalog), list_entries(create_catalog(building))
    assert np.subtract(grown.finding.position, first.finding.position)[0] > 1.5
    assert grown.finding.id == first.finding.id != other.finding.id
    assert first.finding.id in other.ids


def test_void_under_a_slab_that_a_ramp_leads_onto_is_listed():
    building = BoxMap(openings=[(0, 0, 12, 12)])
    building.add_box((2, 4, 1.2), (6, 7, 1.35))
    for step in range(5):
        building.add_box((6 + step / 2, 4, 0), (6.5 + step / 2, 7, 1.15 - 0.2 * step))
    assert building.get_space(0, 4, 5.5) == Space.SLOPE
    (void,) = list_findings(building)
    assert void.size_m == pytest.approx((4, 3, 0.8), abs=0.3)
    assert void.position[2] < 0.3
    assert "No way in" not in void.summary
