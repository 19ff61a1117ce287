"""The Adam optimizer, with a learning rate that falls linearly to zero."""

import numpy as np

from tilemesh.model.kernel import Floats


class Adam:
    def __init__(self, parameters: Floats, learning_rate: float, step_count: int) -> None:
        self._parameters = parameters
        self._learning_rate = learning_rate
        self._step_count = step_count
        self._step = 0
        self._first_moment = np.zeros_like(parameters)
        self._second_moment = np.zeros_like(parameters)

    def take_step(self, gradients: Floats) -> None:
        """Update the parameters in place."""
        self._step += 1
        self._first_moment += 0.1 * (gradients - self._first_moment)
        self._second_moment += max(0.002, 1 / self._step) * (gradients**2 - self._second_moment)
        rate = self._learning_rate * (1 - self._step / self._step_count)
        self._parameters -= rate * self._first_moment / (np.sqrt(self._second_moment) + 1e-6)
