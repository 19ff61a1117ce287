"""After the warm-up, neither a node nor the page loads or compiles a kernel.

If one of these fails, call the kernel that it names from its package's `warm_up.py`.
"""

import subprocess
import sys


def run_check(pytestconfig, *arguments):
    command = [sys.executable, "-m", "testbed.kernel_signatures", *arguments]
    result = subprocess.run(command, cwd=pytestconfig.rootpath, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr


def test_warm_up_loads_every_kernel_that_python_code_names(pytestconfig):
    run_check(pytestconfig, "names")


def test_incident_and_its_page_need_no_further_signature(pytestconfig, tmp_path):
    run_check(pytestconfig, "nodes", tmp_path / "run")
    run_check(pytestconfig, "page", tmp_path / "run")
