"""One building gives the same geometry, or a refusal, in any unit and with any up axis."""

import numpy as np
import pytest

from tests.world.mesh_sites import create_boxes
from tests.world.test_meshes import get_corners, load_mesh, write_mesh


def create_roofless_flat():
    plans = [(0, 9.8, 14, 10), (0, 0, 14, 0.2), (13.8, 0, 14, 10), (0, 0, 0.2, 4.5)]
    plans += [(0, 5.5, 0.2, 10), (7, 0, 7.1, 4), (7, 6, 7.1, 10)]
    plans += [(x0, y, x1, y + 0.1) for y in (4, 5.9) for x0, x1 in ((0, 3), (4, 10), (11, 14))]
    return create_boxes(*((x0, y0, 0, x1, y1, 2.6) for x0, y0, x1, y1 in plans))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the walls' area decides the axis")
def test_roofless_flat_keeps_its_up_axis(tmp_path):
    mesh = create_roofless_flat()
    building = load_mesh(write_mesh(tmp_path / "flat.obj", mesh))
    np.testing.assert_allclose(get_corners(building), mesh.bounds, atol=1e-3)
