"""`tilemesh mujoco`: a swarm with real flight dynamics, on the adapters."""

from typing import Final

import typer

from tilemesh.cli.arguments import (
    INTERRUPTED_EXIT_CODE,
    OutputDirectory,
    Overrides,
    ScenarioSource,
    Seed,
    Viewer,
    ViewerHost,
    ViewerPort,
)
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.loader import load_scenario
from tilemesh.scenario.schema import Scenario

_MAX_DRONE_COUNT: Final = 100
"""Each is a DDS participant, of which a domain has 120 on one computer."""
_IGNORED_KEYS: Final = {
    "building": ("textures",),
    "sensor": ("outliers", "attitude_noise_deg", "yaw_drift_deg_min", "pose_drift_m", "thermal"),
    "radio": ("burst_frames", "duplicate", "reorder", "shadowing_m", "model", "shared_channel"),
}


def fly_in_mujoco(
    source: ScenarioSource,
    output_directory: OutputDirectory,
    seed: Seed = None,
    overrides: Overrides = None,
    viewer: Viewer = True,
    viewer_host: ViewerHost = "127.0.0.1",
    viewer_port: ViewerPort = 0,
) -> None:
    """Fly a mission in MuJoCo in real time, over MAVLink, ROS 2 topics and UDP, and score it."""
    scenario = load_scenario(source, overrides or (), seed)
    _check_scenario(scenario)
    from tilemesh.scenario.extras import require_extra

    require_extra("mujoco", "`tilemesh mujoco`")
    from tilemesh import api
    from tilemesh.adapters.node import load_adapter_kernels
    from tilemesh.cli.compilation import report_compilation
    from tilemesh.cli.display import print_summary
    from tilemesh.evaluation.extensions import check_extensions
    from tilemesh.evaluation.precompilation import compile_in_background
    from tilemesh.runtime.run_directory import RunDirectory
    from tilemesh.viewer.warm_up import PAGE_TASKS
    from tilemesh.world.world import build_world

    check_extensions(scenario)
    RunDirectory(output_directory).check_unused()
    with report_compilation():
        with compile_in_background(*PAGE_TASKS if viewer else ()):
            world = build_world(scenario)
        load_adapter_kernels(world.create_mission_plan(b""))
    from tilemesh.mujoco_swarm.mission import fly_swarm

    options = ["--host", viewer_host, "--port", str(viewer_port)] if viewer else ["--no-viewer"]
    typer.echo(f"Starting {scenario.swarm.drones} drones")
    try:
        fly_swarm(world, output_directory, options, typer.echo)
    except KeyboardInterrupt:
        raise typer.Exit(INTERRUPTED_EXIT_CODE) from None
    raise typer.Exit(print_summary(api.evaluate_mission(output_directory)))


def _check_scenario(scenario: Scenario) -> None:
    swarm = scenario.swarm
    requirements = {
        'building.kind = "parking" or "mesh"': scenario.building.kind in ("parking", "mesh"),
        'swarm.navigation = "explore"': swarm.is_exploring,
        "swarm.hotspot_drones = 0": not swarm.requested_hotspot_count,
        f"swarm.drones of at most {_MAX_DRONE_COUNT}": swarm.drones <= _MAX_DRONE_COUNT,
        "faults = []": not scenario.faults,
        "sorties = []": not scenario.sorties,
        "no swarm.radio_time_s": swarm.radio_time_s is None,
    }
    if missing := [text for text, is_met in requirements.items() if not is_met]:
        raise ScenarioError(f"`tilemesh mujoco` needs {', and '.join(missing)}")
    ignored_keys = [
        f"{section}.{key}"
        for section, keys in _IGNORED_KEYS.items()
        for key in keys
        if getattr(getattr(scenario, section), key) != getattr(getattr(Scenario(), section), key)
    ]
    if ignored_keys:
        typer.echo(f"warning: MuJoCo and UDP do not model {', '.join(ignored_keys)}", err=True)
