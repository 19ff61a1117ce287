import os
import signal
import subprocess
import sys
import tempfile

import hypothesis
import pytest

# This import limits OpenBLAS to one thread before NumPy loads, as in the command. The thread count
# changes the last bit of decoded vertices, which tests compare with the command's output.
import tilemesh.cli  # noqa: F401

pytest.register_assert_rewrite("testbed")

from testbed import ports, seeding  # noqa: E402
from testbed.nodes.swarm import Swarm  # noqa: E402
from tilemesh.viewer import endpoint  # noqa: E402

# The order of sets of strings and bytes, in the xdist workers and in the programs that tests start.
os.environ.setdefault("PYTHONHASHSEED", str(seeding.TEST_SEED))

hypothesis.settings.register_profile(
    "reproducible",
    derandomize=not seeding.TEST_SEED,
    database=None,
    deadline=None,
    suppress_health_check=[hypothesis.HealthCheck.too_slow],
)
hypothesis.settings.load_profile("reproducible")

FRESH_PROCESS_VARIABLE = "TILEMESH_TEST_IS_IN_FRESH_PROCESS"
LONG_TEST_PREFIXES = (
    "tests/adapters/test_mujoco.py",
    "tests/adapters/test_node_command.py",
    "tests/cli/test_hardware_driver.py",
    "tests/faults/",
    "tests/independent/test_real_processes.py",
    "tests/missions/",
    "tests/replication/test_search.py",
    "tests/runtime/hosts/test_host_faults.py",
    "tests/viewer/navigation/test_seeded_buildings.py",
    "tests/viewer/page/test_exploration.py",
    "tests/viewer/page/test_live_swarm.py",
)
"""Tests that take up to two minutes each, and share no costly fixture."""


def pytest_collection_modifyitems(items):
    """Start each worker with long tests, so that none is left when the others have finished.

    With `--dist worksteal`, each worker first gets one contiguous part of `items`.
    """
    worker_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
    long_items = [item for item in items if item.nodeid.startswith(LONG_TEST_PREFIXES)]
    short_items = [item for item in items if not item.nodeid.startswith(LONG_TEST_PREFIXES)]
    ordered_items = []
    for index in range(worker_count):
        part = long_items[index::worker_count]
        short_count = max(
            (len(items) - len(ordered_items)) // (worker_count - index) - len(part), 0
        )
        ordered_items += part + short_items[:short_count]
        del short_items[:short_count]
    items[:] = ordered_items


def pytest_configure(config):
    config.pluginmanager.register(seeding)  # Hooks in this file would miss session-scoped fixtures.
    config.addinivalue_line("markers", "fresh_process: run the test in an interpreter of its own")


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    """`tracemalloc` also counts what earlier tests decide: first calls, and their threads."""
    if not pyfuncitem.get_closest_marker("fresh_process") or FRESH_PROCESS_VARIABLE in os.environ:
        return None
    config = pyfuncitem.config
    with tempfile.TemporaryDirectory() as directory:
        options = "--quiet", "--runxfail", "-p", "no:cacheprovider", f"--basetemp={directory}/test"
        result = subprocess.run(
            [sys.executable, "-m", "pytest", *options, pyfuncitem.nodeid],
            cwd=config.rootpath,
            env=os.environ | {FRESH_PROCESS_VARIABLE: "1"},
            capture_output=True,
            text=True,
        )
    assert result.returncode == 0, result.stdout + result.stderr
    return True


@pytest.fixture(scope="session", autouse=True)
def restore_interrupt_handler():
    """A shell's background job ignores SIGINT, and the processes that tests interrupt would too."""
    signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.fixture(scope="session", autouse=True)
def reserve_endpoint_ports():
    """`create_endpoint` releases its port, and the server's process binds it seconds later."""
    endpoint.open_listener = ports.open_reserved_listener


@pytest.fixture
def start_swarm(tmp_path):
    swarms = []

    def start(*overrides):
        swarms.append(Swarm(tmp_path / f"run-{len(swarms)}", *overrides))
        return swarms[-1]

    yield start
    for swarm in swarms:
        swarm.close()
