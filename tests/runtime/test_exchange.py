"""How long a node that the exchange has left behind counts as late."""

import socket

import pytest

from tilemesh.runtime.processes.exchange import Exchange
from tilemesh.runtime.processes.messages import NodeReport, encode_message
from tilemesh.runtime.radio_port import CommandBatch


class SilentAir:
    def __getattr__(self, name):
        return lambda *arguments: {}


class OneNodeHost:
    """Node 0 has been granted the interval from 0 to 1 s, and has not reported on it."""

    def __init__(self, radio_socket):
        self.exchange = Exchange(SilentAir(), bytes(32), {0: radio_socket})
        self.exchange.add_node(0, "boot")
        self.send_report(blocked_until_s=0)
        self.exchange.collect_reports(0, lambda: False)
        self.run_intervals([0])

    def send_report(self, blocked_until_s, batch=None):
        report = NodeReport(0, "boot", blocked_until_s, 100, batch, False, blocked_until_s)
        self.exchange.report_socket.send(encode_message(report))

    def run_intervals(self, start_times_s):
        for start_s in start_times_s:
            self.exchange.send_grants(start_s, start_s + 1)
            self.exchange.collect_reports(0, lambda: False)
            self.exchange.advance_air(start_s + 1)


@pytest.fixture
def host():
    with socket.socket(type=socket.SOCK_DGRAM) as radio_socket:
        radio_socket.bind(("127.0.0.1", 0))
        host = OneNodeHost(radio_socket)
        yield host
        host.exchange.close_reader()
        host.exchange.report_socket.close()


@pytest.mark.parametrize(
    ("report_s", "blocked_until_s", "batch", "expected_s"),
    [
        (1, 0, CommandBatch([], 1), 0),
        (5, 0, None, 4),
        (5, 3.5, None, 1.5),
        (5, 9, None, 0),
        (5, 9, CommandBatch([], 1), 4),
    ],
)
def test_node_is_late_by_the_delay_of_its_commands_or_of_its_next_call(
    host, report_s, blocked_until_s, batch, expected_s
):
    host.run_intervals(range(1, report_s))
    host.send_report(blocked_until_s, batch)
    host.run_intervals([report_s])
    assert host.exchange.get_late_time(0) == expected_s


def test_node_that_never_reports_is_late_also_after_its_removal(host):
    host.run_intervals(range(1, 6))
    assert host.exchange.get_late_time(0) == 4
    host.exchange.remove_node(0)
    host.run_intervals(range(6, 9))
    assert host.exchange.get_late_time(0) == 4


def test_neither_a_pause_nor_time_that_the_host_skips_is_the_nodes_delay(host):
    host.run_intervals([1, 2, 30])
    assert host.exchange.get_late_time(0) == 2
    host.exchange.set_paused(0, True)
    host.run_intervals(range(31, 40))
    host.exchange.set_paused(0, False)
    host.run_intervals([40])
    assert host.exchange.get_late_time(0) == 3
