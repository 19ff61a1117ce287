"""Each radio's next event time, in a tournament tree that finds the earliest in log time.

The second half of the array has the times by node id. Each earlier item from index 1 on is the
minimum of the two at twice its index.
"""

import math

import numpy as np

from tilemesh.kernels import compile_inner_kernel
from tilemesh.world.arrays import FloatArray


def create_wake_times(node_count: int) -> FloatArray:
    return np.full(2 << node_count.bit_length(), math.inf)


@compile_inner_kernel
def get_wake_time(wakes_s: FloatArray, node: int) -> float:
    return float(wakes_s[len(wakes_s) // 2 + node])


@compile_inner_kernel
def set_wake_time(wakes_s: FloatArray, node: int, time_s: float) -> None:
    index = len(wakes_s) // 2 + node
    while index and wakes_s[index] != time_s:
        wakes_s[index] = time_s
        time_s = min(time_s, wakes_s[index ^ 1])
        index //= 2


@compile_inner_kernel
def find_earliest_node(wakes_s: FloatArray) -> int:
    """Of equal times, the lowest node id wins."""
    index, leaf_count = 1, len(wakes_s) // 2
    while index < leaf_count:
        index = 2 * index + (wakes_s[2 * index + 1] < wakes_s[2 * index])
    return index - leaf_count
