"""Tests the up axis that the image rows suggest, for a camera that hardly turns.

Such poses equal those of a rolled or downward camera in a world with another axis up. Three clues
tell them apart: a storey has a usual headroom, the floor is near, and the camera holds its height.
"""

from typing import Final, NamedTuple

import numpy as np
from scipy.spatial.transform import Rotation

from tilemesh.world.arrays import FloatArray
from tilemesh.world.coordinates import ROTATIONS_TO_Z_UP
from tilemesh.world.recording.frames import RecordedFrames
from tilemesh.world.recording.survey import sample_surface
from tilemesh.world.room_heights import MAX_ROOM_HEIGHT_M, MIN_ROOM_HEIGHT_M

USUAL_AXES: Final = ("z", "y", "-y")
"""Of robots, of phones, and of visual SLAM."""

_MIN_FACING_COSINE: Final = 0.9
_MIN_FACING_SHARE: Final = 0.005
"""Of the surface samples: the least that shows a floor, a ceiling or a wall."""
_SURFACE_QUANTILE: Final = 0.75
"""Of the distances to the surfaces that face one way. Furniture is nearer than floors and walls."""
_MIN_HEADROOM_M: Final = 1.95
_MAX_CAMERA_HEIGHT_M: Final = 2.3
_MIN_SWAY_M: Final = 0.15
_MIN_SWAY_RATIO: Final = 2.0
_MAX_STRAFE_M: Final = 1.0
"""Along the axis about which a camera pitches. More travel may be a climb while it pans."""
_MIN_DOWNWARD_COSINE: Final = 0.7


class _Reading(NamedTuple):
    """The surroundings if one direction is up. A distance to an unseen surface is NaN."""

    camera_height_m: float
    headroom_m: float
    visible_height_m: float
    climb_m: float
    """The range of the camera's positions."""

    def rate_headroom(self) -> int:
        """Return 1 for that of an ordinary storey, -1 for any other, and 0 if it is unknown."""
        if _MIN_HEADROOM_M <= self.headroom_m <= MAX_ROOM_HEIGHT_M:
            return 1
        return -int(self.headroom_m < _MIN_HEADROOM_M or self.visible_height_m > MAX_ROOM_HEIGHT_M)

    def has_near_floor(self) -> bool:
        return self.camera_height_m <= _MAX_CAMERA_HEIGHT_M

    def is_steadier(self, other: "_Reading") -> bool:
        return other.climb_m > max(_MIN_SWAY_M, _MIN_SWAY_RATIO * self.climb_m)


class Surroundings:
    def __init__(self, frames: RecordedFrames, up_axis: str, vertical: FloatArray | None) -> None:
        """`vertical` is given if the world is the first camera's frame, which has no usual axes."""
        self._up_axis, self._has_usual_axes = up_axis, vertical is None
        self._directions = {axis: rotation[2] for axis, rotation in ROTATIONS_TO_Z_UP.items()}
        if vertical is not None:
            tilt = Rotation.align_vectors(vertical, self._directions[up_axis])[0].as_matrix()
            self._directions = {axis: tilt @ item for axis, item in self._directions.items()}
        points, self._normals, origins = sample_surface(frames)
        self._offsets_m, self._positions = points - origins, frames.positions
        self._view = frames.rotations[:, :, 2].mean(axis=0)
        self._upright = self._measure_reading(up_axis)

    def excludes_rival(self, name: str, is_turn_axis: bool, is_tilting: bool) -> bool:
        """Return whether neither direction of the axis `name` is a plausible up direction.

        With `is_turn_axis`, the camera pitches unless that axis is up. With `is_tilting`, it
        pitches or rolls if that axis is up.
        """
        axes = name, f"-{name}"
        return all(self._excludes_direction(axis, is_turn_axis, is_tilting) for axis in axes)

    def _excludes_direction(self, axis: str, is_turn_axis: bool, is_tilting: bool) -> bool:
        upright, rival = self._upright, self._measure_reading(axis)
        is_preferred = self._up_axis == "z" or not self._has_usual_axes
        is_unusual = self._has_usual_axes and axis not in USUAL_AXES
        if is_unusual and self._up_axis == "z":
            return True
        rating, rival_rating = upright.rate_headroom(), rival.rate_headroom()
        by_headroom = (rating == 1 and rival_rating == -1) - (
            rival_rating == 1 and (rating == -1 or (rating == 0 and not is_preferred))
        )
        by_floor = upright.has_near_floor() - rival.has_near_floor()
        by_climb = upright.is_steadier(rival) - rival.is_steadier(upright)
        clues = by_headroom, by_floor, by_climb
        has_level_flight = self._up_axis == "z" and by_floor == by_climb == 1
        may_pitch = (
            self._has_usual_axes and sum(clues) > 0 and (by_headroom > 0 or has_level_flight)
        )
        if is_turn_axis and (axis == "z" or not may_pitch or rival.climb_m > _MAX_STRAFE_M):
            return False
        if is_unusual:
            return sum(clues) >= 0 or (
                self._up_axis in USUAL_AXES and by_floor >= 0 and rating >= 0
            )
        looks_down = self._view @ self._directions[axis] < -_MIN_DOWNWARD_COSINE
        if looks_down and self._may_look_down(axis, is_preferred):
            return False
        if axis == "z" and self._has_usual_axes:
            return min(clues) >= 0 and sum(clues) + is_tilting > 0
        if sum(clues) == 0:
            is_low = upright.headroom_m < MIN_ROOM_HEIGHT_M and rival_rating == 1
            return (is_preferred or is_tilting) and (by_floor > 0 or not (any(clues) or is_low))
        return sum(clues) > 0

    def _may_look_down(self, axis: str, is_preferred: bool) -> bool:
        """A camera that looks down a shaft sees what an upright one sees in a corridor."""
        if not self._upright.has_near_floor():
            return bool(np.isfinite(self._measure_reading(axis).camera_height_m))
        lateral_axis = next(name for name in "xyz" if name not in (axis[-1], self._up_axis[-1]))
        lateral = self._measure_reading(lateral_axis)
        is_level = self._upright.climb_m < _MIN_SWAY_M or self._upright.is_steadier(lateral)
        is_retreating = (self._positions[-1] - self._positions[0]) @ self._view < -_MIN_SWAY_M
        if is_preferred:
            return is_retreating and not is_level
        return self._up_axis != "y" or is_retreating or not is_level

    def _measure_reading(self, axis: str) -> _Reading:
        up = self._directions[axis]
        cosines = self._normals @ up
        is_facing = np.abs(cosines) > _MIN_FACING_COSINE
        if not self._has_usual_axes and is_facing.mean() > _MIN_FACING_SHARE:
            # The first camera was not quite parallel to the walls.
            up = np.median(self._normals[is_facing] * np.sign(cosines[is_facing, None]), axis=0)
            up /= np.linalg.norm(up)
        below_m, above_m = self._measure_distance(up), self._measure_distance(-up)
        heights_m = np.append(self._offsets_m @ up, 0)
        return _Reading(
            below_m,
            below_m + above_m,
            float(np.ptp(np.quantile(heights_m, [0.01, 0.99]))),
            float(np.ptp(self._positions @ up)),
        )

    def _measure_distance(self, normal: FloatArray) -> float:
        is_facing = self._normals @ normal > _MIN_FACING_COSINE
        if is_facing.sum() <= _MIN_FACING_SHARE * len(is_facing):
            return np.nan
        distances_m = -(self._offsets_m[is_facing] * self._normals[is_facing]).sum(axis=1)
        return float(np.quantile(distances_m, _SURFACE_QUANTILE))
