"""Seeded flights of upright, rolled and downward cameras through furnished spaces."""

import numpy as np
from scipy.spatial.transform import Rotation

from testbed.world.mesh_corpus import create_furniture
from testbed.world.mesh_sites import create_boxes
from testbed.world.recording.captures import INTRINSICS, OPTICAL_AXES, render_capture
from tilemesh.graphics.pinhole import compute_pixel_rays
from tilemesh.graphics.raycast import MeshRayCaster

# Ranges of the length, the width and the height.
SPACES = {
    "corridor": ((10, 20), (1.4, 3), (2.2, 3.2)),
    "room": ((7, 10), (3, 7), (2.2, 3.4)),
    "hall": ((15, 30), (8, 20), (5, 10)),
    "aisle": ((15, 30), (2, 4), (5, 10)),
    "shaft": ((2, 5), (2, 5), (8, 15)),
}
MOUNTS = {"upright": (0, 0), "rolled": (0, 90), "downward": (90, 0)}
"""Pitch and roll."""
MOTIONS = {"straight": (4, 2), "pitching": (4, 15), "panning": (25, 3), "turning": (150, 5)}
"""The amplitudes of the yaw and the pitch."""


def render_flight(space, mount, motion, seed):
    """Return a capture with z up and a heading that is a multiple of 90 degrees."""
    random = np.random.default_rng([seed, *(space + mount + motion).encode()])
    size, t = np.array([random.uniform(*item) for item in SPACES[space]]), np.linspace(0, 1, 24)

    def create_wave(amplitude):
        return amplitude * np.sin(random.uniform(5, 12) * t + random.uniform(0, 7))

    bob_m = random.uniform(0.01, 0.06) if random.random() < 0.7 else random.uniform(0.1, 0.3)
    y = size[1] * random.uniform(0.35, 0.65) + create_wave(random.uniform(0.03, 0.35))
    if space == "shaft":
        x = size[0] / 2 + create_wave(random.uniform(0.03, 0.35))
        z = (1.5 + 4 * t)[:: random.choice([-1, 1])]
    else:
        x, z = 1 + 4 * t, random.uniform(0.9, 1.7) + create_wave(bob_m)
    pitch_deg, roll_deg = MOUNTS[mount]
    pitch_deg += random.choice([0, 0, 15]) * (-1 if pitch_deg else 1)
    yaws_deg = create_wave(MOTIONS[motion][0]) + random.choice([0, 0, 0, 90])
    angles_deg = yaws_deg, pitch_deg + create_wave(MOTIONS[motion][1])
    rolls_deg = roll_deg * random.choice([-1, 1]) + create_wave(2)
    bodies = Rotation.from_euler("ZYX", np.column_stack([*angles_deg, rolls_deg]), degrees=True)
    room = np.array([(0, 0, 0), size])
    capture = render_capture(np.column_stack([x, y, z]), bodies * OPTICAL_AXES, room)
    if space in ("room", "hall"):
        boxes = create_furniture(random, room[0, :2], size[:2], 0)
        mesh = create_boxes(
            *(b for b in boxes if b[4] < y.min() - 0.3 or b[1] > y.max() + 0.3), room
        )
        caster = MeshRayCaster(mesh.vertices, mesh.faces)
        rays = compute_pixel_rays(80, 60, INTRINSICS)
        for index, rotation in enumerate(capture.rotations.as_matrix()):
            depths_m = caster.cast(capture.positions[index], rays @ rotation.T)[0]
            capture.depths_m[index] = depths_m.reshape(60, 80)
    capture.depths_m *= random.normal(1, 0.003, capture.depths_m.shape) * (capture.depths_m < 12)
    return capture.transform_world(Rotation.from_euler("z", np.pi / 2 * random.integers(4)))
