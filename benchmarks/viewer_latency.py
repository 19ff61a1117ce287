"""Times the page in Chromium on the map of a finished run, served as a live mission.

python -m benchmarks.viewer_latency DIR [--browsers N] [--scripted-pages N] [--views-per-s R]

The tablet's database is copied without its last views. They are then appended one at a time, as
the tablet node would, to time the path from a stored view to the screen. Further browsers show
the plans of all floors in turn, from the top. `--views-per-s` stores other tiles again all the
time, as while the map grows: `field` has up to 60 a second. Scripted pages send a page's requests
without a browser, which leaves the cores of a small host to the server.
"""

import argparse
import multiprocessing
import os
import sqlite3
import statistics
import tempfile
import threading
import time
from collections import Counter
from contextlib import closing
from pathlib import Path

import numpy as np

from benchmarks.scripted_pages import run_scripted_pages
from testbed.browser import TabletPage, launch_browser
from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.runtime.run_directory import DATABASE_NAME, RunDirectory
from tilemesh.viewer.endpoint import create_endpoint
from tilemesh.viewer.floors import list_floors, list_layer_tiles
from tilemesh.viewer.server import start_live_viewer

REPEAT_COUNT = 10

WAIT_FOR_FRAME = """async (condition) => {
    const { state } = await import("/js/store.js");
    const isMet = () => condition.tile === undefined
        ? state[condition.key]
        : state.plan.versions[state.plan.tiles.indexOf(condition.tile)] === condition.version;
    while (!isMet()) await new Promise((resolve) => setTimeout(resolve, 5));
    await new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)));
    return state.route?.reason ?? "found";
}"""
TIME_FRAMES = """Array.from({ length: 10 }, () => {
    const [startMs, gl] = [performance.now(), view.canvas.getContext("webgl2")];
    view.dragView([2, 0], false);
    view.drawView();
    const scriptMs = performance.now() - startMs;
    gl.readPixels(0, 0, 1, 1, gl.RGBA, gl.UNSIGNED_BYTE, new Uint8Array(4));
    return [scriptMs, performance.now() - startMs];
})"""


def print_times(name, times_s):
    print(
        f"{name}: median {statistics.median(times_s):.2f} s, worst {max(times_s):.2f} s"
        f" of {len(times_s)}"
    )


def print_load(label):
    print(f"load average {label}: {os.getloadavg()[0]:.1f} on {os.cpu_count()} cores")


def time_page_load(tablet):
    start_s = time.perf_counter()
    tablet.page.goto(tablet.url)
    tablet.page.evaluate(WAIT_FOR_FRAME, {"key": "plan"})
    return time.perf_counter() - start_s


def time_routes(tablet, layout, traveler):
    """Tap free points of the top floor, which is the farthest from the entrance."""
    tablet.press_button(traveler)
    width, spaces = tablet.read_state("[state.plan.width, [...state.plan.spaces]]")
    pixels = np.random.default_rng(0).choice(np.flatnonzero(np.equal(spaces, 1)), REPEAT_COUNT)
    times_s, outcomes = [], []
    for pixel in pixels:
        position = (np.array(divmod(pixel, width)[::-1]) + 0.5) * layout.grid.cell_m / 2
        point = tablet.get_screen_point([*(position + layout.grid.origin[:2]), 0])
        start_s = time.perf_counter()
        tablet.page.touchscreen.tap(*point)
        outcomes.append(tablet.page.evaluate(WAIT_FOR_FRAME, {"key": "route"}))
        times_s.append(time.perf_counter() - start_s)
    counts = ", ".join(f"{count} {name}" for name, count in Counter(outcomes).items())
    print_times(f"route, {traveler.lower()} ({counts})", times_s)
    tablet.press_button("Clear route")


def time_tiles(tablet, database, views, is_3d):
    times_s = []
    for index, view in enumerate(views):
        time.sleep(0.5 + 0.037 * index)  # Varies the phase of the page's polling.
        start_s = time.perf_counter()
        if is_3d:
            with tablet.page.expect_response(lambda response: "api/surfaces" in response.url):
                append_view(database, view)
        else:
            append_view(database, view)
        tablet.page.evaluate(WAIT_FOR_FRAME, {"tile": view.tile, "version": view.version})
        if is_3d:  # Reading a pixel waits until the frame has been rendered.
            tablet.page.evaluate(
                "const gl = document.getElementById('scene').getContext('webgl2');"
                "gl.readPixels(0, 0, 1, 1, gl.RGBA, gl.UNSIGNED_BYTE, new Uint8Array(4))"
            )
        times_s.append(time.perf_counter() - start_s)
    print_times(f"stored tile to screen, {'3D' if is_3d else 'plan'}", times_s)


def time_loading(tablet, button):
    """Press `button`, and wait for all tiles and textures that it requests."""
    is_loading = "state.pendingSurfaceCount + state.pendingTextureCount > 0"
    start_s = time.perf_counter()
    tablet.press_button(button)
    tablet.wait_for_state(f"!({is_loading})")
    print(f"{button}, completely loaded: {time.perf_counter() - start_s:.2f} s")
    if tablet.read_state("state.view") == "scene":
        script_ms, frame_ms = np.median(tablet.read_state(TIME_FRAMES), axis=0)
        print(f"{button}, median frame: {frame_ms:.0f} ms, of which {script_ms:.0f} ms in script")


def time_pictures(tablet, layout):
    tablet.press_button("Picture")
    center = layout.grid.origin + np.multiply(layout.grid.shape, layout.grid.tile_size_m) / 2
    tablet.tap_position(center)
    tablet.tap_position(center + 4)
    picture, times_s = tablet.page.locator("#picture"), []
    picture.wait_for()
    for _ in range(REPEAT_COUNT):
        start_s = time.perf_counter()
        with tablet.page.expect_request_finished(lambda request: "api/picture" in request.url):
            tablet.press_button("Left")
        times_s.append(time.perf_counter() - start_s)
    print_times("picture", times_s)
    tablet.press_button("Inspect")


def append_view(database, view):
    TabletStore(database).append_view(*view[1:])
    database.commit()


def repeat_views(path, excluded_views, views_per_s, is_stopping):
    """Store random tiles' newest views again, which invalidates the server's caches."""
    with closing(sqlite3.connect(path, timeout=60)) as database:
        newest = {view.tile: view for view in TabletStore(database).read_views()}
        tiles = sorted(newest.keys() - {view.tile for view in excluded_views})
        generator = np.random.default_rng(0)
        while views_per_s and not is_stopping.wait(1 / views_per_s):
            append_view(database, newest[generator.choice(tiles)]._replace(t=excluded_views[0].t))


def withhold_views(database, layout):
    """Delete the newest version of some top-floor tiles, and return those views."""
    tiles = list_layer_tiles(layout.grid, list_floors(layout)[-1].layers)
    all_views = list(TabletStore(database).read_views())
    newest = {view.tile: view for view in all_views if view.tile in tiles}
    views = list(newest.values())[: 2 * REPEAT_COUNT]
    database.executemany(
        "DELETE FROM views WHERE tile = ? AND version = ?",
        [(view.tile, view.version) for view in views],
    )
    database.commit()
    print(f"{len({view.tile for view in all_views})} tiles, {len(all_views)} views")
    return [view._replace(t=all_views[-1].t) for view in views]


def start_scripted_pages(url, floors):
    """Return a function that ends them."""
    context = multiprocessing.get_context("spawn")
    is_ready, is_stopping = context.Event(), context.Event()
    arguments = url, floors, is_ready, is_stopping
    process = context.Process(target=run_scripted_pages, args=arguments, daemon=True)
    process.start()
    is_ready.wait()
    return lambda: (is_stopping.set(), process.join())


def run_benchmark(browser, directory, database, options):
    layout = TabletStore(database).read_layout()
    TabletStore(database).initialize(layout)  # Upgrades the copy of an earlier format.
    views = withhold_views(database, layout)
    endpoint = create_endpoint()
    start_s = time.perf_counter()
    viewer = start_live_viewer(directory, print, lambda: views[0].t, endpoint.host, endpoint.port)
    is_stopping = threading.Event()
    writer_arguments = directory / DATABASE_NAME, views, options.views_per_s, is_stopping
    try:
        tablet = TabletPage(browser, endpoint.url)
        print(f"server start: {time.perf_counter() - start_s:.2f} s")
        print(f"first floor plan, server just started: {time_page_load(tablet):.2f} s")
        tablet.wait_for_state("state.progress")
        print(f"all floors decoded, from server start: {time.perf_counter() - start_s:.2f} s")
        tablet.fetch_json("changes")
        print(f"changes found, from server start: {time.perf_counter() - start_s:.2f} s")
        for index in range(1, options.browsers):
            other = TabletPage(browser, endpoint.url)
            other.load_page()
            other.select_floor(-index % len(layout.floor_levels_m))
        floors = [-index % len(layout.floor_levels_m) for index in range(options.scripted_pages)]
        stop_scripted_pages = start_scripted_pages(endpoint.url, floors)
        threading.Thread(target=repeat_views, args=writer_arguments, daemon=True).start()
        print_times("first floor plan", [time_page_load(tablet) for _ in range(REPEAT_COUNT)])
        tablet.select_floor(len(layout.floor_levels_m) - 1)
        tablet.press_button("Route")
        for traveler in ("Person", "Drone"):
            time_routes(tablet, layout, traveler)
        time_tiles(tablet, database, views[:REPEAT_COUNT], is_3d=False)
        is_stopping.set()
        stop_scripted_pages()
        time_pictures(tablet, layout)
        time_loading(tablet, "Photo")
        time_loading(tablet, "3D")
        tablet.capture_map()
        time_tiles(tablet, database, views[REPEAT_COUNT:], is_3d=True)
        time_loading(tablet, "With floors below")
    finally:
        viewer.stop()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path)
    parser.add_argument("--browsers", type=int, default=1, help="number of open pages")
    parser.add_argument("--scripted-pages", type=int, default=0)
    parser.add_argument("--views-per-s", type=float, default=0)
    arguments = parser.parse_args()
    source = RunDirectory(arguments.run_directory).open_database("tablet")
    with (
        tempfile.TemporaryDirectory() as directory,
        closing(sqlite3.connect(Path(directory, DATABASE_NAME))) as database,
        launch_browser() as browser,
    ):
        source.backup(database)
        database.execute("PRAGMA journal_mode = WAL")
        print_load("before")
        run_benchmark(browser, Path(directory), database, arguments)
        print_load("after, with this benchmark")


if __name__ == "__main__":
    main()
