"""A KML 2.2 document with a folder for each floor. Shapes lie on the ground: KML has no
ellipsoidal heights."""

import html
from pathlib import Path
from typing import Final
from xml.etree.ElementTree import Element, ElementTree, SubElement

import shapely

from tilemesh.viewer.exports.content import ExportContent
from tilemesh.viewer.exports.gis.features import Feature, convert_to_wgs84, list_layers
from tilemesh.viewer.exports.xml_text import replace_non_xml_characters
from tilemesh.viewer.georeference import Georeference

_NAMESPACE: Final = "http://www.opengis.net/kml/2.2"


def write_kml(content: ExportContent, path: Path) -> None:
    """Only the first floor's plan is visible at first, since plans cover each other.

    Every folder is visible, or it would hide its markers and findings too.
    """
    georeference, root = content.require_georeference(), Element("kml", xmlns=_NAMESPACE)
    document = SubElement(root, "Document")
    _add_text(document, "name", f"{content.read_site_name()} at {content.snapshot.t:.0f} s")
    for index, layer in enumerate(list_layers(content)):
        folder = SubElement(document, "Folder")
        _add_header(folder, layer.name, True, layer.warnings)
        for feature in layer.features:
            is_visible = index == 0 or feature.properties["type"] == "marker"
            if feature.properties["type"] == "finding":
                is_visible = feature.properties["is_actionable"]
            _add_placemark(folder, georeference, feature, is_visible)
    ElementTree(root).write(path, "utf-8", xml_declaration=True)


def _add_text(parent: Element, tag: str, text: str) -> None:
    SubElement(parent, tag).text = replace_non_xml_characters(text)


def _add_header(parent: Element, name: str, is_visible: bool, lines: list[str]) -> None:
    """Readers parse a description as HTML. Without one, they show the data as HTML instead."""
    _add_text(parent, "name", name)
    _add_text(parent, "visibility", str(int(is_visible)))
    _add_text(parent, "description", html.escape("\n".join(lines)).replace("\n", "<br/>"))


def _add_placemark(
    folder: Element, georeference: Georeference, feature: Feature, is_visible: bool
) -> None:
    placemark, properties = SubElement(folder, "Placemark"), feature.properties
    lines = [f"Floor {properties['floor']}", properties.get("text"), properties.get("no_route")]
    _add_header(placemark, feature.name, is_visible, list(filter(None, lines)))
    style, color = SubElement(placemark, "Style"), bytes.fromhex(feature.color[1:] + "ff")[::-1]
    for tag in "IconStyle", "LineStyle", "PolyStyle":
        _add_text(SubElement(style, tag), "color", color.hex())
    _add_text(style[1], "width", "4")
    _add_text(style[2], "outline", "0")
    data = SubElement(placemark, "ExtendedData")
    for name, value in properties.items():
        if value is not None:
            _add_text(SubElement(data, "Data", name=name), "value", str(value))
    parts = shapely.get_parts(convert_to_wgs84(georeference, feature.geometry))
    parent = SubElement(placemark, "MultiGeometry") if len(parts) > 1 else placemark
    for part in parts:
        element = SubElement(parent, part.geom_type)
        if not isinstance(part, shapely.Polygon):
            _add_coordinates(element, part)
            continue
        for index, ring in enumerate(shapely.get_rings(part)):
            boundary = SubElement(element, "innerBoundaryIs" if index else "outerBoundaryIs")
            _add_coordinates(SubElement(boundary, "LinearRing"), ring)


def _add_coordinates(parent: Element, geometry: shapely.Geometry) -> None:
    points = (f"{x:.8f},{y:.8f}" for x, y in shapely.get_coordinates(geometry))
    _add_text(parent, "coordinates", " ".join(points))
