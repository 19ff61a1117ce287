"""The page stays up while the tablet cannot store, and says why."""

import dataclasses
import shutil
import subprocess

import pytest
from playwright.sync_api import expect

from testbed.browser import TIMEOUT_S, is_serving, wait_until
from testbed.viewer.clients import create_client
from tilemesh.replication.storage.failures import Failure
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.clock import LiveClock
from tilemesh.viewer.endpoint import create_endpoint
from tilemesh.viewer.server import start_live_viewer
from tilemesh.viewer.trust import Freshness


def test_banner_names_a_storage_failure_until_it_ends(browser, run_directory):
    endpoint, failures = create_endpoint(), [Failure.FULL_DISK]
    viewer = start_live_viewer(
        find_tablet_directory(run_directory),
        print,
        lambda: 1.0,
        *dataclasses.astuple(endpoint),
        get_storage_failure=lambda: failures[-1],
    )
    try:
        wait_until(lambda: is_serving(endpoint.url))
        with browser.new_page() as page:
            page.goto(endpoint.url)
            banner = page.get_by_text("The tablet cannot store updates: the disk is full.")
            expect(banner).to_be_visible(timeout=TIMEOUT_S * 1000)
            failures.append(None)
            expect(banner).to_have_count(0, timeout=TIMEOUT_S * 1000)
    finally:
        viewer.stop()


@pytest.mark.skipif(not shutil.which("pdftotext"), reason="needs Poppler")
def test_pdf_names_a_storage_failure_and_every_tile_is_stale(run_directory):
    clock = LiveClock()
    client = create_client(run_directory, clock=clock)
    status = client.get("/api/status").json()
    assert Freshness.RECEIVED in status["tile_states"]
    clock.storage_failure = Failure.FULL_DISK
    assert Freshness.RECEIVED not in client.get("/api/status").json()["tile_states"]
    clock.set_time(status["t"] + 60)
    data = client.get("/api/exports/map.pdf?floor=0").content
    text = subprocess.check_output(["pdftotext", "-", "-"], input=data).decode()
    assert "the disk is full" in text
    assert "radio contact" not in text
    assert "replicas are in contact" not in text
    assert "Silent drones on" not in text
