"""HTTP clients that use one tablet as an operator would, and record each request and answer."""

import http.client
import json
import random
import time
import zlib
from contextlib import closing

PARTIAL_HEADER = "Tilemesh-May-Be-Partial"
_SOCKET_TIMEOUT_S = 20
_RETRY_COUNT = 4
_STATUS_KEYS = ("t", "markers", "may_lack_markers", "priority_region", "marker_recovery_id")
_STATUS_KEYS += ("unverified_tiles",)
_RECOVERY_DELAY_S = 60
"""Of mission time, and longer than any outage that the scenarios schedule for replicas."""
_RASTER_KEYS = ("spaces", "verified", "headroom_dm", "elevation_dm")


def summarize_answer(path, answer):
    """Keep what the checks read. `versions` has the (tile, version) pairs that `answer` names."""
    if path.startswith("status"):
        versions = list(enumerate(answer["tile_versions"]))
        stalls = [(stall["since_s"], stall["recovery_id"]) for stall in answer["stalled_regions"]]
        return {key: answer[key] for key in _STATUS_KEYS} | {"versions": versions, "stalls": stalls}
    if path.startswith("tiles/"):
        return {"versions": [(answer["tile"], answer["version"])], "digest": answer["digest"]}
    if path.startswith(("floors/", "route", "progress")):
        parts = answer if path == "progress" else [answer]
        pairs = [pair for p in parts for pair in zip(p["tiles"], p["versions"], strict=True)]
        rasters = "".join(part.get(key, "") for part in parts for key in _RASTER_KEYS)
        return {"versions": pairs, "raster_digest": zlib.crc32(rasters.encode())}
    return answer


class Operator:
    """`sent_s` and `answered_s` are monotonic wall times. A `status` of None means no answer."""

    def __init__(self, tablet_number, port, seed):
        self.records = []
        self._tablet_number, self._port = tablet_number, port
        self._rng, self._name = random.Random(f"{seed} {tablet_number}"), f"{seed} {tablet_number}"
        self._layout, self._mapped_tiles, self._markers = None, [0], []

    def send_request(self, method, path, body=None, headers=None, **annotations):
        record = {"tablet": self._tablet_number, "method": method, "path": path, "body": body}
        record |= annotations | {"sent_s": time.monotonic(), "status": None, "answer": None}
        headers = {"Content-Type": "application/json"} | (headers or {})
        connection = http.client.HTTPConnection("127.0.0.1", self._port, timeout=_SOCKET_TIMEOUT_S)
        try:
            with closing(connection):
                connection.request(method, f"/api/{path}", body and json.dumps(body), headers)
                response = connection.getresponse()
                data = response.read()
        except (OSError, http.client.HTTPException):
            pass
        else:
            is_json = data and "json" in response.getheader("Content-Type", "")
            answer = json.loads(data) if is_json else data.decode(errors="replace")
            record["status"] = response.status
            record["answer"] = summarize_answer(path, answer) if response.status == 200 else answer
            record["is_partial"] = response.getheader(PARTIAL_HEADER) != "false"
        self.records.append(record | {"answered_s": time.monotonic()})
        return self.records[-1]

    def read_status(self):
        record = self.send_request("GET", "status")
        if record["status"] == 200:
            versions = record["answer"]["versions"]
            self._mapped_tiles = [tile for tile, version in versions if version] or [0]
        return record

    def read_markers(self):
        record = self.send_request("GET", "markers")
        self._markers = record["answer"] if record["status"] == 200 else []

    def read_map(self):
        if self._fetch_layout():
            self.read_status()
            self.send_request("GET", f"tiles/{self._rng.choice(self._mapped_tiles)}")
            floor, (x, y, _) = self._draw_position()
            paths = [f"floors/{floor}/plan"] * 4 + [f"route?floor={floor}&x={x}&y={y}", "progress"]
            self.send_request("GET", self._rng.choice(paths))

    def change_annotations(self):
        if self._fetch_layout():
            self._approve_recoveries()
            self.read_markers()
            writes = [self._add_marker] * 3 + [self._mark_region]
            writes += [self._edit_marker] * 3 + [self._delete_marker] if self._markers else []
            self._rng.choice(writes)()

    def _approve_recoveries(self):
        """A tablet withholds the full status while it cannot verify a stalled shard's versions."""
        record = self.send_request("GET", "status?accepts_rollback=true")
        if record["status"] == 200:
            status = record["answer"]
            ids = [each for t, each in status["stalls"] if status["t"] > t + _RECOVERY_DELAY_S]
            for recovery_id in {*ids, status["marker_recovery_id"]} - {None}:
                self.send_request("PUT", f"recoveries/{recovery_id}")

    def _fetch_layout(self):
        if not self._layout and (record := self.send_request("GET", "layout"))["status"] == 200:
            self._layout = record["answer"]
        return self._layout

    def _draw_position(self):
        layout, floor = self._layout, self._rng.randrange(len(self._layout["floors"]))
        axes = zip(layout["origin"], layout["tile_shape"], layout["tile_size_m"], strict=True)
        x, y, _ = (low + self._rng.uniform(0.1, 0.8) * count * size for low, count, size in axes)
        return floor, [x, y, layout["floors"][floor]["level_m"]]

    def _create_text(self):
        """Each write has its own text, by which the checks recognize it."""
        return f"{self._name} {len(self.records)}"

    def _add_marker(self):
        (floor, position), text = self._draw_position(), self._create_text()
        body = {"floor": floor, "position": position, "text": text}
        body["kind"] = self._rng.choice(("victim", "hazard", "note"))
        for _ in range(_RETRY_COUNT):
            headers = {"Idempotency-Key": text}
            record = self.send_request("POST", "markers?timeout_s=2", body, headers, replaces=[])
            if record["status"] not in (None, 202):
                return

    def _choose_marker(self):
        """Prefer the oldest, so that several tablets write the same markers."""
        marker = self._rng.choice(self._markers[: self._rng.choice((3, None))])
        return marker, [version["text"] for version in (marker, *marker["conflicts"])]

    def _edit_marker(self):
        marker, texts = self._choose_marker()
        body = {"kind": marker["kind"], "text": self._create_text(), "revision": marker["revision"]}
        body["resolves_conflicts"] = bool(marker["conflicts"])
        self.send_request("PUT", f"markers/{marker['id']}?timeout_s=3", body, replaces=texts)

    def _delete_marker(self):
        marker, texts = self._choose_marker()
        query = f"revision={marker['revision']}&resolves_conflicts={bool(marker['conflicts'])}"
        self.send_request("DELETE", f"markers/{marker['id']}?{query}&timeout_s=3", replaces=texts)

    def _mark_region(self):
        floor, (x, y, _) = self._draw_position()
        body = {"floor": floor, "corners": [[x, y], [x + 2, y + 2]]}
        self.send_request("PUT", "priority-region?timeout_s=3", body)
