"""Directories of hosts, for `collect`."""

from itertools import permutations

import msgspec
import pytest

from testbed.runtime.fakes import create_world
from tilemesh.runtime.deployment.collection import collect_run
from tilemesh.runtime.json_files import write_json
from tilemesh.runtime.records import Counters, RunRecord, Telemetry
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.world.motion.drone import Capture

END_S = 60
NAME = "replica-001"
"""The only node of host 1."""


def append_boot(directory, boot, times_s, name=NAME):
    telemetry = [
        Telemetry(t=t, node=name, boot=boot, status={}, counters=Counters()) for t in times_s
    ]
    for path, records in (
        (directory.get_telemetry_path(name), telemetry),
        (directory.get_history_path(name), [{"t": t, "boot": boot} for t in times_s]),
        (
            directory.get_flight_log_path(name),
            [Capture(boot, t, (0, 0, 0), 0, (0, 0, 0), 0) for t in times_s],
        ),
    ):
        with path.open("ab") as file:
            file.write(msgspec.json.Encoder().encode_lines(records))
    directory.get_node_directory(name).mkdir(exist_ok=True)
    directory.get_database_path(name).write_text(f"boot {boot}")


def write_result(directory, config_name, **changes):
    fields = {"mode": "run", "speed": 1, "valid": True, "invalid_reasons": (), "violations": ()}
    fields |= {"process_count": 1, "end_s": END_S, "end_reason": "timeout", "faults": ()}
    (directory.path / "results").mkdir(exist_ok=True)
    write_json(directory.path / f"results/{config_name}.json", RunRecord(**fields | changes))


@pytest.fixture
def hosts(tmp_path):
    """Host 0 after the whole mission, and two unused directories for host 1."""
    world = create_world(END_S)
    plan = world.create_mission_plan(b"key")
    directories = [RunDirectory(tmp_path / name) for name in ("host-0", "old", "new")]
    for directory in directories:
        directory.create(world.scenario, plan)
    for name in set(map(plan.get_node_name, range(plan.drone_count + 1))) - {NAME}:
        append_boot(directories[0], 0, range(0, END_S, 2), name)
    write_result(directories[0], "host-0")
    return directories


def collect_hosts(hosts):
    contents = []
    for index, sources in enumerate(permutations(host.path for host in hosts)):
        collect_run(sources, path := hosts[0].path.with_name(f"run-{index}"))
        contents.append({p.relative_to(path): p.read_bytes() for p in path.rglob("*.*")})
    assert all(content == contents[0] for content in contents)
    run = RunDirectory(path)
    for host in hosts:
        for source_path in host.path.glob("*/*.jsonl"):
            lines = (path / source_path.relative_to(host.path)).read_bytes().splitlines()
            expected = source_path.read_bytes().splitlines()
            assert [line for line in lines if line in expected] == expected
    return run
