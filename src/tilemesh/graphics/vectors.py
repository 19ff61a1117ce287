"""Compiled arithmetic on 3-tuples of float64, which Numba keeps in registers."""

from typing import Any

from numpy.typing import NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.protocol.geometry import Vector


@compile_kernel(inline=True)
def get_row(array: NDArray[Any], index: int) -> Vector:
    return 1.0 * array[index, 0], 1.0 * array[index, 1], 1.0 * array[index, 2]


@compile_kernel(inline=True)
def subtract(a: Vector, b: Vector) -> Vector:
    return a[0] - b[0], a[1] - b[1], a[2] - b[2]


@compile_kernel(inline=True)
def multiply(a: Vector, factor: float) -> Vector:
    return factor * a[0], factor * a[1], factor * a[2]


@compile_kernel(inline=True)
def dot(a: Vector, b: Vector) -> float:
    return a[0] * b[0] + a[1] * b[1] + a[2] * b[2]


@compile_kernel(inline=True)
def cross(a: Vector, b: Vector) -> Vector:
    return a[1] * b[2] - a[2] * b[1], a[2] * b[0] - a[0] * b[2], a[0] * b[1] - a[1] * b[0]
