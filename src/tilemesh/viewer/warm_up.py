"""Loads every kernel of the page, by deriving each kind of answer from a map of one tile."""

from dataclasses import replace
from typing import Final

from tilemesh.graphics.pictures import aim_camera, join_surfaces
from tilemesh.model.scene_model import SceneModel
from tilemesh.model.warm_up import create_floor_view
from tilemesh.nodes.tablet.store import StoredView
from tilemesh.protocol.geometry import TileGrid
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.atlas import bake_atlas
from tilemesh.viewer.floor_photo import render_tile_photo
from tilemesh.viewer.floor_plan import compute_floor_plan
from tilemesh.viewer.floors import Floor
from tilemesh.viewer.measurement import resolve_end
from tilemesh.viewer.routing import DEFAULT_PERSON, RoutePlanner
from tilemesh.viewer.tile_geometry import TileGeometry, decode_tile
from tilemesh.viewer.volume import Volume

_GRID: Final = TileGrid((0, 0, 0), (2, 1, 1))
"""The second tile is unknown."""
_FLOOR: Final = Floor(0, 0.25, 3.0, range(1))
_START_M: Final = 1.0, 2.0, 1.5


def load_plan_kernels() -> None:
    volume = _create_volume()
    resolve_end(volume, compute_floor_plan(volume, _FLOOR), (6.0, 2.0, _FLOOR.level_m), _START_M)


def load_route_kernels() -> None:
    volume = _create_volume()
    bodies = DEFAULT_PERSON, replace(DEFAULT_PERSON, traveler="drone")
    for planner in [RoutePlanner(volume, body) for body in bodies]:
        planner.find_route(_START_M, compute_floor_plan(volume, _FLOOR), 3.0, 2.0, {})


def load_picture_kernels() -> None:
    surface = _decode_floor()[1].surface
    mesh = join_surfaces([surface, replace(surface, texture=None)])
    mesh.render_picture(aim_camera(_START_M, (2.0, 2.0, 0.0), 80, 16, 16))
    bake_atlas(mesh, _GRID)
    render_tile_photo(_GRID, 0, surface, _FLOOR)


PAGE_TASKS: Final = load_route_kernels, load_plan_kernels, load_picture_kernels
"""Separate processes can compile them at once."""


def load_page_kernels() -> None:
    """This compiles the kernels if Numba's cache is cold."""
    for task in PAGE_TASKS:
        task()


def _decode_floor() -> tuple[StoredView, TileGeometry]:
    view = create_floor_view()
    stored = StoredView(1, 0.0, 0, 1, view.digest, view.quality, SceneModel().encode_view(view))
    return stored, decode_tile(_GRID, stored)


def _create_volume() -> Volume:
    stored, geometry = _decode_floor()
    volume = Volume(_GRID, lambda _: geometry)
    volume.update_tiles(Snapshot(0.0, {0: stored}, None), [0])
    return volume
