"""Estimates the pose's correction, given that most buildings have exactly straight walls.

The filter gives each heading's gradient a wide prior, so that it follows any bend. That leaves the
yaw uncertain in a straight building. The estimate is therefore a mixture of the filter and of a
copy whose gradients are zero. A wall that later proves bent leaves no error in the filter.
"""

import math
from typing import Final

from tilemesh.kernels import compile_kernel
from tilemesh.localization.landmarks import FIRST_PLANE, GRADIENT_SIGMA_RAD_M, HEADING
from tilemesh.localization.planes import Doubles
from tilemesh.localization.pose_filter import FIRST_LANDMARK, YAW_RATE
from tilemesh.model.kernel import Records

OPERATIONS: Final = 20_000
_STRAIGHT_ODDS: Final = 0.01
"""Low, since a gentle bend is more common than the wide prior of the gradient implies."""
_MIN_VARIANCE: Final = 1e-5**2


@compile_kernel
def _observe_zero(state: Doubles, covariance: Doubles, index: int) -> float:
    """Condition on a gradient state of zero, and return the Savage-Dickey density ratio."""
    gain, residual = covariance[index].copy(), state[index]
    variance = gain[index] + _MIN_VARIANCE
    for row in range(len(state)):
        state[row] -= gain[row] * residual / variance
        for column in range(len(state)):
            covariance[row, column] -= gain[row] * gain[column] / variance
    return GRADIENT_SIGMA_RAD_M / math.sqrt(variance) * math.exp(-(residual**2) / variance / 2)


@compile_kernel
def estimate_correction(
    state: Doubles, covariance: Doubles, landmarks: Records
) -> tuple[Doubles, float, float]:
    """Return the correction (x, y, z, yaw), its squared error and the straight copy's weight."""
    straight_state, odds = state[:FIRST_PLANE].copy(), _STRAIGHT_ODDS
    straight_covariance = covariance[:FIRST_PLANE, :FIRST_PLANE].copy()
    for heading in range(FIRST_LANDMARK, FIRST_PLANE, 3):
        if landmarks[heading]["kind"] == HEADING:
            for index in (heading + 1, heading + 2):
                odds *= _observe_zero(straight_state, straight_covariance, index)
    weight, correction, square_error_m2 = odds / (1 + odds), state[:YAW_RATE].copy(), 0.0
    for index in range(YAW_RATE):
        difference = straight_state[index] - state[index]
        correction[index] += weight * difference
        if index < 3:
            square_error_m2 += weight * straight_covariance[index, index]
            square_error_m2 += (1 - weight) * (covariance[index, index] + weight * difference**2)
    return correction, square_error_m2, weight
