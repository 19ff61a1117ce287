"""A hash for kernels that need repeatable random numbers."""

import numpy as np

from tilemesh.kernels.compiler import compile_kernel


@compile_kernel
def mix_bits(value: np.uint64) -> np.uint64:
    """Return the SplitMix64 output for the state `value`."""
    value += np.uint64(0x9E3779B97F4A7C15)
    value = (value ^ (value >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ (value >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return value ^ (value >> np.uint64(31))
