"""Ends a node on SIGINT, SIGTERM or SIGHUP, without interrupting its drone's landing."""

import signal
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Final

import typer

from tilemesh.cli.arguments import INTERRUPTED_EXIT_CODE

_REPEAT_INTERVAL_S: Final = 0.5
_INTERRUPT_TYPES: Final = KeyboardInterrupt, SystemError
"""Numba turns the one into the other."""


def _is_handling_interrupt() -> bool:
    error = sys.exception()
    while error is not None and not isinstance(error, _INTERRUPT_TYPES):
        error = error.__context__
    return error is not None


@contextmanager
def exit_on_signals() -> Iterator[None]:
    """Raise `KeyboardInterrupt` in the block, and then exit. Later signals have no effect.

    Python drops an exception that is raised in a finalizer or in a callback from C, so a timer
    repeats the interrupt until the block is being left.
    """
    has_signal = has_ended = False

    def interrupt_block(signal_number: int, frame: object) -> None:
        nonlocal has_signal
        if not (has_ended or _is_handling_interrupt()):
            has_signal = True
            signal.signal(signal.SIGALRM, interrupt_block)
            signal.setitimer(signal.ITIMER_REAL, _REPEAT_INTERVAL_S, _REPEAT_INTERVAL_S)
            raise KeyboardInterrupt

    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(signal_number) is not signal.SIG_IGN:
            signal.signal(signal_number, interrupt_block)
    try:
        yield
    except _INTERRUPT_TYPES:
        if not has_signal:
            raise
        raise typer.Exit(INTERRUPTED_EXIT_CODE) from None
    finally:
        has_ended = True
        if has_signal:
            signal.setitimer(signal.ITIMER_REAL, 0)
