"""`tilemesh export`, `render`, `view`, `tak` and `foxglove`."""

from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Annotated

import typer

from tilemesh.cli.arguments import RunPath, ViewerHost, ViewerPort
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.extras import require_extra

_MissionTime = Annotated[
    float | None, typer.Option(help="Mission time in seconds; by default the end.")
]
_Tablet = Annotated[
    int | None,
    typer.Option(
        metavar="N", help="The tablet's number; by default the lowest that ran to the end."
    ),
]


def export_run(
    run_directory: RunPath,
    output_path: Annotated[
        Path,
        typer.Option(
            "--output",
            metavar="FILE",
            help="The extension selects the format: .ply, .glb, .las, .pdf, .geojson, .kml, .tif, "
            ".mcap, or .pgm (with .yaml).",
        ),
    ],
    at_s: _MissionTime = None,
    floor: Annotated[int | None, typer.Option(help="Export this floor only.")] = None,
    spacing_m: Annotated[
        float | None,
        typer.Option(help="Divide triangles to this edge length, so vertex colours hold detail."),
    ] = None,
    tablet: _Tablet = None,
    route: Annotated[
        tuple[int, float, float] | None,
        typer.Option(metavar="FLOOR X Y", help="Add a person's route to this point to a PDF."),
    ] = None,
    since_sortie: Annotated[
        int | None, typer.Option(metavar="N", help="Compare a PDF's plans with this sortie's map.")
    ] = None,
) -> None:
    """Write the map that the tablet held, in metres."""
    from tilemesh.cli.compilation import report_compilation
    from tilemesh.viewer.exports import export_map
    from tilemesh.viewer.exports.content import Handover
    from tilemesh.viewer.tablet_map import RouteRequest

    handover = Handover(RouteRequest(*route) if route else None, since_sortie)
    with _report_bad_input(), report_compilation():
        paths = export_map(run_directory, output_path, at_s, floor, spacing_m, tablet, handover)
        for path in paths:
            typer.echo(path)


def render_picture(
    run_directory: RunPath,
    output_path: Annotated[Path, typer.Option("--output", metavar="FILE", help=".png or .jpg.")],
    position: Annotated[
        tuple[float, float, float],
        typer.Option(metavar="X Y Z", help="The camera's position in metres, with z up."),
    ],
    look_at: Annotated[
        tuple[float, float, float],
        typer.Option(metavar="X Y Z", help="The point at the centre of the picture."),
    ],
    fov_deg: Annotated[float, typer.Option(help="Horizontal field of view.")] = 80,
    width: Annotated[int, typer.Option(help="In pixels.")] = 960,
    height: Annotated[int, typer.Option(help="In pixels.")] = 720,
    at_s: _MissionTime = None,
    tablet: _Tablet = None,
) -> None:
    """Write a picture of the tablet's map from any position."""
    from tilemesh.cli.compilation import report_compilation
    from tilemesh.graphics.pictures import aim_camera
    from tilemesh.viewer.exports import export_picture

    with _report_bad_input(), report_compilation():
        camera = aim_camera(position, look_at, fov_deg, width, height)
        export_picture(run_directory, output_path, camera, at_s, tablet)
    typer.echo(output_path)


def view_run(
    run_directory: RunPath,
    host: ViewerHost = "127.0.0.1",
    port: ViewerPort = 0,
    tablet: _Tablet = None,
) -> None:
    """Serve a finished run's map to a browser, with a time slider."""
    from tilemesh.cli.compilation import report_compilation
    from tilemesh.viewer.app import serve_run
    from tilemesh.viewer.endpoint import create_endpoint

    with _report_bad_input(), report_compilation(), suppress(KeyboardInterrupt):
        endpoint = create_endpoint(host, port)
        message = f"Open {endpoint.url} (Ctrl-C ends)"
        serve_run(run_directory, endpoint, lambda: typer.echo(message), tablet)


def forward_to_tak(
    tablet_url: Annotated[str, typer.Argument(metavar="URL", help="The tablet's page.")],
    server: Annotated[
        str, typer.Option(metavar="URL", help="tcp://HOST[:8087] or tls://HOST[:8089].")
    ],
    certificate: Annotated[
        Path | None,
        typer.Option(exists=True, metavar="PEM", help="The client's certificate and key."),
    ] = None,
    ca: Annotated[
        Path | None, typer.Option(exists=True, metavar="PEM", help="The server's authority.")
    ] = None,
) -> None:
    """Send a tablet's markers and drones to a TAK server, until Ctrl-C."""
    from tilemesh.viewer.tak.bridge import TabletReader, TakConnection, run_bridge

    with _report_bad_input(), suppress(KeyboardInterrupt):
        run_bridge(TabletReader(tablet_url), TakConnection(server, certificate, ca))


def serve_foxglove(
    tablet_url: Annotated[str, typer.Argument(metavar="URL", help="The tablet's page.")],
    port: Annotated[int, typer.Option(min=0, max=65535, help="On 127.0.0.1; 0 picks one.")] = 8765,
) -> None:
    """Serve a tablet's map, drones, markers and findings to Foxglove, until Ctrl-C."""
    require_extra("foxglove", "tilemesh foxglove")
    from tilemesh.viewer.client import TabletClient, repeat_rounds
    from tilemesh.viewer.foxglove.bridge import POLL_INTERVAL_S, FoxgloveBridge

    with (
        _report_bad_input(),
        suppress(KeyboardInterrupt),
        closing(FoxgloveBridge(TabletClient(tablet_url), port)) as bridge,
    ):
        repeat_rounds(bridge.forward_scene, POLL_INTERVAL_S)


@contextmanager
def _report_bad_input() -> Iterator[None]:
    try:
        yield
    except ValueError as error:
        raise ScenarioError(str(error)) from error
