"""Draws what is warm in a generated building: partly covered figures, and decoys.

Each has an RGBA image for the colour camera, and one for `textures.heat`.
"""

import math
from collections.abc import Iterator
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.graphics.pinhole import Pixels
from tilemesh.world.parking.primitives import Material
from tilemesh.world.textures.heat import create_heat_image

BODY_RANGE_C: Final = (26.0, 34.0)
HOT_RANGE_C: Final = (34.0, 70.0)
MAX_COVERED_SHARE: Final = 2 / 3

_MAX_DUST_SHARE: Final = 0.7
_DUST_COLOR: Final = (150, 142, 130)
_DEBRIS_MARGIN_PIXELS: Final = 6
_ATTEMPTS_PER_KIND: Final = 4
_DECOY_PIXELS: Final = 64
_PIPE_COLORS: Final = ((150, 40, 34), (170, 172, 176), (200, 170, 50), (60, 60, 64))
_WATER_COLOR: Final = (40, 40, 44, 140)

_Mask = NDArray[np.bool_]


class Decoy(NamedTuple):
    materials: list[Material]
    size_m: tuple[float, float]
    is_warm: _Mask
    color: tuple[int, ...]
    """RGBA."""

    def draw_images(self, temperature_c: float) -> tuple[Pixels, Pixels]:
        image = np.full((*self.is_warm.shape, 4), self.color, np.uint8)
        image[..., 3] *= self.is_warm
        return image, create_heat_image(self.is_warm, temperature_c, is_figure=False)


def cover_figure(figure: Pixels, random: np.random.Generator) -> tuple[Pixels, Pixels]:
    """Return the images of `figure` under dust, and under cold debris that hides a part of it."""
    is_body, angle = figure[..., 3] > 0, random.uniform(0, math.tau)
    rows, columns = np.indices(is_body.shape) / max(is_body.shape)
    heights = _sample_field(is_body.shape, 8, random)
    heights += random.uniform(0, 8) * (rows * math.cos(angle) + columns * math.sin(angle))
    is_covered = heights < np.quantile(heights[is_body], random.uniform(0, MAX_COVERED_SHARE))
    is_covered &= ndimage.binary_dilation(is_body, iterations=_DEBRIS_MARGIN_PIXELS)
    dust_share, image = random.uniform(0, _MAX_DUST_SHARE), figure.copy()
    image[..., :3] = (1 - dust_share) * figure[..., :3] + dust_share * np.array(_DUST_COLOR)
    gains = np.exp(0.15 * _sample_field(is_body.shape, 3, random)[is_covered])
    image[is_covered, :3] = np.outer(gains, _DUST_COLOR).clip(max=255)
    image[is_covered, 3] = 255
    temperature_c = random.uniform(*BODY_RANGE_C)
    return image, create_heat_image(is_body & ~is_covered, temperature_c, is_figure=True)


def _sample_bonnet(random: np.random.Generator) -> Decoy:
    size_m = random.uniform(0.9, 1.4), random.uniform(0.55, 0.75)
    return Decoy([Material.BODYWORK], size_m, _compute_radii() < 1, (0, 0, 0, 0))


def _sample_pipe(random: np.random.Generator) -> Decoy:
    """It lies on a deck, or runs along a wall."""
    material = Material.SLAB if random.random() < 0.5 else Material.WALL
    size_m = random.uniform(1.5, 3), random.uniform(0.1, 0.3)
    color = (*_PIPE_COLORS[random.integers(len(_PIPE_COLORS))], 255)
    return Decoy([material], size_m, np.ones((_DECOY_PIXELS, _DECOY_PIXELS), np.bool_), color)


def _sample_puddle(random: np.random.Generator) -> Decoy:
    """Warm water on a deck, of about the size of a person."""
    radii = _compute_radii()
    is_wet = radii + 0.15 * _sample_field(radii.shape, 6, random) < 0.85
    size_m = random.uniform(0.9, 2), random.uniform(0.6, 1.3)
    return Decoy([Material.SLAB], size_m, is_wet, _WATER_COLOR)


def sample_decoys(index: int, random: np.random.Generator) -> Iterator[Decoy]:
    """Yield the options for decoy `index`: its own kind, and others for a floor without room."""
    samplers = _sample_bonnet, _sample_pipe, _sample_puddle
    for attempt in range(_ATTEMPTS_PER_KIND * len(samplers)):
        yield samplers[(index + attempt // _ATTEMPTS_PER_KIND) % len(samplers)](random)


def _compute_radii() -> NDArray[np.float64]:
    """Return each pixel's distance from the centre of a decoy's image, where an edge is at 1."""
    offsets = np.linspace(-1, 1, _DECOY_PIXELS)
    return np.asarray(np.hypot(offsets[:, None], offsets))


def _sample_field(
    shape: tuple[int, ...], sigma_pixels: float, random: np.random.Generator
) -> NDArray[np.float64]:
    """Return smooth noise of variance 1."""
    field = ndimage.gaussian_filter(random.standard_normal(shape), sigma_pixels)
    return np.asarray((field - field.mean()) / field.std())
