"""The map on the tablet: stored views, and the plans and routes that derive from them."""

import functools
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Final, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from tilemesh.graphics.pictures import Camera, join_surfaces
from tilemesh.graphics.pinhole import Pixels
from tilemesh.nodes.tablet.store import MapLayout
from tilemesh.protocol.geometry import Vector
from tilemesh.viewer.archive import MapArchive, Snapshot
from tilemesh.viewer.changes import Change, ChangeLog
from tilemesh.viewer.decks import MIN_FLOOR_DISTANCE_M, find_decks
from tilemesh.viewer.findings.catalog import Entry, FindingCatalog
from tilemesh.viewer.findings.records import Finding, FindingKind, FindingState
from tilemesh.viewer.floor_areas import Interior, find_interior
from tilemesh.viewer.floor_plan import (
    WALKABLE_SPACES,
    FloorPlan,
    Space,
    compute_floor_plan,
    list_source_tiles,
)
from tilemesh.viewer.floors import Floor, find_floor_index, list_floors
from tilemesh.viewer.georeference import Georeference
from tilemesh.viewer.markers import Marker
from tilemesh.viewer.measurement import MeasurementEnd, resolve_end
from tilemesh.viewer.planner_cache import PlannerCache
from tilemesh.viewer.progress import Progress, measure_progress
from tilemesh.viewer.routing import (
    DEFAULT_PERSON,
    BodySize,
    Hazard,
    Route,
)
from tilemesh.viewer.shared_cache import SharedCache
from tilemesh.viewer.tablet_stores import (
    compare_other_tablets,
    is_site_open,
    open_served_annotations,
)
from tilemesh.viewer.tile_geometry import decode_tile
from tilemesh.viewer.trust import FreshnessReport, assess_tiles
from tilemesh.viewer.volume import Volume, VolumePool

_CACHED_VIEWS_PER_TILE: Final = 3
_CACHED_STATES_PER_FLOOR: Final = 4
"""A slow request reads an older snapshot than the others, and must not evict theirs."""
_VOLUME_COUNT: Final = 6
_DECK_TOLERANCE_M: Final = 0.35
"""A point this far below the level of a deck is on that deck."""

_Value = TypeVar("_Value")


class RouteRequest(NamedTuple):
    floor: int
    x_m: float
    y_m: float
    z_m: float | None = None
    """Selects one of stacked surfaces. None stands for the one on the floor's plan."""
    body: BodySize = DEFAULT_PERSON
    start: Vector | None = None
    """None stands for the entrance."""


class TabletMap:
    """Thread-safe. Every result depends on the given snapshot alone."""

    def __init__(
        self, tablet_directory: Path, run_id: str = "", boot_id: int | None = None
    ) -> None:
        """`run_id` distinguishes runs that share a mission key, as simulations of one seed do."""
        self.archive = MapArchive(tablet_directory)
        self.layout = layout = self.archive.layout
        self.annotations = open_served_annotations(tablet_directory, layout, boot_id)
        last_status_s = self.archive.get_last_status_time()
        self.is_site_open = boot_id is None and is_site_open(tablet_directory, last_status_s)
        """No node belongs to this reader, and the incident goes on beyond the tablet's records."""
        if boot_id is None:
            compare_other_tablets(self.archive, self.annotations)
        self.mission_id = self.layout.mission_id + run_id
        self.grid = self.layout.grid
        self.floors = list_floors(self.layout)
        cache = functools.lru_cache(_CACHED_VIEWS_PER_TILE * self.grid.tile_count)
        self.get_geometry = cache(functools.partial(decode_tile, self.grid))
        self.changes = ChangeLog(self.archive)
        self._findings = FindingCatalog(self)
        self._volumes = VolumePool(self.grid, self.get_geometry, _VOLUME_COUNT)
        self._plans = SharedCache[FloorPlan](_CACHED_STATES_PER_FLOOR)
        self._decks = SharedCache[list[Floor]](_CACHED_STATES_PER_FLOOR)
        self._progress = SharedCache[Progress](_CACHED_STATES_PER_FLOOR)
        self._interiors = SharedCache[Interior](_CACHED_STATES_PER_FLOOR)
        self._trust: tuple[Snapshot, FreshnessReport] | None = None
        self.planners = PlannerCache(
            self.archive.read_snapshot, self._copy_volume, self.floors[0].level_m
        )
        self._reachable_floors = SharedCache[list[int]](1)

    def get_floor(self, index: int) -> Floor:
        if not 0 <= index < len(self.floors):
            raise ValueError(f"floor must be from 0 to {len(self.floors) - 1}, got {index}")
        return self.floors[index]

    def check_position(self, *position_m: float) -> None:
        """Raise `ValueError` unless x and y lie within the grid, and any z within a tile of it."""
        for axis, value in enumerate(position_m):
            size_m, margin = self.grid.tile_size_m[axis], int(axis == 2)
            low = self.grid.origin[axis] - margin * size_m
            high = low + (self.grid.shape[axis] + 2 * margin) * size_m
            if not low <= value < high:
                raise ValueError(
                    f"{'xyz'[axis]} = {value:g} m is outside the map ({low:g} to {high:g} m)"
                )

    def read_georeference(self) -> Georeference | None:
        """Return the operator's, or else the plan's."""
        site, georeference = (
            self.layout.site,
            next(iter(self.annotations.read_georeferences()), None),
        )
        return georeference or (Georeference.from_site(site) if site else None)

    def require_georeference(self) -> Georeference:
        if georeference := self.read_georeference():
            return georeference
        raise ValueError(
            "the map has no coordinates on the Earth; plan it with [site], or give two known "
            "points in the page's Measure tool"
        )

    def locate_hazards(self, markers: Sequence[Marker]) -> dict[int, Hazard]:
        """Return the hazards among `markers`, by index."""
        return {
            index: Hazard(marker.position, self.get_floor(marker.floor))
            for index, marker in enumerate(markers)
            if marker.kind == "hazard"
        }

    def get_trust(self, snapshot: Snapshot) -> FreshnessReport:
        cached = self._trust
        if cached is None or cached[0] != snapshot:
            cached = self._trust = snapshot, assess_tiles(self.select_layout(snapshot), snapshot)
        return cached[1]

    def select_layout(self, snapshot: Snapshot) -> MapLayout:
        """Return the layout with the shards and drones that `snapshot.status` refers to."""
        status = snapshot.status
        return self.layout.select_sortie(status.t if status else snapshot.t, status)

    def get_floor_plan(self, snapshot: Snapshot, floor: Floor) -> FloorPlan:
        return self._derive_value(
            self._plans, snapshot, floor, lambda volume: compute_floor_plan(volume, floor)
        )

    def list_decks(self, snapshot: Snapshot, floor: Floor) -> list[Floor]:
        """Return the mezzanines and half levels that the plan of `floor` omits, from below."""
        plan = self.get_floor_plan(snapshot, floor)
        cells = snapshot.status.changed_cells if snapshot.status else {}
        return self._derive_value(
            self._decks, snapshot, floor, lambda volume: find_decks(volume, plan, cells), cells
        )

    def select_level(self, snapshot: Snapshot, floor: Floor, level_m: float) -> Floor:
        """Return `floor` or its deck at `level_m`, or else a deck that only names that level."""
        decks = [floor, *self.list_decks(snapshot, floor)]
        deck = min(decks, key=lambda deck: abs(deck.level_m - level_m))
        if abs(deck.level_m - level_m) <= _DECK_TOLERANCE_M:
            return deck
        bottom_m = floor.level_m if floor.index else self.grid.origin[2]
        if not bottom_m < level_m < floor.top_m:
            raise ValueError(
                f"z = {level_m:g} m is outside floor {floor.index} "
                f"({bottom_m:g} to {floor.top_m:g} m)"
            )
        return replace(
            floor, level_m=level_m, deck=len(decks) * (1 if level_m > floor.level_m else -1)
        )

    def select_plan(self, snapshot: Snapshot, floor: Floor, z_m: float | None) -> FloorPlan:
        """Return the plan of the nearest deck of `floor` at or below `z_m`, or else its own."""
        if z_m is not None:
            decks = self.list_decks(snapshot, floor)
            decks = [floor, *(d for d in decks if d.level_m <= z_m + _DECK_TOLERANCE_M)]
            floor = min(decks, key=lambda deck: abs(deck.level_m - z_m))
        return self.get_floor_plan(snapshot, floor)

    def measure_height(
        self, snapshot: Snapshot, floor: Floor, position: Vector
    ) -> tuple[float, bool]:
        """Return how far `position` is above the plan of `floor`, and whether that is walkable."""
        plan = self.get_floor_plan(snapshot, floor)
        indices = np.subtract(position, self.grid.origin)[:2] // plan.pixel_m
        pixel = tuple(np.clip(indices.astype(int), 0, np.subtract(plan.spaces.shape, 1)))
        height_m = position[2] - floor.level_m - float(plan.elevation_m[pixel])
        return height_m, plan.spaces[pixel] in WALKABLE_SPACES

    def list_changes(self, snapshot: Snapshot, since_s: float = 0.0) -> list[Change]:
        """A sunken half level's collapse is of the floor above, whose plan alone shows it."""
        return [
            replace(change, floor=change.floor + self._is_sunken(snapshot, change))
            for change in self.changes.list_changes(snapshot, since_s)
        ]

    def select_change_level(self, snapshot: Snapshot, change: Change) -> Floor:
        """Return the floor of `change`, or the deck of that floor from which surface has gone."""
        z_m = change.z_m if change.kind == "gone" else None
        return self.select_plan(snapshot, self.floors[change.floor], z_m).floor

    def _is_sunken(self, snapshot: Snapshot, change: Change) -> bool:
        if change.kind != "gone" or change.floor + 1 == len(self.floors):
            return False
        if (floor := self.floors[change.floor + 1]).level_m - change.z_m > MIN_FLOOR_DISTANCE_M:
            return False
        deck = self.select_change_level(snapshot, change)
        if deck.deck and change.z_m - deck.level_m <= self.grid.cell_m:
            return False
        plan = self.get_floor_plan(snapshot, floor)
        corners = np.subtract((change.minimum, change.maximum), self.grid.origin[:2]) / plan.pixel_m
        (x0, y0), (x1, y1) = corners.round().astype(int)
        hole_count = np.count_nonzero(plan.spaces[x0:x1, y0:y1] == Space.HOLE)
        return bool(hole_count * plan.pixel_m**2 >= change.area_m2 / 2)

    def get_progress(self, snapshot: Snapshot, floor: Floor) -> Progress:
        """Return the progress of the whole floor, also if `floor` is one of its decks."""
        floor, maximum = self.floors[floor.index], self.layout.search_maximum
        return self._derive_value(
            self._progress, snapshot, floor, lambda volume: measure_progress(volume, floor, maximum)
        )

    def get_interior(self, snapshot: Snapshot, floor: Floor) -> Interior:
        plan, entrance = self.get_floor_plan(snapshot, floor), self.layout.entrance
        return self._derive_value(
            self._interiors, snapshot, floor, lambda volume: find_interior(volume, plan, entrance)
        )

    def copy_cells(self, snapshot: Snapshot, floor: Floor) -> NDArray[np.uint8]:
        """Return the cells of the whole grid. Only those around `floor` are of `snapshot`."""
        with self._volumes.open_volume(snapshot, self._list_input_tiles(floor)) as volume:
            return volume.cells.copy()

    def mark_searched(self, snapshot: Snapshot, plan: FloorPlan) -> NDArray[np.bool_]:
        """Mark the floor of `plan` that a detector has seen from near enough to find a person."""
        return self._findings.mark_searched(snapshot, plan)

    def list_findings(
        self, snapshot: Snapshot, kind: FindingKind | None = None, state: FindingState | None = None
    ) -> list[Finding]:
        """Return them by rank. Their states are the current ones, whatever the snapshot's time."""
        decisions, floors = self.annotations.read_decisions(), None
        if kind == "void" and state not in (None, "open"):
            floors = {item.value.floor for item in decisions if item.value.state == state}
        entries = self._findings.list_entries(snapshot, decisions, kind, floors)
        return [entry.finding for entry in entries if state in (None, entry.finding.state)]

    def find_finding(self, snapshot: Snapshot, finding_id: str) -> Entry | None:
        """Also accept an id that the finding has had before."""
        kind: FindingKind = "person" if finding_id.startswith("person") else "void"
        entries = self._findings.list_entries(snapshot, self.annotations.read_decisions(), kind)
        entries.sort(key=lambda entry: entry.finding.id != finding_id)
        return next((entry for entry in entries if finding_id in entry.ids), None)

    def find_route(
        self,
        snapshot: Snapshot,
        body: BodySize,
        floor: Floor,
        x_m: float,
        y_m: float,
        start: Vector | None = None,
        hazards: Mapping[int, Hazard] | None = None,
        z_m: float | None = None,
    ) -> Route:
        """`start` is a point in open space; by default the entrance."""
        self.check_position(x_m, y_m)
        plan = self.select_plan(snapshot, floor, z_m)
        planner = self.planners.get_planner(snapshot, body)
        return planner.find_route(start or self.layout.entrance, plan, x_m, y_m, hazards or {}, z_m)

    def answer_route(self, snapshot: Snapshot, request: RouteRequest) -> Route:
        """Return the route around the present hazard markers. Its `hazards` are their ids."""
        markers = [v for marker in self.annotations.read_markers() for v in marker.list_versions()]
        floor, x_m, y_m, z_m, body, start = request
        hazards = self.locate_hazards(markers)
        route = self.find_route(
            snapshot, body, self.get_floor(floor), x_m, y_m, start, hazards, z_m
        )
        return replace(route, hazards=list(dict.fromkeys(markers[i].id for i in route.hazards)))

    def list_reachable_floors(self, snapshot: Snapshot) -> list[int]:
        """Return the floors that a route for DEFAULT_PERSON reaches from the entrance."""

        def search_floors() -> list[int]:
            interiors = {
                floor: self.get_interior(snapshot, floor).is_inside for floor in self.floors
            }
            planner = self.planners.get_planner(snapshot, DEFAULT_PERSON)
            return planner.list_reachable_floors(self.layout.entrance, interiors)

        key = snapshot.views, snapshot.radius_codes
        return self._reachable_floors.get_value(None, key, search_floors)

    def resolve_ends(
        self, snapshot: Snapshot, floors: list[Floor], taps: list[Vector]
    ) -> list[MeasurementEnd]:
        """Return the ends of a measurement between two `taps` on the plans of `floors`."""
        for x_m, y_m, _ in taps:
            self.check_position(x_m, y_m)
        volume = self._copy_volume(snapshot)
        return [
            resolve_end(volume, self.select_plan(snapshot, floor, tap[2]), tap, other_tap)
            for floor, tap, other_tap in zip(floors, taps, taps[::-1], strict=True)
        ]

    def render_picture(self, snapshot: Snapshot, camera: Camera) -> Pixels:
        tiles = camera.select_tiles(self.grid, list(snapshot.views))
        mesh = join_surfaces(self.get_geometry(snapshot.views[tile]).surface for tile in tiles)
        return mesh.render_picture(camera)

    def warm_entrance_floor(self) -> None:
        """Compute the plan that the page opens with."""
        floor = self.floors[find_floor_index(self.layout, self.layout.entrance[2])]
        self.get_floor_plan(self.archive.read_snapshot(), floor)

    def warm_caches(self) -> None:
        """Decode every floor, ahead of the first request."""
        snapshot = self.archive.read_snapshot()
        for floor in self.floors:
            self.get_floor_plan(snapshot, floor)

    def _derive_value(
        self,
        cache: SharedCache[_Value],
        snapshot: Snapshot,
        floor: Floor,
        compute: Callable[[Volume], _Value],
        other_input: object = None,
    ) -> _Value:
        """Return `compute` of the tiles around `floor`, which runs only if an input has changed."""
        tiles = self._list_input_tiles(floor)

        def compute_value() -> _Value:
            self._decode_tiles(snapshot, tiles)
            with self._volumes.open_volume(snapshot, tiles) as volume:
                return compute(volume)

        views, codes = map(snapshot.views.get, tiles), snapshot.radius_codes
        key = floor, list(views), codes[tiles.start : tiles.stop], other_input
        return cache.get_value((floor.index, floor.deck), key, compute_value)

    def _list_input_tiles(self, floor: Floor) -> range:
        """The unseen spaces of the lowest floor extend to the bottom of the grid."""
        tiles = list_source_tiles(self.grid, floor)
        return tiles if floor.index else range(tiles.stop)

    def _copy_volume(self, snapshot: Snapshot) -> Volume:
        tiles = range(self.grid.tile_count)
        self._decode_tiles(snapshot, tiles)
        with self._volumes.open_volume(snapshot, tiles) as volume:
            return volume.copy()

    def _decode_tiles(self, snapshot: Snapshot, tiles: range) -> None:
        """Fill the cache without a volume, so that a long request does not block a short one."""
        for tile in tiles:
            if view := snapshot.views.get(tile):
                self.get_geometry(view)
