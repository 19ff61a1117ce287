"""An ordered parallel map over forked workers, which inherit the function and all that it reads."""

import gc
import multiprocessing
import os
import signal
import sys
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ProcessPoolExecutor
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any, Final, TypeVar

from tilemesh.runtime.processes.process_tools import set_parent_death_signal
from tilemesh.scenario.errors import ScenarioError

Task = TypeVar("Task")
Result = TypeVar("Result")

_CHUNKS_PER_WORKER: Final = 3
_worker_function: Callable[[Any], Any]
_worker_limit = ContextVar("worker_limit", default=sys.maxsize)


def count_usable_cores() -> int:
    """Return the core count, limited by CPU affinity, `TILEMESH_WORKERS` and `limit_workers`."""
    core_count = len(os.sched_getaffinity(0))
    setting = os.environ.get("TILEMESH_WORKERS") or str(core_count)
    if not setting.isdecimal() or int(setting) == 0:
        raise ScenarioError(f"TILEMESH_WORKERS is {setting!r}; expected a positive integer")
    return min(core_count, int(setting), _worker_limit.get())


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
        # A bounded window limits the buffered results when the consumer is the bottleneck.
        futures: deque[Future[list[Any]]] = deque()
        for start in range(1, len(tasks), chunk_size):
            futures.append(executor.submit(_call_function, tasks[start : start + chunk_size]))
            if len(futures) >= _CHUNKS_PER_WORKER * worker_count:
                yield from futures.popleft().result()
        while futures:
            yield from futures.popleft().result()


def bind_to_parent() -> None:
    """Ignore SIGINT, which the parent handles, and exit when the parent does, even by SIGKILL."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    set_parent_death_signal(signal.SIGKILL)


def _set_function(function: Callable[[Any], Any]) -> None:
    global _worker_function
    bind_to_parent()
    gc.freeze()  # A collection would write to every inherited object, and so copy its page.
    _worker_function = function


def _call_function(tasks: Sequence[Any]) -> list[Any]:
    return list(map(_worker_function, tasks))
