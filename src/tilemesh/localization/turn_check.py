"""Measures an error of the yaw from the azimuths of walls that two frames both see.

A small turn moves few points out of their surface, but it rotates every wall. Both frames see the
same part of the wall, so it may be bent. See journal/localization/decisions/small-turns.md.
"""

import math
from collections import deque
from collections.abc import Sequence
from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.localization.planes import Doubles, transform_vector
from tilemesh.model.kernel import Floats

_SPAN: Final = 3
"""The length of a chord of a wall, in grid columns."""
_MAX_LEAN: Final = 0.4
_MAX_SAG: Final = 0.08
"""Of a chord's length."""
_MAX_GAP_SHARE: Final = 0.3
"""Of the depth."""
_MAX_CHORD_TURN_RAD: Final = math.radians(35)
_MIN_CHORD_COUNT: Final = 4
_MIN_TURN_RAD, _MAX_TURN_RAD = math.radians(4), math.radians(13)
"""A larger result is mostly an occlusion. `MotionCheck` notices a larger turn."""
_CHORD_SIGMA_RAD: Final = math.radians(8)
_DEVIATION_FACTOR: Final = 4
"""These two exceed one chord's noise, since overlapping chords share their errors."""
_MIN_ATTITUDE_SIGMA_RAD: Final = math.radians(0.5)
_WINDOW_FRAME_COUNT: Final = 8
_MAX_PAIR_SCORE: Final = 3.5
_MIN_SCORE: Final = 11.0
"""In standard deviations, summed over the window's pairs of frames."""


class TurnCheck:
    def __init__(self) -> None:
        self._results: deque[list[tuple[float, float]]] = deque(maxlen=_WINDOW_FRAME_COUNT)
        """Of each frame: its score against each earlier frame, and the time of that frame."""

    def check_frame(
        self,
        grids: Floats,
        times_s: Sequence[float],
        image: tuple[Floats, Doubles, Doubles],
        attitude_sigma_rad: float,
    ) -> float | None:
        """If the yaw has stepped, return the time of a frame before that step.

        `grids` is (frame, row, column, 3): the surface points of the frames at `times_s`, relative
        to the camera. `image` holds the depths, the projection and the unprojection.
        """
        scores = _score_turns(grids, *image, max(attitude_sigma_rad, _MIN_ATTITUDE_SIGMA_RAD))
        self._results.append([r for r in zip(scores.tolist(), times_s, strict=True) if r[0]])
        for sign in (1, -1):
            pairs = [(abs(score), t) for r in self._results for score, t in r if sign * score > 0]
            if sum(min(score, _MAX_PAIR_SCORE) for score, _ in pairs) > _MIN_SCORE:
                return max(pairs)[1]
        return None

    def clear_results(self) -> None:
        self._results.clear()


@compile_kernel
def _measure_azimuth(points: Floats) -> float:
    """Return the azimuth of the chord of `points`, or NaN unless they are collinear in x and y."""
    x, y = points[-1, 0] - points[0, 0], points[-1, 1] - points[0, 1]
    for point in points[1:-1]:
        sag = (point[0] - points[0, 0]) * y - (point[1] - points[0, 1]) * x
        if not abs(sag) < _MAX_SAG * (x * x + y * y):
            return np.nan
    return math.atan2(y, x)


@compile_kernel
def _is_vertical(point: Floats, below: Floats) -> bool:
    lean_m = math.hypot(point[0] - below[0], point[1] - below[1])
    return bool(lean_m < _MAX_LEAN * abs(point[2] - below[2]))


@compile_kernel
def _find_seen_point(
    point: Floats, depth: Floats, projection: Doubles, unprojection: Doubles, seen: Floats
) -> None:
    """Set `seen` to the reading on the ray through `point` if that is near it, or else to NaN."""
    seen[:], (height, width) = np.nan, depth.shape
    u, v, depth_m = transform_vector(projection, (point[0], point[1], point[2]))
    if 0 < u < (width - 1) * depth_m and 0 < v < (height - 1) * depth_m:
        u, v = np.rint(u / depth_m), np.rint(v / depth_m)
        seen_m = depth[int(v), int(u)]
        if abs(seen_m - depth_m) < _MAX_GAP_SHARE * depth_m:
            for axis, value in enumerate(transform_vector(unprojection, (u, v, 1.0))):
                seen[axis] = value * seen_m


@compile_kernel
def _score_turns(
    grids: Floats, depth: Floats, projection: Doubles, unprojection: Doubles, sigma_rad: float
) -> Doubles:
    """Return the median turn of each grid's walls in standard deviations, or 0."""
    frame_count, size = grids.shape[:2]
    scores, turns = np.zeros(frame_count), np.empty(size * size)
    seen, seen_below = np.empty((size, 3), np.float32), np.empty(3, np.float32)
    for index, grid in enumerate(grids):
        count = 0
        for row in range(size - 1):
            for column in range(size):
                point, below = grid[row, column], grid[row + 1, column]
                if _is_vertical(point, below):
                    _find_seen_point(point, depth, projection, unprojection, seen[column])
                    _find_seen_point(below, depth, projection, unprojection, seen_below)
                # A row of pixels on a floor or a ceiling is collinear too.
                if not (_is_vertical(point, below) and _is_vertical(seen[column], seen_below)):
                    seen[column] = np.nan
            for start in range(size - _SPAN):
                stop = start + _SPAN + 1
                azimuth = _measure_azimuth(seen[start:stop])
                left, right = grid[row, start], grid[row, stop - 1]
                # From behind, the camera sees whatever hides the wall.
                is_upright = left[2] > grid[row + 1, start, 2]
                is_front = (left[0] * right[1] < left[1] * right[0]) == is_upright
                if is_front and not math.isnan(azimuth):
                    turn = azimuth - _measure_azimuth(grid[row, start:stop])
                    turns[count] = (turn + math.pi) % math.tau - math.pi
                    count += abs(turns[count]) < _MAX_CHORD_TURN_RAD
        if count < _MIN_CHORD_COUNT:
            continue
        median = np.median(turns[:count])
        if _MIN_TURN_RAD < abs(median) < _MAX_TURN_RAD:
            deviation = _DEVIATION_FACTOR * np.median(np.abs(turns[:count] - median))
            variance = 2 * sigma_rad**2 + (deviation**2 + _CHORD_SIGMA_RAD**2) / count
            scores[index] = median / math.sqrt(variance)
    return scores
