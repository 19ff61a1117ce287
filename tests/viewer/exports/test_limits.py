"""An export holds what was asked for, and no text or request lets it stop the server."""

import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import numpy as np
import pytest
import trimesh
from anyio.from_thread import start_blocking_portal

from testbed.browser import wait_until
from testbed.viewer.clients import MARKER, create_client
from tilemesh.viewer.api import downloads
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.exports import meshes
from tilemesh.viewer.exports.content import ExportContent
from tilemesh.viewer.floors import Floor
from tilemesh.viewer.tablet_map import TabletMap


def test_marker_with_a_byte_order_mark_is_printed(run_directory):
    client = create_client(run_directory)
    client.post("/api/markers", json=MARKER | {"text": "\ufeffTwo people\n\ufeff"})
    assert client.get("/api/exports/map.pdf?floor=0").content.startswith(b"%PDF")


def test_download_with_too_many_triangles_is_refused(run_directory, monkeypatch):
    monkeypatch.setattr(downloads, "write_export", Mock(side_effect=AssertionError("accepted")))
    response = create_client(run_directory).get("/api/exports/map.glb?spacing_m=0.02")
    assert "limit of 10,000,000 triangles" in response.json()["detail"]


def test_download_on_a_full_disk_names_the_cause(run_directory, monkeypatch):
    monkeypatch.setattr(downloads, "write_export", Mock(side_effect=OSError(28, "No space left")))
    response = create_client(run_directory).get("/api/exports/map.zip")
    assert response.status_code == 503
    assert "No space left" in response.json()["detail"]


def test_waiting_exports_block_no_other_request(run_directory, monkeypatch):
    def write_slowly(content, path):
        may_finish.wait()
        path.touch()
        return [path]

    may_finish = threading.Event()
    monkeypatch.setattr(downloads, "write_export", write_slowly)
    client = create_client(run_directory)
    # With a portal, the client runs all requests on one event loop, as the server does.
    with start_blocking_portal() as client.portal, ThreadPoolExecutor(60) as pool:
        try:
            futures = [pool.submit(client.get, f"/api/exports/map.pdf?at_s={t}") for t in range(60)]
            wait_until(lambda: sum(future.done() for future in futures) >= 52)
            assert client.post("/api/markers", json=MARKER).status_code == 201
        finally:
            may_finish.set()
    assert sorted(future.result().status_code for future in futures) == [200] * 8 + [503] * 52


@pytest.mark.parametrize("level_m", [1.6, 4.4])
def test_floors_that_share_tiles_share_no_triangle(run_directory, level_m):
    tablet_map = TabletMap(find_tablet_directory(run_directory))
    tablet_map.floors = [Floor(0, 0.0, level_m, range(2)), Floor(1, level_m, 6.0, range(2))]
    snapshot = tablet_map.archive.read_snapshot(np.inf)
    whole, lower, upper = (
        ExportContent(tablet_map, snapshot, floor).merge_surfaces() for floor in (None, 0, 1)
    )
    assert len(lower.faces) + len(upper.faces) == len(whole.faces)
    assert lower.vertices[:, 2].max() < level_m + 0.6
    assert upper.vertices[:, 2].min() > level_m - 0.6


def test_glb_of_a_floor_omits_a_ceiling_below_the_usual_cut(run_directory, tmp_path, monkeypatch):
    monkeypatch.setattr(meshes, "_MIN_CEILING_M", 3.5)  # As for a ceiling below 2 m.
    tablet_map = TabletMap(find_tablet_directory(run_directory))
    content = ExportContent(tablet_map, tablet_map.archive.read_snapshot(np.inf), 0)
    meshes.write_glb(content, tmp_path / "map.glb")
    mesh = trimesh.load(tmp_path / "map.glb").geometry["map"]
    is_ceiling = (mesh.face_normals[:, 2] < -0.9) & (mesh.triangles_center[:, 2] > 1)
    assert mesh.area > 200
    assert not is_ceiling.any()
