"""What is on an upper floor, or at a plan's edge, is shown there in the GIS exports."""

from types import SimpleNamespace
from xml.etree import ElementTree

import numpy as np
import pytest
import shapely
from PIL import Image, ImageDraw

from testbed.findings import create_report
from tilemesh.nodes.tablet.people import PersonTable
from tilemesh.viewer.annotations import AnnotationStore
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.exports import export_map
from tilemesh.viewer.exports.gis import features, geotiff
from tilemesh.viewer.findings.people import describe_person
from tilemesh.viewer.georeference import Georeference

LAYOUT = SimpleNamespace(floor_levels_m=(0.0, 3.0))


def test_kml_shows_the_victims_of_every_floor_and_one_plan(run_directory, tmp_path):
    """A feature is visible only if its folder is."""
    store = AnnotationStore(find_tablet_directory(run_directory))
    store.write_georeference(1, Georeference(-43.5, 172.6, 17.5, 117.0))
    store.add_marker(30, 1, (9, 8, 3), "victim", "Trapped")
    export_map(run_directory, path := tmp_path / "map.kml")
    visible = [
        {data.get("name"): data.findtext("{*}value") for data in placemark.iterfind(".//{*}Data")}
        for placemark in ElementTree.parse(path).iterfind(
            ".//{*}Folder[{*}visibility='1']/{*}Placemark[{*}visibility='1']"
        )
    ]
    assert [row["floor"] for row in visible if row["type"] == "marker"] == ["1"]
    assert {row["floor"] for row in visible if row["type"] == "area"} == {"0"}
    assert all(row["is_actionable"] == "True" for row in visible if row["type"] == "finding")


@pytest.mark.parametrize(("floor", "count"), [(0, 0), (1, 1)])
def test_route_on_floor_just_under_its_level_is_on_that_floor(floor, count):
    stretches = dict.fromkeys(features._STRETCH_STYLES, ())
    points = [(1, 1, 2.996), (2, 1, 2.99), (3, 1, 3.002)]
    route = SimpleNamespace(points=points, length_m=2, is_verified=True, hazards=(), **stretches)
    content = SimpleNamespace(map=SimpleNamespace(layout=LAYOUT))
    target = SimpleNamespace(id=1, label="Victim 1")
    parts = features._iterate_route_parts(content, SimpleNamespace(index=floor), target, route)
    assert [round(part.geometry.length) for part in parts] == [2] * count


def test_person_on_sagged_floor_is_listed_on_that_floor():
    table = PersonTable()
    table.add_reports(1.0, [create_report(5, 5, 2.9)])
    assert describe_person(LAYOUT, table.candidates[0]).floor == 1


def test_geotiff_label_is_whole_at_every_edge():
    def count_label_pixels(x, y):
        image = Image.new("RGBA", (200, 100))
        site = SimpleNamespace(convert_to_utm=lambda points: points)
        feature = features.Feature("Hazard 1021", "#ff0000", shapely.Point(x, -y, 0), {})
        draw = ImageDraw.Draw(image)
        draw.circle = lambda *_, **__: None
        geotiff._draw_feature(draw, feature, site, np.zeros(2), 1.0)
        return np.count_nonzero(np.array(image)[..., 3])

    counts = {count_label_pixels(x, y) for x in (2, 100, 198) for y in (2, 50, 98)}
    assert len(counts) == 1
    assert counts.pop() > 50
