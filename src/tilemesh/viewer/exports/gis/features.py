"""A floor's plan, markers, findings and routes as shapes in local coordinates, in drawing order."""

import dataclasses
from collections.abc import Iterator
from typing import Any, Final, NamedTuple

import numpy as np
import shapely
from matplotlib.colors import to_hex, to_rgba_array
from numpy.typing import NDArray

from tilemesh.viewer.exports.content import ExportContent
from tilemesh.viewer.findings.records import KIND_COLORS, Finding
from tilemesh.viewer.floor_plan import LEGEND, UNVERIFIED_LEGEND, WALKABLE_SPACES, FloorPlan, Space
from tilemesh.viewer.floor_warnings import list_floor_warnings
from tilemesh.viewer.floors import Floor, find_floor_index, find_surface_floor_index
from tilemesh.viewer.georeference import Georeference
from tilemesh.viewer.markers import MARKER_COLORS, Marker
from tilemesh.viewer.routing import REASON_MESSAGES, Route
from tilemesh.viewer.tablet_map import RouteRequest

_ENTRANCE_COLOR: Final = "#000000"
_REJECTED_COLOR: Final = "#8d949e"
_ROUTE_COLOR: Final = "#008a3c"
_STRETCH_STYLES: Final = {
    "unverified_stretches": ("unverified", "Floor not verified", "#8a6d1f"),
    "hazard_stretches": ("hazard", "Past a hazard", "#b85300"),
    "drop_stretches": ("drop", "Beside a drop", "#b3121f"),
}


_Target = Marker | Finding


class Feature(NamedTuple):
    name: str
    color: str
    geometry: shapely.Geometry
    """With z."""
    properties: dict[str, Any]


class Layer(NamedTuple):
    """One floor, or one of its decks. A floor's layer has the markers and routes of its decks."""

    floor: Floor
    name: str
    warnings: list[str]
    features: list[Feature]


class AreaClass(NamedTuple):
    name: str
    color: str
    space: Space
    is_verified: bool
    mask: NDArray[np.bool_]


def iterate_area_classes(plan: FloorPlan) -> Iterator[AreaClass]:
    """Yield the classes that the plan has. Unverified low or sloping floor mixes two colours."""
    for space, (name, color) in LEGEND.items():
        is_space = plan.spaces == space
        if (mask := is_space & ~plan.is_unverified).any():
            yield AreaClass(name, color, space, space in WALKABLE_SPACES, mask)
        if (mask := is_space & plan.is_unverified).any():
            mixed = to_hex(to_rgba_array([color, UNVERIFIED_LEGEND[1]]).mean(axis=0))
            style = UNVERIFIED_LEGEND if space == Space.FREE else (f"{name}, not verified", mixed)
            yield AreaClass(*style, space, False, mask)


def list_layers(content: ExportContent) -> list[Layer]:
    tablet_map, snapshot = content.map, content.snapshot
    findings = tablet_map.list_findings(snapshot)
    routes = _find_routes(content, findings)
    layers = []
    for floor in content.floors_and_decks:
        base = tablet_map.floors[floor.index]
        features = list(_iterate_areas(content, tablet_map.get_floor_plan(snapshot, floor)))
        if not floor.deck:
            features += (f for item in routes for f in _iterate_route_parts(content, floor, *item))
            features += _iterate_points(content, floor, dict(routes))
            features += (
                _describe_finding(f, dict(routes)) for f in findings if f.floor == floor.index
            )
        for feature in features:
            feature.properties.update(floor=floor.index, level_m=round(floor.level_m, 2))
        deck = f", deck at {floor.level_m - base.level_m:+.1f} m" * (floor.deck != 0)
        warnings = list_floor_warnings(tablet_map, snapshot, base)
        layers.append(Layer(floor, f"Floor {floor.index}{deck}", warnings, features))
    return layers


def convert_to_wgs84(georeference: Georeference, geometry: shapely.Geometry) -> shapely.Geometry:
    """The result has z only if the site has a height."""
    converted = shapely.transform(
        geometry, lambda points: georeference.convert_to_wgs84(points).round(8), include_z=True
    )
    return shapely.force_2d(converted) if georeference.height_m is None else converted


def _find_routes(content: ExportContent, findings: list[Finding]) -> list[tuple[_Target, Route]]:
    """Return a person's route from the entrance to each victim, person and confirmed void.

    They include those of the other floors, which may cross an exported one.
    """
    markers = [v for m in content.map.annotations.read_markers() for v in m.list_versions()]
    requests: list[tuple[_Target, RouteRequest]] = [
        *((m, RouteRequest(m.floor, *m.position)) for m in markers if m.kind == "victim"),
        *((f, RouteRequest(f.floor, *f.approach)) for f in findings if f.is_actionable),
    ]
    return [
        (item, content.map.answer_route(content.snapshot, request)) for item, request in requests
    ]


def _iterate_areas(content: ExportContent, plan: FloorPlan) -> Iterator[Feature]:
    origin = content.map.grid.origin[:2]
    for area in iterate_area_classes(plan):
        outline = shapely.transform(_trace_outline(area.mask), lambda p: p * plan.pixel_m + origin)
        properties = {
            "type": "area",
            "space": area.space.name.lower(),
            "is_verified": area.is_verified,
        }
        yield Feature(
            area.name, area.color, shapely.force_3d(outline, plan.floor.level_m), properties
        )


def _trace_outline(mask: NDArray[np.bool_]) -> shapely.Geometry:
    """Return the exact union of the pixels, with counterclockwise exteriors."""
    x, y = np.nonzero(np.diff(mask, axis=1, prepend=False, append=False))
    union = shapely.union_all(shapely.box(x[::2], y[::2], x[::2] + 1, y[1::2]))
    return shapely.orient_polygons(shapely.multipolygons(shapely.get_parts(union.simplify(0))))


def _iterate_route_parts(
    content: ExportContent, floor: Floor, target: _Target, route: Route
) -> Iterator[Feature]:
    """Yield the moves that begin or end on `floor`, and then those that need a warning."""
    if len(route.points) < 2:
        return
    floors = np.array([find_surface_floor_index(content.map.layout, z) for _, _, z in route.points])
    is_on_floor = (floors[:-1] == floor.index) | (floors[1:] == floor.index)
    moves = np.stack([route.points[:-1], route.points[1:]], axis=1)
    properties = {
        "finding_id" if isinstance(target, Finding) else "marker_id": target.id,
        "length_m": round(route.length_m, 1),
        "is_verified": route.is_verified,
    }
    name = f"Route to {target.label}" + ", past a hazard" * bool(route.hazards)
    parts = [({"type": "route"}, name, _ROUTE_COLOR, is_on_floor)]
    for key, (warning, label, color) in _STRETCH_STYLES.items():
        is_marked = np.zeros(len(moves), bool)
        for stretch in getattr(route, key):
            is_marked[stretch.first_index : stretch.last_index] = True
        parts.append(({"type": "route_warning", "warning": warning}, label, color, is_marked))
    for kind, name, color, is_part in parts:
        if (is_kept := is_part & is_on_floor).any():
            line = shapely.line_merge(shapely.multilinestrings(moves[is_kept]), directed=True)
            yield Feature(name, color, line, kind | properties)


def _iterate_points(
    content: ExportContent, floor: Floor, routes: dict[_Target, Route]
) -> Iterator[Feature]:
    layout = content.map.layout
    if find_floor_index(layout, layout.entrance[2]) == floor.index:
        entrance = shapely.Point(layout.entrance)
        yield Feature("Entrance", _ENTRANCE_COLOR, entrance, {"type": "entrance"})
    for marker in (marker for marker in content.markers if marker.floor == floor.index):
        names = "kind", "text", "number", "author", "written_at", "is_saved"
        properties = {"type": "marker", "marker_id": marker.id}
        properties |= {name: getattr(marker, name) for name in names}
        properties["coauthors"] = ", ".join(marker.coauthors)
        properties["has_conflicts"] = bool(marker.conflicts)
        if (route := routes.get(marker)) and route.reason:
            properties["no_route"] = REASON_MESSAGES[route.reason]
        point = shapely.Point(marker.position)
        yield Feature(marker.label, MARKER_COLORS[marker.kind], point, properties)


def _describe_finding(finding: Finding, routes: dict[_Target, Route]) -> Feature:
    """Its evidence is flat, since a table of attributes has no nesting."""
    names = "label", "kind", "number", "state", "author", "decided_s", "is_saved", "is_actionable"
    properties = {"type": "finding", "finding_id": finding.id, "text": finding.summary}
    properties |= {name: getattr(finding, name) for name in names}
    evidence = dataclasses.asdict(finding.evidence) if finding.evidence else {}
    properties |= {name: value for name, value in evidence.items() if name != "drones"}
    if (route := routes.get(finding)) and route.reason:
        properties["no_route"] = REASON_MESSAGES[route.reason]
    color = _REJECTED_COLOR if finding.state == "rejected" else KIND_COLORS[finding.kind]
    return Feature(finding.title, color, shapely.Point(finding.position), properties)
