"""Writes a small recording in the TUM RGB-D layout, rendered from a generated building."""

import numpy as np
from PIL import Image
from scipy.spatial.transform import Rotation

from tilemesh.graphics.pinhole import compute_rotation
from tilemesh.scenario.schema import BuildingSection, SensorSection
from tilemesh.world.parking.generator import generate_parking
from tilemesh.world.sensor.camera import Sensor

SCENARIO_TEXT = """
duration_s = 30
drain_s = 20

[building]
kind = "recording"
path = "."
intrinsics = [48, 48, 47.5, 35.5]

[swarm]
drones = 6

[sensor]
width = 32
height = 24

[model]
tile_m = 2
"""
BUILDING = generate_parking(BuildingSection(floors=1, width_m=12, depth_m=12), seed=1)


def write_recording(directory, frame_count=20):
    """Write the recording and its scenario file, and return that file's path."""
    sensor = Sensor(BUILDING, SensorSection(width=96, height=72, range_m=13))
    lines = {name: ["# a comment"] for name in ("rgb", "depth", "groundtruth")}
    for name in ("rgb", "depth"):
        (directory / name).mkdir()
    for index in range(frame_count):
        t = 1305031453.0 + index / 2
        position, rotation = (6, 2 + index / 10, 1.5), compute_rotation(index / 8, -0.2)
        frame = sensor.render_frame(position, rotation)
        depth = np.rint(np.nan_to_num(frame.depth, posinf=0) * 5000).astype(np.uint16)
        Image.fromarray(depth).save(directory / "depth" / f"{index}.png")
        Image.fromarray(frame.color).save(directory / "rgb" / f"{index}.png")
        pose = [*position, *Rotation.from_matrix(rotation).as_quat()]
        lines["depth"].append(f"{t:.6f} depth/{index}.png")
        lines["rgb"].append(f"{t + 0.011:.6f} rgb/{index}.png")
        lines["groundtruth"].append(f"{t - 0.003:.4f} " + " ".join(f"{x:.6f}" for x in pose))
        lines["groundtruth"].append(f"{t + 0.015:.4f} 99 99 99 0 0 0 1")
    for name, content in lines.items():
        (directory / f"{name}.txt").write_text("\n".join(content) + "\n")
    (directory / "scenario.toml").write_text(SCENARIO_TEXT)
    return directory / "scenario.toml"
