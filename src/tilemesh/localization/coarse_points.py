"""Finds surface points in an image too small for planes, so that its pose can be verified too.

A block of 2 x 3 pixels spans so wide an angle that it gives an accurate normal. One across an
edge may be flat as well, but then it is neither upright nor level.
"""

from typing import Final

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from tilemesh.localization.planes import PLANE_DTYPE, WindowImage
from tilemesh.model.kernel import Records

MAX_PIXEL_COUNT: Final = 16 * 12
PIXEL_OPERATIONS: Final = 100
_MAX_BLOCK_COUNT: Final = 12
_MAX_RESIDUAL_FRACTION: Final = 0.015
_MAX_TILT_SINE: Final = 0.15
_MIN_INCIDENCE_SINE: Final = 0.3
_COLUMN_OFFSETS, _ROW_OFFSETS = np.meshgrid((-1, 0, 1), (-0.5, 0.5))
_DESIGN: Final = np.stack([_COLUMN_OFFSETS.ravel(), _ROW_OFFSETS.ravel(), np.ones(6)], axis=1)
_SOLVER: Final = np.linalg.pinv(_DESIGN)


def extract_blocks(image: WindowImage) -> Records:
    """Return the `center` and `normal` of some flat blocks, as `PLANE_DTYPE` records."""
    if min(image.depth.shape) < 3:
        return np.zeros(0, PLANE_DTYPE)
    blocks = sliding_window_view(image.depth, (2, 3))
    rows, columns = np.nonzero(((blocks > 0) & (blocks < np.inf)).all(axis=(2, 3)))
    values = 1 / blocks[rows, columns].reshape(-1, 6).astype(float)
    fits = values @ _SOLVER.T  # The inverse depth's slope per column and per row, and its mean.
    means = fits[:, 2].copy()
    is_flat = np.abs(values - fits @ _DESIGN.T).max(axis=1) < _MAX_RESIDUAL_FRACTION * means
    pixels = np.column_stack([columns + 1, rows + 0.5, np.ones(len(rows))])
    fits[:, 2] -= (fits[:, :2] * pixels[:, :2]).sum(axis=1)
    centers, normals = pixels @ image.unprojection.T / means[:, None], -fits @ image.projection
    normals /= np.linalg.norm(normals, axis=1, keepdims=True)
    tilt_sines = np.minimum(np.abs(normals[:, 2]), np.hypot(normals[:, 0], normals[:, 1]))
    incidence_sines = -(normals * centers).sum(axis=1) / np.linalg.norm(centers, axis=1)
    is_kept = is_flat & (tilt_sines < _MAX_TILT_SINE) & (incidence_sines > _MIN_INCIDENCE_SINE)
    indices = np.flatnonzero(is_kept)[:: 1 + int(is_kept.sum()) // _MAX_BLOCK_COUNT]
    found = np.zeros(len(indices), PLANE_DTYPE)
    found["center"], found["normal"] = centers[indices], normals[indices]
    return found
