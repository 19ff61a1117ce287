"""`tilemesh sortie` for drones on the hardware API, and for hosts of simulated nodes."""

import json
import os
import shutil
import signal
from contextlib import closing
from pathlib import Path

import pytest
from typer.testing import CliRunner

from testbed.cli.bench import Bench
from testbed.cli.drivers import SITE
from testbed.missions.incidents import SORTIE_OVERRIDES, load_incident, read_last_status
from testbed.runtime.clocks import advance_system_clock
from testbed.runtime.fakes import create_hosts, wait_until
from testbed.runtime.planned_time import keep_hosts_in_lockstep, skip_to_time, wait_for_hosts
from testbed.viewer.clients import create_client
from tilemesh.cli.main import app
from tilemesh.evaluation.audit.replay import replay_run
from tilemesh.evaluation.audit.run_audit import audit_run
from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.protocol.versions import get_epoch
from tilemesh.runtime.deployment.collection import collect_run
from tilemesh.runtime.deployment.deployment import plan_deployment, run_config
from tilemesh.runtime.deployment.node_config import load_config
from tilemesh.runtime.deployment.shared_clock import read_min_time
from tilemesh.runtime.json_files import write_checked_json
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.processes.process_tools import fork_process
from tilemesh.runtime.processes.warm_up import warm_kernels
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.loader import parse_scenario
from tilemesh.world.world import build_world

RADIO_TIME_S = 80


def run_sortie_command(directory, *options):
    arguments = map(str, ("sortie", directory.path, *options))
    return CliRunner().invoke(app, list(arguments), catch_exceptions=False).output


def read_views(directory, name="tablet"):
    with closing(directory.open_database(name)) as database:
        return {view.tile: view for view in TabletStore(database).read_views()}


def start_drones(bench, directory, first_index=0):
    plan = directory.read_current_plan()
    for name in plan.list_names(plan.drone_ids)[first_index:]:
        bench.start_node(name, clock_s=0, directory=directory)


@pytest.fixture
def bench(tmp_path):
    """It has flown for 12 s. Each tablet has a directory of its own."""
    swarm = {"drones": 4, "navigation": "explore", "radio_time_s": RADIO_TIME_S}
    keys = {"duration_s": 86_400, "building": {"kind": "site", **SITE}, "tablets": [{}]}
    world = build_world(parse_scenario({**keys, "swarm": swarm}))
    plan_deployment(world, create_hosts(1), tmp_path / "first", 600)
    bench = Bench(RunDirectory(tmp_path / "first"))
    bench.other = RunDirectory(shutil.copytree(tmp_path / "first", tmp_path / "other"))
    bench.start_node("tablet")
    bench.start_node("tablet-1", directory=bench.other)
    bench.start_drones()
    bench.run_for(12)
    yield bench
    bench.stop_nodes()


def test_a_later_sortie_continues_the_map_on_hardware(bench, tmp_path):
    bench.run_for(RADIO_TIME_S - 12)
    bench.stop_nodes()
    first_views, drones = read_views(bench.directory), RunDirectory(tmp_path / "drones")
    for directory, name in (bench.directory, "tablet"), (bench.other, "tablet-1"):
        path = directory.path / "launches" / f"{name}.json"
        write_checked_json(path, json.loads(path.read_text()) | {"system_boot_id": "earlier"})
        os.utime(path, (path.stat().st_mtime - 50_000,) * 2)  # Their system clocks are wrong.
    options = "--output", drones.path, "--drones", 6, "--start-in", 20
    with pytest.raises(ScenarioError, match="State with --off-for"):
        run_sortie_command(bench.directory, *options, "--number", 1)
    off_option = "--off-for", 7200
    options += off_option
    with pytest.raises(ScenarioError, match="state this one's --number"):
        run_sortie_command(bench.directory, *options)
    with pytest.raises(ScenarioError, match="region must be the lowest corner"):
        run_sortie_command(bench.directory, *options, "--number", 1, "--region", 4, 4, 3, 0, 0, 0)
    (tmp_path / "file").touch()
    with pytest.raises(ScenarioError, match="cannot create output directory"):
        run_sortie_command(
            bench.directory, *options, "--output", tmp_path / "file" / "drones", "--number", 1
        )
    with pytest.raises(ScenarioError, match=r"sorties\[0\].region"):
        run_sortie_command(
            bench.directory, *options, "--number", 1, "--region", 0, 0, 0, 5, 5, "inf"
        )
    with pytest.raises(ScenarioError, match="region is outside the box"):
        run_sortie_command(
            bench.directory, *options, "--number", 1, "--region", *[90] * 3, *[95] * 3
        )
    assert read_views(bench.directory) == first_views
    assert "replica-005: UDP" in run_sortie_command(bench.directory, *options, "--number", 1)
    with pytest.raises(ScenarioError, match=r"next sortie of .* is 1"):
        run_sortie_command(bench.other, "--output", tmp_path / "unused", "--number", 2)
    with pytest.raises(ScenarioError, match="State with --off-for"):
        run_sortie_command(bench.other, "--from", drones.path)
    run_sortie_command(bench.other, "--from", drones.path, *off_option)
    plan = drones.read_current_plan()
    assert plan.sortie.start_s == pytest.approx(7200 + RADIO_TIME_S + 20, abs=15)

    bench.start_node("tablet", clock_s=0)
    bench.start_node("tablet-1", clock_s=0, directory=bench.other)
    start_drones(bench, drones)
    bench.run_for(8)
    status = create_client(bench.directory.path).get("/api/status").json()
    assert status["unheard_drones"] or status["drones"]
    bench.run_for(20 + RADIO_TIME_S)
    bench.stop_nodes()
    for directory, name in (bench.directory, "tablet"), (bench.other, "tablet-1"):
        views = read_views(directory, name)
        assert all(views[tile].digest == view.digest for tile, view in first_views.items())
        assert {get_epoch(view.version) for view in views.values()} == {plan.sortie.first_epoch}
        assert read_last_status(directory, name)["archive"]["is_complete"]
    reads = [r for r in drones.read_history("scout-010") if r.get("status") == "ok"]
    assert {r["digest"] for r in reads} & {f"{v.digest:08x}" for v in first_views.values()}
    collect_run([bench.other.path, drones.path, bench.directory.path], tmp_path / "run")
    audit = audit_run(tmp_path / "run")
    assert (audit.violations, audit.archive_count) == ([], 4)


def test_drones_join_a_flying_sortie_on_hardware(bench, tmp_path):
    drones = RunDirectory(tmp_path / "drones")
    options = "--output", drones.path, "--drones", 2, "--start-in", 4, "--number", 1
    with pytest.raises(ScenarioError, match="tablet is already running"):
        run_sortie_command(bench.directory, *options)
    bench.stop_nodes("tablet")
    with pytest.raises(ScenarioError, match=r"close too soon.*repeat this in"):
        run_sortie_command(bench.directory, *options, "--start-in", 40)
    assert "It joins sortie 0" in run_sortie_command(bench.directory, *options)
    bench.start_node("tablet")
    start_drones(bench, drones, first_index=4)
    bench.run_for(30)
    status = create_client(bench.directory.path).get("/api/status").json()
    assert {"scout-004", "scout-005", "scout-006"} <= {drone["name"] for drone in status["drones"]}
    assert any(r.get("version") for r in drones.read_history("scout-006"))
    assert read_views(bench.other, "tablet-1")


def test_hosts_fly_two_sorties_and_are_collected(tmp_path):
    """The hosts never skip time, since a scout that stalls on a slow host may hit the building."""

    def fly_sortie(start_s):
        world = build_world(hosts[0].read_scenario())
        paths = [Path(h.path, "configs", f"host-{n}.json") for n, h in enumerate(hosts)]
        with keep_hosts_in_lockstep():
            process_ids = [fork_process(lambda p=path: run_config(p, world)) for path in paths]
        if start_s:
            wait_for_hosts(load_config(paths[0])[0])
            skip_to_time(hosts[0], start_s - 30)
        wait_until(lambda: read_min_time(hosts[0], ["tablet"]) > start_s + RADIO_TIME_S + 15)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGINT)
        assert [os.waitpid(process_id, 0)[1] for process_id in process_ids] == [0, 0]

    scenario = load_incident(*SORTIE_OVERRIDES, "duration_s=259200", tablets=[{"entrance": 1}])
    world, options = build_world(scenario), RunOptions(speed=6)
    warm_kernels(Mission(world, world.create_mission_plan(b""), tmp_path, options))
    plan_deployment(world, create_hosts(2), tmp_path / "plan", 1, options)
    hosts = [RunDirectory(shutil.copytree(tmp_path / "plan", tmp_path / n)) for n in "ab"]
    fly_sortie(0)
    drones = RunDirectory(tmp_path / "drones")
    advance_system_clock(hosts[1].path / "configs" / "tablet.json", 20_000)
    options = "--drones", 8, "--replicas", 5, "--entrance", 1, "--start-in", 600, "--number", 1
    run_sortie_command(hosts[1], "--output", drones.path, *options)
    run_sortie_command(hosts[0], "--from", drones.path)
    sortie = drones.read_current_plan().sortie
    assert sortie.start_s < 120_000  # The system clock is that much mission time ahead.
    fly_sortie(sortie.start_s)
    record = collect_run([host.path for host in hosts], tmp_path / "run")
    audit = audit_run(tmp_path / "run")
    assert (record.violations, audit.violations, len(record.shutdowns)) == ((), [], 15)
    epochs = {get_epoch(row.version) for row in replay_run(tmp_path / "run").applied}
    assert epochs == {0, sortie.first_epoch}
