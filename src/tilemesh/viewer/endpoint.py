"""The viewer's network address. Any address other than loopback has a token, and uses TLS."""

import base64
import hashlib
import ipaddress
import secrets
import socket
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Final

from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError

_DERIVED_PORTS: Final = range(8100, 10_000)
"""Below the nodes' default ports and the ephemeral ones. Browsers block none of them."""


@dataclass(frozen=True)
class Endpoint:
    host: str
    port: int
    token: str | None = None

    def __post_init__(self) -> None:
        if not self.token and not is_loopback(self.host):
            raise ValueError(f"host {self.host!r} is not a loopback address and requires a token")

    @property
    def uses_tls(self) -> bool:
        return not is_loopback(self.host)

    @property
    def url(self) -> str:
        """The address to open in a browser, token included."""
        host = socket.gethostname() if self.host in ("0.0.0.0", "::") else self.host
        authority = f"[{host}]" if ":" in host else host
        query = f"?token={self.token}" if self.token else ""
        return f"{'https' if self.uses_tls else 'http'}://{authority}:{self.port}/{query}"


def is_loopback(host: str) -> bool:
    """Return whether `host` is a loopback address. Names are never resolved."""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def open_listener(host: str, port: int) -> socket.socket:
    try:
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        listener = socket.create_server((host, port), family=family)
    except (OSError, OverflowError) as error:
        raise ScenarioError(f"cannot listen on host {host!r}, port {port}: {error}") from error
    # Connections inherit this. Otherwise a body waits for the delayed ACK of its headers.
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return listener


def create_endpoint(
    host: str = "127.0.0.1", port: int = 0, directory: str | Path | None = None, tablet: int = 0
) -> Endpoint:
    """Check that the address can be bound, and resolve `port` 0 to a free port.

    With the `directory` of a planned mission, the token and that port outlast a restart. The
    number `tablet` is added to a given or derived port.
    """
    if not host:
        raise ScenarioError("host must not be empty; 0.0.0.0 means all interfaces")
    key = secrets.token_bytes() if directory is None else RunDirectory(directory).read_plan().key
    secret = hashlib.blake2s(key, person=b"endpoint").digest()
    port += tablet if port else 0
    if directory is not None and not port:
        derived_port = _DERIVED_PORTS[(int.from_bytes(secret[-4:]) + tablet) % len(_DERIVED_PORTS)]
        with suppress(ScenarioError), open_listener(host, derived_port):
            port = derived_port
    with open_listener(host, port) as listener:
        port = listener.getsockname()[1]
    return Endpoint(
        host, port, None if is_loopback(host) else base64.urlsafe_b64encode(secret[:18]).decode()
    )
