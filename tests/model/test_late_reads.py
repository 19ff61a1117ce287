"""What a scout saw through is retracted, however many frames pass until it reads the tile."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from testbed.model.decks import BLANK, DECK, fit_delta, observe, write_store
from testbed.model.late_reads import (
    DISTANT_FRAME,
    create_holed_deck,
    measure_deck_area,
    observe_from_circle,
)
from testbed.model.rooms import (
    DIRTY,
    MODEL,
    create_box,
    each_sensor,
    get_cells,
    measure_area,
)
from testbed.model.scenes import GRID, create_floor, render_frames
from tilemesh.model.codec.sections import Section, join_sections, split_sections
from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.layout import CELL_COUNT, CELL_POSITIONS, FIRST_LEVEL_KEY, PATCH_COUNT
from tilemesh.model.sampling.recent_frames import MAX_FRAME_COUNT
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.model.verification import layer
from tilemesh.protocol.geometry import CELL_FREE
from tilemesh.protocol.messages import Quality


@each_sensor
@pytest.mark.parametrize("camera_height_m", [1.3, -1.5])
@pytest.mark.parametrize("z", [0.1, 1.15, 1.5, 3.0])
def test_fallen_deck_is_retracted_after_its_frames_expire(sensor, camera_height_m, z):
    state = write_store(observe_from_circle([create_floor(z)], 10, z + 1.3, **sensor), BLANK)
    assert measure_deck_area(state, z) > 15
    state = write_store(
        observe_from_circle([create_floor(-9)], 100, z + camera_height_m, **sensor), state
    )
    assert measure_deck_area(state, z) == 0
    assert np.mean(get_cells(state)[:, :, int(2 * z - 0.11)] == CELL_FREE) > 0.9


@each_sensor
@pytest.mark.parametrize("seed", range(6))
def test_new_hole_is_opened_after_its_frames_expire(sensor, seed):
    z, x, y, size_m = np.random.default_rng(seed).uniform((0.6, 1, 1, 0.75), (1.6, 1.5, 1.5, 2))
    state = write_store(observe_from_circle([create_floor(z)], 10, z + 1.3, **sensor), BLANK)
    scene, area_m2 = create_holed_deck(z, x, y, size_m), measure_deck_area(state, z)
    state = write_store(observe_from_circle(scene, 100, z + 1.3, **sensor), state)
    low, high = (x + 0.25, y + 0.25, z - 0.1), (x + size_m - 0.25, y + size_m - 0.25, z + 0.1)
    assert measure_area(state, low, high) < 0.01
    assert measure_deck_area(state, z) > area_m2 - (size_m + 0.4) ** 2


@each_sensor
@pytest.mark.parametrize("slope", [0, 0.15, 0.3, 0.6])
@pytest.mark.parametrize("camera_z", [-0.8, 1.0, 1.7, 2.8])
def test_expired_frames_keep_a_standing_sheet(sensor, slope, camera_z):
    scene = [create_floor(0.4, slope=slope)]
    state = write_store(observe(scene, 10, [(1, 2, 3), (3, 2, 4)], **sensor), BLANK)
    base, payload = fit_delta(observe_from_circle(scene, 100, camera_z, **sensor), state)
    remaining_base = MODEL.decode_delta(payload, base).remaining_base if payload else base
    min_share = 0.95 if slope > 0.5 else 1  # One camera is in the plane of the steepest sheet.
    assert remaining_base.evidence >= min_share * base.evidence > 10


def test_air_crossed_before_a_collapse_does_not_retract_the_fallen_slab():
    """One scout saw the air under the deck, and later only the hole."""
    deck, slab = [create_floor(2.65)], [create_floor(0.65)]
    state = write_store(observe_from_circle(deck, 10, 3.9), BLANK)
    state = write_store(observe(slab, 70, [(x, 2, 1.8) for x in (1, 3)], pitches=(-0.9,)), state)
    slab_m2 = measure_deck_area(state, 0.65)
    assert min(slab_m2, measure_deck_area(state, 2.65)) > 12
    store = observe_from_circle(deck, 40, 1.8)
    for frame in render_frames(slab, [(x, y, 1.5) for x in (0, 4) for y in (0, 4)], pitches=(0.7,)):
        store.add_frame(frame, time_s=100)
    state = write_store(store, state)
    assert measure_deck_area(state, 2.65) == 0
    assert measure_deck_area(state, 0.65) >= slab_m2


@each_sensor
@pytest.mark.parametrize("camera_height_m", [1.3, -1.5])
@pytest.mark.parametrize("seed", range(4))
def test_late_evidence_leaves_a_small_hole_in_an_unmapped_deck_open(sensor, camera_height_m, seed):
    z, x, y, size_m = np.random.default_rng(seed).uniform((0.6, 1, 1, 0.5), (1.6, 1.5, 1.5, 1))
    deck, box = [create_floor(z), create_floor(z - 0.3)], ((x, y, 0), (x + size_m, y + size_m, 3))
    store = observe_from_circle(create_holed_deck(z, x, y, size_m), 100, z + 1.3, **sensor)
    state = write_store(store, BLANK)
    older_m2, newer_m2 = (
        measure_area(write_store(store, state), *box) - measure_area(state, *box)
        for store in (
            observe_from_circle(deck, t, z + camera_height_m, **sensor) for t in (80, 120)
        )
    )
    assert older_m2 < 0.2 * size_m**2
    assert newer_m2 > 0.35 * size_m**2


def test_new_hole_of_half_a_metre_is_opened_after_its_frames_expire():
    for seed in range(12):
        z, x, y = np.random.default_rng(seed).uniform((0.6, 1, 1), (1.6, 1.5, 1.5))
        state = write_store(observe_from_circle([create_floor(z)], 10, z + 1.3), BLANK)
        store = observe_from_circle(create_holed_deck(z, x, y, 0.5), 100, z + 1.3)
        store.record_view(0, MODEL.build_view(state, Quality.GEOMETRY))
        assert len(store.take_samples(0).retracted_patches) >= 2


def test_fallen_deck_is_retracted_on_a_blank_base():
    state, store = write_store(observe(DECK, 10), BLANK), observe([create_floor(-9)], 100)
    base = MODEL.build_view(state, Quality.EVIDENCE)
    store.record_view(0, base)
    assert len(store.take_samples(0).retracted_patches) > 0


def test_concurrent_deltas_leave_a_small_hole_open():
    state = BLANK
    for scene, time_s in (create_holed_deck(1.15, 1.3, 1.3, 0.9), 100), (DECK, 80):
        state = MODEL.merge_delta(
            state, *fit_delta(observe_from_circle(scene, time_s, 2.45), BLANK)
        )
    assert measure_area(state, (1.55, 1.55, 1), (1.95, 1.95, 1.3)) == 0


def test_refused_late_retraction_is_fitted_again():
    state = write_store(observe(DECK, 10), BLANK)
    store = observe_from_circle([create_floor(-9)], 100, 2.5)
    store.record_view(0, MODEL.build_view(state, Quality.GEOMETRY))
    store.restore_samples(0, store.take_samples(0))
    assert measure_deck_area(write_store(store, state), 1.15) == 0


def test_one_expired_frame_retracts_nothing():
    state, store = write_store(observe(DECK, 10), BLANK), SampleStore(GRID)
    frames = render_frames([create_floor(-9)], [(2, 2, 2.5)], frame_count=1, pitches=(-1.5,))
    for frame in frames + [DISTANT_FRAME] * MAX_FRAME_COUNT:
        store.add_frame(frame, time_s=100)
    assert measure_deck_area(write_store(store, state), 1.15) > 15.5


@pytest.mark.parametrize("values", [[], [5], [2**63] * 64, [1] * 65, "text"])
def test_damaged_retraction_times_are_refused(values):
    state = write_store(observe(DECK, 10), BLANK)
    base, payload = fit_delta(observe_from_circle([create_floor(-9)], 100, 2.5), state)
    sections = split_sections(payload, Section)
    sections[Section.RETRACTION_TIMES] = msgspec.msgpack.encode(values)
    with pytest.raises(MalformedDataError):
        MODEL.merge_delta(state, base, join_sections(sections))


def test_three_flat_frames_retract_a_fallen_deck():
    state, store = write_store(observe(DECK, 10), BLANK), SampleStore(GRID)
    for seed in range(3):
        frames = render_frames(
            [create_floor(-9)], [(-1, 2, 1.5)], seed, frame_count=32, pitches=(0,)
        )
        store.add_frame(max(frames, key=lambda frame: frame.rotation[0, 2]), time_s=100)
    assert measure_area(write_store(store, state), (0.5, 1, 1), (3.5, 3, 1.3)) == 0


@each_sensor
@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("seed", range(4))
def test_newer_of_two_concurrent_deltas_decides_on_a_small_hole(sensor, order, seed):
    z, x, y, size_m = np.random.default_rng(seed).uniform((0.6, 1, 1, 0.5), (1.6, 1.5, 1.5, 1.2))
    deck, box = [create_floor(z)], ((x, y, z - 0.1), (x + size_m, y + size_m, z + 0.1))
    scenes = {100: create_holed_deck(z, x, y, size_m), 80: deck, 130: deck}
    hole, older, newer = (
        fit_delta(observe_from_circle(scene, t, z + 1.3, **sensor), BLANK)
        for t, scene in scenes.items()
    )
    hole_state = MODEL.merge_delta(BLANK, *hole)
    for other in (older, newer):
        first, second = (hole, other)[::order]
        state = MODEL.merge_delta(MODEL.merge_delta(BLANK, *first), *second)
        share = (measure_area(state, *box) - measure_area(hole_state, *box)) / size_m**2
        assert share < 0.2 if other is older else share > 0.35
        assert measure_deck_area(state, z) > measure_deck_area(hole_state, z) - 0.1


@each_sensor
@pytest.mark.parametrize("slope", [0, 0.15, 0.6])
@pytest.mark.parametrize("camera_z", [-0.8, 0.75, 1.7, 2.8])
def test_blank_base_keeps_a_standing_sheet(sensor, slope, camera_z):
    scene = [create_floor(0.4, slope=slope)]
    state = write_store(observe(scene, 10, [(1, 2, 3), (3, 2, 4)], **sensor), BLANK)
    store = SampleStore(GRID)
    store.record_view(0, MODEL.build_view(state, Quality.EVIDENCE))
    observe_from_circle(scene, 100, camera_z, store, **sensor)
    assert len(store.take_samples(0).retracted_patches) == 0


@each_sensor
@pytest.mark.parametrize("seed", range(4))
def test_flat_frames_keep_the_slab_beyond_a_fallen_one(sensor, seed):
    edge_x, height_m = np.random.default_rng(seed).uniform((1.5, 0.3), (2.5, 0.6))
    state, store = write_store(observe(DECK, 10), BLANK), SampleStore(GRID)
    box = (edge_x + 0.3, 0, 1), (4, 4, 1.3)
    scene, position = create_box((edge_x, 9), (-4, 8), (0.85, 1.15)), (-1, 2, 1.15 + height_m)
    for index in range(3):
        frames = render_frames(scene, [position], index, frame_count=32, pitches=(0,), **sensor)
        store.add_frame(max(frames, key=lambda frame: frame.rotation[0, 2]), time_s=100)
    merged = write_store(store, state)
    assert measure_area(merged, *box) > 0.95 * measure_area(state, *box)
    assert measure_area(merged, (0.5, 1, 1), (edge_x - 0.6, 3, 1.3)) == 0


def test_new_hole_around_a_single_patch_is_opened_after_its_frames_expire():
    z, x, y = np.random.default_rng(114).uniform((0.6, 1, 1), (1.6, 1.9, 1.9))
    state = write_store(observe_from_circle([create_floor(z)], 80, z + 1.3), BLANK)
    store = observe_from_circle(create_holed_deck(z, x, y, 0.5), 100, z + 1.3)
    store.record_view(0, MODEL.build_view(state, Quality.GEOMETRY))
    assert len(store.take_samples(0).retracted_patches) > 0


def test_frames_from_just_above_a_fallen_deck_retract_it():
    state, store = write_store(observe(DECK, 10), BLANK), SampleStore(GRID)
    for frame in render_frames([create_floor(-9)], [(-2, 2, 1.3)], frame_count=32, pitches=(0,)):
        store.add_frame(frame, time_s=100)
    assert measure_area(write_store(store, state), (0.5, 1, 1), (3, 3, 1.3)) == 0


def measure_kept_share(mapped_scene, scene, height_m, **sensor):
    """Return the share of the tile's middle that stays after frames from `height_m` over 1.15 m."""
    state, store = write_store(observe(mapped_scene, 10), BLANK), SampleStore(GRID)
    position, box = (-1.5, 1, 1.15 + height_m), ((0.5, 1, 0), (3, 3, 3))
    for frame in render_frames(scene, [position], frame_count=32, pitches=(0,), **sensor):
        store.add_frame(frame, time_s=100)
    return measure_area(write_store(store, state), *box) / measure_area(state, *box)


def measure_verified_fraction(state):
    """Return the verified fraction of the floor in the tile's middle."""
    values = layer.unpack_values(MODEL.build_view(state, Quality.GEOMETRY).verification)
    return layer.mark_verified(values)[2:12, 4:12].any(axis=2).mean()


def view_verified_deck(mapped_scene, scene, z, position, is_read_late=True, seed=0, **sensor):
    """Return the state of a verified deck at `z` after level frames of `scene` from `position`."""
    state, store = write_store(observe(mapped_scene, 10), BLANK), SampleStore(GRID)
    values = np.zeros(layer.SHAPE, np.uint8)
    values[:, :, int(2 * z - layer.LAYER_BIAS_CELLS)] = layer.Verdict.FLAT
    payload = MODEL.encode_verdicts(layer.Verdicts(values, 20, 20))
    state = MODEL.merge_delta(state, MODEL.build_view(state, Quality.GEOMETRY), payload)
    assert measure_verified_fraction(state) == 1
    if not is_read_late:
        store.record_view(0, MODEL.build_view(state, Quality.GEOMETRY))
    for frame in render_frames(scene, [position], seed, frame_count=32, pitches=(0,), **sensor):
        store.add_frame(frame, time_s=100)
    return write_store(store, state)


@each_sensor
@pytest.mark.parametrize("height_m", [0.05, 0.15, 0.2, 0.3])
def test_fallen_deck_that_is_seen_edge_on_is_no_longer_verified(sensor, height_m):
    position = -1.5, 1, 1.15 + height_m
    state = view_verified_deck(DECK, [create_floor(-9)], 1.15, position, **sensor)
    assert measure_verified_fraction(state) == 0


@pytest.mark.parametrize("has_fallen", [True, False])
@pytest.mark.parametrize("seed", range(8))
def test_edge_on_frames_unverify_only_a_fallen_slab(seed, has_fallen):
    z, y, height_m = np.random.default_rng(seed).uniform((0.6, 1, 0), (1.6, 3, 0.4))
    slab = create_box((-0.2, 9), (-4, 8), (z - 0.3, z))
    scene, position = [create_floor(-9)] if has_fallen else slab, (-1.2, y, z + height_m)
    state = view_verified_deck(slab, scene, z, position, seed % 2 == 0, seed, **DIRTY)
    assert measure_verified_fraction(state) == (not has_fallen)


def test_slab_that_falls_on_verified_floor_unverifies_it():
    slab = create_box((0.3, 3.2), (0.8, 3.2), (1.15, 1.3))
    state = view_verified_deck(DECK, DECK + slab, 1.15, (-0.5, 2, 2.4))
    assert measure_verified_fraction(state) < 0.1


def test_edge_on_frames_of_unverified_floor_cause_no_delta():
    state, store = write_store(observe(DECK, 10), BLANK), SampleStore(GRID)
    for frame in render_frames([create_floor(-9)], [(-1.5, 1, 1.2)], frame_count=32, pitches=(0,)):
        store.add_frame(frame, time_s=100)
    _, payload = fit_delta(store, state)
    assert Section.DOUBTED_CELLS not in split_sections(payload, Section)
    assert not store.is_contradicted(0)


@each_sensor
@pytest.mark.parametrize("height_m", [0.2, 0.3, 0.5, 0.8])
def test_height_from_which_a_fallen_deck_is_retracted(sensor, height_m):
    assert measure_kept_share(DECK, [create_floor(-9)], height_m, **sensor) < 0.05


@each_sensor
@pytest.mark.parametrize("height_m", [-0.15, 0, 0.15])
@pytest.mark.parametrize(
    "sheet",
    [create_floor(1.15), create_floor(1.15, (1, 2.2)), create_floor(1.2, slope=-0.06)],
    ids=["deck", "shelf", "slope"],
)
def test_flat_frames_keep_a_standing_sheet(sensor, height_m, sheet):
    assert measure_kept_share([sheet], [sheet], height_m, **sensor) > 0.9


@pytest.mark.parametrize("seed", range(3))
def test_unseen_floor_beside_a_small_hole_is_not_retracted(seed):
    """The scout that sees the hole has no samples of the floor in the next cell."""
    store = observe_from_circle(create_holed_deck(1.15, 1.3, 1.3, 0.7), 100 + seed, 2.45)
    samples, base = store.take_samples(0), MODEL.build_view(BLANK, Quality.GEOMETRY)
    cells = samples.patches["key"] // PATCH_COUNT % CELL_COUNT
    is_unseen = (CELL_POSITIONS[cells, :2] == (4, 3)).all(axis=1)
    is_unseen &= samples.patches["key"] >= FIRST_LEVEL_KEY
    payload = MODEL.fit_delta(replace(samples, patches=samples.patches[~is_unseen]), base).payload
    state = MODEL.merge_delta(write_store(observe(DECK, 80), BLANK), base, payload)
    assert measure_area(state, (1.5, 1.5, 1), (1.8, 1.8, 1.3)) == 0
    assert measure_area(state, (2.1, 1.5, 1), (2.5, 2, 1.3)) > 0.17


def test_removed_wall_is_retracted_on_a_blank_base():
    state = write_store(observe(DECK + create_box((1.5, 2.5), (1.5, 2.5), (1.15, 3)), 10), BLANK)
    store = observe(DECK, 100)
    store.record_view(0, MODEL.build_view(state, Quality.EVIDENCE))
    assert (store.take_samples(0).retracted_patches["key"] < FIRST_LEVEL_KEY).any()


@each_sensor
@pytest.mark.parametrize("angle_rad", [0, 0.4, 0.78])
@pytest.mark.parametrize("is_removed", [False, True])
def test_blank_base_retracts_only_a_removed_wall(sensor, angle_rad, is_removed):
    dx, dy = 1.5 * np.cos(angle_rad), 1.5 * np.sin(angle_rad)
    floor = [create_floor(0.15)]
    scene = [*floor, [(2.1 + s * dx, 2.1 + s * dy, z) for s in (-1, 1) for z in (0.15, 2.2)]]
    state, store = write_store(observe_from_circle(scene, 10, 1.4), BLANK), SampleStore(GRID)
    store.record_view(0, base := MODEL.build_view(state, Quality.EVIDENCE))
    observe_from_circle(floor if is_removed else scene, 100, 1.4, store, **sensor)
    merged = MODEL.merge_delta(state, base, MODEL.fit_delta(store.take_samples(0), base).payload)
    share = measure_area(merged) / measure_area(state)
    assert share < 0.25 if is_removed else share > 0.98  # The ends of the wall can be thin cells.
