"""A room with boxes, and measurements of its mapped surface."""

import numpy as np
import pytest

from testbed.model.scenes import (
    GRID,
    create_floor,
    create_wall,
    measure_triangles,
)
from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.messages import Quality

MODEL = SceneModel()
ROOM = [create_floor(0.15), create_floor(2.85), create_wall(0.2), create_wall(3.8)]
CORNERS = [(0.7, 0.4, 1.5), (3.3, 3.6, 1.5), (0.7, 3.6, 1.5), (3.3, 0.4, 1.5)]
DIRTY = {"attitude_noise_deg": 0.5, "dropout": 0.05, "outliers": 0.005}
CORNER_WEIGHTS = np.random.default_rng(0).dirichlet([1, 1, 1], 200)
each_sensor = pytest.mark.parametrize("sensor", [{}, DIRTY], ids=["clean", "dirty"])


def create_sides(xs, ys, zs):
    return [[(x, y, z) for y in ys for z in zs] for x in xs] + [
        [(x, y, z) for x in xs for z in zs] for y in ys
    ]


def create_box(xs, ys, zs):
    return [*create_sides(xs, ys, zs), [(x, y, zs[1]) for x in xs for y in ys]]


PERSON = create_box((1.8, 2.3), (1.7, 2.2), (0.15, 1.9))


def measure_area(state, low=(0.6, 0, 0.4), high=(3.4, 4, 2.6)):
    """Return the mapped area in a box, by default the room's open space."""
    surface = MODEL.extract_surface(GRID, 0, MODEL.build_view(state, Quality.GEOMETRY))
    points = CORNER_WEIGHTS @ surface.vertices[surface.faces]
    shares = ((points > low) & (points < high)).all(axis=2).mean(axis=1)
    return np.linalg.norm(measure_triangles(MODEL, state)[1], axis=1) @ shares


def measure_centred_area(state, low=(0.6, 0, 0.4), high=(3.4, 4, 2.6)):
    """Return the area of the triangles whose centres are in a box."""
    centers, area_vectors = measure_triangles(MODEL, state)
    is_inside = ((centers > low) & (centers < high)).all(axis=1)
    return np.linalg.norm(area_vectors[is_inside], axis=1).sum()


def get_cells(state):
    return MODEL.build_view(state, Quality.GEOMETRY).cells
