"""Surface that the representation cannot hold."""

import numpy as np
import pytest

from tests.model.scenes import create_random_codes
from tests.model.test_observation_times import BLANK
from tests.model.test_unlearning import MODEL
from tilemesh.model.field.merge import merge_codes
from tilemesh.model.field.site_codes import DELTA_KIND
from tilemesh.model.merge_rules import BUILT_IN_RULES
from tilemesh.protocol.messages import Quality


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a tile's table has 1,024 slots")
def test_full_tile_keeps_its_acknowledged_sites():
    random, state = np.random.default_rng(0), BLANK
    base = MODEL.build_view(state, Quality.GEOMETRY)
    deltas = [create_random_codes(random, DELTA_KIND, 700) for _ in range(2)]
    for delta in deltas:
        state = merge_codes(state, base, delta, BUILT_IN_RULES["prior"])
    assert np.isin(deltas[0].sites, state.table["keys"]).all()
