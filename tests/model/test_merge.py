import tomllib
from pathlib import Path

import numpy as np
import pytest

from testbed.model.scenes import (
    apply_frames,
    collect_samples,
    create_floor,
    create_random_codes,
    render_frames,
)
from tilemesh.model.codec.tile_codec import Codec, Content
from tilemesh.model.field import site_codes
from tilemesh.model.field.layout import (
    CELL_COUNT,
    CELL_POSITIONS,
    CELL_UNITS,
    MAX_SITES,
    SITE_COUNT,
    SURFACE_BIAS,
)
from tilemesh.model.field.merge import merge_codes
from tilemesh.model.field.site_codes import DELTA_KIND
from tilemesh.model.field.tile_state import MODEL_BYTES_PER_TILE, TileState
from tilemesh.model.field.views import expand_table
from tilemesh.model.kernel import ignore_operations
from tilemesh.model.merge_rules import (
    BUILT_IN_RULES,
    ENTRY_POINT_GROUP,
    Entries,
    MergeRule,
    load_merge_rule,
    merge_with_prior,
)
from tilemesh.model.sampling.sample_store import TileSamples
from tilemesh.model.scene_model import SceneModel
from tilemesh.model.weights import load_weights
from tilemesh.protocol.messages import Quality

each_rule = pytest.mark.parametrize("rule", BUILT_IN_RULES)
ABOVE_FLOOR = [(1, 1, 2), (3, 3, 2), (1, 3, 2), (3, 1, 2)]


def expand_state(state):
    table = state.table
    return expand_table(table["keys"], table["features"], table["weights"])


def measure_floor_error(state, z, slope=0.0):
    """Return the RMS error of the stored, unquantized patches that face up."""
    distances, weights, _ = (
        array[4 * CELL_COUNT : 5 * CELL_COUNT] for array in expand_state(state)
    )
    x = (CELL_POSITIONS[:, :1] + [0.25, 0.25, 0.75, 0.75]) / 2
    heights = (CELL_POSITIONS[:, 2:] + 0.5 + (distances + SURFACE_BIAS) / CELL_UNITS) / 2
    return np.sqrt(np.mean((heights - z - slope * x)[weights > 0] ** 2))


def test_tile_has_4096_int16_parameters():
    assert TileState.create_blank().table["features"].nbytes == MODEL_BYTES_PER_TILE == 8192


@each_rule
def test_scout_that_saw_nothing_sends_nothing(rule):
    model = SceneModel(rule)
    blank = model.build_view(model.create_state(), Quality.GEOMETRY)
    assert model.fit_delta(TileSamples(), blank, keep_redundant=True) == (b"", 0, 0)


@each_rule
@pytest.mark.parametrize("base_quality", Quality)
def test_scout_that_saw_half_leaves_the_rest_unchanged(rule, base_quality):
    model = SceneModel(rule)
    blank = model.create_state()
    state = apply_frames(model, blank, render_frames([create_floor(0.3)], ABOVE_FLOOR))
    frames = render_frames([create_floor(0.38, (0, 1.8))], ABOVE_FLOOR)
    is_unseen = np.tile(CELL_POSITIONS[:, 0] >= 4, SITE_COUNT // CELL_COUNT)
    for base_state in (blank, state):
        base = model.build_view(base_state, base_quality)
        merged = apply_frames(model, state, frames, base, keep_redundant=True)
        for before, after in zip(expand_state(state), expand_state(merged), strict=True):
            np.testing.assert_array_equal(before[:-1][is_unseen], after[:-1][is_unseen])
        assert (expand_state(merged)[0] != expand_state(state)[0]).sum() > 50


@each_rule
@pytest.mark.parametrize("base_quality", [Quality.EVIDENCE, Quality.GEOMETRY])
@pytest.mark.parametrize(("z", "slope"), [(0.26, 0), (0.55, 0), (0.2, 0.3)])
def test_repeated_observations_on_coarse_bases_do_not_degrade(rule, base_quality, z, slope):
    model, floor = SceneModel(rule), [create_floor(z, slope=slope)]
    states = [apply_frames(model, model.create_state(), render_frames(floor, ABOVE_FLOOR))]
    for seed in range(1, 25):
        base = model.build_view(states[max(0, seed - 9)], base_quality)
        frames = render_frames(floor, [ABOVE_FLOOR[seed % 4]], seed, frame_count=4)
        states.append(apply_frames(model, states[-1], frames, base, keep_redundant=True))
    errors_m = [measure_floor_error(state, z, slope) for state in states]
    assert len(set(states)) == len(states)
    # A coarse base errs by up to 0.07 m; a delta's own quantizer by about 0.02 m.
    assert max(errors_m) < max(errors_m[0] + 0.002, 0.02)


@each_rule
def test_hovering_scout_cannot_outvote_the_others(rule):
    model = SceneModel(rule)
    state = model.create_state()
    for seed in range(4):
        frames = render_frames([create_floor(0.2)], ABOVE_FLOOR, seed)
        state = apply_frames(model, state, frames, keep_redundant=True)
    frames = render_frames([create_floor(0.4)], ABOVE_FLOOR, frame_count=100)
    assert collect_samples(frames).patches["weight"].max() == 255
    merged = apply_frames(model, state, frames, keep_redundant=True)
    gained = expand_state(merged)[1].astype(int) - expand_state(state)[1]
    assert gained.max() == site_codes.CONFIDENCE_WEIGHTS[-1]
    assert measure_floor_error(merged, 0.2) < 0.07


def test_prior_rule_recovers_the_scouts_own_mean():
    # The scout saw 70 with weight 4 and, held by a base of 40 with weight 2, fitted 60.
    entries = Entries(*np.array([[50], [12], [40], [2], [20], [4]]))
    assert merge_with_prior(entries) == [(12 * 50 + 4 * 70) // 16]
    assert merge_with_prior(entries._replace(change=np.array([0]))) == [50]


def test_merge_matches_a_numpy_reference():
    model, random = SceneModel("mean"), np.random.default_rng(0)
    state = model.create_state()
    base = model.build_view(state, Quality.EVIDENCE)
    expected_values, expected_weights = np.zeros((2, SITE_COUNT + 1, 4))
    for _ in range(6):
        delta = create_random_codes(random, DELTA_KIND, 70)
        codes = delta.to_dense().astype(int)
        weights = site_codes.CONFIDENCE_WEIGHTS[codes[:, 1:2]] * (codes[:, :1] >> np.arange(4) & 1)
        values = (codes * site_codes.QUANTIZER_STEPS[DELTA_KIND])[:, 2:7]
        expected_weights += weights
        shares = weights / np.maximum(expected_weights, 1)
        expected_values += shares * (values[:, :1] + values[:, 1:] - expected_values)
        expected_values = expected_values.clip(-224, 224)
        state = merge_codes(state, base, delta, BUILT_IN_RULES["mean"])
    distances, weights, _ = expand_state(state)
    np.testing.assert_array_equal(weights, expected_weights)
    # A site whose patches agree within 8 units has no fine entry.
    np.testing.assert_allclose(distances[weights > 0], expected_values[weights > 0], atol=9)


@each_rule
def test_full_table_stays_valid_and_its_views_fit(rule):
    model, random = SceneModel(rule), np.random.default_rng(1)
    state = model.create_state()
    for _ in range(20):
        base = model.build_view(state, Quality.FULL)
        assert model.decode_view(model.encode_view(base), Quality.FULL) == base
        delta = create_random_codes(random, DELTA_KIND, MAX_SITES)
        state = merge_codes(state, base, delta, BUILT_IN_RULES[rule], can_grow=False)
        state = TileState.from_bytes(state.data)
    keys = state.table["keys"]
    assert len(set(keys.tolist())) == MAX_SITES
    assert keys.max() < SITE_COUNT


def test_merge_and_views_are_bit_exact_across_releases_and_processors():
    """Stored logs replay only while this holds; a change needs a new format version."""
    model, random = SceneModel(), np.random.default_rng(2)
    state = model.create_state()
    for _ in range(5):
        base = model.build_view(state, Quality.GEOMETRY)
        delta = create_random_codes(random, DELTA_KIND, 200)
        state = merge_codes(state, base, delta, BUILT_IN_RULES["prior"], can_grow=False)
    digests = [state.digest, *(model.build_view(state, quality).digest for quality in Quality)]
    assert digests == [3036114940, 78718130, 929020608, 2384576510]


def test_merge_of_an_empty_delta_is_charged_for_its_setup():
    charges = []
    model = SceneModel(charge_operations=charges.append)
    state = model.create_state()
    base = model.build_view(state, Quality.GEOMETRY)
    codec = Codec(load_weights().context_networks, ignore_operations)
    payload = codec.encode(Content(DELTA_KIND, base.codes), Content(base.quality, base.codes))
    model.merge_delta(state, base, payload)
    assert charges[-1] >= 160_000


def test_rule_that_returns_floats_is_refused():
    state = TileState.create_blank()
    base = SceneModel().build_view(state, Quality.EVIDENCE)
    delta = create_random_codes(np.random.default_rng(0), DELTA_KIND, 3)
    with pytest.raises(TypeError, match="int64"):
        merge_codes(state, base, delta, MergeRule(lambda entries: entries.value / 2))


def test_unknown_rule_names_the_alternatives():
    with pytest.raises(ValueError, match="'median' is not one of: prior, mean"):
        SceneModel("median")


def test_example_rule_is_loaded_from_its_entry_point(tmp_path, monkeypatch, request):
    example_directory = Path(__file__).parents[2] / "examples" / "merge_rule"
    project = tomllib.loads((example_directory / "pyproject.toml").read_text())["project"]
    ((name, target),) = project["entry-points"][ENTRY_POINT_GROUP].items()
    metadata_directory = tmp_path / "example-1.dist-info"
    metadata_directory.mkdir()
    (metadata_directory / "METADATA").write_text("Name: example\nVersion: 1\n")
    (metadata_directory / "entry_points.txt").write_text(f"[{ENTRY_POINT_GROUP}]\n{name}={target}")
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.syspath_prepend(example_directory)
    request.addfinalizer(load_merge_rule.cache_clear)
    errors_m = {}
    for rule in (name, "mean"):
        model = SceneModel(rule)
        state = model.create_state()
        for seed, z in enumerate([0.4] * 8 + [0.2] * 3):
            frames = render_frames([create_floor(z)], ABOVE_FLOOR, seed)
            state = apply_frames(model, state, frames, keep_redundant=True)
        errors_m[rule] = measure_floor_error(state, 0.2)
    assert errors_m[name] < 0.06 < 0.1 < errors_m["mean"]
    assert SceneModel(name).model_hash != SceneModel("mean").model_hash
