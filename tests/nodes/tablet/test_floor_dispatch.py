"""The tablet divides unverified floor among scouts that ask, whatever messages are lost."""

import numpy as np
import pytest

from testbed.exploration.worlds import create_plan
from tilemesh.model.field.site_codes import BLANK_CODES
from tilemesh.model.field.views import TileView
from tilemesh.model.verification import layer
from tilemesh.nodes.navigation import floor_dispatch
from tilemesh.nodes.navigation.messages import FloorRequest
from tilemesh.protocol.messages import Quality

NEAR_TILE, FAR_TILE = 0, 7


def create_view(verified_row_count):
    values = np.zeros(layer.SHAPE, np.uint8)
    values[:verified_row_count, :, 0] = layer.Verdict.FLAT
    return TileView(Quality.EVIDENCE, BLANK_CODES, verification=layer.pack_values(values))


@pytest.fixture
def dispatcher(monkeypatch):
    """Two tiles have floor in each pixel without a verdict."""
    monkeypatch.setattr(
        floor_dispatch,
        "mark_open_floor",
        lambda view: layer.unpack_values(view.verification)[..., :1] == 0,
    )
    dispatcher = floor_dispatch.FloorDispatcher(create_plan())
    for tile in (NEAR_TILE, FAR_TILE):
        dispatcher.record_view(tile, create_view(8))
    return dispatcher


def request_tiles(dispatcher, now, scout, finished_id=0):
    return dispatcher.assign_floor(now, scout, FloorRequest(NEAR_TILE, finished_id)).tiles


def test_each_tile_goes_to_one_scout_and_the_nearest_first(dispatcher):
    tiles = [request_tiles(dispatcher, 0, scout) for scout in (5, 6, 7)]
    assert tiles == [(NEAR_TILE,), (FAR_TILE,), ()]


def test_lost_assignment_is_repeated(dispatcher):
    assert [request_tiles(dispatcher, now, 5) for now in range(4)] == [(NEAR_TILE,)] * 4


def test_tile_of_a_silent_scout_passes_on_once_and_again_when_its_floor_is_unverified(dispatcher):
    dispatcher.record_view(FAR_TILE, create_view(16))
    tiles = [request_tiles(dispatcher, now, scout) for scout, now in enumerate((0, 10, 500, 1000))]
    assert tiles == [(NEAR_TILE,), (), (NEAR_TILE,), ()]
    dispatcher.record_view(NEAR_TILE, create_view(4))
    assert request_tiles(dispatcher, 1000, 9) == (NEAR_TILE,)
