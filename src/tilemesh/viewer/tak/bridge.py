"""Polls a tablet's HTTP API, and keeps a TAK server's copy of its items current."""

import math
import socket
import ssl
import time
import urllib.parse
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Final, NoReturn

import msgspec

from tilemesh.viewer.client import READ_ERRORS, TIMEOUT_S, TabletClient, repeat_rounds
from tilemesh.viewer.georeference import Georeference
from tilemesh.viewer.latest_values import LatestValues, Revision
from tilemesh.viewer.markers import DeletedMarker, Marker
from tilemesh.viewer.tak import events

_POLL_INTERVAL_S: Final = 2.0
_REFRESH_FRACTION: Final = 0.25
"""Of its lifetime, after which an unchanged item is sent again."""
_DEFAULT_PORTS: Final = {"tcp": 8087, "tls": 8089}


class _Site(msgspec.Struct):
    georeference: Georeference | None
    changed_s: float | None = None


class _Status(msgspec.Struct):
    incident_id: str
    has_ended: bool
    drones: list[events.Drone]


class TabletReader:
    def __init__(self, url: str) -> None:
        self._fetch = TabletClient(url).fetch_json
        self._site: _Site | None = None
        self._markers, self._drones = LatestValues[events.Item](), LatestValues[events.Item]()
        self._findings = LatestValues[events.Item](keeps_deletions=False)

    def read_items(self) -> dict[str, events.Item | None]:
        """Return the items by uid, with None for those that have been removed."""
        site = self._read_site().georeference
        if site is None:
            raise ValueError("the map has no coordinates yet; see docs/coordinates.md")
        status = self._fetch("status?accepts_rollback=true", _Status)[0]
        markers, is_partial = self._fetch("markers", list[Marker])
        deleted = self._fetch("deleted-markers", list[DeletedMarker])[0]
        findings, lacks_findings = self._fetch("findings", list[events.Finding])
        prefix, drones = f"tilemesh-{status.incident_id}", [] if status.has_ended else status.drones
        marker_items = events.iterate_marker_items(prefix, site, markers, deleted)
        finding_items = events.iterate_finding_items(prefix, site, findings)
        drone_items = events.iterate_drone_items(prefix, site, drones)
        return (
            self._markers.merge_answer(marker_items, is_partial)
            | self._findings.merge_answer(finding_items, lacks_findings)
            | self._drones.merge_answer((Revision(i.uid, 0, i) for i in drone_items), False)
        )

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
        with _convert_pem_error(f"--ca {ca_path}", "certificates"):
            is_tls = parts.scheme == "tls"
            self._context = ssl.create_default_context(cafile=ca_path) if is_tls else None
        if self._context and certificate_path:
            with _convert_pem_error(
                f"--certificate {certificate_path}", "a certificate and its key"
            ):
                self._context.load_cert_chain(certificate_path)
        self._socket: socket.socket | None = None
        self._sent: dict[str, tuple[events.Item | None, float]] = {}
        """By uid, with the monotonic time at which the item is due again."""

    def close(self) -> None:
        if self._socket:
            self._socket.close()
        self._socket = None
        self._sent = {uid: (item, 0.0) for uid, (item, _) in self._sent.items()}

    def send_items(self, items: Mapping[str, events.Item | None]) -> None:
        """Send what is new or due. A removal is sent once on each connection."""
        connection, now, now_s = self._connect(), datetime.now(UTC), time.monotonic()
        for uid, item in items.items():
            previous, due_s = self._sent.get(uid, (None, 0.0))
            if item == previous and now_s < due_s:
                continue
            if item:
                connection.sendall(events.encode_item(item, now))
                self._sent[uid] = item, now_s + _REFRESH_FRACTION * item.lifetime_s
            else:
                connection.sendall(events.encode_removal(uid, previous, now))
                self._sent[uid] = None, math.inf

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


@contextmanager
def _convert_pem_error(option: str, content: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise ValueError(
            f"{option} must be a PEM file with {content}; an encrypted key needs a terminal for "
            f"its password ({error})"
        ) from error


def forward_items(reader: TabletReader, connection: TakConnection) -> str:
    """Run one round, and return a description of its outcome."""
    try:
        items = reader.read_items()
    except READ_ERRORS as error:
        return f"Waiting for the tablet: {error}"
    try:
        connection.send_items(items)
    except OSError as error:
        connection.close()
        return f"Waiting for the TAK server: {error}"
    return "Sending markers, findings and drones to the TAK server"


def run_bridge(reader: TabletReader, connection: TakConnection) -> NoReturn:
    repeat_rounds(lambda: forward_items(reader, connection), _POLL_INTERVAL_S)
