"""A node refuses files that are not its own, and leaves them as they are."""

import os
import shutil
import sqlite3
from contextlib import closing, suppress

import pytest

from testbed.nodes.swarm import build_small_world
from tilemesh.hardware import run_node
from tilemesh.nodes.tablet import store as tablet_store
from tilemesh.replication.storage import store
from tilemesh.runtime.deployment.deployment import plan_deployment, run_config
from tilemesh.runtime.deployment.hosts_file import Host
from tilemesh.runtime.node_files import claim_node_files
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError

FORMATS = {"tablet": tablet_store.FORMAT, "replica-001": store.FORMAT}


@pytest.fixture(scope="module")
def world():
    return build_small_world("duration_s=5", "drain_s=1")


@pytest.fixture
def directories(world, tmp_path):
    for name in ("host", "other"):
        plan_deployment(world, [Host("127.0.0.1", 21000, "127.0.0.1")], tmp_path / name, 30)
    return RunDirectory(tmp_path / "host"), RunDirectory(tmp_path / "other")


@pytest.fixture(params=["node", "hardware"])
def assert_refused(request, world):
    def read_files(directory):
        paths = (path for path in directory.path.rglob("*") if not path.name.endswith("-shm"))
        return {path: data for path in paths if path.is_file() and (data := path.read_bytes())}

    def assert_refused(directory, name, message):
        files = read_files(directory)
        start_node = {
            "node": lambda: run_config(directory.path / "configs" / f"{name}.json", world),
            "hardware": lambda: run_node(directory.path, name, None),
        }[request.param]
        with pytest.raises(ScenarioError, match=message):
            start_node()
        assert read_files(directory) == files

    return assert_refused


def write_format_version(directory, name, version):
    with closing(sqlite3.connect(directory.get_database_path(name))) as database:
        FORMATS[name]._replace(version=version).write_version(database)


@pytest.mark.parametrize("remainder", ["history", "telemetry", "flights", "results", "nodes"])
def test_plan_copied_over_a_used_directory_is_refused(directories, assert_refused, remainder):
    host, other = directories
    claim_node_files(host, host.read_plan(), (0, 1))
    for path in host.path.iterdir():
        if path.is_dir() and path.name != remainder:
            shutil.rmtree(path)
    shutil.copytree(other.path, host.path, dirs_exist_ok=True)
    assert_refused(host, "tablet", f"another mission, such as {remainder}/.*Move the directory")


def test_plan_copied_over_a_mission_of_an_earlier_release_is_refused(directories, assert_refused):
    host, _ = directories
    host.get_telemetry_path("tablet").write_text("{}\n")
    assert_refused(host, "tablet", "another mission, such as telemetry/tablet.jsonl")


def test_plan_copied_over_an_unused_one_starts_and_restarts(directories):
    host, other = directories
    shutil.copytree(other.path, host.path, dirs_exist_ok=True)
    for _ in range(2):
        claim_node_files(host, host.read_plan(), (0, 1))
        host.get_telemetry_path("tablet").write_text("{}\n")
    assert host.read_plan() == other.read_plan()


@pytest.mark.parametrize("name", FORMATS)
def test_database_of_another_mission_is_refused(directories, assert_refused, name):
    host, other = directories
    shutil.copy(other.get_database_path(name), host.get_database_path(name))
    assert_refused(host, name, f"belongs to {name} of mission {other.read_plan().mission_id}")


@pytest.mark.parametrize("name", FORMATS)
def test_database_of_another_node_is_refused(directories, assert_refused, name):
    host, _ = directories
    shutil.copy(host.get_database_path("replica-002"), host.get_database_path(name))
    assert_refused(host, name, f"belongs to replica-002 of mission .*, not to {name}")


@pytest.mark.parametrize(("name", "version"), [("tablet", 2), ("replica-001", 4)])
def test_database_older_than_its_plan_is_refused(directories, assert_refused, name, version):
    write_format_version(directories[0], name, version)
    assert_refused(directories[0], name, "an earlier release wrote it")


@pytest.mark.parametrize("name", FORMATS)
def test_database_of_a_later_format_is_refused(directories, assert_refused, name):
    write_format_version(directories[0], name, 99)
    assert_refused(directories[0], name, "format version 99")


@pytest.mark.parametrize("name", FORMATS)
def test_database_without_permission_is_refused(directories, assert_refused, monkeypatch, name):
    path = directories[0].get_database_path(name)
    # File modes do not restrict root, who may be running the tests.
    monkeypatch.setattr(os, "access", lambda target, mode: target != path or not mode & os.W_OK)
    assert_refused(directories[0], name, "no permission to write .*node.sqlite")


def test_installation_with_other_weights_is_refused(directories, assert_refused, monkeypatch):
    monkeypatch.setattr("tilemesh.model.scene_model.compute_digest", lambda _: 0xBAD)
    assert_refused(directories[0], "replica-001", "this installation has model 00000bad")


def test_single_history_of_another_mission_is_not_read(directories):
    host, other = directories
    for directory in directories:
        claim_node_files(directory, directory.read_plan(), (0,))
    other.get_history_path("tablet").write_text('{"t": 1, "node": "tablet", "event": "read"}\n')
    shutil.copy(other.get_history_path("tablet"), host.get_history_path("tablet"))
    with suppress(ScenarioError):
        claim_node_files(host, host.read_plan(), (0,))
        assert not list(host.read_history("tablet"))
