"""A mezzanine or half level between the given floor levels has a plan of its own."""

import base64
import re
import subprocess
from collections import defaultdict
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest
import trimesh
import yaml

from testbed.browser import serve_finished_run
from testbed.viewer.box_maps import ENTRANCE, FLOORS, BoxMap
from testbed.viewer.clients import create_client
from testbed.viewer.halls import fly_boxes, list_hall_boxes
from tilemesh.nodes.tablet.changes import Change
from tilemesh.nodes.tablet.store import CellChange, ChangedCell
from tilemesh.protocol.geometry import CELL_FREE, TILE_CELLS
from tilemesh.viewer.changes import ChangeLog
from tilemesh.viewer.decks import find_decks
from tilemesh.viewer.exports import export_map
from tilemesh.viewer.exports.occupancy_maps import write_occupancy_maps
from tilemesh.viewer.floor_areas import find_interior, measure_areas
from tilemesh.viewer.floor_plan import WALKABLE_SPACES, Space, compute_floor_plan
from tilemesh.viewer.floors import Floor
from tilemesh.viewer.progress import measure_progress

RECORD_LABELS = """() => {
  const { fillText } = CanvasRenderingContext2D.prototype;
  window.labels = new Set();
  CanvasRenderingContext2D.prototype.fillText = function (text, ...position) {
    labels.add(text);
    fillText.call(this, text, ...position);
  };
}"""
HALL = Floor(0, 0.0, 6.0, range(0))


def compute_plans(building, floor, changed_cells=None):
    plan = compute_floor_plan(building.volume, floor)
    decks = find_decks(building.volume, plan, changed_cells)
    return [plan, *(compute_floor_plan(building.volume, deck) for deck in decks)]


def list_walkable_heights(plans, pixel):
    return [
        plan.floor.level_m + plan.elevation_m[pixel]
        for plan in plans
        if plan.spaces[pixel] in WALKABLE_SPACES
    ]


@pytest.mark.parametrize("origin_z", [0, -0.2])
@pytest.mark.parametrize("heights_m", [[1.45], [2.0], [2.5], [3.15], [4.6], [1.6, 3.4]])
@pytest.mark.parametrize("width_m", [2.5, 6])
def test_each_deck_and_the_space_below_it_are_on_a_plan(origin_z, heights_m, width_m):
    building = BoxMap(openings=[(0, 0, 12, 12)], origin_z=origin_z)
    for height_m in heights_m:
        building.add_box((12 - width_m, 0, height_m - 0.1), (12, 12, height_m))
    plans = compute_plans(building, HALL)
    assert list_walkable_heights(plans, (44, 20)) == pytest.approx([0.15, *heights_m], abs=0.01)
    assert [plan.spaces[20, 20] for plan in plans[1:]] == [Space.HOLE] * len(heights_m)


def test_half_level_under_the_next_floor_and_its_crawl_space_are_on_a_plan():
    building = BoxMap()
    building.add_box((6, 0, 1.3), (12, 12, 1.45))
    heights_m = list_walkable_heights(compute_plans(building, FLOORS[0]), (36, 20))
    assert heights_m == pytest.approx([0.15, 1.45], abs=0.01)


def test_hanging_slab_is_no_deck_and_hides_no_void():
    building = BoxMap(openings=[(0, 0, 12, 12)])
    for step in range(24):
        x, z = 4 + step / 4, 1.3 + 0.04 * step
        building.add_box((x, 2, z), (x + 0.25, 10, z + 0.15))
    (plan,) = compute_plans(building, HALL)
    assert np.isin(plan.spaces[16:40, 8:40], WALKABLE_SPACES).all()
    assert plan.elevation_m.max() < 0.2


def test_small_platform_and_listed_floor_are_no_decks():
    building = BoxMap()
    building.add_box((2, 2, 1.3), (6, 6, 1.45))
    assert [len(compute_plans(building, floor)) for floor in FLOORS] == [1, 1]


def remove_deck_part(building, y_m, layer):
    """Free the cells of `layer` beyond x = 7 m and `y_m`, and return them as changed cells."""
    changed_cells, first_y = defaultdict(list), int(2 * y_m)
    building.volume.cells[14:, first_y:, layer] = CELL_FREE
    building.volume.crossings[28:, 2 * first_y :, layer] = 0
    for x, y in np.ndindex(10, 16 - first_y):
        tile_index, cell = np.divmod((14 + x, first_y + y, layer), TILE_CELLS)
        index = int(np.ravel_multi_index(cell, TILE_CELLS))
        tile = building.grid.get_tile_id(*tile_index.tolist())
        changed_cells[tile].append(ChangedCell(index, CellChange.FREED_STABLE, 60))
    return changed_cells


@pytest.mark.parametrize("standing_m", [0, 1, 3.5])
@pytest.mark.parametrize("height_m", [1.7, 2.9])
def test_deck_keeps_its_plan_after_a_collapse(standing_m, height_m):
    building = BoxMap(openings=[(0, 0, 12, 12)])
    building.add_box((7, 0, height_m - 0.1), (12, 8, height_m))
    changed_cells = remove_deck_part(building, standing_m, int(2 * height_m))
    plans = compute_plans(building, HALL, changed_cells)
    assert [plan.floor.level_m for plan in plans] == pytest.approx([0, height_m], abs=0.25)
    assert [plan.spaces[40, 24] for plan in plans] == [Space.FREE, Space.HOLE]
    assert plans[1].spaces[40, 1] == (Space.FREE if standing_m else Space.HOLE)
    assert measure_progress(building.volume, HALL).is_complete


def test_deck_keeps_its_plan_when_debris_covers_most_of_what_stands():
    building = BoxMap(openings=[(0, 0, 12, 12)])
    building.add_box((7, 6, 2.8), (12, 8, 2.9))
    plans = compute_plans(building, HALL, remove_deck_part(building, 7.5, 5))
    assert [plan.spaces[40, 26] for plan in plans] == [Space.FREE, Space.FREE]
    assert [plan.spaces[40, 31] for plan in plans] == [Space.FREE, Space.HOLE]


@pytest.mark.parametrize("rise_m", [-0.5, 0.2, 0.35, 0.45, 0.55])
@pytest.mark.parametrize("gap_m", [0, 2])
def test_deck_slightly_above_another_is_on_a_plan(rise_m, gap_m):
    building = BoxMap(openings=[(0, 0, 12, 12)])
    building.add_box((6, 0, 2.3), (12, 6, 2.4))
    building.add_box((6, 6 + gap_m, 2.3 + rise_m), (12, 12, 2.4 + rise_m))
    plans = compute_plans(building, HALL)
    for pixel, height_m in (((40, 10), 2.4), ((40, 42), 2.4 + rise_m)):
        assert pytest.approx(height_m, abs=0.01) in list_walkable_heights(plans, pixel)


def test_ground_on_the_plan_of_a_half_level_is_counted_once():
    building = BoxMap(openings=[(0, 0, 12, 12)])
    building.add_box((8, 0, 1.55), (12, 12, 1.7))
    for step in range(7):
        building.add_box((4.5 + step / 2, 0, 0), (5 + step / 2, 2, 0.35 + 0.2 * step))
    plans = compute_plans(building, HALL)
    assert [plan.spaces[8, 30] for plan in plans] == [Space.FREE, Space.SLOPE]
    interiors = [find_interior(building.volume, plan, ENTRANCE) for plan in plans]
    assert measure_areas(*interiors).walkable_m2 == pytest.approx(12 * 12 + 4 * 12, rel=0.06)


@pytest.fixture(scope="module")
def mezzanine_run(tmp_path_factory):
    """Stairs lead to a mezzanine at 3 m beyond x = 9, which has a hole at (13, 5)."""
    boxes = list_hall_boxes(16, 10, 6)
    boxes += [(9, 0, 2.75, 12.2, 10, 3), (13.8, 0, 2.75, 16, 10, 3)]
    boxes += [(12.2, 0, 2.75, 13.8, 4.2, 3), (12.2, 5.8, 2.75, 13.8, 10, 3)]
    boxes += [(3.4 + 0.28 * i, 0, 0, 3.68 + 0.28 * i, 1.8, 0.15 * (i + 1)) for i in range(20)]
    run = fly_boxes(tmp_path_factory.mktemp("mezzanine"), boxes, "floor_levels_m = [0]\n")
    for position in ([15, 2, 3], [11, 8, 0]):
        marker = {"floor": 0, "position": position, "kind": "victim", "text": ""}
        create_client(run).post("/api/markers", json=marker).raise_for_status()
    return run


def test_api_serves_the_plan_of_a_mezzanine(mezzanine_run):
    client = create_client(mezzanine_run)
    origin = client.get("/api/layout").json()["origin"]

    def read_space(plan, x, y):
        column, row = (np.subtract((x, y), origin[:2]) // plan["pixel_m"]).astype(int)
        return base64.b64decode(plan["spaces"])[row * plan["width"] + column]

    plans = [client.get(f"/api/floors/0/plan{query}").json() for query in ("", "?z=3")]
    assert [plan["level_m"] for plan in plans] == pytest.approx([0, 3], abs=0.11)
    assert [plan["deck_levels_m"] for plan in plans] == [[plans[1]["level_m"]]] * 2
    assert [read_space(plan, 13, 5) for plan in plans] == [Space.FREE, Space.HOLE]
    assert [read_space(plan, 15, 8) for plan in plans] == [Space.FREE, Space.FREE]
    route = client.get("/api/route?floor=0&x=13&y=5&z=3").json()
    assert route["reason"] == "target_unsupported"
    query = "first=15&first=8&first=3&second=13&second=5&second=3&floor=0&floor=0"
    ends = client.get(f"/api/measurement?{query}").json()["ends"]
    assert [end["position"][2] for end in ends] == pytest.approx([3, 0], abs=0.15)
    assert client.get("/api/progress").json()[0]["walkable_area_m2"] > 16 * 10


def test_exports_include_a_mezzanine(mezzanine_run, tmp_path):
    paths = export_map(mezzanine_run, tmp_path / "map.pgm")
    assert [path.name for path in paths if path.suffix == ".pgm"] == [
        "map.pgm",
        "map_deck_300cm.pgm",
    ]
    (path,) = export_map(mezzanine_run, tmp_path / "map.pdf")
    text = subprocess.check_output(["pdftotext", path, "-"], text=True)
    sheets = text.split("\f")[:2]
    assert "Floor 0, deck at +3.0 m" in sheets[1]
    labels = [re.findall(r"Victim \d+, (?:above|below)", sheet) for sheet in sheets]
    assert labels == [["Victim 1, above"], ["Victim 2, below"]]


def test_export_removes_the_map_of_a_deck_that_it_lacks(mezzanine_run, tmp_path):
    export_map(mezzanine_run, tmp_path / "map.pgm")
    other_paths = export_map(mezzanine_run, tmp_path / "other.pgm")
    paths = export_map(mezzanine_run, tmp_path / "map.pgm", at_s=1)
    assert sorted(tmp_path.iterdir()) == sorted(paths + other_paths)


def test_export_keeps_other_maps_that_are_named_like_decks(mezzanine_run, tmp_path):
    export_map(mezzanine_run, tmp_path / "map_deck1.pgm", at_s=1)
    for name in ("map_deck2.pgm", "map_deck2.yaml", "map_deck3.pgm"):
        (tmp_path / name).write_text("image: map_deck2.pgm")
    other_paths = list(tmp_path.iterdir())
    paths = export_map(mezzanine_run, tmp_path / "map.pgm", at_s=1)
    assert sorted(tmp_path.iterdir()) == sorted(paths + other_paths)


def test_deck_keeps_its_file_name_when_a_lower_one_appears(tmp_path):
    building, levels_m = BoxMap(openings=[(0, 0, 12, 12)]), []
    for height_m in (3.4, 1.6):
        building.add_box((6, 0, height_m - 0.1), (12, 12, height_m))
        plans = {plan.floor: plan for plan in compute_plans(building, HALL)}
        tablet_map = SimpleNamespace(
            grid=building.grid, floors=[HALL], get_floor_plan=lambda _, floor, p=plans: p[floor]
        )
        content = SimpleNamespace(
            map=tablet_map,
            floors=[HALL],
            floors_and_decks=list(plans),
            snapshot=None,
            create_metadata=lambda _: {},
        )
        write_occupancy_maps(content, tmp_path / "map.pgm")
        paths = sorted(tmp_path.glob("map_deck*.yaml"))
        levels_m.append({p.stem: yaml.safe_load(p.read_bytes())["floor_level_m"] for p in paths})
    assert levels_m == [{"map_deck_340cm": 3.4}, {"map_deck_160cm": 1.6, "map_deck_340cm": 3.4}]


def test_sheets_say_on_which_level_a_change_is(mezzanine_run, tmp_path, monkeypatch):
    changes = [Change(0, (12.0, 4.0), (14.0, 6.0), 4.0, 30.0, "gone", 3.25)]
    changes += [Change(0, (4.0, 4.0), (6.0, 6.0), 4.0, 20.0, "gone", 0.25)]
    monkeypatch.setattr(ChangeLog, "list_changes", lambda *_: changes)
    (path,) = export_map(mezzanine_run, tmp_path / "map.pdf")
    sheets = subprocess.check_output(["pdftotext", path, "-"], text=True).split("\f")[:2]
    assert [re.findall(r"Changed, (\w+)", sheet) for sheet in sheets] == [["above"], ["below"]]
    levels_m = list(map(float, re.findall(r"6 m, level (\S+) m", sheets[0])))
    assert levels_m == pytest.approx([3, 0], abs=0.11)


def test_marker_on_a_deck_without_a_plan_is_above(mezzanine_run, tmp_path, open_page):
    (path,) = export_map(mezzanine_run, tmp_path / "map.pdf", at_s=1)
    text = subprocess.check_output(["pdftotext", path, "-"], text=True)
    assert re.findall(r"Victim \d+, (?:above|below)", text) == ["Victim 1, above"]
    with serve_finished_run(mezzanine_run) as url:
        tablet = open_page(url)
        tablet.page.locator("input[type=range]").last.fill("1")
        tablet.wait_for_state("state.plan?.t === 1")
        tablet.page.evaluate(RECORD_LABELS)
        tablet.press_button("Fit")
        tablet.wait_for_state("labels.has('Victim 1, above') && labels.has('Victim 2')")
        tablet.page.goto("about:blank")


@pytest.fixture(scope="module")
def half_level_run(tmp_path_factory):
    """Floor 1 ends at x = 5. Stairs lead down to a half level at 2.1 m, with a hole at (9, 4)."""
    boxes = [*list_hall_boxes(14, 8, 6), (0, 3, 2.8, 5, 8, 3)]
    boxes += [(5, 0, 1.9, 8, 8, 2.1), (10, 0, 1.9, 14, 8, 2.1)]
    boxes += [(8, 0, 1.9, 10, 3, 2.1), (8, 5, 1.9, 10, 8, 2.1)]
    boxes += [(5 + 0.3 * i, 6, 2.1, 5.3 + 0.3 * i, 8, 2.85 - 0.15 * i) for i in range(5)]
    run = fly_boxes(tmp_path_factory.mktemp("half_level"), boxes, "floor_levels_m = [0, 3]\n")
    for position in ([12, 2, 2.1], [12, 6, 0]):
        marker = {"floor": 0, "position": position, "kind": "hazard", "text": "Gas"}
        create_client(run).post("/api/markers", json=marker).raise_for_status()
    return run


def test_marker_is_on_each_plan_that_shows_its_surface(half_level_run, tmp_path, open_page):
    (path,) = export_map(half_level_run, tmp_path / "map.pdf", floor=1)
    sheet = subprocess.check_output(["pdftotext", path, "-"], text=True).split("\f")[0]
    assert re.findall(r"Hazard \d", sheet) == ["Hazard 1"] * 2
    with serve_finished_run(half_level_run) as url:
        tablet = open_page(url)
        tablet.select_floor(1)
        tablet.page.evaluate(RECORD_LABELS)
        tablet.press_button("Fit")
        tablet.wait_for_state("labels.has('Hazard 1, floor 0')")
        assert not tablet.page.evaluate("[...labels].some((text) => text.includes('Hazard 2'))")
        tablet.page.goto("about:blank")


@pytest.mark.parametrize(("x_m", "z_m", "floor"), [(8, 2.25, 1), (8, 0.25, 0), (11, 2.25, 0)])
def test_collapse_is_of_the_floor_whose_plan_shows_it(half_level_run, monkeypatch, x_m, z_m, floor):
    change = Change(0, (x_m, 3.0), (x_m + 2, 5.0), 4.0, 30.0, "gone", z_m)
    monkeypatch.setattr(ChangeLog, "list_changes", lambda *_: [change])
    (answer,) = create_client(half_level_run).get("/api/changes").json()
    assert (answer["floor"], answer["level_m"]) == (floor, 3 * floor)


@pytest.mark.parametrize(
    "floor",
    [0, pytest.param(1, marks=pytest.mark.xfail(strict=True, raises=AssertionError))],
)
def test_collapse_of_a_deck_is_on_the_sheets_of_both_floors_that_show_it(
    half_level_run, tmp_path, monkeypatch, floor
):
    change = Change(0, (8.0, 3.0), (10.0, 5.0), 4.0, 30.0, "gone", 2.0, 30.0)
    monkeypatch.setattr(ChangeLog, "list_changes", lambda *_: [change])
    monkeypatch.setattr(
        "tilemesh.viewer.tablet_map.find_decks",
        lambda _, plan, cells: [replace(plan.floor, level_m=1.7, deck=1)] * (plan.floor.index == 0),
    )
    (path,) = export_map(half_level_run, tmp_path / "map.pdf", floor=floor)
    assert "Changed at 0:30" in subprocess.check_output(["pdftotext", path, "-"], text=True)


def test_inspect_lists_a_marker_of_another_floor_on_its_surface(half_level_run, open_page):
    with serve_finished_run(half_level_run) as url:
        tablet = open_page(url)
        tablet.select_floor(1)
        tablet.tap_position((12, 2, 2.1))
        tablet.page.locator("#tool-panel").get_by_text("Position").first.wait_for()
        text = tablet.page.locator("#tool-panel").inner_text()
        tablet.page.goto("about:blank")
    assert "Hazard 1" in text


def test_page_shows_a_mezzanine_and_routes_onto_it(mezzanine_run, open_page):
    with serve_finished_run(mezzanine_run) as url:
        tablet = open_page(url)
        tablet.page.locator("#decks button", has_text="Deck").click()
        tablet.wait_for_state("state.plan?.level_m > 2")
        tablet.page.evaluate(RECORD_LABELS)
        tablet.press_button("Fit")
        tablet.wait_for_state("labels.has('Victim 1') && labels.has('Victim 2, below')")
        tablet.press_button("Route")
        tablet.tap_position((15, 8, 3))
        tablet.wait_for_state("state.route")
        assert tablet.read_state("state.route.points.at(-1)[2]") == pytest.approx(3, abs=0.15)
        tablet.wait_for_state("labels.has('From level below')")
        tablet.page.locator("#decks button", has_text="Floor 0").click()
        tablet.wait_for_state("state.plan?.level_m < 2")
        tablet.page.goto("about:blank")


def test_plan_at_the_level_of_an_unmapped_deck_is_not_that_of_the_ground(mezzanine_run):
    client = create_client(mezzanine_run)
    plan = client.get("/api/floors/0/plan?z=3&at_s=1").json()
    assert (plan["level_m"], plan["deck_levels_m"]) == (3, [])
    assert "outside floor 0" in client.get("/api/floors/0/plan?z=50").json()["detail"]


def test_page_stays_on_a_deck_that_is_not_on_the_map(mezzanine_run, open_page):
    with serve_finished_run(mezzanine_run) as url:
        tablet = open_page(url)
        tablet.page.locator("#decks button", has_text="Deck").click()
        tablet.wait_for_state("state.plan?.level_m > 2")
        tablet.page.locator("input[type=range]").last.fill("1")
        tablet.wait_for_state("state.plan.t === 1")
        assert tablet.read_state("state.plan.level_m") == pytest.approx(3, abs=0.11)
        assert "Deck" in tablet.page.locator("#decks [aria-pressed=true]").inner_text()
        tablet.page.goto("about:blank")


def test_page_stays_on_a_deck_after_a_reload(mezzanine_run, open_page):
    with serve_finished_run(mezzanine_run) as url:
        tablet = open_page(url)
        tablet.page.locator("#decks button", has_text="Deck").click()
        tablet.wait_for_state("state.plan?.level_m > 2")
        tablet.load_page()
        assert tablet.read_state("state.plan.level_m") > 2
        tablet.page.goto("about:blank")


def test_page_shows_a_change_on_its_deck(mezzanine_run, open_page, monkeypatch):
    change = Change(0, (12.0, 4.0), (14.0, 6.0), 4.0, 30.0, "gone", 3.25, 30.0)
    monkeypatch.setattr(ChangeLog, "list_changes", lambda *_: [change])
    changes = create_client(mezzanine_run).get("/api/changes").json()
    with serve_finished_run(mezzanine_run) as url:
        tablet = open_page(url)
        tablet.page.route("**/api/changes?*", lambda route: route.fulfill(json=changes))
        tablet.load_page()
        tablet.page.evaluate(RECORD_LABELS)
        tablet.wait_for_state("state.changes.length")
        tablet.press_button("Fit")
        tablet.wait_for_state("labels.has('Changed 0:30, above')")
        tablet.page.tap("#change-show")
        tablet.wait_for_state("state.plan?.level_m > 2")
        tablet.page.goto("about:blank")


def test_page_reloads_its_plan_once_the_status_has_a_change(mezzanine_run, open_page):
    with serve_finished_run(mezzanine_run) as url:
        tablet = open_page(url)
        status = tablet.fetch_json("status")
        status["changed_cell_count"] += 40
        with tablet.page.expect_request("**/api/floors/0/plan?*"):
            tablet.page.route("**/api/status?*", lambda route: route.fulfill(json=status))
        tablet.page.goto("about:blank")


def test_page_says_that_a_point_is_on_another_deck(mezzanine_run, open_page):
    with serve_finished_run(mezzanine_run) as url:
        tablet = open_page(url)
        tablet.page.locator("#decks button", has_text="Deck").click()
        tablet.wait_for_state("state.plan?.level_m > 2")
        tablet.press_button("Route")
        tablet.tap_position((15, 8, 3))
        tablet.page.evaluate(RECORD_LABELS)
        tablet.page.locator("#decks button", has_text="Floor 0").click()
        tablet.wait_for_state("labels.has('Target, above')")
        tablet.press_button("Inspect")
        tablet.press_button("3D")
        tablet.read_state("void (state.cutHeightM = 4)")
        tablet.wait_for_state("view.pickPoint(view.projectPoint([15, 8, 3]))?.position[2] > 2.8")
        tablet.tap_position((15, 8, 3))
        tablet.press_button("Show that level")
        tablet.wait_for_state("state.plan?.level_m > 2")
        tablet.page.goto("about:blank")


def test_glb_of_a_floor_keeps_its_stairs_and_mezzanine_but_no_ceiling(mezzanine_run, tmp_path):
    (path,) = export_map(mezzanine_run, tmp_path / "map.glb", floor=0)
    mesh = trimesh.load_scene(path, process=False).geometry["map"]
    z, is_top = mesh.triangles_center[:, 2], mesh.face_normals[:, 2] > 0.5
    assert mesh.area_faces[is_top & (z > 2.1) & (z < 2.8)].sum() > 1
    assert mesh.area_faces[is_top & (abs(z - 3) < 0.2)].sum() > 55
    assert not (np.abs(mesh.face_normals[z > 5.6, 2]) > 0.5).any()


def test_floor_is_not_complete_before_its_mezzanine():
    building = BoxMap(openings=[(0, 0, 4, 12)])
    building.erase_box((8, 0, 3), (12, 12, 6))
    assert not measure_progress(building.volume, HALL).is_complete


def test_deck_below_the_lowest_level_has_a_plan():
    building = BoxMap(openings=[(6, 0, 12, 12)])
    ground = Floor(0, 3.0, 6.0, range(0))
    plans = compute_plans(building, ground)
    assert [(plan.floor.deck, plan.floor.level_m) for plan in plans] == [
        (0, 3),
        (-1, pytest.approx(0.15, abs=0.06)),
    ]
    assert list_walkable_heights(plans, (40, 20)) == pytest.approx([0.15], abs=0.01)
    assert len(compute_plans(building, FLOORS[1])) == 1
