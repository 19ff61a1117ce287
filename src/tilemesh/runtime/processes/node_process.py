"""The loop of one node's process: it runs for each interval that the supervisor grants."""

import contextlib
import select
import socket
from collections.abc import Callable
from multiprocessing.connection import Connection

from tilemesh.runtime.host import NodeHost
from tilemesh.runtime.late_launch import is_late_launch
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.processes.messages import (
    MAX_DATAGRAM_BYTES,
    Grant,
    MessageCodec,
    NodeReport,
    encode_message,
)


class NodeProcess:
    def __init__(
        self,
        mission: Mission,
        node_id: int,
        now: float,
        seed: str,
        get_time: Callable[[], float],
        are_records_durable: bool,
        follows_unmeasured_outage: bool = False,
    ) -> None:
        self._codec = MessageCodec(mission.plan.key, Grant)
        self._seed, self._now = seed, now
        disk = mission.open_disk(node_id, use_fsync=True)
        self._host = NodeHost(
            mission,
            node_id,
            now,
            seed=seed,
            disk=disk,
            are_records_durable=are_records_durable,
            waited_s=now if is_late_launch(mission.directory, mission.plan, node_id, now) else 0.0,
            follows_unmeasured_outage=follows_unmeasured_outage,
        )
        self._host.run_tablet_hook(get_time)

    def run(
        self, grant_socket: socket.socket, report_socket: socket.socket, supervisor: Connection
    ) -> None:
        """End in order once `supervisor` has the end time and the radio's counters, or closes."""
        host, poller, has_mission_ended = self._host, select.poll(), False
        poller.register(grant_socket, select.POLLIN)
        poller.register(supervisor, select.POLLIN)
        with contextlib.suppress(EOFError, ConnectionError):
            self._send_report(report_socket)
            while host.violation is None:
                if all(descriptor != grant_socket.fileno() for descriptor, _ in poller.poll()):
                    self._now, counters, has_mission_ended = supervisor.recv()
                    host.set_radio_counters(counters)
                    break
                if grant := self._read_grant(grant_socket):
                    self._now = grant.until_s
                    if grant.radio_counters is not None:
                        host.set_radio_counters(grant.radio_counters)
                    host.suspend(grant.start_s)
                    host.receive(grant.start_s, grant.events)
                    host.run_until(grant.until_s)
                    self._send_report(report_socket)
        host.shut_down(self._now, has_mission_ended)

    def _read_grant(self, grant_socket: socket.socket) -> Grant | None:
        try:
            grant = self._codec.decode(grant_socket.recv(MAX_DATAGRAM_BYTES))
        except OSError:  # udp(7): `recv` may report the network error of an earlier datagram.
            return None
        self._host.counters.datagrams_invalid += grant is None
        is_new = grant is not None and grant.boot_seed == self._seed and grant.until_s > self._now
        return grant if is_new else None

    def _send_report(self, report_socket: socket.socket) -> None:
        host = self._host
        batch = host.pop_commands()
        is_stopped = host.violation is not None
        report = NodeReport(
            host.node_id,
            self._seed,
            host.wake_s,
            host.telemetry_s,
            batch,
            is_stopped,
            host.blocked_until,
        )
        report_socket.send(encode_message(report))
