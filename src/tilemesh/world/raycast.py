"""First-hit ray queries against a building."""

from tilemesh.graphics.raycast import MeshRayCaster
from tilemesh.world.building import Building


class RayCaster(MeshRayCaster):
    def __init__(self, building: Building) -> None:
        super().__init__(building.vertices, building.faces)
        self.building = building
