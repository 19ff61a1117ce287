"""`collect` on host directories with scripted records, in every order of the sources."""

import shutil
import stat

import msgspec
import pytest

from testbed.runtime.collection import (
    END_S,
    NAME,
    append_boot,
    collect_hosts,
    hosts,  # noqa: F401
    write_result,
)
from testbed.runtime.fakes import create_hosts, create_options, create_world
from tilemesh.runtime.deployment import collection
from tilemesh.runtime.deployment.collection import collect_run
from tilemesh.runtime.deployment.deployment import plan_deployment, run_config
from tilemesh.runtime.records import FaultRecord
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.simulator.simulator import simulate
from tilemesh.scenario.errors import ScenarioError

# ruff: noqa: F811


def list_outages(run):
    return [msgspec.structs.astuple(outage) for outage in run.read_run().outages]


def test_restored_backup_keeps_the_later_records_of_the_original(hosts):
    append_boot(hosts[1], 1, range(0, 32, 2))
    append_boot(hosts[2], 1, range(0, 10, 2))
    append_boot(hosts[2], 2, range(33, END_S, 2))
    run = collect_hosts(hosts)
    assert run.get_database_path(NAME).read_text() == "boot 2"
    assert run.read_run().valid
    assert list_outages(run) == [(NAME, "crash", 30, 33)]


@pytest.mark.parametrize("resumed_times_s", [[75], range(40, END_S + 1, 2)])
def test_replaced_host_that_resumes_is_not_the_last(hosts, resumed_times_s):
    append_boot(hosts[1], 1, [*range(0, 20, 2), *resumed_times_s])
    write_result(hosts[1], "host-1", end_s=resumed_times_s[-1])
    append_boot(hosts[2], 2, range(25, END_S, 2))
    run = collect_hosts(hosts)
    times_s = [record["t"] for record in run.read_history(NAME)]
    assert times_s == sorted(times_s)
    assert run.get_database_path(NAME).read_text() == "boot 2"
    assert run.read_run().end_s == END_S
    assert list_outages(run) == [(NAME, "crash", 18, 25)]


def test_replaced_host_that_restarts_briefly_is_not_the_last(hosts):
    append_boot(hosts[1], 1, range(0, 20, 2))
    append_boot(hosts[2], 2, range(25, END_S, 2))
    append_boot(hosts[1], 3, range(40, 46, 2))
    assert collect_hosts(hosts).get_database_path(NAME).read_text() == "boot 2"


def test_restart_with_an_earlier_clock_keeps_the_order_of_the_records(hosts):
    append_boot(hosts[1], 1, range(0, 40, 2))
    append_boot(hosts[1], 2, range(21, END_S, 2))
    boots = [record["boot"] for record in collect_hosts(hosts).read_history(NAME)]
    assert boots == sorted(boots)


@pytest.mark.parametrize("resumed_times_s", [[], [75]])
def test_host_that_never_returned_makes_the_run_invalid(hosts, resumed_times_s):
    append_boot(hosts[1], 1, [*range(0, 22, 2), *resumed_times_s])
    record = collect_hosts(hosts).read_run()
    assert not record.valid
    assert record.invalid_reasons == (f"{NAME} stopped at 20 s and never returned",)


def test_faults_of_the_scenario_are_no_outages(hosts):
    faults = tuple(
        FaultRecord(index=0, kind=kind, target="all", at_s=at_s, end_s=end_s, nodes=(NAME,))
        for kind, at_s, end_s in (("pause", 9, 30), ("crash", 20, 35), ("destroy", 46, None))
    )
    write_result(hosts[0], "host-0", faults=faults)
    append_boot(hosts[1], 1, range(0, 9, 2))
    append_boot(hosts[1], 2, range(35, 46, 2))
    run = collect_hosts(hosts)
    assert run.read_run().valid
    assert list_outages(run) == []


def test_mission_that_no_host_finished_is_collected_as_interrupted(hosts):
    shutil.rmtree(hosts[0].path / "results")
    append_boot(hosts[1], 1, range(0, END_S, 2))
    record = collect_hosts(hosts).read_run()
    assert (record.valid, record.end_reason, record.end_s) == (False, "interrupted", END_S - 2)


def test_plan_that_was_not_flown_is_refused(hosts, tmp_path):
    with pytest.raises(ScenarioError, match="has not been flown"):
        collect_run([hosts[1].path], tmp_path / "run")


def test_results_of_all_starts_count(hosts):
    append_boot(hosts[1], 1, range(0, 30, 2))
    append_boot(hosts[2], 2, range(33, END_S, 2))
    stall = {"valid": False, "invalid_reasons": ("stalled",), "worst_stall_share": 0.5}
    write_result(hosts[1], "host-1", end_s=30, end_reason="interrupted", **stall)
    write_result(hosts[2], "host-1")
    record = collect_hosts(hosts).read_run()
    assert record.invalid_reasons == ("host-1: stalled",)
    assert (record.worst_stall_share, record.process_count, record.end_s) == (0.5, 2, END_S)


def test_repeated_start_keeps_the_earlier_result(tmp_path):
    world, options = create_world(3600), create_options({}, monitor=lambda *_: True)
    plan_deployment(world, create_hosts(1), tmp_path / "host", 0, options)
    stall = {"valid": False, "invalid_reasons": ("stalled",), "end_reason": "interrupted"}
    write_result(RunDirectory(tmp_path / "host"), "host-0", end_s=0.5, **stall)
    run_config(tmp_path / "host/configs/host-0.json", world, options)
    record = collect_run([tmp_path / "host"], tmp_path / "run")
    assert "host-0: stalled" in record.invalid_reasons
    assert (record.process_count, record.end_reason) == (7, "stopped")


def test_write_protection_is_not_copied(hosts):
    append_boot(hosts[1], 1, range(0, END_S, 2))
    hosts[1].get_database_path(NAME).chmod(0o400)
    assert stat.S_IMODE(collect_hosts(hosts).get_database_path(NAME).stat().st_mode) == 0o600


def test_interrupted_collection_can_be_repeated(hosts, tmp_path, monkeypatch):
    def interrupt(*_):
        assert not (tmp_path / "run/plan.json").exists()
        raise KeyboardInterrupt

    append_boot(hosts[0], 1, range(0, END_S, 2))
    monkeypatch.setattr(collection, "write_reported_trajectory", interrupt)
    with pytest.raises(KeyboardInterrupt):
        collect_run([hosts[0].path], tmp_path / "run")
    monkeypatch.undo()
    assert collect_run([hosts[0].path], tmp_path / "run").valid


@pytest.mark.parametrize("lost_count", [0, 1, 2])
def test_host_that_died_in_the_last_seconds_is_named(tmp_path, lost_count):
    host = RunDirectory(tmp_path / "host")
    record = simulate(create_world(9), host.path, create_options({}))
    write_result(host, "host-0", end_s=record.end_s)
    lines = (path := host.get_telemetry_path(NAME)).read_bytes().splitlines(keepends=True)
    path.write_bytes(b"".join(lines[: len(lines) - lost_count]))
    reasons = collect_run([host.path], tmp_path / "run").invalid_reasons
    assert [reason.partition(" stopped at")[0] for reason in reasons] == [NAME] * bool(lost_count)
