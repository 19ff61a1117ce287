"""Sends the requests of open pages without a browser, for a host that cannot run that many."""

import statistics
import threading
import time
from collections import defaultdict

import httpx

TIMEOUT_S = 120


class ScriptedPage:
    """Follows the intervals of `static/js/sync.js` and `findings.js`."""

    def __init__(self, url, floor, times_s):
        parameters = {"accepts_rollback": True}
        self._client = httpx.Client(
            base_url=f"{url}api/", params=parameters, timeout=TIMEOUT_S, trust_env=False
        )
        self._times_s, self._has_status = times_s, threading.Condition()
        self._sequences = self._client.get("status").json()["tile_sequences"]
        tiles = self._client.get(f"floors/{floor}/plan").json()["tiles"]
        self._tasks = [
            (self._poll_status,),
            (self._follow_tiles, f"floors/{floor}/plan", slice(tiles[0], tiles[-1] + 1), 0),
            (self._follow_tiles, "progress", slice(None), 2),
            (self._follow_tiles, "changes", slice(None), 2),
            (self._poll_people,),
        ]

    def start(self):
        for task, *arguments in self._tasks:
            threading.Thread(target=task, args=arguments, daemon=True).start()

    def _send_request(self, path, **parameters):
        start_s = time.perf_counter()
        try:
            response = self._client.get(path, params=parameters)
        except (httpx.ReadError, httpx.RemoteProtocolError):
            # The server has closed an idle connection, after which browsers retry too.
            response = self._client.get(path, params=parameters)
        self._times_s[path.rpartition("/")[2]].append(time.perf_counter() - start_s)
        return response.raise_for_status()

    def _poll_status(self):
        while True:
            next_s = time.perf_counter() + 0.3
            sequences = self._send_request("status").json()["tile_sequences"]
            with self._has_status:
                self._sequences = sequences
                self._has_status.notify_all()
            time.sleep(max(next_s - time.perf_counter(), 0))

    def _poll_people(self):
        while True:
            self._send_request("findings", kind="person")
            time.sleep(1)

    def _follow_tiles(self, path, tiles, interval_s):
        loaded = self._sequences[tiles]
        while True:
            with self._has_status:
                while self._sequences[tiles] == loaded:
                    self._has_status.wait()
                loaded = self._sequences[tiles]
            self._send_request(path)
            time.sleep(interval_s)


def run_scripted_pages(url, floors, is_ready, is_stopping):
    """Keep a page open on each of `floors`, in a process of its own, and print the latencies."""
    times_s = defaultdict(list)
    for page in [ScriptedPage(url, floor, times_s) for floor in floors]:
        page.start()
    is_ready.set()
    is_stopping.wait()
    for name, values in sorted(times_s.items()):
        print(
            f"scripted pages, {name}: median {statistics.median(values):.2f} s,"
            f" worst {max(values):.2f} s of {len(values)}",
            flush=True,
        )
