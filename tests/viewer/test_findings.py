"""Voids on exact maps, and the findings of a flown mission in the API, the exports and the page."""

import json
import math
import re
import shutil
import subprocess
from contextlib import closing
from dataclasses import replace

import numpy as np
import pyogrio
import pytest
from playwright.sync_api import expect
from scipy.spatial import KDTree

from testbed.browser import (
    LANDSCAPE,
    PHONE_LANDSCAPE,
    PHONE_PORTRAIT,
    serve_finished_run,
    wait_until,
)
from testbed.findings import THERMAL_OVERRIDES
from testbed.nodes.swarm import build_small_world
from testbed.ports import reserve_port
from testbed.viewer.box_maps import PERSON, BoxMap
from testbed.viewer.clients import create_client
from testbed.viewer.swarm import SteppedSwarm, advance_mission
from testbed.viewer.tak import Subscriber, serve_tak
from tilemesh.evaluation.run_evaluation import evaluate_run
from tilemesh.runtime.simulator.simulator import simulate
from tilemesh.viewer.annotations import AnnotationStore
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.exports import export_map
from tilemesh.viewer.findings.voids import find_low_spaces, find_unseen_spaces
from tilemesh.viewer.georeference import Georeference
from tilemesh.viewer.tablet_map import TabletMap
from tilemesh.viewer.tak.bridge import TabletReader, TakConnection, forward_items

SITE = Georeference(-43.53209, 172.63622, 17.5, 117.0)
AUTHOR = "<b>Двое</b> & ]]>"
OVERRIDES = (
    *THERMAL_OVERRIDES,
    "building.width_m=20",
    "building.depth_m=16",
    "building.collapse=0.4",
)


def list_voids(box_map):
    plan = box_map.compute_plan(0)
    voids = list(find_low_spaces(box_map.grid, plan, np.zeros(plan.spaces.shape, bool)))
    voids += list(find_unseen_spaces(box_map.grid, box_map.volume.cells, plan, voids))
    return [void.finding for void in voids]


def test_space_under_a_fallen_slab_is_listed_with_the_unseen_space_beside_it():
    box_map = BoxMap()
    box_map.add_box((4, 4, 1.2), (8, 6, 1.4))
    box_map.erase_box((4, 6, 0.5), (6, 7.5, 1.4))
    box_map.erase_box((10, 10, 0.5), (12, 12, 1.4))
    low, unseen = list_voids(box_map)
    assert (low.label, low.evidence.space) == ("V0-6-5", "low")
    assert low.size_m == pytest.approx((4, 2, 0.8), abs=0.3)
    assert (unseen.evidence.beside, unseen.size_m) == (low.label, (2, 1.5, 1))
    assert box_map.find_route(PERSON, 0, *low.approach[:2]).reason is None
    assert math.dist(low.approach, low.position) < 2


@pytest.mark.parametrize(
    "box",
    [((4, 4, 0), (8, 6, 1.5)), ((4, 4, 1.2), (4.5, 5, 1.4)), ((4, 4, 2.1), (8, 6, 2.3))],
    ids=["top of a car", "too small", "beam overhead"],
)
def test_other_space_is_no_void(box):
    box_map = BoxMap()
    box_map.add_box(*box)
    assert list_voids(box_map) == []


@pytest.fixture(scope="module")
def flown_run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("findings") / "run"
    simulate(build_small_world(*OVERRIDES, "duration_s=60"), directory)
    return directory


@pytest.fixture
def run_directory(flown_run, tmp_path):
    return shutil.copytree(flown_run, tmp_path / "run")


def decide(client, finding, state, **fields):
    response = client.put(f"/api/findings/{finding['id']}", json={"state": state, **fields})
    assert response.status_code == 200, response.text
    return response.json()


def test_report_scores_the_people_that_the_api_lists(run_directory):
    scores = evaluate_run(run_directory).people
    people = create_client(run_directory).get("/api/findings?kind=person").json()
    figures = json.loads((run_directory / "people.json").read_text())
    assert (scores.true_count, scores.found_share) == (len(figures), 1)
    assert scores.false_count == len(people) - len(figures) <= 1
    assert 0 < scores.delay_s.p90 < 20
    for figure in figures:
        (person,) = [item for item in people if math.dist(item["position"], figure) <= 1]
        assert (person["floor"], person["state"]) == (figure[2] // 3, "open")
        assert person["label"] == f"P{person['number']}"
        assert person["evidence"]["is_in_map"]


def test_list_is_ranked_and_has_a_history(run_directory):
    client = create_client(run_directory)
    findings = client.get("/api/findings").json()
    kinds = [finding["kind"] for finding in findings]
    scores = [f["evidence"]["confidence"] for f in findings if f["kind"] == "person"]
    assert kinds == sorted(kinds)
    assert "void" in kinds
    assert scores == sorted(scores, reverse=True)
    assert len({finding["id"] for finding in findings}) == len(findings)
    assert client.get("/api/findings?at_s=1").json() == []
    decide(client, findings[0], "rejected")
    assert decide(client, findings[-1], "confirmed", author=AUTHOR)["author"] == AUTHOR
    ranked = create_client(run_directory).get("/api/findings").json()
    assert (ranked[-1]["id"], ranked[-1]["state"]) == (findings[0]["id"], "rejected")
    assert ranked[kinds.count("person") - 1]["id"] == findings[-1]["id"]
    (confirmed,) = client.get("/api/findings?kind=void&state=confirmed").json()
    assert confirmed["id"] == findings[-1]["id"]
    assert client.put("/api/findings/person-0", json={"state": "open"}).status_code == 404
    assert client.put(f"/api/findings/{ranked[0]['id']}", json={"state": "x"}).status_code == 422


def test_confirmed_findings_outlast_their_evidence(run_directory):
    client = create_client(run_directory)
    first, second, *_, void = client.get("/api/findings").json()
    for finding, state in (first, "confirmed"), (second, "rejected"), (void, "confirmed"):
        decide(client, finding, state)
    tablet_map = TabletMap(find_tablet_directory(run_directory))
    blank = replace(tablet_map.archive.read_snapshot(), views={}, status=None)
    assert [(f.id, f.label, f.evidence) for f in tablet_map.list_findings(blank)] == [
        (finding["id"], finding["label"], None) for finding in (first, void)
    ]


def test_concurrent_rejection_gives_way_to_a_confirmation(run_directory, tmp_path):
    other_directory = shutil.copytree(run_directory, tmp_path / "other")
    client, other_client = map(create_client, (run_directory, other_directory))
    person = client.get("/api/findings?kind=person").json()[0]
    decide(other_client, person, "confirmed")
    decide(client, person, "rejected")
    store, other = (
        AnnotationStore(find_tablet_directory(d)) for d in (run_directory, other_directory)
    )
    store.merge_writes(other.read_writes().values())
    (merged,) = client.get("/api/findings?state=confirmed").json()
    assert (merged["id"], merged["has_conflict"]) == (person["id"], True)
    decided = decide(client, person, "rejected")
    assert (decided["state"], decided["has_conflict"]) == ("rejected", False)


def test_searched_floor_is_where_a_scout_has_been_near(run_directory):
    tablet_map = TabletMap(find_tablet_directory(run_directory))
    world = build_small_world(*OVERRIDES, "duration_s=60")
    scouts = [flight for flight in world.flight_plan.flights.values() if flight.role == "scout"]
    counts = []
    for t in 25, 60:
        snapshot = tablet_map.archive.read_snapshot(t if t < 60 else math.inf)
        plan = tablet_map.get_floor_plan(snapshot, tablet_map.floors[0])
        is_searched = tablet_map.mark_searched(snapshot, plan)
        positions = [flight.get_position(s)[:2] for flight in scouts for s in np.arange(0, t, 0.5)]
        distances_m = KDTree(positions).query((np.argwhere(is_searched) + 0.5) * plan.pixel_m)[0]
        assert distances_m.max(initial=0) < 5
        counts.append(np.count_nonzero(is_searched))
    assert counts[0] < 0.8 * counts[1]
    assert 0.6 < is_searched[plan.headroom_m > 0].mean() < 1


@pytest.mark.parametrize("suffix", ["geojson", "kml"])
def test_gis_exports_hold_findings_and_routes_to_people(run_directory, tmp_path, suffix):
    AnnotationStore(find_tablet_directory(run_directory)).write_georeference(1, SITE)
    client, path = create_client(run_directory), tmp_path / f"map.{suffix}"
    first, second, *_ = findings = client.get("/api/findings").json()
    decide(client, first, "confirmed", author=AUTHOR)
    decide(client, second, "rejected")
    export_map(run_directory, path)
    rows = []
    for layer, _ in pyogrio.list_layers(path):
        metadata, _, _, columns = pyogrio.raw.read(path, layer=layer)
        rows += (
            dict(zip(metadata["fields"], row, strict=True)) for row in zip(*columns, strict=True)
        )
    names = {row.get("Name") or row["name"] for row in rows}
    assert {f"{first['label']} (confirmed)", f"{second['label']} (rejected)"} <= names
    assert {f"{finding['label']} (not reviewed)" for finding in findings[2:]} <= names
    assert f"Route to {second['label']}" not in names
    assert any(name.startswith("Route to P") for name in names)
    if suffix == "geojson":
        features = json.loads(path.read_text())["features"]
        (point,) = [f for f in features if f["properties"].get("author") == AUTHOR]
        expected = SITE.convert_to_wgs84(first["position"])[0]
        assert point["geometry"]["coordinates"] == pytest.approx(expected, abs=1e-7)


def test_pdf_draws_and_lists_findings_with_their_state(run_directory, tmp_path):
    client = create_client(run_directory)
    first, second, *others = client.get("/api/findings?kind=person").json()
    decide(client, first, "confirmed", author=AUTHOR)
    decide(client, second, "rejected")
    (path,) = export_map(run_directory, tmp_path / "map.pdf")
    sheets, listing = subprocess.check_output(["pdftotext", path, "-"], text=True).split("Findings")
    assert f"{first['label']} (confirmed)" in sheets.split("\f")[first["floor"]]
    assert second["label"] not in sheets.split()
    assert {person["label"] for person in others} <= set(sheets.split())
    assert re.search(r"Searched for people: [6-9]\d%", sheets)
    assert listing.index(f"{first['label']} (confirmed)") < listing.index("(not reviewed)")
    assert listing.index("(not reviewed)") < listing.index(f"{second['label']} (rejected)")
    assert f"by {AUTHOR}." in listing
    assert len(re.findall("Route from the entrance|No route", listing)) == 1 + len(others)


def test_tak_gets_people_and_confirmed_voids(run_directory):
    AnnotationStore(find_tablet_directory(run_directory)).write_georeference(1, SITE)
    client = create_client(run_directory)
    first, second, third, *_, void = client.get("/api/findings").json()
    for finding, state in (first, "confirmed"), (second, "rejected"), (void, "confirmed"):
        decide(client, finding, state)
    with serve_finished_run(run_directory) as url:
        shown = filter(None, TabletReader(url).read_items().values())
        items = {item.callsign.split(",")[0]: item for item in shown}
    labels = first["label"], f"{third['label']}?", void["label"]
    assert [items[label].type for label in labels] == ["a-n-G", "a-p-G", "b-m-p-s-m"]
    assert not {second["label"], f"{second['label']}?"} & items.keys()
    assert items[labels[0]].point == pytest.approx(SITE.convert_to_wgs84(first["position"])[0])
    assert first["summary"] in items[labels[0]].remarks


def test_tak_server_follows_the_decisions_on_a_person(run_directory, tmp_path):
    AnnotationStore(find_tablet_directory(run_directory)).write_georeference(1, SITE)
    client, port = create_client(run_directory), reserve_port()
    person = client.get("/api/findings").json()[0]
    connection = TakConnection(f"tcp://127.0.0.1:{port}", None, None)
    contact = f"detail/contact[@callsign='{person['label']}{{}}, floor {person['floor']}']"
    paths = contact.format("?"), contact.format(""), "detail/__forcedelete"
    with serve_finished_run(run_directory) as url, serve_tak(tmp_path, port), closing(connection):
        subscriber, events = Subscriber(port), []
        with closing(subscriber.socket):
            for state, path in zip(("open", "confirmed", "rejected"), paths, strict=True):
                decide(client, person, state)
                assert forward_items(TabletReader(url), connection).startswith("Sending")
                events.append(subscriber.wait_for_event(path))
    assert [event.get("type") for event in events] == ["a-p-G", "a-n-G", "t-x-d-d"]
    assert events[0].get("uid") == events[1].get("uid") == events[2].find("detail/link").get("uid")


@pytest.fixture
def swarm(browser, tmp_path):
    world = build_small_world(*OVERRIDES, "swarm.navigation=explore", "duration_s=200")
    swarm = SteppedSwarm(world, tmp_path / "run", exchanges_registers=True)
    yield swarm
    swarm.stop()


@pytest.mark.parametrize("viewport", [LANDSCAPE, PHONE_PORTRAIT, PHONE_LANDSCAPE])
def test_one_tap_decides_and_the_rows_stay_in_order(swarm, open_page, viewport):
    tablet = open_page(swarm.endpoint.url, viewport)
    advance_mission(swarm, tablet, 50)
    expect(tablet.page.locator("#findings-summary")).to_contain_text("new")
    tablet.page.tap("#findings-summary")
    expect(tablet.page.locator("#legend")).to_contain_text("Not searched for people")
    row, person = tablet.page.locator("#findings li").first, tablet.fetch_json("findings")[0]
    button = row.get_by_role("button", name="Reject", exact=True)
    expect(row).to_contain_text(f"{person['label']}, floor")
    box = button.bounding_box()
    assert min(box["width"], box["height"]) >= 48
    assert box["y"] + box["height"] <= viewport["height"]
    button.tap()
    expect(row).to_contain_text(f"{person['label']}, floor {person['floor']}: Rejected")
    expect(row).to_contain_text("have not saved")
    wait_until(
        lambda: swarm.advance_to(swarm.t + 1) or tablet.fetch_json("findings")[-1]["is_saved"]
    )
    expect(row).not_to_contain_text("have not saved")
    tablet.page.wait_for_timeout(500)  # No double tap.
    button.tap()
    expect(row).to_contain_text("Not reviewed")


def test_finding_has_a_picture_and_a_route_and_scouts_look_again(swarm, tablet):
    advance_mission(swarm, tablet, 110)
    tablet.page.tap("#findings-summary")
    row, person = tablet.page.locator("#findings li").first, tablet.fetch_json("findings")[0]
    row.locator(".row").tap()
    expect(row.get_by_alt_text(f"The map at {person['label']}")).to_be_visible()
    assert tablet.read_state("state.floor") == person["floor"]
    row.get_by_role("button", name="Look again", exact=True).tap()
    expect(row).to_contain_text("No drone has reported it since")
    tile = swarm.world.grid.find_nearest_tile(person["position"])
    wait_until(lambda: tile in swarm.priority_requests[0])
    advance_mission(swarm, tablet, swarm.t + 50)
    expect(row).to_contain_text("Seen again since")
    row.get_by_role("button", name="Route", exact=True).tap()
    tablet.wait_for_state("state.route?.points?.length")
    assert math.dist(tablet.read_state("state.route.points.at(-1)"), person["position"]) < 1


def test_route_of_a_finding_opens_at_its_result_on_a_phone(swarm, open_page):
    tablet = open_page(swarm.endpoint.url, PHONE_PORTRAIT)
    advance_mission(swarm, tablet, 50)
    tablet.page.tap("#findings-summary")
    row = tablet.page.locator("#findings li").nth(2)
    row.locator(".row").tap()
    row.get_by_role("button", name="Route", exact=True).press("Enter")
    tablet.wait_for_state("state.route")
    assert tablet.page.locator("#tool-panel").evaluate("panel => panel.scrollTop") == 0
