"""Every output must show the colours that `Surface.sample_colors` gives, at the right position.

The tests replace that method with a pattern that is finer than the triangles, so neither vertex
colours nor a mirrored or shifted texture can pass.
"""

import base64
import io
import threading

import numpy as np
import pytest
import trimesh
from fastapi.testclient import TestClient
from PIL import Image
from playwright.sync_api import expect
from typer.testing import CliRunner

from testbed.browser import PHONE_LANDSCAPE, PHONE_PORTRAIT, wait_until
from tilemesh import api
from tilemesh.cli.main import app
from tilemesh.graphics.pictures import BACKGROUND_COLOR, ColoredMesh, aim_camera, join_surfaces
from tilemesh.model.surface.extraction import Surface
from tilemesh.protocol.geometry import TileGrid
from tilemesh.viewer.app import create_app, open_server
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.atlas import bake_atlas
from tilemesh.viewer.endpoint import create_endpoint
from tilemesh.viewer.exports import content, export_map
from tilemesh.viewer.tablet_map import TabletMap

DECK_Z = 0.15
DECK_POINTS = np.random.default_rng(0).uniform((9, 1, DECK_Z), (11, 2.5, DECK_Z), (40, 3))
"""Behind the entrance, where the generator leaves the deck empty."""


def compute_pattern(points):
    return np.uint8(128 + 100 * np.sin(points @ [[9, 0, 2], [0, 9, 2], [0, 0, 5]]))


def measure_error(colors, points):
    return np.abs(np.subtract(colors[:, :3], compute_pattern(points), dtype=float)).max(axis=1)


@pytest.fixture(autouse=True)
def replace_colors(recorded_run, monkeypatch):
    monkeypatch.setattr(Surface, "sample_colors", lambda _, faces, points: compute_pattern(points))


@pytest.fixture
def tablet(run_directory, open_page):
    """A page whose server runs in this process."""
    endpoint, directory = create_endpoint(), find_tablet_directory(run_directory)
    with open_server(directory, endpoint, None, "") as (server, listener):
        thread = threading.Thread(target=server.run, args=([listener],))
        thread.start()
        try:
            yield open_page(endpoint.url)
        finally:
            server.should_exit = True
            thread.join()


def test_atlas_separates_the_turns_of_a_spiral():
    angles, radii = np.meshgrid(np.linspace(0, 5 * np.pi, 60), (0.5, 1.5), indexing="ij")
    vertices = np.stack([radii * np.cos(angles), radii * np.sin(angles), angles / 10], axis=-1)
    faces = (np.arange(0, 118, 2)[:, None] + [0, 1, 3, 0, 3, 2]).reshape(-1, 3)
    source = ColoredMesh(
        np.float32(vertices.reshape(-1, 3)), np.int32(faces), lambda _, p: compute_pattern(p)
    )
    mesh = bake_atlas(source, TileGrid((0, 0, 0), (1, 1, 1), 0.25))
    np.testing.assert_array_equal(mesh.vertices[mesh.faces], source.vertices[faces])
    columns, rows = (mesh.uvs[mesh.faces].mean(axis=1) * mesh.image.shape[1::-1]).astype(int).T
    assert measure_error(mesh.image[rows, columns], source.vertices[faces].mean(axis=1)).max() < 20


def test_glb_has_the_colours_in_its_textures(run_directory, tmp_path):
    (path,) = export_map(run_directory, tmp_path / "map.glb")
    (mesh,) = trimesh.load_scene(path, process=False).geometry.values()
    image = np.asarray(mesh.visual.material.baseColorTexture)[::-1]
    columns, rows = (mesh.visual.uv[mesh.faces].mean(axis=1) * image.shape[1::-1]).astype(int).T
    # Half a texel moves the pattern by up to 28.
    assert np.quantile(measure_error(image[rows, columns], mesh.triangles_center), 0.99) < 32


@pytest.mark.parametrize("spacing_m", [0.125, 0.3])
def test_spacing_limits_the_edges_and_keeps_the_surface(run_directory, tmp_path, spacing_m):
    coarse, fine = (
        trimesh.load_mesh(
            *export_map(run_directory, tmp_path / "m.ply", 20, None, x), process=False
        )
        for x in (None, spacing_m)
    )
    assert fine.edges_unique_length.max() <= spacing_m < coarse.edges_unique_length.max()
    assert fine.area == pytest.approx(coarse.area, rel=1e-4)
    assert measure_error(fine.visual.vertex_colors, fine.vertices).max() <= 1
    (path,) = export_map(run_directory, tmp_path / "m.glb", 20, None, spacing_m)
    assert len(trimesh.load_mesh(path, process=False).faces) == len(fine.faces)


@pytest.mark.parametrize(
    ("name", "spacing_m", "message"),
    [
        ("m.ply", 0, "at least 0.01"),
        ("m.ply", float("nan"), "finite"),
        ("m.pdf", 0.1, "not to .pdf"),
        ("m.las", 0.05, "limit of 100,000 triangles"),
    ],
)
def test_bad_spacing_is_refused(run_directory, tmp_path, monkeypatch, name, spacing_m, message):
    monkeypatch.setattr(content, "MAX_FACE_COUNT", 100_000)
    with pytest.raises(ValueError, match=message):
        export_map(run_directory, tmp_path / name, spacing_m=spacing_m)
    assert not (tmp_path / name).exists()


def test_mission_samples_the_closest_surface(run_directory):
    mission = api.Mission(run_directory)
    assert measure_error(mission.sample_colors(DECK_POINTS), DECK_POINTS).max() < 40
    assert np.isnan(mission.sample_colors([(10, 2, 1.5), (1e6, 0, 0), (np.nan, 0, 0)])).all()
    assert np.isnan(mission.sample_colors(DECK_POINTS, at_s=0)).all()


def render_file(run_directory, path, options):
    arguments = ["render", str(run_directory), "--output", str(path), *options.split()]
    return CliRunner().invoke(app, arguments)


def test_every_interface_renders_the_same_picture(run_directory, tmp_path):
    options = "--position 10 2 1.15 --look-at 10 2 -1 --fov-deg 90 --width 100 --height 60"
    assert render_file(run_directory, tmp_path / "a.png", options).exit_code == 0
    picture = np.asarray(Image.open(tmp_path / "a.png"))
    rows, columns = np.indices((60, 100)).reshape(2, -1)
    points = np.column_stack([columns - 49.5, 29.5 - rows, 0 * rows]) / 50 + (10, 2, DECK_Z)
    assert measure_error(picture.reshape(-1, 3), points).mean() < 30

    camera = {"position": (10, 2, 1.15), "look_at": (10, 2, -1), "fov_deg": 90}
    camera |= {"width": 100, "height": 60}
    mission = api.Mission(run_directory)
    np.testing.assert_array_equal(mission.render_picture(**camera), picture)
    assert (mission.render_picture(**camera, at_s=0) == BACKGROUND_COLOR).all()

    server = create_app(TabletMap(find_tablet_directory(run_directory)), create_endpoint(), None)
    answer = TestClient(server, "http://127.0.0.1").get("/api/picture", params=camera).json()
    jpeg = np.asarray(Image.open(io.BytesIO(base64.b64decode(answer["jpeg"]))), int)
    assert np.abs(jpeg - picture).mean() < 8
    assert answer["versions"][answer["tiles"].index(2)] == mission.read_tile(2).version


def test_culling_of_tiles_changes_no_pixel(run_directory):
    mission, random = api.Mission(run_directory), np.random.default_rng(1)
    mesh = join_surfaces(mission.read_tile(tile).surface for tile in mission.list_tiles())
    for position, look_at in random.uniform(0, (20, 16, 6), (5, 2, 3)):
        expected = mesh.render_picture(aim_camera(position, look_at, 80, 64, 48))
        assert (
            mission.render_picture(position, look_at, width=64, height=48) != expected
        ).mean() < 0.002


@pytest.mark.parametrize(
    ("name", "options", "message"),
    [
        ("a.png", "--look-at 1 1 1", "must differ"),
        ("a.png", "--look-at 0 0 nan", "look_at must be"),
        ("a.png", "--look-at 0 0 0 --fov-deg 180", "fov_deg"),
        ("a.png", "--look-at 0 0 0 --width 100000", "width and height"),
        ("a.txt", "--look-at 0 0 0", "must end in"),
    ],
)
def test_bad_camera_is_refused_and_the_file_is_kept(
    run_directory, tmp_path, name, options, message
):
    (tmp_path / name).write_text("kept")
    result = render_file(run_directory, tmp_path / name, f"--position 1 1 1 {options}")
    assert isinstance(result.exception, api.ScenarioError)
    assert message in str(result.exception)
    assert (tmp_path / name).read_text() == "kept"


@pytest.mark.parametrize("view", ["Photo", "3D"])
def test_page_shows_the_texture_and_follows_the_time_slider(tablet, view):
    def measure_correlation():
        screen = tablet.capture_map()
        columns, rows = np.array([tablet.get_screen_point(point) for point in DECK_POINTS], int).T
        shown = np.subtract(*screen[rows, columns, :2].T)
        expected = np.subtract(*compute_pattern(DECK_POINTS)[:, :2].T, dtype=int)
        return np.corrcoef(shown, expected)[0, 1] if shown.std() else 0

    tablet.press_button(view)
    if view == "3D":
        tablet.page.get_by_label("Cut from above").fill("0.4")
    wait_until(lambda: measure_correlation() > 0.8)
    tablet.page.get_by_label("Mission time").fill("0")
    wait_until(lambda: measure_correlation() < 0.5)


def test_picture_tool_turns_enlarges_and_saves(tablet):
    picture = tablet.page.locator("#picture")
    tablet.press_button("Picture")
    tablet.tap_position((10, 1, 0))
    tablet.tap_position((10, 2.5, 0))
    expect(picture).to_have_js_property("naturalWidth", 800)
    assert tablet.read_state("state.camera.position") == pytest.approx((10, 1, 1.75), abs=0.15)
    first = picture.get_attribute("src")
    tablet.press_button("Left")
    wait_until(lambda: picture.get_attribute("src") != first)
    assert tablet.read_state("state.camera.lookAt")[0] < 9.5
    with tablet.page.expect_download() as download:
        tablet.press_button("Save picture")
    assert np.asarray(Image.open(download.value.path())).std() > 40
    picture.tap()
    assert picture.bounding_box()["width"] == tablet.page.viewport_size["width"]


@pytest.mark.parametrize("viewport", [PHONE_PORTRAIT, PHONE_LANDSCAPE])
def test_phone_shows_the_whole_picture(live_url, open_page, viewport):
    tablet = open_page(live_url, viewport)
    tablet.press_button("Picture")
    tablet.tap_position((10, 1, 0))
    tablet.tap_position((10, 8, 0))
    expect(tablet.page.locator("#picture")).to_be_in_viewport(ratio=0.99)


def test_picture_tool_refuses_versions_older_than_the_page_has_seen(live_url, open_page):
    tablet = open_page(live_url)
    tablet.page.evaluate("import('/js/versions.js').then((m) => m.recordVersions([2], [1e6]))")
    tablet.press_button("Picture")
    tablet.tap_position((10, 1, 0))
    tablet.tap_position((10, 2.5, 0))
    expect(tablet.page.locator("#tool-panel")).to_contain_text("restarted with older data")
    expect(tablet.page.locator("#picture")).to_be_hidden()
