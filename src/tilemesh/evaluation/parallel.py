"""An ordered parallel map over forked workers, which inherit the function and all that it reads."""

import ctypes
import multiprocessing
import os
import signal
import sys
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any, Final, TypeVar

Task = TypeVar("Task")
Result = TypeVar("Result")

_PR_SET_PDEATHSIG: Final = 1
_worker_function: Callable[[Any], Any]
_worker_limit = ContextVar("worker_limit", default=sys.maxsize)


def count_usable_cores() -> int:
    """Return the core count, limited by CPU affinity, `TILEMESH_WORKERS` and `limit_workers`."""
    core_count = len(os.sched_getaffinity(0))
    configured_count = int(os.environ.get("TILEMESH_WORKERS", core_count))
    return max(1, min(core_count, configured_count, _worker_limit.get()))


@contextmanager
def limit_workers(worker_count: int) -> Iterator[None]:
    """Limit the workers of this process, and of the processes that it forks, inside the block."""
    token = _worker_limit.set(worker_count)
    try:
        yield
    finally:
        _worker_limit.reset(token)


def map_in_workers(
    function: Callable[[Task], Result],
    tasks: Sequence[Task],
    *,
    chunk_size: int = 1,
    worker_limit: int = sys.maxsize,
) -> Iterator[Result]:
    """Yield `function(task)` in order. No process or thread outlives the iteration."""
    worker_count = min(count_usable_cores(), worker_limit, len(tasks) // chunk_size)
    if worker_count <= 1:
        yield from map(function, tasks)
        return
    # The first task runs here, so that Numba compiles or loads each kernel once, before the fork.
    yield function(tasks[0])
    context = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(worker_count, context, _set_function, (function,)) as executor:
        yield from executor.map(_call_function, tasks[1:], chunksize=chunk_size)


def bind_to_parent() -> None:
    """Leave Ctrl-C to the parent process, and end when the parent does, even by SIGKILL."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def _set_function(function: Callable[[Any], Any]) -> None:
    global _worker_function
    bind_to_parent()
    _worker_function = function


def _call_function(task: Any) -> Any:
    return _worker_function(task)
