"""The part of the map that one export holds."""

import dataclasses
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.floors import list_layer_tiles
from tilemesh.viewer.tablet_map import TabletMap


class MergedSurface(NamedTuple):
    vertices: NDArray[np.float32]
    faces: NDArray[np.int32]
    colors: NDArray[np.uint8]
    tiles: NDArray[np.uint32]
    """The tile of each vertex."""


class ExportContent:
    def __init__(self, tablet_map: TabletMap, snapshot: Snapshot, floor: int | None) -> None:
        self.map = tablet_map
        self.snapshot = snapshot
        self.floors = tablet_map.floors if floor is None else [tablet_map.get_floor(floor)]
        self.markers = [
            marker
            for marker in tablet_map.annotations.read_markers()
            if floor in (None, marker.floor)
        ]
        layers = range(tablet_map.grid.shape[2]) if floor is None else self.floors[0].layers
        self._tiles = list_layer_tiles(tablet_map.grid, layers)

    def read_site_name(self) -> str:
        """Return the scenario's name, or the directory's if only the tablet's files were copied."""
        directory = RunDirectory(self.map.annotations.directory.resolve().parent.parent)
        has_scenario = (directory.path / "scenario.json").exists()
        return directory.read_scenario().name if has_scenario else directory.path.name

    def check_surface(self) -> None:
        """Raises ValueError if a mesh or a point cloud of this content would be empty."""
        views = filter(None, map(self.snapshot.views.get, self._tiles))
        if not any(len(self.map.get_geometry(view).surface.faces) for view in views):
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
        for tile in self._tiles:
            if view := self.snapshot.views.get(tile):
                surface = self.map.get_geometry(view).surface
                tiles = np.full(len(surface.vertices), tile, np.uint32)
                faces = surface.faces + np.int32(vertex_count)
                parts.append(MergedSurface(surface.vertices, faces, surface.colors, tiles))
                vertex_count += len(surface.vertices)
        return MergedSurface(*(np.concatenate(arrays) for arrays in zip(*parts, strict=True)))

    def create_metadata(
        self, floor: int | None = None, is_offset_applied: bool = False
    ) -> dict[str, Any]:
        """Return the mission time, the markers (of `floor` if given) and any offset to add."""
        offset = np.array(self.map.layout.site_offset)
        return {
            "mission_time_s": round(self.snapshot.t, 1),
            **(
                {"site_offset_m": offset.tolist()} if offset.any() and not is_offset_applied else {}
            ),
            "markers": [
                {
                    **dataclasses.asdict(marker),
                    "position": (offset * is_offset_applied + marker.position).tolist(),
                }
                for marker in self.markers
                if floor in (None, marker.floor)
            ],
        }
