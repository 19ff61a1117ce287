"""Rejected design: one signed distance field per tile. See journal/model/decisions/scene-model.md.

This gives it every advantage: a dense 0.25 m grid with no hash collisions, no quantization and no
tiles, fused centrally from all frames. Surfaces thinner than a voxel still cancel when they are
seen from both sides. Free space is not scored.

    PYTHONPATH=benchmarks python experiments/signed_distance_field.py SCENARIO
"""

import numpy as np
from model_quality import create_parser, load_world
from scipy.ndimage import minimum_filter
from skimage.measure import marching_cubes

from tilemesh.evaluation.scoring.scorer import MapUpdate, Scorer
from tilemesh.model.surface.extraction import Surface
from tilemesh.protocol.geometry import TILE_CELLS
from tilemesh.world.sensor.camera import unproject_frame

VOXEL_M = 0.25
MARGIN_M = 1.125
"""Puts the faces of generated slabs between voxel centres."""


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--truncation-m", type=float, default=0.3)
    arguments = parser.parse_args()
    world, until_s = load_world(arguments)
    origin = np.subtract(world.building.bounds[0], MARGIN_M)
    shape = tuple(np.ceil((np.add(world.building.bounds[1], 2) - origin) / VOXEL_M).astype(int))
    totals, counts = np.zeros((2, np.prod(shape)))
    offsets_m = np.linspace(-arguments.truncation_m, arguments.truncation_m, 7)
    for node_id in world.flight_plan.flights:
        for index in range(len(world.get_frame_times(node_id, until_s))):
            frame = world.render_frame(node_id, index)
            points, _ = unproject_frame(frame)
            rays = frame.position - points
            rays /= np.linalg.norm(rays, axis=1, keepdims=True)
            voxels = np.rint((points + offsets_m[:, None, None] * rays - origin) / VOXEL_M)
            distances_m = ((voxels * VOXEL_M + origin - points) * rays).sum(axis=2)
            indices = np.ravel_multi_index(voxels.reshape(-1, 3).T.astype(int), shape, mode="clip")
            np.add.at(totals, indices, distances_m.ravel())
            np.add.at(counts, indices, 1)
    field = (totals / np.maximum(counts, 1)).reshape(shape)
    is_observed = minimum_filter(counts.reshape(shape) > 0, size=2)
    vertices, faces, _, _ = marching_cubes(field, 0, mask=is_observed)
    vertices = (vertices * VOXEL_M + origin).astype(np.float32)
    surface = Surface(vertices, faces.astype(np.int32), np.full(vertices.shape, 128, np.uint8))
    scorer = Scorer(world)
    scorer.add_update(MapUpdate(until_s, 0, surface, np.zeros(TILE_CELLS, np.uint8)))
    sample = scorer.score_map(until_s)
    measures = ("precision", "recall", "detail_precision", "detail_recall")
    print(", ".join(f"{measure} {sample.get_minimum(measure):.3f}" for measure in measures))


if __name__ == "__main__":
    main()
