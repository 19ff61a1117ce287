"""Converts the coordinates of a user's input to world coordinates: metres, z up, near zero."""

from typing import Final, Literal

import numpy as np

from tilemesh.world.arrays import FloatArray

Axis = Literal["x", "y", "z", "-x", "-y", "-z"]

ROTATIONS_TO_Z_UP: Final = {
    "x": np.array([[0, -1, 0], [0, 0, -1], [1, 0, 0]]),
    "y": np.array([[1, 0, 0], [0, 0, -1], [0, 1, 0]]),
    "z": np.eye(3),
    "-x": np.array([[0, 1, 0], [0, 0, -1], [-1, 0, 0]]),
    "-y": np.array([[1, 0, 0], [0, 0, 1], [0, -1, 0]]),
    "-z": np.array([[1, 0, 0], [0, -1, 0], [0, 0, -1]]),
}
_MAX_COORDINATE_M: Final = 10_000
"""Single precision resolves 1 mm up to here."""


def find_site_offset(point: FloatArray) -> FloatArray:
    """Return the whole kilometres to subtract from a site around `point`; zero for most input."""
    return np.where(np.abs(point) > _MAX_COORDINATE_M, np.round(point, -3), 0.0)


def describe_site_offset(offset: FloatArray) -> tuple[str, ...]:
    """Return the notes about `offset`, which are none if it is zero."""
    note = (
        f"the site is far from the origin: positions are relative to {offset.tolist()}, "
        "except in LAS exports"
    )
    return (note,) if offset.any() else ()
