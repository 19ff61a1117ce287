"""The true geometry of a site. Node code has no access to it."""

import hashlib
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from tilemesh.protocol.geometry import Vector
from tilemesh.world.textures.texture import Decals, Target, Texture


@dataclass(frozen=True)
class SlabHole:
    """An axis-aligned opening in the slab at height `z`."""

    minimum_xy: tuple[float, float]
    maximum_xy: tuple[float, float]
    z: float


@dataclass(frozen=True)
class Building:
    """A triangle mesh in metres with z up. It need not be watertight or consistently wound."""

    vertices: NDArray[np.float32]
    """(vertex_count, 3)"""
    faces: NDArray[np.int32]
    """(face_count, 3)"""
    face_colors: NDArray[np.uint8]
    """(face_count, 3) RGB. With a `texture`, the colour varies around these."""
    bounds: tuple[Vector, Vector]
    """Minimum and maximum corner of the volume to map."""
    floor_levels_m: tuple[float, ...]
    """The z coordinate of each floor's lower boundary plane, ascending."""
    entrance: Vector
    """A point in free space, where the tablet stands and the drones launch."""
    generated: bool = False
    extra_entrances: tuple[Vector, ...] = ()
    holes: tuple[SlabHole, ...] = ()
    """Generated buildings only."""
    landings: tuple[Vector, ...] = ()
    """Free points above stairwell landings, in the order in which hotspots use them."""
    notes: tuple[str, ...] = ()
    """What the loader inferred or could not find, as sentences for the user."""
    warnings: tuple[str, ...] = ()
    """What the loader left out or may have got wrong, as sentences for the user."""
    frame_conflict_share: float = 0.0
    """Of a recording: the share of surface on which views of the same place conflict."""
    site_offset: Vector = (0.0, 0.0, 0.0)
    """Added to any of these coordinates, it gives those of a georeferenced input."""
    site_rotation: Vector = (0.0, 0.0, 0.0)
    """A rotation vector. Applied after `site_offset`, it gives the axes of a recording's poses."""
    texture: Texture | None = None
    decals: Decals | None = None
    heat_decals: Decals | None = None
    """With `sensor.thermal`, the figures and the decoys; see `textures.heat`."""
    figures: tuple[Vector, ...] = ()
    """The centres of the painted human figures."""
    targets: tuple[Target, ...] = ()
    """As at the launch: a collapse can remove or bury the surface of some."""

    @property
    def entrances(self) -> tuple[Vector, ...]:
        return self.entrance, *self.extra_entrances

    def compute_digest(self) -> str | None:
        """Identify the content of a mesh or a recording. The scenario identifies any other."""
        if self.generated:
            return None
        digest = hashlib.blake2s(digest_size=16)
        for array in (self.vertices, self.faces, self.face_colors):
            digest.update(array.tobytes())
        return digest.hexdigest()
