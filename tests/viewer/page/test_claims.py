"""The page claims nothing of sorties, histories and positions that the tablet does not know."""

import re
import subprocess

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from testbed.browser import PHONE_PORTRAIT, serve_finished_run, serve_live_map
from testbed.viewer.sortie_records import STARTS_S, create_sortie_record
from testbed.viewer.status_overrides import override_status
from tilemesh.runtime.json_files import write_json
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.schema import SortieSection
from tilemesh.viewer.annotations import AnnotationStore
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.exports import export_map
from tilemesh.viewer.georeference import Georeference

SITE = Georeference(-43.53209, 172.63622, 17.5, 117.0)
ARCHIVE = {"entry_count": 9, "pending_count": 0, "is_complete": True, "failure": None}
ARCHIVE |= {"closing_s": 1, "radio_end_s": 2, "missing_sorties": [], "missing_tiles": []}


def test_slider_reaches_every_sortie_and_no_gap(tmp_path_factory, open_page):
    with serve_finished_run(create_sortie_record(tmp_path_factory)) as url:
        tablet = open_page(url)
        expect(slider := tablet.page.get_by_label("Mission time")).to_be_visible()
        times_s = slider.evaluate("""async (slider) => {
            const { state } = await import("/js/store.js");
            return Array.from({ length: 21 }, (_, index) => {
                slider.value = Math.round((slider.max * index) / 20);
                slider.oninput();
                return state.atS;
            });
        }""")
        assert {t // STARTS_S[1] for t in times_s} == {0, 1, 2}
        assert all(t % STARTS_S[1] < 600 for t in times_s)
        assert times_s[-1] >= STARTS_S[2] + 61


def test_marker_of_a_replay_takes_the_last_time(run_directory, open_page):
    with serve_finished_run(run_directory) as url:
        tablet = open_page(url)
        tablet.page.get_by_label("Mission time").fill("20")
        tablet.wait_for_state("state.status.atS === 20")
        tablet.press_button("Markers")
        tablet.tap_position((4, 4, 0))
        tablet.press_button("Save")
        expect(tablet.page.locator(".row:not(.draft)")).to_be_visible()
        assert tablet.fetch_json("markers")[0]["t"] > 90


def test_end_of_a_sortie_is_not_the_end_of_the_mission(run_directory, open_page):
    directory = RunDirectory(run_directory)
    scenario = directory.read_scenario()
    swarm = replace(scenario.swarm, radio_time_s=100)
    sorties = (SortieSection(1000, 6, replicas=3),)
    write_json(run_directory / "scenario.json", replace(scenario, swarm=swarm, sorties=sorties))
    with serve_live_map(run_directory) as (_, url):
        tablet = open_page(url)
        tablet.wait_for_state("state.timeline")
        override_status(tablet).update(has_ended=True)
        expect(tablet.page.locator("#notices")).to_contain_text("Sortie 1 is planned")
        expect(tablet.page.locator("body")).not_to_contain_text("Mission ended")


def test_complete_archive_is_not_announced_beside_a_single_copy(open_page, live_url):
    tablet = open_page(live_url)
    status, notices = override_status(tablet), tablet.page.locator("#notices")
    status.update(withheld_floors=[0])
    expect(notices).to_contain_text("one collapse could destroy")
    status.update(archive=ARCHIVE)
    expect(notices).to_contain_text("All that they saved is archived")
    expect(notices).not_to_contain_text("one collapse could destroy")


def test_wiped_tablet_does_not_say_that_nothing_has_changed(open_page, live_url):
    tablet = open_page(live_url)
    status, panel = override_status(tablet), tablet.page.locator("#tool-panel")
    tablet.press_button("Changes")
    expect(panel).to_contain_text("No change has been found")
    status.update(sorties=[{"number": 1, "start_s": 900}], history_start_s=910)
    expect(panel).to_contain_text("no map from before 15:10, so earlier changes may be missing")
    expect(panel).not_to_contain_text("No change has been found")


def test_marker_has_its_own_coordinates_on_the_page_and_in_print(run_directory, open_page):
    store = AnnotationStore(find_tablet_directory(run_directory))
    store.write_georeference(1, SITE)
    marker = store.add_marker(1, 0, (4, 4, 0), "victim", "trapped", author="فريق الإنقاذ")
    longitude_deg, latitude_deg, _ = SITE.convert_to_wgs84(marker.position)[0]
    expected = f"{latitude_deg:.6f}, {longitude_deg:.6f}"
    with serve_finished_run(run_directory) as url:
        tablet = open_page(url)
        tablet.tap_position((5.8, 4, 0))
        cards = tablet.page.locator("#tool-panel .card")
        expect(cards.filter(has_text="trapped")).to_contain_text("x 4.0, y 4.0 m")
        expect(cards.filter(has_text="Coordinates of Victim 1")).to_contain_text(expected)
        expect(cards.filter(has_text="of the tapped point")).not_to_contain_text(expected)
    (path,) = export_map(run_directory, run_directory / "map.pdf")
    text = subprocess.check_output(["pdftotext", path, "-"], text=True)
    assert f"At {expected}" in text
    assert marker.written_at in text


@pytest.mark.parametrize("viewport", [{"width": 1024, "height": 768}, PHONE_PORTRAIT])
def test_errors_come_first_and_hidden_notices_are_counted(run_directory, open_page, viewport):
    with serve_finished_run(run_directory) as url:
        tablet = open_page(url, viewport)
        status, page = override_status(tablet), tablet.page
        status.update(withheld_floors=[0], cut_off_floors=[0, 1], stalled_floors=[1])
        status.update(cut_off_since_s=1, restarted_s=1, unheard_drones=["scout-009"])
        status.update(unknown_age_floors=[0], may_lack_markers=True, can_save=False)
        status.update(archive=ARCHIVE, tile_uncertainties_m=[2.0] * len(status["tile_versions"]))
        page.locator("#notices").evaluate("notices => notices.classList.add('unfolded')")
        expect(page.locator("#more-notices")).to_have_text(re.compile(r"[1-9] more"))
        expect(page.locator("#more-notices")).to_be_visible()
        assert page.locator("#notices p").first.get_attribute("class") == "error"
        entries = page.locator("#legend li").all()
        bottom = max(box["y"] + box["height"] for box in (e.bounding_box() for e in entries))
        assert bottom <= page.locator("#timeline").bounding_box()["y"] + 1
        page.unroute_all(behavior="wait")


def test_label_keeps_off_a_long_segment_of_a_route(open_page, live_url):
    box = open_page(live_url).page.evaluate("""async () => {
        const { LabelLayer } = await import("/js/views/labels.js");
        const context = document.getElementById("overlay").getContext("2d");
        const [layer, boxes] = [new LabelLayer(context), []];
        context.roundRect = (...box) => boxes.push(box);
        layer.reservePath([[300, 20], [300, 400]]);
        layer.addLabel([300, 200], "To floor 1", "#000");
        layer.drawLabels();
        delete context.roundRect;
        return boxes[0];
    }""")
    assert not box[0] <= 300 <= box[0] + box[2]


def test_editor_says_that_the_connection_is_back(open_page, live_url):
    tablet = open_page(live_url)
    tablet.press_button("Markers")
    tablet.tap_position((4, 4, 0))
    tablet.page.route("**/api/**", lambda route: route.abort())
    tablet.wait_for_state("!state.isConnected")
    tablet.press_button("Save")
    expect(tablet.page.locator("#tool-panel .problem")).to_contain_text("no connection")
    tablet.page.unroute_all()
    expect(tablet.page.locator("#tool-panel .problem")).to_contain_text("The connection is back")
