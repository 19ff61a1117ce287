"""The array types of this package, and NumPy geometry that several modules use."""

import numpy as np
from numpy.typing import NDArray

from tilemesh.protocol.geometry import Vector

FloatArray = NDArray[np.float64]
IndexArray = NDArray[np.int64]


def convert_to_vector(point: NDArray[np.floating]) -> Vector:
    return float(point[0]), float(point[1]), float(point[2])
