"""Reads a tablet's HTTP API, for the programs that forward it."""

import http.client
import logging
import time
import urllib.parse
import urllib.request
from collections.abc import Callable
from typing import Final, NoReturn, TypeVar

import msgspec

from tilemesh.viewer.api.annotations import PARTIAL_HEADER
from tilemesh.viewer.certificate import PageCertificate
from tilemesh.viewer.endpoint import is_loopback

TIMEOUT_S: Final = 10.0
READ_ERRORS: Final = OSError, ValueError, http.client.HTTPException, msgspec.DecodeError
_logger = logging.getLogger(__name__)

_T = TypeVar("_T")


class TabletClient:
    def __init__(self, url: str) -> None:
        """`url` is the page's, with its token if it has one."""
        parts = urllib.parse.urlsplit(url)
        token = urllib.parse.parse_qs(parts.query).get("token", [""])[0]
        if parts.scheme not in ("http", "https") or not parts.hostname:
            raise ValueError("the tablet's URL must be the one that it printed, from http:// on")
        if not is_loopback(parts.hostname) and not (parts.scheme == "https" and token):
            raise ValueError(
                f"{parts.hostname} is not a loopback address, so the tablet's URL must start with "
                "https:// and have its token"
            )
        self._api_url = f"{parts.scheme}://{parts.netloc}/api"
        context = PageCertificate(token).create_client_context()
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        self._opener.addheaders = [("Authorization", f"Bearer {token}")]

    def fetch_bytes(self, path: str) -> tuple[bytes, bool]:
        """Return the answer, and whether it may be partial."""
        with self._opener.open(f"{self._api_url}/{path}", timeout=TIMEOUT_S) as response:
            return response.read(), response.headers.get(PARTIAL_HEADER) == "true"

    def fetch_json(self, path: str, answer_type: type[_T]) -> tuple[_T, bool]:
        data, is_partial = self.fetch_bytes(path)
        return msgspec.json.decode(data, type=answer_type), is_partial


def repeat_rounds(run_round: Callable[[], str], interval_s: float) -> NoReturn:
    """Log the outcome that `run_round` returns whenever it changes."""
    previous_outcome = None
    while True:
        if (outcome := run_round()) != previous_outcome:
            _logger.warning("%s", previous_outcome := outcome)
        time.sleep(interval_s)
