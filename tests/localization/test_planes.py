import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from tilemesh.graphics.pinhole import compute_pixel_rays
from tilemesh.localization.planes import extract_planes, fit_windows
from tilemesh.protocol.hardware import SensorFrame


@pytest.mark.parametrize("width", [32, 64, 200])
def test_corner_gives_two_planes_within_their_stated_errors(width):
    random, height = np.random.default_rng(width), width * 3 // 4
    intrinsics = width / 2, width / 2, (width - 1) / 2, (height - 1) / 2
    rays = compute_pixel_rays(width, height, intrinsics)
    normals = np.array([[0.6, 0, -0.8], [-0.6, 0, -0.8]])
    for _ in range(20):
        distances_m = random.uniform(2, 2.5, 2)
        depth = (distances_m / -(rays @ normals.T)).min(axis=1).reshape(height, width)
        depth = (depth * random.normal(1, 0.01, depth.shape)).astype(np.float32)
        rotation = Rotation.random(random_state=random).as_matrix()
        frame = SensorFrame(depth, None, np.zeros(3), rotation, intrinsics, 6)
        planes = extract_planes(fit_windows(frame))[:2]
        for normal, distance_m in zip(normals @ rotation.T, distances_m, strict=True):
            plane = planes[np.argmax(planes["normal"] @ normal)]
            assert np.sum((plane["normal"] - normal) ** 2) < 25 * plane["normal_variance"] < 0.01
            assert -plane["center"] @ normal == pytest.approx(distance_m, abs=0.01)
            assert -plane["points"] @ normal == pytest.approx(distance_m, abs=0.03)
