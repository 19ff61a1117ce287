"""The page replaces no choice that its operator has not seen, and loses none that it has taken."""

import copy
import shutil
import time
from dataclasses import replace
from types import SimpleNamespace

import httpx
import pytest
from playwright.sync_api import expect

from testbed.browser import LANDSCAPE, PHONE_PORTRAIT, is_serving, wait_until
from testbed.findings import THERMAL_OVERRIDES
from testbed.nodes.swarm import build_small_world
from testbed.viewer.clients import create_client
from testbed.viewer.pending_node import serve_pending_node
from testbed.viewer.status_overrides import override_status
from tilemesh.runtime.simulator.simulator import simulate
from tilemesh.viewer.annotations import AnnotationStore
from tilemesh.viewer.georeference import Georeference

KNOWN_POINTS = (4, 4, 0), (12, 4, 0)


@pytest.fixture(scope="module")
def thermal_run(tmp_path_factory):
    settings = "building.width_m=20", "building.depth_m=16", "duration_s=50"
    path = tmp_path_factory.mktemp("thermal") / "run"
    simulate(build_small_world(*THERMAL_OVERRIDES, *settings), path)
    return path


@pytest.fixture
def node(thermal_run, tmp_path):
    with serve_pending_node(shutil.copytree(thermal_run, tmp_path / "run")) as node:
        yield node


def open_tool(open_page, node, name, viewport=LANDSCAPE):
    tablet = open_page(node.url, viewport)
    tablet.page.locator("#tool-choice button", has_text=name).tap()
    return tablet


def open_second_tab(tablet):
    other = copy.copy(tablet)
    other.page = tablet.context.new_page()
    other.load_page()
    other.press_button("Markers")
    return other


def answer_dialogs(tablet, *answers):
    """Return the list of the questions, of which each gets the next of `answers`."""
    questions, remaining = [], list(answers)

    def answer_dialog(dialog):
        questions.append(dialog.message)
        (dialog.accept if remaining.pop(0) else dialog.dismiss)()

    tablet.page.on("dialog", answer_dialog)
    return questions


def list_texts(store):
    return sorted(v.text for marker in store.read_markers() for v in marker.list_versions())


def get_person_row(tablet, index=0):
    row = tablet.page.locator("#findings li").nth(index)
    label = row.locator("strong").inner_text().partition(",")[0]
    person = next(f for f in tablet.fetch_json("findings?kind=person") if f["label"] == label)
    buttons = {
        name: row.get_by_role("button", name=label, exact=True)
        for name, label in (("confirm", "Confirm"), ("reject", "Reject"), ("look", "Look again"))
    }
    return SimpleNamespace(element=row, person=person, **buttons)


@pytest.mark.parametrize("is_concurrent", [False, True])
def test_opposite_choices_of_a_version_both_stay(node, open_page, tmp_path, is_concurrent):
    other = AnnotationStore(tmp_path)
    marker = node.store.add_marker(1, 0, (4, 4, 0), "victim", "knocking")
    other.merge_writes(node.store.read_writes().values())
    node.store.update_marker(marker.id, text="dead", author="North")
    other.update_marker(marker.id, text="alive", author="South")
    for source, destination in (other, node.store), (node.store, other):
        destination.merge_writes(source.read_writes().values())
    tablet = open_tool(open_page, node, "Markers")
    tablet.tap_position((4, 4, 0))
    tablet.page.locator(".card", has_text="North").get_by_role("button").tap()
    other.update_marker(
        marker.id, other.read_markers()[0].revision, resolves_conflicts=True, text="alive"
    )
    if is_concurrent:
        tablet.press_button("Save")
        expect(tablet.page.locator("#unsaved")).to_have_text("1 marker pending")
    node.store.merge_writes(other.read_writes().values())
    node.confirm_writes()
    if not is_concurrent:
        tablet.press_button("Save")
    expect(tablet.page.locator("#notices")).to_contain_text("someone else has changed it")
    assert list_texts(node.store) == ["alive", "dead"][: 1 + is_concurrent]


def test_pending_edit_and_deletion_do_not_undo_a_return_to_the_earlier_text(node, open_page):
    marker = node.store.add_marker(1, 0, (4, 4, 0), "victim", "alive")
    tablet = open_tool(open_page, node, "Markers")
    tablet.tap_position((4, 4, 0))
    tablet.page.get_by_label("Note").fill("dead")
    tablet.press_button("Save")
    expect(tablet.page.locator("#unsaved")).to_have_text("1 marker pending")
    node.store.update_marker(marker.id, text="alive")
    node.confirm_writes()
    expect(tablet.page.locator("#notices")).to_contain_text("someone else has changed it")
    assert list_texts(node.store) == ["alive"]


def test_each_tab_keeps_its_own_draft_and_author(node, open_page):
    node.store.add_marker(1, 0, (4, 4, 0), "victim", "knocking")
    tablet = open_tool(open_page, node, "Markers")
    other = open_second_tab(tablet)
    note, other_note = (tab.page.get_by_label("Note") for tab in (tablet, other))
    tablet.tap_position((4, 4, 0))
    tablet.page.get_by_label("Author").fill("North")
    note.fill("two adults")
    expect(other.page.locator(".draft")).to_contain_text("two adults")
    other.tap_position((4, 4, 0))
    expect(other_note).to_have_value("knocking")
    other.page.get_by_label("Author").fill("South")
    answer_dialogs(other, True, True)
    for text in (None, "a child"):
        other.page.locator(".draft", has_text="two adults").press("Enter")
        if text:
            other_note.fill(text)
            expect(tablet.page.locator(".draft")).to_contain_text(text)
        other.page.get_by_role("button", name="Cancel").press("Enter")
        expect(other.page.locator(".draft")).to_contain_text("two adults")
        expect(note).to_have_value("two adults")
    tablet.press_button("Save")
    wait_until(lambda: list_texts(node.store) == ["two adults"])
    assert node.store.read_markers()[0].author == "North"


def test_pending_marker_keeps_its_number_after_a_wipe(node, open_page):
    wait_until(node.store.read_writes)  # The claims of numbers.
    node.confirm_writes()
    tablet = open_tool(open_page, node, "Markers")
    tablet.tap_position((4, 4, 0))
    tablet.press_button("Save")
    expect(tablet.page.locator("#unsaved")).to_have_text("1 marker pending")
    expected = [m.number for m in node.store.read_markers() if m.kind == "victim"]
    node.wipe_annotations()
    assert [marker.number for marker in wait_until(node.store.read_markers)] == expected != [None]


def test_double_tap_confirms_and_another_look_keeps_the_confirmation(node, open_page):
    tablet = open_tool(open_page, node, "Findings")
    expect(tablet.page.locator("#legend")).to_contain_text("Possible person")
    row, session = get_person_row(tablet), tablet.context.new_cdp_session(tablet.page)
    box, start_s = row.confirm.bounding_box(), time.time() + 1
    point, states = {"x": box["x"] + 20, "y": box["y"] + 20}, []
    tablet.page.on(
        "request", lambda r: r.method == "PUT" and states.append(r.post_data_json["state"])
    )
    for index, (kind, points) in enumerate(2 * [("touchStart", [point]), ("touchEnd", [])]):
        event = {"type": kind, "touchPoints": points, "timestamp": start_s + 0.1 * index}
        session.send("Input.dispatchTouchEvent", event)
        if index == 1:
            expect(row.element).to_contain_text("Confirmed")
    row.look.press("Enter")
    expect(row.element).to_contain_text("no scout has been there yet")
    expect(row.element).to_contain_text("Confirmed")
    assert states == ["confirmed", "look_again"]
    tablet.context.request.delete(f"{node.url}api/priority-region?timeout_s=0")
    expect(row.element).to_contain_text("no scout has gone there")


def test_rejection_does_not_replace_a_confirmation_that_the_page_has_not_shown(node, open_page):
    tablet = open_tool(open_page, node, "Findings")
    row, listed = get_person_row(tablet), tablet.fetch_json("findings?kind=person")
    tablet.page.route("**/api/findings?*kind=person*", lambda route: route.fulfill(json=listed))
    tablet.wait_for_state("!state.hasSearchedFloor")
    url = f"{node.url}api/findings/{row.person['id']}?timeout_s=0"
    tablet.context.request.put(url, data={"state": "confirmed", "author": "South"})
    row.reject.tap()
    expect(tablet.page.locator("#notices")).to_contain_text('South has set it to "Confirmed"')
    assert [decision.value.state for decision in node.store.read_decisions()] == ["confirmed"]


def test_pending_decision_is_sent_again_after_a_wipe(node, open_page):
    tablet = open_tool(open_page, node, "Findings")
    row = get_person_row(tablet)
    row.confirm.tap()
    expect(row.element).to_contain_text("have not saved")
    tablet.load_page()
    node.wipe_annotations()
    assert wait_until(node.store.read_decisions)[0].value.state == "confirmed"
    node.confirm_writes()
    wait_until(
        lambda: tablet.page.evaluate("!Object.keys(localStorage).join().includes('receipt')")
    )


def test_pending_look_again_is_restored_with_its_region(node, open_page):
    row = get_person_row(open_tool(open_page, node, "Findings"))
    row.look.press("Enter")
    expect(row.element).to_contain_text("have not saved")
    expected = node.store.read_priority_region()
    assert expected
    node.wipe_annotations()
    wait_until(node.store.read_decisions)
    assert node.store.read_priority_region() == expected


def test_request_for_scouts_asks_before_it_replaces_another_and_tells_its_author(node, open_page):
    first, second = (open_tool(open_page, node, name) for name in ("Priority", "Findings"))
    for position in ((1, 1, 0), (19, 15, 0)):
        first.tap_position(position)
    expected = wait_until(node.store.read_priority_region)
    first.wait_for_state("state.ownRegion")
    row, questions = get_person_row(second), answer_dialogs(second, False, True)
    row.look.press("Enter")
    wait_until(lambda: second.read_state("true") and questions)
    assert "Priority on floor 0" in questions[0]
    assert (node.store.read_priority_region(), node.store.read_decisions()) == (expected, [])
    row.look.press("Enter")
    expect(row.element).to_contain_text("No drone has reported it")
    expect(first.page.locator("#notices")).to_contain_text("is no longer in force")
    expect(first.page.locator("#tool-panel")).to_contain_text("Not in force: Priority on floor 0")


def set_coordinates(tablet, *texts):
    tablet.page.get_by_label("First point").fill(texts[0])
    tablet.page.get_by_label("Second point").fill(texts[1])
    tablet.page.get_by_role("button", name="Set coordinates").press("Enter")


def test_coordinates_move_only_after_a_question_and_are_sent_again_after_a_wipe(node, open_page):
    node.store.write_georeference(1, site := Georeference(41.0082, 28.9784, None, 0))
    tablet = open_tool(open_page, node, "Measure")
    questions, panel = answer_dialogs(tablet, False, True), tablet.page.locator("#tool-panel")
    for position in KNOWN_POINTS:
        tablet.tap_position(position)
    tablet.wait_for_state("state.measurement[1]?.kind")  # The result moves what is below it.
    tablet.page.get_by_text("These are known points").tap()
    set_coordinates(tablet, "95.1, 41.0", "95.1, 41.0")
    expect(panel).to_contain_text("the latitude must come first")
    swapped = "28.978412, 41.008209", "28.978412, 41.008291"
    set_coordinates(tablet, *swapped)
    expect(panel).to_contain_text("the map keeps its coordinates")
    assert (node.store.read_georeferences(), " km?" in questions[0]) == ([site], True)
    set_coordinates(tablet, *swapped)
    expect(panel).to_contain_text("Pending: only this tablet")
    expected = node.store.read_georeferences()
    node.wipe_annotations()
    assert wait_until(node.store.read_georeferences) == expected
    node.confirm_writes()
    expect(panel).to_contain_text("Saved. ")


def test_picture_stays_with_the_buttons_of_its_finding_on_a_phone(node, open_page):
    tablet = open_tool(open_page, node, "Findings", PHONE_PORTRAIT)
    panel, rows = tablet.page.locator("#tool-panel"), [get_person_row(tablet, n) for n in (0, 1)]
    for row in rows:
        row.element.locator(".row").tap()
        expect(row.element.locator("img")).to_be_visible()
        expect(row.confirm).to_be_in_viewport(ratio=0.99)
        row.element.locator("img").evaluate("image => image.scrollIntoView({block: 'end'})")
        assert row.element.locator(".row").bounding_box()["y"] >= panel.bounding_box()["y"] - 1
        tablet.page.wait_for_timeout(500)  # No double tap.


def test_list_says_that_drones_without_a_detector_have_searched_nothing(node, open_page, live_url):
    for url, is_searched in (live_url, False), (node.url, True):
        tablet = open_page(url)
        tablet.page.tap("#findings-summary")
        expected = "possible people" if is_searched else "No floor has been searched for people."
        expect(tablet.page.locator("#findings .heading")).to_contain_text(expected)
        headers = tablet.context.request.get(f"{url}api/findings?kind=person").headers
        assert headers["tilemesh-has-searched-floor"] == str(is_searched).lower()


def test_page_promises_no_flight_under_a_recall_and_names_the_unconfirmed_drones(node, open_page):
    tablet = open_tool(open_page, node, "Priority")
    status, panel = override_status(tablet), tablet.page.locator("#tool-panel")
    tablet.read_state("state.layout.is_exploring = true")
    for drone in status["drones"]:
        drone.update(is_landed=True, is_recent=True, flight_s=100)
    expect(tablet.page.locator("#notices")).to_contain_text("Priority sends them again")
    order = {"order": "return", "issued_s": 5, "drone_count": 6, "confirmed_count": 5}
    order |= {"unconfirmed_drones": ["scout-005"], "flying_count": 0, "home_count": 5}
    region = {"floor": 0, "minimum": [1, 1], "maximum": [3, 3], "tiles": [0], "t": 10}
    status.update(flight_order=order, priority_region=region, priority_visit_s=None)
    expect(panel).to_contain_text("Nobody will go: the drones are recalled")
    expect(panel).not_to_contain_text("Scouts will look")
    expect(tablet.page.locator("#notices")).not_to_contain_text("Priority sends them again")
    expect(tablet.page.locator("#order-banner")).to_contain_text("Not confirmed: scout-005")


def test_deletion_that_loses_to_an_edit_leaves_no_draft(node, open_page, tmp_path):
    marker = node.store.add_marker(1, 0, (4, 4, 0), "victim", "knocking")
    (other := AnnotationStore(tmp_path)).merge_writes(node.store.read_writes().values())
    other.update_marker(marker.id, text="two adults")
    tablet = open_tool(open_page, node, "Markers")
    answer_dialogs(tablet, True)
    tablet.tap_position((4, 4, 0))
    tablet.press_button("Delete")
    expect(tablet.page.locator(".draft")).to_contain_text("Pending deletion")
    node.store.merge_writes(other.read_writes().values())
    expect(tablet.page.locator("#notices")).to_contain_text("someone else has changed it")
    expect(tablet.page.locator(".draft")).to_have_count(0)
    assert list_texts(node.store) == ["two adults"]


def wait_for_receipts(tablet):
    for _ in range(2):
        with tablet.page.expect_response("**/api/receipts*"):
            pass


def test_pending_rejection_does_not_replace_a_concurrent_confirmation(node, open_page, tmp_path):
    tablet = open_tool(open_page, node, "Findings")
    row, other_run = get_person_row(tablet), tmp_path / "other"
    other = create_client(shutil.copytree(node.store.directory.parents[1], other_run))
    other.put(f"/api/findings/{row.person['id']}?at_s=45", json={"state": "confirmed"})
    for button, label in (row.confirm, "Confirmed"), (row.reject, "Rejected"):
        button.press("Enter")
        expect(row.element).to_contain_text(f": {label}")
    node.store.merge_writes(other.app.state.tablet_map.annotations.read_writes().values())
    expect(row.element).to_contain_text("Another tablet has decided differently")
    wait_for_receipts(tablet)
    assert {item.value.state for item in node.store.read_decisions()} == {"confirmed", "rejected"}
    assert tablet.read_state("state.error") is None


def test_pending_coordinates_do_not_replace_later_ones_of_the_same_time(node, open_page):
    tablet = open_tool(open_page, node, "Measure")
    for position in KNOWN_POINTS:
        tablet.tap_position(position)
    tablet.wait_for_state("state.measurement[1]?.kind")  # The result moves what is below it.
    tablet.page.get_by_text("These are known points").tap()
    node.store.write_georeference(tablet.fetch_json("status")["t"], None)
    tablet.wait_for_state("state.site.changed_s !== null")
    set_coordinates(tablet, "41.1, 28.978400", "41.1, 28.978495")
    expect(tablet.page.locator("#tool-panel")).to_contain_text("Pending: only this tablet")
    later = Georeference(41.3, 28.9784, None, 0)
    node.store.write_georeference(node.store.read_georeference_time(), later)
    expect(tablet.page.locator("#tool-panel")).to_contain_text("Not in force")
    wait_for_receipts(tablet)
    assert node.store.read_georeferences() == [later]


@pytest.mark.parametrize("receipt", ["", "not base64", "AAAAAAAAAAAAkA=="])
def test_damaged_receipt_is_refused(run_directory, receipt):
    answer = create_client(run_directory).post("/api/receipts", json={"receipt": receipt})
    assert answer.status_code == 400


def test_receipt_restores_a_pending_reset_of_the_coordinates(node):
    node.store.write_georeference(1, site := Georeference(41.3, 28.9784, None, 0))
    earlier_writes = list(node.store.read_writes().values())
    with httpx.Client(base_url=node.url, params={"timeout_s": 0}, trust_env=False) as client:
        wait_until(lambda: is_serving(node.url))
        receipt = client.delete("api/site").headers["Tilemesh-Receipt"]
        node.wipe_annotations()
        node.store.merge_writes(earlier_writes)
        assert node.store.read_georeferences() == [site]
        client.post("api/receipts", json={"receipt": receipt})
    assert node.store.read_georeferences() == [None]


def mark_own_region(open_page, node):
    tablet = open_tool(open_page, node, "Priority")
    for position in ((1, 1, 0), (19, 15, 0)):
        tablet.tap_position(position)
    tablet.wait_for_state("state.ownRegion && state.status.priority_region")
    return tablet, node.store.read_priority_region()


@pytest.mark.parametrize("button", ["Undo", "Clear priority"])
def test_undo_and_clear_ask_before_they_remove_an_unseen_region(node, open_page, button):
    tablet, own = mark_own_region(open_page, node)
    override_status(tablet)
    node.store.write_priority_region(expected := replace(own, t=own.t + 1))
    questions = answer_dialogs(tablet, False, True)
    tablet.page.get_by_role("button", name=button).press("Enter")
    wait_until(lambda: tablet.read_state("true") and questions)
    assert node.store.read_priority_region() == expected
    tablet.page.get_by_role("button", name=button).press("Enter")
    wait_until(lambda: tablet.read_state("true") and not node.store.read_priority_region())
    assert len(questions) == 2


def test_notice_of_a_lost_region_ends_once_it_is_restored(node, open_page):
    tablet, _ = mark_own_region(open_page, node)
    writes = list(node.store.read_writes().values())
    node.wipe_annotations()
    expect(tablet.page.locator("#notices")).to_contain_text("is no longer in force")
    node.store.restore_writes(writes)
    expect(tablet.page.locator("#notices")).not_to_contain_text("is no longer in force")
