"""Hosts whose system clocks differ by minutes share one mission time."""

from contextlib import ExitStack, closing

import pytest

from testbed.runtime.clocks import advance_system_clock, are_ports_free
from testbed.runtime.fakes import create_hosts, create_options, create_world, wait_until
from testbed.runtime.hosts import POSITIONS, Hosts
from tilemesh.hardware import EVERY_NODE, Reception, Send, UdpRadio
from tilemesh.runtime.deployment.deployment import plan_deployment
from tilemesh.runtime.deployment.host_time import HOST_TIME_NAME

OFFSET_S = 240


@pytest.mark.parametrize(("index", "offset_s"), [(0, OFFSET_S), (0, -OFFSET_S), (2, OFFSET_S)])
def test_frames_are_fresh_on_all_hosts_if_one_clock_is_wrong(tmp_path, index, offset_s):
    with closing(Hosts(tmp_path)) as hosts:
        advance_system_clock(hosts.run.path / "configs" / f"host-{index}.json", offset_s)
        for host_index in range(3):
            hosts.start_host(host_index)
        hosts.wait_for_frames(range(7), 0)
        last_s = max(hosts.run.list_times(node_id, "frame")[-1] for node_id in range(7))
        hosts.wait_for_frames(range(7), last_s + 1)
    for node_id in range(7):
        assert hosts.run.list_events(node_id, "frame")[-1]["age_s"] < OFFSET_S / 2


@pytest.mark.parametrize("index", [0, 2])
def test_first_host_with_a_fast_clock_makes_no_host_skip_time(tmp_path, index):
    with closing(Hosts(tmp_path)) as hosts:
        advance_system_clock(hosts.run.path / "configs" / f"host-{index}.json", OFFSET_S)
        hosts.start_host(index)
        wait_until(lambda: hosts.run.list_events(hosts.config.node_hosts.index(index), "boot"))
        for other_index in {0, 1, 2} - {index}:
            hosts.start_host(other_index)
        hosts.wait_for_frames(range(7), 0)
        assert all(hosts.run.list_times(n, "frame")[-1] < OFFSET_S / 2 for n in range(7))


@pytest.fixture
def open_radio(tmp_path):
    def open_config(name, offset_s):
        advance_system_clock(path := tmp_path / "configs" / f"{name}.json", offset_s)
        return stack.enter_context(closing(UdpRadio(path)))

    world = create_world(6000, positions=POSITIONS)
    plan_deployment(world, create_hosts(1), tmp_path, 0, create_options({}))
    with ExitStack() as stack:
        yield open_config


def exchange_until_synchronized(radios):
    def exchange_once():
        for radio in radios:
            radio.exchange([], POSITIONS[radio.node_id])
        return abs(radios[0].get_time() - radios[1].get_time()) < OFFSET_S / 2

    wait_until(exchange_once)


@pytest.mark.parametrize("offsets_s", [(0, OFFSET_S), (OFFSET_S, 0)], ids=["air", "client"])
def test_host_that_slept_catches_up_and_no_time_decreases(open_radio, offsets_s):
    radios = []
    for name, offset_s in zip(("tablet", "replica-001"), offsets_s, strict=True):
        radios.append(open_radio(name, offset_s))
        radios[-1].exchange([], POSITIONS[0])
    exchange_until_synchronized(radios)
    assert min(radio.get_time() for radio in radios) >= OFFSET_S

    def receive_frame():
        radios[0].exchange([Send(0, EVERY_NODE, b"beacon")], POSITIONS[0])
        events = radios[1].exchange([], POSITIONS[1])
        return any(isinstance(event, Reception) and event.t >= OFFSET_S for event in events)

    wait_until(receive_frame)


def test_host_that_restarts_with_a_wrong_clock_takes_the_time_of_the_others(tmp_path):
    with closing(Hosts(tmp_path)) as hosts:
        for index in range(3):
            hosts.start_host(index)
        for offset_s in (OFFSET_S, -2 * OFFSET_S):
            hosts.wait_for_frames(range(7), max(hosts.run.list_times(0, "frame"), default=0))
            hosts.stop_host(0)
            wait_until(lambda: are_ports_free(hosts.config))
            stopped_s = hosts.run.list_times(0, "frame")[-1]
            advance_system_clock(hosts.run.path / "configs" / "host-0.json", offset_s)
            hosts.start_host(0)
            hosts.wait_for_frames(range(7), stopped_s)
            assert stopped_s < hosts.run.list_times(0, "boot")[-1] < hosts.get_time() + OFFSET_S / 2


@pytest.mark.parametrize("has_rebooted", [False, True])
def test_host_that_restarts_alone_with_a_fast_clock_makes_no_host_skip_time(tmp_path, has_rebooted):
    with closing(Hosts(tmp_path)) as hosts:
        for index in range(3):
            hosts.start_host(index)
        hosts.wait_for_frames(range(7), 1)
        hosts.stop_host(0)
        wait_until(lambda: are_ports_free(hosts.config))
        advance_system_clock(hosts.run.path / "configs" / "host-0.json", OFFSET_S)
        if has_rebooted:
            (hosts.run.path / HOST_TIME_NAME).unlink()
        (cut_path := hosts.cut_path.with_suffix(".0")).touch()
        boot_count = len(hosts.run.list_times(0, "boot"))
        hosts.start_host(0)
        wait_until(lambda: len(hosts.run.list_times(0, "boot")) > boot_count)
        cut_path.unlink()
        hosts.wait_for_frames(range(7), hosts.run.list_times(0, "boot")[-1] + 1)
        max_s = hosts.get_time() + OFFSET_S / 2
        assert all(hosts.run.list_times(n, "frame")[-1] < max_s for n in range(7))
