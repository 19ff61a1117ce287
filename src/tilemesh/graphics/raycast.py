"""First-hit ray queries against a mesh, on Embree."""

from typing import Final

import numpy as np
from embreex.mesh_construction import TriangleMesh
from embreex.rtcore_scene import EmbreeScene
from numpy.typing import ArrayLike, NDArray

_MAX_DISTANCE_M: Final = 1e30


class MeshRayCaster:
    """Hits both sides of every face. A forked child may use a caster that its parent built."""

    def __init__(self, vertices: NDArray[np.float32], faces: NDArray[np.int32]) -> None:
        self._scene = EmbreeScene()
        if len(faces):
            TriangleMesh(
                scene=self._scene,
                vertices=np.ascontiguousarray(vertices, dtype=np.float32),
                indices=np.ascontiguousarray(faces, dtype=np.int32),
            )
        # The first query builds the hierarchy on worker threads, which a fork does not copy.
        self.cast((0, 0, 0), (0, 0, 1))

    def cast(
        self, origins: ArrayLike, directions: ArrayLike, max_distance: ArrayLike = _MAX_DISTANCE_M
    ) -> tuple[NDArray[np.float32], NDArray[np.int32]]:
        """Return each ray's distance and face index, or inf and -1 if it hits nothing.

        `origins` and `directions` have shape (ray_count, 3) or (3,). Distances, `max_distance`
        (a scalar or one per ray) included, are in units of each direction's length.
        """
        origins, directions = np.broadcast_arrays(
            np.atleast_2d(np.asarray(origins, dtype=np.float32)),
            np.atleast_2d(np.asarray(directions, dtype=np.float32)),
        )
        distances = np.empty(len(origins), dtype=np.float32)
        np.minimum(max_distance, _MAX_DISTANCE_M, out=distances)
        result = self._scene.run(origins, directions, dists=distances, output=True)
        distances, face_indices = result["tfar"], result["primID"]
        distances[face_indices < 0] = np.inf
        return distances, face_indices
