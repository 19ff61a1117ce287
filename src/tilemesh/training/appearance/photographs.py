"""Paints a world with the sample photographs that are installed with scikit-image."""

from typing import Final

import numpy as np
import skimage.data
from PIL import Image, ImageOps
from scipy.spatial.transform import Rotation

from tilemesh.model.kernel import Bytes, Floats
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.world.sensor.camera import unproject_frame

_NAMES: Final = (
    *("astronaut", "brick", "camera", "chelsea", "coffee", "coins", "grass", "gravel"),
    *("immunohistochemistry", "moon", "page", "rocket", "text", "checkerboard"),
)
_IMAGE_PIXELS: Final = 256
_REGION_M: Final = 3.3
_REGION_COUNT: Final = 101


class PhotoPainter:
    """Each cube of space shows one photograph, projected along a diagonal, in its own way."""

    def __init__(self, random: np.random.Generator) -> None:
        images = (Image.fromarray(getattr(skimage.data, name)()).convert("RGB") for name in _NAMES)
        pixels = np.array([ImageOps.fit(image, (_IMAGE_PIXELS,) * 2) for image in images])
        self._images = (pixels - pixels.mean(axis=(1, 2), keepdims=True)).astype(np.float32)
        self._image_indices = random.integers(len(_NAMES), size=_REGION_COUNT)
        angles_rad = random.uniform(0, 2 * np.pi, (_REGION_COUNT, 1))
        plane = np.array([[1, -1, 0], [1, 1, -2]]) / np.sqrt([[2], [6]])
        rotations = Rotation.from_rotvec(angles_rad * np.ones(3) / np.sqrt(3)).as_matrix()
        self._projections = plane @ rotations * 2 ** random.uniform(4, 7, (_REGION_COUNT, 1, 1))
        self._contrasts = random.uniform(0.2, 1.2, (_REGION_COUNT, 1))
        greys = random.uniform(80, 170, (_REGION_COUNT, 1))
        self._means = greys + random.normal(0, 8, (_REGION_COUNT, 3))
        self._offset = random.uniform(0, _REGION_M, 3)

    def compute_colors(self, points: Floats) -> Bytes:
        cubes = np.floor((points + self._offset) / _REGION_M).astype(np.int64)
        regions = cubes @ (1, 11, 37) % _REGION_COUNT
        pixels = np.einsum("nij,nj->in", self._projections[regions], points).astype(np.int64)
        rows, columns = pixels % _IMAGE_PIXELS
        colors = self._images[self._image_indices[regions], rows, columns]
        colors = self._means[regions] + self._contrasts[regions] * colors
        return np.asarray(colors.clip(0, 255), np.uint8)

    def paint_frame(self, frame: SensorFrame) -> Bytes:
        colors = np.zeros_like(frame.color)
        has_return = (frame.depth > 0) & np.isfinite(frame.depth)
        colors[has_return] = self.compute_colors(unproject_frame(frame)[0])
        return colors
