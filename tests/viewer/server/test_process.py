import dataclasses
import subprocess
from contextlib import nullcontext
from unittest.mock import Mock, patch

from testbed.browser import TIMEOUT_S, is_serving, wait_until
from tilemesh.viewer import server
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.endpoint import create_endpoint


def test_server_process_is_restarted_after_a_crash_and_ends_with_stop(run_directory, monkeypatch):
    processes = []

    class RecordedProcess(subprocess.Popen):
        def __init__(self, *arguments, **options):
            super().__init__(*arguments, **options)
            processes.append(self)

    monkeypatch.setattr(subprocess, "Popen", RecordedProcess)
    monkeypatch.setattr(server, "_RESTART_DELAY_S", 0)
    endpoint = create_endpoint()
    viewer = server.start_live_viewer(
        find_tablet_directory(run_directory), print, lambda: 1.0, endpoint.host, endpoint.port
    )
    try:
        wait_until(lambda: processes)[0].kill()
        wait_until(lambda: len(processes) == 2 and is_serving(endpoint.url))
    finally:
        viewer.stop()
    assert not is_serving(endpoint.url)


def test_page_works_through_the_url_with_a_token(browser, run_directory):
    endpoint = dataclasses.replace(create_endpoint(), token="secret")
    directory = find_tablet_directory(run_directory)
    viewer = server.start_live_viewer(directory, print, lambda: 1.0, *dataclasses.astuple(endpoint))
    try:
        url = endpoint.url.partition("?")[0]
        wait_until(lambda: is_serving(url, {"Authorization": "Bearer secret"}))
        page = browser.new_page()
        assert page.goto(url).status == 401
        page.goto(endpoint.url)
        page.wait_for_selector("#floor-0:has-text('Has route')", timeout=TIMEOUT_S * 1000)
        assert page.url == url
    finally:
        viewer.stop()


def test_mission_time_that_stands_still_is_no_sign_of_life(run_directory):
    def get_time():
        times_s.append(times_s[-1] + (len(times_s) % 3 == 0))
        return times_s[-1]

    class FakeServer(nullcontext):
        def __init__(self, *arguments, **options):
            super().__init__(Mock(stdin=Mock(write=lines.append), stdout=[]))

    times_s, lines = [5.0], []
    tablet = Mock(operator_state=None, orders=None, get_storage_failure=lambda: None)
    with patch.object(subprocess, "Popen", FakeServer):
        hook = server.create_viewer_hook(create_endpoint())
        stop_viewer = hook(tablet, find_tablet_directory(run_directory), get_time)
        wait_until(lambda: len(lines) > 3)
        stop_viewer(False)
    assert len(set(lines)) == len(lines)
