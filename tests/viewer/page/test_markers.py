"""Nothing that the operator enters on the page is lost."""

import copy
import re
import time
from contextlib import closing

import pytest
from playwright.sync_api import expect

from testbed.browser import PHONE_PORTRAIT, serve_finished_run, wait_until
from testbed.viewer.markers import MarkerSwarm, serve_tablet
from testbed.viewer.pending_node import serve_pending_node
from tilemesh.viewer.annotations import AnnotationStore
from tilemesh.viewer.endpoint import create_endpoint
from tilemesh.viewer.sortie_coverage import SortieSchedule


@pytest.fixture
def tablet(open_page, live_url):
    tablet = open_page(live_url)
    tablet.press_button("Markers")
    yield tablet
    for marker in tablet.fetch_json("markers"):
        tablet.context.request.delete(f"{live_url}api/markers/{marker['id']}")


def type_note(tablet, text, position=None):
    if position:
        tablet.tap_position(position)
    tablet.page.get_by_label("Note").fill(text)


def save_note(tablet):
    tablet.press_button("Save")
    expect(tablet.page.locator("textarea")).to_have_count(0)


def list_texts(tablet):
    return [marker["text"] for marker in tablet.fetch_json("markers")]


def drop_next_reply(tablet):
    def drop_reply(route):
        route.fetch()
        route.abort()

    tablet.page.route(lambda url: "/api/markers" in url, drop_reply, times=1)


def test_drafts_survive_taps_and_a_reload(tablet):
    page = tablet.page
    type_note(tablet, "saved", (4, 4, 0))
    save_note(tablet)
    type_note(tablet, "first draft", (8, 4, 0))
    page.locator(".row", has_text="saved").tap()
    type_note(tablet, "edited")
    type_note(tablet, "second draft", (12, 4, 0))
    tablet.load_page()
    expect(page.locator("textarea")).to_have_value("second draft")
    expect(page.locator("#unsaved")).to_have_text("3 markers not saved")
    save_note(tablet)
    for text in ("first draft", "edited"):
        page.locator(".draft", has_text=text).tap()
        save_note(tablet)
    assert list_texts(tablet) == ["edited", "second draft", "first draft"]
    tablet.load_page()
    expect(page.locator("#unsaved")).to_be_empty()


@pytest.mark.parametrize("suffix", ["", ", typed before the retry"])
def test_retry_after_a_lost_reply_stores_one_marker(tablet, suffix):
    tablet.tap_position((4, 4, 0))
    for text in ("created", "updated"):
        type_note(tablet, text)
        drop_next_reply(tablet)
        tablet.press_button("Save")
        expect(tablet.page.locator(".problem")).to_contain_text("no connection")
        assert list_texts(tablet) == [text]
        tablet.load_page()
        type_note(tablet, text + suffix)
        save_note(tablet)
        assert list_texts(tablet) == [text + suffix]
        tablet.page.locator(".row", has_text=text + suffix).tap()


@pytest.mark.parametrize(
    ("position", "expected_texts"), [((9, 9, 0), ["first", "next"]), (None, ["next"])]
)
def test_text_typed_during_a_slow_save_is_kept(tablet, position, expected_texts):
    routes = []
    tablet.page.route("**/api/markers?*", lambda route: routes.append(route), times=1)
    type_note(tablet, "first", (4, 4, 0))
    tablet.press_button("Save")
    type_note(tablet, "next", position)
    wait_until(lambda: list_texts(tablet) == [] and routes)[0].continue_()
    expect(tablet.page.locator(".row:not(.draft)")).to_contain_text("first")
    save_note(tablet)
    assert list_texts(tablet) == expected_texts


def test_concurrent_edit_and_deletion_keep_both_texts(open_page, tablet):
    type_note(tablet, "trapped", (4, 4, 0))
    save_note(tablet)
    other = open_page(tablet.url)
    other.press_button("Markers")
    for editor, text in ((other, "conscious"), (tablet, "leg broken")):
        editor.page.locator(".row").tap()
        type_note(editor, text)
    save_note(other)
    tablet.press_button("Save")
    expect(tablet.page.locator("textarea")).to_have_value("conscious\nleg broken")
    save_note(tablet)
    assert list_texts(tablet) == ["conscious\nleg broken"]

    for editor in (other, tablet):
        editor.page.locator(".row", has_text="leg broken").tap()
    type_note(tablet, "still here")
    other.page.on("dialog", lambda dialog: dialog.accept())
    other.press_button("Delete")
    expect(tablet.page.locator(".row")).to_have_count(0)
    tablet.press_button("Save")
    expect(tablet.page.locator(".problem")).to_contain_text("deleted")
    save_note(tablet)
    assert list_texts(tablet) == ["still here"]


def test_second_tap_of_a_double_tap_presses_no_button_that_has_just_appeared(tablet):
    type_note(tablet, "trapped", (4, 4, 0))
    save_note(tablet)
    box = tablet.page.locator(".row").bounding_box()
    session = tablet.context.new_cdp_session(tablet.page)
    point = {"x": box["x"] + box["width"] / 2, "y": box["y"] + 20}
    start_s = time.time() + 1  # Explicit times keep the taps together on a slow host.
    for index, (kind, points) in enumerate(2 * [("touchStart", [point]), ("touchEnd", [])]):
        event = {"type": kind, "touchPoints": points, "timestamp": start_s + 0.06 * index}
        session.send("Input.dispatchTouchEvent", event)
        if index == 1:
            expect(tablet.page.locator("textarea")).to_have_value("trapped")
    assert tablet.page.evaluate("p => document.elementFromPoint(p.x, p.y).innerText", point) == (
        "Hazard"
    )
    save_note(tablet)
    assert tablet.fetch_json("markers")[0]["kind"] == "victim"


def test_tap_after_a_note_saves_it_and_starts_the_next_marker(tablet):
    tablet.tap_position((2, 2, 0))
    type_note(tablet, "first", (4, 4, 0))
    type_note(tablet, "second", (12, 4, 0))
    expect(tablet.page.locator(".row:not(.draft)")).to_contain_text("first")
    save_note(tablet)
    markers = tablet.fetch_json("markers")
    assert [(m["text"], round(m["position"][0])) for m in markers] == [("first", 4), ("second", 12)]


@pytest.mark.parametrize("is_suspended", [False, True])
def test_draft_in_two_tabs_is_saved_once_with_all_its_text(tablet, is_suspended):
    type_note(tablet, "two people", (4, 4, 0))
    other = copy.copy(tablet)
    other.page = tablet.context.new_page()
    if is_suspended:
        other.page.add_init_script("addEventListener('storage', e => e.stopImmediatePropagation())")
    other.load_page()
    other.press_button("Markers")
    other.page.locator(".draft").tap()
    save_note(tablet)
    if not is_suspended:
        expect(other.page.locator("#unsaved")).to_be_empty()
        other.page.locator(".row:not(.draft)").tap(position={"x": 20, "y": 20})  # No double tap.
    type_note(other, "two people, one conscious")
    if is_suspended:
        other.press_button("Save")
        expect(other.page.locator(".problem")).to_contain_text("save again")
    save_note(other)
    assert list_texts(tablet) == ["two people, one conscious"]
    expect(tablet.page.locator("#unsaved")).to_be_empty()


def test_conflict_names_the_position_and_the_kind_that_a_save_would_replace(tablet):
    type_note(tablet, "trapped", (4, 4, 0))
    save_note(tablet)
    tablet.page.locator(".row").tap()
    tablet.press_button("Note", group="floor 0")
    tablet.press_button("Move")
    tablet.tap_position((12, 4, 0))
    (marker,) = tablet.fetch_json("markers")
    change = {"floor": 1, "position": [7, 8, 3], "kind": "hazard"}
    tablet.context.request.put(f"{tablet.url}api/markers/{marker['id']}", data=change)
    tablet.press_button("Save")
    for text in ("floor 1, x 7.0, y 8.0 m, which Save replaces", "a hazard, which Save replaces"):
        expect(tablet.page.locator(".problem")).to_contain_text(text)
    assert tablet.fetch_json("markers")[0]["position"] == [7, 8, 3]


def test_merge_keeps_both_edits_and_the_shared_text_once(tablet):
    cases = [
        ("two men", "two men, one child", "two men, calm", "two men, calm, one child"),
        ("calm", "calm\nthirsty", "calm\ncold", "calm\ncold\nthirsty"),
        ("two men here", "Urgent: two men here", "two men left", "Urgent: two men left"),
        ("room 12 east", "room 13 east", "room 14 east", "room 14\n13 east"),
        ("not breathing", "not breathing", "breathing", "breathing"),
        (None, "two people", "two people, calm", "two people, calm"),
    ]
    script = "async (texts) => (await import('/js/text_merge.js')).mergeTexts(...texts)"
    for *texts, expected in cases:
        assert tablet.page.evaluate(script, texts) == expected


def test_row_brings_its_marker_into_view(tablet):
    type_note(tablet, "corner", (1, 1, 0))
    save_note(tablet)
    for _ in range(3):
        tablet.press_button("Zoom in")
    box = tablet.page.locator("#stage").bounding_box()
    assert tablet.get_screen_point((1, 1, 0))[0] < box["x"]
    tablet.page.locator(".row").tap()
    center = box["x"] + box["width"] / 2, box["y"] + box["height"] / 2
    assert tablet.get_screen_point((1, 1, 0)) == pytest.approx(center, abs=10)


def test_pasted_text_is_neither_truncated_nor_refused_for_a_line_break(tablet):
    text = "a" * 495 + " NOT BREATHING"
    type_note(tablet, "", (4, 4, 0))
    tablet.page.keyboard.insert_text(text)
    expect(tablet.page.locator("textarea")).to_have_value(text)
    expect(tablet.page.locator(".problem")).to_contain_text("9 characters over the limit")
    type_note(tablet, "two\vpeople\x07")
    save_note(tablet)
    assert list_texts(tablet) == ["two\npeople "]


def test_marker_moves_to_another_floor(tablet):
    type_note(tablet, "trapped", (4, 4, 0))
    save_note(tablet)
    tablet.page.locator(".row").tap()
    tablet.press_button("Move")
    tablet.select_floor(1)
    tablet.tap_position((15, 12, 3))
    expect(tablet.page.locator(".field")).to_contain_text("floor 1")
    save_note(tablet)
    (marker,) = tablet.fetch_json("markers")
    assert (marker["floor"], marker["text"]) == (1, "trapped")
    assert marker["position"][:2] == pytest.approx([15, 12], abs=0.1)


def test_priority_region_ignores_a_double_tap_and_can_be_restored(tablet):
    tablet.press_button("Priority")
    for position in ((1, 1, 0), (7, 3, 0)):
        tablet.tap_position(position)
    tablet.wait_for_state("state.status.priority_region?.tiles.length === 2")
    for position in ((9, 9, 0), (9.1, 9, 0), (15, 15, 0)):
        tablet.tap_position(position)
    tablet.wait_for_state("state.status.priority_region.tiles.length === 4")
    tablet.press_button("Undo")
    wait_until(lambda: tablet.fetch_json("priority-region")["tiles"] == [0, 1])


def test_retry_does_not_restore_a_marker_that_was_deleted(tablet):
    type_note(tablet, "mistake", (4, 4, 0))
    drop_next_reply(tablet)
    tablet.press_button("Save")
    expect(tablet.page.locator(".problem")).to_contain_text("no connection")
    (marker,) = tablet.fetch_json("markers")
    tablet.context.request.delete(f"{tablet.url}api/markers/{marker['id']}")
    with tablet.page.expect_response(lambda response: response.request.method == "POST") as retry:
        tablet.press_button("Save")
    assert (retry.value.status, list_texts(tablet)) == (410, [])
    expect(tablet.page.locator(".problem")).to_contain_text("deleted")
    save_note(tablet)
    assert list_texts(tablet) == ["mistake"]


def test_retry_after_another_edit_repeats_no_word(tablet):
    type_note(tablet, "two men", (4, 4, 0))
    save_note(tablet)
    tablet.page.locator(".row").tap()
    type_note(tablet, "two men, calm")
    drop_next_reply(tablet)
    tablet.press_button("Save")
    expect(tablet.page.locator(".problem")).to_contain_text("no connection")
    (marker,) = tablet.fetch_json("markers")
    change = {"kind": "victim", "text": "two men, calm, one child"}
    tablet.context.request.put(f"{tablet.url}api/markers/{marker['id']}", data=change)
    type_note(tablet, "Urgent: two men, calm")
    tablet.press_button("Save")
    expect(tablet.page.locator(".problem")).to_contain_text("save again")
    assert tablet.page.locator("textarea").input_value() == "Urgent: two men, calm, one child"


@pytest.mark.parametrize("is_new", [False, True])
def test_retry_after_a_correction_offers_only_the_corrected_words(tablet, is_new):
    type_note(tablet, "Van", (4, 4, 0))
    if not is_new:
        save_note(tablet)
        tablet.page.locator(".row").tap()
    type_note(tablet, "Van with 2 adults trapped")
    drop_next_reply(tablet)
    tablet.press_button("Save")
    expect(tablet.page.locator(".problem")).to_contain_text("no connection")
    (marker,) = tablet.fetch_json("markers")
    change = {"kind": "victim", "text": "Van with 3 adults trapped"}
    tablet.context.request.put(f"{tablet.url}api/markers/{marker['id']}", data=change)
    type_note(tablet, "Red Van with 2 adults trapped")
    tablet.press_button("Save")
    expect(tablet.page.locator(".problem")).to_contain_text("save again")
    assert tablet.page.locator("textarea").input_value() == "Red Van with 3 adults trapped"


def test_double_tap_moves_a_marker_and_starts_no_other(tablet):
    type_note(tablet, "trapped", (4, 4, 0))
    save_note(tablet)
    tablet.page.locator(".row").tap()
    tablet.press_button("Move")
    point = dict(zip("xy", tablet.get_screen_point((12, 8, 0)), strict=True))
    session, start_s = tablet.context.new_cdp_session(tablet.page), time.time() + 1
    for index, (kind, points) in enumerate(2 * [("touchStart", [point]), ("touchEnd", [])]):
        event = {"type": kind, "touchPoints": points, "timestamp": start_s + 0.06 * index}
        session.send("Input.dispatchTouchEvent", event)
    expect(tablet.page.locator("#unsaved")).to_have_text("1 marker not saved")
    save_note(tablet)
    markers = tablet.fetch_json("markers")
    assert [(m["text"], round(m["position"][0])) for m in markers] == [("trapped", 12)]


@pytest.mark.parametrize("kind", ["Victim", "Hazard"])
def test_draft_without_a_note_survives_a_reload(tablet, kind):
    tablet.tap_position((4, 4, 0))
    tablet.press_button(kind, group="floor 0")
    tablet.load_page()
    assert tablet.page.locator("textarea").count() == 1
    save_note(tablet)
    assert [marker["kind"] for marker in tablet.fetch_json("markers")] == [kind.lower()]


def test_draft_keeps_its_marker_when_the_finished_run_is_viewed(tablet):
    type_note(tablet, "trapped", (4, 4, 0))
    save_note(tablet)
    tablet.page.locator(".row").tap()
    type_note(tablet, "trapped, conscious")
    layout, status = (tablet.fetch_json(name) for name in ("layout", "status"))
    tablet.page.goto("about:blank")  # An open page would reload by itself.
    for name, body in (("layout", layout), ("status", status)):
        body["mission_id"] += "0123-finished"
        tablet.page.route(f"**/api/{name}?*", lambda route, _, b=body: route.fulfill(json=b))
    tablet.load_page()
    tablet.press_button("Markers")
    assert "floor 0" in tablet.page.locator(".draft").inner_text()
    tablet.page.locator(".draft").tap()
    save_note(tablet)
    assert list_texts(tablet) == ["trapped, conscious"]


def test_second_tap_corrects_a_move(tablet):
    type_note(tablet, "trapped", (4, 4, 0))
    save_note(tablet)
    tablet.page.locator(".row").tap()
    tablet.press_button("Move")
    for x in (8, 14):
        tablet.tap_position((x, 8, 0))
    expect(tablet.page.locator("#unsaved")).to_have_text("1 marker not saved")
    assert tablet.page.locator("textarea").input_value() == "trapped"
    save_note(tablet)
    assert [round(marker["position"][0]) for marker in tablet.fetch_json("markers")] == [14]


def test_draft_keeps_its_content_after_a_conflict_with_an_older_revision(tablet):
    old = {"id": 1, "t": 0, "floor": 0, "position": [4, 4, 0], "kind": "note", "revision": 1}
    old["text"] = "Nobody found."
    base, requests = old | {"kind": "victim", "text": "Three trapped.", "revision": 2}, []

    def answer_request(route):
        requests.append(route.request.post_data_json)
        route.fulfill(**{"status": 204} if len(requests) > 1 else {"status": 409, "json": old})

    tablet.page.route("**/api/markers/1?*", answer_request)
    message = tablet.page.evaluate(
        """async (base) => {
            const { createDraft, submitDraft } = await import("/js/drafts.js");
            const draft = { ...createDraft(base), text: `${base.text} Bring a saw.` };
            const message = await submitDraft(draft).catch((error) => error.message);
            await submitDraft(draft);
            return message;
        }""",
        base,
    )
    assert '"Nobody found.". Save again' in message
    assert [(r["revision"], r["kind"], r["text"]) for r in requests] == [
        (revision, "victim", "Three trapped. Bring a saw.") for revision in (2, 1)
    ]


def test_deletion_does_not_remove_a_change_that_the_editor_has_not_shown(tablet):
    type_note(tablet, "empty car", (4, 4, 0))
    tablet.press_button("Note", group="floor 0")
    save_note(tablet)
    tablet.page.locator(".row").tap()
    (marker,) = tablet.fetch_json("markers")
    change = {"floor": 0, "position": [7, 8, 0], "kind": "victim", "text": "driver inside"}
    tablet.context.request.put(f"{tablet.url}api/markers/{marker['id']}", data=change)
    expect(tablet.page.locator(".row")).to_contain_text("driver inside")
    tablet.page.on("dialog", lambda dialog: dialog.accept())
    tablet.press_button("Delete")
    expect(tablet.page.locator(".problem")).to_contain_text("They made it a victim")
    expect(tablet.page.locator("textarea")).to_have_value("driver inside")
    assert list_texts(tablet) == ["driver inside"]
    tablet.press_button("Delete")
    expect(tablet.page.locator(".row")).to_have_count(0)
    assert list_texts(tablet) == []


def test_victim_without_a_note_stays_a_draft_when_another_marker_is_opened(tablet):
    type_note(tablet, "other", (4, 4, 0))
    save_note(tablet)
    tablet.tap_position((12, 4, 0))
    expect(tablet.page.locator("#unsaved")).to_have_text("1 marker not saved")
    for name in ("Inspect", "Markers"):
        tablet.press_button(name)
    tablet.page.locator(".row", has_text="other").tap()
    tablet.page.locator(".draft").tap(position={"x": 20, "y": 20})  # No double tap.
    save_note(tablet)
    assert list_texts(tablet) == ["other", ""]


def test_tap_on_a_marker_opens_it(tablet):
    tablet.tap_position((4, 4, 0))
    tablet.page.get_by_label("Author").fill("Team 2")
    type_note(tablet, "trapped")
    save_note(tablet)
    expect(tablet.page.locator(".row")).to_contain_text(re.compile(r"Team 2, [-\d :]+ UTC"))
    tablet.tap_position((4.1, 4, 0))
    expect(tablet.page.locator("textarea")).to_have_value("trapped")
    expect(tablet.page.locator("#unsaved")).to_be_empty()


@pytest.fixture
def node(run_directory, open_page):
    """A live page whose writes a quorum confirms only when the test calls `confirm_writes`."""
    with serve_pending_node(run_directory) as node:
        node.tablet = open_page(node.url)
        node.tablet.press_button("Markers")
        yield node


def test_pending_write_keeps_its_draft_and_is_repeated_after_a_wipe(node):
    tablet, unsaved = node.tablet, node.tablet.page.locator("#unsaved")
    path = node.store.directory / "annotations.sqlite"
    for text, position in (("trapped", (4, 4, 0)), ("trapped, calm", None), (None, None)):
        earlier_data = wait_until(lambda: path.exists() and path.read_bytes())
        if not position:
            tablet.page.locator(".row").tap()
        if text:
            type_note(tablet, text, position)
            save_note(tablet)
            expect(tablet.page.locator(".row")).to_contain_text("pending, not on the drones")
        else:
            tablet.page.on("dialog", lambda dialog: dialog.accept())
            tablet.press_button("Delete")
            expect(tablet.page.locator(".draft")).to_contain_text("Pending deletion")
        tablet.load_page()
        expect(unsaved).to_have_text("1 marker pending")
        path.with_suffix(".old").write_bytes(earlier_data)
        path.with_suffix(".old").replace(path)
        wait_until(lambda expected=[text] * bool(text): list_texts(tablet) == expected)
        expect(unsaved).to_have_text("1 marker pending")
        node.confirm_writes()
        expect(unsaved).to_be_empty()
    assert tablet.read_state("state.error") is None


def test_concurrent_versions_are_shown_with_their_authors_and_resolved(node, tmp_path):
    tablet, other = node.tablet, AnnotationStore(tmp_path)
    marker = node.store.add_marker(1, 0, (4, 4, 0), "victim", "knocking")
    other.merge_writes(node.store.read_writes().values())
    node.store.update_marker(marker.id, text="two adults", author="North")
    other.update_marker(marker.id, text="a child", position=(12, 4, 0), author="South")
    node.store.merge_writes(other.read_writes().values())
    expect(tablet.page.locator("#notices")).to_contain_text("Conflicting edits of 1 marker")
    tablet.tap_position((12, 4, 0))
    text = tablet.page.locator("textarea").input_value()
    assert sorted(text.splitlines()) == ["a child", "two adults"]
    expect(tablet.page.locator(".card", has_text="North")).to_contain_text("two adults")
    tablet.page.locator(".card", has_text="South").get_by_role("button").tap()
    type_note(tablet, "two adults\na child")
    save_note(tablet)
    (resolved,) = node.store.read_markers()
    assert (resolved.text, resolved.position[0]) == ("two adults\na child", 12)
    assert not resolved.conflicts
    tablet.tap_position((12, 4, 0))
    expect(tablet.page.locator("#tool-panel")).to_contain_text(
        f"with {', '.join(resolved.coauthors)}"
    )
    assert sorted(resolved.coauthors) == ["North", "South"]


def test_warning_of_a_missed_sortie_takes_two_taps_to_dismiss(run_directory, open_page):
    AnnotationStore(
        run_directory / "nodes/tablet", None, 1, SortieSchedule(2, (0, 1))
    ).merge_writes(())
    with serve_finished_run(run_directory) as url:
        tablet = open_page(url, PHONE_PORTRAIT)
        banner = tablet.page.locator("#missing-markers-banner")
        expect(banner).to_contain_text("decisions of sorties 0, 1 may be missing")
        tablet.press_button("Dismiss…")
        assert tablet.fetch_json("status")["may_lack_markers"]
        assert banner.locator("p").evaluate("p => p.scrollHeight <= p.clientHeight + 1")
        banner.get_by_role("button", name="Accept").press("Enter")
        expect(banner).to_be_hidden()
        assert not tablet.fetch_json("status")["may_lack_markers"]


def test_priority_region_is_pending_until_it_is_saved_and_returns_after_a_wipe(open_page, tmp_path):
    def run_until(expression):
        wait_until(lambda: swarm.run_for(0.5) or tablet.read_state(f"Boolean({expression})"))

    endpoint = create_endpoint()
    with closing(MarkerSwarm(tmp_path / "run")) as swarm:
        swarm.run_for(20)
        with serve_tablet(swarm, endpoint):
            tablet = open_page(endpoint.url)
            tablet.press_button("Priority")
            for position in ((1, 1, 0), (7, 3, 0)):
                tablet.tap_position(position)
            expect(card := tablet.page.locator("#tool-panel .card")).to_contain_text("Pending")
            run_until("state.status.is_priority_region_saved")
            expect(card).not_to_contain_text("Pending")
        swarm.replace_tablet_disk()
        with serve_tablet(swarm, endpoint):
            tablet.load_page()
            run_until("state.status.priority_region?.tiles.length === 2")
            expect(card).to_contain_text("Priority on floor 0")
