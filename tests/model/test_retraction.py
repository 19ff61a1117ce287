import contextlib

import msgspec
import numpy as np
import pytest

from testbed.model.scenes import create_random_codes
from tilemesh.model.codec.sections import Section, join_sections, split_sections
from tilemesh.model.codec.tile_codec import NO_REFERENCE, Codec, Content
from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.layout import MAX_SITES
from tilemesh.model.field.merge import merge_codes
from tilemesh.model.field.retraction import FIRST_CELL_KEY, list_keys
from tilemesh.model.field.site_codes import DELTA_KIND, SiteCodes
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.kernel import ignore_operations
from tilemesh.model.merge_rules import BUILT_IN_RULES
from tilemesh.model.sampling.mapped_tile import PATCH_DTYPE
from tilemesh.model.sampling.tile_samples import TileSamples
from tilemesh.model.scene_model import SceneModel
from tilemesh.model.weights import load_weights
from tilemesh.protocol.messages import Quality

MODEL = SceneModel()


def create_random_state(random, site_count=150):
    state = MODEL.create_state()
    delta = create_random_codes(random, DELTA_KIND, site_count)
    base = MODEL.build_view(state, Quality.GEOMETRY)
    return merge_codes(state, base, delta, BUILT_IN_RULES["prior"])


def list_patch_keys(view):
    keys = list_keys(view)
    return keys[keys < FIRST_CELL_KEY]


def encode_retraction(base, keys):
    patches = np.zeros(len(keys), PATCH_DTYPE)
    patches["key"] = keys
    return MODEL.fit_delta(TileSamples(retracted_patches=patches), base).payload


@pytest.mark.parametrize("first_cell_state", range(3))
def test_fixed_width_geometry_is_not_read_as_sections(first_cell_state):
    codes = create_random_codes(np.random.default_rng(0), DELTA_KIND, MAX_SITES)
    codes = SiteCodes(bytes([first_cell_state]) + codes.data[1:])
    codec = Codec(load_weights().context_networks, ignore_operations)
    payload = codec.encode(Content(DELTA_KIND, codes), NO_REFERENCE)
    assert payload[0] >= 0x80
    assert split_sections(payload, Section) == {Section.GEOMETRY: payload}


@pytest.mark.parametrize("sections", [{0: b"a"}, {1: b"a", 0: b"b"}, {0: b"", 1: b"a"}, {63: b"a"}])
def test_sections_have_one_encoding(sections):
    with pytest.raises(MalformedDataError):
        split_sections(msgspec.msgpack.encode(sections), Section)


@pytest.mark.parametrize("quality", [Quality.GEOMETRY, Quality.FULL])
@pytest.mark.parametrize("seed", range(5))
def test_retracting_every_patch_frees_every_slot(quality, seed):
    state = create_random_state(np.random.default_rng(seed))
    base = MODEL.build_view(state, quality)
    merged = MODEL.merge_delta(state, base, encode_retraction(base, list_patch_keys(base)))
    assert merged.table["keys"].max() == -1
    np.testing.assert_array_equal(merged.table["free_cells"], state.table["free_cells"])


@pytest.mark.parametrize("seed", range(5))
def test_retraction_leaves_the_other_patches(seed):
    random = np.random.default_rng(seed)
    state = create_random_state(random)
    base = MODEL.build_view(state, Quality.GEOMETRY)
    keys = list_patch_keys(base)
    retracted_keys = keys[random.random(len(keys)) < 0.3]
    payload = encode_retraction(base, retracted_keys)
    np.testing.assert_array_equal(MODEL.decode_delta(payload, base).retracted_keys, retracted_keys)
    merged = MODEL.merge_delta(state, base, payload)
    view = MODEL.build_view(merged, Quality.GEOMETRY)
    assert len(list_patch_keys(view)) == len(keys) - len(retracted_keys)
    assert MODEL.merge_delta(merged, base, payload).table["weights"].sum() == (
        merged.table["weights"].sum()
    )
    assert MODEL.measure_gain(view, base) > 0.9 * len(retracted_keys)


def test_damaged_retraction_is_refused():
    random = np.random.default_rng(0)
    state = create_random_state(random)
    base = MODEL.build_view(state, Quality.GEOMETRY)
    valid = encode_retraction(base, list_patch_keys(base)[::20])
    payloads = [valid[:length] for length in range(len(valid))]
    payloads += [valid[:i] + bytes([valid[i] ^ 2]) + valid[i + 1 :] for i in range(len(valid))]
    for runs in ([], [0], [0, 1], [0, -1, 2], [0, 1, 2**63], [0, 0, 0], "text"):
        payloads.append(join_sections({Section.RETRACTION: msgspec.msgpack.encode(runs)}))
    accepted_count = 0
    for payload in payloads:
        with contextlib.suppress(MalformedDataError):
            TileState.from_bytes(MODEL.merge_delta(state, base, payload).to_bytes())
            accepted_count += 1
    assert accepted_count <= 1  # The checksum has 7 bits.
