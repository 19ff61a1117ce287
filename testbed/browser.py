"""Drives the page in Chromium as a touch tablet."""

import io
import shutil
import subprocess
import sys
import time
from contextlib import contextmanager

import httpx
import numpy as np
from PIL import Image
from playwright.sync_api import sync_playwright

from tilemesh.viewer.endpoint import create_endpoint
from tilemesh.viewer.server import start_live_viewer

TIMEOUT_S = 600
"""It only ends a test that hangs, so it allows for a slow host and a cold kernel cache."""
CHROMIUM_PATH = shutil.which("chromium") or shutil.which("chromium-browser")
LANDSCAPE = {"width": 1280, "height": 800}
PORTRAIT = {"width": 800, "height": 1280}
PHONE_PORTRAIT = {"width": 390, "height": 720}
PHONE_LANDSCAPE = {"width": 844, "height": 390}
TILEMESH = [sys.executable, "-c", "from tilemesh.cli.main import main; main()"]
_CHROMIUM_FLAGS = [
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-quic",
    "--disable-sync",
    "--enable-unsafe-swiftshader",
    "--no-first-run",
]


@contextmanager
def launch_browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=CHROMIUM_PATH, args=_CHROMIUM_FLAGS)


@contextmanager
def serve_finished_run(run_directory):
    """Run `tilemesh view`, and yield the URL that it prints."""
    with subprocess.Popen([*TILEMESH, "view", run_directory], stdout=subprocess.PIPE) as process:
        try:
            yield process.stdout.readline().decode().split()[1]
        finally:
            process.terminate()


@contextmanager
def serve_live_map(run_directory):
    """Serve a finished run's map as a live mission, and yield the viewer and its URL."""
    endpoint = create_endpoint()
    directory = run_directory / "nodes" / "tablet"
    viewer = start_live_viewer(directory, print, lambda: 0.0, endpoint.host, endpoint.port)
    try:
        yield viewer, endpoint.url
    finally:
        viewer.stop()


def wait_until(predicate, interval_s=0.1):
    """Return the first true result of `predicate`."""
    deadline = time.monotonic() + TIMEOUT_S
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"no true result within {TIMEOUT_S} s"
        time.sleep(interval_s)
    return result


def is_serving(url, headers=None):
    try:
        options = {"headers": headers, "timeout": TIMEOUT_S, "trust_env": False}
        return httpx.get(f"{url}api/layout", **options).is_success
    except httpx.TransportError:
        return False


class TabletPage:
    def __init__(self, browser, url, viewport=LANDSCAPE):
        self.url = url
        self.context = browser.new_context(viewport=viewport, has_touch=True)
        self.context.set_default_timeout(TIMEOUT_S * 1000)
        self.page = self.context.new_page()
        self.problems = []
        """Uncaught exceptions, and requests to other servers."""
        self.page.on("pageerror", self.problems.append)
        self.page.on("request", self._check_request)
        wait_until(lambda: is_serving(url))

    def _check_request(self, request):
        if not request.url.removeprefix("blob:").startswith(self.url):
            self.problems.append(request.url)

    def load_page(self):
        self.page.goto(self.url)
        self.wait_for_state("state.plan")

    def fetch_json(self, path):
        return self.context.request.get(f"{self.url}api/{path}").json()

    def read_state(self, expression):
        """Evaluate JavaScript in which `state` is the page's state and `view` the active view."""
        return self.page.evaluate(
            f"""async () => {{
                const {{ state }} = await import("/js/store.js");
                const {{ getActiveView }} = await import("/js/views/stage.js");
                const {{ isPlanCurrent }} = await import("/js/sync.js");
                const view = state.layout && getActiveView();
                return {expression};
            }}"""
        )

    def wait_for_state(self, expression):
        wait_until(lambda: self.read_state(f"Boolean({expression})"), 0.05)

    def press_button(self, name, group=None):
        scope = self.page.get_by_role("group", name=group) if group else self.page
        scope.get_by_role("button", name=name, exact=True).tap()

    def select_floor(self, floor):
        self.page.tap(f"#floor-{floor}")
        self.wait_for_state(f"state.plan?.floor === {floor} && isPlanCurrent(state.plan)")

    def get_screen_point(self, position):
        x, y = self.read_state(f"view.projectPoint({[float(value) for value in position]})")
        box = self.page.locator("#stage").bounding_box()
        return box["x"] + x, box["y"] + y

    def tap_position(self, position):
        self.page.touchscreen.tap(*self.get_screen_point(position))

    def drag_touch_points(self, start_points, end_points):
        session = self.context.new_cdp_session(self.page)
        start, end = np.array(start_points, float), np.array(end_points, float)
        for kind, fraction in [("touchStart", 0), ("touchMove", 0.5), ("touchMove", 1)]:
            points = [{"x": x, "y": y} for x, y in (start + fraction * (end - start)).tolist()]
            session.send("Input.dispatchTouchEvent", {"type": kind, "touchPoints": points})
        # Lifting while in motion starts a fling, and Chromium drops a tap that ends a fling.
        self.page.wait_for_timeout(300)
        session.send("Input.dispatchTouchEvent", {"type": "touchEnd", "touchPoints": []})

    def capture_map(self):
        """Return the screen as an RGB array indexed [y, x], without the overlay's symbols."""
        self.page.evaluate("document.getElementById('overlay').style.opacity = 0")
        data = self.page.screenshot()
        self.page.evaluate("document.getElementById('overlay').style.opacity = 1")
        return np.asarray(Image.open(io.BytesIO(data)).convert("RGB"), int)
