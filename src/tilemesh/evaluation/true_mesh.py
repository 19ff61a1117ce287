"""The true building as a mesh for pictures."""

from functools import partial

from tilemesh.graphics.pictures import ColoredMesh
from tilemesh.world.building import Building
from tilemesh.world.textures.sampling import sample_true_colors


def create_true_mesh(building: Building) -> ColoredMesh:
    return ColoredMesh(building.vertices, building.faces, partial(sample_true_colors, building))
