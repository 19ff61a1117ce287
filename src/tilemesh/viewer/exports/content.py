"""The part of the map that one export holds."""

import dataclasses
import math
from collections.abc import Iterator
from functools import cached_property
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray
from scipy.spatial.transform import Rotation

from tilemesh.graphics.triangles import compute_area_vectors
from tilemesh.model.surface.extraction import Surface
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.exports.subdivision import count_divisions, divide_surface
from tilemesh.viewer.floors import list_layer_tiles
from tilemesh.viewer.tablet_map import TabletMap

MIN_SPACING_M: Final = 0.01
MAX_FACE_COUNT: Final = 100_000_000
_FRONT_DISTANCE_M: Final = 0.3


class MergedSurface(NamedTuple):
    vertices: NDArray[np.float32]
    faces: NDArray[np.int32]
    colors: NDArray[np.uint8]
    tiles: NDArray[np.uint32]
    """The tile of each vertex."""


class ExportContent:
    def __init__(
        self,
        tablet_map: TabletMap,
        snapshot: Snapshot,
        floor: int | None,
        spacing_m: float | None = None,
        max_face_count: int | None = None,
    ) -> None:
        if spacing_m is not None and not MIN_SPACING_M <= spacing_m < math.inf:
            raise ValueError(
                f"spacing_m must be finite and at least {MIN_SPACING_M}, got {spacing_m:g}"
            )
        self.spacing_m = spacing_m
        self.map = tablet_map
        self.snapshot = snapshot
        self.is_single_floor = floor is not None
        self.floors = tablet_map.floors if floor is None else [tablet_map.get_floor(floor)]
        self.markers = [
            marker
            for marker in tablet_map.annotations.read_markers()
            if floor in (None, marker.floor)
        ]
        layers = range(tablet_map.grid.shape[2])
        if floor is not None:  # A face belongs to the floor that it faces, even from the next tile.
            own_layers = self.floors[0].layers
            layers = layers[max(0, own_layers.start - 1) if floor else 0 : own_layers.stop + 1]
        self._tiles = list_layer_tiles(tablet_map.grid, layers)
        if spacing_m:
            self._check_face_count(spacing_m, max_face_count or MAX_FACE_COUNT)

    def read_site_name(self) -> str:
        """Return the scenario's name, or the directory's if only the tablet's files were copied."""
        directory = RunDirectory(self.map.annotations.directory.resolve().parent.parent)
        has_scenario = (directory.path / "scenario.json").exists()
        return directory.read_scenario().name if has_scenario else directory.path.name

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
            raise ValueError(f"the tablet held no surface{scope} at {self.snapshot.t:.0f} s")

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

    def create_metadata(
        self, floor: int | None = None, is_offset_applied: bool = False
    ) -> dict[str, Any]:
        """Return the mission time, the markers (of `floor` if given) and the site transform."""
        layout = self.map.layout
        transform = {"site_offset_m": layout.site_offset, "site_rotation_rad": layout.site_rotation}
        return {
            "mission_time_s": round(self.snapshot.t, 1),
            **{
                key: list(value)
                for key, value in transform.items()
                if any(value) and not is_offset_applied
            },
            "markers": [
                {
                    **dataclasses.asdict(marker),
                    "position": self.convert_to_site(marker.position).tolist()
                    if is_offset_applied
                    else list(map(float, marker.position)),
                }
                for marker in self.markers
                if floor in (None, marker.floor)
            ],
        }

    def _select_floor(self, surface: Surface) -> Surface:
        """Keep the pairs of faces whose observed side is on this floor."""
        corners = surface.vertices[surface.faces].astype(np.float64)
        normals = compute_area_vectors(corners).reshape(-1, 2, 3).sum(axis=1)
        slopes = normals[:, 2] / np.linalg.norm(normals, axis=1).clip(1e-12)
        heights_m = corners[..., 2].reshape(-1, 6).mean(axis=1) + _FRONT_DISTANCE_M * slopes
        levels_m = [floor.level_m for floor in self.map.floors[1:]]
        is_kept = np.searchsorted(levels_m, heights_m, "right") == self.floors[0].index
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
