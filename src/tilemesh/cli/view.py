"""`tilemesh export` and `tilemesh view`."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Annotated

import typer

from tilemesh.cli.arguments import RunPath, ViewerHost, ViewerPort
from tilemesh.scenario.errors import ScenarioError


def export_run(
    run_directory: RunPath,
    output_path: Annotated[
        Path,
        typer.Option(
            "--output",
            metavar="FILE",
            help="The extension selects the format: .ply, .glb, .las, .pdf, or .pgm (with .yaml).",
        ),
    ],
    at_s: Annotated[
        float | None, typer.Option(help="Mission time in seconds; by default the end.")
    ] = None,
    floor: Annotated[int | None, typer.Option(help="Export this floor only.")] = None,
) -> None:
    """Write the map that the tablet held, in metres."""
    from tilemesh.cli.compilation import report_compilation
    from tilemesh.viewer.exports import export_map

    with _report_bad_input(), report_compilation():
        for path in export_map(run_directory, output_path, at_s, floor):
            typer.echo(path)


def view_run(run_directory: RunPath, host: ViewerHost = "127.0.0.1", port: ViewerPort = 0) -> None:
    """Serve a finished run's map to a browser, with a time slider."""
    from tilemesh.cli.compilation import report_compilation
    from tilemesh.viewer.app import serve_run
    from tilemesh.viewer.endpoint import create_endpoint

    with _report_bad_input(), report_compilation(), suppress(KeyboardInterrupt):
        endpoint = create_endpoint(host, port)
        serve_run(run_directory, endpoint, lambda: typer.echo(f"Open {endpoint.url} (Ctrl-C ends)"))


@contextmanager
def _report_bad_input() -> Iterator[None]:
    try:
        yield
    except ValueError as error:
        raise ScenarioError(str(error)) from error
