"""One mission on several hosts, all of them on loopback."""

import json
import os
import shutil
import signal
from functools import partial

import pytest

from testbed.runtime.fakes import (
    CountingReplica,
    FinishedRun,
    create_hosts,
    create_options,
    create_sender,
    create_world,
    wait_until,
)
from testbed.runtime.planned_time import MANUAL_START_S, launch_mission, skip_to_time
from tilemesh.protocol.radio import EVERY_NODE
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.runtime.deployment.collection import collect_run
from tilemesh.runtime.deployment.deployment import plan_deployment, read_config, run_config
from tilemesh.runtime.deployment.hosts_file import Host, read_hosts
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.processes.process_tools import fork_process
from tilemesh.runtime.processes.warm_up import warm_kernels
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError

NODES = {
    **dict.fromkeys((1, 2, 3), create_sender(0, interval_s=0.1, base=CountingReplica)),
    **dict.fromkeys((4, 5), create_sender(0, interval_s=0.1)),
    6: create_sender(EVERY_NODE, interval_s=0.1),
}


def test_hosts_fly_one_mission_with_a_restart_and_are_collected(tmp_path):
    def start_host(index, directory):
        config_path = directory / "configs" / f"host-{index}.json"
        return fork_process(lambda: run_config(config_path, world, options))

    def list_events(node_id, event, **fields):
        run = FinishedRun(copies[(0, 1, 3)[config.node_hosts[node_id]]])
        return run.list_events(node_id, event, **fields)

    def count_restarted_scouts():
        return sum(any(event["t"] >= 3001 for event in list_events(n, "boot")) for n in (4, 5, 6))

    fault = {"at_s": 3000, "kind": "crash", "target": "scouts", "count": 2, "duration_s": 1}
    world, options = create_world(6000, faults=[fault]), create_options(NODES, speed=2)
    warm_kernels(Mission(world, world.create_mission_plan(b""), tmp_path, options))
    config = plan_deployment(world, create_hosts(3), tmp_path / "plan", 1, options)
    plan = RunDirectory(tmp_path / "plan").read_plan()
    assert plan.node_hosts == config.node_hosts
    assert all(len(set(map(plan.get_host, members))) == 3 for members in plan_shards(plan).members)
    copies = [shutil.copytree(tmp_path / "plan", tmp_path / f"copy-{i}") for i in range(4)]
    process_ids = [start_host(index, copies[index]) for index in range(3)]

    moved_id = config.node_hosts.index(2)
    first_copy = FinishedRun(copies[2])
    wait_until(lambda: first_copy.list_events(moved_id, "sync"))
    os.kill(process_ids[2], signal.SIGINT)
    os.waitpid(process_ids[2], 0)
    shutil.rmtree(copies[3] / "nodes")
    process_ids[2] = start_host(2, copies[3])
    wait_until(lambda: all(list_events(node_id, "frame", sender=6) for node_id in range(6)))
    wait_until(lambda: all(list_events(0, "frame", sender=node_id) for node_id in range(1, 7)))
    wait_until(lambda: list_events(moved_id, "sync"))
    skip_to_time(RunDirectory(copies[0]), 2990)
    wait_until(lambda: count_restarted_scouts() >= 2)
    skip_to_time(RunDirectory(copies[0]), 5990)
    assert [os.waitpid(process_id, 0)[1] for process_id in process_ids] == [0, 0, 0]

    record = collect_run(copies, tmp_path / "run")
    run = FinishedRun(tmp_path / "run")
    assert (record.process_count, record.end_reason, record.violations) == (7, "timeout", ())
    assert {event["tile"] for event in run.list_events(0, "frame")} == set(range(1, 7))
    assert all(run.list_events(node_id, "frame", sender=6) for node_id in range(6))
    assert [event["row_count"] for event in run.list_events(moved_id, "disk")] == [0, 0]
    restarted_names = [
        plan.get_node_name(n) for n in (4, 5, 6) if run.list_times(n, "boot")[-1] >= 3001
    ]
    assert tuple(restarted_names) == record.faults[0].nodes
    assert run.get_database_path(plan.get_node_name(moved_id)).exists()

    for index in (3, 2):  # After a power cut, only histories and disks remain.
        shutil.rmtree(copies[index] / "telemetry")
        collect_run(copies, tmp_path / f"power-cut-{index}")
        events = FinishedRun(tmp_path / f"power-cut-{index}").list_events(moved_id, "disk")
        assert events == run.list_events(moved_id, "disk")

    partial_record = collect_run(copies[:1], tmp_path / "partial")
    assert "no source has run" in partial_record.invalid_reasons[-1]


@pytest.mark.parametrize("host_count", [1, 3])
def test_host_of_a_finished_mission_is_refused(tmp_path, host_count):
    world, options = create_world(2), create_options({}, speed=2)
    plan_deployment(world, create_hosts(host_count), tmp_path, MANUAL_START_S, options)
    process_id = fork_process(lambda: run_config(tmp_path / "configs/host-0.json", world, options))
    launch_mission(RunDirectory(tmp_path))
    assert os.waitpid(process_id, 0)[1] == 0
    with pytest.raises(ScenarioError, match="mission ended"):
        read_config(tmp_path / "configs" / "tablet.json")


def test_config_of_another_plan_is_refused(tmp_path):
    for name in ("first", "second"):
        plan_deployment(create_world(), create_hosts(1), tmp_path / name, 600, create_options({}))
    path = shutil.copy(tmp_path / "first/configs/tablet.json", tmp_path / "second/configs/x.json")
    with pytest.raises(ScenarioError, match="different plans"):
        read_config(path)


@pytest.mark.parametrize("name", ["plan.json", "configs/tablet.json", "results/tablet.json"])
def test_file_of_a_later_format_version_is_refused(tmp_path, name):
    path = tmp_path / "plan"
    plan_deployment(create_world(), create_hosts(1), path, 600, create_options({}))
    (path / "results").mkdir()
    (path / "results/tablet.json").write_text('{"format_version": 1}')
    document = json.loads((path / name).read_text())
    version = document["format_version"] + 1
    (path / name).write_text(json.dumps({"new_key": 0, **document, "format_version": version}))
    collect = partial(collect_run, [path], tmp_path / "run")
    read_file = partial(read_config, path / name) if name.startswith("configs") else collect
    with pytest.raises(ScenarioError, match=f"{name} has format version {version}"):
        read_file()


def test_host_with_other_flights_is_refused(tmp_path):
    plan_deployment(create_world(), create_hosts(1), tmp_path, 600, create_options({}))
    world = create_world()
    positions = world.flight_plan.get_positions(0)
    world.flight_plan.get_positions = lambda t: positions + 0.01
    with pytest.raises(ScenarioError, match="other flights"):
        run_config(tmp_path / "configs" / "tablet.json", world)


def test_hosts_file(tmp_path):
    path = tmp_path / "hosts"
    path.write_bytes(b"\xef\xbb\xbf# swarm\r\nalpha\r\n\r\n 10.0.0.2:30000\t0.0.0.0 # second")
    assert read_hosts(path, 7) == [
        Host("alpha", 20_000, "alpha"),
        Host("10.0.0.2", 30_000, "0.0.0.0"),
    ]


@pytest.mark.parametrize(
    ("text", "message"),
    [("", "lists 0 hosts"), ("a\nb:x", "line 2: expected ADDRESS"), ("a:65530", "base port")],
)
def test_bad_hosts_file(tmp_path, text, message):
    (tmp_path / "hosts").write_text(text)
    with pytest.raises(ScenarioError, match=message):
        read_hosts(tmp_path / "hosts", 7)


def test_only_the_owner_can_read_a_file_with_the_mission_key(tmp_path):
    (tmp_path / "configs").mkdir()
    (tmp_path / "configs/tablet.json").touch(0o644)
    plan_deployment(create_world(), create_hosts(1), tmp_path, 600, create_options({}))
    key = json.loads((tmp_path / "plan.json").read_text())["key"]
    paths = [path for path in tmp_path.rglob("*.json") if key in path.read_text()]
    assert len(paths) == 9
    assert {path.stat().st_mode & 0o777 for path in paths} == {0o600}
