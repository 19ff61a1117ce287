import signal

import pytest


@pytest.fixture(scope="session", autouse=True)
def restore_interrupt_handler():
    """A shell's background job ignores SIGINT, and the processes that tests interrupt would too."""
    signal.signal(signal.SIGINT, signal.default_int_handler)
