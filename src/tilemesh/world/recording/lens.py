"""Resamples the images of a real lens to those of a pinhole camera with the same intrinsics."""

from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tilemesh.graphics.pinhole import Intrinsics, compute_pixel_rays
from tilemesh.world.arrays import FloatArray, IndexArray
from tilemesh.world.recording.images import project_points


class Lens(NamedTuple):
    intrinsics: Intrinsics
    coefficients: tuple[float, ...] = ()
    """As in OpenCV: k1 k2 p1 p2 k3 k4 k5 k6, or for a fisheye k1 k2 k3 k4. The rest are 0."""
    is_fisheye: bool = False

    def undistort_image(self, pixels: NDArray[Any], fill_value: int) -> NDArray[Any]:
        """Use the nearest pixel, since averaging across a depth edge invents surface."""
        if not (self.is_fisheye or any(self.coefficients)):
            return pixels
        rows, columns, is_inside = _compute_pixel_map(self, *pixels.shape[:2])
        result: NDArray[Any] = pixels[rows, columns]
        result[~is_inside] = fill_value
        return result


@lru_cache(maxsize=8)
def _compute_pixel_map(
    lens: Lens, height: int, width: int
) -> tuple[IndexArray, IndexArray, NDArray[np.bool_]]:
    """Return where each pinhole pixel is in the lens's image, and whether it is in that image."""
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
    return rows, columns, is_inside & (radii < max_radius)


def _distort_radii(lens: Lens, radii: FloatArray) -> FloatArray:
    if lens.is_fisheye:
        angles = np.arctan(radii)
        return np.asarray(angles * np.polyval([*lens.coefficients[::-1], 1], angles**2))
    k1, k2, _, _, k3, k4, k5, k6 = (*lens.coefficients, *[0] * 8)[:8]
    gains = np.polyval([k3, k2, k1, 1], radii**2) / np.polyval([k6, k5, k4, 1], radii**2)
    return np.asarray(radii * gains)
