"""CPU time per 64 x 48 frame of the rasterizing sensor and of ray casting, as faces multiply.

python benchmarks/sensor_rendering.py
"""

import time
from dataclasses import replace

import numpy as np
import trimesh

from tilemesh.graphics.pinhole import compute_rotation
from tilemesh.scenario.schema import BuildingSection, SensorSection
from tilemesh.world.building import Building
from tilemesh.world.parking.generator import generate_parking
from tilemesh.world.raycast import RayCaster
from tilemesh.world.sensor.camera import Sensor, compute_ray_directions

FRAME_COUNT = 2000


def measure_frame_ms(render, poses) -> float:
    render(*poses[0])
    start_s = time.process_time()
    for pose in poses:
        render(*pose)
    return (time.process_time() - start_s) / len(poses) * 1000


def print_row(building: Building) -> None:
    section, random = SensorSection(), np.random.default_rng(0)
    sensor, caster = Sensor(building, section), RayCaster(building)
    rays = compute_ray_directions(section)
    poses = [
        (random.uniform(*building.bounds), compute_rotation(random.uniform(0, 2 * np.pi)))
        for _ in range(FRAME_COUNT)
    ]
    times_ms = [
        measure_frame_ms(render, poses)
        for render in (
            sensor.render_frame,
            lambda position, rotation: sensor.render_frame(position, rotation, random),
            lambda position, rotation: caster.cast(position, rays @ rotation.T, section.range_m),
        )
    ]
    suffix = ", textured" if building.texture else ""
    print(f"| {len(building.faces):,}{suffix} |", *(f"{value:.2f} ms |" for value in times_ms))


def main() -> None:
    building = generate_parking(BuildingSection(), seed=1)
    print("| Faces | Sensor | Sensor with noise | Ray casting alone |\n|---|---|---|---|")
    print_row(generate_parking(BuildingSection(textures=True), seed=1))
    print_row(building)
    for _ in range(3):
        vertices, faces = trimesh.remesh.subdivide(building.vertices, building.faces)
        colors = np.zeros((len(faces), 3), np.uint8)
        building = replace(building, vertices=vertices, faces=faces, face_colors=colors)
        print_row(building)


if __name__ == "__main__":
    main()
