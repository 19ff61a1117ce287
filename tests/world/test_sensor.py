import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from tilemesh.graphics.pinhole import compute_pixel_rays, compute_rotation
from tilemesh.scenario.schema import BuildingSection, SensorSection
from tilemesh.world.building import Building
from tilemesh.world.parking.generator import generate_parking
from tilemesh.world.raycast import RayCaster
from tilemesh.world.sensor.camera import Sensor, compute_ray_lengths, unproject_frame
from tilemesh.world.sensor.odometry import Odometry, apply_pose_error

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


def test_attitude_noise_rotates_the_reported_pose_and_not_the_image():
    sensor = Sensor(WALL, SensorSection(range_m=9, depth_noise=0, attitude_noise_deg=0.5))
    rotation, random = compute_rotation(0), np.random.default_rng(0)
    frames = [sensor.render_frame((0, 0, 0), rotation, random) for _ in range(500)]
    errors = Rotation.from_matrix([rotation.T @ frame.rotation for frame in frames])
    assert errors.as_rotvec(degrees=True).std(axis=0) == pytest.approx([0.5] * 3, rel=0.1)
    assert frames[0].depth == pytest.approx(4)


@pytest.mark.parametrize(("yaw_rad", "true_depth"), [(0, 4), (np.pi, np.inf)])
def test_dropouts_and_outliers_have_the_configured_shares(yaw_rad, true_depth):
    section = SensorSection(640, 480, range_m=9, depth_noise=0, dropout=0.2, outliers=0.1)
    random = np.random.default_rng(0)
    frame = Sensor(WALL, section).render_frame((0, 0, 0), compute_rotation(yaw_rad), random)
    is_outlier = (frame.depth > 0) & ~np.isclose(frame.depth, true_depth)
    assert np.mean(frame.depth == 0) == pytest.approx(0.2, rel=0.02)
    assert is_outlier.mean() == pytest.approx(0.1, rel=0.02)
    distances = (frame.depth * compute_ray_lengths(640, 480, frame.intrinsics))[is_outlier]
    assert np.quantile(distances, [0, 1 / 3, 2 / 3, 1]) == pytest.approx([0, 3, 6, 9], abs=0.1)


def test_field_of_view_spans_the_outer_pixel_edges():
    frame = Sensor(WALL, SensorSection(fov_deg=40)).render_frame((0, 0, 0), compute_rotation(0))
    points, _ = unproject_frame(frame)
    assert points[:, 1].max() * 64 / 63 == pytest.approx(4 * np.tan(np.radians(20)))


def test_yaw_drift_bends_a_straight_flight_into_an_arc():
    section = SensorSection(yaw_drift_deg_min=10)
    frame = Sensor(WALL, section).render_frame((30, 0, 0), compute_rotation(0))
    yaw_errors_rad = []
    for seed in range(100):
        odometry = Odometry(section, np.random.default_rng(seed))
        for x in np.linspace(0, 30, 61):
            odometry.advance_to((x, 0, 0))
        yaw_rad = odometry.yaw_error_rad
        estimate = apply_pose_error(frame, odometry.position_error_m, yaw_rad)
        expected = 30 / yaw_rad * np.array([np.sin(yaw_rad), 1 - np.cos(yaw_rad), 0])
        assert estimate.position == pytest.approx(expected, abs=1e-3)
        assert estimate.rotation == pytest.approx(compute_rotation(yaw_rad))
        yaw_errors_rad.append(yaw_rad)
    assert np.degrees(np.std(yaw_errors_rad)) == pytest.approx(5, rel=0.2)


@pytest.mark.parametrize(
    "section", [SensorSection(), SensorSection(width=7, height=9, range_m=20, fov_deg=140)]
)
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
