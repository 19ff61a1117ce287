"""Minimum and maximum filters of plans' rasters, at a tenth of the time of `scipy.ndimage`."""

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_inline_kernel, compile_kernel


@compile_inline_kernel
def list_window(center: int, radius: int, size: int) -> range:
    return range(max(center - radius, 0), min(center + radius + 1, size))


def filter_minimum(raster: NDArray[np.float32], size: int) -> NDArray[np.float32]:
    return -filter_maximum(-raster, size)


@compile_kernel(nogil=True)
def filter_maximum(raster: NDArray[np.float32], size: int) -> NDArray[np.float32]:
    """Return the maximum in a square of the odd `size` around each pixel. `raster` has no NaN."""
    radius, (column_count, row_count) = size // 2, raster.shape
    filtered = np.full(raster.shape, -np.inf, np.float32)
    padded = np.empty(row_count + 2 * radius, np.float32)
    for x in range(column_count):
        padded[:] = -np.inf
        for i in list_window(x, radius, column_count):
            _raise_values(padded[radius:], raster[i], row_count)
        for offset in range(size):
            _raise_values(filtered[x], padded[offset:], row_count)
    return filtered


@compile_inline_kernel
def _raise_values(values: NDArray[np.float32], others: NDArray[np.float32], count: int) -> None:
    for index in range(count):
        values[index] = max(values[index], others[index])
