"""Least squares with three unknowns. `sums` is (3, 4): the information matrix and vector."""

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.localization.planes import Doubles


@compile_kernel
def solve_system(matrix: Doubles, columns: Doubles) -> Doubles:
    """Solve 3 x 3 equations by Cramer's rule."""
    solution = np.zeros(columns.shape)
    determinant = 0.0
    for i in range(3):
        for j in range(3):
            i1, i2, j1, j2 = (i + 1) % 3, (i + 2) % 3, (j + 1) % 3, (j + 2) % 3
            cofactor = matrix[i1, j1] * matrix[i2, j2] - matrix[i1, j2] * matrix[i2, j1]
            determinant += matrix[i, j] * cofactor / 3
            for column in range(columns.shape[1]):
                solution[j, column] += cofactor * columns[i, column]
    for i in range(3):
        for column in range(columns.shape[1]):
            solution[i, column] /= determinant
    return solution


@compile_kernel
def add_equation(sums: Doubles, row: tuple[float, float, float, float], weight: float) -> None:
    """Add three coefficients and their right-hand side to the normal equations `sums`."""
    for i in range(3):
        for j in range(4):
            sums[i, j] += weight * row[i] * row[j]
