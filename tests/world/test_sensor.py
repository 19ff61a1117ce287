import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from tilemesh.scenario.schema import BuildingSection, SensorSection
from tilemesh.world.building import Building
from tilemesh.world.parking.generator import generate_parking
from tilemesh.world.raycast import RayCaster
from tilemesh.world.sensor.camera import (
    Sensor,
    compute_pixel_rays,
    compute_rotation,
    unproject_frame,
)

WALL = Building(
    vertices=np.array([[4, -50, -50], [4, 50, -50], [4, 50, 50], [4, -50, 50]], np.float32),
    faces=np.array([[0, 1, 2], [0, 3, 2]], np.int32),
    face_colors=np.array([[200, 10, 20]] * 2, np.uint8),
    bounds=((0, -50, -50), (4, 50, 50)),
    floor_levels_m=(0,),
    entrance=(0, 0, 0),
)


def test_caster_reports_hits_misses_and_respects_max_distance():
    directions = [(1, 0, 0.1), (-1, 0, 0), (1, 0, 0.1)]
    distances, face_indices = RayCaster(WALL).cast((0, 0, 0), directions, [9, 9, 3.9])
    assert distances.tolist() == pytest.approx([4, np.inf, np.inf])
    assert face_indices.tolist() == [1, -1, -1]


def test_depth_is_along_the_optical_axis_and_range_is_euclidean():
    frame = Sensor(WALL, SensorSection(range_m=5)).render_frame((0, 0, 0), compute_rotation(0))
    ray_lengths = np.linalg.norm(compute_pixel_rays(64, 48, frame.intrinsics), axis=1)
    assert frame.depth.dtype == np.float32
    assert frame.depth.ravel() == pytest.approx(np.where(4 * ray_lengths < 5, 4, np.inf))
    points, colors = unproject_frame(frame)
    assert points[:, 0] == pytest.approx(4)
    assert (colors == (200, 10, 20)).all()


def test_noise_has_the_configured_sigma():
    sensor = Sensor(WALL, SensorSection(range_m=9, depth_noise=0.02, pose_noise_m=0.1))
    random = np.random.default_rng(0)
    frames = [sensor.render_frame((0, 0, 0), compute_rotation(0), random) for _ in range(200)]
    assert np.std(frames[0].depth) == pytest.approx(0.08, rel=0.05)
    assert np.std([frame.position for frame in frames]) == pytest.approx(0.1, rel=0.1)


@pytest.mark.parametrize("section", [SensorSection(), SensorSection(width=7, height=9, range_m=20)])
def test_rasterized_frames_equal_ray_casting(section):
    building = generate_parking(BuildingSection(floors=3, width_m=24, depth_m=24), seed=1)
    sensor, caster = Sensor(building, section), RayCaster(building)
    random = np.random.default_rng(0)
    mismatches = []
    for rotation in Rotation.from_quat(random.normal(size=(200, 4))).as_matrix():
        position = random.uniform(*building.bounds)
        frame = sensor.render_frame(position, rotation)
        rays = compute_pixel_rays(section.width, section.height, frame.intrinsics)
        max_depths = section.range_m / np.linalg.norm(rays, axis=1)
        expected, _ = caster.cast(position, rays @ rotation.T, max_depths)
        mismatches.append(~np.isclose(frame.depth.ravel(), expected, atol=1e-3))
    # A ray within rounding error of a silhouette or of the range may fall on either side.
    assert np.mean(mismatches) < 1e-5
