"""Map coordinates, checked against geodesics and read back by GDAL."""

import io
import json
import math
import subprocess
import zipfile

import laspy
import numpy as np
import pyogrio
import pytest
import rasterio
import shapely
from PIL import ImageColor
from playwright.sync_api import expect
from pyproj import Geod, Transformer

from testbed.browser import PHONE_PORTRAIT, serve_finished_run
from testbed.missions.flights import build_small_world
from testbed.viewer.clients import create_client
from tilemesh.nodes.tablet.node import create_map_layout
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.loader import load_scenario
from tilemesh.viewer.annotations import AnnotationStore
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.exports import export_map
from tilemesh.viewer.floor_plan import LEGEND, UNVERIFIED_LEGEND, Space
from tilemesh.viewer.georeference import Georeference, KnownPoint, fit_georeference
from tilemesh.viewer.tablet_map import TabletMap

SITES = [
    pytest.param(Georeference(25.87297, -80.12092, -23.0, 0.0), 32617, id="north-west"),
    pytest.param(Georeference(-43.53209, 172.63622, 17.5, 117.0), 32759, id="south-east"),
    pytest.param(Georeference(-33.45, -70.66, None, 200.0), 32719, id="south-west-no-height"),
    pytest.param(Georeference(69.6492, 18.9553, 40.0, 315.0), 32634, id="arctic"),
]
SITE = SITES[1].values[0]
TEXT = '<b>Двое</b> & "]]>" <script>alert(1)</script>'
MARKER_POSITION = (9.0, 8.0, 0.0)


def locate_point(site, x_m, y_m):
    """Return the longitude and latitude by a geodesic, not by the product's topocentric frame."""
    bearing_deg = site.heading_deg + math.degrees(math.atan2(x_m, y_m))
    start = site.longitude_deg, site.latitude_deg
    return Geod(ellps="WGS84").fwd(*start, bearing_deg, math.hypot(x_m, y_m))[:2]


def create_known_point(site, x_m, y_m):
    return KnownPoint(x_m, y_m, *locate_point(site, x_m, y_m)[::-1])


def create_request(site, *positions):
    points = [create_known_point(site, *position) for position in positions]
    return {"points": [{"position": p[:2], **dict(list(p._asdict().items())[2:])} for p in points]}


def annotate_map(run_directory, site):
    store = AnnotationStore(find_tablet_directory(run_directory))
    store.write_georeference(1, site)
    store.add_marker(30, 0, MARKER_POSITION, "victim", TEXT)


def sample_plan(run_directory, site):
    """Return the longitude and latitude, the label and the colour of some pixels of each class."""
    tablet_map = TabletMap(find_tablet_directory(run_directory))
    plan = tablet_map.get_floor_plan(tablet_map.archive.read_snapshot(), tablet_map.floors[0])
    masks = {LEGEND[space]: (plan.spaces == space) & ~plan.is_unverified for space in Space}
    samples = []
    masks[UNVERIFIED_LEGEND] = plan.is_unverified & (plan.spaces == Space.FREE)
    masks["Headroom under 1.8 m, not verified", "#e4bb5e"] = plan.is_unverified & (
        plan.spaces == Space.LOW
    )
    for style, mask in masks.items():
        for pixel in np.random.default_rng(1).permutation(np.argwhere(mask))[:60]:
            position = (pixel + 0.5) * plan.pixel_m + tablet_map.grid.origin[:2]
            samples.append((locate_point(site, *position), *style))
    assert len({label for _, label, _ in samples}) >= 4
    return samples


def read_features(path):
    """Return the first layer, which in KML is the first floor."""
    metadata, _, geometries, columns = pyogrio.raw.read(path, layer=0)
    names = [name.lower() for name in metadata["fields"]]
    rows = [dict(zip(names, values, strict=True)) for values in zip(*columns, strict=True)]
    shapes = shapely.from_wkb(geometries)
    return [(row, s) for row, s in zip(rows, shapes, strict=True) if str(row["floor"]) == "0"]


@pytest.mark.parametrize("extension", ["geojson", "kml"])
@pytest.mark.parametrize(("site", "epsg"), SITES)
def test_vector_exports_have_the_plan_the_route_and_the_marker(
    run_directory, tmp_path, site, epsg, extension
):
    annotate_map(run_directory, site)
    features = read_features(*export_map(run_directory, tmp_path / f"map.{extension}"))
    areas = [(row["name"], shape) for row, shape in features if row["type"] == "area"]
    assert all(shape.is_valid for _, shape in areas)
    for point, label, _ in sample_plan(run_directory, site):
        assert [name for name, shape in areas if shapely.contains_xy(shape, *point)] == [label]
    by_name = {row["name"]: (row, shape) for row, shape in features}
    row, point = by_name["Victim 1"]
    assert (row["text"], point.geom_type) == (TEXT, "Point")
    assert (point.x, point.y) == pytest.approx(locate_point(site, 9, 8), abs=5e-8)
    if extension == "geojson":
        assert (
            point.z == pytest.approx(site.height_m, abs=1e-3) if site.height_m else not point.has_z
        )
    else:
        assert "<script>" not in row["description"]
    assert by_name["Route to Victim 1"][1].distance(point) < 1e-5


def test_exported_route_keeps_its_warnings(run_directory, tmp_path):
    annotate_map(run_directory, SITE)
    client = create_client(run_directory)
    x_m, y_m, _ = client.get("/api/layout").json()["entrance"]
    client.post("/api/markers", json={"floor": 0, "position": (x_m, y_m, 0), "kind": "hazard"})
    route = client.get("/api/route?floor=0&x=9&y=8&z=0").json()
    features = read_features(*export_map(run_directory, tmp_path / "map.geojson"))
    lines = {row["warning"]: shape for row, shape in features if row["type"] == "route_warning"}
    assert route["hazard_stretches"]
    assert "Route to Victim 1, past a hazard" in [row["name"] for row, _ in features]
    for warning in "unverified", "hazard", "drop":
        assert (warning in lines) == bool(route[f"{warning}_stretches"])
        for stretch in route[f"{warning}_stretches"]:
            for x_m, y_m, _ in route["points"][stretch["first_index"] : stretch["last_index"] + 1]:
                assert lines[warning].distance(shapely.Point(locate_point(SITE, x_m, y_m))) < 1e-7


@pytest.mark.parametrize(("site", "epsg"), SITES)
def test_geotiff_and_las_are_in_the_utm_zone_of_the_site(run_directory, tmp_path, site, epsg):
    local_cloud = laspy.read(*export_map(run_directory, tmp_path / "local.las"))
    AnnotationStore(find_tablet_directory(run_directory)).write_georeference(1, site)
    to_utm = Transformer.from_crs(4326, epsg, always_xy=True).transform
    samples = sample_plan(run_directory, site)
    with rasterio.open(export_map(run_directory, tmp_path / "map.tif")[0]) as image:
        assert (image.crs.to_epsg(), image.transform.b) == (epsg, 0)
        colors = [tuple(c[:3]) for c in image.sample(to_utm(*point) for point, _, _ in samples)]
    expected_colors = [ImageColor.getrgb(color) for _, _, color in samples]
    assert np.equal(colors, expected_colors).all(axis=1).mean() > 0.97  # The entrance's label.
    cloud = laspy.read(*export_map(run_directory, tmp_path / "map.las"))
    assert cloud.header.parse_crs().to_epsg() == epsg
    for (x_m, y_m, z_m), point in zip(local_cloud.xyz[::997], cloud.xyz[::997], strict=True):
        expected = (*to_utm(*locate_point(site, x_m, y_m)), z_m + (site.height_m or 0))
        assert point == pytest.approx(expected, abs=0.003)


def test_pdf_names_north_and_the_origin(run_directory, tmp_path):
    annotate_map(run_directory, SITE)
    (path,) = export_map(run_directory, tmp_path / "map.pdf", floor=0)
    text = subprocess.run(["pdftotext", path, "-"], capture_output=True, text=True).stdout
    assert "-43.532090, 172.636220 (WGS84). The top faces 117° from true north" in text
    assert "North" in text


@pytest.mark.parametrize("extension", ["geojson", "kml", "tif"])
def test_map_without_coordinates_is_refused(run_directory, tmp_path, extension):
    with pytest.raises(ValueError, match=r"\[site\]"):
        export_map(run_directory, tmp_path / "output" / f"map.{extension}")
    assert list((tmp_path / "output").iterdir()) == []


def test_site_of_the_scenario_reaches_the_tablet():
    world = build_small_world("site={origin=[-43.53209, 172.63622, 17.5], heading_deg=-243}")
    assert Georeference.from_site(create_map_layout(world.create_mission_plan(b"")).site) == SITE


@pytest.mark.parametrize(
    ("value", "key"),
    [
        ("{origin=[172.6, -43.5, 0], heading_deg=0}", "site.origin"),
        ("{origin=[-43.5, 172.6], heading_deg=0}", "site.origin"),
        ("{origin=[-43.5, 172.6, 0]}", "heading_deg"),
        ("{origin=[-43.5, 172.6, 0], heading=0}", "did you mean heading_deg"),
    ],
)
def test_incomplete_site_is_refused(value, key):
    with pytest.raises(ScenarioError, match=key):
        load_scenario("demo", [f"site={value}"])


def test_two_exact_points_give_the_site_anywhere():
    generator = np.random.default_rng(7)
    for latitude, longitude, heading in generator.uniform((-79, -180, 0), (83, 180, 360), (200, 3)):
        site, positions = Georeference(latitude, longitude, None, heading), [(400, -90), (-30, 250)]
        fitted = fit_georeference(*(create_known_point(site, *p) for p in positions), None)
        probe = (300, 300, 0)
        assert fitted.convert_to_utm(probe) == pytest.approx(site.convert_to_utm(probe), abs=0.01)


def test_operator_sets_and_resets_the_coordinates(run_directory):
    client = create_client(run_directory)
    assert client.get("/api/coordinates?x=1&y=2").status_code == 400
    request = create_request(SITE, (2, 2), (14, 9))
    assert client.put("/api/site", json=request).json()["heading_deg"] == pytest.approx(117)
    for points, cause in [
        (create_request(SITE, (2, 2), (3, 3))["points"], "the minimum is 5 m"),
        ([request["points"][0], request["points"][1] | {"latitude_deg": -43.6}], "check them"),
    ]:
        assert cause in client.put("/api/site", json={"points": points}).json()["detail"]
    answer = client.get("/api/coordinates?x=9&y=8").json()
    position = answer["longitude_deg"], answer["latitude_deg"]
    assert position == pytest.approx(locate_point(SITE, 9, 8), abs=1e-8)
    assert (answer["utm_zone"], answer["height_m"]) == ("59 south", None)
    archive = zipfile.ZipFile(io.BytesIO(client.get("/api/exports/map.tif.zip").content))
    assert archive.namelist()[0] == "map.tif"
    assert json.loads(client.get("/api/exports/map.geojson").text)["features"]
    client.delete("/api/site")
    expected = {"georeference": None, "has_conflict": False, "is_saved": True}
    expected["changed_s"] = client.get("/api/status").json()["t"]
    assert client.get("/api/site").json() == expected


def test_concurrent_coordinates_of_two_tablets_converge_and_are_flagged(tmp_path):
    stores = [AnnotationStore(tmp_path / name) for name in "ab"]
    for store, t, site in zip(stores, (20, 10), (SITE, SITES[0].values[0]), strict=True):
        store.directory.mkdir()
        store.write_georeference(t, site)
    for store, other in stores, stores[::-1]:
        store.merge_writes(other.read_writes().values())
        assert store.read_georeferences() == [SITE, SITES[0].values[0]]


def test_page_takes_two_known_points_and_shows_coordinates(run_directory, open_page):
    with serve_finished_run(run_directory) as url:
        tablet = open_page(url, PHONE_PORTRAIT)
        tablet.press_button("Measure")
        for position in (2, 2, 0), (14, 9, 0):
            tablet.tap_position(position)
        tablet.wait_for_state("state.measurement[1]?.kind")  # The result moves what is below it.
        tablet.page.get_by_text("These are known points").tap()
        tablet.page.get_by_label("First point").fill("somewhere <b>")
        tablet.page.get_by_role("button", name="Set coordinates").press("Enter")
        expect(tablet.page.locator("details")).to_contain_text('Not saved: "somewhere <b>" is no')
        ends = tablet.read_state("state.measurement.map((end) => end.position)")
        (first, second) = (create_known_point(SITE, *end[:2]) for end in ends)
        tablet.page.get_by_label("First point").fill(f"{-first[2]:.7f}° S {first[3]:.7f}° E")
        tablet.page.get_by_label("Second point").fill(f" {second[2]:.7f},{second[3]:.7f}")
        tablet.page.get_by_role("button", name="Set coordinates").press("Enter")
        expect(tablet.page.locator("details")).to_contain_text("The top of the plan faces 117°")
        expect(tablet.page.locator("details [role=status]")).to_be_in_viewport(ratio=0.9)
        tablet.press_button("Inspect")
        tablet.tap_position(MARKER_POSITION)
        selected = locate_point(SITE, *tablet.read_state("state.selection.position")[:2])
        card = tablet.page.locator(".card", has_text="WGS84")
        expect(card).to_contain_text("59 south")
        shown = [float(text) for text in card.locator("dd").first.inner_text().split(",")]
        assert shown[::-1] == pytest.approx(selected, abs=2e-6)
        tablet.page.goto("about:blank")
