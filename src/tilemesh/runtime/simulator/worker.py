"""A partition in a forked process, which ends when its connection to the simulator closes."""

import gc
import multiprocessing
import signal
from collections import deque
from collections.abc import Sequence
from contextlib import closing, suppress
from multiprocessing.connection import Connection
from typing import Final

import msgspec

from tilemesh.runtime.processes.messages import encode_message
from tilemesh.runtime.simulator.partition import (
    KillNode,
    Partition,
    PartitionReport,
    Request,
    RunNodes,
)

_MAX_PIPELINED_BYTES: Final = 1 << 15
"""A larger request waits for the worker, or both ends could block on a full socket buffer."""
_SHUTDOWN_TIMEOUT_S: Final = 10.0
_CONNECTION_ERRORS: Final = (EOFError, OSError)
_decode_request: Final = msgspec.msgpack.Decoder(Request).decode
_decode_reply: Final = msgspec.msgpack.Decoder(PartitionReport | None).decode


class WorkerError(RuntimeError):
    """A worker process of the simulator ended unexpectedly."""


class Worker:
    def __init__(self, partition: Partition, earlier_workers: Sequence["Worker"]) -> None:
        self._connection, child_connection = multiprocessing.Pipe()
        self._reports: deque[PartitionReport] = deque()
        self._unread_count = 0
        inherited = [worker._connection for worker in (*earlier_workers, self)]
        self._process = multiprocessing.get_context("fork").Process(
            target=_serve_requests,
            args=(partition, child_connection, inherited),
            name=f"simulation worker {len(earlier_workers)}",
        )
        self._process.start()
        child_connection.close()

    def send_request(self, request: Request) -> None:
        data = encode_message(request)
        if len(data) > _MAX_PIPELINED_BYTES:
            self.wait_until_idle()
        try:
            self._connection.send_bytes(data)
        except _CONNECTION_ERRORS:
            raise self._create_error() from None
        self._unread_count += isinstance(request, RunNodes | KillNode)

    def wait_until_idle(self) -> None:
        while self._unread_count:
            self._read_reply()

    def pop_report(self) -> PartitionReport:
        while not self._reports:
            self._read_reply()
        return self._reports.popleft()

    def disconnect(self) -> None:
        self._connection.close()

    def close(self) -> None:
        self.disconnect()
        self._process.join(_SHUTDOWN_TIMEOUT_S)
        self._process.kill()
        self._process.join()

    def _read_reply(self) -> None:
        try:
            report = _decode_reply(self._connection.recv_bytes())
        except _CONNECTION_ERRORS:
            raise self._create_error() from None
        self._unread_count -= 1
        if report is not None:
            self._reports.append(report)

    def _create_error(self) -> WorkerError:
        self.close()
        code = self._process.exitcode or 0
        cause = f"was ended by signal {-code} ({signal.strsignal(-code)})" if code < 0 else None
        return WorkerError(f"{self._process.name} {cause or f'ended with exit code {code}'}")


def _serve_requests(
    partition: Partition, connection: Connection, inherited: Sequence[Connection]
) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    for other in inherited:
        other.close()
    gc.freeze()  # A collection would write to every inherited object, and so copy its page.
    with closing(partition), suppress(EOFError, ConnectionError):
        while True:
            partition.send_request(request := _decode_request(connection.recv_bytes()))
            if isinstance(request, RunNodes | KillNode):
                report = partition.pop_report() if isinstance(request, RunNodes) else None
                connection.send_bytes(encode_message(report))
