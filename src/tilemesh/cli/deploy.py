"""`tilemesh plan`, `node` and `collect`: one mission across several hosts."""

import re
import time
from enum import StrEnum
from functools import partial
from pathlib import Path
from typing import Annotated, NoReturn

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
from tilemesh.cli.signals import exit_on_signals
from tilemesh.protocol.mission import get_tablet_name
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.loader import load_scenario


class _LaunchChoice(StrEnum):
    NEW = "new"
    RESUME = "resume"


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
    from tilemesh.runtime.deployment.node_config import list_addresses
    from tilemesh.runtime.options import RunOptions
    from tilemesh.runtime.run_directory import RunDirectory
    from tilemesh.world.inspection.memory import check_memory
    from tilemesh.world.world import build_world

    check_extensions(scenario)
    hosts = read_hosts(hosts_path, scenario.swarm.drones + len(scenario.all_tablets))
    directory = RunDirectory(output_directory)
    directory.check_unused()
    world = build_world(scenario)
    check_memory(world)
    config = plan_deployment(world, hosts, directory.path, start_in_s, RunOptions(speed=speed))
    plan = directory.read_plan()
    for warning in (*list_address_warnings(hosts), *list_host_warnings(plan)):
        typer.echo(f"warning: {warning}", err=True)
    if plan.radio_time_s and len(plan.tablet_ids) == 1:
        typer.echo(
            "warning: once the radios stop, the tablet's disk has the only copy of the map and the "
            "markers; add a second tablet with [[tablets]]",
            err=True,
        )
    start = time.strftime("%Y-%m-%d %H:%M:%S %Z", time.localtime(config.start_unix_s))
    if scenario.building.kind == "site":
        typer.echo(
            f"Copy {output_directory} to each drone and tablet, and start the tablet last, with "
            f"`tilemesh node --config {output_directory / 'configs' / 'NAME.json'} --devices FILE` "
            "or with tilemesh.hardware.run_node. The tablet's start is the launch."
        )
        for name, (address, port) in zip(
            plan.list_names(plan.node_ids), list_addresses(config), strict=True
        ):
            typer.echo(f"  {name}: UDP {address}:{port}")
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
    devices_path: Annotated[
        Path | None,
        typer.Option("--devices", metavar="FILE", help="Use the real devices of this TOML file."),
    ] = None,
    launch: Annotated[
        _LaunchChoice | None,
        typer.Option(help="For a tablet with --devices that finds the records of a flight."),
    ] = None,
    viewer: Viewer = True,
    viewer_host: ViewerHost = "127.0.0.1",
    viewer_port: ViewerPort = 0,
) -> None:
    """Run one planned node, or all of one host's, until the mission ends. Repeat it to restart."""
    if devices_path is not None:
        page_address = (viewer_host, viewer_port) if viewer else None
        _run_on_devices(config_path, devices_path, launch, page_address)
    if launch is not None:
        raise ScenarioError("--launch needs --devices; simulated nodes fly the planned launch")
    from tilemesh.cli.compilation import report_compilation
    from tilemesh.evaluation.earlier_recordings import build_stored_world
    from tilemesh.evaluation.flown_world import restore_mesh_keys
    from tilemesh.evaluation.precompilation import compile_in_background
    from tilemesh.runtime.deployment.deployment import read_config, run_config
    from tilemesh.runtime.mission import Mission
    from tilemesh.runtime.options import RunOptions, TabletHook
    from tilemesh.runtime.processes.warm_up import warm_kernels
    from tilemesh.viewer.annotation_thread import start_annotation_thread
    from tilemesh.viewer.endpoint import create_endpoint
    from tilemesh.viewer.server import create_viewer_hook
    from tilemesh.viewer.warm_up import PAGE_TASKS

    config, directory = read_config(config_path)
    tablet_hook: TabletHook = start_annotation_thread
    if viewer:
        endpoints = {
            get_tablet_name(number): create_endpoint(
                viewer_host, viewer_port, directory.path, number
            )
            for number, tablet_id in enumerate(directory.read_current_plan().tablet_ids)
            if tablet_id in config.node_ids
        }
        tablet_hook = create_viewer_hook(endpoints)
        for name, endpoint in endpoints.items():
            typer.echo(f"{name.capitalize()}: {endpoint.url}")
    with report_compilation():
        with compile_in_background(*PAGE_TASKS if viewer else ()):
            scenario = restore_mesh_keys(directory.read_scenario(), config.building_digest)
            has_digest = config.building_digest is not None
            world = build_stored_world(scenario, directory.read_plan(), has_digest)
        first_plan = directory.read_plan().list_sorties()[0]
        warm_kernels(Mission(world, first_plan, directory.path, RunOptions()))
    mission_s = (time.time() - config.start_unix_s) * config.speed
    typer.echo(f"Starting {len(config.node_ids)} nodes at mission time {mission_s:.0f} s")
    record = run_config(config_path, world, RunOptions(tablet_hook=tablet_hook))
    typer.echo(f"Ended at {record.end_s:.0f} s; nodes stalled for {record.mean_stall_share:.2%}")
    for problem in (*record.violations, *record.invalid_reasons):
        typer.echo(problem, err=True)
    raise typer.Exit(0 if record.valid and not record.violations else 1)


def _run_on_devices(
    config_path: Path,
    devices_path: Path,
    launch: _LaunchChoice | None,
    page_address: tuple[str, int] | None,
) -> NoReturn:
    from tilemesh.adapters.node import AdapterNode
    from tilemesh.cli.compilation import report_compilation
    from tilemesh.hardware import LaunchError, create_endpoint

    node, endpoint = AdapterNode(config_path, devices_path), None
    if launch is not None and node.tablet_number is None:
        raise ScenarioError(f"--launch is for a tablet, and {config_path} is that of {node.name}")
    if page_address and node.tablet_number is not None:
        endpoint = create_endpoint(*page_address, node.directory.path, node.tablet_number)
        typer.echo(f"{node.name.capitalize()}: {endpoint.url}")
    try:
        with exit_on_signals(), report_compilation():
            failure = node.run(endpoint, None if launch is None else launch.value, typer.echo)
    except LaunchError as error:
        raise ScenarioError(re.sub(r'launch="(\w+)"', r"--launch \1", str(error))) from error
    raise typer.Exit(1 if failure else 0)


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
