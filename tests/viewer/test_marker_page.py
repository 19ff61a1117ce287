"""Nothing that the operator enters on the page is lost."""

import pytest
from playwright.sync_api import expect

from testbed.browser import wait_until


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
