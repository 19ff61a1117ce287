"""Accuracy on a recording's held-out frames: the swarm beside Open3D's TSDF fusion.

    pip install ".[benchmark]"
    python benchmarks/recording.py desk.toml --output runs/desk-benchmark

The swarm flies as real processes, and its map is what the tablet received. Open3D fuses the same
frames on one machine, with no radio: as the scouts got them, and at full resolution.
"""

import math
import subprocess
import sys
from collections.abc import Iterable
from dataclasses import replace
from pathlib import Path
from typing import Annotated

import numpy as np
import open3d
import trimesh
import typer

from tilemesh.evaluation.scoring.ground_truth import GroundTruth
from tilemesh.evaluation.scoring.scorer import MapUpdate, Scorer
from tilemesh.model.surface.extraction import Surface
from tilemesh.protocol.geometry import TILE_CELLS
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.raycast import RayCaster
from tilemesh.world.sensor.camera import unproject_frame
from tilemesh.world.world import World, build_world

TRUNCATION_VOXELS = 3
HEADER = """\
| Map | Precision | Recall | F-score at 0.10 m | Colour PSNR | Pixels hit | Median depth error |
|---|---|---|---|---|---|---|"""


def run_swarm(scenario_path: Path, options: list[str], output_directory: Path) -> Surface:
    command = [str(Path(sys.executable).with_name("tilemesh"))]
    map_path = output_directory / "map.ply"
    for arguments in (
        ["run", scenario_path, "--output", output_directory, "--no-viewer", *options],
        ["export", output_directory, "--output", map_path],
    ):
        subprocess.run([*command, *arguments], check=True, stdout=sys.stderr)
    mesh = trimesh.load_mesh(map_path, process=False)
    return create_surface(mesh.vertices, mesh.faces, mesh.visual.vertex_colors[:, :3])


def fuse_frames(world: World, frames: Iterable[SensorFrame], voxel_m: float) -> Surface:
    """Fuse into a dense cube, since ScalableTSDFVolume of Open3D 0.20.0 extracts no surface."""
    minimum, maximum = np.array(world.building.bounds)
    resolution = math.ceil((maximum - minimum).max() / voxel_m)
    integration = open3d.pipelines.integration
    volume = integration.UniformTSDFVolume(
        resolution * voxel_m,
        resolution,
        TRUNCATION_VOXELS * voxel_m,
        integration.TSDFVolumeColorType.RGB8,
        minimum,
    )
    for frame in frames:
        height, width = frame.depth.shape
        image = open3d.geometry.RGBDImage.create_from_color_and_depth(
            open3d.geometry.Image(frame.color.copy()),
            open3d.geometry.Image(np.nan_to_num(frame.depth, posinf=0)),
            depth_scale=1,
            depth_trunc=frame.range_m,
            convert_rgb_to_intensity=False,
        )
        pose = np.eye(4)
        pose[:3, :3], pose[:3, 3] = frame.rotation, frame.position
        camera = open3d.camera.PinholeCameraIntrinsic(width, height, *frame.intrinsics)
        volume.integrate(image, camera, np.linalg.inv(pose))
    mesh = volume.extract_triangle_mesh()
    return create_surface(mesh.vertices, mesh.triangles, np.asarray(mesh.vertex_colors) * 255)


def create_surface(vertices, faces, colors) -> Surface:
    return Surface(
        vertices=np.array(vertices, np.float32),
        faces=np.array(faces, np.int32),
        colors=np.rint(colors).astype(np.uint8),
    )


def measure_depth_errors(world: World, surface: Surface) -> np.ndarray:
    """Return the error along each held-out pixel's ray in metres; inf where it misses the map."""
    caster = RayCaster(replace(world.building, vertices=surface.vertices, faces=surface.faces))
    errors = []
    for frame in world.held_out_frames:
        offsets = unproject_frame(frame)[0] - frame.position
        fractions, _ = caster.cast(frame.position, offsets)
        errors.append(np.abs(fractions - 1) * np.linalg.norm(offsets, axis=1))
    return np.concatenate(errors)


def format_scores(name: str, surface: Surface, truth: GroundTruth) -> str:
    scorer = Scorer(truth.world, truth)
    scorer.add_update(MapUpdate(0, 0, surface, np.zeros(TILE_CELLS, np.uint8)))
    scores = scorer.finish(truth.world.scenario.duration_s)
    errors_m = measure_depth_errors(truth.world, surface)
    is_hit = np.isfinite(errors_m)
    return (
        f"| {name} | {scores.precision_min:.3f} | {scores.recall_min:.3f} "
        f"| {scores.f_score_10cm:.3f} | {scores.color_psnr_db:.1f} dB "
        f"| {is_hit.mean():.1%} | {np.median(errors_m[is_hit]) * 100:.1f} cm |"
    )


def main(
    scenario_path: Path,
    output_directory: Annotated[Path, typer.Option("--output")],
    overrides: Annotated[list[str] | None, typer.Option("--set")] = None,
) -> None:
    world = build_world(load_scenario(scenario_path, overrides or ()))
    if world.recording is None:
        raise typer.BadParameter('the scenario needs building.kind = "recording"')
    options = [f"--set={override}" for override in overrides or ()]
    surfaces = {"Tilemesh": run_swarm(scenario_path, options, output_directory)}
    scout_frames = [
        world.render_frame(node_id, index)
        for node_id in world.recording.scout_frames
        for index in range(len(world.get_frame_times(node_id)))
    ]
    for voxel_m in world.grid.cell_m / np.array([1, 2, 4]):
        surfaces[f"Open3D, {voxel_m * 100:.1f} cm voxels"] = fuse_frames(
            world, scout_frames, voxel_m
        )
    full_frames = (frame for run in world.recording.scout_frames.values() for frame in run)
    surfaces["The same, full-resolution frames"] = fuse_frames(world, full_frames, voxel_m)
    truth = GroundTruth(world)
    print(HEADER)
    for name, surface in surfaces.items():
        print(format_scores(name, surface, truth))


if __name__ == "__main__":
    typer.run(main)
