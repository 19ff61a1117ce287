"""Merges that grow the site table, as those of new logs do."""

import numpy as np
import pytest

from testbed.model.scenes import create_random_codes
from tilemesh.model.field.merge import merge_codes
from tilemesh.model.field.site_codes import DELTA_KIND
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.merge_rules import BUILT_IN_RULES
from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.messages import MAX_PAYLOAD_BYTES, Quality


@pytest.mark.parametrize("rule", BUILT_IN_RULES)
def test_grown_table_stays_valid_and_its_views_fit(rule):
    model, random = SceneModel(rule), np.random.default_rng(1)
    state = model.create_state()
    for _ in range(20):
        base = model.build_view(state, Quality.FULL)
        data = model.encode_view(base)
        assert len(data) <= MAX_PAYLOAD_BYTES
        assert model.decode_view(data, Quality.FULL) == base
        delta = create_random_codes(random, DELTA_KIND, 1024)
        state = merge_codes(state, base, delta, BUILT_IN_RULES[rule])
        state = TileState.from_bytes(state.to_bytes())
    keys = state.table["keys"][state.table["keys"] >= 0]
    assert len(np.unique(keys)) == len(keys) > 1024


def test_growing_merge_and_its_views_are_bit_exact():
    model, random = SceneModel(), np.random.default_rng(2)
    state = model.create_state()
    for _ in range(5):
        base = model.build_view(state, Quality.GEOMETRY)
        delta = create_random_codes(random, DELTA_KIND, 600)
        state = merge_codes(state, base, delta, BUILT_IN_RULES["prior"])
    digests = [state.digest, *(model.build_view(state, quality).digest for quality in Quality)]
    assert digests == [250860897, 1382651587, 2594377616, 1900570643]
