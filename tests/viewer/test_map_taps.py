"""A tap on the map reaches nothing else."""

import pytest


@pytest.mark.parametrize(("width", "height"), [(844, 390), (390, 844)])
def test_tap_that_restores_the_panel_clicks_nothing_in_it(open_page, live_url, width, height):
    tablet = open_page(live_url, {"width": width, "height": height})
    tablet.press_button("Route")
    tablet.page.evaluate(
        "window.clicks = []; addEventListener('click', (e) => clicks.push(e.target.id), true)"
    )
    for position in ((1, 1, 0), (19, 1, 0), (1, 15, 0), (19, 15, 0)):
        tablet.press_button("Map")
        tablet.wait_for_state("state.isExpanded")
        tablet.press_button("Fit")
        tablet.tap_position(position)
        tablet.wait_for_state("!state.isExpanded")
    assert set(tablet.page.evaluate("clicks")) <= {"expand", "zoom-fit", "overlay"}
