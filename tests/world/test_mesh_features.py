"""Rare features of valid mesh files, and files beyond the limits."""

import numpy as np
import pytest

from tests.world.test_mesh_formats import TRIANGLE, encode_collada, read_content
from tests.world.test_meshes import create_house, write_mesh
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world import host_limits
from tilemesh.world.mesh_import.files import read_mesh_file

INSTANCE = '<instance_node url="#component"/>'


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the eye position is dropped")
def test_collada_lookat_places_its_node(tmp_path):
    nodes = f"<node><lookat>10 0 0 9 0 0 0 0 1</lookat>{INSTANCE}</node>"
    mesh = read_content(tmp_path / "site.dae", encode_collada(nodes=nodes))
    np.testing.assert_allclose(mesh.triangles, [[(10, 0, 0), (10, 4, 0), (10, 0, 3)]], atol=1e-9)


@pytest.mark.xfail(strict=True, raises=ScenarioError, reason="pycollada drops the geometry")
def test_collada_primitive_without_faces_is_ignored(tmp_path):
    content = encode_collada().replace("</mesh>", '<linestrips count="0"/></mesh>')
    assert np.array_equal(read_content(tmp_path / "site.dae", content).triangles, [TRIANGLE])


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only the volume is counted")
def test_faces_beyond_the_memory_limit_are_refused(tmp_path, monkeypatch):
    path = write_mesh(tmp_path / "house.ply", create_house())
    monkeypatch.setattr(host_limits, "_get_memory_limit", lambda: 1000)
    with pytest.raises(ScenarioError, match="of memory"):
        read_mesh_file(path)
