"""Forking, and what the operating system reports about a process."""

import ctypes
import os
import resource
import sys
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Final

_PR_SET_PDEATHSIG: Final = 1


def fork_process(run: Callable[[], None]) -> int:
    """Call `run` in a child that never returns to the caller's stack, and return its id."""
    sys.stdout.flush()
    sys.stderr.flush()
    process_id = os.fork()
    if process_id != 0:
        return process_id
    exit_code = 1
    try:
        run()
        exit_code = 0
        sys.stdout.flush()
    except BaseException:
        os.write(2, traceback.format_exc().encode())
    finally:
        os._exit(exit_code)


def set_parent_death_signal(signal_number: int) -> None:
    """This process gets `signal_number` when its parent ends, even by SIGKILL."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal_number)


def raise_open_file_limit() -> None:
    """A large swarm needs more than the usual soft limit of 1,024 file descriptors."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def measure_pss(process_id: int) -> int:
    """Return the proportional set size in bytes; 0 if the process has ended."""
    try:
        lines = Path(f"/proc/{process_id}/smaps_rollup").read_text().splitlines()
    except (FileNotFoundError, ProcessLookupError):
        return 0
    return sum(int(line.split()[1]) * 1024 for line in lines if line.startswith("Pss:"))
