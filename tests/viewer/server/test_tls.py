"""Off loopback, the token and the map travel only over TLS."""

import http.client
from contextlib import closing, suppress
from dataclasses import astuple

import pytest

from testbed.browser import TIMEOUT_S, wait_until
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.certificate import PageCertificate
from tilemesh.viewer.client import READ_ERRORS, TabletClient
from tilemesh.viewer.endpoint import create_endpoint
from tilemesh.viewer.server import start_live_viewer

PUBLIC_HOST = "127.1"
"""The system reads it as 127.0.0.1, and the server as a name, which it never resolves."""


@pytest.fixture
def endpoint(run_directory):
    def fetch_layout():
        with suppress(*READ_ERRORS):
            return TabletClient(endpoint.url).fetch_bytes("layout")

    endpoint, directory = create_endpoint(PUBLIC_HOST), find_tablet_directory(run_directory)
    viewer = start_live_viewer(directory, print, lambda: 1.0, *astuple(endpoint))
    try:
        wait_until(fetch_layout)
        yield endpoint
    finally:
        viewer.stop()


def test_plain_http_gets_no_answer(endpoint):
    assert endpoint.url.startswith("https://")
    with closing(http.client.HTTPConnection("127.0.0.1", endpoint.port)) as connection:
        connection.request("GET", f"/?token={endpoint.token}")
        with pytest.raises((OSError, http.client.HTTPException)):
            connection.getresponse()


def test_bridges_send_their_token_to_no_other_server_and_never_in_clear_text(endpoint):
    with pytest.raises(OSError, match="CERTIFICATE_VERIFY_FAILED"):
        TabletClient(f"{endpoint.url}x").fetch_bytes("layout")
    with pytest.raises(ValueError, match="must start with https://"):
        TabletClient(endpoint.url.replace("https", "http", 1))


def test_page_works_over_tls_and_keeps_its_cookie_from_plain_http(browser, endpoint):
    with closing(browser.new_context(ignore_https_errors=True)) as context:
        (page := context.new_page()).goto(endpoint.url)
        page.wait_for_selector("#floor-0:has-text('Has route')", timeout=TIMEOUT_S * 1000)
        assert [cookie["secure"] for cookie in context.cookies()] == [True]


def test_certificate_changes_only_with_the_token():
    first, again, other = (PageCertificate(t).describe_fingerprints() for t in ("a", "a", "b"))
    assert first == again != other


def test_loopback_stays_without_tls():
    assert create_endpoint().url.startswith("http://127.0.0.1:")
