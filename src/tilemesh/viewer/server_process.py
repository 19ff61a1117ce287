"""Starts the HTTP server's process, ahead of its tablet's node if drones depend on the page."""

import os
import select
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Final

from tilemesh.protocol.flight_order import IssuedOrder, decode_order

ORDER_PREFIX: Final = "order "
"""Of a line with a flight order, to or from the server."""
_SERVER_COMMAND: Final = (sys.executable, "-P", "-m", "tilemesh.viewer.live_process")
_LISTENER_TIMEOUT_S: Final = 10.0
"""Bounds how long a server that hangs on the tablet's disk delays the node."""


def format_order(order: IssuedOrder) -> bytes:
    return f"{ORDER_PREFIX}{order.encode().hex()}\n".encode()


def parse_order(line: str) -> IssuedOrder:
    return decode_order(bytes.fromhex(line.removeprefix(ORDER_PREFIX)))


def start_server_process(*progress_descriptors: int) -> subprocess.Popen[bytes]:
    """The server writes to `progress_descriptors` as `PreloadedServer` expects."""
    # A tile's matrices are small, so a BLAS thread pool slows its decoding several times.
    environment = {"OPENBLAS_NUM_THREADS": "1", **os.environ}
    return subprocess.Popen(
        [*_SERVER_COMMAND, *map(str, progress_descriptors)],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
        env=environment,
        pass_fds=progress_descriptors,
    )


class PreloadedServer:
    """A server that loads its kernels before it gets its settings.

    It then writes one byte to a pipe, and closes the pipe once it accepts connections. Its exit
    closes the pipe too, and so ends both waits.
    """

    def __init__(self, process: subprocess.Popen[bytes], descriptor: int) -> None:
        self._process: subprocess.Popen[bytes] | None = process
        self._descriptor = descriptor

    def pop_process(self) -> subprocess.Popen[bytes] | None:
        """Return the process to the first caller, and None to later ones."""
        process, self._process = self._process, None
        return process

    def wait_for_kernels(self) -> None:
        os.read(self._descriptor, 1)

    def wait_for_listener(self) -> None:
        select.select([self._descriptor], [], [], _LISTENER_TIMEOUT_S)


@contextmanager
def preload_server() -> Iterator[PreloadedServer]:
    """Start the process without waiting for it. It does not outlive the block."""
    read_descriptor, write_descriptor = os.pipe()
    with os.fdopen(read_descriptor, "rb"):
        with os.fdopen(write_descriptor, "wb"):
            process = start_server_process(write_descriptor)
        with process:
            try:
                yield PreloadedServer(process, read_descriptor)
            finally:
                process.kill()
