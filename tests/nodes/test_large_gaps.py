"""The tablet asks for a missing area however large it is."""

import pytest

from tests.nodes.test_map_gaps import list_rounds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="large gaps count as an outage")
def test_gaps_in_half_of_the_tiles_are_requested():
    missing_tiles = [tile for tile in range(128) if tile % 4 < 2]
    assert list_rounds(missing_tiles) == [missing_tiles] * 2
