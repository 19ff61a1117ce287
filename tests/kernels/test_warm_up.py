"""After the warm-up, neither a node nor the page loads or compiles a kernel.

If one of these fails, call the kernel that it names from its package's `warm_up.py`.
"""

import socket
import subprocess
import sys

from testbed.cli.drivers import ScriptedDriver, directory  # noqa: F401
from tilemesh.hardware import create_endpoint, run_node


def run_check(pytestconfig, *arguments):
    command = [sys.executable, "-m", "testbed.kernel_signatures", *arguments]
    result = subprocess.run(command, cwd=pytestconfig.rootpath, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr


def test_warm_up_loads_every_kernel_that_python_code_names(pytestconfig):
    run_check(pytestconfig, "names")


def test_incident_and_its_page_need_no_further_signature(pytestconfig, tmp_path):
    run_check(pytestconfig, "nodes", tmp_path)
    run_check(pytestconfig, "page", tmp_path / "incident")


def test_driver_with_any_layout_of_arrays_needs_no_further_signature(pytestconfig, tmp_path):
    run_check(pytestconfig, "driver", tmp_path)


def test_page_accepts_connections_before_its_tablet_runs_a_cycle(directory):  # noqa: F811
    class Driver(ScriptedDriver):
        def receive_frame(self, timeout_s):
            if directory.read_final_telemetry("tablet"):
                with socket.socket() as connection:
                    error_numbers.append(connection.connect_ex((endpoint.host, endpoint.port)))
            return super().receive_frame(timeout_s)

    endpoint, error_numbers = create_endpoint(), []
    run_node(directory.path, "tablet", Driver(), viewer=endpoint)
    assert set(error_numbers) == {0}
