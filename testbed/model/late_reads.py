"""Decks with holes, observed from a circle."""

import numpy as np

from testbed.model.decks import DECK, observe
from testbed.model.rooms import MODEL, create_sides
from testbed.model.scenes import measure_triangles, render_frames
from tilemesh.model.sampling.recent_frames import MAX_FRAME_COUNT

DISTANT_FRAME = render_frames(DECK, [(50, 50, 2)], frame_count=1)[0]


def observe_from_circle(scene, time_s, z, store=None, **sensor):
    """Return a store whose frames of `scene`, from level cameras at height `z`, have expired."""
    positions = [(2 + 2.5 * np.cos(angle), 2 + 2.5 * np.sin(angle), z) for angle in range(6)]
    store = observe(scene, time_s, positions, store, pitches=(0,), **sensor)
    for _ in range(MAX_FRAME_COUNT):
        store.add_frame(DISTANT_FRAME, time_s=time_s + 16)
    return store


def create_holed_deck(z, x, y, size_m):
    xs, ys = (-4, x, x + size_m, 8), (-4, y, y + size_m, 8)
    return create_sides(xs[1:3], ys[1:3], (z - 0.3, z)) + [
        [(x, y, level) for x in xs[i : i + 2] for y in ys[j : j + 2]]
        for i, j in np.ndindex(3, 3)
        for level in (z - 0.3, z)
        if (i, j) != (1, 1)
    ]


def measure_deck_area(state, z):
    """Return the area near height `z` of the triangles that face up or down."""
    centers, area_vectors = measure_triangles(MODEL, state)
    is_level = np.abs(area_vectors).argmax(axis=1) == 2
    return np.abs(area_vectors[is_level & (np.abs(centers[:, 2] - z) < 0.15), 2]).sum()
