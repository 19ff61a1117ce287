"""Reports of people, and frames of warm objects in a plain room."""

import numpy as np

from tilemesh.graphics.pinhole import compute_pixel_rays, compute_rotation
from tilemesh.model.findings.detector import PersonDetector
from tilemesh.model.findings.reports import PersonReport
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.hardware import SensorFrame

ROOM_GRID = TileGrid((-4, -4, -0.2), (4, 2, 1))
THERMAL_OVERRIDES = (
    "building.textures=true",
    "sensor.thermal=true",
    "sensor.width=64",
    "sensor.height=48",
)
_INTRINSICS = 32.0, 32.0, 31.5, 23.5
_RANGE_M = 6.0


def create_report(x_m, y_m, z_m=0.15, observed_s=10, drone=5, confidence_percent=80):
    position_cm = tuple(round(100 * value) for value in (x_m, y_m, z_m))
    return PersonReport(observed_s, drone, position_cm, 0, confidence_percent, 3, 31, 50)


def render_room(boxes, x_m, ambient_c=17.0, seed=0):
    """Return a frame along +x, from 1.5 m above a grey floor at z = 0.

    Each of `boxes` has its minimum and maximum corners, degrees Celsius and RGB.
    """
    random = np.random.default_rng([seed, round(100 * x_m) + 1000])
    position, rotation = np.array([x_m, 0, 1.5]), compute_rotation(0)
    rays = compute_pixel_rays(64, 48, _INTRINSICS) @ rotation.T
    depth, temperatures_c = np.full(len(rays), np.inf), np.full(len(rays), np.nan)
    colors = np.zeros((len(rays), 3))
    for low, high, temperature_c, color in [((-9, -9, -1), (20, 9, 0), ambient_c, 110), *boxes]:
        limits = (np.array([low, high])[:, None] - position) / rays
        near, far = limits.min(axis=0).max(axis=1), limits.max(axis=0).min(axis=1)
        is_hit = (near > 0) & (near < np.minimum(far, depth))
        is_hit &= near * np.linalg.norm(rays, axis=1) < _RANGE_M
        depth[is_hit], temperatures_c[is_hit], colors[is_hit] = near[is_hit], temperature_c, color
    depth *= random.normal(1, 0.01, len(rays))
    thermal = temperatures_c.reshape(24, 2, 32, 2).mean(axis=(1, 3)) + random.normal(
        0, 0.5, (24, 32)
    )
    color = colors.reshape(48, 64, 3).astype(np.uint8)
    depth, thermal = depth.reshape(48, 64).astype(np.float32), thermal.astype(np.float32)
    return SensorFrame(depth, color, position, rotation, _INTRINSICS, _RANGE_M, thermal)


def approach_boxes(boxes, convert_frame=lambda frame: frame, **options):
    """Fly from x = -2 to 1.5 m. Return the reports, and the searched cells by tile."""
    detector, reports, searched_cells = PersonDetector(ROOM_GRID, 5), [], {}
    for index in range(8):
        frame = convert_frame(render_room(boxes, index / 2 - 2, **options))
        for tile, cells in detector.add_frame(index / 2, frame).items():
            searched_cells[tile] = searched_cells.get(tile, 0) | cells
        reports += detector.pop_reports(index / 2, 0.0)
    return [*reports, *detector.pop_reports(10.0, 0.0)], searched_cells


def sample_solid_person(seed):
    """Return a posture, the person's y at x = 4, the boxes of a room with rubble, and its °C."""
    random = np.random.default_rng(seed)
    y, z, height_m = (
        random.uniform(-1.5, 1.5),
        random.choice([0, 0, 0.4]),
        random.uniform(0.18, 0.3),
    )
    postures = {
        "across": [(3.75, -0.85, 4.25, 0, height_m), (3.8, 0, 4.2, 0.85, 0.7 * height_m)],
        "along": [(3.2, -0.25, 4, 0.25, height_m), (4, -0.2, 4.9, 0.2, 0.7 * height_m)],
        "sitting": [(3.9, -0.25, 4.2, 0.25, 0.85), (3.2, -0.2, 3.9, 0.2, 0.18)],
        "standing": [(3.85, -0.25, 4.15, 0.25, 1.7)],
    }
    posture, body_c = list(postures)[seed % len(postures)], random.uniform(27, 34)
    boxes = [
        ((x0, y + y0, z), (x1, y + y1, z + top_m), body_c, random.integers(30, 200, 3))
        for x0, y0, x1, y1, top_m in postures[posture]
    ]
    debris = [((3, y - 1.3, 0), (5.2, y + 1.3, z))] if z else []
    if random.random() < 0.4:
        debris.append(((random.uniform(4.3, 4.9), -4, 0), (5.5, 4, 3)))
    for _ in range(random.integers(7)):
        center, radii = (
            random.uniform((3.1, y - 1.5), (5.3, y + 1.5)),
            random.uniform(0.15, 0.35, 2),
        )
        debris.append(((*(center - radii), 0), (*(center + radii), z + random.uniform(0.1, 0.5))))
    boxes += [(*corners, random.uniform(13, 23), random.integers(90, 170)) for corners in debris]
    return posture, y, boxes, random.uniform(13, 22)
