"""Seeded buildings of many kinds, with or without doors, windows, furniture and terrain."""

from itertools import pairwise

import numpy as np
import trimesh

# Ranges of the length, the width, the headroom and the storey count; the rooms' size, if divided.
KINDS = {
    "bungalow": ((9, 22), (6, 11), (2.3, 3), (1, 1), 4),
    "house": ((8, 14), (7, 11), (2.3, 3.2), (2, 3), 4),
    "narrow house": ((8, 16), (3.3, 6), (2.4, 3.2), (2, 4), 4),
    "apartment block": ((16, 45), (10, 16), (2.5, 3.3), (4, 8), 3.2),
    "office": ((20, 50), (12, 25), (2.7, 4), (1, 5), 7),
    "tower": ((6, 12), (5, 10), (2.5, 3.3), (5, 10), 5),
    "room": ((4, 9), (3, 6), (2.3, 3.4), (1, 1), None),
    "hall": ((20, 60), (10, 35), (5, 14), (1, 1), None),
    "high hall": ((30, 60), (10, 30), (18, 32), (1, 1), None),
    "warehouse": ((25, 70), (12, 30), (6, 13), (1, 1), None),
    "archive": ((10, 20), (8, 14), (2.5, 3.4), (1, 2), None),
    "corridor": ((12, 50), (1.5, 4.5), (2.3, 4.5), (1, 1), None),
    "shaft": ((2.5, 7), (2.2, 4), (6, 25), (1, 1), None),
}
_CUBE = trimesh.creation.box(bounds=((0, 0, 0), (1, 1, 1))).triangles


def cut_openings(box, axes, openings):
    """Return `box` as boxes without `openings`, which are (low, high) pairs along two `axes`."""
    box = np.reshape(box, (2, 3)).astype(float)
    edges = [
        np.unique(np.clip([*box[:, axis], *(v for o in openings for v in o[i])], *box[:, axis]))
        for i, axis in enumerate(axes)
    ]
    boxes = []
    for first in pairwise(edges[0]):
        for second in pairwise(edges[1]):
            u, v = np.mean(first), np.mean(second)
            if not any(a[0] < u < a[1] and b[0] < v < b[1] for a, b in openings):
                boxes.append(box.copy())
                boxes[-1][:, axes[0]], boxes[-1][:, axes[1]] = first, second
    return boxes


def create_shelves(x, y, z, length, depth, height, gap, board):
    boards = [(x, y, h, x + length, y + depth, h + board) for h in z + np.arange(0.1, height, gap)]
    return boards + [(u, y, z, u + 0.03, y + depth, z + height) for u in (x, x + length)]


def create_furniture(random, low, high, z):
    """Return shelves, tables, beds and wardrobes between the plan corners `low` and `high`."""
    boxes = []
    for _ in range(min(12, 1 + int(np.prod(high - low) / 5))):
        kind = random.integers(4)
        size = np.array([(1, 0.3), (1.6, 0.8), (2, 1.4), (1.2, 0.6)][kind])
        size = size[::-1] if kind and random.random() < 0.5 else size
        if (high - low < size + 0.1).any():
            continue
        corner = random.uniform(low, high - size)
        if random.random() < 0.6:
            axis = random.integers(2)
            corner[axis] = random.choice([low[axis], high[axis] - size[axis]])
        (x, y), (u, v) = corner, corner + size
        if kind == 0:
            boxes += create_shelves(x, y, z, *size, 2, random.uniform(0.3, 0.45), 0.02)
        elif kind == 1:
            boxes += [(x, y, z + 0.7, u, v, z + random.uniform(0.73, 0.78))]
            legs = [(a, b) for a in (x, u - 0.05) for b in (y, v - 0.05)]
            boxes += [(a, b, z, a + 0.05, b + 0.05, z + 0.7) for a, b in legs]
        else:
            boxes += [(x, y, z, u, v, z + (0.5, 2)[kind - 2])]
    return boxes


def create_racks(random, size, z, headroom):
    is_high = headroom > 5
    depth, aisle = random.uniform(*((1.1, 1.5), (2.4, 3)) if is_high else ((0.5, 0.7), (0.9, 1)))
    gap, board = (random.uniform(0.9, 1.8), 0.08) if is_high else (0.35, 0.02)
    length, height, is_solid = size[0] - 4, headroom - 0.5, random.random() < 0.3
    return [
        box
        for y in np.arange(1.5, size[1] - depth - 1, depth + aisle)
        for box in (
            [(2, y, z, 2 + length, y + depth, z + height)]
            if is_solid
            else create_shelves(2, y, z, length, depth, height, gap, board)
        )
    ]


def create_building(kind, seed):
    """Return a mesh in metres with z up, and the options that were drawn for it."""
    random = np.random.default_rng([seed, list(KINDS).index(kind)])
    *ranges, storey_counts, room_m = KINDS[kind]
    *size, headroom = (random.uniform(*item) for item in ranges)
    options = {
        "doors": str(random.choice(["lintel", "full height", "closed"], p=[0.6, 0.2, 0.2])),
        "has_windows": random.random() < 0.5 and kind not in ("shaft", "corridor"),
        "is_furnished": random.random() < 0.7 and kind not in ("shaft", "corridor"),
        "terrain_m": float(random.choice([0, 0.1, 1], p=[0.8, 0.1, 0.1])),
        "is_inverted": random.random() < 0.1,
        "yaw_deg": float(random.choice([0, 90, 180, 270, 25], p=[0.3, 0.3, 0.15, 0.15, 0.1])),
    }
    slab = random.uniform(0.15, 0.3) if random.random() < 0.7 else random.uniform(0.3, 0.6)
    wall, door = random.uniform(0.15, 0.4), random.uniform((0.75, 1.98), (1.1, 2.2))
    edges = []
    for length in size:
        count = max(1, round(length / (room_m or length)))
        jitter = random.uniform(-0.2, 0.2, count + 1) * random.integers(2)
        jitter[[0, -1]] = 0
        edges.append((np.arange(count + 1) + jitter) * length / count)
    hole = [(0, extent) for extent in random.permutation([1.1, random.uniform(2.5, 3.2)])]
    storey_count = random.integers(*storey_counts, endpoint=True)
    plan, layout_seed, boxes, furniture = np.array(size), random.integers(1 << 30), [], []
    for storey in range(storey_count + 1):
        z = storey * (headroom + slab)
        deck = (-wall, -wall, z - slab, *(plan + wall), z)
        boxes += cut_openings(deck, (0, 1), [hole] * int(0 < storey < storey_count))
        if storey == storey_count:
            break
        layout = np.random.default_rng(layout_seed)
        door_span = z, z + (door[1] if options["doors"] == "lintel" else headroom)
        entrance_axis = layout.integers(2)
        for axis in 0, 1:
            for index, position in enumerate(edges[axis]):
                is_outer, openings = index in (0, len(edges[axis]) - 1), []
                for low, high in pairwise(edges[1 - axis]):
                    start, width = layout.uniform(low + 0.1, high - 1.2), layout.uniform(0.8, 2.4)
                    is_entrance = (storey, index, low, axis) == (0, 0, 0, entrance_axis)
                    if options["doors"] != "closed" and (is_entrance or not is_outer):
                        openings.append(((start, start + door[0]), door_span))
                    elif is_outer and options["has_windows"]:
                        openings.append(((start, min(high, start + width)), (z + 0.9, z + 2.05)))
                box = np.array([(-wall, -wall, z), (*(plan + wall), z + headroom)])
                thickness = wall if is_outer else 0.1
                box[:, axis] = np.add(position - (wall if index == 0 else 0), (0, thickness))
                boxes += cut_openings(box, (1 - axis, 2), openings)
        if kind in ("warehouse", "archive"):
            furniture += create_racks(random, size, z, headroom)
        elif options["is_furnished"]:
            for xs in pairwise(edges[0]):
                for ys in pairwise(edges[1]):
                    low, high = np.transpose([xs, ys])
                    furniture += create_furniture(random, low + 0.1, high, z)
    if options["terrain_m"]:
        boxes.append((-25, -25, -slab - options["terrain_m"], *(plan + 25), -slab))
    corners = np.array([np.reshape(box, (2, 3)) for box in boxes + furniture])
    triangles = corners[:, None, None, 0] + _CUBE * np.ptp(corners, axis=1)[:, None, None]
    triangles = triangles.reshape(-1, 3, 3)[:, :: -1 if options["is_inverted"] else 1]
    mesh = trimesh.Trimesh(**trimesh.triangles.to_kwargs(triangles), process=False)
    turn = trimesh.transformations.rotation_matrix(np.radians(options["yaw_deg"]), (0, 0, 1))
    return mesh.apply_transform(turn), options
