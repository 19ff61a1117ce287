"""Scripted nodes that steer, in every driver."""

import math
import os
import shutil
from functools import partial

import numpy as np
import pytest

from testbed.runtime.fakes import (
    FinishedRun,
    create_hosts,
    create_options,
    create_pilot,
    create_sender,
    create_world,
    run_fake_mission,
)
from testbed.runtime.planned_time import keep_hosts_in_lockstep
from testbed.runtime.worlds import START, create_exploring_world
from tilemesh.evaluation.trajectories import write_trajectories
from tilemesh.protocol.radio import EVERY_NODE
from tilemesh.runtime.deployment.collection import collect_run
from tilemesh.runtime.deployment.deployment import plan_deployment, run_config
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.processes.process_tools import fork_process
from tilemesh.runtime.processes.warm_up import warm_kernels
from tilemesh.scenario.errors import ScenarioError

FAR_AWAY = (6.0, -100.0, 4.5)


def run_on_two_hosts(path, nodes, world):
    options = create_options(nodes, speed=2)
    warm_kernels(Mission(world, world.create_mission_plan(b""), path, options))
    plan_deployment(world, create_hosts(2), path / "plan", 2, options)
    copies = [shutil.copytree(path / "plan", path / f"copy-{index}") for index in range(2)]
    paths = [copy / "configs" / f"host-{index}.json" for index, copy in enumerate(copies)]
    with keep_hosts_in_lockstep():
        process_ids = [fork_process(partial(run_config, item, world, options)) for item in paths]
    assert [os.waitpid(process_id, 0)[1] for process_id in process_ids] == [0, 0]
    collect_run(copies, path / "run")
    return FinishedRun(path / "run")


@pytest.mark.parametrize(
    ("mode", "shared_channel"),
    [("simulate", True), ("run", False), ("run", True), ("hosts", False), ("hosts", True)],
)
def test_links_frames_and_collisions_follow_the_steered_flight(tmp_path, mode, shared_channel):
    world = create_exploring_world(12, radio={"range_m": 6, "shared_channel": shared_channel})
    nodes = {
        1: create_sender(EVERY_NODE, interval_s=0.1, base=create_pilot(FAR_AWAY)),
        2: create_pilot((6.0, 6.0, 4.5)),
        4: create_pilot(None),
        6: create_pilot(FAR_AWAY),
    }
    if mode == "hosts":
        run = run_on_two_hosts(tmp_path, nodes, world)
    else:
        run = run_fake_mission(tmp_path, nodes, world, mode)
    for node_id in (0, 3, 5, 6):
        assert len(run.list_times(node_id, "frame", sender=1)) in range(20, 62)
    (collision,) = run.read_run().collisions
    wall_y = world.building.vertices[:, 1].min()
    assert collision.position == pytest.approx((6, wall_y - 0.15, 4.5), abs=1e-5)
    assert collision.node == "replica-002"
    assert not run.get_node_directory(collision.node).exists()
    assert run.list_times(2, "sensor").max() < collision.t
    assert len(run.list_times(4, "sensor")) <= 9 < len(run.list_times(3, "sensor"))


@pytest.mark.parametrize("mode", ["simulate", "run"])
def test_drone_flies_on_while_its_node_is_down(tmp_path, mode):
    faults = [
        {"at_s": at_s, "kind": kind, "target": "drones", "count": 6, "duration_s": 2}
        for at_s, kind in ((1, "crash"), (5, "pause"))
    ]
    world = create_exploring_world(faults=faults)
    nodes = {1: create_pilot(FAR_AWAY), 4: create_pilot((6.0, 6.0, 4.5))}
    run = run_fake_mission(tmp_path, nodes, world, mode)
    assert [collision.node for collision in run.read_run().collisions] == ["scout-004"]
    assert [len(run.list_events(node_id, "boot")) for node_id in nodes] == [2, 1]
    write_trajectories(world, run.read_plan(), run.read_run(), run)
    rows = np.genfromtxt(run.path / "trajectories/replica-001.csv", delimiter=",", names=True)
    assert rows.dtype.names == ("t", "x", "y", "z", "yaw_deg")
    assert rows["y"] == pytest.approx(START[1] - rows["t"], abs=1e-5)
    assert 0 < np.diff(rows["t"]).min() <= np.diff(rows["t"]).max() <= 1 < 10 <= rows["t"][-1]


def test_fault_floors_go_by_current_position(tmp_path):
    fault = {"at_s": 5, "kind": "destroy", "target": "drones", "floors": [2], "count": 6}
    world = create_exploring_world(faults=[fault])
    run = run_fake_mission(tmp_path, dict.fromkeys((3, 5), create_pilot((6.0, -2.0, 7.5))), world)
    assert run.read_run().faults[0].nodes == ("replica-003", "scout-005")
    with pytest.raises(ScenarioError, match=r"faults\[0\].floors"):
        plan_deployment(world, create_hosts(2), tmp_path / "plan", 1)


def test_waypoint_that_is_not_finite_stops_the_node(tmp_path):
    run = run_fake_mission(tmp_path, {4: create_pilot((math.nan, 0, 0))}, create_exploring_world())
    assert "out of range" in run.read_run().violations[0]


@pytest.mark.parametrize("count", [4, 9])
def test_spread_fault_hits_distinct_drones_at_their_own_times(tmp_path, count):
    fault = {"at_s": 2, "target": "drones", "count": count, "spread_s": 6, "duration_s": 0.5}
    run = run_fake_mission(tmp_path, {}, create_world(faults=[fault]))
    record = run.read_run()
    times_s = {name: item.at_s for item in record.faults for name in item.nodes}
    assert record.valid
    assert record.faults[-1].note == ("count is 9, but 6 nodes matched" if count == 9 else "")
    assert len(set(times_s.values())) == min(count, 6)
    for name, at_s in times_s.items():
        assert 2 <= at_s <= 8
        assert run.list_times(int(name[-3:]), "boot") == pytest.approx([0, at_s + 0.5])
