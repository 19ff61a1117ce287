"""Procedural textures of a generated building: stained concrete, dusty paint and rubble.

Each image repeats, and scales the colour of its faces. Its layers are noise with a power-law
spectrum, as photographs have, so detail exists at every scale and coarse detail dominates.
"""

from collections.abc import Callable
from typing import Final

import numpy as np
from numpy.typing import ArrayLike, NDArray
from scipy import fft
from scipy.ndimage import distance_transform_edt, gaussian_filter

from tilemesh.graphics.pinhole import Pixels
from tilemesh.graphics.triangles import compute_area_vectors
from tilemesh.world.parking.primitives import Material
from tilemesh.world.textures.texture import Texture, create_image_set

_TEXTURE_STREAM: Final = 4
_IMAGE_SIZE: Final = 512
_TEXEL_M: Final = 0.03
"""The period is no multiple of a cell or a bay, so no two tiles look the same."""
_NEUTRAL_VALUE: Final = 128
"""The texel that leaves a face's colour unchanged."""
_MAX_WAVELENGTH_M: Final = 3.0
_CONTRAST: Final = 0.72
"""Puts `flat_color_psnr_db` near 21 dB, between that of two photographed buildings."""

_Field = NDArray[np.float32]


def create_texture(
    triangles: NDArray[np.float32], face_colors: Pixels, materials: NDArray[np.int32], seed: int
) -> Texture:
    """Project each material's image onto its faces, along the axis nearest to their normal."""
    random = np.random.default_rng([seed, _TEXTURE_STREAM])
    images = [_convert_to_image(_PAINTERS[material](random)) for material in Material]
    axes = np.abs(compute_area_vectors(triangles.astype(np.float64))).argmax(axis=1)
    order = np.array([[1, 2, 0], [0, 2, 1], [0, 1, 2]])[axes]
    local_m = np.take_along_axis(triangles, order[:, None], axis=2)
    # The shear shows parallel planes different parts of the image.
    uvs = (local_m[..., :2] + local_m[..., 2:] * [0.37, 0.23]) / (_IMAGE_SIZE * _TEXEL_M)
    products = np.rint(np.outer(np.arange(256), np.arange(256)) / _NEUTRAL_VALUE)
    return Texture(
        create_image_set(images),
        np.where((materials == Material.WALL) & (axes == 2), Material.SLAB, materials).astype(
            np.int32
        ),
        uvs.astype(np.float32),
        face_colors[:, None].repeat(3, axis=1),
        products.clip(max=255).astype(np.uint8),
    )


def _paint_concrete(random: np.random.Generator) -> _Field:
    gains = np.exp(
        -0.06 + 0.11 * _sample_noise(random, 1.0) + _sample_noise(random, 1.3) * [0.015, 0, -0.02]
    )
    spalls = _threshold_noise(_sample_noise(random, 1.4), 1.3)
    gains *= _tint_mask(spalls * (1 + 0.3 * _sample_noise(random, 0.6)), (0.62, 0.57, 0.5))
    gains *= _tint_mask(_threshold_noise(_sample_noise(random, 1.2), 1.1), 1.22)
    contours = np.exp(-np.square(_sample_noise(random, 1.9) / 0.07))
    cracks = contours * _threshold_noise(_sample_noise(random, 3.0), 0.6)
    return gains * _tint_mask(cracks, 0.45)


def _paint_wall(random: np.random.Generator) -> _Field:
    """Concrete with vertical streaks of water and rust."""
    water, rust = (_sample_noise(random, 1.1, elongation=7) for _ in range(2))
    gains = _paint_concrete(random) * _tint_mask(_threshold_noise(water, 0.6, 0.9), 0.6)
    return gains * _tint_mask(_threshold_noise(rust, 1.7, 0.5), (0.85, 0.62, 0.42))


def _paint_slab(random: np.random.Generator) -> _Field:
    """Concrete with damp or oily stains."""
    stains = _threshold_noise(_sample_noise(random, 1.5), 1.1, 0.4)
    return _paint_concrete(random) * _tint_mask(stains, (0.55, 0.53, 0.5))


def _paint_rubble(random: np.random.Generator) -> _Field:
    """Fragments of concrete and brick: the cells of a Voronoi diagram, with dark gaps."""
    has_no_seed = random.random((_IMAGE_SIZE, _IMAGE_SIZE)) > (_TEXEL_M / 0.25) ** 2
    margin = _IMAGE_SIZE // 16
    nearest = distance_transform_edt(
        np.pad(has_no_seed, margin, "wrap"), return_distances=False, return_indices=True
    )
    rows, columns = (nearest[:, margin:-margin, margin:-margin] - margin) % _IMAGE_SIZE
    shade, hue = (_sample_noise(random, 0.5)[rows, columns] for _ in range(2))
    is_gap = (shade != np.roll(shade, 1, 0)) | (shade != np.roll(shade, 1, 1))
    gaps = gaussian_filter(is_gap.astype(np.float32), 0.6, mode="wrap", axes=(0, 1))
    gains = np.exp(0.1 + 0.22 * shade + hue * [0.05, 0, -0.07] + 0.12 * _sample_noise(random, 1.0))
    return np.asarray(gains * _tint_mask(gaps, 0.45))


def _paint_bodywork(random: np.random.Generator) -> _Field:
    dust = _threshold_noise(_sample_noise(random, 1.2), 0.8, 0.8)
    return _tint_mask(dust, (0.78, 0.74, 0.68))


_PAINTERS: Final[dict[Material, Callable[[np.random.Generator], _Field]]] = {
    Material.WALL: _paint_wall,
    Material.SLAB: _paint_slab,
    Material.RUBBLE: _paint_rubble,
    Material.BODYWORK: _paint_bodywork,
}


def _sample_noise(random: np.random.Generator, exponent: float, elongation: float = 1) -> _Field:
    """Return (size, size, 1) periodic noise of variance 1, with amplitudes of f ** -exponent.

    Its features are `elongation` times as high as they are wide.
    """
    vertical = elongation * fft.fftfreq(_IMAGE_SIZE, _TEXEL_M)[:, None]
    squares = vertical**2 + fft.rfftfreq(_IMAGE_SIZE, _TEXEL_M) ** 2 + _MAX_WAVELENGTH_M**-2
    spectrum = random.standard_normal((*squares.shape, 2), np.float32).view(np.complex64)[..., 0]
    noise = fft.irfft2(spectrum * squares.astype(np.float32) ** (-exponent / 2))[..., None]
    return np.asarray((noise - noise.mean()) / noise.std())


def _threshold_noise(noise: _Field, level: float, softness: float = 0.2) -> _Field:
    return np.asarray(0.5 + 0.5 * np.tanh((noise - level) / softness))


def _tint_mask(mask: _Field, gain: ArrayLike) -> _Field:
    """Return `gain` where `mask` is 1, and 1 where it is 0."""
    return np.asarray(1 + mask * (np.asarray(gain, np.float32) - 1))


def _convert_to_image(gains: _Field) -> Pixels:
    image = np.full((_IMAGE_SIZE, _IMAGE_SIZE, 4), 255, np.uint8)
    image[..., :3] = np.rint(_NEUTRAL_VALUE * gains.clip(0) ** _CONTRAST).clip(0, 255)
    return image
