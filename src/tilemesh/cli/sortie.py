"""`tilemesh sortie`: a later sortie of a planned mission."""

from pathlib import Path
from typing import Annotated

import typer

from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import MAX_DRONE_COUNT, SortieSection


def add_sortie(
    path: Annotated[
        Path, typer.Argument(metavar="DIR", help="The planned directory of a stopped tablet.")
    ],
    output_path: Annotated[
        Path | None,
        typer.Option("--output", metavar="DIR", help="A new directory, for the sortie's drones."),
    ] = None,
    drone_count: Annotated[
        int | None,
        typer.Option("--drones", min=1, max=MAX_DRONE_COUNT, help="Default: as the first sortie."),
    ] = None,
    replica_count: Annotated[
        int | None, typer.Option("--replicas", min=0, help="Default: a fifth of the drones.")
    ] = None,
    entrance: Annotated[int, typer.Option(min=0, help="Where the drones launch.")] = 0,
    region: Annotated[
        tuple[float, float, float, float, float, float] | None,
        typer.Option(metavar="X Y Z X Y Z", help="Survey only the box between these corners."),
    ] = None,
    start_in_s: Annotated[
        int, typer.Option("--start-in", min=0, help="Seconds until launch, to copy and start in.")
    ] = 120,
    hosts_path: Annotated[
        Path | None,
        typer.Option("--hosts", metavar="FILE", help="The drones' hosts. Default: the same hosts."),
    ] = None,
    number: Annotated[
        int | None,
        typer.Option(min=1, help="The sortie's number, from 1. Required with --output."),
    ] = None,
    allows_blank: Annotated[
        bool, typer.Option("--no-map", help="No tablet has a map, so the scouts match none.")
    ] = False,
    source_path: Annotated[
        Path | None,
        typer.Option("--from", metavar="DIR", help="Adopt a sortie that another tablet prepared."),
    ] = None,
    off_s: Annotated[
        int | None,
        typer.Option(
            "--off-for",
            min=0,
            help="Seconds since this tablet stopped. Used only after a restart of its computer.",
        ),
    ] = None,
    gathered_paths: Annotated[
        list[Path] | None,
        typer.Option(
            "--gather",
            metavar="DIR",
            help="Also read the archives or landed disks in this directory. Repeatable.",
        ),
    ] = None,
    is_confirmed: Annotated[
        bool, typer.Option("--yes", help="Answer every question with yes.")
    ] = False,
) -> None:
    """Prepare the next sortie from a tablet's map, or add drones to the one that is flying."""
    from tilemesh.evaluation.earlier_recordings import build_stored_world
    from tilemesh.runtime.deployment.hosts_file import read_hosts
    from tilemesh.runtime.deployment.later_sortie import SiteDirectory
    from tilemesh.runtime.deployment.node_config import list_addresses
    from tilemesh.runtime.run_directory import RunDirectory
    from tilemesh.scenario.launches import list_launches
    from tilemesh.world.world import check_region

    if (output_path is None) == (source_path is None):
        raise ScenarioError("pass either --output, to prepare a sortie, or --from, to adopt one")
    site = SiteDirectory(path, off_s)
    if source_path is not None:
        source = RunDirectory(source_path)
        if overrun_s := site.measure_overrun(source):
            typer.echo(
                f"{path} has already run until {overrun_s:.0f} s after the launch of "
                f"{source_path}, whose time is an estimate. If that was too early, this tablet "
                "makes the drones skip as much of their flight. Leave it off until they land."
            )
            if not is_confirmed:
                typer.confirm("Adopt the sortie now?", abort=True)
        site.adopt_sorties(source)
        typer.echo(f"{path} has the sorties of {source_path}. Start its nodes again.")
        return
    assert output_path is not None
    _check_number(number, site.sortie_count, path)
    drone_count = drone_count or site.directory.read_scenario().swarm.drones
    node_count = drone_count + len(site.plan.tablet_ids)
    hosts = read_hosts(hosts_path, node_count) if hosts_path else None
    section = SortieSection(
        0, drone_count, entrance, replica_count, region=region and (region[:3], region[3:])
    )
    scenario = site.extend_scenario(section, start_in_s)
    if list_launches(scenario)[-1].sortie.has_logs:
        gaps = site.gather_history([RunDirectory(item) for item in gathered_paths or ()])
        if gaps:
            typer.echo(
                f"The map of {path} may lack saved updates: {'; '.join(gaps)}. Prepare the sortie "
                "on a tablet that shows Archived 100%, or add the directories of other tablets "
                "or landed drones with --gather. Otherwise a tablet that has the updates restores "
                "them in flight, and without one they are lost."
            )
        if gaps and not (is_confirmed or allows_blank):
            typer.confirm("Go on without them?", abort=True)
        scenario = site.extend_scenario(section, start_in_s)  # Gathering and asking take time.
    world = build_stored_world(scenario, site.directory.read_plan(), True)
    offset_m = world.building.site_offset
    check_region(scenario, len(scenario.sorties) - 1, world.search_bounds, offset_m)
    sortie = site.prepare_sortie(world, hosts, RunDirectory(output_path), allows_blank)
    plan, addresses = sortie.plan, list_addresses(sortie.config)
    remaining_s = (sortie.launch_s - site.read_time()) / sortie.config.speed
    typer.echo(f"Sortie {sortie.number} launches at mission time {sortie.launch_s:.0f} s.")
    if plan.sortie.number < sortie.number:
        typer.echo(f"It joins sortie {plan.sortie.number}, and needs that one's replicas.")
    typer.echo(
        f"Within {remaining_s:.0f} s: start this tablet again, and copy {output_path} to each new "
        "drone and start it. On every other tablet or host, stop its nodes, run "
        f"`tilemesh sortie DIR --from {output_path}`, and start them again."
    )
    for node_id in *sortie.drone_ids, *plan.tablet_ids:
        address, port = addresses[node_id]
        host_name = f"host-{sortie.config.node_hosts[node_id]}"
        typer.echo(f"  {plan.get_node_name(node_id)}: UDP {address}:{port}, {host_name}")


def _check_number(number: int | None, sortie_count: int, path: Path) -> None:
    """Two sorties of one number would use the same versions. Only the operator knows of both."""
    if number is None:
        raise ScenarioError(
            f"{path} may lack a sortie, if it is a backup or another tablet has prepared one, so "
            "state this one's --number: 1 for the first after the planned launch"
        )
    if number < sortie_count:
        raise ScenarioError(
            f"{path} already has sortie {number}, so start its nodes. The next is {sortie_count}"
        )
    if number > sortie_count:
        raise ScenarioError(
            f"--number is {number}, but the next sortie of {path} is {sortie_count}. Adopt those "
            "that it lacks with --from and their --output directory"
        )
