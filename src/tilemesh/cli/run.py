"""`tilemesh run` and `tilemesh simulate`."""

import time
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Literal

import typer

from tilemesh.cli.arguments import (
    Overrides,
    ScenarioSource,
    Seed,
    Speed,
    Viewer,
    ViewerHost,
    ViewerPort,
)
from tilemesh.scenario.loader import load_scenario


def create_flight_command(mode: Literal["run", "simulate"]) -> Callable[..., None]:
    def run_scenario(
        source: ScenarioSource,
        output_directory: Annotated[
            Path | None,
            typer.Option(
                "--output", metavar="DIR", help="The run directory; by default a new one in runs/."
            ),
        ] = None,
        seed: Seed = None,
        overrides: Overrides = None,
        speed: Speed = None,
        workers: Annotated[
            int | None,
            typer.Option(
                min=1,
                metavar="N",
                hidden=mode == "run",
                help="Processes that share the nodes; by default from the cores and the swarm.",
            ),
        ] = None,
        stop_when_usable: Annotated[
            bool, typer.Option("--stop-when-usable", help="End after 30 s of a usable map.")
        ] = False,
        viewer: Viewer = True,
        viewer_host: ViewerHost = "127.0.0.1",
        viewer_port: ViewerPort = 0,
    ) -> None:
        scenario = load_scenario(source, overrides or (), seed)
        from tilemesh.cli.display import run_with_display

        exit_code = run_with_display(
            scenario,
            output_directory or Path("runs", time.strftime(f"{Path(source).stem}-%Y%m%d-%H%M%S")),
            mode=mode,
            speed=speed,
            workers=workers,
            stop_when_usable=stop_when_usable,
            viewer=viewer,
            viewer_host=viewer_host,
            viewer_port=viewer_port,
        )
        raise typer.Exit(exit_code)

    return run_scenario
