"""Finds the warm regions of one thermal image, and measures them with depth and colour.

A pixel is warm if it has a body's temperature, or stands out of the plane that it lies in: a limb
fills only a part of a pixel. Objects differ in temperature anyway, so other surfaces do not count.
Clothes are cooler on a cold site, so a body's temperature follows the image's ambient one.
"""

import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage
from scipy.spatial.distance import cdist

from tilemesh.kernels import compile_kernel
from tilemesh.model.findings.pixels import SHAPE, Floats, PixelGeometry, sample_colors
from tilemesh.model.kernel import ChargeOperations
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import SensorFrame

MAX_BODY_C: Final = 39.0
MAX_SEARCH_C: Final = 24.0
"""On a warmer surface, clothes may have no contrast."""

_MIN_BODY_C: Final = 25.5
"""Of a whole pixel on clothes, on a temperate site."""
_BODY_CONTRAST_K: Final = 3.0, 9.5
"""That temperature is kept within this range above the ambient one."""
_LOCAL_CONTRAST_K: Final = 6.0
"""A body under `_MIN_BODY_C` must also exceed its own background by this much."""
_AMBIENT_QUANTILE: Final = 0.3
_SEED_CONTRAST_K: Final = 5.0
_SOLID_CONTRAST_K: Final = 5.5
"""Over the ambient temperature. A solid has no plane to be compared with."""
_EDGE_CONTRAST_K: Final = 1.8
_EDGE_SHARE: Final = 0.35
"""Of the contrast of the region's warmest pixel."""
_SEED_DEFICIT_K: Final = 4.0
"""A seed may be this much cooler than a body."""
_WINDOW_PIXELS: Final = 5
"""The background of a pixel comes from those up to this far from it."""
_PLANE_TOLERANCE_M: Final = 0.07
_PLANE_TOLERANCE_SLOPE: Final = 0.06
_MIN_PLANE_PIXEL_COUNT: Final = 12
_REGION_RADIUS_M: Final = 2.2
_LINK_M: Final = 0.75
"""Debris of this width may divide one body."""
_CORE_SHARE: Final = 0.7
_MIXED_SHARE: Final = 0.1
_FLUSH_TOLERANCE_M: Final = 0.1
_RING_PIXELS: Final = 2
_MAX_REGION_COUNT: Final = 4
_MAX_LINKED_PIXEL_COUNT: Final = 64
"""Bounds the pairs of pixels that a region compares."""
_MAX_SHADE: Final = 1.25
_MAX_HUE_DISTANCE: Final = 0.12
"""A darker or slightly lighter colour of the surroundings' hue is a stain, or no object at all."""
_PLAIN_STEP: Final = 2
_MIN_TEXTURED_SHARE: Final = 0.3
"""Of the pixels, that differ from their neighbour by more than that step."""
_SEARCH_OPERATIONS: Final = 40 * SHAPE[0] * SHAPE[1]
_BACKGROUND_OPERATIONS: Final = 30 * (2 * _WINDOW_PIXELS + 1) ** 2
_REGION_OPERATIONS: Final = 200_000

_Mask = NDArray[np.bool_]


class SurfaceCues(NamedTuple):
    """How a region differs from the surface around it."""

    flush_share: float
    """Of the nearest pixels around it, those whose own planes pass through it."""
    upward_share: float
    """The z component of the surface's normal."""
    plane_share: float
    """Of the pixels around the region, those that lie in one plane."""
    outline_share: float
    """Of the region's colours, those that are no shade of the surface's."""
    color_spread: float
    """The mean distance of those colours from their median, of 255."""


class WarmRegion(NamedTuple):
    position: Vector
    points: Floats
    """(n, 3): those of its pixels."""
    shares: Floats
    """Of each pixel that the warm surface fills, if all of it has the peak temperature."""
    areas_m2: Floats
    """Of each pixel."""
    peak_c: float
    core_c: float
    """As `peak_c`, but without the few pixels that may mix in a hot object beside it."""
    excess_k: float
    """Of `peak_c` over the least temperature of a body."""
    contrast_k: float
    cues: SurfaceCues

    @property
    def is_hot(self) -> bool:
        return self.peak_c > MAX_BODY_C


def find_warm_regions(
    frame: SensorFrame, image: Floats, pixels: PixelGeometry, charge_operations: ChargeOperations
) -> tuple[list[WarmRegion], _Mask]:
    """Return the warmest regions, and all pixels that may show a person.

    `image` has degrees Celsius in `SHAPE`.
    """
    if not len(readings := image[np.isfinite(image)]):
        return [], np.zeros(SHAPE, np.bool_)
    ambient_c = float(np.quantile(readings, _AMBIENT_QUANTILE))
    body_c = ambient_c + float(np.clip(_MIN_BODY_C - ambient_c, *_BODY_CONTRAST_K))
    is_suspect = image > min(body_c - 1, ambient_c + _SOLID_CONTRAST_K)
    image = np.where(np.isfinite(pixels.areas_m2), image, np.nan)
    contrasts, tested_count = _measure_contrasts(image, pixels.points, pixels.normals, body_c)
    charge_operations(_SEARCH_OPERATIONS + _BACKGROUND_OPERATIONS * tested_count)
    is_seed = (contrasts > _SEED_CONTRAST_K) & (image > body_c - _SEED_DEFICIT_K)
    is_seed |= (contrasts > _EDGE_CONTRAST_K) & (image > body_c)
    is_suspect |= is_seed | (contrasts > _SEED_CONTRAST_K)
    # The pixels around a hot object mix its temperature with the background's.
    is_hot = ndimage.maximum_filter(image > MAX_BODY_C, 3)
    regions = []
    for _ in range(_MAX_REGION_COUNT):
        if not is_seed.any():
            break
        charge_operations(_REGION_OPERATIONS)
        seed = np.unravel_index(np.where(is_seed, image, -np.inf).argmax(), SHAPE)
        is_near = np.square(pixels.points - pixels.points[seed]).sum(axis=2) < _REGION_RADIUS_M**2
        is_warm = contrasts > max(_EDGE_CONTRAST_K, _EDGE_SHARE * contrasts[seed])
        is_region = _link_pixels(pixels.points, is_near & is_warm & (is_hot == is_hot[seed]), seed)
        is_seed &= ~(is_hot & is_near & is_hot[seed])
        is_seed &= ~ndimage.maximum_filter(is_region, 1 if is_hot[seed] else 3)
        is_ring = ndimage.maximum_filter(is_region, 2 * _RING_PIXELS + 1)
        is_ring &= (contrasts <= _EDGE_CONTRAST_K) & np.isfinite(image)
        if is_ring.any():
            regions.append(
                _measure_region(frame, image, contrasts, pixels, is_region, is_ring, body_c)
            )
    return regions, is_suspect


@compile_kernel
def _measure_contrasts(
    image: Floats, points: Floats, normals: Floats, body_c: float
) -> tuple[Floats, int]:
    """Return each pixel's excess over its background, and how many pixels needed one.

    The background is the lower tercile of the nearby pixels in its plane. A pixel with a body's
    temperature needs no plane.
    """
    contrasts, tested_count = np.zeros(SHAPE), 0
    values = np.empty((2 * _WINDOW_PIXELS + 1) ** 2)
    for row in range(SHAPE[0]):
        for column in range(SHAPE[1]):
            value, low = image[row, column], np.inf
            for step in range(-_WINDOW_PIXELS, _WINDOW_PIXELS + 1, 2):
                for other in (
                    image[min(max(row + step, 0), SHAPE[0] - 1), column],
                    image[row, min(max(column + step, 0), SHAPE[1] - 1)],
                ):
                    low = other if other < low else low
            if not (value > body_c or value - low > _EDGE_CONTRAST_K + 0.5):
                continue
            count, tested_count = 0, tested_count + 1
            for i in range(max(row - _WINDOW_PIXELS, 0), min(row + _WINDOW_PIXELS + 1, SHAPE[0])):
                for j in range(
                    max(column - _WINDOW_PIXELS, 0), min(column + _WINDOW_PIXELS + 1, SHAPE[1])
                ):
                    height_m, square, cosine = 0.0, 0.0, 0.0
                    for axis in range(3):
                        offset_m = points[i, j, axis] - points[row, column, axis]
                        height_m += offset_m * normals[row, column, axis]
                        cosine += normals[i, j, axis] * normals[row, column, axis]
                        square += offset_m**2
                    tolerance_m = _PLANE_TOLERANCE_M + _PLANE_TOLERANCE_SLOPE * math.sqrt(square)
                    is_in_plane = abs(height_m) < tolerance_m and cosine > 0.9
                    if (is_in_plane or value > body_c) and not math.isnan(image[i, j]):
                        values[count], count = image[i, j], count + 1
            if count >= _MIN_PLANE_PIXEL_COUNT:
                background = _select_value(values, count, count // 3)
                contrasts[row, column] = value - min(background, body_c - 1)
    return contrasts, tested_count


@compile_kernel
def _select_value(values: Floats, count: int, rank: int) -> float:
    """Return the value of `rank` among the first `count`, to a tenth of a kelvin."""
    low, high = -51.2, 51.2
    for _ in range(10):
        middle, lower_count = (low + high) / 2, 0
        for index in range(count):
            lower_count += values[index] < middle
        low, high = (middle, high) if lower_count <= rank else (low, middle)
    return (low + high) / 2


def _link_pixels(points: Floats, is_warm: _Mask, seed: tuple[np.intp, ...]) -> _Mask:
    """Return the warm pixels that steps of `_LINK_M` reach from `seed`."""
    indices = np.flatnonzero(is_warm)
    if len(indices) > _MAX_LINKED_PIXEL_COUNT:
        return is_warm
    members = points.reshape(-1, 3)[indices]
    is_linked = cdist(members, members) < _LINK_M
    is_member = indices == np.ravel_multi_index(seed, SHAPE)
    while (is_reached := is_linked[is_member].any(axis=0)).sum() > is_member.sum():
        is_member = is_reached
    is_region = np.zeros(SHAPE, np.bool_)
    is_region.flat[indices[is_member]] = True
    return is_region


def _measure_region(
    frame: SensorFrame,
    image: Floats,
    contrasts: Floats,
    pixels: PixelGeometry,
    is_region: _Mask,
    is_ring: _Mask,
    body_c: float,
) -> WarmRegion:
    points, contrast_k = pixels.points[is_region], float(contrasts[is_region].max())
    shares, areas_m2 = contrasts[is_region] / contrast_k, pixels.areas_m2[is_region]
    center, ring = np.average(points, 0, shares), pixels.points[is_ring]
    # The nearer half of the ring gives the surface around the region.
    distances_m = cdist(ring, points[:: 1 + len(points) // 8]).min(axis=1)
    is_near = distances_m <= max(_LINK_M, np.median(distances_m))
    normal = np.median(pixels.normals[is_ring][is_near], axis=0)
    normal /= max(np.linalg.norm(normal), 1e-9)
    depths_m = (center - ring) @ normal
    core = points[shares >= min(np.median(shares), _CORE_SHARE)][:: 1 + len(points) // 16]
    steps_m = np.abs(np.einsum("ijk,ik->ij", core - ring[:, None], pixels.normals[is_ring]))
    is_flush = np.quantile(steps_m[is_near], 0.7, axis=1) < _FLUSH_TOLERANCE_M
    is_plane = np.abs(depths_m - np.median(depths_m[is_near])) < 2 * _PLANE_TOLERANCE_M
    ring_colors = sample_colors(frame, is_ring)[is_plane | ~is_plane.any()]
    color_cues = _compare_colors(frame, sample_colors(frame, is_region), shares, ring_colors)
    values_c = np.sort(image[is_region])
    peak_c, mixed_count = float(values_c[-1]), 1 + int(_MIXED_SHARE * len(values_c))
    # Cold surface elsewhere in the image does not lower a body's temperature in mild surroundings.
    body_c = max(body_c, min(_MIN_BODY_C, peak_c - contrast_k + _LOCAL_CONTRAST_K))
    return WarmRegion(
        tuple(center.tolist()),
        points,
        shares,
        areas_m2.clip(max=2 * np.median(areas_m2)),
        peak_c,
        float(values_c[:-mixed_count].max(initial=-math.inf)),
        peak_c - body_c,
        contrast_k,
        SurfaceCues(float(is_flush.mean()), float(normal[2]), float(is_plane.mean()), *color_cues),
    )


def _has_texture(frame: SensorFrame) -> bool:
    """A dark room, a depth-only sensor and plain shading have none."""
    step = 1 + frame.depth.shape[1] // 128
    colors, depth = frame.color[::step, ::step].astype(np.int16), frame.depth[::step, ::step]
    steps = np.abs(np.diff(colors, axis=1)).max(axis=2)[np.isfinite(depth[:, 1:])]
    return bool(np.count_nonzero(steps > _PLAIN_STEP) > _MIN_TEXTURED_SHARE * len(steps))


def _compare_colors(
    frame: SensorFrame, colors: Floats, shares: Floats, ring_colors: Floats
) -> tuple[float, float]:
    """Return `SurfaceCues.outline_share` and `color_spread`; the highest if colour cannot tell."""
    base = np.median(ring_colors, axis=(0, 1)) + 1
    is_same = np.abs(colors + 1 - base).max(axis=2) <= _PLAIN_STEP
    if np.average(is_same.mean(axis=1), weights=shares) > 0.5 and not _has_texture(frame):
        return 1.0, 255.0
    shades = colors @ base / (base @ base)
    hues = np.linalg.norm(colors - shades[..., None] * base, axis=2) / np.linalg.norm(base)
    is_outline = (hues > _MAX_HUE_DISTANCE) | (shades > _MAX_SHADE)
    if not is_outline.any():
        return 0.0, 0.0
    spread = np.linalg.norm(colors[is_outline] - np.median(colors[is_outline], 0), axis=1).mean()
    return float(np.average(is_outline.mean(axis=1), weights=np.square(shares))), float(spread)
