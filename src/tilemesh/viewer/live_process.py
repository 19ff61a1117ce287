"""The entry point of the child process that `server.LiveViewer` starts."""

import json
import os
import signal
import sys
import threading
from collections.abc import Sized
from concurrent.futures import Future
from pathlib import Path
from typing import Any, Final

from tilemesh.protocol.flight_order import IssuedOrder
from tilemesh.viewer.clock import LiveClock
from tilemesh.viewer.endpoint import Endpoint
from tilemesh.viewer.server_process import ORDER_PREFIX, format_order, parse_order

_NICENESS: Final = 5
"""On a busy host, the radio loop takes precedence over routes and exports."""


def _follow_parent(settings: Future[list[Any]], clock: LiveClock, connections: Sized) -> None:
    if line := sys.stdin.readline():
        settings.set_result(json.loads(line))
    for line in sys.stdin:
        if line.startswith(ORDER_PREFIX):
            clock.heard_order = parse_order(line)
        elif line.strip():
            t, _, storage_failure = line.strip().partition(" ")
            if clock.start_s is None:
                clock.start_s = float(t)
            clock.set_time(float(t))
            clock.storage_failure = storage_failure or None
        elif connections:
            clock.has_ended = True
        else:
            break  # No page is open, so the parent need not wait.
    os._exit(0)


def main() -> None:
    # The parent handles Ctrl-C. uvicorn would replace `SIG_IGN`, but leaves the mask alone.
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGINT})
    order_descriptor = os.dup(sys.stdout.fileno())
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())  # Nothing else may reach the parent.

    def send_order(order: IssuedOrder) -> None:
        os.write(order_descriptor, format_order(order))

    settings, clock = Future[list[Any]](), LiveClock(send_order)
    signal.signal(signal.SIGCONT, lambda *_: clock.record_resume())
    signal.pthread_sigmask(signal.SIG_UNBLOCK, {signal.SIGCONT})  # The supervisor blocks it.
    connections: set[Any] = set()
    arguments = settings, clock, connections
    threading.Thread(target=_follow_parent, args=arguments, daemon=True).start()

    # Imported after the thread has started, so that a parent's death ends a slow start too.
    from tilemesh.viewer.app import open_server
    from tilemesh.viewer.warm_up import load_page_kernels

    progress_descriptors = list(map(int, sys.argv[1:]))  # See `server_process.PreloadedServer`.
    for descriptor in progress_descriptors:
        load_page_kernels()
        os.write(descriptor, b"\n")
    directory, run_id, boot_id, host, port, token = settings.result()
    os.nice(_NICENESS)
    try:
        endpoint = Endpoint(host, port, token)
        with open_server(Path(directory), endpoint, clock, run_id, boot_id) as (server, listener):
            for descriptor in progress_descriptors:
                os.close(descriptor)
            server.server_state.connections = connections
            server.run([listener])
    except ValueError as error:
        print(f"viewer: {error}", file=sys.stderr, flush=True)
    os._exit(1)  # A normal exit would abort on the lock that the reading thread holds on stdin.


if __name__ == "__main__":
    main()
