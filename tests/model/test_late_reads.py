"""What a scout saw through is retracted, however many frames pass until it reads the tile."""

import msgspec
import numpy as np
import pytest

from tests.model.scenes import GRID, create_floor, measure_triangles, render_frames
from tests.model.test_observation_times import BLANK, DECK, fit_delta, observe, write_store
from tests.model.test_unlearning import MODEL, create_sides, each_sensor, get_cells, measure_area
from tilemesh.model.codec.sections import Section, join_sections, split_sections
from tilemesh.model.errors import MalformedDataError
from tilemesh.model.sampling.recent_frames import MAX_FRAME_COUNT
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.protocol.geometry import CELL_FREE
from tilemesh.protocol.messages import Quality

DISTANT_FRAME = render_frames(DECK, [(50, 50, 2)], frame_count=1)[0]


def observe_from_circle(scene, time_s, z, store=None, **sensor):
    """Return a store whose frames of `scene`, from level cameras at height `z`, have expired."""
    positions = [(2 + 2.5 * np.cos(angle), 2 + 2.5 * np.sin(angle), z) for angle in range(6)]
    store = observe(scene, time_s, positions, store, pitches=(0,), **sensor)
    for _ in range(MAX_FRAME_COUNT):
        store.add_frame(DISTANT_FRAME, time_s=time_s + 16)
    return store


def create_holed_deck(z, x, y, size_m):
    xs, ys = (-4, x, x + size_m, 8), (-4, y, y + size_m, 8)
    return create_sides(xs[1:3], ys[1:3], (z - 0.3, z)) + [
        [(x, y, level) for x in xs[i : i + 2] for y in ys[j : j + 2]]
        for i, j in np.ndindex(3, 3)
        for level in (z - 0.3, z)
        if (i, j) != (1, 1)
    ]


def measure_deck_area(state, z):
    """Return the area near height `z` of the triangles that face up or down."""
    centers, area_vectors = measure_triangles(MODEL, state)
    is_level = np.abs(area_vectors).argmax(axis=1) == 2
    return np.abs(area_vectors[is_level & (np.abs(centers[:, 2] - z) < 0.15), 2]).sum()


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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="noise cancels the crossings of a small hole"
)
def test_new_hole_of_half_a_metre_is_opened_after_its_frames_expire():
    for seed in range(12):
        z, x, y = np.random.default_rng(seed).uniform((0.6, 1, 1), (1.6, 1.5, 1.5))
        state = write_store(observe_from_circle([create_floor(z)], 10, z + 1.3), BLANK)
        store = observe_from_circle(create_holed_deck(z, x, y, 0.5), 100, z + 1.3)
        store.record_view(0, MODEL.build_view(state, Quality.GEOMETRY))
        assert len(store.take_samples(0).retracted_patches) >= 2


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an EVIDENCE base has no distances to vote on"
)
def test_fallen_deck_is_retracted_on_a_blank_base():
    state, store = write_store(observe(DECK, 10), BLANK), observe([create_floor(-9)], 100)
    base = MODEL.build_view(state, Quality.EVIDENCE)
    store.record_view(0, base)
    assert len(store.take_samples(0).retracted_patches) > 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="neither delta's base has the hole")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a patch seen edge-on gets no vote")
def test_three_flat_frames_retract_a_fallen_deck():
    state, store = write_store(observe(DECK, 10), BLANK), SampleStore(GRID)
    for seed in range(3):
        frames = render_frames(
            [create_floor(-9)], [(-1, 2, 1.5)], seed, frame_count=32, pitches=(0,)
        )
        store.add_frame(max(frames, key=lambda frame: frame.rotation[0, 2]), time_s=100)
    assert measure_area(write_store(store, state), (0.5, 1, 1), (3.5, 3, 1.3)) == 0
