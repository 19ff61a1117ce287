"""The command that trains the model's shipped weights."""

import os
from pathlib import Path
from typing import Annotated

import typer


def train_model(
    output: Annotated[
        Path,
        typer.Option(
            dir_okay=False, help="The .npz file to write; the package's is model/weights.npz."
        ),
    ],
    buildings: Annotated[int, typer.Option(min=1, max=1000, help="Buildings to map.")] = 96,
    workers: Annotated[
        int, typer.Option(min=1, help="Processes; up to four of them need 2.5 GB each.")
    ] = min(4, os.cpu_count() or 1),
) -> None:
    """Train the shared decoder and the entropy model on generated buildings."""
    if not output.parent.is_dir():
        raise typer.BadParameter(f"{output.parent} is not a directory", param_hint="--output")
    from tilemesh.model.weights import save_weights
    from tilemesh.training.pretraining import train_weights

    save_weights(train_weights(buildings, workers, typer.echo), output)
    typer.echo(f"wrote {output}")
