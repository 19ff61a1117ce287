"""Small scenes of rectangles in one tile, and random tile content."""

import numpy as np

from tilemesh.graphics.pinhole import compute_rotation
from tilemesh.model.field import site_codes
from tilemesh.model.field.layout import CELL_COUNT, ROW_COUNT, SITE_COUNT
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.protocol.geometry import CELL_OCCUPIED, TileGrid
from tilemesh.protocol.messages import Quality
from tilemesh.scenario.schema import SensorSection
from tilemesh.world.building import Building
from tilemesh.world.sensor.camera import Sensor

GRID = TileGrid((0, 0, 0), (1, 1, 1))
COLOR = (200, 90, 40)


def create_floor(z, x_range=(0, 4), slope=0.0):
    return [(x, y, z + slope * x) for x in x_range for y in (0, 4)]


def create_wall(x):
    return [(x, y, z) for y in (0, 4) for z in (0, 3)]


def render_frames(
    rectangles,
    positions,
    seed=0,
    scale=1.0,
    frame_count=8,
    size=(64, 48),
    pose_noise_m=0.02,
    pitches=(-0.9, 0.3),
    **sensor_options,
):
    """Return noisy frames from a full turn at each position, pitched down and up in turn."""
    vertices = scale * np.array(rectangles, np.float32).reshape(-1, 3)
    faces = (np.arange(0, len(vertices), 4)[:, None, None] + [[0, 1, 3], [0, 3, 2]]).reshape(-1, 3)
    colors = np.tile(np.array(COLOR, np.uint8), (len(faces), 1))
    bounds = (0, 0, 0), (4, 4, 3)
    building = Building(vertices, faces.astype(np.int32), colors, bounds, (0,), (1, 1, 1))
    sensor = Sensor(
        building,
        SensorSection(
            width=size[0], height=size[1], pose_noise_m=pose_noise_m * scale, **sensor_options
        ),
    )
    random = np.random.default_rng(seed)
    return [
        sensor.render_frame(scale * np.array(position), compute_rotation(yaw, pitch), random)
        for position in positions
        for yaw in np.linspace(0, 2 * np.pi, frame_count, endpoint=False) + random.random()
        for pitch in pitches
    ]


def collect_samples(frames, grid=GRID, base=None):
    store = SampleStore(grid, keep_redundant=True)
    if base is not None:
        store.record_view(0, base)
    for frame in frames:
        store.add_frame(frame)
    return store.take_samples(0)


def apply_frames(model, state, frames, base=None, keep_redundant=False, grid=GRID, retracts=False):
    base = base or model.build_view(state, Quality.GEOMETRY)
    samples = collect_samples(frames, grid, base if retracts else None)
    payload = model.fit_delta(samples, base, keep_redundant).payload
    return model.merge_delta(state, base, payload) if payload else state


def measure_triangles(model, state, quality=Quality.GEOMETRY, grid=GRID):
    """Return the centres and the area vectors of a state's triangles."""
    surface = model.extract_surface(grid, 0, model.build_view(state, quality))
    corners = surface.vertices[surface.faces]
    area_vectors = np.cross(corners[:, 1] - corners[:, 0], corners[:, 2] - corners[:, 0]) / 2
    return corners.mean(axis=1), area_vectors


def create_random_codes(random, kind, site_count):
    """Return valid, incompressible content."""
    codes = np.zeros((ROW_COUNT, site_codes.COLUMN_COUNT), np.int8)
    sites = random.choice(SITE_COUNT, site_count, replace=False)
    rows = random.integers(
        site_codes.CODE_MINIMUMS, site_codes.CODE_MAXIMUMS + 1, (site_count, codes.shape[1])
    )
    rows[:, site_codes.MASK] = random.integers(1, 16, site_count)
    rows[:, site_codes.DETAIL : site_codes.COLOR] *= rows[:, :1] >> np.arange(4) & 1
    codes[sites] = rows * (site_codes.QUANTIZER_STEPS[kind] > 0)
    cells = random.integers(0, 3, CELL_COUNT).astype(np.uint8)
    cells[sites % CELL_COUNT] = CELL_OCCUPIED
    return site_codes.SiteCodes.from_dense(codes, cells)
