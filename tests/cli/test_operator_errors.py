"""The operator's commands with repeated hosts, full or unreadable disks, and interruptions."""

import shutil
import sqlite3

import pytest

from testbed.evaluation.missions import TINY_MISSION
from testbed.runtime.fakes import create_hosts, create_world
from tilemesh import api
from tilemesh.cli.deploy import collect_hosts
from tilemesh.cli.recover import recover_shards
from tilemesh.runtime.deployment.deployment import plan_deployment
from tilemesh.runtime.deployment.hosts_file import list_address_warnings, read_hosts
from tilemesh.runtime.disk import SqliteDisk
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError
from tilemesh.viewer import exports
from tilemesh.viewer.annotations import AnnotationStore


@pytest.fixture(scope="module")
def run_path(tmp_path_factory):
    scenario = api.load_scenario("demo", [*TINY_MISSION, "duration_s=15", "drain_s=5"])
    return api.run_mission(scenario, tmp_path_factory.mktemp("mission")).directory


@pytest.mark.parametrize("line", ["alpha", "Alpha:20000", "alpha alpha # spare"])
def test_repeated_host_is_refused(tmp_path, line):
    (path := tmp_path / "hosts").write_text(f"alpha\nbeta\n{line}\n")
    with pytest.raises(ScenarioError, match=r"line 3: .* repeats an earlier line"):
        read_hosts(path, 7)


def test_shared_address_gets_a_warning(tmp_path):
    (path := tmp_path / "hosts").write_text("alpha\nbeta\nalpha:30000\n")
    (warning,) = list_address_warnings(read_hosts(path, 7))
    assert "2 hosts have the address alpha" in warning


def test_plan_names_the_database_that_does_not_fit(tmp_path, monkeypatch):
    def fail_to_sync(disk):
        raise sqlite3.OperationalError("database or disk is full")

    monkeypatch.setattr(SqliteDisk, "sync", fail_to_sync)
    with pytest.raises(ScenarioError, match=r"node\.sqlite: database or disk is full"):
        plan_deployment(create_world(60), create_hosts(1), tmp_path, 600)


def test_recover_fails_if_it_can_read_no_disk(run_path, monkeypatch, capsys):
    def fail_to_open(directory, name):
        raise sqlite3.OperationalError("disk I/O error")

    monkeypatch.setattr(RunDirectory, "open_database", fail_to_open)
    with pytest.raises(ScenarioError, match="no shard was checked"):
        recover_shards(run_path)
    assert "replica-001 cannot be read (disk I/O error)" in capsys.readouterr().err


def test_interrupted_collect_leaves_no_run_that_lacks_markers(run_path, tmp_path, monkeypatch):
    def interrupt(*arguments):
        raise KeyboardInterrupt

    sources = [shutil.copytree(run_path, tmp_path / name) for name in ("old", "new")]
    for source in sources:
        AnnotationStore(source / "nodes/tablet").add_marker(1, 0, (1, 1, 0), "victim", source.name)
    monkeypatch.setattr(AnnotationStore, "merge_writes", interrupt)
    with pytest.raises(KeyboardInterrupt):
        collect_hosts(sources, tmp_path / "run")
    assert not any((tmp_path / "run").iterdir())


def test_pdf_export_names_a_full_disk(run_path, tmp_path, monkeypatch):
    def write_to_full_device(content, path):
        path.symlink_to("/dev/full")
        return write_export(content, path)

    write_export = exports.write_export
    monkeypatch.setattr(exports, "write_export", write_to_full_device)
    with pytest.raises(ValueError, match="No space left on device"):
        exports.export_map(run_path, tmp_path / "map.pdf")
