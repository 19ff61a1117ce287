"""The true temperature of every point of a building.

Heat decals are RGBA images, as colour decals are. Red holds the temperature, and green is 255 on a
human figure. Any other surface has an ambient temperature, which varies smoothly through the
building and steps between objects.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.graphics.pinhole import Pixels
from tilemesh.kernels import compile_kernel
from tilemesh.world.building import Building
from tilemesh.world.textures.sampling import blend_decals

AMBIENT_RANGE_C: Final = (12.0, 24.0)

_CODE_ZERO_C: Final = 10.0
_CODES_PER_K: Final = 4
_OBJECT_SHARE: Final = 0.4
"""Of the ambient range, by which surfaces of different colours differ at one point."""


def create_heat_image(
    is_warm: NDArray[np.bool_], temperature_c: float, *, is_figure: bool
) -> Pixels:
    code = round((temperature_c - _CODE_ZERO_C) * _CODES_PER_K)
    image = np.full((*is_warm.shape, 4), (code, 255 * is_figure, 0, 255), np.uint8)
    image[..., 3] *= is_warm
    return image


def sample_temperatures(
    building: Building, face_indices: NDArray[np.int32], points: NDArray[np.float32]
) -> tuple[NDArray[np.float32], NDArray[np.float32]]:
    """Return each point's degrees Celsius, and the share of it that is an uncovered figure."""
    codes = _sample_ambient_codes(building.face_colors, face_indices, points)
    if building.heat_decals:
        blend_decals(building.heat_decals, points, codes)
    temperatures_c = _CODE_ZERO_C + codes[:, 0] / _CODES_PER_K
    return temperatures_c.astype(np.float32), (codes[:, 1] / 255).astype(np.float32)


@compile_kernel(fastmath=True)
def _sample_ambient_codes(
    face_colors: Pixels, face_indices: NDArray[np.int32], points: NDArray[np.float32]
) -> Pixels:
    codes, (low_c, high_c) = np.zeros((len(points), 3), np.uint8), AMBIENT_RANGE_C
    for index, face in enumerate(face_indices):
        x, y, z = points[index, 0], points[index, 1], points[index, 2]
        # Wavelengths of 30 m down to 1.5 m.
        wave = 0.65 * math.sin(0.21 * x + 0.9 * z + 2 * math.sin(0.17 * y))
        wave += 0.23 * math.sin(1.1 * y - 0.6 * x + 2.3 * z)
        wave += 0.12 * math.sin(3.9 * x + 1.7 * z) * math.sin(4.3 * y + 0.8 * x)
        red, green, blue = face_colors[face, 0], face_colors[face, 1], face_colors[face, 2]
        step = (0.618 * red + 0.414 * green + 0.732 * blue) % 1
        share = _OBJECT_SHARE * step + (1 - _OBJECT_SHARE) * (wave + 1) / 2
        codes[index, 0] = int((low_c + share * (high_c - low_c) - _CODE_ZERO_C) * _CODES_PER_K)
    return codes
