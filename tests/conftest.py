import signal

import pytest

# This import limits OpenBLAS to one thread before NumPy loads, as in the command. The thread count
# changes the last bit of decoded vertices, which tests compare with the command's output.
import tilemesh.cli  # noqa: F401


@pytest.fixture(scope="session", autouse=True)
def restore_interrupt_handler():
    """A shell's background job ignores SIGINT, and the processes that tests interrupt would too."""
    signal.signal(signal.SIGINT, signal.default_int_handler)
