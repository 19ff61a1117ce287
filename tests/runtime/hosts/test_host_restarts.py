"""Planned hosts that are restarted, replaced or renamed, or that lose one process."""

import json
import os
import signal
import socket
from contextlib import ExitStack, closing

import pytest

from testbed.runtime.fakes import (
    CountingReplica,
    FinishedRun,
    IdleNode,
    create_hosts,
    create_options,
    create_world,
    wait_until,
)
from testbed.runtime.hosts import POSITIONS
from tilemesh.hardware import EVERY_NODE, Reception, Send, SendReport, UdpRadio
from tilemesh.runtime.deployment import deployment
from tilemesh.runtime.deployment.deployment import plan_deployment, run_config
from tilemesh.viewer.endpoint import create_endpoint


def edit_hosts(config_path, name, *changes):
    """Return a copy of the config, with one dictionary of changes for each of its first hosts."""
    config = json.loads(config_path.read_text())
    for host, change in zip(config["hosts"], changes, strict=False):
        host.update(change)
    config_path.with_stem(name).write_text(json.dumps(config))
    return config_path.with_stem(name)


def wait_for_broadcast(sender, receiver):
    def exchange_once():
        nonlocal commands
        events = sender.exchange(commands, POSITIONS[1])
        commands = [send] if any(isinstance(event, SendReport) for event in events) else []
        events = receiver.exchange([], POSITIONS[0])
        return any(isinstance(event, Reception) and event.frame == send.frame for event in events)

    send = Send(0, EVERY_NODE, os.urandom(8))
    commands = [send]
    wait_until(exchange_once)


@pytest.fixture
def configs(tmp_path):
    """The configs of the tablet and of a node on the second host, and four hosts' addresses."""
    hosts, world = create_hosts(4), create_world(600, positions=POSITIONS)
    config = plan_deployment(world, hosts[:2], tmp_path, 0, create_options({}))
    name = FinishedRun(tmp_path).read_plan().get_node_name(config.node_hosts.index(1))
    paths = [tmp_path / "configs" / f"{name}.json" for name in ("tablet", name)]
    return *paths, [host.address for host in hosts]


def test_replaced_host_that_returns_for_a_moment_does_not_silence_its_replacement(configs):
    tablet_path, node_path, addresses = configs
    old_path = edit_hosts(node_path, "old", {}, {"bind_address": addresses[2]})

    def has_old_host_joined():
        for radio in (tablet, replacement, old):
            radio.exchange([], POSITIONS[radio.node_id])
        return old._air._remote is not None and old._air._remote.received_count > 5

    with closing(UdpRadio(tablet_path)) as tablet, closing(UdpRadio(node_path)) as replacement:
        with closing(UdpRadio(old_path)) as old:
            wait_for_broadcast(replacement, tablet)
            wait_until(has_old_host_joined)
        wait_for_broadcast(replacement, tablet)
        with closing(UdpRadio(old_path)) as old:
            wait_for_broadcast(replacement, tablet)
            wait_until(has_old_host_joined)
            replacement.close()
            wait_for_broadcast(old, tablet)


def test_host_whose_name_resolves_only_later_and_then_changes_is_joined(configs, monkeypatch):
    def resolve_name(name):
        if name not in names:
            raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")
        return names[name]

    (tablet_path, node_path, addresses), names = configs, {}
    names[addresses[1]] = addresses[1]
    monkeypatch.setattr(socket, "gethostbyname", resolve_name)
    with closing(UdpRadio(edit_hosts(node_path, "named", {"address": "tablet.test"}))) as radio:
        for address in addresses[2:]:
            names["tablet.test"] = names[address] = address
            path = edit_hosts(tablet_path, "moved", {"address": address, "bind_address": address})
            with closing(UdpRadio(path)) as tablet:
                wait_for_broadcast(radio, tablet)


def plan_host(path, world, options):
    plan_deployment(world, create_hosts(1), path, 0, options)
    return path / "configs" / "host-0.json", FinishedRun(path)


def interrupt_when(is_done):
    def monitor(now, telemetry):
        if is_done(now):
            raise KeyboardInterrupt

    return monitor


def test_killed_node_is_started_again(tmp_path):
    class KilledOnce(IdleNode):
        def poll(self, now):
            if not (tmp_path / "killed").exists():
                (tmp_path / "killed").write_text(str(now))
                os.kill(os.getpid(), signal.SIGKILL)
            self.platform.record_event("poll", 0)

    def is_done(now):
        start_times_s.append(now)
        return run.list_events(1, "poll") or now > start_times_s[0] + 60

    world, start_times_s = create_world(6000), []
    options = create_options({1: KilledOnce}, speed=2, monitor=interrupt_when(is_done))
    config_path, run = plan_host(tmp_path / "plan", world, options)
    record = run_config(config_path, world, options)
    assert run.list_events(1, "poll")
    assert "replica-001 ended unexpectedly" in record.invalid_reasons[0]


def test_interrupted_host_announces_no_end_of_the_mission(tmp_path):
    def start_viewer(node, directory, get_time):
        return lambda has_ended: (tmp_path / "has_ended").write_text(str(has_ended))

    world = create_world(6000)
    options = create_options({}, monitor=interrupt_when(bool), tablet_hook=start_viewer)
    run_config(plan_host(tmp_path / "plan", world, options)[0], world, options)
    assert (tmp_path / "has_ended").read_text() == "False"


def start_at(config_path, mission_s, monkeypatch):
    """Set the clock at the last moment, so that no preparation takes mission time."""

    def run_nodes(mission, sockets, peers, record_path):
        start_unix_s = deployment.time.time() - mission_s / mission.options.speed
        return original(mission, sockets, peers._replace(start_unix_s=start_unix_s), record_path)

    monkeypatch.undo()
    original = deployment.run_nodes
    monkeypatch.setattr(deployment, "run_nodes", run_nodes)
    return config_path


def test_host_whose_preparation_outlasts_the_mission_is_invalid(tmp_path, monkeypatch):
    world, options = create_world(6000), create_options({})
    config_path, _ = plan_host(tmp_path, world, options)
    record = run_config(start_at(config_path, 6001, monkeypatch), world, options)
    assert "after the mission's end" in "".join(record.invalid_reasons)


def test_restart_of_the_host_does_not_turn_a_rollback_into_a_wipe(tmp_path, monkeypatch):
    def fly_until(start_s, is_done):
        options = create_options(nodes, speed=2, monitor=interrupt_when(is_done))
        run_config(start_at(config_path, start_s, monkeypatch), world, options)

    fault = {"kind": "rollback", "target": "replicas", "count": 3, "duration_s": 1}
    world = create_world(6000, faults=[{"at_s": 3000, "rollback_s": 100, **fault}])
    nodes = dict.fromkeys((1, 2, 3), CountingReplica)
    config_path, run = plan_host(tmp_path, world, create_options(nodes, speed=2))
    fly_until(0, lambda now: run.list_events(1, "sync"))
    fly_until(2970, lambda now: run.list_times(1, "disk")[-1] > 3000)
    assert run.list_events(1, "disk")[-1]["row_count"] > 0


def test_address_of_a_planned_missions_page_outlasts_a_restart(tmp_path):
    with ExitStack() as stack:
        urls = []
        for name in ("first", "first", "second"):
            if not (path := tmp_path / name).exists():
                plan_host(path, create_world(), create_options({}))
            endpoint = create_endpoint("127.1", directory=path)
            urls.append(endpoint.url)
        stack.enter_context(socket.create_server((endpoint.host, endpoint.port)))
        assert create_endpoint("127.1", directory=path).port != endpoint.port
    assert urls[0] == urls[1]
    assert endpoint.token not in urls[0]
