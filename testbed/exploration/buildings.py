"""Seeded buildings with rooms, doors, stairs, terrain and thin obstacles, as mesh scenarios."""

import math
import random
from functools import partial
from itertools import pairwise
from pathlib import Path

import numpy as np
import trimesh

from tilemesh.scenario.loader import load_scenario

_STOREY_M, _SLAB_M, _DOOR_HEIGHT_M = 3.0, 0.25, 2.05
_STAIRWELL_M = 4.0, 5.0
_DIRECTIONS = (1, 0), (-1, 0), (0, 1), (0, -1)
THIN_M = 0.015

_SCENARIO = """
duration_s = 420
drain_s = 30
[building]
kind = "mesh"
path = "building.ply"
up_axis = "z"
scale = 1
{entrance}
[swarm]
drones = {drone_count}
navigation = "explore"
flight_time_s = 420
[sensor]
attitude_noise_deg = 0.5
dropout = 0.05
outliers = 0.005
[radio]
shared_channel = true
channels = 16
shadowing_m = 5
{radio}
"""


class Site:
    """Axis-aligned solids, given as (x0, x1), (y0, y1), (z0, z1), and rods between two points."""

    def __init__(self, drone_count, entrance=None, yaw_deg=0.0, radio=""):
        self._boxes, self._parts = [], []
        self._drone_count, self._radio = drone_count, radio
        self._rotation = trimesh.transformations.rotation_matrix(math.radians(yaw_deg), (0, 0, 1))
        self._entrance = (
            f"entrance = {(self._rotation[:3, :3] @ entrance).tolist()}" if entrance else ""
        )

    def add_box(self, *ranges):
        self._boxes.append(np.sort(np.array(ranges, float)))

    def add_rod(self, start, end):
        self._parts.append(trimesh.creation.cylinder(THIN_M / 2, segment=(start, end), sections=8))

    def add_debris(self, center, size_m, angles_rad):
        """Add a box that is rotated by the Euler angles `angles_rad`, and that no cut affects."""
        transform = trimesh.transformations.compose_matrix(angles=angles_rad, translate=center)
        self._parts.append(trimesh.creation.box(size_m, transform))

    def cut_box(self, *ranges):
        """Subtract a box from the solids so far."""
        cut, remaining = np.sort(np.array(ranges, float)), []
        for box in self._boxes:
            if (np.minimum(box[:, 1], cut[:, 1]) - np.maximum(box[:, 0], cut[:, 0]) < 1e-6).any():
                remaining.append(box)
                continue
            for axis, side in np.ndindex(3, 2):
                if (box[axis, side] - cut[axis, side]) * (2 * side - 1) > 1e-6:
                    remaining.append(box.copy())
                    remaining[-1][axis, 1 - side] = box[axis, side] = cut[axis, side]
        self._boxes = remaining

    def add_shell(self, width_m, depth_m, levels_m):
        top_m = levels_m[-1] + _STOREY_M
        self.add_box((-0.25, width_m + 0.25), (-0.25, depth_m + 0.25), (levels_m[0] - 0.25, top_m))
        for level_m in levels_m:
            self.cut_box((0, width_m), (0, depth_m), (level_m, level_m + _STOREY_M - _SLAB_M))

    def add_terrain(self, width_m, depth_m, margin_m):
        self.add_box((-margin_m, width_m + margin_m), (-margin_m, depth_m + margin_m), (-0.25, 0))
        self.cut_box((-0.25, width_m + 0.25), (-0.25, depth_m + 0.25), (-1, 1))

    def add_wall(self, x_range, y_range, level_m):
        """One of the two ranges is a single coordinate."""
        x, y = (r if isinstance(r, tuple) else (r - 0.06, r + 0.06) for r in (x_range, y_range))
        self.add_box(x, y, (level_m, level_m + _STOREY_M - _SLAB_M))

    def add_stairs(self, x, y, direction, levels_m):
        """Two flights a storey, in a stairwell that extends from (x, y) in `direction` along y."""
        width_m, depth_m = _STAIRWELL_M
        first_y, landing_y, last_y = (y + direction * offset for offset in (1.4, 3.64, depth_m))
        for high_m in levels_m[1:]:
            self.cut_box((x + 0.06, x + width_m - 0.06), (first_y, last_y), (high_m - 0.3, high_m))
        for level_m in levels_m[:-1]:
            for step in range(8):
                tread = first_y + direction * 0.28 * step, first_y + direction * 0.28 * (step + 1)
                up_m, down_m = level_m + 0.1875 * (step + 1), level_m + 3 - 0.1875 * step
                self.add_box((x + 0.06, x + 1.9), tread, (up_m - 0.3, up_m))
                self.add_box((x + 2.1, x + width_m - 0.06), tread, (down_m - 0.3, down_m))
            landing_z = level_m + 1.3, level_m + 1.5
            self.add_box((x + 0.06, x + width_m - 0.06), (landing_y, last_y), landing_z)

    def write_scenario(self, directory):
        """Write the mesh and its scenario file, and return the path of the latter."""
        directory = Path(directory)
        directory.mkdir(parents=True, exist_ok=True)
        solids = [trimesh.creation.box(bounds=box.T) for box in self._boxes]
        mesh = trimesh.util.concatenate(solids + self._parts)
        mesh.apply_transform(self._rotation)
        mesh.export(directory / "building.ply")
        path = directory / "scenario.toml"
        path.write_text(
            _SCENARIO.format(
                entrance=self._entrance, drone_count=self._drone_count, radio=self._radio
            )
        )
        return path

    def load_scenario(self, directory, *overrides):
        return load_scenario(str(self.write_scenario(directory)), list(overrides))


def create_office(seed, has_open_windows=False):
    """Rooms on both sides of a corridor, a basement, one stairwell and one outer door."""
    generator = random.Random(f"office/{seed}")
    bay_count, levels_m = generator.randint(5, 8), range(-3, generator.choice((4, 4, 7)), 3)
    width_m, depth_m, corridor = 4 * bay_count, 11.9, (5.0, 6.9)
    drone_count = round(0.9 * bay_count * len(levels_m))
    site = Site(drone_count, (-2, 6, 1.25) if has_open_windows else None, generator.uniform(0, 360))
    site.add_terrain(width_m, depth_m, generator.uniform(2, 5))
    site.add_shell(width_m, depth_m, levels_m)
    stair_bay = generator.randrange(bay_count)
    for level_m in levels_m:
        for y, rooms in zip(corridor, ((0, 5), (6.9, depth_m)), strict=True):
            site.add_wall((0, width_m), y, level_m)
            for bay in range(bay_count):
                x, door_x = 4 * bay, 4 * bay + generator.uniform(0.3, 2.7)
                is_stairwell = bay == stair_bay and y == corridor[1]
                site.add_wall(x + 4, rooms, level_m)
                if is_stairwell or generator.random() < 0.9:  # The other doors are closed.
                    door = door_x, door_x + generator.uniform(0.8, 1.0)
                    site.cut_box(door, (y - 0.1, y + 0.1), (level_m, level_m + _DOOR_HEIGHT_M))
                if has_open_windows and level_m >= 0:
                    outer_y = rooms[y == corridor[1]]
                    site.cut_box(
                        (x + 1.2, x + 2.8),
                        (outer_y - 0.3, outer_y + 0.3),
                        (level_m + 0.9, level_m + 2.3),
                    )
                if not is_stairwell:
                    desk_y = rooms[0] + generator.uniform(1.2, 3)
                    site.add_box(
                        (x + 2, x + 3.6), (desk_y, desk_y + 0.8), (level_m, level_m + 0.75)
                    )
    site.add_stairs(4 * stair_bay, corridor[1], 1, levels_m)
    site.cut_box((-0.3, 0), (5.2, 6.7), (0, 2.2))
    return site


def create_home(seed):
    """Rooms that lead into each other, on a basement and two storeys, with one outer door."""
    generator = random.Random(f"home/{seed}")
    column_count, levels_m = generator.randint(3, 4), (-3, 0, 3)
    width_m, depth_m = 4 * column_count, 9.0
    site = Site(10, yaw_deg=generator.uniform(0, 360))
    site.add_terrain(width_m, depth_m, generator.uniform(3, 6))
    site.add_shell(width_m, depth_m, levels_m)
    stair_column = generator.randrange(column_count)
    for level_m in levels_m:
        site.add_wall((0, width_m), 4.0, level_m)
        door_z = level_m, level_m + _DOOR_HEIGHT_M
        for column in range(column_count):
            x, door_y, door_x = 4 * column, generator.uniform(0.3, 2.8), generator.uniform(0.3, 2.8)
            site.cut_box((x + door_x, x + door_x + 0.85), (3.9, 4.1), door_z)
            if column:
                site.add_wall(x, (0, depth_m), level_m)
                site.cut_box((x - 0.1, x + 0.1), (door_y, door_y + 0.85), door_z)
            if column != stair_column:
                height_m = generator.choice((0.5, 0.9, 1.9))
                site.add_box((x + 0.06, x + 1.6), (7.5, depth_m), (level_m, level_m + height_m))
    site.add_stairs(4 * stair_column, 4.0, 1, levels_m)
    door_x = 4 * generator.randrange(column_count) + 1.5
    site.cut_box((door_x, door_x + 1.0), (-0.3, 0), (0, 2.1))
    return site


def _create_hall():
    site = Site(10, entrance=(1, 2, 1.25))
    site.add_shell(20, 12, [0])
    return site


def create_railing(seed):
    """Vertical bars across most of a hall, too dense to fly between."""
    generator, site = random.Random(f"railing/{seed}"), _create_hall()
    x, slope = generator.uniform(6, 12), generator.uniform(-0.3, 0.3)
    for y in np.arange(0.1, 10, generator.uniform(0.12, 0.3)):
        site.add_rod((x + slope * y, y, 0), (x + slope * y, y, 2.75))
    return site


def create_rebar(seed):
    """Separate bars that stand or lean all over a hall."""
    generator, site = random.Random(f"rebar/{seed}"), _create_hall()
    for _ in range(generator.choice((6, 20, 60))):
        x, y = generator.uniform(4, 19), generator.uniform(1, 11)
        lean_x, lean_y = generator.choice((0, 1)) * np.array(
            [generator.gauss(0, 0.6) for _ in "xy"]
        )
        site.add_rod((x, y, 0), (x + lean_x, y + lean_y, generator.uniform(1.6, 2.7)))
    return site


def create_cables(seed):
    """Cables that sag from wall to wall at the heights at which drones fly."""
    generator, site = random.Random(f"cables/{seed}"), _create_hall()
    for _ in range(generator.choice((1, 3, 8))):
        x, z = generator.uniform(5, 17), generator.uniform(1.4, 2.4)
        shares = np.linspace(0, 1, 13)
        sags_m = generator.choice((0, 0.8)) * 4 * shares * (1 - shares)
        points = np.column_stack([x + generator.uniform(-3, 3) * shares, 12 * shares, z - sags_m])
        for start, end in pairwise(points):
            site.add_rod(start, end)
    return site


def create_winding_corridor(seed):
    """Lanes joined at alternate ends, whose walls block the radio."""
    generator = random.Random(f"corridor/{seed}")
    lane_count, width_m = generator.randint(3, 4), generator.uniform(14, 22)
    radio = 'model = "walls"\nrange_m = {0}\nwall_penalty_m = {0}'.format(
        generator.choice((20, 40))
    )
    site = Site(generator.choice((10, 16)), entrance=(1, 1.5, 1.25), radio=radio)
    site.add_shell(width_m, 3 * lane_count, [0])
    for lane in range(1, lane_count):
        site.add_wall((0, width_m - 2.5) if lane % 2 else (2.5, width_m), 3 * lane, 0)
    return site


def create_flats(seed):
    """A terrace of two-storey flats. Each has its own outer door and its own narrow stairs."""
    generator = random.Random(f"flats/{seed}")
    flat_count, levels_m = generator.randint(2, 3), (0, 3)
    flat_m, depth_m = generator.uniform(4.8, 6), generator.uniform(10, 13)
    site = Site(generator.choice((4, 6)) * flat_count, yaw_deg=generator.uniform(0, 360))
    site.add_terrain(flat_count * flat_m, depth_m, generator.uniform(2, 4))
    site.add_shell(flat_count * flat_m, depth_m, levels_m)
    for flat in range(flat_count):
        x, end_x, stair_y = flat * flat_m, (flat + 1) * flat_m, generator.uniform(3.8, 4.4)
        for level_m in levels_m:
            site.add_wall(end_x, (0, depth_m), level_m)
            for y in (stair_y - 1.2, stair_y + 4.8)[level_m == 0 :]:
                door_x = generator.uniform(x + 1.3, end_x - 1.1)
                site.add_wall((x, end_x), y, level_m)
                site.cut_box(
                    (door_x, door_x + generator.uniform(0.8, 0.95)),
                    (y - 0.1, y + 0.1),
                    (level_m, level_m + _DOOR_HEIGHT_M),
                )
            y, top_m = generator.uniform(4.5, 6), level_m + generator.choice((0.5, 0.9, 1.9))
            site.add_box((end_x - 0.9, end_x), (y, y + 1.8), (level_m, top_m))
        site.cut_box((x + 0.06, x + 1.2), (stair_y, stair_y + 3.75), (2.7, 3))
        for step in range(15):
            tread, top_m = (stair_y + 0.25 * step, stair_y + 0.25 * (step + 1)), 0.2 * (step + 1)
            site.add_box((x + 0.06, x + 1.2), tread, (top_m - 0.25, top_m))
        door_x, door_y = generator.uniform(x + 1.5, end_x - 2), generator.choice((0, depth_m))
        site.cut_box((door_x, door_x + 1.0), (door_y - 0.3, door_y + 0.3), (0, 2.1))
    return site


def create_tunnels(seed):
    """A random tree of galleries in rock, which blocks the radio, with rock falls."""
    generator = random.Random(f"tunnels/{seed}")
    side, spacing_m = generator.randint(3, 4), generator.uniform(7, 9)
    yaw_deg, radio = generator.uniform(0, 360), 'model = "walls"\nwall_penalty_m = 15'
    site = Site(6 * side, entrance=(0, 0, 1.25), yaw_deg=yaw_deg, radio=radio)
    junctions, half_m = [(0, 0)], generator.uniform(0.9, 1.5)
    galleries = []
    while len(junctions) < 0.8 * side**2:
        start, (dx, dy) = generator.choice(junctions), generator.choice(_DIRECTIONS)
        end = start[0] + dx, start[1] + dy
        if end not in junctions and min(end) >= 0 and max(end) < side:
            junctions.append(end)
            galleries.append(spacing_m * np.sort(np.transpose([start, end])) + (-half_m, half_m))
    for gallery in galleries:
        site.add_box(*(gallery + np.array([-0.2, 0.2])), (-0.2, 2.8))
    for gallery in galleries:
        site.cut_box(*gallery, (0, 2.6))
        if generator.random() < 0.3:
            angles_rad = [generator.uniform(-0.3, 0.3) for _ in "xyz"]
            site.add_debris((*gallery.mean(axis=1), 0.3), (1.5, 1.5, 1), angles_rad)
    return site


def create_warehouse(seed):
    """A hall of 6 m with racks, and a row of rooms under a mezzanine."""
    generator = random.Random(f"warehouse/{seed}")
    room_count, width_m = generator.randint(3, 5), generator.uniform(22, 32)
    depth_m = 4.5 * room_count
    site = Site(round(width_m * depth_m / 25), yaw_deg=generator.uniform(0, 360))
    site.add_terrain(width_m, depth_m, generator.uniform(2, 4))
    site.add_shell(width_m, depth_m, (0, 3))
    site.cut_box((5, width_m), (0, depth_m), (2.7, 3))
    site.add_wall(5, (0, depth_m), 0)
    for room in range(room_count):
        door_y = 4.5 * room + generator.uniform(0.4, 3.1)
        site.add_wall((0, 5), 4.5 * (room + 1), 0)
        site.cut_box((4.9, 5.1), (door_y, door_y + 0.9), (0, _DOOR_HEIGHT_M))
    for x in np.arange(8, width_m - 4, generator.uniform(3.2, 4.5)):
        site.add_box((x, x + 1), (2.5, depth_m - 2.5), (0, generator.uniform(2, 4.5)))
    door_y = generator.uniform(1, depth_m - 4)
    site.cut_box((width_m, width_m + 0.3), (door_y, door_y + 3), (0, 3))
    return site


def create_ruin(seed):
    """One storey of rooms with holes in the roof. Debris leaves only the top of some doors open."""
    generator = random.Random(f"ruin/{seed}")
    shape, room_m = (generator.randint(3, 4), generator.randint(2, 3)), generator.uniform(4, 5)
    width_m, depth_m = (room_m * count for count in shape)
    site = Site(4 + math.prod(shape), yaw_deg=generator.uniform(0, 360))
    site.add_terrain(width_m, depth_m, generator.uniform(2, 4))
    site.add_shell(width_m, depth_m, [0])
    for column, row in np.ndindex(shape):
        x, y = room_m * column, room_m * row
        site.add_wall(x + room_m, (y, y + room_m), 0)
        site.add_wall((x, x + room_m), y + room_m, 0)
    for column, row in np.ndindex(shape):
        corner = room_m * np.array([column, row])
        axis = generator.randrange(2) if column and row else int(not column)
        door = corner + np.roll((0, generator.uniform(0.9, room_m - 0.9)), axis)
        site.cut_box(*(door[:, None] + (-0.55, 0.55)), (0, 2.2))
        angles_rad = [generator.uniform(-0.15, 0.15) for _ in "xyz"]
        if (column or row) and generator.random() < 0.4:
            site.add_debris((*door, 0.3), (1.6, 1.6, 1.2), angles_rad)
        if generator.random() < 0.3:
            center = corner + room_m / 2
            site.cut_box(*(center[:, None] + (-0.9, 0.9)), (2.7, 3.1))
            site.add_debris((*center, 0.6), (1.8, 1.8, 0.25), np.add(angles_rad, (0.6, 0, 0)))
    return site


SITES = {
    "office": create_office,
    "windows": partial(create_office, has_open_windows=True),
    "home": create_home,
    "railing": create_railing,
    "rebar": create_rebar,
    "cables": create_cables,
    "corridor": create_winding_corridor,
    "flats": create_flats,
    "tunnels": create_tunnels,
    "warehouse": create_warehouse,
    "ruin": create_ruin,
}
