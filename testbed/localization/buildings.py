"""Meshes of buildings whose walls are not straight, or whose floors are not level."""

from functools import partial

import numpy as np
import trimesh

HEIGHT_M = 2.75


def create_boxes(*bounds):
    """Return the boxes (x0, y0, x1, y1) as one mesh whose triangles are small enough to warp."""
    boxes = [trimesh.creation.box(bounds=[[*b[:2], 0], [*b[2:], HEIGHT_M]]) for b in bounds]
    return trimesh.util.concatenate(boxes).subdivide_to_size(1.4, max_iter=12)


def create_corridor():
    return create_boxes((0, 0, 60, 2.6))


def create_hall():
    columns = [(x, y, x + 0.5, y + 0.5) for x in (6, 12, 18, 24) for y in (5, 11)]
    return create_boxes((0, 0, 30, 16), (15, 0, 15.2, 6), (21, 10, 21.2, 16), *columns)


def create_round_room(radius_m, side_count=64):
    mesh = trimesh.creation.cylinder(radius_m, HEIGHT_M, side_count)
    return mesh.apply_translation([radius_m - 0.5, 1.3, HEIGHT_M / 2])


def bend_mesh(create_mesh, compute_azimuth):
    """Bend the x axis so that its azimuth is `compute_azimuth(x)`."""
    mesh, knots = create_mesh(), np.arange(0, 61, 0.05)
    x, y, z = mesh.vertices.T
    axis = np.cumsum(0.05 * np.exp(1j * compute_azimuth(knots)))
    points = np.interp(x, knots, axis) + 1j * y * np.exp(1j * compute_azimuth(x))
    mesh.vertices = np.column_stack([points.real, points.imag, z])
    return mesh


def raise_mesh(create_mesh, compute_height):
    mesh = create_mesh()
    x, y, z = mesh.vertices.T
    mesh.vertices = np.column_stack([x, y, z + compute_height(x, y)])
    return mesh


def shear_mesh(create_mesh, compute_shift):
    mesh = create_mesh()
    x, y, z = mesh.vertices.T
    mesh.vertices = np.column_stack([x + compute_shift(x, y), y, z])
    return mesh


BUILDINGS = {
    "straight_corridor": create_corridor,
    "straight_hall": create_hall,
    "bend_15_m": partial(bend_mesh, create_corridor, lambda x: x / 15),
    "bend_40_m": partial(bend_mesh, create_corridor, lambda x: x / 40),
    "bend_150_m": partial(bend_mesh, create_corridor, lambda x: x / 150),
    "bend_600_m": partial(bend_mesh, create_corridor, lambda x: x / 600),
    "late_bend": partial(bend_mesh, create_corridor, lambda x: (x - 25).clip(0) / 80),
    "kinks": partial(bend_mesh, create_corridor, lambda x: x // 7.5 * 0.03),
    "bent_hall": partial(bend_mesh, create_hall, lambda x: x / 100),
    "round_room": partial(create_round_room, 10),
    "slope_1_percent": partial(raise_mesh, create_corridor, lambda x, y: 0.01 * x),
    "ramp": partial(raise_mesh, create_corridor, lambda x, y: 0.06 * (x - 15).clip(0, 20)),
    "tilted_hall": partial(raise_mesh, create_hall, lambda x, y: 0.02 * x + 0.01 * y),
    "fanned_hall": partial(shear_mesh, create_hall, lambda x, y: x * y / 150),
}
"""The buildings on which the filter was tuned; see
journal/localization/decisions/bends-and-slopes.md."""

HELD_OUT_BUILDINGS = {
    "s_bend": partial(bend_mesh, create_corridor, lambda x: 0.3 * np.sin(x / 9)),
    "bend_300_m": partial(bend_mesh, create_corridor, lambda x: -x / 300),
    "helix": partial(
        raise_mesh, partial(bend_mesh, create_corridor, lambda x: x / 70), lambda x, y: 0.025 * x
    ),
    "sagging_hall": partial(raise_mesh, create_hall, lambda x, y: x * (x - 30) / 700),
    "tightly_bent_hall": partial(bend_mesh, create_hall, lambda x: -x / 35),
    "polygonal_room": partial(create_round_room, 14, 22),
    "wavy_hall": partial(shear_mesh, create_hall, lambda x, y: 0.3 * np.sin(y / 3)),
}


def write_scenario(directory, name):
    """Write the mesh of the building `name`, and return the path of a scenario that flies it."""
    (BUILDINGS | HELD_OUT_BUILDINGS)[name]().export(directory / f"{name}.ply")
    path = directory / f"{name}.toml"
    path.write_text(
        f'duration_s = 150\n[building]\nkind = "mesh"\npath = "{name}.ply"\nup_axis = "z"\n'
        "scale = 1\nentrance = [1, 1.3, 1.25]\n[swarm]\ndrones = 8\n"
        "[sensor]\nattitude_noise_deg = 0.5\ndropout = 0.05\noutliers = 0.005\n"
    )
    return path
