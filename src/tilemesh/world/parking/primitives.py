"""Geometric primitives of the parking generator."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from enum import IntEnum
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from tilemesh.world.arrays import FloatArray

Color = tuple[float, float, float]

RASTER_M: Final = 0.25
"""Slabs are meshed from a raster of this pitch, so the edges of all openings lie on it."""

_HEXAHEDRON_SIDES: Final = [[0, 1, 5, 4], [1, 2, 6, 5], [2, 3, 7, 6], [3, 0, 4, 7]]


class Material(IntEnum):
    WALL = 0
    """Concrete. Its horizontal faces get the texture of `SLAB`."""
    SLAB = 1
    RUBBLE = 2
    BODYWORK = 3


def snap_to_raster(length_m: float) -> float:
    return round(length_m / RASTER_M) * RASTER_M


def floor_to_raster(length_m: float) -> float:
    return length_m // RASTER_M * RASTER_M


class Rectangle(NamedTuple):
    """An axis-aligned rectangle in plan view, in metres."""

    x0: float
    y0: float
    x1: float
    y1: float

    @property
    def width(self) -> float:
        return self.x1 - self.x0

    @property
    def depth(self) -> float:
        return self.y1 - self.y0

    @property
    def area(self) -> float:
        return self.width * self.depth

    @property
    def center(self) -> tuple[float, float]:
        return (self.x0 + self.x1) / 2, (self.y0 + self.y1) / 2

    @property
    def cells(self) -> tuple[slice, slice]:
        """The [x, y] index of the raster cells that the rectangle covers."""
        x0, y0, x1, y1 = (max(0, round(value / RASTER_M)) for value in self)
        return slice(x0, x1), slice(y0, y1)

    def expand(self, x_m: float, y_m: float) -> "Rectangle":
        return Rectangle(self.x0 - x_m, self.y0 - y_m, self.x1 + x_m, self.y1 + y_m)

    def overlaps(self, other: "Rectangle") -> bool:
        return (
            self.x0 < other.x1 and other.x0 < self.x1 and self.y0 < other.y1 and other.y0 < self.y1
        )

    def get_corners(self, z: ArrayLike) -> FloatArray:
        """Return (4, 3) corners, counterclockwise from (x0, y0); `z` is one height or four."""
        x0, y0, x1, y1 = self
        corners = np.array([[x0, y0, 0], [x1, y0, 0], [x1, y1, 0], [x0, y1, 0]], dtype=np.float64)
        corners[:, 2] = z
        return corners


def decompose_raster(labels: NDArray[np.int64]) -> Iterator[tuple[Rectangle, int]]:
    """Cover the non-zero cells of an [x, y] raster with disjoint rectangles of equal label."""
    padded = np.pad(labels, 1)
    start_by_run: dict[tuple[int, int, int], int] = {}
    for x in np.flatnonzero((padded[1:] != padded[:-1]).any(axis=1)).tolist():
        row = padded[x + 1]
        edges = np.flatnonzero(row[1:] != row[:-1])
        runs = zip(edges[:-1].tolist(), edges[1:].tolist(), row[edges[1:]].tolist(), strict=True)
        next_starts = {run: start_by_run.pop(run, x) for run in runs if run[2]}
        for (y0, y1, label), x0 in start_by_run.items():
            yield Rectangle(x0 * RASTER_M, y0 * RASTER_M, x * RASTER_M, y1 * RASTER_M), label
        start_by_run = next_starts


class MeshBuilder:
    """Collects coloured quadrilaterals."""

    def __init__(self) -> None:
        self._quads: list[FloatArray] = []
        self._colors: list[FloatArray] = []
        self._materials: list[Material] = []

    @contextmanager
    def use_material(self, material: Material) -> Iterator[None]:
        """Give `material` to the quads that the block adds."""
        count = len(self._quads)
        yield
        self._materials[count:] = [material] * (len(self._quads) - count)

    @contextmanager
    def discard_if(self, condition: bool) -> Iterator[None]:
        """Run the block, so that it makes its random draws, and drop its quads if `condition`."""
        count = len(self._quads)
        yield
        if condition:
            del self._quads[count:], self._colors[count:], self._materials[count:]

    def add_quads(self, corners: ArrayLike, colors: ArrayLike) -> None:
        """Add (n, 4, 3) corners, with one colour or n."""
        quads = np.asarray(corners, dtype=np.float64).reshape(-1, 4, 3)
        self._quads.append(quads)
        self._colors.append(np.full((len(quads), 3), colors, dtype=np.float64))
        self._materials.append(Material.WALL)

    def add_hexahedron(
        self,
        bottom: FloatArray,
        top: FloatArray,
        color: Color,
        top_color: Color | None = None,
    ) -> None:
        """Add the solid between two (4, 3) corner loops."""
        corners = np.concatenate([bottom, top])
        self.add_quads(corners[[*_HEXAHEDRON_SIDES, [3, 2, 1, 0]]], color)
        self.add_quads(top, top_color or color)

    def add_box(self, footprint: Rectangle, z0: float, z1: float, color: Color) -> None:
        self.add_hexahedron(footprint.get_corners(z0), footprint.get_corners(z1), color)

    def add_bands(
        self, footprint: Rectangle, heights: Sequence[float], colors: Sequence[Color]
    ) -> None:
        """Add the four sides of a box, with one colour between each two consecutive `heights`."""
        for z0, z1, color in zip(heights[:-1], heights[1:], colors, strict=True):
            corners = np.concatenate([footprint.get_corners(z0), footprint.get_corners(z1)])
            self.add_quads(corners[_HEXAHEDRON_SIDES], color)

    def list_face_materials(self) -> NDArray[np.int32]:
        return np.array(self._materials, np.int32).repeat([2 * len(item) for item in self._quads])

    def build_mesh(self) -> tuple[NDArray[np.float32], NDArray[np.int32], NDArray[np.uint8]]:
        """Return vertices, triangles and triangle colours."""
        vertices = np.concatenate(self._quads).reshape(-1, 3).astype(np.float32)
        first_indices = np.arange(0, len(vertices), 4)[:, None]
        faces = (first_indices + np.array([0, 1, 2, 0, 2, 3])).reshape(-1, 3).astype(np.int32)
        colors = np.concatenate(self._colors).repeat(2, axis=0).clip(0, 255).astype(np.uint8)
        return vertices, faces, colors
