"""The command line. Exit codes: 0 clean, 1 a violation or an invalid run, 2 bad input.

Command modules import the heavy packages only when they run, so that bad input is refused fast.
"""

import sys

import typer

from tilemesh.cli.deploy import collect_hosts, plan_hosts, run_planned_nodes
from tilemesh.cli.evaluate import audit_promises, replay_logs, write_reports
from tilemesh.cli.inspect import inspect_scenario
from tilemesh.cli.mujoco import fly_in_mujoco
from tilemesh.cli.recover import recover_shards
from tilemesh.cli.run import create_flight_command
from tilemesh.cli.sortie import add_sortie
from tilemesh.cli.sweep import sweep_parameters
from tilemesh.cli.train import train_model
from tilemesh.cli.view import export_run, forward_to_tak, render_picture, serve_foxglove, view_run
from tilemesh.scenario.errors import ScenarioError

app = typer.Typer(
    help="A drone swarm that trains one 3D model of a building over a lossy radio mesh.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)
app.command("run", help="Fly a mission with one process per node.")(create_flight_command("run"))
app.command("simulate", help="Fly a mission in virtual time, repeatably from its seed.")(
    create_flight_command("simulate")
)
app.command("mujoco")(fly_in_mujoco)
app.command("plan")(plan_hosts)
app.command("node")(run_planned_nodes)
app.command("sortie")(add_sortie)
app.command("collect")(collect_hosts)
app.command("inspect")(inspect_scenario)
app.command("export")(export_run)
app.command("render")(render_picture)
app.command("view")(view_run)
app.command("tak")(forward_to_tak)
app.command("foxglove")(serve_foxglove)
app.command("recover")(recover_shards)
app.command("replay")(replay_logs)
app.command("audit")(audit_promises)
app.command("report")(write_reports)
app.command("train")(train_model)
app.command("sweep")(sweep_parameters)


def main() -> None:
    try:
        app()
    except (ScenarioError, OSError) as error:
        typer.echo(f"error: {error}", err=True)
        sys.exit(2)
