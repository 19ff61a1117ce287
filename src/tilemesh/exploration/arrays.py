"""The array types of the exploration kernels."""

import numpy as np
from numpy.typing import NDArray

Doubles = NDArray[np.float64]
Flags = NDArray[np.uint32]
Words = NDArray[np.uint16]
Mask = NDArray[np.bool_]
Index = tuple[int, int, int]
