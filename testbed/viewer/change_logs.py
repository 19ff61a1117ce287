"""Change logs of a small map."""

from types import SimpleNamespace

import numpy as np

from tilemesh.model.field.site_codes import SiteCodes
from tilemesh.model.field.views import TileView
from tilemesh.nodes.tablet.store import MapLayout, StoredView
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, TILE_CELLS, TileGrid
from tilemesh.protocol.messages import Quality
from tilemesh.viewer.changes import ChangeLog

LAYOUT = MapLayout(TileGrid((0, 0, 0), (1, 1, 2)), (0, 3), (1, 1, 1), (0, 0), 0)


def create_view(cells):
    return TileView(Quality.GEOMETRY, SiteCodes(cells.tobytes()))


def create_log(monkeypatch, *removals):
    """The slab is in the top layer of tile 0 and the bottom one of tile 1.

    Each removal (t, tile, side) leaves that tile's part with a square hole of `side` cells.
    """
    monkeypatch.setattr(
        "tilemesh.viewer.changes.SceneModel.decode_geometry",
        lambda _, cells, quality: create_view(cells),
    )
    views = []
    for sequence, (t, tile, side) in enumerate([(1, 0, 0), (1, 1, 0), *removals], 1):
        cells = np.full(TILE_CELLS, CELL_FREE, np.uint8)
        cells[:, :, tile - 1] = CELL_OCCUPIED
        cells[2 : 2 + side, 2 : 2 + side] = CELL_FREE
        views.append(StoredView(sequence, t, tile, sequence, 0, Quality.GEOMETRY, cells))
    return ChangeLog(SimpleNamespace(layout=LAYOUT, list_views=lambda after: views[after:]))
