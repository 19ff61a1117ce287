"""Starts and supervises the HTTP server beside a running tablet node."""

import json
import subprocess
import threading
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import astuple
from pathlib import Path
from typing import IO, Final, cast

from tilemesh.nodes.tablet.node import Tablet
from tilemesh.nodes.tablet.operator_state import OperatorState
from tilemesh.nodes.tablet.order_source import OrderSource
from tilemesh.protocol.flight_order import NO_ORDER
from tilemesh.protocol.hardware import Node
from tilemesh.runtime.options import TabletHook
from tilemesh.viewer.annotation_thread import AnnotationThread
from tilemesh.viewer.endpoint import Endpoint
from tilemesh.viewer.server_process import (
    ORDER_PREFIX,
    PreloadedServer,
    format_order,
    parse_order,
    start_server_process,
)

_TICK_S: Final = 0.25
_RESTART_DELAY_S: Final = 3.0
_FINAL_MAP_DURATION_S: Final = 4.0
"""How long open pages have to load the final map. It must fit in a node's shutdown timeout."""


class LiveViewer:
    """The HTTP server as a child process, so that no request holds the tablet's GIL.

    The child reads its settings and then the mission time from its standard input, one line at
    a time, and exits at end of file, so it cannot outlive this process. It is restarted if it
    ends earlier. An empty line announces the end of the mission. Flight orders go both ways, as
    lines on its standard input and output, in threads that never wait for a disk.
    """

    def __init__(
        self,
        tablet_directory: Path,
        set_priority_tiles: Callable[[Sequence[int], bool], None],
        get_time: Callable[[], float],
        endpoint: Endpoint,
        run_id: str,
        approve_recoveries: Callable[[Sequence[int]], None],
        get_storage_failure: Callable[[], str | None],
        operator_state: OperatorState | None,
        has_running_clock: bool,
        preloaded_server: PreloadedServer | None,
        orders: OrderSource | None,
    ) -> None:
        self._first_process = preloaded_server.pop_process() if preloaded_server else None
        self._has_running_clock = has_running_clock
        self._orders = orders
        self._annotation_thread = AnnotationThread(
            tablet_directory, operator_state, set_priority_tiles, approve_recoveries
        )
        self._get_time = get_time
        self._get_storage_failure = get_storage_failure
        self._is_stopping = threading.Event()
        self._has_mission_ended = False
        boot_id = operator_state.boot_id if operator_state else None
        self._settings = [str(tablet_directory), run_id, boot_id, *astuple(endpoint)]
        self._thread = threading.Thread(target=self._supervise_server, name="viewer", daemon=True)
        self._thread.start()
        if preloaded_server:
            preloaded_server.wait_for_listener()

    def stop(self, has_mission_ended: bool = False) -> None:
        self._has_mission_ended = has_mission_ended
        self._is_stopping.set()
        self._thread.join()
        self._annotation_thread.stop()

    def _supervise_server(self) -> None:
        while True:
            first_process, self._first_process = self._first_process, None
            with first_process or start_server_process() as process:
                assert process.stdin is not None
                reader = threading.Thread(
                    target=self._submit_orders, args=(process.stdout,), name="orders", daemon=True
                )
                reader.start()
                with suppress(BrokenPipeError, subprocess.TimeoutExpired):
                    self._run_ticks(process.stdin)
                    if self._has_mission_ended:
                        process.stdin.write(f"{self._format_tick(self._get_time())}\n\n".encode())
                        process.wait(_FINAL_MAP_DURATION_S)
                process.kill()
                reader.join()
            if self._is_stopping.wait(_RESTART_DELAY_S):
                return

    def _submit_orders(self, pipe: IO[bytes]) -> None:
        for line in (data.decode(errors="replace") for data in pipe):
            if self._orders and line.startswith(ORDER_PREFIX) and line.endswith("\n"):
                self._orders.submit_order(parse_order(line))

    def _run_ticks(self, pipe: IO[bytes]) -> None:
        pipe.write(json.dumps(self._settings).encode() + b"\n")
        reported_s, reported_order = 0.0, NO_ORDER
        while not self._is_stopping.is_set():
            if self._orders and (order := self._orders.get_latest_order()) != reported_order:
                pipe.write(format_order(reported_order := order))
            # This thread also runs while the supervisor, and so the node, is stopped.
            if (t := self._get_time()) != reported_s or not t or not self._has_running_clock:
                pipe.write(f"{self._format_tick(t)}\n".encode())
            reported_s = t
            self._is_stopping.wait(_TICK_S)

    def _format_tick(self, t: float) -> str:
        """A storage failure follows the time, since the database cannot carry it."""
        return f"{t} {self._get_storage_failure() or ''}"


def start_live_viewer(
    tablet_directory: Path,
    set_priority_tiles: Callable[[Sequence[int], bool], None],
    get_time: Callable[[], float],
    host: str,
    port: int,
    token: str | None = None,
    run_id: str = "",
    approve_recoveries: Callable[[Sequence[int]], None] = lambda _: None,
    get_storage_failure: Callable[[], str | None] = lambda: None,
    operator_state: OperatorState | None = None,
    has_running_clock: bool = False,
    preloaded_server: PreloadedServer | None = None,
    orders: OrderSource | None = None,
) -> LiveViewer:
    """Serve the live map without blocking. The callbacks are called from a background thread.

    `run_id` extends the mission id, and must be the same after a restart of the tablet. With a
    `preloaded_server`, this returns only once the page accepts connections.
    """
    return LiveViewer(
        Path(tablet_directory),
        set_priority_tiles,
        get_time,
        Endpoint(host, port, token),
        run_id,
        approve_recoveries,
        get_storage_failure,
        operator_state,
        has_running_clock,
        preloaded_server,
        orders,
    )


def read_run_id(tablet_directory: Path) -> str:
    """plan.json is written once, so its time tells runs apart, and no run file need hold an id."""
    return f"{(tablet_directory.parent.parent / 'plan.json').stat().st_mtime_ns:x}"


def create_viewer_hook(
    endpoint: Endpoint | Mapping[str, Endpoint],
    *,
    is_simulated: bool = False,
    preloaded_server: PreloadedServer | None = None,
) -> TabletHook:
    """Return the `RunOptions.tablet_hook` that serves the live page at `endpoint`.

    Several tablets need one each, by name.

    Simulations of one seed share their mission key, so their run id extends the mission id.
    """

    def start_viewer(
        node: Node, directory: Path, get_time: Callable[[], float]
    ) -> Callable[[bool], None]:
        tablet = cast(Tablet, node)
        address = endpoint if isinstance(endpoint, Endpoint) else endpoint[directory.name]
        host, port, token = astuple(address)
        return start_live_viewer(
            directory,
            tablet.set_priority_tiles,
            get_time,
            host,
            port,
            token,
            read_run_id(directory) if is_simulated else "",
            tablet.approve_recoveries,
            tablet.get_storage_failure,
            tablet.operator_state,
            has_running_clock=True,
            preloaded_server=preloaded_server,
            orders=tablet.orders,
        ).stop

    return start_viewer
