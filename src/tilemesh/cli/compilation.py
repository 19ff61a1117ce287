"""Reports Numba's compilation, which delays the first use of a command."""

import multiprocessing
import time
from contextlib import AbstractContextManager
from typing import Final

import typer
from numba.core import event

from tilemesh.kernels.compiler import WORKER_NAME

_PROGRESS_INTERVAL_S: Final = 5.0


class _CompilationListener(event.Listener):
    """Prints for all processes together, since forked ones inherit the listener and compile too."""

    def __init__(self) -> None:
        context = multiprocessing.get_context("fork")
        self._first_report = context.Lock()
        self._start_s = time.monotonic()
        self._counts = context.RawArray("i", 2)
        """The compiled kernels and the elapsed intervals. A lost update only changes a line."""

    def on_start(self, _: event.Event) -> None:
        if self._first_report.acquire(block=False):
            typer.echo(
                "Compiling kernels with Numba, which can take a minute. "
                "They are cached, so later commands start faster.",
                err=True,
            )

    def on_end(self, _: event.Event) -> None:
        if multiprocessing.current_process().name == WORKER_NAME:
            self._counts[0] += 1
            elapsed_s = time.monotonic() - self._start_s
            if (interval_count := int(elapsed_s / _PROGRESS_INTERVAL_S)) > self._counts[1]:
                self._counts[1] = interval_count
                typer.echo(f"{elapsed_s:5.0f} s | {self._counts[0]} functions compiled", err=True)


def report_compilation() -> AbstractContextManager[object]:
    """Print a notice if a kernel is compiled inside the block; a cache hit prints nothing."""
    listening: AbstractContextManager[object] = event.install_listener(
        "numba:compile", _CompilationListener()
    )
    return listening
