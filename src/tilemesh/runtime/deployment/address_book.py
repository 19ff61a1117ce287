"""The current IP addresses of other hosts, whose names may vanish or move during a mission."""

import logging
import mmap
import socket
import threading
from collections.abc import Sequence
from typing import Final

from tilemesh.runtime.processes.messages import Address

_RESOLVE_INTERVAL_S: Final = 2.0
_LOGGER: Final = logging.getLogger(__name__)


class AddressBook:
    """A thread resolves the names again, since that can block. Forked processes see its results."""

    def __init__(self, addresses: Sequence[Address]) -> None:
        self.addresses = addresses
        """With the hosts' names."""
        self._ip_addresses = {name: mmap.mmap(-1, 4) for name in {name for name, _ in addresses}}
        self._is_closed = threading.Event()
        for name in self._resolve_names():
            _LOGGER.warning("Cannot resolve host %s. It counts as unreachable meanwhile", name)
        threading.Thread(target=self._repeat_resolution, daemon=True).start()

    def get_ip_address(self, index: int) -> Address | None:
        name, port = self.addresses[index]
        packed = self._ip_addresses[name][:]
        return (socket.inet_ntoa(packed), port) if any(packed) else None

    def close(self) -> None:
        self._is_closed.set()

    def _resolve_names(self) -> list[str]:
        """Return the names that do not resolve. They keep their last addresses."""
        unresolved_names = []
        for name, packed in self._ip_addresses.items():
            try:
                packed[:] = socket.inet_aton(socket.gethostbyname(name))
            except (OSError, UnicodeError):
                unresolved_names.append(name)
        return unresolved_names

    def _repeat_resolution(self) -> None:
        while not self._is_closed.wait(_RESOLVE_INTERVAL_S):
            self._resolve_names()
