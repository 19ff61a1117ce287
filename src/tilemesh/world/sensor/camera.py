"""A simulated colour and depth camera with square pixels, and its thermal camera."""

import math

import numpy as np
from numpy.typing import ArrayLike, NDArray
from scipy.spatial.transform import Rotation

from tilemesh.graphics.pinhole import Intrinsics, compute_pixel_rays
from tilemesh.graphics.vectors import dot, get_row
from tilemesh.kernels import compile_kernel
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.scenario.schema import SensorSection
from tilemesh.world.arrays import FloatArray, IndexArray
from tilemesh.world.building import Building
from tilemesh.world.sensor.raster import Rasterizer
from tilemesh.world.sensor.thermal import RayHits, ThermalCamera, select_ray_section
from tilemesh.world.textures.sampling import sample_true_colors


def compute_intrinsics(section: SensorSection) -> Intrinsics:
    focal_length = section.focal_length_pixels
    return focal_length, focal_length, (section.width - 1) / 2, (section.height - 1) / 2


def compute_ray_lengths(width: int, height: int, intrinsics: Intrinsics) -> NDArray[np.float32]:
    """Return each pixel's distance per unit of depth, as (height, width)."""
    lengths: NDArray[np.float32] = np.linalg.norm(
        compute_pixel_rays(width, height, intrinsics), axis=1
    )
    return lengths.reshape(height, width)


def compute_ray_directions(section: SensorSection) -> NDArray[np.float32]:
    """Return (height * width, 3) camera-frame unit rays, row by row."""
    rays = compute_pixel_rays(section.width, section.height, compute_intrinsics(section))
    rays /= np.linalg.norm(rays, axis=1, keepdims=True)
    return rays


def unproject_frame(frame: SensorFrame) -> tuple[NDArray[np.float32], NDArray[np.uint8]]:
    """Return the world points (n, 3) and colours (n, 3) of the pixels that have a return."""
    height, width = frame.depth.shape
    depth = frame.depth.ravel()
    has_return = (depth > 0) & np.isfinite(depth)
    rays = compute_pixel_rays(width, height, frame.intrinsics)[has_return]
    points = (rays * depth[has_return, None]) @ frame.rotation.T + frame.position
    return points.astype(np.float32), frame.color.reshape(-1, 3)[has_return]


class Sensor:
    """Renders frames of one building from any pose."""

    def __init__(
        self, building: Building, section: SensorSection, rasterizer: Rasterizer | None = None
    ) -> None:
        self.section = section
        self.rasterizer = rasterizer or Rasterizer(building)
        self._intrinsics = compute_intrinsics(section)
        ray_lengths = compute_ray_lengths(section.width, section.height, self._intrinsics)
        self._min_inverse_depth = (ray_lengths / section.range_m).astype(np.float32)
        self._building = building
        self._rays = compute_pixel_rays(section.width, section.height, self._intrinsics)
        # Index -1, a miss, selects the black last row.
        colors = building.face_colors[self.rasterizer.face_indices]
        self._colors = np.concatenate([colors, np.zeros((1, 3), np.uint8)])
        ray_section = select_ray_section(section) if section.thermal else section
        self._thermal = ThermalCamera(building, ray_section)
        self._ray_sensor = (
            None if ray_section == section else Sensor(building, ray_section, self.rasterizer)
        )
        """Casts the thermal camera's rays, if this one has too few."""

    def render_frame(
        self, position: ArrayLike, rotation: ArrayLike, random: np.random.Generator | None = None
    ) -> SensorFrame:
        """Return the frame at the true pose; `random` adds a frame's errors and a thermal image."""
        section = self.section
        position = np.array(position, dtype=np.float64)
        rotation = np.array(rotation, dtype=np.float64, order="C")
        hits, depth = self._rasterize(position, rotation)
        color, thermal = self._shade_pixels(hits, depth, position, rotation), None
        if random is not None and section.thermal:
            ray_hits = (
                self._ray_sensor._cast_rays(position, rotation)
                if self._ray_sensor
                else self._list_hits(hits, depth, position, rotation)
            )
            thermal = self._thermal.render_image(ray_hits, random.spawn(1)[0])
        depth[hits < 0] = np.inf
        if random is not None:
            noise, position_error_m, error_rad = self.draw_noise(random)
            depth *= np.maximum(1 + section.depth_noise * noise, 0.01)
            position += position_error_m
            if section.attitude_noise_deg:
                rotation @= Rotation.from_rotvec(error_rad).as_matrix()
            if section.dropout or section.outliers:
                self._corrupt_pixels(depth, random)
        intrinsics = self._intrinsics
        return SensorFrame(depth, color, position, rotation, intrinsics, section.range_m, thermal)

    def count_figure_pixels(
        self, position: ArrayLike, rotation: ArrayLike, figures: FloatArray, index: int
    ) -> float:
        """Return how many thermal pixels the uncovered part of `figures[index]` fills."""
        hits = (self._ray_sensor or self)._cast_rays(
            np.array(position, np.float64), np.array(rotation, np.float64, order="C")
        )
        is_own = np.square(hits.points[:, None] - figures).sum(axis=2).argmin(axis=1) == index
        return self._thermal.count_figure_pixels(RayHits(*(item[is_own] for item in hits)))

    def _rasterize(
        self, position: FloatArray, rotation: FloatArray
    ) -> tuple[NDArray[np.int32], NDArray[np.float32]]:
        inverse_depth = self._min_inverse_depth.copy()
        hits = self.rasterizer.rasterize(
            position, rotation, self._intrinsics[0], self.section.range_m, inverse_depth
        )
        return hits, np.reciprocal(inverse_depth)

    def _cast_rays(self, position: FloatArray, rotation: FloatArray) -> RayHits:
        return self._list_hits(*self._rasterize(position, rotation), position, rotation)

    def _list_hits(
        self,
        hits: NDArray[np.int32],
        depth: NDArray[np.float32],
        position: FloatArray,
        rotation: FloatArray,
    ) -> RayHits:
        faces = self.rasterizer.face_indices
        return RayHits(
            *_list_hits(hits.ravel(), depth.ravel(), self._rays, position, rotation, faces)
        )

    def draw_noise(
        self, random: np.random.Generator
    ) -> tuple[NDArray[np.float32], FloatArray, FloatArray]:
        """Return a frame's unit depth noise, position error and rotation error in camera axes."""
        section = self.section
        depth_noise = random.standard_normal((section.height, section.width), dtype=np.float32)
        position_error_m = random.normal(0, section.pose_noise_m, 3)
        sigma_rad = math.radians(section.attitude_noise_deg)
        error_rad = random.normal(0, sigma_rad, 3) if sigma_rad else np.zeros(3)
        return depth_noise, position_error_m, error_rad

    def _shade_pixels(
        self,
        hits: NDArray[np.int32],
        depth: NDArray[np.float32],
        position: FloatArray,
        rotation: FloatArray,
    ) -> NDArray[np.uint8]:
        """Return the true colour at each pixel's centre; black for a miss."""
        if self._building.texture is None:
            return self._colors.take(hits, axis=0)
        pixels, faces, points = self._list_hits(hits, depth, position, rotation)
        colors = np.zeros((*hits.shape, 3), np.uint8)
        # As 3-byte items, the pixels are copied whole.
        colors.view("V3").put(pixels, sample_true_colors(self._building, faces, points).view("V3"))
        return colors

    def _corrupt_pixels(self, depth: NDArray[np.float32], random: np.random.Generator) -> None:
        """Write outliers, uniform within the range, and dropouts to disjoint sets of pixels."""
        draws = random.random(depth.shape, dtype=np.float32)
        depth[draws < self.section.outliers + self.section.dropout] = 0
        is_outlier = draws < self.section.outliers
        range_shares = 1 - random.random(np.count_nonzero(is_outlier))
        depth[is_outlier] = range_shares / self._min_inverse_depth[is_outlier]


@compile_kernel
def _list_hits(
    hits: NDArray[np.int32],
    depth: NDArray[np.float32],
    rays: NDArray[np.float32],
    position: FloatArray,
    rotation: FloatArray,
    face_indices: IndexArray,
) -> tuple[IndexArray, NDArray[np.int32], NDArray[np.float32]]:
    """Return the pixels that hit the building, with their faces and world points."""
    pixels = np.flatnonzero(hits >= 0)
    faces, points = np.empty(len(pixels), np.int32), np.empty((len(pixels), 3), np.float32)
    for row, pixel in enumerate(pixels):
        faces[row], ray = face_indices[hits[pixel]], get_row(rays, int(pixel))
        for axis in range(3):
            points[row, axis] = position[axis] + depth[pixel] * dot(get_row(rotation, axis), ray)
    return pixels, faces, points
