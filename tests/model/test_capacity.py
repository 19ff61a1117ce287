"""Dense surface, such as racking and rubble, is kept whole in states, deltas and views."""

import numpy as np
import pytest

from testbed.model.codecs import CODEC
from testbed.model.decks import BLANK
from testbed.model.rooms import MODEL, create_box
from testbed.model.scenes import (
    GRID,
    collect_samples,
    create_floor,
    create_random_codes,
    render_frames,
)
from tilemesh.model.codec.syntax import count_fixed_width_bytes
from tilemesh.model.codec.tile_codec import NO_REFERENCE, Content
from tilemesh.model.field import retraction
from tilemesh.model.field.bit_budget import limit_precision
from tilemesh.model.field.layout import FIRST_LEVEL_SITE, ROW_COUNT, SITE_COUNT
from tilemesh.model.field.merge import merge_codes
from tilemesh.model.field.site_codes import (
    COLOR,
    DELTA_KIND,
    DETAIL,
    DISTANCE,
    KIND_COUNT,
    MASK,
    SiteCodes,
)
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.merge_rules import BUILT_IN_RULES
from tilemesh.model.sampling.coverage import MAPPED, SUPPORTED, build_coverage, classify_patches
from tilemesh.model.sampling.mapped_tile import NO_PATCHES, list_view_patches
from tilemesh.model.scene_model import _MAX_GEOMETRY_BYTES
from tilemesh.protocol.messages import MAX_PAYLOAD_BYTES, Quality
from tilemesh.replication.storage.tile_records import apply_differences, create_difference

BLANK_BASE = MODEL.build_view(BLANK, Quality.EVIDENCE)


def test_full_tile_keeps_its_acknowledged_sites():
    random, state = np.random.default_rng(0), BLANK
    base = MODEL.build_view(state, Quality.GEOMETRY)
    deltas = [create_random_codes(random, DELTA_KIND, 700) for _ in range(2)]
    for delta in deltas:
        state = merge_codes(state, base, delta, BUILT_IN_RULES["prior"])
    assert np.isin(deltas[0].sites, state.table["keys"]).all()


@pytest.mark.parametrize("seed", range(3))
def test_every_merged_site_reaches_a_reader_until_the_tile_has_all(seed):
    random, state = np.random.default_rng(seed), BLANK
    expected_masks, references = np.zeros(ROW_COUNT, np.int8), dict.fromkeys(Quality)
    while np.count_nonzero(expected_masks) < SITE_COUNT:
        delta = create_random_codes(random, DELTA_KIND, random.integers(200, 1024))
        codes = delta.to_dense()
        codes[:, DISTANCE] = 0  # No patch is near enough to the next layer to be moved there.
        codes[:, DETAIL:COLOR] = np.sign(codes[:, DETAIL:COLOR])
        expected_masks |= codes[:, MASK]
        payload = CODEC.encode(
            Content(DELTA_KIND, SiteCodes.from_dense(codes, delta.cells)), NO_REFERENCE
        )
        merged = MODEL.merge_delta(state, BLANK_BASE, payload)
        record = create_difference(state.to_bytes(), merged.to_bytes())
        assert TileState.from_bytes(apply_differences(merged.to_bytes(), [record])) == state
        state = TileState.from_bytes(apply_differences(state.to_bytes(), [record]))
        assert state.digest == merged.digest
        for quality, reference in references.items():
            view = references[quality] = MODEL.build_view(state, quality)
            assert (view.codes.to_dense()[:, MASK] == expected_masks).all()
            for held in (None, reference):
                data = MODEL.encode_view(view, held)
                assert len(data) <= MAX_PAYLOAD_BYTES
                assert MODEL.decode_view(data, quality, held) == view
    keys = retraction.list_keys(references[Quality.GEOMETRY])
    state = retraction.retract_from_state(state, references[Quality.GEOMETRY], keys[keys < 400])
    assert MODEL.build_view(state, Quality.FULL).codes.sites.tolist() == [*range(100, SITE_COUNT)]


@pytest.mark.parametrize("kind", range(KIND_COUNT))
@pytest.mark.parametrize("site_count", [1025, 1400, 1700, SITE_COUNT])
def test_dense_content_fits_a_payload_with_its_sites_and_its_floors_detail(kind, site_count):
    original = create_random_codes(np.random.default_rng([kind, site_count]), kind, site_count)
    codes, expected = original.to_dense(), original.to_dense()
    limit_precision(codes, kind)
    assert (codes[:, :DETAIL] == expected[:, :DETAIL]).all()
    assert (codes[FIRST_LEVEL_SITE:, :COLOR] == expected[FIRST_LEVEL_SITE:, :COLOR]).all()
    content = Content(kind, SiteCodes.from_dense(codes, original.cells))
    max_bytes = count_fixed_width_bytes(*content)
    data = CODEC.encode(content, NO_REFERENCE, max_bytes)
    assert len(data) <= max_bytes <= _MAX_GEOMETRY_BYTES
    assert CODEC.decode(data, kind, NO_REFERENCE) == content.codes


def test_one_delta_of_dense_racking_maps_every_new_patch():
    scene = [create_floor(0.1)]
    for x, y, z in np.ndindex(5, 5, 4):
        xs, ys, zs = ((0.3 + 0.75 * index, 0.75 + 0.75 * index) for index in (x, y, z))
        scene += [*create_box(xs, ys, zs), [(x, y, zs[0]) for x in xs for y in ys]]
    positions = [0.75 * np.array(index) + 0.15 for index in np.ndindex(6, 6, 4)]
    frames = render_frames(scene, positions[::3], frame_count=4, pitches=(-0.7, 0.7))
    samples, base = collect_samples(frames), MODEL.build_view(BLANK, Quality.GEOMETRY)
    is_new = classify_patches(samples.patches, build_coverage(NO_PATCHES)[0]) <= SUPPORTED
    state = MODEL.merge_delta(BLANK, base, MODEL.fit_delta(samples, base).payload)
    whole = MODEL.build_view(state, Quality.FULL)
    mapped, _ = build_coverage(list_view_patches(whole.codes.to_dense(), int(Quality.FULL)))
    assert (classify_patches(samples.patches[is_new], mapped) == MAPPED).all()
    assert whole.codes.site_count > 1100
    assert len(MODEL.extract_surface(GRID, 0, whole).faces) > 2 * 1100


@pytest.mark.parametrize("model_hash", MODEL.accepted_hashes)
def test_only_deltas_of_the_first_three_releases_replay_into_a_fixed_table(model_hash):
    random, state = np.random.default_rng(0), BLANK
    for _ in range(2):
        content = Content(DELTA_KIND, create_random_codes(random, DELTA_KIND, 700))
        payload = CODEC.encode(content, NO_REFERENCE)
        state = MODEL.select_release(model_hash).merge_delta(state, BLANK_BASE, payload)
    assert (state.slot_count > 1024) == (model_hash in MODEL.accepted_hashes[:2])
