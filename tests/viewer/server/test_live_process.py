import json
import signal
import subprocess
import sys

import pytest

from testbed.browser import is_serving, wait_until
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.endpoint import create_endpoint


def test_server_outlasts_the_interrupt_that_its_parent_handles(run_directory):
    endpoint = create_endpoint()
    directory = str(find_tablet_directory(run_directory))
    settings = [directory, "", None, endpoint.host, endpoint.port, None]
    command = [sys.executable, "-m", "tilemesh.viewer.live_process"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0) as process:
        process.stdin.write(json.dumps(settings).encode() + b"\n1.0\n")
        wait_until(lambda: is_serving(endpoint.url))
        process.send_signal(signal.SIGINT)
        with pytest.raises(subprocess.TimeoutExpired):
            process.wait(2)
        assert is_serving(endpoint.url)
