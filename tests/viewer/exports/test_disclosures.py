"""Every export says what it may lack, and how its coordinates relate to those of the input."""

import json
import re
import sqlite3
import struct
from contextlib import closing

import msgspec
import numpy as np
import pytest
import yaml
from scipy.spatial.transform import Rotation

from testbed.programs import run_program
from testbed.viewer.clients import create_client
from testbed.viewer.freshness import restart_out_of_range, send_request
from testbed.viewer.markers import MarkerSwarm
from tilemesh.graphics.pictures import aim_camera
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.clock import LiveClock
from tilemesh.viewer.exports import export_map, export_picture, write_export
from tilemesh.viewer.exports.content import ExportContent
from tilemesh.viewer.tablet_map import TabletMap


def export_metadata(swarm, path, at_s=None):
    export_map(swarm.mission.directory.path, path / "map.yaml", at_s, floor=0)
    return yaml.safe_load((path / "map.yaml").read_text())


def read_pdf_text(path):
    return " ".join(run_program("pdftotext", "-layout", path, "-").split())


def read_ply_comments(path):
    header = path.read_bytes().partition(b"end_header")[0].decode()
    return dict(re.findall(r"^comment (\S+) (.*)$", header, re.MULTILINE))


def test_earlier_map_says_whether_the_present_markers_are_complete(tmp_path):
    with closing(MarkerSwarm(tmp_path / "run")) as swarm:
        swarm.run_for(10)
        swarm.add_marker("trapped")
        swarm.wait_for_copies()
        swarm.accept_delivery = lambda envelope: envelope.destination != TABLET_ID
        swarm.replace_tablet_disk()
        swarm.exchange_for(5)
        metadata, fetching_s = export_metadata(swarm, tmp_path, 5), swarm.now - 2
        assert (metadata["markers"], metadata.get("may_lack_markers")) == ([], True)
        assert send_request(swarm, "status?at_s=5").json()["may_lack_markers"]
        swarm.accept_delivery = lambda envelope: True
        swarm.exchange_for(40)
        metadata = export_metadata(swarm, tmp_path, fetching_s)
        assert (len(metadata["markers"]), metadata.get("may_lack_markers")) == (1, None)


def test_export_of_a_restarted_tablet_says_that_tiles_may_be_old(start_swarm, tmp_path, caplog):
    swarm = start_swarm("duration_s=150")
    swarm.run_for(20)
    assert "may_lack_updates" not in export_metadata(swarm, tmp_path)
    restart_out_of_range(swarm, wipes_disk=True)
    swarm.run_for(30)
    assert export_metadata(swarm, tmp_path)["may_lack_updates"]
    assert "older or missing" in caplog.text
    swarm.accept_delivery = lambda envelope: True
    swarm.wait_until(lambda: send_request(swarm, "status").status_code == 200)
    assert "may_lack_updates" not in export_metadata(swarm, tmp_path)
    detail = send_request(swarm, "exports/map.ply?at_s=15").json()["detail"]
    assert "has lost those records" in detail


def test_every_format_says_that_the_records_end_earlier(start_swarm, tmp_path, caplog):
    swarm = start_swarm()
    swarm.run_for(20)
    swarm.simulator.kill_node(TABLET_ID)
    swarm.run_for(15)
    swarm.simulator.start_node(TABLET_ID)
    run_directory = swarm.mission.directory.path
    export_picture(
        run_directory, tmp_path / "map.png", aim_camera((2, 2, 1.5), (6, 6, 0), 70, 32, 24), 30
    )
    assert "map.png: This is the map of" in caplog.text
    for name in ("map.ply", "map.pdf"):
        export_map(run_directory, tmp_path / name, 30, floor=0)
    assert 18 < float(read_ply_comments(tmp_path / "map.ply")["last_record_s"]) <= 21
    assert "This is the map of" in read_pdf_text(tmp_path / "map.pdf")


@pytest.mark.parametrize(
    ("angles_deg", "offset"),
    [
        ((180, 0, 0), (5_400_000, -500_000, 0)),
        ((-90, 0, 0), (0, 0, 0)),
        ((3, -4, 0), (7e5, 5e6, 0)),
    ],
)
def test_pdf_and_ply_give_the_coordinates_of_a_rotated_site(
    run_directory, tmp_path, angles_deg, offset
):
    rotation, point = Rotation.from_euler("xyz", angles_deg, degrees=True), (412.0, -196.0, 9.0)
    expected = rotation.apply(np.add(point, offset))
    tablet_map = TabletMap(find_tablet_directory(run_directory))
    tablet_map.layout = msgspec.structs.replace(
        tablet_map.layout, site_offset=offset, site_rotation=tuple(rotation.as_rotvec().tolist())
    )
    content = ExportContent(tablet_map, tablet_map.archive.read_snapshot(), 0)
    for name in ("map.ply", "map.pdf"):
        write_export(content, tmp_path / name)
    comments = read_ply_comments(tmp_path / "map.ply")
    shift, vector = (
        np.array(comments.get(key, "0 0 0").split(), float)
        for key in ("site_offset_m", "site_rotation_rad")
    )
    assert Rotation.from_rotvec(vector).apply(shift + point) == pytest.approx(expected, abs=1e-3)
    formulas = re.findall(r"Site [xyz] = ([-+\d. xyz]+)", read_pdf_text(tmp_path / "map.pdf"))
    values = {"": 1, **dict(zip("xyz", point, strict=True))}
    printed = [
        sum(
            float(sign + (factor or "1")) * values[axis]
            for sign, factor, axis in re.findall(r"([-+]?)(?=\w)([\d.]*)([xyz]?)", formula)
        )
        for formula in (formula.replace(" ", "") for formula in formulas)
    ]
    assert printed == pytest.approx(expected, abs=0.02)


def test_pin_of_a_marker_with_any_stored_height_is_within_the_map(run_directory, tmp_path):
    tablet_map = TabletMap(find_tablet_directory(run_directory))
    tablet_map.annotations.add_marker(1, 0, (5, 8, 1e39), "hazard", "")
    export_map(run_directory, tmp_path / "map.glb", floor=0)
    data = (tmp_path / "map.glb").read_bytes()
    document = json.loads(data[20 : 20 + struct.unpack_from("<I", data, 12)[0]])
    positions = (mesh["primitives"][0]["attributes"]["POSITION"] for mesh in document["meshes"])
    assert max(max(document["accessors"][index]["max"]) for index in positions) < 30


@pytest.mark.parametrize("is_newest", [False, True])
def test_export_says_that_a_view_is_damaged(run_directory, tmp_path, is_newest):
    def is_flagged(at_s):
        export_map(run_directory, tmp_path / "map.ply", at_s)
        return "may_lack_updates" in read_ply_comments(tmp_path / "map.ply")

    with closing(sqlite3.connect(run_directory / "nodes/tablet/node.sqlite")) as database, database:
        query = "SELECT tile FROM views GROUP BY tile ORDER BY count(DISTINCT t) DESC"
        tile = database.execute(query).fetchone()
        query = "SELECT max(sequence), t FROM views WHERE tile = ? GROUP BY t ORDER BY t"
        rows = database.execute(query, tile).fetchall()
        sequence, damaged_s = rows[-1 if is_newest else 1]
        database.execute("UPDATE views SET checksum = checksum + 1 WHERE sequence = ?", (sequence,))
    assert is_flagged(damaged_s)
    assert is_flagged(None) == is_flagged(rows[0][1]) == is_newest


@pytest.mark.parametrize("has_restarted", [False, True])
def test_tablet_that_cannot_store_its_restart_says_what_it_may_lack(run_directory, has_restarted):
    clock = LiveClock()
    clock.start_s, clock.storage_failure = 200.0 if has_restarted else 0.1, "its disk is full"
    clock.set_time(210)
    client = create_client(run_directory, clock=clock)
    for query in ("accepts_rollback=true", "at_s=50"):
        assert client.get(f"/api/status?{query}").json()["may_lack_markers"]
    data = client.get("/api/exports/map.las?accepts_rollback=true").content
    assert b"may_lack_markers" in data  # It cannot store another tablet's markers either.
    assert (b"may_lack_updates" in data) == has_restarted


def test_flown_disk_without_telemetry_is_no_launch_disk(run_directory, tmp_path):
    """The tablet's last record is from the last second of the flight, or from its drain."""
    export_map(run_directory, tmp_path / "expected.ply")
    (run_directory / "configs").mkdir()
    export_map(run_directory, tmp_path / "map.ply")
    expected, actual = (read_ply_comments(tmp_path / name) for name in ("expected.ply", "map.ply"))
    assert float(actual["mission_time_s"]) == float(expected["mission_time_s"]) >= 99
