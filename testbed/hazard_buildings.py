"""Seeded buildings with shafts, trenches, holes, slopes, rails, beams, split levels and roof decks.

Each is a hall of 18 x 12 m, made of boxes at random sizes, and turned and shifted against the grid.
A *field* building also has grids, rails of 20 mm, beams and fallen slabs, and its swarm explores
with the sensor of the field scenarios. *Low hazards* add lone gaps, narrow kerbs, bars at ankle
height, and slabs that fall in flight.
"""

import itertools
from dataclasses import replace

import numpy as np
import trimesh

from tilemesh import api
from tilemesh.world.sensor.camera import Sensor
from tilemesh.world.world import build_world, load_building

LAYOUTS = ("dock", "sloping deck", "split level", "roof deck")
LENGTH_M, WIDTH_M = 18, 12
RAMP_WIDTH_M = 2.4
BAR_M = 0.02
GAP_M = 0.15
FALL_S = 100.0
FIELD_KEYS = (
    'navigation = "explore"\n[sensor]\nattitude_noise_deg = 0.5\ndropout = 0.05\noutliers = 0.005\n'
)


def get_layout(seed):
    return LAYOUTS[seed % len(LAYOUTS)]


def create_box(x0, y0, z0, x1, y1, z1, rise_m=0.0):
    """Return a box whose end at `x1` is lifted by `rise_m`."""
    box = trimesh.creation.box(bounds=[(x0, y0, z0), (x1, y1, z1)])
    box.vertices[:, 2] += rise_m * (box.vertices[:, 0] - x0) / (x1 - x0)
    return box


def create_deck(outline, bottom_m, level_m, holes):
    """Return the boxes that fill the rectangle `outline` around the rectangles in `holes`."""
    boxes = []
    for x0, x1 in itertools.pairwise(sorted({x for item in (outline, *holes) for x in item[::2]})):
        cuts = sorted(hole[1::2] for hole in holes if hole[0] <= x0 and x1 <= hole[2])
        ys = [outline[1], *itertools.chain(*cuts), outline[3]]
        spans = zip(ys[::2], ys[1::2], strict=True)
        boxes += [create_box(x0, y0, bottom_m, x1, y1, level_m) for y0, y1 in spans if y0 < y1]
    return boxes


def create_walls(height_m):
    """Return four walls, with a door at x = 0."""
    return [
        create_box(-0.2, -0.2, 0, LENGTH_M + 0.2, 0, height_m),
        create_box(-0.2, WIDTH_M, 0, LENGTH_M + 0.2, WIDTH_M + 0.2, height_m),
        create_box(LENGTH_M, 0, 0, LENGTH_M + 0.2, WIDTH_M, height_m),
        create_box(-0.2, 0, 0, 0, 5, height_m),
        create_box(-0.2, 7, 0, 0, WIDTH_M, height_m),
        create_box(-0.2, 5, 2.1, 0, 7, height_m),
    ]


def create_roof(height_m):
    return create_box(-0.2, -0.2, height_m, LENGTH_M + 0.2, WIDTH_M + 0.2, height_m + 0.2)


def draw_holes(random, xs, ys):
    """Return a hole of 0.5 to 1.2 m, or a trench, near each corner of the lattice `xs` by `ys`."""
    holes = []
    for corner in itertools.product(xs, ys):
        size_m = np.full(
            2, random.choice([0.5, random.uniform(0.5, 0.8), random.uniform(0.8, 1.2)])
        )
        if random.random() < 0.25:
            size_m[random.integers(2)] = random.uniform(1.2, 1.8)
        low = corner + random.uniform(0, 0.5, 2)
        holes.append((*low, *(low + size_m)))
    return holes


def draw_dock(random):
    """Return the boxes and levels of a hall with a dock, a kerb, a rail, a beam and a low slab."""
    dock_m, ceiling_m = random.uniform(0.7, 1.4), random.uniform(3.4, 4.2)
    x, kerb_m = random.uniform(1, 1.5), random.uniform(0.18, 0.3)
    slab_m, soffit_m = random.uniform(1.0, 1.7), random.uniform(1.7, 2.2)
    beam_x, beam_m = random.uniform(9.5, 10.5), soffit_m - random.uniform(0.3, 0.5)
    tube_m = random.uniform(0.04, 0.1)
    boxes = [
        *create_walls(ceiling_m),
        create_roof(ceiling_m),
        create_box(14, 0, 0, LENGTH_M, WIDTH_M, dock_m),
        create_box(7, 0, -0.25, 14, RAMP_WIDTH_M, 0, dock_m),
        create_box(x, 0.5, 0, x + 3, 0.5 + random.uniform(0.5, 1), kerb_m),
        create_box(4.5, 9.5, slab_m, 7.5, WIDTH_M, slab_m + random.uniform(0.2, 0.5)),
        create_box(8.5, 9.5, soffit_m, 12, WIDTH_M, soffit_m + 0.2),
        create_box(beam_x, 9.5, beam_m, beam_x + random.uniform(0.15, 0.4), WIDTH_M, soffit_m),
        *(create_box(0, 10, z, 3.5, 10 + tube_m, z + tube_m) for z in (0.5, 1.05)),
    ]
    return boxes, [0, dock_m]


def draw_upper_deck(random, has_roof):
    level_m, thickness_m = random.uniform(2.7, 3.4), random.uniform(0.15, 0.4)
    top_m = level_m + (2.8 if has_roof else random.uniform(0.8, 1.3))
    holes = [(4, 0, 14, RAMP_WIDTH_M), *draw_holes(random, (2, 5.8, 9.6, 13.4), (4.2, 8))]
    boxes = [
        *create_walls(top_m),
        *[create_roof(top_m)] * has_roof,
        create_box(3, 0, -0.2, 14, RAMP_WIDTH_M, 0, level_m),
        *create_deck((0, 0, LENGTH_M, WIDTH_M), level_m - thickness_m, level_m, holes),
    ]
    return boxes, [0, level_m]


def draw_split_level(random):
    rise_m = random.uniform(1.3, 1.9)
    top_m = 2 * rise_m
    boxes = [
        *create_walls(top_m + 2.7),
        create_roof(top_m + 2.7),
        create_box(6, 0, -0.25, 13, RAMP_WIDTH_M, 0, rise_m),
        create_box(13, 0, 0, LENGTH_M, WIDTH_M, rise_m),
        create_box(6, WIDTH_M - RAMP_WIDTH_M, top_m - 0.25, 13, WIDTH_M, top_m, -rise_m),
        *create_deck((0, 0, 6, WIDTH_M), top_m - 0.25, top_m, draw_holes(random, [1.5], (2, 6))),
    ]
    return boxes, [0, rise_m, top_m]


def create_grid(hole, pitch_m, width_m, depth_m, is_crossed):
    """Return the bars over the rectangle `hole`, whose tops are level with the ground."""
    x0, y0, x1, y1 = hole
    xs, ys = (
        np.arange(low + pitch_m, high - width_m, pitch_m) for low, high in (hole[::2], hole[1::2])
    )
    return [create_box(x, y0, -depth_m, x + width_m, y1, 0) for x in xs] + [
        create_box(x0, y, -depth_m, x1, y + width_m, 0) for y in ys if is_crossed
    ]


def place_boxes(random, boxes):
    """Turn `boxes` about the origin, and move them to a random position on the ground floor."""
    transform = trimesh.transformations.rotation_matrix(random.uniform(0, 2 * np.pi), (0, 0, 1))
    transform[:2, 3] = random.uniform((3, 3), (12, 10))
    return [box.apply_transform(transform) for box in boxes]


def draw_rail(random):
    """Return two posts with one or two rails between them, which may slope."""
    half_m, heights_m = random.uniform(0.75, 2), random.uniform(0.2, 1.7, random.integers(1, 3))
    rise_m = random.choice([0, 0, random.uniform(0, 0.8)])
    boxes = [create_box(-half_m, 0, z, half_m, BAR_M, z + BAR_M, rise_m) for z in heights_m]
    posts = zip((-half_m, half_m - BAR_M), heights_m.max() + np.array([0, rise_m]), strict=True)
    return boxes + [create_box(x, 0, 0, x + BAR_M, BAR_M, top_m) for x, top_m in posts]


def draw_field_hazards(random, holes, rod_count):
    """Return grids over some of `holes`, rails, a low and a high beam, and two fallen slabs."""
    boxes = []
    for hole in [holes[0], *itertools.compress(holes[1:], random.random(len(holes)) < 0.3)]:
        sizes_m = random.uniform((0.2, BAR_M, BAR_M), (0.45, 0.05, 0.1))
        boxes += create_grid(hole, *sizes_m, is_crossed=random.random() < 0.5)
    beam_m, slab_m = random.uniform(1.0, 1.7), random.uniform(0.15, 0.35)
    groups = [
        *(draw_rail(random) for _ in range(3)),
        [create_box(-1.2, 0, 0, 1.2, *random.uniform((0.06, 0.15), (0.3, 0.3)))],
        [create_box(-1.2, 0, beam_m, 1.2, random.uniform(0.06, 0.2), beam_m + 0.15)],
        [create_box(-1, -0.7, 0, 1, 0.7, slab_m)],
        [create_box(-1.2, -0.7, -0.15, 1.2, 0.7, 0.05, random.uniform(0.6, 1.6))],
        *([create_box(0, 0, 0, BAR_M, BAR_M, random.uniform(0.6, 1.5))] for _ in range(rod_count)),
    ]
    return boxes + [box for group in groups for box in place_boxes(random, group)]


def add_lone_gaps(random, holes):
    """Add four square gaps to `holes`, two of them of the least size that the claim covers."""
    for size_m in (GAP_M, GAP_M, *random.uniform(GAP_M, 2 * GAP_M, 2)):
        lows = random.uniform((0.5, 2.6), (12.5, WIDTH_M - 0.3), (100, 1, 2))
        others = np.array(holes)
        is_apart = ((lows > others[:, 2:]) | (lows + size_m < others[:, :2])).any(axis=2)
        (low,) = lows[is_apart.all(axis=1)][0]
        holes.append((*low, *(low + size_m)))


def draw_low_obstacles(random):
    """Return two narrow kerbs, two bars whose tops are 0.1 to 0.15 m high, a block and a stub."""
    kerbs_m = random.uniform((0.05, 0.1), (0.3, 0.2), (2, 2))
    bars_m = zip((BAR_M, random.uniform(BAR_M, 0.06)), random.uniform(0.1, 0.15, 2), strict=True)
    boxes = [
        *(create_box(-1, 0, 0, 1, *size_m) for size_m in kerbs_m),
        *(create_box(-1, 0, top_m - size_m, 1, size_m, top_m) for size_m, top_m in bars_m),
        create_box(0, 0, 0, *random.uniform(0.1, 0.35, 3)),
        create_box(0, 0, 0, BAR_M, BAR_M, random.uniform(0.2, 0.4)),
    ]
    return [placed for box in boxes for placed in place_boxes(random, [box])]


def draw_falling_slabs(random):
    """Return a level and a tilted slab."""
    level_m, rise_m = random.uniform((0.15, 0.2), (0.6, 0.7))
    slabs = create_box(-1, -0.8, 0, 1, 0.8, level_m), create_box(-1, -0.8, 0, 1, 0.8, 0.2, rise_m)
    return [placed for slab in slabs for placed in place_boxes(random, [slab])]


def add_fallen_slabs(building, directory):
    """Return `building` as it is from `FALL_S` on, or None if no slab falls in `directory`."""
    if not (directory / "slabs.ply").exists():
        return None
    slabs = trimesh.load_mesh(directory / "slabs.ply")
    vertices = (slabs.vertices - building.site_offset).astype(np.float32)
    faces = (slabs.faces + len(building.vertices)).astype(np.int32)
    return replace(
        building,
        vertices=np.vstack([building.vertices, vertices]),
        faces=np.vstack([building.faces, faces]),
        face_colors=np.vstack([building.face_colors, building.face_colors[: len(faces)]]),
    )


def build_hazard_world(scenario, directory):
    """Return the world of `create_scenario`. A `collapse` fault needs a generated building."""
    world = build_world(scenario)
    if fallen := add_fallen_slabs(load_building(scenario), directory):
        world.collapse_times_s = (FALL_S,)
        world._buildings.append(fallen)
        world._sources.append(Sensor(fallen, scenario.sensor))
    return world


def create_scenario(directory, seed, is_field=False, rod_count=0, has_low_hazards=False):
    """Write the building of `seed` into `directory`, and return its scenario.

    A field building gets `rod_count` upright rods of 20 mm that stand alone.
    """
    random, layout = np.random.default_rng(seed), get_layout(seed)
    if layout == "dock":
        boxes, levels_m = draw_dock(random)
    elif layout == "split level":
        boxes, levels_m = draw_split_level(random)
    else:
        boxes, levels_m = draw_upper_deck(random, has_roof=layout == "sloping deck")
    outline = (*-random.uniform((3.5, 0.5), (4, 1)), LENGTH_M + 0.5, WIDTH_M + 0.5)
    depth_m = random.uniform(1, 3)
    holes = draw_holes(random, (2.5, 6.3, 10.1), (3.6, 7))
    if is_field:
        holes.insert(0, (0.4, 2.2, *random.uniform((1.4, 3.4), (2.3, 4.5))))
        boxes += draw_field_hazards(random, holes, rod_count)
    low_random = np.random.default_rng([seed, 1])  # The rest of the building stays the same.
    if has_low_hazards:
        add_lone_gaps(low_random, holes)
        boxes += draw_low_obstacles(low_random)
    boxes += create_deck(outline, -depth_m, 0, holes)
    boxes += create_deck(outline, -depth_m - 0.2, -depth_m, [])
    transform = trimesh.transformations.rotation_matrix(
        random.choice([0, *random.uniform(0, 2 * np.pi, 2)]), (0, 0, 1)
    )
    transform[2, 0] = random.uniform(0.03, 0.15) * (layout == "sloping deck")
    trimesh.util.concatenate(boxes).apply_transform(transform).export(directory / "site.ply")
    if has_low_hazards:
        slabs = trimesh.util.concatenate(draw_falling_slabs(low_random))
        slabs.apply_transform(transform).export(directory / "slabs.ply")
    entrance = (transform @ (-2, 6, 1, 1))[:3].tolist()
    (directory / "site.toml").write_text(
        f"duration_s = {130 if is_field else 70}\ndrain_s = 20\n"
        f"[swarm]\ndrones = {6 + 2 * len(levels_m)}\nhotspot_drones = 0\n{FIELD_KEYS * is_field}"
        f'[building]\nkind = "mesh"\npath = "site.ply"\nup_axis = "z"\nscale = 1\n'
        f"entrance = {entrance}\n"
    )
    return api.load_scenario(directory / "site.toml", seed=seed)
