"""The part of the map that one export holds."""

import dataclasses
import math
from collections.abc import Iterator
from functools import cached_property
from pathlib import Path
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray
from scipy import ndimage
from scipy.spatial.transform import Rotation

from tilemesh.graphics.triangles import compute_area_vectors
from tilemesh.model.surface.extraction import Surface
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.changes import Change
from tilemesh.viewer.comparison import compare_with_sortie
from tilemesh.viewer.exports.subdivision import count_divisions, divide_surface
from tilemesh.viewer.floor_plan import FloorPlan, get_probe_interval, mark_level_pixels
from tilemesh.viewer.floor_warnings import find_gap_start, list_record_warnings
from tilemesh.viewer.floors import Floor, find_tile_range, list_layer_tiles
from tilemesh.viewer.georeference import Georeference
from tilemesh.viewer.markers import Marker
from tilemesh.viewer.tablet_map import RouteRequest, TabletMap
from tilemesh.viewer.tile_geometry import PIXELS_PER_CELL

MIN_SPACING_M: Final = 0.01
MAX_FACE_COUNT: Final = 100_000_000
_FRONT_DISTANCE_M: Final = 0.3
_MIN_SUNKEN_DEPTH_M: Final = 0.2
_DECK_WINDOW_PIXELS: Final = 5
_MAX_DECK_RISE_M: Final = 0.15
"""Within `_DECK_WINDOW_PIXELS`. Stairs and hanging slabs are steeper."""
_DECK_MARGIN_PIXELS: Final = 5
"""Extends the inner pixels of a deck to its rims, its walls and the obstacles on it."""


class MergedSurface(NamedTuple):
    vertices: NDArray[np.float32]
    faces: NDArray[np.int32]
    colors: NDArray[np.uint8]
    tiles: NDArray[np.uint32]
    """The tile of each vertex."""


class Handover(NamedTuple):
    """What the operator has chosen to add to a PDF."""

    route: RouteRequest | None = None
    since_sortie: int | None = None
    """Limits the changes to those since this sortie."""


NO_HANDOVER: Final = Handover()


class ExportContent:
    def __init__(
        self,
        tablet_map: TabletMap,
        snapshot: Snapshot,
        floor: int | None,
        spacing_m: float | None = None,
        max_face_count: int | None = None,
        handover: Handover = NO_HANDOVER,
    ) -> None:
        if spacing_m is not None and not MIN_SPACING_M <= spacing_m < math.inf:
            raise ValueError(
                f"spacing_m must be finite and at least {MIN_SPACING_M}, got {spacing_m:g}"
            )
        self.spacing_m = spacing_m
        self.map = tablet_map
        self.snapshot = snapshot
        self.handover = request, since_sortie = handover
        self.route = tablet_map.answer_route(snapshot, request) if request else None
        self.comparison = (
            None
            if since_sortie is None
            else compare_with_sortie(tablet_map, snapshot, since_sortie)
        )
        self.georeference = tablet_map.read_georeference()
        self.is_single_floor = floor is not None
        self.floors = tablet_map.floors if floor is None else [tablet_map.get_floor(floor)]
        marker_list = tablet_map.annotations.read_marker_list()
        self.markers = [version for m in marker_list.markers for version in m.list_versions()]
        self.markers = self.list_markers(floor)
        self.may_lack_markers = marker_list.may_be_partial or snapshot.may_lack_markers
        layers = range(tablet_map.grid.shape[2])
        if floor is not None:  # A face belongs to the floor that it faces, even from the next tile.
            interval_m = get_probe_interval(tablet_map.grid, self.floors[0])
            first_layer = find_tile_range(tablet_map.grid, 2, *interval_m).start if floor else 0
            layers = layers[first_layer : self.floors[0].layers.stop + 1]
        self._tiles = list_layer_tiles(tablet_map.grid, layers)
        if spacing_m:
            self._check_face_count(spacing_m, max_face_count or MAX_FACE_COUNT)

    def list_markers(self, floor_index: int | None) -> list[Marker]:
        """Include another floor's markers on a half level that a plan of this floor shows too."""
        if floor_index is None:
            return self.markers
        floor = self.map.floors[floor_index]
        return [
            marker
            for marker in self.markers
            if marker.floor == floor_index
            or (
                abs(marker.floor - floor_index) == 1
                and any(
                    self.is_on_plan(marker, deck)
                    for deck in (floor, *self.map.list_decks(self.snapshot, floor))
                )
            )
        ]

    def is_on_plan(self, marker: Marker, floor: Floor) -> bool:
        height_m, is_walkable = self.map.measure_height(self.snapshot, floor, marker.position)
        return is_walkable and bool(mark_level_pixels(np.array(height_m, np.float32)))

    def read_site_name(self) -> str:
        """Return the scenario's name, or the directory's if only the tablet's files were copied."""
        directory = RunDirectory(self.map.annotations.directory.resolve().parent.parent)
        has_scenario = (directory.path / "scenario.json").exists()
        return directory.read_scenario().name if has_scenario else directory.path.name

    def require_georeference(self) -> Georeference:
        return self.georeference or self.map.require_georeference()

    @cached_property
    def changes(self) -> list[Change]:
        return self.comparison.changes if self.comparison else self.map.list_changes(self.snapshot)

    @cached_property
    def floors_and_decks(self) -> list[Floor]:
        """Each of `floors`, followed by its mezzanines and half levels."""
        return [
            deck
            for floor in self.floors
            for deck in (floor, *self.map.list_decks(self.snapshot, floor))
        ]

    @cached_property
    def surfaces(self) -> dict[int, Surface]:
        """By tile, for those that have any."""
        return dict(self._iterate_surfaces())

    def _iterate_surfaces(self) -> Iterator[tuple[int, Surface]]:
        views = filter(None, map(self.snapshot.views.get, self._tiles))
        surfaces = ((view.tile, self.map.get_geometry(view).surface) for view in views)
        if self.is_single_floor:
            surfaces = ((tile, self._select_floor(surface)) for tile, surface in surfaces)
        return ((tile, surface) for tile, surface in surfaces if len(surface.faces))

    def check_surface(self) -> None:
        """Raises ValueError if a mesh or a point cloud of this content would be empty."""
        if not self.surfaces:
            scope = f" of floor {self.floors[0].index}" if len(self.floors) == 1 else ""
            causes = list_record_warnings(self.snapshot)
            verb = "has a record of" if causes else "held"
            problem = f"the tablet {verb} no surface{scope} at {self.snapshot.t:.0f} s"
            raise ValueError(f"{problem}. {causes[0]}" if causes else problem)

    def merge_surfaces(self) -> MergedSurface:
        parts = [
            MergedSurface(
                np.empty((0, 3), np.float32),
                np.empty((0, 3), np.int32),
                np.empty((0, 3), np.uint8),
                np.empty(0, np.uint32),
            )
        ]
        vertex_count = 0
        for tile, surface in self.surfaces.items():
            part = divide_surface(surface, self.spacing_m) if self.spacing_m else surface
            tiles = np.full(len(part.vertices), tile, np.uint32)
            faces = part.faces + np.int32(vertex_count)
            parts.append(MergedSurface(part.vertices, faces, part.colors, tiles))
            vertex_count += len(part.vertices)
        return MergedSurface(*(np.concatenate(arrays) for arrays in zip(*parts, strict=True)))

    def convert_to_site(self, points: ArrayLike) -> NDArray[np.float64]:
        """Return `points` in the coordinates of the input."""
        layout = self.map.layout
        rotation = Rotation.from_rotvec(layout.site_rotation)
        return np.asarray(rotation.apply(np.add(points, layout.site_offset)))

    def convert_to_las(self, points: ArrayLike) -> NDArray[np.float64]:
        """Return `points` in UTM, or without a georeference in the coordinates of the input."""
        if self.georeference is None:
            return self.convert_to_site(points)
        return self.georeference.convert_to_utm(points).reshape(np.shape(points))

    def describe_gaps(self) -> dict[str, Any]:
        """Return the metadata that says what the export may lack, which is usually none."""
        gaps = dict[str, Any]()
        if self.may_lack_markers:
            gaps["may_lack_markers"] = True
        if self.snapshot.is_fetching_tiles or self.snapshot.lacks_damaged_views:
            gaps["may_lack_updates"] = True
        if (record_s := find_gap_start(self.snapshot)) is not None:
            gaps["last_record_s"] = record_s
        return gaps

    def create_metadata(
        self, floor: int | None = None, is_offset_applied: bool = False
    ) -> dict[str, Any]:
        """Return the mission time, the markers (of `floor` if given) and the site transform."""
        layout = self.map.layout
        transform = {"site_offset_m": layout.site_offset, "site_rotation_rad": layout.site_rotation}
        return {
            "mission_time_s": round(self.snapshot.t, 1),
            **self.describe_gaps(),
            **({"site": dataclasses.asdict(self.georeference)} if self.georeference else {}),
            **{
                key: list(value)
                for key, value in transform.items()
                if any(value) and not is_offset_applied
            },
            "markers": [
                {
                    **{name: value for name, value in vars(marker).items() if name != "conflicts"},
                    "has_conflicts": bool(marker.conflicts),
                    "position": self.convert_to_las(marker.position).tolist()
                    if is_offset_applied
                    else list(map(float, marker.position)),
                }
                for marker in self.list_markers(floor)
            ],
        }

    @cached_property
    def _floor_bounds_m(self) -> NDArray[np.float64]:
        """The heights at which the single floor begins and ends, indexed [bound, x, y]."""
        index = self.floors[0].index
        plans = {
            floor.index: self.map.get_floor_plan(self.snapshot, floor)
            for floor in self.map.floors[max(0, index - 1) : index + 2]
        }
        bounds_m = np.multiply.outer([-np.inf, np.inf], np.ones(plans[index].spaces.shape))
        if index - 1 in plans:
            bounds_m[0] = _compute_boundary(plans[index - 1], plans[index])
        if index + 1 in plans:
            bounds_m[1] = _compute_boundary(plans[index], plans[index + 1])
        return bounds_m

    def _select_floor(self, surface: Surface) -> Surface:
        """Keep the pairs of faces whose observed side is on this floor."""
        corners = surface.vertices[surface.faces].astype(np.float64)
        normals = compute_area_vectors(corners).reshape(-1, 2, 3).sum(axis=1)
        slopes = normals[:, 2] / np.linalg.norm(normals, axis=1).clip(1e-12)
        heights_m = corners[..., 2].reshape(-1, 6).mean(axis=1) + _FRONT_DISTANCE_M * slopes
        grid, (low_m, high_m) = self.map.grid, self._floor_bounds_m
        offsets_m = corners[..., :2].reshape(-1, 6, 2).mean(axis=1) - grid.origin[:2]
        pixels = (offsets_m / grid.cell_m * PIXELS_PER_CELL).astype(int)
        x, y = pixels.clip(0, np.subtract(low_m.shape, 1)).T
        is_kept = (low_m[x, y] <= heights_m) & (heights_m < high_m[x, y])
        used, faces = np.unique(surface.faces[is_kept.repeat(2)], return_inverse=True)
        texture = surface.texture
        return Surface(
            surface.vertices[used],
            faces.reshape(-1, 3).astype(np.int32),
            surface.colors[used],
            texture._replace(quad_blocks=texture.quad_blocks[is_kept]) if texture else None,
        )

    def _check_face_count(self, spacing_m: float, max_face_count: int) -> None:
        face_count = 0
        for _, surface in self._iterate_surfaces():
            face_count += int(np.square(count_divisions(surface, spacing_m)).sum())
            if face_count > max_face_count:
                raise ValueError(
                    f"spacing_m = {spacing_m:g} needs more than the limit of {max_face_count:,} "
                    "triangles; raise it, or export one floor or a textured .glb"
                )


def measure_deck_height(content: ExportContent, floor: Floor) -> float:
    return round(floor.level_m - content.map.floors[floor.index].level_m, 2)


def get_floor_stem(content: ExportContent, path: Path, floor: Floor) -> str:
    """The first floor takes the name of `path`; the others add `_floorNN` to it.

    A floor's mezzanines and half levels add their height above it, as in `_deck_150cm`.
    """
    stem = path.stem + f"_floor{floor.index:02d}" * (floor.index != content.floors[0].index)
    return stem + f"_deck_{100 * measure_deck_height(content, floor):.0f}cm" * (floor.deck != 0)


def _compute_boundary(lower: FloorPlan, upper: FloorPlan) -> NDArray[np.float64]:
    """Return the height at which the floor of `upper` begins: its level, or its sunken deck.

    Steep surfaces, and ramps that `lower` shows too, stay with the lower floor.
    """
    lower_m, upper_m = (
        plan.elevation_m.astype(np.float64) + plan.floor.level_m for plan in (lower, upper)
    )
    level_m = upper.floor.level_m
    is_sunken = upper_m < level_m - _MIN_SUNKEN_DEPTH_M
    is_sunken &= upper_m > (lower.floor.level_m + level_m) / 2
    is_sunken &= upper_m > ndimage.maximum_filter(lower_m, _DECK_WINDOW_PIXELS) + _FRONT_DISTANCE_M
    is_sunken = ndimage.minimum_filter(is_sunken, _DECK_WINDOW_PIXELS)
    is_sunken &= ndimage.morphological_gradient(upper_m, _DECK_WINDOW_PIXELS) <= _MAX_DECK_RISE_M
    decks_m = np.where(is_sunken, upper_m, level_m)
    return np.asarray(ndimage.minimum_filter(decks_m, 2 * _DECK_MARGIN_PIXELS + 1))
