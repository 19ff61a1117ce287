"""The node process of a planned host, which may start late or lose its power."""

import os

import pytest

from testbed.missions.flights import build_small_world
from tilemesh.protocol.pose_error import PoseState
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.options import DEFAULT_OPTIONS
from tilemesh.runtime.processes.node_process import NodeProcess
from tilemesh.runtime.run_directory import RunDirectory


@pytest.mark.parametrize(
    ("boot_times_s", "is_verified"), [([12], True), ([0, 12], False), ([31], False)]
)
def test_only_an_early_first_boot_counts_as_a_launch(tmp_path, boot_times_s, is_verified):
    world = build_small_world("faults=[]", "duration_s=60")
    plan = world.create_mission_plan(bytes(32))
    RunDirectory(tmp_path).create(world.scenario, plan)
    mission = Mission(world, plan, tmp_path, DEFAULT_OPTIONS)
    for now in boot_times_s:
        host = NodeProcess(mission, plan.scout_ids[0], now, str(now), lambda: 0.0, False)._host
        host.run_until(now + 3)
    platform = host.node._context.platform
    assert platform.localizer is not None
    assert (platform.pose_state is PoseState.VERIFIED) == is_verified


def test_telemetry_of_a_planned_host_survives_a_power_cut(tmp_path, monkeypatch):
    world = build_small_world("faults=[]", "duration_s=60")
    plan, directory = world.create_mission_plan(bytes(32)), RunDirectory(tmp_path)
    directory.create(world.scenario, plan)
    mission, synced_sizes = Mission(world, plan, tmp_path, DEFAULT_OPTIONS), {}
    monkeypatch.setattr(
        os, "fsync", lambda fd: synced_sizes.update({os.fstat(fd).st_ino: os.fstat(fd).st_size})
    )
    NodeProcess(mission, plan.scout_ids[0], 0, "boot", lambda: 0.0, True)._host.run_until(5)
    status = directory.get_telemetry_path(plan.get_node_name(plan.scout_ids[0])).stat()
    assert synced_sizes[status.st_ino] == status.st_size > 0
