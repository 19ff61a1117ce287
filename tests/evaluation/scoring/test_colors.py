from dataclasses import dataclass

import numpy as np
import pytest
import trimesh

from testbed.evaluation.maps import create_true_cells, create_updates, subdivide_building
from tilemesh.evaluation.scoring.ground_truth import GroundTruth
from tilemesh.evaluation.scoring.scorer import Scorer
from tilemesh.evaluation.true_mesh import create_true_mesh
from tilemesh.model.surface.extraction import Surface
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.raycast import RayCaster
from tilemesh.world.textures.sampling import sample_true_colors
from tilemesh.world.world import build_world

SCENARIO = [
    "building.textures=true",
    "building.floors=2",
    "building.width_m=16",
    "building.depth_m=14",
    "building.stairwells=1",
    "building.collapse=0.1",
    "swarm.drones=10",
    "sensor.width=32",
    "sensor.height=24",
]


@dataclass(frozen=True)
class PaintedSurface(Surface):
    paint: object = None

    def sample_colors(self, face_indices, points):
        normals, _ = trimesh.triangles.normals(self.vertices[self.faces[face_indices]])
        return self.paint(points, normals)


@pytest.fixture(scope="module")
def textured_truth():
    return GroundTruth(build_world(load_scenario("demo", SCENARIO)))


def create_painted_map(truth, t, change_colors=lambda points, colors: colors):
    """Return updates with the true geometry and the changed true colours."""
    caster = RayCaster(truth.building)

    def paint(points, normals):
        _, faces = caster.cast(points + 1e-3 * normals, -normals)
        return change_colors(points, sample_true_colors(truth.building, faces, points))

    triangles, _ = subdivide_building(truth.building)
    triangles = triangles[trimesh.triangles.area(triangles) > 1e-6]
    return [
        update._replace(surface=PaintedSurface(**vars(update.surface), paint=paint))
        for update in create_updates(truth.world.grid, t, triangles, create_true_cells(truth))
    ]


def invert_cells(cells):
    def change_colors(points, colors):
        is_near = np.linalg.norm(points[:, None] - cells, axis=2).min(axis=1) < 0.01
        return np.where(is_near[:, None], 255 - colors, colors)

    return change_colors


def test_map_is_detailed_from_when_it_stays_so(textured_truth):
    truth, scorer = textured_truth, Scorer(textured_truth.world, textured_truth)
    cells = truth.targets[0].points
    changes = {
        200: lambda _, colors: np.full_like(colors, 128),
        205: lambda _, colors: colors,
        210: invert_cells(cells[:2]),
        215: lambda _, colors: np.uint8(colors > 128) * 255,
        220: invert_cells(cells[:1]),
    }
    for t, change_colors in changes.items():
        scorer.add_updates(create_painted_map(truth, t, change_colors))
    final = scorer.finish(220)
    samples = scorer.samples[-5:]
    assert [sample.color.target_read_share for sample in samples] == [0, 1, 5 / 6, 1, 1]
    assert [sample.is_detailed for sample in samples] == [False, True, False, False, True]
    assert (final.time_to_usable_s, final.time_to_detailed_s) == (200, 220)
    assert final.time_to_legible_s == 215
    assert final.color_psnr_db > 35
    assert scorer.samples[0].color.target_read_share == 0


def test_omitted_surface_scores_as_grey_surface(textured_truth):
    updates = create_painted_map(textured_truth, 5)
    grey_updates = create_painted_map(
        textured_truth, 5, lambda _, colors: np.full_like(colors, 128)
    )
    psnrs_db = []
    for tile_updates in (updates, updates[::2], updates[::2] + grey_updates[1::2]):
        scorer = Scorer(textured_truth.world, textured_truth)
        scorer.add_updates(tile_updates)
        psnrs_db.append(scorer.finish(5).color_psnr_db)
    assert psnrs_db[0] - 10 > psnrs_db[1] == pytest.approx(psnrs_db[2], abs=1)


def test_flat_psnr_matches_the_means_of_dense_samples(textured_truth):
    truth, random = textured_truth, np.random.default_rng(0)
    reference = truth.reference
    origins = random.choice(truth.world.flight_plan.flyable_points, 600_000)
    origins = np.vstack([reference.viewpoints, origins])
    directions = random.normal(size=origins.shape)
    directions[: len(reference)] = reference.positions - reference.viewpoints
    hits = create_true_mesh(truth.building).cast_rays(origins, directions)
    normals = hits.normals * -np.sign((hits.normals * directions[hits.is_hit]).sum(axis=1))[:, None]
    keys = (hits.points + 1e-3) // 0.5 @ [1e6, 1e4, 1e2] + np.hstack([normals, -normals]).argmax(1)
    _, groups, counts = np.unique(keys, return_inverse=True, return_counts=True)
    means = np.array([np.bincount(groups, channel) / counts for channel in hits.colors.T]).T
    error = np.square(means[groups] - hits.colors)[: len(reference)].mean()
    assert truth.flat_color_psnr_db == pytest.approx(10 * np.log10(255**2 / error), abs=0.2)
    assert 19 < truth.flat_color_psnr_db < 24


def test_targets_that_fall_in_a_collapse_no_longer_count():
    faults = "faults=[{at_s=50, kind='collapse'}]"
    truth = GroundTruth(build_world(load_scenario("demo", [*SCENARIO, faults], seed=6)))
    changed = truth.collapse_truths[-1]
    assert 0 < len(changed.targets) < len(truth.targets)
    scorer = Scorer(truth.world, truth)
    scorer.add_updates(create_painted_map(changed, 70))
    assert scorer.score_map(70).color.target_read_share == 1
