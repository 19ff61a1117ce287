import base64
import io
import sqlite3
import struct
import zipfile
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import ANY

import pytest
import yaml

from testbed.viewer.clients import MARKER, ORIGIN, create_client
from tilemesh.viewer import annotations
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.clock import LiveClock
from tilemesh.viewer.endpoint import Endpoint, create_endpoint, open_listener
from tilemesh.viewer.exports import export_map

VERSION_1_ANNOTATIONS = """
CREATE TABLE markers (id INTEGER PRIMARY KEY AUTOINCREMENT, t REAL, floor INTEGER,
    x REAL, y REAL, z REAL, kind TEXT, text TEXT);
CREATE TABLE priority_region (id INTEGER PRIMARY KEY CHECK (id = 0), value BLOB);
INSERT INTO markers VALUES (2, 30, 0, 5, 5, 0, 'victim', '助け'), (3, 31, 0, 5, 5, 0, 'note', '');
DELETE FROM markers WHERE id = 3;
INSERT INTO priority_region VALUES
    (0, CAST('{"floor":1,"minimum":[1,1],"maximum":[7,3],"tiles":[20,21]}' AS BLOB));
PRAGMA user_version = 1;
"""


@pytest.fixture
def client(run_directory):
    return create_client(run_directory)


def test_tile_names_its_version_and_honours_the_minimum(client):
    version = client.get("/api/status").json()["tile_versions"][2]
    assert version > 0
    assert client.get(f"/api/tiles/2?min_version={version}").json()["version"] == version
    refusal = client.get(f"/api/tiles/2?min_version={version + 1}")
    assert refusal.status_code == 409
    assert f"the tablet has {version}" in refusal.json()["detail"]


def test_surface_below_the_minimum_has_no_geometry(client):
    version = client.get("/api/tiles/2").json()["version"]
    data = client.get(
        f"/api/surfaces?tile=2&tile=2&min_version={version + 1}&min_version=0"
    ).content
    refused, served = struct.unpack_from("<5I", data), struct.unpack_from("<5I", data, 20)
    assert refused == (2, version, 0, 0, 0)
    assert served[:3] == (2, version, 1)
    assert len(data) == 40 + 16 * served[3] + 12 * served[4] > 40


def test_past_times_show_only_what_had_arrived(client):
    final_plan = client.get("/api/floors/0/plan").json()
    versions = [client.get(f"/api/status?at_s={t}").json()["tile_versions"] for t in (0, 30, 999)]
    assert not any(versions[0])
    assert all(early <= late for early, late in zip(versions[1], versions[2], strict=True))
    assert versions[1] != versions[2]
    assert not any(base64.b64decode(client.get("/api/floors/0/plan?at_s=0").json()["spaces"]))
    assert client.get("/api/route?floor=0&x=10&y=3&at_s=0").json()["reason"] == "target_unknown"
    assert client.get("/api/floors/0/plan").json() == final_plan


def test_markers_survive_a_restart_and_ids_are_not_reused(run_directory, client):
    first, second = (client.post("/api/markers", json=MARKER).json()["id"] for _ in range(2))
    client.delete(f"/api/markers/{second}")
    restarted = create_client(run_directory)
    assert [marker["text"] for marker in restarted.get("/api/markers").json()] == [MARKER["text"]]
    third = restarted.post("/api/markers", json=MARKER).json()
    assert (third["number"], third["id"] in (first, second)) == (3, False)
    assert restarted.put(f"/api/markers/{first}", json={"text": "found"}).status_code == 204
    assert restarted.put(f"/api/markers/{second}", json={"text": "found"}).status_code == 404
    assert restarted.get("/api/markers").json()[0]["text"] == "found"


def test_outdated_revision_gets_the_current_marker(client):
    assert client.post("/api/markers", json=MARKER).json()["revision"] == 1
    assert client.put("/api/markers/1", json={"text": "first", "revision": 1}).status_code == 204
    (current,) = client.get("/api/markers").json()
    assert (current["text"], current["revision"]) == ("first", 2)
    conflict = client.put("/api/markers/1", json={"text": "second", "revision": 1})
    assert conflict.status_code == 409
    assert conflict.json() == {"detail": "marker 1 has revision 2, not 1", **current}
    assert client.delete("/api/markers/1?revision=1").status_code == 409
    assert client.get("/api/markers").json() == [current]


def test_repeated_idempotency_key_adds_no_marker_after_a_restart(run_directory, client):
    request = {"json": MARKER, "headers": {"Idempotency-Key": "a"}}
    marker = client.post("/api/markers", **request).json()
    assert create_client(run_directory).post("/api/markers", **request).json() == marker
    assert client.get("/api/markers").json() == [marker]


def test_move_keeps_the_kind_and_the_text(client):
    marker = client.post("/api/markers", json=MARKER).json()
    for move in ({"floor": 1}, {"position": [500, 1, 0]}, {"floor": 2, "position": [1, 1, 6]}):
        assert client.put("/api/markers/1", json=move).status_code == 400
    move = {"floor": 1, "position": [7, 8, 3]}
    assert client.put("/api/markers/1", json=move).status_code == 204
    assert client.get("/api/markers").json() == [
        {**marker, **move, "revision": 2, "written_at": ANY}
    ]


def test_annotations_of_format_version_1_are_read_and_then_migrated(run_directory, client):
    path = find_tablet_directory(run_directory) / annotations.DATABASE_NAME
    with closing(sqlite3.connect(path)) as database:
        database.executescript(VERSION_1_ANNOTATIONS)
    released_bytes = path.read_bytes()
    markers = [{**MARKER, "text": "助け", "id": 2, "t": 30, "revision": 1}]
    markers[0] |= {"number": 2, "author": "", "created_at": None, "written_at": None}
    markers[0] |= {"conflicts": [], "coauthors": [], "is_saved": True}
    assert client.get("/api/markers").json() == markers
    assert path.read_bytes() == released_bytes
    markers.append(client.post("/api/markers", json=MARKER).json())
    assert markers[1]["number"] == 4
    assert client.get("/api/markers").json() == markers
    assert client.get("/api/priority-region").json()["tiles"] == [20, 21]
    assert client.put("/api/markers/2", json={"revision": 1}).status_code == 204


@pytest.mark.parametrize("extension", ["ply", "las", "glb"])
def test_download_of_an_unmapped_floor_is_refused(client, extension):
    response = client.get(f"/api/exports/map.{extension}?floor=1&at_s=0")
    assert response.json() == {"detail": "the tablet held no surface of floor 1 at 0 s"}


def test_zip_of_one_floor_names_its_files_as_that_of_all_floors(client):
    def list_names(query):
        data = client.get(f"/api/exports/map.zip?{query}").content
        return zipfile.ZipFile(io.BytesIO(data)).namelist()

    assert list_names("floor=0") + list_names("floor=1") == list_names("")


def test_marker_limit_is_enforced(client, monkeypatch):
    monkeypatch.setattr(annotations, "MAX_MARKER_COUNT", 1)
    assert [client.post("/api/markers", json=MARKER).status_code for _ in range(2)] == [201, 400]


def test_newer_annotation_format_is_refused(run_directory, client):
    path = find_tablet_directory(run_directory) / annotations.DATABASE_NAME
    with closing(sqlite3.connect(path)) as database:
        database.execute("PRAGMA user_version = 99")
    assert "format version 99" in client.post("/api/markers", json=MARKER).json()["detail"]


@pytest.mark.parametrize(
    ("fields", "status_code"),
    [
        ('"floor": 2, "position": [5, 5, 0]', 400),
        ('"floor": -1, "position": [5, 5, 0]', 400),
        ('"floor": 0, "position": [500, 5, 0]', 400),
        ('"floor": 0, "position": [5, 5, 500]', 400),
        ('"floor": 0, "position": [5, 5, -20]', 400),
        ('"floor": 0, "position": [5, 5, NaN]', 422),
        ('"floor": 0, "position": [5, 5, 0], "text": "\\ud800"', 422),
        ('"floor": 0, "position": [5, 5, 0], "text": "\\u0000"', 422),
        (f'"floor": 0, "position": [5, 5, 0], "text": "{"a" * 501}"', 422),
        (f'"floor": 0, "position": [5, 5, 0], "text": "{"a" * 20_000}"', 413),
    ],
    ids=lambda value: str(value)[:60],
)
def test_bad_marker_is_refused(client, fields, status_code):
    headers = {"Content-Type": "application/json"}
    response = client.post("/api/markers", content=f"{{{fields}}}", headers=headers)
    assert response.status_code == status_code
    assert client.get("/api/markers").json() == []


@pytest.mark.parametrize(
    ("path", "status_code"),
    [
        ("/api/tiles/40", 404),
        ("/api/tiles/-1", 404),
        ("/api/surfaces?tile=1&tile=2&min_version=1", 400),
        ("/api/floors/2/plan", 400),
        ("/api/route?floor=0&x=nan&y=1", 400),
        ("/api/route?floor=0&x=1&y=16", 400),
        ("/api/route?floor=0&x=1&y=1&width_m=0", 422),
        ("/api/status?at_s=nan", 422),
        ("/api/exports/map.obj", 422),
        ("/docs", 404),
    ],
)
def test_bad_query_is_refused(client, path, status_code):
    assert client.get(path).status_code == status_code


def test_priority_region_needs_a_live_mission(run_directory, client):
    region = {"floor": 1, "corners": [[7, 3], [1, 1]]}
    assert client.put("/api/priority-region", json=region).status_code == 409
    live = create_client(run_directory, clock=LiveClock())
    assert live.put("/api/priority-region", json=region).json()["tiles"] == [20, 21]
    outside = {"floor": 1, "corners": [[70, 3], [90, 1]]}
    assert live.put("/api/priority-region", json=outside).status_code == 400
    assert live.get("/api/priority-region").json()["tiles"] == [20, 21]
    live.delete("/api/priority-region")
    assert live.get("/api/priority-region").json() is None


def test_status_says_when_the_tablet_node_is_silent(run_directory):
    clock = LiveClock()
    live = create_client(run_directory, clock=clock)
    assert not live.get("/api/status").json()["is_receiving"]
    clock.set_time(500)
    status = live.get("/api/status").json()
    assert (status["t"], status["cut_off_floors"]) == (500, [0, 1])


def test_openapi_describes_every_operation(client):
    paths = client.get("/openapi.json").json()["paths"]
    assert {"/api/tiles/{tile}", "/api/route", "/api/exports/map.{extension}"} < paths.keys()
    assert all(operation["description"] for path in paths.values() for operation in path.values())


@pytest.mark.parametrize(
    "headers",
    [
        {"Origin": "http://other.example"},
        {"Origin": "http://127.0.0.1:8001"},
        {"Origin": "null"},
        {"Sec-Fetch-Site": "same-site"},
        {"Host": "other.example:8000", "Origin": "http://other.example:8000"},
        {"Host": "127.0.0.1.other.example"},
    ],
)
def test_other_origins_cannot_write(client, headers):
    assert client.post("/api/markers", json=MARKER, headers={"Origin": ORIGIN}).status_code == 201
    assert client.post("/api/markers", json=MARKER, headers=headers).status_code == 403
    assert client.delete("/api/markers/1", headers=headers).status_code == 403
    assert len(client.get("/api/markers").json()) == 1


def test_foreign_host_cannot_read(client):
    assert client.get("/api/status", headers={"Host": "other.example"}).status_code == 403
    for host in ("localhost:8000", "[::1]:8000"):
        assert client.get("/api/status", headers={"Host": host}).is_success


def test_token_guards_the_page_and_the_api(run_directory):
    client = create_client(run_directory, token="secret")
    for path in ("/", "/api/status", "/openapi.json", "/?token=wrong", "/?token=%C3%A4"):
        assert client.get(path).status_code == 401
    assert client.get("/api/status", headers={"Authorization": "Bearer secret"}).is_success
    assert client.get("/?token=secret").url == f"{ORIGIN}/"
    assert client.post("/api/markers", json=MARKER).status_code == 201
    headers = {"Origin": "http://other.example"}
    assert client.post("/api/markers", json=MARKER, headers=headers).status_code == 403


def test_address_other_than_loopback_gets_a_token(monkeypatch):
    assert (create_endpoint().host, create_endpoint().token) == ("127.0.0.1", None)
    with pytest.raises(ValueError, match="requires a token"):
        Endpoint("0.0.0.0", 8000)
    monkeypatch.setattr(
        "tilemesh.viewer.endpoint.open_listener", lambda _, port: open_listener("127.0.0.1", port)
    )
    first, second = create_endpoint("0.0.0.0"), create_endpoint("0.0.0.0")
    assert first.token != second.token
    assert first.url.endswith(f":{first.port}/?token={first.token}")


def test_port_in_use_is_reported():
    with open_listener("127.0.0.1", 0) as listener, pytest.raises(ValueError, match="in use"):
        create_endpoint(port=listener.getsockname()[1])


def test_resumed_server_waits_for_its_node(run_directory):
    client = create_client(run_directory, clock=(clock := LiveClock()))
    assert client.get("/api/status").status_code == 200
    clock._resumed_s = float("inf")  # It stays within the delay on a slow machine too.
    assert client.get("/api/status").status_code == 503
    assert client.get("/api/status?accepts_rollback=true").json()["may_lack_markers"]


def test_height_that_no_export_can_hold_is_refused(run_directory):
    client, marker = create_client(run_directory), {"floor": 0, "position": [4, 4, 1e39]}
    assert client.post("/api/markers", json=marker).status_code == 422
    assert client.put("/api/markers/1", json=marker).status_code == 422


def test_marker_names_its_author_and_the_utc_time(client, monkeypatch):
    monkeypatch.setattr(annotations, "time", SimpleNamespace(time=lambda: 1_700_000_000.5))
    marker = client.post("/api/markers", json=MARKER).json()
    assert (marker["author"], marker["created_at"]) == ("tablet", "2023-11-14T22:13:20Z")
    monkeypatch.setattr(annotations, "time", SimpleNamespace(time=lambda: 1_700_000_060.5))
    client.put("/api/markers/1", json={"author": "Team 2"})
    changes = {"author": "Team 2", "written_at": "2023-11-14T22:14:20Z"}
    assert client.get("/api/markers").json()[0].items() >= changes.items()
    assert client.get("/api/markers").json()[0]["created_at"] == marker["created_at"]


def test_routes_and_exports_have_every_version_of_a_marker(run_directory, client, tmp_path):
    hazard = MARKER | {"kind": "hazard", "position": [4, 4, 0]}
    marker_id = client.post("/api/markers", json=hazard).json()["id"]
    other = annotations.AnnotationStore(tmp_path)
    other.merge_writes((store := client.app.state.tablet_map.annotations).read_writes().values())
    other.update_marker(1, position=(10, 4, 0))
    store.update_marker(1, position=(4, 8, 0))
    store.merge_writes(other.read_writes().values())
    for x, y in ((10, 4), (4, 8)):
        assert client.get(f"/api/route?floor=0&x={x}&y={y}").json()["hazards"] == [marker_id]
    export_map(run_directory, tmp_path / "map.yaml", None, floor=0)
    exported = yaml.safe_load((tmp_path / "map.yaml").read_text())["markers"]
    assert sorted(marker["position"] for marker in exported) == [[4, 8, 0], [10, 4, 0]]
    assert client.get("/api/exports/map.pdf").is_success


def test_replaced_s_tells_apart_regions_of_one_mission_time(run_directory, client):
    live = create_client(run_directory, clock=LiveClock())

    def set_region(x_m, **params):
        region = {"floor": 0, "corners": [[x_m, 1], [x_m + 1, 2]]}
        return live.put("/api/priority-region", json=region, params=params)

    first = set_region(1).json()
    live.delete("/api/priority-region")
    second = set_region(5).json()
    assert set_region(1, replaced_s=first["t"]).status_code == 409
    assert live.delete("/api/priority-region", params={"replaced_s": first["t"]}).status_code == 409
    assert live.get("/api/priority-region").json() == second
    assert live.delete("/api/priority-region", params={"replaced_s": second["t"]}).is_success
