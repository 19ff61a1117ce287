"""Which observation times a tablet keeps when a new leader reports earlier ones."""

from types import SimpleNamespace

import numpy as np
import pytest

from tilemesh.nodes.floor_times import StoreyTimes
from tilemesh.nodes.tablet.tile_times import TileTimes
from tilemesh.protocol.geometry import CELL_OCCUPIED, TILE_CELLS


def create_view(square_count):
    cells = np.zeros(TILE_CELLS, np.uint8)
    cells.reshape(-1, TILE_CELLS[2])[:square_count, 0] = CELL_OCCUPIED
    return SimpleNamespace(cells=cells)


@pytest.fixture
def times():
    times = TileTimes(1, None)
    times.record_observation(600, 0, [500], digest=1)
    return times


@pytest.mark.parametrize(("digest", "expected_s"), [(1, 500), (2, 20)])
def test_later_time_stays_only_for_the_same_view(times, digest, expected_s):
    times.record_observation(1000, 0, [20], digest)
    assert times.compute_observation_times()[0, 0] == expected_s


def test_floor_that_a_successor_adds_has_the_time_of_the_leader(times):
    times.transfer_times(0, create_view(40), create_view(42), digest=2)
    times.record_observation(1000, 0, [20], digest=2)
    assert times.list_older_floor() == [(0, 0, StoreyTimes(500, ((20, 0b11 << 40),)))]


def test_successor_with_much_new_surface_has_the_time_of_the_leader(times):
    times.transfer_times(0, create_view(40), create_view(60), digest=2)
    times.record_observation(1000, 0, [20], digest=2)
    assert times.compute_observation_times()[0, 0] == 20


def test_floor_from_which_a_successor_removes_debris_has_the_time_of_the_leader(times):
    earlier = create_view(40)
    earlier.cells[0, :2, 1] = CELL_OCCUPIED
    times.transfer_times(0, earlier, create_view(40), digest=2)
    times.record_observation(1000, 0, [20], digest=2)
    assert times.list_older_floor() == [(0, 0, StoreyTimes(500, ((20, 0b11),)))]


def test_successor_that_lacks_much_surface_has_the_time_of_the_leader(times):
    times.transfer_times(0, create_view(60), create_view(40), digest=2)
    times.record_observation(1000, 0, [20], digest=2)
    assert times.compute_observation_times()[0, 0] == 20
