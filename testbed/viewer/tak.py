"""Runs taky, a TAK server, on loopback."""

import socket
import subprocess
import sys
from contextlib import contextmanager, suppress
from pathlib import Path
from xml.etree.ElementTree import fromstring

import pytest

from testbed.browser import wait_until

TAKY_PATH = Path(sys.prefix) / "taky" / "bin" / "taky"


class Subscriber:
    """Another client of the server, as ATAK is."""

    def __init__(self, port):
        self.socket, self._data = socket.create_connection(("127.0.0.1", port), 0.1), b""

    def list_events(self):
        with suppress(TimeoutError):
            self._data += self.socket.recv(1 << 20)
        return [fromstring(text + b"</event>") for text in self._data.split(b"</event>")[:-1]]

    def wait_for_event(self, path):
        return wait_until(lambda: [e for e in self.list_events() if e.findall(path)])[-1]


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextmanager
def serve_tak(directory, port, settings=""):
    if not TAKY_PATH.exists():
        pytest.skip(f"needs {TAKY_PATH}, which `make test` installs")
    path = directory / "taky.conf"
    path.write_text(f"[taky]\nbind_ip=127.0.0.1\nroot_dir=.\n[cot_server]\nport={port}\n{settings}")
    command = [TAKY_PATH, "-c", path.name]
    with subprocess.Popen(command, cwd=directory) as process:
        try:
            wait_until(lambda: is_listening(port))
            yield
        finally:
            process.kill()
            (directory / "taky-mgmt.sock").unlink(missing_ok=True)
