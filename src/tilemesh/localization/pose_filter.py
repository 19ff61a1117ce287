"""An extended Kalman filter over the odometry's error and the landmarks that correct it."""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.localization.planes import Doubles

YAW, YAW_RATE, JITTER, YAW_JITTER, FIRST_LANDMARK = 3, 4, 5, 8, 9
"""State indices after the position's correction. Jitter is the pose noise of the latest frame."""
STATE_SIZE: Final = 96
UPDATE_OPERATIONS: Final = 2 * STATE_SIZE**2 + 150 * STATE_SIZE

_YAW_WALK_RAD: Final = math.radians(0.01)
"""Per root second."""


@compile_kernel
def _add_state(covariance: Doubles, target: int, source: int, factor: float) -> None:
    """Propagate `state[target] += factor * state[source]`."""
    for index in range(STATE_SIZE):
        covariance[target, index] += factor * covariance[source, index]
    for index in range(STATE_SIZE):
        covariance[index, target] += factor * covariance[index, source]


@compile_kernel
def reset_state(state: Doubles, covariance: Doubles, target: int, variance: float) -> None:
    for index in range(STATE_SIZE):
        covariance[target, index] = covariance[index, target] = 0
    state[target], covariance[target, target] = 0, variance


@compile_kernel
def rotate_offset(offset: Doubles, yaw_rad: float) -> tuple[float, float, float]:
    cosine, sine = math.cos(yaw_rad), math.sin(yaw_rad)
    return cosine * offset[0] - sine * offset[1], sine * offset[0] + cosine * offset[1], offset[2]


@compile_kernel
def predict_state(
    state: Doubles,
    covariance: Doubles,
    step: Doubles,
    elapsed_s: float,
    drift_m: float,
    noise: tuple[float, float],
) -> None:
    """Advance by the odometry's displacement `step`. `drift_m` is per root second.

    `noise` is that of the next frame's position and attitude.
    """
    x, y, _ = rotate_offset(step, state[YAW])
    state[0] += x - step[0]
    state[1] += y - step[1]
    state[YAW] += state[YAW_RATE] * elapsed_s
    for target, source, factor in ((0, YAW, -y), (1, YAW, x), (YAW, YAW_RATE, elapsed_s)):
        _add_state(covariance, target, source, factor)
    covariance[YAW, YAW] += _YAW_WALK_RAD**2 * elapsed_s
    for axis in range(3):
        covariance[axis, axis] += drift_m**2 * elapsed_s
    for index in range(JITTER, FIRST_LANDMARK):
        sigma = noise[1] if index == YAW_JITTER else noise[0]
        reset_state(state, covariance, index, sigma**2)


@compile_kernel
def project_covariance(covariance: Doubles, jacobian: Doubles, gain: Doubles) -> float:
    """Set `gain` to the state's covariance with a measurement, and return the latter's variance."""
    gain[:] = 0
    for row in range(STATE_SIZE):
        if jacobian[row] != 0:
            for column in range(STATE_SIZE):
                gain[column] += jacobian[row] * covariance[row, column]
    variance = 0.0
    for row in range(STATE_SIZE):
        variance += jacobian[row] * gain[row]
    return variance


@compile_kernel
def update_state(
    state: Doubles,
    covariance: Doubles,
    jacobian: Doubles,
    residual: float,
    noise_variance: float,
    is_updated: NDArray[np.bool_],
) -> None:
    """Apply the measurement that `residual`, a function of the state, is zero.

    Only the states in the mask `is_updated` change, as in a Schmidt-Kalman filter.
    """
    gain = np.empty(STATE_SIZE)
    scale = 1 / math.sqrt(project_covariance(covariance, jacobian, gain) + noise_variance)
    for row in range(STATE_SIZE):
        gain[row] *= scale
    masked_gain = gain * is_updated
    for row in range(STATE_SIZE):
        state[row] -= masked_gain[row] * scale * residual
        factor, other_gain = gain[row], gain if is_updated[row] else masked_gain
        for column in range(STATE_SIZE):
            covariance[row, column] -= factor * other_gain[column]
