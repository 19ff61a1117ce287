"""Depth and colour from MuJoCo's ray caster, which needs neither a GPU nor OpenGL."""

import threading
from typing import Final

import mujoco
import numpy as np
from numpy.typing import NDArray

from tilemesh.mujoco_swarm.airframes import weld_triangles
from tilemesh.world.building import Building

_MAX_COLOR_COUNT: Final = 64
_CELL_COUNT: Final = 500
"""A ray visits every face along it, also behind its first hit, except in geoms beyond its range."""


class Renderer:
    """A ray names only the geom that it hit, so a geom has one colour. Threads may share this."""

    def __init__(self, building: Building) -> None:
        spec, colors = mujoco.MjSpec(), []
        triangles = building.vertices[building.faces]
        size_m = np.ptp(building.vertices, axis=0).clip(min=1)
        cells = triangles.mean(axis=1) // (size_m.prod() / _CELL_COUNT) ** (1 / 3)
        keys = np.column_stack([_group_colors(building.face_colors), cells])
        labels = np.unique(keys, axis=0, return_inverse=True)[1].ravel()
        for label in np.unique(labels):
            vertices, faces = weld_triangles(triangles[labels == label])
            if len(faces):
                mesh = spec.add_mesh(
                    name=f"part-{label}",
                    uservert=np.vstack([vertices, vertices[:1]]).ravel(),  # It needs four.
                    userface=faces.ravel(),
                    inertia=mujoco.mjtMeshInertia.mjMESH_INERTIA_SHELL,
                )
                kind = mujoco.mjtGeom.mjGEOM_MESH
                spec.worldbody.add_geom(type=kind, meshname=mesh.name, contype=0, conaffinity=0)
                colors.append(building.face_colors[labels == label].mean(axis=0))
        self._colors = np.array([*colors, (0, 0, 0)]).round().astype(np.uint8)
        self._model, self._local = spec.compile(), threading.local()

    def cast_rays(
        self, origin: NDArray[np.float64], directions: NDArray[np.float64], range_m: float
    ) -> tuple[NDArray[np.float64], NDArray[np.uint8]]:
        """Return the distance along each unit direction, inf beyond `range_m`, and its colour."""
        if not hasattr(self._local, "data"):
            self._local.data = mujoco.MjData(self._model)
            mujoco.mj_forward(self._model, self._local.data)
        count = len(directions)
        geoms, distances_m = np.empty(count, np.int32), np.empty(count)
        arguments = origin, directions.ravel(), None, True, -1, geoms, distances_m, None, count
        mujoco.mj_multiRay(self._model, self._local.data, *arguments, range_m)
        is_hit = (distances_m >= 0) & (distances_m <= range_m)
        return np.where(is_hit, distances_m, np.inf), self._colors[np.where(is_hit, geoms, -1)]


def _group_colors(colors: NDArray[np.uint8]) -> NDArray[np.int64]:
    """Return a label for each face, at the finest quantization within `_MAX_COLOR_COUNT`."""
    for step in (8, 12, 16, 24, 32, 48, 64):
        groups, labels = np.unique(colors // step, axis=0, return_inverse=True)
        if len(groups) <= _MAX_COLOR_COUNT:
            break
    return labels.ravel()
