import signal

import pytest

# This import limits OpenBLAS to one thread before NumPy loads, as in the command. The thread count
# changes the last bit of decoded vertices, which tests compare with the command's output.
import tilemesh.cli  # noqa: F401

pytest.register_assert_rewrite("testbed")


@pytest.fixture(scope="session", autouse=True)
def restore_interrupt_handler():
    """A shell's background job ignores SIGINT, and the processes that tests interrupt would too."""
    signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.fixture
def start_swarm(tmp_path):
    # An import at module level would precede `register_assert_rewrite`.
    from testbed.nodes.swarm import Swarm

    swarms = []

    def start(*overrides):
        swarms.append(Swarm(tmp_path / f"run-{len(swarms)}", *overrides))
        return swarms[-1]

    yield start
    for swarm in swarms:
        swarm.close()
