"""Changes since a sortie, and the route and stairs of the printed plans."""

import shutil
import sqlite3
import subprocess
from contextlib import closing

import numpy as np
import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from testbed.browser import PHONE_PORTRAIT, TILEMESH, serve_finished_run
from testbed.viewer.box_maps import BoxMap
from testbed.viewer.clients import create_client
from testbed.viewer.sortie_records import HOLES, STAIRS, STARTS_S, create_sortie_record
from tilemesh.nodes.floor_times import StoreyTimes, list_numbers
from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.nodes.tablet.tile_times import TileTimes
from tilemesh.nodes.tile_blocks import NO_SURFACE
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.viewer.stairs import find_stairs
from tilemesh.viewer.time_text import format_clock, format_duration

TARGET = {"floor": 1, "x": 12.5, "y": 5.5}
ROUTE_QUERY = {f"route_{name}": value for name, value in TARGET.items()}


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    return create_sortie_record(tmp_path_factory)


def read_pages(pdf):
    output = subprocess.run(["pdftotext", "-", "-"], input=pdf, capture_output=True, check=True)
    return [" ".join(page.split()) for page in output.stdout.decode().split("\f")[:-1]]


def list_found_holes(changes):
    """Return the sorties of the holes that `changes` are at, and require that all are at one."""
    numbers = []
    for change in changes:
        box = *change["minimum"], *change["maximum"]
        (number,) = (n for n, hole in HOLES.items() if np.allclose(box, hole, atol=0.8))
        assert (change["floor"], change["first_t"]) == (1, STARTS_S[number] + 60)
        numbers.append(number)
    return numbers


@pytest.mark.parametrize(
    ("since_sortie", "at_s", "expected"), [(0, None, [2, 1]), (1, None, [2]), (0, 8000, [1])]
)
def test_comparison_lists_only_later_changes(run, since_sortie, at_s, expected):
    query = {"since_sortie": since_sortie} | ({"at_s": at_s} if at_s else {})
    answer = create_client(run).get("/api/comparison", params=query).json()
    assert list_found_holes(answer["changes"]) == expected


def test_tiles_that_no_later_sortie_saw_are_not_compared(run):
    client = create_client(run)
    first, second = (
        client.get(f"/api/comparison?since_sortie=0{query}").json()["floors"][1]
        for query in ("", "&at_s=8000")
    )
    layout = client.get("/api/layout").json()
    columns = np.mod(second["uncompared_tiles"], layout["tile_shape"][0])
    assert first["uncompared_tiles"] == []
    assert 0 < len(columns) < second["tile_count"]
    assert (layout["origin"][0] + columns * layout["tile_size_m"][0] > HOLES[1][2] + 2).all()


def test_tiles_that_the_earlier_sortie_did_not_see_are_not_compared(run):
    """Sorties 1 and 2 see different halves of the hall, and sortie 0 all of it."""
    first, second = (
        create_client(run).get(f"/api/comparison?since_sortie={number}").json() for number in (0, 1)
    )
    assert len(second["floors"][1]["uncompared_tiles"]) == second["floors"][1]["tile_count"]
    assert [change["may_be_older"] for change in second["changes"]] == [True]
    assert not any(change["may_be_older"] for change in first["changes"])


def test_tiles_that_two_later_sorties_saw_are_compared(run, tmp_path):
    directory = RunDirectory(shutil.copytree(run, tmp_path / "run"))
    with closing(sqlite3.connect(directory.get_database_path("tablet"))) as database, database:
        store = TabletStore(database)
        grid, status = store.read_layout().grid, store.read_status()
        times, t = TileTimes(grid.tile_count, status), STARTS_S[2] + 90
        for tile, old_times_s in enumerate(times.compute_observation_times().T):
            storeys = (StoreyTimes(NO_SURFACE if s == NO_SURFACE else t, ()) for s in old_times_s)
            times.record_observation(t, tile, [n for s in storeys for n in list_numbers(s)])
        store.append_status(replace(status, t=t, tile_times=times.encode()))
    floor = create_client(directory.path).get("/api/comparison?since_sortie=1").json()["floors"][1]
    assert 0 < len(floor["uncompared_tiles"]) < floor["tile_count"]
    assert all(
        grid.get_tile_origin(tile)[0] > HOLES[1][2] + 2 for tile in floor["uncompared_tiles"]
    )


def test_tablet_that_missed_the_end_of_a_sortie_counts_none_of_its_sightings(run, tmp_path):
    query = "/api/comparison?since_sortie=0&at_s=8000"
    expected = create_client(run).get(query).json()["floors"]
    directory = RunDirectory(shutil.copytree(run, tmp_path / "run"))
    with closing(sqlite3.connect(directory.get_database_path("tablet"))) as database, database:
        database.execute("DELETE FROM statuses WHERE t BETWEEN 30 AND ?", (STARTS_S[1],))
    floors = create_client(directory.path).get(query).json()["floors"]
    for floor, expected_floor in zip(floors, expected, strict=True):
        assert set(floor["uncompared_tiles"]) >= set(expected_floor["uncompared_tiles"]) != set()


@pytest.mark.parametrize("query", ["since_sortie=2", "since_sortie=-1", "since_sortie=1&at_s=8000"])
def test_sortie_without_a_later_one_is_refused(run, query):
    response = create_client(run).get(f"/api/comparison?{query}")
    assert response.status_code == 400
    assert "since_sortie must be an earlier sortie" in response.json()["detail"]


def test_pdf_has_the_route_and_the_changes_since_a_sortie(run, tmp_path):
    path, arguments = tmp_path / "map.pdf", ["--route", *map(str, TARGET.values())]
    command = [*TILEMESH, "export", run, "--output", path, "--since-sortie", "1", *arguments]
    subprocess.run(command, check=True, capture_output=True)
    lower, upper, route_page, change_page = read_pages(path.read_bytes())
    route = create_client(run).get("/api/route", params=TARGET).json()
    assert "Start of the route" in lower
    assert "To floor 1" in lower
    assert "From floor 0" in upper
    assert "End of the route" in upper
    assert "North is unknown" in upper
    assert f"{route['length_m']:.0f} m, on partly unverified floor, via floors 0, 1." in route_page
    assert route_page.count(" m, from floor") == sum(
        len(route[f"{kind}_stretches"]) for kind in ("unverified", "drop", "hazard")
    )
    assert change_page.startswith("Changes since sortie 1")
    for page in (upper, change_page):
        assert "Changed at 4:01:00" in page
        assert "Changed at 2:01:00" not in page


def test_pdf_says_why_there_is_no_route(run):
    query = ROUTE_QUERY | {"route_x": 10, "route_y": 2.2}
    pages = read_pages(create_client(run).get("/api/exports/map.pdf", params=query).content)
    assert "No route. The target is over a hole" in pages[-1]
    assert not any("of the route" in page for page in pages)


@pytest.mark.parametrize(
    ("path", "message"),
    [("pdf?route_x=1&route_y=1", "needs all of route_floor"), ("ply?since_sortie=0", "to .pdf")],
)
def test_bad_handover_options_are_refused(run, path, message):
    response = create_client(run).get(f"/api/exports/map.{path}")
    assert response.status_code == 400
    assert message in response.json()["detail"]


def test_page_compares_sorties_and_prints_its_choices(run, open_page):
    with serve_finished_run(run) as url:
        tablet = open_page(url, PHONE_PORTRAIT)
        page, centers = tablet.page, []
        expect(page.locator("#change-banner")).to_contain_text("(2:01:00 to 4:01:00)")
        for _ in range(3):
            tablet.press_button("Show")
            centers.append(tablet.read_state("state.selection.position[0]"))
        assert centers == pytest.approx([10, 3, 10], abs=0.6)
        tablet.press_button("Changes")
        rows = page.locator("#tool-panel .row")
        expect(rows).to_have_count(2)
        page.get_by_label("Compare with").select_option(label="Since sortie 1 (2:00:00)")
        expect(page.locator("#tool-panel")).to_contain_text("Not compared")
        expect(rows).to_have_count(1)
        expect(rows).to_contain_text("found 4:01:00")
        tablet.press_button("Route")
        tablet.select_floor(1)
        tablet.tap_position((TARGET["x"], TARGET["y"], 3))
        tablet.wait_for_state("state.route?.points?.length")
        tablet.press_button("Export")
        with page.expect_download() as download:
            page.get_by_role("button", name="Printable plans").tap()
        titles = [text[:22] for text in read_pages(download.value.path().read_bytes())[2:]]
        assert titles == ["Route From the entranc", "Changes since sortie 1"]
        page.goto("about:blank")


def test_mapped_stairs_have_a_symbol(run):
    plans = (create_client(run).get(f"/api/floors/{floor}/plan").json() for floor in (0, 1))
    points = np.concatenate([line for plan in plans for line in plan["stair_lines"]])
    assert ((points > np.subtract(STAIRS[:2], 0.5)) & (points < np.add(STAIRS[2:], 0.5))).all()
    assert np.ptp(points[:, 0]) > 1


@pytest.mark.parametrize(
    ("width_m", "rise_m", "has_wall", "expected_count"),
    [(1.25, 0.17, True, 1), (3, 0.17, True, 0), (1.25, 0.05, True, 0), (1.25, 0.17, False, 0)],
    ids=["stairs", "slab", "ramp", "rubble"],
)
def test_only_a_narrow_steep_slope_beside_a_wall_is_stairs(
    width_m, rise_m, has_wall, expected_count
):
    building = BoxMap(openings=[(0, 0, 12, 12)])
    for step in range(12):
        x = 4 + step / 4
        building.add_box((x, 4, 0), (x + 0.25, 4 + width_m, 0.15 + rise_m * (step + 1)))
    if has_wall:
        building.add_box((3, 3.5, 0), (8, 4, 6))
    flights = find_stairs(building.compute_plan(0), (0, 0))
    assert [flight.top[0] > flight.bottom[0] + 1 for flight in flights] == [True] * expected_count


def test_times_of_an_incident_have_hours():
    assert list(map(format_clock, (59.9, 3599, 259205))) == ["0:59", "59:59", "72:00:05"]
    assert list(map(format_duration, (119, 7199, 259205))) == ["119 s", "119 min", "72 h"]
