"""A directory that is copied over an earlier copy, which keeps the files that the source lacks."""

import shutil
import sqlite3
from contextlib import closing
from functools import partial

import msgspec
import pytest
from msgspec.structs import replace

from testbed.runtime.collection import append_boot
from testbed.runtime.fakes import create_hosts, create_world
from tilemesh.evaluation.audit.replay import replay_run
from tilemesh.evaluation.audit.run_audit import audit_run
from tilemesh.replication.storage import store
from tilemesh.runtime.deployment.collection import collect_run
from tilemesh.runtime.deployment.deployment import plan_deployment
from tilemesh.runtime.disk import SqliteDisk, connect_read_only, is_database_open
from tilemesh.runtime.disk_progress import describe_outdated_disk
from tilemesh.runtime.node_files import ANNOTATIONS_NAME, claim_node_files
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError
from tilemesh.viewer.annotations import AnnotationStore
from tilemesh.viewer.archive import find_tablet_directory

copy_directory = partial(shutil.copytree, dirs_exist_ok=True)


@pytest.mark.parametrize("is_probed", [False, True], ids=["closed", "probed_by_recover"])
def test_copy_after_the_end_replaces_a_copy_of_the_running_node(tmp_path, is_probed):
    (source := tmp_path / "host").mkdir()
    with closing(SqliteDisk(source / "node.sqlite", None, use_fsync=False)) as disk:
        disk.database.execute("CREATE TABLE numbers (value)")
        disk.sync()
        copy_directory(source, tmp_path / "copy")
        disk.database.execute("INSERT INTO numbers VALUES (1)")
        disk.sync()
    assert not (is_probed and is_database_open(source / "node.sqlite"))
    copy_directory(source, tmp_path / "copy")
    with closing(connect_read_only(tmp_path / "copy/node.sqlite")) as database:
        assert database.execute("SELECT value FROM numbers").fetchall() == [(1,)]


def test_copy_replaces_the_hot_journal_of_an_earlier_copy_of_the_markers(tmp_path):
    (source := tmp_path / "host").mkdir()
    markers = AnnotationStore(source)
    markers.add_marker(1, 0, (1, 1, 0), "victim", "first")
    with closing(sqlite3.connect(source / ANNOTATIONS_NAME)) as database:
        database.execute("PRAGMA synchronous = OFF")  # The journal is then valid before the commit.
        database.execute("DELETE FROM writes")
        copy_directory(source, tmp_path / "copy")
    markers.add_marker(2, 0, (2, 1, 0), "victim", "second")
    copy_directory(source, tmp_path / "copy")
    assert len(AnnotationStore(tmp_path / "copy").read_markers()) == 2


def revert_tablet(database):
    database.execute("DELETE FROM views WHERE t > 20")
    database.execute("DELETE FROM statuses WHERE t > 20")


def revert_replica(database):
    for shard in store.list_shards(database):
        record = store.read_shard_record(database, shard)
        record.applied_index //= 2
        store.SHARDS.write(database, shard, 0, record)
        store.LOG.delete_from(database, shard, record.applied_index + 1)


@pytest.mark.parametrize("check_run", [audit_run, replay_run])
@pytest.mark.parametrize(
    ("name", "revert_disk"), [("tablet", revert_tablet), ("replica-002", revert_replica)]
)
def test_disk_that_is_older_than_its_telemetry_gets_no_verdict(
    run_copy, check_run, name, revert_disk
):
    with closing(sqlite3.connect(run_copy.get_database_path(name))) as database, database:
        revert_disk(database)
    with pytest.raises(ScenarioError, match=f"{name}/node.sqlite is older"):
        check_run(run_copy.path)


@pytest.fixture
def host(tmp_path):
    """A planned directory in which only the tablet has run."""
    plan_deployment(create_world(60), create_hosts(2), tmp_path / "host", 600)
    directory = RunDirectory(tmp_path / "host")
    claim_node_files(directory, directory.read_plan(), (0,))
    directory.get_telemetry_path("tablet").touch()
    return directory


def add_unowned_markers(directory):
    with closing(
        sqlite3.connect(directory.get_node_directory("tablet") / ANNOTATIONS_NAME)
    ) as database:
        database.execute("PRAGMA user_version = 3")


def test_collect_refuses_the_markers_of_an_earlier_release(host, tmp_path):
    add_unowned_markers(host)
    with pytest.raises(ScenarioError, match=r"annotations\.sqlite: an earlier release"):
        collect_run([host.path], tmp_path / "run")
    assert not (tmp_path / "run").exists()


def test_collect_refuses_the_records_of_a_node_that_this_host_ran_in_an_earlier_release(
    host, tmp_path
):
    append_boot(host, 1, range(0, 60, 2))
    with pytest.raises(ScenarioError, match="another mission, such as telemetry/replica-001"):
        collect_run([host.path], tmp_path / "run")


def test_viewer_refuses_the_markers_of_an_earlier_release(host):
    add_unowned_markers(host)
    with pytest.raises(ScenarioError, match=r"annotations\.sqlite: an earlier release"):
        find_tablet_directory(host.path)


def test_viewer_warns_of_a_map_that_is_older_than_the_telemetry(run_copy, caplog):
    find_tablet_directory(run_copy.path)
    assert not caplog.text
    with closing(sqlite3.connect(run_copy.get_database_path("tablet"))) as database, database:
        revert_tablet(database)
    find_tablet_directory(run_copy.path)
    assert "not the tablet's last map" in caplog.text


def test_tablet_whose_clock_was_behind_its_hosts_is_not_outdated(run_copy):
    records = [replace(record, t=record.t + 30) for record in run_copy.read_telemetry("tablet")]
    run_copy.get_telemetry_path("tablet").write_bytes(msgspec.json.Encoder().encode_lines(records))
    assert describe_outdated_disk(run_copy, "tablet") is None
