"""Draws the map beside the truth from a few positions inside the building."""

from typing import Final

import numpy as np
from matplotlib.figure import Figure

from tilemesh.evaluation.scoring.ground_truth import GroundTruth
from tilemesh.evaluation.scoring.scorer import Scorer
from tilemesh.evaluation.true_mesh import create_true_mesh
from tilemesh.graphics.pictures import Camera, aim_camera, join_surfaces
from tilemesh.graphics.pinhole import Pixels
from tilemesh.world.arrays import FloatArray
from tilemesh.world.raycast import RayCaster

_VIEW_COUNT: Final = 3
_FOV_DEG: Final = 65
_WIDTH: Final = 400
_HEIGHT: Final = 300
_CANDIDATE_COUNT: Final = 4000
_PREFERRED_DISTANCE_M: Final = 3.0


def draw_close_ups(scorer: Scorer) -> Figure:
    figure = Figure(figsize=(11.5, 6.2), layout="constrained")
    columns = figure.subplots(2, _VIEW_COUNT).T
    for panel in columns.flat:
        panel.set_axis_off()
    surfaces, grid = scorer.get_surfaces(), scorer.truth.world.grid
    for (camera, true_pixels), panels in zip(_list_views(scorer.truth), columns, strict=False):
        mesh = join_surfaces(surfaces[tile] for tile in camera.select_tiles(grid, list(surfaces)))
        pictures = {"Truth": true_pixels, "Map on the tablet": mesh.render_picture(camera)}
        for panel, (title, pixels) in zip(panels, pictures.items(), strict=True):
            panel.imshow(pixels)
            panel.set_title(title, fontsize=10)
    return figure


def _list_views(truth: GroundTruth) -> list[tuple[Camera, Pixels]]:
    """Return cameras and their true pictures. The choice does not depend on the map."""
    building, reference = truth.building, truth.reference
    if truth.world.is_recording:
        held_out = truth.world.held_out_frames
        frames = [held_out[len(held_out) * index // _VIEW_COUNT] for index in range(_VIEW_COUNT)]
        return [
            (Camera(f.position, f.rotation, f.intrinsics, *f.depth.shape[::-1]), f.color)
            for f in frames
        ]
    indices = np.random.default_rng(0).permutation(len(reference))[:_VIEW_COUNT]
    subjects = [
        *map(np.array, building.figures[:1]),
        *(target.points.mean(axis=0) for target in building.targets[-1:]),
        *reference.positions[indices],
    ]
    caster = RayCaster(building)
    cameras = [_aim_at_subject(truth, caster, subject) for subject in subjects[:_VIEW_COUNT]]
    return [(camera, create_true_mesh(building).render_picture(camera)) for camera in cameras]


def _aim_at_subject(truth: GroundTruth, caster: RayCaster, subject: FloatArray) -> Camera:
    """Look from a flyable point in sight of `subject`, preferably a high one a few steps away."""
    points = truth.world.flight_plan.flyable_points
    offsets = subject - points
    costs = np.abs(np.linalg.norm(offsets, axis=1) - _PREFERRED_DISTANCE_M) + offsets[:, 2] / 2
    candidates = np.argsort(costs)[:_CANDIDATE_COUNT]
    is_in_sight = caster.cast(points[candidates], offsets[candidates])[0] > 0.99
    return aim_camera(points[candidates[is_in_sight.argmax()]], subject, _FOV_DEG, _WIDTH, _HEIGHT)
