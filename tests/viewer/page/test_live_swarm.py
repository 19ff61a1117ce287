"""The page in Chromium against a running swarm."""

import itertools
import zipfile

import numpy as np
import pytest
from playwright.sync_api import expect

from testbed.browser import wait_until
from testbed.viewer.swarm import SteppedSwarm, build_small_world
from tilemesh.viewer.floor_plan import LEGEND, UNVERIFIED_LEGEND, WALKABLE_SPACES, Space

FAULTS = """
[[faults]]
at_s = 110
kind = "partition"
floors = [1]
duration_s = 60
[[faults]]
at_s = 210
kind = "crash"
target = "tablet"
duration_s = 5
[[faults]]
at_s = 230
kind = "rollback"
target = "tablet"
rollback_s = 205
duration_s = 5
"""
NOTE = '<img src=x onerror="document.title=1"> 助けて\nنجدة'


@pytest.fixture
def swarm(browser, tmp_path):
    swarm = SteppedSwarm(build_small_world(tmp_path, 400, FAULTS), tmp_path / "run")
    yield swarm
    swarm.stop()


def advance_page(swarm, tablet, t):
    """Fly to `t`, and wait until the page shows the floor plan of that time."""
    swarm.advance_to(t)
    tablet.wait_for_state(
        f"state.isConnected && state.status.t === {t} && state.plan.versions.every("
        "(version, index) => version === state.status.tile_versions[state.plan.tiles[index]])"
    )


def find_position(tablet, space, radius=1):
    """Return the position, nearest to the middle, of a square of `space` in the plan shown."""
    spaces = np.reshape(tablet.read_state("[...state.plan.spaces]"), (64, 80)).T
    windows = np.lib.stride_tricks.sliding_window_view(spaces == space, (2 * radius + 1,) * 2)
    pixels = np.argwhere(windows.all(axis=(2, 3))) + radius
    x, y = (pixels[np.abs(pixels - (40, 32)).sum(axis=1).argmin()] + 0.5) / 4
    return x, y, 3 * tablet.read_state("state.floor") + 0.15


def read_color(tablet, position):
    x, y = tablet.get_screen_point(position)
    return "#{:02x}{:02x}{:02x}".format(*tablet.capture_map()[int(y), int(x)])


def capture_scene(tablet):
    tablet.wait_for_state("state.pendingSurfaceCount === 0")
    box = {name: int(value) for name, value in tablet.page.locator("#stage").bounding_box().items()}
    return tablet.capture_map()[box["y"] :, box["x"] :][2 : box["height"], : box["width"] - 80]


def count_surface_pixels(tablet):
    """Count the pixels of the 3D view that are brighter than its background and its hatching."""
    return int((capture_scene(tablet).min(axis=2) > 110).sum())


def count_purple_pixels(tablet):
    red, green, blue = capture_scene(tablet).T
    return int((np.minimum(red, blue) > green + 30).sum())


def test_map_is_unknown_before_the_first_report(tablet):
    expect(tablet.page.locator("#notices")).to_have_text(
        "Waiting for a first report from floors 0\N{EN DASH}1."
    )
    expect(tablet.page.locator("#connection")).to_have_text("Live")
    x, y = map(int, tablet.get_screen_point((10, 8, 0)))
    patch = tablet.capture_map()[y - 50 : y + 50, x - 50 : x + 50]
    assert patch.max() < 170, "unknown space must be much darker than free space"
    assert np.ptp(patch[..., 0]) > 20, "unknown space must be hatched"


def test_3d_view_grows_tile_by_tile_and_cuts_away(swarm, tablet):
    tablet.press_button("3D")
    empty_count = count_surface_pixels(tablet)
    advance_page(swarm, tablet, 40)
    wait_until(lambda: count_surface_pixels(tablet) > empty_count + 30_000)

    requested_tiles = []
    tablet.page.on("request", lambda request: requested_tiles.append(request.url.count("tile=")))
    advance_page(swarm, tablet, 45)
    wait_until(lambda: count_surface_pixels(tablet) and sum(requested_tiles))
    assert max(requested_tiles) < 20, "only changed tiles are fetched again"

    tablet.select_floor(1)
    wait_until(lambda: count_surface_pixels(tablet) > 20_000)
    isolated_count = count_surface_pixels(tablet)
    tablet.press_button("With floors below")
    wait_until(lambda: count_surface_pixels(tablet) > isolated_count + 1000)
    tablet.page.get_by_label("Cut from the side").fill("12")
    wait_until(lambda: count_surface_pixels(tablet) < isolated_count * 0.8)


def test_3d_view_picks_the_surface_and_follows_a_drag(swarm, tablet):
    advance_page(swarm, tablet, 50)
    position = find_position(tablet, Space.FREE, radius=4)
    tablet.press_button("3D")
    tablet.page.get_by_label("Cut from above").fill("0.5")
    wait_until(lambda: count_surface_pixels(tablet) > 30_000)
    before = tablet.get_screen_point(position)
    tablet.drag_touch_points([(500, 300)], [(600, 400)])
    assert tablet.get_screen_point(position) != before
    assert tablet.read_state("state.selection") is None
    tablet.tap_position(position)
    assert tablet.read_state("state.selection.position") == pytest.approx(position, abs=0.3)


def test_3d_view_zooms_on_the_fingers_and_fits_every_floor_shown(swarm, tablet):
    advance_page(swarm, tablet, 50)
    tablet.select_floor(1)
    tablet.press_button("3D")
    x, y = tablet.get_screen_point((4, 4, 3))
    tablet.drag_touch_points([(x - 30, y), (x + 30, y)], [(x - 70, y), (x + 70, y)])
    assert tablet.get_screen_point((4, 4, 3)) == pytest.approx((x, y), abs=25)

    tablet.page.set_viewport_size({"width": 1280, "height": 560})
    tablet.press_button("With floors below")
    tablet.press_button("Fit")
    box = tablet.page.locator("#stage").bounding_box()
    corners = itertools.product((0, 20), (0, 16), (0, 4.8))
    heights = [(tablet.get_screen_point(p)[1] - box["y"]) / box["height"] for p in corners]
    assert 0 < min(heights) < 0.3
    assert 0.7 < max(heights) < 1


def test_drones_and_relays_are_drawn_at_their_reported_positions(swarm, tablet):
    advance_page(swarm, tablet, 55)
    drones = [drone for drone in tablet.fetch_json("status")["drones"] if drone["floor"] == 0]
    assert {drone["is_relay"] for drone in drones} == {True, False}
    for view in ("Plan", "3D"):
        tablet.press_button(view)
        for drone in drones:
            tablet.wait_for_state(
                "document.getElementById('overlay').getContext('2d')"
                f".getImageData(...view.projectPoint({drone['position']}), 1, 1).data[3] === 255"
            )


def test_priority_region_reaches_the_radio(swarm, tablet):
    advance_page(swarm, tablet, 55)
    tablet.press_button("Priority")
    tablet.tap_position((9, 5, 0))
    tablet.tap_position((15, 1, 0))
    wait_until(lambda: swarm.priority_requests == [[2, 3, 7, 8]])
    advance_page(swarm, tablet, 75)
    expect(tablet.page.locator("#tool-panel")).to_contain_text("At finest detail4 of 4")
    tablet.press_button("Clear priority")
    wait_until(lambda: swarm.priority_requests == [[]])


def test_floor_plan_shows_each_space_and_headroom(swarm, tablet):
    advance_page(swarm, tablet, 100)
    tablet.select_floor(1)
    for space in (Space.BLOCKED, Space.HOLE, Space.FREE):
        label, color = UNVERIFIED_LEGEND if space == Space.FREE else LEGEND[space]
        position = find_position(tablet, space, radius=0 if space == Space.BLOCKED else 1)
        tablet.tap_position(position)
        expect(tablet.page.locator("#tool-panel h2").first).to_have_text(label)
        assert read_color(tablet, position) == color
    expect(tablet.page.locator("#tool-panel")).to_contain_text("HeadroomAt least 2.")

    tablet.select_floor(0)
    low_position = find_position(tablet, Space.LOW)
    tablet.press_button("Headroom")
    tinted_colors = "#c9982a", "#c15e0d"  # The two low bands, on unverified floor.
    wait_until(lambda: read_color(tablet, low_position) in tinted_colors)


def test_3d_view_shows_the_floor_below_through_a_hole(swarm, tablet):
    advance_page(swarm, tablet, 100)
    tablet.select_floor(1)
    position = find_position(tablet, Space.HOLE, radius=4)
    tablet.press_button("3D")
    tablet.press_button("With floors below")
    tablet.drag_touch_points([(500, 200)], [(500, 500)])
    wait_until(lambda: count_surface_pixels(tablet) > 20_000)
    x, y = map(int, tablet.get_screen_point(position))
    patch = tablet.capture_map()[y - 6 : y + 6, x - 6 : x + 6]
    assert 0 < (patch == (0xE0, 0x20, 0x2E)).all(axis=2).mean() < 0.3
    picked = tablet.read_state(f"view.pickPoint(view.projectPoint({list(map(float, position))}))")
    assert picked["floor"] == 0


def test_pinch_zooms_and_two_taps_measure(swarm, tablet):
    advance_page(swarm, tablet, 100)

    def measure_pixels_per_metre():
        return tablet.get_screen_point((1, 0, 0))[0] - tablet.get_screen_point((0, 0, 0))[0]

    before = measure_pixels_per_metre()
    tablet.drag_touch_points([(450, 400), (650, 400)], [(400, 400), (700, 400)])
    assert measure_pixels_per_metre() == pytest.approx(1.5 * before, rel=0.01)
    tablet.press_button("Measure")
    tablet.tap_position((9, 3, 0))
    tablet.tap_position((12, 7, 0))
    expect(tablet.page.locator("#tool-panel")).to_contain_text("Horizontal5.0 m")


def test_route_or_the_reason_why_there_is_none(swarm, tablet):
    advance_page(swarm, tablet, 100)
    panel = tablet.page.locator("#tool-panel")
    tablet.press_button("Route")
    target = find_position(tablet, Space.FREE, radius=4)
    tablet.tap_position(target)
    expect(panel).to_contain_text("Tightest spot")
    points = tablet.read_state("state.route.points")
    assert points[0][:2] == pytest.approx(swarm.world.building.entrance[:2], abs=3)
    assert points[-1] == pytest.approx(target, abs=0.5)

    tablet.select_floor(1)
    tablet.tap_position(find_position(tablet, Space.HOLE, radius=2))
    expect(panel).to_contain_text("no floor to stand on")
    tablet.press_button("Drone")
    expect(panel).to_contain_text("Viafloors 0")
    tablet.press_button("Move start")
    tablet.tap_position(find_position(tablet, Space.FREE, radius=2))
    expect(panel).to_contain_text("Viafloor 1")
    with tablet.page.expect_request(lambda request: "width_m=2" in request.url):
        tablet.press_button("2.0 m", group="Width needed")


def test_page_downloads_every_export(swarm, tablet):
    advance_page(swarm, tablet, 100)
    tablet.press_button("Export")
    signatures = {"PDF": b"%PDF", "PLY": b"ply\n", "GLB": b"glTF", "LAS": b"LASF", "ROS": b"PK\3\4"}
    for name, signature in signatures.items():
        with tablet.page.expect_download() as download:
            tablet.page.get_by_role("button", name=name).last.tap()
        assert download.value.path().read_bytes()[:4] == signature
    assert download.value.suggested_filename == "map-100s.zip"
    with zipfile.ZipFile(download.value.path()) as archive:
        assert len(archive.namelist()) == 4


def test_partition_is_announced_and_clears(swarm, tablet):
    advance_page(swarm, tablet, 108)
    notices, panel = tablet.page.locator("#notices"), tablet.page.locator("#tool-panel")
    expect(notices).to_be_empty()
    expect(tablet.page.locator("#floor-1")).to_contain_text("Has route")
    advance_page(swarm, tablet, 165)
    expect(notices).to_contain_text("Cut off: floor")
    expect(tablet.page.locator("#floor-1")).to_contain_text("CUT OFF")

    status = tablet.fetch_json("status")
    tile = status["cut_off_tiles"][-1]
    tablet.select_floor(tile // 20)
    tablet.press_button("3D")
    wait_until(lambda: count_purple_pixels(tablet) > 3000)
    tablet.press_button("Trust")
    tablet.tap_position((tile % 5 * 4 + 2, tile % 20 // 5 * 4 + 2, 0))
    for text in (
        f"Tile {tile}: stale",
        f"Version{status['tile_versions'][tile]}",
        "ago",
        "Evidence",
    ):
        expect(panel).to_contain_text(text)
    advance_page(swarm, tablet, 205)
    expect(notices).to_be_empty()
    expect(panel).not_to_contain_text("cut off")


def test_marker_and_priority_survive_a_crash_of_the_tablet(swarm, tablet):
    advance_page(swarm, tablet, 208)
    page = tablet.page
    tablet.press_button("Priority")
    tablet.tap_position((1, 1, 0))
    tablet.tap_position((3, 3, 0))
    wait_until(lambda: swarm.priority_requests[-1] == [0])
    tablet.press_button("Markers")
    tablet.tap_position((12, 6, 0))
    page.get_by_label("Note").fill(NOTE)
    tablet.press_button("Save")
    expect(page.locator(".row span")).to_have_text(NOTE)

    swarm.advance_to(212)
    expect(page.locator("#connection")).to_have_text("No connection")
    tablet.tap_position((6, 8, 0))
    page.get_by_label("Note").fill("written while offline")
    tablet.press_button("Save")
    expect(page.locator("#notices")).to_contain_text("The marker was not saved")

    advance_page(swarm, tablet, 220)
    wait_until(lambda: swarm.priority_requests[1:] == [[0]])
    tablet.press_button("Save")
    expect(page.locator(".row")).to_have_count(2)
    tablet.load_page()
    tablet.press_button("Markers")
    expect(page.locator(".row span")).to_have_text(["written while offline", NOTE])
    assert (page.title(), page.locator("img").count()) == ("Tilemesh", 0)

    tablet.press_button("Inspect")
    tablet.tap_position((12, 6, 0))
    expect(page.locator(".note")).to_have_text(NOTE)

    tablet.press_button("Markers")
    page.on("dialog", lambda dialog: dialog.accept())
    page.locator(".row").first.tap()
    tablet.press_button("Delete")
    expect(page.locator(".row")).to_have_count(1)


def test_no_version_goes_back_after_a_rollback_of_the_tablet(swarm, tablet):
    advance_page(swarm, tablet, 229)
    earlier_versions = tablet.read_state("state.status.tile_versions")
    swarm.advance_to(231)  # Until the rollback at 230 s, the page may still get newer views.
    tablet.wait_for_state("!state.isConnected")
    seen_versions = np.array(tablet.read_state("state.status.tile_versions"))
    seen_spaces = np.array(tablet.read_state("[...state.plan.spaces]"))
    # The page hides the floor of a tile whose lost version it has heard of, but never drawn.
    tiles, versions = map(np.array, tablet.read_state("[state.plan.tiles, state.plan.versions]"))
    is_missed = np.isin(np.arange(20), tiles[versions < seen_versions[tiles]] % 20)
    is_missed = is_missed.reshape(4, 5).repeat(16, 0).repeat(16, 1).ravel()
    seen_spaces[is_missed & np.isin(seen_spaces, WALKABLE_SPACES)] = Space.UNKNOWN
    assert (seen_versions >= earlier_versions).all()
    swarm.advance_to(235)
    expect(tablet.page.locator("#notices")).to_contain_text("restarted with older data")
    assert tablet.context.request.get(f"{tablet.url}api/status").status == 503
    stored_versions = np.array(tablet.fetch_json("status?accepts_rollback=true")["tile_versions"])
    assert 0 < stored_versions[2] < seen_versions[2]
    tablet.wait_for_state("state.plan.t === 235")
    assert (tablet.read_state("state.status.tile_versions") >= seen_versions).all()
    assert tablet.read_state("[...state.plan.spaces]") == seen_spaces.tolist()

    tablet.load_page()
    tablet.tap_position((10, 2, 0))
    expect(tablet.page.locator("#tool-panel h2").first).to_have_text("Unknown")
    expect(tablet.page.locator("#tool-panel")).to_contain_text("Tile 2: unavailable")

    swarm.advance_to(290)
    tablet.wait_for_state("state.status.t === 290 && state.rolledBackTileCount === 0")
    assert (tablet.fetch_json("status")["tile_versions"] >= seen_versions).all()
    expect(tablet.page.locator("#tool-panel h2").first).to_have_text(UNVERIFIED_LEGEND[0])
