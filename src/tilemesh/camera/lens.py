"""Resamples the images of a real lens to those of a pinhole camera with the same intrinsics."""

from functools import lru_cache
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.ndimage import map_coordinates

from tilemesh.camera.images import project_points
from tilemesh.graphics.pinhole import Intrinsics, compute_pixel_rays

_MAX_DEPTH_STEP: Final = 0.02
"""As a share of the depth: the most that interpolation may change the nearest reading."""


class Lens(NamedTuple):
    intrinsics: Intrinsics
    coefficients: tuple[float, ...] = ()
    """As in OpenCV: k1 k2 p1 p2 k3 k4 k5 k6, or for a fisheye k1 k2 k3 k4. The rest are 0."""
    is_fisheye: bool = False

    @property
    def is_pinhole(self) -> bool:
        return not (self.is_fisheye or any(self.coefficients))

    def undistort_image(self, pixels: NDArray[Any], fill_value: float) -> NDArray[Any]:
        if self.is_pinhole:
            return pixels
        rows, columns, is_inside, _ = _compute_pixel_map(self, *pixels.shape[:2])
        result: NDArray[Any] = pixels[rows, columns]
        result[~is_inside] = fill_value
        return result

    def undistort_depth(self, depth: NDArray[np.float32]) -> NDArray[np.float32]:
        """Interpolate the inverse depth, which is linear on a plane, but not across an edge."""
        nearest = self.undistort_image(depth, 0)
        if self.is_pinhole:
            return nearest
        *_, coordinates = _compute_pixel_map(self, *depth.shape)
        with np.errstate(divide="ignore", invalid="ignore"):
            smooth = 1 / map_coordinates(1 / depth, coordinates, order=1, mode="nearest")
            return np.where(np.abs(smooth / nearest - 1) < _MAX_DEPTH_STEP, smooth, nearest)


@lru_cache(maxsize=8)
def _compute_pixel_map(
    lens: Lens, height: int, width: int
) -> tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.bool_], NDArray[np.float64]]:
    """Return each pinhole pixel's nearest row and column, its validity, and its exact position."""
    rays = compute_pixel_rays(width, height, lens.intrinsics).reshape(height, width, 3)
    x, y = rays[..., 0].astype(np.float64), rays[..., 1].astype(np.float64)
    radii = np.hypot(x, y).clip(min=1e-9)
    p1, p2 = (0, 0) if lens.is_fisheye else (*lens.coefficients, 0, 0, 0, 0)[2:4]
    gains = _distort_radii(lens, radii) / radii
    rays[..., 0] = x * gains + 2 * p1 * x * y + p2 * (radii**2 + 2 * x**2)
    rays[..., 1] = y * gains + 2 * p2 * x * y + p1 * (radii**2 + 2 * y**2)
    rows, columns, is_inside = project_points(rays, lens.intrinsics, (height, width))
    # Outside the calibrated field of view, the polynomial may turn back into the image.
    samples = np.linspace(0, radii.max(), 1000)
    max_radius = samples[1:][np.diff(_distort_radii(lens, samples)) <= 0].min(initial=np.inf)
    fx, fy, cx, cy = lens.intrinsics
    coordinates = np.array([rays[..., 1] * fy + cy, rays[..., 0] * fx + cx], np.float64)
    return rows, columns, is_inside & (radii < max_radius), coordinates


def _distort_radii(lens: Lens, radii: NDArray[np.float64]) -> NDArray[np.float64]:
    if lens.is_fisheye:
        angles = np.arctan(radii)
        return np.asarray(angles * np.polyval([*lens.coefficients[::-1], 1], angles**2))
    k1, k2, _, _, k3, k4, k5, k6 = (*lens.coefficients, *[0] * 8)[:8]
    gains = np.polyval([k3, k2, k1, 1], radii**2) / np.polyval([k6, k5, k4, 1], radii**2)
    return np.asarray(radii * gains)
