"""Sites whose ground, floors and entrance are easy to get wrong. Each door is at x = 0, y = 3."""

import numpy as np
import trimesh


def create_boxes(*corners):
    boxes = [trimesh.creation.box(bounds=np.reshape(box, (2, 3))) for box in corners]
    return trimesh.util.concatenate(boxes)


def create_walls(low, high):
    plans = [(11.7, 0, 12, 8), (0, 0, 12, 0.3), (0, 7.7, 12, 8), (0, 0, 0.3, 2), (0, 4, 0.3, 8)]
    return create_boxes(*((x0, y0, low, x1, y1, high) for x0, y0, x1, y1 in plans))


def create_storeys(*headrooms_m, slab_m=0.3, has_ground_slab=True):
    """Return 12 x 8 m storeys from z = 0 up, with a shaft between them at x > 10."""
    parts, z = [create_boxes((0, 0, -slab_m, 12, 8, 0))] * has_ground_slab, 0
    for index, headroom_m in enumerate(headrooms_m, 1):
        top = z + headroom_m + slab_m
        length_m = 12 if index == len(headrooms_m) else 10
        parts += [create_walls(z, top), create_boxes((0, 0, top - slab_m, length_m, 8, top))]
        z = top
    return trimesh.util.concatenate(parts)


def create_sheet(xs, ys, compute_height, hole=None):
    """Return a single skin that faces up, without the cells inside the plan rectangle `hole`."""
    x, y = np.meshgrid(xs, ys, indexing="ij")
    vertices = np.stack([x, y, compute_height(x, y) + 0.0 * x], axis=-1).reshape(-1, 3)
    first = np.arange(x.size).reshape(x.shape)[:-1, :-1].reshape(-1, 1)
    mesh = trimesh.Trimesh(vertices, first + np.array([0, len(ys), len(ys) + 1, 1]))
    if hole:
        centers = mesh.triangles_center[:, :2]
        mesh.update_faces(~((centers > hole[:2]) & (centers < hole[2:])).all(axis=1))
    return mesh


def create_terrain(compute_height=lambda x, y: 0):
    return create_sheet(np.arange(-4, 17), np.arange(-4, 13), compute_height, (0, 0, 12, 8))


def create_house_with_basement(depth_m=3):
    house = create_storeys(depth_m - 0.3, 3).apply_translation((0, 0, -depth_m))
    return house + create_boxes((0, 2, -depth_m, 0.3, 4, 0))


def create_climbing_tunnel(rise_m=6):
    """Return one skin that faces inward, 30 m long, with open ends."""
    tunnel = create_boxes((0, 1, 0, 30, 5, 3))
    tunnel.update_faces(np.abs(tunnel.face_normals[:, 0]) < 0.5)
    tunnel.invert()
    tunnel.vertices[:, 2] += tunnel.vertices[:, 0] * rise_m / 30
    return tunnel


def create_triangle(*corners):
    return trimesh.Trimesh(corners, [(0, 1, 2)])
