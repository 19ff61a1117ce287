"""A ray-cast colour and depth camera, 90 degrees wide with square pixels."""

import numpy as np
from numpy.typing import ArrayLike, NDArray

from tilemesh.protocol.hardware import SensorFrame
from tilemesh.scenario.schema import SensorSection
from tilemesh.world.raycast import RayCaster

Intrinsics = tuple[float, float, float, float]


def compute_intrinsics(section: SensorSection) -> Intrinsics:
    return section.width / 2, section.width / 2, (section.width - 1) / 2, (section.height - 1) / 2


def compute_pixel_rays(width: int, height: int, intrinsics: Intrinsics) -> NDArray[np.float32]:
    """Return (height * width, 3) camera-frame rays with z = 1, row by row."""
    fx, fy, cx, cy = intrinsics
    x, y = np.meshgrid((np.arange(width) - cx) / fx, (np.arange(height) - cy) / fy)
    return np.stack([x.ravel(), y.ravel(), np.ones(x.size)], axis=1).astype(np.float32)


def compute_ray_directions(section: SensorSection) -> NDArray[np.float32]:
    """Return (height * width, 3) camera-frame unit rays, row by row."""
    rays = compute_pixel_rays(section.width, section.height, compute_intrinsics(section))
    rays /= np.linalg.norm(rays, axis=1, keepdims=True)
    return rays


def unproject_frame(frame: SensorFrame) -> tuple[NDArray[np.float32], NDArray[np.uint8]]:
    """Return the world points (n, 3) and colours (n, 3) of the pixels that have a return."""
    height, width = frame.depth.shape
    depth = frame.depth.ravel()
    has_return = (depth > 0) & np.isfinite(depth)
    rays = compute_pixel_rays(width, height, frame.intrinsics)[has_return]
    points = (rays * depth[has_return, None]) @ frame.rotation.T + frame.position
    return points.astype(np.float32), frame.color.reshape(-1, 3)[has_return]


class Sensor:
    """Renders frames of one building from any pose."""

    def __init__(self, caster: RayCaster, section: SensorSection) -> None:
        self.section = section
        self.caster = caster
        self._intrinsics = compute_intrinsics(section)
        # With z = 1 rays, the distance to a hit is its depth along the optical axis.
        self._rays = compute_pixel_rays(section.width, section.height, self._intrinsics)
        self._max_depths = section.range_m / np.linalg.norm(self._rays, axis=1)
        # Face index -1, a miss, selects the black last row.
        self._colors = np.concatenate([caster.building.face_colors, np.zeros((1, 3), np.uint8)])

    def render_frame(
        self, position: ArrayLike, rotation: ArrayLike, random: np.random.Generator | None = None
    ) -> SensorFrame:
        """Return the frame at the true pose; `random` adds depth noise and position noise."""
        section = self.section
        position = np.array(position, dtype=np.float64)
        rotation = np.asarray(rotation, dtype=np.float64)
        directions = self._rays @ rotation.T.astype(np.float32)
        depth, face_indices = self.caster.cast(position, directions, self._max_depths)
        if random is not None:
            noise = random.standard_normal(len(depth), dtype=np.float32)
            depth *= np.maximum(1 + section.depth_noise * noise, 0.01)
            position += random.normal(0, section.pose_noise_m, 3)
        return SensorFrame(
            depth=depth.reshape(section.height, section.width),
            color=self._colors.take(face_indices, axis=0).reshape(section.height, section.width, 3),
            position=position,
            rotation=rotation,
            intrinsics=self._intrinsics,
            range_m=section.range_m,
        )
