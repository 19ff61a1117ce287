"""Each export's content is read back by code other than the library that wrote it."""

import dataclasses
import itertools
import json
import re
import sqlite3
import struct
import subprocess
from contextlib import closing
from types import SimpleNamespace

import laspy
import msgspec
import numpy as np
import pytest
import trimesh
import yaml
from matplotlib.figure import Figure
from matplotlib.transforms import Bbox
from PIL import Image
from scipy import ndimage
from scipy.spatial import distance

from testbed.browser import TILEMESH
from testbed.programs import run_program
from testbed.world.houses import get_corners, load_declared_mesh
from tilemesh.graphics.raycast import MeshRayCaster
from tilemesh.model.verification.layer import Verdict
from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.protocol.geometry import TileGrid
from tilemesh.runtime.json_files import write_checked_json
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.viewer.annotations import AnnotationStore
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.exports import export_map, write_export
from tilemesh.viewer.exports.content import ExportContent
from tilemesh.viewer.exports.printed_spaces import draw_spaces
from tilemesh.viewer.floor_plan import WALKABLE_SPACES, Space
from tilemesh.viewer.tablet_map import TabletMap
from tilemesh.world.world import load_building

NOTES = [
    "Двое за колонной, βοήθεια",
    r"costs $5 or $\frac{1 (a) <script>alert(1)</script>",
    '助けて 🚑 مساعدة\nimage: "other.pgm"\n!!python/none',
]


@pytest.fixture(autouse=True)
def add_markers(run_directory):
    store = AnnotationStore(find_tablet_directory(run_directory))
    for index, text in enumerate(NOTES):
        store.add_marker(30, 0, (5 + 4 * index, 8, 0), "victim", text)


@pytest.fixture
def tablet_map(run_directory):
    return TabletMap(find_tablet_directory(run_directory))


def list_surfaces(tablet_map):
    views = tablet_map.archive.read_snapshot().views
    return [tablet_map.get_geometry(views[tile]).surface for tile in sorted(views)]


def list_notes(metadata):
    return [marker["text"] for marker in metadata["markers"]]


def read_ply(path):
    header, body = path.read_bytes().split(b"end_header\n", 1)
    vertex_count = int(re.search(rb"element vertex (\d+)", header)[1])
    vertices = np.frombuffer(body, [("position", "<f4", 3), ("color", "u1", 4)], vertex_count)
    faces = np.frombuffer(body[vertices.nbytes :], [("count", "u1"), ("indices", "<i4", 3)])
    return vertices, faces["indices"]


def test_ply_holds_the_tablets_triangles_and_colours(run_directory, tablet_map, tmp_path):
    subprocess.run([*TILEMESH, "export", run_directory, "--output", tmp_path / "m.ply"], check=True)
    vertices, faces = read_ply(tmp_path / "m.ply")
    surfaces = list_surfaces(tablet_map)
    triangles = np.concatenate([surface.vertices[surface.faces] for surface in surfaces])
    assert np.array_equal(vertices["position"][faces], triangles)
    assert np.array_equal(vertices["color"][:, :3], np.concatenate([s.colors for s in surfaces]))


def test_time_and_floor_restrict_the_export(run_directory, tmp_path):
    def export_heights(**options):
        (path,) = export_map(run_directory, tmp_path / "map.PLY", **options)
        return read_ply(path)[0]["position"][:, 2]

    assert 0 == len(export_heights(at_s=0)) < len(export_heights(at_s=25)) < len(export_heights())
    assert export_heights(floor=1).min() > 2.5


@pytest.mark.parametrize(("name", "up_axis"), [("map.ply", 2), ("map.glb", 1)])
def test_assimp_reads_the_mesh_upright(run_directory, tablet_map, tmp_path, name, up_axis):
    (path,) = export_map(run_directory, tmp_path / name)
    report = run_program("assimp", "info", path, "--raw")
    face_count = sum(len(surface.faces) for surface in list_surfaces(tablet_map))
    assert int(re.search(r"Faces:\s+(\d+)", report)[1]) == face_count
    maximum = re.search(r"Maximum point\s+\((.*)\)", report)[1].split()
    assert float(maximum[up_axis]) == pytest.approx(6, abs=0.3)


@pytest.mark.parametrize("name", ["map.ply", "map.glb"])
def test_exported_mesh_is_read_back_without_keys(run_directory, tablet_map, tmp_path, name):
    building = load_declared_mesh(export_map(run_directory, tmp_path / name)[0])
    vertices = np.concatenate([item.vertices for item in list_surfaces(tablet_map)])
    expected = [vertices.min(axis=0), vertices.max(axis=0)]
    np.testing.assert_allclose(get_corners(building), expected, atol=0.01)


def test_glb_carries_the_notes_and_a_matte_material(run_directory, tmp_path):
    data = export_map(run_directory, tmp_path / "map.glb")[0].read_bytes()
    document = json.loads(data[20 : 20 + struct.unpack_from("<I", data, 12)[0]])
    assert list_notes(document["scenes"][0]["extras"]) == NOTES
    material = document["materials"][document["meshes"][0]["primitives"][0]["material"]]
    assert material["pbrMetallicRoughness"]["metallicFactor"] == 0


def test_glb_of_one_floor_is_open_from_above_and_shows_its_markers(run_directory, tmp_path):
    (path,) = export_map(run_directory, tmp_path / "map.glb", floor=0)
    meshes = trimesh.load_scene(path, process=False).geometry
    markers = AnnotationStore(find_tablet_directory(run_directory)).read_markers()
    tips = {f"{m.kind.capitalize()} {m.number}": m.position for m in markers if m.floor == 0}
    assert tips
    assert set(meshes) == {"map", *tips}
    for name, tip in tips.items():
        assert meshes[name].vertices[meshes[name].vertices[:, 2].argmin()] == pytest.approx(tip)
    is_high = meshes["map"].triangles_center[:, 2] > 2.5
    areas_m2 = meshes["map"].area_faces * np.abs(meshes["map"].face_normals[:, 2])
    building = load_building(RunDirectory(run_directory).read_scenario())
    truth = trimesh.Trimesh(building.vertices, building.faces, process=False)
    starts = np.add(meshes["map"].triangles_center, (0, 0, 0.15))
    depths_m, faces = MeshRayCaster(truth.vertices, truth.faces).cast(starts, (0, 0, -1), 0.3)
    slopes = np.abs(truth.face_normals[faces, 2])
    is_ramp = np.isfinite(depths_m) & (slopes > 0.5) & (slopes < 0.995)
    assert areas_m2[is_high & ~is_ramp].sum() < 0.02 * areas_m2.sum()
    assert not (meshes["map"].face_normals[is_high, 2] <= -0.5).any()
    assert is_high.any(), "the walls must keep their height"


def test_glb_vertex_colours_keep_every_tone(run_directory, tmp_path):
    (ply_path,) = export_map(run_directory, tmp_path / "map.ply", spacing_m=0.3)
    data = export_map(run_directory, tmp_path / "map.glb", spacing_m=0.3)[0].read_bytes()
    json_end = 20 + struct.unpack_from("<I", data, 12)[0]
    document = json.loads(data[20:json_end])
    accessor = document["accessors"][
        document["meshes"][0]["primitives"][0]["attributes"]["COLOR_0"]
    ]
    assert (accessor["componentType"], accessor["normalized"]) == (5123, True)
    offset = json_end + 8 + document["bufferViews"][accessor["bufferView"]]["byteOffset"]
    linear = np.frombuffer(data, "<u2", 4 * accessor["count"], offset).reshape(-1, 4) / 65535
    srgb = np.where(linear <= 0.0031308, 12.92 * linear, 1.055 * linear ** (1 / 2.4) - 0.055)
    expected = trimesh.load_mesh(ply_path, process=False).visual.vertex_colors
    assert (np.round(255 * srgb) == expected).all()


def test_las_holds_points_versions_and_notes(run_directory, tablet_map, tmp_path):
    """The offsets are those of the LAS 1.4 header and of point format 7."""
    data = export_map(run_directory, tmp_path / "map.las")[0].read_bytes()
    assert (data[:4], data[24:26], data[104]) == (b"LASF", b"\x01\x04", 7)
    scales, offsets = np.frombuffer(data, "<f8", 6, 131).reshape(2, 3)
    metadata_offset, _, point_count = struct.unpack_from("<QIQ", data, 235)
    layout = [
        ("xyz", "<i4", 3),
        ("other", "V18"),
        ("rgb", "<u2", 3),
        ("tile_and_version", "<u4", 2),
    ]
    points = np.frombuffer(data, layout, point_count, struct.unpack_from("<I", data, 96)[0])
    surfaces = list_surfaces(tablet_map)
    vertices = np.concatenate([surface.vertices for surface in surfaces])
    assert np.allclose(points["xyz"] * scales + offsets, vertices, atol=0.001)
    assert np.array_equal(points["rgb"] >> 8, np.concatenate([s.colors for s in surfaces]))
    snapshot = tablet_map.archive.read_snapshot()
    for tile, version in np.unique(points["tile_and_version"], axis=0):
        assert snapshot.get_version(tile) == version
    assert list_notes(json.loads(data[metadata_offset + 60 :])) == NOTES


def test_las_states_its_coordinate_system_and_no_false_value_range(run_directory, tmp_path):
    cloud = laspy.read(export_map(run_directory, tmp_path / "map.las")[0])
    (coordinate_system,) = cloud.vlrs.get_by_id("LASF_Projection", [2112])
    assert 'UNIT["metre",1]' in coordinate_system.string
    (extra_bytes,) = cloud.vlrs.get("ExtraBytesVlr")
    assert [(field.min, field.max) for field in extra_bytes.extra_bytes_structs] == [
        (None, None)
    ] * 2


@pytest.mark.parametrize("at_s", [30, 65])
def test_ros_maps_classify_pixels_as_the_plan_does(
    run_directory, tablet_map, tmp_path, monkeypatch, at_s
):
    """The flight verifies no flat floor, so the floor of every second row is declared flat."""
    get_floor_plan = TabletMap.get_floor_plan

    def get_verified_plan(*arguments):
        plan = get_floor_plan(*arguments)
        verdicts = plan.verdicts.copy()
        verdicts[::2][np.isin(plan.spaces[::2], (Space.FREE, Space.LOW))] = Verdict.FLAT
        return dataclasses.replace(plan, verdicts=verdicts)

    monkeypatch.setattr(TabletMap, "get_floor_plan", get_verified_plan)
    paths = export_map(run_directory, tmp_path / "map.pgm", at_s=at_s)
    assert [path.name for path in paths] == [
        "map.pgm",
        "map.yaml",
        "map_floor01.pgm",
        "map_floor01.yaml",
    ]
    assert list_notes(yaml.safe_load(paths[1].read_bytes())) == NOTES
    for floor, path in zip(tablet_map.floors, paths[1::2], strict=True):
        description = yaml.safe_load(path.read_bytes())
        assert (description["resolution"], description["origin"]) == (0.25, [0, 0, 0])
        magic, size, _, pixels = (tmp_path / description["image"]).read_bytes().split(b"\n", 3)
        assert (magic, size) == (b"P5", b"80 64")
        occupancy = 1 - np.frombuffer(pixels, np.uint8).reshape(64, 80)[::-1].T / 255
        plan = tablet_map.get_floor_plan(tablet_map.archive.read_snapshot(at_s), floor)
        spaces = plan.spaces
        assert {Space.FREE, Space.BLOCKED, Space.UNKNOWN} <= set(spaces.flat)
        is_free = occupancy < description["free_thresh"]
        is_occupied = occupancy > description["occupied_thresh"]
        is_floor = np.isin(spaces, (Space.FREE, Space.LOW))
        assert not is_free[~(is_floor & plan.is_verified)].any()
        assert is_free[is_floor & plan.is_verified].mean() > 0.8
        is_at_level = np.abs(plan.elevation_m - np.median(plan.elevation_m[is_floor])) < 0.05
        is_flat = ndimage.minimum_filter(is_floor & is_at_level, 3)
        assert is_flat.sum() > 50
        # Three upright patches are a low beam, which is occupied even if the floor is level.
        rises_m = plan.elevation_m + plan.obstacle_m - ndimage.minimum_filter(plan.elevation_m, 3)
        is_flat &= ndimage.maximum_filter(rises_m * is_floor, 3) <= 0.1
        assert (is_flat & plan.is_verified).any()
        assert is_free[is_flat & (plan.verdicts == Verdict.FLAT)].all()
        is_unknown = (is_flat & ~plan.is_verified) | (spaces == Space.UNKNOWN)
        assert not (is_free | is_occupied)[is_unknown].any()
        assert is_occupied[np.isin(spaces, (Space.BLOCKED, Space.HOLE))].all()


def test_note_that_yaml_1_2_would_read_as_a_number_is_quoted(run_directory, tmp_path):
    texts = ["1e3", "0o17", "-.5", "089"]
    store = AnnotationStore(find_tablet_directory(run_directory))
    for text in texts:
        store.add_marker(30, 1, (5, 8, 3), "note", text)
    _, path = export_map(run_directory, tmp_path / "map.pgm", floor=1)
    assert re.findall(r"text: '(.*)'", path.read_text()) == texts


def test_pdf_has_scale_time_legend_and_notes_as_text(run_directory, tmp_path):
    (path,) = export_map(run_directory, tmp_path / "map.pdf", at_s=65)
    assert b"\xfe\xff" + NOTES[2][:5].encode("utf-16-be") in path.read_bytes()
    pages = run_program("pdftotext", "-layout", path, "-").split("\f")
    for text in ("Floor 0", "Mission time 1:05", "Scale 1:125", "10 m", "Victim 3", "Unknown"):
        assert text in pages[0]
    for text in ("Page 1 of 4", "mission", "Printed 20", NOTES[0]):
        assert text in pages[0]
    assert "Floor 1" in pages[1]
    assert "Entrance (arrow): floor 0, bottom side" in pages[1]
    assert NOTES[0] not in pages[1]
    assert pages[2].startswith("Findings")
    assert NOTES[0] in pages[3]
    assert NOTES[1] in pages[3]


def render_first_page(path):
    run_program("pdftoppm", "-r", "200", "-singlefile", path, path.with_suffix(""))
    return Image.open(path.with_suffix(".ppm")).convert("RGB")


def test_markers_around_holes_do_not_hide_them_in_the_pdf(run_directory, tablet_map, tmp_path):
    def count_red_pixels():
        (path,) = export_map(run_directory, tmp_path / "map.pdf", floor=1)
        return (np.asarray(render_first_page(path)) == (0xE0, 0x20, 0x2E)).all(axis=2).sum()

    unmarked_count = count_red_pixels()
    plan = tablet_map.get_floor_plan(tablet_map.archive.read_snapshot(), tablet_map.floors[1])
    pixels = np.argwhere(ndimage.distance_transform_edt(plan.spaces != Space.HOLE) == 3)
    for x, y in (np.random.default_rng(0).choice(pixels, 30) + 0.5) * plan.pixel_m:
        tablet_map.annotations.add_marker(30, 1, (x, y, 3), "victim", "")
    assert count_red_pixels() == unmarked_count > 10_000


def test_every_space_has_its_own_appearance_in_grey(tmp_path):
    spaces = np.array([[*Space, *WALKABLE_SPACES]], np.uint8).T
    is_unverified = np.arange(len(spaces))[:, None] >= len(Space)
    figure = Figure(figsize=(len(spaces), 1))
    plan = SimpleNamespace(spaces=spaces, is_unverified=is_unverified, pixel_m=1)
    plan.elevation_m = np.zeros(spaces.shape)
    draw_spaces(figure.add_axes((0, 0, 1, 1)), plan, (0, 0))
    figure.savefig(tmp_path / "spaces.pdf")
    image = np.asarray(render_first_page(tmp_path / "spaces.pdf").convert("L"), float)
    patches = [patch[20:-20, 20:-20] for patch in np.hsplit(image, len(spaces))]
    # Brightness, contrast, and the change along a row, a column and a rising diagonal.
    features = [
        [patch.mean(), patch.std()]
        + [np.abs(patch - np.roll(patch, s, (0, 1))).mean() for s in ((0, 3), (3, 0), (-3, 3))]
        for patch in patches
    ]
    assert distance.pdist(features, "chebyshev").min() > 30


def test_long_building_prints_in_landscape(run_directory, tmp_path):
    path = find_tablet_directory(run_directory) / "node.sqlite"
    with closing(sqlite3.connect(path)) as database, database:
        layout = TabletStore(database).read_layout()
        layout = msgspec.structs.replace(layout, grid=TileGrid((0, 0, 0), (20, 1, 2)))
        database.execute("UPDATE layout SET value = ?", (msgspec.msgpack.encode(layout),))
    image = render_first_page(*export_map(run_directory, tmp_path / "map.pdf", floor=1))
    assert image.width > image.height


def test_labels_of_adjacent_markers_do_not_overlap_in_the_pdf(run_directory, tmp_path):
    store = AnnotationStore(find_tablet_directory(run_directory))
    for index in range(5):
        store.add_marker(30, 1, (8 + 0.3 * index, 8, 3), "hazard", "")
    (path,) = export_map(run_directory, tmp_path / "map.pdf", floor=1)
    words = run_program("pdftotext", "-bbox", "-l", "1", path, "-")
    pattern = r'xMin="(.*)" yMin="(.*)" xMax="(.*)" yMax="(.*)">Hazard<'
    boxes = [Bbox.from_extents(*map(float, match)) for match in re.findall(pattern, words)]
    assert len(boxes) == 11  # One is in the legend, and five are in the floor's list.
    assert not any(first.overlaps(second) for first, second in itertools.combinations(boxes, 2))


@pytest.mark.parametrize(
    ("name", "options", "message"),
    [
        ("map.obj", {}, "one of the extensions"),
        ("map.ply", {"at_s": -1}, "at_s"),
        ("map.ply", {"at_s": float("nan")}, "at_s"),
        ("map.ply", {"floor": 2}, "floor must be from 0 to 1"),
        ("map.glb", {"at_s": 0}, "no surface"),
    ],
)
def test_bad_input_leaves_an_existing_file(run_directory, tmp_path, name, options, message):
    (tmp_path / name).write_text("earlier export")
    with pytest.raises(ValueError, match=message):
        export_map(run_directory, tmp_path / name, **options)
    assert (tmp_path / name).read_text() == "earlier export"
    assert {path.name for path in tmp_path.iterdir()} == {name, "run"}


@pytest.mark.parametrize("arguments", [["view"], ["export", "--output", "map.ply"]])
def test_command_exits_2_without_a_run(tmp_path, arguments):
    result = subprocess.run([*TILEMESH, *arguments, "."], capture_output=True, cwd=tmp_path)
    assert result.returncode == 2
    assert b"is not a run directory" in result.stderr


def test_map_of_another_model_is_refused(run_directory, tmp_path):
    plan = json.loads((run_directory / "plan.json").read_text())
    other_rule = "mean" if plan["merge_rule"] == "prior" else "prior"
    write_checked_json(run_directory / "plan.json", {**plan, "merge_rule": other_rule})
    with pytest.raises(ValueError, match="flown with model"):
        export_map(run_directory, tmp_path / "map.ply")


def test_exports_of_a_georeferenced_site_carry_its_coordinates_or_the_offset(tablet_map, tmp_path):
    offset = [691_000.0, 5_336_000.0, 0.0]
    tablet_map.layout = msgspec.structs.replace(tablet_map.layout, site_offset=tuple(offset))
    content = ExportContent(tablet_map, tablet_map.archive.read_snapshot(), None)
    for suffix in ("ply", "las", "glb", "yaml"):
        write_export(content, tmp_path / f"m.{suffix}")
    cloud = laspy.read(tmp_path / "m.las")
    assert np.abs(cloud.xyz - offset - read_ply(tmp_path / "m.ply")[0]["position"]).max() < 0.001
    marker = json.loads(cloud.evlrs[0].record_data)["markers"][0]
    assert marker["position"] == [691_005, 5_336_008, 0]
    assert b"comment site_offset_m 691000.0 5336000.0 0.0\n" in (tmp_path / "m.ply").read_bytes()
    assert b'"site_offset_m":[691000.0,5336000.0,0.0]' in (tmp_path / "m.glb").read_bytes()
    assert yaml.safe_load((tmp_path / "m.yaml").read_text())["site_offset_m"] == offset
