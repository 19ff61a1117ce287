"""A failed file call costs only time: each one fails in turn, and no node, page or host ends."""

import resource
import signal
import sqlite3
from contextlib import closing, suppress

import pytest
from fastapi.testclient import TestClient

from testbed.cli.drivers import ScriptedDriver, directory  # noqa: F401
from testbed.file_calls import FileFaults
from testbed.missions.flights import build_small_world
from testbed.viewer.clients import MARKER, ORIGIN
from testbed.viewer.markers import MarkerSwarm
from tilemesh.evaluation.audit.run_audit import audit_run
from tilemesh.hardware import run_node
from tilemesh.runtime.disk import SqliteDisk
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.processes.launcher import launch
from tilemesh.runtime.simulator.simulator import simulate
from tilemesh.viewer.annotation_thread import start_annotation_thread
from tilemesh.viewer.app import create_app
from tilemesh.viewer.endpoint import Endpoint
from tilemesh.viewer.tablet_map import TabletMap

WORLD_NAMES = "FaultInjector._", "read_legs"
"""They keep the simulated world, such as a drone's true position, in files."""
FAULTS = (
    '[{at_s=12, kind="crash", target="replicas", count=1, duration_s=1},'
    ' {at_s=16, kind="crash", target="scouts", count=1, duration_s=1},'
    ' {at_s=20, kind="crash", target="tablet", duration_s=1},'
    ' {at_s=26, kind="wipe", target="replicas", count=1, duration_s=1}]'
)


@pytest.mark.parametrize(
    ("fly", "seed"), [(simulate, 0), (simulate, 1), (simulate, 2), (launch, 0)]
)
def test_nodes_and_their_host_outlast_each_failed_call(tmp_path, fly, seed):
    world = build_small_world(
        "duration_s=40", "swarm.drones=7", "swarm.hotspot_drones=2", f"faults={FAULTS}"
    )
    names = (*WORLD_NAMES, "create_directory", "replace_file", "find_unused_result_path")
    faults = FileFaults(tmp_path, seed, 1 + 3 * seed, names)
    options = RunOptions(speed=50, monitor=lambda *_: False, tablet_hook=start_annotation_thread)
    with faults.patch_calls():
        run = fly(world, tmp_path / "run", options)
    assert faults.failed_uses
    assert (run.violations, run.end_reason) == ((), "drained")
    assert all("keep up" in reason for reason in run.invalid_reasons), run.invalid_reasons
    assert not audit_run(tmp_path / "run").violations


def test_tablet_on_devices_outlasts_each_failed_call(directory):  # noqa: F811
    class Driver(ScriptedDriver):
        def receive_frame(self, timeout_s):
            faults.is_armed = True  # A start that fails is refused, and touches no device.
            return super().receive_frame(timeout_s)

    faults, driver = FileFaults(directory.path, 0), Driver(t=-100)
    faults.is_armed = False
    with faults.patch_calls():
        run_node(directory.path, "tablet", driver, launch="new")
    assert faults.failed_uses
    assert driver.t >= 10
    assert directory.read_final_telemetry("tablet")[-1].t >= 8


def test_page_outlasts_each_failed_call(tmp_path):
    with closing(MarkerSwarm(tmp_path / "run")) as swarm:
        swarm.exchange_for(10)
        tablet_map = TabletMap(swarm.path.parent)
        client = TestClient(create_app(tablet_map, Endpoint("127.0.0.1", 8000, None), None), ORIGIN)
        paths = [
            "status",
            "layout",
            "markers",
            "findings",
            "priority-region",
            "flight-order",
            "site",
        ]
        with FileFaults(tmp_path, 0).patch_calls() as faults:
            failure_count = None
            while failure_count != (failure_count := len(faults.failed_uses)):
                responses = [client.get(f"/api/{path}") for path in paths]
                responses.append(client.post("/api/markers", json=MARKER))
                assert all(item.is_success or item.status_code == 503 for item in responses)
                swarm.exchange_for(1)
        assert failure_count
        assert all(response.is_success for response in responses)


@pytest.mark.parametrize("name", ["checkpoint-1", "redo"])
def test_failed_writes_take_no_flash(tmp_path, name):
    def read_page_limit():
        return disk.database.execute("PRAGMA max_page_count").fetchone()[0]

    with closing(SqliteDisk(tmp_path / "node.sqlite", 2**26, use_fsync=False)) as disk:
        file, page_limit = (
            disk.redo_file if name == "redo" else disk.open_file(name),
            read_page_limit(),
        )
        limits = resource.getrlimit(resource.RLIMIT_FSIZE)
        handler = signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (4096, limits[1]))
        try:
            for _ in range(500):
                with suppress(sqlite3.Error):
                    file.write(0, bytes(11_000))
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
            signal.signal(signal.SIGXFSZ, handler)
        assert (file.measure_size(), read_page_limit()) == (4096, page_limit - 1)
