"""A simulated thermal camera with the view and the range of the depth camera.

Each pixel is the mean of at least 2 x 2 rays, so a warm object that fills half of one reads as half
its contrast. A pixel that reaches beyond the range has no reading.
"""

import math
from typing import Final, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from tilemesh.scenario.schema import SensorSection
from tilemesh.world.building import Building
from tilemesh.world.textures.heat import sample_temperatures

THERMAL_SHAPE: Final = (24, 32)
THERMAL_NOISE_K: Final = 0.5
_RAYS_PER_SIDE: Final = 2


class RayHits(NamedTuple):
    """The rays of one image that hit the building."""

    pixels: NDArray[np.int64]
    faces: NDArray[np.int32]
    points: NDArray[np.float32]


def select_ray_section(section: SensorSection) -> SensorSection:
    """Return a camera with the view of `section`, and enough rays for each thermal pixel."""
    rows, columns = THERMAL_SHAPE
    factor = math.ceil(_RAYS_PER_SIDE * max(rows / section.height, columns / section.width))
    return replace(section, width=factor * section.width, height=factor * section.height)


class ThermalCamera:
    def __init__(self, building: Building, ray_section: SensorSection) -> None:
        self._building, self._shape = building, (ray_section.height, ray_section.width)
        self._row_weights, self._column_weights = map(_compute_weights, THERMAL_SHAPE, self._shape)

    def render_image(self, hits: RayHits, random: np.random.Generator) -> NDArray[np.float32]:
        temperatures_c, _ = sample_temperatures(self._building, hits.faces, hits.points)
        image = self._average_rays(hits, temperatures_c)
        image += THERMAL_NOISE_K * random.standard_normal(THERMAL_SHAPE, dtype=np.float32)
        image[self._average_rays(hits, np.float32(1)) < 1 - 1e-4] = np.nan
        return image

    def count_figure_pixels(self, hits: RayHits) -> float:
        """Return how many thermal pixels the uncovered figures among `hits` fill together."""
        _, shares = sample_temperatures(self._building, hits.faces, hits.points)
        return float(self._average_rays(hits, shares).sum())

    def _average_rays(
        self, hits: RayHits, values: NDArray[np.float32] | np.float32
    ) -> NDArray[np.float32]:
        image = np.zeros(self._shape, np.float32)
        image.flat[hits.pixels] = values
        return np.asarray(self._row_weights @ image @ self._column_weights.T)


def _compute_weights(pixel_count: int, ray_count: int) -> NDArray[np.float32]:
    """Return the share of each pixel that each ray stands for, along one axis."""
    edges = np.linspace(0, pixel_count, ray_count + 1)
    overlaps = np.diff((edges - np.arange(pixel_count)[:, None]).clip(0, 1))
    return np.asarray(overlaps, np.float32)
