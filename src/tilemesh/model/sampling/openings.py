"""Finds the rays of one frame that enter a small hole in a floor or a ceiling.

Such a ray ends on the hole's far wall, too near to the surface for a normal or a quantized patch to
show it. The pixels to its left and right share its pose error, so against them it stands out.
"""

from typing import Final

from tilemesh.kernels import compile_kernel
from tilemesh.model.field.layout import FIRST_LEVEL_DIRECTION
from tilemesh.model.kernel import Floats, as_int
from tilemesh.model.sampling.pixels import (
    DIRECTION_BITS,
    DIRECTION_MASK,
    MAX_DEPTH_CODE,
    OPENING,
    Pixels,
)

_REFERENCE_OFFSET_CELLS: Final = 1.4
"""The diagonal of a hole of one cell."""
_MIN_EXCESS: Final = 2.5
"""Depth beyond the surface, in standard deviations of the noise."""
_MIN_RECESS_CELLS: Final = 0.06
_MAX_RECESS_CELLS: Final = 0.7
"""Height beyond the surface. A ray that gets further is an ordinary miss."""
_MAX_TILT_CELLS: Final = 0.25
"""The difference in height between the two reference pixels."""


@compile_kernel
def mark_openings(
    pixels: Pixels,
    rotation: Floats,
    intrinsics: tuple[float, float, float, float],
    range_cells: float,
    noise: float,
) -> None:
    """Replace each such pixel by an `OPENING`, at the depth where its ray crosses the surface."""
    fx, fy, cx, cy = intrinsics
    cells_per_code = range_cells / MAX_DEPTH_CODE
    for row in range(pixels.shape[0]):
        line = pixels[row].copy()
        row_slope = rotation[2, 1] * (row - cy) / fy + rotation[2, 2]
        for column in range(len(line)):
            code = as_int(line[column]) >> DIRECTION_BITS
            if code == 0 or line[column] & DIRECTION_MASK > OPENING:
                continue
            offset = int(_REFERENCE_OFFSET_CELLS * fx / (code * cells_per_code)) + 1
            if not offset <= column < len(line) - offset:
                continue
            left, right = as_int(line[column - offset]), as_int(line[column + offset])
            direction = left & DIRECTION_MASK
            if not FIRST_LEVEL_DIRECTION <= direction < OPENING or (left ^ right) & DIRECTION_MASK:
                continue
            left, right = left >> DIRECTION_BITS, right >> DIRECTION_BITS
            crossing = 2 * left * right / (left + right)
            if code <= crossing * (1 + _MIN_EXCESS * noise):
                continue
            slope = row_slope + rotation[2, 0] * (column - cx) / fx
            spread = rotation[2, 0] * offset / fx
            tilt = abs(right * (slope + spread) - left * (slope - spread)) * cells_per_code
            recess = (code - crossing) * abs(slope) * cells_per_code
            if tilt <= _MAX_TILT_CELLS and _MIN_RECESS_CELLS < recess < _MAX_RECESS_CELLS:
                pixels[row, column] = int(crossing + 0.5) << DIRECTION_BITS | OPENING
