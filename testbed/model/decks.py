"""Deltas of a whole and a holed deck, at chosen observation times."""

import numpy as np

from testbed.model.rooms import CORNERS, MODEL, create_sides, measure_area, measure_centred_area
from testbed.model.scenes import GRID, create_floor, render_frames
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.protocol.messages import Quality

ABOVE_DECK = [(x, y, 2.6) for x, y, _ in CORNERS]
DECK = [create_floor(1.15), create_floor(0.85)]
EDGES = (0, 1, 3, 4)
HOLED_DECK = create_sides((1, 3), (1, 3), (0.85, 1.15)) + [
    [(x, y, 1.15) for x in EDGES[i : i + 2] for y in EDGES[j : j + 2]]
    for i, j in np.ndindex(3, 3)
    if (i, j) != (1, 1)
]
BLANK = MODEL.create_state()


def observe(scene, time_s, positions=ABOVE_DECK, store=None, **sensor):
    store = store or SampleStore(GRID)
    for frame in render_frames(scene, positions, seed=int(time_s), frame_count=16, **sensor):
        store.add_frame(frame, time_s=time_s)
    return store


def fit_delta(store, state):
    base = MODEL.build_view(state, Quality.GEOMETRY)
    store.record_view(0, base)
    return base, MODEL.fit_delta(store.take_samples(0), base).payload


def write_store(store, state):
    base, payload = fit_delta(store, state)
    return MODEL.merge_delta(state, base, payload) if payload else state


def measure_hole_cover(state):
    """Return the area by triangle centres, and the clipped area in a smaller box."""
    centred_m2 = measure_centred_area(state, (1.2, 1.2, 1), (2.8, 2.8, 1.3))
    return centred_m2, measure_area(state, (1.3, 1.3, 1), (2.7, 2.7, 1.3))
