"""Perspective pictures of a coloured mesh, by ray casting."""

import math
from collections.abc import Callable, Iterable, Sequence
from itertools import compress
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from tilemesh.graphics.pinhole import Intrinsics, Pixels, compute_pixel_rays, compute_rotation
from tilemesh.graphics.raycast import MeshRayCaster
from tilemesh.graphics.triangles import compute_area_vectors
from tilemesh.model.surface.extraction import Surface
from tilemesh.protocol.geometry import TileGrid

BACKGROUND_COLOR: Final = (23, 28, 36)
MAX_PICTURE_SIDE: Final = 2048
LIGHT_DIRECTION: Final = np.array([0.2, 0.55, 0.81])

_MAX_COORDINATE_M: Final = 1e5


class Camera(NamedTuple):
    position: NDArray[np.float64]
    rotation: NDArray[np.float64]
    intrinsics: Intrinsics
    width: int
    height: int

    def select_tiles(self, grid: TileGrid, tiles: Sequence[int]) -> list[int]:
        """Return those of `tiles` that can be in the field of view."""
        fx, fy, cx, cy = self.intrinsics
        sides = np.array(
            [(fx, 0, cx), (-fx, 0, self.width - cx), (0, fy, cy), (0, -fy, self.height - cy)]
        )
        normals, half_size_m = sides @ self.rotation.T, np.divide(grid.tile_size_m, 2)
        centers = np.reshape([grid.get_tile_origin(tile) for tile in tiles], (-1, 3)) + half_size_m
        margins = np.abs(normals) @ (half_size_m + grid.cell_m)
        distances = (centers - self.position) @ normals.T + margins
        return list(compress(tiles, distances.min(axis=1) >= 0))


def aim_camera(
    position: ArrayLike, look_at: ArrayLike, fov_deg: float, width: int, height: int
) -> Camera:
    """Return an upright camera with a horizontal field of `fov_deg`; raises ValueError."""
    for name, point in (("position", position), ("look_at", look_at)):
        if np.shape(point) != (3,) or not (np.abs(point) <= _MAX_COORDINATE_M).all():
            raise ValueError(
                f"{name} must be x, y, z within {_MAX_COORDINATE_M:g} m, got {point!r}"
            )
    if not 1 <= fov_deg <= 170:
        raise ValueError(f"fov_deg must be from 1 to 170, got {fov_deg:g}")
    if not 1 <= min(width, height) <= max(width, height) <= MAX_PICTURE_SIDE:
        raise ValueError(
            f"width and height must be from 1 to {MAX_PICTURE_SIDE}, got {width} x {height}"
        )
    x, y, z = np.subtract(look_at, position)
    if x == y == z == 0:
        raise ValueError("look_at must differ from position")
    # Straight up or down, +x is to the right.
    yaw_rad = math.atan2(y, x) if x or y else math.pi / 2
    rotation = compute_rotation(yaw_rad, math.atan2(z, math.hypot(x, y)))
    focal_pixels = width / 2 / math.tan(math.radians(fov_deg) / 2)
    intrinsics = focal_pixels, focal_pixels, (width - 1) / 2, (height - 1) / 2
    return Camera(np.array(position, np.float64), rotation, intrinsics, width, height)


class Hits(NamedTuple):
    is_hit: NDArray[np.bool_]
    """Per ray. The other fields have one row per hit."""
    points: NDArray[np.float32]
    normals: NDArray[np.float64]
    colors: Pixels


class ColoredMesh(NamedTuple):
    vertices: NDArray[np.float32]
    faces: NDArray[np.int32]
    sample_colors: Callable[[NDArray[np.int32], NDArray[np.float32]], Pixels]

    def cast_rays(
        self, origins: NDArray[Any], directions: NDArray[Any], max_distance: float = math.inf
    ) -> Hits:
        caster = MeshRayCaster(self.vertices, self.faces)
        distances, faces = caster.cast(origins, directions, max_distance)
        is_hit = faces >= 0
        ends = origins + np.where(is_hit, distances, 0)[:, None] * directions
        faces, points = faces[is_hit], ends.compress(is_hit, axis=0).astype(np.float32)
        is_shown = np.bincount(faces, minlength=len(self.faces)) > 0
        normals = compute_area_vectors(self.vertices[self.faces[is_shown]].astype(np.float64))
        normals /= np.linalg.norm(normals, axis=1, keepdims=True) + 1e-30
        normals = normals.take(is_shown.cumsum()[faces] - 1, axis=0)
        return Hits(is_hit, points, normals, self.sample_colors(faces, points))

    def render_picture(self, camera: Camera) -> Pixels:
        """Return (height, width, 3) RGB, lightly shaded so that equal colours show their edges."""
        rays = compute_pixel_rays(camera.width, camera.height, camera.intrinsics)
        rotation, position = camera.rotation.astype(np.float32), camera.position.astype(np.float32)
        hits = self.cast_rays(position, rays @ rotation.T)
        pixels = np.full(rays.shape, BACKGROUND_COLOR, np.uint8)
        brightness = np.minimum(0.76 + 0.3 * np.abs(hits.normals @ LIGHT_DIRECTION), 1)
        pixels[hits.is_hit] = hits.colors * brightness[:, None]
        return pixels.reshape(camera.height, camera.width, 3)


def join_surfaces(surfaces: Iterable[Surface]) -> ColoredMesh:
    parts = [surface for surface in surfaces if len(surface.faces)]
    vertex_starts = np.cumsum([0, *(len(part.vertices) for part in parts)], dtype=np.int32)
    face_starts = np.cumsum([0, *(len(part.faces) for part in parts)], dtype=np.int32)

    def sample_colors(face_indices: NDArray[np.int32], points: NDArray[np.float32]) -> Pixels:
        colors, order = np.empty(points.shape, np.uint8), np.argsort(face_indices)
        starts = np.searchsorted(face_indices[order], face_starts)
        for index in np.flatnonzero(np.diff(starts)):
            rows = order[starts[index] : starts[index + 1]]
            local_faces = face_indices[rows] - face_starts[index]
            colors[rows] = parts[index].sample_colors(local_faces, points.take(rows, axis=0))
        return colors

    faces = (part.faces + start for part, start in zip(parts, vertex_starts[:-1], strict=True))
    return ColoredMesh(
        np.concatenate([np.empty((0, 3), np.float32), *(part.vertices for part in parts)]),
        np.concatenate([np.empty((0, 3), np.int32), *faces]),
        sample_colors,
    )
