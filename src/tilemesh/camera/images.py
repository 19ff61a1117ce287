"""Decodes, filters and resamples the images of a frame."""

from pathlib import Path
from typing import IO, Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from PIL import Image
from scipy.ndimage import maximum_filter

from tilemesh.graphics.pinhole import Intrinsics, compute_pixel_rays
from tilemesh.scenario.errors import ScenarioError

GREY: Final = 128
_MIN_NEIGHBOR_TOLERANCE: Final = 0.03
_MAX_SURFACE_SLOPE: Final = 3
_BODY_DEPTH_RATIO: Final = 1.1


class DamagedImageError(ScenarioError):
    """An unreadable image inside a bag. The user cannot remove it, so it is skipped."""


class ColorCamera(NamedTuple):
    """A colour camera whose view differs from the depth camera's."""

    intrinsics: Intrinsics
    rotation: NDArray[np.float64] = np.eye(3)
    """Colour camera to depth camera."""
    position: NDArray[np.float64] = np.zeros(3)
    """In the depth camera's frame, in depth units."""


class RgbdImage(NamedTuple):
    depth: NDArray[np.float32]
    """(height, width) in the recording's depth units; 0 is no reading, and inf nothing in range."""
    color: NDArray[np.uint8] | None
    """(height, width, 3) RGB, registered to `depth`."""
    intrinsics: Intrinsics

    def get_color(self) -> NDArray[np.uint8]:
        if self.color is None:
            return np.full((*self.depth.shape, 3), GREY, np.uint8)
        return self.color


def decode_image(file: Path | IO[bytes], name: object, mode: str | None = None) -> NDArray[Any]:
    try:
        with Image.open(file) as image:
            return np.asarray(image.convert(mode) if mode else image)
    except (OSError, SyntaxError, ValueError, Image.DecompressionBombError) as error:
        raise ScenarioError(f"building.path: cannot read the image {name}: {error}") from error


def normalize_depth(raw_depth: NDArray[Any], name: object) -> NDArray[np.float32]:
    """Return `raw_depth` in the form of `RgbdImage.depth`."""
    if raw_depth.ndim != 2 or raw_depth.dtype.itemsize < 2:
        raise ScenarioError(f"{name}: expected a 16-bit or float, single-channel depth image")
    # By REP 117, NaN is no reading, -inf too near to measure, and +inf nothing in range.
    depth = np.where(raw_depth > 0, raw_depth, 0).astype(np.float32)
    if raw_depth.dtype.kind in "iu":  # Pillow widens a 16-bit PGM to 32 bits.
        depth[depth == np.iinfo(np.uint16).max] = 0  # Some drivers write it for no reading.
    return depth


def create_rgbd_image(
    depth: NDArray[np.float32],
    color: NDArray[np.uint8] | None,
    intrinsics: Intrinsics,
    color_camera: ColorCamera | None,
    name: object,
) -> RgbdImage:
    """Without `color_camera`, `color` has the view of `depth`, at any size."""
    height, width = depth.shape
    if not is_principal_point_central(intrinsics, depth.shape, tolerance=0.45):
        raise ScenarioError(
            f"building.intrinsics: cx = {intrinsics[2]:g}, cy = {intrinsics[3]:g} is outside the "
            f"{width} x {height} pixels of {name}; the order is [fx, fy, cx, cy]"
        )
    if color is not None and color_camera:
        finite_depth = np.nan_to_num(depth, posinf=0).reshape(-1, 1)
        points = compute_pixel_rays(width, height, intrinsics) * finite_depth
        points = (points - color_camera.position) @ color_camera.rotation
        rows, columns, is_inside = project_points(points, color_camera.intrinsics, color.shape)
        color = np.where(is_inside[:, None], color[rows, columns], GREY).reshape(height, width, 3)
    elif color is not None and color.shape[:2] != depth.shape:
        color = _resample_nearest(color, width, height)
    return RgbdImage(depth, color, intrinsics)


def is_principal_point_central(
    intrinsics: Intrinsics, shape: tuple[int, ...], tolerance: float
) -> bool:
    """`tolerance` is the allowed offset from the image's centre, as a share of its size."""
    offsets = (np.array(intrinsics[2:]) + 0.5) / shape[1::-1] - 0.5
    return bool(np.abs(offsets).max() < tolerance)


def scale_intrinsics(
    intrinsics: Intrinsics, source_shape: tuple[int, ...], target_shape: tuple[int, ...]
) -> Intrinsics:
    fx, fy, cx, cy = intrinsics
    x_scale, y_scale = target_shape[1] / source_shape[1], target_shape[0] / source_shape[0]
    return fx * x_scale, fy * y_scale, (cx + 0.5) * x_scale - 0.5, (cy + 0.5) * y_scale - 0.5


def project_points(
    points: NDArray[np.floating], intrinsics: tuple[Any, ...], shape: tuple[Any, ...]
) -> tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.bool_]]:
    """Return the row and column of (..., 3) camera-frame points, and whether each is in view.

    The entries of `intrinsics` and `shape` are numbers, or arrays with a value for each point.
    """
    fx, fy, cx, cy = intrinsics
    depth = np.maximum(points[..., 2], 1e-6)
    rows = np.rint(points[..., 1] / depth * fy + cy)
    columns = np.rint(points[..., 0] / depth * fx + cx)
    is_inside = (rows >= 0) & (rows < shape[0]) & (columns >= 0) & (columns < shape[1])
    is_inside &= points[..., 2] > 0
    return (rows * is_inside).astype(np.int64), (columns * is_inside).astype(np.int64), is_inside


def compute_points_and_normals(
    depth: NDArray[np.float32], intrinsics: Intrinsics
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return each pixel's camera-frame point, and its unit normal on the camera's side, or NaN."""
    height, width = depth.shape
    rays = compute_pixel_rays(width, height, intrinsics).reshape(height, width, 3)
    depth = np.where((depth > 0) & np.isfinite(depth), depth, np.nan)
    points = rays.astype(np.float64) * depth[..., None]
    normals = np.full(points.shape, np.nan)
    normals[1:-1, 1:-1] = np.cross(
        points[2:, 1:-1] - points[:-2, 1:-1], points[1:-1, 2:] - points[1:-1, :-2]
    )
    return points, normals / np.linalg.norm(normals, axis=2, keepdims=True).clip(min=1e-30)


def resize_image(image: RgbdImage, width: int, height: int) -> RgbdImage:
    """Resample at the nearest pixel, since averaging across a depth edge invents surface."""
    return RgbdImage(
        _resample_nearest(image.depth, width, height),
        None if image.color is None else _resample_nearest(image.color, width, height),
        scale_intrinsics(image.intrinsics, image.depth.shape, (height, width)),
    )


def subsample_depth(image: RgbdImage, min_side: int) -> RgbdImage:
    """Keep the finite depth of every nth row and column, for at least `min_side` of either."""
    stride = max(1, max(image.depth.shape) // min_side)
    fx, fy, cx, cy = (value / stride for value in image.intrinsics)
    return RgbdImage(
        np.nan_to_num(image.depth[::stride, ::stride], posinf=0), None, (fx, fy, cx, cy)
    )


def _resample_nearest(pixels: NDArray[Any], width: int, height: int) -> NDArray[Any]:
    rows = ((np.arange(height) + 0.5) / (height / pixels.shape[0])).astype(int)
    columns = ((np.arange(width) + 0.5) / (width / pixels.shape[1])).astype(int)
    return np.asarray(pixels[np.ix_(rows, columns)])


def remove_body(image: RgbdImage, body: RgbdImage | None) -> RgbdImage:
    """Clear the readings that are at most about as deep as `body`, within a pixel of it."""
    if body is None:
        return image
    (fx, fy, cx, cy), (body_fx, body_fy, body_cx, body_cy) = image.intrinsics, body.intrinsics
    rows = np.rint((np.arange(image.depth.shape[0]) - cy) / fy * body_fy + body_cy).astype(int)
    columns = np.rint((np.arange(image.depth.shape[1]) - cx) / fx * body_fx + body_cx).astype(int)
    limits = maximum_filter(body.depth, 3).take(rows, 0, mode="clip").take(columns, 1, mode="clip")
    return image._replace(depth=np.where(image.depth < _BODY_DEPTH_RATIO * limits, 0, image.depth))


def remove_speckles(image: RgbdImage) -> RgbdImage:
    """Clear each reading with fewer than 2 of 8 neighbours at a similar depth."""
    depth = image.depth.copy()
    tolerance = max(_MIN_NEIGHBOR_TOLERANCE, _MAX_SURFACE_SLOPE / image.intrinsics[0])
    height, width = depth.shape
    padded, low, high = np.pad(depth, 1), depth * (1 - tolerance), depth * (1 + tolerance)
    match_counts = np.zeros(depth.shape, np.uint8)
    for row, column in np.ndindex(3, 3):
        shifted = padded[row : row + height, column : column + width]
        match_counts += (shifted >= low) & (shifted <= high)
    depth[match_counts < 3] = 0
    return image._replace(depth=depth)
