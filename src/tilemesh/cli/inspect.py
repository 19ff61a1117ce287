"""`tilemesh inspect`: shows a scenario before anything flies."""

from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tilemesh.cli.arguments import Overrides, ScenarioSource, Seed
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.loader import load_scenario

if TYPE_CHECKING:
    from tilemesh.world.building import Building
    from tilemesh.world.motion.flight import FlightPlan


def inspect_scenario(
    source: ScenarioSource,
    output_path: Annotated[
        Path, typer.Option("--output", help="The picture: .png, .svg or .pdf.")
    ] = Path("inspection.png"),
    seed: Seed = None,
    overrides: Overrides = None,
) -> None:
    """Show a scenario's building, tiles, relays and flight paths, and what looks wrong."""
    from tilemesh.evaluation.extensions import check_extensions
    from tilemesh.world.inspection import description
    from tilemesh.world.inspection.checks import check_building, check_mission
    from tilemesh.world.inspection.memory import check_memory
    from tilemesh.world.world import build_world, load_building, plan_world

    if output_path.suffix.lower() not in (".png", ".svg", ".pdf"):
        raise ScenarioError(f"--output {output_path}: expected a .png, .svg or .pdf file")
    scenario = load_scenario(source, overrides or (), seed)
    check_extensions(scenario)
    world = build_world(scenario) if scenario.building.kind == "recording" else None
    building = world.building if world else load_building(scenario)
    _print_rows(description.describe_building(building))
    try:
        world = world or plan_world(scenario, building)
        _print_rows(description.describe_mission(world))
    finally:
        # A building that cannot be flown is still described, since that shows the cause.
        _write_picture(building, world.flight_plan if world else None, output_path)
        warnings = list(check_building(building))
        warnings += check_mission(world) if world else []
        _print_rows(("Warning", warning) for warning in warnings)
    check_memory(world)
    if not warnings:
        typer.echo("No warnings.")


def _write_picture(building: "Building", plan: "FlightPlan | None", output_path: Path) -> None:
    from tilemesh.world.inspection.picture import draw_inspection

    try:
        draw_inspection(building, plan, output_path)
    except OSError as error:
        raise ScenarioError(f"--output {output_path}: {error.strerror}") from error
    _print_rows([("Picture", str(output_path))])


def _print_rows(rows: Iterable[tuple[str, str]]) -> None:
    for label, text in rows:
        typer.echo(f"{label:<12} {text}")
