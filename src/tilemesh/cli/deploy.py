"""`tilemesh plan`, `node` and `collect`: one mission across several hosts."""

import time
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from tilemesh.cli.arguments import (
    OutputDirectory,
    Overrides,
    ScenarioSource,
    Seed,
    Speed,
    Viewer,
    ViewerHost,
    ViewerPort,
)
from tilemesh.protocol.mission import get_tablet_name
from tilemesh.scenario.loader import load_scenario


def plan_hosts(
    source: ScenarioSource,
    hosts_path: Annotated[
        Path,
        typer.Option(
            "--hosts", metavar="FILE", help="One host per line: ADDRESS[:BASE_PORT] [BIND_ADDRESS]."
        ),
    ],
    output_directory: OutputDirectory,
    seed: Seed = None,
    overrides: Overrides = None,
    speed: Speed = 1.0,
    start_in_s: Annotated[
        int,
        typer.Option("--start-in", min=0, help="Seconds until launch, to start the hosts in."),
    ] = 120,
) -> None:
    """Write each node's config and initialized disk, for one host or many."""
    scenario = load_scenario(source, overrides or (), seed)
    from tilemesh.evaluation.extensions import check_extensions
    from tilemesh.runtime.deployment.deployment import plan_deployment
    from tilemesh.runtime.deployment.host_assignment import list_host_warnings
    from tilemesh.runtime.deployment.hosts_file import list_address_warnings, read_hosts
    from tilemesh.runtime.options import RunOptions
    from tilemesh.runtime.run_directory import RunDirectory
    from tilemesh.world.inspection.memory import check_memory
    from tilemesh.world.world import build_world

    check_extensions(scenario)
    hosts = read_hosts(hosts_path, scenario.swarm.drones + 1)
    directory = RunDirectory(output_directory)
    directory.check_unused()
    world = build_world(scenario)
    check_memory(world)
    config = plan_deployment(world, hosts, directory.path, start_in_s, RunOptions(speed=speed))
    for warning in (*list_address_warnings(hosts), *list_host_warnings(directory.read_plan())):
        typer.echo(f"warning: {warning}", err=True)
    start = time.strftime("%Y-%m-%d %H:%M:%S %Z", time.localtime(config.start_unix_s))
    if scenario.building.kind == "site":
        typer.echo(
            f"The mission starts at {start}. Copy {output_directory} to each drone, and call "
            "tilemesh.hardware.run_node there with the drone's name from nodes/ and its devices."
        )
        return
    typer.echo(f"The mission starts at {start}. Copy {output_directory} to each host, and run:")
    for index, host in enumerate(hosts):
        typer.echo(
            f"  {host.address} ({config.node_hosts.count(index)} nodes): "
            f"tilemesh node --config {output_directory / 'configs' / f'host-{index}.json'}"
        )


def run_planned_nodes(
    config_path: Annotated[
        Path,
        typer.Option("--config", metavar="FILE", help="A file in configs/: one node or one host."),
    ],
    viewer: Viewer = True,
    viewer_host: ViewerHost = "127.0.0.1",
    viewer_port: ViewerPort = 0,
) -> None:
    """Run one planned node, or all of one host's, until the mission ends. Repeat it to restart."""
    from tilemesh.cli.compilation import report_compilation
    from tilemesh.evaluation.earlier_recordings import build_stored_world
    from tilemesh.evaluation.flown_world import restore_mesh_keys
    from tilemesh.evaluation.precompilation import compile_in_background
    from tilemesh.runtime.deployment.deployment import read_config, run_config
    from tilemesh.runtime.mission import Mission
    from tilemesh.runtime.options import RunOptions, TabletHook
    from tilemesh.runtime.processes.warm_up import warm_kernels
    from tilemesh.viewer.endpoint import create_endpoint
    from tilemesh.viewer.marker_exchange import start_marker_exchange
    from tilemesh.viewer.server import create_viewer_hook

    config, directory = read_config(config_path)
    tablet_hook: TabletHook = start_marker_exchange
    if viewer:
        endpoints = {
            get_tablet_name(number): create_endpoint(
                viewer_host, viewer_port, directory.path, number
            )
            for number, tablet_id in enumerate(directory.read_plan().tablet_ids)
            if tablet_id in config.node_ids
        }
        tablet_hook = create_viewer_hook(endpoints)
        for name, endpoint in endpoints.items():
            typer.echo(f"{name.capitalize()}: {endpoint.url}")
    with report_compilation():
        with compile_in_background():
            scenario = restore_mesh_keys(directory.read_scenario(), config.building_digest)
            has_digest = config.building_digest is not None
            world = build_stored_world(scenario, directory.read_plan(), has_digest)
        warm_kernels(Mission(world, directory.read_plan(), directory.path, RunOptions()))
    mission_s = (time.time() - config.start_unix_s) * config.speed
    typer.echo(f"Starting {len(config.node_ids)} nodes at mission time {mission_s:.0f} s")
    record = run_config(config_path, world, RunOptions(tablet_hook=tablet_hook))
    typer.echo(f"Ended at {record.end_s:.0f} s; nodes stalled for {record.mean_stall_share:.2%}")
    for problem in (*record.violations, *record.invalid_reasons):
        typer.echo(problem, err=True)
    raise typer.Exit(0 if record.valid and not record.violations else 1)


def collect_hosts(
    source_paths: Annotated[
        list[Path],
        typer.Argument(metavar="HOST_DIR...", help="Each host's copy of the planned directory."),
    ],
    output_directory: OutputDirectory,
) -> None:
    """Merge the hosts' directories into one run directory, and score and audit it."""
    from tilemesh import api
    from tilemesh.cli.display import print_summary
    from tilemesh.cli.evaluate import audit_promises
    from tilemesh.runtime.deployment.collection import collect_run
    from tilemesh.runtime.run_directory import RunDirectory
    from tilemesh.viewer.marker_collection import collect_markers

    collect_run(source_paths, output_directory, partial(collect_markers, source_paths))
    if RunDirectory(output_directory).read_scenario().building.kind == "site":
        audit_promises(output_directory)  # Exits. A site has no truth to score against.
    raise typer.Exit(print_summary(api.evaluate_mission(output_directory)))
