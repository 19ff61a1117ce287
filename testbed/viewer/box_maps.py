"""Exact maps of buildings made of boxes, which do not depend on the scene model."""

import math

import numpy as np

from tilemesh.model.verification.layer import Verdict
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, CELL_UNKNOWN, TileGrid
from tilemesh.viewer.floor_areas import find_interior
from tilemesh.viewer.floor_plan import Space, compute_floor_plan
from tilemesh.viewer.floors import Floor
from tilemesh.viewer.progress import measure_progress
from tilemesh.viewer.routing import BodySize, Hazard, RoutePlanner
from tilemesh.viewer.tile_geometry import FLOOR, IS_UNDERSIDE, OBSTACLE, rasterize_crossings
from tilemesh.viewer.volume import Volume

SIZE_M = 12
ENTRANCE = (1.25, 1.25, 1.25)
PERSON = BodySize("person", 0.5, 1.5)
DRONE = BodySize("drone", 0.5, 0.5)
FLOORS = [Floor(0, 0.0, 3.0, range(0)), Floor(1, 3.0, 6.0, range(0), lower_level_m=0.0)]


class BoxMap:
    """Two floors of 12 x 12 m, at levels 0 and 3 m. The slab between them has `openings`."""

    def __init__(self, openings=(), origin_z=0.0):
        self.grid = TileGrid((0, 0, origin_z), (3, 3, 3 if origin_z else 2))
        self.volume = Volume(self.grid, None)
        self.volume.cells[:] = CELL_FREE
        self.add_box((0, 0, origin_z), (SIZE_M, SIZE_M, 0.15))
        self.add_box((0, 0, 5.85), (SIZE_M, SIZE_M, 6))
        for x, y in np.ndindex(2 * SIZE_M, 2 * SIZE_M):
            if not any(x0 <= x / 2 < x1 and y0 <= y / 2 < y1 for x0, y0, x1, y1 in openings):
                self.add_box((x / 2, y / 2, 2.85), (x / 2 + 0.5, y / 2 + 0.5, 3.15))

    def add_box(self, minimum, maximum):
        self.volume.cells[self._get_cells(minimum, maximum)] = CELL_OCCUPIED
        (x0, y0, z0), (x1, y1, z1) = (np.array([minimum, maximum]) - self.grid.origin) / 0.5
        for z, faces in ((z0, [(0, 2, 1), (0, 3, 2)]), (z1, [(0, 1, 2), (0, 2, 3)])):
            vertices = np.array([(x0, y0, z), (x1, y0, z), (x1, y1, z), (x0, y1, z)])
            indices = np.array(faces, np.int32)
            rasterize_crossings(vertices, indices, self.volume.cells, self.volume.crossings)
        # The scene model gives the sides of a box one face for each pixel.
        pixels = np.s_[int(2 * x0) : math.ceil(2 * x1), int(2 * y0) : math.ceil(2 * y1)]
        for layer in range(int(z0), math.ceil(z1)):
            codes = self.volume.crossings[pixels][:, :, layer, OBSTACLE]
            np.maximum(codes, 1 + round(254 * min(z1 - layer, 1)), out=codes)

    def add_face(self, *corners):
        """Add a triangle whose `corners` are counter-clockwise as seen from its open side."""
        vertices, faces = (
            (np.array(corners) - self.grid.origin) / 0.5,
            np.array([(0, 1, 2)], np.int32),
        )
        rasterize_crossings(vertices, faces, self.volume.cells, self.volume.crossings)

    def add_post(self, x, y, top_m):
        self.add_box((x, y, 0), (x + 0.04, y + 0.04, top_m))
        for z in np.arange(0, top_m - 0.1, 0.25):
            self.add_face((x, y, z), (x, y, z + 0.1), (x, y + 0.04, z))

    def add_wall(self, x, door_y=0.0, door_width_m=0.0):
        self.add_box((x, 0, 0), (x + 0.5, door_y, 2.9))
        self.add_box((x, door_y + door_width_m, 0), (x + 0.5, SIZE_M, 2.9))

    def add_stairs(self, x, y0, y1):
        """Add 15 steps that rise along x, from the lower floor to the upper one at x + 7.5."""
        for step in range(15):
            self.add_box((x + step / 2, y0, 0), (x + step / 2 + 0.5, y1, 0.35 + 0.2 * step))

    def erase_box(self, minimum, maximum):
        x, y, z = self._get_cells(minimum, maximum)
        self.volume.cells[x, y, z] = CELL_UNKNOWN
        self.volume.crossings[2 * x.start : 2 * x.stop, 2 * y.start : 2 * y.stop, z] = 0

    def verify_floor(self):
        """Give each mapped top the verdict of a scout that has found nothing else."""
        crossings = self.volume.crossings
        self.volume.verdicts[(crossings[..., FLOOR] > 0) & (crossings[..., IS_UNDERSIDE] == 0)] = (
            Verdict.FLAT
        )
        return self

    def compute_plan(self, floor):
        return compute_floor_plan(self.volume, FLOORS[floor])

    def measure_progress(self, floor):
        return measure_progress(self.volume, FLOORS[floor])

    def get_space(self, floor, x, y):
        return Space(self.compute_plan(floor).spaces[int(4 * x), int(4 * y)])

    def find_route(self, body, floor, x, y, hazards=(), z=None):
        """`hazards` maps ids to a Hazard, or to a position on the floor of its height."""
        hazards = {
            key: value if isinstance(value, Hazard) else Hazard(value, FLOORS[int(value[2] // 3)])
            for key, value in dict(hazards).items()
        }
        planner = RoutePlanner(self.volume, body)
        return planner.find_route(ENTRANCE, self.compute_plan(floor), x, y, hazards, z)

    def list_reachable_floors(self):
        interiors = {
            floor: find_interior(self.volume, self.compute_plan(floor.index), ENTRANCE).is_inside
            for floor in FLOORS
        }
        return RoutePlanner(self.volume, PERSON).list_reachable_floors(ENTRANCE, interiors)

    def _get_cells(self, minimum, maximum):
        low, high = (np.array([minimum, maximum]) - self.grid.origin) / 0.5
        return tuple(map(slice, np.floor(low).astype(int), np.ceil(high).astype(int)))
