"""Inputs with z up that must be read upright or refused, and never with y up."""

from contextlib import suppress

import numpy as np
from scipy.spatial.transform import Rotation

from testbed.world.axes import TIMES_S, assert_has_heights
from testbed.world.houses import get_corners, load_mesh, write_mesh
from testbed.world.mesh_sites import create_boxes
from testbed.world.recording.captures import OPTICAL_AXES, open_world, render_capture, write_tum
from tilemesh.scenario.errors import ScenarioError


def test_long_warehouse_with_racks_is_upright_or_refused(tmp_path):
    mesh = create_boxes(
        *((0, 0, z - 0.2, 80, 16, z) for z in (0, 12)),
        *((0, y, 0, 80, y + 0.2, 12) for y in (0, 15.8)),
        *((x, 0, 0, x + 0.2, 16, 12) for x in (0, 79.8)),
        *((3, y, 0, 77, y + 0.6, 11.5) for y in np.linspace(2.2, 13.2, 5)),
    )
    with suppress(ScenarioError):
        building = load_mesh(write_mesh(tmp_path / "warehouse.obj", mesh))
        np.testing.assert_allclose(get_corners(building), mesh.bounds, atol=1e-3)


def test_climbing_downward_camera_is_upright_or_refused(tmp_path):
    t = TIMES_S
    positions = np.add((4, 3, 0.8), np.outer(t, (0, 0, 0.08)))
    angles_deg = np.column_stack([90 + 4 * np.sin(1.3 * t), 70 + 15 * np.sin(t)])
    bodies = Rotation.from_euler("ZY", angles_deg, degrees=True)
    capture = render_capture(positions, bodies * OPTICAL_AXES)
    with suppress(ScenarioError):
        assert_has_heights(open_world(write_tum(tmp_path, capture)), capture)
