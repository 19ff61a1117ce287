"""Verdicts on the floor: how scouts derive them from noisy frames, and how tiles merge them."""

import contextlib
import functools
import itertools

import numpy as np
import pytest

from testbed.model.late_reads import create_holed_deck
from testbed.model.rooms import DIRTY, MODEL, create_box
from testbed.model.scenes import GRID, apply_frames, create_floor, render_frames
from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.sampling.mapped_tile import list_view_patches
from tilemesh.model.sampling.sample_store import TileSamples
from tilemesh.model.verification import codec, columns, layer
from tilemesh.model.verification.layer import Verdict, Verdicts
from tilemesh.model.verification.store import VerificationStore
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.messages import Quality

FLOOR_M = 0.15
DECK = create_holed_deck(FLOOR_M, 6, 6, 0.5)
"""Its hole is outside the tile."""
WIDE_GRID, CENTER_TILE = TileGrid((-4, -4, 0), (3, 3, 1)), 4
"""The margin of a verified pixel reaches into the adjacent tiles."""
CENTERS_M = (np.arange(16) + 0.5) / 4


def fly_around(
    scene, seed, heights_m=(0.9, 1.3, 1.7), radii_m=(1.5, 3.5), z=FLOOR_M, count=40, store=None
):
    """Return the verdicts after level frames from random positions around the tile's centre."""
    random, store = np.random.default_rng(seed), store or VerificationStore(WIDE_GRID)
    angles, distances_m = random.uniform(0, 2 * np.pi, count), random.uniform(*radii_m, count)
    heights_m = z + random.choice(heights_m, count)
    positions = np.c_[2 + distances_m * np.cos(angles), 2 + distances_m * np.sin(angles), heights_m]
    frames = render_frames(scene, positions, seed, frame_count=4, pitches=(0,), **DIRTY)
    for index, frame in enumerate(frames):
        store.add_frame(index / 2, frame)
        if index % 8 == 7:
            verdicts = store.get_verdicts(CENTER_TILE)
            yield verdicts.values.max(axis=2) if verdicts else np.zeros((16, 16), np.uint8)


def mark_ever_verified(*arguments, **options):
    return np.any([layer.mark_verified(v) for v in fly_around(*arguments, **options)], axis=0)


def mark_overlap(low_m, high_m):
    return np.logical_and(low_m < CENTERS_M + 0.11, high_m > CENTERS_M - 0.11)


@pytest.mark.parametrize("seed", range(3))
def test_open_floor_is_verified_as_flat(seed):
    *_, values = fly_around(DECK, seed)
    assert (values[1:-1, 1:-1] == Verdict.FLAT).mean() > 0.93


@pytest.mark.parametrize("seed", range(12))
def test_floor_under_a_rail_of_20_mm_is_never_verified(seed):
    x, height_m = np.random.default_rng(seed).uniform((1, 0.2), (3, 1.45))
    rail = create_box((x, x + 0.02), (-1, 5), (FLOOR_M + height_m, FLOOR_M + height_m + 0.02))
    is_verified = mark_ever_verified(DECK + rail, seed)
    assert not is_verified[mark_overlap(x, x + 0.02)].any()
    assert is_verified.mean() > 0.4


MISSED_GAP = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="depth noise can make a gap's returns look level"
)


@pytest.mark.parametrize("seed", [*range(8), pytest.param(888, marks=MISSED_GAP)])
def test_lone_gap_of_15_cm_is_never_verified(seed):
    x, y = np.random.default_rng(seed).uniform(1, 2.8, 2)
    is_verified = mark_ever_verified(create_holed_deck(FLOOR_M, x, y, 0.15), seed)
    assert not is_verified[np.ix_(*(mark_overlap(v - 0.125, v + 0.275) for v in (x, y)))].any()
    assert is_verified.mean() > 0.6


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("width_m", "bottom_m", "top_m"),
    [(0.1, 0, 0.1), (0.15, 0, 0.15), (0.3, 0, 0.12), (0.02, 0.08, 0.1), (0.06, 0.06, 0.12)],
    ids=["low kerb", "kerb", "wide kerb", "thin bar", "bar"],
)
def test_narrow_kerb_or_low_bar_is_never_verified(width_m, bottom_m, top_m, seed):
    x = np.random.default_rng(seed).uniform(1, 2.7)
    box = create_box((x, x + width_m), (-1, 5), (FLOOR_M + bottom_m, FLOOR_M + top_m))
    is_verified = mark_ever_verified(DECK + box, seed)
    assert not is_verified[mark_overlap(x, x) | mark_overlap(x + width_m, x + width_m)].any()
    assert is_verified.mean() > 0.5


ONE_RAY = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a single return above the floor may be an outlier"
)


@pytest.mark.parametrize(
    ("seed", "height_m"), [*((seed, 0.2) for seed in range(6)), pytest.param(0, 0.1, marks=ONE_RAY)]
)
def test_short_rod_is_never_verified(seed, height_m):
    x, y = np.random.default_rng(seed).uniform(1, 3, 2)
    rod = create_box((x, x + 0.02), (y, y + 0.02), (FLOOR_M, FLOOR_M + height_m))
    is_verified = mark_ever_verified(DECK + rod, seed)
    assert not is_verified[np.ix_(mark_overlap(x, x + 0.02), mark_overlap(y, y + 0.02))].any()


@pytest.mark.parametrize(
    "scene",
    [
        create_holed_deck(FLOOR_M, 2.05, 2.05, 0.15),
        DECK + create_box((2.1, 2.14), (-1, 5), (FLOOR_M + 0.07, FLOOR_M + 0.11)),
    ],
    ids=["gap", "bar"],
)
def test_lone_gap_or_low_bar_overrules_the_verdict_of_another_scout(scene):
    *_, values = fly_around(scene, 0)
    assert values[8, 8] >= Verdict.CONFINED


def test_rail_is_a_barrier():
    *_, values = fly_around(DECK + create_box((2.1, 2.12), (-1, 5), (1.0, 1.02)), 0)
    assert (values[8] == Verdict.BARRIER).mean() > 0.8


@pytest.mark.parametrize("seed", range(4))
def test_level_flight_verifies_nothing_under_a_rail_at_its_own_height(seed):
    rail = create_box((2.1, 2.12), (-1, 5), (FLOOR_M + 1.29, FLOOR_M + 1.31))
    assert not mark_ever_verified(DECK + rail, seed, heights_m=[1.3], radii_m=(2.5, 3.5))[8].any()


@pytest.mark.parametrize("seed", range(8))
def test_hole_of_half_a_metre_is_never_verified(seed):
    x, y = np.random.default_rng(seed).uniform(1, 2.5, 2)
    is_verified = mark_ever_verified(create_holed_deck(FLOOR_M, x, y, 0.5), seed)
    assert not is_verified[np.ix_(mark_overlap(x, x + 0.5), mark_overlap(y, y + 0.5))].any()
    assert is_verified.mean() > 0.5


@pytest.mark.parametrize("seed", [0, 1, 2, 3, 4, 9, 14, 31])
def test_open_grid_is_never_verified(seed):
    z, pitch_m = np.random.default_rng(seed).uniform((0.6, 0.17), (1.0, 0.25))
    scene, heights_m = create_holed_deck(z, 0.5, 0.5, 3), (z - 0.04, z)
    for start in np.arange(0.5 + pitch_m, 3.5, pitch_m):
        scene += create_box((start, start + 0.04), (0.5, 3.5), heights_m)
        scene += create_box((0.5, 3.5), (start, start + 0.04), heights_m)
    assert not mark_ever_verified(scene, seed, z=z)[2:14, 2:14].any()


@pytest.mark.parametrize("seed", range(8))
def test_no_floor_beside_a_grating_that_stops_every_ray_is_verified(seed):
    """Its gaps of 0.15 m are hardly wider than its bars are deep."""
    x, y = np.random.default_rng(seed).uniform(1.2, 2, 2)
    scene, heights_m = create_holed_deck(FLOOR_M, x, y, 0.8), (FLOOR_M - 0.1, FLOOR_M)
    for offset in (0.2, 0.4, 0.6):
        scene += create_box((x + offset, x + offset + 0.05), (y, y + 0.8), heights_m)
        scene += create_box((x, x + 0.8), (y + offset, y + offset + 0.05), heights_m)
    is_verified = mark_ever_verified(scene, seed, radii_m=(2.5, 4), count=60)
    margins = (mark_overlap(low - 0.125, low + 0.925) for low in (x, y))
    assert not is_verified[np.ix_(*margins)].any()
    assert is_verified.mean() > 0.3


@pytest.mark.parametrize("seed", range(4))
def test_grating_that_the_surface_closes_is_a_drop(seed):
    z, scene = 0.9, create_holed_deck(0.9, 1, 1, 2)
    for start in np.arange(1.2, 3, 0.22):
        scene += create_box((start, start + 0.04), (1, 3), (z - 0.08, z))
        scene += create_box((1, 3), (start, start + 0.04), (z - 0.08, z))
    *_, values = fly_around(scene, seed, z=z)
    assert (values[4:12, 4:12] == Verdict.DROP).mean() > 0.8
    values[3:13, 3:13] = Verdict.UNVERIFIED
    assert not (values == Verdict.DROP).any()


@pytest.mark.parametrize("seed", range(4))
def test_edge_of_a_slab_that_leaves_a_slit_of_a_hole_is_never_verified(seed):
    x, height_m = np.random.default_rng(seed).uniform((1, 0.15), (1.5, 0.35))
    slab = create_box((x + 0.025, 5), (-1, 5), (FLOOR_M, FLOOR_M + height_m))
    is_verified = mark_ever_verified(create_holed_deck(FLOOR_M, x, 1.5, 1) + slab, seed)
    assert not is_verified[mark_overlap(x, x + 0.025)].any()
    assert is_verified.mean() > 0.5


@pytest.mark.parametrize("seed", range(2))
def test_foot_of_a_ramp_is_verified(seed):
    ramp = [[(x, y, FLOOR_M + 0.27 * (x - 2)) for x in (2, 6) for y in (-2, 6)]]
    assert mark_ever_verified(DECK + ramp, seed, heights_m=(1.2, 1.6, 2))[6:10].mean() > 0.9


@pytest.mark.parametrize(("depth_m", "expected"), [(0, Verdict.FLAT), (0.38, Verdict.UNVERIFIED)])
def test_side_of_a_hole_is_no_wall_beside_verified_floor(depth_m, expected):
    page = np.zeros((1, 16, 16), columns.COLUMN_DTYPE)
    page["sweeps"], page["gap_score"], page["edge_score"] = columns.MIN_SWEEPS, -48, -48
    page["low_sweeps"], page["lone_gap_score"] = columns.MIN_SWEEPS, -columns.MIN_CLOSED_SCORE
    page["frame_count"], page["return_count"], page["central_count"] = 9, 30, 10
    wall = page[0, 8:]
    wall["z"], wall["is_wall"], wall["central_count"] = -depth_m, True, 0
    wall["sweeps"][..., 1] = -columns.MIN_SWEEPS
    window = columns.Window(page, np.zeros((1, 1, 1), np.int64), (0, 0, 0))
    assert columns.judge_page(window, 0, 0, 0)[7, 8] == expected


@pytest.mark.parametrize("seed", range(3))
def test_far_side_of_a_ridge_is_no_drop(seed):
    ridge = [
        [(x, y, FLOOR_M + 0.7 * (x == 2)) for x in (2, foot_x) for y in (-1, 5)]
        for foot_x in (0.8, 3.2)
    ]
    assert not (np.array(list(fly_around(DECK + ridge, seed))) == Verdict.DROP).any()


@pytest.mark.parametrize("seed", range(6))
def test_low_beam_is_never_flat(seed):
    x, width_m, height_m = np.random.default_rng(seed).uniform((1, 0.04, 0.13), (3, 0.3, 0.3))
    beam = create_box((x, x + width_m), (-1, 5), (FLOOR_M, FLOOR_M + height_m))
    is_edge = mark_overlap(x, x) | mark_overlap(x + width_m, x + width_m)
    values = np.array(list(fly_around(DECK + beam, seed)))
    assert not (values[:, is_edge] == Verdict.FLAT).any()
    assert (values[-1] == Verdict.FLAT).mean() > 0.4


@pytest.mark.parametrize(("height_m", "expected"), [(1.75, Verdict.LOW), (1.3, Verdict.CONFINED)])
def test_low_ceiling_limits_the_verdict(height_m, expected):
    *_, values = fly_around([*DECK, create_floor(FLOOR_M + height_m)], 0, heights_m=(0.6, 0.9, 1.1))
    assert (values[2:14, 2:14] == expected).mean() > 0.8
    assert not (values == Verdict.FLAT).any()


@pytest.mark.parametrize("seed", range(3))
def test_edge_of_a_low_ceiling_that_is_seen_only_from_below_limits_the_pixel_under_it(seed):
    ceiling = [[(x, y, FLOOR_M + 1.78) for x in (-4, 2.03) for y in (-4, 8)]]
    values = np.array(list(fly_around(DECK + ceiling, seed, heights_m=(0.6, 0.9, 1.1))))
    assert not np.isin(values[:, :9], (Verdict.FLAT, Verdict.UNEVEN)).any()
    assert (values[-1, 11:] == Verdict.FLAT).mean() > 0.8


def test_floor_that_is_seen_from_below_or_from_afar_is_not_verified():
    assert not mark_ever_verified([create_floor(2.0)], 0, z=0).any()
    assert not mark_ever_verified(DECK, 0, radii_m=(7.7, 8)).any()


def test_solid_floor_is_no_drop_with_a_depth_noise_of_2_percent(monkeypatch):
    monkeypatch.setitem(DIRTY, "depth_noise", 0.02)
    *_, values = fly_around(DECK, 0)
    assert not (values == Verdict.DROP).any()
    assert layer.mark_verified(values).mean() > 0.2


@pytest.mark.parametrize("depth_noise", [0.013, 0.03, 0.05])
def test_solid_floor_is_no_hazard_with_a_noisy_sensor(monkeypatch, depth_noise):
    monkeypatch.setitem(DIRTY, "depth_noise", depth_noise)
    assert not np.isin(list(fly_around(DECK, 1)), (Verdict.DROP, Verdict.BARRIER)).any()


@pytest.mark.parametrize("depth_noise", [0.02, 0.03])
def test_grating_is_a_drop_with_a_noisy_sensor(monkeypatch, depth_noise):
    monkeypatch.setitem(DIRTY, "depth_noise", depth_noise)
    test_grating_that_the_surface_closes_is_a_drop(0)


@pytest.mark.parametrize(
    "depth_noise",
    [
        0.01,
        pytest.param(
            0.03,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="a ray sinks between deep bars by less than the limit for this noise",
            ),
        ),
    ],
)
def test_large_grating_of_deep_bars_is_a_drop(monkeypatch, depth_noise):
    monkeypatch.setitem(DIRTY, "depth_noise", depth_noise)
    z, scene, store = 0.9, create_holed_deck(0.9, -3, -3, 10), VerificationStore(WIDE_GRID)
    for start in np.arange(-2.85, 7, 0.19):
        scene += create_box((start, start + 0.04), (-3, 7), (z - 0.3, z))
        scene += create_box((-3, 7), (start, start + 0.04), (z - 0.3, z))
    entrance_floor = create_box((35, 45), (35, 45), (0, z))
    positions = [(40, 40, z + 1.3)] * 12
    for frame in render_frames(entrance_floor, positions, frame_count=4, pitches=(0,), **DIRTY):
        store.add_frame(0, frame)
    *_, values = fly_around(scene, 0, z=z, count=60, store=store)
    assert (values[4:12, 4:12] == Verdict.DROP).mean() > 0.8


@pytest.mark.parametrize("depth_noise", [0.015, 0.02])
def test_noisy_sensor_verifies_no_gap_or_kerb(monkeypatch, depth_noise):
    monkeypatch.setitem(DIRTY, "depth_noise", depth_noise)
    kerb = create_box((2.8, 2.9), (-1, 5), (FLOOR_M, FLOOR_M + 0.1))
    is_verified = mark_ever_verified(create_holed_deck(FLOOR_M, 1.3, 2.05, 0.15) + kerb, 0)
    assert not is_verified[mark_overlap(2.8, 2.9)].any()
    assert not is_verified[np.ix_(mark_overlap(1.175, 1.575), mark_overlap(1.925, 2.325))].any()
    assert is_verified.any()


def test_camera_at_rest_sweeps_nothing():
    store = VerificationStore(GRID)
    frames = render_frames(DECK, [(2, 2, 2.3)] * 40, frame_count=1, pitches=(-1.2,), pose_noise_m=0)
    for index in range(40):
        store.add_frame(index / 2, frames[0])
    assert store.columns["frame_count"].max() > 10
    assert store.get_verdicts(0) is None


def create_verdicts(value, first_tick, last_tick=None):
    values = np.zeros(layer.SHAPE, np.uint8)
    values[:, :, 0] = value
    return Verdicts(values, first_tick, last_tick or first_tick)


def merge_verdicts(state, *deltas):
    for verdicts in deltas:
        base = MODEL.build_view(MODEL.create_state(), Quality.EVIDENCE)
        state = MODEL.merge_delta(state, base, MODEL.encode_verdicts(verdicts))
    return state


def read_values(state):
    return layer.unpack_values(MODEL.build_view(state, Quality.GEOMETRY).verification)[..., 0]


@pytest.mark.parametrize(
    ("deltas", "expected"),
    [
        ([(Verdict.FLAT, 10), (Verdict.DROP, 11)], Verdict.DROP),
        ([(Verdict.FLAT, 11), (Verdict.DROP, 10)], Verdict.FLAT),
        ([(Verdict.FLAT, 10), (Verdict.BARRIER, 10)], Verdict.BARRIER),
        ([(Verdict.FLAT, 10), (Verdict.UNEVEN, 10)], Verdict.UNEVEN),
        ([(Verdict.FLAT, 10, 50), (Verdict.BARRIER, 5, 20)], Verdict.BARRIER),
    ],
)
def test_newer_verdict_wins_and_a_tie_takes_the_worse_in_any_order(deltas, expected):
    for order in itertools.permutations(itertools.starmap(create_verdicts, deltas)):
        assert (read_values(merge_verdicts(MODEL.create_state(), *order)) == expected).all()


@pytest.mark.parametrize("seed", range(5))
def test_random_verdicts_commute_and_survive_coding(seed):
    random = np.random.default_rng(seed)
    deltas = [
        Verdicts(
            (random.integers(7, size=layer.SHAPE) * (random.random(layer.SHAPE) < share)).astype(
                "u1"
            ),
            *sorted(random.integers(2, 6, 2).tolist()),
        )
        for share in (0.01, 0.5, 1)
    ]
    (state,) = {merge_verdicts(MODEL.create_state(), *d) for d in itertools.permutations(deltas)}
    assert TileState.from_bytes(state.to_bytes().rstrip(b"\0")).digest == state.digest
    earlier = merge_verdicts(MODEL.create_state(), deltas[0])
    for quality, other in itertools.product(Quality, (None, earlier, state, MODEL.create_state())):
        view, reference = (
            MODEL.build_view(state, quality),
            other and MODEL.build_view(other, quality),
        )
        assert MODEL.decode_view(MODEL.encode_view(view, reference), quality, reference) == view
    blank = MODEL.build_view(MODEL.create_state(), Quality.FULL)
    assert MODEL.decode_view(MODEL.encode_view(blank, view), Quality.FULL, view) == blank


def test_arbitrary_bytes_decode_or_are_malformed():
    random, data = np.random.default_rng(0), codec.encode_verdicts(create_verdicts(1, 5))
    for length in range(1, 300):
        with contextlib.suppress(MalformedDataError):
            verdicts = codec.decode_verdicts(changed := data[:6] + random.bytes(length // 10 + 1))
            assert codec.encode_verdicts(verdicts) == changed
    with pytest.raises(MalformedDataError):
        codec.decode_verdicts(data + b"\0\1")


@functools.cache
def map_floor():
    frames = render_frames([create_floor(FLOOR_M)], [(1, 1, 1.5), (3, 3, 1.5)])
    return apply_frames(MODEL, MODEL.create_state(), frames)


def retract_floor(model, state, tick):
    """Remove the mapped floor with x under 2 m."""
    base = MODEL.build_view(state, Quality.GEOMETRY)
    patches = list_view_patches(base.codes.to_dense(), int(base.quality))
    patches = patches[patches["key"] // 4 % 384 < 192]
    samples = TileSamples(retracted_patches=patches, retraction_tick=tick)
    return model.merge_delta(state, base, MODEL.fit_delta(samples, base).payload)


def test_retraction_unverifies_its_floor_until_newer_evidence_in_either_order():
    earlier = create_verdicts(Verdict.FLAT, 20, 90)
    state = retract_floor(MODEL, merge_verdicts(map_floor(), earlier), 30)
    assert state == merge_verdicts(retract_floor(MODEL, map_floor(), 30), earlier)
    assert (read_values(state).T == [0] * 9 + [1] * 7).mean() > 0.98
    assert not read_values(state)[:8].any()
    assert read_values(merge_verdicts(state, create_verdicts(Verdict.FLAT, 31))).all()


def test_earlier_release_merges_a_retraction_without_verdicts():
    assert retract_floor(MODEL, map_floor(), 30).verification
    assert not retract_floor(
        MODEL.select_release(MODEL.accepted_hashes[1]), map_floor(), 30
    ).verification


def test_restored_view_is_never_verified():
    kept = merge_verdicts(map_floor(), create_verdicts(Verdict.FLAT, 20))
    view = MODEL.build_view(merge_verdicts(kept, create_verdicts(Verdict.UNEVEN, 25)), Quality.FULL)
    state = MODEL.merge_view(kept, kept, view, is_newer=True, observed_s=40)
    assert not read_values(state).any()
    assert not read_values(merge_verdicts(state, create_verdicts(Verdict.FLAT, 30))).any()
    assert read_values(merge_verdicts(state, create_verdicts(Verdict.FLAT, 60))).all()


@pytest.mark.parametrize(
    ("held", "viewed", "expected"),
    [
        (Verdict.FLAT, Verdict.FLAT, Verdict.FLAT),
        (Verdict.LOW, Verdict.FLAT, Verdict.LOW),
        (Verdict.FLAT, Verdict.LOW, Verdict.UNVERIFIED),
        (Verdict.FLAT, Verdict.UNVERIFIED, Verdict.UNVERIFIED),
        (Verdict.UNVERIFIED, Verdict.FLAT, Verdict.UNVERIFIED),
        (Verdict.FLAT, Verdict.DROP, Verdict.DROP),
        (Verdict.BARRIER, Verdict.FLAT, Verdict.BARRIER),
    ],
)
def test_restored_view_keeps_only_the_verdicts_that_it_confirms(held, viewed, expected):
    kept = merge_verdicts(map_floor(), create_verdicts(held, 20))
    view = MODEL.build_view(merge_verdicts(map_floor(), create_verdicts(viewed, 25)), Quality.FULL)
    state = MODEL.merge_view(kept, kept, view, is_newer=True, observed_s=40, compares_verdicts=True)
    assert (read_values(state) == expected).all()
    restored = merge_verdicts(state, create_verdicts(Verdict.FLAT, 30))
    is_open = viewed == Verdict.FLAT
    assert (read_values(restored) == (Verdict.FLAT if is_open else expected)).all()
    assert (read_values(merge_verdicts(state, create_verdicts(Verdict.FLAT, 60))) == 1).all()


def test_lost_verification_is_worth_more_to_a_reader_than_new_one():
    verified = merge_verdicts(map_floor(), create_verdicts(Verdict.FLAT, 20))
    barred = merge_verdicts(verified, create_verdicts(Verdict.BARRIER, 30))
    mapped, verified, barred = (
        MODEL.build_view(s, Quality.GEOMETRY) for s in (map_floor(), verified, barred)
    )
    assert 0 < 10 * MODEL.measure_gain(verified, mapped) < MODEL.measure_gain(barred, verified)
