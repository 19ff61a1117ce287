"""Polls a tablet's HTTP API, and keeps a TAK server's copy of its items current."""

import socket
import ssl
import time
import urllib.parse
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Final, NoReturn

import msgspec

from tilemesh.viewer.client import READ_ERRORS, TIMEOUT_S, TabletClient, repeat_rounds
from tilemesh.viewer.georeference import Georeference
from tilemesh.viewer.markers import Marker
from tilemesh.viewer.tak import events

_POLL_INTERVAL_S: Final = 2.0
_REFRESH_FRACTION: Final = 0.25
"""Of its lifetime, after which an unchanged item is sent again."""
_DEFAULT_PORTS: Final = {"tcp": 8087, "tls": 8089}


class _Site(msgspec.Struct):
    georeference: Georeference | None
    changed_s: float | None = None


class _Status(msgspec.Struct):
    mission_id: str
    has_ended: bool
    drones: list[events.Drone]


class TabletReader:
    def __init__(self, url: str) -> None:
        self._fetch = TabletClient(url).fetch_json
        self._site: _Site | None = None

    def read_items(self) -> tuple[list[events.Item], bool]:
        """Return the items, and whether some may be missing from them."""
        site = self._read_site().georeference
        if site is None:
            raise ValueError("the map has no coordinates yet; see docs/coordinates.md")
        status = self._fetch("status?accepts_rollback=true", _Status)[0]
        markers, is_partial = self._fetch("markers", list[Marker])
        people, lacks_people = self._fetch("findings?kind=person", list[events.Finding])
        voids = self._fetch("findings?kind=void&state=confirmed", list[events.Finding])[0]
        prefix, drones = f"tilemesh-{status.mission_id}", [] if status.has_ended else status.drones
        items = [
            *events.iterate_marker_items(prefix, site, markers),
            *events.iterate_finding_items(prefix, site, people + voids),
            *events.iterate_drone_items(prefix, site, drones),
        ]
        return items, is_partial or lacks_people

    def _read_site(self) -> _Site:
        """Keep the last origin while a tablet that has lost its disk may have an older one."""
        known = self._site
        site, is_partial = self._fetch(f"site?accepts_rollback={known is not None}", _Site)
        is_older = known and is_partial and (site.changed_s or 0.0) < (known.changed_s or 0.0)
        self._site = known if known and is_older else site
        return self._site


class TakConnection:
    def __init__(self, url: str, certificate_path: Path | None, ca_path: Path | None) -> None:
        parts = urllib.parse.urlsplit(url)
        if parts.scheme not in _DEFAULT_PORTS or not parts.hostname:
            raise ValueError(
                f"the server must be tcp://HOST[:PORT] or tls://HOST[:PORT], not {url}"
            )
        if parts.scheme == "tcp" and (certificate_path or ca_path):
            raise ValueError("a certificate needs a server that starts with tls://")
        self._address = parts.hostname, parts.port or _DEFAULT_PORTS[parts.scheme]
        self._context = (
            ssl.create_default_context(cafile=ca_path) if parts.scheme == "tls" else None
        )
        if self._context and certificate_path:
            self._context.load_cert_chain(certificate_path)
        self._socket: socket.socket | None = None
        self._sent: dict[str, tuple[events.Item, float]] = {}
        """By uid, with the monotonic time at which the item is due again."""

    def close(self) -> None:
        if self._socket:
            self._socket.close()
        self._socket = None
        self._sent = {uid: (item, 0.0) for uid, (item, _) in self._sent.items()}

    def send_items(self, items: list[events.Item], is_partial: bool) -> None:
        """Send what is new or due, and remove what is gone, unless `is_partial`."""
        connection, now, now_s = self._connect(), datetime.now(UTC), time.monotonic()
        for item in items:
            previous, due_s = self._sent.get(item.uid, (None, 0.0))
            if item != previous or now_s >= due_s:
                connection.sendall(events.encode_item(item, now))
                self._sent[item.uid] = item, now_s + _REFRESH_FRACTION * item.lifetime_s
        for uid in () if is_partial else self._sent.keys() - {item.uid for item in items}:
            connection.sendall(events.encode_removal(self._sent[uid][0], now))
            del self._sent[uid]

    def _connect(self) -> socket.socket:
        """Discard the other clients' events, which would otherwise fill the server's buffer."""
        if self._socket is None:
            self._socket = socket.create_connection(self._address, TIMEOUT_S)
            if self._context:
                self._socket = self._context.wrap_socket(
                    self._socket, server_hostname=self._address[0]
                )
        self._socket.setblocking(False)
        with suppress(BlockingIOError, ssl.SSLWantReadError):
            while self._socket.recv(1 << 16):
                pass
            raise ConnectionError("it has closed the connection")
        self._socket.settimeout(TIMEOUT_S)
        return self._socket


def forward_items(reader: TabletReader, connection: TakConnection) -> str:
    """Run one round, and return a description of its outcome."""
    try:
        items, is_partial = reader.read_items()
    except READ_ERRORS as error:
        return f"Waiting for the tablet: {error}"
    try:
        connection.send_items(items, is_partial)
    except OSError as error:
        connection.close()
        return f"Waiting for the TAK server: {error}"
    return "Sending markers, findings and drones to the TAK server"


def run_bridge(reader: TabletReader, connection: TakConnection) -> NoReturn:
    repeat_rounds(lambda: forward_items(reader, connection), _POLL_INTERVAL_S)
