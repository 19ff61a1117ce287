"""Loads every model kernel, so that forked processes share the compiled code."""

import numpy as np

from tilemesh.model.field.tile_state import TileState
from tilemesh.model.sampling.mapped_tile import list_view_patches
from tilemesh.model.sampling.sample_store import SampleStore, TileSamples
from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.protocol.messages import Quality


def load_kernels() -> None:
    """Map one small frame from end to end. This compiles the kernels if Numba's cache is cold."""
    grid, model = TileGrid((0, 0, 0), (1, 1, 1)), SceneModel()
    depth, color = np.full((6, 8), 2, np.float32), np.zeros((6, 8, 3), np.uint8)
    frame = SensorFrame(depth, color, np.array([2, 2, 0.5]), np.eye(3), (8, 8, 3.5, 2.5), 6)
    state = TileState.from_bytes(model.create_state().to_bytes())
    base = model.build_view(state, Quality.GEOMETRY)
    store = SampleStore(grid)
    store.add_frame(frame)
    store.record_view(0, base)
    store.restore_samples(0, store.take_samples(0))
    store.get_novelty(0)
    payload = model.fit_delta(store.take_samples(0), base).payload
    view = model.build_view(model.merge_delta(state, base, payload), Quality.FULL)
    model.decode_view(model.encode_view(view, base), Quality.FULL, base)
    patches = list_view_patches(view.codes.to_dense(), int(view.quality))
    retraction = TileSamples(retracted_patches=patches)
    model.merge_delta(state, view, model.fit_delta(retraction, view).payload)
    model.measure_gain(view, base)
    model.extract_surface(grid, 0, view)
