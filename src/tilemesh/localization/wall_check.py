"""Finds a step of the odometry's horizontal position or yaw, from walls that two frames both see.

For every recent frame, a likelihood ratio tests whether the frames since then are displaced against
those before it. The unknowns are x, y and yaw. See journal/localization/decisions/pose-steps.md.
"""

import math
from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.localization.normal_equations import add_equation, solve_system
from tilemesh.localization.planes import MAX_PIXEL_COUNT, Doubles, compute_projections
from tilemesh.localization.surfels import CELL_COUNT, FRAME_DTYPE, extract_surfels, pair_surfels
from tilemesh.model.kernel import ChargeOperations, Records
from tilemesh.protocol.hardware import SensorFrame

_FRAME_COUNT: Final = 16
"""A scanning scout sees each direction about four times in these."""
_INLIER_SIGMA_M: Final = 0.08
_SURFEL_SIGMA_M: Final = 0.08
"""Far above one surfel's noise, so that no few wrong pairs raise an alarm."""
_MIN_AXIS_SHARE: Final = 0.02
_ITERATION_COUNT: Final = 3
_STEP_INFORMATION: Final = np.diag(np.array([0.5, 0.5, math.radians(5)]) ** -2.0)
"""The inverse covariance of the steps to find."""
_SHARED_SIGMAS: Final = np.array([0.03, 0.03, math.radians(0.3)])
"""The error that all pairs across a step share."""
_MEAN_PAIR_AGE_S: Final = 4.0
_MIN_SCORE: Final = 30.0
"""In the units of chi-square, with three degrees of freedom."""
_REFUTING_SIGMAS: Final = 3.5
_PIXEL_OPERATIONS, _SURFEL_OPERATIONS, _FRAME_OPERATIONS = 25, 120, 1_500


class WallCheck:
    def __init__(self, charge_operations: ChargeOperations) -> None:
        self._charge_operations = charge_operations
        self._frames = np.zeros(_FRAME_COUNT, FRAME_DTYPE)
        """Oldest first."""
        self._times_s = np.zeros(_FRAME_COUNT)
        self._sums = np.zeros((_FRAME_COUNT, 3, 4))
        """The information matrix and vector of a step after each frame, about its camera."""
        self.nbytes = self._frames.nbytes + self._times_s.nbytes + self._sums.nbytes

    def clear_frames(self) -> None:
        self._frames["depths"], self._sums[:] = 0, 0

    def refutes_jump(self, trusted_s: float, offset: Doubles) -> bool:
        """Return whether the walls show no jump by `offset` after the frame at `trusted_s`."""
        indices = np.flatnonzero(self._times_s == trusted_s)
        if len(indices) == 0:
            return False
        sums = _add_noise(self._sums[indices[-1]], *np.square(_SHARED_SIGMAS[1:]))
        covariance = np.linalg.inv(sums[:, :3] + _STEP_INFORMATION)[:2]
        direction = offset / (offset @ offset)
        weights = direction @ covariance
        share, variance = weights @ sums[:, 3], weights[:2] @ direction
        return bool(share + _REFUTING_SIGMAS * math.sqrt(variance) < 1)

    def check_frame(
        self, now: float, frame: SensorFrame, noise: tuple[float, float], drift_m: float
    ) -> float | None:
        """If the pose has stepped, return the time of the last frame before that step.

        `noise` is that of one frame's position and attitude, and `drift_m` is per root second.
        """
        frames, times_s, sums = self._frames, self._times_s, self._sums
        frames[:-1], times_s[:-1], sums[:-1] = frames[1:], times_s[1:], sums[1:]
        times_s[-1], sums[-1] = now, 0
        step = math.ceil(math.sqrt(frame.depth.size / MAX_PIXEL_COUNT))
        depth = np.array(frame.depth[::step, ::step], np.float32, order="C")
        frames[-1]["camera"] = frame.position
        extract_surfels(depth, compute_projections(frame, step)[0], frames)
        index, score, surfel_count = _score_steps(frames, sums, noise, drift_m)
        self._charge_operations(
            _PIXEL_OPERATIONS * depth.size
            + _SURFEL_OPERATIONS * surfel_count
            + _FRAME_OPERATIONS * _FRAME_COUNT
        )
        if score < _MIN_SCORE:
            return None
        frames["depths"][:-1], sums[:] = 0, 0
        return float(times_s[index])


@compile_kernel
def _estimate_step(sums: Doubles) -> tuple[float, float, float]:
    matrix = sums.copy()
    for axis in range(3):
        matrix[axis, axis] += _STEP_INFORMATION[axis, axis]
    solution = solve_system(matrix, sums)
    return solution[0, 3], solution[1, 3], solution[2, 3]


@compile_kernel
def _sum_inliers(rows: Doubles) -> Doubles:
    """Return the normal equations of `rows`, reweighted against outliers."""
    sums, x, y, yaw = np.zeros((3, 4)), 0.0, 0.0, 0.0
    for iteration in range(_ITERATION_COUNT + 1):
        if iteration:
            x, y, yaw = _estimate_step(sums)
        sums[:] = 0
        for row in rows:
            residual = (row[3] - row[0] * x - row[1] * y - row[2] * yaw) / _INLIER_SIGMA_M
            weight = 1 / (1 + residual**2) if iteration else 1.0
            add_equation(sums, (row[0], row[1], row[2], row[3]), weight / _SURFEL_SIGMA_M**2)
    _remove_weak_axis(sums)
    return sums


@compile_kernel
def _remove_weak_axis(sums: Doubles) -> None:
    """Marginalize the translation along parallel walls, which only noise in the normals fixes."""
    azimuth = math.atan2(2 * sums[0, 1], sums[0, 0] - sums[1, 1]) / 2
    x, y, row = -math.sin(azimuth), math.cos(azimuth), np.empty(4)
    for index in range(4):
        row[index] = x * sums[0, index] + y * sums[1, index]
    information = x * row[0] + y * row[1]
    if 1e-6 < information < _MIN_AXIS_SHARE * (sums[0, 0] + sums[1, 1]):
        add_equation(sums, (row[0], row[1], row[2], row[3]), -1 / information)


@compile_kernel
def _add_noise(sums: Doubles, position_variance: float, yaw_variance: float) -> Doubles:
    """Return the normal equations `sums` after an error that all their measurements share."""
    matrix = np.eye(3)
    for i, j in np.ndindex(3, 3):
        matrix[i, j] += sums[i, j] * (yaw_variance if j == 2 else position_variance)
    return solve_system(matrix, sums)


@compile_kernel
def _add_moved_sums(total: Doubles, sums: Doubles, pivot: Doubles, total_pivot: Doubles) -> None:
    """Add to `total` the equations `sums`, whose yaw is about another pivot."""
    moved = sums.copy()
    x, y = total_pivot[1] - pivot[1], pivot[0] - total_pivot[0]
    for index in range(4):
        moved[2, index] += x * moved[0, index] + y * moved[1, index]
    for index in range(3):
        moved[index, 2] += x * moved[index, 0] + y * moved[index, 1]
    for i, j in np.ndindex(3, 4):
        total[i, j] += moved[i, j]


@compile_kernel
def _score_steps(
    frames: Records, sums: Doubles, noise: tuple[float, float], drift_m: float
) -> tuple[int, float, int]:
    """Add the last frame to `sums`. Return the best step's index and score, and the pair count."""
    latest, rows = frames[-1], np.empty((2 * CELL_COUNT, 4))
    earlier_sums, best, best_score, pair_count = np.zeros((3, 4)), 0, 0.0, 0
    for index, frame in enumerate(frames[:-1]):
        camera = frame["camera"]
        count = pair_surfels(latest, frame, 1, camera, rows, 0)
        count = pair_surfels(frame, latest, -1, camera, rows, count)
        if count:
            pair_sums = _add_noise(_sum_inliers(rows[:count]), noise[0] ** 2, noise[1] ** 2)
            _add_moved_sums(earlier_sums, pair_sums, camera, latest["camera"])
        pair_count += count
        if pair_count:
            frame_sums = _add_noise(earlier_sums, noise[0] ** 2, noise[1] ** 2)
            _add_moved_sums(sums[index], frame_sums, latest["camera"], camera)
            variances = (
                _SHARED_SIGMAS[0] ** 2 + drift_m**2 * _MEAN_PAIR_AGE_S,
                _SHARED_SIGMAS[2] ** 2,
            )
            step_sums = _add_noise(sums[index], *variances)
            x, y, yaw = _estimate_step(step_sums)
            score = x * step_sums[0, 3] + y * step_sums[1, 3] + yaw * step_sums[2, 3]
            if score > best_score:
                best, best_score = index, score
    return best, best_score, pair_count
