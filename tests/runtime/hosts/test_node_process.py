"""The node process of a planned host, which may start late or lose its power."""

import os

import pytest

from testbed.cli.drivers import ScriptedDriver
from testbed.missions.flights import build_small_world
from testbed.runtime.fakes import create_hosts
from tilemesh.hardware import ReceivedFrame, run_node
from tilemesh.protocol.pose_error import PoseState
from tilemesh.runtime.deployment.deployment import plan_deployment
from tilemesh.runtime.launch.beacons import PLANNED_LAUNCH, BeaconKind, LaunchBeacon, encode_beacon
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


@pytest.mark.parametrize(
    ("start_times_s", "is_verified"), [([12], True), ([0, 12], False), ([31], False)]
)
def test_driver_in_the_planned_launch_follows_the_same_rule(tmp_path, start_times_s, is_verified):
    class Driver(ScriptedDriver):
        def receive_frame(self, timeout_s):
            if self.t > start_s + 3:
                raise KeyboardInterrupt
            return super().receive_frame(timeout_s)

    world = build_small_world("faults=[]", "duration_s=60")
    plan_deployment(world, create_hosts(1), tmp_path, 600)
    plan = (directory := RunDirectory(tmp_path)).read_plan()
    name = plan.get_node_name(plan.scout_ids[0])
    for start_s in start_times_s:
        beacon = LaunchBeacon(0, BeaconKind.PLANNED, PLANNED_LAUNCH, start_s)
        with pytest.raises(KeyboardInterrupt):
            run_node(
                tmp_path, name, Driver(start_s, [ReceivedFrame(encode_beacon(plan, beacon), 1)])
            )
    assert directory.read_final_telemetry(name)[-1].status["pose"]["is_verified"] == is_verified


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a late first boot equals a restart on a wiped disk"
)
def test_late_scout_with_drifting_odometry_is_no_restart(tmp_path):
    world = build_small_world("faults=[]", "duration_s=60", "sensor.pose_drift_m=0.02")
    plan = world.create_mission_plan(bytes(32))
    RunDirectory(tmp_path).create(world.scenario, plan)
    mission = Mission(world, plan, tmp_path, DEFAULT_OPTIONS)
    host = NodeProcess(mission, plan.scout_ids[0], 12, "late", lambda: 0.0, False)._host
    host.run_until(15)
    assert host.node._context.platform.pose_state is PoseState.VERIFIED
