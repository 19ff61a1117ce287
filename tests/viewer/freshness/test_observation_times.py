"""Each tile is as it was observed at its time, whatever scouts hold or the tablet has forgotten."""

import numpy as np
import pytest
from scipy import ndimage

from testbed.localization.flights import FULL_SENSOR
from testbed.map_safety import measure_depths
from testbed.model.late_reads import create_holed_deck
from testbed.model.rooms import DIRTY
from testbed.model.scenes import render_frames
from testbed.viewer.freshness import format_dropout, list_trusted_tiles, mark_tiles, read_status
from tilemesh.model.field.cell_sets import convert_to_mask
from tilemesh.nodes import floor_times
from tilemesh.nodes.floor_times import NO_FLOOR, StoreyTimes
from tilemesh.nodes.tile_blocks import BLOCK_COUNT, NO_SURFACE, UNKNOWN_TIME, TileBlocks
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, TILE_CELLS, TileGrid
from tilemesh.protocol.messages import ReadRequest
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.viewer.floor_plan import WALKABLE_SPACES
from tilemesh.viewer.tablet_map import TabletMap
from tilemesh.world.raycast import RayCaster

GRID = TileGrid((0, 0, 0), (1, 1, 2))
NO_TIMES = np.zeros(BLOCK_COUNT, np.uint32)


def create_cells(*layers):
    cells = np.full(TILE_CELLS, CELL_FREE, np.uint8)
    cells[..., list(layers)] = CELL_OCCUPIED
    return cells


@pytest.mark.parametrize(("block_count", "expected"), [(1, 10), (13, 10), (14, 50), (16, 50)])
def test_tile_is_observed_once_nearly_all_of_its_surface_is(block_count, expected):
    block_times, cell_times = NO_TIMES.copy(), np.full(TILE_CELLS, 10, np.uint32)
    block_times[1:block_count], cell_times[0, 0, 0] = 50, 60
    blocks = TileBlocks(GRID, (0, 3))
    assert blocks.compute_observation_times(0, create_cells(0), cell_times, block_times) == (
        expected,
    )


def test_ceiling_and_free_space_do_not_refresh_a_floor_that_gives_no_returns():
    """The floor may have fallen."""
    cell_times, block_times = np.full(TILE_CELLS, 50, np.uint32), NO_TIMES.copy()
    cell_times[..., 0], block_times[BLOCK_COUNT // 2 :] = 10, 50
    blocks = TileBlocks(GRID, (0, 3))
    assert blocks.compute_observation_times(0, create_cells(0, 5), cell_times, block_times) == (10,)


def test_floors_that_share_a_tile_have_a_time_each():
    """The slab of floor 1, at 4.1 m, is seen from below at 50 s."""
    blocks, cell_times = TileBlocks(GRID, (0, 4.1)), np.zeros(TILE_CELLS, np.uint32)
    cell_times[..., :3] = 50
    cells = create_cells(1, 2)
    assert blocks.compute_observation_times(1, cells, cell_times, NO_TIMES) == (50, UNKNOWN_TIME)
    cell_times[..., 3] = 20
    assert blocks.compute_observation_times(1, cells, cell_times, NO_TIMES) == (50, 20)
    assert blocks.compute_observation_times(1, create_cells(1), cell_times, NO_TIMES) == (
        50,
        NO_SURFACE,
    )
    point = np.array([[0.5, 0.5, 4.05]])
    keys = [int(blocks.locate_points(point, camera_z_m)[0]) for camera_z_m in (3.0, 5.5)]
    assert keys == [BLOCK_COUNT, BLOCK_COUNT + 16]
    assert [blocks.find_storey(tile, floor) for tile in (0, 1) for floor in (0, 1)] == [0, 0, 0, 1]


@pytest.mark.parametrize("seed", range(20))
def test_no_square_of_floor_is_older_than_its_reported_time(seed):
    random = np.random.default_rng(seed)
    square_times = random.choice([0, *random.integers(2, 300, 1 + seed), NO_FLOOR], (2, 64))
    storeys = [floor_times.split_square_times(200, row.astype(np.uint32)) for row in square_times]
    assert floor_times.decode_times(floor_times.encode_times(storeys)) == storeys
    for (observed_at, older_sets), row in zip(storeys, square_times, strict=True):
        reported_times = np.full(64, observed_at)
        for t, squares in older_sets:
            reported_times[convert_to_mask(squares)[:64]] = t
        assert (reported_times <= row.clip(UNKNOWN_TIME, 200)).all()


def test_floor_of_an_earlier_visit_is_the_exception_to_the_latest():
    square_times = np.array([30, 45, NO_FLOOR, *[260] * 5, *[280] * 56], np.uint32)
    assert floor_times.split_square_times(270, square_times) == StoreyTimes(
        270, ((30, 0b11), (260, 0b11111000))
    )


def test_rim_of_a_hole_and_outliers_do_not_refresh_the_floor_that_has_fallen():
    deck, cells = create_holed_deck(0.15, 1, 1, 2), 0
    positions = [(x, y, 1.3) for x in (-1, 2, 5) for y in (-1, 2, 5)]
    for frame in render_frames(deck, positions, frame_count=8, pitches=(0,), **DIRTY):
        cells |= floor_times.find_floor_cells(GRID, frame).get(0, 0)
    expected = np.ones(TILE_CELLS[:2], bool)
    expected[2:6, 2:6] = False
    np.testing.assert_array_equal(convert_to_mask(cells).reshape(TILE_CELLS)[..., 0], expected)


def test_scouts_on_the_floor_below_do_not_refresh_a_floor(start_swarm):
    swarm = start_swarm("building.floor_height_m=2.6", "duration_s=150", *FULL_SENSOR)
    swarm.run_for(45)
    for scout in map(swarm.get_node, swarm.scout_ids):
        handle_frame = scout.handle_sensor_frame
        scout.handle_sensor_frame = lambda now, frame, handle_frame=handle_frame: (
            frame.position[2] < 2.6 and handle_frame(now, frame)
        )
    swarm.run_for(90)
    lower_s, upper_s = read_status(swarm)["floor_observed_s"]
    assert 0 < upper_s <= 45 < lower_s


def test_tiles_that_cause_no_delta_are_refreshed_by_sightings(start_swarm):
    swarm = start_swarm("building.floors=1", "duration_s=140", "swarm.drones=4", *FULL_SENSOR)
    swarm.run_for(140)
    get_evidence_time = swarm.get_node(TABLET_ID)._times.get_evidence_time
    times_s = read_status(swarm)["tile_observed_s"]
    assert np.median(times_s) > 70
    assert sum(t > get_evidence_time(tile) + 10 for tile, t in enumerate(times_s)) >= 3


def test_unseen_collapse_is_later_than_every_observation(start_swarm):
    swarm = start_swarm(
        "building.width_m=20", 'faults=[{at_s = 90, kind = "collapse", floors = [1]}]'
    )
    swarm.simulator.control._is_drained = lambda now: False
    swarm.run_for(91)
    mark_tiles(swarm, 1, range(swarm.plan.grid.tile_count))
    swarm.run_for(10)
    status = read_status(swarm)
    assert all(0 < observed_s <= 40 for observed_s in status["tile_observed_s"])
    assert (status["priority_seen_tiles"], status["priority_visit_s"]) == ([], None)


def mark_pixels_seen_since(swarm, status, t):
    """Return the pixels of floor 1 whose reported time is at least `t`."""
    grid = swarm.plan.grid
    times_s = np.array(status["tile_observed_s"], float).reshape(grid.shape[::-1])[1].T
    times_s = np.kron(times_s, np.ones(TILE_CELLS[:2]))
    for item in status["older_floor"]:
        x, y, z = np.multiply(grid.get_tile_index(item["tile"]), (*TILE_CELLS[:2], 1))
        is_older = convert_to_mask(int(item["squares"], 16))[:64].reshape(TILE_CELLS[:2])
        times_s[x : x + 8, y : y + 8][is_older & (z == 1)] = item["observed_s"]
    return np.kron(times_s >= t, np.ones((2, 2), bool))


def test_floor_that_counts_as_seen_since_a_collapse_has_not_fallen(start_swarm):
    fault = 'faults=[{at_s = 50, kind = "collapse", floors = [1]}]'
    swarm = start_swarm("building.width_m=20", "duration_s=130", fault, *FULL_SENSOR)
    swarm.run_for(51)
    mark_tiles(swarm, 1, range(swarm.plan.grid.tile_count))
    tablet_map = TabletMap(swarm.mission.directory.get_node_directory("tablet"))
    centers = (np.moveaxis(np.indices(16 * np.array(swarm.plan.grid.shape[:2])), 0, -1) + 0.5) / 4
    points = np.insert(centers, 2, 3.15, axis=-1).reshape(-1, 3)
    before, after = (
        measure_depths(RayCaster(swarm.world.get_building(t)), points).reshape(centers.shape[:2])
        for t in (0, 51)
    )
    # The mapped surface overhangs each edge by a pixel.
    is_fallen = (np.abs(before) < 0.1) & ndimage.binary_erosion(after > 0.65, np.ones((3, 3)))
    assert is_fallen.sum() > 40
    for _ in range(38):
        swarm.run_for(2)
        status, snapshot = read_status(swarm), tablet_map.archive.read_snapshot()
        plan = tablet_map.get_floor_plan(snapshot, tablet_map.floors[1])
        is_drawn = is_fallen & np.isin(plan.spaces, WALKABLE_SPACES) & (abs(plan.elevation_m) < 0.3)
        is_seen = mark_pixels_seen_since(swarm, status, 51)
        assert not (is_drawn & is_seen).any()
    assert is_seen.mean() > 0.8


def test_tile_is_not_observed_while_its_evidence_is_unsaved(start_swarm):
    """Scouts fly on and see new surface, but can neither compare nor write it."""
    swarm = start_swarm("building.width_m=40", "duration_s=60")
    swarm.run_for(25)
    swarm.accept_delivery = lambda envelope: not isinstance(envelope.message, ReadRequest)
    mark_tiles(swarm, 0, range(swarm.plan.grid.tile_count))
    swarm.run_for(25)
    times_s = read_status(swarm)["tile_observed_s"]
    unsaved = [
        (tile, pending.first_seen_s)
        for scout in map(swarm.get_node, swarm.scout_ids)
        for tile, pending in scout._evidence.pending.items()
        if pending.novelty_m2 > 8
    ]
    assert len(unsaved) > 5
    assert all((times_s[tile] or 0) <= max(seen_s, 27) for tile, seen_s in unsaved)


@pytest.mark.parametrize("wipes_disk", [False, True])
def test_restart_refreshes_no_tile_and_keeps_the_silent_scout_listed(start_swarm, wipes_disk):
    swarm = start_swarm("building.floors=1", "building.width_m=48", format_dropout(1))
    swarm.run_for(65)  # The sensors have stopped.
    before = read_status(swarm)
    (silent_name,) = (drone["name"] for drone in before["drones"] if not drone["is_recent"])
    swarm.restart_node(TABLET_ID, wipes_disk=wipes_disk)
    for _ in range(6):
        swarm.run_for(4)
        status = read_status(swarm)
        assert max(filter(None, status["tile_observed_s"]), default=0) <= 40
        assert (status["can_save"], status["cut_off_floors"]) == (True, [])
        names = [drone["name"] for drone in status["drones"] if not drone["is_recent"]]
        assert silent_name in names + status["unheard_drones"]
    assert names + status["unheard_drones"] == [silent_name]
    # A small gain that arrives meanwhile can add surface that was seen earlier than the rest.
    is_same = np.equal(status["tile_versions"], before["tile_versions"])
    times_s = zip(status["tile_observed_s"], before["tile_observed_s"], is_same, strict=True)
    assert all(t >= (earlier_s if same else 2) for t, earlier_s, same in times_s if earlier_s)
    assert is_same.mean() > 0.8


def test_destroyed_scout_leaves_no_tile_stale(start_swarm):
    fault = '{at_s = 35, kind = "destroy", target = "scouts", count = 1}'
    building = "building.floors=1", "building.width_m=40"
    swarm = start_swarm(*building, "duration_s=45", f"faults=[{fault}]")
    swarm.simulator.control._is_drained = lambda now: False
    swarm.run_for(80)
    assert len(list_trusted_tiles(swarm)) == swarm.plan.grid.tile_count


def test_task_of_a_scout_without_frames_passes_to_one_that_observes(start_swarm):
    swarm = start_swarm(
        *FULL_SENSOR,
        "swarm.navigation=explore",
        "swarm.drones=5",
        "building.floors=1",
        "building.width_m=28",
        "duration_s=300",
    )
    swarm.run_for(20)
    scout, other_scout = map(swarm.get_node, swarm.scout_ids)
    scout.handle_sensor_frame = lambda now, frame: None
    swarm.run_for(20)
    position = scout._context.platform.get_position()
    distances_m = np.linalg.norm(swarm.plan.grid.compute_tile_centers() - position, axis=1)

    def measure_distance():
        return np.linalg.norm(np.subtract(other_scout._context.platform.get_position(), position))

    swarm.wait_until(lambda: measure_distance() > 12)
    deadline_s, arrival_s = swarm.now + 70, None
    mark_tiles(swarm, 0, [int(distances_m.argmin())])
    while swarm.now < deadline_s and not read_status(swarm)["priority_seen_tiles"]:
        swarm.run_for(3)
        if arrival_s is None and measure_distance() < 3:
            arrival_s = swarm.now
    assert arrival_s is not None
    assert swarm.now < min(deadline_s, arrival_s + 20)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="85% of the surface dates a tile")
def test_time_of_a_tile_holds_for_a_wall_that_was_not_seen_again():
    cells, cell_times = create_cells(0, 5), np.full(TILE_CELLS, 50, np.uint32)
    cells[0, :2], cell_times[:2, :2, 3:] = CELL_OCCUPIED, 10
    blocks = TileBlocks(GRID, (0, 3))
    assert blocks.compute_observation_times(0, cells, cell_times, NO_TIMES) == (10,)
