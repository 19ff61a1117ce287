"""Loads every localization kernel, so that forked processes share the compiled code."""

from dataclasses import replace

import numpy as np

from tilemesh.localization.consistency import POINT_DTYPE
from tilemesh.localization.depth_history import DepthHistory
from tilemesh.localization.localizer import Localizer
from tilemesh.localization.planes import fit_windows
from tilemesh.localization.relocalization import search_pose
from tilemesh.localization.scan_matching import PoseShift, Reference
from tilemesh.localization.wall_check import WallCheck
from tilemesh.model.kernel import ignore_operations
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.protocol.messages import Quality


def load_localization_kernels() -> None:
    """Register a wall and a floor, compare them with a view, and search it as if lost."""
    grid, model = TileGrid((0, 0, 0), (1, 1, 1)), SceneModel()
    depth, color = np.full((8, 8), 2, np.float32), np.zeros((8, 8, 3), np.uint8)
    rotation = np.array([[0.0, 0, 1], [-1, 0, 0], [0, -1, 0]])
    frame = SensorFrame(depth, color, np.array([1, 2, 1.5]), rotation, (4, 4, 3.5, 3.5), 6)
    localizer = Localizer(grid, (0,))
    localizer.correct_frame(0, frame)
    floor_frame = replace(frame, rotation=np.diag([1.0, -1, -1]))
    for now in (1, 3):
        localizer.correct_frame(now, floor_frame)
    # The model's kernels come last, since other processes may be compiling them.
    store, state = SampleStore(grid), model.create_state()
    store.add_frame(frame)
    base = model.build_view(state, Quality.GEOMETRY)
    state = model.merge_delta(state, base, model.fit_delta(store.take_samples(0), base).payload)
    view = model.build_view(state, Quality.GEOMETRY)
    localizer.record_view(3, 0, view)
    points = np.zeros(1, POINT_DTYPE)
    reference, depths = Reference(grid, {0: view}, points), DepthHistory(ignore_operations)
    search_pose(reference, points)
    WallCheck(ignore_operations).refutes_jump(0.0, np.ones(2))
    depths.add_frame(fit_windows(frame), frame.position, np.eye(3))
    depths.compare_frames(reference, PoseShift(frame.position, 0.0, np.zeros(3)))
