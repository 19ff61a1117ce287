"""Flies patrols through a hall in which slabs fall on the floor and a part of the ceiling sags."""

import itertools
from pathlib import Path

import numpy as np
import trimesh
from scipy.spatial import KDTree

from testbed.hazard_buildings import create_box, create_deck
from tilemesh.model.scene_model import SceneModel
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.tablet_views import group_views_by_tile, read_tablet_views
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.building import Building
from tilemesh.world.planning.flight_plan import plan_flights
from tilemesh.world.sensor.camera import Sensor
from tilemesh.world.world import World

LENGTH_M, WIDTH_M, HEIGHT_M = 16, 12, 2.7
CHANGE_S = 50


def create_rubble(box, lift_m):
    """Return blocks of 0.4 m at random heights and tilts on the footprint of `box`."""
    random, (x0, y0, floor_m, x1, y1, _) = np.random.default_rng(0), box
    blocks = []
    for x, y in itertools.product(np.arange(x0, x1 - 0.2, 0.4), np.arange(y0, y1 - 0.2, 0.4)):
        top_m, rise_m = floor_m + lift_m + random.uniform(0.15, 0.45), random.uniform(-0.12, 0.12)
        blocks.append(create_box(x, y, floor_m - 0.15, x + 0.4, y + 0.4, top_m, rise_m))
    return blocks


def create_hall(floor_m, boxes=(), rubble=()):
    """Return a hall whose floor is `floor_m` above the bottom of the grid.

    A box whose top is under its bottom is floor that has sunk.
    """
    x, y, z = LENGTH_M, WIDTH_M, floor_m + HEIGHT_M
    pits = [box for box in boxes if box[5] < box[2]]
    bottom_m = min([floor_m, *(box[5] for box in pits)])
    parts = [create_box(0.2, 0.2, bottom_m, x - 0.2, y - 0.2, z)]
    parts += [create_box(*box) for box in boxes if box not in pits]
    parts += rubble
    if pits:
        holes = [(*box[:2], *box[3:5]) for box in pits]
        parts += create_deck((0.2, 0.2, x - 0.2, y - 0.2), bottom_m, floor_m, holes)
    mesh = trimesh.util.concatenate(parts)
    return Building(
        np.array(mesh.vertices, np.float32),
        np.array(mesh.faces, np.int32),
        np.full((len(mesh.faces), 3), 150, np.uint8),
        ((0, 0, 0), (x, y, z + 0.2)),
        (floor_m,),
        (1.5, 1.5, floor_m + 1.2),
    )


def draw_boxes(random, floor_m, thickness_m):
    """Return two slabs on the floor, and the sagging part of the ceiling, as box corners."""
    boxes, ceiling_m = [], floor_m + HEIGHT_M
    for corner, bottom_m in (
        ((2.5, 2), floor_m),
        ((9, 6), floor_m),
        ((9, 1.5), ceiling_m - thickness_m),
    ):
        low = corner + random.uniform(0, 1.5, 2)
        boxes.append((*low, bottom_m, *(low + random.uniform(2, 3.5, 2)), bottom_m + thickness_m))
    return boxes


class ChangingWorld(World):
    def __init__(self, floor_m, boxes, *overrides, is_rubble=False):
        """With `is_rubble`, the floor's boxes are heaps whose tops move by the boxes' heights."""
        scenario = load_scenario(Path(__file__).with_name("moved_surface.toml"), overrides)
        before, after = create_hall(floor_m), create_hall(floor_m, boxes)
        if is_rubble:
            heaps = [box for box in boxes if box[2] == floor_m]
            before, after = (
                create_hall(
                    floor_m, (), [b for h in heaps for b in create_rubble(h, share * (h[5] - h[2]))]
                )
                for share in (0, 1)
            )
        super().__init__(scenario, before, plan_flights(scenario, before))
        self.collapse_times_s = (CHANGE_S,)
        self._buildings.append(after)
        self._sources.append(Sensor(after, scenario.sensor))


def read_level_triangles(run_directory, until_s=np.inf):
    """Return the centres and the signed level areas of the tablet's triangles at `until_s`."""
    directory, model, corners = RunDirectory(run_directory), SceneModel(), []
    grid = directory.read_plan().grid
    for tile, rows in group_views_by_tile(read_tablet_views(directory).views).items():
        for row in [row for row in rows if row.t <= until_s][-1:]:
            surface = model.extract_surface(grid, tile, model.decode_view(row.data, row.quality))
            corners.append(surface.vertices[surface.faces])
    a, b, c = np.concatenate(corners).swapaxes(0, 1)
    return (a + b + c) / 3, np.cross(b - a, c - a)[:, 2] / 2


def measure_moved_fraction(triangles, box, floor_m):
    """Return the fraction of the face of `box` that is mapped past its middle, within 0.1 m."""
    (centers, areas), (x0, y0, bottom_m, x1, y1, top_m) = triangles, box
    sign, level_m = (1, top_m) if bottom_m == floor_m else (-1, bottom_m)
    low, high = np.array([x0, y0]) + 0.3, np.array([x1, y1]) - 0.3
    is_inside = ((centers[:, :2] > low) & (centers[:, :2] < high)).all(axis=1) & (sign * areas > 0)
    offsets_m = sign * (centers[:, 2] - level_m)
    offsets_m *= np.sign(top_m - bottom_m)
    is_moved = is_inside & (-abs(top_m - bottom_m) / 2 < offsets_m) & (offsets_m < 0.1)
    return abs(areas[is_moved].sum()) / np.prod(high - low)


def measure_rubble_error(triangles, box, lift_m):
    """Return the median height error of a heap's mapped top, and the p90 of its magnitude."""
    (centers, areas), blocks = triangles, trimesh.util.concatenate(create_rubble(box, lift_m))
    low, high = np.add(box[:2], 0.3), np.subtract(box[3:5], 0.3)
    is_top = ((centers[:, :2] > low) & (centers[:, :2] < high)).all(axis=1) & (areas > 0)
    is_top &= centers[:, 2] < box[2] + 1
    tops = blocks.triangles_center[blocks.face_normals[:, 2] > 0.5]
    nearest = KDTree(tops[:, :2]).query(centers[is_top, :2])[1]
    errors_m = centers[is_top, 2] - tops[nearest, 2]
    weighted = {"weights": areas[is_top], "method": "inverted_cdf"}
    return np.quantile(errors_m, 0.5, **weighted), np.quantile(abs(errors_m), 0.9, **weighted)
