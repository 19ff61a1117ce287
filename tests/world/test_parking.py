import numpy as np
import pytest
import trimesh
from scipy import ndimage

from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import BuildingSection
from tilemesh.world.parking.damage import sample_damage
from tilemesh.world.parking.generator import generate_parking
from tilemesh.world.parking.layout import plan_layout
from tilemesh.world.parking.primitives import decompose_raster
from tilemesh.world.raycast import RayCaster

SECTIONS = [
    BuildingSection(floors=1, width_m=12, depth_m=12),
    BuildingSection(floors=2, width_m=12, depth_m=12, collapse=0),
    BuildingSection(floors=6, width_m=12, depth_m=13.1, collapse=0.6, stairwells=1),
    BuildingSection(floors=3, width_m=24, depth_m=24),
    BuildingSection(floors=2, width_m=14.4, depth_m=33.3, floor_height_m=4.2, collapse=0.6),
    BuildingSection(floors=3, width_m=21, depth_m=16, floor_height_m=2.5, collapse=0),
    BuildingSection(floors=3, width_m=21, depth_m=16, floor_height_m=1.5, collapse=0.6),
]
VOXEL_M = 0.1


def label_flyable_space(building):
    """Label the components of the voxels that are at least 0.2 m from every surface voxel."""
    mesh = trimesh.Trimesh(building.vertices, building.faces, process=False)
    points, _ = trimesh.sample.sample_surface(mesh, int(mesh.area * 150), seed=0)
    shape = np.ceil(np.array(building.bounds[1]) / VOXEL_M).astype(int)
    occupied = np.zeros(shape, bool)
    occupied[tuple((points / VOXEL_M).astype(int).clip(0, shape - 1).T)] = True
    return ndimage.label(~ndimage.maximum_filter(occupied, size=5))[0]


@pytest.mark.parametrize("section", SECTIONS)
def test_every_landing_is_reachable_from_the_entrance(section):
    building = generate_parking(section, seed=3)
    labels = label_flyable_space(building)
    points = np.array([building.entrance, *building.landings])
    point_labels = set(labels[tuple((points / VOXEL_M).astype(int).T)])
    assert len(set(building.landings)) == section.floors * section.stairwells
    assert len(point_labels) == 1
    assert point_labels != {0}


@pytest.mark.parametrize("section", SECTIONS)
def test_rays_end_inside_the_bounds_or_leave_through_the_entrance(section):
    building = generate_parking(section, seed=4)
    random = np.random.default_rng(0)
    origins = np.repeat([building.entrance, *building.landings], 5000, axis=0)
    directions = random.normal(size=origins.shape)
    distances, face_indices = RayCaster(building).cast(origins, directions)
    is_hit = face_indices >= 0
    points = origins[is_hit] + directions[is_hit] * distances[is_hit, None]
    assert building.bounds[1][:2] == (section.width_m, section.depth_m)
    assert (points > -1e-4).all()
    assert (points < np.array(building.bounds[1]) + 1e-4).all()
    axis = int(np.argmin(building.entrance[:2]))
    origins, directions = origins[~is_hit], directions[~is_hit]
    exits = origins - directions * (origins[:, axis] / directions[:, axis])[:, None]
    assert len(exits) > 0
    assert np.linalg.norm(exits - building.entrance, axis=1).max() < 2.3


@pytest.mark.parametrize("collapse", [0.25, 0.6])
def test_listed_holes_are_open(collapse):
    building = generate_parking(BuildingSection(floors=5, width_m=32, collapse=collapse), seed=5)
    caster, random = RayCaster(building), np.random.default_rng(0)
    assert len(building.holes) > 20
    for hole in building.holes:
        assert min(np.subtract(hole.maximum_xy, hole.minimum_xy)) >= 0.5
        points = random.uniform(
            np.add(hole.minimum_xy, 0.01), np.add(hole.maximum_xy, -0.01), (50, 2)
        )
        origins = np.column_stack([points, np.full(50, hole.z + 1)])
        assert caster.cast(origins, (0, 0, -1))[0].min() > 2


@pytest.mark.parametrize("collapse", [0, 0.1, 0.25, 0.6])
def test_damaged_share_of_a_slab_equals_collapse(collapse):
    layout = plan_layout(BuildingSection())
    damages = sample_damage(layout, collapse, np.random.default_rng(1))
    area_m2 = sum(damage.opening.area for damage in damages)
    assert area_m2 / layout.outline.area == pytest.approx(collapse, abs=0.005)


def test_building_depends_on_the_seed_alone():
    first, repeated, other = (generate_parking(SECTIONS[3], seed) for seed in (1, 1, 2))
    assert np.array_equal(first.vertices, repeated.vertices)
    assert np.array_equal(first.face_colors, repeated.face_colors)
    assert first.holes == repeated.holes != other.holes


def test_demo_sized_building_has_a_ramp_and_columns():
    layout = plan_layout(SECTIONS[3])
    assert layout.ramp is not None
    assert len(layout.columns) == 4


def test_excess_stairwells_are_refused():
    with pytest.raises(ScenarioError, match=r"building\.stairwells = 5"):
        generate_parking(BuildingSection(width_m=12, depth_m=12, stairwells=5), seed=1)


def test_rectangles_reproduce_the_raster():
    labels = np.random.default_rng(0).integers(0, 3, (7, 5)).repeat(2, axis=0).repeat(3, axis=1)
    actual = np.zeros_like(labels)
    for rectangle, label in decompose_raster(labels):
        actual[rectangle.cells] += label
    assert np.array_equal(actual, labels)


def test_entrances_that_do_not_fit_are_refused():
    with pytest.raises(ScenarioError, match="entrances = 4: only 3 fit in 21 x 16 m"):
        plan_layout(BuildingSection(floor_height_m=1.5, width_m=21, depth_m=16, entrances=4))


@pytest.mark.parametrize(("width_m", "depth_m"), [(24, 24), (25.3, 36.1)])
def test_further_entrances_are_open_and_on_different_sides(width_m, depth_m):
    section = BuildingSection(floors=2, width_m=width_m, depth_m=depth_m, entrances=4, collapse=0.6)
    building = generate_parking(section, seed=3)
    points, labels = np.array(building.entrances), label_flyable_space(building)
    assert len(set(labels[tuple((points / VOXEL_M).astype(int).T)]) - {0}) == 1
    wall_distances_m = np.hstack([points[:, :2], building.bounds[1][:2] - points[:, :2]])
    sides = wall_distances_m.argmin(axis=1)
    assert sorted(sides) == [0, 1, 2, 3]
    directions = np.array([[-1.0, 0, 0], [0, -1, 0], [1, 0, 0], [0, 1, 0]])[sides]
    _, faces = RayCaster(building).cast(points, directions, 10.0)
    assert (faces < 0).all()
