"""Which launch a node on the hardware API is in, and which time it keeps, whatever its clock."""

import dataclasses
import itertools
import json
import math
import os
import shutil
from contextlib import closing
from pathlib import Path

import pytest

from testbed.cli.bench import Bench
from testbed.cli.commands import run_command
from testbed.cli.drivers import SITE
from testbed.runtime.fakes import create_hosts
from testbed.viewer.clients import create_client
from tilemesh.hardware import Detection, FlightPhase, LaunchError
from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.nodes.tablet.tile_times import TileTimes
from tilemesh.runtime.deployment.deployment import plan_deployment
from tilemesh.runtime.json_files import write_checked_json
from tilemesh.runtime.launch.clock import MonotonicClock
from tilemesh.runtime.launch.files import LaunchFiles
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.loader import parse_scenario
from tilemesh.viewer.annotations import AnnotationStore
from tilemesh.world.world import build_world

SCOUT, FLIGHT_S = "scout-004", 12


@pytest.fixture
def bench(tmp_path):
    building = {"kind": "site", **SITE}
    scenario = parse_scenario({"duration_s": 300, "building": building, "swarm": {"drones": 4}})
    plan_deployment(build_world(scenario), create_hosts(1), tmp_path / "plan", 600)
    shutil.copytree(tmp_path / "plan", tmp_path / "unused")
    yield (bench := Bench(RunDirectory(tmp_path / "plan")))
    bench.stop_nodes()


@pytest.fixture
def flying_bench(bench):
    bench.start_node("tablet")
    bench.start_drones()
    bench.run_for(FLIGHT_S)
    assert read_versions(bench.directory)
    return bench


def read_versions(directory):
    with closing(directory.open_database("tablet")) as database:
        return {view.tile: view.version for view in TabletStore(database).read_views()}


def read_observation_times(directory):
    with closing(directory.open_database("tablet")) as database:
        status = TabletStore(database).read_status()
    times = TileTimes(directory.read_plan().grid.tile_count, status).compute_observation_times()
    return [int(t) for t in times.flat if t > 1]


def read_launch_ids(bench):
    files = (LaunchFiles(bench.directory, bench.plan, n) for n in range(len(bench.names)))
    return {item.get_plan().launch_id for item in files}


def open_markers(directory):
    return AnnotationStore(directory.get_node_directory("tablet"))


def replace_tablet(bench):
    """Its host gets a new copy of the planned directory."""
    directory = bench.directory
    shutil.rmtree(directory.get_node_directory("tablet"))
    unused = RunDirectory(directory.path.with_name("unused"))
    shutil.copytree(unused.get_node_directory("tablet"), directory.get_node_directory("tablet"))
    directory.get_telemetry_path("tablet").unlink()
    directory.get_history_path("tablet").unlink()
    (directory.path / "launches" / "tablet.json").unlink()


@pytest.mark.parametrize("is_replaced", [False, True], ids=["same_tablet", "other_tablet"])
def test_bench_test_leaks_nothing_into_the_next_launch(flying_bench, is_replaced):
    bench, directory = flying_bench, flying_bench.directory
    open_markers(directory).add_marker(bench.now, 0, (1.0, 1.0, 0.0), "hazard", "bench")
    bench.run_for(4)
    bench.stop_nodes()
    (bench_id,), bench_versions = read_launch_ids(bench), read_versions(directory)
    if is_replaced:
        replace_tablet(bench)
    for name in bench.names[1:]:
        bench.start_node(name, phase=FlightPhase.LANDED).frame = None
    bench.start_node("tablet")
    with pytest.raises(LaunchError, match=r'"resume".*"new"'):
        bench.run_for(3)
    bench.start_node("tablet", launch="new")
    bench.run_for(14)
    (flight_id,) = read_launch_ids(bench)
    assert bench_id != flight_id == directory.read_plan().launch_id
    assert not read_versions(directory)
    assert not open_markers(directory).read_markers()
    assert all(9 <= bench.read_time(name) <= 12.5 for name in bench.names)
    assert not any(record["event"] == "ack" for record in directory.read_history(SCOUT))
    archive = RunDirectory(directory.path / "launches" / f"{bench_id:016x}")
    assert any(record["event"] == "ack" for record in archive.read_history(SCOUT))
    if not is_replaced:
        assert read_versions(archive) == bench_versions
        assert [marker.text for marker in open_markers(archive).read_markers()] == ["bench"]
        assert run_command("audit", archive.path)[0] == 0
    bench.drivers[SCOUT].frame = bench.drivers["tablet"].frame
    bench.run_for(FLIGHT_S)
    bench.stop_nodes()
    assert read_versions(directory)
    assert run_command("audit", directory.path)[0] == 0


def test_launch_is_refused_while_the_bench_test_runs(flying_bench):
    flying_bench.stop_nodes("tablet")
    flying_bench.start_node("tablet", launch="new")
    with pytest.raises(LaunchError, match="still in launch"):
        flying_bench.run_for(3)
    assert read_versions(flying_bench.directory)


def test_flying_swarm_ignores_another_launch(flying_bench):
    bench, launch_ids = flying_bench, read_launch_ids(flying_bench)
    bench.stop_nodes("tablet")
    tablet = bench.start_node("tablet", launch="new")
    tablet.is_in_range = False
    bench.run_for(3)
    tablet.is_in_range = True
    bench.run_for(FLIGHT_S)
    assert read_launch_ids(bench) > launch_ids
    assert bench.read_time(SCOUT) > 2 * FLIGHT_S
    assert not read_versions(bench.directory)


@pytest.mark.parametrize("clock_s", [-500, 0, 250, 1e9])
def test_restarted_nodes_rejoin_at_the_time_of_the_swarm(flying_bench, clock_s):
    bench, launch_ids = flying_bench, read_launch_ids(flying_bench)
    for name in ("tablet", "replica-001", SCOUT):
        bench.stop_nodes(name)
        bench.run_for(2)
        bench.start_node(name, clock_s)
        bench.run_for(2)
    assert read_launch_ids(bench) == launch_ids
    assert all(0 <= bench.now - bench.read_time(name) + 0.01 < 2.5 for name in bench.names)


@pytest.mark.parametrize("clock_s", [0, 200])
def test_drone_that_restarts_out_of_range_spreads_no_wrong_time(flying_bench, clock_s):
    bench = flying_bench
    bench.stop_nodes(SCOUT)
    (scout := bench.start_node(SCOUT, clock_s)).is_in_range = False
    bench.run_for(6)
    assert len(bench.directory.read_final_telemetry(SCOUT)) == 2  # It steers meanwhile.
    scout.is_in_range = True
    bench.run_for(6)
    assert all(0 <= bench.now - bench.read_time(name) + 0.01 < 2.5 for name in bench.names)


@pytest.mark.parametrize("has_clock", [True, False], ids=["kept_clocks", "reset_clocks"])
def test_flight_continues_after_a_restart_of_every_node(flying_bench, has_clock):
    bench, directory = flying_bench, flying_bench.directory
    launch_ids, versions = read_launch_ids(bench), read_versions(directory)
    bench.stop_nodes()
    bench.run_for(30)
    bench.start_drones(clock_s=None if has_clock else 0)
    bench.start_node("tablet", None if has_clock else 0, launch="resume")
    bench.run_for(FLIGHT_S)
    assert read_launch_ids(bench) == launch_ids
    expected_s = bench.now - (0 if has_clock else 30)
    assert all(abs(expected_s - 1 - bench.read_time(name)) < 2.5 for name in bench.names)
    assert all(read_versions(directory)[tile] >= version for tile, version in versions.items())
    with closing(directory.open_database("tablet")) as database:
        assert not TabletStore(database).read_status().unverified_tiles


@pytest.mark.parametrize("has_rebooted", [False, True])
def test_tablet_says_when_no_clock_has_measured_its_outage(flying_bench, has_rebooted):
    bench, path = flying_bench, flying_bench.directory.path / "launches" / "tablet.json"
    bench.stop_nodes()
    if has_rebooted:
        write_checked_json(path, json.loads(path.read_text()) | {"system_boot_id": "earlier"})
    for _ in range(2):  # A later restart does not measure it either.
        bench.start_node("tablet", 0, launch="resume")
        bench.run_for(4)
        bench.stop_nodes()
        status = create_client(bench.directory.path).get("/api/status").json()
        assert status["unknown_age_floors"] == [0] * has_rebooted


def test_replaced_tablet_that_starts_out_of_range_joins_its_swarm(flying_bench):
    bench, launch_ids = flying_bench, read_launch_ids(flying_bench)
    versions = read_versions(bench.directory)
    bench.stop_nodes("tablet")
    replace_tablet(bench)
    (tablet := bench.start_node("tablet", 0)).is_in_range = False
    bench.run_for(4)
    tablet.is_in_range = True
    bench.run_for(FLIGHT_S)
    assert read_launch_ids(bench) == launch_ids
    assert read_versions(bench.directory).keys() >= versions.keys()
    assert bench.now - bench.read_time("tablet") < 2.5


@pytest.mark.parametrize(("offset_s", "step_s"), [(12, 0), (25, 0), (90, 0), (-40, 0), (0, 25)])
def test_wrong_clock_of_a_scout_shortens_no_age_even_after_a_wipe(bench, offset_s, step_s):
    bench.start_node("tablet")
    for name in bench.names[1:]:
        bench.start_node(name, offset_s * (name == SCOUT))
    bench.run_for(4)
    bench.drivers[SCOUT].offset_s += step_s
    bench.run_for(FLIGHT_S)
    bench.drivers[SCOUT].frame, last_frame_s = None, bench.now
    bench.stop_nodes("tablet")
    bench.run_for(25)
    replace_tablet(bench)
    bench.start_node("tablet")
    bench.run_for(8)
    assert 2 < max(read_observation_times(bench.directory)) <= math.ceil(last_frame_s)


def test_drone_that_took_off_before_the_tablet_started_still_trusts_its_pose(bench):
    bench.start_drones()
    bench.run_for(10)
    bench.start_node("tablet")
    bench.run_for(FLIGHT_S)
    assert bench.directory.read_final_telemetry(SCOUT)[-1].status["pose"]["is_verified"]
    assert read_versions(bench.directory)


@pytest.mark.parametrize(
    "readings_s",
    [[0, 1, 0.5, 1, 0.5, 1, 2], [0, 1, 900, 901], [50, 51, 0, 1], [0, 1, math.nan, 2]],
    ids=["jitter", "set_forward", "reset", "invalid"],
)
def test_clock_counts_only_the_intervals_of_a_running_driver(readings_s):
    clock = MonotonicClock(iter(readings_s).__next__)
    for _ in readings_s[1:]:
        clock.update_time()
    assert clock.elapsed_s == pytest.approx(2, abs=0.4)


def test_plan_is_read_while_another_node_sets_its_directory_aside(bench, monkeypatch):
    def move_then_scan(path, scan=os.scandir):
        if Path(path).name == SCOUT and Path(path).exists():
            Path(path).rename(bench.directory.path.with_name("moved"))
        return scan(path)

    monkeypatch.setattr(os, "scandir", move_then_scan)
    assert bench.directory.read_plan() == bench.plan
    assert bench.directory.path.with_name("moved").exists()


def test_detections_of_a_driver_are_one_person_that_outlasts_the_tablet(flying_bench):
    def list_people():
        return create_client(bench.directory.path).get("/api/findings?kind=person").json()

    bench, scout = flying_bench, flying_bench.drivers[SCOUT]
    frame = scout.frame
    scout.frame = dataclasses.replace(frame, detections=(Detection((0.4, 0.4, 0.6, 0.6), 0.9),))
    bench.run_for(FLIGHT_S)
    scout.frame = frame
    (person,) = list_people()
    assert person["position"] == pytest.approx([1 + frame.depth.mean(), 1, 1], abs=0.3)
    bench.run_for(FLIGHT_S)
    bench.stop_nodes("tablet", SCOUT)
    replace_tablet(bench)
    bench.start_node("tablet", 0)
    bench.run_for(3 * FLIGHT_S)
    assert [(item["id"], item["label"]) for item in list_people()] == [(person["id"], "P1")]


def test_landed_drone_awaits_the_launch(flying_bench):
    flying_bench.stop_nodes()
    flying_bench.start_node(SCOUT, phase=FlightPhase.LANDED)
    flying_bench.run_for(20)
    assert len(flying_bench.directory.read_final_telemetry(SCOUT)) == 1


@pytest.mark.parametrize("move_count", [0, 1, 2])
def test_power_cut_during_a_new_launch_mixes_no_files(flying_bench, monkeypatch, move_count):
    def rename_some(path, destination, rename=Path.rename):
        if len(moves) == move_count:
            raise RuntimeError("power cut")  # A node outlasts an OSError.
        moves.append(rename(path, destination))

    bench, moves = flying_bench, []
    bench.stop_nodes()
    with monkeypatch.context() as patch:
        patch.setattr(Path, "rename", rename_some)
        bench.start_node("tablet", launch="new")
        with pytest.raises(RuntimeError, match="power cut"):
            bench.run_for(3)
    bench.start_node("tablet", launch="resume")
    bench.run_for(5)
    assert not read_versions(bench.directory)
    assert bench.read_time("tablet") < 6
    assert len(list(bench.directory.path.glob("launches/*/history/tablet.jsonl"))) == 1


@pytest.mark.parametrize("move_count", [0, 1, 2])
def test_failed_call_during_a_new_launch_mixes_no_files(flying_bench, monkeypatch, move_count):
    def rename_or_fail(path, destination, rename=Path.rename):
        if next(call_indices) == move_count:
            raise OSError("input/output error")
        rename(path, destination)

    bench, call_indices = flying_bench, itertools.count()
    bench.stop_nodes()
    monkeypatch.setattr(Path, "rename", rename_or_fail)
    bench.start_node("tablet", launch="new")
    bench.run_for(8)
    assert not read_versions(bench.directory)
    assert 0 < bench.read_time("tablet") < 9
    assert len(list(bench.directory.path.glob("launches/*/history/tablet.jsonl"))) == 1
